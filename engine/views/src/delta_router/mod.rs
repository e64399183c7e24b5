//! Finishes the [`Deltas`] that [`Views`](crate::Views) has begun. It never reads the world, so it can run
//! on another thread, while that goes on changing.
//!
//! It does two things. It finds the topics of *keyed* commits, whose rows' keys say which topics have them,
//! and encodes their operations. And it keeps [cell tables](cell_table), from which it copies the rows of
//! the cells that a view gains or loses. `Views` decides everything and checks every limit, so nothing
//! comes back from here.

mod cell_table;
mod instructions;

pub(crate) use cell_table::{CellTable, rank_of};
pub(crate) use instructions::{
    CellCopy, CellTableId, Instruction, Instructions, KeyedGroup, KeyedTopic,
};

use crate::deltas::{DeltaStep, Sides, Span, TopicId};
use crate::encoder::Encoder;
use crate::subscriber_set::{Hit, sort_rows, write_shared};
use crate::topics::{TopicGroupId, for_each_short_code};
use crate::{Deltas, FlatMap};
use cell_table::RowFormat;
use std::ops::Range;
use std::sync::Arc;
use worldkeep_query::Table;
use worldkeep_schema::ColumnMask;
use worldkeep_schema::short::append;
use worldkeep_search::work;
use worldkeep_store::CacheLine;

/// The memory for this many changes is fetched side by side, and stays in the first-level cache.
const CHANGES_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct DeltaRouter {
    /// By id.
    groups: Vec<Option<Group>>,
    /// By the id of their table.
    groups_of_tables: Vec<Vec<TopicGroupId>>,
    /// By id.
    tables: Vec<Option<OpenTable>>,
    work: usize,
    /// Kept for their capacity.
    look_ups: Vec<LookUp>,
    hits: Vec<Hit>,
    table_hits: Vec<(CellTableId, Hit)>,
    key: Vec<u8>,
}

struct Group {
    table: Arc<Table>,
    columns: ColumnMask,
    encoder: Encoder,
    /// By the codes of their keys.
    topics: FlatMap<Listed>,
}

#[derive(Clone, Copy)]
struct Listed {
    topic: TopicId,
    /// One more than the id of its table, if it has one.
    table: u32,
}

#[repr(align(64))]
struct OpenTable {
    group: TopicGroupId,
    rows: CellTable,
}

struct LookUp {
    code: u64,
    row: u32,
    group: TopicGroupId,
    sides: Sides,
}

impl Default for Listed {
    fn default() -> Self {
        Listed::new(TopicId(0), None)
    }
}

impl Listed {
    fn new(topic: TopicId, table: Option<CellTableId>) -> Listed {
        let table = table.map_or(0, |it| it.0 + 1);
        Listed { topic, table }
    }
}

impl Group {
    #[inline]
    fn format(&self) -> RowFormat<'_> {
        RowFormat::new(&self.table, &self.encoder)
    }
}

/// Makes room for the item at `position`.
fn place_in<T: Default>(items: &mut Vec<T>, position: usize) -> &mut T {
    if items.len() <= position {
        items.resize_with(position + 1, T::default);
    }
    &mut items[position]
}

#[inline]
fn group_in(groups: &[Option<Group>], id: TopicGroupId) -> &Group {
    groups[id.0 as usize].as_ref().expect("it was added")
}

impl DeltaRouter {
    /// Must be given all that `Views` has written, in that order. It may be given the same `deltas` again once
    /// they have grown.
    pub fn finish(&mut self, deltas: &mut Deltas) {
        let mut instructions = std::mem::take(&mut deltas.instructions);
        instructions.prefetch();
        let (mut list, mut routed) = (std::mem::take(&mut instructions.list), 0);
        for instruction in list.drain(..) {
            match instruction {
                Instruction::Restart => *self = DeltaRouter::default(),
                Instruction::AddGroup(id, group) => self.add_group(id, *group),
                Instruction::RemoveGroup(id) => self.remove_group(id),
                Instruction::List(topic) => self.list(topic, Some(Listed::new(topic.id, None))),
                Instruction::Unlist(topic) => self.list(topic, None),
                Instruction::OpenTable(topic, id, inserts) => {
                    let format = group_in(&self.groups, topic.group).format();
                    let (group, rows) = (topic.group, CellTable::new(&format, inserts.into()));
                    *place_in(&mut self.tables, id.0 as usize) = Some(OpenTable { group, rows });
                    self.list(topic, Some(Listed::new(topic.id, Some(id))));
                }
                Instruction::CloseTable(topic, id) => {
                    self.tables[id.0 as usize] = None;
                    self.list(topic, Some(Listed::new(topic.id, None)));
                }
                Instruction::Put(id, row) => self.keep(id, &instructions.rows[row.range()], true),
                Instruction::Take(id, row) => self.keep(id, &instructions.rows[row.range()], false),
                Instruction::Route { until } => {
                    let commits = std::mem::replace(&mut routed, until as usize)..until as usize;
                    self.route(&instructions, commits, deltas);
                }
                Instruction::WriteLast {
                    connection,
                    ops,
                    copies,
                } => deltas.write_last(connection, |out| {
                    let copies = &instructions.copies[copies.range()];
                    self.copy(copies, ops.range(), out, |out, part| {
                        out.extend_from_within(part)
                    })
                }),
                Instruction::BeginWith(steps) => deltas.begin_with(steps),
                Instruction::CopyToStep { step, copies } => {
                    let DeltaStep::Own { ops, .. } = &mut deltas.steps[step as usize] else {
                        unreachable!("cells go to one connection");
                    };
                    let (others, copies) = (ops.range(), &instructions.copies[copies.range()]);
                    *ops = Span::extending(&mut deltas.ops, |out| {
                        self.copy(copies, others, out, |out, part| {
                            out.extend_from_within(part)
                        })
                    });
                }
                Instruction::CopyToRequest { request, copies } => {
                    let out = &mut deltas.request_ops[request as usize];
                    let (others, copies) =
                        (std::mem::take(out), &instructions.copies[copies.range()]);
                    self.copy(copies, 0..others.len(), out, |out, part| {
                        append(out, &others[part])
                    });
                }
            }
        }
        instructions.list = list;
        instructions.clear();
        deltas.instructions = instructions;
    }

    /// All so far, counted as [`Views::commit_work`](crate::Views::commit_work) is.
    pub fn work(&self) -> usize {
        self.work
    }

    fn add_group(&mut self, id: TopicGroupId, group: KeyedGroup) {
        place_in(&mut self.groups_of_tables, group.table.id().0.into()).push(id);
        *place_in(&mut self.groups, id.0 as usize) = Some(Group {
            encoder: Encoder::to(&group.table, group.output),
            table: group.table,
            columns: group.columns,
            topics: FlatMap::default(),
        });
    }

    fn remove_group(&mut self, id: TopicGroupId) {
        let group = self.groups[id.0 as usize].take().expect("it was added");
        self.groups_of_tables[usize::from(group.table.id().0)].retain(|&other| other != id);
    }

    fn list(&mut self, topic: KeyedTopic, listed: Option<Listed>) {
        let group = self.groups[topic.group.0 as usize].as_mut();
        let topics = &mut group.expect("it was added").topics;
        match (topic.code, listed) {
            (Some(code), Some(listed)) => topics.insert(code, listed),
            (Some(code), None) => topics.remove(code),
            (None, _) => {}
        }
    }

    #[inline]
    fn keep(&mut self, id: CellTableId, row: &[u8], is_present: bool) {
        let table = self.tables[id.0 as usize].as_mut().expect("it is open");
        let group = group_in(&self.groups, table.group);
        let (format, row) = (group.format(), group.encoder.narrow(&group.table, row));
        match is_present {
            true => table.rows.put(&format, &row, &mut self.key),
            false => table.rows.take(&format, &row, &mut self.key),
        }
    }

    /// Takes consecutive keyed commits.
    fn route(&mut self, instructions: &Instructions, commits: Range<usize>, deltas: &mut Deltas) {
        let before = commits.start.checked_sub(1);
        let ends = &instructions.commit_ends[commits];
        let first = before.map_or(0, |it| instructions.commit_ends[it]);
        let last = *ends.last().expect("there is a commit");
        for start in (first..last).step_by(CHANGES_AT_ONCE) {
            self.find_hits(
                instructions,
                start..last.min(start + CHANGES_AT_ONCE as u32),
            );
            self.keep_tables(instructions);
        }
        self.work += self.hits.len() * (work::SEARCH + work::HIT);
        let (groups, mut rest) = (&self.groups, &mut self.hits[..]);
        let group_of = |hit: &Hit| group_in(groups, hit.group);
        let row_of = |hit: &Hit| (&*group_of(hit).table, instructions.change(hit.row));
        for &end in ends {
            let count = rest.iter().take_while(|hit| hit.row < end).count();
            let hits = rest.split_off_mut(..count).expect("it has so many");
            let (steps, ()) = deltas.record(|deltas| {
                sort_rows(row_of, hits);
                for hits in hits.chunk_by_mut(|left, right| left.row == right.row) {
                    write_shared(row_of(&hits[0]), hits, |it| &group_of(it).encoder, deltas);
                }
            });
            deltas.keyed_steps.push(steps);
        }
        self.hits.clear();
    }

    /// All look-ups are asked for before any is made, so that their waits for memory overlap.
    #[inline]
    fn find_hits(&mut self, instructions: &Instructions, rows: Range<u32>) {
        for row in rows {
            let change = instructions.change(row);
            for &id in &self.groups_of_tables[usize::from(change.table.0)] {
                let group = group_in(&self.groups, id);
                for_each_short_code((&group.table, group.columns), &change, |code, sides| {
                    group.topics.prefetch(code);
                    self.look_ups.push(LookUp {
                        code,
                        row,
                        group: id,
                        sides,
                    });
                });
            }
        }
        for it in self.look_ups.drain(..) {
            let Some(listed) = group_in(&self.groups, it.group).topics.get(it.code) else {
                continue;
            };
            let hit = Hit {
                row: it.row,
                topic: listed.topic,
                group: it.group,
                sides: it.sides,
            };
            self.hits.push(hit);
            if let Some(table) = listed.table.checked_sub(1) {
                CacheLine::of(&self.tables[table as usize]).prefetch();
                self.table_hits.push((CellTableId(table), hit));
            }
        }
    }

    #[inline]
    fn keep_tables(&mut self, instructions: &Instructions) {
        let mut hits = std::mem::take(&mut self.table_hits);
        (hits.iter()).for_each(|&(id, _)| self.table(id).rows.prefetch());
        for (id, hit) in hits.drain(..) {
            let change = instructions.change(hit.row);
            let row = if hit.sides.after() {
                change.new
            } else {
                change.old
            };
            self.keep(id, row.expect("it has that side"), hit.sides.after());
        }
        self.table_hits = hits;
    }

    #[inline]
    fn table(&self, id: CellTableId) -> &OpenTable {
        self.tables[id.0 as usize].as_ref().expect("it is open")
    }

    /// Appends the cells to `out`, and has `write_others` append the parts of `others` between them.
    #[inline]
    fn copy(
        &self,
        copies: &[CellCopy],
        others: Range<usize>,
        out: &mut Vec<u8>,
        write_others: impl Fn(&mut Vec<u8>, Range<usize>),
    ) {
        (copies.iter()).for_each(|it| CacheLine::of(&self.tables[it.table.0 as usize]).prefetch());
        (copies.iter()).for_each(|it| self.table(it.table).rows.prefetch());
        let mut written = others.start;
        for copy in copies {
            let (table, until) = (self.table(copy.table), others.start + copy.after as usize);
            write_others(out, std::mem::replace(&mut written, until)..until);
            let format = group_in(&self.groups, table.group).format();
            table.rows.write(&format, copy.is_added, out);
        }
        write_others(out, written..others.end);
    }
}
