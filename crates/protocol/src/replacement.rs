//! New contents for whole tables, such as a game's design data.

use worldkeep_schema::limits::DECLARED_WRITES_MIB_MAX;
use worldkeep_schema::{Codec, Field, Row};

/// One transaction, which changes only the rows that differ. It commits with `by` and a report as its
/// value, or is rejected with an [`EditError`](crate::EditError).
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Replacement {
    pub tables: Vec<TableRows>,
    /// The administrator's name.
    pub by: String,
    /// Undoes it all; the outcome is then `Refusal::DryRun`, with the report.
    pub dry_run: bool,
}

/// All that one table is to hold.
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct TableRows {
    pub table: String,
    /// As the rows are encoded.
    pub columns: Vec<Field>,
    /// Back to back.
    pub rows: Vec<u8>,
}

impl Replacement {
    /// The report must fit in an outcome.
    pub const TABLES_MAX: usize = 128;
    /// In all the tables, before and after. Every call waits while they are compared.
    pub const ROWS_MAX: usize = 250_000;
    /// Of its encoding, and of what it changes.
    pub const BYTES_MAX: usize = (DECLARED_WRITES_MIB_MAX as usize) << 20;
}

impl TableRows {
    pub fn of<R: Row>(rows: impl IntoIterator<Item = R>) -> Self {
        TableRows {
            table: R::TABLE.into(),
            columns: R::columns(),
            rows: rows.into_iter().flat_map(|row| row.to_bytes()).collect(),
        }
    }
}
