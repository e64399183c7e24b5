//! What one update did to the cache. The lists are reused, so a transaction allocates nothing
//! beyond what its rows own.

use super::DynamicRow;
use super::store::Binding;
use super::typed::ReplacedTypes;
use std::any::{Any, TypeId};
use std::fmt;
use std::sync::Arc;
use worldkeep_protocol::QueryId;

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Change<R> {
    /// The row was created, or has come into view.
    Insert(R),
    Update {
        old: R,
        new: R,
    },
    /// The row was deleted, or has left the view.
    Delete(R),
}

impl<R> Change<R> {
    pub fn before(&self) -> Option<&R> {
        match self {
            Change::Insert(_) => None,
            Change::Update { old, .. } | Change::Delete(old) => Some(old),
        }
    }

    pub fn after(&self) -> Option<&R> {
        match self {
            Change::Insert(new) | Change::Update { new, .. } => Some(new),
            Change::Delete(_) => None,
        }
    }

    /// The new row, or else the deleted one.
    pub fn row(&self) -> &R {
        match self {
            Change::Insert(row) | Change::Update { new: row, .. } | Change::Delete(row) => row,
        }
    }
}

#[derive(Default)]
pub struct Changes {
    lists: Vec<Slot>,
    /// Positions in `lists` of those in use.
    touched: Vec<usize>,
    /// Whether an event was left out, since its row type cannot hold it.
    pub(crate) lacks_events: bool,
}

struct Slot {
    row_type: TypeId,
    replaced: Option<Arc<ReplacedTypes>>,
    touched: bool,
    list: Box<dyn AnyList>,
}

#[derive(Clone)]
pub(super) struct List<R> {
    pub changes: Vec<Change<R>>,
    pub events: Vec<R>,
}

trait AnyList: Any + Send {
    fn len(&self) -> usize;
    fn clear(&mut self);
    fn copy(&self) -> Box<dyn AnyList>;
}

/// Keeps a snapshot's room from being held for good.
const KEPT_CAPACITY_MAX: usize = 4096;

impl<R: Clone + Send + 'static> AnyList for List<R> {
    fn len(&self) -> usize {
        self.changes.len() + self.events.len()
    }

    fn clear(&mut self) {
        self.changes.clear();
        self.changes.shrink_to(KEPT_CAPACITY_MAX);
        self.events.clear();
    }

    fn copy(&self) -> Box<dyn AnyList> {
        Box::new(self.clone())
    }
}

impl Clone for Changes {
    /// Leaves out the lists that are only kept for their room.
    fn clone(&self) -> Self {
        let copy = |slot: &Slot| Slot {
            list: slot.list.copy(),
            replaced: slot.replaced.clone(),
            ..*slot
        };
        Changes {
            lists: self.touched().map(copy).collect(),
            touched: (0..self.touched.len()).collect(),
            lacks_events: self.lacks_events,
        }
    }
}

impl Changes {
    /// The changes to the table whose row type is `R`.
    #[inline]
    pub fn of<R: 'static>(&self) -> &[Change<R>] {
        self.list().map_or(&[], |list| &list.changes)
    }

    /// The events whose row type is `R`, in the order that they were emitted.
    #[inline]
    pub fn events<R: 'static>(&self) -> &[R] {
        self.list().map_or(&[], |list| &list.events)
    }

    /// The changes to one [list](crate::Query::list).
    pub fn of_list(&self, query: QueryId) -> impl Iterator<Item = &Change<DynamicRow>> {
        let name = query.list_name();
        self.dynamic()
            .iter()
            .filter(move |it| it.row().table() == name)
    }

    /// The changes to all lists, and to all tables that have no row type.
    pub fn dynamic(&self) -> &[Change<DynamicRow>] {
        self.of()
    }

    /// The events of all tables that have no row type, in the order that they were emitted.
    pub fn dynamic_events(&self) -> &[DynamicRow] {
        self.events()
    }

    /// Changes and events in all tables.
    pub fn len(&self) -> usize {
        self.touched().map(|slot| slot.list.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    fn touched(&self) -> impl Iterator<Item = &Slot> {
        self.touched.iter().map(|&at| &self.lists[at])
    }

    #[inline]
    fn list<R: 'static>(&self) -> Option<&List<R>> {
        let Some(slot) = (self.touched()).find(|slot| slot.row_type == TypeId::of::<R>()) else {
            let replaced = self.touched().filter_map(|slot| slot.replaced.as_ref());
            replaced.for_each(|it| it.assert_lacks::<R>());
            return None;
        };
        // SAFETY: a slot holds a list of its row type. Asking the list would take a call.
        Some(unsafe { &*std::ptr::from_ref(&*slot.list).cast() })
    }

    /// `hint` remembers where the list was, which saves a search among hundreds of tables.
    #[inline]
    pub(super) fn list_mut<R: Clone + Send + 'static>(
        &mut self,
        binding: &impl Binding<Row = R>,
        hint: &mut usize,
    ) -> &mut List<R> {
        let is_ours = |slot: &Slot| slot.row_type == TypeId::of::<R>();
        if !self.lists.get(*hint).is_some_and(is_ours) {
            *hint = self.find_or_add::<R>(binding.replaced());
        }
        let slot = &mut self.lists[*hint];
        if !slot.touched {
            slot.touched = true;
            self.touched.push(*hint);
        }
        // SAFETY: as in `list`.
        unsafe { &mut *std::ptr::from_mut(&mut *slot.list).cast() }
    }

    #[cold]
    fn find_or_add<R: Clone + Send + 'static>(
        &mut self,
        replaced: Option<&Arc<ReplacedTypes>>,
    ) -> usize {
        if let Some(at) = (self.lists.iter()).position(|slot| slot.row_type == TypeId::of::<R>()) {
            return at;
        }
        self.lists.push(Slot {
            row_type: TypeId::of::<R>(),
            replaced: replaced.cloned(),
            touched: false,
            list: Box::new(List::<R> {
                changes: Vec::new(),
                events: Vec::new(),
            }),
        });
        self.lists.len() - 1
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        self.lacks_events = false;
        while let Some(at) = self.touched.pop() {
            self.lists[at].touched = false;
            self.lists[at].list.clear();
        }
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (f.debug_struct("Changes"))
            .field("len", &self.len())
            .field("dynamic", &self.dynamic())
            .finish()
    }
}
