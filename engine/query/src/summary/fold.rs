//! The groups of a summary, as its rows go by, and the memory that they take.

use super::set_aside::{SetAside, read_row};
use super::{Cell, Output, ROW_MARK, Summary};
use crate::Scalar;
use crate::error::{Result, too_large};
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use worldkeep_budget::{Reservation, Share};
use worldkeep_protocol::{Rows, TableShape};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, Reader, RowLayout};

const GROUPS_MAX: usize = 100_000;
/// Of all groups together, so that many columns cannot multiply the memory or the time.
const CELLS_MAX: usize = 1_000_000;
/// Of the values in those cells. No answer to a plain query makes as many.
const KEPT_BYTES_MAX: usize = 4 * SNAPSHOT_BYTES_MAX;
/// With a `LIMIT`, the groups at hand keep to this part of the memory that was free at the start.
const GROUPS_PART: usize = 8;
/// But only if they are so many times as many as it asks for. Otherwise setting rows aside saves little.
const GROUPS_PER_RESULT_MIN: usize = 4;
/// A group's place in a half-empty node of the tree, in the list of the best, and in the buffer for sorting that.
const GROUP_OVERHEAD_BYTES: usize = 4 * size_of::<Group>();
/// Memory is reserved in such steps.
const STEP_BYTES: usize = 16 << 10;

/// A summary of the rows so far.
pub(crate) struct Fold {
    summary: Summary,
    layout: Arc<RowLayout>,
    /// The columns that are grouped by, and the one that each output reads.
    grouped: Vec<usize>,
    inputs: Vec<Option<usize>>,
    /// Outputs, and whether each descends.
    order: Vec<(usize, bool)>,
    groups: BTreeMap<Vec<Scalar>, Vec<Cell>>,
    groups_max: usize,
    /// How many there have been, if `groups_max` bounds that too.
    group_count: Option<usize>,
    kept_bytes: usize,
    memory: Memory,
    /// Past this, `groups` takes no new ones if their rows can be set aside.
    group_bytes_max: usize,
    set_aside: Option<SetAside>,
    /// The result's.
    shape: TableShape,
}

/// Its values of the columns that are grouped by, and its outputs.
type Group = (Vec<Scalar>, Vec<Cell>);

/// What a fold really takes.
struct Memory {
    room: Reservation,
    /// The groups at hand, the best so far, and the rows that are set aside or written.
    groups: usize,
    best: usize,
    rows: usize,
}

impl Memory {
    fn reserve(&mut self) -> Result<()> {
        let bytes = (self.groups + self.best + self.rows).next_multiple_of(STEP_BYTES);
        match bytes == self.room.bytes() || self.room.try_resize(bytes) {
            true => Ok(()),
            false => Err(too_large(
                "the summary has more groups than this node has free memory for",
            )),
        }
    }
}

/// With its header, or the rounding to its class.
fn allocated(bytes: usize) -> usize {
    match bytes {
        0 => 0,
        _ => (bytes + bytes / 8 + 16).next_multiple_of(16),
    }
}

fn heap_bytes(value: &Scalar) -> usize {
    match value {
        Scalar::Other { bytes, .. } => allocated(bytes.len()),
        _ => 0,
    }
}

fn cell_bytes((value, encoding): &Cell) -> usize {
    heap_bytes(value) + allocated(encoding.len())
}

fn group_bytes(key: &[Scalar], cells: &[Cell]) -> usize {
    let values = key
        .iter()
        .map(heap_bytes)
        .chain(cells.iter().map(cell_bytes));
    let lists = allocated(size_of_val(key)) + allocated(size_of_val(cells));
    GROUP_OVERHEAD_BYTES + lists + values.sum::<usize>()
}

impl Fold {
    pub(super) fn new(
        summary: Summary,
        layout: RowLayout,
        grouped: Vec<usize>,
        inputs: Vec<Option<usize>>,
        order: Vec<(usize, bool)>,
        shape: TableShape,
    ) -> Fold {
        let cells = summary.outputs.iter().map(Output::start);
        let groups_max = GROUPS_MAX.min(CELLS_MAX / (inputs.len() + grouped.len()));
        let columns = grouped.iter().chain(inputs.iter().flatten()).copied();
        Fold {
            layout: Arc::new(layout),
            set_aside: (summary.limit <= groups_max).then(|| SetAside::new(columns)),
            groups: BTreeMap::from_iter(grouped.is_empty().then(|| (Vec::new(), cells.collect()))),
            groups_max,
            group_count: Some(0),
            kept_bytes: 0,
            memory: Memory {
                room: Share::default().reserve(0),
                groups: 0,
                best: 0,
                rows: 0,
            },
            group_bytes_max: usize::MAX,
            summary,
            grouped,
            inputs,
            order,
            shape,
        }
    }

    pub(crate) fn reserve_from(&mut self, share: &Share) {
        self.memory.room = share.reserve(0);
        self.group_bytes_max = share.free_bytes() / GROUPS_PART;
    }

    /// It holds only for a summary whose `LIMIT` is within the usual number of groups.
    pub(crate) fn allow_any_number_of_groups(&mut self) {
        self.group_count.take_if(|_| self.set_aside.is_some());
    }

    pub(crate) fn add(&mut self, row: &[u8]) -> Result<()> {
        let layout = Arc::clone(&self.layout);
        self.add_values(|column| layout.column(row, column))
    }

    fn add_values<'r>(&mut self, bytes_of: impl Fn(usize) -> &'r [u8]) -> Result<()> {
        let (layout, outputs) = (&self.layout, &self.summary.outputs);
        let value = |column: usize| (layout.column_type(column), bytes_of(column));
        let values = self.grouped.iter().map(|&column| value(column));
        let key = Vec::from_iter(values.clone().map(|(ty, bytes)| Scalar::read(ty, bytes)));
        let (count, memory) = (self.groups.len(), &mut self.memory);
        let is_full = self.group_count.is_none()
            && (count >= self.groups_max || self.kept_bytes > KEPT_BYTES_MAX / 2)
            || memory.groups > self.group_bytes_max
                && count / GROUPS_PER_RESULT_MIN >= self.summary.limit;
        let cells = match (self.groups.entry(key), &mut self.set_aside) {
            (Entry::Occupied(cells), _) => cells.into_mut(),
            (Entry::Vacant(place), Some(aside)) if is_full || aside.has_begun() => {
                memory.rows += aside.add(place.key(), &bytes_of);
                return memory.reserve();
            }
            (Entry::Vacant(place), _) => {
                self.kept_bytes += values.map(|(_, bytes)| bytes.len()).sum::<usize>();
                let cells = Vec::from_iter(outputs.iter().map(Output::start));
                memory.groups += group_bytes(place.key(), &cells);
                self.group_count = self.group_count.map(|it| it + 1);
                place.insert(cells)
            }
        };
        for ((output, cell), &input) in outputs.iter().zip(cells).zip(&self.inputs) {
            self.kept_bytes -= cell.1.len();
            memory.groups -= cell_bytes(cell);
            output.add(cell, input.map_or(ROW_MARK, value))?;
            self.kept_bytes += cell.1.len();
            memory.groups += cell_bytes(cell);
        }
        if self.group_count.is_some_and(|it| it > self.groups_max) {
            return Err(too_large(format!(
                "the summary has over {} groups",
                self.groups_max
            )));
        }
        if self.kept_bytes > KEPT_BYTES_MAX {
            return Err(too_large(format!(
                "the summary's groups have over {KEPT_BYTES_MAX} bytes"
            )));
        }
        memory.reserve()
    }

    /// Moves its groups into `best`, and then those of the rows that it has set aside.
    fn choose(&mut self, best: &mut Vec<Group>) -> Result<()> {
        best.extend(std::mem::take(&mut self.groups));
        best.sort_by(|(left_key, left), (right_key, right)| {
            let orderings = self.order.iter().map(|&(output, descends)| match descends {
                true => right[output].0.cmp(&left[output].0),
                false => left[output].0.cmp(&right[output].0),
            });
            (orderings.fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then))
                .then_with(|| left_key.cmp(right_key))
        });
        best.truncate(self.summary.limit);
        self.memory.groups = 0;
        self.memory.best = best.iter().map(|it| group_bytes(&it.0, &it.1)).sum();
        let (layout, parts) = (Arc::clone(&self.layout), self.set_aside.take());
        for (part, aside) in parts.into_iter().flat_map(SetAside::into_parts) {
            // The best groups so far count toward the limit too.
            self.kept_bytes = best
                .iter()
                .flat_map(|(_, cells)| cells)
                .map(|it| it.1.len())
                .sum();
            if self.kept_bytes > KEPT_BYTES_MAX / 2 {
                return Err(too_large(format!(
                    "the summary's result has over {} bytes",
                    KEPT_BYTES_MAX / 2
                )));
            }
            let (columns, mut rows) = (aside.columns.clone(), Reader::new(&part));
            let mut values = vec![&[][..]; layout.column_count()];
            self.set_aside = Some(aside);
            while !rows.is_empty() {
                read_row(&mut rows, (&layout, &columns), &mut values);
                self.add_values(|column| values[column])?;
            }
            self.memory.rows -= part.capacity();
            drop(part);
            self.choose(best)?;
        }
        Ok(())
    }

    pub(crate) fn finish(mut self, offset: Offset) -> Result<Rows> {
        let mut groups = Vec::new();
        self.choose(&mut groups)?;
        let summary = self.summary;
        // No number is written in more than 10 bytes, and an option adds one.
        let lengths = groups
            .iter()
            .flat_map(|it| &it.1)
            .map(|it| it.1.len().max(10) + 1);
        self.memory.rows = lengths.sum();
        self.memory.reserve()?;
        let mut bytes = Vec::with_capacity(self.memory.rows);
        for (_, cells) in &groups {
            for ((output, cell), column) in
                summary.outputs.iter().zip(cells).zip(&self.shape.columns)
            {
                output.write(cell, &column.ty, &mut bytes)?;
            }
        }
        Ok(Rows {
            offset,
            shape: self.shape,
            count: groups.len() as u64,
            rows: bytes,
        })
    }
}
