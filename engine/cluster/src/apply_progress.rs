//! Tells the primary's writer how much of the log the nodes with clients have applied.
//!
//! Each such node sends its progress up the way that its calls take, and those on the way only pass
//! it on. Only fresh word of a node that is busy applying can hold the writer back. So a node that
//! is idle, cut off, paused or stuck delays no other, and one with no clients is never heard of.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::apply_gate::ApplyGate;
use crate::context::Context;
use crate::wire::{Message, Progress};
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
    is_busy: bool,
    waiting: Vec<Progress>,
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

    pub fn has_clients(&self) -> bool {
        self.lease.is_some()
    }

    pub fn push(&mut self, cx: &Context, progress: impl IntoIterator<Item = Progress>) {
        if self.waiting.is_empty() {
            self.waiting_since = cx.now;
        }
        self.waiting.extend(progress);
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
        let Some((lease, renewal_due)) = self.lease.filter(|_| gate.is_serving()) else {
            return;
        };
        let is_busy = (applied < durable || cx.now.since(self.fed.1) < BUSY_FOR)
            && cx.now.since(self.moved_at) < cx.tuning.apply_standstill();
        let period = if is_busy { REPORT_PERIOD } else { BUSY_FOR };
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        // Any word renews the lease, which a node whose committed state hangs is to lose.
        let is_alive = is_busy || cx.now <= renewal_due;
        if has_moved || is_busy != was_busy || (is_alive && cx.is_due(self.told.1 + period)) {
            self.told = (applied, cx.now);
            let progress = Progress {
                lease,
                applied,
                is_busy,
                round_trip_micros: 0,
            };
            self.push(cx, [progress]);
        }
    }

    pub fn take(&mut self) -> Vec<Progress> {
        std::mem::take(&mut self.waiting)
    }

    pub fn is_due(&self, cx: &mut Context) -> bool {
        !self.waiting.is_empty() && cx.is_due(self.waiting_since + cx.tuning.report_interval)
    }

    /// Takes what waits, if a packet is leaving anyway or it has waited long enough.
    pub fn take_due(&mut self, cx: &mut Context, is_packet_leaving: bool) -> Vec<Progress> {
        let is_due = is_packet_leaving || self.is_due(cx);
        if is_due { self.take() } else { Vec::new() }
    }
}

pub(crate) fn send_progress(cx: &mut Context, to: Peer, mut all: Vec<Progress>) {
    let hop = cx.peers.round_trip(to).unwrap_or_default().as_micros() as u64;
    for progress in &mut all {
        progress.round_trip_micros = progress.round_trip_micros.saturating_add(hop);
    }
    cx.send(to, Message::Progress(all));
}

/// The primary's view of all nodes with clients.
#[derive(Default)]
pub(crate) struct ProgressTally {
    /// The latest word of each, by its lease, and when it came.
    nodes: BTreeMap<u64, (Progress, Moment)>,
    /// The slowest node that is waited for, unless all of those keep up.
    applied: Option<u64>,
    round_trip: Duration,
    next_count: Moment,
    next_roll_call: Moment,
    told: Option<ApplyProgress>,
}

impl ProgressTally {
    pub fn advance(&mut self, cx: &mut Context, news: Vec<Progress>, durable: u64) {
        if !news.is_empty() {
            self.next_count = cx.now;
        }
        for progress in news {
            // The slower of an edge's two ways brings old news.
            let known = self.nodes.get(&progress.lease);
            if known.is_none_or(|(known, _)| known.applied <= progress.applied) {
                self.nodes.insert(progress.lease, (progress, cx.now));
            }
        }
        if !self.nodes.is_empty() && cx.tick(&mut self.next_count, REPORT_PERIOD / 2) {
            self.count(cx);
        }
        if !self.nodes.is_empty() && cx.tick(&mut self.next_roll_call, cx.tuning.roll_call_period())
        {
            cx.emit(Effect::Heard(self.nodes.keys().copied().collect()));
        }
        let apply_progress = ApplyProgress {
            index: self.applied.map_or(durable, |index| index.min(durable)),
            round_trip: self.round_trip,
        };
        if self.told.replace(apply_progress) != Some(apply_progress) {
            cx.emit(Effect::Applied(apply_progress));
        }
    }

    fn count(&mut self, cx: &Context) {
        (self.nodes).retain(|_, (_, at)| cx.is_recent(Some(*at), cx.tuning.roll_call_period()));
        let left_out = match self.nodes.len() {
            0 | 1 => 0,
            nodes => (nodes / 4).max(1),
        };
        let slowest_heard_within = |time| {
            let busy = (self.nodes.values())
                .filter(|(progress, at)| progress.is_busy && cx.is_recent(Some(*at), time));
            let mut indexes = Vec::from_iter(busy.map(|(progress, _)| progress.applied));
            indexes.sort_unstable();
            indexes.get(left_out).copied()
        };
        self.applied = slowest_heard_within(3 * REPORT_PERIOD)
            .or_else(|| slowest_heard_within(COMMON_SILENCE_MAX));
        let all = self.nodes.values();
        let mut paths = Vec::from_iter(all.map(|(progress, _)| progress.round_trip_micros));
        paths.sort_unstable();
        let longest = paths.iter().rev().nth(left_out);
        self.round_trip = Duration::from_micros(longest.copied().unwrap_or(0));
    }
}
