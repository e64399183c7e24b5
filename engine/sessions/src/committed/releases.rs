//! The release being written, and those that shards are still reading.

use crate::messages::Release;
use std::collections::VecDeque;
use std::sync::Arc;
use worldkeep_schema::Offset;
use worldkeep_state::World;

/// A finished release's buffers are used again unless they are larger than this.
const REUSED_BYTES_MAX: usize = 1 << 20;
/// Shards that rest hand several releases back at once.
const SPARES_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Releases {
    pub open: Release,
    unread: VecDeque<(Arc<Release>, usize)>,
    unread_bytes: usize,
    spares: Vec<Release>,
    last_offset: Offset,
    closed: u64,
}

impl Releases {
    pub fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    /// How many have been closed, and how many of those taken back.
    pub fn counts(&self) -> (u64, u64) {
        (self.closed, self.closed - self.unread.len() as u64)
    }

    /// Takes back the releases that every shard has dropped.
    pub fn reclaim(&mut self) {
        while let Some((release, size)) =
            self.unread.pop_front_if(|(r, _)| Arc::strong_count(r) == 1)
        {
            self.unread_bytes -= size;
            if size <= REUSED_BYTES_MAX && self.spares.len() < SPARES_MAX {
                self.spares.extend(Arc::into_inner(release));
            }
        }
    }

    /// Ends the open release at the world's offset, if shards have a use for it.
    pub fn close(&mut self, world: Option<&World>, has_clients: bool) -> Option<Arc<Release>> {
        let offset = world.map_or(Offset(0), World::offset);
        if self.open.notices.is_empty() && (offset == self.last_offset || !has_clients) {
            self.open.clear();
            return None;
        }
        self.last_offset = offset;
        self.open.offset = offset;
        self.open.time = world.map(World::time).unwrap_or_default();
        self.open.memory_limit = world.and_then(World::memory_limit);
        let mut next = self.spares.pop().unwrap_or_default();
        next.clear();
        let release = Arc::new(std::mem::replace(&mut self.open, next));
        let size = release.size();
        self.unread_bytes += size;
        self.closed += 1;
        self.unread.push_back((release.clone(), size));
        Some(release)
    }
}
