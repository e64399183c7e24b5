//! Carries timers, runs and failures over to the new module: their arguments as the calls'
//! parameters change, and each pass's place as the columns of its index do.

use super::Plan;
use super::recode::{Recode, Source};
use std::collections::BTreeMap;
use worldkeep_module::abi::{CallHints, Subject};
use worldkeep_schema::{CallDef, CallId, Codec, Field, Reader, Type};
use worldkeep_state::{Place, Run, Transaction, TransactionError, World};

/// Modules of 0.1.0 keep a job's place in a last parameter of this name, and each step sets a timer
/// for the next. Such a timer becomes a pass when its module is replaced.
const PLACE_PARAMETER: &str = "job_place";

/// What an old call becomes.
pub(super) struct Successor<'a> {
    pub id: CallId,
    pub name: &'a str,
    pub job: Option<Subject>,
    pub has_place_argument: bool,
    /// `None` if the call keeps its id. Else as [`recode`](super::calls) returns.
    pub arguments: Option<Result<(Recode, Vec<String>), String>>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum State {
    Waiting,
    UnderWay,
    Failed,
    /// A pass that cannot go on. If its timer repeats, the next tick begins another.
    Ended,
    Cancelled,
}

/// One call's timers, runs and failures.
#[derive(Default)]
struct Counts {
    all: usize,
    without_place: usize,
}

pub(super) fn own_parameters<'a>(old: &'a CallDef, new: &CallHints) -> &'a [Field] {
    let place = Field::new(PLACE_PARAMETER, Type::Option(Box::new(Type::Bytes)));
    match old.parameters.split_last() {
        Some((last, own)) if *last == place && new.job.is_some() => own,
        _ => &old.parameters,
    }
}

pub(super) fn plan(
    world: &World,
    successors: &BTreeMap<CallId, Successor<'_>>,
    plan: &mut Plan,
) -> Result<(), String> {
    let calls = &world.schema().calls;
    let changes = |call: CallId| successors.get(&call).is_none_or(|new| new.id != call);
    // Timers may be many, and a publish that only replaces code must be quick.
    let timers = (calls.iter().any(|call| changes(call.id))).then(|| world.timers());
    let timers = timers.into_iter().flatten().filter(|it| changes(it.call));
    let all = (timers.map(|timer| (State::Waiting, Run::new(timer, world.time()))))
        .chain(world.runs().map(|run| (State::UnderWay, run)))
        .chain(world.failures().map(|run| (State::Failed, run)));

    let mut counts = BTreeMap::<CallId, Counts>::new();
    for (mut state, mut run) in all {
        let (old, before) = (
            run.timer.call,
            (state != State::Waiting).then(|| run.clone()),
        );
        let counts = counts.entry(old).or_default();
        counts.all += 1;
        match successors.get(&old) {
            Some(new) if !matches!(new.arguments, Some(Err(_))) => {
                let id = run.timer.id;
                let old_place = move_arguments(&mut run, new)
                    .map_err(|problem| format!("call `{}`, timer {id}: {problem}", new.name))?;
                if state == State::Waiting && old_place.is_some() {
                    state = State::UnderWay;
                }
                if move_place(world, plan, &mut run, old_place, new).is_none() {
                    counts.without_place += 1;
                    state = State::Ended;
                }
            }
            _ => state = State::Cancelled,
        }
        if matches!(state, State::Ended | State::Cancelled) || before.as_ref() != Some(&run) {
            plan.timers.push((state, run));
        }
    }
    for old in calls {
        let counts = counts.remove(&old.id).unwrap_or_default();
        describe(old, successors.get(&old.id), &counts, plan);
    }
    Ok(())
}

fn describe(old: &CallDef, new: Option<&Successor<'_>>, counts: &Counts, plan: &mut Plan) {
    let Counts { all, without_place } = *counts;
    let Some(new) = new else {
        return match (&old.name, all) {
            (name, 0) => plan.note(format!("drop call `{name}`")),
            (name, _) => plan.add_loss(
                format!("timers:{name}"),
                format!("drop call `{name}`, and cancel its {all} timers"),
            ),
        };
    };
    let name = new.name;
    let change = format!("change the signature of call `{name}`");
    match &new.arguments {
        None => {}
        Some(_) if all == 0 => plan.note(change),
        Some(Ok((_, dropped))) => {
            plan.note(format!("{change}, and convert its {all} timers"));
            for part in dropped {
                let step = format!("drop `{part}` from the arguments of {all} timers of `{name}`");
                plan.add_loss(format!("timers:{name}.{part}"), step);
            }
        }
        Some(Err(problem)) => {
            plan.add_loss(
                format!("timers:{name}"),
                format!("{change}, and cancel its {all} timers: {problem}"),
            );
        }
    }
    if without_place > 0 {
        let step = format!(
            "end {without_place} unfinished passes of `{name}`, \
             whose rows may not be in the same order"
        );
        plan.add_loss(format!("passes:{name}"), step);
    }
}

/// Returns the place that was among the arguments, if one was.
fn move_arguments(run: &mut Run, new: &Successor<'_>) -> Result<Option<Vec<u8>>, String> {
    let Some(Ok((recode, _))) = &new.arguments else {
        return Ok(None);
    };
    let old = std::mem::take(&mut run.timer.arguments);
    let mut old = Reader::new(&old);
    recode.apply(&mut old, &mut run.timer.arguments)?;
    run.timer.call = new.id;
    Ok(match new.has_place_argument {
        true => Codec::decode(&mut old).expect("a timer has its call's arguments"),
        false => None,
    })
}

/// `None` if the pass could no longer tell the rows that it has visited from the others.
fn move_place(
    world: &World,
    plan: &Plan,
    run: &mut Run,
    place_argument: Option<Vec<u8>>,
    new: &Successor<'_>,
) -> Option<()> {
    let Some(old_values) =
        (run.place.as_ref().map(|place| &place.values)).or(place_argument.as_ref())
    else {
        return Some(());
    };
    let job = new.job?;
    let table = plan.schema.tables.get(job.table as usize)?;
    let columns = &table.indexes.get(job.index as usize)?.columns;
    let old_table = world.schema().table(table.id)?;
    let (mut old, mut old_columns, mut values) = (Reader::new(old_values), Vec::new(), Vec::new());
    for &column in columns {
        let (old_column, recode) = match plan.rewrites.get(&table.id) {
            None => (usize::from(column), None),
            Some(rewrite) => match rewrite.source(column.into())? {
                Source::Old(old, recode) if keeps_order(recode) => (*old, Some(recode)),
                _ => return None,
            },
        };
        let ty = &old_table.columns.get(old_column)?.ty;
        let value = old.span(|value| ty.skip(value)).ok()?;
        match recode {
            Some(recode) => recode.apply(&mut Reader::new(value), &mut values).ok()?,
            None => values.extend_from_slice(value),
        }
        old_columns.push(old_column as u16);
    }
    let same_index = |old: &Place| old.table == table.id && old.columns == old_columns;
    (old.is_empty() && run.place.as_ref().is_none_or(same_index)).then(|| {
        run.place = Some(Place {
            table: table.id,
            columns: columns.clone(),
            values,
        });
    })
}

/// Whether any two values compare in an index as they did before.
fn keeps_order(recode: &Recode) -> bool {
    match recode {
        Recode::Copy(_) | Recode::Number { .. } => true,
        Recode::Wrap(inner)
        | Recode::Unwrap(inner)
        | Recode::Option(inner)
        | Recode::List(inner) => keeps_order(inner),
        Recode::Struct { old, new } => {
            let kept = new.iter().filter_map(|source| match source {
                Source::Old(position, recode) => Some(keeps_order(recode).then_some(*position)),
                Source::Constant(_) => None,
            });
            kept.eq((0..old.len()).map(Some))
        }
        Recode::Enum(variants) => {
            let mut kept = variants.iter().filter_map(|(_, new)| new.as_ref());
            kept.clone().is_sorted_by_key(|(number, _)| *number)
                && kept.all(|(_, payload)| keeps_order(payload))
        }
    }
}

/// Comes after the new schema is in force.
pub(super) fn apply(
    changes: &[(State, Run)],
    transaction: &mut Transaction<'_>,
) -> Result<(), TransactionError> {
    for (state, run) in changes {
        if *state != State::Cancelled {
            // Defaults come from the module, so their bytes may be anything.
            transaction.check_timer(run.timer.call, &run.timer.arguments)?;
        }
        match state {
            State::Waiting => transaction.put_timer(&run.timer)?,
            State::UnderWay => transaction.put_run(run)?,
            State::Failed => transaction.put_failure(run)?,
            State::Ended => transaction.end_run(&mut run.clone())?,
            State::Cancelled => drop(transaction.cancel(run.timer.id)?),
        }
    }
    Ok(())
}
