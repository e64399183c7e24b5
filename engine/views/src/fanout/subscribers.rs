//! The slots of one connection group that watch each topic.
//!
//! Every group looks up the topic of every changed row, and whether it has watchers there is a matter of chance.
//! So a look-up is two loads, without a hash or a branch, and the waits of many look-ups overlap.

use crate::deltas::TopicId;
use smallvec::SmallVec;
use worldkeep_store::CacheLine;

/// The position of the list that stays empty.
const NOBODY: u32 = 0;

#[derive(Debug)]
pub(super) struct Subscribers {
    /// By topic, the position of its list. The ids of a node's topics are dense.
    positions: Vec<u32>,
    lists: Vec<List>,
    vacant: Vec<u32>,
}

#[derive(Debug, Default)]
#[repr(align(32))]
struct List(SmallVec<[u32; 5]>);

impl Default for Subscribers {
    fn default() -> Self {
        Subscribers {
            positions: Vec::new(),
            lists: vec![List::default()],
            vacant: Vec::new(),
        }
    }
}

impl Subscribers {
    #[inline]
    pub fn of(&self, topic: TopicId) -> &[u32] {
        &self.lists[self.position_of(topic) as usize].0
    }

    #[inline]
    pub fn prefetch(&self, topics: impl Iterator<Item = TopicId>) {
        let lists = self.lists.as_ptr();
        for position in topics.map(|it| self.position_of(it) as usize) {
            CacheLine::at(lists.wrapping_add(position).addr()).prefetch();
        }
    }

    /// Appends the slots that watch `topics`, until there are `count`.
    #[inline]
    pub fn list(&self, topics: &[TopicId], count: usize, slots: &mut Vec<u32>) {
        (topics.iter()).for_each(|&it| CacheLine::at(self.of(it).as_ptr().addr()).prefetch());
        for &topic in topics {
            slots.extend(self.of(topic).iter().take(count - slots.len()));
        }
    }

    pub fn add(&mut self, topic: TopicId, slot: u32) {
        let id = topic.0 as usize;
        if self.positions.len() <= id {
            self.positions.resize(id + 1, NOBODY);
        }
        if self.positions[id] == NOBODY {
            self.positions[id] = self.vacant.pop().unwrap_or_else(|| {
                self.lists.push(List::default());
                self.lists.len() as u32 - 1
            });
        }
        self.lists[self.positions[id] as usize].0.push(slot);
    }

    /// Returns whether the slot watched the topic.
    pub fn remove(&mut self, topic: TopicId, slot: u32) -> bool {
        let position = self.position_of(topic);
        let slots = &mut self.lists[position as usize].0;
        let Some(place) = slots.iter().position(|&it| it == slot) else {
            return false;
        };
        slots.swap_remove(place);
        self.vacate_if_empty(topic.0 as usize);
        true
    }

    pub fn retain(&mut self, mut stays: impl FnMut(u32) -> bool) {
        for id in 0..self.positions.len() {
            if self.positions[id] != NOBODY {
                (self.lists[self.positions[id] as usize].0).retain(|slot| stays(*slot));
                self.vacate_if_empty(id);
            }
        }
    }

    fn vacate_if_empty(&mut self, id: usize) {
        let list = &mut self.lists[self.positions[id] as usize];
        if list.0.is_empty() {
            *list = List::default();
            (self.vacant).push(std::mem::replace(&mut self.positions[id], NOBODY));
        }
    }

    #[inline]
    fn position_of(&self, topic: TopicId) -> u32 {
        *self.positions.get(topic.0 as usize).unwrap_or(&NOBODY)
    }
}
