//! Lets work that cannot stop half way, such as binding a query, have its long searches done in steps.
//!
//! An attempt that comes to a long search is thrown away. The search is done in steps, and the next
//! attempt is given its rows.

use crate::sifting::{PackedRows, Sifting};
use crate::{Budget, SharedSearch, Snapshot};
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

/// With the columns that are used, if one row for each set of their values is enough.
type Wanted = (Search, Option<ColumnMask>);

/// The long searches of one piece of work, all at one offset.
#[derive(Default)]
pub struct Recall {
    found: HashMap<Wanted, PackedRows>,
    under_way: Option<Box<(SharedSearch, Option<ColumnMask>, Sifting)>>,
    /// How much more the present attempt may search by itself.
    left: Cell<usize>,
    /// The first search that it went on without, which makes its outcome void.
    wanted: RefCell<Option<Wanted>>,
}

impl Recall {
    /// Of the rows that the present search holds.
    pub fn bytes(&self) -> usize {
        self.under_way.as_ref().map_or(0, |it| it.0.bytes())
    }

    /// Makes an attempt, which may search for `work`, or takes a step of the search that the last one
    /// wanted. Returns the result of the first attempt that had all its searches.
    pub fn step<T>(
        &mut self,
        snapshot: Snapshot,
        work: usize,
        attempt: impl FnOnce(Snapshot) -> T,
    ) -> Option<T> {
        let Some((search, used, sifting)) = self.under_way.as_deref_mut() else {
            self.left.set(work);
            let recall = Some(&*self);
            let result = attempt(Snapshot { recall, ..snapshot });
            let begin = |(search, used)| (SharedSearch::new(search), used, Sifting::default());
            self.under_way = self.wanted.take().map(begin).map(Box::new);
            return self.under_way.is_none().then_some(result);
        };
        if search.step(snapshot, work)
            && (0..ROWS_SIFTED_PER_STEP).any(|_| sifting.step(snapshot, search, *used))
        {
            let rows = std::mem::take(&mut sifting.rows);
            self.found.insert((search.search().clone(), *used), rows);
            self.under_way = None;
        }
        None
    }
}

impl<'a> Snapshot<'a, '_> {
    /// Runs `read`, for which the rows of `search` suffice. It is given them if a [`Recall`] has
    /// found them. `None` if it was too long, so that the recall has to.
    #[inline]
    pub fn search<T>(
        self,
        search: impl Fn() -> Search,
        read: impl FnOnce(Snapshot<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        self.recall_or_read(|| (search(), None), read)
    }

    #[inline]
    fn recall_or_read<T>(
        self,
        search: impl Fn() -> Wanted,
        read: impl FnOnce(Snapshot<'a, '_>, Option<&[&'a [u8]]>) -> T,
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
            || (search(), Some(used)),
            |snapshot, found| {
                found.map_or_else(|| snapshot.rows_of(selections), AnchorRows::from_slice)
            },
        );
        rows.unwrap_or_default()
    }
}
