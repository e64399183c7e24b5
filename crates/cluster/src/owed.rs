//! The disk's jobs that a voter cannot go on without, until they are answered.

use std::time::Duration;

use worldkeep_log::{Done, Job};
use worldkeep_schema::Moment;

/// A job, by its token.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Awaited {
    Sync(u64),
    Read(u64),
    Chunk(u64),
}

#[derive(Default)]
pub(crate) struct Owed(Vec<(Awaited, Moment)>);

impl Owed {
    pub fn asked(&mut self, now: Moment, job: &Job) {
        let awaited = match *job {
            Job::Sync { token } => Awaited::Sync(token),
            Job::Read { token, .. } => Awaited::Read(token),
            Job::ReadChunk { token, .. } => Awaited::Chunk(token),
            _ => unreachable!("no other job is waited for"),
        };
        self.0.push((awaited, now));
    }

    pub fn answered(&mut self, now: Moment, done: &Done) {
        self.0
            .retain_mut(|(awaited, since)| match (*awaited, done) {
                (Awaited::Sync(asked), Done::Synced { token }) => asked > *token,
                (Awaited::Read(asked), Done::Read { token, .. }) => asked != *token,
                (Awaited::Chunk(asked), Done::Chunk { token, .. }) => {
                    // They are asked for a window at a time, so each is late only from its turn on.
                    *since = now;
                    asked != *token
                }
                _ => true,
            });
    }

    pub fn longest(&self, now: Moment) -> Duration {
        let waits = self.0.iter().map(|(_, since)| now.since(*since));
        waits.max().unwrap_or_default()
    }
}
