//! Refuses the calls that a limit has held for too long.
//!
//! A client that does not heed the limit goes on calling. If all its calls had to wait their turn,
//! it would still be working off a surge long after the end.

use std::ops::Range;
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Moment, Refusal};
use worldkeep_state::Input;

/// A call is held for one to two of these, so a client in a tight loop adds few refusals to the log.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Overdue {
    /// When the period began, and the end of the numbers that were held then.
    period: Option<(Moment, u64)>,
    /// The requests before this one are not subject to the limit.
    end: u64,
}

impl Overdue {
    /// Takes the numbers of the requests that the limit holds. Returns how many have become overdue.
    pub fn advance(&mut self, now: Moment, held: Range<u64>) -> usize {
        let ended =
            (self.period).take_if(|(at, end)| now.since(*at) >= PERIOD || *end <= held.start);
        let end = ended.map_or(0, |(_, end)| end.min(held.end));
        self.end = self.end.max(end);
        if end.max(held.start) < held.end {
            self.period.get_or_insert((now, held.end));
        }
        end.saturating_sub(held.start) as usize
    }

    #[inline]
    pub fn includes(&self, sequence: u64) -> bool {
        sequence < self.end
    }
}

/// An encoded request, with a refusal in place of its call.
pub(super) fn refused(request: &[u8]) -> Vec<u8> {
    let mut input = Input::from_bytes(request).expect("this node encoded it");
    if let Input::Request {
        action: action @ Action::Call { .. },
        ..
    } = &mut input
    {
        *action = Action::Refuse(Refusal::Overloaded);
    }
    input.to_bytes()
}
