//! Fetches a group of streams and rows before they are used, so that their cache misses overlap.
//!
//! One line tells where the next is: an index names a slot, and a stream names the rows of its last calls.
//! So there are several passes, each of which goes one line deeper for the whole group. Nothing here
//! changes the world, and no wish is wrong.

use crate::{Stream, World};
use arrayvec::ArrayVec;
use worldkeep_schema::StreamId;
use worldkeep_store::{Burst, KeyHash, SlotId, Table};

pub struct Prefetcher<'w> {
    world: &'w World,
    streams: Group<StreamId>,
    keys: Group<(&'w Table, KeyHash)>,
    /// The rows that may lie outside their slots.
    long_rows: Group<(&'w Table, SlotId)>,
    burst: Burst,
}

/// A group's last call may want more than is left of it. What does not fit even so is not fetched.
pub(crate) type Group<T> = ArrayVec<T, { 2 * Prefetcher::GROUP }>;

impl<'w> Prefetcher<'w> {
    /// A pass over this many streams or rows takes longer than a miss, and their lines stay cached.
    pub const GROUP: usize = 64;

    #[inline]
    pub fn new(world: &'w World) -> Self {
        Prefetcher {
            world,
            streams: Group::new(),
            keys: Group::new(),
            long_rows: Group::new(),
            burst: Burst::default(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.streams.len().max(self.keys.len()) >= Self::GROUP
    }

    #[inline]
    pub fn want_stream(&mut self, id: StreamId) {
        _ = self.streams.try_push(id);
    }

    #[inline]
    pub fn want_key(&mut self, table: &'w Table, key: &[u8]) {
        _ = self.keys.try_push((table, table.hash(key)));
    }

    /// The first pass: the lines that name the slots.
    #[inline]
    pub fn fetch_places(&mut self) {
        for &id in &self.streams {
            self.burst.add(self.world.streams.likely_slot_line(id));
        }
        for &(table, hash) in &self.keys {
            self.burst.add(table.index_line(hash));
        }
        self.burst.fetch();
    }

    /// The second pass: the slots. It shows where each key's row most likely is.
    #[inline]
    pub fn fetch_slots(&mut self, mut visit: impl FnMut(SlotId)) {
        let streams = &self.world.streams;
        for &id in &self.streams {
            let line = streams.slab.line(streams.likely_slot(id));
            self.burst.add(line);
            self.burst.add(line.next());
            self.burst.add(line.next().next());
        }
        for position in 0..self.keys.len() {
            let (table, hash) = self.keys[position];
            let slot = table.likely_slot(hash).unwrap_or(SlotId::NONE);
            self.fetch_row(table, slot);
            visit(slot);
        }
        self.burst.fetch();
    }

    #[inline(always)]
    fn fetch_row(&mut self, table: &'w Table, slot: SlotId) {
        self.burst.add(table.row_line(slot));
        if table.has_long_rows() {
            _ = self.long_rows.try_push((table, slot));
        }
    }

    /// A third pass for the writer: the [rows of the streams' last calls](Stream::places), and long outcomes.
    #[inline]
    pub fn fetch_streams_rows(&mut self, mut visit: impl FnMut(&Stream)) {
        let World { streams, store, .. } = self.world;
        for position in 0..self.streams.len() {
            let Some(stream) = streams
                .slab
                .get(streams.likely_slot(self.streams[position]))
            else {
                continue;
            };
            visit(stream);
            stream.outcomes_line().inspect(|&line| self.burst.add(line));
            for place in &stream.places {
                let Some(table) = store.table(place.table) else {
                    break;
                };
                self.fetch_row(table, place.slot);
            }
        }
        self.burst.fetch();
    }

    /// Shows the streams, after the second pass.
    #[inline]
    pub fn visit_streams(&self, visit: impl FnMut(&Stream)) {
        let streams = &self.world.streams;
        let likely = self.streams.iter().map(|&id| streams.likely_slot(id));
        likely
            .filter_map(|slot| streams.slab.get(slot))
            .for_each(visit);
    }

    /// The last pass: the rows that lie outside their slots.
    #[inline]
    pub fn fetch_long_rows(&mut self) {
        for &(table, slot) in &self.long_rows {
            table.prefetch_long_row(slot);
        }
    }

    #[inline]
    pub(crate) fn key_count(&self) -> usize {
        self.keys.len()
    }
}
