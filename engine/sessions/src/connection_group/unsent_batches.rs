//! Lets the writer feel frames that wait for an overloaded thread.
//!
//! Reading a delta batch goes before writing, so a group can keep up with the commits while its frames grow
//! seconds old. Such a group keeps the batches that its late frames carry. Its node then reports them as not applied.
//! See journal/late-frames.md.

use crate::messages::DeltaBatch;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Frames that are no later than this are better than refused calls.
const LATENESS_MAX: Duration = Duration::from_millis(250);
/// So is any shorter spell, such as the crowd that comes from a failed node.
const SPELL_MIN: Duration = Duration::from_secs(4);
/// A spell ends once no frame has been that late for this long.
const CALM_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct UnsentBatches {
    /// Each with when it was read.
    kept: VecDeque<(Moment, Arc<DeltaBatch>)>,
    /// When frames were first and last too late.
    spell: Option<(Moment, Moment)>,
}

impl UnsentBatches {
    /// Takes one that has just been read.
    #[inline]
    pub fn add(&mut self, now: Moment, delta_batch: Arc<DeltaBatch>) {
        if (self.spell).is_some_and(|(first, last)| last.since(first) >= SPELL_MIN) {
            self.kept.push_back((now, delta_batch));
        }
    }

    /// Takes the lateness of the oldest frame, and lets go of what is not too late.
    pub fn review(&mut self, now: Moment, lateness: Duration) {
        let excess = lateness.saturating_sub(LATENESS_MAX);
        self.spell.take_if(|it| now.since(it.1) >= CALM_MIN);
        if !excess.is_zero() {
            self.spell = Some((self.spell.map_or(now, |it| it.0), now));
        }
        while (self.kept.pop_front_if(|it| now.since(it.0) >= excess)).is_some() {}
    }
}
