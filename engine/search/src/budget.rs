//! A bound on the work of a search, and what each kind of work counts for.

use std::cell::Cell;
use std::time::Duration;
use worldkeep_protocol::QueryError;
use worldkeep_query::too_large;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

/// Work is counted in rows read, and all else in as many rows as take the same time: about this
/// each. Counts need no clock, so the simulator and a node pace work alike.
/// `cargo bench -p worldkeep-views -- weights` compares them with a clock.
pub const TIME_PER_ROW: Duration = Duration::from_nanos(50);

pub fn time_of(work: usize) -> Duration {
    Duration::from_nanos(TIME_PER_ROW.as_nanos() as u64 * work as u64)
}

/// So little work is never worth stopping.
pub const SHORT_WORK_MAX: usize = 1024;

/// More work than can be done, with room to add to it.
pub const UNLIMITED: usize = usize::MAX >> 16;

pub mod work {
    /// Finding where a scan starts.
    pub const LOOKUP: usize = 8;
    /// Adding a row to a set.
    pub const REMEMBERED_ROW: usize = 4;
    /// Putting a row among those that a long read has gathered.
    pub const GATHERED_ROW: usize = 6;
    /// Keeping a row with its sort key, and sorting it among the others.
    pub const SORTED_ROW: usize = 3;
    /// Making a topic, telling the connection groups, and dropping it in the end.
    pub const TOPIC: usize = 24;
    /// Going over one of a connection's topics, when any of them change.
    pub const HELD_TOPIC: usize = 2;
    /// Looking for a changed row's topics in one group, or in one more leaf of its tree.
    pub const SEARCH: usize = 1;
    /// Passing a changed row on to a topic.
    pub const HIT: usize = 2;
    /// Comparing a changed row with a ranking's boundary.
    pub const RANKED_ROW: usize = 3;
    /// Routing a row that was not written. It outweighs what that row costs another player's
    /// ordinary query, so whoever causes such rows is the first to run out.
    pub const UNWRITTEN_ROW: usize = 16;
    /// Copying this many bytes on their way to a socket counts as a row.
    pub const BYTES_PER_ROW: usize = 64;
}

/// Scans end early once it is spent, so whoever made it must [`Budget::check`] it before trusting
/// what they found.
pub struct Budget {
    limit: usize,
    spent: Cell<usize>,
}

impl Budget {
    #[inline]
    pub fn new(limit: usize) -> Budget {
        let spent = Cell::new(0);
        Budget { limit, spent }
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

    #[inline]
    pub fn spent(&self) -> usize {
        self.spent.get()
    }

    pub fn left(&self) -> usize {
        self.limit.saturating_sub(self.spent.get())
    }

    /// Copying more than this exhausts the budget, or is too much to send at once.
    pub fn bytes_max(&self) -> usize {
        let affordable = (self.left().saturating_add(1)).saturating_mul(work::BYTES_PER_ROW);
        affordable.min(SNAPSHOT_BYTES_MAX)
    }

    pub fn check(&self) -> Result<(), QueryError> {
        match self.is_exhausted() {
            false => Ok(()),
            true => Err(too_large(format!(
                "answering would take longer than reading {} rows; narrow the query or add an index",
                self.limit
            ))),
        }
    }
}
