//! Which commits and rows a search shows, under each schema that the world has had.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use worldkeep_backup::archive::{Epoch, Term};
use worldkeep_backup::{Commit, CommitCause, RowChange};
use worldkeep_query::RowCondition;
use worldkeep_schema::{Identity, Offset, RowLayout, Schema, TableDef, TableId, TableKind, Type};

use super::key_change::key_columns;
use super::search::Filters;
use super::selection::{Request, change_json};
use super::{commit_json, publish_json, write_line};
use crate::data::table_named;
use crate::requests::identity_named;

pub struct Matcher<'a> {
    request: Request<'a>,
    filters: &'a Filters,
    caller: Option<Identity>,
    schema: Schema,
    /// The commit that brought this schema, the schema before, and the tables that it dropped.
    publish: (Offset, Schema, Vec<TableId>),
    /// The tables that have or have had the name that is asked for, or all.
    tables: BTreeMap<TableId, Sought>,
    /// Whether it dropped one of them.
    has_dropped_one: bool,
    /// Why the request means nothing under this schema.
    problem: Option<anyhow::Error>,
    was_ever_understood: bool,
    /// The call that is asked for, until a schema has it.
    unknown_call: Option<&'a str>,
    /// Why the key or the condition could not be read for the first table of that name.
    first_problem: Option<String>,
    /// Whether any of this schema's commits are in the range.
    is_searched: bool,
    /// What the search may have missed.
    misses: Vec<String>,
}

struct Sought {
    def: TableDef,
    row_type: Type,
    layout: RowLayout,
    /// `None` if the key or the condition cannot be read for this table.
    rows: Option<Rows>,
}

struct Rows {
    key: Option<Vec<u8>>,
    condition: Option<RowCondition>,
}

impl<'a> Matcher<'a> {
    pub fn new(request: Request<'a>, filters: &'a Filters) -> Self {
        Matcher {
            request,
            filters,
            caller: filters.caller.as_deref().map(identity_named),
            schema: Schema::default(),
            publish: Default::default(),
            tables: BTreeMap::new(),
            has_dropped_one: false,
            problem: None,
            was_ever_understood: false,
            unknown_call: filters.call.as_deref(),
            first_problem: None,
            is_searched: false,
            misses: Vec::new(),
        }
    }

    pub fn tables(&self) -> impl Iterator<Item = &TableDef> {
        self.tables.values().map(|it| &it.def)
    }

    /// The commits from `first` on have this schema. A table is followed to a new name.
    pub fn enter(&mut self, schema: &Schema, dropped: &[TableId], first: Offset) {
        self.note_miss(first);
        (self.unknown_call).take_if(|name| schema.calls.iter().any(|it| it.name == *name));
        let earlier = std::mem::replace(&mut self.schema, schema.clone());
        let mut followed = std::mem::take(&mut self.tables);
        self.has_dropped_one = dropped.iter().any(|id| followed.contains_key(id));
        followed.retain(|id, _| !dropped.contains(id));
        let named = self.request.table.map(|name| table_named(schema, name));
        let is_named = |table: &TableDef| {
            named
                .as_ref()
                .is_none_or(|it| it.as_ref().is_ok_and(|it| it.id == table.id))
        };
        let mut problem = None;
        for table in
            (schema.tables.iter()).filter(|it| is_named(it) || followed.contains_key(&it.id))
        {
            let former = earlier
                .table(table.id)
                .filter(|_| !dropped.contains(&table.id));
            if let Some(former) =
                former.filter(|_| self.is_searched && !followed.contains_key(&table.id))
            {
                self.misses.push(format!(
                    "before offset {first}, `{}` was `{}`; ask for that name, which is followed through the rename",
                    table.name, former.name
                ));
            }
            let rows = self.rows_of(table).map_err(|it| problem = Some(it)).ok();
            self.was_ever_understood |= rows.is_some();
            let sought = Sought {
                def: table.clone(),
                row_type: table.row_type(),
                layout: table.layout(),
                rows,
            };
            self.tables.insert(table.id, sought);
        }
        self.first_problem =
            (self.first_problem.take()).or(problem.as_ref().map(|it| format!("{it:#}")));
        self.problem = problem.or(named
            .and_then(Result::err)
            .filter(|_| self.tables.is_empty()));
        (self.publish, self.is_searched) = ((first, earlier, dropped.into()), false);
    }

    fn rows_of(&self, table: &TableDef) -> Result<Rows> {
        let condition = self.filters.condition.as_deref();
        let condition = condition.map(|text| RowCondition::plan(&self.schema, table, text));
        Ok(Rows {
            key: self.request.key_in(table)?,
            condition: condition
                .transpose()
                .map_err(|it| anyhow!("--where: {it}"))?,
        })
    }

    pub fn note_searched(&mut self) {
        self.is_searched = true;
    }

    /// A table that does not exist has no commits to miss, but one with other columns has.
    fn note_miss(&mut self, end: Offset) {
        if let Some(problem) = self
            .problem
            .as_ref()
            .filter(|_| self.is_searched && !self.tables.is_empty())
        {
            let first = self.publish.0;
            self.misses.push(match end {
                Offset(u64::MAX) => format!("from offset {first} on, {problem:#}"),
                end => format!("from offset {first} until {end}, {problem:#}"),
            });
        }
    }

    /// Fails if no schema so far has had what was asked for.
    pub fn check(&mut self) -> Result<()> {
        if let Some(name) = self.unknown_call {
            bail!("this history has no call `{name}`");
        }
        let problem = self.problem.take_if(|_| !self.was_ever_understood);
        problem.map_or(Ok(()), |it| {
            Err(self.first_problem.take().map_or(it, anyhow::Error::msg))
        })
    }

    /// Returns what the search may have missed.
    pub fn finish(mut self) -> Result<Vec<String>> {
        self.check()?;
        self.note_miss(Offset(u64::MAX));
        Ok(self.misses)
    }

    /// Each commit that is shown has all the terms of one of these lists.
    pub fn terms(&self, epoch: &Epoch) -> Vec<Vec<Term>> {
        let mut any_of = vec![Vec::from_iter(self.request.table.map(|_| Term::PUBLISH))];
        for (&id, table) in self.tables.iter().filter(|_| self.request.table.is_some()) {
            let Some(Rows { key, condition }) = &table.rows else {
                continue;
            };
            let key_layout = RowLayout::new(&key_columns(&table.def), &[]);
            let of_key = key
                .iter()
                .flat_map(|key| table.def.key.iter().copied().zip(key_layout.split(key)));
            let of_key = Vec::from_iter(of_key);
            let cases = condition
                .as_ref()
                .map_or(vec![Vec::new()], RowCondition::fixed_values);
            let indexed = epoch.indexed_columns(id).unwrap_or_default();
            any_of.extend(cases.iter().map(|case| {
                let values = of_key
                    .iter()
                    .chain(case)
                    .filter(|(column, _)| indexed.contains(column));
                let terms = values.map(|&(column, value)| Term::value(id, column, value));
                Vec::from_iter(terms.chain([Term::table(id)]))
            }));
        }
        let call = self.filters.call.as_deref().map(Term::call);
        let common = self.caller.map(Term::caller).into_iter().chain(call);
        any_of.iter_mut().for_each(|all| all.extend(common.clone()));
        any_of
    }

    /// What to print for a commit of the current schema.
    pub fn line(&self, commit: &Commit<'_>, changes: &[RowChange<'_>]) -> Option<Vec<u8>> {
        let is_of_call = |name: &str| commit.call == Some(name);
        if self.caller.is_some_and(|it| commit.caller != Some(it))
            || !self.filters.call.as_deref().is_none_or(is_of_call)
        {
            return None;
        }
        let shown = changes.iter().filter_map(|change| {
            let table = self.tables.get(&change.table)?;
            let mut rows = change.old.into_iter().chain(change.new);
            let json = |row: Option<&[u8]>| row.map(|row| table.row_type.json_of(row));
            rows.any(|row| table.has(row))
                .then(|| match table.def.kind {
                    TableKind::Events => {
                        json!({ "table": table.def.name, "event": json(change.new) })
                    }
                    _ => change_json(&table.def, json(change.old), json(change.new)),
                })
        });
        let mut shown = shown.peekable();
        let (first, earlier, dropped) = &self.publish;
        let is_first = commit.offset == *first;
        let head = if commit.cause == CommitCause::Publish {
            let concerns_it = self.request.table.is_none()
                || (is_first && self.has_dropped_one)
                || commit
                    .rewritten
                    .iter()
                    .any(|id| self.tables.contains_key(id));
            let (earlier, dropped) = if is_first {
                (earlier, &dropped[..])
            } else {
                (&self.schema, &[][..])
            };
            (concerns_it || shown.peek().is_some())
                .then(|| publish_json(commit, [earlier, &self.schema], dropped))?
        } else {
            shown.peek().map(|_| commit_json(commit))?
        };
        let mut line = Vec::new();
        write_line(&mut line, &head, shown).expect("memory takes all");
        Some(line)
    }
}

impl Sought {
    fn has(&self, row: &[u8]) -> bool {
        self.rows.as_ref().is_some_and(|Rows { key, condition }| {
            key.as_ref().is_none_or(|key| self.layout.has_key(row, key))
                && condition.as_ref().is_none_or(|it| it.holds(row))
        })
    }
}
