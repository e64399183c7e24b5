//! Runs in which players ask for far more than one part of the cluster has room for.
//!
//! Nodes have their default settings, since the writer's window and waits are sized for those.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_client::Event;
use worldkeep_cluster::Effect;
use worldkeep_log::Job;
use worldkeep_parts::{Config, Mail, ToCommitted};
use worldkeep_schema::{Moment, Outcome};

use crate::agenda::{Agenda, millis};
use crate::check::{Verdict, check};
use crate::faults::Fault;
use crate::game::Step;
use crate::scenario::{Scenario, set_stopwatch};

/// The seeds from this one on play surges.
pub const FIRST_SURGE_SEED: u64 = 9_000_000_000;
/// Those from this one on play a surge that the writer has no time even to refuse, and have no faults.
pub const FIRST_STEEP_SURGE_SEED: u64 = 9_900_000_000;

const PLAYERS: usize = 24;
/// Between one player's usual calls. All together make about 1,000 a second.
const USUAL_GAP_MAX: Duration = millis(80);
const TIMES_MAX: u32 = 12;
const STEEP_CALL_TIME: Duration = Duration::from_micros(750);
const SURGE_TEXT_BYTES: usize = 400;
/// The seconds of a storm: the usual calls, the surge, the time to recover, and the usual calls.
const BEFORE: Duration = millis(2_000);
const LENGTH: Duration = millis(3_000);
const RECOVERY: Duration = millis(4_000);
const AFTER: Duration = millis(1_000);
const OUTCOME_WAIT_MAX: Duration = millis(500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Narrow {
    Writer,
    Disk,
    Feed,
    Views,
}

#[derive(Debug)]
pub(crate) struct Surge {
    narrow: Narrow,
    /// What the narrow part takes for one call of the surge.
    call_time: Duration,
    /// Of the usual rate.
    times: u32,
    pub start: Moment,
    /// When each call was made, by its serial.
    made: BTreeMap<u64, Moment>,
    /// How long the calls of each span waited for the cluster, and how many were refused.
    spans: [(Vec<Duration>, usize); 4],
    disconnects: usize,
}

impl Surge {
    /// Also turns the scenario into a surge's.
    pub fn draw(scenario: &mut Scenario, agenda: &mut Agenda, is_steep: bool) -> Self {
        let (narrow, call_time) = match is_steep {
            true => (Narrow::Writer, STEEP_CALL_TIME),
            false => (
                agenda.pick(&[Narrow::Writer, Narrow::Disk, Narrow::Feed, Narrow::Views]),
                Duration::from_micros(agenda.random.u64(400..600)),
            ),
        };
        let faults = [Fault::Kill, Fault::Pause, Fault::Isolate];
        let faults = if is_steep { &[] } else { &faults[..] };
        let mut node = Config::new(worldkeep_cluster::Config::new(0, Vec::new()), 1, 0);
        // The writer looks at its stopwatch when it reads a call, and again when it runs it.
        let lap = (narrow == Narrow::Writer).then_some(call_time / 4);
        set_stopwatch(&mut node, lap.unwrap_or_default());
        *scenario = Scenario {
            edges: agenda.pick(&[4, 6]),
            players: PLAYERS,
            storm: BEFORE + LENGTH + RECOVERY + AFTER,
            faults: faults[..agenda.pick(&[0, 0, faults.len()])].to_vec(),
            fault_gap_max: millis(4_000),
            fault_length_max: millis(1_500),
            faults_from_start: false,
            has_absences: false,
            turn_delay_max: scenario.turn_delay_max.min(Duration::from_micros(300)),
            network_delay_max: scenario.network_delay_max.min(millis(2)),
            socket_buffer_bytes: 64 << 10,
            datagram_odds: None,
            ticks: false,
            log: worldkeep_log::Config {
                segment_bytes_min: 1 << 20,
                segment_bytes_max: 4 << 20,
                ..scenario.log
            },
            node,
            ..*scenario
        };
        Surge {
            narrow,
            call_time,
            times: match is_steep {
                true => TIMES_MAX,
                false => agenda.random.u32(6..=TIMES_MAX),
            },
            start: Moment(u64::MAX),
            made: BTreeMap::new(),
            spans: Default::default(),
            disconnects: 0,
        }
    }

    fn time_for(&self, narrow: Narrow, bytes: usize) -> Duration {
        self.call_time * (u32::from(self.narrow == narrow) * bytes as u32) / SURGE_TEXT_BYTES as u32
    }

    /// For how long these bytes take a node's link to one edge.
    pub fn link_time(&self, bytes: usize) -> Duration {
        self.time_for(Narrow::Feed, bytes)
    }

    /// How much of its mail a thread takes on at once, and for how long that keeps it busy, if at all.
    /// A sync takes all that waits, whereas batches are applied one by one.
    pub fn next_work(&self, mail: &[Mail]) -> Option<(usize, Duration)> {
        let is_batch = |at: &usize| {
            matches!(
                mail[*at],
                Mail::Committed(ToCommitted::Effect(Effect::Durable(_)))
            )
        };
        let mail = &mail[..(0..mail.len())
            .filter(is_batch)
            .nth(1)
            .unwrap_or(mail.len())];
        let each = mail.iter().map(|letter| match letter {
            Mail::Disk(Job::Append(entries)) => {
                self.time_for(Narrow::Disk, entries.iter().map(|it| it.data.len()).sum())
            }
            Mail::Committed(ToCommitted::Effect(Effect::Durable(batch))) => {
                self.time_for(Narrow::Views, batch.records().len())
            }
            _ => Duration::ZERO,
        });
        Some((mail.len(), each.sum::<Duration>())).filter(|(_, time)| !time.is_zero())
    }

    fn span(&self, time: Moment) -> usize {
        let ends = [BEFORE, BEFORE + LENGTH, BEFORE + LENGTH + RECOVERY];
        ends.partition_point(|&end| end <= time.since(self.start))
    }

    /// A player's call with this serial, and the longest time until its next.
    pub fn next_call(&mut self, now: Moment, serial: u64) -> (Step, Duration) {
        self.made.insert(serial, now);
        let (bytes, times) = match self.span(now) {
            1 => (SURGE_TEXT_BYTES, self.times),
            _ => (0, 1),
        };
        let text = "a".repeat(bytes);
        (Step::Shout { text }, USUAL_GAP_MAX / times)
    }

    pub fn observe(&mut self, now: Moment, event: &Event<'_>) {
        match event {
            Event::Finished(call) if let Some(made_at) = self.made.remove(&call.label) => {
                let (waits, refusals) = &mut self.spans[self.span(made_at)];
                waits.extend((call.request.sequence > 0).then(|| now.since(made_at)));
                *refusals += usize::from(matches!(call.outcome, Some(Outcome::Refused(_))));
            }
            Event::Disconnected { .. } => self.disconnects += usize::from(self.span(now) > 0),
            _ => {}
        }
    }

    /// For a run without faults, once it has recovered.
    pub fn judge(&mut self, agenda: &mut Agenda) -> Verdict {
        let [before, during, _, after] = self.spans.each_mut().map(|(waits, refusals)| {
            waits.sort_unstable();
            (waits[waits.len() * 99 / 100], *refusals)
        });
        (agenda.tally).add_many("calls refused in a surge", during.1 as u64);
        let is_slow = during.0 > OUTCOME_WAIT_MAX;
        (agenda.tally).add_many("surges judged", 1);
        (agenda.tally).add_many("surges with outcomes later than 500 ms", is_slow.into());
        let (narrow, disconnects) = (self.narrow, self.disconnects);
        check!(
            Progress,
            disconnects == 0
                && (before.1, after.1) == (0, 0)
                && after.0 <= (before.0 * 5 / 4).max(before.0 + millis(5)),
            "with the {narrow:?} narrow, {disconnects} clients were dropped; p99 and refusals were \
             {before:?} before the surge, {during:?} during it and {after:?} after"
        );
        Ok(())
    }
}
