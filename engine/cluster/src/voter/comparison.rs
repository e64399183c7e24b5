//! What commits would gain if one standby led in place of the primary, by their recent figures.
//!
//! Figures are noisy, and equal machines must not pass the lead round. So the primary is judged by its
//! better ones, and the standby by its worse.

use std::collections::VecDeque;
use std::time::Duration;

use super::commit_times::{Figures, MEAN_PERIODS};
use crate::wire::Gain;

pub(super) const SMALL_GAIN: Duration = Duration::from_millis(5);
const LARGE_GAIN: Duration = Duration::from_millis(40);
/// Stalls make the slowest calls wait far longer than the mean, and cost the writer its time too.
const LARGE_GAIN_OF_STALLS: Duration = Duration::from_millis(10);
/// A host that withholds half of a machine's CPUs, in short stalls, adds only about twice this.
const SMALL_GAIN_OF_STALLS: Duration = Duration::from_millis(3);
/// Five seconds.
const BLOCK_PERIODS: usize = 50;
const BLOCKS: usize = 8;
/// Trouble that comes and goes counts once it has shown in so many of the blocks.
const BAD_BLOCKS: usize = 5;

#[derive(Default)]
pub(super) struct Comparison {
    /// The primary's and the standby's figures in each period, the latest first.
    periods: VecDeque<[Figures; 2]>,
}

/// By how much `own` is over `theirs`, if that is beyond the noise.
fn clear_lead(own: Duration, theirs: Duration) -> Option<Duration> {
    (own >= 2 * theirs + SMALL_GAIN).then(|| own - theirs)
}

fn class(gain: Option<Duration>) -> Gain {
    match gain {
        None => Gain::None,
        Some(gain) if gain < LARGE_GAIN => Gain::Small,
        Some(_) => Gain::Large,
    }
}

impl Comparison {
    pub fn note(&mut self, own: Figures, theirs: Figures) {
        self.periods.push_front([own, theirs]);
        self.periods.truncate(BLOCKS * BLOCK_PERIODS);
    }

    /// The mean figures of `count` periods, after the latest `skipped`.
    fn mean(&self, skipped: usize, count: usize) -> [Figures; 2] {
        let periods = || self.periods.iter().skip(skipped).take(count);
        [0, 1].map(|side| Figures::mean(periods().map(|it| it[side])))
    }

    /// The standby's figures at their recent worst.
    pub fn theirs(&self) -> Figures {
        let [latest, second, block] =
            [1, MEAN_PERIODS as usize, BLOCK_PERIODS].map(|it| self.mean(0, it)[1]);
        latest.max(second).max(block)
    }

    /// `stalls` is the most that the primary's stalls may count for, and `distance` the round trip to the standby.
    pub fn present_gain(&self, stalls: Duration, distance: Duration) -> Gain {
        let [own_mean, their_mean] = self.mean(0, MEAN_PERIODS as usize);
        let (mut own, theirs) = (self.mean(0, 1)[0].min(own_mean), self.theirs());
        own.stalls = own.stalls.min(stalls);
        // Every commit needs a second voter, so a much better machine may make it only somewhat quicker.
        let gain_needed = match own.stalls >= 3 * theirs.stalls + SMALL_GAIN_OF_STALLS {
            true => Some(SMALL_GAIN_OF_STALLS / 2),
            false => is_slower(own, theirs).then_some(SMALL_GAIN),
        };
        // Calls may have to go that much further, which could outweigh so small a gain.
        let mean_gain =
            (own_mean.disks_and_links + own.stalls).saturating_sub(their_mean.commit() + distance);
        let by_machine = gain_needed
            .filter(|needed| mean_gain >= (*needed).max(their_mean.commit() / 8))
            .map(|_| mean_gain);
        let gain = clear_lead(own.commit(), theirs.commit()).max(by_machine);
        match clear_lead(own.stalls, theirs.stalls) {
            Some(lead) if gain.is_some() && lead >= LARGE_GAIN_OF_STALLS => Gain::Large,
            _ => class(gain),
        }
    }

    /// For a primary whose stalls are too far apart to make a gain last.
    pub fn recurring_gain(&self) -> Gain {
        let blocks = (0..self.periods.len() / BLOCK_PERIODS)
            .map(|block| self.mean(block * BLOCK_PERIODS, BLOCK_PERIODS));
        let (mut own, theirs): (Vec<_>, Vec<_>) = blocks
            .map(|[own, theirs]| (own.commit(), theirs.commit()))
            .unzip();
        own.sort_unstable_by(|one, other| other.cmp(one));
        let both = own.get(BAD_BLOCKS - 1).zip(theirs.iter().max());
        class(both.and_then(|(own, theirs)| clear_lead(*own, *theirs)))
    }
}

/// Whether the first machine is much the slower, whichever of the two leads.
pub(super) fn is_slower(own: Figures, theirs: Figures) -> bool {
    clear_lead(own.machine(), theirs.machine()).is_some()
}
