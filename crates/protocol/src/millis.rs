//! A transaction's time, coarse enough that its distance from the last mostly fits in a byte.

use worldkeep_schema::{Codec, Timestamp};

/// Whole milliseconds since 1970 UTC.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, Ord, PartialEq, PartialOrd)]
pub struct Millis(pub u64);

impl From<Timestamp> for Millis {
    #[inline]
    fn from(time: Timestamp) -> Self {
        Millis(u64::try_from(time.0).unwrap_or(0) / 1000)
    }
}

impl From<Millis> for Timestamp {
    #[inline]
    fn from(time: Millis) -> Self {
        Timestamp(0i64.saturating_add_unsigned(time.0.saturating_mul(1000)))
    }
}
