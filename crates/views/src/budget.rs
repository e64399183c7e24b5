//! Bounds on what one client can make a node read and hold.

use std::cell::Cell;
use worldkeep_protocol::QueryError;
use worldkeep_query::too_large;

/// Work is counted in rows read, each about 100 ns with a cold cache.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The rows of one client's queries together. A row counts once for each topic that has it.
    pub rows_max: usize,
    /// The separate keys and ranges that one client watches or follows.
    pub topics_max: usize,
    /// One client's plans, parameters and topics, counted as if it shared none.
    pub held_bytes_max: usize,
    /// For one query change, snapshot or one-off query.
    pub request_work_max: usize,
    /// For moving one view or one `LIMIT` in a commit. Past it, the viewers are evicted.
    pub commit_work_max: usize,
    /// Operations that wait in one [`Deltas`](crate::Deltas). Past it, a view that moves is evicted.
    pub deltas_bytes_max: usize,
    /// For one resume. Past it, the client gets a snapshot.
    pub resume_work_max: usize,
    /// The recent commits that are kept for resumes.
    pub history_bytes_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            rows_max: 500_000,
            topics_max: 8192,
            held_bytes_max: 4 << 20,
            request_work_max: 1_000_000,
            commit_work_max: 100_000,
            deltas_bytes_max: 256 << 20,
            resume_work_max: 100_000,
            history_bytes_max: 32 << 20,
        }
    }
}

/// Scans end early once it is spent, so whoever made it must [`Budget::check`] it before trusting
/// what they found.
pub(crate) struct Budget {
    limit: usize,
    spent: Cell<usize>,
}

impl Budget {
    #[inline]
    pub fn new(limit: usize) -> Budget {
        Budget {
            limit,
            spent: Cell::new(0),
        }
    }

    /// Returns whether the work may go on.
    #[inline]
    pub fn spend(&self, work: usize) -> bool {
        self.spent.set(self.spent.get() + work);
        !self.is_exhausted()
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.spent.get() > self.limit
    }

    pub fn spent(&self) -> usize {
        self.spent.get()
    }

    pub fn left(&self) -> usize {
        self.limit.saturating_sub(self.spent.get())
    }

    pub fn check(&self) -> Result<(), QueryError> {
        match self.is_exhausted() {
            false => Ok(()),
            true => Err(too_large(format!(
                "answering would read over {} rows; narrow the query or add an index",
                self.limit
            ))),
        }
    }
}
