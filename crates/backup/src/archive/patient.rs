//! The one loop that repeats a writer's steps through a full disk or an outage. Stopping would only add
//! the time to load the world again.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{MANIFEST, MANIFEST_COPY, Store, StoreError, StoreResult};

/// A disk that gives one read error has not yet lost the file.
const READS_OF_DAMAGE: u32 = 3;
/// Then the writer is told, so that it can make room.
const WRITES_TO_A_FULL_DISK: u32 = 5;
/// The writer goes on, and comes back to that file later.
const TRIES_TO_DELETE: u32 = 3;

/// Hears of each step, in words such as "write `manifest`". Several may be under way at once.
pub trait Patience: Send + Sync {
    fn begins(&self, step: &str);

    fn ends(&self, step: &str);

    /// Waits for the next try, or returns false to give the step up.
    fn waits_after(&self, step: &str, error: &StoreError, failures: u32) -> bool;
}

pub struct Patient {
    pub store: Arc<dyn Store>,
    pub patience: Arc<dyn Patience>,
}

impl Patient {
    fn until_done<T>(&self, step: &str, attempt: impl Fn() -> StoreResult<T>) -> StoreResult<T> {
        self.try_often(step, u32::MAX, attempt)
    }

    fn try_often<T>(
        &self,
        step: &str,
        tries_max: u32,
        attempt: impl Fn() -> StoreResult<T>,
    ) -> StoreResult<T> {
        self.patience.begins(step);
        let (mut failures, mut damaged_reads) = (0, 0);
        let result = loop {
            let error = match attempt() {
                answer if failures + 1 == tries_max => break answer,
                Err(error @ (StoreError::Passing(_) | StoreError::Refused(_))) => error,
                Err(error @ StoreError::Full(_)) if failures + 1 < WRITES_TO_A_FULL_DISK => error,
                Err(error @ StoreError::Damaged(_)) if damaged_reads + 1 < READS_OF_DAMAGE => {
                    damaged_reads += 1;
                    error
                }
                answer => break answer,
            };
            failures += 1;
            if !self.patience.waits_after(step, &error, failures) {
                break Err(StoreError::Refused(error.to_string()));
            }
        };
        self.patience.ends(step);
        result
    }
}

impl Store for Patient {
    fn prepare(&self) -> StoreResult<()> {
        self.until_done("open the archive", || self.store.prepare())
    }

    fn list(&self) -> StoreResult<Vec<String>> {
        self.until_done("list the files", || self.store.list())
    }

    fn read(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        self.until_done(&format!("read `{name}`"), || {
            self.store.read(name, range.clone())
        })
    }

    fn read_whole(&self, name: &str) -> StoreResult<Bytes> {
        self.until_done(&format!("read `{name}`"), || self.store.read_whole(name))
    }

    fn write(&self, name: &str, bytes: &Bytes) -> StoreResult<()> {
        self.until_done(&format!("write `{name}`"), || self.store.write(name, bytes))
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        // A refusal is not worth a second try, nor a warning that the archive falls behind.
        let attempt = || match self.store.delete(name) {
            refused @ Err(StoreError::Refused(_)) => Ok(refused),
            answer => answer.map(Ok),
        };
        self.try_often(&format!("delete `{name}`"), TRIES_TO_DELETE, attempt)?
    }

    fn claim_manifest(&self) -> StoreResult<Bytes> {
        self.until_done(&format!("read `{MANIFEST}`"), || {
            self.store.claim_manifest()
        })
    }

    fn replace_manifest(&self, bytes: &Bytes) -> StoreResult<()> {
        self.until_done(&format!("write `{MANIFEST}`"), || {
            self.store.replace_manifest(bytes)
        })
    }

    fn replace_manifest_copy(&self, bytes: &Bytes) -> StoreResult<()> {
        self.until_done(&format!("write `{MANIFEST_COPY}`"), || {
            self.store.replace_manifest_copy(bytes)
        })
    }
}
