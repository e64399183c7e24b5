//! Compares strings in a heap with plain copies, while they come, go and are moved.

use super::*;
use crate::packed_slab::PackedSlab;
use crate::small_bytes::SmallBytes;
use fastrand::Rng;

#[test]
fn a_class_holds_its_lengths_and_wastes_a_sixteenth_at_most() {
    for length in 1..200_000 {
        let (class, bytes) = (Class::of(length), Class::of(length).bytes());
        assert!(length <= bytes && bytes <= length + (length / 16).max(8));
        assert_eq!(
            (Class::of(bytes), Class::of(bytes + 1)),
            (class, Class(class.0 + 1))
        );
    }
}

#[test]
fn strings_keep_their_bytes_and_holes_stay_few() {
    for seed in 0..4 {
        let (mut rng, mut slab) = (Rng::with_seed(seed), PackedSlab::<SmallBytes>::default());
        let mut model = Vec::new();
        for _ in 0..8 {
            let least = rng.usize(..100) << rng.usize(..8);
            let lengths = least..=least << rng.usize(..3);
            let random = |rng: &mut Rng| vec![rng.u8(..); rng.usize(lengths.clone())];
            for _ in 0..(16 << 20) / (least + 100) {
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
                let used_bytes = slab.heap().lock().used_bytes();
                let hole_bytes = slab.heap().lock().hole_bytes();
                let size = used_bytes + slab.slot_count() as usize * size_of::<SmallBytes>();
                // A small heap's page may be an eighth of what it once held.
                assert!(
                    hole_bytes < size / 5 + (1 << 20),
                    "seed {seed}: {hole_bytes} in {size}"
                );
            }
            slab = if rng.bool() { slab.clone() } else { slab };
            assert!(model.iter().all(|(slot, bytes)| slab[*slot][..] == *bytes));
        }
    }
}

/// The long ones seldom fit what is left of the newest page.
#[test]
fn short_strings_that_stay_among_long_ones_that_go_keep_no_pages_to_themselves() {
    for seed in 0..12 {
        let (mut rng, mut slab) = (Rng::with_seed(seed), PackedSlab::<SmallBytes>::default());
        let (long, staying) = (
            vec![0; 64_000 >> (seed % 4)],
            [0, 3, 200][seed as usize / 4],
        );
        let mut passing = std::collections::VecDeque::new();
        for _ in 0..10_000 {
            let length = long.len() - rng.usize(..long.len() >> (seed % 3 * 4));
            let item = SmallBytes::new_in(&long[..length], slab.heap());
            passing.push_back(slab.insert(item));
            if passing.len() > staying {
                slab.remove(passing.pop_front().unwrap());
                slab.pack();
            }
            let item = SmallBytes::new_in(&long[..40], slab.heap());
            slab.insert(item);
        }
        let used_bytes = slab.heap().lock().used_bytes();
        let page_bytes = slab.heap().lock().page_bytes();
        assert!(
            page_bytes < used_bytes * 3 / 2 + (256 << 10),
            "seed {seed}: {page_bytes} for {used_bytes}"
        );
    }
}
