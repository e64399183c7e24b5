//! Refuses the calls that a limit has held for too long.
//!
//! A client that does not heed the limit goes on calling. If all its calls had to wait their turn,
//! it would still be working off a surge long after the end. But each refusal is a record,
//! so only so many are on their way at once. Beyond that the calls do wait, and delay nobody else.

use std::ops::Range;
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Moment, Refusal};
use worldkeep_state::Input;

/// A call is held for one to two of these, so a client in a tight loop adds few refusals to the log.
const PERIOD: Duration = Duration::from_secs(1);
/// A group has one of these refusals on its way for so many connections. Any feed that carries
/// their usual calls has room for that.
const CONNECTIONS_PER_REFUSAL: usize = 4;
const REFUSALS_MIN: usize = 64;

pub(super) fn refusals_max(connections: usize) -> usize {
    REFUSALS_MIN.max(connections / CONNECTIONS_PER_REFUSAL)
}

#[derive(Default)]
pub(super) struct Overdue {
    /// When the period began, and the end of the numbers that were held then.
    period: Option<(Moment, u64)>,
    /// The requests before this one are not subject to the limit.
    end: u64,
}

impl Overdue {
    /// Takes the numbers of the requests that the limit holds. Returns how many have become overdue.
    pub fn advance(&mut self, now: Moment, held: Range<u64>, has_room: bool) -> usize {
        let is_over = |at| has_room && now.since(at) >= PERIOD;
        let ended = (self.period).take_if(|(at, end)| is_over(*at) || *end <= held.start);
        let end = ended.map_or(0, |(_, end)| end.min(held.end));
        self.end = self.end.max(end);
        if end.max(held.start) < held.end {
            self.period.get_or_insert((now, held.end));
        }
        end.saturating_sub(held.start) as usize
    }

    /// How many requests from this one on it includes.
    #[inline]
    pub fn count_from(&self, sequence: u64) -> usize {
        self.end.saturating_sub(sequence) as usize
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
        action: action @ (Action::Call { .. } | Action::ExpiringCall { .. }),
        ..
    } = &mut input
    {
        *action = Action::Refuse(Refusal::Overloaded);
    }
    input.to_bytes()
}
