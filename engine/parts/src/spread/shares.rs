//! How many of a region's players each of its nodes should have.
//!
//! Shares go by session threads, which stand still, and not by measured load, which would move
//! players whenever it wavered. Measurements decide only the exceptions, each with a wide band in which
//! nothing happens: the primary, a node that is much fuller than the others, and a [late](super::lateness) one.

use super::directory::Entry;

/// The primary gives players away as far as the others stay below this fullness.
const ROOMY: f32 = 0.4;
/// It takes them back once the others are above the first of these, and until they are at the second.
const CROWDED: f32 = 0.7;
const RELIEVED: f32 = 0.6;
/// A node gets no more players than would bring it to this, or to so many times the mean.
const FULL: f32 = 0.8;
const TIMES_THE_MEAN_MAX: f32 = 1.5;
/// Even full nodes take this many times their even share to relieve a late one. Their frames then grow.
const TIMES_THE_SHARE_MAX: f32 = 1.15;

/// How many threads a player fills.
#[derive(Clone, Copy)]
struct PlayerCost {
    now: f32,
    recent: f32,
}

impl PlayerCost {
    /// A late node's fullness says too little.
    fn on(nodes: &[&mut Entry]) -> PlayerCost {
        let weight = |it: &Entry| f32::from(it.lateness.limit.is_none() && !is_left_alone(it));
        let players = sum(nodes, |it| weight(it) * it.report.players as f32).max(1.0);
        let cost = |fullness: fn(&Entry) -> f32| {
            sum(nodes, |it| weight(it) * threads(it) * fullness(it)) / players
        };
        PlayerCost {
            now: cost(|it| it.report.load.fullness),
            recent: cost(|it| it.recent_fullness),
        }
    }
}

/// What a node has that players do not reach is its own affair, until it drains or is late.
fn is_left_alone(entry: &Entry) -> bool {
    entry.report.is_open && !entry.is_reached() && entry.lateness.limit.is_none()
}

pub(super) fn divide(region: &mut [&mut Entry]) {
    let cost = PlayerCost::on(region);
    let has_drain = region.iter().any(|it| it.is_draining());
    let (mut players, mut limited, mut others) = (0.0, Vec::new(), Vec::new());
    for entry in region {
        if is_left_alone(entry) {
            entry.share = entry.report.players;
            continue;
        }
        entry.share = 0;
        players += entry.report.players as f32;
        match (entry.report.is_open, entry.lateness.limit) {
            (false, _) => {}
            (true, Some(_)) => limited.push(&mut **entry),
            (true, None) => others.push(&mut **entry),
        }
    }
    players -= divide_among_limited(players, cost, &mut limited, &others);
    divide_evenly(players, cost, has_drain, &mut others);
}

fn threads(entry: &Entry) -> f32 {
    entry.report.threads.max(1) as f32
}

fn sum(hosts: &[&mut Entry], part: impl Fn(&Entry) -> f32) -> f32 {
    hosts.iter().map(|it| part(it)).sum()
}

/// They get their limits, and those for whom the others have no room. Returns how many that makes.
fn divide_among_limited(
    players: f32,
    cost: PlayerCost,
    limited: &mut [&mut Entry],
    others: &[&mut Entry],
) -> f32 {
    let other_threads = sum(others, threads);
    let even = players / (other_threads + sum(limited, threads));
    let relief = |it: &Entry| (even * threads(it) - it.lateness.limit.unwrap_or(0) as f32).max(0.0);
    let room_up_to = |most: f32| (most.min(players) - even) * other_threads;
    // Fullness misses some of a node's work, so the room that it shows is trusted for two late nodes only.
    let largest_relief = limited.iter().map(|it| relief(it)).fold(0.0, f32::max);
    let trusted_room = room_up_to(FULL / cost.now).min(2.0 * largest_relief);
    let room = trusted_room.max(room_up_to(TIMES_THE_SHARE_MAX * even));
    let granted = (room / sum(limited, relief).max(1.0)).min(1.0);
    for entry in limited.iter_mut() {
        entry.share = (even * threads(entry) - granted * relief(entry)).round() as u32;
    }
    sum(limited, |it| it.share as f32)
}

fn divide_evenly(mut players: f32, cost: PlayerCost, has_drain: bool, hosts: &mut [&mut Entry]) {
    let mut open_threads = sum(hosts, threads);
    let (work, recent_work) = (players * cost.now, players * cost.recent);
    let fullness_max = FULL.max(TIMES_THE_MEAN_MAX * work / open_threads);
    let ceiling = move |it: &Entry| {
        let (own, fullness) = (it.report.players as f32, it.report.load.fullness);
        let mut most = f32::INFINITY;
        if fullness > ROOMY && own > 0.0 {
            most = own * fullness_max / fullness;
        }
        let others = open_threads - threads(it);
        if it.is_primary && others > 0.0 {
            let left_over = |level: f32, work: f32| players * (1.0 - level * others / work);
            // A drain's players must move anyway, so the primary need not wait for a crowd elsewhere.
            let at_hand = if has_drain { players } else { own };
            let kept = at_hand.min(left_over(ROOMY, recent_work));
            let level = if it.is_spreading() { RELIEVED } else { CROWDED };
            most = most.min(kept.max(left_over(level, work)).max(0.0));
        }
        most
    };
    let mut hosts = Vec::from_iter(hosts.iter_mut().map(|it| (ceiling(it), it)));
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
