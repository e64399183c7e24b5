//! Until when the world's time last ran slow, as it does after the voters' clocks were set back.
//!
//! Nodes correct calls' expiries by the slowdowns that they saw. This tells one that started later
//! whether it has missed any.

use crate::{Cause, Transaction, World};
use worldkeep_schema::Timestamp;

const SLOW_UNTIL: &[u8] = b"slow until";
/// That counter's key, encoded ahead since it is read for every batch of deltas.
const SLOW_UNTIL_KEY: &[u8] = b"\x01\x0aslow until";

impl World {
    /// World time has not run slow since then. It is zero if it never has.
    pub fn slow_until(&self) -> Timestamp {
        Timestamp(self.counter_with_key(SLOW_UNTIL_KEY).cast_signed())
    }
}

impl Transaction<'_> {
    /// Appends a record that sets [`World::slow_until`].
    pub fn set_slow_until(mut self, until: Timestamp, out: &mut Vec<u8>) {
        self.change_counter(true, SLOW_UNTIL, |_| Some(until.0.cast_unsigned()))
            .expect("a counter fits in a transaction");
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
