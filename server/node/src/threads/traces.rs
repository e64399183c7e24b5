//! Puts together what the threads and the other nodes saw of each traced call.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_api::TracedCalls;
use worldkeep_cluster::{CallTrip, Event};
use worldkeep_metrics::{BUCKET_SECONDS, Metrics};
use worldkeep_parts::TraceNote;
use worldkeep_schema::{Moment, Offset};
use worldkeep_sessions::TracedCall;

const BATCHES_MAX: usize = 4096;
const AWAITED_MAX: usize = 256;
/// In the order of [`hops`].
const HOP_NAMES: [&str; 9] = [
    "send", "writer", "sync", "feed", "links", "apply", "session", "result", "watchers",
];

#[derive(Default)]
pub(crate) struct Traces {
    batches: VecDeque<TracedBatch>,
    /// Calls whose trip has been asked for, and when their batch was applied.
    awaited: VecDeque<(TracedCall, Moment)>,
    /// Counts of calls and the sums of their hops, by the bucket of their whole time.
    sums: BTreeMap<usize, (u64, [Duration; HOP_NAMES.len()])>,
}

struct TracedBatch {
    index: u64,
    last_offset: Offset,
    applied_at: Moment,
}

fn hops(call: &TracedCall, trip: &CallTrip, applied_at: Moment) -> [Duration; HOP_NAMES.len()] {
    let away = trip.durable_at.since(trip.sent_at);
    // The entry may have come by a quicker way than the one that was asked.
    let writer = trip.writer.min(away);
    let sync = trip.sync.min(away - writer);
    let feed = trip.feed.min(away - writer - sync);
    [
        trip.sent_at.since(call.arrived_at),
        writer,
        sync,
        feed,
        away - writer - sync - feed,
        applied_at.since(trip.durable_at),
        call.committed_at.since(applied_at),
        call.answered_at.since(call.committed_at),
        call.delivered_at.since(call.answered_at),
    ]
}

fn push_within<T>(list: &mut VecDeque<T>, length_max: usize, item: T) {
    if list.len() == length_max {
        list.pop_front();
    }
    list.push_back(item);
}

impl Traces {
    /// May return a question for the replica.
    pub fn note(&mut self, now: Moment, note: TraceNote, metrics: &Metrics) -> Option<Event> {
        match note {
            TraceNote::Applied { index, offset } => {
                let batch = TracedBatch {
                    index,
                    last_offset: offset,
                    applied_at: now,
                };
                push_within(&mut self.batches, BATCHES_MAX, batch);
            }
            TraceNote::Delivered(call) => {
                let earlier = self
                    .batches
                    .partition_point(|it| it.last_offset < call.offset);
                let batch = self.batches.get(earlier).filter(|_| earlier > 0)?;
                push_within(&mut self.awaited, AWAITED_MAX, (call, batch.applied_at));
                let (trace, index) = (call.trace, batch.index);
                return Some(Event::TraceEnds { trace, index });
            }
            TraceNote::Trip(trip) => {
                let at = self
                    .awaited
                    .iter()
                    .rposition(|it| it.0.trace == trip.trace)?;
                let (call, applied_at) = self.awaited.remove(at)?;
                let seconds = call.delivered_at.since(call.arrived_at).as_secs_f64();
                let bucket = BUCKET_SECONDS.partition_point(|bound| *bound < seconds);
                let (count, sums) = self.sums.entry(bucket).or_default();
                *count += 1;
                for (at, took) in hops(&call, &trip, applied_at).into_iter().enumerate() {
                    sums[at] += took;
                    metrics
                        .hop_seconds
                        .with([HOP_NAMES[at]])
                        .observe(took.as_secs_f64());
                }
            }
        }
        None
    }

    pub fn status(&self) -> Vec<TracedCalls> {
        let groups = self.sums.iter().map(|(bucket, (count, sums))| TracedCalls {
            over_seconds: bucket.checked_sub(1).map_or(0.0, |it| BUCKET_SECONDS[it]),
            count: *count,
            hop_seconds: (HOP_NAMES.iter().zip(sums))
                .map(|(name, sum)| (name.to_string(), sum.as_secs_f64()))
                .collect(),
        });
        groups.collect()
    }
}
