//! A hash table whose look-up waits for memory once at most, and can be asked for ahead.
//!
//! A node's session threads push everything out of the caches between two batches. A common hash
//! table then waits twice, for its tags and for the entry. Here an entry's place follows from the
//! hash alone, so both are fetched together. The tags are small enough to stay in the cache of a
//! node that looks up often, and answer for the keys that are absent.

use foldhash::quality::RandomState;
use std::hash::BuildHasher;
use worldkeep_store::CacheLine;

const VACANT: u8 = 0;
const PLACES_MIN: usize = 4;

/// Its seed is random, so players cannot choose keys that collide. It cannot be iterated, so the
/// seed shows in nothing but speed.
pub struct FlatMap<V> {
    hasher: RandomState,
    /// Both have a power of two of places, probed linearly.
    tags: Box<[u8]>,
    entries: Box<[(u64, V)]>,
    len: usize,
}

impl<V: Copy + Default> Default for FlatMap<V> {
    fn default() -> Self {
        FlatMap::with_places(PLACES_MIN)
    }
}

impl<V: Copy + Default> FlatMap<V> {
    fn with_places(places: usize) -> Self {
        FlatMap {
            hasher: RandomState::default(),
            tags: vec![VACANT; places].into(),
            entries: vec![Default::default(); places].into(),
            len: 0,
        }
    }

    #[inline]
    pub fn prefetch(&self, key: u64) {
        let (home, _) = self.home_and_tag(key);
        CacheLine::of(&self.tags[home]).prefetch();
        CacheLine::of(&self.entries[home]).prefetch();
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<V> {
        Some(self.entries[self.find(key).ok()?].1)
    }

    pub fn insert(&mut self, key: u64, value: V) {
        if self.len * 8 >= self.tags.len() * 5 {
            let old = std::mem::replace(self, FlatMap::with_places(2 * self.tags.len()));
            for (_, &(key, value)) in (old.tags.iter().zip(&old.entries)).filter(is_used) {
                self.insert(key, value);
            }
        }
        let place = self.find(key).unwrap_or_else(|vacant| {
            self.len += 1;
            vacant
        });
        (self.tags[place], self.entries[place]) = (self.home_and_tag(key).1, (key, value));
    }

    /// Moves later entries back into the hole, so that no tombstone is needed.
    pub fn remove(&mut self, key: u64) {
        let Ok(mut hole) = self.find(key) else { return };
        let mut place = self.wrap(hole + 1);
        while self.tags[place] != VACANT {
            let (home, _) = self.home_and_tag(self.entries[place].0);
            if self.wrap(place.wrapping_sub(home)) >= self.wrap(place.wrapping_sub(hole)) {
                (self.tags[hole], self.entries[hole]) = (self.tags[place], self.entries[place]);
                hole = place;
            }
            place = self.wrap(place + 1);
        }
        self.tags[hole] = VACANT;
        self.len -= 1;
    }

    /// The key's place, or else the vacant one that it would take.
    #[inline]
    fn find(&self, key: u64) -> Result<usize, usize> {
        let (mut place, tag) = self.home_and_tag(key);
        CacheLine::of(&self.entries[place]).prefetch();
        loop {
            match self.tags[place] {
                VACANT => return Err(place),
                found if found == tag && self.entries[place].0 == key => return Ok(place),
                _ => place = self.wrap(place + 1),
            }
        }
    }

    #[inline]
    fn home_and_tag(&self, key: u64) -> (usize, u8) {
        let hash = self.hasher.hash_one(key);
        (self.wrap(hash as usize), (hash >> 56) as u8 | 0x80)
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.tags.len() - 1)
    }
}

fn is_used<T>((tag, _): &(&u8, T)) -> bool {
    **tag != VACANT
}

#[cfg(test)]
mod tests {
    use super::FlatMap;
    use std::collections::BTreeMap;

    #[test]
    fn it_agrees_with_a_sorted_map() {
        let mut rng = fastrand::Rng::with_seed(1);
        for keys in [3, 20, 3000] {
            let (mut map, mut model) = (FlatMap::default(), BTreeMap::new());
            for value in 0..50_000 {
                let (written, read) = (rng.u64(..keys), rng.u64(..keys));
                if rng.bool() {
                    map.insert(written, value);
                    model.insert(written, value);
                } else {
                    map.remove(written);
                    model.remove(&written);
                }
                assert_eq!(map.get(read), model.get(&read).copied());
            }
            assert_eq!(map.len, model.len());
        }
    }
}
