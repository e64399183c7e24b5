//! Decides whether queries that read a table with a rule are replayed, without counting their work.
//!
//! A replay cannot go in slices, so it must be bounded. But a limit on its real work would show the
//! hidden rows that it passes, to a player who pads a query up to that limit. So each binding is
//! judged before it searches, as if every row of a table fitted it. What is admitted has no limit.
//!
//! Of the world, a forecast knows roughly how large each table is and how often it was written, and
//! what a rule itself had to do. No condition in a query bears on any of those.

use crate::budget::{SHORT_WORK_MAX, work};
use crate::read::Snapshot;
use crate::resume::CHANGE_WORK;
use hashbrown::HashMap;
use smallvec::SmallVec;
use worldkeep_protocol::{QueryError, QueryId};
use worldkeep_query::{AnchorRows, Filter, HiddenSearch, Meter, Selection, too_large};
use worldkeep_schema::{ColumnMask, Offset, TableId};

/// A forecast is for the worst case, so it may come to this many times the limit on real work.
const WORST_CASE_FACTOR: usize = 16;
/// A table counts as written so many times in each commit, up to the second number in all.
const WRITES_MIN: (usize, usize) = (8, 512);
/// The history finds a key's changes through chains, which all resumes share. So many of them on
/// one table are free, and a key counts as having one in so many of its table's changes.
const FREE_CHAINS: usize = 4;
const WRITES_PER_KEYED_WRITE: usize = 16;
/// So many changes to the rows that a rule looks up are paid for beforehand, and so do not show.
const RULE_CHANGES: usize = 64;
const SIZE_MIN: usize = 16;

pub(crate) struct Forecast {
    limit: usize,
    spent: usize,
    from: Offset,
    /// Whether the rows of a binding's result are read, as they are when a view moves.
    pub reads_results: bool,
    writes: SmallVec<[(TableId, usize); 4]>,
    chains: SmallVec<[(TableId, ColumnMask); 8]>,
    binding: Binding,
    /// For each query, how many more bindings to the same visible rows have been paid for.
    repeats: HashMap<QueryId, usize>,
}

/// The one that is under way.
#[derive(Default)]
struct Binding {
    /// Of its searches so far.
    work: usize,
    /// Of keeping its topics through the gap.
    kept: usize,
    /// Whether a rule has looked rows up, and whether any search goes beyond the keys that rules open.
    follows_rule: bool,
    is_wide: bool,
    /// Of the searches that are not known to be made, and whether any has a link.
    unread: (usize, bool),
    /// Whether it follows a search with a link, so that hidden partners can have it bound again.
    is_restless: bool,
}

/// Selections of one form.
struct Search<'s> {
    table: TableId,
    equal: ColumnMask,
    count: usize,
    /// How many of them can have the same key.
    overlapping: usize,
    tests: usize,
    /// Each one's table, and whether a row may pass any number of partners there.
    links: &'s [(TableId, bool)],
    is_sorted: bool,
}

fn sum(terms: impl IntoIterator<Item = usize>) -> usize {
    terms.into_iter().fold(0, usize::saturating_add)
}

fn product<const N: usize>(factors: [usize; N]) -> usize {
    factors.into_iter().fold(1, usize::saturating_mul)
}

impl Forecast {
    /// For the commits after `from`, in place of a limit of `work_max`.
    pub fn new(from: Offset, work_max: usize) -> Box<Forecast> {
        Box::new(Forecast {
            limit: work_max.saturating_mul(WORST_CASE_FACTOR),
            spent: 0,
            from,
            reads_results: false,
            writes: SmallVec::new(),
            chains: SmallVec::new(),
            binding: Binding::default(),
            repeats: HashMap::new(),
        })
    }

    pub fn is_exceeded(&self) -> bool {
        self.spent > self.limit
    }

    /// Only for work that no hidden row can have caused by fitting a query.
    pub fn spend(&mut self, work: usize) -> Result<(), QueryError> {
        self.spent = self.spent.saturating_add(work);
        match self.is_exceeded() {
            true => Err(too_large("a replay could take too long")),
            false => Ok(()),
        }
    }

    /// Hears of a search among rows that may be hidden.
    pub fn add_hidden(&mut self, snapshot: Snapshot, search: &HiddenSearch) {
        let (first, count) = (&search.filters[0], search.filters.len() * search.copies);
        let equal = (search.filters.iter()).fold(first.equal.0, |all, it| all & it.equal.0);
        let is_only_key = |it: &Filter| it.tests.is_empty() && it.equal.0 == equal;
        self.binding.is_wide |=
            search.rule_columns.is_empty() || search.is_sorted || !search.links.is_empty();
        // A rule's own links are the game's to keep short, as they are in a commit.
        let links = (search.links.iter().enumerate())
            .map(|(n, &(far, is_one))| (far, !is_one && n >= search.rule_links));
        let search = Search {
            table: first.table,
            equal: ColumnMask(equal | search.rule_columns.0),
            count,
            overlapping: match search.filters.iter().all(is_only_key) {
                true => search.copies,
                false => count,
            },
            tests: search.tests,
            links: &SmallVec::<[_; 2]>::from_iter(links),
            is_sorted: search.is_sorted,
        };
        self.add(snapshot, &search);
    }

    /// Hears of a search among public rows.
    pub fn add_open(&mut self, snapshot: Snapshot, selection: &Selection, is_sorted: bool) {
        let Selection { filter, links } = selection;
        let is_crowded = !links.is_empty() && snapshot.has_crowded_link(selection);
        let search = Search {
            table: filter.table,
            equal: filter.equal,
            count: 1,
            overlapping: 1,
            tests: filter.tests.len() + sum(links.iter().map(|it| it.filter.tests.len())),
            links: &Vec::from_iter(links.iter().map(|it| (it.filter.table, is_crowded))),
            is_sorted,
        };
        self.add(snapshot, &search);
    }

    /// The rows that a binding follows, unless the search for them could take too long.
    pub fn follow<'a>(
        &mut self,
        snapshot: Snapshot<'a, '_>,
        selections: &[Selection],
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        if meter == Meter::Rule {
            self.binding.follows_rule = true;
            // Which chains exist depends on earlier queries.
            let done = || {
                [
                    snapshot.budget.hidden_work(),
                    snapshot.history.chain_work.get(),
                ]
            };
            let before = done();
            let rows = snapshot.followed_rows(selections, meter);
            let [all, chains] = [0, 1].map(|n| done()[n] - before[n]);
            if let work @ SHORT_WORK_MAX.. = all.saturating_sub(chains) {
                self.binding.work = self.binding.work.saturating_add(work.next_power_of_two());
            }
            return self.admit().map(|()| rows);
        }
        for selection in selections.iter().filter(|_| meter == Meter::Open) {
            self.add_open(snapshot, selection, false);
        }
        let (work, has_links) = std::mem::take(&mut self.binding.unread);
        self.binding.work = self.binding.work.saturating_add(work);
        self.binding.is_restless |= meter == Meter::Hidden && has_links;
        self.admit()?;
        Ok(snapshot.followed_rows(selections, meter))
    }

    /// Judges the binding so far by itself, since it may turn out to have been paid for.
    pub fn admit(&mut self) -> Result<(), QueryError> {
        let work = sum([self.binding.work, self.binding.kept]);
        match work > self.limit {
            true => self.spend(work),
            false => Ok(()),
        }
    }

    /// Ends a binding that was `charged` so much. It `is_repeat` if the visible rows that it follows
    /// are as they were.
    pub fn settle(
        &mut self,
        snapshot: Snapshot,
        (id, charged): (QueryId, usize),
        is_repeat: bool,
    ) -> Result<(), QueryError> {
        let binding = std::mem::take(&mut self.binding);
        let price = sum([binding.work, binding.unread.0, charged]);
        let later = (snapshot.world.offset().0 - snapshot.offset.0) as usize;
        let repeats = self.repeats.entry(id).or_default();
        let own = match (is_repeat, *repeats) {
            (true, 1..) => 0,
            (true, 0) => price,
            (false, _) if self.reads_results => sum([price, binding.kept]),
            (false, _) => sum([binding.work, binding.kept, charged]),
        };
        if is_repeat {
            *repeats = repeats.saturating_sub(1);
            return self.spend(own);
        }
        // Hidden rows decide which repeats come, so those that may are paid for now. A small query
        // on its player's own keys could not afford that on a large table, and pays as they come.
        let is_wide = binding.is_wide || charged > SHORT_WORK_MAX;
        *repeats = match (binding.is_restless, binding.follows_rule && is_wide) {
            (true, _) => later,
            (false, true) => later.min(RULE_CHANGES),
            (false, false) => 0,
        };
        let ahead = product([*repeats, price]);
        self.spend(sum([own, ahead]))
    }

    fn add(&mut self, snapshot: Snapshot, search: &Search) {
        let (table, commits) = (snapshot.catalog.table(search.table), self.commits(snapshot));
        let writes = self.writes(snapshot, search.table);
        let (mut per_row, mut partner_writes) = (1 + search.tests, 0);
        for &(far, is_crowded) in search.links {
            let writes = self.writes(snapshot, far);
            let partners = usize::from(is_crowded) * (size(snapshot, far) + writes);
            per_row = sum([per_row, work::LOOKUP, product([partners, 1 + search.tests])]);
            partner_writes += writes;
        }
        // Then every row with the key is in the result, and so is visible.
        let is_exact = search.tests == 0 && search.links.is_empty() && !search.is_sorted;
        let stored = match () {
            () if table.holds_events() => 0,
            () if table.is_identified_by(search.equal) => 1,
            () if is_exact && snapshot.has_index_on(table, search.equal) => 0,
            () => size(snapshot, search.table),
        };
        let (passed, mut kept) = match is_exact {
            true => (
                writes / WRITES_PER_KEYED_WRITE,
                usize::from(!self.is_chain_free(search)) * writes,
            ),
            false => {
                let passed = product([search.overlapping, writes]);
                (
                    passed,
                    sum([product([passed, per_row]), writes * CHANGE_WORK]),
                )
            }
        };
        let found = sum([work::LOOKUP, product([stored, per_row])]);
        let read = sum([product([search.count, found]), passed]);
        // A written partner may lead to every row, and a ranking may have to be read again.
        if !table.holds_events() {
            let ranked = usize::from(search.is_sorted);
            let reads = commits.min(partner_writes + ranked * writes) + ranked;
            kept = sum([kept, product([reads, read])]);
        }
        let tried_partners = product([search.count, partner_writes]);
        let binding = &mut self.binding;
        binding.kept = sum([binding.kept, kept, tried_partners]);
        binding.unread.0 = binding.unread.0.saturating_add(read);
        binding.unread.1 |= !search.links.is_empty();
    }

    fn is_chain_free(&mut self, search: &Search) -> bool {
        let chain = (search.table, search.equal);
        let known = self.chains.iter().filter(|it| it.0 == search.table);
        if known.count() < FREE_CHAINS && !self.chains.contains(&chain) {
            self.chains.push(chain);
        }
        self.chains.contains(&chain)
    }

    fn commits(&self, snapshot: Snapshot) -> usize {
        (snapshot.world.offset().0 - self.from.0) as usize
    }

    /// At least as many as the table had in the gap.
    fn writes(&mut self, snapshot: Snapshot, table: TableId) -> usize {
        if let Some(&(_, known)) = self.writes.iter().find(|it| it.0 == table) {
            return known;
        }
        let least = (WRITES_MIN.0 * self.commits(snapshot)).min(WRITES_MIN.1);
        let rough = match snapshot.history.count_changes(self.from, table) {
            count if count > least => count.next_power_of_two(),
            _ => least,
        };
        self.writes.push((table, rough));
        rough
    }
}

fn size(snapshot: Snapshot, table: TableId) -> usize {
    snapshot.rough_size(table).max(SIZE_MIN)
}
