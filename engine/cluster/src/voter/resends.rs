//! Keeps a primary from sending a standby more than its link carries.
//!
//! The library takes each answer to a heartbeat as a sign that entries were lost, and sends one
//! message past its window. But heartbeats overtake entries, which may only be waiting in a queue.
//! So it hears a few such answers, and more once a ping has come through that queue.

use worldkeep_schema::Moment;

const UNCONFIRMED_MAX: u8 = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct Resends {
    count: u8,
    first_at: Moment,
}

impl Resends {
    /// Returns whether another is allowed, and counts it.
    pub fn take(&mut self, now: Moment) -> bool {
        if self.count == 0 {
            self.first_at = now;
        }
        let is_allowed = self.count < UNCONFIRMED_MAX;
        self.count += u8::from(is_allowed);
        is_allowed
    }

    /// A ping that was sent then, in line with the entries, has come back.
    pub fn confirm(&mut self, sent_at: Moment) {
        if sent_at >= self.first_at {
            self.count = 0;
        }
    }
}
