//! Finds a source that is slow but never silent, such as a standby that lacks CPU time.
//!
//! Both of an edge's sources keep saying how far the log is durable. One that says so well after the
//! other is late, whereas a busy edge or a narrow link of its own delays both.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::SourceStatus;

const SHUNNED_MIN: Duration = Duration::from_secs(4);
pub(super) const SHUNNED_MAX: Duration = Duration::from_secs(128);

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
    /// For how much longer its source statuses have lately been late than on time.
    late_for: Duration,
    /// How much of that the edge bears. It is random, so that edges leave one by one, and the rest
    /// stay once the two sources are equally loaded.
    borne: Duration,
    heard_at: Moment,
    /// A source recovers as soon as its edges have left, so they try it again ever more rarely.
    shunned_for: Duration,
    shunned_until: Moment,
}

impl Lateness {
    pub fn note(&mut self, cx: &mut Context, is_late: bool) {
        let passed = cx.now.since(self.heard_at).min(cx.tuning.heartbeat);
        self.heard_at = cx.now;
        if is_late && self.late_for.is_zero() {
            self.borne = cx.tuning.election_timeout + cx.jitter(cx.tuning.lateness_jitter());
        }
        self.late_for = match is_late {
            true => self.late_for + passed,
            false => (self.late_for.min(cx.tuning.lateness_memory())).saturating_sub(passed),
        };
    }

    pub fn is_worse_than(&self, cx: &Context, other: &Lateness, margin: Duration) -> bool {
        // If each is late whenever it carries the feed, moving only has more sent twice.
        let doubt = other.shunned_until.since(cx.now) / 4;
        other.late_for.is_zero() && self.late_for > self.borne + margin + doubt
    }

    /// The edge has left it for being late.
    pub fn shun(&mut self, cx: &Context) {
        self.shunned_for = match cx.now.since(self.shunned_until) > SHUNNED_MAX {
            true => SHUNNED_MIN,
            false => (2 * self.shunned_for).clamp(SHUNNED_MIN, SHUNNED_MAX),
        };
        self.shunned_until = cx.now + self.shunned_for;
    }

    pub fn is_shunned(&self, cx: &Context) -> bool {
        !self.late_for.is_zero() || cx.now < self.shunned_until
    }
}
