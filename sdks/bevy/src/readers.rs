//! Tells the client where each run of a system that reads outcomes ends.
//!
//! A save goes by how far its own system has read. Systems take turns on Bevy's threads, so a thread
//! does not say which system that is.

use std::collections::HashSet;

use bevy_ecs::prelude::{Messages, Schedule, System, World};
use bevy_ecs::schedule::graph::DiGraph;
use bevy_ecs::schedule::{
    ApplyDeferred, FlattenedDependencies, InternedScheduleLabel, NodeId, ScheduleBuildError,
    ScheduleBuildPass, ScheduleGraph, SystemKey, SystemSetKey, SystemWithAccess, Systems,
};
use bevy_ecs::system::{Adapt, AdapterSystem, RunSystemError, SystemAccess};
use bevy_platform::hash::FixedHasher;
use indexmap::IndexSet;
use worldkeep_client::QueuedOutcome;

use crate::CallFinished;

#[derive(Default)]
pub(crate) struct WatchedSchedules(HashSet<InternedScheduleLabel>);

impl WatchedSchedules {
    /// It takes effect when the schedule is built, which is just before its first run.
    pub fn watch(&mut self, schedule: &mut Schedule) {
        if self.0.insert(schedule.label()) {
            schedule.add_build_pass(MarkReaders::default());
        }
    }
}

#[derive(Debug, Default)]
struct MarkReaders {
    /// A schedule is built again when it gets another system.
    seen: HashSet<SystemKey>,
}

impl ScheduleBuildPass for MarkReaders {
    type EdgeOptions = ();

    fn add_dependency(&mut self, _: NodeId, _: NodeId, _: Option<&()>) {}

    fn collapse_set(
        &mut self,
        _: SystemSetKey,
        _: &IndexSet<SystemKey, FixedHasher>,
        _: &DiGraph<NodeId>,
    ) -> impl Iterator<Item = (NodeId, NodeId)> {
        std::iter::empty()
    }

    fn build(
        &mut self,
        world: &mut World,
        graph: &mut ScheduleGraph,
        _: FlattenedDependencies<'_>,
    ) -> Result<(), ScheduleBuildError> {
        let outcomes = world.register_component::<Messages<CallFinished>>();
        let keys = graph.systems.iter().map(|(key, ..)| key);
        for key in Vec::from_iter(keys.filter(|&key| self.seen.insert(key))) {
            if let Some(system) = graph.systems.get_mut(key)
                && let SystemAccess::Shared(access) = system.access()
                && access.combined_access().has_read(outcomes)
            {
                wrap(system, world);
            }
        }
        Ok(())
    }
}

fn wrap(system: &mut SystemWithAccess, world: &mut World) {
    let (name, last_run) = (system.name(), system.get_last_run());
    let inner = std::mem::replace(system, SystemWithAccess::new(Box::new(ApplyDeferred)));
    // Only `Systems` can fill in the access by which the executor keeps systems apart.
    let mut own = Systems::default();
    let wrapped = AdapterSystem::new(OneReader, inner, name);
    let key = own.insert(Box::new(wrapped), Vec::new());
    own.initialize(world);
    std::mem::swap(system, own.get_mut(key).expect("it was just inserted"));
    system.set_last_run(last_run);
}

struct OneReader;

impl Adapt<SystemWithAccess> for OneReader {
    type In = ();
    type Out = ();

    fn adapt(
        &mut self,
        (): (),
        run: impl FnOnce(()) -> Result<(), RunSystemError>,
    ) -> Result<(), RunSystemError> {
        QueuedOutcome::as_one_reader(|| run(()))
    }
}
