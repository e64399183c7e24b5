//! A live `ORDER BY` with `LIMIT`.
//!
//! A ranking holds no rows, only the place of its last one: it has whatever its feeds have up to
//! there. When a commit changes how many that is, the boundary steps along the index by as many
//! rows, so the cost depends on neither the table's size nor the limit.

use crate::deltas::TopicId;
use crate::read::{Place, Snapshot, Start};
use worldkeep_query::{Order, Selection, Table};
use worldkeep_schema::TableId;

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Contest {
    pub table: TableId,
    /// Sorted and distinct.
    pub feeds: Box<[TopicId]>,
    pub order: Order,
    pub limit: usize,
}

pub(crate) struct Ranking {
    pub contest: Contest,
    pub boundary: Boundary,
}

/// `None` lies past every row.
#[derive(Clone, Debug, Default)]
pub(crate) struct Boundary(Option<Place>);

/// Where a ranking stands after its boundary has moved.
pub(crate) struct Standing<'a> {
    pub boundary: Boundary,
    pub row_count: usize,
    /// The rows that the boundary passed over.
    pub crossed: Vec<&'a [u8]>,
}

impl Boundary {
    pub fn admits(&self, table: &Table, order: &Order, row: &[u8]) -> bool {
        (self.0.as_ref()).is_none_or(|last| order.sort_key(table, row) <= last.sort_key)
    }
}

impl Contest {
    /// Reads the ranking afresh. All its rows count as crossed.
    pub fn open<'a, 's>(
        &self,
        snapshot: Snapshot<'a, '_>,
        feeds: impl Iterator<Item = &'s Selection>,
    ) -> Standing<'a> {
        self.fill(snapshot, feeds, Start::First, 0)
    }

    /// Moves `boundary`, within which `row_count` rows now lie, so that the limit holds again.
    pub fn settle<'a, 's>(
        &self,
        snapshot: Snapshot<'a, '_>,
        feeds: impl Iterator<Item = &'s Selection>,
        (boundary, row_count): (&Boundary, usize),
    ) -> Standing<'a> {
        let last = boundary.0.as_ref().map(|place| &place.row[..]);
        if row_count > self.limit {
            let (start, excess) = (last.map_or(Start::First, Start::At), row_count - self.limit);
            let mut crossed = snapshot.first_rows(feeds, &self.order.reversed(), start, excess + 1);
            return Standing {
                boundary: self.boundary_at(snapshot, crossed.pop()),
                row_count: self.limit,
                crossed,
            };
        }
        match last {
            Some(last) if row_count < self.limit => {
                self.fill(snapshot, feeds, Start::After(last), row_count)
            }
            _ => Standing {
                boundary: boundary.clone(),
                row_count,
                crossed: Vec::new(),
            },
        }
    }

    fn fill<'a, 's>(
        &self,
        snapshot: Snapshot<'a, '_>,
        feeds: impl Iterator<Item = &'s Selection>,
        start: Start,
        row_count: usize,
    ) -> Standing<'a> {
        let crossed = snapshot.first_rows(feeds, &self.order, start, self.limit - row_count);
        let row_count = row_count + crossed.len();
        let last = crossed.last().copied().filter(|_| row_count == self.limit);
        Standing {
            boundary: self.boundary_at(snapshot, last),
            row_count,
            crossed,
        }
    }

    fn boundary_at(&self, snapshot: Snapshot, last: Option<&[u8]>) -> Boundary {
        let table = snapshot.catalog.table(self.table);
        Boundary(last.map(|row| Place::new(table, &self.order, row)))
    }
}
