//! What the world remembers of earlier publishes. A rollback replaces the running module, so that
//! module alone cannot say which conversions and fields have been published.

use std::collections::BTreeSet;
use worldkeep_state::{Transaction, TransactionError, World};
use xxhash_rust::xxh3::xxh3_128;

/// Something that a publish has brought. It is the name of a counter, which is above 0 from then on.
#[derive(Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Fact(Vec<u8>);

impl Fact {
    pub fn new(kind: &str, content: &[u8]) -> Fact {
        Fact([kind.as_bytes(), &xxh3_128(content).to_le_bytes()].concat())
    }

    pub fn counter(&self) -> &[u8] {
        &self.0
    }

    pub fn is_remembered(&self, world: &World) -> bool {
        world.counter(&self.0) > 0
    }
}

pub(super) fn remember(
    facts: &BTreeSet<Fact>,
    transaction: &mut Transaction<'_>,
) -> Result<(), TransactionError> {
    (facts.iter()).try_for_each(|fact| transaction.raise_counter(&fact.0, 1))
}
