//! The ledger's entries, and how the world's counters keep them.
//!
//! The running schema implies most entries, so one is stored only when a publish would lose it. A game
//! that only adds things stores none but the digests of its modules.

use std::collections::BTreeMap;
use worldkeep_schema::Codec;
use worldkeep_state::{Transaction, TransactionError, World};
use xxhash_rust::xxh3::xxh3_128;

/// Stands for a table, call, field or variant under all its names. It is never 0.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Identity(pub u64);

impl Identity {
    pub const WORLD: Self = Self(1);
    pub const TABLES: Self = Self(2);
    pub const CALLS: Self = Self(3);
    pub const PLAYERS_CALLS: Self = Self(4);

    /// That of the member which first appeared under this name.
    pub fn child(self, name: &str) -> Self {
        Self(Entry::Name.of(self, name).0 as u64 | 1 << 63)
    }
}

/// What is known of an identity, and of a text where one is named. The numbers are stored.
#[derive(Clone, Copy)]
pub(super) enum Entry {
    /// The identity of the member that has or had this name.
    Name = 0,
    /// The identity of the field at this position.
    Position = 1,
    /// A position has passed to another field.
    Reordered = 2,
    /// It has had a type with this outline.
    Outline = 3,
    /// It has held this kind of value, such as a text or a tuple.
    Held = 4,
    /// It has been a tuple of these types.
    Tuple = 5,
    /// It came to the world with this `was`, which is another member's name.
    SpentWas = 6,
    /// Two members came to the world with this name or `was`.
    Contested = 7,
    /// A list: all its names, if it has had several.
    Names = 8,
    /// A list: the `gone` of a table or call when it was dropped.
    Gone = 9,
    /// An earlier release may have dropped a member with this name.
    Untraced = 10,
    /// The world has run the module with this digest. With no digest, the world keeps a ledger.
    Module = 11,
    /// `worldkeep dev` began the world's ledger.
    Development = 12,
    /// A publish gave this name to a column of a table that was there before.
    AddedColumn = 13,
    /// The identity of a member of a table, or of a table, that has or had a name with this loose form.
    LooseName = 14,
    /// The [unit](super::units) that its values have under this name.
    Unit = 15,
    /// How many units it has had.
    UnitCount = 16,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Key(u128);

impl Entry {
    pub fn of(self, identity: Identity, text: impl AsRef<[u8]>) -> Key {
        let parts = [&[self as u8][..], &identity.0.to_le_bytes(), text.as_ref()];
        Key(xxh3_128(&parts.concat()))
    }

    pub fn at(self, identity: Identity, position: usize) -> Key {
        self.of(identity, (position as u64).to_le_bytes())
    }

    pub fn stored_list(self, identity: Identity, world: &World) -> Vec<String> {
        let word = |at| self.at(identity, at).stored(world).unwrap_or(0);
        let bytes = (1..).flat_map(|at| word(at).to_le_bytes());
        Codec::from_bytes(&Vec::from_iter(bytes.take(word(0) as usize))).unwrap_or_default()
    }
}

impl Key {
    fn counter(self) -> Vec<u8> {
        [&b"names "[..], &self.0.to_le_bytes()].concat()
    }

    pub fn stored(self, world: &World) -> Option<u64> {
        Some(world.counter(&self.counter())).filter(|&value| value > 0)
    }
}

#[derive(Debug, Default)]
pub(in crate::migration) struct Entries(pub(super) BTreeMap<Key, u64>);

impl Entries {
    /// A list is its encoding's length, and then eight bytes of it in each entry.
    pub(super) fn put_list(&mut self, entry: Entry, identity: Identity, list: Vec<String>) {
        let mut bytes = list.to_bytes();
        let length = bytes.len() as u64;
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        let words = bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it));
        let words = [length].into_iter().chain(words).enumerate();
        (self.0).extend(words.map(|(at, word)| (entry.at(identity, at), word)));
    }

    pub fn store(&self, transaction: &mut Transaction<'_>) -> Result<(), TransactionError> {
        for (key, &value) in &self.0 {
            if key.stored(transaction.world()) != Some(value) {
                transaction.remove_counter(&key.counter())?;
                transaction.raise_counter(&key.counter(), value)?;
            }
        }
        Ok(())
    }
}
