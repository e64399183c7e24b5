//! What the latest long searches at old offsets have found.
//!
//! A commit leaves a crowd behind at one offset, and their replays all need the same searches there.

use crate::budget::{SHORT_WORK_MAX, work};
use crate::{DeferredSearch, Search, SlicedSearch, WorldAt, kept_bytes};
use hashbrown::HashMap;
use std::collections::{BTreeSet, VecDeque};
use worldkeep_schema::Offset;

const BYTES_MAX: usize = 16 << 20;
/// Copying the rows of one must fit in a slice.
const BYTES_EACH_MAX: usize = 512 << 10;
/// A search is worth keeping if it took this many times what copying its rows does.
const SAVING_MIN: usize = 4;

#[derive(Default)]
pub struct SearchCache {
    /// With the bytes that they take.
    rows: HashMap<(Offset, Search), (BTreeSet<DeferredSearch>, usize)>,
    oldest_first: VecDeque<(Offset, Search)>,
    bytes: usize,
    /// How many have ever been added.
    count: u64,
}

/// A search that ends as soon as another has found its rows.
pub struct SharedSearch {
    own: SlicedSearch,
    is_done: bool,
    /// Whether rows were taken before its end, so that it has none to share.
    is_partial: bool,
    /// The count of the findings when it last looked.
    seen: u64,
    work: usize,
}

impl SharedSearch {
    pub fn new(search: Search) -> SharedSearch {
        SharedSearch {
            own: SlicedSearch::new(search),
            is_done: false,
            is_partial: false,
            seen: 0,
            work: 0,
        }
    }

    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        self.own.bytes
    }

    /// As [`SlicedSearch::noted_bytes`].
    pub fn noted_bytes(&self) -> usize {
        self.own.noted_bytes()
    }

    /// The next row, once it is done. A search for all rows gives them earlier if they are too many to
    /// share, and may then give one twice.
    pub fn take_row(&mut self) -> Option<Box<[u8]>> {
        self.is_partial |= self.own.search.first.is_none() && self.own.bytes > BYTES_EACH_MAX;
        let row = (self.is_done || self.is_partial).then(|| self.own.rows.pop_first())??;
        self.own.bytes -= kept_bytes(&row);
        Some(row.1)
    }

    pub(crate) fn search(&self) -> &Search {
        &self.own.search
    }

    /// As [`SlicedSearch::step`].
    pub fn step(&mut self, world_at: WorldAt, rows_max: usize) -> bool {
        self.is_done = self.is_done || self.look_or_search(world_at, rows_max);
        self.is_done
    }

    fn look_or_search(&mut self, world_at: WorldAt, rows_max: usize) -> bool {
        let (search_cache, own) = (&world_at.history.search_cache, &mut self.own);
        let copying = |it: &SlicedSearch| {
            it.rows.len() * work::REMEMBERED_ROW + it.bytes / work::BYTES_PER_ROW
        };
        let count = search_cache.borrow().count;
        if std::mem::replace(&mut self.seen, count) != count
            && let Some(found) = search_cache
                .borrow()
                .rows
                .get(&(world_at.offset, own.search.clone()))
        {
            (own.rows, own.bytes) = found.clone();
            world_at.budget.spend(copying(own));
            return true;
        }
        let before = world_at.budget.spent();
        let is_done = own.step(world_at, rows_max);
        self.work += world_at.budget.spent() - before;
        if is_done && !self.is_partial && self.work > SHORT_WORK_MAX + SAVING_MIN * copying(own) {
            let key = (world_at.offset, own.search.clone());
            search_cache.borrow_mut().add(key, &own.rows, own.bytes);
        }
        is_done
    }
}

impl SearchCache {
    fn add(&mut self, key: (Offset, Search), rows: &BTreeSet<DeferredSearch>, bytes: usize) {
        if bytes > BYTES_EACH_MAX || self.rows.contains_key(&key) {
            return;
        }
        self.count += 1;
        self.bytes += bytes + bytes_of(&key.1);
        self.rows.insert(key.clone(), (rows.clone(), bytes));
        self.oldest_first.push_back(key);
        while let Some(oldest) = (self.oldest_first).pop_front_if(|_| self.bytes > BYTES_MAX) {
            let (_, bytes) = self.rows.remove(&oldest).expect("each is in both");
            self.bytes -= bytes + bytes_of(&oldest.1);
        }
    }
}

/// It is kept twice.
fn bytes_of(search: &Search) -> usize {
    let selections = search.selections.iter().map(|it| it.bytes());
    2 * (size_of::<Search>() + selections.sum::<usize>())
}
