//! An ordered index: a B+ tree that knows how many rows lie under each of its entries.
//!
//! So a key's rank, and the row at a rank, take one descent. A range is just two ranks, which is
//! why leaves need no links to their neighbours.

mod packing;

use crate::SlotId;
use crate::heap::{Heap, PackedVec};
use crate::small_bytes::{INLINE_BYTES_MAX, SmallBytes, compare};
use std::cmp::Ordering;
use std::{mem, ops, slice, vec};

const ENTRIES_MAX: usize = 32;
/// A node that falls below this joins a neighbour.
const ENTRIES_MIN: usize = 10;
/// A node's room changes by this many entries, so memory follows the rows in whatever order they come.
const ROOM_STEP: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Tree {
    root: Node,
    len: u32,
    /// Of the nodes and the long keys.
    heap: Heap,
    /// The heap's pass has yet to visit the keys from this one on.
    unvisited: Vec<u8>,
}

#[derive(Debug)]
enum Node {
    Leaf(PackedVec<Entry<SlotId>>),
    /// It has at least two entries.
    Branch(PackedVec<Entry<Node>>),
}

#[derive(Debug)]
struct Entry<T> {
    /// In a branch, no key under it is lower, except on the tree's left edge.
    key: SmallBytes,
    rows: u32,
    value: T,
}

/// Part of a tree that is being built.
pub(crate) struct Leaves(Vec<Entry<Node>>);

impl Leaves {
    /// The keys must ascend.
    pub(crate) fn of(
        rows: impl ExactSizeIterator<Item = (SmallBytes, SlotId)>,
        heap: &Heap,
    ) -> Self {
        let entries = rows.map(|(key, slot)| Entry::of_row(key, slot));
        Leaves(into_nodes(entries, Node::Leaf, heap))
    }
}

/// Deals the entries evenly into as few nodes as hold them.
fn into_nodes<T>(
    mut entries: impl ExactSizeIterator<Item = Entry<T>>,
    node: fn(PackedVec<Entry<T>>) -> Node,
    heap: &Heap,
) -> Vec<Entry<Node>> {
    let nodes_left = (1..=entries.len().div_ceil(ENTRIES_MAX)).rev();
    Vec::from_iter(nodes_left.map(|nodes| {
        let share = entries.len() / nodes;
        Entry::over(
            PackedVec::of(entries.by_ref().take(share), heap),
            node,
            heap,
        )
    }))
}

impl Tree {
    /// The parts must be in order.
    pub(crate) fn of(parts: Vec<Leaves>, heap: Heap) -> Self {
        let mut tree = Tree {
            heap,
            ..Tree::default()
        };
        tree.set_root_over(parts.into_iter().flat_map(|part| part.0).collect());
        tree
    }

    /// The nodes must be in order, and equally deep.
    fn set_root_over(&mut self, mut level: Vec<Entry<Node>>) {
        while level.len() > 1 {
            level = into_nodes(level.into_iter(), Node::Branch, &self.heap);
        }
        (self.root, self.len) =
            (level.pop()).map_or_else(Default::default, |it| (it.value, it.rows));
    }

    pub(crate) fn heap(&self) -> &Heap {
        &self.heap
    }

    /// Adds ascending keys that it lacks. Where they lie close together, that takes a fraction of
    /// the time of inserting each, and leaves the nodes nearly full.
    pub(crate) fn merge(&mut self, run: Vec<(SmallBytes, SlotId)>) {
        let count = run.len();
        let level = mem::take(&mut self.root).merged(&mut run.into_iter(), count, &self.heap);
        self.set_root_over(level);
        self.pack();
    }

    pub(crate) fn insert(&mut self, key: &[u8], slot: SlotId) {
        self.len += self.root.insert(key, slot, &self.heap);
        if self.root.len() > ENTRIES_MAX {
            let only = Entry {
                key: SmallBytes::loose(&[]),
                rows: self.len,
                value: mem::take(&mut self.root),
            };
            let mut children = PackedVec::of([only].into_iter(), &self.heap);
            split_if_full(&mut children, 0, &self.heap);
            self.root = Node::Branch(children);
        }
        self.pack();
    }

    /// Panics if it lacks the key.
    pub(crate) fn remove(&mut self, key: &[u8]) {
        self.root.remove(key, &self.heap);
        self.len -= 1;
        if let Node::Branch(children) = &mut self.root
            && let [only] = &mut children[..]
        {
            self.root = mem::take(&mut only.value);
        }
        self.pack();
    }

    /// From `start` up to, but without, `end`, which must not be lower.
    pub(crate) fn range(&self, start: &[u8], end: Option<&[u8]>) -> Range<'_> {
        let (first, mut front) = match start {
            [] => (0, &[][..]),
            _ => self.seek(start),
        };
        let past_last = match end {
            None => self.len,
            Some(end) if front.last().is_some_and(|it| compare(end, &it.key).is_le()) => {
                front = &front[..count_below(front, end)];
                first + front.len() as u32
            }
            Some(end) => self.seek(end).0,
        };
        Range {
            tree: self,
            front: front.iter(),
            between: first + front.len() as u32..past_last,
            back: [].iter(),
        }
    }

    /// How many keys are below this one, and the rest of the leaf in which it belongs.
    fn seek(&self, key: &[u8]) -> (u32, &[Entry<SlotId>]) {
        let (mut node, mut rank) = (&self.root, 0);
        loop {
            match node {
                Node::Branch(children) => {
                    let position = child_for(children, key);
                    rank += rows_under(&children[..position]);
                    node = &children[position].value;
                }
                Node::Leaf(entries) => {
                    let position = count_below(entries, key);
                    return (rank + position as u32, &entries[position..]);
                }
            }
        }
    }

    /// The leaf that has the row of this rank, and the row's position there.
    fn leaf_at(&self, mut rank: u32) -> (&[Entry<SlotId>], usize) {
        let mut node = &self.root;
        loop {
            match node {
                Node::Branch(children) => {
                    let mut position = 0;
                    while rank >= children[position].rows {
                        rank -= children[position].rows;
                        position += 1;
                    }
                    node = &children[position].value;
                }
                Node::Leaf(entries) => return (entries, rank as usize),
            }
        }
    }
}

impl Default for Node {
    fn default() -> Self {
        Node::Leaf(PackedVec::default())
    }
}

impl Node {
    fn len(&self) -> usize {
        match self {
            Node::Leaf(entries) => entries.len(),
            Node::Branch(children) => children.len(),
        }
    }

    /// The nodes of its own depth that hold its rows and the next `count` of the run.
    fn merged(
        self,
        run: &mut vec::IntoIter<(SmallBytes, SlotId)>,
        mut count: usize,
        heap: &Heap,
    ) -> Vec<Entry<Node>> {
        match self {
            Node::Leaf(entries) => {
                let mut all = Vec::with_capacity(entries.len() + count);
                let mut entries = entries.into_items().peekable();
                for (key, slot) in run.take(count) {
                    all.extend(std::iter::from_fn(|| entries.next_if(|it| it.key < key)));
                    all.push(Entry::of_row(key, slot));
                }
                all.extend(entries);
                into_nodes(all.into_iter(), Node::Leaf, heap)
            }
            Node::Branch(children) => {
                let mut all = Vec::with_capacity(2 * ENTRIES_MAX);
                let mut children = children.into_items().peekable();
                while let Some(child) = children.next() {
                    let share = children.peek().map_or(count, |next| {
                        run.as_slice()[..count].partition_point(|(key, _)| *key < next.key)
                    });
                    count -= share;
                    match share {
                        0 => all.push(child),
                        _ => all.extend(child.value.merged(run, share, heap)),
                    }
                }
                into_nodes(all.into_iter(), Node::Branch, heap)
            }
        }
    }

    /// Returns the rows that it gained: none if it had the key.
    fn insert(&mut self, key: &[u8], slot: SlotId, heap: &Heap) -> u32 {
        match self {
            Node::Leaf(entries) => {
                let position = count_below(entries, key);
                if let Some(same) = entries.get_mut(position).filter(|it| it.has(key)) {
                    same.value = slot;
                    return 0;
                }
                let entry = Entry::of_row(SmallBytes::new_in(key, heap), slot);
                insert_at(entries, position, entry, heap);
                1
            }
            Node::Branch(children) => {
                let position = child_for(children, key);
                let gained = children[position].value.insert(key, slot, heap);
                children[position].rows += gained;
                split_if_full(children, position, heap);
                gained
            }
        }
    }

    fn remove(&mut self, key: &[u8], heap: &Heap) {
        match self {
            Node::Leaf(entries) => {
                let position = count_below(entries, key);
                assert!(
                    remove_at(entries, position, heap).has(key),
                    "an indexed row"
                );
            }
            Node::Branch(children) => {
                let position = child_for(children, key);
                children[position].value.remove(key, heap);
                children[position].rows -= 1;
                if children[position].value.len() < ENTRIES_MIN {
                    join_next(children, position.saturating_sub(1), heap);
                }
            }
        }
    }
}

impl Entry<SlotId> {
    fn of_row(key: SmallBytes, value: SlotId) -> Self {
        let rows = 1;
        Entry { key, rows, value }
    }

    fn has(&self, key: &[u8]) -> bool {
        compare(&self.key, key).is_eq()
    }
}

impl Entry<Node> {
    fn over<T>(
        entries: PackedVec<Entry<T>>,
        node: fn(PackedVec<Entry<T>>) -> Node,
        heap: &Heap,
    ) -> Self {
        Entry {
            key: SmallBytes::new_in(&entries[0].key, heap),
            rows: rows_under(&entries),
            value: node(entries),
        }
    }
}

#[inline]
fn rows_under<T>(entries: &[Entry<T>]) -> u32 {
    entries.iter().map(|entry| entry.rows).sum()
}

#[inline(always)]
fn count_below(entries: &[Entry<SlotId>], key: &[u8]) -> usize {
    count_while(entries, key, Ordering::is_lt)
}

#[inline(always)]
fn child_for(children: &[Entry<Node>], key: &[u8]) -> usize {
    count_while(&children[1..], key, Ordering::is_le)
}

/// A walk over the keys' first words beats a binary search, which waits for one cache line after
/// another. That is left for keys that agree there, or are too long to lie in the node.
#[inline(always)]
fn count_while<T>(entries: &[Entry<T>], key: &[u8], passes: impl Fn(Ordering) -> bool) -> usize {
    let passes = |entry: &Entry<T>| passes(compare(&entry.key, key));
    let head = match key.first_chunk() {
        Some(_) if key.len() > INLINE_BYTES_MAX => return entries.partition_point(passes),
        Some(&head) => u64::from_be_bytes(head),
        None => SmallBytes::loose(key).head(),
    };
    let lower = entries.iter().take_while(|it| it.key.head() < head).count();
    match &entries[lower..] {
        rest @ [_, second, ..] if second.key.head() == head => lower + rest.partition_point(passes),
        [first, ..] if first.key.head() == head => lower + usize::from(passes(first)),
        _ => lower,
    }
}

fn insert_at<T>(entries: &mut PackedVec<T>, position: usize, entry: T, heap: &Heap) {
    if entries.room() == 0 {
        *entries = take_from(entries, 0, ROOM_STEP, heap);
    }
    entries.insert(position, entry);
}

fn remove_at<T>(entries: &mut PackedVec<T>, position: usize, heap: &Heap) -> T {
    if entries.room() >= 2 * ROOM_STEP {
        *entries = take_from(entries, 0, 0, heap);
    }
    entries.remove(position)
}

/// Into a new block, which has `room` for more.
fn take_from<T>(
    entries: &mut PackedVec<T>,
    position: usize,
    room: usize,
    heap: &Heap,
) -> PackedVec<T> {
    let mut taken = PackedVec::with_capacity(entries.len() - position + room, heap);
    entries.move_to(position, &mut taken);
    taken
}

#[inline]
fn split_if_full(children: &mut PackedVec<Entry<Node>>, position: usize, heap: &Heap) {
    fn upper_half<T>(entries: &mut PackedVec<T>, heap: &Heap) -> PackedVec<T> {
        let upper = take_from(entries, entries.len() / 2, 0, heap);
        *entries = take_from(entries, 0, 0, heap);
        upper
    }
    let child = &mut children[position];
    let upper = match &mut child.value {
        node if node.len() <= ENTRIES_MAX => return,
        Node::Leaf(entries) => Entry::over(upper_half(entries, heap), Node::Leaf, heap),
        Node::Branch(entries) => Entry::over(upper_half(entries, heap), Node::Branch, heap),
    };
    child.rows -= upper.rows;
    insert_at(children, position + 1, upper, heap);
}

fn join_next(children: &mut PackedVec<Entry<Node>>, position: usize, heap: &Heap) {
    fn append<T>(entries: &mut PackedVec<T>, mut more: PackedVec<T>, heap: &Heap) {
        if entries.room() < more.len() {
            *entries = take_from(entries, 0, more.len(), heap);
        }
        more.move_to(0, entries);
    }
    let next = remove_at(children, position + 1, heap);
    children[position].rows += next.rows;
    match (&mut children[position].value, next.value) {
        (Node::Leaf(entries), Node::Leaf(more)) => append(entries, more, heap),
        (Node::Branch(entries), Node::Branch(more)) => append(entries, more, heap),
        _ => unreachable!("all leaves are equally deep"),
    }
    split_if_full(children, position, heap);
}

/// Some rows' slots, in order. Skipping any number of them takes one descent.
#[derive(Clone, Debug)]
pub(crate) struct Range<'a> {
    tree: &'a Tree,
    front: slice::Iter<'a, Entry<SlotId>>,
    /// The ranks of the rows that are in neither of the two leaves.
    between: ops::Range<u32>,
    back: slice::Iter<'a, Entry<SlotId>>,
}

impl Iterator for Range<'_> {
    type Item = SlotId;

    #[inline]
    fn next(&mut self) -> Option<SlotId> {
        match self.front.next() {
            Some(entry) => Some(entry.value),
            None => self.nth_past_front(0),
        }
    }

    fn nth(&mut self, skipped: usize) -> Option<SlotId> {
        match skipped.checked_sub(self.front.len()) {
            None => Some(self.front.nth(skipped)?.value),
            Some(skipped) => self.nth_past_front(skipped),
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.front.len() + self.between.len() + self.back.len();
        (len, Some(len))
    }
}

impl ExactSizeIterator for Range<'_> {}

impl DoubleEndedIterator for Range<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<SlotId> {
        match self.back.next_back() {
            Some(entry) => Some(entry.value),
            None => self.nth_before_back(0),
        }
    }

    fn nth_back(&mut self, skipped: usize) -> Option<SlotId> {
        match skipped.checked_sub(self.back.len()) {
            None => Some(self.back.nth_back(skipped)?.value),
            Some(skipped) => self.nth_before_back(skipped),
        }
    }
}

impl Range<'_> {
    fn nth_past_front(&mut self, skipped: usize) -> Option<SlotId> {
        let between = self.between.len();
        self.front = [].iter();
        let Some(rank) = self.between.nth(skipped) else {
            return Some(self.back.nth(skipped - between)?.value);
        };
        let (leaf, position) = self.tree.leaf_at(rank);
        let later = &leaf[position + 1..];
        self.front = later[..later.len().min(self.between.len())].iter();
        self.between.start += self.front.len() as u32;
        Some(leaf[position].value)
    }

    fn nth_before_back(&mut self, skipped: usize) -> Option<SlotId> {
        let between = self.between.len();
        self.back = [].iter();
        let Some(rank) = self.between.nth_back(skipped) else {
            return Some(self.front.nth_back(skipped - between)?.value);
        };
        let (leaf, position) = self.tree.leaf_at(rank);
        self.back = leaf[position.saturating_sub(self.between.len())..position].iter();
        self.between.end -= self.back.len() as u32;
        Some(leaf[position].value)
    }
}

#[cfg(test)]
mod tests;
