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
    /// `None` once it only lasts until its calls can be refused. Sending them instead would let a
    /// client whose outcomes are slow hold nothing back.
    ends_at: Option<Moment>,
    /// When the next calls are refused, or else its end.
    pub due: Moment,
}

impl Client {
    pub(super) fn begin_pause(&mut self, now: Moment, length: Duration) {
        let (ends_at, due) = (Some(now + length), now + length);
        self.session.pause = Some(Pause { ends_at, due });
        self.rest.calls.pause();
    }

    /// A program that has not polled since the pause's end must not find it still in force.
    pub(super) fn end_unused_pause(&mut self, now: Moment) {
        let is_over = |pause: &mut Pause| pause.ends_at.is_some_and(|at| at <= now);
        if !self.rest.calls.holds_some() && self.session.pause.take_if(is_over).is_some() {
            self.rest.calls.end_pause();
        }
    }

    pub(super) fn tend_pause(&mut self, now: Moment, handler: &mut impl Handler) {
        let Some(Pause { ends_at, mut due }) = self.session.pause else {
            return;
        };
        let ends_at = match ends_at {
            Some(ends_at) if now < ends_at => ends_at,
            _ if self.rest.calls.holds_some_behind_others() => {
                // An outcome makes it look again.
                let (ends_at, due) = (None, Moment(u64::MAX));
                self.session.pause = Some(Pause { ends_at, due });
                return;
            }
            _ => {
                if ends_at.is_none() {
                    self.refuse_held_calls(handler);
                }
                self.session.pause = None;
                return self.rest.calls.end_pause();
            }
        };
        if now >= due {
            due = ends_at;
            self.refuse_held_calls(handler);
        }
        if self.rest.calls.has_one_to_refuse() {
            due = due.min(now + REFUSAL_DELAY);
        }
        let ends_at = Some(ends_at);
        self.session.pause = Some(Pause { ends_at, due });
    }

    fn refuse_held_calls(&mut self, handler: &mut impl Handler) {
        // The handler may make more.
        for _ in 0..self.pending_calls() {
            let Some(call) = self.rest.calls.next_refused() else {
                break;
            };
            handler(self, Event::Finished(&call));
        }
    }
}
