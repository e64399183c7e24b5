//! The derived data that an instance holds.

use super::sources::Source;
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

/// However short memory is, so many values by key stay.
const KEYED_MIN: usize = 8;

pub(super) struct Built {
    pub value: Arc<dyn Any + Send + Sync>,
    pub sources: Vec<Source>,
}

struct Kept {
    built: Arc<Built>,
    /// When it was last used. Data without a key has none, and is never dropped.
    used: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Cache {
    /// By position, and then by encoded key.
    kinds: Vec<BTreeMap<Vec<u8>, Kept>>,
    uses: u64,
    keyed: usize,
    /// How many values by key have been found to fit, once memory has run short.
    keyed_max: Option<usize>,
    /// The module's, after the last build by key.
    memory_bytes: u64,
}

impl Cache {
    pub(super) fn get(&mut self, position: u32, key: &[u8]) -> Option<Arc<Built>> {
        let kept = self.kinds.get_mut(position as usize)?.get_mut(key)?;
        if let Some(used) = &mut kept.used {
            self.uses += 1;
            *used = self.uses;
        }
        Some(kept.built.clone())
    }

    pub(super) fn remove(&mut self, position: u32, key: &[u8]) {
        let removed = (self.kinds.get_mut(position as usize)).and_then(|it| it.remove(key));
        self.keyed -= usize::from(removed.is_some_and(|it| it.used.is_some()));
    }

    /// It must not hold that key.
    pub(super) fn insert(&mut self, position: u32, key: &[u8], is_keyed: bool, built: Arc<Built>) {
        let position = position as usize;
        (self.kinds).resize_with(self.kinds.len().max(position + 1), BTreeMap::new);
        self.uses += 1;
        self.keyed += usize::from(is_keyed);
        let used = is_keyed.then_some(self.uses);
        self.kinds[position].insert(key.into(), Kept { built, used });
        if let Some(most) = self.keyed_max.filter(|&most| self.keyed > most) {
            self.keep_latest(most - most / 8);
        }
    }

    /// Once the module's memory grows into the last quarter of its cap, fewer values by key are held
    /// from then on, so that new ones reuse the others' room. A call may be what has grown it, but
    /// only because these values had taken what earlier calls left free.
    pub(super) fn note_memory(&mut self, bytes: u64, cap: u64) {
        if bytes <= std::mem::replace(&mut self.memory_bytes, bytes).max(cap - cap / 4) {
            return;
        }
        let most = (self.keyed - self.keyed / 8).max(KEYED_MIN);
        self.keyed_max = Some(self.keyed_max.map_or(most, |it| it.min(most)));
    }

    fn keep_latest(&mut self, count: usize) {
        let all = self.kinds.iter().flat_map(BTreeMap::values);
        let mut uses = Vec::from_iter(all.filter_map(|it| it.used));
        let oldest_kept = *uses.select_nth_unstable(self.keyed - count).1;
        for kind in &mut self.kinds {
            kind.retain(|_, kept| kept.used.is_none_or(|used| used >= oldest_kept));
        }
        self.keyed = count;
    }
}
