//! Runs a model through the checker.

use std::fmt::Display;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub(crate) const KEEPS_COMMITS: &str = "no commit is lost";
pub(crate) const SERVES_ONE_WORLD: &str = "no two worlds serve once they have met";
pub(crate) const CAN_COMMIT: &str = "the world can commit again";

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    Sound,
    LosesCommit,
    ServesTwoWorlds,
    GetsStuck,
}

/// Prints the number of states, and the shortest way to a failure if there is one.
pub fn search<M>(model: M) -> Verdict
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Display + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let failures = [
        (KEEPS_COMMITS, Verdict::LosesCommit),
        (SERVES_ONE_WORLD, Verdict::ServesTwoWorlds),
        (CAN_COMMIT, Verdict::GetsStuck),
    ];
    let (verdict, steps) = (failures.into_iter())
        .find_map(|(name, verdict)| Some((verdict, checker.discovery(name)?.into_actions())))
        .unwrap_or((Verdict::Sound, Vec::new()));
    println!("{verdict:?} in {} states", checker.unique_state_count());
    steps.iter().for_each(|step| println!("    {step}"));
    verdict
}
