//! The indexes that let a search stay among the rows that a rule shows, and what a publish says of them.

use super::parts::{is_viewers, keys_of};
use super::{Parts, Rule};
use crate::{Catalog, Flag, IndexPath, Table};
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, TableId};

/// One that a table needs, unless it has one that serves as well.
pub(crate) struct WantedIndex {
    pub table: TableId,
    /// Its first columns, in any order.
    pub leading: ColumnMask,
    /// The columns by which it sorts the rows under those. A hash index has none.
    pub sorted: Vec<u16>,
    pub flag: Option<Arc<Flag>>,
    /// Whether no ordered index will do.
    pub must_hash: bool,
    /// The columns by which one that serves may go on to sort.
    pub may_sort_by: ColumnMask,
    /// Whether one that serves must have just these columns, with the leading ones in the table's order.
    pub must_match: bool,
}

impl WantedIndex {
    fn on(table: TableId, leading: ColumnMask) -> WantedIndex {
        WantedIndex {
            table,
            leading,
            sorted: Vec::new(),
            flag: None,
            must_hash: false,
            may_sort_by: ColumnMask::ALL,
            must_match: false,
        }
    }

    pub fn is_served_by(&self, path: &IndexPath) -> bool {
        let count = self.leading.count();
        path.flag == self.flag
            && !(self.must_hash && path.ordered)
            && path.known_prefix(self.leading) == count
            && (path.ordered || path.mask == self.leading)
            && path.columns[count..].starts_with(&self.sorted)
            && self.may_sort_by.includes(path.mask)
            && (!self.must_match
                || path.columns[..count].is_sorted() && path.columns[count..] == self.sorted)
    }
}

impl Rule {
    /// The most needed come first.
    pub fn wanted_indexes(&self, catalog: &Catalog) -> Vec<WantedIndex> {
        let table = catalog.table(self.plan.table());
        let (mut wanted, mut copies) = (Vec::new(), Vec::new());
        for parts in self.searched_branches(table) {
            let (leading, gate) = (parts.guard.leading, &parts.guard.gate);
            // These find the rows to refile when a hint changes.
            wanted.extend(gate.hints().iter().map(|hint| WantedIndex {
                must_hash: true,
                ..WantedIndex::on(table.id(), hint.columns())
            }));
            // Their hidden rows do not linger, so a reader from before finds its own by these.
            let gained = gate.hints().iter().filter(|it| table.can_be_gained(it));
            copies.extend(gained.map(|hint| WantedIndex {
                must_hash: true,
                ..WantedIndex::on(table.id(), gate.keys | hint.columns())
            }));
            let may_sort_by = parts.guard.sorting_columns(table);
            let copy = |leading, sorted| WantedIndex {
                flag: gate.flag.clone(),
                may_sort_by,
                sorted,
                ..WantedIndex::on(table.id(), leading)
            };
            let mut has_keys_alone = leading.is_empty() && gate.flag.is_none();
            for path in table.paths() {
                if !self.is_worth_copying(parts, path) || !self.may_steer(parts, path) {
                    continue;
                }
                let others = path
                    .columns
                    .iter()
                    .take_while(|&&it| may_sort_by.contains(it.into()))
                    .filter(|&&it| !leading.contains(it.into()));
                match (path.ordered, has_keys_alone) {
                    (true, false) => wanted.push(copy(leading, others.copied().collect())),
                    (true, true) => copies.push(copy(leading, others.copied().collect())),
                    (false, _) => copies.push(copy(leading | path.mask, Vec::new())),
                }
                has_keys_alone |= path.ordered;
            }
            wanted.extend((!has_keys_alone).then(|| copy(leading, Vec::new())));
            copies.extend(self.skipping_indexes(table, parts));
            // A search that lacks the values of the rule's semi-joins falls back on the declared indexes.
            let unjoined = gate.keys | parts.guard.compared | parts.guard.revealed;
            for path in table
                .paths()
                .iter()
                .filter(|it| leading != gate.keys && it.ordered)
            {
                if path.known_prefix(unjoined) > 0 {
                    copies.push(WantedIndex {
                        flag: None,
                        ..copy(
                            ColumnMask(0),
                            path.columns[..path.known_prefix(may_sort_by)].to_vec(),
                        )
                    });
                }
            }
        }
        let looked_up = self.parts.iter().flat_map(|parts| &parts.looked_up);
        for (id, columns) in looked_up.copied().chain(self.viewers_keys(catalog)) {
            let table = catalog.table(id);
            let is_served =
                columns.is_empty() || table.holds_events() || table.is_indexed_by(columns);
            wanted.extend((!is_served).then(|| WantedIndex::on(id, columns)));
        }
        wanted.extend(copies);
        wanted
    }

    /// Under an exclusion, each declared index needs an ordered form and its [twin](Table::twin_of).
    fn skipping_indexes(&self, table: &Table, parts: &Parts) -> Vec<WantedIndex> {
        let (guard, mut wanted) = (&parts.guard, Vec::new());
        let Some(excluded) = guard.exclusion.map(|it| it.column as u16) else {
            return wanted;
        };
        for path in table.paths() {
            if !self.is_worth_copying(parts, path)
                || (guard.leading | guard.revealed).includes(path.mask)
            {
                continue;
            }
            let sorted =
                (path.columns.iter().copied()).filter(|&it| !guard.leading.contains(it.into()));
            let of_twin = [excluded]
                .into_iter()
                .chain(sorted.clone().filter(|&it| it != excluded));
            wanted.extend(
                [sorted.collect(), of_twin.collect()].map(|sorted| WantedIndex {
                    sorted,
                    flag: guard.gate.flag.clone(),
                    must_match: true,
                    ..WantedIndex::on(table.id(), guard.leading)
                }),
            );
        }
        wanted
    }

    /// The columns by which it picks the rows that mention the viewer.
    fn viewers_keys(&self, catalog: &Catalog) -> impl Iterator<Item = (TableId, ColumnMask)> {
        let inner = self.plan.subqueries.iter().flat_map(|it| &it.branches);
        let anchors = self
            .plan
            .branches
            .iter()
            .chain(inner)
            .flat_map(|it| &it.anchors);
        (anchors.filter(|it| is_viewers(&it.step))).map(|it| keys_of(catalog, &it.step))
    }

    /// Those under whose keys there can be many stored rows.
    fn searched_branches(&self, table: &Table) -> impl Iterator<Item = &Parts> {
        let all = self.parts.iter().filter(|_| !table.holds_events());
        all.filter(|parts| !parts.guard.gate.keys.includes(table.key_columns()))
    }

    /// A unique hash index gives one row, which is tested. And the viewer's own rows are few enough
    /// to do without an index that is there for another branch's keys.
    fn is_worth_copying(&self, parts: &Parts, path: &IndexPath) -> bool {
        let is_for = |other: &Parts| other.guard.gate.keys.includes(path.mask);
        let is_of_other_branch = parts.has_own_keys && self.parts.iter().any(is_for);
        !(path.unique && !path.ordered
            || is_of_other_branch
            || parts.guard.leading.includes(path.mask))
    }

    /// Whether a search could be narrowed by more of the index than the branch's keys.
    fn may_steer(&self, parts: &Parts, path: &IndexPath) -> bool {
        let (open, leading) = (parts.guard.passing_columns(), parts.guard.leading);
        !leading.includes(ColumnMask::of(&path.columns[..path.known_prefix(open)]))
    }

    /// What the game's programmer should know of searches under it.
    pub fn notes(&self, table: &Table) -> Vec<String> {
        let (name, mut notes) = (table.name(), Vec::new());
        if !self.revealed.is_empty() {
            let columns = table.names_of(self.revealed);
            notes.push(format!(
                "let a player who times queries on `{name}` try values of ({columns}) in rows that its rule hides"
            ));
        }
        for parts in self
            .searched_branches(table)
            .filter(|it| it.guard.has_remainder() && it.guard.exclusion.is_none())
        {
            let guard = &parts.guard;
            // One range of whole numbers is narrowed without meeting a hidden row.
            let is_one_range =
                guard.compared.count() == 1 && !guard.compared.intersects(table.float_columns());
            let ranged = if is_one_range {
                guard.compared
            } else {
                ColumnMask(0)
            };
            let indexes = table
                .paths()
                .iter()
                .filter(|it| self.is_worth_copying(parts, it));
            let indexed = ColumnMask::from_iter(indexes.map(|path| path.mask));
            let unused = indexed & !(guard.leading | ranged | guard.revealed);
            let rows = match guard.leading | guard.compared {
                ColumnMask(0) => "the whole table".to_owned(),
                keys => format!(
                    "all the rows that its rule finds by ({})",
                    table.names_of(keys)
                ),
            };
            let columns = table.names_of(unused);
            let note = format!(
                "answer players' searches of `{name}` by ({columns}) by scanning {rows}; \
                 if those values are no secret, end the rule with `REVEALING {columns}`"
            );
            if !unused.is_empty() && !notes.contains(&note) {
                notes.push(note);
            }
        }
        notes
    }
}
