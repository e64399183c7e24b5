//! Where each node's players should go if it is lost.
//!
//! An even split gets them back soonest, since each survivor resumes its part on one thread. Filling the
//! emptiest node first evens out the load. So each gets a part by how far it is below a generous limit.

use super::directory::Entry;
use worldkeep_sessions::Destination;

/// That limit is so many times an even share of the players.
const TIMES_THE_SHARE: f32 = 1.5;
/// A node that is over it, or behind, still gets this much of an even part. A slow one is the last choice.
const PART_MIN: f32 = 0.02;
const SURVIVORS_MAX: usize = 16;
/// Rooms only count against each other.
const EVEN_ROOM: f32 = 1000.0;

/// In the region's order. Those of a large region are the next in that order, so they seldom change.
pub(super) fn of_each(region: &[&mut Entry]) -> Vec<Vec<Destination>> {
    let is_host = |it: &Entry| it.report.is_open && (it.is_reached() || it.report.players > 0);
    let threads = |it: &Entry| it.report.threads.max(1) as f32 * f32::from(is_host(it));
    let all_threads: f32 = region.iter().map(|it| threads(it)).sum();
    let players: f32 = region.iter().map(|it| it.report.players as f32).sum();
    let of_one = |own: usize| {
        let per_thread = players.max(1.0) / (all_threads - threads(region[own])).max(1.0);
        let describe = |it: &Entry| {
            let free = TIMES_THE_SHARE * threads(it) - it.report.players as f32 / per_thread;
            let free = free * f32::from(it.lateness.limit.is_none());
            let least = PART_MIN * f32::from(!it.lateness.is_slow());
            Destination {
                names: it.report.names.clone(),
                room: (EVEN_ROOM * free.max(least)) as u32,
            }
        };
        let others = region[own + 1..].iter().chain(&region[..own]);
        (others.filter(|it| is_host(it) && !it.report.names.is_empty()))
            .take(SURVIVORS_MAX)
            .map(|it| describe(it))
            .collect()
    };
    (0..region.len()).map(of_one).collect()
}
