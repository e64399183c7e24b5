//! One table's rows, for any way of decoding them.

use super::encodings::Encodings;
use super::typed::ReplacedTypes;
use super::{Cache, Change, Changes};
use crate::Reason;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::{Entry, OccupiedEntry};
use std::any::Any;
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use worldkeep_protocol::{TableShape, ops};
use worldkeep_schema::{Burst, CacheLine, Codec, Reader};

/// Of a larger table, too little of what is fetched ahead would be used.
pub(super) const PREFETCHED_BYTES_MAX: usize = 1600;
/// Ten bytes of a frame change about one row, and fetching ten times this is quicker than waiting for it.
const PREFETCHED_BYTES_PER_FRAME_BYTE: usize = 16;

/// Turns the bytes of one shape into rows.
pub(super) trait Binding: 'static {
    type Row: Clone + 'static;
    type Key: Eq + Hash;

    fn name(&self) -> &str;
    fn key(row: &Self::Row) -> Self::Key;
    fn read_row(&self, reader: &mut Reader<'_>) -> Result<Self::Row, Reason>;
    fn read_key(&self, reader: &mut Reader<'_>) -> Result<Self::Key, Reason>;
    /// `None` if `Row` cannot hold it.
    fn read_event(&self, reader: &mut Reader<'_>) -> Result<Option<Self::Row>, Reason> {
        self.read_row(reader).map(Some)
    }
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
    fn replaced(&self) -> Option<&Arc<ReplacedTypes>> {
        None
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
    fn replaced(&self) -> Option<&Arc<ReplacedTypes>>;
    fn encoded_shape(&self) -> &[u8];
    fn prefetch_rows(&self, bytes_max: usize, burst: &mut Burst);
    /// Asks for the memory of the row whose key these bytes may start with.
    fn prefetch_row(&self, bytes: &[u8]);
    /// On an error the rows are as they were.
    fn apply(
        &mut self,
        operation: Operation,
        body: &mut Reader<'_>,
        changes: &mut Changes,
    ) -> Result<(), Reason>;
    fn undo(&mut self, changes: &Changes);
    /// Copies a few more rows from a store of the same shape. Returns whether that was all.
    fn copy_from(&mut self, other: &dyn AnyStore, cursor: &mut Cursor) -> bool;
    /// Turns a few more inserts of an heir that was filled from nothing into the difference between the
    /// two. Returns whether that was all.
    fn compare(
        &self,
        heir: Option<&dyn AnyStore>,
        cursor: &mut Cursor,
        changes: &mut Changes,
    ) -> bool;
}

impl Cache {
    /// Fetches the rows that a frame will change side by side, before the first is needed.
    /// `starts` are where operations may start in `frame`. A wrong one does no harm.
    #[inline]
    pub(crate) fn look_ahead(&mut self, frame: &[u8], starts: impl Iterator<Item = usize>) {
        // Only a packed frame has starts, and only for its first bytes. So a long one gets whole tables.
        let bytes_max = frame.len() * PREFETCHED_BYTES_PER_FRAME_BYTE;
        if bytes_max > 2 * PREFETCHED_BYTES_MAX {
            let burst = &mut Burst::default();
            self.prefetch_changing_tables(bytes_max, burst);
            burst.fetch();
        }
        for mut body in starts.map(|start| Reader::new(&frame[start..])) {
            if let Some(entry) = ops::read_table(&mut body).and_then(|table| self.entry(table)) {
                entry.store.prefetch_row(body.rest());
            }
        }
    }
}

/// How many rows go between two looks at the clock.
pub(super) const ROWS_PER_STEP: usize = 256;

/// How far a copy or a comparison has come.
#[derive(Default)]
pub(super) struct Cursor {
    bucket: usize,
    /// The changes that have been looked at, and how many of them are left.
    changes_seen: usize,
    changes_kept: usize,
    has_seen_all: bool,
    /// Both sides' [`RowStore::sources`].
    sources: Option<Box<[Sources; 2]>>,
}

/// By a row's bucket.
type Sources = HashMap<usize, Vec<u8>, FixedState>;

pub(super) struct RowStore<B: Binding> {
    pub rows: HashTable<B::Row>,
    pub binding: B,
    list_hint: usize,
    /// Whether a row starts with its key, as all other operations do.
    has_leading_key: bool,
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

impl<B: Binding> RowStore<B> {
    pub fn new(binding: B, shape: &TableShape) -> Self {
        RowStore {
            rows: HashTable::new(),
            encodings: (!binding.is_exact()).then(|| Box::new(Encodings::new(shape))),
            binding,
            list_hint: 0,
            has_leading_key: (0..).zip(&shape.key).all(|(at, &column)| at == column),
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
    #[inline(always)]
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
        changes: &mut Vec<Change<B::Row>>,
    ) -> Result<(), Reason> {
        let start = body.rest();
        let key = self.binding.read_key(body)?;
        let Some(entry) = Self::find(&mut self.rows, &key) else {
            return Err(self.mismatch("an update of a row that is not cached"));
        };
        let row = entry.into_mut();
        let mut new = row.clone();
        let touched = match is_splice {
            false => self.binding.patch(&mut new, body)?,
            true => {
                let patch = match &self.encodings {
                    None => self.binding.splice_to_patch(row, body)?,
                    Some(encodings) => encodings.splice_to_patch(body.read_since(start), body)?,
                };
                let mut spliced = Reader::new(&patch);
                let touched = self.binding.patch(&mut new, &mut spliced)?;
                spliced.finish().map(|()| touched)?
            }
        };
        if !touched {
            return Ok(());
        }
        if B::key(&new) != key {
            return Err(self.mismatch("an update of a key"));
        }
        let old = std::mem::replace(row, new.clone());
        changes.push(Change::Update { old, new });
        Ok(())
    }

    fn bucket_of(&self, key: &B::Key) -> Option<usize> {
        (self.rows).find_bucket_index(hash(key), |row| B::key(row) == *key)
    }

    /// Empty unless the row type needs them. A row without one counts as changed.
    fn sources(&self) -> Sources {
        let Some(encodings) = self.encodings.as_ref().filter(|_| B::has_own_codec()) else {
            return HashMap::default();
        };
        let source = |(key, row): (&Vec<u8>, &Vec<u8>)| {
            let key = self.binding.read_key(&mut Reader::new(key)).ok();
            let key = key.filter(|key| !encodings.undone.contains(&hash(key)))?;
            Some((self.bucket_of(&key)?, self.binding.source(row).ok()?))
        };
        encodings.by_key.iter().filter_map(source).collect()
    }

    /// The rows in the next few buckets.
    fn next_rows<'a>(
        &'a self,
        cursor: &mut Cursor,
    ) -> impl Iterator<Item = &'a B::Row> + use<'a, B> {
        let start = cursor.bucket;
        cursor.bucket = self.rows.num_buckets().min(start + ROWS_PER_STEP);
        (start..cursor.bucket).filter_map(|at| self.rows.get_bucket(at))
    }

    #[cold]
    fn mismatch(&self, what: &str) -> Reason {
        Reason::Protocol(format!("{what}, in `{}`", self.binding.name()))
    }
}

impl<B: Binding<Row: Send> + Send> AnyStore for RowStore<B> {
    fn name(&self) -> &str {
        self.binding.name()
    }

    fn len(&self) -> usize {
        self.rows.len()
    }

    fn replaced(&self) -> Option<&Arc<ReplacedTypes>> {
        self.binding.replaced()
    }

    fn encoded_shape(&self) -> &[u8] {
        &self.encoded_shape
    }

    fn prefetch_rows(&self, bytes_max: usize, burst: &mut Burst) {
        let if_few = |bytes| if bytes <= bytes_max { bytes } else { 0 };
        let buckets = self.rows.num_buckets();
        let row_bytes = if_few(buckets * size_of::<B::Row>());
        let start = CacheLine::at(self.middle.saturating_sub(row_bytes));
        burst.add_span(start, row_bytes + if_few(buckets));
    }

    fn prefetch_row(&self, bytes: &[u8]) {
        // A program's own codec must see only real keys, and one that allocates costs more than the wait.
        if self.has_leading_key
            && !std::mem::needs_drop::<B::Key>()
            && !B::has_own_codec()
            && let Ok(key) = self.binding.read_key(&mut Reader::new(bytes))
        {
            let bucket = hash(&key) as usize & (self.rows.num_buckets() - 1);
            let before_middle = (bucket + 1) * size_of::<B::Row>();
            CacheLine::at(self.middle.saturating_sub(before_middle)).prefetch();
            // A row whose bucket was taken lies a little lower.
            CacheLine::at(self.middle.saturating_sub(before_middle + 64)).prefetch();
            CacheLine::at(self.middle + bucket).prefetch();
        }
    }

    fn apply(
        &mut self,
        operation: Operation,
        body: &mut Reader<'_>,
        changes: &mut Changes,
    ) -> Result<(), Reason> {
        let start = body.rest();
        let list = changes.list_mut(&self.binding, &mut self.list_hint);
        match operation {
            Operation::Event => {
                match self.binding.read_event(body)? {
                    Some(event) => list.events.push(event),
                    None => changes.lacks_events = true,
                }
                return Ok(());
            }
            Operation::Insert => {
                let row = self.binding.read_row(body)?;
                if !self.insert(row.clone()) {
                    return Err(self.mismatch("an insert of a row that is cached"));
                }
                list.changes.push(Change::Insert(row));
            }
            Operation::Update | Operation::Splice => {
                let is_splice = matches!(operation, Operation::Splice);
                self.update(body, is_splice, &mut list.changes)?
            }
            Operation::Delete => match self.take(&self.binding.read_key(body)?) {
                Some(row) => list.changes.push(Change::Delete(row)),
                None => return Err(self.mismatch("a delete of a row that is not cached")),
            },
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

    fn copy_from(&mut self, other: &dyn AnyStore, cursor: &mut Cursor) -> bool {
        let other: &Self = (other as &dyn Any).downcast_ref().expect("of one shape");
        for row in other.next_rows(cursor) {
            self.insert(row.clone());
        }
        let both = self.encodings.as_mut().zip(other.encodings.as_ref());
        both.is_none_or(|(ours, theirs)| ours.copy_from(theirs, ROWS_PER_STEP))
            && cursor.bucket == other.rows.num_buckets()
    }

    fn compare(
        &self,
        heir: Option<&dyn AnyStore>,
        cursor: &mut Cursor,
        changes: &mut Changes,
    ) -> bool {
        let list = &mut changes
            .list_mut(&self.binding, &mut { self.list_hint })
            .changes;
        let heir = (heir.and_then(|heir| (heir as &dyn Any).downcast_ref::<Self>()))
            .filter(|heir| (heir.rows.iter().next()).is_some_and(|it| self.binding.shares_key(it)));
        if let Some(heir) = heir.filter(|_| !cursor.has_seen_all && !self.rows.is_empty()) {
            let sources =
                (cursor.sources).get_or_insert_with(|| [self, heir].map(Self::sources).into());
            let is_same = |old: &B::Row, new: &B::Row| {
                let source =
                    |side: usize| sources[side].get(&[self, heir][side].bucket_of(&B::key(new))?);
                match B::has_own_codec() {
                    true => source(0).is_some_and(|it| source(1) == Some(it)),
                    false => B::same(old, new),
                }
            };
            let end = list.len().min(cursor.changes_seen + ROWS_PER_STEP);
            for at in std::mem::replace(&mut cursor.changes_seen, end)..end {
                if let Change::Insert(new) = &list[at]
                    && self.binding.owns(new)
                    && let Some(old) = self.get(&B::key(new))
                {
                    if is_same(old, new) {
                        continue;
                    }
                    let (old, new) = (old.clone(), new.clone());
                    list[at] = Change::Update { old, new };
                }
                list.swap(cursor.changes_kept, at);
                cursor.changes_kept += 1;
            }
            cursor.has_seen_all = end == list.len();
            if cursor.has_seen_all {
                list.truncate(cursor.changes_kept);
            }
            return false;
        }
        let is_gone = |row: &&B::Row| heir.is_none_or(|heir| heir.get(&B::key(row)).is_none());
        list.extend((self.next_rows(cursor).filter(is_gone).cloned()).map(Change::Delete));
        cursor.bucket == self.rows.num_buckets()
    }
}
