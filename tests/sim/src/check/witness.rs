//! Holds everything that one player's program is told against the history.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_client::{
    Cause, Client, CloseReason, DynamicRow, Event, Finished, Found, QueryRows, Reason, Saved,
    Ticket, Update,
};
use worldkeep_protocol::Query;
use worldkeep_schema::{Offset, Outcome, RequestId, StreamId};

use super::model::Row;
use super::watch::view;
use super::{Ask, Oracle, Verdict, Watch, broken, check};
use crate::Tally;

/// Something that a player has asked, and what it knew at the time.
#[derive(Debug)]
pub(crate) enum Question {
    Rows {
        watch: Watch,
        offset: Offset,
    },
    Lookup {
        request: RequestId,
        is_own: bool,
    },
    /// A look-up of what a rollback may have erased.
    Outdated,
}

pub(crate) struct Witness {
    player: u8,
    known_queries: Vec<(Query, Watch)>,
    watches: Vec<Watch>,
    /// The offset and the rows that were last checked.
    cache: Option<(Offset, Vec<Row>)>,
    /// The highest offset seen, also by earlier processes of this player.
    pub offset: Offset,
    pub questions: BTreeMap<Ticket, Question>,
    /// The requests whose outcomes any process of this player was told.
    pub heard: BTreeSet<RequestId>,
    /// The labels of calls that went into a save before they had an ID.
    saved_without_id: BTreeSet<u64>,
    /// With its stream's era, since IDs from either side of a rollback have no order.
    last_finished: Option<(u32, RequestId)>,
    /// How often this player has been told of a rollback.
    era: u32,
    /// The era in which the player last had each stream.
    eras: BTreeMap<StreamId, u32>,
    /// This process has seen commits that a rollback erased, and has not been told.
    must_be_told: bool,
    /// The label of the last call that committed.
    pub last_committed: u64,
}

impl Witness {
    pub fn new(player: u8) -> Self {
        Witness {
            player,
            known_queries: Watch::all().map(|watch| (watch.query(), watch)).collect(),
            watches: Vec::new(),
            cache: None,
            offset: Offset(0),
            questions: BTreeMap::new(),
            saved_without_id: BTreeSet::new(),
            heard: BTreeSet::new(),
            last_finished: None,
            era: 0,
            eras: BTreeMap::new(),
            must_be_told: false,
            last_committed: 0,
        }
    }

    pub fn saved(&mut self, saved: &Saved) {
        let without_id = saved.requests.iter().filter(|call| call.sequence == 0);
        self.saved_without_id
            .extend(without_id.map(|call| call.label));
    }

    /// `oracle` has gone back already.
    pub fn rolled_back(&mut self, oracle: &Oracle) {
        let shown = self.cache.as_ref().map(|cache| cache.0);
        self.must_be_told = shown > Some(oracle.offset());
        self.offset = self.offset.min(oracle.offset());
        (self.heard).retain(|request| oracle.outcome(*request).is_some());
        for question in self.questions.values_mut() {
            match question {
                Question::Rows { offset, .. } => *offset = oracle.offset().min(*offset),
                _ => *question = Question::Outdated,
            }
        }
    }

    /// The player's program has started afresh.
    pub fn restart(&mut self) {
        self.must_be_told = false;
        self.cache = None;
        self.last_finished = None;
        self.questions.clear();
    }

    pub fn observe(
        &mut self,
        client: &Client,
        event: &Event<'_>,
        oracle: &Oracle,
        tally: &mut Tally,
    ) -> Verdict {
        (self.eras).extend(client.stream().map(|stream| (stream, self.era)));
        match *event {
            Event::Update(ref update) if update.offset == Offset(0) && oracle.has_rolled_back() => {
                check!(
                    InSync,
                    client.cache().row_count() == 0,
                    "a cache has rows at offset 0"
                )
            }
            Event::Update(ref update) => {
                tally.add(if update.cause == Cause::Snapshot {
                    "snapshots"
                } else {
                    "cache updates"
                });
                self.updated(client, update, oracle)?;
            }
            Event::Progress(offset) => {
                self.check_nothing_skipped(offset.next(), oracle)?;
                self.check_cache(client, offset, oracle)?;
            }
            Event::Finished(finished) => self.finished(finished, oracle, tally)?,
            Event::Rows {
                ticket,
                rows: Ok(rows),
            } => self.answered(ticket, rows, oracle)?,
            Event::Found { ticket, found } => self.found(ticket, found, oracle)?,
            Event::Rows {
                rows: Err(error), ..
            }
            | Event::QueryRefused { error, .. } => {
                broken!(InSync, "a good query was refused: {error}")
            }
            Event::Resumed => tally.add("resumes"),
            Event::Disconnected {
                reason: Reason::Node(CloseReason::OtherWorld),
                ..
            } if oracle.has_rolled_back() => {
                tally.add("clients told of a rollback");
                self.must_be_told = false;
                self.era += 1;
                (self.offset, self.cache) = (Offset(0), None);
            }
            Event::Disconnected { reason, .. } => disconnected(reason, tally)?,
            Event::Stopped(reason) => check!(
                OnlyTimeIsLost,
                *reason == Reason::Closed,
                "the client gave up: {reason}"
            ),
            Event::Connected { .. } => check!(
                InSync,
                !self.must_be_told,
                "it was welcomed into another history than it has seen"
            ),
            Event::Schema => {}
            Event::Missed(_) => unreachable!("only a blocking connection misses events"),
        }
        Ok(())
    }

    fn updated(&mut self, client: &Client, update: &Update<'_>, oracle: &Oracle) -> Verdict {
        let (offset, commit) = (update.offset, oracle.commit(update.offset)?);
        match update.cause {
            Cause::Transaction => {
                check!(
                    Ordered,
                    offset > self.offset,
                    "transaction {offset} came after {}",
                    self.offset
                );
                check!(
                    Ordered,
                    update.tag == commit.tag,
                    "transaction {offset} came with another's tag"
                );
                self.check_nothing_skipped(offset, oracle)?;
                let shouts = decode(update.changes.dynamic_events())?;
                let expected = view(&commit.shouts, &commit.rows, self.player, &self.watches);
                check!(
                    Ordered,
                    shouts == expected,
                    "transaction {offset} brought {shouts:?}, not {expected:?}"
                );
            }
            Cause::Queries(_) | Cause::Restored(_) => {
                self.check_nothing_skipped(offset.next(), oracle)?
            }
            Cause::Snapshot => {}
        }
        if update.cause != Cause::Transaction {
            let standing = self
                .known_queries
                .iter()
                .filter(|(known, _)| client.queries().any(|(_, query)| query == known));
            self.watches = standing.map(|&(_, watch)| watch).collect();
        }
        self.check_cache(client, offset, oracle)
    }

    /// No transaction after the cache's offset and before `end` may have touched it.
    fn check_nothing_skipped(&self, end: Offset, oracle: &Oracle) -> Verdict {
        let Some((offset, rows)) = &self.cache else {
            broken!(InSync, "the cache moved before its first snapshot")
        };
        for skipped in offset.0 + 1..end.0 {
            let commit = oracle.commit(Offset(skipped))?;
            let seen = |rows| view(rows, &commit.rows, self.player, &self.watches);
            let is_idle = seen(&commit.rows) == *rows && seen(&commit.shouts).is_empty();
            check!(
                Ordered,
                is_idle,
                "transaction {skipped} touches {:?}, but was skipped or merged",
                self.watches
            );
        }
        Ok(())
    }

    fn check_cache(&mut self, client: &Client, offset: Offset, oracle: &Oracle) -> Verdict {
        check!(
            InSync,
            offset >= self.offset,
            "the offset went back from {} to {offset}",
            self.offset
        );
        check!(
            InSync,
            offset == client.offset(),
            "the cache is at {}, but {offset} was announced",
            client.offset()
        );
        let world = &oracle.commit(offset)?.rows;
        let expected = view(world, world, self.player, &self.watches);
        let rows = decode(client.cache().dynamic_rows())?;
        check!(
            InSync,
            rows == expected,
            "at offset {offset}, {:?} hold {rows:?}, not {expected:?}",
            self.watches
        );
        (self.offset, self.cache) = (offset, Some((offset, rows)));
        Ok(())
    }

    fn finished(&mut self, finished: &Finished, oracle: &Oracle, tally: &mut Tally) -> Verdict {
        let Finished { request, label, .. } = *finished;
        if request.sequence == 0
            && let Some(Outcome::Refused(_)) = finished.outcome
        {
            tally.add("calls refused by their client in a pause");
            check!(
                Once,
                !oracle.was_sent(label),
                "call {label} was sent, and refused by its client"
            );
            return Ok(());
        }
        if request.sequence == 0 {
            tally.add("calls saved before they had an ID");
            check!(
                Once,
                finished.outcome.is_none() && self.saved_without_id.contains(&label),
                "call {label} finished without an ID"
            );
            return Ok(());
        }
        let Some(&era) = self.eras.get(&request.stream) else {
            broken!(Once, "{request} is of a stream that the player never had")
        };
        let last = self.last_finished.replace((era, request));
        check!(
            Once,
            last < Some((era, request)),
            "request {request} of era {era} finished after {last:?}"
        );
        let Some(outcome) = &finished.outcome else {
            tally.add("outcomes expired or already acknowledged");
            let has_expired = oracle.replica.stream(request.stream).is_none();
            check!(
                Once,
                has_expired || self.heard.contains(&request) || oracle.has_rolled_back(),
                "the outcome of {request} was lost"
            );
            return Ok(());
        };
        check_outcome(request, outcome, oracle)?;
        self.heard.insert(request);
        if let Some(&Ask::Play { serial, .. }) = oracle.ask(request) {
            let never_ran = matches!(outcome, Outcome::Refused(_));
            check!(
                Once,
                serial == label || never_ran,
                "call {label} was given the outcome of call {serial}"
            );
        }
        if let Some(offset) = finished.offset() {
            let shown = self.cache.as_ref().map(|cache| cache.0);
            check!(
                InSync,
                Some(offset) <= shown,
                "{request} was confirmed at {offset} with the cache at {shown:?}"
            );
            self.last_committed = label;
        }
        Ok(())
    }

    fn answered(&mut self, ticket: Ticket, answer: &QueryRows, oracle: &Oracle) -> Verdict {
        let Some(Question::Rows { watch, offset }) = self.questions.remove(&ticket) else {
            broken!(InSync, "rows came that were not asked for");
        };
        check!(
            InSync,
            answer.offset >= offset,
            "a query asked at {offset} was answered at {}",
            answer.offset
        );
        let world = &oracle.commit(answer.offset)?.rows;
        let (rows, expected) = (
            decode(&answer.rows)?,
            view(world, world, self.player, &[watch]),
        );
        check!(
            InSync,
            rows == expected,
            "at {}, {watch:?} gave {rows:?}, not {expected:?}",
            answer.offset
        );
        Ok(())
    }

    /// Players look up only requests whose outcomes they, or another identity, have been told.
    fn found(&mut self, ticket: Ticket, found: &Found, oracle: &Oracle) -> Verdict {
        let (request, is_own) = match self.questions.remove(&ticket) {
            Some(Question::Lookup { request, is_own }) => (request, is_own),
            Some(Question::Outdated) => return Ok(()),
            _ => broken!(Once, "an outcome was found that was not asked for"),
        };
        match found {
            Found::Outcome(outcome) => {
                check!(
                    Once,
                    is_own,
                    "the outcome of {request} was shown to another identity"
                );
                check_outcome(request, outcome, oracle)?;
            }
            Found::Pending => check!(Once, !is_own, "{request} is pending after it had finished"),
            Found::Gone => check!(
                Once,
                !is_own || oracle.has_forgotten(request),
                "{request} is gone too early"
            ),
        }
        Ok(())
    }
}

fn check_outcome(request: RequestId, outcome: &Outcome, oracle: &Oracle) -> Verdict {
    let durable = oracle.outcome(request);
    check!(
        Durable,
        durable == Some(outcome),
        "{request} was reported as {outcome:?}, but the log has {durable:?}"
    );
    Ok(())
}

fn disconnected(reason: &Reason, tally: &mut Tally) -> Verdict {
    match reason {
        Reason::Protocol(_) | Reason::Incompatible(_) => broken!(Ordered, "{reason}"),
        Reason::Node(CloseReason::Lagging) => tally.add("clients dropped for lagging"),
        Reason::Node(CloseReason::StreamGone) => tally.add("streams expired"),
        Reason::Node(close) => check!(
            OnlyTimeIsLost,
            close.is_temporary(),
            "a good client was turned away: {close}"
        ),
        Reason::Network(_) | Reason::Silent | Reason::Dropped | Reason::Closed => {}
    }
    Ok(())
}

fn decode<'a>(rows: impl IntoIterator<Item = &'a DynamicRow>) -> Verdict<Vec<Row>> {
    let decoded = rows
        .into_iter()
        .map(|row| Row::decode(row.table(), row.bytes()));
    let mut rows = decoded.collect::<Verdict<Vec<Row>>>()?;
    rows.sort_unstable();
    Ok(rows)
}
