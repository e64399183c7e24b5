//! An ordered index: a B+ tree that knows how many rows lie under each of its entries.
//!
//! So a key's rank, and the row at a rank, take one descent. A range is just two ranks, which is
//! why leaves need no links to their neighbours.

use crate::SlotId;
use crate::small_bytes::{INLINE_BYTES_MAX, SmallBytes, compare};
use std::cmp::Ordering;
use std::{mem, ops, slice, vec};

const ENTRIES_MAX: usize = 32;
/// A node that falls below this joins a neighbour.
const ENTRIES_MIN: usize = 10;
/// A node's room changes by this many entries, so memory follows the rows in whatever order they come.
const ROOM_STEP: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tree {
    root: Node,
    len: u32,
}

#[derive(Clone, Debug)]
enum Node {
    Leaf(Vec<Entry<SlotId>>),
    /// It has at least two entries.
    Branch(Vec<Entry<Node>>),
}

#[derive(Clone, Debug)]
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
    pub(crate) fn of(rows: impl ExactSizeIterator<Item = (SmallBytes, SlotId)>) -> Self {
        let entries = rows.map(|(key, slot)| Entry::of_row(key, slot));
        Leaves(into_nodes(entries, Node::Leaf))
    }
}

/// Deals the entries evenly into as few nodes as hold them.
fn into_nodes<T>(
    mut entries: impl ExactSizeIterator<Item = Entry<T>>,
    node: fn(Vec<Entry<T>>) -> Node,
) -> Vec<Entry<Node>> {
    let nodes_left = (1..=entries.len().div_ceil(ENTRIES_MAX)).rev();
    Vec::from_iter(nodes_left.map(|nodes| {
        let share = entries.len() / nodes;
        Entry::over(entries.by_ref().take(share).collect(), node)
    }))
}

impl Tree {
    /// The parts must be in order.
    pub(crate) fn of(parts: Vec<Leaves>) -> Self {
        Tree::over(parts.into_iter().flat_map(|part| part.0).collect())
    }

    /// The nodes must be in order, and equally deep.
    fn over(mut level: Vec<Entry<Node>>) -> Self {
        while level.len() > 1 {
            level = into_nodes(level.into_iter(), Node::Branch);
        }
        level.pop().map_or_else(Tree::default, |top| Tree {
            root: top.value,
            len: top.rows,
        })
    }

    /// Adds ascending keys that it lacks. Where they lie close together, that takes a fraction of
    /// the time of inserting each, and leaves the nodes nearly full.
    pub(crate) fn merge(&mut self, run: Vec<(SmallBytes, SlotId)>) {
        let count = run.len();
        *self = Tree::over(mem::take(&mut self.root).merged(&mut run.into_iter(), count));
    }

    pub(crate) fn insert(&mut self, key: &[u8], slot: SlotId) {
        self.len += self.root.insert(key, slot);
        if self.root.len() > ENTRIES_MAX {
            let mut children = vec![Entry {
                key: SmallBytes::new(&[]),
                rows: self.len,
                value: mem::take(&mut self.root),
            }];
            split_if_full(&mut children, 0);
            self.root = Node::Branch(children);
        }
    }

    /// Panics if it lacks the key.
    pub(crate) fn remove(&mut self, key: &[u8]) {
        self.root.remove(key);
        self.len -= 1;
        if let Node::Branch(children) = &mut self.root
            && let [only] = &mut children[..]
        {
            self.root = mem::take(&mut only.value);
        }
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
        Node::Leaf(Vec::new())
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
    ) -> Vec<Entry<Node>> {
        match self {
            Node::Leaf(entries) => {
                let mut all = Vec::with_capacity(entries.len() + count);
                let mut entries = entries.into_iter().peekable();
                for (key, slot) in run.take(count) {
                    all.extend(std::iter::from_fn(|| entries.next_if(|it| it.key < key)));
                    all.push(Entry::of_row(key, slot));
                }
                all.extend(entries);
                into_nodes(all.into_iter(), Node::Leaf)
            }
            Node::Branch(children) => {
                let mut all = Vec::with_capacity(2 * ENTRIES_MAX);
                let mut children = children.into_iter().peekable();
                while let Some(child) = children.next() {
                    let share = children.peek().map_or(count, |next| {
                        run.as_slice()[..count].partition_point(|(key, _)| *key < next.key)
                    });
                    count -= share;
                    match share {
                        0 => all.push(child),
                        _ => all.extend(child.value.merged(run, share)),
                    }
                }
                into_nodes(all.into_iter(), Node::Branch)
            }
        }
    }

    /// Returns the rows that it gained: none if it had the key.
    fn insert(&mut self, key: &[u8], slot: SlotId) -> u32 {
        match self {
            Node::Leaf(entries) => {
                let position = count_below(entries, key);
                if let Some(same) = entries.get_mut(position).filter(|it| it.has(key)) {
                    same.value = slot;
                    return 0;
                }
                insert_at(entries, position, Entry::of_row(SmallBytes::new(key), slot));
                1
            }
            Node::Branch(children) => {
                let position = child_for(children, key);
                let gained = children[position].value.insert(key, slot);
                children[position].rows += gained;
                split_if_full(children, position);
                gained
            }
        }
    }

    fn remove(&mut self, key: &[u8]) {
        match self {
            Node::Leaf(entries) => {
                let position = count_below(entries, key);
                assert!(remove_at(entries, position).has(key), "an indexed row");
            }
            Node::Branch(children) => {
                let position = child_for(children, key);
                children[position].value.remove(key);
                children[position].rows -= 1;
                if children[position].value.len() < ENTRIES_MIN {
                    join_next(children, position.saturating_sub(1));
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
    fn over<T>(entries: Vec<Entry<T>>, node: fn(Vec<Entry<T>>) -> Node) -> Self {
        Entry {
            key: entries[0].key.clone(),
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
        None => SmallBytes::new(key).head(),
    };
    let lower = entries.iter().take_while(|it| it.key.head() < head).count();
    match &entries[lower..] {
        rest @ [_, second, ..] if second.key.head() == head => lower + rest.partition_point(passes),
        [first, ..] if first.key.head() == head => lower + usize::from(passes(first)),
        _ => lower,
    }
}

fn insert_at<T>(entries: &mut Vec<T>, position: usize, entry: T) {
    if entries.len() == entries.capacity() {
        entries.reserve_exact(ROOM_STEP);
    }
    entries.insert(position, entry);
}

fn remove_at<T>(entries: &mut Vec<T>, position: usize) -> T {
    if entries.capacity() - entries.len() >= 2 * ROOM_STEP {
        *entries = take_from(entries, 0);
    }
    entries.remove(position)
}

/// Into a new block, since an allocator may leave one that shrinks by half or less as it is.
fn take_from<T>(entries: &mut Vec<T>, position: usize) -> Vec<T> {
    entries.drain(position..).collect()
}

#[inline]
fn split_if_full(children: &mut Vec<Entry<Node>>, position: usize) {
    fn upper_half<T>(entries: &mut Vec<T>) -> Vec<T> {
        let upper = take_from(entries, entries.len() / 2);
        *entries = take_from(entries, 0);
        upper
    }
    let child = &mut children[position];
    let upper = match &mut child.value {
        node if node.len() <= ENTRIES_MAX => return,
        Node::Leaf(entries) => Entry::over(upper_half(entries), Node::Leaf),
        Node::Branch(entries) => Entry::over(upper_half(entries), Node::Branch),
    };
    child.rows -= upper.rows;
    insert_at(children, position + 1, upper);
}

fn join_next(children: &mut Vec<Entry<Node>>, position: usize) {
    fn append<T>(entries: &mut Vec<T>, more: Vec<T>) {
        entries.reserve_exact(more.len());
        entries.extend(more);
    }
    let next = remove_at(children, position + 1);
    children[position].rows += next.rows;
    match (&mut children[position].value, next.value) {
        (Node::Leaf(entries), Node::Leaf(more)) => append(entries, more),
        (Node::Branch(entries), Node::Branch(more)) => append(entries, more),
        _ => unreachable!("all leaves are equally deep"),
    }
    split_if_full(children, position);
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
