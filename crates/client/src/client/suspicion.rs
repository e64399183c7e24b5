//! When a silent node is worth asking another about.
//!
//! Asking costs a handshake and nothing else, since the client leaves only if the answer is that the
//! cluster has lost its node too. Each false alarm doubles the wait, so a bad link or an overloaded
//! node soon stops causing them. From the second on, they also put off giving the node up: the
//! client's return would only add to whatever is slow.

use std::time::Duration;
use worldkeep_protocol::{Fallback, NodeId};
use worldkeep_schema::Moment;

/// A lost packet costs about so many.
const ROUND_TRIPS: u32 = 2;
const DOUBLINGS_MAX: u32 = 4;
/// With more, a player would be logged out before its client tried another node.
const PATIENCE_DOUBLINGS_MAX: u32 = 2;
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// A client that looks this late may have stood still together with its node. It gives that node a moment.
const LATE_LOOK: Duration = Duration::from_millis(50);
const SECOND_LOOK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Suspicion {
    /// As the present node has named itself, and for how long it may be silent.
    pub node: Option<(NodeId, Duration)>,
    false_alarms: u32,
    false_alarm_at: Moment,
}

/// The part that each poll reads.
#[derive(Default)]
pub(super) struct Alarm {
    silence: Option<Duration>,
    /// What false alarms add to the time for which the node may be silent.
    pub patience: Duration,
    /// The start of the last silence that was looked into, and when to look again if ever.
    looked_into: Option<(Moment, Option<Moment>)>,
}

impl Alarm {
    #[inline]
    pub fn due(&self, heard_at: Moment) -> Option<Moment> {
        match self.looked_into {
            Some((since, again)) if since == heard_at => again,
            _ => self.silence.map(|it| heard_at + it),
        }
    }

    /// Returns whether to ask now, which happens once in a silence.
    pub fn rings(&mut self, now: Moment, heard_at: Moment) -> bool {
        let Some(due) = self.due(heard_at).filter(|&due| due <= now) else {
            return false;
        };
        let is_first_look = self.looked_into.is_none_or(|it| it.0 != heard_at);
        let again = (is_first_look && now.since(due) > LATE_LOOK).then(|| now + SECOND_LOOK);
        self.looked_into = Some((heard_at, again));
        again.is_none()
    }
}

impl Suspicion {
    pub fn note(&mut self, fallback: &Fallback) {
        self.node = Some((
            fallback.own,
            Duration::from_millis(fallback.silence_ms.into()),
        ));
    }

    /// It counts as false until it proves true.
    pub fn count_alarm(&mut self, now: Moment) {
        self.false_alarms = DOUBLINGS_MAX.min(self.false_alarms + 1);
        self.false_alarm_at = now;
    }

    pub fn was_true(&mut self) {
        self.false_alarms = 0;
    }

    pub fn set(&mut self, alarm: &mut Alarm, now: Moment, round_trip: Duration) {
        if now.since(self.false_alarm_at) >= FORGIVEN_AFTER {
            self.false_alarms = 0;
        }
        let silence = self.node.map(|it| it.1 + ROUND_TRIPS * round_trip);
        alarm.silence = silence.map(|it| it * (1 << self.false_alarms));
    }

    /// How much later than after `silence_max` the node is given up.
    pub fn patience(&self, silence_max: Duration) -> Duration {
        let doublings = PATIENCE_DOUBLINGS_MAX.min(self.false_alarms.saturating_sub(1));
        silence_max.saturating_mul((1 << doublings) - 1)
    }
}
