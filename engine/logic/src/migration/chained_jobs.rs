//! The jobs of modules that were built for 0.1.0. Each step sets a timer for the next, with the
//! pass's place as its last argument. Such a timer becomes a pass when a newer module replaces its own.
//!
//! The module does not declare a job's index, but a step begins by scanning it. So this takes one
//! step of each, and undoes it.

use crate::chained_step::is_chained;
use crate::{Context, Description, Entry, Logic};
use worldkeep_module::abi::{CallHints, Hint};
use worldkeep_schema::{CallDef, Reader};
use worldkeep_state::{Migration, Undo, World};

/// Enough for any parameters of which a timer could hold a value.
const ZEROS: &[u8] = &[0; worldkeep_schema::limits::ROW_BYTES_MAX];

/// Describes the world's module, with the index of each such job that has timers.
pub fn describe_running(
    world: &mut World,
    logic: &mut dyn Logic,
    context: &Context,
) -> Description {
    let (mut description, schema) = (logic.description().clone(), world.schema().clone());
    for call in schema.calls.iter().filter(|call| is_chained(call)) {
        let fired = (world.runs().chain(world.failures()).map(|run| run.timer))
            .find(|it| it.call == call.id);
        let timer = fired.or_else(|| world.timers_of(|it| it == call.id).next());
        if let Some(timer) = timer {
            let step = (call, &timer.arguments[..]);
            note_index(step, world, logic, context, &mut description);
        }
    }
    description
}

/// Describes a module that is to be published, with the index of each such job. Its steps run in
/// an empty world of its own, so it must be bound afterwards.
pub fn describe_new(logic: &mut dyn Logic, context: &Context) -> Description {
    let mut description = logic.description().clone();
    if !description.schema.calls.iter().any(is_chained) {
        return description;
    }
    let (mut world, schema) = (World::new(), description.schema.clone());
    // The plan says what is wrong with a schema that no world can have.
    if (world.migrate(Migration::new(&schema), &mut Undo::default(), |_| Ok(()))).is_ok() {
        logic.bind(&schema);
        for call in schema.calls.iter().filter(|call| is_chained(call)) {
            let least = Reader::new(ZEROS).span(|zeros| call.arguments_type().skip(zeros));
            let step = (call, least.unwrap_or_default());
            note_index(step, &mut world, logic, context, &mut description);
        }
    }
    description
}

fn note_index(
    (call, arguments): (&CallDef, &[u8]),
    world: &mut World,
    logic: &mut dyn Logic,
    context: &Context,
    description: &mut Description,
) {
    logic.set_apart(true);
    // Whatever becomes of the step after its scan does not matter.
    let _ = logic.invoke(
        Entry::Call(call.id),
        context,
        arguments,
        &mut world.begin(&mut Undo::default()),
        &mut Vec::new(),
    );
    logic.set_apart(false);
    logic.take_log();
    let declared = description.call_hints().find(|it| it.call == call.name);
    let hints = CallHints {
        call: call.name.clone(),
        job: logic.first_scan(),
        ..declared.cloned().unwrap_or_default()
    };
    description.hints.push(Hint::Call(hints));
}
