//! The one true history.
//!
//! The first node to release a batch adds it to the history, and every other node must then
//! release the same. Each record is replayed, and compared with what the model makes of the call
//! that the client really sent.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_cluster::DurableBatch;
use worldkeep_log::Position;
use worldkeep_schema::{
    Codec, Offset, Outcome, Reader, Refusal, RequestId, StreamId, TableId, WorldId,
};
use worldkeep_state::{Applied, Receipt, World};

use super::expiries::Expiries;
use super::model::{Ending, Model, Row};
use super::unkept_responses::UnkeptResponses;
use super::{Leases, Shop, Syncs, Verdict, broken, check};
use crate::Tally;
use crate::game::{Edition, Step, Tag};

/// What a client sent under a request ID.
#[derive(Clone, Debug)]
pub(crate) enum Ask {
    Play { player: u8, serial: u64, step: Step },
    Publish(Edition),
}

/// The last thing that was sent under each request ID.
pub(crate) type Asks = BTreeMap<RequestId, Ask>;

/// The world at one offset, and the transaction that led there.
#[derive(Default)]
pub(crate) struct Commit {
    pub tag: Vec<u8>,
    pub rows: Vec<Row>,
    pub shouts: Vec<Row>,
}

/// An edge may have been sent batches that no node had released when all disks went back.
struct ErasedEnd {
    world: World,
    /// The end of the best log that the disks still hold.
    kept: Position,
    terms: BTreeSet<u64>,
    /// As of the snapshot. Its logs may end with requests that a failover dropped afterwards, and
    /// whose IDs were then used for other calls.
    kept_asks: Asks,
    /// Of the durable entries past that.
    indexes: BTreeSet<u64>,
}

fn follow(world: &mut World, batch: &DurableBatch) -> Verdict<u64> {
    if let Err(error) = world.apply_batch(batch.records(), &mut Applied::default()) {
        let position = batch.position();
        broken!(
            Ordered,
            "{position:?} does not follow the erased history: {error}"
        );
    }
    Ok(world.checksum())
}

pub(crate) struct Oracle {
    pub syncs: Syncs,
    pub leases: Leases,
    pub shop: Shop,
    pub expiries: Expiries,
    unkept_responses: UnkeptResponses,
    pub model: Model,
    /// Only decodes the records; the model says what they should have been.
    pub replica: World,
    world_id: Option<WorldId>,
    /// The world that a copy was promoted to, once that has a primary. Only it may add to the history.
    pub successor: Option<WorldId>,
    /// A promoted copy applies its log again before its world has had a primary.
    pub ordered_successors: Vec<WorldId>,
    /// By log index, with the checksum of the world after it.
    batches: BTreeMap<u64, (DurableBatch, u64)>,
    /// The batches that a rollback took away, each with the checksum after it. Edges may hold them.
    erased: Option<BTreeMap<Position, u64>>,
    erased_end: Option<ErasedEnd>,
    commits: Vec<Commit>,
    asks: Asks,
    outcomes: BTreeMap<RequestId, Outcome>,
    sequences: BTreeMap<StreamId, u64>,
    serials_run: BTreeSet<u64>,
    /// The boot number of each term's primary, and the terms in which a writer ran.
    primaries: BTreeMap<u64, u64>,
    leaders: BTreeSet<u64>,
}

impl Oracle {
    pub fn new() -> Self {
        let mut replica = World::new();
        (replica.limit_format_level(crate::faults::NEXT_LEVEL)).expect("it is at the first");
        Oracle {
            syncs: Syncs::default(),
            leases: Leases::default(),
            shop: Shop::default(),
            expiries: Expiries::default(),
            unkept_responses: UnkeptResponses::default(),
            model: Model::default(),
            replica,
            world_id: None,
            successor: None,
            ordered_successors: Vec::new(),
            batches: BTreeMap::new(),
            erased: None,
            erased_end: None,
            commits: vec![Commit::default()],
            asks: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            sequences: BTreeMap::new(),
            serials_run: BTreeSet::new(),
            primaries: BTreeMap::new(),
            leaders: BTreeSet::new(),
        }
    }

    /// Starts again from the batches that the disks still hold.
    pub fn roll_back(
        &mut self,
        kept: Position,
        kept_asks: Asks,
        is_kept: impl Fn(Position) -> bool,
    ) {
        let old = std::mem::replace(self, Oracle::new());
        (self.syncs, self.leases, self.asks) = (old.syncs, old.leases, old.asks);
        (self.primaries, self.leaders, self.shop) = (old.primaries, old.leaders, old.shop);
        (self.ordered_successors, self.expiries) = (old.ordered_successors, old.expiries);
        let (world_id, mut erased) = (old.world_id.expect("a world"), BTreeMap::new());
        for (batch, checksum) in old.batches.into_values() {
            if is_kept(batch.position()) {
                (self.released(world_id, &batch, &mut Tally::default())).expect("it passed before");
            } else {
                erased.insert(batch.position(), checksum);
            }
        }
        self.shop.roll_back(&self.model);
        self.erased = Some(erased);
        self.erased_end = Some(ErasedEnd {
            world: old.replica,
            kept,
            indexes: self.syncs.durable_after(kept).map(|it| it.index).collect(),
            terms: self.leaders.clone(),
            kept_asks,
        });
    }

    pub fn has_rolled_back(&self) -> bool {
        self.erased.is_some()
    }

    /// Whether a rollback has erased a durable entry, even one without a batch.
    pub fn has_erased_entries(&self) -> bool {
        (self.erased_end.as_ref()).is_some_and(|it| !it.indexes.is_empty())
    }

    /// Whether one of them had this index, and the new history has no batch yet.
    pub fn may_wait_for(&self, index: u64) -> bool {
        let last = self.batches.values().last().map(|it| it.0.position());
        (self.erased_end.as_ref())
            .is_some_and(|it| it.indexes.contains(&index) && last <= Some(it.kept))
    }

    fn erased_checksum(&self, batch: Position) -> Option<u64> {
        self.erased.as_ref()?.get(&batch).copied()
    }

    /// Whether this is the checksum of a world that a rollback took away.
    pub fn is_erased(&self, checksum: u64) -> bool {
        (self.erased.iter().flatten()).any(|(_, erased)| *erased == checksum)
    }

    pub fn offset(&self) -> Offset {
        Offset(self.commits.len() as u64 - 1)
    }

    pub fn commit(&self, offset: Offset) -> Verdict<&Commit> {
        match self.commits.get(offset.0 as usize) {
            Some(commit) => Ok(commit),
            None => broken!(
                Durable,
                "offset {offset} was shown, but only {} is durable",
                self.offset()
            ),
        }
    }

    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.outcomes.get(&request)
    }

    pub fn was_sent(&self, call: u64) -> bool {
        (self.asks.values()).any(|ask| matches!(ask, Ask::Play { serial, .. } if *serial == call))
    }

    pub fn asks(&self) -> &Asks {
        &self.asks
    }

    pub fn ask(&self, request: RequestId) -> Option<&Ask> {
        self.asks.get(&request)
    }

    /// A restarted client may use an ID again for another call, once a Welcome has said that the
    /// first can no longer run. If the first runs all the same, it will not match the model.
    pub fn sent(&mut self, request: RequestId, ask: Ask) {
        if !self.outcomes.contains_key(&request) {
            self.asks.insert(request, ask);
        }
    }

    /// Whether the world has let go of this request's outcome.
    pub fn has_forgotten(&self, request: RequestId) -> bool {
        self.replica.stream(request.stream).is_none_or(|stream| {
            request.sequence < stream.next_sequence() && stream.outcome(request.sequence).is_none()
        })
    }

    pub fn elected(&mut self, term: u64, boot: u64) -> Verdict {
        check!(
            Ordered,
            *self.primaries.entry(term).or_insert(boot) == boot,
            "term {term} has two primaries"
        );
        Ok(())
    }

    pub fn terms_led(&self) -> usize {
        self.leaders.len()
    }

    pub fn led(&mut self, term: u64) -> Verdict {
        check!(
            Ordered,
            self.leaders.insert(term),
            "two writers were told to lead term {term}"
        );
        Ok(())
    }

    /// Checks a node's copy of the world after it applied this batch, or else after a restore.
    pub fn check_copy(&self, position: Option<Position>, copy: &World) -> Verdict {
        let checksum = copy.checksum();
        let is_right = match position {
            Some(position) => {
                let erased = self.erased_checksum(position);
                erased.unwrap_or_else(|| self.batches[&position.index].1) == checksum
            }
            None => {
                self.batches.values().any(|batch| batch.1 == checksum)
                    || self.is_erased(checksum)
                    || checksum == World::new().checksum()
            }
        };
        check!(
            Ordered,
            is_right,
            "the world at offset {} ({position:?}) differs from the history",
            copy.offset()
        );
        Ok(())
    }

    pub fn released(
        &mut self,
        world_id: WorldId,
        batch: &DurableBatch,
        tally: &mut Tally,
    ) -> Verdict {
        let (position, first) = (batch.position(), *self.world_id.get_or_insert(world_id));
        check!(
            Durable,
            world_id == first || self.ordered_successors.contains(&world_id),
            "a second world has released {position:?}"
        );
        if self.erased_checksum(position).is_some() {
            return Ok(());
        }
        if let Some(end) = &mut self.erased_end
            && position > end.kept
            && end.terms.contains(&position.term)
        {
            self.syncs.check_durable(position)?;
            let checksum = follow(&mut end.world, batch)?;
            (self.erased.get_or_insert_default()).insert(position, checksum);
            return Ok(());
        }
        if let Some((_, (known, _))) = self.batches.range(position.index..).next() {
            check!(
                Durable,
                known == batch,
                "{position:?} was released in place of {:?}",
                known.position()
            );
            return Ok(());
        }
        check!(
            Durable,
            self.successor.unwrap_or(first) == world_id,
            "a second world has committed {position:?}"
        );
        self.syncs.check_durable(position)?;
        let (mut reader, mut applied) = (Reader::new(batch.records()), Applied::default());
        while !reader.is_empty() {
            if let Err(error) = self.replica.apply_next(&mut reader, &mut applied) {
                broken!(Ordered, "{position:?} does not follow the history: {error}");
            }
            if let Some(end) = self.erased_end.as_ref().filter(|end| position <= end.kept)
                && let Some(Receipt::Outcome { request, .. }) = &applied.receipt
                && let Some(ask) = end.kept_asks.get(request)
            {
                self.asks.insert(*request, ask.clone());
            }
            self.unkept_responses.observe(&self.replica);
            self.record(&applied, tally)?;
        }
        self.batches
            .insert(position.index, (batch.clone(), self.replica.checksum()));
        Ok(())
    }

    fn record(&mut self, applied: &Applied, tally: &mut Tally) -> Verdict {
        match &applied.receipt {
            Some(Receipt::Outcome { request, outcome }) => {
                tally.add(outcome_kind(outcome));
                self.settle(*request, outcome, applied)?;
            }
            _ if applied.offset.is_some() => match Tag::from_bytes(applied.tag()) {
                Ok(tag) => {
                    tally.add("timers and hooks");
                    if let Tag::Delivered { order, status } = tag {
                        tally.add("HTTP answers taken");
                        self.shop.check_answer(
                            order,
                            status,
                            &self.model,
                            &self.replica,
                            &self.unkept_responses,
                        )?;
                    }
                    self.model.happen(tag, self.replica.time())?;
                }
                Err(_) => broken!(
                    Atomic,
                    "offset {:?} was taken with no cause",
                    applied.offset
                ),
            },
            _ => {}
        }
        if applied
            .published
            .as_ref()
            .is_some_and(|published| !published.rewritten.is_empty())
        {
            tally.add("migrations");
            if self.replica.runs().any(|run| run.place.is_some()) {
                tally.add("migrations in mid-pass");
            }
        }
        if applied.offset.is_some() && self.replica.runs().any(|run| run.attempts > 0) {
            tally.add("commits before a retry");
        }
        let commit = self.compare(applied)?;
        if let Some(offset) = applied.offset {
            check!(
                Ordered,
                offset == self.offset().next(),
                "offset {offset} follows {}",
                self.offset()
            );
            self.commits.push(commit);
        }
        Ok(())
    }

    fn settle(&mut self, request: RequestId, outcome: &Outcome, applied: &Applied) -> Verdict {
        let last = self
            .sequences
            .insert(request.stream, request.sequence)
            .unwrap_or(0);
        check!(
            Once,
            request.sequence == last + 1,
            "request {request} was settled after number {last}"
        );
        self.outcomes.insert(request, outcome.clone());
        let offset = if let Outcome::Committed { offset, .. } = outcome {
            Some(*offset)
        } else {
            None
        };
        check!(
            Atomic,
            offset == applied.offset,
            "request {request} took offset {:?} for {outcome:?}",
            applied.offset
        );

        match (self.asks.get(&request), outcome) {
            (_, Outcome::Refused(refusal))
                if refusal.is_temporary() || *refusal == Refusal::Cancelled => {}
            (_, Outcome::Refused(it)) if it.is_expired() => {
                self.expiries.expired(request, self.replica.time())?
            }
            (Some(Ask::Publish(_)), Outcome::Refused(Refusal::BadModule(_))) => {}
            (Some(Ask::Publish(edition)), Outcome::Committed { .. }) => {
                self.model.publish(*edition)
            }
            (
                Some(&Ask::Play {
                    player,
                    serial,
                    ref step,
                }),
                _,
            ) => {
                check!(
                    Once,
                    self.serials_run.insert(serial),
                    "call {serial} ran again, as request {request}"
                );
                self.model
                    .check_no_timer_is_overtaken(self.replica.time())?;
                self.expiries.ran(serial, self.replica.time())?;
                let expected = self.model.play(player, step, self.replica.time());
                let is_right = match (&expected, outcome) {
                    (Ending::Commits { value: expected }, Outcome::Committed { value, .. }) => {
                        *value == expected.to_bytes()
                            && applied.tag() == Tag::Played { serial }.to_bytes()
                    }
                    (Ending::Rejected, Outcome::Rejected(_))
                    | (Ending::Fails, Outcome::Failed(_)) => true,
                    _ => false,
                };
                check!(
                    Atomic,
                    is_right,
                    "request {request}, {step:?}, ended as {outcome:?}; the model says {expected:?}"
                );
            }
            (ask, _) => broken!(Once, "request {request}, {ask:?}, ended as {outcome:?}"),
        }
        Ok(())
    }

    fn compare(&mut self, applied: &Applied) -> Verdict<Commit> {
        let mut rows = Vec::new();
        for definition in &self.replica.schema().tables {
            for row in self
                .replica
                .table(definition.id)
                .into_iter()
                .flat_map(|table| table.rows())
            {
                rows.push(Row::decode(&definition.name, row)?);
            }
        }
        rows.sort_unstable();
        let expected = self.model.rows();
        check!(
            Atomic,
            rows == expected,
            "after {applied:?} the world holds {rows:?}; the model says {expected:?}"
        );

        let decode = |(_, row): (TableId, &[u8])| Row::decode("shout", row);
        let shouts = applied
            .events()
            .map(decode)
            .collect::<Verdict<Vec<Row>>>()?;
        let expected = std::mem::take(&mut self.model.shouts);
        check!(
            Atomic,
            shouts == expected,
            "a record emitted {shouts:?}; the model says {expected:?}"
        );
        Ok(Commit {
            tag: applied.tag().into(),
            rows,
            shouts,
        })
    }
}

fn outcome_kind(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Committed { .. } => "requests committed",
        Outcome::Rejected(_) => "requests rejected",
        Outcome::Failed(_) => "requests failed",
        Outcome::Refused(Refusal::DiskFull) => "requests refused: disk full",
        Outcome::Refused(Refusal::MemoryFull(_)) => "requests refused: memory full",
        Outcome::Refused(Refusal::Cancelled) => "requests refused: cancelled",
        Outcome::Refused(Refusal::BadModule(_)) => "requests refused: not published",
        Outcome::Refused(it) if it.is_expired() => "requests refused: expired",
        Outcome::Refused(_) => "requests refused: load",
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::Simulation;

    /// Treats a run's whole log as a snapshot's records that were dropped before any was released.
    /// A committed call's ID is used for another call, and then the disks go back.
    fn bring_back_a_dropped_call(snapshot_asks: fn(&Oracle) -> Asks) -> Verdict {
        let runs = (0..100).map(|seed| {
            let mut simulation = Simulation::new(seed, false);
            simulation.run().expect("a good run");
            simulation.oracle
        });
        let (request, mut oracle) = (runs.filter(|oracle| !oracle.has_rolled_back()))
            .find_map(|oracle| {
                let (&request, _) = oracle.asks.iter().find(|(request, ask)| {
                    matches!(
                        (ask, oracle.outcome(**request)),
                        (Ask::Play { .. }, Some(Outcome::Committed { .. }))
                    )
                })?;
                Some((request, oracle))
            })
            .expect("a run with a commit");
        let (world_id, asks) = (oracle.world_id.unwrap(), snapshot_asks(&oracle));
        let dropped = std::mem::take(&mut oracle.batches);
        oracle.outcomes.clear();
        oracle.sent(request, Ask::Publish(Edition::ALL[0]));
        let kept = dropped.values().last().unwrap().0.position();
        oracle.roll_back(kept, asks, |_| true);
        (dropped.values())
            .try_for_each(|(batch, _)| oracle.released(world_id, batch, &mut Tally::default()))
    }

    #[test]
    fn a_rollback_may_bring_back_a_dropped_call_whose_id_was_used_again() {
        let verdict = bring_back_a_dropped_call(|oracle| oracle.asks.clone());
        assert_eq!(verdict.map_err(|violation| violation.to_string()), Ok(()));
    }

    #[test]
    fn a_record_is_otherwise_held_to_the_last_call_under_its_id() {
        assert!(bring_back_a_dropped_call(|_| Asks::new()).is_err());
    }
}
