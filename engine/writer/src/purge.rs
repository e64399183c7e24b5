//! Drops what the engine has copied from rows, so that the checkpoints of a purge hold none of it.
//!
//! A caller is owed its outcome, a player the reason for a sign-out, and a timer needs its arguments, so
//! those are only named. Any other copy of a row's values in the world must be dropped here.

use crate::Writer;
use crate::calls::{RequestTicket, Sender};
use crate::executor::Executor;
use crate::runs::leave_erased_row;
use std::collections::BTreeMap;
use worldkeep_protocol::Discard;
use worldkeep_schema::{CallId, Outcome, Refusal, RequestId, StreamId};
use worldkeep_state::{Cause, Ending, Stream, World};

pub(crate) const PURGED_ERROR: &str = "(removed by a purge)";
/// These keep the report within the size of a result.
const LINES_MAX: usize = 100;
const IDS_MAX: usize = 5;

impl Writer {
    /// For each voter's turn in a purge, since any may have led.
    pub fn purge_errors(&mut self) {
        let executor = &mut self.executor;
        executor.error_counts.purge(&executor.ledger.world);
    }
}

impl Executor {
    /// The outcome comes last, so a voter that has applied it has applied all of this.
    pub(crate) fn purge(&mut self, ticket: RequestTicket, sender: Sender) {
        if !sender.principal.admin {
            return self.refuse(ticket, None, Refusal::Forbidden);
        }
        self.purge_runs();
        self.purge_failed_requests();
        self.purge_failed_publishes();
        self.purge_sign_outs();
        self.ledger.record(&Cause::Purge);
        // A commit would take an offset, and a feed that had stopped at the last one could not go on.
        let kept = report_kept(self.world()).join("\n");
        self.refuse(ticket, None, Refusal::DryRun(kept));
    }

    fn purge_runs(&mut self) {
        let runs = self.world().runs().map(|run| (run, false));
        let failures = self.world().failures().map(|run| (run, true));
        for (before, has_failed) in Vec::from_iter(runs.chain(failures)) {
            let mut run = before.clone();
            leave_erased_row(&self.ledger.world, &mut run);
            // Nothing tells which rows an error quotes.
            run.error = run.error.map(|_| PURGED_ERROR.into());
            if run != before {
                self.ledger
                    .record_timers(run.timer.call, |change| match has_failed {
                        true => change.put_failure(&run),
                        false => change.put_run(&run),
                    });
            }
        }
    }

    /// Their URLs may quote rows.
    fn purge_failed_requests(&mut self) {
        let time = self.ledger.time;
        let (mut transaction, batch) = self.ledger.begin();
        transaction.allow_bytes(usize::MAX);
        (transaction.keep_failed_requests(0)).expect("it has no limit");
        transaction.record(&Cause::Time(time), batch);
    }

    /// Once a stream has had another session, its last reason would stay for as long as its player plays.
    fn purge_sign_outs(&mut self) {
        let passed = sign_outs(self.world()).filter(|(_, ending)| !ending.is_latest);
        for (stream, ending) in Vec::from_iter(passed) {
            let reason = PURGED_ERROR.into();
            (self.ledger)
                .change_details(stream, |it| it.ending = Some(Ending { reason, ..ending }));
        }
    }

    /// A node discards such an outcome by itself, unless it stops or loses its link first.
    fn purge_failed_publishes(&mut self) {
        let found = streams(self.world()).filter_map(failed_publishes);
        for (stream, discard) in Vec::from_iter(found) {
            self.ledger.record(&Cause::Discard(stream, discard));
        }
    }
}

/// Those whose reasons may quote a row.
fn sign_outs(world: &World) -> impl Iterator<Item = (StreamId, Ending)> {
    let ids = streams(world).map(|it| it.session().stream);
    let endings = ids.filter_map(|id| Some((id, world.session_details(id).ending?)));
    endings.filter(|(_, it)| !["", PURGED_ERROR].contains(&it.reason.as_str()))
}

/// Their refusals may name rows.
fn failed_publishes(stream: &Stream) -> Option<(StreamId, Discard)> {
    if !stream.session().admin {
        return None;
    }
    let mut discard = Discard::default();
    for (sequence, (outcome, _)) in stream.outcomes_with_origins() {
        match outcome {
            Outcome::Refused(Refusal::BadModule(_)) => discard.through = sequence,
            _ => discard.except.push(sequence),
        }
    }
    (discard.through > 0).then_some((stream.session().stream, discard))
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Holder {
    Outcome,
    Timer,
}

/// A line for the outcomes, and one for the timers, of each call. Nothing tells which rows their
/// values came from, so all that have any are counted.
fn report_kept(world: &World) -> Vec<String> {
    let mut groups = BTreeMap::<(Holder, Option<CallId>), (usize, Vec<String>)>::new();
    let mut add = |holder, call, id: &dyn ToString| {
        let (count, ids) = groups.entry((holder, call)).or_default();
        *count += 1;
        if ids.len() < IDS_MAX {
            ids.push(id.to_string());
        }
    };
    for stream in streams(world) {
        for (sequence, (outcome, origin)) in stream.outcomes_with_origins() {
            if may_quote_row(&outcome, origin.call) {
                let stream = stream.session().stream;
                add(
                    Holder::Outcome,
                    origin.call,
                    &RequestId { stream, sequence },
                );
            }
        }
    }
    for (id, call) in world.timers_with_arguments() {
        add(Holder::Timer, Some(call), &id);
    }
    let unlisted = groups.len().saturating_sub(LINES_MAX);
    let lines = groups.into_iter().map(|((holder, call), (count, ids))| {
        let call = match call.map(|id| world.call(id)) {
            Some(Some(call)) => format!("`{}`", call.name),
            Some(None) => "a call of an earlier module".into(),
            None => "a publish".into(),
        };
        let ids = match count - ids.len() {
            0 => ids.join(", "),
            more => format!("{} and {more} more", ids.join(", ")),
        };
        match holder {
            Holder::Outcome => format!("unacknowledged outcomes of {call}: {ids}"),
            Holder::Timer => format!("arguments of the timers of {call}: {ids}"),
        }
    });
    let rest = (unlisted > 0).then(|| format!("outcomes or timers of {unlisted} more calls"));
    let requests = Some(world.outgoing_count()).filter(|&count| count > 0);
    let requests = requests.map(|count| format!("{count} HTTP requests in $requests"));
    let reasons = Some(sign_outs(world).count()).filter(|&count| count > 0);
    let reasons =
        reasons.map(|count| format!("the reasons for which the game ended {count} sessions"));
    let others = [rest, requests, reasons].into_iter().flatten();
    lines.take(LINES_MAX).chain(others).collect()
}

fn may_quote_row(outcome: &Outcome, call: Option<CallId>) -> bool {
    match outcome {
        Outcome::Refused(Refusal::BadModule(_)) => true,
        // Edits and other commands answer with names and counts.
        _ if call.is_none() => false,
        Outcome::Committed { value, .. } | Outcome::Rejected(value) => !value.is_empty(),
        Outcome::Failed(_) => true,
        Outcome::Refused(_) => false,
    }
}

fn streams(world: &World) -> impl Iterator<Item = &Stream> {
    (0..world.stream_positions()).filter_map(|position| world.stream_at(position))
}
