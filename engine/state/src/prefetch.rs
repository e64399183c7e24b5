//! Fetches streams and rows some time before they are used, so that the thread works while its
//! cache misses are served.
//!
//! One line tells where the next is: an index names a slot, and a stream points to its outcomes.
//! So what is wanted goes one line deeper at each [`Prefetcher::advance`], and the caller does
//! other work in between. Nothing here changes the world, and no wish is wrong.

use crate::{Stream, World};
use worldkeep_schema::{StreamId, TableId};
use worldkeep_store::{Burst, KeyHash, SlotId, Table};

/// `T` is what its user remembers about a row.
#[derive(Clone, Debug)]
pub struct Prefetcher<T> {
    /// Those whose place in the index was asked for last.
    streams: Vec<KeyHash>,
    rows: Vec<(TableId, KeyHash, T)>,
    /// Those that were themselves asked for last.
    stream_slots: Vec<SlotId>,
    /// Every method only adds to this. Its user adds more, and fetches it after each step.
    pub burst: Burst,
}

impl<T> Default for Prefetcher<T> {
    fn default() -> Self {
        Prefetcher {
            streams: Vec::new(),
            rows: Vec::new(),
            stream_slots: Vec::new(),
            burst: Burst::default(),
        }
    }
}

impl<T> Prefetcher<T> {
    /// It takes two advances.
    #[inline]
    pub fn want_stream(&mut self, world: &World, id: StreamId) {
        let (hash, line) = world.streams.index_line(id);
        self.burst.add(line);
        self.streams.push(hash);
    }

    /// It takes one advance.
    #[inline]
    pub fn want_row(&mut self, table: &Table, key: &[u8], note: T) {
        let hash = table.hash(key);
        self.burst.add(table.index_line(hash));
        self.rows.push((table.def().id, hash, note));
    }

    /// Shows the streams that have come, and where the rows that it now asks for most likely are.
    #[inline]
    pub fn advance(
        &mut self,
        world: &World,
        mut visit_stream: impl FnMut(&Stream, &mut Burst),
        mut visit_row: impl FnMut(TableId, SlotId, T),
    ) {
        let streams = &world.streams;
        for slot in self.stream_slots.drain(..) {
            if let Some(stream) = streams.slab.get(slot) {
                self.burst.add(stream.outcomes_line());
                visit_stream(stream, &mut self.burst);
            }
        }
        for hash in self.streams.drain(..) {
            if let Some(slot) = streams.likely_slot(hash) {
                let line = streams.slab.line(slot);
                self.burst.add(line);
                self.burst.add(line.next());
                self.stream_slots.push(slot);
            }
        }
        for (id, hash, note) in self.rows.drain(..) {
            if let Some(table) = world.store.table(id)
                && let Some(slot) = table.likely_slot(hash)
            {
                self.burst.add(table.row_line(slot));
                visit_row(id, slot, note);
            }
        }
    }
}
