//! Lets work that cannot stop half way, such as binding a query, have its long searches done in steps.
//!
//! An attempt that comes to a long search is thrown away. The search is done in steps, and the next
//! attempt is given its rows.

use crate::counting::Counting;
use crate::narrowing::{Narrowing, PackedRows};
use crate::search::Search;
use crate::{Budget, SharedSearch, WorldAt};
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use worldkeep_query::{AnchorRows, Selection};
use worldkeep_schema::ColumnMask;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

const ROWS_NARROWED_PER_STEP: usize = 32;
/// More than any search may take before it is deferred.
const LONG_WORK: usize = 100_000;

#[derive(Clone, Eq, Hash, PartialEq)]
enum Wanted {
    /// With the columns that are used, if one row for each set of their values is enough.
    Rows(Search, Option<ColumnMask>),
    Count(Search),
}

enum UnderWay {
    Rows(SharedSearch, Option<ColumnMask>, Narrowing),
    Count(Counting),
}

/// The long searches of one piece of work, all at one offset.
#[derive(Default)]
pub struct DeferredSearches {
    /// A count is one row, which is that number.
    found: HashMap<Wanted, PackedRows>,
    under_way: Option<Box<(Wanted, UnderWay)>>,
    /// Of all that it has found, and the most that the present search has had.
    found_bytes: usize,
    most_bytes: usize,
    /// How much more the present attempt may search by itself.
    left: Cell<usize>,
    /// The first search that it went on without, which makes its outcome void.
    wanted: RefCell<Option<Wanted>>,
}

impl DeferredSearches {
    /// Of the rows that the present search holds.
    pub fn bytes(&self) -> usize {
        self.under_way.as_ref().map_or(0, |it| match &it.1 {
            UnderWay::Rows(search, ..) => search.bytes(),
            UnderWay::Count(counting) => counting.bytes,
        })
    }

    /// With those of the searches that have ended.
    pub fn held_bytes(&self) -> usize {
        self.found_bytes + self.most_bytes
    }

    /// As [`SlicedSearch::noted_bytes`](crate::SlicedSearch::noted_bytes).
    pub fn noted_bytes(&self) -> usize {
        self.under_way.as_ref().map_or(0, |it| match &it.1 {
            UnderWay::Rows(search, ..) => search.noted_bytes(),
            UnderWay::Count(counting) => counting.noted_bytes(),
        })
    }

    /// Makes an attempt, which may search for `work`, or takes a step of the search that the last one
    /// wanted. Returns the result of the first attempt that had all its searches.
    pub fn step<T>(
        &mut self,
        world_at: WorldAt,
        work: usize,
        attempt: impl FnOnce(WorldAt) -> T,
    ) -> Option<T> {
        let Some((wanted, under_way)) = self.under_way.as_deref_mut() else {
            self.left.set(work);
            let deferred = Some(&*self);
            let result = attempt(WorldAt {
                deferred,
                ..world_at
            });
            self.under_way = self
                .wanted
                .take()
                .map(|it| Box::new((it.clone(), UnderWay::new(it))));
            return self.under_way.is_none().then_some(result);
        };
        if let Some(rows) = under_way.step(world_at, work) {
            (self.found_bytes, self.most_bytes) = (self.found_bytes + rows.bytes(), 0);
            self.found.insert(wanted.clone(), rows);
            self.under_way = None;
        }
        self.most_bytes = self.most_bytes.max(self.bytes());
        None
    }
}

impl UnderWay {
    fn new(wanted: Wanted) -> UnderWay {
        match wanted {
            Wanted::Rows(search, used) => {
                UnderWay::Rows(SharedSearch::new(search), used, Narrowing::default())
            }
            Wanted::Count(search) => UnderWay::Count(Counting::new(search)),
        }
    }

    fn step(&mut self, world_at: WorldAt, work: usize) -> Option<PackedRows> {
        match self {
            UnderWay::Rows(search, used, narrowing) => {
                let is_done = search.step(world_at, work)
                    && (0..ROWS_NARROWED_PER_STEP).any(|_| narrowing.step(world_at, search, *used));
                is_done.then(|| std::mem::take(&mut narrowing.rows))
            }
            UnderWay::Count(counting) => counting.step(world_at, work).map(|count| {
                let mut rows = PackedRows::default();
                rows.push(&count.to_le_bytes());
                rows
            }),
        }
    }
}

impl<'a> WorldAt<'a, '_> {
    /// Runs `read`, for which the rows of `search` suffice. It is given them if [`DeferredSearches`] has
    /// found them. `None` if it was too long, so that it must be deferred.
    #[inline]
    pub fn search<T>(
        self,
        search: impl Fn() -> Search,
        read: impl FnOnce(WorldAt<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        self.read_or_defer(|| Wanted::Rows(search(), None), read)
    }

    /// How many rows any of `selections` has. `None` as for [`WorldAt::search`].
    pub fn count(self, selections: &[Selection]) -> Option<usize> {
        let search = || {
            Wanted::Count(Search {
                selections: selections.to_vec(),
                first: None,
            })
        };
        self.read_or_defer(search, |world_at, found| match found {
            Some(rows) => usize::from_le_bytes(rows[0].try_into().expect("a count")),
            None => world_at.count_at_once(selections),
        })
    }

    #[inline]
    fn read_or_defer<T>(
        self,
        search: impl Fn() -> Wanted,
        read: impl FnOnce(WorldAt<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        let Some(deferred) = self.deferred else {
            return Some(read(self, None));
        };
        if deferred.wanted.borrow().is_some() {
            return None;
        }
        if !deferred.found.is_empty()
            && let Some(rows) = deferred.found.get(&search())
        {
            let rows = Vec::from_iter(rows.iter());
            self.budget.spend(rows.len());
            return Some(read(self, Some(&rows)));
        }
        let apart = Budget::new(deferred.left.get());
        let result = read(self.spending(&apart), None);
        self.budget.spend(apart.spent());
        deferred.left.set(apart.left());
        if apart.is_exhausted() {
            deferred.wanted.replace(Some(search()));
        }
        (!apart.is_exhausted()).then_some(result)
    }

    /// The rows that a binding follows: one for each set of `used` values. A deferred search gives none
    /// while it has yet to find them.
    #[inline]
    pub fn followed_rows(self, selections: &[Selection], used: ColumnMask) -> AnchorRows<'a> {
        let search = || Search {
            selections: selections.to_vec(),
            first: None,
        };
        let rows = self.read_or_defer(
            || Wanted::Rows(search(), Some(used)),
            |world_at, found| {
                if let Some(rows) = found {
                    return AnchorRows::from_slice(rows);
                }
                let mut rows = world_at.rows_of(selections);
                // A search in steps may be refused for holding so much, so it must always be done that way.
                let bytes: usize = rows.iter().map(|row| row.len()).sum();
                if bytes > SNAPSHOT_BYTES_MAX {
                    world_at
                        .budget
                        .spend(LONG_WORK.min(world_at.budget.left() + 1));
                }
                world_at.narrow_at_once(selections, used, &mut rows);
                rows
            },
        );
        rows.unwrap_or_default()
    }
}
