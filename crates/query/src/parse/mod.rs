//! Resolves a parsed `SELECT` against the schema, and adds the rule of every table that it reads.
//!
//! To a player, a private table looks exactly like one that does not exist.

mod predicate;
mod term;
mod tokens;

pub(crate) use term::VIEWER;

use crate::error::{Result, invalid, too_large, unsupported};
use crate::tree::{Body, Column, Kind, Parameter, Predicate, Statement, Subquery, Term};
use crate::{Catalog, SortColumn, Table};
use sqlparser::ast::{self, Expr, Ident, JoinConstraint, JoinOperator, SelectItem};
use worldkeep_schema::{ColumnMask, Visibility};

const SOURCES_MAX: usize = 8;
const SUBQUERIES_MAX: usize = 32;

struct Resolver<'c> {
    catalog: &'c Catalog,
    subqueries: Vec<Subquery>,
    parameters: Vec<Parameter>,
    depth: usize,
}

/// The tables that an expression can name.
struct Scope<'c> {
    sources: Vec<Source<'c>>,
    author: Author,
}

struct Source<'c> {
    alias: String,
    position: usize,
    table: &'c Table,
}

/// Whose text is being read. Only a player's is subject to rules.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Author {
    Player,
    Admin,
    Rule,
}

pub(crate) fn query(catalog: &Catalog, text: &str, admin: bool) -> Result<Statement> {
    let query = tokens::parse(text, |parser| parser.parse_query())?;
    let mut resolver = Resolver {
        catalog,
        subqueries: Vec::new(),
        parameters: Vec::new(),
        depth: 0,
    };
    let select = select_of(&query)?;
    let (scope, body) =
        resolver.body(select, if admin { Author::Admin } else { Author::Player })?;
    let (target, columns) = scope.projection(&select.projection)?;
    let order = scope.order(query.order_by.as_ref(), target)?;
    let limit = resolver.limit(query.limit_clause.as_ref(), &scope)?;
    scope.check_events(Some(target))?;
    if scope.sources[target].table.holds_events() && (limit.is_some() || !order.is_empty()) {
        return Err(unsupported("events cannot have ORDER BY or LIMIT"));
    }
    Ok(Statement {
        body,
        target,
        columns,
        order,
        limit,
        subqueries: resolver.subqueries,
        parameters: resolver.parameters,
    })
}

fn select_of(query: &ast::Query) -> Result<&ast::Select> {
    match &*query.body {
        ast::SetExpr::Select(select) if select.from.is_empty() => {
            Err(invalid("a query needs a FROM"))
        }
        ast::SetExpr::Select(select) if matches!(select.distinct, Some(ast::Distinct::On(_))) => {
            Err(unsupported("DISTINCT ON is not supported"))
        }
        ast::SetExpr::Select(select) => Ok(select),
        _ => Err(unsupported("a query must start with SELECT")),
    }
}

/// Prefers the exact spelling; without quotes, case does not matter.
fn find_named<T>(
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

fn join_condition(join: &ast::Join) -> Result<Option<&Expr>> {
    use JoinOperator::{CrossJoin, Inner, Join};
    match &join.join_operator {
        Join(JoinConstraint::On(on)) | Inner(JoinConstraint::On(on)) => Ok(Some(on)),
        Join(JoinConstraint::None) | Inner(JoinConstraint::None) => Ok(None),
        CrossJoin(JoinConstraint::None) => Ok(None),
        _ => Err(unsupported("only inner joins are supported")),
    }
}

impl<'c> Resolver<'c> {
    fn body(&mut self, select: &ast::Select, author: Author) -> Result<(Scope<'c>, Body)> {
        let mut scope = Scope {
            sources: Vec::new(),
            author,
        };
        let mut conditions = Vec::from_iter(&select.selection);
        for from in &select.from {
            scope.add(self.catalog, &from.relation)?;
            for join in &from.joins {
                scope.add(self.catalog, &join.relation)?;
                conditions.extend(join_condition(join)?);
            }
        }
        let mut parts = Vec::new();
        for condition in conditions {
            parts.push(self.predicate(condition, false, &scope)?);
        }
        if author == Author::Player {
            for source in &scope.sources {
                parts.extend(self.rule(source)?);
            }
        }
        let body = Body {
            sources: scope.sources.iter().map(|s| s.table.id()).collect(),
            predicate: Predicate::All(parts),
        };
        Ok((scope, body))
    }

    fn rule(&mut self, source: &Source<'c>) -> Result<Option<Predicate>> {
        let Visibility::Rule(text) = &source.table.definition().visibility else {
            return Ok(None);
        };
        let scope = Scope {
            sources: vec![Source {
                alias: source.table.name().to_owned(),
                ..*source
            }],
            author: Author::Rule,
        };
        let rule = tokens::parse(text, |parser| parser.parse_expr())?;
        self.predicate(&rule, false, &scope).map(Some)
    }

    /// Resolves a subquery in a scope of its own. `output` resolves what it returns.
    fn subquery(
        &mut self,
        query: &ast::Query,
        author: Author,
        output: impl FnOnce(&mut Self, &[SelectItem], &Scope<'c>) -> Result<Term>,
    ) -> Result<usize> {
        if query.order_by.is_some() || query.limit_clause.is_some() {
            return Err(unsupported("a subquery cannot have ORDER BY or LIMIT"));
        }
        let select = select_of(query)?;
        let (scope, body) = self.body(select, author).map_err(|mut error| {
            const HINT: &str = " (a subquery sees only its own tables)";
            if error.reason.starts_with("there is no column") && !error.reason.ends_with(HINT) {
                error.reason += HINT;
            }
            error
        })?;
        scope.check_events(None)?;
        let output = output(self, &select.projection, &scope)?;
        let position = position_or_push(&mut self.subqueries, Subquery { body, output });
        match position < SUBQUERIES_MAX {
            true => Ok(position),
            false => Err(too_large(format!(
                "the query and its rules have over {SUBQUERIES_MAX} subqueries"
            ))),
        }
    }

    fn limit(
        &mut self,
        clause: Option<&ast::LimitClause>,
        scope: &Scope<'c>,
    ) -> Result<Option<Term>> {
        let limit = match clause {
            None => return Ok(None),
            Some(ast::LimitClause::LimitOffset {
                limit: Some(limit),
                offset: None,
                limit_by,
            }) if limit_by.is_empty() => self.term(limit, &Kind::Number, scope)?,
            Some(_) => return Err(unsupported("LIMIT takes one number")),
        };
        match limit.sources() {
            0 => Ok(Some(limit)),
            _ => Err(unsupported("LIMIT cannot depend on a column")),
        }
    }
}

fn position_or_push<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    (items.iter().position(|known| *known == item)).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

impl<'c> Scope<'c> {
    fn add(&mut self, catalog: &'c Catalog, relation: &ast::TableFactor) -> Result<()> {
        let ast::TableFactor::Table { name, alias, .. } = relation else {
            return Err(unsupported("FROM and JOIN take the name of a table"));
        };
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
        if self.sources.len() == SOURCES_MAX {
            return Err(too_large(format!(
                "a query can join {SOURCES_MAX} tables at most"
            )));
        }
        self.sources.push(Source {
            alias: alias.value.clone(),
            position: self.sources.len(),
            table,
        });
        Ok(())
    }

    fn source_named(&self, alias: &Ident) -> Option<&Source<'c>> {
        find_named(alias, self.sources.iter(), |source| &source.alias)
    }

    /// The column that `expression` names, with its table, or `None` if it is no name.
    fn column(&self, expression: &Expr) -> Result<Option<(Column, &'c Table)>> {
        let (sources, name) = match expression {
            Expr::Identifier(name) => (Vec::from_iter(&self.sources), name),
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [alias, name] => (Vec::from_iter(self.source_named(alias)), name),
                _ => return Err(unsupported("a query cannot look inside a column")),
            },
            _ => return Ok(None),
        };
        let mut found = sources.iter().filter_map(|source| {
            let columns = source.table.definition().columns.iter().enumerate();
            let (position, _) = find_named(name, columns, |(_, field)| &field.name)?;
            let column = Column {
                source: source.position,
                position,
            };
            Some((column, source.table))
        });
        match (found.next(), found.next()) {
            (Some(only), None) => Ok(Some(only)),
            (None, _) => Err(invalid(format!("there is no column `{expression}`"))),
            _ => Err(invalid(format!(
                "`{name}` is in several tables; write `alias.{name}`"
            ))),
        }
    }

    /// The one source that `items` choose from, and their columns with its key.
    fn projection(&self, items: &[SelectItem]) -> Result<(usize, ColumnMask)> {
        let (mut target, mut columns) = (None, 0);
        for item in items {
            let (source, chosen) = self.chosen(item)?;
            if *target.get_or_insert(source) != source {
                return Err(unsupported(ONE_TABLE));
            }
            columns |= chosen.0;
        }
        let target = target.ok_or_else(|| invalid("SELECT needs `*` or a list of columns"))?;
        let key = ColumnMask::of(&self.sources[target].table.definition().key);
        Ok((target, ColumnMask(columns | key.0)))
    }

    fn chosen(&self, item: &SelectItem) -> Result<(usize, ColumnMask)> {
        let whole = |source: &Source| (source.position, source.table.all_columns());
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
                let (column, _) = self.column(expression)?.ok_or_else(not_a_column)?;
                Ok((column.source, ColumnMask(1 << column.position)))
            }
            _ => Err(not_a_column()),
        }
    }

    fn order(&self, clause: Option<&ast::OrderBy>, target: usize) -> Result<Vec<SortColumn>> {
        let refusal = || unsupported("ORDER BY takes columns of the selected table");
        let items = match clause.map(|clause| &clause.kind) {
            None => return Ok(Vec::new()),
            Some(ast::OrderByKind::Expressions(items)) => items,
            Some(_) => return Err(refusal()),
        };
        let sort_column = |item: &ast::OrderByExpr| match self.column(&item.expr)? {
            Some((column, _)) if column.source == target => Ok(SortColumn {
                column: column.position as u16,
                descending: item.options.sort == Some(ast::OrderBySort::Desc),
            }),
            _ => Err(refusal()),
        };
        items.iter().map(sort_column).collect()
    }

    fn check_events(&self, target: Option<usize>) -> Result<()> {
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

const ONE_TABLE: &str = "a query returns columns of one table; write `SELECT alias.*`";
