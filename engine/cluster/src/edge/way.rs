//! What it costs an edge to take the feed from one node, and how two such ways compare.

use std::time::Duration;

use crate::Peer;
use crate::context::Context;
use crate::wire::{Condition, SourceStatus};

/// Ways to the primary that differ by less than this count as equally good.
const MARGIN: Duration = Duration::from_millis(4);
/// The primary has better things to do, and hears of a commit later, so it counts as this much further away.
const PRIMARY_TOLL: Duration = Duration::from_millis(10);
/// A full voter may send the edge on to a relay, which is so much further.
const RELAY_TOLL: Duration = Duration::from_millis(4);

/// Both figures are round trips.
#[derive(Clone, Copy)]
pub(super) struct Way {
    /// On idle machines and links.
    pub length: Duration,
    /// What a slow source, or a link that has just become slower, adds at present.
    delay: Duration,
    /// The same if its machine were still as slow as in the last ten seconds.
    remembered_delay: Duration,
    is_last_resort: bool,
    is_full: bool,
}

/// The longest waits for a machine are several times its mean wait, and those are what players feel.
pub(crate) fn longest_waits(slowness: Duration) -> Duration {
    6 * slowness
}

/// How long a peer may seem silent. While this machine stood still, the peer's messages waited to be read.
pub(crate) fn overdue_beside_stalls(cx: &Context) -> Duration {
    cx.tuning.overdue() + cx.stalls.stood(cx.tuning.overdue())
}

/// What it costs to be fed by `peer`, whose own round trip to the primary is `onward`.
///
/// That part counts for a little less, so that an edge beside a far voter stays with it, and the
/// feed crosses the long link once.
pub(super) fn length(cx: &Context, peer: Peer, onward: Duration, is_last_resort: bool) -> Duration {
    let toll = PRIMARY_TOLL * u32::from(is_last_resort);
    cx.peers.round_trip(peer).unwrap_or_default() + onward * 3 / 4 + toll
}

/// The longest way that is still about as good as one of this length.
pub(super) fn nearly(length: Duration) -> Duration {
    length + length / 8 + 2 * MARGIN
}

impl Way {
    pub fn by(
        cx: &Context,
        peer: Peer,
        source_status: Option<&SourceStatus>,
        condition: Option<Condition>,
    ) -> Self {
        let onward = source_status.map_or(Duration::ZERO, SourceStatus::distance);
        let is_last_resort = source_status.is_some_and(|it| it.is_last_resort);
        // The edge's own stalls make its pings late. And if it is as slow as its relay, all edges may be.
        let own = longest_waits(cx.peers.own_slowness);
        let usual = 2 * own * u32::from(matches!(peer, Peer::Edge(_)));
        let of_link = cx.peers.recent_delay(peer).saturating_sub(own);
        let delay = |slowness: Option<Duration>| {
            of_link + longest_waits(slowness.unwrap_or_default()).saturating_sub(usual)
        };
        let remembered_delay = delay(condition.map(|it| it.remembered_slowness()));
        Self {
            length: length(cx, peer, onward, is_last_resort),
            // Where all machines are slow by turns, one good moment of the primary's draws no edges.
            delay: match is_last_resort {
                true => remembered_delay,
                false => delay(condition.map(|it| it.slowness())),
            },
            remembered_delay,
            is_last_resort,
            is_full: condition.is_some_and(|it| !it.has_room),
        }
    }

    /// For moves that can wait, so that edges do not go back to a slow source in each lull.
    pub fn remembered(self) -> Way {
        let delay = self.remembered_delay;
        Self { delay, ..self }
    }

    /// Delays vary by chance, so only what is over twice the other's counts. Where all machines are
    /// about as slow, lengths alone decide.
    fn excess_over(self, other: Way) -> Duration {
        self.delay.saturating_sub(2 * other.delay)
    }

    fn cost_beside(self, other: Way) -> Duration {
        self.length + self.excess_over(other)
    }

    fn is_better_than(self, other: Way) -> bool {
        self.cost_beside(other) + MARGIN < other.cost_beside(self)
    }

    pub fn is_as_good_as(self, other: Way) -> bool {
        let (this, other) = (self.remembered(), other.remembered());
        this.cost_beside(other) < other.cost_beside(this) + MARGIN / 2
    }

    /// Better, and shorter.
    pub fn is_nearer_than(self, other: Way) -> bool {
        self.length + MARGIN < other.length && self.remembered().is_better_than(other.remembered())
    }

    /// Better, and the other is delayed.
    pub fn is_quicker_than(self, other: Way) -> bool {
        other.excess_over(self) > MARGIN && self.is_better_than(other)
    }

    /// The same for an edge that has yet to get a place there. A full primary is left alone.
    pub fn is_worth_a_move_from(self, other: Way) -> bool {
        let length = self.length + RELAY_TOLL * u32::from(self.is_full);
        !(self.is_full && self.is_last_resort) && Self { length, ..self }.is_quicker_than(other)
    }

    /// A slow standby does, since it is still first now and then, and shows when it has recovered.
    pub fn suits_second_place_beside(self, main: Way) -> bool {
        !self.is_last_resort && self.length <= nearly(main.length)
    }

    /// Whether it is worth looking for another.
    pub fn is_delayed(self) -> bool {
        self.delay > 2 * MARGIN
    }
}
