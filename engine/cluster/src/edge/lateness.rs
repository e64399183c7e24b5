//! When an edge leaves a source that is slow but never silent, and when it may go back.
//!
//! A source is late while the edge's other source is the quicker [way](super::way). A queue of
//! entries shows in no such figure, so the edge also watches what the two say of the durable log. One
//! that says it well after the other is late, whereas a busy edge or a narrow link of its own delays both.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::Peer;
use crate::context::Context;
use crate::wire::SourceStatus;

const SHUNNED_MIN: Duration = Duration::from_secs(4);
pub(super) const SHUNNED_MAX: Duration = Duration::from_secs(128);
/// By then a source that was late only for feeding too many edges has recovered, and shows it.
const RECOVERY_MAX: Duration = Duration::from_millis(3_500);

/// A term, and the highest index that was known to be durable in it.
type Tip = (u64, u64);

/// What the sources have said between them.
#[derive(Default)]
pub(super) struct Tips {
    /// Those that were first heard within the last heartbeat, and when.
    fresh: VecDeque<(Tip, Moment)>,
    /// The last before those.
    stale: Tip,
}

impl Tips {
    /// Returns whether the source status is late.
    pub fn hear(&mut self, cx: &Context, source_status: &SourceStatus) -> bool {
        let is_stale = |it: &mut (Tip, Moment)| cx.now.since(it.1) > cx.tuning.heartbeat;
        while let Some((tip, _)) = self.fresh.pop_front_if(is_stale) {
            self.stale = tip;
        }
        let tip = (source_status.term, source_status.tip);
        if tip > self.fresh.back().map_or(self.stale, |newest| newest.0) {
            self.fresh.push_back((tip, cx.now));
        }
        tip < self.stale
    }
}

/// Of one source.
#[derive(Default)]
pub(super) struct Lateness {
    /// For how much longer it has lately been late than on time.
    late_for: Duration,
    /// How soon this edge leaves, from 0 to 1. It is random, so that edges leave one by one, and
    /// the rest stay once the two sources are equally loaded.
    turn: f64,
    heard_at: Moment,
}

impl Lateness {
    pub fn note(&mut self, cx: &mut Context, is_late: bool) {
        let passed = cx.now.since(self.heard_at).min(cx.tuning.heartbeat);
        self.heard_at = cx.now;
        if is_late && self.late_for.is_zero() {
            self.turn = cx.rng.f64();
        }
        self.late_for = match is_late {
            true => self.late_for + passed,
            false => (self.late_for.min(cx.tuning.lateness_memory())).saturating_sub(passed),
        };
    }

    pub fn is_late(&self) -> bool {
        !self.late_for.is_zero()
    }

    /// Whether to leave for a source that is on time, and would be `shunned` for so much longer.
    pub fn is_unbearable(&self, cx: &Context, shunned: Duration, margin: Duration) -> bool {
        // If each is late whenever it carries the feed, moving only has more sent twice.
        let spread = cx.tuning.lateness_jitter() + shunned / 2;
        self.late_for > cx.tuning.election_timeout + margin + spread.mul_f64(self.turn)
    }
}

/// The sources that an edge has left for being late.
///
/// One that feeds too many edges recovers as soon as they have left, so they try it again ever more rarely.
#[derive(Default)]
pub(super) struct Shunned(BTreeMap<Peer, Shun>);

#[derive(Clone, Copy)]
struct Shun {
    since: Moment,
    lasts: Duration,
}

impl Shunned {
    pub fn add(&mut self, cx: &Context, peer: Peer) {
        (self.0).retain(|_, it| cx.now.since(it.since + it.lasts) <= SHUNNED_MAX);
        let doubled = self.0.get(&peer).map(|it| (2 * it.lasts).min(SHUNNED_MAX));
        let (since, lasts) = (cx.now, doubled.unwrap_or(SHUNNED_MIN));
        self.0.insert(peer, Shun { since, lasts });
    }

    /// A source that stays late without this edge was not late because of it, and shows by itself when it is well.
    pub fn is_still_late(&mut self, cx: &Context, peer: Peer) {
        let age = self.0.get(&peer).map(|it| cx.now.since(it.since));
        if age.is_some_and(|age| (RECOVERY_MAX..SHUNNED_MIN).contains(&age)) {
            self.0.remove(&peer);
        }
    }

    pub fn time_left(&self, cx: &Context, peer: Peer) -> Duration {
        (self.0.get(&peer)).map_or(Duration::ZERO, |it| (it.since + it.lasts).since(cx.now))
    }
}
