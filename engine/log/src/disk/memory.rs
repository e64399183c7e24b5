//! A disk in memory that fails in every way that [`Disk`] allows, for tests and the simulator.
//!
//! At a power cut, each small piece of each unsynced write is kept or lost on its own, and so is
//! each unsynced change to the directory. A failed sync can leave data that is read back from the
//! cache, and that no later sync writes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Disk, DiskFile};

/// Far smaller than a sector, so that even a short write can be torn.
const TORN_PIECE_BYTES: usize = 16;

/// A directory in memory. Clones share it; [`MemoryDisk::copy`] does not.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// An open file of a [`MemoryDisk`].
pub struct MemoryFile {
    disk: MemoryDisk,
    inode: usize,
}

#[derive(Clone, Default)]
struct State {
    inodes: Vec<Content>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: Option<u64>,
    /// Counts everything that changes the disk: writes, syncs and changes to the directory.
    operations: u64,
    fails_at: Option<u64>,
    /// The file whose sync was the first operation to fail.
    failed_sync: Option<usize>,
    are_reads_failing: bool,
}

#[derive(Clone, Default)]
struct Content {
    current: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Range<usize>>,
    /// Whether `current` holds writes that were given up.
    has_phantoms: bool,
    unreadable: Option<usize>,
}

/// One atomic change to the directory: a creation, a removal, or both for a rename.
#[derive(Clone)]
struct DirectoryChange {
    inode: usize,
    from: Option<String>,
    to: Option<String>,
}

impl MemoryDisk {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a user of the disk panicked")
    }

    /// An independent disk with the same content, synced and unsynced, and no failure pending.
    pub fn copy(&self) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(State {
            fails_at: None,
            failed_sync: None,
            ..self.state().clone()
        })))
    }

    /// Lets this many more writes, syncs and directory changes succeed. All after them fail.
    pub fn fail_after(&self, operations: u64) {
        let mut state = self.state();
        state.fails_at = Some(state.operations + operations);
    }

    /// Ends the failures that [`MemoryDisk::fail_after`] began, and keeps what is unsynced, as the
    /// kernel does when only the process dies.
    pub fn stop_failing(&self) {
        self.state().stop_failing();
    }

    /// If the failures began with a sync, gives up that file's unsynced writes as Linux does: they
    /// stay in the cache, marked as written, and the next sync succeeds without them. Returns
    /// whether there were any.
    pub fn give_up_failed_sync(&self) -> bool {
        let mut state = self.state();
        let Some(inode) = state.failed_sync.take() else {
            return false;
        };
        let content = &mut state.inodes[inode];
        content.has_phantoms |= !content.unsynced.is_empty();
        content.unsynced.drain(..).count() > 0
    }

    /// Whether the failures that [`MemoryDisk::fail_after`] asked for have begun.
    pub fn is_failing(&self) -> bool {
        self.state().is_failing()
    }

    /// Cuts the power and restores it. `seed` decides what survives of all that was unsynced.
    pub fn cut_power(&self, seed: u64) {
        let mut random = fastrand::Rng::with_seed(seed);
        let survival = [0.0, 0.5, 0.9, 1.0][random.usize(..4)];
        let mut survives = || random.f32() < survival;
        let state = &mut *self.state();
        for change in std::mem::take(&mut state.unsynced_changes) {
            if survives() {
                change.apply(&mut state.synced_names);
            }
        }
        state.names = state.synced_names.clone();
        state
            .inodes
            .iter_mut()
            .for_each(|content| content.tear(&mut survives));
        state.stop_failing();
    }

    /// Limits the total size of the files. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity_bytes = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Changes a file behind the back of its user, as a failing device does.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.state();
        let inode = state.names[name];
        let content = &mut state.inodes[inode];
        change(&mut content.current);
        content.synced.clone_from(&content.current);
        content.unsynced.clear();
    }

    /// Makes every read of this byte fail, as a bad sector does.
    pub fn make_unreadable(&self, name: &str, offset: usize) {
        let mut state = self.state();
        let inode = state.names[name];
        state.inodes[inode].unreadable = Some(offset);
    }

    /// Makes every read fail, of later files too, while writes go on working.
    pub fn fail_reads(&self) {
        self.state().are_reads_failing = true;
    }

    /// Ends the failures of reads. No byte was harmed by them.
    pub fn heal_reads(&self) {
        let mut state = self.state();
        state.are_reads_failing = false;
        state.inodes.iter_mut().for_each(|it| it.unreadable = None);
    }

    fn relink(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let mut state = self.state();
        let inode = state.find(from)?;
        state.change_directory(DirectoryChange {
            inode,
            from: Some(from.into()),
            to: to.map(String::from),
        })
    }
}

impl State {
    fn is_failing(&self) -> bool {
        self.fails_at.is_some_and(|limit| self.operations > limit)
    }

    fn stop_failing(&mut self) {
        (self.fails_at, self.failed_sync) = (None, None);
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        self.operations += 1;
        if self.is_failing() {
            Err(io::Error::other("simulated failure"))
        } else {
            Ok(())
        }
    }

    fn find(&self, name: &str) -> io::Result<usize> {
        self.names
            .get(name)
            .copied()
            .ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_directory(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.begin_operation()?;
        change.apply(&mut self.names);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.names
            .values()
            .map(|&inode| self.inodes[inode].current.len() as u64)
            .sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 50, |capacity| {
            capacity.saturating_sub(self.used_bytes())
        })
    }
}

impl DirectoryChange {
    fn apply(&self, names: &mut BTreeMap<String, usize>) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode);
        }
    }
}

impl Content {
    fn persist(&mut self, range: Range<usize>) {
        if self.synced.len() < range.end {
            self.synced.resize(range.end, 0);
        }
        self.synced[range.clone()].copy_from_slice(&self.current[range]);
    }

    fn tear(&mut self, survives: &mut impl FnMut() -> bool) {
        if self.unsynced.is_empty() && !self.has_phantoms {
            return;
        }
        for write in std::mem::take(&mut self.unsynced) {
            for start in write.clone().step_by(TORN_PIECE_BYTES) {
                if survives() {
                    self.persist(start..write.end.min(start + TORN_PIECE_BYTES));
                }
            }
        }
        self.current.clone_from(&self.synced);
        self.has_phantoms = false;
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn path(&self, name: &str) -> String {
        format!("memory/{name}")
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        let mut state = self.state();
        let inode = state.inodes.len();
        state.inodes.push(Content::default());
        state.change_directory(DirectoryChange {
            inode,
            from: None,
            to: Some(name.into()),
        })?;
        Ok(MemoryFile {
            disk: self.clone(),
            inode,
        })
    }

    fn open(&self, name: &str) -> io::Result<MemoryFile> {
        Ok(MemoryFile {
            disk: self.clone(),
            inode: self.state().find(name)?,
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.relink(from, Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.relink(name, None)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.state();
        state.begin_operation()?;
        state.unsynced_changes.clear();
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state().free_bytes())
    }
}

impl DiskFile for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().inodes[self.inode].current.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.disk.state();
        let range = offset as usize..offset as usize + buffer.len();
        let content = &state.inodes[self.inode];
        if state.are_reads_failing || content.unreadable.is_some_and(|bad| range.contains(&bad)) {
            return Err(io::Error::other("simulated bad sector"));
        }
        let data = content.current.get(range);
        buffer.copy_from_slice(data.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.disk.state();
        state.begin_operation()?;
        let free_bytes = state.free_bytes();
        let content = &mut state.inodes[self.inode];
        let room = (content.current.len() as u64 + free_bytes).saturating_sub(offset);
        let fitting = &data[..room.min(data.len() as u64) as usize];
        if !fitting.is_empty() {
            let range = offset as usize..offset as usize + fitting.len();
            if content.current.len() < range.end {
                content.current.resize(range.end, 0);
            }
            content.current[range.clone()].copy_from_slice(fitting);
            content.unsynced.push(range);
        }
        if fitting.len() < data.len() {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        if state.fails_at == Some(state.operations) {
            state.failed_sync = Some(self.inode);
        }
        state.begin_operation()?;
        let content = &mut state.inodes[self.inode];
        while let Some(write) = content.unsynced.pop() {
            content.persist(write);
        }
        Ok(())
    }

    fn forget_cached(&self) {
        let content = &mut self.disk.state().inodes[self.inode];
        if content.unsynced.is_empty() {
            content.tear(&mut || false);
        }
    }
}
