//! Builds a whole secondary index at once, on many cores.

use super::{Entries, Index, Indexed, TREE_ENTRY_BYTES};
use crate::groups::Groups;
use crate::heap::{Filler, Heap};
use crate::small_bytes::SmallBytes;
use crate::tree::{Leaves, Tree};
use crate::{SlotId, SlotIndex, parallel};
use worldkeep_schema::IndexDef;

/// This many keys are sorted inside one core's cache.
const PART_ROWS: usize = 1 << 14;
const PARTS_MAX: usize = 512;
/// The bounds between the parts come from a sample of this many rows for each.
const SAMPLES_PER_PART: usize = 16;

/// Says which slots' rows are to be in the index.
type Has<'a> = &'a (dyn Fn(SlotId) -> bool + Sync);

/// A sort key, its row, and how much of the key is the index's own columns.
type Entry = (SmallBytes, SlotId, u32);

impl Index {
    /// `None` if it is unique and two of the rows clash.
    pub(crate) fn build(def: IndexDef, table: Indexed<'_>, has: Has<'_>) -> Option<Self> {
        let mut index = Index::new(def);
        let write_key = |row: &[u8], key: &mut Vec<u8>| index.write_key(table.layout, row, key);
        index.entries = match &index.entries {
            Entries::Unique(seeded, _) => index.build_unique(seeded, table, has)?,
            Entries::Grouped(_) => Entries::Grouped(Groups::build(table.rows, has, &write_key)),
            Entries::Ordered(_) => {
                let tree;
                (tree, index.long_key_bytes) = index.build_tree(table, has)?;
                Entries::Ordered(tree)
            }
        };
        Some(index)
    }

    fn build_unique(
        &self,
        seeded: &SlotIndex,
        table: Indexed<'_>,
        has: Has<'_>,
    ) -> Option<Entries> {
        let Indexed { layout, rows } = table;
        let has_none = |row: &[u8]| layout.has_none(row, &self.def.columns);
        let write_key = |row: &[u8], key: &mut Vec<u8>| self.write_key(layout, row, key);
        let hash = |slot, row: &SmallBytes, key: &mut Vec<u8>| {
            (has(slot) && !has_none(row)).then(|| {
                write_key(row, key);
                seeded.hash(key)
            })
        };
        let agree = |a, b| !layout.changed(&rows[a], &rows[b]).intersects(self.mask);
        let slots = seeded.with_items(rows, hash, &agree)?;
        let groups = Groups::build(rows, &|slot| has(slot) && has_none(&rows[slot]), &write_key);
        Some(Entries::Unique(slots, Box::new(groups)))
    }

    /// Sorting first is quicker than a search for each row, and leaves the tree's nodes full. Also
    /// returns what the long keys take.
    fn build_tree(&self, table: Indexed<'_>, has: Has<'_>) -> Option<(Tree, usize)> {
        let Indexed { layout, rows } = table;
        let bounds = self.bounds_of_parts(table, has, (PARTS_MAX, SAMPLES_PER_PART));
        let heap = Heap::default();
        let tools = || (Vec::new(), Filler::new(&heap));
        let parts = rows.deal(bounds.len() + 1, tools, |slot, _, (key, filler)| {
            let indexed_bytes = has(slot).then(|| self.write_sort_key(table, slot, key))?;
            let entry = (SmallBytes::new_with(key, filler), slot, indexed_bytes);
            Some((bounds.partition_point(|bound| *bound < entry.0), entry))
        });
        let sorted = parallel::map(parts, rows.len() * TREE_ENTRY_BYTES, |pieces| {
            let mut part = Vec::with_capacity(pieces.iter().map(Vec::len).sum());
            pieces.into_iter().for_each(|piece| part.extend(piece));
            part.sort_unstable_by(|(a, ..), (b, ..)| a.cmp(b));
            let long_keys = part.iter().map(|it| SmallBytes::heap_bytes(it.0.len()));
            (long_keys.sum::<usize>(), part)
        });
        let entries = || sorted.iter().flat_map(|(_, part)| part);
        let clash = |((a, slot, indexed_bytes), (b, ..)): (&Entry, &Entry)| {
            b.starts_with(&a[..*indexed_bytes as usize])
                && !layout.has_none(&rows[*slot], &self.def.columns)
        };
        if self.def.unique && entries().zip(entries().skip(1)).any(clash) {
            return None;
        }
        let long_key_bytes = sorted.iter().map(|(bytes, _)| bytes).sum();
        let leaves = parallel::map(sorted, rows.len() * TREE_ENTRY_BYTES, |(_, part)| {
            Leaves::of(part.into_iter().map(|(key, slot, _)| (key, slot)), &heap)
        });
        Some((Tree::of(leaves, heap), long_key_bytes))
    }

    /// Adds ascending keys that an ordered index lacks.
    pub(crate) fn merge(&mut self, run: Vec<(SmallBytes, SlotId)>) {
        let Entries::Ordered(tree) = &mut self.entries else {
            panic!("index `{}` is not ordered", self.def.name);
        };
        let long_keys = run.iter().map(|(key, _)| SmallBytes::heap_bytes(key.len()));
        self.long_key_bytes += long_keys.sum::<usize>();
        tree.merge(run);
    }

    /// A row's key, made to be [merged](Index::merge) into this ordered index.
    #[inline]
    pub(crate) fn key_to_merge(
        &self,
        table: Indexed<'_>,
        slot: SlotId,
        key: &mut Vec<u8>,
    ) -> SmallBytes {
        let Entries::Ordered(tree) = &self.entries else {
            panic!("index `{}` is not ordered", self.def.name);
        };
        self.write_sort_key(table, slot, key);
        SmallBytes::new_in(key, tree.heap())
    }

    /// Returns how much of the key is the index's own columns.
    #[inline]
    fn write_sort_key(&self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) -> u32 {
        let row = &table.rows[slot];
        self.write_key(table.layout, row, key);
        let indexed_bytes = key.len() as u32;
        (table.layout).write_ordered(row, table.layout.key_columns(), key);
        indexed_bytes
    }

    /// Keys that cut the index into parts of about equal size.
    pub(crate) fn bounds_of_parts(
        &self,
        table: Indexed<'_>,
        has: Has<'_>,
        (parts_max, samples_per_part): (usize, usize),
    ) -> Vec<SmallBytes> {
        let slot_count = table.rows.slot_count();
        let stride = PART_ROWS.max(slot_count as usize / parts_max) / samples_per_part;
        let (slots, mut key) = ((0..slot_count).step_by(stride | 1).map(SlotId), Vec::new());
        let slots = slots.filter(|&slot| table.rows.get(slot).is_some() && has(slot));
        let mut sample = Vec::from_iter(slots.map(|slot| {
            self.write_sort_key(table, slot, &mut key);
            SmallBytes::loose(&key)
        }));
        sample.sort_unstable();
        let bounds = sample.into_iter().step_by(samples_per_part);
        bounds.skip(1).collect()
    }
}
