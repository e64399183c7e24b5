//! Fetches a group of streams and rows before they are used, so that their cache misses overlap.
//!
//! One line tells where the next is: an index names a slot, and a stream points to its outcomes.
//! So there are three passes, each of which goes one line deeper for the whole group. Nothing here
//! changes the world, and no wish is wrong.

use crate::{Stream, World};
use smallvec::SmallVec;
use worldkeep_schema::StreamId;
use worldkeep_store::{Burst, KeyHash, SlotId, Table};

pub struct Prefetcher<'w> {
    world: &'w World,
    streams: Group<StreamId>,
    keys: Group<(&'w Table, KeyHash)>,
    rows: Group<(&'w Table, SlotId)>,
    /// Its user may add lines, which are fetched with those of the next pass.
    pub burst: Burst,
}

pub(crate) type Group<T> = SmallVec<[T; Prefetcher::GROUP]>;

impl<'w> Prefetcher<'w> {
    /// A pass over this many streams or rows takes longer than a miss, and their lines stay cached.
    pub const GROUP: usize = 64;

    #[inline]
    pub fn new(world: &'w World) -> Self {
        Prefetcher {
            world,
            streams: Group::new(),
            keys: Group::new(),
            rows: Group::new(),
            burst: Burst::default(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.streams.len().max(self.keys.len()) >= Self::GROUP
    }

    #[inline]
    pub fn want_stream(&mut self, id: StreamId) {
        self.streams.push(id);
    }

    #[inline]
    pub fn want_key(&mut self, table: &'w Table, key: &[u8]) {
        self.keys.push((table, table.hash(key)));
    }

    /// The first pass: the lines that name the slots.
    #[inline]
    pub fn fetch_places(&mut self, mut visit: impl FnMut(StreamId, &mut Burst)) {
        for &id in &self.streams {
            self.burst.add(self.world.streams.likely_slot_line(id));
            visit(id, &mut self.burst);
        }
        for &(table, hash) in &self.keys {
            self.burst.add(table.index_line(hash));
        }
        self.burst.fetch();
    }

    /// The second pass: the slots.
    #[inline]
    pub fn fetch_slots(&mut self, mut visit: impl FnMut(StreamId, &mut Burst)) {
        let streams = &self.world.streams;
        for &id in &self.streams {
            let line = streams.slab.line(streams.likely_slot(id));
            self.burst.add(line);
            self.burst.add(line.next());
            visit(id, &mut self.burst);
        }
        for &(table, hash) in &self.keys {
            let slot = table.likely_slot(hash).unwrap_or(SlotId::NONE);
            self.burst.add(table.row_line(slot));
            self.rows.push((table, slot));
        }
        self.burst.fetch();
    }

    /// The third pass: what the slots point to.
    #[inline]
    pub fn fetch_contents(&mut self, mut visit: impl FnMut(&Stream, &mut Burst)) {
        let streams = &self.world.streams;
        for &id in &self.streams {
            if let Some(stream) = streams.slab.get(streams.likely_slot(id)) {
                self.burst.add(stream.outcomes_line());
                visit(stream, &mut self.burst);
            }
        }
        for &(table, slot) in &self.rows {
            table.want_long_row(slot, &mut self.burst);
        }
        self.burst.fetch();
    }

    /// After the second pass: where each key's row most likely is.
    #[inline]
    pub(crate) fn rows(&self) -> &[(&'w Table, SlotId)] {
        &self.rows
    }

    #[inline]
    pub(crate) fn key_count(&self) -> usize {
        self.keys.len()
    }
}
