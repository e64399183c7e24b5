//! Files the changes of one block of the history by the keys of their rows.
//!
//! As in an index, a row that a rule hides is not filed under anything that a player could guess.

use crate::WorldAt;
use crate::access_path::Sought;
use crate::history::RowVersions;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::{SmallVec, smallvec};
use std::hash::BuildHasher;
use std::sync::Arc;
use worldkeep_query::{Filter, Flag, Key, SemiJoin, Table};
use worldkeep_schema::{ColumnMask, Offset, TableId};
use worldkeep_state::HintLog;

/// What the changes to one filter's rows are filed under.
pub(crate) struct ChainKey<'a> {
    pub table: &'a Table,
    columns: ColumnMask,
    key: Key,
    flag: &'a Option<Arc<Flag>>,
    /// One for each of the flag's hints, or none if those cannot be used.
    logs: SmallVec<[&'a HintLog; 2]>,
    /// Of the key, and of each value that a hint has hidden since the reader's offset.
    hashes: SmallVec<[u32; 1]>,
}

/// For each hash, the entries whose old or new row has it, newest first.
pub(crate) struct Chains {
    table: TableId,
    columns: ColumnMask,
    flag: Option<Arc<Flag>>,
    uses_hints: bool,
    pub entries_seen: usize,
    heads: HashMap<u32, u32, FixedState>,
    /// An entry, and the link after it. The end of a chain is a link that does not exist.
    links: Vec<(u32, u32)>,
}

impl<'a> WorldAt<'a, '_> {
    /// Visits, newest first, the changes in `(after, until]` whose old or new row passes `filter`,
    /// and some others to the same table. `after` is not before this offset, and `semi_joins`
    /// are those of the filter's selection. Each comes with its position in its commit.
    pub fn changes(
        self,
        (filter, semi_joins): (&Filter, &[SemiJoin]),
        (after, until): (Offset, Offset),
        visit: impl FnMut((Offset, usize), RowVersions<'a>),
    ) {
        // A semi-join that hides all its rows now may show them later.
        let sought = self
            .seek(filter, semi_joins)
            .unwrap_or_else(|| self.seek_without_semi_joins(filter));
        (self.history).changes_between(
            (after, until),
            &self.chain_key(&sought),
            self.budget,
            visit,
        );
    }

    pub(crate) fn chain_key<'f>(self, sought: &Sought<'a, 'f>) -> ChainKey<'f>
    where
        'a: 'f,
    {
        let (table, filter) = (sought.table, sought.filter);
        let mut columns = filter.equal & sought.steering(filter.equal, ColumnMask(0));
        if columns != filter.equal {
            columns |= sought
                .accesses()
                .filter(|it| it.merit.unique)
                .take(1)
                .map(|it| it.known())
                .collect();
        }
        let flag = if self.must_ignore_flag(filter) {
            &None
        } else {
            &filter.gate().flag
        };
        let (key, logs) = (
            filter.key_in(columns, table),
            flag.as_ref()
                .and_then(|_| self.hint_logs(filter))
                .unwrap_or_default(),
        );
        let mut hashes: SmallVec<_> = smallvec![hash(&key)];
        for (log, hint) in logs.iter().zip(filter.gate().hints()) {
            let listed = log
                .shown_at(self.offset.next())
                .filter(|_| filter.gate().lists_hints);
            let hidden = log.hidden_after(self.offset_of_hints(filter)).chain(listed);
            hashes.extend(
                hidden
                    .take_while(|_| self.budget.spend(1))
                    .filter(|it| filter.permissible((hint.columns(), it), table).is_some())
                    .map(|it| !hash(it)),
            );
        }
        hashes.sort_unstable();
        hashes.dedup();
        ChainKey {
            table,
            columns,
            key,
            flag,
            logs,
            hashes,
        }
    }
}

impl ChainKey<'_> {
    /// How many chains there are to follow in each block.
    pub fn chain_count(&self) -> usize {
        self.hashes.len()
    }

    pub fn is_key_of(&self, row: &[u8]) -> bool {
        self.table.key_of(row, self.columns) == self.key
    }

    /// Whether a change in the commit at `offset` is filed under it.
    pub fn has(&self, offset: Offset, images: RowVersions) -> bool {
        (self.hashes_of(offset, images).iter().flatten())
            .any(|it| self.hashes.binary_search(it).is_ok())
    }

    fn hashes_of(&self, offset: Offset, [old, new]: RowVersions) -> [Option<u32>; 2] {
        [(old, Offset(offset.0 - 1)), (new, offset)].map(|(row, at)| self.hash_of(row?, at))
    }

    /// A row that a hint hid at `offset` is filed under that value, for those who read from before it was hidden.
    fn hash_of(&self, row: &[u8], offset: Offset) -> Option<u32> {
        if let Some(flag) = self.flag {
            let mut hints = self.logs.iter().zip(&flag.hints);
            if let Some((_, hint)) = hints.find(|(log, _)| !log.showed(self.table, row, offset)) {
                return Some(!hash(&self.table.key_of(row, hint.columns())));
            }
            flag.passes_tests(self.table, row).then_some(())?;
        }
        Some(hash(&self.table.key_of(row, self.columns)))
    }
}

impl Chains {
    pub fn new(key: &ChainKey) -> Chains {
        Chains {
            table: key.table.id(),
            columns: key.columns,
            flag: key.flag.clone(),
            uses_hints: !key.logs.is_empty(),
            entries_seen: 0,
            heads: HashMap::default(),
            links: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        (self.heads.capacity() + self.links.capacity()) * size_of::<(u32, u32)>()
    }

    pub fn serves(&self, key: &ChainKey) -> bool {
        (self.table, self.columns, &self.flag) == (key.table.id(), key.columns, key.flag)
            && self.uses_hints != key.logs.is_empty()
    }

    pub fn add(&mut self, key: &ChainKey, (entry, offset): (u32, Offset), images: RowVersions) {
        let [old, new] = key.hashes_of(offset, images);
        for hash in old.into_iter().chain(new.filter(|_| new != old)) {
            let next = self.heads.insert(hash, self.links.len() as u32);
            self.links.push((entry, next.unwrap_or(u32::MAX)));
        }
    }

    /// Visits the entries from `first` on that are filed under `key`, newest first, until `visit` returns false.
    pub fn follow(&self, key: &ChainKey, first: usize, visit: impl FnMut(usize) -> bool) {
        let link = |&at: &u32| self.links.get(at as usize);
        let chain = |hash| {
            let links =
                std::iter::successors(self.heads.get(hash).and_then(link), |it| link(&it.1));
            links
                .map(|it| it.0 as usize)
                .take_while(|&entry| entry >= first)
        };
        if let [only] = &key.hashes[..] {
            chain(only).all(visit);
            return;
        }
        let mut entries = Vec::from_iter(key.hashes.iter().flat_map(chain));
        entries.sort_unstable();
        entries.dedup();
        entries.into_iter().rev().all(visit);
    }
}

fn hash(key: &[u8]) -> u32 {
    (foldhash::quality::FixedState::default().hash_one(key) >> 32) as u32
}
