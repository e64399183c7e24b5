//! Rows that a conversion has made ahead of the publish, for tables whose keys it changes. Those can
//! have no draft, and calls would otherwise wait for the module's code.

use std::collections::BTreeMap;
use worldkeep_schema::TableId;
use worldkeep_state::Footprint;

#[derive(Debug, Default)]
pub(super) struct ConvertedRows {
    /// By their old keys.
    rows: BTreeMap<(TableId, Box<[u8]>), Vec<u8>>,
    /// What writing them takes, which is more than keeping them until then.
    needed: Footprint,
}

impl ConvertedRows {
    /// Returns the memory that writing all of them takes.
    pub fn keep(&mut self, table: TableId, old_key: &[u8], row: &[u8]) -> Footprint {
        let earlier = self.rows.insert((table, old_key.into()), row.into());
        if let Some(row) = earlier {
            self.needed = self.needed - Footprint::to_write(1, row.len());
        }
        self.needed += Footprint::to_write(1, row.len());
        self.needed
    }

    pub fn take(&mut self, table: TableId, old_key: &[u8]) -> Option<Vec<u8>> {
        let row = self.rows.remove(&(table, old_key.into()))?;
        self.needed = self.needed - Footprint::to_write(1, row.len());
        Some(row)
    }

    /// For rows that calls have written since.
    pub fn forget(&mut self, table: TableId, old_keys: &[Vec<u8>]) {
        old_keys.iter().for_each(|key| _ = self.take(table, key));
    }
}
