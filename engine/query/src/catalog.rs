//! A schema, prepared for planning: its tables' layouts, indexes and rules.

use crate::error::Result;
use crate::field_path::FieldPath;
use crate::rule::{Rule, WantedIndex};
use crate::scalar::{integer_limits, is_float, present_type};
use crate::{Flag, Guard, Hint, Key, Plan, Scalar, contain_panic, parse, plan};
use smallvec::SmallVec;
use std::sync::{Arc, OnceLock};
use worldkeep_protocol::TableShape;
use worldkeep_schema::limits::{FIRST_ADDED_INDEX, FIRST_CELL_COLUMN};
use worldkeep_schema::{
    Codec, ColumnMask, Field, Grid, IndexDef, IndexKind, Reader, RowLayout, Schema, SchemaError,
    TableDef, TableId, TableKind, Type, Visibility,
};

/// For one table. A rule that wants more is as safe, but some of its searches are slower.
const ADDED_INDEXES_MAX: usize = 24;

#[derive(Debug, Default)]
pub struct Catalog {
    /// By id.
    tables: Vec<Option<Arc<Table>>>,
}

#[derive(Debug)]
pub struct Table {
    definition: TableDef,
    layout: RowLayout,
    /// By column, once a query has named it.
    shared_types: Box<[OnceLock<Arc<Type>>]>,
    /// By column, what its name and type take in a shape.
    encoded_columns: OnceLock<Box<[usize]>>,
    /// The declared ones, those for rules' partners, and then the added ones.
    paths: Vec<IndexPath>,
    declared_paths: usize,
    first_added_path: usize,
    rule: Option<Result<Arc<Rule>>>,
}

/// The encoded values of an index's columns, in its order.
pub type HashKey = SmallVec<[u8; 32]>;

/// A way to find rows without reading the whole table.
#[derive(Debug)]
pub struct IndexPath {
    /// A position in the table's indexes, from [`FIRST_ADDED_INDEX`] on if a rule adds it, or `None` for its primary key.
    pub index: Option<usize>,
    pub columns: Vec<u16>,
    pub mask: ColumnMask,
    pub ordered: bool,
    pub unique: bool,
    /// If set, it has only the rows that pass this.
    pub flag: Option<Arc<Flag>>,
    /// Set if its last columns are cells: their grid, and the columns that they are computed from.
    pub cells: Option<(Grid, Vec<u16>)>,
}

/// Checks that every visibility rule can be enforced. A publish must pass this.
pub fn check_rules(schema: &Schema) -> std::result::Result<(), SchemaError> {
    let catalog = Catalog::new(schema);
    for table in catalog.tables() {
        let comments = match &table.definition.visibility {
            Visibility::Rule(text) => parse::check_comments(text),
            _ => Ok(()),
        };
        comments.and(table.rule()).map_err(|error| {
            SchemaError(format!(
                "table `{}`: visibility rule: {error}",
                table.name()
            ))
        })?;
    }
    Ok(())
}

impl Catalog {
    /// A table whose rule cannot be planned can be read by administrators only.
    pub fn new(schema: &Schema) -> Catalog {
        let mut catalog = Catalog::default();
        for definition in &schema.tables {
            let id = usize::from(definition.id.0);
            (catalog.tables).resize_with(catalog.tables.len().max(id + 1), || None);
            catalog.tables[id] = Some(Arc::new(Table::new(definition)));
        }
        for definition in &schema.tables {
            let Visibility::Rule(text) = &definition.visibility else {
                continue;
            };
            let rule = contain_panic(|| Rule::new(&catalog, catalog.table(definition.id), text));
            let rule = rule.map(Arc::new);
            catalog.table_mut(definition.id).rule = Some(rule);
        }
        for (table, columns) in catalog.unindexed_rule_columns() {
            catalog.table_mut(table).add_partner_index(columns);
        }
        for wanted in Vec::from_iter(catalog.rules().flat_map(|it| it.wanted_indexes(&catalog))) {
            catalog.table_mut(wanted.table).add_index(wanted);
        }
        catalog
    }

    /// An administrator's plan ignores the rules, so plans must not be shared across `admin`.
    pub fn plan(&self, text: &str, admin: bool) -> Result<Plan> {
        self.plan_counting(text, admin, &mut 0)
    }

    /// The same, and adds what it took to `work`, in rows read, whether or not it succeeds.
    pub fn plan_counting(&self, text: &str, admin: bool, work: &mut usize) -> Result<Plan> {
        // Parsing takes about as long for each byte of text as reading a row does.
        *work += text.len();
        let reader = if admin {
            plan::Reader::Admin
        } else {
            plan::Reader::Player
        };
        contain_panic(|| Plan::new(self, parse::query(self, text, admin)?, reader, work))
    }

    /// The sets of columns that rules look values up in, and that no index has whole.
    fn unindexed_rule_columns(&self) -> Vec<(TableId, ColumnMask)> {
        let mut lacking = Vec::from_iter(self.rules().flat_map(|rule| rule.lookups(self)));
        lacking.retain(|&(table, columns)| {
            let has_all =
                |path: &IndexPath| path.known_prefix(columns) == columns.0.count_ones() as usize;
            let table = self.table(table);
            // The rule may ask for NULL in an optional column.
            let is_optional = |&it: &usize| matches!(table.column_type(it), Type::Option(_));
            let optional = (0..table.layout.column_count()).filter(is_optional);
            let non_null = ColumnMask(optional.fold(columns.0, |mask, it| mask & !(1 << it)));
            !table.is_identified_by(non_null) && !table.paths.iter().any(has_all)
        });
        lacking.sort_unstable_by_key(|&(table, columns)| (table, columns.0));
        lacking.dedup();
        lacking
    }

    fn rules(&self) -> impl Iterator<Item = &Rule> {
        (self.tables()).filter_map(|table| table.rule.as_ref()?.as_deref().ok())
    }

    #[inline]
    pub fn get(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))?.as_deref()
    }

    /// For ids that came from this catalog.
    #[inline]
    pub fn table(&self, id: TableId) -> &Table {
        self.get(id).expect("a table of this schema")
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> + Clone {
        self.tables.iter().flatten().map(Arc::as_ref)
    }

    /// For what may outlast this catalog.
    pub fn shared_table(&self, id: TableId) -> Arc<Table> {
        self.tables[usize::from(id.0)]
            .clone()
            .expect("a table of this schema")
    }

    fn table_mut(&mut self, id: TableId) -> &mut Table {
        let table = self.tables[usize::from(id.0)]
            .as_mut()
            .and_then(Arc::get_mut);
        table.expect("a table that is not yet shared")
    }
}

/// Those of a grid end with cells in place of coordinates.
fn filed_columns(index: &IndexDef) -> Vec<u16> {
    let Some(grid) = index.grid else {
        return index.columns.clone();
    };
    let cells = (FIRST_CELL_COLUMN as u16..).take(grid.axes());
    (grid.split(&index.columns).0.iter().copied().chain(cells)).collect()
}

fn cells_among(layout: &RowLayout, columns: &[u16]) -> Option<(Grid, Vec<u16>)> {
    layout.cell_columns(ColumnMask::of(columns)).next()?;
    layout.grid().map(|(grid, axes)| (grid, axes.to_vec()))
}

impl Table {
    fn new(definition: &TableDef) -> Table {
        let layout = definition.layout();
        let path = |index, columns: &[u16], kind, unique| IndexPath {
            index,
            columns: columns.to_vec(),
            mask: ColumnMask::of(columns),
            cells: cells_among(&layout, columns),
            ordered: kind == IndexKind::Ordered,
            unique,
            flag: None,
        };
        let key = (definition.kind == TableKind::Rows)
            .then(|| path(None, &definition.key, IndexKind::Hash, true));
        let indexes = (definition.indexes.iter().enumerate())
            .map(|(n, index)| path(Some(n), &filed_columns(index), index.kind, index.unique));
        let paths = Vec::from_iter(key.into_iter().chain(indexes));
        Table {
            definition: definition.clone(),
            layout,
            shared_types: vec![OnceLock::new(); definition.columns.len()].into(),
            encoded_columns: OnceLock::new(),
            declared_paths: paths.len(),
            first_added_path: paths.len(),
            paths,
            rule: None,
        }
    }

    pub(crate) fn path_to(&self, column: usize) -> FieldPath {
        let copy = || Arc::new(self.column_type(column).clone());
        FieldPath::new(self.shared_types[column].get_or_init(copy).clone())
    }

    fn add_partner_index(&mut self, mask: ColumnMask) {
        self.paths.push(IndexPath {
            index: Some(self.definition.indexes.len() + self.partner_paths().len()),
            columns: self.positions(mask).map(|column| column as u16).collect(),
            mask,
            ordered: false,
            unique: false,
            flag: None,
            cells: None,
        });
        self.first_added_path = self.paths.len();
    }

    fn add_index(&mut self, wanted: WantedIndex) {
        let added = self.added_paths().len();
        if added == ADDED_INDEXES_MAX || self.paths.iter().any(|it| wanted.is_served_by(it)) {
            return;
        }
        let leading = self.positions(wanted.leading).map(|column| column as u16);
        let columns = Vec::from_iter(leading.chain(wanted.sorted.iter().copied()));
        self.paths.push(IndexPath {
            index: Some(FIRST_ADDED_INDEX + added),
            mask: ColumnMask::of(&columns),
            cells: cells_among(&self.layout, &columns),
            columns,
            ordered: !wanted.sorted.is_empty(),
            unique: false,
            flag: wanted.flag,
        });
    }

    #[inline]
    pub fn id(&self) -> TableId {
        self.definition.id
    }

    pub fn name(&self) -> &str {
        &self.definition.name
    }

    pub fn definition(&self) -> &TableDef {
        &self.definition
    }

    #[inline]
    pub fn layout(&self) -> &RowLayout {
        &self.layout
    }

    #[inline]
    pub fn holds_events(&self) -> bool {
        self.definition.kind == TableKind::Events
    }

    #[inline]
    pub fn is_public(&self) -> bool {
        matches!(self.definition.visibility, Visibility::Public)
    }

    /// Its primary key and the indexes that the game declares.
    #[inline]
    pub fn paths(&self) -> &[IndexPath] {
        &self.paths[..self.declared_paths]
    }

    /// The indexes that rules add. Only committed state has them, and not at once after a publish.
    #[inline]
    pub fn added_paths(&self) -> &[IndexPath] {
        &self.paths[self.first_added_path..]
    }

    /// The indexes in which other tables' rules look values up. Every copy of the world has them.
    pub fn partner_paths(&self) -> &[IndexPath] {
        &self.paths[self.declared_paths..self.first_added_path]
    }

    /// How its rule's branches were planned, which the indexes of any table that it reads can change.
    pub fn guards(&self) -> impl Iterator<Item = &Guard> {
        let branches = self.rule.iter().flatten().flat_map(|rule| &rule.parts);
        branches.map(|parts| &*parts.guard)
    }

    /// Those of its rule's branches.
    pub fn flags(&self) -> impl Iterator<Item = &Flag> {
        self.guards().filter_map(|it| it.gate.flag.as_deref())
    }

    /// Whether a viewer can gain a branch with `hint`, and so must not find what that hid before.
    pub fn can_be_gained(&self, hint: &Hint) -> bool {
        (self.guards()).any(|it| it.gate.may_lapse && it.gate.hints().contains(hint))
    }

    /// The hash index of all its rows on exactly `columns`.
    #[inline]
    pub fn hash_path(&self, columns: ColumnMask) -> Option<&IndexPath> {
        let fits = |path: &&IndexPath| !path.ordered && path.mask == columns && path.flag.is_none();
        self.paths.iter().find(fits)
    }

    /// The index in which the rows of `path` that agree in `keys` and in `column` lie together, and in the
    /// same order. It begins with those columns.
    pub fn twin_of(
        &self,
        path: &IndexPath,
        (keys, column): (ColumnMask, usize),
    ) -> Option<&IndexPath> {
        (path.ordered && path.known_prefix(keys) == keys.count()).then_some(())?;
        let ((leading, sorted), column) = (path.columns.split_at(keys.count()), column as u16);
        let columns =
            (leading.iter().chain([&column])).chain(sorted.iter().filter(|&&it| it != column));
        (self.paths.iter())
            .find(|it| it.ordered && it.columns.iter().eq(columns.clone()) && it.flag == path.flag)
    }

    /// The [hash index](Table::hash_path), as in [`IndexPath::index`], and what it files `key` under.
    #[inline]
    pub fn hashed(&self, columns: ColumnMask, key: &[u8]) -> Option<(Option<usize>, HashKey)> {
        let path = self.hash_path(columns)?;
        Some((path.index, path.key_of(self, columns, key)))
    }

    #[inline]
    pub fn all_paths(&self) -> &[IndexPath] {
        &self.paths
    }

    /// What a publish's plan says of searches on it: what they reveal, scan and need.
    pub fn search_notes(&self) -> Vec<String> {
        let rule = self.rule.iter().flatten();
        let added = self.added_paths().iter().map(|path| {
            let columns = self.names(path.columns.iter().map(|&it| it.into()));
            let name = self.name();
            match (&path.flag, &columns[..]) {
                (None, _) => format!("index `{name}` by ({columns}) for a rule"),
                (Some(_), "") => format!("index the rows of `{name}` that its rule may show"),
                (Some(_), _) => {
                    format!("index the rows of `{name}` that its rule may show by ({columns})")
                }
            }
        });
        added.chain(rule.flat_map(|it| it.notes(self))).collect()
    }

    /// The names of `columns`, with commas between them. A cell has that of its coordinate.
    pub fn names(&self, columns: impl IntoIterator<Item = usize>) -> String {
        let stored =
            |column: usize| match (self.layout.grid(), column.checked_sub(FIRST_CELL_COLUMN)) {
                (Some((_, axes)), Some(axis)) => axes[axis].into(),
                _ => column,
            };
        let name = |column: usize| &self.definition.columns[stored(column)].name[..];
        Vec::from_iter(columns.into_iter().map(name)).join(", ")
    }

    pub(crate) fn names_of(&self, columns: ColumnMask) -> String {
        self.names(self.positions(columns))
    }

    /// These columns, and the cells if they follow from those.
    pub(crate) fn with_cells(&self, columns: ColumnMask) -> ColumnMask {
        let has_axes =
            (self.layout.grid()).is_some_and(|it| columns.includes(ColumnMask::of(it.1)));
        let cells = self
            .layout
            .cell_columns(ColumnMask::ALL)
            .filter(|_| has_axes);
        columns | cells.map(|it| ColumnMask(1 << it)).collect()
    }

    /// Whether queries read `column` as a whole number.
    pub fn holds_integers(&self, column: usize) -> bool {
        integer_limits(present_type(self.column_type(column))).is_some()
    }

    pub(crate) fn float_columns(&self) -> ColumnMask {
        let floats = (self.positions(ColumnMask::ALL))
            .filter(|&it| is_float(present_type(self.column_type(it))));
        floats.map(|column| ColumnMask(1 << column)).collect()
    }

    #[inline]
    pub fn key_columns(&self) -> ColumnMask {
        ColumnMask::of(&self.definition.key)
    }

    /// An error if the table has a rule that cannot be enforced.
    pub(crate) fn rule(&self) -> Result<Option<Arc<Rule>>> {
        self.rule.clone().transpose()
    }

    #[inline]
    pub fn all_columns(&self) -> ColumnMask {
        ColumnMask(u128::MAX.unbounded_shr(128 - self.layout.column_count() as u32))
    }

    #[inline]
    pub fn column_type(&self, column: usize) -> &Type {
        self.layout.column_type(column)
    }

    #[inline]
    pub fn value(&self, row: &[u8], column: usize) -> Scalar {
        Scalar::read(self.column_type(column), self.layout.column(row, column))
    }

    /// The encoded values of `columns`, in the table's order.
    #[inline]
    pub fn values<'r>(&self, row: &'r [u8], columns: ColumnMask) -> impl Iterator<Item = &'r [u8]> {
        let reach = 128 - columns.0.leading_zeros() as usize;
        let values = self.layout.split(row).take(reach).enumerate();
        let cells = (self.layout.cell_columns(columns)).map(move |it| self.layout.column(row, it));
        (values.filter_map(move |(column, value)| columns.contains(column).then_some(value)))
            .chain(cells)
    }

    #[inline]
    pub fn key_of(&self, row: &[u8], columns: ColumnMask) -> Key {
        let mut key = Key::new();
        (self.values(row, columns)).for_each(|value| key.extend_from_slice(value));
        key
    }

    /// Undoes [`Table::key_of`].
    pub fn split_key<'k>(
        &self,
        key: &'k [u8],
        columns: ColumnMask,
    ) -> impl Iterator<Item = (usize, &'k [u8])> {
        let mut reader = Reader::new(key);
        self.positions(columns).map(move |column| {
            let value = reader.span(|reader| self.column_type(column).skip(reader));
            (column, value.expect("a valid key"))
        })
    }

    /// How rows look with only `columns`, which include the key.
    pub fn shape(&self, columns: ColumnMask) -> TableShape {
        let chosen: Vec<usize> = self.positions(columns).collect();
        let in_key = |n: &u16| (self.definition.key).contains(&(chosen[usize::from(*n)] as u16));
        let all = self.definition.columns.iter().enumerate();
        let left_out = (all.filter(|&(n, _)| !columns.contains(n))).map(|(_, it)| &it.name);
        TableShape {
            unselected: (self.definition.columns.len() - chosen.len()) as u16,
            gone: left_out.chain(&self.definition.gone).cloned().collect(),
            table: self.id(),
            order: Vec::new(),
            source: String::new(),
            name: self.name().to_owned(),
            kind: self.definition.kind,
            key: (0..chosen.len() as u16).filter(in_key).collect(),
            columns: (chosen.iter().map(|&n| self.definition.columns[n].clone())).collect(),
        }
    }

    /// About how long that is when encoded, which repeats an array's type for each element.
    pub fn shape_bytes(&self, columns: ColumnMask) -> usize {
        let TableDef {
            columns: all, gone, ..
        } = &self.definition;
        let encoded = (self.encoded_columns)
            .get_or_init(|| all.iter().map(|it| it.to_bytes().len()).collect());
        let names = all.iter().map(|it| &it.name).chain(gone).map(String::len);
        names
            .chain(self.positions(columns).map(|it| encoded[it]))
            .sum()
    }

    /// The shape of a count of its rows, which is one row without a key.
    pub fn count_shape(&self, column: &str) -> TableShape {
        TableShape {
            columns: vec![Field::new(column, Type::U64)],
            gone: Vec::new(),
            ..self.shape(ColumnMask(0))
        }
    }

    pub fn positions(&self, columns: ColumnMask) -> impl Iterator<Item = usize> + use<> {
        let stored =
            (0..self.layout.column_count()).filter(move |&column| columns.contains(column));
        stored.chain(self.layout.cell_columns(columns))
    }

    /// Whether knowing `columns` narrows a search through some index.
    pub fn is_indexed_by(&self, columns: ColumnMask) -> bool {
        self.paths()
            .iter()
            .any(|path| path.known_prefix(columns) > 0)
    }

    /// Whether some index narrows a search by `column`, if `others` are known too.
    pub(crate) fn finds_by(&self, column: usize, others: ColumnMask) -> bool {
        let known = ColumnMask(others.0 | 1 << column);
        (self.paths().iter()).any(|p| p.columns[..p.known_prefix(known)].contains(&(column as u16)))
    }

    /// Whether at most one row has any given values in `columns`, of which none is NULL.
    pub fn is_identified_by(&self, columns: ColumnMask) -> bool {
        (self.paths().iter()).any(|path| path.unique && path.is_covered_by(columns))
    }
}

impl IndexPath {
    /// What a hash index files the rows under whose `columns`, which include its own, hold `key`.
    #[inline]
    pub fn key_of(&self, table: &Table, columns: ColumnMask, key: &[u8]) -> HashKey {
        if self.mask == columns && self.columns.is_sorted() {
            return SmallVec::from_slice(key);
        }
        let value = |&column: &u16| {
            table
                .split_key(key, columns)
                .find(|it| it.0 == usize::from(column))
        };
        self.columns
            .iter()
            .filter_map(value)
            .flat_map(|it| it.1)
            .copied()
            .collect()
    }

    /// For one that the game did not declare.
    pub fn definition(&self) -> IndexDef {
        let mut columns = self.columns.clone();
        if let Some((_, axes)) = &self.cells {
            columns.splice(columns.len() - axes.len().., axes.iter().copied());
        }
        IndexDef {
            name: "rule".into(),
            columns,
            grid: self.cells.as_ref().map(|it| it.0),
            kind: if self.ordered {
                IndexKind::Ordered
            } else {
                IndexKind::Hash
            },
            unique: false,
        }
    }

    /// Whether it files the same rows in the same way.
    pub fn is_like(&self, other: &IndexPath) -> bool {
        (&self.columns, self.ordered, &self.flag) == (&other.columns, other.ordered, &other.flag)
            && self.cells == other.cells
    }

    #[inline]
    pub fn is_covered_by(&self, columns: ColumnMask) -> bool {
        self.mask.0 & !columns.0 == 0
    }

    /// How many leading columns a search can use if it knows `columns`.
    #[inline]
    pub fn known_prefix(&self, columns: ColumnMask) -> usize {
        match self.ordered || self.is_covered_by(columns) {
            true => (self
                .columns
                .iter()
                .take_while(|&&n| columns.contains(n.into())))
            .count(),
            false => 0,
        }
    }
}
