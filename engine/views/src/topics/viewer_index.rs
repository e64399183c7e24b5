//! An index of topics that can be searched for all viewers but one, without touching that one's topics.
//!
//! Viewers are numbered. A topic is filed three times: with those of its own viewer, of its run of 16
//! viewers, and of its run of 256. A few dozen such runs then make up everybody but one.

use super::index::{Filing, Fit, TopicIndex, safe_ranges};
use crate::deltas::TopicId;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use worldkeep_query::{Filter, Key, Scalar, Table};

const LEVELS: u32 = 3;
const BITS_PER_LEVEL: u32 = 4;

#[derive(Default)]
pub(super) struct ViewerIndex {
    /// Each one's number, and how many topics it has.
    viewers: HashMap<Scalar, (u32, isize), FixedState>,
    vacant: Vec<u32>,
    index: TopicIndex,
}

/// What filing a topic by `filter` may take, if it is alone in a tree on each level.
pub(super) fn bytes_for(filter: &Filter) -> usize {
    let each = |_| 128 + 448 * safe_ranges(filter).count();
    LEVELS as usize * filter.exclusion().map_or(0, each)
}

impl ViewerIndex {
    /// Adds a topic if `step` is 1, and removes it if that is -1. Its viewer is the one that `filter` excludes.
    pub fn file(
        &mut self,
        (key, topic): (&[u8], TopicId),
        (filing, filter): (&Filing, &Filter),
        step: isize,
    ) {
        let (viewer, unused) = (
            filter.exclusion().expect("it has one").value(),
            self.unused_number(),
        );
        let (number, count) = (self.viewers.entry(viewer.clone()))
            .or_insert_with(|| (self.vacant.pop().unwrap_or(unused), 0));
        *count += step;
        let number = *number;
        if *count == 0 {
            self.viewers.remove(&viewer);
            self.vacant.push(number);
        }
        for level in 0..LEVELS {
            let code = self.code(level, number >> (level * BITS_PER_LEVEL), key);
            match step {
                1 => self.index.insert((code, topic), filing, filter),
                _ => self.index.remove((code, topic)),
            }
        }
    }

    /// As [`TopicIndex::near`], without the topics of `viewer`.
    pub fn near_others(
        &self,
        viewer: &Scalar,
        (key, filing): (&[u8], &Filing),
        row: (&Table, &[u8]),
        mut visit: impl FnMut(TopicId, Fit),
    ) {
        let unused = self.unused_number();
        let number = self.viewers.get(viewer).map_or(unused, |it| it.0);
        for level in 0..LEVELS {
            let [own, last] = [number, unused].map(|it| it >> (level * BITS_PER_LEVEL));
            let within = if level + 1 == LEVELS {
                u32::MAX
            } else {
                (1 << BITS_PER_LEVEL) - 1
            };
            for run in (own & !within..=last.min(own | within)).filter(|&it| it != own) {
                let code = self.code(level, run, key);
                self.index.near((code, filing, false), row, &mut visit);
            }
        }
    }

    /// It is above all others.
    fn unused_number(&self) -> u32 {
        (self.viewers.len() + self.vacant.len()) as u32
    }

    fn code(&self, level: u32, run: u32, key: &[u8]) -> u64 {
        let mut whole = Key::from_slice(&(run * LEVELS + level).to_le_bytes());
        whole.extend_from_slice(key);
        self.index.code(&whole)
    }
}
