//! The pause that a node asks for when the world has no room for this client's calls.
//!
//! New calls get no number meanwhile, so they can be refused here, which costs the world nothing.

use super::{Client, Handler};
use crate::Event;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Keeps a program that calls again on each refusal from spinning.
const REFUSAL_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(super) struct Pause {
    ends_at: Moment,
    /// When the next calls are refused, or else its end.
    pub due: Moment,
}

impl Client {
    pub(super) fn begin_pause(&mut self, now: Moment, length: Duration) {
        let ends_at = now + length;
        let due = ends_at;
        self.session.pause = Some(Pause { ends_at, due });
        self.rest.calls.pause();
    }

    pub(super) fn tend_pause(&mut self, now: Moment, handler: &mut impl Handler) {
        let Some(Pause { ends_at, mut due }) = self.session.pause else {
            return;
        };
        if now >= ends_at {
            self.session.pause = None;
            return self.rest.calls.end_pause();
        }
        if now >= due {
            due = ends_at;
            // The handler may make more.
            for _ in 0..self.pending_calls() {
                let Some(call) = self.rest.calls.next_refused() else {
                    break;
                };
                handler(self, Event::Finished(&call));
            }
        }
        if self.rest.calls.has_one_to_refuse() {
            due = due.min(now + REFUSAL_DELAY);
        }
        self.session.pause = Some(Pause { ends_at, due });
    }
}
