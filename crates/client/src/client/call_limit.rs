//! The limit on calls that a node sets when the world has no room for all of this client's.
//!
//! A call beyond it gets no number, so it can be refused here, which costs the world nothing.

use super::{Client, Handler};
use std::time::Duration;
use worldkeep_schema::Moment;

/// Keeps a program that calls again on each refusal from spinning.
const REFUSAL_DELAY: Duration = Duration::from_millis(20);

impl Client {
    pub(super) fn refuse_held_calls(&mut self, now: Moment, handler: &mut impl Handler) {
        let due = self.session.refusal_due.take();
        if !self
            .rest
            .calls
            .pending
            .has_one_to_refuse(&self.rest.calls.stream)
        {
            return;
        }
        if self.rest.calls.pending.limit() != Some(0) || due.is_some_and(|due| due <= now) {
            for _ in 0..self.pending_calls() {
                let Some(call) = self.rest.calls.next_refused() else {
                    break;
                };
                self.report(&call, handler);
            }
            // The handler's new calls were held only because they came behind those.
            self.rest
                .calls
                .pending
                .number_held(&mut self.rest.calls.stream);
        }
        if self
            .rest
            .calls
            .pending
            .has_one_to_refuse(&self.rest.calls.stream)
        {
            self.session.refusal_due = due.filter(|&due| now < due).or(Some(now + REFUSAL_DELAY));
        }
    }
}
