//! Decides when those who come back get snapshots rather than resumes.
//!
//! A resume costs by the time that its client has been away, which includes its wait for all who came
//! before. So in a crowd each costs more than the last, and the wait grows exponentially. A snapshot
//! costs the same at any time. Filing the history counts for neither, since the next client need not repeat it.
//!
//! A snapshot is *preferred* before any replay. That goes by offsets and by the bytes that clients were
//! sent, so no hidden row has a part in it, and the snapshot seeks its events as any other does.
//! One is *forced* when resumes pile up all the same. It has little time for events, and says if it lacks some.

use super::behind::{Behind, Cache};
use super::requests::Update;
use worldkeep_schema::{Offset, Principal};

/// So many resumes may be unfinished. Each holds its transactions.
const RESUMING_MAX: usize = 256;
/// So many who wait are a crowd, if their replays have so many bytes. Those take about 25 ms.
const CROWD_MIN: usize = 16;
const CROWD_BYTES_MIN: usize = 100_000;
/// A replay costs as much as a snapshot of so many times its bytes: see journal/returning-players.md.
const SNAPSHOT_BYTES_PER_REPLAYED: usize = 32;
/// Besides its operations and its tag.
const BYTES_PER_TRANSACTION: usize = 4;
/// Those that have begun may take a quarter of a second, if each is like the one at hand.
const RESUMING_WORK_MAX: usize = 5_000_000;
/// A resume keeps every transaction, so it is worth this many snapshots.
const SNAPSHOTS_PER_RESUME: usize = 2;
/// Those who keep tables through a publish must follow the commits since. All together may follow so many,
/// which takes about a second and a half.
const COMMITS_AFTER_PUBLISH_MAX: u64 = 50_000_000;
/// A mean follows about so many of the latest.
const REMEMBERED: usize = 16;

/// Means of the latest of each kind, each times [`REMEMBERED`].
#[derive(Default)]
pub(super) struct Arrivals {
    replayed_commits: usize,
    replayed_bytes: usize,
    snapshot_bytes: usize,
    snapshot_work: usize,
    /// The latest offset from which one of a crowd could not resume. Those who left no later, and come after the
    /// crowd has thinned, would have the longest resumes of all.
    crowd_left_at: Option<Offset>,
    /// The latest publish that replaced only some tables of any cache, and of how many caches.
    outdated: (Offset, u64),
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
    pub fn prefers_snapshot(&mut self, from: Offset, latest: Offset, waiting: usize) -> bool {
        let commits = latest.0.saturating_sub(from.0) as usize;
        let bytes = self.replayed_bytes.saturating_mul(commits) / self.replayed_commits.max(1);
        let is_dear = bytes > self.snapshot_bytes / REMEMBERED / SNAPSHOT_BYTES_PER_REPLAYED;
        if is_dear && waiting >= CROWD_MIN && waiting.saturating_mul(bytes) > CROWD_BYTES_MIN {
            self.crowd_left_at = self.crowd_left_at.max(Some(from));
        }
        is_dear && Some(from) <= self.crowd_left_at
    }

    pub fn count_outdated(&mut self, publish: Offset) {
        let (last, count) = self.outdated;
        self.outdated = (publish, count * u64::from(last == publish) + 1);
    }

    /// Whether a cache that the latest publish has partly outdated had better be replaced whole.
    pub fn prefers_whole_snapshot(&self, latest: Offset) -> bool {
        let (publish, count) = self.outdated;
        count.saturating_mul(latest.0 - publish.0) > COMMITS_AFTER_PUBLISH_MAX
    }

    pub fn forces_snapshot(resuming: usize) -> bool {
        resuming >= RESUMING_MAX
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
            && behind.awaited_work > SNAPSHOTS_PER_RESUME * self.snapshot_work / REMEMBERED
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
        if !goes_on && !is_resume {
            remember(&mut self.snapshot_work, work + slice);
        }
    }

    /// Takes what a slice has made for a connection that was `resuming` from an offset, or any other.
    pub fn count_sent(&mut self, resuming: Option<Offset>, latest: Offset, updates: &[Update]) {
        let bytes = |update: &Update| match update {
            Update::Transaction(it) => BYTES_PER_TRANSACTION + it.tag.len() + it.ops.len(),
            _ => 0,
        };
        match (updates, resuming) {
            ([Update::Resumed(_), missed @ ..], Some(from)) => {
                remember(&mut self.replayed_commits, (latest.0 - from.0) as usize);
                remember(&mut self.replayed_bytes, missed.iter().map(bytes).sum());
            }
            ([Update::Snapshot { rows, kept, .. }, ..], _) if kept.is_empty() => {
                remember(&mut self.snapshot_bytes, rows.ops.len())
            }
            _ => {}
        }
    }
}

fn remember(sum: &mut usize, latest: usize) {
    *sum = *sum - *sum / REMEMBERED + latest;
}
