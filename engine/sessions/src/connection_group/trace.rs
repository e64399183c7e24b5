//! Times a few calls, from their arrival until the frames with their changes have left.

use super::ConnectionGroup;
use std::time::Duration;
use worldkeep_schema::{Moment, Offset};

/// One call in so many is traced through the other nodes, which takes a few messages,
const TRACED_ONE_IN: u32 = 1000;
/// and in a quiet world one in this time.
const TRACE_PERIOD: Duration = Duration::from_secs(1);
/// Timing a call on this thread alone costs next to nothing.
const TIMING_PERIOD: Duration = Duration::from_millis(20);
/// Calls that never commit are given up when there are more.
const AWAITED_MAX: usize = 64;

/// What a session thread saw of a traced call.
#[derive(Clone, Copy, Debug)]
pub struct TracedCall {
    pub trace: u64,
    pub offset: Offset,
    pub arrived_at: Moment,
    /// When the thread began the turn in which it read the call's commit, and when that turn ended.
    pub committed_at: Moment,
    pub answered_at: Moment,
    /// When all frames that were waiting then had left.
    pub delivered_at: Moment,
}

#[derive(Clone, Copy, Debug)]
pub enum TraceStep {
    /// The call is among the inputs of the same poll.
    Begins(u64),
    Ends(TracedCall),
}

#[derive(Default)]
pub(super) struct Traces {
    calls_until_trace: u32,
    next_trace_at: Moment,
    next_timing_at: Moment,
    count: u64,
    awaited: Vec<Timed>,
    /// A bit for each of those, by its slot. Most calls need look no further.
    awaited_slots: u64,
    committed: Vec<(Timed, Offset, Moment, Option<Moment>)>,
    begun: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Timed {
    slot: u32,
    sequence: u64,
    arrived_at: Moment,
    trace: Option<u64>,
}

fn bit_of(slot: u32) -> u64 {
    1 << (slot % u64::BITS)
}

impl Traces {
    #[inline]
    pub fn arrived(&mut self, now: Moment, group: u16, slot: u32, sequence: u64) {
        // The slot's last connection may have left one.
        self.take(slot, sequence);
        self.calls_until_trace = self.calls_until_trace.saturating_sub(1);
        if self.calls_until_trace > 0 && now < self.next_timing_at {
            return;
        }
        let trace = (self.calls_until_trace == 0 || now >= self.next_trace_at).then(|| {
            (self.calls_until_trace, self.next_trace_at) = (TRACED_ONE_IN, now + TRACE_PERIOD);
            self.count += 1;
            self.count << u16::BITS | u64::from(group)
        });
        self.begun.extend(trace);
        self.next_timing_at = now + TIMING_PERIOD;
        if self.awaited.len() == AWAITED_MAX {
            self.awaited.remove(0);
        }
        self.awaited.push(Timed {
            slot,
            sequence,
            arrived_at: now,
            trace,
        });
        self.awaited_slots |= bit_of(slot);
    }

    #[inline]
    pub fn committed(&mut self, now: Moment, slot: u32, sequence: u64, offset: Offset) {
        if let Some(call) = self.take(slot, sequence) {
            self.committed.push((call, offset, now, None));
        }
    }

    pub fn ended_otherwise(&mut self, slot: u32, sequence: u64) {
        self.take(slot, sequence);
    }

    #[inline]
    fn take(&mut self, slot: u32, sequence: u64) -> Option<Timed> {
        if self.awaited_slots & bit_of(slot) == 0 {
            return None;
        }
        let at = (self.awaited.iter()).position(|it| (it.slot, it.sequence) == (slot, sequence))?;
        let call = self.awaited.remove(at);
        self.awaited_slots = (self.awaited.iter()).fold(0, |bits, it| bits | bit_of(it.slot));
        Some(call)
    }
}

impl ConnectionGroup {
    pub(super) fn advance_traces(&mut self, now: Moment, steps: &mut Vec<TraceStep>) {
        steps.extend(self.traces.begun.drain(..).map(TraceStep::Begins));
        let hold = self.hold(now);
        self.traces
            .committed
            .retain_mut(|(call, offset, committed_at, answered_at)| {
                let answered_at = *answered_at.get_or_insert_with(|| {
                    self.pacer.note_commit(committed_at.since(call.arrived_at));
                    now
                });
                if !hold.is_zero() && hold >= now.since(*committed_at) {
                    return true;
                }
                let took = now.since(call.arrived_at);
                self.config
                    .metrics
                    .delivery_seconds
                    .observe(took.as_secs_f64());
                steps.extend(call.trace.map(|trace| {
                    TraceStep::Ends(TracedCall {
                        trace,
                        offset: *offset,
                        arrived_at: call.arrived_at,
                        committed_at: *committed_at,
                        answered_at,
                        delivered_at: now,
                    })
                }));
                false
            });
    }
}
