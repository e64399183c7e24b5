//! How many of a region's players each of its nodes should have.
//!
//! Shares go by session threads, which stand still, and not by measured load, which would move
//! players whenever it wavered. Measurements decide only the two exceptions, each with a wide band in
//! which nothing happens: the primary, and a node that is much fuller than the others.

use super::directory::Entry;

/// The primary gives players away as far as the others stay below this fullness.
const ROOMY: f32 = 0.4;
/// It takes them back once the others are above the first of these, and until they are at the second.
const CROWDED: f32 = 0.7;
const RELIEVED: f32 = 0.6;
/// A node gets no more players than would bring it to this, or to so many times the mean.
const FULL: f32 = 0.8;
const TIMES_THE_MEAN_MAX: f32 = 1.5;

pub(super) fn divide(region: &mut [&mut Entry]) {
    // What a node has that players do not reach is its own affair, until it drains.
    let counts = |it: &Entry| it.is_reached() || !it.report.is_open;
    let sum = |part: &dyn Fn(&Entry) -> f32| -> f32 {
        let counted = region.iter().filter(|it| counts(it));
        counted.map(|it| part(it)).sum()
    };
    let threads = |it: &Entry| it.report.threads.max(1) as f32;
    let mut players = sum(&|it| it.report.players as f32);
    let mut open_threads = sum(&|it| threads(it) * f32::from(it.report.is_open));
    let work = sum(&|it| threads(it) * it.report.fullness);
    let recent_work = sum(&|it| threads(it) * it.recent_fullness);
    let fullness_max = FULL.max(TIMES_THE_MEAN_MAX * work / open_threads);
    let ceiling = move |it: &Entry| {
        let (own, fullness) = (it.report.players as f32, it.report.fullness);
        let mut most = f32::INFINITY;
        if fullness > ROOMY && own > 0.0 {
            most = own * fullness_max / fullness;
        }
        let others = open_threads - threads(it);
        if it.is_primary && others > 0.0 {
            let left_over = |level: f32, work: f32| players * (1.0 - level * others / work);
            let kept = own.min(left_over(ROOMY, recent_work));
            let level = if it.is_spreading() { RELIEVED } else { CROWDED };
            most = most.min(kept.max(left_over(level, work)).max(0.0));
        }
        most
    };
    let mut hosts = Vec::new();
    for entry in region {
        entry.share = entry.report.players * u32::from(!counts(entry));
        if entry.report.is_open && counts(entry) {
            hosts.push((ceiling(entry), entry));
        }
    }
    // Those with the lowest ceilings go first, and what they leave is shared by the rest.
    hosts.sort_by(|a, b| (a.0 / threads(a.1)).total_cmp(&(b.0 / threads(b.1))));
    for (ceiling, entry) in hosts {
        let even = players * threads(entry) / open_threads;
        open_threads -= threads(entry);
        let share = match open_threads > 0.0 {
            true => even.min(ceiling),
            false => even,
        };
        players -= share;
        entry.share = share.ceil() as u32;
    }
}
