//! Tells the [router](crate::DeltaRouter) of the keyed topics, and decides which of them have cell tables there.
//!
//! A table's exact size is kept here, so that every limit can be checked without asking the router.

use super::{TopicGroupId, Topics, sole_code};
use crate::Deltas;
use crate::delta_router::{CellTable, CellTableId, Instruction, KeyedTopic};
use crate::deltas::{Sides, TopicId};
use worldkeep_state::Change;

/// A row that comes or goes moves the later ones, so a table must not be larger than this.
const INSERT_BYTES_MAX: usize = 128 << 10;
const ROWS_MAX: usize = 4096;

#[derive(Clone, Copy)]
pub(super) struct KeptTable {
    id: CellTableId,
    rows: u32,
    /// Of the operations that delete all its rows, and of those that insert them.
    bytes: [u32; 2],
}

/// Only the live subscriber set has a router.
pub(super) struct RouterLink {
    /// Those that no [`Deltas`] has taken yet.
    instructions: Vec<Instruction>,
    vacant_ids: Vec<CellTableId>,
    id_count: u32,
    room_bytes: usize,
}

impl RouterLink {
    pub fn new(room_bytes: usize) -> RouterLink {
        RouterLink {
            instructions: vec![Instruction::Restart],
            vacant_ids: Vec::new(),
            id_count: 0,
            room_bytes,
        }
    }
}

impl KeptTable {
    fn memory_bytes(&self) -> usize {
        CellTable::bytes_for(self.rows as usize, self.bytes[1] as usize)
    }
}

impl Topics {
    /// From now on a router is told of the topics. There must be none yet.
    pub fn link_to_router(&mut self, cell_table_bytes_max: usize) {
        self.router = Some(RouterLink::new(cell_table_bytes_max));
    }

    /// How many more bytes cell tables may take.
    pub fn cell_table_room(&self) -> usize {
        self.router.as_ref().map_or(0, |it| it.room_bytes)
    }

    /// Must come before any other instruction is added to `deltas`.
    #[inline]
    pub fn pass_instructions(&mut self, deltas: &mut Deltas) {
        if let Some(link) = (self.router.as_mut()).filter(|it| !it.instructions.is_empty()) {
            deltas.instructions.append(&mut link.instructions);
        }
    }

    pub(super) fn tell_router_of_group(&mut self, id: TopicGroupId, is_added: bool) {
        if let Some((link, group)) = (self.router.as_mut()).zip(self.groups[id.slot()].as_keyed()) {
            link.instructions.push(match is_added {
                true => Instruction::AddGroup(id, Box::new(group)),
                false => Instruction::RemoveGroup(id),
            });
        }
    }

    pub(super) fn tell_router_of_topic(&mut self, id: TopicId, is_listed: bool) {
        if self.router.is_none() || self.group_of(id).key_columns.is_none() {
            return;
        }
        if !is_listed {
            self.close_table(id);
        }
        let topic = self.keyed(id);
        let long_keys = &mut self.groups[topic.group.slot()].long_keys;
        let step = isize::from(topic.code.is_none()) * if is_listed { 1 } else { -1 };
        *long_keys = long_keys.strict_add_signed(step);
        if step != 0 && *long_keys <= 1 {
            self.review_plain_updates(self[topic.group].form.table);
        }
        self.link().instructions.push(match is_listed {
            true => Instruction::List(topic),
            false => Instruction::Unlist(topic),
        });
    }

    /// A topic's table, if it has one, with the bytes of its inserts or its deletes.
    #[inline]
    pub fn cell_table(&self, id: TopicId, is_added: bool) -> Option<(CellTableId, usize)> {
        (self[id].table).map(|it| (it.id, it.bytes[usize::from(is_added)] as usize))
    }

    /// Takes all of a cell's latest rows, in the order of their keys. It does nothing if they are too many.
    pub fn open_table(&mut self, id: TopicId, rows: &[&[u8]]) {
        let (topic, group) = (&self[id], self.group_of(id));
        let Some(link) = &self.router else { return };
        // One that is half as large as it may be does not close again soon.
        if topic.table.is_some()
            || !topic.listed
            || !group.may_keep_tables
            || rows.len() > ROWS_MAX / 2
        {
            return;
        }
        let mut bytes = [0, 0];
        for row in rows {
            let [delete, insert] = group.encoder().op_bytes(group.table(), row);
            bytes = [bytes[0] + delete, bytes[1] + insert];
        }
        if bytes[1] > INSERT_BYTES_MAX / 2
            || CellTable::bytes_for(rows.len(), bytes[1]) > link.room_bytes
        {
            return;
        }
        let mut inserts = Vec::with_capacity(bytes[1]);
        (rows.iter()).for_each(|row| {
            group
                .encoder()
                .write_insert(group.table(), row, &mut inserts)
        });
        let (topic, link) = (self.keyed(id), self.link());
        let table = KeptTable {
            id: link.vacant_ids.pop().unwrap_or(CellTableId(link.id_count)),
            rows: rows.len() as u32,
            bytes: bytes.map(|it| it as u32),
        };
        link.id_count = link.id_count.max(table.id.0 + 1);
        link.room_bytes -= table.memory_bytes();
        (link.instructions).push(Instruction::OpenTable(topic, table.id, inserts.into()));
        self[topic.group].table_count += 1;
        self[id].table = Some(table);
    }

    /// Must be given each change to a topic's rows that [resizes](crate::encoder::Encoder::resizes) an operation.
    /// It closes a table that grows too large.
    #[inline]
    pub fn resize_table(&mut self, id: TopicId, change: &Change, sides: Sides) {
        let Some(old) = self[id].table else { return };
        let (group, mut new) = (self.group_of(id), old);
        let op_bytes =
            |row: Option<_>| row.map_or([0, 0], |it| group.encoder().op_bytes(group.table(), it));
        let before = op_bytes(change.old.filter(|_| sides.before()));
        let after = op_bytes(change.new.filter(|_| sides.after()));
        new.rows = old.rows.strict_add_signed(sides.growth());
        new.bytes = [0, 1].map(|it| old.bytes[it] - before[it] as u32 + after[it] as u32);
        let room = &mut self.link().room_bytes;
        match (*room + old.memory_bytes()).checked_sub(new.memory_bytes()) {
            Some(left)
                if new.rows as usize <= ROWS_MAX && new.bytes[1] as usize <= INSERT_BYTES_MAX =>
            {
                *room = left;
                self[id].table = Some(new);
            }
            _ => self.close_table(id),
        }
    }

    /// For a change that the router will not find by itself, once the table is resized.
    #[inline]
    pub fn pass_change(&mut self, id: TopicId, change: &Change, sides: Sides, deltas: &mut Deltas) {
        let Some(table) = self[id].table else { return };
        self.pass_instructions(deltas);
        let instructions = &mut deltas.instructions;
        let instruction = match (change.new.filter(|_| sides.after()), change.old) {
            (Some(new), _) => Instruction::Put(table.id, instructions.add_row(new)),
            (_, old) => {
                Instruction::Take(table.id, instructions.add_row(old.expect("it has a side")))
            }
        };
        instructions.list.push(instruction);
    }

    fn close_table(&mut self, id: TopicId) {
        let Some(table) = self[id].table.take() else {
            return;
        };
        let (topic, link) = (self.keyed(id), self.link());
        link.room_bytes += table.memory_bytes();
        link.vacant_ids.push(table.id);
        link.instructions
            .push(Instruction::CloseTable(topic, table.id));
        self[topic.group].table_count -= 1;
    }

    fn keyed(&self, id: TopicId) -> KeyedTopic {
        let (group, code) = (self[id].group, sole_code(self[id].selection()));
        KeyedTopic { id, group, code }
    }

    #[inline]
    fn link(&mut self) -> &mut RouterLink {
        self.router.as_mut().expect("only a router has tables")
    }
}
