//! Makes a storm of costly resumes fall back to snapshots before it can double the cost of committing.
//!
//! It counts only work in which no hidden row has a part.

use crate::Limits;
use worldkeep_schema::{Offset, Timestamp};
use worldkeep_state::World;

/// All resumes together may take this much for each commit.
const WORK_PER_COMMIT: usize = 16;
/// And this much for each millisecond, or a quiet world would never get over a storm.
const WORK_PER_MILLISECOND: usize = 100;
/// How many resumes of the greatest cost can be saved up for.
const BURST: usize = 10;
/// Any resume may take this much, which is what a few seconds in a busy place cost. In a storm the
/// last clients have missed that much, however briefly they were away.
const WORK_MIN: usize = 18_000;
/// So many resumes that succeed with [`WORK_MIN`] make up for one that fails.
const SUCCESSES_PER_FAILURE: usize = 4;

/// The work that resumes may still do.
pub(crate) struct StormBudget {
    work_max: usize,
    used: usize,
    /// On resumes that got only [`WORK_MIN`] and have not succeeded. It has a limit of the same size.
    wasted: usize,
    as_of: (Offset, Timestamp),
}

/// What one resume may take.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub work: usize,
    /// Whether the budget was used up, so that it has only what any resume gets.
    is_least: bool,
}

impl StormBudget {
    pub fn new(world: &World, limits: &Limits) -> StormBudget {
        StormBudget {
            work_max: limits.resume_work_max,
            used: 0,
            wasted: 0,
            as_of: (world.offset(), world.time()),
        }
    }

    /// `None` if a resume may take nothing now.
    pub fn grant(&mut self, world: &World) -> Option<Grant> {
        let (offset, time) = std::mem::replace(&mut self.as_of, (world.offset(), world.time()));
        let commits = (world.offset().0 - offset.0) as usize;
        let micros = usize::try_from(world.time().0 - time.0).unwrap_or(0);
        let earned = (commits.saturating_mul(WORK_PER_COMMIT))
            .saturating_add(micros / (1000 / WORK_PER_MILLISECOND));
        self.used = self.used.saturating_sub(earned);
        self.wasted = self.wasted.saturating_sub(earned);
        let total = self.work_max.saturating_mul(BURST);
        let left = total.saturating_sub(self.used);
        (left >= WORK_MIN || self.wasted < total).then(|| Grant {
            work: left.max(WORK_MIN).min(self.work_max),
            is_least: left < WORK_MIN,
        })
    }

    /// Hears of a resume's work as it is done, since thousands may begin before the first has ended.
    pub fn spend(&mut self, grant: Grant, work: usize) {
        match grant.is_least {
            true => self.wasted += work,
            false => self.used += work,
        }
    }

    /// Hears that a resume has caught up, and of all the work that it took.
    pub fn note_success(&mut self, grant: Grant, work: usize) {
        if grant.is_least {
            self.wasted = (self.wasted).saturating_sub(work + WORK_MIN / SUCCESSES_PER_FAILURE);
        }
    }
}
