//! The named counters of the game and of the engine, which are the rows of one system table.

use crate::system::COUNTERS;
use crate::{Transaction, TransactionError, World, timers};
use worldkeep_schema::limits::NAME_BYTES_MAX;
use worldkeep_schema::{Codec, write_bytes};

const TIMER_IDS: &[u8] = b"timers";

impl World {
    /// The last value that the counter of this name gave out, or 0.
    pub fn counter(&self, counter: &[u8]) -> u64 {
        self.counter_with_key(&counter_key(counter))
    }

    /// The names of all the counters that [`World::counter`] reads.
    pub fn counter_names(&self) -> impl Iterator<Item = Vec<u8>> {
        let counters = self.known_table(COUNTERS).rows().map(timers::stored);
        counters.filter_map(|(engine, name, _): (bool, Vec<u8>, u64)| (!engine).then_some(name))
    }

    /// Every timer that is set later has a higher id.
    pub fn last_timer_id(&self) -> u64 {
        self.counter_with_key(&(true, TIMER_IDS.to_vec()).to_bytes())
    }

    pub(crate) fn counter_with_key(&self, key: &[u8]) -> u64 {
        let row = self.known_table(COUNTERS).get(key);
        row.map_or(0, |row| timers::stored(&row[key.len()..]))
    }
}

fn counter_key(counter: &[u8]) -> Vec<u8> {
    (false, counter.to_vec()).to_bytes()
}

impl Transaction<'_> {
    /// The next value of the counter of this name, from 1. A failed call uses up none.
    pub fn next_value(&mut self, counter: &[u8]) -> Result<u64, TransactionError> {
        self.change_counter(false, counter, |last| last.checked_add(1))
    }

    /// Makes sure that the counter gives out only values above `used` from now on.
    pub fn raise_counter(&mut self, counter: &[u8], used: u64) -> Result<(), TransactionError> {
        self.change_counter(false, counter, |last| Some(last.max(used)))
            .map(drop)
    }

    /// The counter starts from 1 again.
    pub fn remove_counter(&mut self, counter: &[u8]) -> Result<(), TransactionError> {
        self.remove_row(COUNTERS, &counter_key(counter)).map(drop)
    }

    pub(crate) fn next_timer_id(&mut self) -> Result<u64, TransactionError> {
        self.change_counter(true, TIMER_IDS, |last| last.checked_add(1))
    }

    pub(crate) fn change_counter(
        &mut self,
        engine: bool,
        name: &[u8],
        change: impl FnOnce(u64) -> Option<u64>,
    ) -> Result<u64, TransactionError> {
        assert!(
            name.len() <= NAME_BYTES_MAX,
            "counters are named by the host"
        );
        self.with_buffer(|this, row| {
            engine.encode(row);
            write_bytes(row, name);
            let value = change(this.world().counter_with_key(row));
            let value = value.ok_or(TransactionError::CounterExhausted)?;
            value.encode(row);
            this.put_row(COUNTERS, row, None).map(|()| value)
        })
    }
}
