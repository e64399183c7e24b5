//! An administrator's change to the rows of one table, which runs no logic.

use crate::TableShape;
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;
use worldkeep_schema::{Codec, Reader, Type, Value};

/// One transaction. It commits with `by` as its value, or is rejected with an [`EditError`].
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Edit {
    /// The whole table, as the rows are encoded for it.
    pub shape: TableShape,
    pub rows: Vec<RowEdit>,
    /// The columns that an update or a deletion rests on. They must be as in its old row, and an
    /// update writes no others.
    pub compared: Vec<u16>,
    /// The table's counter gives only values above this from now on.
    pub highest_id: u64,
    /// The administrator's name.
    pub by: String,
    /// Undoes it all; the outcome is then `Refusal::DryRun`.
    pub dry_run: bool,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub enum RowEdit {
    Insert(Vec<u8>),
    /// An insertion, unless the very same row is there.
    Ensure(Vec<u8>),
    Upsert(Vec<u8>),
    Update {
        old: Vec<u8>,
        new: Vec<u8>,
    },
    Delete(Vec<u8>),
}

#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
pub enum EditError {
    #[error("a publish has changed the table's columns")]
    OtherShape,
    #[error("a row has changed since it was read")]
    Outdated,
    #[error("{problem}")]
    Row { position: u32, problem: String },
}

impl RowEdit {
    /// The row before and after, as far as they are known.
    pub fn sides(&self) -> [Option<&[u8]>; 2] {
        match self {
            RowEdit::Insert(row) | RowEdit::Ensure(row) | RowEdit::Upsert(row) => [None, Some(row)],
            RowEdit::Update { old, new } => [Some(old), Some(new)],
            RowEdit::Delete(row) => [Some(row), None],
        }
    }
}

impl Edit {
    pub const ROWS_MAX: usize = 10_000;
    pub const NAME_BYTES_MAX: usize = 256;
    /// Of its encoding, where an update has its row twice.
    pub const BYTES_MAX: usize = 3 * TRANSACTION_BYTES_MAX;

    /// An edit with no rows.
    pub fn of(shape: TableShape) -> Edit {
        Edit {
            shape,
            rows: Vec::new(),
            compared: Vec::new(),
            highest_id: 0,
            by: String::new(),
            dry_run: false,
        }
    }

    /// Keeps the game from giving a new row's id out again, if its key is one unsigned integer.
    pub fn reserve_id(&mut self, key: &[u8]) {
        let [column] = self.shape.key[..] else { return };
        let mut ty = &self.shape.columns[usize::from(column)].ty;
        // A wrapper, such as `ItemId(u64)`, is encoded as what it wraps.
        while let Type::Struct(wrapper) = ty
            && let [only] = &wrapper.fields[..]
        {
            ty = &only.ty;
        }
        if let Ok(Value::Unsigned(id)) = Value::read(ty, &mut Reader::new(key)) {
            self.highest_id = self.highest_id.max(id);
        }
    }
}
