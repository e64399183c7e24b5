//! The rows of groups for which a summary with a `LIMIT` has no place yet.
//!
//! Only the columns that it reads are kept, which is far less than a group takes. All rows of a group
//! go into one part, so each part can be summed up by itself, and only the best groups of each stay.

use crate::Scalar;
use std::hash::{DefaultHasher, Hash, Hasher};
use worldkeep_schema::{Reader, RowLayout};

const PARTS: usize = 1024;

pub(super) struct SetAside {
    /// The ones that are kept, in rising order.
    pub columns: Vec<usize>,
    /// Each row is its values of those, end to end. It is empty until the first row comes.
    parts: Vec<Vec<u8>>,
    /// A part that has too many groups itself is dealt anew, by another hash.
    round: u64,
}

impl SetAside {
    pub fn new(columns: impl Iterator<Item = usize>) -> Self {
        let mut columns = Vec::from_iter(columns);
        columns.sort_unstable();
        columns.dedup();
        SetAside {
            columns,
            parts: Vec::new(),
            round: 0,
        }
    }

    pub fn has_begun(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Returns how much more memory it takes now.
    pub fn add<'r>(&mut self, group: &[Scalar], value: impl Fn(usize) -> &'r [u8]) -> usize {
        self.parts.resize_with(PARTS, Vec::new);
        let mut hasher = DefaultHasher::new();
        (self.round, group).hash(&mut hasher);
        let part = &mut self.parts[hasher.finish() as usize % PARTS];
        let before = part.capacity();
        for bytes in self.columns.iter().map(|&column| value(column)) {
            if part.capacity() - part.len() < bytes.len() {
                part.reserve_exact(bytes.len().max(part.len() / 4));
            }
            part.extend_from_slice(bytes);
        }
        part.capacity() - before
    }

    /// Takes each part, with a place for what is set aside of it in turn.
    pub fn into_parts(self) -> impl Iterator<Item = (Vec<u8>, SetAside)> {
        let (columns, round) = (self.columns, self.round + 1);
        let parts = self.parts.into_iter().filter(|part| !part.is_empty());
        parts.map(move |part| {
            let (columns, parts) = (columns.clone(), Vec::new());
            (
                part,
                SetAside {
                    columns,
                    parts,
                    round,
                },
            )
        })
    }
}

/// Puts the next row of a part into `values`, by the columns' positions.
pub(super) fn read_row<'r>(
    part: &mut Reader<'r>,
    (layout, columns): (&RowLayout, &[usize]),
    values: &mut [&'r [u8]],
) {
    for &column in columns {
        let value = part.span(|reader| layout.column_type(column).skip(reader));
        values[column] = value.expect("it was a row's");
    }
}
