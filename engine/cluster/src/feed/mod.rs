//! Feeds durable entries to the edges directly below a voter or an edge.
//!
//! Any edge that asks is fed at once, so losing a source costs one round trip. A source with more
//! than its fanout then points the surplus at the edges that it keeps, and goes on feeding them
//! until they have moved. That rule builds the tree and repairs it. Edges come back up to a voter that has room.

mod fanout;
mod second_copy;
mod send_window;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::edge::longest_waits;
use crate::log::{LogRead, ReplicaLog, weight};
use crate::pace::Pace;
use crate::wire::{self, Condition, EdgeReport, Message, Payload, SourceStatus};
use crate::wire_position::WirePosition;
use crate::{EdgeId, Lane};
use fanout::{Fanout, LinkUse};
pub(crate) use second_copy::SecondCopy;
use send_window::SendWindow;

/// Edges whose round trips are in one band of this width count as equally near.
const BAND: Duration = Duration::from_millis(10);
/// An edge whose machine is slower than this feeds others only if no quicker one can.
const RELAY_SLOWNESS_MAX: Duration = Duration::from_micros(1_250);
/// Over a shorter time, one of two equally slow machines would often seem twice as slow.
const SLOWNESS_WINDOW: Duration = Duration::from_secs(2);
/// A host withholds CPU time in spells, and this is longer than most lulls between them.
const LONGER_WINDOW: Duration = Duration::from_secs(10);

pub(crate) fn micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

#[derive(Default)]
pub(crate) struct Feed {
    children: BTreeMap<EdgeId, Child>,
    fanout: Fanout,
    rounds: Pace,
    /// The time between two of them under load.
    round: Duration,
    /// How far the last round went.
    fed: u64,
    next_review: Moment,
    slowness_taken_at: Option<Moment>,
    longer_slowness: Duration,
    /// The longest wait on a link in the last second or so, and when it was seen.
    queue: (Duration, Moment),
    /// The route that the children were last told of, whether this node was lagging, and whether it had room.
    told: (Option<u64>, bool, bool),
}

struct Child {
    /// The last index sent.
    sent: u64,
    send_window: SendWindow,
    link_use: LinkUse,
    second_copy: SecondCopy,
    /// Its last turn was cut short by the disk or its window, so it goes on without waiting for a
    /// round: the pace is there to save small messages, and these are full.
    is_behind: bool,
    report: EdgeReport,
    relay_address: Option<String>,
    joined_at: Moment,
    heard_at: Moment,
    told_at: Option<Moment>,
    redirected_at: Option<Moment>,
    /// When this node last went from being its second source to its main one.
    promoted_at: Option<Moment>,
}

/// An encoded message, shared by all the children that stand at the same index.
struct SharedMessage {
    after: u64,
    last: u64,
    weight: usize,
    message: Bytes,
}

impl Feed {
    /// The edges whose main source this is.
    fn own(&self) -> impl Iterator<Item = &Child> {
        self.children.values().filter(|child| child.report.is_main)
    }

    fn queue(&self, cx: &Context) -> Duration {
        let (queue, at) = self.queue;
        match cx.is_recent(Some(at), cx.tuning.feed_queue_lasts()) {
            true => queue.min(cx.tuning.feed_queue_max()),
            false => Duration::ZERO,
        }
    }

    pub fn fed(&self) -> u64 {
        self.fed
    }

    pub fn children(&self) -> usize {
        self.own().count()
    }

    pub fn condition(&self, cx: &Context, fanout_max: usize) -> Condition {
        Condition {
            slowness_micros: micros(cx.peers.own_slowness),
            longer_slowness_micros: micros(self.longer_slowness),
            has_room: self.children() < self.fanout.at_most(fanout_max),
        }
    }

    pub fn second_copies(&self, cx: &Context) -> usize {
        let fed = self
            .children
            .values()
            .filter(|child| child.takes_entries(cx));
        fed.count() - self.children()
    }

    /// Whether an edge has yet to be sent an entry at or before this index.
    pub fn needs(&self, index: u64) -> bool {
        self.children.values().any(|child| child.sent < index)
    }

    pub fn descendants(&self) -> u32 {
        let below = (self.own()).map(|child| child.report.descendants.saturating_add(1));
        below.fold(0, u32::saturating_add)
    }

    /// The highest format level that all edges below this node can run, if there are any.
    pub fn format_level_max(&self) -> Option<u32> {
        let reports = self.children.values().map(|child| child.report);
        reports.filter_map(|it| it.format_level_max).min()
    }

    /// What is on its way to a known edge still counts, or each request would queue another window.
    pub fn follow(
        &mut self,
        cx: &Context,
        edge: EdgeId,
        after: u64,
        is_main: bool,
        relay_address: Option<String>,
    ) {
        let child = self.children.entry(edge).or_insert_with(|| Child {
            sent: after,
            send_window: SendWindow::default(),
            link_use: LinkUse::default(),
            second_copy: SecondCopy::default(),
            promoted_at: None,
            is_behind: false,
            report: EdgeReport::default(),
            relay_address,
            joined_at: cx.now,
            heard_at: cx.now,
            told_at: None,
            redirected_at: None,
        });
        child.sent = child.sent.max(after);
        child.report.is_main = is_main;
        (child.heard_at, child.told_at, child.redirected_at) = (cx.now, None, None);
    }

    pub fn report(&mut self, cx: &mut Context, edge: EdgeId, report: EdgeReport) {
        if let Some(child) = self.children.get_mut(&edge) {
            child.sent = match report.has_gap {
                true => report.end,
                // The other source may have been quicker.
                false => child.sent.max(report.end),
            };
            child.heard_at = cx.now;
            let round_trip = cx.peers.round_trip(edge).unwrap_or_default();
            if let Some(took) = child.send_window.reported(cx, &report, round_trip) {
                let held = Duration::from_micros(report.held_micros.into());
                // The report may have waited for this machine, which says nothing of the link.
                let queue =
                    took.saturating_sub(round_trip + held + longest_waits(cx.peers.own_slowness));
                child.link_use.queue = child.link_use.queue.max(queue);
                if queue >= self.queue.0
                    || !cx.is_recent(Some(self.queue.1), cx.tuning.feed_queue_lasts())
                {
                    self.queue = (queue, cx.now);
                }
                // The queue of a main feed counts too, since the two sources may change places.
                if report.wants_copy {
                    child.second_copy.acknowledged(cx, queue, round_trip);
                }
            }
            if report.is_main && !child.report.is_main {
                (child.promoted_at, child.link_use) = (Some(cx.now), LinkUse::default());
            }
            child.report = report;
        }
    }

    pub fn forget(&mut self, edge: EdgeId) {
        self.children.remove(&edge);
    }

    /// Sends each child what it lacks up to `durable`, within the budget of messages for
    /// all. After a quiet spell it sends at once; under load, entries gather between rounds.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        log: &ReplicaLog,
        durable: u64,
        source_status: &SourceStatus,
        fanout_max: usize,
    ) {
        if !cx.is_recent(self.slowness_taken_at, cx.tuning.heartbeat) {
            self.slowness_taken_at = Some(cx.now);
            cx.peers.own_slowness = cx.stalls.lasting_wait(SLOWNESS_WINDOW);
            self.longer_slowness = cx.stalls.lasting_wait(LONGER_WINDOW);
        }
        if self.children.is_empty() {
            return;
        }
        let source_status = &SourceStatus {
            queue_millis: self.queue(cx).as_millis() as u16,
            round_micros: self.round.as_micros() as u32,
            ..source_status.clone()
        };
        let condition = self.condition(cx, fanout_max);
        let news = (
            source_status.route,
            source_status.lagging,
            condition.has_room,
        );
        if std::mem::replace(&mut self.told, news) != news {
            self.children
                .values_mut()
                .for_each(|child| child.told_at = None);
        }
        if cx.tick(&mut self.next_review, cx.tuning.heartbeat) {
            // A report may wait behind a long message.
            self.children.retain(|edge, child| {
                let heard_at = Some(child.heard_at).max(cx.peers.arriving_at(*edge));
                cx.is_recent(heard_at, cx.tuning.child_silence_max())
            });
            let own = self.children.values_mut().filter(|it| it.report.is_main);
            (self.fanout).review(cx, fanout_max, own.map(|it| &mut it.link_use));
            // Edges do not come to a full primary, so it keeps some room for those that it passes on.
            let fanout = self.fanout.at_most(fanout_max);
            self.shed(
                cx,
                fanout - fanout / 4 * usize::from(source_status.is_last_resort),
            );
            let queued = self
                .own()
                .filter(|child| child.second_copy.has_queue_stood(cx));
            if 2 * queued.count() > self.children() || self.fanout.is_used_up_by(self.children()) {
                (self.children.values_mut()).for_each(|child| child.second_copy.put_off(cx));
            }
        }
        for (edge, child) in &mut self.children {
            if child.may_take_copy(cx) {
                let arrived = (child.report.arrived_by_main, child.heard_at);
                (child.second_copy).watch_main(cx, *edge, arrived, durable, self.round);
            }
        }
        // An edge takes a late source status for a stall, so no source status waits for the pace.
        let owes_source_status = (self.children.values().map(|child| child.told_at).min())
            .flatten()
            .is_none_or(|oldest| cx.is_due(oldest + cx.tuning.heartbeat));
        let has_news = |child: &Child| !child.is_behind && child.wants_entries(cx, durable);
        let is_round =
            owes_source_status || (self.children.values().any(has_news) && self.rounds.is_due(cx));
        if is_round {
            let turns = self.children() + self.second_copies(cx);
            self.round = Duration::from_secs(turns as u64) / cx.tuning.feed_messages_per_second;
            self.rounds.take_turn(cx.now, self.round);
            self.fed = durable;
        }
        let (said, mut shared) = ((source_status, condition), None);
        self.children.retain(|edge, child| {
            let is_its_turn = is_round || (child.is_behind && child.wants_entries(cx, durable));
            !is_its_turn || child.feed(cx, *edge, log, durable, said, &mut shared)
        });
    }

    /// Points surplus children at the smallest subtrees. The nearest that are not slow stay, and of those the
    /// ones with the most below them, so that the tree does not deepen when an orphaned branch returns.
    fn shed(&mut self, cx: &mut Context, fanout: usize) {
        if self.children() <= fanout {
            return;
        }
        let is_moving =
            |child: &Child| cx.is_recent(child.redirected_at, cx.tuning.redirect_time());
        // It goes back by itself if its other source was only stalled.
        let is_guest = |child: &Child| cx.is_recent(child.promoted_at, cx.tuning.guest_time());
        let mut settled: Vec<_> = self
            .children
            .iter_mut()
            .filter(|(_, child)| child.report.is_main && child.report.current)
            .filter(|(_, child)| !is_moving(child) && !is_guest(child))
            .collect();
        let band = |cx: &Context, edge: EdgeId| {
            cx.peers.round_trip(edge).unwrap_or_default().as_micros() / BAND.as_micros()
        };
        settled.sort_by_key(|(edge, child)| {
            (
                child.relay_address.is_none(),
                child.is_slow(),
                band(cx, **edge),
                Reverse(child.report.descendants),
                child.joined_at,
            )
        });
        let Some((kept, surplus)) = settled.split_at_mut_checked(fanout) else {
            return;
        };
        for (edge, child) in surplus {
            // An edge that could not reach its last target, or found it a detour, gets a random one.
            let retrying = child.redirected_at.is_some();
            let relays = kept
                .iter_mut()
                .filter(|(_, relay)| relay.relay_address.is_some());
            let Some((to, relay)) = relays.min_by_key(|(_, relay)| match retrying {
                true => (relay.is_slow(), cx.rng.u32(..)),
                false => (relay.is_slow(), relay.report.descendants),
            }) else {
                return;
            };
            let moved = child.report.descendants.saturating_add(1);
            relay.report.descendants = relay.report.descendants.saturating_add(moved);
            child.redirected_at = Some(cx.now);
            let address = relay.relay_address.clone().unwrap_or_default();
            cx.send(**edge, Message::Redirect { to: **to, address });
        }
    }
}

impl Child {
    fn is_slow(&self) -> bool {
        self.report.slowness_micros.0 > Some(micros(RELAY_SLOWNESS_MAX))
    }

    fn may_take_copy(&self, cx: &Context) -> bool {
        !self.report.is_main && self.report.wants_copy && self.second_copy.is_allowed(cx)
    }

    fn takes_entries(&self, cx: &Context) -> bool {
        self.report.is_main || (self.may_take_copy(cx) && self.second_copy.is_needed(cx))
    }

    fn wants_entries(&self, cx: &Context, durable: u64) -> bool {
        self.sent < durable && self.takes_entries(cx) && self.send_window.has_room(cx)
    }

    fn wants_source_status(&self, cx: &Context) -> bool {
        !cx.is_recent(self.told_at, cx.tuning.heartbeat)
    }

    /// Returns whether the child can still be fed from this log.
    fn feed(
        &mut self,
        cx: &mut Context,
        edge: EdgeId,
        log: &ReplicaLog,
        durable: u64,
        (source_status, condition): (&SourceStatus, Condition),
        shared: &mut Option<SharedMessage>,
    ) -> bool {
        while self.wants_entries(cx, durable) {
            let after = self.sent;
            let next = match shared {
                Some(next) if next.after == after => next,
                _ => match log.read(after + 1, durable, self.send_window.message_bytes(cx)) {
                    LogRead::Entries(entries) => shared.insert(SharedMessage {
                        after,
                        last: after + entries.len() as u64,
                        weight: entries.iter().map(weight).sum(),
                        message: wire::encode(
                            cx.header(None),
                            &Message::Feed {
                                after: WirePosition(
                                    log.position(after).expect("it precedes an entry"),
                                ),
                                source_status: source_status.clone(),
                                condition: condition.into(),
                            },
                            Payload::Entries(&entries),
                        ),
                    }),
                    LogRead::Later => break,
                    LogRead::Pruned => {
                        cx.send(edge, Message::TooOld);
                        return false;
                    }
                },
            };
            cx.send_encoded(edge.into(), Lane::Bulk, next.message.clone());
            self.sent = next.last;
            self.link_use.bytes += next.message.len() as u64;
            self.send_window.sent(cx.now, next.last, next.weight);
            self.told_at = Some(cx.now);
        }
        self.is_behind = self.sent < durable && self.takes_entries(cx);
        if self.wants_source_status(cx) {
            let Some(after) = log.position(self.sent.min(durable)) else {
                cx.send(edge, Message::TooOld);
                return false;
            };
            cx.send(
                edge,
                Message::Feed {
                    after: WirePosition(after),
                    source_status: source_status.clone(),
                    condition: condition.into(),
                },
            );
            self.told_at = Some(cx.now);
        }
        true
    }
}
