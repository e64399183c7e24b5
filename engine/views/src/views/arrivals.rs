//! Decides when those who come back get snapshots rather than resumes.
//!
//! A resume costs by the time that its client has been away, which includes its wait for all who came
//! before. So in a crowd each costs more than the last, and the wait grows exponentially. A snapshot
//! costs the same at any time. Filing the history counts for neither, since the next client need not repeat it.

use super::behind::{Behind, Cache};
use worldkeep_schema::{Offset, Principal};

/// So many resumes may be unfinished. Each holds its transactions.
const RESUMING_MAX: usize = 256;
/// The resumes of all who wait may take a tenth of a second.
const WAITING_WORK_MAX: usize = 2_000_000;
/// Those that have begun may take a quarter of a second, if each is like the one at hand.
const RESUMING_WORK_MAX: usize = 5_000_000;
/// A resume keeps every transaction, so it is worth this many snapshots.
const SNAPSHOTS_PER_RESUME: usize = 2;
/// A mean follows about so many of the latest.
const REMEMBERED: usize = 16;

/// The mean work of the latest of each kind.
#[derive(Default)]
pub(super) struct Arrivals {
    resume: usize,
    snapshot: usize,
    /// The latest offset from which one of a crowd could not resume. Those who left no later, and come after the
    /// crowd has thinned, would have the longest resumes of all.
    crowd_left_at: Option<Offset>,
}

#[derive(Clone, Copy)]
pub(super) struct Awaited {
    is_resume: bool,
    work: usize,
}

impl Awaited {
    pub fn by(behind: &Behind) -> Option<Awaited> {
        let (is_resume, work) = (
            matches!(behind.cache, Cache::Resuming(_)),
            behind.awaited_work,
        );
        (!matches!(behind.cache, Cache::Kept)).then_some(Awaited { is_resume, work })
    }
}

impl Arrivals {
    pub fn are_too_many_to_resume(
        &mut self,
        from: Offset,
        waiting: usize,
        resuming: usize,
    ) -> bool {
        let is_dear = self.resume > SNAPSHOTS_PER_RESUME * self.snapshot;
        if is_dear && waiting >= RESUMING_MAX && waiting * self.resume > WAITING_WORK_MAX {
            self.crowd_left_at = self.crowd_left_at.max(Some(from));
        }
        resuming >= RESUMING_MAX || is_dear && Some(from) <= self.crowd_left_at
    }

    /// Whether it resumes, and had better get a snapshot, since so many others are `resuming` too.
    ///
    /// A player's own connections are no crowd. They share her turns, and she could measure hidden writes with them.
    pub fn holds_up_others<'a>(
        &self,
        behind: &Behind,
        resuming: impl Iterator<Item = &'a Principal>,
    ) -> bool {
        let others = resuming.filter(|&&it| it.admin || it != behind.catch_up.principal);
        matches!(behind.cache, Cache::Resuming(_))
            && behind.awaited_work > SNAPSHOTS_PER_RESUME * self.snapshot
            && behind.awaited_work * others.count() > RESUMING_WORK_MAX
    }

    /// Takes what a connection `awaited` before a slice, that slice's work, and the connection after it.
    pub fn count(&mut self, awaited: Option<Awaited>, slice: usize, behind: Option<&mut Behind>) {
        let Some(Awaited { is_resume, work }) = awaited else {
            return;
        };
        let next = behind.as_deref().and_then(Awaited::by);
        let goes_on = next.is_some_and(|it| it.is_resume == is_resume);
        if let Some(behind) = behind {
            behind.awaited_work = if goes_on { work + slice } else { 0 };
        }
        if !goes_on {
            let mean = if is_resume {
                &mut self.resume
            } else {
                &mut self.snapshot
            };
            *mean = (*mean * (REMEMBERED - 1) + work + slice) / REMEMBERED;
        }
    }
}
