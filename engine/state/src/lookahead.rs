//! Reads a group of operations ahead of replay, finds their rows, and fetches what they will touch.
//! A group may span many records, or be a part of one.
//!
//! Nothing here changes the world or decides anything: replay checks each slot against its key. So
//! it gives up quietly on bytes that it cannot read, and leaves them for replay to refuse.

use crate::prefetch::Group;
use crate::record::op;
use crate::{Cause, Prefetcher, World};
use worldkeep_schema::{ColumnMask, Reader, TableId};
use worldkeep_store::{Refilings, SlotId, Table};

#[derive(Clone, Debug, Default)]
pub(crate) struct Lookahead {
    /// How many records have been scanned, at least in part, and not begun.
    records_ahead: usize,
    /// For each insert, update and delete that has been scanned and not applied. The next is last.
    slots: Vec<SlotId>,
    row: Vec<u8>,
    key: Vec<u8>,
}

impl Lookahead {
    /// Takes the batch from that record on.
    #[inline]
    pub(crate) fn before_record(&mut self, world: &World, batch: &[u8]) {
        if self.records_ahead == 0 {
            self.look(world, batch, false);
        }
        self.records_ahead = self.records_ahead.saturating_sub(1);
    }

    /// Takes the batch from an operation on a row on, and returns the row's likely slot.
    #[inline]
    pub(crate) fn before_change(&mut self, world: &World, batch: &[u8]) -> SlotId {
        if self.slots.is_empty() {
            self.look(world, batch, true);
        }
        self.slots.pop().unwrap_or(SlotId::NONE)
    }

    #[inline(never)]
    fn look(&mut self, world: &World, batch: &[u8], is_in_record: bool) {
        let mut scan = Scan {
            world,
            prefetcher: Prefetcher::new(world),
            records: 0,
            refiled: Group::new(),
            key: &mut self.key,
        };
        scan.read(Reader::new(batch), is_in_record);
        self.records_ahead = scan.records;
        let Scan {
            prefetcher,
            refiled,
            key,
            ..
        } = &mut scan;
        prefetcher.fetch_places();
        self.slots.clear();
        prefetcher.fetch_slots(|slot| self.slots.push(slot));
        prefetcher.fetch_long_rows();

        let mut refilings = Refilings::default();
        for &(table, position, change) in refiled.iter() {
            let slot = self.slots[position];
            let (slot, row, changed) = match change {
                Refiled::Insert(row) => (None, Some(row), ColumnMask::ALL),
                Refiled::Delete => (Some(slot), None, ColumnMask::ALL),
                Refiled::Update(patch) => {
                    let Some(old) = table.row_if_any(slot) else {
                        continue;
                    };
                    self.row.clear();
                    let changed =
                        table
                            .layout()
                            .apply_patch(old, &mut Reader::new(patch), &mut self.row);
                    (
                        Some(slot),
                        Some(&self.row[..]),
                        changed.expect("the scan has read it"),
                    )
                }
            };
            table.foresee(slot, row, changed, key, &mut refilings);
        }
        refilings.fetch();
        self.slots.reverse();
    }
}

struct Scan<'a> {
    world: &'a World,
    prefetcher: Prefetcher<'a>,
    records: usize,
    /// The changes that concern a secondary index, by their position among the prefetcher's keys.
    refiled: Group<(&'a Table, usize, Refiled<'a>)>,
    key: &'a mut Vec<u8>,
}

#[derive(Clone, Copy)]
enum Refiled<'a> {
    Insert(&'a [u8]),
    Update(&'a [u8]),
    Delete,
}

impl<'a> Scan<'a> {
    #[inline]
    fn read(&mut self, mut batch: Reader<'a>, mut is_in_record: bool) -> Option<()> {
        while !self.prefetcher.is_full() {
            if !is_in_record {
                self.read_cause(&mut batch)?;
            }
            let (kind, argument) = op::read(&mut batch).ok()?;
            is_in_record = kind != op::END;
            match kind {
                op::END => {}
                op::TAG => _ = batch.take(argument.into()).ok()?,
                _ => self.read_operation(kind, TableId(argument), &mut batch)?,
            }
        }
        Some(())
    }

    #[inline(always)]
    fn read_cause(&mut self, batch: &mut Reader<'_>) -> Option<()> {
        let terms = &self.world.terms;
        let stream = match Cause::is_short_request(batch.rest()) {
            true => {
                let ((request, ..), _) = Cause::read_short_request(terms, batch).ok()?;
                Some(request.stream)
            }
            false => {
                // A copy, so that the batch's reader can stay in registers.
                let mut rest = batch.clone();
                let (cause, _) = Cause::read(terms, &mut rest).ok()?;
                *batch = rest;
                match cause {
                    Cause::Request { request, .. } => Some(request.stream),
                    Cause::Acknowledge(stream, _) => Some(stream),
                    _ => None,
                }
            }
        };
        stream.inspect(|&stream| self.prefetcher.want_stream(stream));
        self.records += 1;
        Some(())
    }

    #[inline(always)]
    fn read_operation(&mut self, kind: u64, id: TableId, batch: &mut Reader<'a>) -> Option<()> {
        let table = self.world.store.table(id)?;
        let layout = table.layout();
        let (key, change, changed) = match kind {
            op::UPDATE => {
                let (key, patch) = (layout.read_key(batch).ok()?, batch.rest());
                (key, Refiled::Update(patch), layout.skip_patch(batch).ok()?)
            }
            op::DELETE => (
                layout.read_key(batch).ok()?,
                Refiled::Delete,
                ColumnMask::ALL,
            ),
            op::INSERT => {
                let row = layout.read_row(batch).ok()?;
                (
                    layout.key(row, self.key),
                    Refiled::Insert(row),
                    ColumnMask::ALL,
                )
            }
            _ => return layout.read_row(batch).ok().map(drop),
        };
        if changed.intersects(table.indexed_mask()) {
            self.refiled
                .push((table, self.prefetcher.key_count(), change));
        }
        self.prefetcher.want_key(table, key);
        Some(())
    }
}
