//! Decides when those who come back get snapshots rather than resumes.
//!
//! A resume costs by the time that its client has been away, which includes its wait for all who came
//! before. So in a crowd each costs more than the last, and the wait grows exponentially. A snapshot
//! costs the same at any time. Filing the history counts for neither, since the next client need not repeat it.
//!
//! A snapshot is *preferred* before any replay. That goes by offsets and by the [public bytes](PublicBytes) that
//! clients were sent, since each player sees the choice. The snapshot seeks its events as any other does.
//! So does one that a client gets when resumes pile up all the same, which tells it no more than its wait has.
//! One is *forced* when too many are unfinished. It has little time for events, and says if it lacks some.

use super::behind::{Behind, Cache, Resume};
use super::public_bytes::PublicBytes;
use super::requests::Update;
use super::wait::Wait;
use crate::Deltas;
use crate::subscriber_set::Subscriber;
use worldkeep_schema::{Offset, Principal};
use worldkeep_search::time_of;

/// So many resumes may be unfinished. Each holds its transactions. Their first tries have taken about as long as
/// [`RESUMING_WORK_MAX`].
const RESUMING_MAX: usize = 256;
/// So many who wait are a crowd, if their replays have so many bytes. Those take about 25 ms.
const CROWD_MIN: usize = 16;
const CROWD_BYTES_MIN: usize = 100_000;
/// A replay costs as much as a snapshot of so many times its bytes: see journal/returning-players.md.
const SNAPSHOT_BYTES_PER_REPLAYED: usize = 32;
/// Besides its operations and its tag.
const BYTES_PER_TRANSACTION: usize = 4;
/// All resumes together may take a quarter of a second while one of them waits.
const RESUMING_WORK_MAX: usize = 5_000_000;
/// A resume keeps every transaction, so it is worth this many snapshots.
const SNAPSHOTS_PER_RESUME: usize = 2;
/// About so many of a snapshot's bytes take the work of reading a row.
const SNAPSHOT_BYTES_PER_WORK: usize = 4;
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
    /// Of all resumes so far.
    resume_work: usize,
    /// The latest offset from which one of a crowd could not resume. Those who left no later, and come after the
    /// crowd has thinned, would have the longest resumes of all.
    crowd_left_at: Option<Offset>,
    /// The latest publish that replaced only some tables of any cache, and of how many caches.
    outdated: (Offset, u64),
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

    pub fn begin_resume(&self, from: Offset) -> Resume {
        Resume {
            from,
            transactions: Vec::new(),
            bytes: 0,
            work_before: self.resume_work,
            wait: Wait::default(),
        }
    }

    pub fn count_resume_work(&mut self, work: usize) {
        self.resume_work += work;
    }

    /// Whether it resumes, and had better get a snapshot, since the crowd that is `resuming` has by now taken
    /// longer than snapshots would have.
    ///
    /// That work passes hidden rows, so it counts only once the client has really waited for as long.
    pub fn holds_up_others<'a>(
        &self,
        behind: &Behind,
        resuming: impl Iterator<Item = &'a Principal>,
    ) -> bool {
        let Cache::Resuming(resume) = &behind.cache else {
            return false;
        };
        // A player's own connections are no crowd, since they share her turns.
        let others = resuming.filter(|&&it| it.admin || it != behind.catch_up.principal);
        let others = others.count();
        let snapshot_work = self.snapshot_bytes / REMEMBERED / SNAPSHOT_BYTES_PER_WORK;
        let most = RESUMING_WORK_MAX.max(others * SNAPSHOTS_PER_RESUME * snapshot_work);
        others > 0
            && resume.wait.time >= time_of(most)
            && self.resume_work - resume.work_before > resume.wait.with_margin(most)
    }

    /// Takes what a slice has made for a connection that was `resuming` from an offset, or any other.
    pub fn count_sent(
        &mut self,
        (resuming, latest): (Option<Offset>, Offset),
        (subscriber, updates): (&Subscriber, &[Update]),
        deltas: &Deltas,
    ) -> Option<()> {
        let (first, later) = updates.split_first()?;
        // After any other update, `subscriber` may have other queries than the first was for.
        let missed = Option::<Vec<_>>::from_iter(later.iter().map(|update| match update {
            Update::Transaction(it) => Some(it),
            _ => None,
        }))?;
        match (first, resuming) {
            (Update::Resumed(shapes), Some(from)) => {
                let public = PublicBytes::new(subscriber, shapes)?;
                let bytes = missed.iter().map(|it| match public.of(&it.ops) {
                    0 => 0,
                    bytes => BYTES_PER_TRANSACTION + it.tag.len() + bytes,
                });
                remember(&mut self.replayed_commits, (latest.0 - from.0) as usize);
                remember(&mut self.replayed_bytes, bytes.sum());
            }
            (Update::Snapshot { rows, kept, .. }, _) if kept.is_empty() => {
                let public = PublicBytes::new(subscriber, &rows.shapes)?;
                remember(&mut self.snapshot_bytes, public.of_snapshot(rows, deltas))
            }
            _ => {}
        }
        Some(())
    }
}

fn remember(sum: &mut usize, latest: usize) {
    *sum = *sum - *sum / REMEMBERED + latest;
}
