//! The jobs of modules that were built for 0.1.0. Each step sets a timer for the next, with the
//! pass's place as its last argument. Such a timer becomes a pass when its module is replaced.

use crate::chained_step::is_chained;
use crate::{Context, Description, Entry, Logic};
use worldkeep_module::abi::{CallHints, Hint};
use worldkeep_state::{Undo, World};

/// Describes the world's module, with the index of each such job that has timers.
///
/// The module does not declare that index, but a step begins by scanning it. So this takes one
/// step of each, and undoes it.
pub fn describe_running(
    world: &mut World,
    logic: &mut dyn Logic,
    context: &Context,
) -> Description {
    let (mut description, schema) = (logic.description().clone(), world.schema().clone());
    for call in schema.calls.iter().filter(|call| is_chained(call)) {
        let fired = world.runs().chain(world.failures()).map(|run| run.timer);
        let Some(timer) = fired.chain(world.timers()).find(|it| it.call == call.id) else {
            continue;
        };
        logic.set_apart(true);
        // Whatever becomes of the step after its scan does not matter.
        let _ = logic.invoke(
            Entry::Call(call.id),
            context,
            &timer.arguments,
            &mut world.begin(&mut Undo::default()),
            &mut Vec::new(),
        );
        logic.set_apart(false);
        logic.take_log();
        description.hints.push(Hint::Call(CallHints {
            call: call.name.clone(),
            job: logic.first_scan(),
            ..CallHints::default()
        }));
    }
    description
}
