//! How long threads may let work gather before they wake for it.
//!
//! Each small batch costs every voter a sync, and wakes every thread of every node. While a node's
//! frames wait for the packet budget anyway, a small part of that wait is better spent on larger
//! batches. A node that holds no frames has no slack, and its threads wake at once.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// The slack is the time for which frames are held, divided by this.
const HOLD_DIVISOR: u32 = 6;
/// A shorter sleep saves less than it costs.
const SLACK_MIN: Duration = Duration::from_micros(600);
const SLACK_MAX: Duration = Duration::from_millis(2);
/// A call meets a session thread's rest twice: on its way in, and with its result.
const SESSION_REST_MAX: Duration = Duration::from_millis(1);

/// Each session thread's, in microseconds.
pub(crate) struct Slack(Box<[AtomicU32]>);

impl Slack {
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| AtomicU32::new(0)).collect())
    }

    /// Takes how long a shard's oldest frame has waited, and returns how long its thread may rest.
    pub fn report(&self, shard: usize, hold: Duration) -> Duration {
        let slack = Some(hold / HOLD_DIVISOR).filter(|&slack| slack >= SLACK_MIN);
        let slack = slack.unwrap_or_default().min(SLACK_MAX);
        self.0[shard].store(slack.as_micros() as u32, Ordering::Relaxed);
        slack.min(SESSION_REST_MAX)
    }

    /// What all shards can spare.
    pub fn common(&self) -> Duration {
        let each = self.0.iter().map(|micros| micros.load(Ordering::Relaxed));
        Duration::from_micros(each.min().unwrap_or(0).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_slack_only_while_every_shard_holds_frames() {
        let (slack, ms) = (Slack::new(2), Duration::from_millis);
        assert_eq!(slack.report(0, ms(5000)), SESSION_REST_MAX);
        assert_eq!(slack.common(), Duration::ZERO);
        assert_eq!(slack.report(1, ms(12)), ms(1));
        assert_eq!(slack.common(), ms(2));
        assert_eq!(slack.report(1, ms(3)), Duration::ZERO);
        assert_eq!(slack.common(), Duration::ZERO);
    }
}
