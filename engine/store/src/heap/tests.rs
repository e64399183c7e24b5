//! Compares strings in a heap with plain copies, while they come, go and are moved.

use super::pages::class_of;
use super::*;
use crate::packed_slab::PackedSlab;
use crate::small_bytes::SmallBytes;
use fastrand::Rng;

#[test]
fn a_class_holds_its_lengths_and_wastes_a_sixteenth_at_most() {
    let mut last = class_of(1);
    for length in 1..200_000 {
        let (class, bytes) = class_of(length);
        assert!(length <= bytes && bytes < length + (length / 16).max(8) + 1);
        assert_eq!(class_of(bytes), (class, bytes));
        assert!((class, bytes) == last || (class == last.0 + 1 && length == last.1 + 1));
        last = (class, bytes);
    }
}

#[test]
fn strings_keep_their_bytes_and_holes_stay_few() {
    for seed in 0..20 {
        let (mut rng, mut slab) = (Rng::with_seed(seed), PackedSlab::<SmallBytes>::default());
        let mut model = Vec::new();
        for _ in 0..8 {
            let least = rng.usize(..100) << rng.usize(..9);
            let lengths = least..=least << rng.usize(..3);
            let random = |rng: &mut Rng| vec![rng.u8(..); rng.usize(lengths.clone())];
            for _ in 0..(4 << 20) / (least + 100) {
                let bytes = random(&mut rng);
                let item = SmallBytes::new_in(&bytes, slab.heap());
                model.push((slab.insert(item), bytes));
            }
            rng.shuffle(&mut model);
            for _ in 0..rng.usize(..model.len()) {
                if rng.u8(..4) == 0 {
                    let (slot, bytes) = model.last_mut().unwrap();
                    *bytes = random(&mut rng);
                    slab.set_long(*slot, bytes);
                } else {
                    let (slot, bytes) = model.pop().unwrap();
                    assert_eq!(slab.remove(slot)[..], bytes);
                    slab.pack();
                }
                let (slot_bytes, pages) = (32 * slab.slot_count() as usize, slab.heap().lock());
                let bound = (pages.used_bytes() + slot_bytes) / 6 + 8 * HOLE_BYTES_MIN;
                assert!(pages.hole_bytes() < bound, "seed {seed}");
            }
            slab = if rng.bool() { slab.clone() } else { slab };
            assert!(model.iter().all(|(slot, bytes)| slab[*slot][..] == *bytes));
        }
    }
}
