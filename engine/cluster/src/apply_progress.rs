//! Tells the primary's writer how much of the log the nodes with clients have applied.
//!
//! Each such node sends its progress up the way that its calls take, and those on the way only pass
//! it on. Only fresh word of a node that is busy applying can hold the writer back. So a node that
//! is idle, cut off, paused or stuck delays no other, and one with no clients is never heard of.
//!
//! A writer that waits for nobody would outrun a node that has lost its clients and is catching up.
//! So while no node has clients, it goes at half the pace of such a node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::apply_gate::ApplyGate;
use crate::context::Context;
use crate::wire::{Message, Progress, ProgressList};
use crate::{ApplyProgress, Effect, Peer};

/// A node is busy for this long after it last had entries to apply. It then reports this seldom.
const BUSY_FOR: Duration = Duration::from_millis(250);
/// A busy node reports at least this often, and its word counts for three times as long.
const REPORT_PERIOD: Duration = Duration::from_millis(20);
/// When nearly all fall silent together, the cause may be the very load that their word holds back.
const COMMON_SILENCE_MAX: Duration = Duration::from_millis(500);

/// The progress of this node and of those below it, on its way up.
#[derive(Default)]
pub(crate) struct ProgressReporter {
    /// Only while this node has clients. With it is when committed state is next due to renew it.
    lease: Option<(u64, Moment)>,
    /// The lease that it had when it last served.
    served_under: Option<u64>,
    clients: u32,
    is_busy: bool,
    waiting: ProgressList,
    waiting_since: Moment,
    /// What this node last said that it had applied, and when.
    told: (u64, Moment),
    /// The end of this node's durable log, and when entries last came or were applied.
    fed: (u64, Moment),
    /// When this node last applied something, or had nothing to apply.
    moved_at: Moment,
}

impl ProgressReporter {
    pub fn set_lease(&mut self, lease: Option<(u64, Moment)>) {
        self.lease = lease;
    }

    pub fn set_clients(&mut self, clients: u32) {
        self.clients = clients;
    }

    pub fn has_clients(&self) -> bool {
        self.lease.is_some()
    }

    pub fn push(&mut self, cx: &Context, list: ProgressList) {
        for (progress, clients) in list.with_clients() {
            self.waiting(cx).push(progress, clients);
        }
        for progress in list.returning() {
            self.waiting(cx).push_returning(progress);
        }
    }

    fn waiting(&mut self, cx: &Context) -> &mut ProgressList {
        if self.waiting.is_empty() {
            self.waiting_since = cx.now;
        }
        &mut self.waiting
    }

    /// Entries are coming, though none may be whole yet.
    pub fn fed_at(&mut self, at: Moment) {
        self.fed.1 = self.fed.1.max(at);
    }

    /// Adds this node's own progress, if that is due.
    pub fn advance(&mut self, cx: &mut Context, gate: &ApplyGate, durable: u64) {
        let applied = gate.applied();
        if durable != self.fed.0 {
            self.fed = (durable, cx.now);
        }
        let has_moved = applied != self.told.0;
        // A node that said it was idle after one long batch would invite the next.
        if has_moved {
            self.fed_at(cx.now);
        }
        if has_moved || applied >= durable {
            self.moved_at = cx.now;
        }
        if gate.is_serving() {
            self.served_under = self.lease.map(|(lease, _)| lease);
        }
        let Some(lease) = self.served_under else {
            return;
        };
        let is_busy = (applied < durable || cx.now.since(self.fed.1) < BUSY_FOR)
            && cx.now.since(self.moved_at) < cx.tuning.apply_standstill();
        let period = if is_busy { REPORT_PERIOD } else { BUSY_FOR };
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        // Any word renews the lease, which a node whose committed state hangs is to lose.
        let is_alive = is_busy
            || self
                .lease
                .is_some_and(|(_, renewal_due)| cx.now <= renewal_due);
        if has_moved || is_busy != was_busy || (is_alive && cx.is_due(self.told.1 + period)) {
            self.told = (applied, cx.now);
            let progress = Progress {
                lease,
                applied,
                is_busy,
                round_trip_micros: 0,
            };
            let clients = self.clients.max(1);
            match gate.is_serving() {
                true => self.waiting(cx).push(progress, clients),
                false => self.waiting(cx).push_returning(progress),
            }
        }
    }

    pub fn take(&mut self) -> ProgressList {
        std::mem::take(&mut self.waiting)
    }

    pub fn is_due(&self, cx: &mut Context) -> bool {
        !self.waiting.is_empty() && cx.is_due(self.waiting_since + cx.tuning.report_interval)
    }

    /// Takes what waits, if a packet is leaving anyway or it has waited long enough.
    pub fn take_due(&mut self, cx: &mut Context, is_packet_leaving: bool) -> ProgressList {
        let is_due = is_packet_leaving || self.is_due(cx);
        if is_due {
            self.take()
        } else {
            ProgressList::default()
        }
    }
}

pub(crate) fn send_progress(cx: &mut Context, to: Peer, mut all: ProgressList) {
    let hop = cx.peers.round_trip(to).unwrap_or_default().as_micros() as u64;
    for progress in &mut all.each {
        progress.round_trip_micros = progress.round_trip_micros.saturating_add(hop);
    }
    cx.send(to, Message::Progress(all));
}

/// The primary's view of all nodes with clients.
#[derive(Default)]
pub(crate) struct ProgressTally {
    /// The latest word of each, by its lease.
    nodes: BTreeMap<u64, Word>,
    /// By lease, and only while there are no `nodes`.
    returning: BTreeMap<u64, Returning>,
    /// The slowest node that is waited for, unless all of those keep up.
    applied: Option<u64>,
    round_trip: Duration,
    next_count: Moment,
    next_roll_call: Moment,
    told: Option<ApplyProgress>,
}

struct Word {
    progress: Progress,
    /// Zero if unknown.
    clients: u32,
    at: Moment,
}

/// A node that is catching up.
struct Returning {
    /// How far the log was durable, and how far the node had applied it, when it was first heard.
    began: (u64, u64),
    applied: u64,
    at: Moment,
}

impl Returning {
    /// What the writer is to take for applied.
    fn allows(&self) -> u64 {
        let (durable, applied) = self.began;
        (durable.saturating_add(self.applied.saturating_sub(applied) / 2)).max(self.applied)
    }
}

impl ProgressTally {
    pub fn advance(&mut self, cx: &mut Context, news: ProgressList, durable: u64) {
        if !news.is_empty() {
            self.next_count = cx.now;
        }
        for (progress, clients) in news.with_clients() {
            // The slower of an edge's two ways brings old news.
            let known = self.nodes.get(&progress.lease);
            if known.is_none_or(|known| known.progress.applied <= progress.applied) {
                let word = Word {
                    progress,
                    clients,
                    at: cx.now,
                };
                self.nodes.insert(progress.lease, word);
            }
        }
        if !self.nodes.is_empty() && cx.tick(&mut self.next_count, REPORT_PERIOD / 2) {
            self.count(cx);
        }
        if !self.nodes.is_empty() && cx.tick(&mut self.next_roll_call, cx.tuning.roll_call_period())
        {
            cx.emit(Effect::Heard(self.nodes.keys().copied().collect()));
        }
        let applied = (self.pace_of_returning(cx, &news, durable)).or(self.applied);
        let apply_progress = ApplyProgress {
            index: applied.map_or(durable, |index| index.min(durable)),
            round_trip: self.round_trip,
        };
        if self.told.replace(apply_progress) != Some(apply_progress) {
            cx.emit(Effect::Applied(apply_progress));
        }
    }

    fn pace_of_returning(
        &mut self,
        cx: &Context,
        news: &ProgressList,
        durable: u64,
    ) -> Option<u64> {
        for progress in news.returning().filter(|it| it.is_busy) {
            let (applied, at) = (progress.applied, cx.now);
            let began = (durable, applied);
            let node =
                (self.returning.entry(progress.lease)).or_insert(Returning { began, applied, at });
            (node.applied, node.at) = (node.applied.max(applied), at);
        }
        (self.returning)
            .retain(|_, it| self.nodes.is_empty() && cx.is_recent(Some(it.at), COMMON_SILENCE_MAX));
        self.returning.values().map(Returning::allows).max()
    }

    fn count(&mut self, cx: &Context) {
        (self.nodes).retain(|_, it| cx.is_recent(Some(it.at), cx.tuning.roll_call_period()));
        // While an earlier release reports or passes word on, all nodes weigh the same.
        let are_known = self.nodes.values().all(|it| it.clients > 0);
        let weight = |word: &Word| u64::from(if are_known { word.clients } else { 1 });
        let total = self.nodes.values().map(weight).sum();
        let slowest_heard_within = |time| {
            let busy = (self.nodes.values())
                .filter(|it| it.progress.is_busy && cx.is_recent(Some(it.at), time));
            worst_waited_for(busy.map(|it| (it.progress.applied, weight(it))), total)
        };
        self.applied = slowest_heard_within(3 * REPORT_PERIOD)
            .or_else(|| slowest_heard_within(COMMON_SILENCE_MAX));
        let paths =
            (self.nodes.values()).map(|it| (Reverse(it.progress.round_trip_micros), weight(it)));
        let longest = worst_waited_for(paths, total);
        self.round_trip = Duration::from_micros(longest.map_or(0, |it| it.0));
    }
}

/// The least figure among the nodes that are waited for, given each with its share of `total` clients.
///
/// The worst are left out while they have a quarter of the clients at most. So is one node, with any
/// that are nearly empty, unless most clients would then be left behind.
fn worst_waited_for<T: Ord>(nodes: impl Iterator<Item = (T, u64)>, total: u64) -> Option<T> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_unstable();
    let (mut sum, mut largest) = (0, 0);
    let first_waited_for = nodes.into_iter().find(|(_, clients)| {
        (sum, largest) = (sum + clients, largest.max(*clients));
        let is_one_node = 16 * (sum - largest) <= total && 4 * sum <= 3 * total;
        4 * sum > total && !is_one_node
    });
    first_waited_for.map(|(figure, _)| figure)
}
