//! A set of keys that knows its memory.

use hashbrown::HashSet;
use worldkeep_query::Key;

#[derive(Default)]
pub(crate) struct KeySet {
    keys: HashSet<Key>,
    /// Of those that are too long to lie in the set itself.
    spilled_bytes: usize,
}

impl KeySet {
    /// Returns whether it is new.
    pub fn insert(&mut self, key: Key) -> bool {
        let bytes = usize::from(key.spilled()) * key.capacity();
        let is_new = self.keys.insert(key);
        self.spilled_bytes += usize::from(is_new) * bytes;
        is_new
    }

    #[inline]
    pub fn contains(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.keys.allocation_size() + self.spilled_bytes
    }
}

impl Extend<Key> for KeySet {
    fn extend<Keys: IntoIterator<Item = Key>>(&mut self, keys: Keys) {
        keys.into_iter().for_each(|key| _ = self.insert(key));
    }
}
