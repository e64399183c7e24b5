//! The encoded rows of a long read, in the order of their keys.
//!
//! They lie side by side in leaves, so that joining them at the end is little more than a copy.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

const LEAF_ENTRIES_MAX: usize = 128;
const LEAF_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct GatheredRows {
    /// Each has the keys from its own up to the next one's. None is empty.
    leaves: BTreeMap<Box<[u8]>, Leaf>,
    len: usize,
    bytes: usize,
    key_bytes: usize,
    /// How many entries of the first leaf have been passed.
    passed: usize,
}

#[derive(Default)]
struct Leaf {
    keys: Strings,
    values: Strings,
}

#[derive(Default)]
struct Strings {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Strings {
    fn start(&self, position: usize) -> usize {
        (position.checked_sub(1)).map_or(0, |before| self.ends[before] as usize)
    }

    fn range(&self, position: usize) -> Range<usize> {
        self.start(position)..self.ends[position] as usize
    }

    fn get(&self, position: usize) -> &[u8] {
        &self.bytes[self.range(position)]
    }

    /// They must be sorted.
    fn search(&self, wanted: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.ends.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.get(middle).cmp(wanted) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    fn insert(&mut self, position: usize, string: &[u8]) {
        let start = self.start(position);
        self.bytes.splice(start..start, string.iter().copied());
        self.ends.insert(position, start as u32);
        (self.ends[position..].iter_mut()).for_each(|end| *end += string.len() as u32);
    }

    /// Returns its length.
    fn remove_last(&mut self) -> usize {
        self.ends.pop();
        self.bytes.drain(self.start(self.ends.len())..).len()
    }

    fn split_off(&mut self, position: usize) -> Strings {
        let start = self.start(position);
        let ends = self.ends.drain(position..).map(|end| end - start as u32);
        let later = Strings {
            ends: ends.collect(),
            bytes: self.bytes.split_off(start),
        };
        // Long strings would each keep the room of several.
        self.bytes.shrink_to(LEAF_BYTES_MAX);
        later
    }
}

impl GatheredRows {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Of the values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// With each leaf's copy of its first, which doubles long keys.
    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Its leaves are half full at worst.
    pub fn held_bytes(&self) -> usize {
        2 * (self.bytes + self.key_bytes + self.len * size_of::<[u32; 2]>())
    }

    /// Does nothing, and returns false, if it has that key.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) -> bool {
        if self.leaves.is_empty() {
            self.leaves.insert(Box::default(), Leaf::default());
        }
        let mut earlier = (self.leaves).range_mut::<[u8], _>((Unbounded, Included(key)));
        let (_, leaf) = earlier
            .next_back()
            .expect("the first leaf has the least key");
        let Err(position) = leaf.keys.search(key) else {
            return false;
        };
        leaf.keys.insert(position, key);
        leaf.values.insert(position, value);
        self.key_bytes += key.len();
        self.bytes += value.len();
        self.len += 1;
        let (count, bytes) = (
            leaf.keys.ends.len(),
            leaf.keys.bytes.len() + leaf.values.bytes.len(),
        );
        if count > LEAF_ENTRIES_MAX || count > 1 && bytes > LEAF_BYTES_MAX {
            let [keys, values] =
                [&mut leaf.keys, &mut leaf.values].map(|it| it.split_off(count / 2));
            self.key_bytes += keys.get(0).len();
            self.leaves
                .insert(keys.get(0).into(), Leaf { keys, values });
        }
        true
    }

    pub fn remove_last(&mut self) {
        let mut leaf = self.leaves.last_entry().expect("it has an entry");
        self.key_bytes -= leaf.get_mut().keys.remove_last();
        self.bytes -= leaf.get_mut().values.remove_last();
        self.len -= 1;
        if leaf.get().keys.ends.is_empty() {
            self.key_bytes -= leaf.remove_entry().0.len();
        }
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        let keys = &self.leaves.last_key_value()?.1.keys;
        Some(keys.get(keys.ends.len() - 1))
    }

    /// The first key and value that have not been passed.
    pub fn first(&self) -> Option<(&[u8], &[u8])> {
        let (_, leaf) = self.leaves.first_key_value()?;
        Some((leaf.keys.get(self.passed), leaf.values.get(self.passed)))
    }

    /// Nothing may be inserted afterwards, and the sizes stay as they were.
    pub fn pass_first(&mut self) {
        self.passed += 1;
        let leaf = self.leaves.first_entry().expect("it has an entry");
        if leaf.get().keys.ends.len() == self.passed {
            self.passed = 0;
            leaf.remove();
        }
    }

    /// The same for a few at a time, whose values it returns joined.
    pub fn take_first_values(&mut self) -> Option<Vec<u8>> {
        Some(self.leaves.pop_first()?.1.values.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_copy_of_a_long_key_is_counted() {
        let held = |it: &GatheredRows| -> usize {
            let leaves = it.leaves.iter();
            (leaves.map(|(first, leaf)| first.len() + leaf.keys.bytes.len())).sum()
        };
        let mut gathered = GatheredRows::default();
        for byte in 0..100 {
            gathered.insert(&[byte; 16_384], &[]);
            assert_eq!(gathered.key_bytes(), held(&gathered));
        }
        for _ in 0..100 {
            gathered.remove_last();
            assert_eq!(gathered.key_bytes(), held(&gathered));
        }
    }

    #[test]
    fn it_holds_what_a_map_does() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut gathered, mut map) = (GatheredRows::default(), BTreeMap::new());
        for turn in 0..45_000 {
            let key = rng.u32(..3000).to_string().into_bytes();
            if turn / 15_000 % 2 == 0 && rng.u8(..10) > 0 {
                let value = vec![rng.u8(..); rng.usize(..200)];
                assert_eq!(gathered.insert(&key, &value), !map.contains_key(&key));
                map.entry(key).or_insert(value);
            } else if map.pop_last().is_some() {
                gathered.remove_last();
            }
            assert_eq!(gathered.len(), map.len());
            assert_eq!(gathered.last_key(), map.keys().last().map(|key| &key[..]));
        }
        for (key, value) in &map {
            assert_eq!(gathered.first(), Some((&key[..], &value[..])));
            gathered.pass_first();
        }
        assert_eq!(gathered.first(), None);
    }
}
