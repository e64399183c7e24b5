//! The order of operations, which must follow from what their receiver may see.
//!
//! The order in which rows are found does not: it shows whose join has reached one, and which branch of
//! a rule has it.

use super::routing::Hit;
use crate::topics::TopicGroup;
use smallvec::SmallVec;
use std::ops::Range;
use worldkeep_query::{Catalog, Key};
use worldkeep_schema::{Reader, TableId};
use worldkeep_search::primary_key;
use worldkeep_state::Change;

/// Of a row among those of a commit. Equals stay in the commit's order.
#[derive(Eq, Ord, PartialEq, PartialOrd)]
enum Place {
    PublicWrite,
    /// Whether a row was written as it came into view or left it may be a secret too.
    Keyed(TableId, usize, Key),
    Event,
}

impl Place {
    #[inline]
    fn of(catalog: &Catalog, change: Change) -> Place {
        let table = catalog.table(change.table);
        if table.holds_events() {
            return Place::Event;
        }
        if table.is_public() && !change.columns.is_empty() {
            return Place::PublicWrite;
        }
        let mut key = primary_key(table, change.new.or(change.old).expect("it has a side"));
        // So that whole numbers ascend.
        key.reverse();
        Place::Keyed(change.table, key.len(), key)
    }
}

/// Takes hits that are sorted by row. Those of one row stay together, in their order.
#[inline]
pub(super) fn sort_rows<'a>(
    catalog: &Catalog,
    row_at: impl Fn(usize) -> Change<'a>,
    hits: &mut [Hit],
) {
    let rows = hits.chunk_by(|left, right| left.row == right.row);
    let place = |hits: &[Hit]| Place::of(catalog, row_at(hits[0].row as usize));
    if hits.first().map(|it| it.row) == hits.last().map(|it| it.row)
        || rows.clone().map(place).is_sorted()
    {
        return;
    }
    let mut rows = SmallVec::<[_; 8]>::from_iter(rows.map(|hits| (place(hits), hits)));
    rows.sort_by(|left, right| left.0.cmp(&right.0));
    let sorted = SmallVec::<[Hit; 16]>::from_iter(rows.into_iter().flat_map(|it| it.1).copied());
    hits.copy_from_slice(&sorted);
}

/// An operation's shape and key, unless it is an event, and where its bytes are.
type Noted = (Option<(TableId, Key)>, Range<usize>);

/// The operations of one connection, which are appended to a buffer.
pub(super) struct OwnOps<'o> {
    pub bytes: &'o mut Vec<u8>,
    start: usize,
    /// `None` if they are written in their final order.
    noted: Option<Vec<Noted>>,
}

impl<'o> OwnOps<'o> {
    #[inline]
    pub fn new(bytes: &'o mut Vec<u8>, must_sort: bool) -> Self {
        let (start, noted) = (bytes.len(), must_sort.then(Vec::new));
        OwnOps {
            bytes,
            start,
            noted,
        }
    }

    /// Must follow whatever is written for a group's topics: inserts and deletes, or one other operation.
    #[inline]
    pub fn note(&mut self, group: &TopicGroup) {
        let Some(noted) = &mut self.noted else { return };
        let mut from = noted.last().map_or(self.start, |it| it.1.end);
        let (mut reader, encoder) = (Reader::new(&self.bytes[from..]), group.encoder());
        while !reader.is_empty() {
            let key = encoder.read_key_of_op(group.table(), &mut reader);
            let end = self.bytes.len() - reader.rest().len();
            noted.push((key.map(|it| (encoder.output().shape, it)), from..end));
            from = end;
        }
    }

    /// Sorts them as a read in slices does, so that they do not show how much work they took either.
    #[inline]
    pub fn finish(self) {
        let Some(mut noted) = self.noted.filter(|it| !it.is_sorted_by_key(|it| &it.0)) else {
            return;
        };
        noted.sort_by(|left, right| left.0.cmp(&right.0));
        let written = self.start..self.bytes.len();
        noted
            .into_iter()
            .for_each(|it| self.bytes.extend_from_within(it.1));
        self.bytes.drain(written);
    }
}
