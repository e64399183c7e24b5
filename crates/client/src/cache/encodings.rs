//! A table's rows as the world encodes them, for a row type whose own codec may write other bytes.
//! A splice edits the world's, and a snapshot is compared with them.
//!
//! Nothing here is undone when a step fails. That step is sent again, or a snapshot is.

use super::store::Operation;
use crate::Reason;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_protocol::{TableShape, splice};
use worldkeep_schema::{Reader, RowLayout};

pub(super) struct Encodings {
    layout: RowLayout,
    by_key: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The hashes of the keys whose change was undone, so that what is here may be newer than the row.
    pub undone: BTreeSet<u64>,
}

impl Encodings {
    pub fn new(shape: &TableShape) -> Self {
        Encodings {
            layout: shape.layout(),
            by_key: BTreeMap::new(),
            undone: BTreeSet::new(),
        }
    }

    /// Each key with its row.
    pub fn iter(&self) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.by_key.iter()
    }

    pub fn splice_to_patch(&self, key: &[u8], splice: &mut Reader<'_>) -> Result<Vec<u8>, Reason> {
        let row = self.row(key)?;
        let old_value = |column| Some(self.layout.column(row, column).to_vec());
        Ok(splice::to_patch(
            splice,
            self.layout.column_count(),
            old_value,
        )?)
    }

    pub fn apply(&mut self, operation: Operation, body: &mut Reader<'_>) -> Result<(), Reason> {
        let mut row = Vec::new();
        match operation {
            Operation::Event => return Ok(()),
            Operation::Delete => {
                self.by_key.remove(self.layout.read_key(body)?);
                return Ok(());
            }
            Operation::Insert => row.extend(self.layout.read_row(body)?),
            Operation::Update => {
                let old = self.row(self.layout.read_key(body)?)?;
                self.layout.apply_patch(old, body, &mut row)?;
            }
            Operation::Splice => {
                let key = self.layout.read_key(body)?;
                let patch = self.splice_to_patch(key, body)?;
                (self.layout).apply_patch(self.row(key)?, &mut Reader::new(&patch), &mut row)?;
            }
        }
        let mut key = Vec::new();
        self.layout.write_key(&row, &mut key);
        self.by_key.insert(key, row);
        Ok(())
    }

    fn row(&self, key: &[u8]) -> Result<&[u8], Reason> {
        let missing = || Reason::Protocol("an update of a row that is not cached".into());
        Ok(self.by_key.get(key).ok_or_else(missing)?)
    }
}
