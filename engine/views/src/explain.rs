//! `EXPLAIN`: how a query would be answered now, what that costs, and the indexes that it lacks.
//!
//! The query is bound and read as a player's is, so what is shown is what would happen. It shows
//! private tables and rules, and is for administrators only.

use crate::Limits;
use crate::anchors::OneOffAnchors;
use crate::brief_answer;
use crate::plans::Prepared;
use crate::sliced_answer::SlicedAnswer;
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, QueryErrorKind, Rows, TableShape};
use worldkeep_query::{
    AnchorRows, AnchorSelections, Anchors, Filter, Flag, HiddenSearch, IndexPath, Meter, Order,
    Plan, Selection, SemiJoin, Table,
};
use worldkeep_schema::{
    Codec, ColumnMask, Field, Identity, Principal, TableId, TableKind, Type, Value,
};
use worldkeep_search::{Budget, TIME_PER_ROW, UNLIMITED, WorldAt};

const KEYWORD: &str = "EXPLAIN";
/// The parameter that names whose view is explained.
const VIEWER: &str = "viewer";
/// The query is run in one go, so it is stopped here.
const RUN_WORK_MAX: usize = 400_000;

/// Searches that are made in the same way.
struct ExplainedStep {
    what: &'static str,
    table: TableId,
    how: String,
    lacks: String,
    searches: usize,
    rows: Option<usize>,
}

/// Binds a query, and notes what it reads.
struct Notes<'a, 'b> {
    world_at: WorldAt<'a, 'b>,
    steps: Vec<ExplainedStep>,
}

/// The query that `text` asks to have explained.
pub(crate) fn subject_of(text: &str) -> Option<&str> {
    let (word, rest) = text.trim_start().split_once(char::is_whitespace)?;
    word.eq_ignore_ascii_case(KEYWORD).then_some(rest)
}

fn invalid(reason: &str) -> QueryError {
    QueryError {
        query: None,
        kind: QueryErrorKind::Invalid,
        reason: reason.to_owned(),
    }
}

pub(crate) fn answer(
    world_at: WorldAt,
    limits: &Limits,
    principal: Principal,
    (text, parameters): (&str, &[(String, Value)]),
) -> Result<Rows, QueryError> {
    if !principal.admin {
        return Err(invalid("only an administrator can have a query explained"));
    }
    let mut query = Query::new(text);
    let mut viewer = principal.identity;
    for (name, value) in parameters {
        match (name == VIEWER, value) {
            (false, _) => query.parameters.push((name.clone(), value.clone())),
            (true, Value::Identity(identity)) => viewer = *identity,
            (true, Value::String(text)) if let Ok(identity) = text.parse() => viewer = identity,
            (true, _) => return Err(invalid("`viewer` must be an identity")),
        }
    }
    let catalog = world_at.catalog;
    // Only an administrator could ask a query that names a private table.
    let plan = (catalog.plan(text, false)).or_else(|_| catalog.plan(text, true))?;
    let prepared = Arc::new(Prepared {
        outline: 0,
        is_personal: true,
        text: text.into(),
        plan,
        cost: Arc::default(),
    });
    let plan = &prepared.plan;
    let mut lines = Notes::of(world_at, (plan, &query), viewer)?;
    let budget = Budget::new(if plan.has_rules() {
        UNLIMITED
    } else {
        RUN_WORK_MAX
    });
    let answered = if plan.has_rules() {
        let player = Principal {
            identity: viewer,
            admin: false,
        };
        let mut answer = SlicedAnswer::new(prepared.clone(), player, world_at.offset);
        answer.advance(world_at.spending(&budget), &query, (limits, RUN_WORK_MAX))
    } else {
        let rows = brief_answer::answer(world_at.spending(&budget), (plan, &query), viewer);
        (!budget.is_exhausted()).then_some(rows).transpose()
    };
    let work = budget.spent();
    let cost = match answered {
        Ok(Some(rows)) => format!(
            "returns {} rows for the work of reading {work}, about {:?}",
            rows.count,
            TIME_PER_ROW * work as u32
        ),
        Ok(None) => format!(
            "takes more work than reading {RUN_WORK_MAX} rows, which is over {:?}, so it is answered in slices between commits; add any index that it lacks, or narrow it",
            TIME_PER_ROW * RUN_WORK_MAX as u32
        ),
        Err(error) => format!("refused: {}", error.reason),
    };
    world_at.budget.spend(work);
    lines.push(["cost".to_owned(), String::new(), cost, String::new()]);
    let mut rows = Vec::new();
    for (number, line) in (1u32..).zip(&lines) {
        number.encode(&mut rows);
        line.iter().for_each(|cell| cell.encode(&mut rows));
    }
    let texts = ["step", "table", "how", "lacks"].map(|name| Field::new(name, Type::String));
    Ok(Rows {
        offset: world_at.offset,
        shape: TableShape {
            table: plan.table(),
            name: "explain".to_owned(),
            kind: TableKind::Rows,
            columns: [Field::new("n", Type::U32)]
                .into_iter()
                .chain(texts)
                .collect(),
            key: vec![0],
            gone: Vec::new(),
            order: Vec::new(),
            source: String::new(),
            unselected: 0,
        },
        count: lines.len() as u64,
        rows,
    })
}

fn names(table: &Table, columns: impl IntoIterator<Item = usize>) -> String {
    format!("({})", table.names(columns))
}

fn path_name(table: &Table, path: &IndexPath) -> String {
    let kind = match (path.index, path.ordered) {
        (None, _) => "the primary key",
        (_, false) if path.cells.is_some() => "the grid",
        (_, false) => "the hash index",
        (_, true) => "the ordered index",
    };
    format!(
        "{kind} {}",
        names(table, path.columns.iter().map(|&c| c.into()))
    )
}

fn equal_columns(table: &Table, filter: &Filter) -> impl Iterator<Item = usize> {
    table.positions(filter.equal)
}

impl<'a, 'b> Notes<'a, 'b> {
    /// For each line, its step, table, way and lacking index.
    fn of(
        world_at: WorldAt<'a, 'b>,
        (plan, query): (&Plan, &Query),
        viewer: Identity,
    ) -> Result<Vec<[String; 4]>, QueryError> {
        let (catalog, steps) = (world_at.catalog, Vec::new());
        let mut notes = Notes { world_at, steps };
        match plan.bind(catalog, &query.parameters, viewer, &mut notes) {
            Ok(bound) if bound.selections.is_empty() => {
                let how =
                    "nothing: its conditions, its rules or the rows that it follows leave no key";
                notes.note("returns", plan.table(), how.to_owned(), String::new(), None);
            }
            Ok(bound) => {
                let ranked = bound.limit.as_ref().map(|(limit, order)| (order, *limit));
                let ranked = ranked.or(plan.order().map(|order| (order, usize::MAX)));
                for selection in &bound.selections {
                    notes.note_selection("returns", selection, ranked);
                }
            }
            // The line on cost has the refusal, and the steps so far show why.
            Err(error) if error.kind == QueryErrorKind::TooLarge => {}
            Err(error) => return Err(error),
        }
        for (table, column) in plan.unindexed_joins(catalog) {
            let how = "a change to the other side of this join costs by all its rows".to_owned();
            let lacks = format!("an index on {}", names(catalog.table(table), [column]));
            notes.note("joins", table, how, lacks, None);
        }
        if let Some(position) = plan.followed_position(catalog) {
            let table = catalog.table(plan.table());
            let how =
                "as a subscription, it is searched again at each step of the row that it follows";
            let lacks = format!(
                "`NEAR`, with a grid on {}",
                names(table, table.positions(position))
            );
            notes.note("moves", plan.table(), how.to_owned(), lacks, None);
        }
        let line = |step: ExplainedStep| {
            let how = match (step.rows, step.searches) {
                (None, _) => step.how,
                (Some(rows), 1) => format!("{}: up to {rows} rows", step.how),
                (Some(rows), n) => format!("{}: {n} searches, up to {rows} rows", step.how),
            };
            [
                step.what.to_owned(),
                catalog.table(step.table).name().to_owned(),
                how,
                step.lacks,
            ]
        };
        Ok(notes.steps.into_iter().map(line).collect())
    }

    fn note(
        &mut self,
        what: &'static str,
        table: TableId,
        how: String,
        lacks: String,
        rows: Option<usize>,
    ) {
        let is_same =
            |step: &&mut ExplainedStep| (step.what, step.table, &step.how) == (what, table, &how);
        match self.steps.iter_mut().find(is_same) {
            Some(step) => {
                step.searches += 1;
                step.rows = step.rows.zip(rows).map(|(earlier, more)| earlier + more);
            }
            None => self.steps.push(ExplainedStep {
                what,
                table,
                how,
                lacks,
                searches: 1,
                rows,
            }),
        }
    }

    fn note_selection(
        &mut self,
        what: &'static str,
        selection: &Selection,
        ranked: Option<(&Order, usize)>,
    ) {
        let (world_at, filter) = (self.world_at, &selection.filter);
        let table = world_at.catalog.table(filter.table);
        let walked =
            ranked.and_then(|(order, limit)| world_at.walked_path(selection, order, limit));
        let first_semi_join = world_at.best_semi_join(selection);
        if table.holds_events() {
            self.note(
                what,
                filter.table,
                "events, as they are emitted".to_owned(),
                String::new(),
                None,
            );
        } else if let Some(path) = walked {
            self.note(
                what,
                filter.table,
                format!("in the order of {}", path_name(table, path)),
                String::new(),
                None,
            );
        } else if let Some(semi_join) = first_semi_join {
            let columns = names(table, semi_join.on.iter().map(|on| on.0));
            self.note(
                what,
                filter.table,
                format!("by {columns}, for each row that it joins"),
                String::new(),
                None,
            );
        } else {
            self.note_search(what, filter, &selection.semi_joins);
        }
        for semi_join in &selection.semi_joins {
            let what = match (semi_join.kind.of_rule, semi_join.kind.negated) {
                (false, false) => "joins",
                (false, true) => "excludes",
                (true, false) => "rule joins",
                (true, true) => "rule excludes",
            };
            if first_semi_join == Some(semi_join) {
                self.note_search(what, &semi_join.filter, &[]);
                continue;
            }
            let far = world_at.catalog.table(semi_join.filter.table);
            let how = format!(
                "by {}, for each row",
                names(far, semi_join.on.iter().map(|on| on.1))
            );
            self.note(what, far.id(), how, String::new(), None);
        }
        if let Some((order, _)) =
            ranked.filter(|_| walked.is_none() && !table.is_identified_by(filter.non_null(table)))
        {
            let key = &table.definition().key;
            let mut sorted = Vec::from_iter(order.columns().iter().map(|sort| sort.column));
            // An index breaks ties by the key without being asked.
            if sorted.len() > key.len() && sorted.ends_with(key) {
                sorted.truncate(sorted.len() - key.len());
            }
            let sorted = sorted
                .into_iter()
                .map(usize::from)
                .filter(|&c| !filter.equal.contains(c));
            let columns = Vec::from_iter(equal_columns(table, filter).chain(sorted));
            let is_it = |path: &IndexPath| {
                path.ordered
                    && path
                        .columns
                        .iter()
                        .map(|&c| usize::from(c))
                        .eq(columns.iter().copied())
            };
            let lacks = match table.paths().iter().any(is_it) {
                true => String::new(),
                false => format!("an ordered index on {}", names(table, columns)),
            };
            self.note(
                "sorts",
                filter.table,
                "all the rows that it finds".to_owned(),
                lacks,
                None,
            );
        }
    }

    fn note_search(&mut self, what: &'static str, filter: &Filter, semi_joins: &[SemiJoin]) {
        let table = self.world_at.catalog.table(filter.table);
        let (path, reach) = self.world_at.searched_path(filter, semi_joins).unzip();
        let flagged = path
            .and_then(|it| it.flag.as_deref())
            .map(Flag::columns)
            .unwrap_or_default();
        let narrowed = path.zip(reach).map(|(path, reach)| {
            ColumnMask::of(&[&path.columns[..], &table.definition().key].concat()[..reach])
        });
        let narrows = |column: usize| narrowed.is_some_and(|it| it.contains(column));
        let ranged = filter
            .ranges()
            .map(|range| range.0)
            .filter(|&column| !flagged.contains(column))
            .max_by_key(|&c| narrows(c));
        let wanted = Vec::from_iter(equal_columns(table, filter).chain(ranged));
        let is_served =
            table.is_identified_by(filter.non_null(table)) || wanted.iter().all(|&c| narrows(c));
        let guard = filter.guard.as_deref().filter(|it| it.has_remainder());
        let is_barred =
            |&it: &usize| guard.is_some_and(|guard| !guard.steering_columns().contains(it));
        let barred = Vec::from_iter(wanted.iter().copied().filter(is_barred));
        let lacks = match (is_served, ranged) {
            (true, _) => String::new(),
            _ if !barred.is_empty() => format!("`REVEALING {}` in its rule", table.names(barred)),
            (false, None) => format!("an index on {}", names(table, wanted)),
            (false, Some(_)) => format!("an ordered index on {}", names(table, wanted)),
        };
        let how = path.map_or("the whole table".to_owned(), |path| {
            format!("by {}", path_name(table, path))
        });
        self.note(
            what,
            filter.table,
            how,
            lacks,
            Some(self.world_at.rows_to_pass(filter, semi_joins)),
        );
    }
}

impl<'a> Anchors<'a> for Notes<'a, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let what = if meter == Meter::Rule {
            "rule follows"
        } else {
            "follows"
        };
        (selections.iter()).for_each(|selection| self.note_selection(what, selection, None));
        OneOffAnchors::new(self.world_at).read(selections, used, meter)
    }

    fn charge(&mut self, steps: usize, _: Meter) {
        self.world_at.budget.spend(steps);
    }

    fn prepay(&mut self, _: &HiddenSearch) -> Result<(), QueryError> {
        Ok(())
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.world_at.budget.spend(steps);
        self.world_at.budget.check()
    }

    fn begin_again(&mut self) {
        self.steps.clear();
    }
}
