//! The latest commits, with the rows as they were before each. It keeps a fixed number of
//! bytes, and at high rates a fixed time, as far as the node has room.
//!
//! Appending only copies. To find the changes to the rows with some key, a block builds a hash
//! chain for those columns when it is first asked, and keeps it for the next resume. So a node
//! that resumes nobody pays nothing for it, and one that resumes many pays once.

use crate::SearchCache;
use crate::budget::Budget;
use crate::change_chains::{ChainKey, Chains};
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_query::Catalog;
use worldkeep_schema::short::append;
use worldkeep_schema::{ColumnMask, Offset, TableId, Timestamp};
use worldkeep_state::{Change, RowPair};

/// A block is full at these. They lie just under powers of two, to which its buffers grow.
const BLOCK_ENTRIES: usize = 8000;
const BLOCK_BYTES: usize = 480 << 10;
/// This many changes are read one by one rather than through a chain.
const UNCHAINED_MAX: usize = 32;
/// While resumes keep reading its oldest block, the history may grow to this many times its size.
/// In a storm, clients wait for each other for longer than they were away.
const STORM_GROWTH: usize = 4;
/// It is enough for a client to notice that its node is gone, and to reach another.
const KEPT_TIME: Duration = Duration::from_secs(4);
const CHAINS_MAX: usize = 64;
/// Passing over this many changes to other tables is as much work as reading a row.
const SKIPS_PER_ROW: usize = 32;

pub struct History {
    /// The oldest offset whose state can be read.
    start: Offset,
    /// The same for the tables that a publish has added or altered since.
    table_starts: HashMap<TableId, Offset>,
    pub search_cache: RefCell<SearchCache>,
    blocks: VecDeque<Block>,
    bytes_max: usize,
    /// What it may take beyond that, to keep [`KEPT_TIME`].
    extra_bytes_max: usize,
    /// The same, to keep what readers want.
    wanted_bytes_max: usize,
    /// The oldest offset that has been read since the last block was opened.
    wanted: Cell<Option<Offset>>,
    filing_work: Cell<usize>,
}

#[derive(Default)]
struct Block {
    first: Offset,
    is_closed: bool,
    commits: Vec<Commit>,
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    chains: RefCell<Vec<Chains>>,
}

struct Commit {
    time: Timestamp,
    first_entry: u32,
    /// Where the tag's length is, with the tag after it.
    tag: u32,
}

/// A [`RowPair`] in its block's bytes.
struct Entry {
    start: u32,
    lengths: [u32; 2],
    table: TableId,
    commit: u16,
}

/// A row before and after a commit.
pub type RowVersions<'a> = [Option<&'a [u8]>; 2];

impl History {
    pub fn new(start: Offset, bytes_max: usize) -> History {
        History {
            start,
            table_starts: HashMap::new(),
            search_cache: RefCell::default(),
            blocks: VecDeque::new(),
            bytes_max,
            extra_bytes_max: 0,
            wanted_bytes_max: (STORM_GROWTH - 1) * bytes_max,
            wanted: Cell::new(None),
            filing_work: Cell::new(0),
        }
    }

    pub fn start(&self) -> Offset {
        self.start
    }

    /// The offset of the latest commit.
    pub fn latest(&self) -> Offset {
        (self.blocks.back()).map_or(self.start, |it| Offset(it.end().0 - 1))
    }

    /// The oldest offset at which all of `tables` can be read.
    pub fn start_of<'t>(&self, tables: impl IntoIterator<Item = &'t TableId>) -> Offset {
        let starts = tables
            .into_iter()
            .filter_map(|it| self.table_starts.get(it));
        starts.copied().fold(self.start, Offset::max)
    }

    /// All that readers have spent on building chains. That is done once for all of them, and passes hidden rows too.
    pub fn filing_work(&self) -> usize {
        self.filing_work.get()
    }

    pub fn bytes(&self) -> usize {
        self.blocks.iter().map(Block::size).sum()
    }

    /// Lets it grow by so much to keep a few seconds, and at most by so much for its readers. Returns how much it
    /// has grown.
    pub fn allow_extra_bytes(&mut self, for_time: usize, for_readers: usize) -> usize {
        self.extra_bytes_max = for_time;
        self.wanted_bytes_max = for_readers.min((STORM_GROWTH - 1) * self.bytes_max);
        self.bytes().saturating_sub(self.bytes_max)
    }

    /// Forgets only the changes to `tables`, up to the latest commit, which is at `start`. They stay
    /// in their blocks, and must not be read, since their columns may be others by now.
    pub fn restart_tables(&mut self, tables: &[TableId], start: Offset) {
        (self.table_starts).extend(tables.iter().map(|&table| (table, start)));
        self.search_cache.take();
        // No block then has changes to a table from both before and after.
        self.blocks
            .back_mut()
            .into_iter()
            .for_each(|it| it.is_closed = true);
    }

    /// Has the commits after `offset` outlast the next block's opening, as far as the history may grow.
    pub fn keep_after(&self, offset: Offset) {
        let from = offset.next();
        (self.wanted).set(Some(self.wanted.get().map_or(from, |it| it.min(from))));
    }

    /// Events count as inserts. The latest commit is kept whatever its size. If it must forget others, it
    /// first [keeps](History::keep_after) those after the offsets that are `needed`.
    #[inline]
    pub fn append<'a>(
        &mut self,
        (offset, time): (Offset, Timestamp),
        tag: &[u8],
        changes: impl ExactSizeIterator<Item = RowPair<'a>> + Clone,
        needed: impl FnOnce() -> Option<Offset>,
    ) {
        if (self.blocks.back()).is_none_or(|block| block.is_full(self.bytes_max)) {
            needed().inspect(|&it| self.keep_after(it));
            self.open_block(offset, time);
        }
        let block = self.blocks.back_mut().expect("an open block");
        assert_eq!(offset, block.end(), "a gap in the commits");
        let commit = block.commits.len() as u16;
        block.commits.push(Commit {
            time,
            first_entry: block.entries.len() as u32,
            tag: block.bytes.len() as u32,
        });
        block.bytes.push(tag.len() as u8);
        append(&mut block.bytes, tag);
        // It fills the block. Buffers that doubled would be copied, and their spare room would count too.
        if changes.len() >= BLOCK_ENTRIES {
            block.entries.reserve_exact(changes.len());
            (block.bytes).reserve_exact(changes.clone().map(|it| it.bytes.len()).sum());
        }
        for change in changes {
            block.entries.push(Entry {
                start: block.bytes.len() as u32,
                lengths: change.lengths,
                table: change.table,
                commit,
            });
            append(&mut block.bytes, change.bytes);
        }
    }

    #[cold]
    fn open_block(&mut self, first: Offset, time: Timestamp) {
        let (mut bytes, mut block) = (self.bytes(), Block::default());
        let is_usual = |it: &&Block| it.has_usual_buffers(self.bytes_max);
        let expected = self.blocks.iter().rfind(is_usual).map_or(0, Block::size);
        let wanted = self.wanted.take();
        while bytes + expected > self.bytes_max
            && let Some(oldest) = self.blocks.pop_front_if(|oldest| {
                let is_wanted = wanted.is_some_and(|wanted| wanted < oldest.end());
                let is_recent = oldest
                    .commits
                    .last()
                    .is_some_and(|it| time < it.time + KEPT_TIME);
                !(is_wanted && bytes + expected <= self.bytes_max + self.wanted_bytes_max
                    || is_recent && bytes + expected <= self.bytes_max + self.extra_bytes_max)
            })
        {
            bytes -= oldest.size();
            self.start = Offset(oldest.end().0 - 1);
            // A large commit's buffers would count in full for as long as they were used again.
            if oldest.has_usual_buffers(self.bytes_max) {
                block = oldest;
            }
        }
        (block.first, block.is_closed) = (first, false);
        block.commits.clear();
        block.entries.clear();
        block.bytes.clear();
        block.chains.take();
        self.blocks.push_back(block);
    }

    /// The tag and the changes of a commit after [`History::start`], but for those that are forgotten.
    pub fn commit<'a>(
        &'a self,
        offset: Offset,
        catalog: &'a Catalog,
    ) -> (&'a [u8], impl Iterator<Item = Change<'a>> + Clone) {
        let block = &self.blocks[self.place_of(offset)];
        let tag = &block.bytes[block.commits[(offset.0 - block.first.0) as usize].tag as usize..];
        let is_whole = self.table_starts.values().all(|&start| start < offset);
        let is_kept = move |entry: &&Entry| is_whole || self.start_of([&entry.table]) < offset;
        let entries = block.entries_of(offset).iter().filter(is_kept);
        let changes = entries.map(|entry| block.change(entry, catalog));
        (&tag[1..=tag[0].into()], changes)
    }

    /// When a commit after [`History::start`] ran.
    pub fn time_of(&self, offset: Offset) -> Timestamp {
        let block = &self.blocks[self.place_of(offset)];
        block.commits[(offset.0 - block.first.0) as usize].time
    }

    /// Only its changes to `tables`, which are sorted. It spends what passing over the others takes.
    pub fn changes_to<'a>(
        &'a self,
        offset: Offset,
        (catalog, tables): (&'a Catalog, &'a [TableId]),
        budget: &Budget,
    ) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let block = &self.blocks[self.place_of(offset)];
        let entries = block.entries_of(offset);
        budget.spend(entries.len() / SKIPS_PER_ROW);
        (entries.chunk_by(|left, right| left.table == right.table))
            .filter(|run| tables.binary_search(&run[0].table).is_ok())
            .flatten()
            .map(|entry| block.change(entry, catalog))
    }

    /// Only those at some positions among all its changes.
    pub fn changes_at<'a>(
        &'a self,
        offset: Offset,
        catalog: &'a Catalog,
        positions: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = Change<'a>> {
        let block = &self.blocks[self.place_of(offset)];
        let entries = block.entries_of(offset);
        positions.map(move |it| block.change(&entries[it], catalog))
    }

    /// Gives each of those positions with the table of its change.
    pub fn tables_at(
        &self,
        offset: Offset,
        positions: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = (usize, TableId)> {
        let entries = self.blocks[self.place_of(offset)].entries_of(offset);
        positions.map(|it| (it, entries[it].table))
    }

    /// How many changes a commit has.
    pub fn change_count(&self, offset: Offset) -> usize {
        self.blocks[self.place_of(offset)].entries_of(offset).len()
    }

    /// The last offset of the block that has the commit after `offset`.
    pub fn end_of_block(&self, offset: Offset) -> Offset {
        Offset(self.blocks[self.place_of(offset.next())].end().0 - 1)
    }

    /// How many rows the commits after `offset` wrote, up to the [end of their block](History::end_of_block).
    pub fn changes_left_in_block(&self, offset: Offset) -> usize {
        let block = &self.blocks[self.place_of(offset.next())];
        block.entries.len() - block.first_entry(offset.next())
    }

    /// The one row of `table` that `is_it`, as it was at `offset`, if a small commit wrote it then or next.
    pub(crate) fn row_written_at(
        &self,
        offset: Offset,
        table: TableId,
        is_it: impl Fn(&[u8]) -> bool,
    ) -> Option<&[u8]> {
        let image = |offset: Offset, side: usize| {
            let block = &self.blocks[self.place_of(offset)];
            let entries = block.entries_of(offset).iter().take(UNCHAINED_MAX);
            let own = entries.filter(|entry| entry.table == table);
            (own.filter_map(|entry| block.images(entry)[side])).find(|row| is_it(row))
        };
        let written = (offset > self.start_of([&table])).then(|| image(offset, 1));
        written.flatten().or_else(|| image(offset.next(), 0))
    }

    fn place_of(&self, offset: Offset) -> usize {
        self.blocks.partition_point(|block| block.end() <= offset)
    }

    /// Visits, newest first, the changes after `offset` and up to `until` whose old or new row is
    /// filed under `key`, and perhaps a few others to the same table. Each comes with its position in its commit.
    pub(crate) fn changes_between<'a>(
        &'a self,
        (offset, until): (Offset, Offset),
        key: &ChainKey,
        budget: &Budget,
        mut visit: impl FnMut((Offset, usize), RowVersions<'a>),
    ) {
        let start = self.start_of([&key.table.id()]);
        assert!(offset >= start, "offset {offset} is forgotten");
        let from = offset.next();
        self.keep_after(offset);
        let blocks = self.blocks.range(..=self.place_of(until)).rev();
        for block in blocks.take_while(|b| b.end() > from) {
            if !budget.spend(key.chain_count()) {
                return;
            }
            let entries = block.first_entry(from)..block.entries.len();
            let mut found = |position: usize| {
                let entry = &block.entries[position];
                let offset = block.offset_of(entry);
                if offset <= until {
                    visit(
                        (offset, position - block.first_entry(offset)),
                        block.images(entry),
                    );
                }
                budget.spend(1)
            };
            if entries.len() <= UNCHAINED_MAX {
                // As in a chain, the others count for nothing. They may be hidden.
                let is_filed = |entry: &Entry| {
                    entry.table == key.table.id()
                        && key.has(block.offset_of(entry), block.images(entry))
                };
                entries
                    .rev()
                    .filter(|&it| is_filed(&block.entries[it]))
                    .all(&mut found);
            } else {
                let filed = block.follow_chain(key, entries.start, budget, found);
                self.filing_work.update(|it| it + filed);
            }
        }
    }
}

impl Block {
    fn end(&self) -> Offset {
        Offset(self.first.0 + self.commits.len() as u64)
    }

    /// A small history has small blocks, so that it forgets little at a time.
    #[inline]
    fn is_full(&self, history_bytes_max: usize) -> bool {
        self.is_closed
            || self.commits.len().max(self.entries.len()) >= BLOCK_ENTRIES
            || self.bytes.len() >= Block::full_bytes(history_bytes_max)
    }

    #[inline]
    fn full_bytes(history_bytes_max: usize) -> usize {
        BLOCK_BYTES.min(history_bytes_max / 16)
    }

    fn has_usual_buffers(&self, history_bytes_max: usize) -> bool {
        self.bytes.capacity() <= 2 * Block::full_bytes(history_bytes_max)
            && self.entries.capacity() <= 2 * BLOCK_ENTRIES
    }

    fn size(&self) -> usize {
        let chains = self.chains.borrow();
        self.commits.capacity() * size_of::<Commit>()
            + self.entries.capacity() * size_of::<Entry>()
            + self.bytes.capacity()
            + chains.iter().map(Chains::bytes).sum::<usize>()
    }

    /// Of the commits from `offset` on.
    fn first_entry(&self, offset: Offset) -> usize {
        let commit = self
            .commits
            .get(offset.0.saturating_sub(self.first.0) as usize);
        commit.map_or(self.entries.len(), |commit| commit.first_entry as usize)
    }

    fn offset_of(&self, entry: &Entry) -> Offset {
        Offset(self.first.0 + u64::from(entry.commit))
    }

    fn entries_of(&self, offset: Offset) -> &[Entry] {
        &self.entries[self.first_entry(offset)..self.first_entry(offset.next())]
    }

    fn change(&self, entry: &Entry, catalog: &Catalog) -> Change<'_> {
        let [old, new] = self.images(entry);
        let layout = catalog.table(entry.table).layout();
        let changed = old
            .zip(new)
            .map(|(old, new)| layout.with_changed_cells(layout.changed(old, new), old, new));
        Change {
            table: entry.table,
            old,
            new,
            columns: changed.unwrap_or(ColumnMask(u128::MAX)),
        }
    }

    fn images(&self, entry: &Entry) -> RowVersions<'_> {
        RowPair::split(&self.bytes[entry.start as usize..], entry.lengths)
    }

    /// Returns what it has spent on filing the changes that the chain lacked.
    fn follow_chain(
        &self,
        key: &ChainKey,
        first: usize,
        budget: &Budget,
        found: impl FnMut(usize) -> bool,
    ) -> usize {
        let (mut all, before) = (self.chains.borrow_mut(), budget.spent());
        let position = all.iter().position(|it| it.serves(key));
        // It is taken out, since `found` may follow other chains.
        let mut chains = position.map_or_else(|| Chains::new(key), |it| all.swap_remove(it));
        drop(all);
        let unseen = (chains.entries_seen as u32..).zip(&self.entries[chains.entries_seen..]);
        budget.spend((self.entries.len() - chains.entries_seen) / SKIPS_PER_ROW);
        for (position, entry) in unseen.filter(|(_, entry)| entry.table == key.table.id()) {
            chains.add(key, (position, self.offset_of(entry)), self.images(entry));
            budget.spend(1);
        }
        chains.entries_seen = self.entries.len();
        let filed = budget.spent() - before;
        chains.follow(key, first, found);
        let mut all = self.chains.borrow_mut();
        all.truncate(CHAINS_MAX - 1);
        all.push(chains);
        filed
    }
}
