//! Names the memory that a frame is likely to touch, for a pool that serves many clients in turn.

use super::Client;
use worldkeep_schema::Burst;

impl Client {
    pub(crate) const PREFETCH_STEPS: usize = 3;

    /// Each step reads only the client itself, and what the steps before it named.
    #[inline]
    pub(crate) fn prefetch(&mut self, step: usize, burst: &mut Burst) {
        if step == 0 {
            burst.add_whole(&self.rest.parts);
            burst.add_whole(&self.rest.unpacker);
            burst.add_whole(&self.rest.turn);
        } else if step == 1 && self.session.last_was_packed {
            self.rest.unpacker.prefetch(burst);
        }
        // A packed frame will tell which few rows it needs.
        if step < 2 || !self.session.last_was_packed {
            self.cache.prefetch(step, burst);
        }
    }
}
