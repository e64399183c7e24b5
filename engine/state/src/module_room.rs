//! The memory that the world leaves to its module.
//!
//! A new instance is small until calls need its derived data again, which may be hours after a
//! failover or a publish. So what each kind of that data took is one of the engine's counters.

use crate::system::COUNTERS;
use crate::timers::stored;
use crate::{Cause, MemoryLimit, Transaction, World};
use std::collections::BTreeMap;
use worldkeep_schema::Codec;
use worldkeep_schema::limits::NAME_BYTES_MAX;
use xxhash_rust::xxh3::xxh3_64;

/// A module may always have this much memory.
pub const USUAL_MODULE_BYTES: usize = 64 << 20;

/// The bytes that all kinds are left together. A kind's own counter has the hash of its name after this,
/// and then those of its inner kinds.
const DERIVED: &[u8] = b"derived";
/// No more fit in a counter's name. Any others may count twice.
const INNER_MAX: usize = (NAME_BYTES_MAX - DERIVED.len()) / size_of::<u64>() - 1;
/// That counter's key, encoded ahead since the writer asks in every slice.
const DERIVED_KEY: &[u8] = b"\x01\x07derived";

impl MemoryLimit {
    /// What a module of this size holds beyond its share. That counts as part of the world.
    pub fn excess_of_module(self, bytes: usize) -> usize {
        bytes.saturating_sub((self.kept_back() / 4).max(USUAL_MODULE_BYTES))
    }
}

/// What it takes to build one kind of derived data.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct BuildSize {
    pub own_mib: u32,
    /// Whether a new instance may take much more or less.
    pub is_estimate: bool,
    /// What an instance has before any build.
    start_mib: u32,
    /// The kinds that were built for it, and so are part of its size.
    inner: Vec<u64>,
}

impl BuildSize {
    pub fn new<'a>(
        own_bytes: usize,
        start_bytes: usize,
        inner: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        BuildSize {
            own_mib: (own_bytes >> 20) as u32,
            is_estimate: false,
            start_mib: (start_bytes >> 20) as u32,
            inner: Vec::from_iter(inner.into_iter().take(INNER_MAX).map(|it| hash_of(it))),
        }
    }
}

/// The last build of each kind that may take a mebibyte or more, by the hash of its name.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct BuildSizes(BTreeMap<u64, BuildSize>);

impl BuildSizes {
    pub fn set(&mut self, kind: &str, size: &BuildSize) {
        let before = match size.own_mib > 0 || size.is_estimate {
            true => self.0.insert(hash_of(kind), size.clone()),
            false => self.0.remove(&hash_of(kind)),
        };
        // Their sizes hold what this kind took before.
        if before.is_some_and(|it| it.own_mib > 0 && it.own_mib.abs_diff(size.own_mib) > 1) {
            let outer = self
                .0
                .values_mut()
                .filter(|it| it.inner.contains(&hash_of(kind)));
            outer.for_each(|it| it.is_estimate = true);
        }
    }

    pub fn get(&self, kind: &str) -> Option<&BuildSize> {
        self.0.get(&hash_of(kind))
    }

    pub fn keep_only(&mut self, kinds: &[String]) {
        (self.0).retain(|&hash, _| kinds.iter().any(|kind| hash_of(kind) == hash));
    }

    /// Each kind's mebibytes, without those of its inner kinds.
    fn parts(&self) -> BTreeMap<u64, u32> {
        let mut inner_first = Vec::from_iter(&self.0);
        inner_first.sort_by_key(|(_, size)| size.inner.len());
        let mut parts = BTreeMap::new();
        for (&hash, size) in inner_first {
            let counted = size.inner.iter().filter_map(|it| parts.get(it)).sum();
            parts.insert(hash, size.own_mib.saturating_sub(counted));
        }
        parts
    }

    pub fn part_of(&self, kind: &str) -> usize {
        (self.parts().get(&hash_of(kind))).map_or(0, |&mib| (mib as usize) << 20)
    }

    /// A sum, since a build that reuses another's scratch memory also needs the copy that would undo it.
    pub fn bytes(&self) -> usize {
        let start = self.0.values().map(|it| it.start_mib).max();
        (self.parts().into_values().chain(start).sum::<u32>() as usize) << 20
    }
}

fn hash_of(kind: &str) -> u64 {
    xxh3_64(kind.as_bytes())
}

impl World {
    /// Says what the running instance holds. Only the primary's writer knows, and no record does.
    #[inline]
    pub fn set_instance_bytes(&mut self, bytes: usize) {
        self.instance_bytes = bytes;
    }

    /// What the module holds beyond its share, or will once it has built its derived data.
    #[inline]
    pub fn module_excess(&self, limit: MemoryLimit) -> usize {
        let derived = self.counter_with_key(DERIVED_KEY) as usize;
        limit.excess_of_module(self.instance_bytes.max(derived))
    }

    /// Whether the world is full only by what the instance holds beside large derived data.
    pub fn is_filled_by_instance(&self, limit: MemoryLimit) -> bool {
        let derived = limit.excess_of_module(self.counter_with_key(DERIVED_KEY) as usize);
        let left = limit.full.saturating_sub(self.memory_bytes());
        (1..left).contains(&derived) && self.module_excess(limit) >= left
    }

    /// As much of what derived data needs as does not make the world full. What it has, it keeps.
    fn room_for_derived(&self, needed: usize) -> usize {
        self.memory_limit().map_or(needed, |limit| {
            let left = (limit.full - limit.large / 2).saturating_sub(self.memory_bytes());
            let missing = limit.excess_of_module(needed).saturating_sub(left);
            let kept = self.counter_with_key(DERIVED_KEY) as usize;
            (needed - missing).max(kept.min(needed))
        })
    }

    /// By how much derived data may pass its room. It then still fits in a full world.
    pub fn derived_margin(&self) -> usize {
        self.memory_limit().map_or(0, |it| it.large / 4)
    }

    /// Whether derived data can have this much for good, and the world still not be full.
    pub fn can_leave_derived(&self, bytes: usize) -> bool {
        bytes <= self.room_for_derived(bytes) + self.derived_margin()
    }

    pub fn build_sizes(&self) -> BuildSizes {
        let counters = self.known_table(COUNTERS).rows().map(stored);
        let sizes = counters.filter_map(|(engine, name, both): (bool, Vec<u8>, u64)| {
            let hashes = name.strip_prefix(DERIVED).filter(|_| engine)?;
            let mut hashes = hashes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
            let hash = hashes.next()?;
            let size = BuildSize {
                own_mib: both as u32,
                is_estimate: both >> 32 & 1 == 1,
                start_mib: (both >> 33) as u32,
                inner: hashes.collect(),
            };
            Some((hash, size))
        });
        BuildSizes(sizes.collect())
    }
}

impl Transaction<'_> {
    /// Replaces them all, in a record that takes no offset.
    pub fn set_build_sizes(mut self, sizes: &BuildSizes, out: &mut Vec<u8>) {
        let name = |hash: &u64, size: &BuildSize| {
            let hashes = [hash].into_iter().chain(&size.inner);
            [
                DERIVED,
                &Vec::from_iter(hashes.flat_map(|it| it.to_le_bytes())),
            ]
            .concat()
        };
        let fits = "a few hundred counters fit in a transaction";
        for (hash, size) in &self.world().build_sizes().0 {
            (self.remove_row(COUNTERS, &(true, name(hash, size)).to_bytes())).expect(fits);
        }
        for (hash, size) in &sizes.0 {
            let both = u64::from(size.start_mib) << 33
                | u64::from(size.is_estimate) << 32
                | u64::from(size.own_mib);
            (self.change_counter(true, &name(hash, size), |_| Some(both))).expect(fits);
        }
        let room = self.world().room_for_derived(sizes.bytes());
        (self.change_counter(true, DERIVED, |_| Some(room as u64))).expect(fits);
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
