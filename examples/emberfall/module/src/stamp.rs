//! What a transaction's tag says about the call behind it.

use worldkeep_module::prelude::*;

const TICK_MICROS: i64 = 8;

/// When a call was due, and whether its caller was healthy, in four bytes.
///
/// The time wraps around, so it can only be read within two hours of being written.
#[data]
#[derive(Copy, Eq, Hash)]
pub struct Stamp {
    bits: u32,
}

impl Stamp {
    pub fn new(due: Timestamp, healthy: bool) -> Self {
        let ticks = due.0.div_euclid(TICK_MICROS) as u32;
        Self {
            bits: ticks << 1 | u32::from(healthy),
        }
    }

    /// The due time that is nearest to `now`.
    pub fn due(self, now: Timestamp) -> Timestamp {
        let doubled_age = Self::new(now, false).bits.wrapping_sub(self.bits & !1) as i32;
        Timestamp((now.0.div_euclid(TICK_MICROS) - i64::from(doubled_age >> 1)) * TICK_MICROS)
    }

    pub fn healthy(self) -> bool {
        self.bits & 1 == 1
    }

    pub fn to_tag(self) -> [u8; 4] {
        self.bits.to_le_bytes()
    }

    /// `None` for a transaction that no timed call made, such as a login.
    pub fn from_tag(tag: &[u8]) -> Option<Self> {
        let bits = u32::from_le_bytes(tag.try_into().ok()?);
        Some(Self { bits })
    }
}

#[test]
fn a_due_time_is_read_back_across_the_wrap() {
    let wrap = 100_000 * (TICK_MICROS << 31);
    for (due, now) in [
        (wrap - 80, wrap + 5),
        (wrap + 800, wrap - 3),
        (wrap, wrap + 3_600_000_000),
    ] {
        for healthy in [false, true] {
            let stamp = Stamp::from_tag(&Stamp::new(Timestamp(due), healthy).to_tag()).unwrap();
            assert_eq!(
                (stamp.due(Timestamp(now)), stamp.healthy()),
                (Timestamp(due), healthy)
            );
        }
    }
}
