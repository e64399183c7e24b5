//! Measures the part of a client's operations in which no hidden row has a say.

use crate::Deltas;
use crate::catch_up::CacheRows;
use crate::subscriber_set::Subscriber;
use smallvec::SmallVec;
use std::cell::OnceCell;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{DecodeError, Reader, RowLayout, TableId};

pub(super) struct PublicBytes<'s> {
    /// Sorted by their ids.
    shapes: &'s [TableShape],
    layouts: Vec<OnceCell<RowLayout>>,
    /// The shapes of the queries that read a table with a rule.
    ruled: SmallVec<[TableId; 8]>,
}

impl<'s> PublicBytes<'s> {
    /// `None` for an administrator, whom no rule keeps from any row.
    pub fn new(subscriber: &Subscriber, shapes: &'s [TableShape]) -> Option<Self> {
        let ruled = (subscriber.subscriptions.iter()).filter(|it| it.prepared.plan.has_rules());
        let mut ruled = SmallVec::from_iter(ruled.map(|it| it.shape_id()));
        ruled.sort_unstable();
        subscriber.player().map(|_| PublicBytes {
            shapes,
            layouts: vec![OnceCell::new(); shapes.len()],
            ruled,
        })
    }

    /// `deltas` are those in which it was begun.
    pub fn of_snapshot(&self, rows: &CacheRows, deltas: &Deltas) -> usize {
        let (written, copied) = rows.ops.parts(deltas);
        let copied = copied.iter().filter(|(shape, _)| self.is_public(*shape));
        (written.into_iter().map(|it| self.of(it)))
            .chain(copied.map(|(_, bytes)| *bytes))
            .sum()
    }

    /// Events are left out, since a snapshot brings them as a replay does.
    pub fn of(&self, ops: &[u8]) -> usize {
        let (mut reader, mut bytes) = (Reader::new(ops), 0);
        while !reader.is_empty() {
            let before = reader.rest().len();
            let (shape, is_event) = self.skip(&mut reader).expect("the views' own encoding");
            if !is_event && self.is_public(shape) {
                bytes += before - reader.rest().len();
            }
        }
        bytes
    }

    fn is_public(&self, shape: TableId) -> bool {
        self.ruled.binary_search(&shape).is_err()
    }

    /// Returns the operation's shape, and whether it is an event.
    fn skip(&self, reader: &mut Reader) -> Result<(TableId, bool), DecodeError> {
        let shape = ops::read_table(&mut reader.clone()).ok_or(DecodeError::BadInteger)?;
        let position = self.shapes.partition_point(|it| it.table < shape);
        let layout = self.layouts[position].get_or_init(|| self.shapes[position].layout());
        let item = ops::read_item(reader)?;
        match item {
            Item::Insert(_) | Item::Event(_) => layout.read_row(reader)?,
            _ => layout.read_key(reader)?,
        };
        match item {
            Item::Update(_) => _ = layout.skip_patch(reader)?,
            Item::Splice(_) => _ = splice::to_patch(reader, layout.column_count(), |_| None)?,
            _ => {}
        }
        Ok((shape, matches!(item, Item::Event(_))))
    }
}
