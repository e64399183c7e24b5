//! Takes the steps of a migration that is prepared while calls go on.

use super::refusal_of;
use crate::modules::Compiled;
use crate::{SLICE, Writer};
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

impl Writer {
    /// From 0 to 1, while this writer prepares a migration.
    pub fn publish_progress(&self) -> Option<f64> {
        Some(self.preparing()?.work.progress(self.world()))
    }

    fn preparing(&self) -> Option<&Preparing> {
        self.lead.publishing.as_ref()?.preparing.as_ref()
    }

    pub(crate) fn next_preparation_wake(&self) -> Option<Moment> {
        Some(
            self.preparing()?
                .steps
                .overdrawn_until()
                .max(self.ledger.now),
        )
    }

    /// Comes after all the calls of a slice, so that the drafts are current between slices.
    #[inline]
    pub(crate) fn prepare_publish(&mut self) {
        if self.preparing().is_some() {
            self.take_preparing_steps();
        }
    }

    #[cold]
    fn take_preparing_steps(&mut self) {
        self.end_turn();
        let publishing = self.lead.publishing.as_mut().expect("it is prepared");
        let Preparing {
            work,
            steps,
            failure,
        } = publishing.preparing.as_mut().expect("it is prepared");
        let Some(Compiled::Ready(logic)) = self.modules.get(publishing.module.digest()) else {
            unreachable!("the module was planned for");
        };
        let mut result = work.keep_current(&mut self.ledger, &mut **logic);
        let (now, mut took) = (self.ledger.now, Duration::ZERO);
        self.stopwatch.lap();
        for _ in 0..SLICE_STEPS_MAX {
            if result.is_err() || work.is_done() || steps.is_overdrawn(now) || took >= SLICE / 2 {
                break;
            }
            result = work.step(&mut self.ledger, &mut **logic, || {
                took += self.stopwatch.lap();
                took >= SLICE / 2
            });
            took += self.stopwatch.lap();
        }
        steps.spend(now, took);
        self.log.extend(logic.take_log());
        *failure = result
            .err()
            .map(|problem| refusal_of(&mut **logic, problem))
            .or(self.disk_full.then_some(Refusal::DiskFull));
        self.end_turn();
    }
}
