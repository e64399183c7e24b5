//! A table's rows as the world encodes them, for a row type that may not give those bytes back.
//! A splice edits the world's, and a snapshot is compared with them.
//!
//! Nothing here is undone when a step fails. That step is sent again, or a snapshot is.

use super::store::Operation;
use crate::Reason;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{Reader, RowLayout};

pub(super) struct Encodings {
    layout: RowLayout,
    pub by_key: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The hashes of the keys whose change was undone, so that what is here may be newer than the row.
    pub undone: BTreeSet<u64>,
    /// Where a patched row is put together.
    spare: Vec<u8>,
}

impl Encodings {
    pub fn new(shape: &TableShape) -> Self {
        Encodings {
            layout: shape.layout(),
            by_key: BTreeMap::new(),
            undone: BTreeSet::new(),
            spare: Vec::new(),
        }
    }

    /// Copies the next rows of `other`, and returns whether that was all.
    pub fn copy_from(&mut self, other: &Encodings, rows: usize) -> bool {
        let start = (self.by_key.last_key_value()).map_or(Unbounded, |it| Excluded(it.0.clone()));
        let next = other.by_key.range((start, Unbounded)).take(rows);
        (self.by_key).extend(next.map(|(key, row)| (key.clone(), row.clone())));
        self.undone.clone_from(&other.undone);
        self.by_key.len() == other.by_key.len()
    }

    pub fn splice_to_patch(&self, key: &[u8], splice: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        let row = self.by_key.get(key).ok_or_else(not_cached)?;
        let old_value = |column| Some(self.layout.column(row, column).to_vec());
        Ok(splice::to_patch(
            splice,
            self.layout.column_count(),
            old_value,
        )?)
    }

    /// The key of the row that an operation is for.
    pub fn key_in(&self, operation: Operation, mut body: Reader<'_>) -> Result<Vec<u8>, Reason> {
        let mut key = Vec::new();
        match operation {
            Operation::Insert => {
                (self.layout).write_key(self.layout.read_row(&mut body)?, &mut key)
            }
            _ => key.extend(self.layout.read_key(&mut body)?),
        }
        Ok(key)
    }

    pub fn apply(&mut self, operation: Operation, body: &mut Reader<'_>) -> Result<(), Reason> {
        match operation {
            Operation::Event => {}
            Operation::Delete => _ = self.by_key.remove(self.layout.read_key(body)?),
            Operation::Insert => {
                let key = self.key_in(operation, body.clone())?;
                self.by_key
                    .insert(key, self.layout.read_row(body)?.to_vec());
            }
            Operation::Update => self.patch(self.layout.read_key(body)?, body)?,
            Operation::Splice => {
                let key = self.layout.read_key(body)?;
                self.patch(key, &mut Reader::new(&self.splice_to_patch(key, body)?))?;
            }
        }
        Ok(())
    }

    fn patch(&mut self, key: &[u8], patch: &mut Reader<'_>) -> Result<(), Reason> {
        let row = self.by_key.get_mut(key).ok_or_else(not_cached)?;
        self.spare.clear();
        self.layout.apply_patch(row, patch, &mut self.spare)?;
        row.clone_from(&self.spare);
        Ok(())
    }
}

fn not_cached() -> Reason {
    Reason::Protocol("an update of a row that is not cached".into())
}
