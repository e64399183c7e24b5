//! What the primary knows of the nodes' players, and when and how fast it has them move.

use super::lateness::{self, Lateness};
use super::room::Room;
use super::{Advice, PERIOD, Report, shares, survivors};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_cluster::Peer;
use worldkeep_schema::Moment;
use worldkeep_sessions::Destination;

const FORGOTTEN_AFTER: Duration = Duration::from_millis(2500);
/// Two nodes are in one region if their round trips to each voter differ by less.
pub(super) const FAR: Duration = Duration::from_millis(10);
/// Moves begin when a node is off its share by this part, and go on until all are within a quarter of that.
const TOLERANCE: f32 = 0.1;
/// For so many periods that must have been so, while the number of all players has changed by less.
const PERIODS_TO_SETTLE: usize = 3;
/// To or from one session thread in a period. Each costs a TLS handshake and a resume.
const MOVES_PER_THREAD: u32 = 50;
/// A node that is taking players and keeps up gets this part of its share in a period, up to the second.
const REFILLED_PART: u32 = 4;
const REFILLED_MAX: u32 = 1500;
const REFILL_HALVINGS_MAX: u32 = 4;
/// A node that sends gives up no more than this part in a period, unless that is under its usual pace.
const SENT_PART: u32 = 8;
/// In a period, in the whole cluster and for whatever reason but a drain. Every node applies each login.
const MOVES_MAX: u32 = 3000;
/// The same, to get players off slow machines. That is about as many as come back from a lost node.
const MOVES_OFF_SLOW_MAX: u32 = 6000;
const SPARE_PLACES_PER_THREAD: u32 = 10;
/// From each thread of a late node.
const URGENT_MOVES_PER_THREAD: u32 = 700;
/// A node that gets none of so many players, and so many more for each node of its region, is not
/// among the clients' addresses. Behind a balancer, each finds it only by chance.
const OFFERS_MIN: f32 = 16.0;
const OFFERS_PER_NODE: f32 = 5.0;
/// An arrival is reported up to so many periods after the advice that led to it.
const PERIODS_TO_ARRIVE: u32 = 3;
/// For so many periods such a node is then left out.
const PERIODS_LEFT_OUT: u32 = 60;
const DESTINATIONS_MAX: usize = 16;
/// The players of late nodes come quickly, so they need more.
const REFUGES_MAX: usize = 64;

pub(super) struct Directory {
    imbalance_ignored: u32,
    /// The primary, and since when it has been that.
    lead: Option<(Peer, Moment)>,
    nodes: BTreeMap<Peer, Entry>,
    /// The number of all players, in the latest periods.
    totals: VecDeque<u32>,
}

#[derive(Default)]
pub(super) struct Entry {
    pub report: Report,
    pub is_primary: bool,
    /// The highest of the last half minute or so, since a lull is no reason to move.
    pub recent_fullness: f32,
    pub share: u32,
    /// What it can take, while some node of its region has a limit.
    pub share_max: f32,
    pub known_room: Room,
    pub lateness: Lateness,
    node: Option<Peer>,
    heard_at: Moment,
    /// For how many periods its region has been out of balance.
    uneven_periods: usize,
    /// Since its last arrival: the players that were sent its way, and the periods since the last of them.
    offers: f32,
    periods_waited: u32,
    has_new_arrivals: bool,
    has_had_players: bool,
    /// How many players are sent its way in this period, at most.
    wanted: u32,
    /// For so many more periods, a quick refill may be what makes it late. Each time that it is, that slows down.
    pub periods_excused: u32,
    refill_halvings: u32,
    advice: Advice,
}

impl Entry {
    pub fn is_reached(&self) -> bool {
        self.periods_waited <= PERIODS_TO_ARRIVE
    }

    /// Whether players have shown that they can reach it.
    pub fn is_host(&self) -> bool {
        self.report.players > 0 || self.has_had_players && self.is_reached()
    }

    pub fn is_spreading(&self) -> bool {
        self.uneven_periods >= PERIODS_TO_SETTLE
    }

    pub fn is_draining(&self) -> bool {
        !self.report.is_open && self.report.players > 0
    }

    fn room(&self) -> u32 {
        self.share.saturating_sub(self.report.players)
    }

    /// A draining node goes at its own pace.
    fn excess(&self) -> u32 {
        self.report.players.saturating_sub(self.share) * u32::from(self.report.is_open)
    }

    /// A late node's players wait neither for logins to end nor for a drain.
    fn leavers(&self) -> u32 {
        self.excess() * u32::from(self.is_spreading() || self.needs_relief())
    }

    pub fn needs_relief(&self) -> bool {
        (self.lateness.is_lasting() || self.known_room.is_overloaded()) && self.excess() > 0
    }

    /// Such a node also sends on whoever logs in.
    fn is_shunned(&self) -> bool {
        self.lateness.is_slow() && self.share == 0
    }

    /// Those who log in at a slow node also need somewhere to go.
    fn urgent_room(&self) -> u32 {
        (self.wanted.min(self.room())).max(u32::from(self.share > 0 && !self.needs_relief()))
    }

    fn pace(&self) -> u32 {
        MOVES_PER_THREAD * self.report.threads
    }

    /// As one that has just come back. Its players need not wait to see whether that lasts.
    fn is_nearly_empty(&self) -> bool {
        self.room() > self.report.players.max(REFILLED_PART * self.pace())
    }

    fn is_near(&self, other: &Entry) -> bool {
        self.report.round_trips.iter().all(|(voter, own)| {
            let mut theirs = other.report.round_trips.iter();
            theirs.all(|(to, their)| to != voter || own.abs_diff(*their) < FAR)
        })
    }

    /// How many players it wants sent its way in this period.
    fn wants(&self, offers_max: f32) -> u32 {
        let most = self.room().min(self.pace());
        match self.has_new_arrivals {
            true if self.report.load.delay > lateness::LATE => most,
            true => {
                let quick = (self.share / REFILLED_PART).min(REFILLED_MAX) >> self.refill_halvings;
                quick.min(self.room()).max(most)
            }
            false => most.min((offers_max - self.offers).ceil() as u32),
        }
    }
}

impl Directory {
    pub fn new(imbalance_ignored: u32) -> Self {
        Directory {
            imbalance_ignored,
            lead: None,
            nodes: BTreeMap::new(),
            totals: VecDeque::new(),
        }
    }

    pub fn lead(&mut self, now: Moment, primary: Peer) {
        self.lead.get_or_insert((primary, now));
    }

    pub fn is_leading(&self) -> bool {
        self.lead.is_some()
    }

    pub fn clear(&mut self) {
        *self = Directory::new(self.imbalance_ignored);
    }

    /// Returns whether the node's players have just come to need room elsewhere.
    pub fn note(&mut self, now: Moment, node: Peer, report: Report) -> bool {
        let Some((primary, _)) = self.lead else {
            return false;
        };
        let entry = self.nodes.entry(node).or_default();
        let last = std::mem::replace(&mut entry.report, report);
        let (report, passed) = (&entry.report, now.since(entry.heard_at));
        (entry.node, entry.heard_at, entry.is_primary) = (Some(node), now, node == primary);
        let fading = 0.97f32.powf(passed.div_duration_f32(PERIOD));
        entry.recent_fullness = report.load.fullness.max(fading * entry.recent_fullness);
        let has_new_arrivals = report.arrivals > last.arrivals;
        entry.has_new_arrivals |= has_new_arrivals;
        entry.has_had_players = report.is_open && (entry.has_had_players || report.players > 0);
        if has_new_arrivals || !report.is_open {
            (entry.offers, entry.periods_waited) = (0.0, 0);
        }
        last.is_open && !report.is_open && report.players > 0
    }

    /// Whether its last report should not wait for the next period.
    pub fn has_grown_slow(&self, node: Peer) -> bool {
        (self.nodes.get(&node)).is_some_and(|it| it.lateness.has_grown_slow(&it.report))
    }

    /// That of the middle player's node.
    pub fn players_slack(&self) -> Duration {
        let reports = self.nodes.values().map(|it| &it.report);
        let mut hosts = Vec::from_iter(reports.filter(|it| it.players > 0));
        hosts.sort_by_key(|it| it.slack);
        let (total, mut passed) = (hosts.iter().map(|it| it.players).sum::<u32>(), 0);
        let middle = hosts.iter().find(|it| {
            passed += it.players;
            passed >= total.div_ceil(2)
        });
        middle.map_or(Duration::ZERO, |it| it.slack)
    }

    /// Lets the other nodes take more players at once, and has none of them send any.
    pub fn advise_for_drain(&mut self, now: Moment) -> Vec<(Peer, Advice)> {
        self.advise(now, shares::divide)
    }

    pub fn advise_for_period(&mut self, now: Moment) -> Vec<(Peer, Advice)> {
        (self.nodes).retain(|_, it| now.since(it.heard_at) < FORGOTTEN_AFTER);
        let total = self.nodes.values().map(|it| it.report.players).sum();
        self.totals.truncate(PERIODS_TO_SETTLE - 1);
        self.totals.push_front(total);
        let ignored = self.imbalance_ignored;
        let tolerance = |share: u32| ignored.max((TOLERANCE * share as f32) as u32);
        let is_steady = (self.totals.iter()).all(|it| it.abs_diff(total) <= tolerance(total));
        let is_known = self.totals.len() == PERIODS_TO_SETTLE;
        let primary = self.nodes.values().find(|it| it.is_primary);
        let primarys_wait = (primary.and_then(|it| it.report.symptoms.0.slowness))
            .map_or(Duration::ZERO, |it| it.lasting);
        let (has_budget, mut sent) = (self.has_budget(), 0);
        self.advise(now, |region| {
            lateness::judge(region, ignored, primarys_wait);
            shares::watch_room(region);
            if region.iter().any(|it| it.lateness.is_lasting()) {
                // Moves also fail in an overload. Those who have players are worth trying regardless.
                for entry in region.iter_mut().filter(|it| it.report.players > 0) {
                    (entry.offers, entry.periods_waited) = (0.0, 0);
                }
            }
            shares::divide(region);
            let periods = region.iter().map(|it| it.uneven_periods).max().unwrap_or(0);
            let strictness = if periods < PERIODS_TO_SETTLE { 1 } else { 4 };
            let is_off =
                |it: &&mut Entry| strictness * (it.room() + it.excess()) > tolerance(it.share);
            // A drain has the others' room to itself.
            let periods = match region.iter().any(is_off)
                && !region.iter().any(|it| it.is_draining())
            {
                true if is_steady && is_known && region.iter().any(|it| it.is_nearly_empty()) => {
                    PERIODS_TO_SETTLE.max(periods + 1)
                }
                true if is_steady => periods + 1,
                true => (periods + 1).min(PERIODS_TO_SETTLE - 1),
                false => 0,
            };
            region.iter_mut().for_each(|it| it.uneven_periods = periods);
            let offers_max = OFFERS_MIN + OFFERS_PER_NODE * region.len() as f32;
            wait_for_arrivals(region, offers_max);
            let budget = match region
                .iter()
                .any(|it| it.lateness.is_slow() && it.excess() > 0)
            {
                true => MOVES_OFF_SLOW_MAX,
                false => MOVES_MAX,
            };
            if has_budget {
                sent += send_players(region, offers_max, budget.saturating_sub(sent));
            }
            (region.iter_mut()).for_each(|it| it.has_new_arrivals = false);
        })
    }

    /// If most nodes refuse calls, the world has no room, and logins would only take more of it.
    fn has_budget(&self) -> bool {
        let hosts = self.nodes.values().filter(|it| it.report.players > 0);
        let refusing = hosts.clone().filter(|it| it.report.is_refusing.0).count();
        2 * refusing <= hosts.count()
    }

    /// `plan` gets each region, and sets its shares.
    fn advise(
        &mut self,
        now: Moment,
        mut plan: impl FnMut(&mut [&mut Entry]),
    ) -> Vec<(Peer, Advice)> {
        // Until then, some nodes may not have reported to this primary.
        if (self.lead).is_none_or(|(_, since)| now.since(since) < 3 * PERIOD / 2) {
            return Vec::new();
        }
        let anywhere = destinations(self.nodes.values(), Entry::room, DESTINATIONS_MAX);
        let mut regions: Vec<Vec<&mut Entry>> = Vec::new();
        for entry in self.nodes.values_mut() {
            match regions.iter_mut().find(|region| entry.is_near(region[0])) {
                Some(region) => region.push(entry),
                None => regions.push(vec![entry]),
            }
        }
        for mut region in regions {
            plan(&mut region);
            let all = || region.iter().map(|it| &**it);
            let near = destinations(all(), Entry::room, DESTINATIONS_MAX);
            let refuges = destinations(all(), Entry::urgent_room, REFUGES_MAX);
            let survivors = survivors::of_each(&region);
            let has_shunned = region.iter().any(|it| it.is_shunned());
            for (entry, survivors) in region.into_iter().zip(survivors) {
                entry.advice.survivors.0 = Some(survivors);
                entry.advice.share = entry.share;
                entry.advice.is_late = entry.needs_relief() || entry.is_shunned();
                entry.advice.finding.0 = entry.lateness.finding;
                // Leavers choose by chance, and more may log in meanwhile.
                let is_refuge = has_shunned && entry.lateness.limit.is_none() && entry.share > 0;
                entry.advice.spare_places.0 =
                    SPARE_PLACES_PER_THREAD * entry.report.threads * u32::from(is_refuge);
                // One that comes after all shows that the node can be reached.
                entry.advice.share += entry.report.threads * u32::from(!entry.is_reached());
                entry.advice.destinations = others(
                    if entry.advice.is_late {
                        &refuges
                    } else {
                        &near
                    },
                    entry,
                );
                if entry.advice.destinations.is_empty() {
                    entry.advice.destinations = others(&anywhere, entry);
                }
            }
        }
        let all = self.nodes.iter_mut();
        all.map(|(&node, entry)| (node, std::mem::take(&mut entry.advice)))
            .collect()
    }
}

fn wait_for_arrivals(region: &mut [&mut Entry], offers_max: f32) {
    for entry in region {
        let is_overfed = entry.periods_excused > 0 && entry.report.load.delay > lateness::LATE;
        entry.refill_halvings = (entry.refill_halvings + u32::from(is_overfed))
            .min(REFILL_HALVINGS_MAX)
            * u32::from(entry.is_spreading());
        entry.periods_excused = entry.periods_excused.saturating_sub(1);
        entry.periods_waited += u32::from(entry.offers >= offers_max || entry.periods_waited > 0);
        if entry.periods_waited > PERIODS_TO_ARRIVE + PERIODS_LEFT_OUT {
            (entry.offers, entry.periods_waited) = (0.0, 0);
        }
    }
}

/// Each node with too many sends its part of what the others can take in a period. Returns how many
/// that makes.
fn send_players(region: &mut [&mut Entry], offers_max: f32, budget: u32) -> u32 {
    let is_urgent = (region.iter()).any(|it| it.needs_relief());
    let relieves = |it: &Entry| is_urgent && it.is_host();
    let wants = |it: &Entry| match relieves(it) {
        true => it.room().min(it.known_room.pace(&it.report)),
        false => it.wants(offers_max),
    };
    region.iter_mut().for_each(|it| it.wanted = wants(it));
    let wanted: u64 = region.iter().map(|it| u64::from(wants(it))).sum();
    let mut excess: u64 = region.iter().map(|it| u64::from(it.leavers())).sum();
    let mut sent = 0;
    for entry in region.iter_mut().filter(|it| it.leavers() > 0) {
        let own = u64::from(entry.leavers());
        let part = ((wanted.min(budget.into()) - sent) * own)
            .div_ceil(excess)
            .min(own) as u32;
        entry.advice.send = match entry.needs_relief() {
            true => part.min(URGENT_MOVES_PER_THREAD * entry.report.threads),
            false => part.min(entry.pace().max(entry.report.players / SENT_PART)),
        };
        (sent, excess) = (sent + u64::from(entry.advice.send), excess - own);
    }
    for entry in region.iter_mut().filter(|it| it.is_shunned()) {
        entry.advice.send = entry.advice.send.max(entry.pace());
    }
    for entry in region
        .iter_mut()
        .filter(|it| !it.has_new_arrivals && !relieves(it))
    {
        entry.offers += wants(entry) as f32 * (sent as f32 / wanted.max(1) as f32);
    }
    for entry in region
        .iter_mut()
        .filter(|it| sent > 0 && !relieves(it) && wants(it) > it.pace())
    {
        entry.periods_excused = PERIODS_TO_ARRIVE + 1;
    }
    sent as u32
}

/// The open nodes with the most room.
fn destinations<'a>(
    nodes: impl Iterator<Item = &'a Entry>,
    room: fn(&Entry) -> u32,
    count: usize,
) -> Vec<(Option<Peer>, Destination)> {
    let mut open = Vec::from_iter(nodes.filter(|it| it.report.is_open && !it.is_shunned()));
    open.sort_by_key(|it| (std::cmp::Reverse(room(it)), !it.is_host()));
    let describe = |it: &Entry| {
        let (names, room) = (it.report.names.clone(), room(it));
        (it.node, Destination { names, room })
    };
    open.into_iter().take(count).map(describe).collect()
}

fn others(all: &[(Option<Peer>, Destination)], own: &Entry) -> Vec<Destination> {
    let others = all.iter().filter(|(node, _)| *node != own.node);
    others.map(|(_, it)| it.clone()).collect()
}
