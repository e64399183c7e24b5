//! When the primary hands over because commits would be quicker elsewhere.
//!
//! Nothing here bears on safety. A move makes calls wait for a moment, so it needs a gain that has
//! lasted, and a voter that has given up the role is slow to take it back.

use std::cmp::Reverse;
use std::time::Duration;

use worldkeep_schema::Moment;

use super::commit_times::{CommitTimes, PERIOD, STALLS_PER_COMMIT};
use super::comparison::{Comparison, SMALL_GAIN, is_slower};
use super::{Phase, Voter};
use crate::VOTERS;
use crate::context::Context;
use crate::roster::Seat;
use crate::wire::Gain;

/// How long a large gain must last. A small one takes three times as long.
const EVIDENCE_NEEDED: Duration = Duration::from_millis(1_800);
/// A move takes about so many of the successor's syncs. A gain must also have lasted that long.
const MOVE_SYNCS: u32 = 4;
/// How long after its first move a voter declines each gain. Both double with every further move,
/// unless that was ordered or has proved right.
const LARGE_GAIN_REST: Duration = Duration::from_secs(5);
const SMALL_GAIN_REST: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 7;
/// A move is forgotten after this many times its longer rest.
const RESTS_REMEMBERED: u32 = 4;
/// A move has proved right if this voter is still the slower after this long, when the figures from
/// its lead have passed.
const PROOF_TIME: Duration = Duration::from_secs(3);
/// Stalls that have stopped for this long are no evidence.
const STALLS_COUNT_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Placement {
    /// While this voter leads.
    comparisons: [Comparison; VOTERS],
    evidence: Duration,
    weighed_at: Moment,
    resigned: Option<Resignation>,
}

#[derive(Clone, Copy)]
struct Resignation {
    at: Moment,
    /// The rests double so many times.
    doublings: u32,
    /// Whoever ordered the hand-over may know of a fault that no figure here shows.
    was_ordered: bool,
    /// Until the move has proved right. Slowness that follows the lead must not pass it round for ever.
    doubted_successor: Option<Seat>,
}

impl Placement {
    /// `chosen` is the successor, unless the hand-over was ordered.
    pub fn resign(&mut self, cx: &Context, chosen: Option<Seat>) {
        let remembered = self.resigned.filter(|it| {
            cx.is_recent(
                Some(it.at),
                (RESTS_REMEMBERED << it.doublings) * SMALL_GAIN_REST,
            )
        });
        let doublings = remembered.map_or(0, |it| {
            DOUBLINGS_MAX.min(it.doublings + u32::from(it.doubted_successor.is_some()))
        });
        *self = Self {
            resigned: Some(Resignation {
                at: cx.now,
                doublings,
                was_ordered: chosen.is_none(),
                doubted_successor: chosen,
            }),
            ..Self::default()
        };
    }

    fn review_resignation(&mut self, cx: &Context, times: &CommitTimes) {
        if let Some(resigned) = &mut self.resigned
            && (PROOF_TIME..LARGE_GAIN_REST).contains(&cx.now.since(resigned.at))
        {
            resigned.doubted_successor.take_if(|seat| {
                let both = times.own_figures().zip(times.figures_of(cx, *seat));
                both.is_some_and(|(own, theirs)| is_slower(own, theirs))
            });
        }
    }

    fn asks(&self, cx: &Context) -> Gain {
        let Some(resigned) = self.resigned else {
            return Gain::Small;
        };
        let rests = |rest| cx.is_recent(Some(resigned.at), (1 << resigned.doublings) * rest);
        if rests(LARGE_GAIN_REST) {
            Gain::Unattainable
        } else if rests(SMALL_GAIN_REST) || resigned.was_ordered {
            Gain::Large
        } else {
            Gain::Small
        }
    }

    /// Takes one period's finding. Returns whether it has lasted.
    fn weigh(&mut self, cx: &Context, gain: Gain, is_idle: bool, move_time: Duration) -> bool {
        // A starved voter's periods are longer.
        let passed = cx.now.since(self.weighed_at).min(2 * PERIOD);
        self.weighed_at = cx.now;
        self.evidence = match gain {
            Gain::Large | Gain::Unattainable => self.evidence + passed,
            Gain::Small => self.evidence + passed / 3,
            // An idle disk shows nothing either way.
            Gain::None if is_idle => self.evidence.saturating_sub(passed / 20),
            Gain::None => self.evidence.saturating_sub(passed / 3),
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
        let (times, placement) = (&mut self.commit_times, &mut self.placement);
        // Calls that are refused or sent again fill links, and add little to the log.
        let load_bytes = self.store.log.appended_bytes() + self.inputs.arrived_bytes();
        if !times.advance(cx, &self.store, load_bytes, asks) {
            return;
        }
        placement.review_resignation(cx, times);
        consensus.note_figures(cx, &self.store, times);
        let leading = consensus.primary().filter(|primary| primary.is_leading());
        let Some((primary, own)) = leading.zip(times.own_figures()) else {
            (placement.comparisons, placement.evidence) = Default::default();
            return;
        };
        let stalls = STALLS_PER_COMMIT * cx.slowness().min(cx.stalls.mean_wait(STALLS_COUNT_FOR));
        let is_idle = self.store.sync_time(cx).is_zero();
        let offers = primary.active(cx).filter_map(|(seat, health)| {
            let comparison = &mut placement.comparisons[seat.0];
            // In an idle world, stalls keep nobody waiting, and a standby's disk is unknown.
            let mut own = own;
            own.stalls *= u32::from(!is_idle && times.tells_stalls(cx, seat));
            comparison.note(own, times.figures_of(cx, seat)?);
            let asked = times.gain_asked_by(cx, seat).filter(|_| health.fit)?;
            let voter = self.store.roster()?.voter(seat)?;
            let distance = cx.peers.round_trip(voter).unwrap_or_default();
            let gain = Some(comparison.present_gain(stalls, distance)).filter(|it| *it >= asked);
            let has_recurred = comparison.recurring_gain() >= asked;
            (gain.is_some() || has_recurred).then(|| Offer {
                seat,
                commit: comparison.theirs().commit(),
                gain: gain.unwrap_or(Gain::None),
                has_recurred,
                asked,
            })
        });
        // Between two that are about equal, one that has not given up the lead comes first. After that,
        // the one with more of the log wins its election sooner.
        let best = offers.min_by_key(|it| {
            let steps = it.commit.as_micros() / SMALL_GAIN.as_micros();
            let matched = consensus.raft_core().matched(it.seat);
            (
                !times.would_hold(cx, it.seat),
                steps,
                it.asked,
                Reverse(matched),
            )
        });
        let their_sync = best.and_then(|it| times.sync_time(cx, it.seat));
        let move_time = MOVE_SYNCS * their_sync.unwrap_or_default();
        let gain = best.map_or(Gain::None, |it| it.gain);
        let has_lasted = placement.weigh(cx, gain, is_idle, move_time);
        if let Some((best, primary)) = best.zip(consensus.primary_mut())
            && (has_lasted || best.has_recurred)
            && times.would_hold(cx, best.seat)
        {
            tracing::warn!(
                here = ?own.commit(),
                there = ?best.commit,
                slowness = ?cx.slowness(),
                "handing over to a voter where commits are quicker"
            );
            placement.resign(cx, Some(best.seat));
            primary.hand_over_at_once(cx, best.seat);
        }
    }
}

/// A standby that would take over, and under which commits would be quicker.
#[derive(Clone, Copy)]
struct Offer {
    seat: Seat,
    commit: Duration,
    gain: Gain,
    has_recurred: bool,
    asked: Gain,
}
