//! A bound on the work of a search, and what each kind of work counts for.

use crate::HiddenWork;
use std::cell::Cell;
use std::time::Duration;
use worldkeep_protocol::QueryError;
use worldkeep_query::too_large;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

/// Work is counted in rows read, and all else in as many rows as take the same time: about this
/// each. Counts need no clock, so the simulator and a node pace work alike.
/// `cargo bench -p worldkeep-views -- weights` compares them with a clock.
pub const TIME_PER_ROW: Duration = Duration::from_nanos(50);

/// So little work is never worth stopping, or billing for exactly.
pub const SHORT_WORK_MAX: usize = 1024;

pub mod work {
    /// Finding where a scan starts.
    pub const LOOKUP: usize = 8;
    /// Adding a row to a set.
    pub const REMEMBERED_ROW: usize = 4;
    /// Keeping a row with its sort key, and sorting it among the others.
    pub const SORTED_ROW: usize = 3;
    /// Making a topic, telling the shards, and dropping it in the end.
    pub const TOPIC: usize = 24;
    /// Going over one of a viewer's topics, when any of them change.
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
    /// The work on rows that may be hidden, which is not charged. `None` if the reader may
    /// see every row, or if this budget is for that work.
    pub hidden: Option<HiddenWork>,
}

impl Budget {
    /// For work that cannot be done in slices. It may search for about twice as much besides.
    #[inline]
    pub fn new(limit: usize) -> Budget {
        let at_once = limit.saturating_mul(2).saturating_add(SHORT_WORK_MAX);
        Budget::with(limit, Some(HiddenWork::new(at_once)))
    }

    #[inline]
    pub fn with(limit: usize, hidden: Option<HiddenWork>) -> Budget {
        Budget {
            limit,
            spent: Cell::new(0),
            hidden,
        }
    }

    /// Returns whether the work may go on.
    #[inline]
    pub fn spend(&self, work: usize) -> bool {
        self.spent.set(self.spent.get() + work);
        !self.is_exhausted()
    }

    pub fn exhaust(&self) {
        self.spend(self.left() + usize::from(!self.is_exhausted()));
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.spent.get() > self.limit
    }

    #[inline]
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The work that was really done.
    #[inline]
    pub fn spent(&self) -> usize {
        let hidden = self.hidden.as_ref();
        self.spent.get() + hidden.map_or(0, HiddenWork::done)
            - hidden.map_or(0, HiddenWork::prepaid)
    }

    /// What a request is charged, which hidden rows have no part in. One that was cut is charged
    /// when it is done in slices.
    #[inline]
    pub fn charge(&self) -> usize {
        // Where exactly a refused read stopped depends on the order in which it met its rows.
        let overshoot = (self.spent.get()).saturating_sub(self.limit.saturating_add(1));
        match self.is_cut() {
            true => 0,
            false => self.spent.get() - overshoot % SHORT_WORK_MAX,
        }
    }

    /// The work beyond that. Its player pays for it by waiting.
    #[inline]
    pub fn uncharged(&self) -> usize {
        self.spent().saturating_sub(self.charge())
    }

    /// What counts toward the limit.
    pub fn open_spent(&self) -> usize {
        self.spent.get()
    }

    /// Goes back to an earlier [`Budget::open_spent`], and returns by how much.
    pub fn refund_to(&self, spent: usize) -> usize {
        self.spent.replace(spent) - spent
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
        Budget::check_work(self.spent.get(), self.limit)
    }

    #[inline]
    pub fn check_work(work: usize, limit: usize) -> Result<(), QueryError> {
        match work <= limit {
            true => Ok(()),
            false => Err(too_large(format!(
                "answering would take longer than reading {limit} rows; narrow the query or add an index"
            ))),
        }
    }
}
