//! Takes the steps of a migration that is prepared while calls go on.

use super::{Publisher, refusal_of};
use crate::SLICE;
use crate::executor::Executor;
use crate::modules::Compiled;
use std::time::Duration;
use worldkeep_logic::migration::Preparation;
use worldkeep_schema::{Allowance, Moment, Refusal};

/// Steps take one part in this many of the writer's time, and about as much of each node's.
const STEP_SHARE: u32 = 4;
const SLICE_STEPS_MAX: usize = 4;

pub(super) struct Preparing {
    work: Preparation,
    steps: Allowance,
    failure: Option<Refusal>,
}

impl Preparing {
    pub(super) fn new(work: Preparation) -> Self {
        Preparing {
            work,
            steps: Allowance::new(SLICE, STEP_SHARE),
            failure: None,
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.failure.is_some() || self.work.is_done()
    }

    pub(super) fn finish(self) -> Result<Preparation, Refusal> {
        self.failure.map_or(Ok(self.work), Err)
    }
}

impl Publisher {
    /// From 0 to 1, while this writer prepares a migration.
    pub(crate) fn publish_progress(&self, executor: &Executor) -> Option<f64> {
        Some(self.preparing()?.work.progress(executor.world()))
    }

    fn preparing(&self) -> Option<&Preparing> {
        self.publishing.as_ref()?.preparing.as_ref()
    }

    pub(crate) fn next_preparation_wake(&self, executor: &Executor) -> Option<Moment> {
        Some(
            self.preparing()?
                .steps
                .overdrawn_until()
                .max(executor.ledger.now),
        )
    }

    /// Comes after all the calls of a slice, so that the drafts are current between slices.
    #[inline]
    pub(crate) fn prepare_publish(&mut self, executor: &mut Executor) {
        if self.preparing().is_some() {
            self.take_preparing_steps(executor);
        }
    }

    #[cold]
    fn take_preparing_steps(&mut self, executor: &mut Executor) {
        executor.end_turn();
        let publishing = self.publishing.as_mut().expect("it is prepared");
        let Preparing {
            work,
            steps,
            failure,
        } = publishing.preparing.as_mut().expect("it is prepared");
        let Some(Compiled::Ready(logic)) = executor.modules.get(publishing.module.digest()) else {
            unreachable!("the module was planned for");
        };
        let mut result = work.keep_current(&mut executor.ledger, &mut **logic);
        let (now, mut took) = (executor.ledger.now, Duration::ZERO);
        executor.stopwatch.lap();
        for _ in 0..SLICE_STEPS_MAX {
            if result.is_err() || work.is_done() || steps.is_overdrawn(now) || took >= SLICE / 2 {
                break;
            }
            result = work.step(&mut executor.ledger, &mut **logic, || {
                took += executor.stopwatch.lap();
                took >= SLICE / 2
            });
            took += executor.stopwatch.lap();
        }
        steps.spend(now, took);
        executor.log.extend(logic.take_log());
        *failure = result
            .err()
            .map(|problem| refusal_of(&mut **logic, problem))
            .or(executor.disk_full.then_some(Refusal::DiskFull));
        executor.end_turn();
    }
}
