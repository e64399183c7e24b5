//! When a squad's calls and dropped sockets are due in one phase.
//!
//! The loop is open: due times are drawn ahead, and never depend on what the cluster does.

use crate::random::{self, Weighted};
use crate::timeline::Timeline;
use crate::workload::{CallKind, Workload};
use fastrand::Rng;
use std::time::Duration;
use worldkeep_schema::Timestamp;

/// A flash crowd arrives evenly over this long.
const FLASH_SECONDS: f64 = 1.0;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Task {
    Call(CallKind),
    HotMarket,
    Drop,
    Teleport { bot: usize },
}

/// A squad's part of the whole.
pub struct Share {
    /// The sum of its players' rates in this phase, where 1 is the usual mean.
    pub rate: f64,
    /// Its fraction of all players.
    pub fraction: f64,
    /// Its bots in the flash crowd, each with its place in it from 0 to 1, in that order.
    pub teleports: Vec<(f64, usize)>,
}

pub struct Agenda {
    origin: Timestamp,
    start: Timestamp,
    seconds: f64,
    align_micros: u64,
    tasks: Vec<Task>,
    rates: Weighted,
    /// Seconds into the phase. All random tasks are one Poisson process, split by their rates.
    next_random: f64,
    /// The first is last.
    teleports: Vec<(f64, usize)>,
    rng: Rng,
}

impl Agenda {
    pub fn new(
        workload: &Workload,
        index: usize,
        timeline: &Timeline,
        share: Share,
        rng: Rng,
    ) -> Self {
        let phase = &workload.phases[index];
        let mix = phase.mix.as_ref().unwrap_or(&workload.mix).weights();
        let calls = share.rate * workload.calls_per_player;
        let per_weight = calls / mix.iter().map(|(_, weight)| weight).sum::<f64>();
        let hot = phase.hot_market_changes_per_s * f64::from(workload.world.districts);
        let others = [(Task::HotMarket, hot), (Task::Drop, phase.reconnects_per_s)];
        let (tasks, rates): (Vec<_>, Vec<_>) = (mix.into_iter())
            .map(|(kind, weight)| (Task::Call(kind), weight * per_weight))
            .chain(others.map(|(task, rate)| (task, rate * share.fraction)))
            .unzip();
        let flash_seconds = FLASH_SECONDS.min(phase.seconds);
        let teleports = share
            .teleports
            .iter()
            .rev()
            .map(|(place, bot)| (place * flash_seconds, *bot));
        let mut agenda = Self {
            origin: timeline.start(),
            start: timeline.span(index).0,
            seconds: phase.seconds,
            align_micros: ((phase.align_ms * 1e3).round() as u64).max(1),
            tasks,
            rates: Weighted::new(rates),
            next_random: 0.0,
            teleports: teleports.collect(),
            rng,
        };
        agenda.draw_next();
        agenda
    }

    fn draw_next(&mut self) {
        self.next_random += random::exponential(&mut self.rng) / self.rates.total();
    }

    /// `None` once the phase has no more tasks.
    pub fn next_due(&self) -> Option<Timestamp> {
        let teleport = self.teleports.last().map_or(f64::INFINITY, |(at, _)| *at);
        let seconds = Some(self.next_random.min(teleport)).filter(|at| *at < self.seconds)?;
        let micros = (self.start.0 - self.origin.0) as u64 + (seconds * 1e6) as u64;
        Some(self.origin + Duration::from_micros(micros.next_multiple_of(self.align_micros)))
    }

    pub fn pop(&mut self, now: Timestamp) -> Option<(Timestamp, Task)> {
        let due = self.next_due().filter(|due| *due <= now)?;
        if let Some((_, bot)) = self.teleports.pop_if(|(at, _)| *at <= self.next_random) {
            return Some((due, Task::Teleport { bot }));
        }
        self.draw_next();
        Some((due, self.tasks[self.rates.draw(&mut self.rng)]))
    }
}

#[test]
fn a_phase_has_its_own_rate_mix_and_alignment() {
    let changed = "align_ms = 50\nmix = { move = 3, craft = 1 }\nhot_market_changes_per_s";
    let text = crate::workload::tests::PEAK.replace("hot_market_changes_per_s", changed);
    let workload = Workload::parse(&text, None, None).unwrap();
    let timeline = Timeline::new(&workload, Timestamp(7));
    let share = Share {
        rate: 2_000.0,
        fraction: 0.5,
        teleports: vec![(0.0, 4), (0.5, 9)],
    };
    let mut agenda = Agenda::new(&workload, 1, &timeline, share, Rng::with_seed(1));
    let tasks: Vec<_> = std::iter::from_fn(|| agenda.pop(timeline.end())).collect();

    assert!(tasks.is_sorted_by_key(|(due, _)| *due));
    assert!(tasks.iter().all(|(due, _)| (due.0 - 7) % 50_000 == 0));
    assert!(tasks.contains(&(Timestamp(30_500_007), Task::Teleport { bot: 9 })));
    for (task, expected) in [
        (Task::Call(CallKind::Move), 45_000),
        (Task::Call(CallKind::Craft), 15_000),
        (Task::HotMarket, 2000),
        (Task::Drop, 0),
    ] {
        let count = tasks.iter().filter(|(_, drawn)| *drawn == task).count();
        assert!(
            count.abs_diff(expected) <= expected / 15,
            "{task:?}: {count}"
        );
    }
}
