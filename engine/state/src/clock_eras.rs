//! The stretches in which the world's time has lost no step against true time.
//!
//! It can lose one at a change of primary or in a pause, if the voters' clocks have been set back. An expiry
//! from before that would then come too late. So each expiry names the era for which its node worked it out,
//! and the writer passes over those of other eras until their nodes send them again.

use crate::{Cause, Transaction, World};
use worldkeep_schema::Timestamp;

const ERA: &[u8] = b"clock era";
/// That counter's key, encoded ahead since it is read for every batch of deltas.
const ERA_KEY: &[u8] = b"\x01\x09clock era";
/// Nodes of earlier releases name no era.
const FIRST_LEVEL_WITH_ERAS: u32 = 6;
/// The lowest bits of an expiry name the era, which makes it up to this many microseconds early.
const NAME_MASK: i64 = 255;

/// The time when it began, rounded down to one that names it. The default is that of a world without eras.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ClockEra(Timestamp);

impl ClockEra {
    pub fn start(self) -> Timestamp {
        self.0
    }

    /// The latest time up to `expires` that names this era.
    #[inline]
    pub fn name_in(self, expires: Timestamp) -> Timestamp {
        match self == ClockEra::default() {
            true => expires,
            false => round_down(expires, self.0.0),
        }
    }

    #[inline]
    pub fn is_named_in(self, expires: Timestamp) -> bool {
        self.name_in(expires) == expires
    }
}

#[inline]
fn round_down(time: Timestamp, name: i64) -> Timestamp {
    Timestamp(time.0.saturating_sub(time.0.wrapping_sub(name) & NAME_MASK))
}

impl World {
    pub fn clock_era(&self) -> ClockEra {
        ClockEra(Timestamp(self.counter_with_key(ERA_KEY).cast_signed()))
    }

    pub fn has_clock_eras(&self) -> bool {
        self.format_level() >= FIRST_LEVEL_WITH_ERAS
    }
}

impl Transaction<'_> {
    /// Appends a record that begins an era, in a world that [has them](World::has_clock_eras).
    pub fn begin_clock_era(mut self, out: &mut Vec<u8>) {
        let time = self.world().time();
        let next = |last: u64| round_down(time, last.cast_signed().wrapping_add(1));
        self.change_counter(true, ERA, |last| Some(next(last).0.cast_unsigned()))
            .expect("a counter fits in a transaction");
        self.record(&Cause::Time(time), out);
    }
}
