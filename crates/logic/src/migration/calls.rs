//! Gives calls their ids. A call keeps its id while requests and timers made for the old one still
//! mean the same.

use super::Plan;
use std::collections::BTreeMap;
use worldkeep_schema::{CallDef, CallId, Type};
use worldkeep_state::World;

pub(super) fn plan(world: &World, plan: &mut Plan) -> Result<(), String> {
    let old_calls = world.schema().calls.iter();
    let mut unmatched = BTreeMap::from_iter(old_calls.map(|call| (&call.name, call)));
    let mut retired = BTreeMap::new();
    let mut calls = std::mem::take(&mut plan.schema.calls);
    for call in &mut calls {
        let name = &call.name;
        match unmatched.remove(name) {
            Some(old) if is_compatible(old, call) => {
                if old.access != call.access {
                    let (from, to) = (old.access, call.access);
                    plan.note(format!(
                        "change who may call `{name}` from {from:?} to {to:?}"
                    ));
                }
                call.id = old.id;
                continue;
            }
            Some(old) => {
                drop(retired.insert(old.id, format!("change the signature of call `{name}`")))
            }
            None => plan.note(format!("add call `{name}`")),
        }
        call.id = CallId(
            plan.calls_numbered
                .try_into()
                .or(Err("call ids have run out"))?,
        );
        plan.calls_numbered += 1;
    }
    plan.schema.calls = calls;
    retired.extend(
        unmatched
            .values()
            .map(|old| (old.id, format!("drop call `{}`", old.name))),
    );
    retire(world, plan, retired);
    Ok(())
}

fn is_compatible(old: &CallDef, new: &CallDef) -> bool {
    // A result may grow too: an error enum gains variants all the time.
    let alike = |old: &Type, new: &Type| old.reads(new) || new.reads(old);
    old.parameters.len() == new.parameters.len()
        && (old.parameters.iter().zip(&new.parameters))
            .all(|(old, new)| old.name == new.name && new.ty.reads(&old.ty))
        && alike(&old.value, &new.value)
        && alike(&old.error, &new.error)
}

/// `retired` has what happens to each call whose id goes out of use.
fn retire(world: &World, plan: &mut Plan, retired: BTreeMap<CallId, String>) {
    // Timers may be many, and a publish that only replaces code must be quick.
    if retired.is_empty() {
        return;
    }
    let mut counts = BTreeMap::<CallId, usize>::new();
    for timer in world
        .timers()
        .filter(|timer| retired.contains_key(&timer.call))
    {
        *counts.entry(timer.call).or_default() += 1;
        plan.cancelled_timers.push(timer.id);
    }
    for (call, action) in retired {
        match counts.get(&call) {
            Some(timers) => {
                plan.add_step(format!("{action}, and cancel its {timers} timers"), true)
            }
            None => plan.note(action),
        }
    }
}
