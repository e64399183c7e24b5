//! Finds out what each kind of derived data would take in a new instance, which is the room that the
//! world must leave it.
//!
//! The host sees a module's memory grow, but not what its allocator does within that memory. So a
//! build that reuses much of it tells nothing, and must run in a new instance to be measured. Once is
//! enough for each state of its tables, or two kinds would displace each other at every call.

use crate::derivations::{DerivedKind, Sources};
use std::collections::BTreeMap;
use worldkeep_state::{BuildSize, BuildSizes, USUAL_MODULE_BYTES, World};

/// Less is not worth a new instance.
pub(crate) const FREED_BYTES_MIN: usize = 8 << 20;

/// What an entry has done with its instance's memory, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct EntryMemory {
    pub grown: usize,
    /// What it wrote of the memory that there was before it.
    pub overwritten: usize,
    /// What the instance had when it was new.
    pub at_start: usize,
    pub total: usize,
}

struct LastBuild {
    size: BuildSize,
    /// The tables for which that holds, unless it is an estimate.
    sources: Option<Sources>,
    inner: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct BuildMeter {
    /// By position.
    pub kinds: Vec<String>,
    /// The module's own limit.
    memory_bytes_max: usize,
    known: BTreeMap<u32, LastBuild>,
    /// What the world has not been told yet, oldest first.
    pub unrecorded: Vec<(String, BuildSize)>,
}

impl BuildMeter {
    pub fn new(kinds: Vec<String>, memory_bytes_max: usize) -> Self {
        BuildMeter {
            kinds,
            memory_bytes_max,
            ..Default::default()
        }
    }

    /// A new instance may take twice as much, since its vectors move as they grow. Within the module's
    /// share, a wrong figure harms nobody.
    fn must_be_exact(&self, instance_bytes: usize, world: &World) -> bool {
        let bytes_max = self.memory_bytes_max.min(2 * instance_bytes);
        (world.memory_limit()).is_some_and(|limit| limit.excess_of_module(bytes_max) > 0)
    }

    fn last_bytes(&self, position: u32) -> usize {
        (self.known.get(&position)).map_or(0, |it| (it.size.own_mib as usize) << 20)
    }

    /// Whether a rebuild would free so much that it could not be measured.
    pub fn is_large(&self, position: u32, instance_bytes: usize, world: &World) -> bool {
        self.last_bytes(position) >= FREED_BYTES_MIN && self.must_be_exact(instance_bytes, world)
    }

    /// The kinds that the first of these is built from, as far as is known, innermost first.
    pub fn inner_kinds(&self, begun: &[u32]) -> Vec<DerivedKind> {
        let earlier = self
            .known
            .get(&begun[0])
            .into_iter()
            .flat_map(|it| &it.inner);
        let inner = begun[1..]
            .iter()
            .chain(earlier.filter(|it| !begun.contains(it)));
        let kinds = inner.rev().filter_map(|&position| {
            let name = self.kinds.get(position as usize)?.clone();
            Some(DerivedKind { position, name })
        });
        kinds.collect()
    }

    fn remember(
        &mut self,
        (position, inner): (u32, &[u32]),
        size: &BuildSize,
        sources: Option<&Sources>,
    ) {
        let (size, sources, inner) = (size.clone(), sources.cloned(), inner.to_vec());
        self.known.insert(
            position,
            LastBuild {
                size,
                sources,
                inner,
            },
        );
    }

    fn size_of(&self, bytes: usize, inner: &[u32], memory: EntryMemory) -> BuildSize {
        let is_counted = self.memory_bytes_max > USUAL_MODULE_BYTES;
        let inner = inner.iter().filter_map(|&it| self.kinds.get(it as usize));
        BuildSize::new(if is_counted { bytes } else { 0 }, memory.at_start, inner)
    }

    /// For an entry that has built one kind, and the `inner` ones for it. `None` asks for a new instance.
    pub fn measure(
        &mut self,
        (position, inner): (u32, &[u32]),
        sources: &Sources,
        memory: EntryMemory,
        is_new_instance: bool,
        world: &World,
    ) -> Option<BuildSize> {
        let known = self.known.get(&position).filter(|_| !is_new_instance);
        if let Some(known) = known.filter(|it| it.sources.as_ref() == Some(sources)) {
            return Some(known.size.clone());
        }
        let reused = if is_new_instance {
            0
        } else {
            memory.overwritten
        };
        let size = self.size_of(memory.grown + reused, inner, memory);
        // Only a new instance shows that data has shrunk, since a build need not write all that it reuses.
        let lost =
            (self.sizes(world).bytes()).saturating_sub(self.total_with(position, &size, world));
        let is_exact = is_new_instance || reused.max(lost) < FREED_BYTES_MIN;
        if !is_exact && self.must_be_exact(memory.total, world) {
            return None;
        }
        inner
            .iter()
            .for_each(|&it| self.remember((it, &[]), &size, None));
        self.remember((position, inner), &size, is_exact.then_some(sources));
        Some(size)
    }

    /// For a call that has built these kinds on its own time. All its growth may have been theirs.
    pub fn estimate(&mut self, (position, inner): (u32, &[u32]), memory: EntryMemory) {
        let bytes = (self.last_bytes(position) + memory.grown).min(memory.total);
        let size = self.size_of(bytes.min(self.memory_bytes_max), inner, memory);
        if (size.own_mib as usize) << 20 > self.last_bytes(position) {
            self.remember((position, inner), &size, None);
            self.note(position, size);
        }
    }

    fn sizes(&self, world: &World) -> BuildSizes {
        let mut sizes = world.build_sizes();
        (self.unrecorded.iter()).for_each(|(kind, size)| sizes.set(kind, size));
        sizes
    }

    pub fn has_fitted(&self, position: u32, world: &World) -> bool {
        (self.kinds.get(position as usize)).is_some_and(|kind| self.sizes(world).has(kind))
    }

    /// What all kinds would need together, if this one had this size.
    pub fn total_with(&self, position: u32, size: &BuildSize, world: &World) -> usize {
        let mut sizes = self.sizes(world);
        (self.kinds.get(position as usize)).inspect(|kind| sizes.set(kind, size));
        sizes.bytes()
    }

    pub fn note(&mut self, position: u32, size: BuildSize) {
        if let Some(kind) = self.kinds.get(position as usize) {
            self.unrecorded.retain(|(name, _)| name != kind);
            self.unrecorded.push((kind.clone(), size));
        }
    }
}
