//! Lets work that cannot stop half way, such as binding a query, have its long searches done in steps.
//!
//! An attempt that comes to a long search is thrown away. The search is done in steps, and the next
//! attempt is given its rows.

use crate::counting::Counting;
use crate::sifting::{PackedRows, Sifting};
use crate::{Budget, SharedSearch, WorldAt};
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use worldkeep_query::{AnchorRows, Order, Selection};
use worldkeep_schema::ColumnMask;

const ROWS_SIFTED_PER_STEP: usize = 32;

/// All the rows that any of the selections has, or the first so many.
#[derive(Clone, Eq, Hash, PartialEq)]
pub struct Search {
    pub selections: Vec<Selection>,
    pub first: Option<(Order, usize)>,
}

#[derive(Clone, Eq, Hash, PartialEq)]
enum Wanted {
    /// With the columns that are used, if one row for each set of their values is enough.
    Rows(Search, Option<ColumnMask>),
    Count(Search),
}

enum UnderWay {
    Rows(SharedSearch, Option<ColumnMask>, Sifting),
    Count(Counting),
}

/// The long searches of one piece of work, all at one offset.
#[derive(Default)]
pub struct Recall {
    /// A count is one row, which is that number.
    found: HashMap<Wanted, PackedRows>,
    under_way: Option<Box<(Wanted, UnderWay)>>,
    /// How much more the present attempt may search by itself.
    left: Cell<usize>,
    /// The first search that it went on without, which makes its outcome void.
    wanted: RefCell<Option<Wanted>>,
}

impl Recall {
    /// Of the rows that the present search holds.
    pub fn bytes(&self) -> usize {
        self.under_way.as_ref().map_or(0, |it| match &it.1 {
            UnderWay::Rows(search, ..) => search.bytes(),
            UnderWay::Count(counting) => counting.bytes,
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
            let recall = Some(&*self);
            let result = attempt(WorldAt { recall, ..world_at });
            self.under_way = self
                .wanted
                .take()
                .map(|it| Box::new((it.clone(), UnderWay::new(it))));
            return self.under_way.is_none().then_some(result);
        };
        if let Some(rows) = under_way.step(world_at, work) {
            self.found.insert(wanted.clone(), rows);
            self.under_way = None;
        }
        None
    }
}

impl UnderWay {
    fn new(wanted: Wanted) -> UnderWay {
        match wanted {
            Wanted::Rows(search, used) => {
                UnderWay::Rows(SharedSearch::new(search), used, Sifting::default())
            }
            Wanted::Count(search) => UnderWay::Count(Counting::new(search)),
        }
    }

    fn step(&mut self, world_at: WorldAt, work: usize) -> Option<PackedRows> {
        match self {
            UnderWay::Rows(search, used, sifting) => {
                let is_done = search.step(world_at, work)
                    && (0..ROWS_SIFTED_PER_STEP).any(|_| sifting.step(world_at, search, *used));
                is_done.then(|| std::mem::take(&mut sifting.rows))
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
    /// Runs `read`, for which the rows of `search` suffice. It is given them if a [`Recall`] has
    /// found them. `None` if it was too long, so that the recall has to.
    #[inline]
    pub fn search<T>(
        self,
        search: impl Fn() -> Search,
        read: impl FnOnce(WorldAt<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        self.recall_or_read(|| Wanted::Rows(search(), None), read)
    }

    /// How many rows any of `selections` has. `None` as for [`WorldAt::search`].
    pub fn count(self, selections: &[Selection]) -> Option<usize> {
        let search = || {
            Wanted::Count(Search {
                selections: selections.to_vec(),
                first: None,
            })
        };
        self.recall_or_read(search, |world_at, found| match found {
            Some(rows) => usize::from_le_bytes(rows[0].try_into().expect("a count")),
            None => world_at.count_at_once(selections),
        })
    }

    #[inline]
    fn recall_or_read<T>(
        self,
        search: impl Fn() -> Wanted,
        read: impl FnOnce(WorldAt<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        let Some(recall) = self.recall else {
            return Some(read(self, None));
        };
        if recall.wanted.borrow().is_some() {
            return None;
        }
        if !recall.found.is_empty()
            && let Some(rows) = recall.found.get(&search())
        {
            let rows = Vec::from_iter(rows.iter());
            self.budget.spend(rows.len());
            return Some(read(self, Some(&rows)));
        }
        let apart = Budget::new(recall.left.get());
        let result = read(self.spending(&apart), None);
        self.budget.spend(apart.spent());
        recall.left.set(apart.left());
        if apart.is_exhausted() {
            recall.wanted.replace(Some(search()));
        }
        (!apart.is_exhausted()).then_some(result)
    }

    /// The rows that a binding follows. A [`Recall`] gives only one for each set of `used` values, and
    /// none while it has yet to find them.
    #[inline]
    pub fn followed_rows(self, selections: &[Selection], used: ColumnMask) -> AnchorRows<'a> {
        let search = || Search {
            selections: selections.to_vec(),
            first: None,
        };
        let rows = self.recall_or_read(
            || Wanted::Rows(search(), Some(used)),
            |world_at, found| {
                found.map_or_else(|| world_at.rows_of(selections), AnchorRows::from_slice)
            },
        );
        rows.unwrap_or_default()
    }
}
