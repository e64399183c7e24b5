//! Estimates how many players a node could hold, and what would run out first.
//!
//! A node with spare time spends it on shorter holds, so how busy it is says little. The estimate is
//! of the work that would be left if its frames were held for as long as they may be.

use std::time::Duration;

use worldkeep_api::{Headroom, Limit};

/// The share of a session thread's work that follows the changes, however few frames carry them.
const PER_CHANGE: f32 = 0.25;
/// A node that uses less of everything says too little of its limits.
const FULLNESS_MIN: f32 = 0.2;
/// Players are served in time while their frames wait no longer than this, and nothing is fuller than the second.
const WAIT_MAX: Duration = Duration::from_millis(28);
const FULLNESS_MAX: f32 = 0.9;
/// An estimate reaches no further than so many times the present players, and so many more for each thread.
const TIMES_THE_PLAYERS_MAX: f32 = 4.0;
const PLAYERS_PER_IDLE_THREAD: f32 = 250.0;
/// So many on a thread are little beside the work that a node has without them.
const PLAYERS_UNFELT: f32 = 100.0;

/// Of about the last second.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    pub clients: usize,
    pub frames_per_second: f32,
    /// By how much the hold could still grow.
    pub spare_hold: Duration,
    /// The shares that are in use of the session threads' time, and of the node's connections.
    pub processor: f32,
    pub connections: f32,
    /// The frames a second that the network takes, if it has been found full.
    pub network_max: Option<f32>,
}

impl Usage {
    /// The share of today's frames that the longest hold would leave.
    fn frames_needed(&self) -> f32 {
        let per_client = self.frames_per_second / self.clients.max(1) as f32;
        1.0 / (1.0 + per_client * self.spare_hold.as_secs_f32())
    }

    fn network_fullness(&self) -> f32 {
        let needed = self.frames_per_second * self.frames_needed();
        self.network_max.map_or(0.0, |max| needed / max)
    }

    fn processor_fullness(&self) -> f32 {
        self.processor * (PER_CHANGE + (1.0 - PER_CHANGE) * self.frames_needed())
    }

    /// How many players it could serve in time. Whatever limits its frames, each player's turn comes
    /// round in the usual `wait`. That grows with their number, and on a machine that fills, with its square.
    pub fn players_max(&self, wait: Duration, threads: usize) -> u32 {
        let waited = wait.div_duration_f32(WAIT_MAX);
        let fullness = (self.processor_fullness().max(self.connections) / FULLNESS_MAX)
            .max(waited.max(waited.sqrt()));
        let clients = self.clients as f32;
        let known_max = TIMES_THE_PLAYERS_MAX * clients + PLAYERS_PER_IDLE_THREAD * threads as f32;
        known_max.min(clients.max(PLAYERS_UNFELT * threads as f32) / fullness) as u32
    }

    pub fn headroom(&self) -> Option<Headroom> {
        let limits = [
            (self.processor_fullness(), Limit::Processor),
            (self.network_fullness(), Limit::Network),
            (self.connections, Limit::Connections),
        ];
        let (fullness, limit) = limits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0))?;
        (fullness >= FULLNESS_MIN && self.clients > 0).then(|| Headroom {
            limit,
            clients_max: (self.clients as f32 / fullness).round() as u64,
        })
    }
}

#[test]
fn the_first_limit_is_found_as_if_frames_were_held_for_as_long_as_they_may_be() {
    let usage = Usage {
        clients: 1000,
        frames_per_second: 50_000.0,
        spare_hold: Duration::from_millis(20),
        processor: 0.8,
        connections: 0.1,
        network_max: None,
    };
    let found = |usage: Usage| usage.headroom().map(|it| (it.limit, it.clients_max));
    let with = |change: fn(&mut Usage)| {
        let mut changed = usage;
        change(&mut changed);
        found(changed)
    };
    assert_eq!(found(usage), Some((Limit::Processor, 2000)));
    let unheld = with(|it| it.spare_hold = Duration::ZERO);
    assert_eq!(unheld, Some((Limit::Processor, 1250)));
    let narrow = with(|it| it.network_max = Some(40_000.0));
    assert_eq!(narrow, Some((Limit::Network, 1600)));
    let few_files = with(|it| it.connections = 0.8);
    assert_eq!(few_files, Some((Limit::Connections, 1250)));
    assert_eq!(with(|it| it.processor = 0.1), None);
    assert_eq!(with(|it| it.clients = 0), None);

    let in_time = |usage: Usage, wait| {
        usage
            .players_max(Duration::from_millis(wait), 2)
            .div_ceil(10)
    };
    assert_eq!([7, 18, 60].map(|it| in_time(usage, it)), [180, 125, 47]);
    let idle = Usage {
        clients: 0,
        processor: 0.0,
        connections: 0.0,
        ..usage
    };
    assert_eq!(in_time(idle, 1), 50);
}
