//! Stops a transaction before it takes more memory than every voter and edge has for it.
//!
//! It takes what it adds to the world, and for a while also the means to undo it, its record, and
//! each row before and after. Most transactions end before they are measured for the first time.

use crate::touched_keys::PendingWrites;
use crate::{Footprint, NodeKind, Table, Transaction, TransactionError};
use worldkeep_schema::limits::{TRANSACTION_BYTES_MAX, whole_rows_bytes_max};

/// A transaction is measured whenever it has written this many more bytes of rows.
const STEP_BYTES: usize = 8 << 10;
/// The note of a change or an event in the transaction, in its undo and in each copy's replay.
const CHANGE_BYTES: Footprint = Footprint::per_copy(128);
/// A changed row is held as it was and as it is: by both copies of a standby's world, and by an edge's
/// one copy and its recent commits.
const ROW_COPIES: usize = 4;
/// In the transaction, its batch, its proposal, the log and the links. An edge has it in half as many.
const RECORD_COPIES: Footprint = Footprint::per_copy(3);

/// Why a transaction must not commit.
#[derive(Clone, Copy, Debug)]
pub enum Shortage<'a> {
    /// It would make the world too large. This is the table that it wrote most.
    ForGrowth(&'a Table),
    /// It needs more than this many bytes while it runs and is applied.
    ForWork(NodeKind, usize),
    /// The module would hold this many bytes.
    ForModule(usize),
}

#[derive(Debug)]
pub(crate) struct TransactionRoom {
    /// The size of the rows written at which it is measured next.
    next_measure: usize,
    module_bytes: usize,
    /// By its caller.
    held_bytes: usize,
    /// The world's size at the first measure.
    world_size: Option<Footprint>,
    pub(crate) denied: Option<Shortage<'static>>,
}

impl Default for TransactionRoom {
    #[inline]
    fn default() -> Self {
        TransactionRoom {
            next_measure: usize::MAX,
            module_bytes: 0,
            held_bytes: 0,
            world_size: None,
            denied: None,
        }
    }
}

impl PendingWrites {
    /// Whether the next write may leave out all counting of memory.
    #[inline(always)]
    pub(crate) fn needs_no_measure(&self) -> bool {
        self.size.whole < self.room.next_measure
            && !self.sizes.is_watching
            && self.room_bytes.is_none()
    }
}

impl Transaction<'_> {
    /// From now on a write may fail for want of memory, beside a module that holds this much.
    /// [`Transaction::shortage`] must then be asked before it commits.
    #[inline]
    pub fn limit_memory(&mut self, module_bytes: usize) {
        let room = &mut self.world.pending.room;
        (room.next_measure, room.module_bytes) = (STEP_BYTES, module_bytes);
    }

    /// Counts the module at this size from now on. That it was denied another size no longer matters.
    pub fn set_module_bytes(&mut self, bytes: usize) {
        let room = &mut self.world.pending.room;
        room.module_bytes = bytes;
        (room.denied).take_if(|it| matches!(it, Shortage::ForModule(_)));
    }

    /// For an instance that was denied memory, and has been given up for a new one.
    pub fn forget_module(&mut self) {
        let room = &mut self.world.pending.room;
        (room.module_bytes, room.denied) = (0, None);
    }

    /// Counts what its caller holds for it.
    pub fn count_held(&mut self, bytes: usize) {
        self.world.pending.room.held_bytes += bytes;
    }

    pub fn has_room_for_module(&mut self) -> bool {
        let is_migration = self.world.pending.room_bytes.is_some();
        let Some(limit) = self.world.memory_limit().filter(|_| !is_migration) else {
            return true;
        };
        let (size, room) = (self.world.footprint(), &mut self.world.pending.room);
        // A world passes its limit a little before it stops growing.
        let left = (limit.full + limit.large / 2).saturating_sub(size.voter);
        let has_room = limit.excess_of_module(room.module_bytes) <= left;
        if !has_room {
            room.world_size = Some(size);
            room.denied = Some(Shortage::ForModule(room.module_bytes));
        }
        has_room
    }

    /// What a transaction of the usual size holds for a while is always there for it, so that rows
    /// can be deleted however full the world is.
    #[inline]
    pub(crate) fn before_write(&mut self) -> Result<(), TransactionError> {
        let size = self.world.pending.size;
        if size.whole < self.world.pending.room.next_measure {
            return Ok(());
        }
        let usual = TRANSACTION_BYTES_MAX;
        self.measure(size.changed > usual || size.whole > whole_rows_bytes_max(usual))
    }

    #[cold]
    fn measure(&mut self, counts_work: bool) -> Result<(), TransactionError> {
        let size = self.world.pending.size;
        self.world.pending.room.next_measure = size.whole + STEP_BYTES;
        let Some(limit) = self.world.memory_limit() else {
            return Ok(());
        };
        let (now, edge) = (self.world.footprint(), self.world.edge_limit());
        let pending = &mut self.world.pending;
        let before = *pending.room.world_size.get_or_insert(now);
        let excess = limit.excess_of_module(pending.room.module_bytes);
        let mut needed = now - before;
        if counts_work {
            needed += CHANGE_BYTES.map(|it| it * pending.change_count())
                + Footprint::once(size.whole * ROW_COPIES)
                + RECORD_COPIES.map(|it| it * size.changed);
            needed.voter += (pending.room.module_bytes - excess) + pending.room.held_bytes;
        }
        let room = Footprint {
            voter: limit.room_for_transaction(before.voter + excess),
            // No edge stops the ordinary calls of a game.
            edge: (edge.filter(|_| counts_work))
                .map_or(usize::MAX, |it| it.edge_room_for_transaction(before.edge)),
        };
        let Some((kind, _, room)) = needed.shortfall(room) else {
            return Ok(());
        };
        pending.room.denied = Some(Shortage::ForWork(kind, room));
        Err(TransactionError::no_memory(kind, room))
    }

    /// Whether a write or the module has been denied memory. Whatever failed then is no verdict
    /// of the game's.
    #[inline]
    pub fn has_lacked_memory(&self) -> bool {
        self.world.pending.room.denied.is_some()
    }

    /// It may have grown the world to `size_max` at most.
    #[inline]
    pub fn shortage(&self, size_max: &Footprint) -> Option<Shortage<'_>> {
        let room = &self.world.pending.room;
        let before = room.world_size?;
        if room.denied.is_some() {
            return room.denied;
        }
        let has_outgrown = (self
            .world
            .footprint()
            .shortfall(size_max.combine(before, usize::max)))
        .is_some();
        let table = has_outgrown.then(|| self.world.pending.most_written_table());
        Some(Shortage::ForGrowth(self.world.known_table(table??)))
    }
}
