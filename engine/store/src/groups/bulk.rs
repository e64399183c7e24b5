//! Builds all groups at once, on many cores.

use super::{Group, Groups, group_bytes};
use crate::heap::{Filler, Heap};
use crate::packed_slab::PackedSlab;
use crate::paged::Paged;
use crate::small_bytes::SmallBytes;
use crate::{KeyHash, Slab, SlotId, SlotIndex, parallel};
use smallvec::SmallVec;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use worldkeep_schema::short::same;

/// The groups of this many rows fit in one core's cache.
const PART_ROWS: usize = 1 << 15;
const PARTS_MAX: usize = 512;
/// How many rows ahead of their use they are fetched.
const FETCHED_AHEAD: usize = 16;

/// Replaces the buffer with a row's key.
type WriteKey<'a> = &'a (dyn Fn(&[u8], &mut Vec<u8>) + Sync);

impl Groups {
    /// As if the rows that it `has` were inserted in the order of their slots.
    pub(crate) fn build(
        rows: &Slab<SmallBytes>,
        has: &(dyn Fn(SlotId) -> bool + Sync),
        write_key: WriteKey<'_>,
    ) -> Self {
        let seeded = SlotIndex::default();
        let part_count = (rows.len() / PART_ROWS).next_power_of_two().min(PARTS_MAX);
        let parts = rows.deal(part_count, Vec::new, |slot, row, key| {
            has(slot).then(|| {
                write_key(row, key);
                (seeded.hash(key).leading(part_count.ilog2()), slot)
            })
        });
        let last_slots = parts.iter().flatten().filter_map(|piece| piece.last());
        let slot_count = last_slots.map(|slot| slot.0 as usize + 1).max();
        let mut places = Paged::<(AtomicU32, AtomicU32)>::default();
        places.grow(slot_count.unwrap_or(0));
        let bytes = 8 * places.size_bytes();
        let heap = Heap::default();
        let parts = parallel::map(parts, bytes, |part| gather(rows, part, write_key, &heap));

        let (mut first, mut size_bytes) = (0, 0);
        let runs = parts.into_iter().map(|(groups, groups_bytes)| {
            let (numbers, places) = (first.., &places);
            first += groups.len() as u32;
            size_bytes += groups_bytes;
            let place_members = move |(group, number): (Group, u32)| {
                for (&slot, position) in group.members.iter().zip(0..) {
                    places[slot].0.store(number, Relaxed);
                    places[slot].1.store(position, Relaxed);
                }
                group
            };
            (
                groups.len(),
                groups.into_iter().zip(numbers).map(place_members),
            )
        });
        let mut groups = Slab::default();
        groups.append(runs.collect(), bytes);
        let hash = |_, group: &Group, _: &mut Vec<u8>| -> Option<KeyHash> {
            Some(seeded.hash(&group.key))
        };
        Groups {
            by_key: (seeded.with_items(&groups, hash, &|_, _| false)).expect("no two agree"),
            groups: PackedSlab::of(groups, heap),
            places: places
                .map(|(group, position)| (SlotId(group.into_inner()), position.into_inner())),
            postponed: Vec::new(),
            size_bytes,
        }
    }
}

/// The groups of these rows, and their size without their members.
fn gather(
    rows: &Slab<SmallBytes>,
    part: Vec<Vec<SlotId>>,
    write_key: WriteKey<'_>,
    heap: &Heap,
) -> (Vec<Group>, usize) {
    let mut filler = Filler::new(heap);
    let (mut groups, mut size_bytes) = (Vec::<Group>::new(), 0);
    let (mut by_key, mut key) = (SlotIndex::default(), Vec::new());
    for slots in part {
        for (position, &slot) in slots.iter().enumerate() {
            if let Some(&later) = slots.get(position + FETCHED_AHEAD) {
                rows.line(later).prefetch();
            }
            write_key(&rows[slot], &mut key);
            let found = by_key.find(&key, |group| same(&groups[group.0 as usize].key, &key));
            let group = found.unwrap_or(SlotId(groups.len() as u32));
            if found.is_none() {
                by_key.insert(&key, group);
                size_bytes += group_bytes(&key);
                groups.push(Group {
                    key: SmallBytes::new_with(&key, &mut filler),
                    members: SmallVec::new(),
                });
            }
            groups[group.0 as usize].members.push(slot);
        }
    }
    (groups, size_bytes)
}
