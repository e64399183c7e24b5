//! Carries timers, runs and failures over to the new module: their arguments as the calls'
//! parameters change, and each pass's place as the columns of its index do.

use super::Plan;
use super::recode::{Recode, Source};
use crate::chained_step::own_parameters;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{CallDef, CallId, Codec, Reader, Schema};
use worldkeep_state::{Footprint, JobCursor, Run, Transaction, TransactionError, World};

/// What an old call becomes.
pub(super) struct Successor<'a> {
    pub id: CallId,
    pub name: &'a str,
    pub job: Option<Subject>,
    /// The index that the old call walks.
    pub old_job: Option<Subject>,
    /// The new call, if it is a job that keeps its place among its arguments.
    pub chained: Option<&'a CallDef>,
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

pub(super) fn plan(
    world: &World,
    successors: &BTreeMap<CallId, Successor<'_>>,
    plan: &mut Plan,
) -> Result<(), String> {
    let calls = &world.schema().calls;
    let may_change = |call: &CallId| {
        (successors.get(call)).is_none_or(|new| new.id != *call || new.chained.is_some())
    };
    let changing = BTreeSet::from_iter(calls.iter().map(|call| call.id).filter(may_change));
    // Timers may be many, and a publish that only replaces code must be quick.
    let timers = (!changing.is_empty()).then(|| world.timers_of(|it| changing.contains(&it)));
    let timers = timers.into_iter().flatten();
    let all = (timers.map(|timer| (State::Waiting, Run::new(timer, world.time()))))
        .chain(world.runs().map(|run| (State::UnderWay, run)))
        .chain(world.failures().map(|run| (State::Failed, run)));

    let (mut counts, mut needed) = (BTreeMap::<CallId, Counts>::new(), Footprint::default());
    for (mut state, mut run) in all {
        let (old, before) = (run.timer.call, run.clone());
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
                let moved = match new.chained {
                    Some(call) => move_place_argument(world, plan, &mut run, call, new),
                    None => move_place(world, plan, &mut run, old_place, new),
                };
                if moved.is_none() {
                    counts.without_place += 1;
                    state = match state {
                        State::Waiting => State::Cancelled,
                        _ => State::Ended,
                    };
                }
            }
            _ => state = State::Cancelled,
        }
        if matches!(state, State::Ended | State::Cancelled) || before != run {
            needed += Footprint::per_copy(size_of::<Run>())
                + Footprint::to_write(1, run.timer.arguments.len());
            plan.check_room(needed, || {
                let name = world.call(old).map_or("", |call| &call.name);
                format!("changing all the timers of `{name}` at once")
            })?;
            plan.timers.push((state, run));
        }
    }
    for old in calls {
        let counts = counts.remove(&old.id).unwrap_or_default();
        describe(old, successors.get(&old.id), &counts, plan);
    }
    Ok(())
}

/// Whether the world holds any arguments of this call.
pub(super) fn exist(world: &World, call: CallId) -> bool {
    (world.runs().chain(world.failures())).any(|run| run.timer.call == call)
        || world.timers_of(|it| it == call).next().is_some()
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

/// As [`move_place`], for a job that goes on keeping its place among its arguments.
fn move_place_argument(
    world: &World,
    plan: &Plan,
    run: &mut Run,
    call: &CallDef,
    new: &Successor<'_>,
) -> Option<()> {
    // Such a job cannot take over a pass.
    if run.place.is_some() {
        return None;
    }
    let mut arguments = Reader::new(&run.timer.arguments);
    let own =
        |it: &mut Reader<'_>| (own_parameters(call).iter()).try_for_each(|own| own.ty.skip(it));
    let own_bytes = arguments.span(own).ok()?.len();
    let Some(values) = Codec::decode(&mut arguments).ok()? else {
        return Some(());
    };
    let mut pass = run.clone();
    move_place(world, plan, &mut pass, Some(values), new)?;
    run.timer.arguments.truncate(own_bytes);
    (pass.place.map(|place| place.values)).encode(&mut run.timer.arguments);
    Some(())
}

/// `None` if the pass could no longer tell the rows that it has visited from the others.
fn move_place(
    world: &World,
    plan: &Plan,
    run: &mut Run,
    place_argument: Option<Vec<u8>>,
    new: &Successor<'_>,
) -> Option<()> {
    if let Some(values) = place_argument {
        run.place = Some(JobCursor {
            values,
            ..start_of(world.schema(), new.old_job?)?
        });
    }
    let Some(old_place) = &run.place else {
        return Some(());
    };
    let mut place = start_of(&plan.schema, new.job?).filter(|it| it.table == old_place.table)?;
    let old_table = world.schema().table(place.table)?;
    let source = |column: u16| match plan.rewrites.get(&old_place.table) {
        None => Some((column, None)),
        Some(rewrite) => match rewrite.source(column.into())? {
            Source::Old(old, recode) if keeps_order(recode) => Some((*old as u16, Some(recode))),
            _ => None,
        },
    };
    let mut old = Reader::new(&old_place.values);
    let mut carry = |old: &mut Reader<'_>, old_columns: &[u16], columns: &[u16]| {
        for (&column, &old_column) in columns.iter().zip(old_columns) {
            let (_, recode) = source(column).filter(|it| it.0 == old_column)?;
            if old_place.values.is_empty() {
                continue;
            }
            let ty = &old_table.columns.get(usize::from(old_column))?.ty;
            let value = old.span(|value| ty.skip(value)).ok()?;
            match recode {
                Some(recode) => recode
                    .apply(&mut Reader::new(value), &mut place.values)
                    .ok()?,
                None => place.values.extend_from_slice(value),
            }
        }
        (columns.len() == old_columns.len()).then_some(())
    };
    carry(&mut old, old_place.index_columns(), &place.columns)?;
    if !old.is_empty() {
        carry(
            &mut old,
            &old_table.key,
            &plan.schema.table(old_table.id)?.key,
        )?;
    }
    let place = place.ahead_if(old_place.is_ahead());
    old.is_empty().then(|| run.place = Some(place))
}

/// A place in the job's index that has no values yet.
fn start_of(schema: &Schema, job: Subject) -> Option<JobCursor> {
    let table = schema.tables.get(job.table as usize)?;
    Some(JobCursor {
        table: table.id,
        columns: table.indexes.get(job.index as usize)?.columns.clone(),
        values: Vec::new(),
    })
}

/// Whether any two values compare in an index as they did before.
fn keeps_order(recode: &Recode) -> bool {
    match recode {
        Recode::Copy(_) | Recode::Number { .. } => true,
        Recode::Unknown(_) | Recode::DropsDefaults(_) => false,
        Recode::Wrap(inner)
        | Recode::Unwrap(inner)
        | Recode::Option(inner)
        | Recode::List(inner)
        | Recode::Array(inner, _) => keeps_order(inner),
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
