//! A count that goes down by itself when what it counts is dropped.

use std::sync::Arc;

/// Counts things of one kind, such as a thread's sockets: each holds a clone.
#[derive(Clone, Default)]
pub(crate) struct LiveCount(Arc<()>);

impl LiveCount {
    pub fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}
