//! How many of a region's players each of its nodes should have.
//!
//! Shares go by session threads, which stand still, and not by measured load, which would move
//! players whenever it wavered. Measurements decide only the exceptions, each with a wide band in which
//! nothing happens: the primary, a node that is much fuller than the others, and a [late](super::lateness) one.

use super::directory::Entry;
use super::room;

/// The primary gives players away as far as the others stay below this fullness.
const ROOMY: f32 = 0.4;
/// It takes them back once the others are above the first of these, and until they are at the second.
const CROWDED: f32 = 0.7;
const RELIEVED: f32 = 0.6;
/// A node gets no more players than would bring it to this, or to so many times the mean.
const FULL: f32 = 0.8;
const TIMES_THE_MEAN_MAX: f32 = 1.5;
/// A node that has been emptied stays so, unless one that is so many times as late needs the room.
/// One that has been partly emptied stands between the two.
const TIMES_AS_LATE: f32 = 3.0;
/// Counts that differ by less than this part are taken for the same.
const SLACK: f32 = 0.01;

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
        entry.share_max = f32::INFINITY;
        if is_left_alone(entry) {
            entry.share = entry.report.players;
            continue;
        }
        players += entry.report.players as f32;
        match (entry.report.is_open, entry.lateness.limit) {
            (false, _) => entry.share = 0,
            (true, Some(_)) => limited.push(&mut **entry),
            (true, None) => others.push(&mut **entry),
        }
    }
    if !limited.is_empty() {
        players -= divide_among_limited(players, cost, &mut limited, &mut others);
    }
    let has_leavers = has_drain || limited.iter().any(|it| it.needs_relief());
    divide_evenly(players, cost, has_leavers, &mut others);
}

/// Once a period.
pub(super) fn watch_room(region: &mut [&mut Entry]) {
    let is_counted = |it: &Entry| it.report.is_open && !is_left_alone(it);
    let players = sum(region, |it| it.report.players as f32);
    let all_threads = sum(region, |it| threads(it) * f32::from(is_counted(it)));
    let is_relieving = region.iter().any(|it| it.lateness.limit.is_some());
    for entry in region {
        let even = players * threads(entry) / all_threads.max(1.0);
        entry.known_room.advance(&entry.report, even, is_relieving);
    }
}

fn threads(entry: &Entry) -> f32 {
    entry.report.threads.max(1) as f32
}

fn sum(hosts: &[&mut Entry], part: impl Fn(&Entry) -> f32) -> f32 {
    hosts.iter().map(|it| part(it)).sum()
}

/// They get their limits, and those for whom the others have no room. Returns how many that makes.
fn divide_among_limited<'a>(
    players: f32,
    cost: PlayerCost,
    limited: &mut [&'a mut Entry],
    others: &mut Vec<&'a mut Entry>,
) -> f32 {
    let per_thread = players / (sum(others, threads) + sum(limited, threads));
    let even = |it: &Entry| per_thread * threads(it);
    let mut known = Vec::from_iter(
        (others
            .iter()
            .filter(|it| room::is_telling(&it.report, even(it))))
        .filter_map(|it| Some(it.known_room.own_max? / threads(it))),
    );
    known.sort_by(f32::total_cmp);
    let usual = known.get(known.len().saturating_sub(1) / 2);
    let very_slow = sum(limited, |it| {
        even(it) * f32::from(it.lateness.is_very_slow())
    });
    let times_needed = (1.0 + SLACK) * players.max(1.0) / (players - very_slow).max(1.0);
    let fullness_max = fullness_max(players * cost.now, others);
    for entry in others.iter_mut().chain(limited.iter_mut()) {
        let (even, usual_max) = (even(entry), usual.map(|it| it * threads(entry)));
        let most = entry
            .known_room
            .estimate(&entry.report, even, usual_max, times_needed);
        entry.share_max = most.min(players_at(fullness_max, entry));
    }
    let least = |it: &Entry| {
        even(it)
            .max(it.report.players as f32)
            .min(it.lateness.limit.unwrap_or(0) as f32)
    };
    let leavers = players - sum(limited, least);
    // Players may be unable to reach a node that has had none, and there is no time to find that out.
    let room_of_hosts = sum(others, |it| it.share_max * f32::from(it.is_host()));
    let is_pressing = |it: &&mut Entry| it.lateness.is_slow() && it.report.players > 0;
    if limited.iter().any(is_pressing) && room_of_hosts >= leavers {
        others.retain(|it| it.is_host());
    }
    let mut left_over = (leavers - sum(others, |it| it.share_max)).max(0.0);
    let harm = |it: &Entry| match it.share {
        0 => it.lateness.severity * TIMES_AS_LATE,
        last if (last as f32) < (1.0 - SLACK) * even(it) => {
            it.lateness.severity * TIMES_AS_LATE.sqrt()
        }
        _ => it.lateness.severity,
    };
    limited.sort_by(|a, b| harm(a).total_cmp(&harm(b)));
    // A node looks better as soon as it is emptied. If it took players for that, they would go round for ever.
    let ceilings: [&dyn Fn(&Entry) -> f32; 4] = [
        &|it| even(it) * f32::from(it.lateness.is_well()),
        &|it| it.share_max * f32::from(it.lateness.is_well()),
        &|it| match it.lateness.may_take_players() {
            true => even(it),
            false => even(it).min(it.report.players as f32),
        },
        &even,
    ];
    let mut shares = Vec::from_iter(limited.iter().map(|it| least(it)));
    for ceiling in ceilings {
        for (entry, share) in limited.iter().zip(&mut shares) {
            let kept = left_over.min((ceiling(entry) - *share).max(0.0));
            (left_over, *share) = (left_over - kept, *share + kept);
        }
    }
    for (entry, share) in limited.iter_mut().zip(shares) {
        entry.share = share.round() as u32;
    }
    sum(limited, |it| it.share as f32)
}

fn fullness_max(work: f32, hosts: &[&mut Entry]) -> f32 {
    FULL.max(TIMES_THE_MEAN_MAX * work / sum(hosts, threads))
}

/// A roomy node's fullness says too little.
fn players_at(fullness: f32, entry: &Entry) -> f32 {
    let (players, now) = (entry.report.players as f32, entry.report.load.fullness);
    match now > ROOMY && players > 0.0 {
        true => players * fullness / now,
        false => f32::INFINITY,
    }
}

fn divide_evenly(mut players: f32, cost: PlayerCost, has_leavers: bool, hosts: &mut [&mut Entry]) {
    let mut open_threads = sum(hosts, threads);
    let (work, recent_work) = (players * cost.now, players * cost.recent);
    let fullness_max = fullness_max(work, hosts);
    let room_beside_primary = sum(hosts, |it| if it.is_primary { 0.0 } else { it.share_max });
    let ceiling = move |it: &Entry| {
        let own = it.report.players as f32;
        let mut most = match it.share_max.is_finite() {
            true => it.share_max,
            false => players_at(fullness_max, it),
        };
        let others = open_threads - threads(it);
        if it.is_primary && others > 0.0 {
            let left_over = |level: f32, work: f32| players * (1.0 - level * others / work);
            // Leavers must move anyway, so the primary need not wait for a crowd elsewhere.
            let at_hand = if has_leavers { players } else { own };
            let kept = at_hand.min(left_over(ROOMY, recent_work));
            let level = if it.is_spreading() { RELIEVED } else { CROWDED };
            most = most.min(kept.max(left_over(level, work)).max(0.0));
            most = most.max(players - room_beside_primary);
        }
        most.min(it.share_max)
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
