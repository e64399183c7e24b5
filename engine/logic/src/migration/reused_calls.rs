//! Keeps an older client from reaching a call that has taken the name of its own.

use super::Plan;
use super::earlier_publishes::Fact;
use super::names::has_renamed_call;
use worldkeep_schema::{Access, CallDef, Schema};
use worldkeep_state::World;

pub(super) fn plan(world: &World, plan: &mut Plan) {
    // An earlier version of Worldkeep allowed it, so such clients are shipped, and a rollback must work.
    let allowed = |call: &CallDef| Fact::new("call name reused unsaid ", call.name.as_bytes());
    let running = unsaid_reuses(world, [world.schema(), &plan.schema]);
    plan.to_remember
        .extend(running.map(|(call, _)| allowed(call)));
    let schema = plan.schema.clone();
    for (call, renamed) in unsaid_reuses(world, [&schema, world.schema()]) {
        let fact = allowed(call);
        if !plan.to_remember.contains(&fact) && !fact.is_remembered(world) {
            // A rollback can look the same, and cannot add a `was`. So this only asks.
            let text = format!(
                "the call `{1}` needs #[call(was = \"{0}\")] for as long as another call has that \
                 name; without it, older clients may reach the new `{0}`",
                call.name, renamed.name
            );
            plan.mislead_clients(&call.name, text);
        }
    }
    ask_about_returning_names(world, &schema, plan);
    mark_names(world, plan);
}

fn freed(name: &str) -> Fact {
    Fact::new("former call name ", name.as_bytes())
}

/// For a name that no running call has as its `was` any more.
fn ask_about_returning_names(world: &World, schema: &Schema, plan: &mut Plan) {
    for CallDef { name, was, .. } in schema.calls.iter().filter(|it| it.access == Access::Anyone) {
        let is_renamed_back = was.iter().any(|it| has_renamed_call(world, name, it));
        if is_renamed_back
            || !freed(name).is_remembered(world)
            || world.schema().call_known_as(name).is_some()
            || plan.consent_needed().contains(&&*format!("clients:{name}"))
        {
            continue;
        }
        // A rollback needs the consent for the renamed call anyway.
        let mut running = world.schema().calls.iter().map(|it| &it.name);
        let renamed = running.find(|it| has_renamed_call(world, name, it));
        let text =
            format!("clients from before the call `{name}` was renamed may reach the new `{name}`");
        plan.mislead_clients(renamed.unwrap_or(name), text);
    }
}

/// Each is a call, and one that had its name and could say so. Only that `was` makes the bindings of
/// this release differ from those that know the name from before.
fn unsaid_reuses<'a>(
    world: &'a World,
    [schema, other]: [&'a Schema; 2],
) -> impl Iterator<Item = (&'a CallDef, &'a CallDef)> {
    let calls = || schema.calls.iter().filter(|it| it.access == Access::Anyone);
    // Most publishes add and drop no call, and must not try every pair.
    let may_be_reused = |call: &&CallDef| {
        (other.call_named(&call.name))
            .is_none_or(|it| it.has_reused_name() || other.former_bearer(it).is_some())
    };
    let unsaid = calls()
        .filter(may_be_reused)
        .filter(|it| schema.former_bearer(it).is_none());
    unsaid.filter_map(move |call| {
        let had_name = |it: &&CallDef| {
            it.was.is_none()
                && it.name != call.name
                && has_renamed_call(world, &call.name, &it.name)
        };
        Some((call, calls().find(had_name)?))
    })
}

/// A client must not take such a call for the one that had the name, whose `was` may be gone by then.
fn mark_names(world: &World, plan: &mut Plan) {
    let calls = world.schema().calls.iter().chain(&plan.schema.calls);
    let former_names = calls.filter_map(|it| it.was.as_ref().filter(|was| **was != it.name));
    plan.to_remember.extend(former_names.map(|it| freed(it)));
    for call in &mut plan.schema.calls {
        let fact = freed(&call.name);
        if plan.to_remember.contains(&fact) || fact.is_remembered(world) {
            call.mark_name_as_reused();
        }
    }
}
