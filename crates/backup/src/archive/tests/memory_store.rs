//! A store whose writer can be killed before or after any of its steps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use crate::archive::{MANIFEST, MANIFEST_COPY, Store, StoreError, StoreResult};

pub type Files = BTreeMap<String, Bytes>;

#[derive(Clone, Default)]
pub struct MemoryStore {
    pub files: Arc<Mutex<Files>>,
    claimed: Arc<Mutex<Option<Bytes>>>,
    /// Each change takes two: one before it is made, and one after.
    steps_left: Arc<Mutex<Option<usize>>>,
    /// How many bytes of data files fit, if they are limited.
    pub room: Arc<Mutex<Option<usize>>>,
    /// Runs before each read of a data file.
    pub before_read: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl MemoryStore {
    pub fn of(files: Files) -> Self {
        MemoryStore {
            files: Arc::new(Mutex::new(files)),
            ..MemoryStore::default()
        }
    }

    /// The same files, as another process sees them.
    pub fn for_process(&self, steps: Option<usize>) -> Self {
        MemoryStore {
            files: Arc::clone(&self.files),
            steps_left: Arc::new(Mutex::new(steps)),
            ..MemoryStore::default()
        }
    }

    pub fn copy(&self) -> Files {
        self.files.lock().unwrap().clone()
    }

    fn step(&self) -> StoreResult<()> {
        if let Some(left) = &mut *self.steps_left.lock().unwrap() {
            *left = left
                .checked_sub(1)
                .ok_or(StoreError::Passing("killed".into()))?;
        }
        Ok(())
    }

    fn change(&self, change: impl FnOnce(&mut Files) -> StoreResult<()>) -> StoreResult<()> {
        self.step()?;
        change(&mut self.files.lock().unwrap())?;
        self.step()
    }
}

impl Store for MemoryStore {
    fn prepare(&self) -> StoreResult<()> {
        Ok(())
    }

    fn list(&self) -> StoreResult<Vec<String>> {
        Ok(self.copy().into_keys().collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        self.before_read.as_ref().inspect(|it| it());
        let files = self.files.lock().unwrap();
        let file = files.get(name).ok_or(StoreError::Absent)?;
        let [start, end] = [range.start, range.end].map(|it| file.len().min(it as usize));
        Ok(file.slice(start..end))
    }

    fn write(&self, name: &str, bytes: &Bytes) -> StoreResult<()> {
        if let Some(room) = *self.room.lock().unwrap() {
            let data = self.copy().into_iter();
            let data = data.filter(|(name, _)| !name.starts_with(MANIFEST));
            if data.map(|(_, it)| it.len()).sum::<usize>() + bytes.len() > room {
                self.step()?;
                return Err(StoreError::Full("no room".into()));
            }
        }
        self.change(|files| {
            // Until the write has returned, any part of the file may be there.
            let earlier = files.insert(name.into(), bytes.slice(..bytes.len() / 2));
            assert_eq!(earlier, None, "{name} was written twice");
            Ok(())
        })?;
        self.files
            .lock()
            .unwrap()
            .insert(name.into(), bytes.clone());
        Ok(())
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        self.change(|files| Ok(_ = files.remove(name)))
    }

    fn read_whole(&self, name: &str) -> StoreResult<Bytes> {
        let files = self.files.lock().unwrap();
        files.get(name).cloned().ok_or(StoreError::Absent)
    }

    fn replace_manifest_copy(&self, bytes: &Bytes) -> StoreResult<()> {
        self.change(|files| Ok(_ = files.insert(MANIFEST_COPY.into(), bytes.clone())))
    }

    fn claim_manifest(&self) -> StoreResult<Bytes> {
        let mut claimed = self.claimed.lock().unwrap();
        *claimed = self.read_whole(MANIFEST).ok();
        claimed.clone().ok_or(StoreError::Absent)
    }

    fn replace_manifest(&self, bytes: &Bytes) -> StoreResult<()> {
        let mut claimed = self.claimed.lock().unwrap();
        self.change(|files| {
            if files.get(MANIFEST) != claimed.as_ref() {
                return Err(StoreError::Conflict);
            }
            files.insert(MANIFEST.into(), claimed.insert(bytes.clone()).clone());
            Ok(())
        })
    }
}
