//! A world may be founded held, so that it can be mended before its timers and players go on.
//!
//! The hold is one of the engine's counters, so it is imaged, replayed and undone like any row.

use crate::{Cause, Transaction, Undo, World};

const HELD: &[u8] = b"held";
/// The counter's key, encoded ahead since the writer asks in every turn.
const HELD_KEY: &[u8] = b"\x01\x04held";

impl World {
    pub fn is_held(&self) -> bool {
        self.counter_with_key(HELD_KEY) != 0
    }

    /// Only for a world that is about to be founded. Nothing in a log holds a world again, so a
    /// late copy of the input that opens it can do no harm.
    pub fn hold(&mut self) {
        self.begin(&mut Undo::default())
            .set_held(true, &mut Vec::new());
    }
}

impl Transaction<'_> {
    /// Ends the hold, in a record that takes no offset.
    pub fn open_world(self, out: &mut Vec<u8>) {
        self.set_held(false, out);
    }

    fn set_held(mut self, held: bool, out: &mut Vec<u8>) {
        let changed = self.change_counter(true, HELD, |_| Some(held.into()));
        changed.expect("one counter fits in a transaction");
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
