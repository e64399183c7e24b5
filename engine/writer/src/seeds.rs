//! The seeds of the logic's randomness.

use std::hash::{DefaultHasher, Hasher};

pub(crate) struct Seeds {
    secret: u64,
    /// The writer and the intake count from places that are too far apart to meet.
    count: u64,
}

impl Seeds {
    pub(crate) fn of_writer(secret: u64) -> Self {
        Seeds { secret, count: 0 }
    }

    pub(crate) fn of_intake(secret: u64) -> Self {
        let count = 1 << 63;
        Seeds { secret, count }
    }

    #[inline]
    pub(crate) fn draw(&mut self) -> [u8; 8] {
        // SipHash, so that a player who learns one call's seed cannot work out the next.
        let mut hasher = DefaultHasher::new();
        self.count += 1;
        hasher.write_u128(u128::from(self.count) << 64 | u128::from(self.secret));
        hasher.finish().to_le_bytes()
    }
}
