//! How long threads may let work gather before they wake for it.
//!
//! Each small batch costs every voter a sync, and wakes every thread of every node. While a node's
//! frames wait for the packet budget anyway, a small part of that wait is better spent on larger
//! batches. A node that holds no frames has no slack, and its threads wake at once. The primary may
//! have few players or none, so its writer also goes by the nodes that have most of them.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Frames that are held no longer leave no slack.
const HOLD_WITHOUT_SLACK: Duration = Duration::from_millis(3);
/// A shorter sleep saves less than it costs.
const SLACK_MIN: Duration = Duration::from_micros(600);
/// There is more only if frames are held so long that the processors must be short.
const SLACK_USUAL: Duration = Duration::from_millis(2);
const SLACK_MAX: Duration = Duration::from_millis(4);

/// For a session thread's sockets. Each read that brings a call wakes the replica's thread.
pub(crate) fn between_reads(hold: Duration) -> Duration {
    (hold / 12).min(SLACK_MAX)
}

/// In microseconds.
pub(crate) struct Slack {
    groups: Box<[AtomicU32]>,
    /// What most of the world's players have, as their nodes last reported.
    players: AtomicU32,
}

impl Slack {
    pub fn new(connection_groups: usize) -> Self {
        Slack {
            groups: (0..connection_groups).map(|_| AtomicU32::new(0)).collect(),
            players: AtomicU32::new(0),
        }
    }

    /// Takes how long a connection group's oldest frame has waited, and returns how long its thread may rest.
    pub fn report(&self, group: usize, hold: Duration) -> Duration {
        let slack = hold.saturating_sub(HOLD_WITHOUT_SLACK) / 2;
        let slack = Some(slack.min((hold / 8).clamp(SLACK_USUAL, SLACK_MAX)));
        let slack = slack.filter(|&it| it >= SLACK_MIN).unwrap_or_default();
        self.groups[group].store(slack.as_micros() as u32, Ordering::Relaxed);
        slack
    }

    /// What all connection groups can spare.
    pub fn common(&self) -> Duration {
        let each = self.groups.iter().map(|it| it.load(Ordering::Relaxed));
        Duration::from_micros(each.min().unwrap_or(0).into())
    }

    pub fn set_for_players(&self, slack: Duration) {
        let micros = slack.min(SLACK_USUAL).as_micros() as u32 * u32::from(slack >= SLACK_MIN);
        self.players.store(micros, Ordering::Relaxed);
    }

    pub fn for_writer(&self) -> Duration {
        let players = Duration::from_micros(self.players.load(Ordering::Relaxed).into());
        self.common().max(players)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_slack_only_while_every_group_holds_frames() {
        let (slack, ms) = (Slack::new(2), Duration::from_millis);
        assert_eq!(slack.report(0, ms(5000)), SLACK_MAX);
        assert_eq!(slack.common(), Duration::ZERO);
        assert_eq!(slack.report(1, ms(7)), ms(2));
        assert_eq!(slack.common(), ms(2));
        assert_eq!(slack.report(1, ms(3)), Duration::ZERO);
        assert_eq!(slack.common(), Duration::ZERO);
    }

    #[test]
    fn a_writer_whose_node_has_no_players_rests_as_long_as_theirs_allow() {
        let (slack, us) = (Slack::new(2), Duration::from_micros);
        for (theirs, rest) in [(0, 0), (300, 0), (1500, 1500), (4000, 2000), (0, 0)] {
            slack.set_for_players(us(theirs));
            assert_eq!((slack.for_writer(), slack.common()), (us(rest), us(0)));
        }
    }
}
