//! Fetches what the next few records will touch, so that their cache misses overlap.
//!
//! Nothing here changes the world or decides anything, so it gives up quietly on bytes that it
//! cannot read, and leaves them for replay to refuse.

use crate::record::op;
use crate::{Cause, Stream, World};
use worldkeep_schema::{Reader, StreamId, TableId};
use worldkeep_store::{CacheLine, KeyHash, Table};

/// How many records or inputs are looked at together: about as many misses as a core can wait for.
pub const PREFETCH_GROUP: usize = 16;
const KEYS_MAX: usize = 64;

/// What one group of records names. It is kept between groups only for its room.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lookahead {
    /// Of the group, how many are still to be applied.
    records_left: usize,
    streams: Vec<StreamId>,
    keys: Vec<(TableId, KeyHash)>,
    scratch: Vec<u8>,
}

impl World {
    /// Fetches these streams, and shows each to `visit` for the caller to fetch more.
    #[inline]
    pub fn prefetch_streams(&self, ids: &[StreamId], mut visit: impl FnMut(&Stream)) {
        ids.iter()
            .for_each(|&id| self.streams.index_line(id).prefetch());
        for stream in ids.iter().filter_map(|&id| self.streams.likely_line(id)) {
            stream.prefetch();
            stream.next().prefetch();
        }
        for stream in ids.iter().filter_map(|&id| self.stream(id)) {
            stream.outcomes_line().prefetch();
            visit(stream);
        }
    }

    /// Called before each record, with the batch from that record on.
    #[inline]
    pub(crate) fn look_ahead(&self, batch: &Reader<'_>, ahead: &mut Lookahead) {
        if ahead.records_left == 0 {
            self.prefetch_group(batch.clone(), ahead);
        }
        ahead.records_left = ahead.records_left.saturating_sub(1);
    }

    fn prefetch_group(&self, mut batch: Reader<'_>, ahead: &mut Lookahead) {
        ahead.streams.clear();
        ahead.keys.clear();
        while ahead.records_left < PREFETCH_GROUP && !batch.is_empty() {
            ahead.records_left += 1;
            if self.scan_record(&mut batch, ahead).is_none() {
                break;
            }
        }
        self.prefetch_streams(&ahead.streams, |_| {});
        for &(table, hash) in &ahead.keys {
            self.known_table(table)
                .likely_row_line(hash)
                .inspect(|line| line.prefetch());
        }
    }

    #[inline]
    fn scan_record(&self, batch: &mut Reader<'_>, ahead: &mut Lookahead) -> Option<()> {
        match Cause::read(batch).ok()?.0 {
            Cause::Request { request, .. } => ahead.streams.push(request.stream),
            Cause::Publish { .. } => return None,
            _ => {}
        }
        while ahead.keys.len() < KEYS_MAX {
            let (kind, argument) = op::read(batch).ok()?;
            match kind {
                op::END => return Some(()),
                op::TAG => _ = batch.take(argument.into()).ok()?,
                _ => scan_operation(kind, self.store.table(TableId(argument))?, batch, ahead)?,
            }
        }
        None
    }
}

#[inline]
fn scan_operation(
    kind: u64,
    table: &Table,
    batch: &mut Reader<'_>,
    ahead: &mut Lookahead,
) -> Option<()> {
    let layout = table.layout();
    let key = match kind {
        op::EVENT => return layout.read_row(batch).ok().map(drop),
        op::INSERT => layout.key(layout.read_row(batch).ok()?, &mut ahead.scratch),
        _ => layout.read_key(batch).ok()?,
    };
    let hash = table.hash(key);
    table.index_line(hash).prefetch();
    ahead.keys.push((table.def().id, hash));
    if kind == op::UPDATE {
        let mut columns = layout.read_mask(batch).ok()?.0;
        while columns != 0 {
            layout
                .column_type(columns.trailing_zeros() as usize)
                .skip(batch)
                .ok()?;
            columns &= columns - 1;
        }
    }
    Some(())
}

/// Where a transaction found the first rows that it read by key. A caller's next call tends to read
/// the same ones, such as the player's own.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub struct Trail([[CacheLine; 2]; Trail::ROWS]);

impl Trail {
    pub(crate) const ROWS: usize = 4;

    #[inline]
    pub(crate) fn new(rows: [[CacheLine; 2]; Trail::ROWS]) -> Self {
        Trail(rows)
    }

    #[inline]
    pub fn prefetch(&self) {
        self.0
            .as_flattened()
            .iter()
            .for_each(|line| line.prefetch());
    }
}
