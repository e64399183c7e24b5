//! An R-tree of topics' ranges, which finds those that hold a point.
//!
//! Each node keeps its children's bounds side by side, so one pass without branches tests them all.
//! A removal starts from the topic's leaf, so equal or nested ranges cannot make it search.

use crate::deltas::TopicId;
use hashbrown::HashMap;

/// Further ranges are tested topic by topic.
pub(super) const DIMENSIONS_MAX: usize = 3;
const FANOUT: usize = 16;
const SPLIT_CHILDREN_MIN: usize = 6;

pub(super) type Point = [f64; DIMENSIONS_MAX];
/// The low and the high end in each dimension. Both are finite, and included.
pub(super) type Extent = [[f64; 2]; DIMENSIONS_MAX];

/// How a point lies to a topic's extent.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Stabbed {
    Inside,
    /// Unequal values can share a coordinate, so this proves nothing.
    OnEdge,
    /// The topic stands for a leaf that was searched in vain.
    Outside,
}

pub(super) struct Boxes {
    dimensions: usize,
    nodes: Vec<Node>,
    /// For each node, one for each dimension.
    bounds: Vec<Bounds>,
    vacant: Vec<usize>,
    root: usize,
    leaves: HashMap<u32, u32>,
}

#[derive(Clone, Copy, Default)]
struct Node {
    /// Topics in a leaf, and otherwise nodes.
    children: [u32; FANOUT],
    count: u8,
    is_leaf: bool,
    parent: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bounds {
    lows: [f64; FANOUT],
    highs: [f64; FANOUT],
}

impl Boxes {
    pub fn new(dimensions: usize) -> Boxes {
        let mut boxes = Boxes {
            dimensions,
            nodes: Vec::with_capacity(1),
            bounds: Vec::with_capacity(dimensions),
            vacant: Vec::new(),
            root: 0,
            leaves: HashMap::new(),
        };
        boxes.add_node(true);
        boxes
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    #[inline]
    pub fn stab(&self, point: &Point, visit: &mut impl FnMut(TopicId, Stabbed)) {
        self.stab_below(self.root, point, visit);
    }

    fn stab_below(&self, id: usize, point: &Point, visit: &mut impl FnMut(TopicId, Stabbed)) {
        let node = &self.nodes[id];
        let axes = || self.bounds_of(id).iter().zip(point);
        let mut holding = (1u32 << node.count) - 1;
        for (bounds, &at) in axes() {
            let holds = |n: usize| u32::from((bounds.lows[n] <= at) & (at <= bounds.highs[n]));
            holding &= (0..FANOUT).fold(0, |mask, n| mask | holds(n) << n);
        }
        if holding == 0 && node.is_leaf {
            visit(TopicId(node.children[0]), Stabbed::Outside);
        }
        while holding != 0 {
            let n = holding.trailing_zeros() as usize;
            holding &= holding - 1;
            if !node.is_leaf {
                self.stab_below(node.children[n] as usize, point, visit);
            } else if axes().all(|(bounds, &at)| bounds.lows[n] < at && at < bounds.highs[n]) {
                visit(TopicId(node.children[n]), Stabbed::Inside);
            } else {
                visit(TopicId(node.children[n]), Stabbed::OnEdge);
            }
        }
    }

    pub fn insert(&mut self, topic: TopicId, extent: Extent) {
        let mut id = self.root;
        while !self.nodes[id].is_leaf {
            let costs = (self.entries(id)).map(|(child, own)| (self.misfit(own, extent), child));
            let best = costs.reduce(|best, next| if next.0 < best.0 { next } else { best });
            id = best.expect("only leaves are ever empty").1 as usize;
        }
        self.add_child(id, (topic.0, extent));
    }

    pub fn remove(&mut self, topic: TopicId) {
        let leaf = self.leaves.remove(&topic.0).expect("an indexed topic");
        let (mut id, mut child) = (leaf as usize, topic.0);
        loop {
            let (position, last) = (self.position(id, child), self.nodes[id].count - 1);
            self.set_entry(id, position, self.entry(id, last.into()));
            self.nodes[id].count = last;
            if last > 0 || id == self.root {
                break;
            }
            self.vacant.push(id);
            (id, child) = (self.nodes[id].parent as usize, id as u32);
        }
        self.refit_above(id);
        while !self.nodes[self.root].is_leaf && self.nodes[self.root].count == 1 {
            self.vacant.push(self.root);
            self.root = self.nodes[self.root].children[0] as usize;
        }
    }

    fn add_child(&mut self, id: usize, entry: (u32, Extent)) {
        if usize::from(self.nodes[id].count) < FANOUT {
            self.adopt(id, entry);
            return self.refit_above(id);
        }
        let mut entries = Vec::from_iter(self.entries(id).chain([entry]));
        let cut = self.best_cut(&mut entries);
        let (kept, moved) = entries.split_at(cut);
        let sibling = self.add_node(self.nodes[id].is_leaf);
        self.nodes[id].count = 0;
        kept.iter().for_each(|&entry| self.adopt(id, entry));
        moved.iter().for_each(|&entry| self.adopt(sibling, entry));
        if id == self.root {
            self.root = self.add_node(false);
            self.adopt(self.root, (id as u32, envelope(kept.iter().copied())));
        }
        self.refit_above(id);
        let entry = (sibling as u32, envelope(moved.iter().copied()));
        self.add_child(self.nodes[id].parent as usize, entry);
    }

    /// Sorts along one axis, and returns where to cut so that the halves overlap least, and then
    /// take the least room.
    fn best_cut(&self, entries: &mut [(u32, Extent)]) -> usize {
        let sort = |entries: &mut [(u32, Extent)], axis: usize| {
            entries.sort_by(|(_, a), (_, b)| a[axis].partial_cmp(&b[axis]).expect("finite ends"));
        };
        let mut best = ((f64::INFINITY, 0.0, 0), 0, FANOUT / 2);
        for axis in 0..self.dimensions {
            sort(entries, axis);
            for cut in SPLIT_CHILDREN_MIN..=entries.len() - SPLIT_CHILDREN_MIN {
                let (left, right) = entries.split_at(cut);
                let [left, right] = [left, right].map(|half| envelope(half.iter().copied()));
                let room = self.volume(left) + self.volume(right);
                let cost = (self.overlap(left, right), room, cut.abs_diff(FANOUT / 2));
                if cost < best.0 {
                    best = (cost, axis, cut);
                }
            }
        }
        let (_, axis, cut) = best;
        sort(entries, axis);
        cut
    }

    fn overlap(&self, left: Extent, right: Extent) -> f64 {
        let sides = left.iter().zip(&right).take(self.dimensions);
        (sides.map(|(a, b)| (a[1].min(b[1]) - a[0].max(b[0])).max(0.0))).product()
    }

    /// How much `own` would grow. Then how far apart the ends are, since an open end swamps volumes.
    fn misfit(&self, own: Extent, added: Extent) -> (f64, f64) {
        let ends = own.as_flattened().iter().zip(added.as_flattened());
        (
            self.volume(union(own, added)) - self.volume(own),
            ends.map(|(own, added)| (own - added).abs()).sum(),
        )
    }

    fn volume(&self, extent: Extent) -> f64 {
        let sides = extent[..self.dimensions].iter();
        sides.map(|[low, high]| high - low).product()
    }

    fn refit_above(&mut self, mut id: usize) {
        while id != self.root {
            let parent = self.nodes[id].parent as usize;
            let position = self.position(parent, id as u32);
            let fitted = (id as u32, envelope(self.entries(id)));
            if self.entry(parent, position) == fitted {
                return;
            }
            self.set_entry(parent, position, fitted);
            id = parent;
        }
    }

    fn adopt(&mut self, id: usize, entry @ (child, _): (u32, Extent)) {
        self.set_entry(id, self.nodes[id].count.into(), entry);
        self.nodes[id].count += 1;
        match self.nodes[id].is_leaf {
            true => _ = self.leaves.insert(child, id as u32),
            false => self.nodes[child as usize].parent = id as u32,
        }
    }

    fn add_node(&mut self, is_leaf: bool) -> usize {
        let id = self.vacant.pop().unwrap_or_else(|| {
            self.nodes.push(Node::default());
            (self.bounds).resize(self.nodes.len() * self.dimensions, Bounds::default());
            self.nodes.len() - 1
        });
        self.nodes[id] = Node {
            is_leaf,
            ..Node::default()
        };
        id
    }

    #[inline]
    fn bounds_of(&self, id: usize) -> &[Bounds] {
        &self.bounds[id * self.dimensions..][..self.dimensions]
    }

    fn position(&self, id: usize, child: u32) -> usize {
        let mut children = self.nodes[id].children.iter();
        (children.position(|&other| other == child)).expect("a child of this node")
    }

    fn entries(&self, id: usize) -> impl Iterator<Item = (u32, Extent)> {
        (0..self.nodes[id].count.into()).map(move |position| self.entry(id, position))
    }

    fn entry(&self, id: usize, position: usize) -> (u32, Extent) {
        let mut extent = Extent::default();
        for (ends, bounds) in extent.iter_mut().zip(self.bounds_of(id)) {
            *ends = [bounds.lows[position], bounds.highs[position]];
        }
        (self.nodes[id].children[position], extent)
    }

    fn set_entry(&mut self, id: usize, position: usize, (child, extent): (u32, Extent)) {
        self.nodes[id].children[position] = child;
        let bounds = &mut self.bounds[id * self.dimensions..][..self.dimensions];
        for (bounds, [low, high]) in bounds.iter_mut().zip(extent) {
            (bounds.lows[position], bounds.highs[position]) = (low, high);
        }
    }
}

fn union(left: Extent, right: Extent) -> Extent {
    std::array::from_fn(|n| [left[n][0].min(right[n][0]), left[n][1].max(right[n][1])])
}

fn envelope(entries: impl Iterator<Item = (u32, Extent)>) -> Extent {
    (entries.map(|(_, extent)| extent).reduce(union)).expect("a node with children")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn it_finds_what_a_search_of_every_extent_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        for dimensions in 0..=DIMENSIONS_MAX {
            let (mut boxes, mut model) = (Boxes::new(dimensions), BTreeMap::new());
            for turn in 0..24_000 {
                // It grows and shrinks in turn.
                let grows = rng.u8(..10) < [9, 0][turn / 6000 % 2];
                let topic = TopicId(rng.u32(..2000));
                let any = model.range(topic..).chain(&model).next().map(|(id, _)| *id);
                if grows && !model.contains_key(&topic) {
                    let mut extent = Extent::default();
                    for ends in &mut extent[..dimensions] {
                        let low = f64::from(rng.u8(..40));
                        *ends = [low, low + [0.0, 1.0, 5.0, 1e30][rng.usize(..4)]];
                    }
                    boxes.insert(topic, extent);
                    model.insert(topic, extent);
                } else if let Some(topic) = any.filter(|_| !grows) {
                    boxes.remove(topic);
                    model.remove(&topic);
                }
                assert_eq!(boxes.is_empty(), model.is_empty());
                if turn % 20 == 0 {
                    check(&boxes, &model, [(); 3].map(|()| f64::from(rng.u8(..40))));
                }
            }
        }
    }

    fn check(boxes: &Boxes, model: &BTreeMap<TopicId, Extent>, point: Point) {
        let mut found = Vec::new();
        boxes.stab(&point, &mut |topic, how| found.push((topic, how)));
        found.retain(|(_, how)| *how != Stabbed::Outside);
        found.sort_by_key(|(topic, _)| *topic);
        let expected = model.iter().filter_map(|(topic, extent)| {
            let axes = || extent[..boxes.dimensions].iter().zip(point);
            let how = match axes().any(|(ends, at)| ends.contains(&at)) {
                true => Stabbed::OnEdge,
                false => Stabbed::Inside,
            };
            (axes().all(|(&[low, high], at)| (low..=high).contains(&at))).then_some((*topic, how))
        });
        assert_eq!(found, Vec::from_iter(expected));
    }
}
