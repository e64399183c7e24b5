//! Counts a plan's memory while it is made. A short text can use one long term many times.

use crate::error::{Result, too_large};

/// The longest text takes a quarter of this if it uses each term once.
const PLAN_BYTES_MAX: usize = 2 << 20;

#[derive(Clone, Copy)]
pub(crate) struct PlanBytes {
    pub count: usize,
    most: usize,
}

impl PlanBytes {
    pub const OF_QUERY: PlanBytes = PlanBytes {
        count: 0,
        most: PLAN_BYTES_MAX,
    };
    /// A stored rule is planned again at each start, and must not fail then.
    pub const OF_RULE: PlanBytes = PlanBytes {
        count: 0,
        most: usize::MAX,
    };

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.count += bytes;
        match self.count <= self.most {
            true => Ok(()),
            false => Err(too_large(format!(
                "with its lists and ORs multiplied out, the query takes over {} MiB; give long values as parameters",
                self.most >> 20
            ))),
        }
    }
}
