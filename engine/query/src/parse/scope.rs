//! Finds the tables and the columns that a query names.
//!
//! To a player, a private table looks exactly like one that does not exist.

use crate::error::{Result, invalid, too_large, unsupported};
use crate::field_path::{FieldPath, fields_of};
use crate::scalar::present_type;
use crate::tree::{Column, Term};
use crate::{Catalog, ColumnsRead, SortColumn, Table};
use sqlparser::ast::{self, Expr, Ident, SelectItem};
use std::cell::RefCell;
use std::rc::Rc;
use worldkeep_schema::{ColumnMask, Field, TableId, Visibility};

const SOURCES_MAX: usize = 16;
const ONE_TABLE: &str = "a query returns columns of one table; write `SELECT alias.*`";

/// The tables that an expression can name.
#[derive(Clone)]
pub(super) struct Scope<'c> {
    pub sources: Vec<Source<'c>>,
    pub author: Author,
    /// Inside an `EXISTS`, the scope around it.
    pub outer: Option<Box<Scope<'c>>>,
    /// After `IN` or `NOT EXISTS`, the aliases of the tables around the subquery, which it cannot name.
    pub unreachable: Vec<String>,
    /// All scopes of one text share it.
    pub read: Rc<RefCell<ColumnsRead>>,
}

#[derive(Clone)]
pub(super) struct Source<'c> {
    pub alias: String,
    pub position: usize,
    pub table: &'c Table,
}

/// Whose text is being read. Only a player's is subject to rules.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Author {
    Player,
    Admin,
    Rule,
}

/// Prefers the exact spelling; without quotes, case does not matter.
pub(crate) fn find_named<T>(
    name: &Ident,
    mut items: impl Iterator<Item = T> + Clone,
    name_of: impl Fn(&T) -> &str,
) -> Option<T> {
    let loosely = |item: &T| name_of(item).eq_ignore_ascii_case(&name.value);
    (items.clone().find(|item| name_of(item) == name.value))
        .or_else(|| items.find(|item| name.quote_style.is_none() && loosely(item)))
}

fn single_name(name: &ast::ObjectName) -> Result<&Ident> {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)] => Ok(name),
        _ => Err(invalid(format!("there is no table `{name}`"))),
    }
}

type FindColumn = fn(&Ident, &[Field]) -> Option<usize>;

/// A shipped client may know a column by its `was`.
pub(crate) fn find_column(name: &Ident, columns: &[Field]) -> Option<usize> {
    by_present_name(name, columns).or_else(|| by_former_name(name, columns))
}

fn by_present_name(name: &Ident, columns: &[Field]) -> Option<usize> {
    Some(find_named(name, columns.iter().enumerate(), |it| &it.1.name)?.0)
}

fn by_former_name(name: &Ident, columns: &[Field]) -> Option<usize> {
    let names = (columns.iter().enumerate()).filter_map(|(at, it)| Some((at, it.was.as_ref()?)));
    let (position, was) = find_named(name, names.clone(), |it| it.1)?;
    // Earlier releases let a name pass from one column to another.
    (names.filter(|it| it.1 == was).count() == 1).then_some(position)
}

fn column_among(
    sources: &[Source],
    name: &Ident,
    find: FindColumn,
) -> Option<Result<(Column, FieldPath)>> {
    let mut found = sources.iter().filter_map(|source| {
        let position = find(name, &source.table.definition().columns)?;
        Some((
            Column {
                source: source.position,
                position,
            },
            source.table.path_to(position),
        ))
    });
    let first = found.next()?;
    Some(match found.next() {
        None => Ok(first),
        Some(_) => Err(invalid(format!(
            "`{name}` is in several tables; write `alias.{name}`"
        ))),
    })
}

impl<'c> Scope<'c> {
    pub fn new(author: Author) -> Self {
        Scope {
            sources: Vec::new(),
            author,
            outer: None,
            unreachable: Vec::new(),
            read: Rc::default(),
        }
    }

    /// For a subquery after `EXISTS`.
    pub fn nested(&self) -> Self {
        Scope {
            outer: Some(Box::new(self.clone())),
            read: self.read.clone(),
            ..Scope::new(self.author)
        }
    }

    /// For any other subquery.
    pub fn apart(&self) -> Self {
        let aliases = (self.outward().flat_map(|it| &it.sources)).map(|it| &it.alias);
        Scope {
            unreachable: aliases
                .chain(self.outward().flat_map(|it| &it.unreachable))
                .cloned()
                .collect(),
            read: self.read.clone(),
            ..Scope::new(self.author)
        }
    }

    fn outward(&self) -> impl Iterator<Item = &Self> + Clone {
        std::iter::successors(Some(self), |it| it.outer.as_deref())
    }

    /// `joined` holds the tables of the whole body, among which this one takes the next position.
    pub fn add(
        &mut self,
        catalog: &'c Catalog,
        relation: &ast::TableFactor,
        joined: &mut Vec<TableId>,
    ) -> Result<()> {
        let ast::TableFactor::Table {
            name,
            alias,
            args: None,
            ..
        } = relation
        else {
            return Err(unsupported("FROM and JOIN take the name of a table"));
        };
        if alias
            .as_ref()
            .is_some_and(|alias| !alias.columns.is_empty())
        {
            return Err(unsupported("renaming a table's columns is not supported"));
        }
        let name = single_name(name)?;
        let nameable = catalog.tables().filter(|table| {
            self.author != Author::Player || table.definition().visibility != Visibility::Private
        });
        let table = find_named(name, nameable, |table| table.name())
            .ok_or_else(|| invalid(format!("there is no table `{name}`, or it is private")))?;
        let alias = alias.as_ref().map_or(name, |alias| &alias.name);
        if self.source_named(alias).is_some() {
            return Err(invalid(format!(
                "`{alias}` names two tables; give each its own alias"
            )));
        }
        if joined.len() == SOURCES_MAX {
            return Err(too_large(format!(
                "with its rules, a query can join {SOURCES_MAX} tables at most"
            )));
        }
        self.sources.push(Source {
            alias: alias.value.clone(),
            position: joined.len(),
            table,
        });
        joined.push(table.id());
        Ok(())
    }

    fn source_named(&self, alias: &Ident) -> Option<&Source<'c>> {
        find_named(alias, self.sources.iter(), |source| &source.alias)
    }

    /// The column that `expression` names, or `None` if it is no name.
    pub fn column(&self, expression: &Expr) -> Result<Option<Column>> {
        match self.named(expression)? {
            Some((Term::Column(column), _)) => Ok(Some(column)),
            Some(_) => Err(unsupported(format!(
                "`{expression}` is a field, which only a condition can name"
            ))),
            None => Ok(None),
        }
    }

    /// The same for a column or a field, with the way to it.
    pub fn named(&self, expression: &Expr) -> Result<Option<(Term, FieldPath)>> {
        let names = match expression {
            Expr::Identifier(name) => std::slice::from_ref(name),
            Expr::CompoundIdentifier(names) => &names[..],
            _ => return Ok(None),
        };
        let scopes = self.outward();
        let aliased = scopes.clone().find_map(|it| it.source_named(&names[0]));
        let qualifier = aliased.filter(|_| names.len() > 1);
        let find = |by: FindColumn| match qualifier {
            Some(source) => column_among(std::slice::from_ref(source), &names[1], by),
            None => (scopes.clone()).find_map(|it| column_among(&it.sources, &names[0], by)),
        };
        let former = || find(by_former_name).filter(|_| self.author != Author::Rule);
        let found = find(by_present_name).or_else(former);
        let fields = &names[1 + usize::from(qualifier.is_some())..];
        let missing = || invalid(format!("there is no column `{expression}`"));
        let (column, mut path) = found.ok_or_else(missing)??;
        let table = self.table_of(column).id();
        (self.read.borrow_mut()).add(table, ColumnMask(1 << column.position));
        if aliased.is_none() || names.len() == 1 {
            self.check_has_one_meaning(&names[0], column)?;
        }
        let unreachable = self.outward().flat_map(|it| &it.unreachable);
        if let (None, [name, _, ..]) = (aliased, names)
            && find_named(name, unreachable, |it| it).is_some()
        {
            return Err(invalid(format!(
                "in `{expression}`, `{name}` may be the outer table, which a subquery after IN or NOT EXISTS \
                 cannot name, or a column; for the column, write `alias.{expression}`"
            )));
        }
        for name in fields {
            let fields = fields_of(path.ty()).iter().enumerate();
            let former = (fields.clone()).filter_map(|(at, it)| Some((at, it.was.as_ref()?)));
            let found = (find_named(name, fields, |it| &it.1.name).map(|it| it.0))
                .or_else(|| find_named(name, former, |it| it.1).map(|it| it.0))
                .or_else(|| present_type(path.ty()).element_named(&name.value));
            let missing = || {
                invalid(format!(
                    "in `{expression}`, {} has no field `{name}`",
                    path.ty()
                ))
            };
            let step = found.ok_or_else(missing)?;
            path.steps.push(step);
        }
        Ok(Some(match fields {
            [] => (Term::Column(column), path),
            _ => (Term::Field(column, path.clone().into()), path),
        }))
    }

    pub fn table_of(&self, column: Column) -> &'c Table {
        self.source_of(column).1.table
    }

    fn source_of(&self, column: Column) -> (usize, &Source<'c>) {
        let mut sources = self.sources_by_distance();
        (sources.find(|(_, it)| it.position == column.source)).expect("a column in scope")
    }

    fn sources_by_distance(&self) -> impl Iterator<Item = (usize, &Source<'c>)> {
        let scopes = self.outward().enumerate();
        scopes.flat_map(|(distance, scope)| scope.sources.iter().map(move |it| (distance, it)))
    }

    /// A query does not say which release it was written for. A rule belongs to the running one.
    fn check_has_one_meaning(&self, name: &Ident, found: Column) -> Result<()> {
        let (own_distance, own) = self.source_of(found);
        let has_rival = |one: &Source, other: &Source| {
            (one.table.definition()).has_rival(&name.value, other.table.definition())
        };
        let rival = self.sources_by_distance().find(|&(distance, other)| {
            other.table.id() != own.table.id()
                && (has_rival(own, other) || distance < own_distance && has_rival(other, own))
        });
        match rival.filter(|_| self.author != Author::Rule) {
            None => Ok(()),
            Some((_, other)) => Err(invalid(format!(
                "a publish has changed which table `{name}` belongs to here; write `{}.{name}` or `{}.{name}`",
                own.alias, other.alias
            ))),
        }
    }

    /// The variants that publishes have dropped, at any depth of the column or field that one of these names.
    pub fn dropped_variants<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expr>,
    ) -> Vec<String> {
        let named = (expressions.into_iter()).find_map(|it| self.named(it).ok().flatten());
        let Some((Term::Column(column) | Term::Field(column, _), path)) = named else {
            return Vec::new();
        };
        let table = self.source_of(column).1.table.definition();
        let own = path.place(&table.columns[column.position].name);
        let dropped = table.dropped_variants().filter_map(|(place, name)| {
            let rest = place.strip_prefix(&own)?;
            (rest.is_empty() || rest.starts_with('.')).then(|| format!("{rest}:{name}"))
        });
        dropped.filter(|_| self.author != Author::Rule).collect()
    }

    /// The one source that `select` chooses from, and the chosen columns with its key.
    pub fn projection(&self, select: &ast::Select) -> Result<(usize, ColumnMask)> {
        let (mut target, mut columns) = (None, 0);
        for item in &select.projection {
            let (source, chosen) = self.chosen(item)?;
            if *target.get_or_insert(source) != source {
                return Err(unsupported(ONE_TABLE));
            }
            columns |= chosen.0;
        }
        let target = target.ok_or_else(|| invalid("SELECT needs `*` or a list of columns"))?;
        let key = ColumnMask::of(&self.sources[target].table.definition().key);
        // Only the key makes rows distinct.
        if select.distinct.is_some() && (key.is_empty() || key.0 & !columns != 0) {
            return Err(unsupported(
                "DISTINCT is supported only if the chosen columns include the primary key",
            ));
        }
        Ok((target, ColumnMask(columns | key.0)))
    }

    fn chosen(&self, item: &SelectItem) -> Result<(usize, ColumnMask)> {
        let whole = |source: &Source| {
            self.read.borrow_mut().selects_all = true;
            (source.position, source.table.all_columns())
        };
        let not_a_column = || unsupported("SELECT takes only columns, under their own names");
        match item {
            SelectItem::Wildcard(_) => match &self.sources[..] {
                [only] => Ok(whole(only)),
                _ => Err(unsupported(ONE_TABLE)),
            },
            SelectItem::QualifiedWildcard(
                ast::SelectItemQualifiedWildcardKind::ObjectName(alias),
                _,
            ) => (self.source_named(single_name(alias)?).map(whole))
                .ok_or_else(|| invalid(format!("there is no table `{alias}` in FROM"))),
            SelectItem::UnnamedExpr(expression) => {
                let column = self.column(expression)?.ok_or_else(not_a_column)?;
                Ok((column.source, ColumnMask(1 << column.position)))
            }
            _ => Err(not_a_column()),
        }
    }

    pub fn order(&self, clause: Option<&ast::OrderBy>, target: usize) -> Result<Vec<SortColumn>> {
        let refusal = || unsupported("ORDER BY takes columns of the selected table");
        let items = match clause.map(|clause| &clause.kind) {
            None => return Ok(Vec::new()),
            Some(ast::OrderByKind::Expressions(items)) => items,
            Some(_) => return Err(refusal()),
        };
        let sort_column = |item: &ast::OrderByExpr| match self.column(&item.expr)? {
            Some(column) if column.source == target => Ok(SortColumn {
                column: column.position as u16,
                descending: item.options.sort == Some(ast::OrderBySort::Desc),
            }),
            _ => Err(refusal()),
        };
        items.iter().map(sort_column).collect()
    }

    pub fn check_events(&self, target: Option<usize>) -> Result<()> {
        let mut others = self.sources.iter().filter(|s| Some(s.position) != target);
        match others.find(|source| source.table.holds_events()) {
            None => Ok(()),
            Some(source) => Err(unsupported(format!(
                "`{}` holds events, which can be selected but not joined to or searched",
                source.table.name()
            ))),
        }
    }
}
