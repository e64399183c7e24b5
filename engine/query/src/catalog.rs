//! A schema, prepared for planning: its tables' layouts, indexes and rules.

use crate::error::Result;
use crate::positions::AmbiguousPositions;
use crate::rule::Rule;
use crate::{Key, Plan, Scalar, contain_panic, parse, plan};
use std::sync::Arc;
use worldkeep_protocol::TableShape;
use worldkeep_schema::{
    ColumnMask, Composite, IndexKind, Reader, RowLayout, Schema, SchemaError, TableDef, TableId,
    TableKind, Type, Visibility,
};

#[derive(Debug, Default)]
pub struct Catalog {
    /// By id.
    tables: Vec<Option<Table>>,
    pub(crate) ambiguous: AmbiguousPositions,
}

#[derive(Debug)]
pub struct Table {
    definition: TableDef,
    layout: RowLayout,
    paths: Vec<Path>,
    rule: Option<Result<Arc<Rule>>>,
    rule_columns: ColumnMask,
}

/// A way to find rows without reading the whole table.
#[derive(Debug)]
pub struct Path {
    /// A position in the table's indexes, or `None` for its primary key.
    pub index: Option<usize>,
    pub columns: Vec<u16>,
    pub mask: ColumnMask,
    pub ordered: bool,
    pub unique: bool,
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
            catalog.tables[id] = Some(Table::new(definition));
        }
        for definition in &schema.tables {
            let Visibility::Rule(text) = &definition.visibility else {
                continue;
            };
            let rule = contain_panic(|| Rule::new(&catalog, catalog.table(definition.id), text));
            let rule = rule.map(Arc::new);
            let table = catalog.tables[usize::from(definition.id.0)].as_mut();
            let table = table.expect("just added");
            table.rule_columns = rule.as_ref().map_or(ColumnMask(0), |rule| rule.columns());
            table.rule = Some(rule);
        }
        catalog
    }

    /// Refuses parameters that give one of these variants or fields by its number.
    #[must_use]
    pub fn refusing<'a>(mut self, positions: impl Iterator<Item = (&'a Composite, usize)>) -> Self {
        positions.for_each(|(within, number)| self.ambiguous.add(within, number));
        self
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
    pub fn unindexed_rule_columns(&self) -> Vec<(TableId, ColumnMask)> {
        let rules = self
            .tables()
            .filter_map(|table| table.rule.as_ref()?.as_ref().ok());
        let mut lacking = Vec::from_iter(rules.flat_map(|rule| rule.lookups(self)));
        lacking.retain(|&(table, columns)| {
            let has_all =
                |path: &Path| path.known_prefix(columns) == columns.0.count_ones() as usize;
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

    #[inline]
    pub fn get(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))?.as_ref()
    }

    /// For ids that came from this catalog.
    #[inline]
    pub fn table(&self, id: TableId) -> &Table {
        self.get(id).expect("a table of this schema")
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> + Clone {
        self.tables.iter().flatten()
    }
}

impl Table {
    fn new(definition: &TableDef) -> Table {
        let path = |index, columns: &[u16], kind, unique| Path {
            index,
            columns: columns.to_vec(),
            mask: ColumnMask::of(columns),
            ordered: kind == IndexKind::Ordered,
            unique,
        };
        let key = (definition.kind == TableKind::Rows)
            .then(|| path(None, &definition.key, IndexKind::Hash, true));
        let indexes = (definition.indexes.iter().enumerate())
            .map(|(n, index)| path(Some(n), &index.columns, index.kind, index.unique));
        Table {
            definition: definition.clone(),
            layout: definition.layout(),
            paths: key.into_iter().chain(indexes).collect(),
            rule: None,
            rule_columns: ColumnMask::default(),
        }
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

    pub fn paths(&self) -> &[Path] {
        &self.paths
    }

    /// An error if the table has a rule that cannot be enforced.
    pub(crate) fn rule(&self) -> Result<Option<Arc<Rule>>> {
        self.rule.clone().transpose()
    }

    /// The columns that the visibility rule restricts.
    pub fn rule_columns(&self) -> ColumnMask {
        self.rule_columns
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
        values.filter_map(move |(column, value)| columns.contains(column).then_some(value))
    }

    #[inline]
    pub fn key_of(&self, row: &[u8], columns: ColumnMask) -> Key {
        let mut key = Key::new();
        (self.values(row, columns)).for_each(|value| key.extend(value.iter().copied()));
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
        TableShape {
            table: self.id(),
            name: self.name().to_owned(),
            kind: self.definition.kind,
            key: (0..chosen.len() as u16).filter(in_key).collect(),
            columns: (chosen.iter().map(|&n| self.definition.columns[n].clone())).collect(),
        }
    }

    fn positions(&self, columns: ColumnMask) -> impl Iterator<Item = usize> + use<> {
        (0..self.layout.column_count()).filter(move |&column| columns.contains(column))
    }

    /// Whether knowing `columns` narrows a search through some index.
    pub fn is_indexed_by(&self, columns: ColumnMask) -> bool {
        self.paths.iter().any(|path| path.known_prefix(columns) > 0)
    }

    /// Whether some index narrows a search by `column`, if `others` are known too.
    pub(crate) fn finds_by(&self, column: usize, others: ColumnMask) -> bool {
        let known = ColumnMask(others.0 | 1 << column);
        (self.paths.iter()).any(|p| p.columns[..p.known_prefix(known)].contains(&(column as u16)))
    }

    /// Whether at most one row has any given values in `columns`, of which none is NULL.
    pub fn is_identified_by(&self, columns: ColumnMask) -> bool {
        (self.paths.iter()).any(|path| path.unique && path.is_covered_by(columns))
    }
}

impl Path {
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
