//! Reads ahead of replay, and fetches what the coming records will touch.
//!
//! Nothing here changes the world or decides anything, so it gives up quietly on bytes that it
//! cannot read, and leaves them for replay to refuse.

use crate::record::op;
use crate::{Cause, Prefetcher, World};
use worldkeep_schema::{ColumnMask, Reader, TableId};
use worldkeep_store::{Refiling, SlotId, Table};

/// Replaying this many records takes longer than a cache miss.
const RECORDS_PER_STEP: usize = 8;
/// A row's place in the index, the row, and then the lines of its other indexes.
const STEPS: usize = 2 + Refiling::DEPTH as usize;
/// Of a longer record, only the start is fetched.
const OPERATIONS_MAX: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Lookahead {
    /// How many records have been scanned and not applied.
    records_ahead: usize,
    records_until_step: usize,
    /// Where the scan goes on. It is at the batch's end once it has given up.
    unscanned: FromEnd,
    prefetcher: Prefetcher<Effect>,
    /// Rows that change a secondary index, and that have been asked for.
    moving: Vec<(TableId, SlotId, Effect)>,
    refilings: Vec<(TableId, Refiling)>,
    row: Vec<u8>,
    key: Vec<u8>,
}

/// A place in a batch, counted from its end because the reader's start moves.
#[derive(Clone, Copy, Debug, Default)]
struct FromEnd(usize);

impl FromEnd {
    #[inline]
    fn of(reader: &Reader<'_>) -> Self {
        FromEnd(reader.rest().len())
    }

    #[inline]
    fn reader(self, batch: &[u8]) -> Option<Reader<'_>> {
        Some(Reader::new(&batch[batch.len().checked_sub(self.0)?..]))
    }
}

/// What an operation does to its row's secondary indexes.
#[derive(Clone, Copy, Debug)]
enum Effect {
    Nothing,
    Delete,
    Patch(FromEnd),
}

impl Lookahead {
    /// Called before each record, with the batch from that record on.
    #[inline]
    pub(crate) fn before_record(&mut self, world: &World, batch: &[u8]) {
        if self.records_ahead == 0 {
            self.unscanned = FromEnd(batch.len());
            (0..STEPS).for_each(|_| self.step(world, batch));
        } else if self.records_until_step == 0 {
            self.step(world, batch);
        }
        self.records_ahead = self.records_ahead.saturating_sub(1);
        self.records_until_step -= 1;
    }

    fn step(&mut self, world: &World, batch: &[u8]) {
        self.records_until_step = RECORDS_PER_STEP;
        while let Some((id, slot, effect)) = self.moving.pop() {
            self.foresee(world.store.table(id), slot, effect, batch);
        }
        self.prefetcher.advance(
            world,
            |_, _| {},
            |id, slot, effect| match effect {
                Effect::Nothing => {}
                _ => self.moving.push((id, slot, effect)),
            },
        );
        let mut reader = self.unscanned.reader(batch).unwrap_or(Reader::new(&[]));
        while self.records_ahead < (STEPS + 1) * RECORDS_PER_STEP && !reader.is_empty() {
            self.records_ahead += 1;
            if self.scan_record(world, &mut reader).is_none() {
                reader = Reader::new(&[]);
            }
        }
        self.unscanned = FromEnd::of(&reader);
        let burst = &mut self.prefetcher.burst;
        self.refilings.retain_mut(|(id, refiling)| {
            (world.store.table(*id)).is_some_and(|table| table.want_refiling(refiling, burst))
        });
        burst.fetch();
    }

    #[inline]
    fn foresee(
        &mut self,
        table: Option<&Table>,
        slot: SlotId,
        effect: Effect,
        batch: &[u8],
    ) -> Option<()> {
        let table = table?;
        let (row, changed) = match effect {
            Effect::Patch(patch) => {
                let (old, mut patch) = (table.row_if_any(slot)?, patch.reader(batch)?);
                self.row.clear();
                let changed = table.layout().apply_patch(old, &mut patch, &mut self.row);
                (Some(&self.row[..]), changed.ok()?)
            }
            _ => (None, ColumnMask::ALL),
        };
        table.foresee(Some(slot), row, changed, &mut self.key, |refiling| {
            self.refilings.push((table.def().id, refiling));
        });
        Some(())
    }

    #[inline]
    fn scan_record(&mut self, world: &World, batch: &mut Reader<'_>) -> Option<()> {
        match Cause::read(&world.terms, batch).ok()?.0 {
            Cause::Request { request, .. } => self.prefetcher.want_stream(world, request.stream),
            Cause::Acknowledge(stream, _) => self.prefetcher.want_stream(world, stream),
            Cause::Publish { .. } => return None,
            _ => {}
        }
        for _ in 0..OPERATIONS_MAX {
            let (kind, argument) = op::read(batch).ok()?;
            match kind {
                op::END => return Some(()),
                op::TAG => _ = batch.take(argument.into()).ok()?,
                _ => self.scan_operation(kind, world.store.table(TableId(argument))?, batch)?,
            }
        }
        None
    }

    #[inline]
    fn scan_operation(&mut self, kind: u64, table: &Table, batch: &mut Reader<'_>) -> Option<()> {
        let layout = table.layout();
        if kind == op::EVENT || kind == op::INSERT {
            let row = layout.read_row(batch).ok()?;
            if kind == op::INSERT {
                let hash = table.hash(layout.key(row, &mut self.key));
                self.prefetcher.burst.add(table.index_line(hash));
                table.foresee(
                    None,
                    Some(row),
                    ColumnMask::ALL,
                    &mut self.key,
                    |refiling| {
                        self.refilings.push((table.def().id, refiling));
                    },
                );
            }
            return Some(());
        }
        let key = layout.read_key(batch).ok()?;
        let (effect, changed) = match kind {
            op::UPDATE => (
                Effect::Patch(FromEnd::of(batch)),
                layout.skip_patch(batch).ok()?,
            ),
            _ => (Effect::Delete, ColumnMask::ALL),
        };
        let refiles = changed.intersects(table.indexed_mask());
        let effect = if refiles { effect } else { Effect::Nothing };
        self.prefetcher.want_row(table, key, effect);
        Some(())
    }
}
