//! Drops what the engine has copied from rows, so that the checkpoints of a purge hold none of it.
//!
//! Text that goes to a caller stays until that caller has acknowledged it. Any other copy of a
//! row's values in the world must be dropped here.

use crate::Writer;
use crate::calls::{Sender, Ticket};
use worldkeep_schema::{Outcome, Refusal, StreamId};
use worldkeep_state::{Cause, Run, Stream};

/// Marks an administrator's cancellation that begins a purge. It is a mark and not an action, so
/// that a primary of an earlier release can answer it. No other request has it, for the same reason
/// as with [`Stream::END_MARK`].
pub const PURGE_MARK: u64 = 2 << 32;

const PURGED_ERROR: &str = "(removed by a purge)";

impl Writer {
    /// Comes before the cancellation's outcome, so whoever has applied that has applied this.
    pub(crate) fn purge_if_asked(&mut self, ticket: Ticket, sender: Sender) {
        if ticket.mark == PURGE_MARK && sender.principal.admin {
            self.purge_runs();
            self.purge_failed_publishes();
        }
    }

    pub(crate) fn leave_erased_row(&mut self, run: &mut Run) {
        let moved = (run.place.as_ref()).and_then(|it| self.world().place_past_erased_row(it));
        run.place = moved.or(run.place.take());
    }

    fn purge_runs(&mut self) {
        let runs = self.world().runs().map(|run| (run, false));
        let failures = self.world().failures().map(|run| (run, true));
        for (before, has_failed) in Vec::from_iter(runs.chain(failures)) {
            let mut run = before.clone();
            self.leave_erased_row(&mut run);
            // Nothing tells which rows an error quotes.
            run.error = run.error.map(|_| PURGED_ERROR.into());
            if run != before {
                self.record_timers(run.timer.call, |change| match has_failed {
                    true => change.put_failure(&run),
                    false => change.put_run(&run),
                });
            }
        }
    }

    /// A node acknowledges such an outcome by itself, unless it stops or loses its link first.
    fn purge_failed_publishes(&mut self) {
        let world = self.world();
        let streams = (0..world.stream_positions()).filter_map(|it| world.stream_at(it));
        let found = streams.filter_map(last_failed_publish);
        for (stream, sequence) in Vec::from_iter(found) {
            self.ledger.record(&Cause::Acknowledge(stream, sequence));
        }
    }
}

/// Its refusal may name a row. The outcomes before it must go with it, so it counts only if the
/// calls among them came over HTTP, whose marks have the top bit set.
fn last_failed_publish(stream: &Stream) -> Option<(StreamId, u64)> {
    if !stream.session().admin {
        return None;
    }
    let kept = stream.acknowledged() + 1..stream.next_sequence();
    let (sequence, ..) = kept
        .filter_map(|sequence| Some((sequence, stream.outcome_with_origin(sequence)?)))
        .take_while(|(_, (_, origin))| origin.call.is_none() || origin.mark >> 63 == 1)
        .filter(|(_, (outcome, _))| matches!(outcome, Outcome::Refused(Refusal::BadModule(_))))
        .last()?;
    Some((stream.session().stream, sequence))
}
