//! The disk's jobs that a voter or its peers cannot go on without, until they are answered.

use std::time::Duration;

use worldkeep_log::{Done, Job};
use worldkeep_schema::Moment;

/// A job, by its token.
#[derive(Clone, Copy, Eq, PartialEq)]
enum AwaitedJob {
    Sync(u64),
    Read(u64),
    Chunk(u64),
    /// A chunk for a peer.
    Upload(u64),
}

#[derive(Default)]
pub(crate) struct AwaitedJobs {
    jobs: Vec<(AwaitedJob, Moment)>,
    scrub_asked_at: Option<Moment>,
    reads_took: Duration,
    /// When the background lane last did something. It is asked for the free space every second.
    pub background_answered_at: Moment,
}

impl AwaitedJobs {
    pub fn asked(&mut self, now: Moment, job: &Job) {
        let awaited = match *job {
            Job::Sync { token } => AwaitedJob::Sync(token),
            Job::Read { token, .. } => AwaitedJob::Read(token),
            Job::ReadChunk { token, .. } => AwaitedJob::Chunk(token),
            _ => unreachable!("no other job is waited for"),
        };
        self.jobs.push((awaited, now));
    }

    pub fn asked_for_peer(&mut self, now: Moment, token: u64) {
        self.jobs.push((AwaitedJob::Upload(token), now));
    }

    pub fn asked_for_scrub(&mut self, now: Moment) {
        self.scrub_asked_at.get_or_insert(now);
    }

    /// How long a few reads took when they were last seen: a step of the scrub, or chunks for peers.
    pub fn reads_took(&self) -> Duration {
        self.reads_took
    }

    /// Syncs and chunks queue behind others of their kind, so each is late only from its turn on.
    pub fn answered(&mut self, now: Moment, done: &Done) {
        if let Done::FreeBytes(_) | Done::Chunk { .. } | Done::ChunkWritten { .. } = done {
            self.background_answered_at = now;
        }
        match done {
            Done::Scrubbed { .. } => {
                self.reads_took = now.since(self.scrub_asked_at.take().unwrap_or(now));
            }
            Done::Chunk { .. } => self.reads_took = self.reads_took.max(self.longest(now, true)),
            _ => {}
        }
        self.jobs
            .retain_mut(|(awaited, since)| match (*awaited, done) {
                (AwaitedJob::Sync(asked), Done::Synced { token }) => {
                    *since = now;
                    asked > *token
                }
                (AwaitedJob::Read(asked), Done::Read { token, .. }) => asked != *token,
                (
                    AwaitedJob::Chunk(asked) | AwaitedJob::Upload(asked),
                    Done::Chunk { token, .. },
                ) => {
                    *since = now;
                    asked != *token
                }
                _ => true,
            });
    }

    /// The longest wait, of those for peers or of the others.
    pub fn longest(&self, now: Moment, for_peers: bool) -> Duration {
        let waits = (self.jobs.iter())
            .filter(|(awaited, _)| matches!(awaited, AwaitedJob::Upload(_)) == for_peers)
            .map(|(_, since)| now.since(*since));
        waits.max().unwrap_or_default()
    }
}
