//! Finds out what each kind of derived data would take in a new instance, which is the room that the
//! world must leave it.
//!
//! The host sees a module's memory grow, but not what its allocator does within that memory. So a
//! build in a used instance gives only an estimate, which never lowers a large size. Measuring it
//! costs a new instance, and is left until the world is so large that the difference may matter.

use crate::derivations::{DerivedKind, Sources};
use std::collections::BTreeMap;
use worldkeep_state::{BuildSize, BuildSizes, Table, USUAL_MODULE_BYTES, World};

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

#[derive(Clone, Default)]
pub(crate) struct BuildMeter {
    /// By position.
    pub kinds: Vec<String>,
    /// The module's own limit.
    pub memory_bytes_max: usize,
    /// The tables for which this node has measured each kind.
    measured_for: BTreeMap<u32, Sources>,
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

    /// A module of the usual size always has room.
    pub fn counts(&self, built: &[u32]) -> bool {
        self.memory_bytes_max > USUAL_MODULE_BYTES
            && (built.iter().max()).is_some_and(|&it| (it as usize) < self.kinds.len())
    }

    pub fn sizes(&self, world: &World) -> BuildSizes {
        let mut sizes = world.build_sizes();
        (self.unrecorded.iter()).for_each(|(kind, size)| sizes.set(kind, size));
        sizes
    }

    pub fn first_unmeasured(&self, world: &World) -> Option<DerivedKind> {
        let sizes = self.sizes(world);
        let is_estimated = |name| sizes.get(name).is_some_and(|it| it.is_estimate);
        let (position, name) = (0..).zip(&self.kinds).find(|it| is_estimated(it.1))?;
        Some(DerivedKind {
            position,
            name: name.clone(),
        })
    }

    pub fn has_fitted(&self, position: u32, world: &World) -> bool {
        self.counts(&[position]) && self.sizes(world).get(self.name(position)).is_some()
    }

    fn name(&self, position: u32) -> &String {
        &self.kinds[position as usize]
    }

    /// For an entry of its own that has built the first of these kinds, and the others for it.
    pub fn count_build(
        &mut self,
        built: &[u32],
        sources: &Sources,
        memory: EntryMemory,
        world: &World,
    ) {
        let (position, inner) = (built[0], &built[1..]);
        let was_new = memory.total - memory.grown - memory.at_start < FREED_BYTES_MIN / 4;
        let bytes = memory.grown + if was_new { 0 } else { memory.overwritten };
        let size = BuildSize::new(
            bytes,
            memory.at_start,
            inner.iter().map(|&it| self.name(it)),
        );
        let sizes = self.sizes(world);
        let last = sizes.get(self.name(position));
        let confirms_last = memory.overwritten < FREED_BYTES_MIN
            && last.is_some_and(|it| !it.is_estimate && it.own_mib.abs_diff(size.own_mib) <= 1);
        let last_bytes = last.map_or(0, |it| (it.own_mib as usize) << 20);
        if was_new || last_bytes < bytes.max(FREED_BYTES_MIN) && !self.is_measured(position, world)
        {
            self.note(position, size);
        }
        if was_new || confirms_last {
            self.measured_for.insert(position, sources.clone());
        }
        self.doubt_changed(built, world);
        // Without a size of its own, a kind would count again in each that is built from it.
        let is_unsized =
            |it: &u32| sizes.get(self.name(*it)).is_none() && !self.is_measured(*it, world);
        let unsized_kinds = Vec::from_iter(inner.iter().copied().filter(is_unsized));
        let part = self.sizes(world).part_of(self.name(position)).min(bytes);
        for &each in unsized_kinds.iter().filter(|_| part >= FREED_BYTES_MIN) {
            let mut share = BuildSize::new(part / unsized_kinds.len(), memory.at_start, []);
            share.is_estimate = true;
            self.note(each, share);
        }
    }

    /// For a call that has built these kinds on its own time. Any of its memory may have been theirs.
    pub fn count_call(&mut self, built: &[u32], memory: EntryMemory, world: &World) {
        match memory.grown + memory.overwritten >= FREED_BYTES_MIN {
            true => built
                .iter()
                .for_each(|&it| self.set_estimate(it, true, world)),
            false => self.doubt_changed(built, world),
        }
    }

    fn is_measured(&self, position: u32, world: &World) -> bool {
        let holds = |&(id, sum): &_| world.table(id).map(Table::checksum) == Some(sum);
        (self.measured_for.get(&position)).is_some_and(|sources| sources.iter().all(holds))
    }

    fn doubt_changed(&mut self, built: &[u32], world: &World) {
        let sizes = self.sizes(world);
        for &each in built {
            if sizes.part_of(self.name(each)) >= FREED_BYTES_MIN && !self.is_measured(each, world) {
                self.set_estimate(each, true, world);
            }
        }
    }

    pub fn set_estimate(&mut self, position: u32, is_estimate: bool, world: &World) {
        let last = self.sizes(world).get(self.name(position)).cloned();
        let mut size = last.unwrap_or_default();
        size.is_estimate = is_estimate;
        self.note(position, size);
    }

    fn note(&mut self, position: u32, size: BuildSize) {
        let kind = self.name(position).clone();
        self.unrecorded.retain(|(name, _)| *name != kind);
        self.unrecorded.push((kind, size));
    }
}
