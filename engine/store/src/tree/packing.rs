//! What a tree does for its [heap](crate::heap): the pass that closes holes, and the copy into a new one.

use super::{Entry, Node, Tree, child_for};
use crate::heap::{Filler, Heap, Mover, PackedVec};
use crate::packed_slab::Packed;

impl Tree {
    /// Follows each change. The pass keeps its place by a key, since ranks shift meanwhile.
    #[inline]
    pub(super) fn pack(&mut self) {
        if self.heap.owes_step() {
            let (root, unvisited) = (&mut self.root, &mut self.unvisited);
            self.heap.step(0, |mover| {
                let from = if mover.is_first {
                    &[][..]
                } else {
                    &unvisited[..]
                };
                let stopped_at = root.show_from(from, mover);
                let is_done = stopped_at.is_none();
                *unvisited = stopped_at.unwrap_or_default();
                is_done
            });
        }
    }
}

impl Node {
    /// Returns the key at which the mover was spent, if that was before its end.
    fn show_from(&mut self, from: &[u8], mover: &mut Mover<'_>) -> Option<Vec<u8>> {
        match self {
            Node::Leaf(entries) => show(entries, mover),
            Node::Branch(children) => {
                show(children, mover);
                let first = child_for(children, from);
                for (position, child) in children[first..].iter_mut().enumerate() {
                    if position > 0 && mover.is_spent() {
                        return Some(child.key.to_vec());
                    }
                    if let Some(key) = child.value.show_from(from, mover) {
                        return Some(key);
                    }
                }
            }
        }
        None
    }

    fn copy_with(&self, filler: &mut Filler<'_>) -> Node {
        match self {
            Node::Leaf(entries) => Node::Leaf(copy(entries, filler, |&slot, _| slot)),
            Node::Branch(children) => Node::Branch(copy(children, filler, Node::copy_with)),
        }
    }
}

fn show<T>(entries: &mut PackedVec<Entry<T>>, mover: &mut Mover<'_>) {
    entries.show_to(mover);
    mover.spend(size_of_val(&entries[..]));
    entries.iter_mut().for_each(|it| it.key.show_to(mover));
}

fn copy<T>(
    entries: &[Entry<T>],
    filler: &mut Filler<'_>,
    copy_value: fn(&T, &mut Filler<'_>) -> T,
) -> PackedVec<Entry<T>> {
    let heap = filler.heap;
    let copies = entries.iter().map(|entry| Entry {
        key: entry.key.copy_with(filler),
        rows: entry.rows,
        value: copy_value(&entry.value, filler),
    });
    PackedVec::of(copies, heap)
}

impl Clone for Tree {
    fn clone(&self) -> Self {
        let heap = Heap::default();
        let root = self.root.copy_with(&mut Filler::new(&heap));
        Tree {
            root,
            len: self.len,
            heap,
            unvisited: Vec::new(),
        }
    }
}
