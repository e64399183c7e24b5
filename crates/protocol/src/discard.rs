//! Lets the world forget outcomes out of order, so that one which a game still wants holds no call up.

use worldkeep_schema::Codec;

/// Frees a stream's outcomes up to `through`, but for some. Each covers all before it, so only the
/// latest has to arrive.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Discard {
    pub through: u64,
    /// Ascending.
    pub except: Vec<u64>,
}

impl Discard {
    pub fn covers(&self, sequence: u64) -> bool {
        sequence <= self.through && self.except.binary_search(&sequence).is_err()
    }
}

/// Sequence numbers whose outcomes were discarded, while an earlier one is still kept.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Gap {
    pub first: u64,
    pub last: u64,
}
