//! Gives calls their ids, and works out what becomes of their arguments. A call keeps its id while
//! requests, outcomes and timers that were made for the old one still mean the same.

use super::correspondence::Correspondence;
use super::names::{Name, match_names};
use super::recode::{Recode, Source, between, changes_nothing};
use super::timers::{self, Successor};
use super::{Plan, clients, former_signatures};
use crate::Description;
use crate::chained_step::{is_chained, own_parameters};
use std::collections::BTreeMap;
use worldkeep_module::abi::CallHints;
use worldkeep_schema::{CallDef, CallId, Field};
use worldkeep_state::World;

pub(super) fn plan(
    world: &World,
    old_calls: &[CallDef],
    running: &Description,
    module: &Description,
    plan: &mut Plan,
) -> Result<(), String> {
    let no_hints = CallHints::default();
    let hints = BTreeMap::from_iter(module.call_hints().map(|hints| (&hints.call, hints)));
    let hints_of = |call: &CallDef| *hints.get(&call.name).unwrap_or(&&no_hints);
    let running = BTreeMap::from_iter(running.call_hints().map(|hints| (&hints.call, hints)));
    let running_hints_of = |call: &CallDef| *running.get(&call.name).unwrap_or(&&no_hints);
    let old_names = Vec::from_iter(
        old_calls
            .iter()
            .map(|it| call_name(it, running_hints_of(it))),
    );
    let new_calls = module.schema.calls.iter();
    let new_names = Vec::from_iter(new_calls.map(|it| call_name(it, hints_of(it))));
    let matches =
        match_names(&old_names, &new_names).map_err(|problem| format!("the call {problem}"))?;

    let (mut successors, mut kept) = (BTreeMap::new(), BTreeMap::new());
    for (position, (new, found)) in module.schema.calls.iter().zip(matches).enumerate() {
        let (name, hints) = (&new.name, hints_of(new));
        let Some(old) = found.map(|found| &old_calls[found]) else {
            plan.note(format!("add call `{name}`"));
            plan.schema.calls[position].id = new_id(plan)?;
            continue;
        };
        if old.name != new.name {
            plan.note(format!("rename call `{}` to `{name}`", old.name));
        }
        if old.access != new.access {
            let (from, to) = (old.access, new.access);
            plan.note(format!(
                "change who may call `{name}` from {from:?} to {to:?}"
            ));
        }
        let parameters = match hints.job {
            Some(_) if !is_chained(new) => own_parameters(old),
            _ => &old.parameters,
        };
        let old_names = parameter_names(parameters, running_hints_of(old));
        let sources = match_names(&old_names, &parameter_names(&new.parameters, hints))
            .map_err(|problem| format!("call `{name}`: the parameter {problem}"))?;
        let id = match is_compatible(old, new, &sources) {
            true => old.id,
            false => new_id(plan)?,
        };
        plan.schema.calls[position].id = id;
        let arguments = Correspondence::new(parameters, &new.parameters, sources.clone());
        kept.insert(
            old.id,
            clients::KeptCall::new(position, arguments, old, new),
        );
        let successor = Successor {
            id,
            name,
            job: hints.job,
            old_job: running_hints_of(old).job,
            chained: is_chained(new).then_some(new),
            has_place_argument: parameters.len() < old.parameters.len(),
            arguments: (id != old.id).then(|| recode(parameters, &new.parameters, &sources, hints)),
        };
        successors.insert(old.id, successor);
    }
    timers::plan(world, &successors, plan)?;
    for old in &world.schema().calls {
        clients::plan_call(world, old, kept.get(&old.id), plan);
    }
    former_signatures::limit_size(&mut plan.schema.calls);
    Ok(())
}

fn new_id(plan: &mut Plan) -> Result<CallId, String> {
    let id = plan.calls_numbered.try_into();
    plan.calls_numbered += 1;
    id.map(CallId).or(Err("call ids have run out".into()))
}

fn call_name<'a>(call: &'a CallDef, hints: &'a CallHints) -> Name<'a> {
    Name {
        current: &call.name,
        was: hints.was.as_deref(),
    }
}

fn parameter_names<'a>(parameters: &'a [Field], hints: &'a CallHints) -> Vec<Name<'a>> {
    let names = parameters.iter().map(|Field { name, .. }| {
        let renamed = hints.renamed.iter().find(|(each, _)| each == name);
        Name {
            current: name,
            was: renamed.map(|(_, was)| &**was),
        }
    });
    names.collect()
}

/// Outcomes are kept as bytes, so a result may only grow, as an error enum does all the time.
fn is_compatible(old: &CallDef, new: &CallDef, sources: &[Option<usize>]) -> bool {
    old.name == new.name
        && sources
            .iter()
            .copied()
            .eq((0..old.parameters.len()).map(Some))
        && (old.signature().iter().zip(&new.signature()))
            .all(|(old, new)| changes_nothing(old, new))
}

/// Also returns the names of the parameters and of their fields that are gone.
fn recode(
    old: &[Field],
    new: &[Field],
    sources: &[Option<usize>],
    hints: &CallHints,
) -> Result<(Recode, Vec<String>), String> {
    let gone = (0..old.len()).filter(|&position| !sources.contains(&Some(position)));
    let mut dropped = Vec::from_iter(gone.map(|position| old[position].name.clone()));
    let source = |(field @ Field { name, ty, .. }, found): (&Field, &Option<usize>)| match *found {
        Some(position) => between(&old[position].ty, ty, &mut dropped)
            .map(|recode| Source::Old(position, recode))
            .map_err(|problem| format!("`{name}`: {problem}")),
        None => (hints.defaults.iter().find(|(each, _)| each == name))
            .map(|(_, value)| Source::Constant(value.clone()))
            .or_else(|| field.stand_in().map(Source::Constant))
            .ok_or_else(|| format!("`{name}` needs #[default(VALUE)] or #[was(\"old_name\")]")),
    };
    let new = (new.iter().zip(sources).map(source)).collect::<Result<_, String>>()?;
    let old = old.to_vec();
    Ok((Recode::Struct { old, new }, dropped))
}
