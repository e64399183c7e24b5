//! The encoded rows of a long read, in the order of their keys.
//!
//! They lie side by side in leaves, so that joining them at the end is little more than a copy.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

const LEAF_ENTRIES_MAX: usize = 128;
const LEAF_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Gathered {
    /// Each has the keys from its own up to the next one's. None is empty.
    leaves: BTreeMap<Box<[u8]>, Leaf>,
    len: usize,
    bytes: usize,
    key_bytes: usize,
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
    fn remove(&mut self, position: usize) -> usize {
        let length = self.bytes.drain(self.range(position)).len();
        self.ends.remove(position);
        (self.ends[position..].iter_mut()).for_each(|end| *end -= length as u32);
        length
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

impl Gathered {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Of the values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Replaces the value of `key`, or with `None` removes it.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let mut earlier = (self.leaves).range_mut::<[u8], _>((Unbounded, Included(key)));
        let Some((first_key, leaf)) = earlier.next_back() else {
            if value.is_some() {
                let first = self.leaves.pop_first().unwrap_or_default().1;
                self.leaves.insert(Box::default(), first);
                self.set(key, value);
            }
            return;
        };
        let found = leaf.keys.search(key);
        let (Ok(position) | Err(position)) = found;
        if found.is_ok() {
            self.key_bytes -= leaf.keys.remove(position);
            self.bytes -= leaf.values.remove(position);
            self.len -= 1;
        }
        if let Some(value) = value {
            leaf.keys.insert(position, key);
            leaf.values.insert(position, value);
            self.key_bytes += key.len();
            self.bytes += value.len();
            self.len += 1;
        }
        let (count, bytes) = (
            leaf.keys.ends.len(),
            leaf.keys.bytes.len() + leaf.values.bytes.len(),
        );
        if count == 0 {
            let first_key = first_key.clone();
            self.leaves.remove(&first_key);
        } else if count > LEAF_ENTRIES_MAX || count > 1 && bytes > LEAF_BYTES_MAX {
            let (keys, values) = (
                leaf.keys.split_off(count / 2),
                leaf.values.split_off(count / 2),
            );
            self.leaves
                .insert(keys.get(0).into(), Leaf { keys, values });
        }
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        let keys = &self.leaves.last_key_value()?.1.keys;
        Some(keys.get(keys.ends.len() - 1))
    }

    /// In the order of their keys.
    pub fn values(&self) -> impl Iterator<Item = &[u8]> {
        let strings = self.leaves.values().map(|leaf| &leaf.values);
        strings.flat_map(|values| (0..values.ends.len()).map(|at| values.get(at)))
    }

    /// The first `count` values, joined.
    pub fn into_bytes(self, mut count: usize) -> Vec<u8> {
        let mut joined = Vec::with_capacity(self.bytes);
        for Leaf { values, .. } in self.leaves.into_values() {
            let taken = count.min(values.ends.len());
            joined.extend_from_slice(&values.bytes[..values.start(taken)]);
            count -= taken;
        }
        joined
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_a_map_does() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut gathered, mut map) = (Gathered::default(), BTreeMap::new());
        for turn in 0..45_000 {
            let key = rng.u32(..3000).to_string().into_bytes();
            let is_filling = turn / 15_000 % 2 == 0;
            let value = (is_filling && rng.bool()).then(|| vec![rng.u8(..); rng.usize(..200)]);
            gathered.set(&key, value.as_deref());
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
            assert_eq!(gathered.len(), map.len());
            assert_eq!(gathered.last_key(), map.keys().last().map(|key| &key[..]));
        }
        let first = map.values().take(1000).flatten().copied();
        assert_eq!(gathered.into_bytes(1000), Vec::from_iter(first));
    }
}
