//! One table's rows, for any way of decoding them.

use super::encodings::Encodings;
use super::{Change, Changes};
use crate::Reason;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::{Entry, OccupiedEntry};
use std::any::Any;
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use worldkeep_protocol::TableShape;
use worldkeep_schema::{Burst, CacheLine, Codec, Reader};

/// Of a larger table, too little of what is fetched ahead would be used.
const PREFETCHED_BYTES_MAX: usize = 1600;

/// Turns the bytes of one shape into rows.
pub(super) trait Binding: 'static {
    type Row: Clone + 'static;
    type Key: Eq + Hash;

    fn name(&self) -> &str;
    fn key(row: &Self::Row) -> Self::Key;
    fn read_row(&self, reader: &mut Reader<'_>) -> Result<Self::Row, Reason>;
    fn read_key(&self, reader: &mut Reader<'_>) -> Result<Self::Key, Reason>;
    /// Returns whether the patch touched a column that the row has.
    fn patch(&self, row: &mut Self::Row, reader: &mut Reader<'_>) -> Result<bool, Reason>;
    /// Reads a splice of the row, and returns the patch that does the same.
    fn splice_to_patch(&self, row: &Self::Row, reader: &mut Reader<'_>) -> Result<Vec<u8>, Reason>;
    /// Whether a row is sure to give back the bytes that it was read from.
    fn is_exact(&self) -> bool {
        true
    }
    fn same(left: &Self::Row, right: &Self::Row) -> bool;
    /// Whether only [`Binding::source`] can tell two rows apart, since their own codec may lose values.
    fn has_own_codec() -> bool {
        false
    }
    /// The values that a row is read from, out of the world's whole row, in the row type's encoding.
    fn source(&self, row: &[u8]) -> Result<Vec<u8>, Reason> {
        Ok(row.to_vec())
    }
    /// Whether the row is of this table, since tables without a type share one list of changes.
    fn owns(&self, row: &Self::Row) -> bool;
    /// Whether the row, which may be of a later shape, has a key that means the same as these rows'.
    fn shares_key(&self, row: &Self::Row) -> bool {
        self.owns(row)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Operation {
    Insert,
    Update,
    Splice,
    Delete,
    Event,
}

pub(super) trait AnyStore: Any + Send {
    fn name(&self) -> &str;
    fn len(&self) -> usize;
    fn encoded_shape(&self) -> &[u8];
    #[cfg_attr(not(feature = "net"), expect(dead_code))]
    fn prefetch_rows(&self, burst: &mut Burst);
    /// On an error the rows are as they were.
    fn apply(
        &mut self,
        operation: Operation,
        body: &mut Reader<'_>,
        changes: &mut Changes,
    ) -> Result<(), Reason>;
    fn undo(&mut self, changes: &Changes);
    /// Gives way to a table that was filled from nothing, turning that table's inserts into the
    /// difference between the two.
    fn retire(self: Box<Self>, heir: Option<&dyn AnyStore>, changes: &mut Changes);
}

pub(super) struct Store<B: Binding> {
    pub rows: HashTable<B::Row>,
    pub binding: B,
    list_hint: usize,
    /// Where the hash table's rows end and its control bytes start. It is only ever a hint.
    middle: usize,
    /// Only ever compared, and a tenth of the size of a decoded shape.
    encoded_shape: Box<[u8]>,
    /// `None` if the rows are exact.
    encodings: Option<Box<Encodings>>,
}

/// The seed is fixed so that a simulation visits rows in the same order each time.
#[inline]
fn hash(key: &impl Hash) -> u64 {
    FixedState::default().hash_one(key)
}

impl<B: Binding> Store<B> {
    pub fn new(binding: B, shape: &TableShape) -> Self {
        Store {
            rows: HashTable::new(),
            encodings: (!binding.is_exact()).then(|| Box::new(Encodings::new(shape))),
            binding,
            list_hint: 0,
            middle: 0,
            encoded_shape: shape.to_bytes().into(),
        }
    }

    #[inline]
    pub fn get(&self, key: &B::Key) -> Option<&B::Row> {
        self.rows.find(hash(key), |row| B::key(row) == *key)
    }

    #[inline]
    fn find<'a>(
        rows: &'a mut HashTable<B::Row>,
        key: &B::Key,
    ) -> Option<OccupiedEntry<'a, B::Row>> {
        rows.find_entry(hash(key), |row| B::key(row) == *key).ok()
    }

    #[inline]
    fn take(&mut self, key: &B::Key) -> Option<B::Row> {
        Some(Self::find(&mut self.rows, key)?.remove().0)
    }

    /// Returns false, and does nothing, if the key is taken.
    #[inline]
    fn insert(&mut self, row: B::Row) -> bool {
        let key = B::key(&row);
        let matches = |row: &B::Row| B::key(row) == key;
        match self
            .rows
            .entry(hash(&key), matches, |row| hash(&B::key(row)))
        {
            Entry::Vacant(vacant) => {
                let entry = vacant.insert(row);
                let after = (entry.bucket_index() + 1) * size_of::<B::Row>();
                self.middle = std::ptr::from_ref(entry.get()).addr() + after;
            }
            Entry::Occupied(_) => return false,
        }
        true
    }

    #[inline]
    fn update(
        &mut self,
        body: &mut Reader<'_>,
        is_splice: bool,
    ) -> Result<Option<Change<B::Row>>, Reason> {
        let start = body.rest();
        let key = self.binding.read_key(body)?;
        let Some(entry) = Self::find(&mut self.rows, &key) else {
            return Err(self.mismatch("an update of a row that is not cached"));
        };
        let row = entry.into_mut();
        let mut new = row.clone();
        let patch = is_splice.then(|| match &self.encodings {
            None => self.binding.splice_to_patch(row, body),
            Some(encodings) => encodings.splice_to_patch(body.read_since(start), body),
        });
        let touched = match patch.transpose()? {
            None => self.binding.patch(&mut new, body)?,
            Some(patch) => {
                let mut spliced = Reader::new(&patch);
                let touched = self.binding.patch(&mut new, &mut spliced)?;
                spliced.finish().map(|()| touched)?
            }
        };
        if !touched {
            return Ok(None);
        }
        if B::key(&new) != key {
            return Err(self.mismatch("an update of a key"));
        }
        let old = std::mem::replace(row, new.clone());
        Ok(Some(Change::Update { old, new }))
    }

    /// Empty unless the row type needs them. A row without one counts as changed.
    fn sources(&self) -> HashMap<B::Key, Vec<u8>, FixedState> {
        let Some(encodings) = self.encodings.as_ref().filter(|_| B::has_own_codec()) else {
            return HashMap::default();
        };
        let source = |(key, row): (&Vec<u8>, &Vec<u8>)| {
            let key = self.binding.read_key(&mut Reader::new(key)).ok()?;
            Some((key, self.binding.source(row).ok()?))
        };
        let sources = encodings.iter().filter_map(source);
        sources
            .filter(|(key, _)| !encodings.undone.contains(&hash(key)))
            .collect()
    }

    #[cold]
    fn mismatch(&self, what: &str) -> Reason {
        Reason::Protocol(format!("{what}, in `{}`", self.binding.name()))
    }
}

impl<B: Binding<Row: Send> + Send> AnyStore for Store<B> {
    fn name(&self) -> &str {
        self.binding.name()
    }

    fn len(&self) -> usize {
        self.rows.len()
    }

    fn encoded_shape(&self) -> &[u8] {
        &self.encoded_shape
    }

    fn prefetch_rows(&self, burst: &mut Burst) {
        let if_few = |bytes| {
            if bytes <= PREFETCHED_BYTES_MAX {
                bytes
            } else {
                0
            }
        };
        let buckets = self.rows.num_buckets();
        let row_bytes = if_few(buckets * size_of::<B::Row>());
        let start = CacheLine::at(self.middle.saturating_sub(row_bytes));
        burst.add_span(start, row_bytes + if_few(buckets));
    }

    fn apply(
        &mut self,
        operation: Operation,
        body: &mut Reader<'_>,
        changes: &mut Changes,
    ) -> Result<(), Reason> {
        let (start, list) = (body.rest(), changes.list_mut(&mut self.list_hint));
        match operation {
            Operation::Insert => {
                let row = self.binding.read_row(body)?;
                if !self.insert(row.clone()) {
                    return Err(self.mismatch("an insert of a row that is cached"));
                }
                list.changes.push(Change::Insert(row));
            }
            Operation::Update | Operation::Splice => {
                let is_splice = matches!(operation, Operation::Splice);
                list.changes.extend(self.update(body, is_splice)?)
            }
            Operation::Delete => match self.take(&self.binding.read_key(body)?) {
                Some(row) => list.changes.push(Change::Delete(row)),
                None => return Err(self.mismatch("a delete of a row that is not cached")),
            },
            Operation::Event => list.events.push(self.binding.read_row(body)?),
        }
        match &mut self.encodings {
            None => Ok(()),
            Some(encodings) => encodings.apply(operation, &mut Reader::new(start)),
        }
    }

    fn undo(&mut self, changes: &Changes) {
        for change in changes.of::<B::Row>().iter().rev() {
            if self.binding.owns(change.row()) {
                if let Some(encodings) = &mut self.encodings {
                    encodings.undone.insert(hash(&B::key(change.row())));
                }
                self.take(&B::key(change.row()));
                if let Some(old) = change.before() {
                    self.insert(old.clone());
                }
            }
        }
    }

    fn retire(mut self: Box<Self>, heir: Option<&dyn AnyStore>, changes: &mut Changes) {
        let heir = heir.and_then(|heir| (heir as &dyn Any).downcast_ref::<Self>());
        let (ours, theirs) = (self.sources(), heir.map(Self::sources).unwrap_or_default());
        let is_same = |old: &B::Row, new: &B::Row| match B::has_own_codec() {
            true => (ours.get(&B::key(old))).is_some_and(|it| theirs.get(&B::key(new)) == Some(it)),
            false => B::same(old, new),
        };
        let list = changes.list_mut::<B::Row>(&mut self.list_hint);
        list.changes.retain_mut(|change| {
            let Change::Insert(new) = change else {
                return true;
            };
            let comparable = self.binding.shares_key(new);
            match comparable.then(|| self.take(&B::key(new))).flatten() {
                Some(old) if is_same(&old, new) => return false,
                Some(old) => {
                    *change = Change::Update {
                        old,
                        new: new.clone(),
                    }
                }
                None => {}
            }
            true
        });
        list.changes.extend(self.rows.drain().map(Change::Delete));
    }
}
