//! Compares the tree with the standard library's.

use super::*;
use fastrand::Rng;
use std::collections::BTreeMap;

type Model = BTreeMap<Vec<u8>, SlotId>;

/// Keys ascend with their numbers. Some are shorter than a word, some too long to lie in a node, and
/// many differ only in how many zeros they end with.
fn key(number: u32) -> Vec<u8> {
    let zeros = if number / 50 % 2 == 1 { number % 50 } else { 0 };
    [
        &(number - zeros).to_be_bytes()[..],
        &vec![0; zeros as usize],
    ]
    .concat()
}

/// Returns its depth.
fn check_shape(node: &Node, rows: u32) -> u32 {
    assert!(node.len() <= ENTRIES_MAX);
    let Node::Branch(children) = node else {
        assert_eq!(node.len() as u32, rows);
        return 0;
    };
    assert!(children.len() >= 2 && rows_under(children) == rows);
    let depths = Vec::from_iter(children.iter().map(|it| check_shape(&it.value, it.rows)));
    assert!(depths.iter().all(|&depth| depth == depths[0]));
    depths[0] + 1
}

fn check_a_range(rng: &mut Rng, keys: u32, tree: &Tree, model: &Model) {
    let first = rng.u32(..keys);
    let start = if rng.u8(..5) == 0 { vec![] } else { key(first) };
    let width = rng.u32(..keys) >> rng.u32(..12);
    let end = (rng.u8(..5) > 0).then(|| key(first + width));
    let within = (model.range(start.clone()..))
        .take_while(|(key, _)| end.as_ref().is_none_or(|end| *key < end));
    let mut expected = Vec::from_iter(within.map(|(_, &slot)| slot)).into_iter();
    let mut range = tree.range(&start, end.as_deref());
    while range.len() + expected.len() > 0 {
        assert_eq!(range.len(), expected.len());
        let skipped = rng.usize(..range.len() + 3) >> rng.u32(..10);
        match rng.u8(..4) {
            0 => assert_eq!(range.next(), expected.next()),
            1 => assert_eq!(range.next_back(), expected.next_back()),
            2 => assert_eq!(range.nth(skipped), expected.nth(skipped)),
            _ => assert_eq!(range.nth_back(skipped), expected.nth_back(skipped)),
        }
    }
    assert_eq!((range.next(), range.nth_back(usize::MAX)), (None, None));
}

#[test]
fn ranges_ranks_and_counts_match_a_plain_map_as_the_tree_grows_and_drains() {
    for (seed, keys) in (0..).zip([1, 33, 70, 1100, 2100, 5000, 60_000]) {
        let mut rng = Rng::with_seed(seed);
        let mut model = Model::from_iter((0..keys).step_by(2).map(|it| (key(it), SlotId(it))));
        let rows = Vec::from_iter(model.iter().map(|(key, &it)| (SmallBytes::loose(key), it)));
        let parts = rows.chunks(rng.usize(1..100)).chain([&[][..]]);
        let heap = Heap::default();
        let parts = parts.map(|it| Leaves::of(it.iter().cloned(), &heap));
        let mut tree = Tree::of(parts.collect(), heap);
        for round in 0..6 {
            let mut numbers = Vec::from_iter(0..keys);
            match round % 3 {
                0 => rng.shuffle(&mut numbers),
                1 => numbers.reverse(),
                _ => {}
            }
            for number in numbers {
                let (key, slot) = (key(number), SlotId(rng.u32(..)));
                if round % 2 == 0 && rng.u8(..50) == 0 {
                    let (length, stride) = (rng.u32(..600), 1 << rng.usize(..8));
                    let near = (number..keys).step_by(stride).take(length as usize);
                    let mut run = Vec::from_iter(near.map(self::key));
                    run.retain(|key| !model.contains_key(key));
                    model.extend(run.iter().map(|key| (key.clone(), slot)));
                    tree.merge(run.iter().map(|it| (SmallBytes::loose(it), slot)).collect());
                } else if round % 2 == 0 {
                    tree.insert(&key, slot);
                    model.insert(key, slot);
                } else if model.remove(&key).is_some() {
                    tree.remove(&key);
                }
                if rng.u32(..keys) < 40 {
                    assert!(check_shape(&tree.root, model.len() as u32) <= 4);
                    check_a_range(&mut rng, keys, &tree, &model);
                }
            }
        }
        assert_eq!((tree.len, check_shape(&tree.root, 0)), (0, 0));
    }
}
