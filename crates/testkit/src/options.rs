//! How a test's world is set up.

use worldkeep_schema::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// All of the module's randomness follows from this.
    pub seed: u64,
    /// The first `cx.now()`. By default the start of 2030, UTC.
    pub start: Timestamp,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            seed: 0,
            start: Timestamp(1_893_456_000_000_000),
        }
    }
}
