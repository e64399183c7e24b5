//! Blocks of commits with their whole rows, which can be read without a copy of the world.
//!
//! Each block has a Bloom filter of its terms. All bits of a term lie in one line of that filter,
//! and a file stores the same line of all its blocks together, so a term costs one read for each file.

use worldkeep_schema::{
    Codec, DecodeError, Identity, Offset, Reader, RowLayout, TableDef, TableId, Timestamp, Type,
    write_bytes,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::part::Commits;
use super::{Epoch, Mark};
use crate::{Commit, CommitCause, RowChange};

pub(super) const FILTER_LINES: usize = 32;
pub(super) const LINE_BYTES: usize = 64;
const BITS_PER_TERM: u32 = 6;
/// A filter with so many takes about one term in 150 for one of its own.
const TERMS_MAX: usize = 1500;

/// Something that a commit can be found by. Archives store its hash, so that can never change.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Term(u64);

impl Term {
    pub const PUBLISH: Term = Term(0x9e37_79b9_7f4a_7c15);

    pub fn caller(identity: Identity) -> Term {
        Term(xxh3_64_with_seed(&identity.0, 1))
    }

    pub fn call(name: &str) -> Term {
        Term(xxh3_64_with_seed(name.as_bytes(), 2))
    }

    /// A commit that changed a row of this table, or emitted one.
    pub fn table(table: TableId) -> Term {
        Term(xxh3_64_with_seed(&table.0.to_le_bytes(), 3))
    }

    /// A row that had this encoded value before or after, in an [indexed column](Epoch::indexed).
    pub fn value(table: TableId, column: u16, value: &[u8]) -> Term {
        let seed = 4 | u64::from(table.0) << 16 | u64::from(column) << 32;
        Term(xxh3_64_with_seed(value, seed))
    }

    pub(super) fn line(self) -> usize {
        (self.0 >> 59) as usize
    }

    /// Each as a byte of the line, and a mask.
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        let bits =
            (0..BITS_PER_TERM).map(move |it| (self.0 >> (9 * it)) as usize % (8 * LINE_BYTES));
        bits.map(|bit| (bit / 8, 1 << (bit % 8)))
    }

    pub(super) fn may_be_in(self, line: &[u8; LINE_BYTES]) -> bool {
        self.bits().all(|(byte, mask)| line[byte] & mask != 0)
    }
}

pub(super) struct BlockFilter(pub Box<[[u8; LINE_BYTES]; FILTER_LINES]>);

impl Default for BlockFilter {
    fn default() -> Self {
        BlockFilter(Box::new([[0; LINE_BYTES]; FILTER_LINES]))
    }
}

/// What players and items are looked up by: the key, the start of each index, and identities.
pub(super) fn columns_to_index(table: &TableDef) -> Vec<u16> {
    let is_sought = |column: &u16| {
        let ty = &table.columns[usize::from(*column)].ty;
        table.key.contains(column)
            || (table.indexes.iter()).any(|it| it.columns.first() == Some(column))
            || matches!(ty, Type::Option(inner) if **inner == Type::Identity)
            || *ty == Type::Identity
    };
    Vec::from_iter((0..table.columns.len() as u16).filter(is_sought))
}

/// The tables that an epoch's history has, by their ids.
#[derive(Default)]
pub(super) struct Tables(Vec<Option<(RowLayout, Vec<u16>)>>);

impl Tables {
    pub fn of(epoch: &Epoch) -> Tables {
        let mut tables = Vec::new();
        for table in &epoch.schema.tables {
            let id = usize::from(table.id.0);
            tables.resize_with(tables.len().max(id + 1), || None);
            tables[id] = (epoch.indexed_columns(table.id)).map(|it| (table.layout(), it.into()));
        }
        Tables(tables)
    }

    pub fn get(&self, table: TableId) -> Option<&(RowLayout, Vec<u16>)> {
        self.0.get(usize::from(table.0))?.as_ref()
    }

    /// Whether its rows are of the table's type.
    pub fn can_read(&self, change: &RowChange<'_>) -> bool {
        let mut rows = change.old.into_iter().chain(change.new);
        (self.get(change.table)).is_some_and(|(layout, _)| rows.all(|it| layout.check(it).is_ok()))
    }
}

pub(super) struct HistoryBlock {
    pub plain: Vec<u8>,
    pub commits: Commits,
    pub filter: BlockFilter,
    terms: usize,
}

impl HistoryBlock {
    pub fn starting_at(first: Mark) -> Self {
        HistoryBlock {
            plain: Vec::new(),
            commits: Commits { first, last: first },
            filter: BlockFilter::default(),
            terms: 0,
        }
    }

    pub fn is_full(&self, bytes_max: usize) -> bool {
        self.plain.len() >= bytes_max || self.terms >= TERMS_MAX
    }

    pub fn add_term(&mut self, term: Term) {
        let line = &mut self.filter.0[term.line()];
        if !term.may_be_in(line) {
            term.bits().for_each(|(byte, mask)| line[byte] |= mask);
            self.terms += 1;
        }
    }

    /// `changes` are all of `tables`.
    pub fn add(&mut self, commit: &Commit<'_>, changes: &[RowChange<'_>], tables: &Tables) {
        let (out, last) = (&mut self.plain, self.commits.last);
        let (offset, time) = (commit.offset, commit.time);
        (offset.0 - last.offset.0, time.0.wrapping_sub(last.time.0)).encode(out);
        (commit.term, commit.cause, commit.is_admin).encode(out);
        write_optional(out, commit.call.map(str::as_bytes));
        write_optional(out, commit.claimed_by.map(str::as_bytes));
        commit.rewritten.encode(out);
        (commit.caller, changes.len() as u64).encode(out);
        for change in changes {
            change.table.encode(out);
            write_optional(out, change.old);
            write_optional(out, change.new);
        }
        self.commits.last = Mark { offset, time };

        let terms = (commit.caller.map(Term::caller).into_iter())
            .chain(commit.call.map(Term::call))
            .chain((commit.cause == CommitCause::Publish).then_some(Term::PUBLISH));
        terms.for_each(|term| self.add_term(term));
        for change in changes {
            let (layout, columns) = tables.get(change.table).expect("it is one of them");
            self.add_term(Term::table(change.table));
            for &column in columns {
                let [old, new] =
                    [change.old, change.new].map(|row| Some(layout.column(row?, column.into())));
                for value in old.into_iter().chain(new.filter(|_| new != old)) {
                    self.add_term(Term::value(change.table, column, value));
                }
            }
        }
    }
}

fn write_optional(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    bytes.is_some().encode(out);
    bytes.inspect(|it| write_bytes(out, it));
}

/// Reads the commit after the one at `last`, or a block's first one if that is at `last`.
pub(super) fn read_commit<'a>(
    reader: &mut Reader<'a>,
    last: Mark,
    changes: &mut Vec<RowChange<'a>>,
) -> Result<Commit<'a>, DecodeError> {
    fn optional<'a, T>(
        reader: &mut Reader<'a>,
        read: impl FnOnce(&mut Reader<'a>) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, DecodeError> {
        bool::decode(reader)?.then(|| read(reader)).transpose()
    }
    let (offsets, micros): (u64, i64) = Codec::decode(reader)?;
    let (term, cause, is_admin) = Codec::decode(reader)?;
    let commit = Commit {
        offset: Offset(last.offset.0.saturating_add(offsets)),
        time: Timestamp(last.time.0.wrapping_add(micros)),
        term,
        cause,
        is_admin,
        call: optional(reader, Reader::str)?,
        claimed_by: optional(reader, Reader::str)?,
        rewritten: Codec::decode(reader)?,
        caller: Codec::decode(reader)?,
    };
    changes.clear();
    for _ in 0..reader.varint()? {
        changes.push(RowChange {
            table: Codec::decode(reader)?,
            old: optional(reader, Reader::bytes)?,
            new: optional(reader, Reader::bytes)?,
        });
    }
    Ok(commit)
}
