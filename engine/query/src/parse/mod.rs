//! Resolves a parsed `SELECT` or a visibility rule against the schema.

mod clauses;
mod lost_links;
mod near;
mod outline;
mod predicate;
mod scope;
mod term;
mod tokens;

pub(crate) use near::NEAR;
pub use tokens::{has_engine_name, named_tables, possible_event_sources};

pub(crate) use clauses::{Clause, tokens_of};
pub(crate) use scope::{find_column, find_named};
pub(crate) use term::VIEWER;
pub(crate) use tokens::check_comments;

use crate::error::{Result, invalid, too_large, unsupported};
use crate::plan::PlanBytes;
use crate::tree::{Body, Parameter, Predicate, Statement, Subquery, Term, ValueKind};
use crate::{Catalog, Table};
use scope::{Author, Scope, Source};
use sqlparser::ast::{self, Expr, JoinConstraint, JoinOperator, SelectItem};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Word};
use std::collections::BTreeSet;
use worldkeep_schema::{ColumnMask, TableId, Type};

const SUBQUERIES_MAX: usize = 32;

struct Resolver<'c> {
    catalog: &'c Catalog,
    subqueries: Vec<Subquery>,
    parameters: Vec<Parameter>,
    quoted_names: BTreeSet<String>,
    /// The sources of the body that is being resolved.
    joined: Vec<TableId>,
    depth: usize,
    patterns: usize,
    bytes: PlanBytes,
}

pub(crate) fn query(catalog: &Catalog, text: &str, admin: bool) -> Result<Statement> {
    check_comments(text)?;
    let (query, count) = tokens::parse_query(text)?;
    let mut resolver = Resolver::new(catalog, PlanBytes::OF_QUERY);
    let select = select_of(&query)?;
    let (scope, body) = resolver.body(
        select,
        Scope::new(if admin { Author::Admin } else { Author::Player }),
    )?;
    let (target, columns) = match count {
        Some(_) => (0, counted_table(&query, &scope)?.key_columns()),
        None => scope.projection(select)?,
    };
    let order = scope.order(query.order_by.as_ref(), target)?;
    let limit = resolver.limit(query.limit_clause.as_ref(), &scope)?;
    scope.check_events(Some(target))?;
    if scope.sources[target].table.holds_events() && (limit.is_some() || !order.is_empty()) {
        return Err(unsupported("events cannot have ORDER BY or LIMIT"));
    }
    for parameter in &resolver.parameters {
        resolver.quoted_names.remove(&parameter.name);
    }
    Ok(Statement {
        body,
        target,
        columns,
        order,
        limit,
        count,
        subqueries: resolver.subqueries,
        parameters: resolver.parameters,
        quoted_names: resolver.quoted_names,
        read: scope.read.take(),
        bytes: resolver.bytes,
    })
}

fn counted_table<'c>(query: &ast::Query, scope: &Scope<'c>) -> Result<&'c Table> {
    Err(unsupported(match &scope.sources[..] {
        _ if query.order_by.is_some() || query.limit_clause.is_some() => {
            "a count cannot have ORDER BY or LIMIT"
        }
        [only] if only.table.holds_events() => "events are not kept, so they cannot be counted",
        [only] => return Ok(only.table),
        // A query has each row once, where SQL would count it once for each partner.
        _ => "a count reads one table; use IN or EXISTS for the others",
    }))
}

/// The rule of `table` as a query for the rows that it shows, and the columns after its `REVEALING`.
pub(crate) fn rule(
    catalog: &Catalog,
    table: &Table,
    text: &str,
) -> Result<(Statement, ColumnMask)> {
    let (rule, names) = tokens::parse(text, |parser| {
        Ok((parser.parse_expr()?, revealed_names(parser)?))
    })?;
    let (scope, mut revealed) = (scope_of(table, Author::Rule), ColumnMask(0));
    for name in names {
        let column = scope.column(&Expr::Identifier(name))?.expect("a name");
        revealed |= ColumnMask(1 << column.position);
    }
    let mut resolver = Resolver::new(catalog, PlanBytes::OF_RULE);
    resolver.joined.push(table.id());
    let predicate = resolver.predicate(&rule, false, &scope)?;
    let statement = Statement {
        body: Body {
            sources: resolver.joined,
            predicate,
        },
        target: 0,
        columns: table.all_columns(),
        order: Vec::new(),
        limit: None,
        count: None,
        subqueries: resolver.subqueries,
        parameters: Vec::new(),
        quoted_names: BTreeSet::new(),
        read: scope.read.take(),
        bytes: resolver.bytes,
    };
    Ok((statement, revealed))
}

fn revealed_names(parser: &mut Parser) -> std::result::Result<Vec<ast::Ident>, ParserError> {
    let is_it =
        |word: &Word| word.quote_style.is_none() && word.value.eq_ignore_ascii_case("REVEALING");
    if !matches!(&parser.peek_token().token, Token::Word(word) if is_it(word)) {
        return Ok(Vec::new());
    }
    parser.next_token();
    parser.parse_comma_separated(Parser::parse_identifier)
}

/// A value for a column of type `ty`, which may use the other columns of its row. It comes with its
/// parameters, and the names that follow a colon inside its string.
pub(crate) fn value(
    catalog: &Catalog,
    table: &Table,
    text: &str,
    ty: &Type,
) -> Result<(Term, Vec<Parameter>, BTreeSet<String>)> {
    let value = tokens::parse(text, |parser| parser.parse_expr())?;
    term::check_is_no_date(&value, ty)?;
    let mut resolver = Resolver::new(catalog, PlanBytes::OF_QUERY);
    let term = resolver.term(&value, &ValueKind::of(ty), &scope_of(table, Author::Admin))?;
    Ok((term, resolver.parameters, resolver.quoted_names))
}

fn scope_of(table: &Table, author: Author) -> Scope<'_> {
    Scope {
        sources: vec![Source {
            alias: table.name().to_owned(),
            position: 0,
            table,
        }],
        ..Scope::new(author)
    }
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

fn subselect_of(query: &ast::Query) -> Result<&ast::Select> {
    if query.order_by.is_some() || query.limit_clause.is_some() {
        return Err(unsupported("a subquery cannot have ORDER BY or LIMIT"));
    }
    select_of(query)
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
    fn new(catalog: &'c Catalog, bytes: PlanBytes) -> Self {
        Resolver {
            catalog,
            subqueries: Vec::new(),
            parameters: Vec::new(),
            quoted_names: BTreeSet::new(),
            joined: Vec::new(),
            depth: 0,
            patterns: 0,
            bytes,
        }
    }

    fn body(&mut self, select: &ast::Select, scope: Scope<'c>) -> Result<(Scope<'c>, Body)> {
        let around = std::mem::take(&mut self.joined);
        let (scope, predicate) = self.join(select, scope)?;
        let body = Body {
            sources: std::mem::replace(&mut self.joined, around),
            predicate,
        };
        Ok((scope, body))
    }

    /// Adds the tables of `select` to the current body, and returns what must hold of their rows.
    fn join(
        &mut self,
        select: &ast::Select,
        mut scope: Scope<'c>,
    ) -> Result<(Scope<'c>, Predicate)> {
        let mut conditions = Vec::from_iter(&select.selection);
        for from in &select.from {
            scope.add(self.catalog, &from.relation, &mut self.joined)?;
            for join in &from.joins {
                scope.add(self.catalog, &join.relation, &mut self.joined)?;
                conditions.extend(join_condition(join)?);
            }
        }
        let mut parts = Vec::from_iter(scope.sources.iter().map(|s| Predicate::Joined(s.position)));
        for condition in conditions {
            parts.push(self.predicate(condition, false, &scope)?);
        }
        Ok((scope, Predicate::All(parts)))
    }

    /// A result holds each row once, so `EXISTS` is no more than a join.
    fn exists(&mut self, query: &ast::Query, outer: &Scope<'c>) -> Result<Predicate> {
        let select = subselect_of(query)?;
        let (scope, predicate) = self.join(select, outer.nested())?;
        lost_links::check(select, &scope, &predicate)?;
        scope.check_events(None).map(|()| predicate)
    }

    /// Resolves a subquery in a scope of its own. `output` resolves what it returns.
    fn subquery(
        &mut self,
        query: &ast::Query,
        outer: &Scope<'c>,
        output: impl FnOnce(&mut Self, &[SelectItem], &Scope<'c>) -> Result<Term>,
    ) -> Result<usize> {
        let select = subselect_of(query)?;
        let (scope, body) = self.body(select, outer.apart()).map_err(|mut error| {
            const HINT: &str = " (after IN or NOT EXISTS, a subquery sees only its own tables)";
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
                "the query has over {SUBQUERIES_MAX} subqueries"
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
            }) if limit_by.is_empty() => self.term(limit, &ValueKind::Number, scope)?,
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
