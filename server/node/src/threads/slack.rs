//! How long threads may let work gather before they wake for it.
//!
//! Each small batch costs every voter a sync, and wakes every thread of every node. While a node's
//! frames wait for the packet budget anyway, a small part of that wait is better spent on larger
//! batches. A node that holds no frames has no slack, and its threads wake at once.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// The slack is half of the time for which frames are held beyond this.
const HOLD_WITHOUT_SLACK: Duration = Duration::from_millis(3);
/// A shorter sleep saves less than it costs.
const SLACK_MIN: Duration = Duration::from_micros(600);
const SLACK_MAX: Duration = Duration::from_millis(3);

/// Each session thread's, in microseconds.
pub(crate) struct Slack(Box<[AtomicU32]>);

impl Slack {
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| AtomicU32::new(0)).collect())
    }

    /// Takes how long a shard's oldest frame has waited, and returns how long its thread may rest.
    pub fn report(&self, shard: usize, hold: Duration) -> Duration {
        let slack =
            Some(hold.saturating_sub(HOLD_WITHOUT_SLACK) / 2).filter(|&slack| slack >= SLACK_MIN);
        let slack = slack.unwrap_or_default().min(Duration::from_micros(({static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("WK_SLACK").map_or(3000, |v| v.parse().unwrap())); *V})));
        self.0[shard].store(slack.as_micros() as u32, Ordering::Relaxed);
        slack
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
        assert_eq!(slack.report(0, ms(5000)), Duration::from_micros(({static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("WK_SLACK").map_or(3000, |v| v.parse().unwrap())); *V})));
        assert_eq!(slack.common(), Duration::ZERO);
        assert_eq!(slack.report(1, ms(7)), ms(2));
        assert_eq!(slack.common(), ms(2));
        assert_eq!(slack.report(1, ms(3)), Duration::ZERO);
        assert_eq!(slack.common(), Duration::ZERO);
    }
}
