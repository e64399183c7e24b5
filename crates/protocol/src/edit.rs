//! An administrator's change to the rows of one table, which runs no logic.

use crate::{QueryError, TableShape};
use worldkeep_schema::limits::{TRANSACTION_BYTES_MAX, whole_rows_bytes_max};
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
    /// The table's counter gives only values above this from now on. New rows raise it anyway.
    pub highest_id: u64,
    /// The administrator's name.
    pub by: String,
    /// Undoes it all; the outcome is then `Refusal::DryRun`, with an [`EditEffect`] as text.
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
    #[error("{0}")]
    Statement(QueryError),
    #[error(
        "the edit writes more than the limit of {TRANSACTION_BYTES_MAX} bytes, \
         or changes rows that have over {} bytes in all",
        whole_rows_bytes_max(TRANSACTION_BYTES_MAX)
    )]
    TooLarge,
    #[error("{0}")]
    Replacement(String),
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

    /// The id that the game must not give out again once a new row has this key, if that is one
    /// unsigned integer. Games set the top of a type's range aside for special rows, and a counter
    /// that was raised to there would soon run out.
    pub fn counted_id(&self, key: &[u8]) -> Option<u64> {
        let [column] = self.shape.key[..] else {
            return None;
        };
        let mut ty = &self.shape.columns[usize::from(column)].ty;
        // A wrapper, such as `ItemId(u64)`, is encoded as what it wraps.
        while let (Some(only), None) = (ty.part(0), ty.part(1)) {
            ty = only;
        }
        let greatest = match ty {
            Type::U8 => u8::MAX.into(),
            Type::U16 => u16::MAX.into(),
            Type::U32 => u32::MAX.into(),
            _ => u64::MAX,
        };
        match Value::read(ty, &mut Reader::new(key)) {
            Ok(Value::Unsigned(id)) if id < greatest - greatest / 256 => Some(id),
            _ => None,
        }
    }
}

/// What a dry run has found that an edit would do.
#[derive(Clone, Copy, Debug, Default)]
pub struct EditEffect {
    /// 0 if no row is new.
    pub highest_new_id: u64,
    /// Of a voter's memory. It may be negative.
    pub added_bytes: i64,
    /// How much more of a voter's memory the table could take, before the edit.
    pub room_bytes: i64,
}

impl EditEffect {
    pub fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split(' ');
        Some(EditEffect {
            highest_new_id: numbers.next()?.parse().ok()?,
            added_bytes: numbers.next()?.parse().ok()?,
            room_bytes: numbers.next()?.parse().ok()?,
        })
    }

    /// The effect of both edits, which change no row in common.
    pub fn and(self, later: Self) -> Self {
        EditEffect {
            highest_new_id: self.highest_new_id.max(later.highest_new_id),
            added_bytes: self.added_bytes + later.added_bytes,
            room_bytes: later.room_bytes,
        }
    }
}

impl std::fmt::Display for EditEffect {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let EditEffect {
            highest_new_id,
            added_bytes,
            room_bytes,
        } = self;
        write!(f, "{highest_new_id} {added_bytes} {room_bytes}")
    }
}
