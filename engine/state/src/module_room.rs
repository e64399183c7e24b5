//! The memory that the world leaves to its module.
//!
//! A new instance is small until calls need its derived data again, which may be hours after a
//! failover or a publish. So what each kind of that data took is one of the engine's counters.

use crate::system::COUNTERS;
use crate::timers::stored;
use crate::{Cause, MemoryLimit, Transaction, World};
use std::collections::BTreeMap;
use worldkeep_schema::Codec;
use xxhash_rust::xxh3::xxh3_64;

/// A module may always have this much memory.
pub const USUAL_MODULE_BYTES: usize = 64 << 20;

/// The bytes that all kinds need together. A kind's own counter has the hash of its name after this.
const DERIVED: &[u8] = b"derived";
/// That counter's key, encoded ahead since the writer asks in every slice.
const DERIVED_KEY: &[u8] = b"\x01\x07derived";

impl MemoryLimit {
    /// What a module of this size holds beyond its share. That counts as part of the world.
    pub fn excess_of_module(self, bytes: usize) -> usize {
        bytes.saturating_sub((self.kept_back() / 4).max(USUAL_MODULE_BYTES))
    }
}

/// What it took to build one kind of derived data.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct BuildSize {
    pub own_mib: u32,
    /// All of the instance, afterwards.
    pub instance_mib: u32,
}

/// The room of each kind that has taken a mebibyte or more, by the hash of its name.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct BuildSizes(BTreeMap<u64, BuildSize>);

impl BuildSizes {
    /// A build that reuses freed memory takes less than it would in a new instance. So only an
    /// instance that is smaller than a kind's room shows that the kind needs less.
    pub fn set(&mut self, kind: &str, mut size: BuildSize) {
        if let Some(known) = self.0.get(&hash_of(kind)) {
            size.own_mib = size.own_mib.max(known.own_mib.min(size.instance_mib));
        }
        match size.own_mib {
            0 => self.0.remove(&hash_of(kind)),
            _ => self.0.insert(hash_of(kind), size),
        };
    }

    pub fn keep_only(&mut self, kinds: &[String]) {
        (self.0).retain(|&hash, _| kinds.iter().any(|kind| hash_of(kind) == hash));
    }

    /// Either figure may be too high: builds reuse what others have freed, and calls enlarge an instance too.
    fn bytes(&self) -> u64 {
        let own = self.0.values().map(|it| u64::from(it.own_mib)).sum::<u64>();
        let instance = self.0.values().map(|it| it.instance_mib).max();
        own.min(instance.unwrap_or(0).into()) << 20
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

    pub fn build_sizes(&self) -> BuildSizes {
        let counters = self.known_table(COUNTERS).rows().map(stored);
        let sizes = counters.filter_map(|(engine, name, both): (bool, Vec<u8>, u64)| {
            let hash = name.strip_prefix(DERIVED).filter(|_| engine)?;
            let size = BuildSize {
                own_mib: both as u32,
                instance_mib: (both >> 32) as u32,
            };
            Some((u64::from_bytes(hash).ok()?, size))
        });
        BuildSizes(sizes.collect())
    }
}

impl Transaction<'_> {
    /// Replaces them all, in a record that takes no offset.
    pub fn set_build_sizes(mut self, sizes: &BuildSizes, out: &mut Vec<u8>) {
        let name = |hash: u64| [DERIVED, &hash.to_bytes()].concat();
        let fits = "a few hundred counters fit in a transaction";
        let known = self.world().build_sizes().0.into_keys();
        for hash in known.filter(|hash| !sizes.0.contains_key(hash)) {
            (self.remove_row(COUNTERS, &(true, name(hash)).to_bytes())).expect(fits);
        }
        for (&hash, size) in &sizes.0 {
            let both = u64::from(size.instance_mib) << 32 | u64::from(size.own_mib);
            (self.change_counter(true, &name(hash), |_| Some(both))).expect(fits);
        }
        (self.change_counter(true, DERIVED, |_| Some(sizes.bytes()))).expect(fits);
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
