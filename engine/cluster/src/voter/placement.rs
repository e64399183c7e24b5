//! When the primary hands over because commits would be quicker elsewhere.
//!
//! Nothing here bears on safety. A move makes calls wait for a moment, so it needs a gain that has
//! lasted, and a voter that has given up the role is slow to take it back.

use std::time::Duration;

use worldkeep_schema::Moment;

use super::commit_times::PERIOD;
use super::{Phase, Voter};
use crate::context::Context;
use crate::wire::Gain;

const SMALL_GAIN: Duration = Duration::from_millis(5);
const LARGE_GAIN: Duration = Duration::from_millis(40);
/// How long a large gain must last. A small one takes three times as long.
const EVIDENCE_NEEDED: Duration = Duration::from_millis(1_800);
/// A move takes about so many of the successor's syncs. A gain must also have lasted that long.
const MOVE_SYNCS: u32 = 4;
/// How long after its first move a voter declines each gain. Both double with every further move.
const LARGE_GAIN_REST: Duration = Duration::from_secs(5);
const SMALL_GAIN_REST: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 7;
/// A move is forgotten after this many times its longer rest.
const RESTS_REMEMBERED: u32 = 4;

#[derive(Default)]
pub(super) struct Placement {
    evidence: Duration,
    /// When this voter last gave up the role, and by what its rests are multiplied.
    resigned: Option<(Moment, u32)>,
    /// Whoever ordered the hand-over may know of a fault that no figure here shows.
    was_ordered_to_resign: bool,
}

fn gain(own: Duration, theirs: Duration) -> Gain {
    match own.saturating_sub(theirs) {
        gain if gain < theirs + SMALL_GAIN => Gain::None,
        gain if gain < LARGE_GAIN => Gain::Small,
        _ => Gain::Large,
    }
}

impl Placement {
    pub fn resign(&mut self, cx: &Context, is_ordered: bool) {
        let remembered = self.resigned.filter(|(at, factor)| {
            cx.is_recent(Some(*at), RESTS_REMEMBERED * *factor * SMALL_GAIN_REST)
        });
        let factor = remembered.map_or(1, |(_, factor)| (2 * factor).min(1 << DOUBLINGS_MAX));
        *self = Self {
            evidence: Duration::ZERO,
            resigned: Some((cx.now, factor)),
            was_ordered_to_resign: is_ordered,
        };
    }

    fn asks(&self, cx: &Context) -> Gain {
        let rests = |rest: Duration| {
            (self.resigned).is_some_and(|(at, factor)| cx.is_recent(Some(at), factor * rest))
        };
        if rests(LARGE_GAIN_REST) {
            Gain::Unattainable
        } else if rests(SMALL_GAIN_REST) || self.was_ordered_to_resign {
            Gain::Large
        } else {
            Gain::Small
        }
    }

    /// Takes one period's finding. Returns whether to move.
    fn weigh(&mut self, gain: Gain, is_idle: bool, move_time: Duration) -> bool {
        self.evidence = match gain {
            Gain::Large | Gain::Unattainable => self.evidence + PERIOD,
            Gain::Small => self.evidence + PERIOD / 3,
            // An idle disk shows nothing either way.
            Gain::None if is_idle => self.evidence.saturating_sub(PERIOD / 20),
            Gain::None => self.evidence.saturating_sub(2 * PERIOD),
        };
        let needed = EVIDENCE_NEEDED.max(move_time);
        self.evidence = self.evidence.min(needed);
        self.evidence == needed
    }
}

impl Voter {
    pub(super) fn place_primary(&mut self, cx: &mut Context) {
        let Phase::Running(consensus) = &mut self.phase else {
            return;
        };
        // Its disk and links may be quick while its committed state is stuck.
        let asks = match self.gate.lag(cx) < cx.tuning.lag_noticed() {
            true => self.placement.asks(cx),
            false => Gain::Unattainable,
        };
        let times = &mut self.commit_times;
        // Calls that are refused or sent again fill links, and add little to the log.
        let load_bytes = self.store.log.appended_bytes() + self.inputs.arrived_bytes();
        if !times.advance(cx, &self.store, load_bytes, asks) {
            return;
        }
        let leading = consensus.primary().filter(|primary| primary.is_leading());
        let Some((primary, own)) = leading.zip(times.own()) else {
            self.placement.evidence = Duration::ZERO;
            return;
        };
        let fit = primary.active(cx).filter(|(_, health)| health.fit);
        let offers = fit.filter_map(|(seat, _)| {
            let theirs = times.of(cx, seat)?;
            (gain(own, theirs) >= times.gain_asked_by(cx, seat)?).then_some((seat, theirs))
        });
        // Between two that are about equal, the one with more of the log wins its election sooner.
        let best = offers.min_by_key(|(seat, theirs)| {
            let steps = theirs.as_micros() / SMALL_GAIN.as_micros();
            let matched = consensus.raft_core().matched(*seat);
            (
                !times.would_hold(cx, *seat),
                steps,
                std::cmp::Reverse(matched),
            )
        });
        let found = best.map_or(Gain::None, |(_, theirs)| gain(own, theirs));
        let their_sync = best.and_then(|(seat, _)| times.sync_time(cx, seat));
        let move_time = MOVE_SYNCS * their_sync.unwrap_or_default();
        if (self.placement).weigh(found, self.store.sync_time(cx).is_zero(), move_time)
            && let Some(((seat, theirs), primary)) = best.zip(consensus.primary_mut())
            && times.would_hold(cx, seat)
        {
            tracing::warn!(here = ?own, there = ?theirs, "handing over to a voter where commits are quicker");
            self.placement.resign(cx, false);
            primary.hand_over_at_once(cx, seat);
        }
    }
}
