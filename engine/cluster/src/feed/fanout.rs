//! How many edges a source can afford to feed.
//!
//! Each gets the whole log, so a busy world can fill a standby's network with a few dozen. That delays
//! its heartbeats too, and its edges then fall on the other standby all at once. So a source that
//! sends much, and whose links have queues, keeps fewer. A wide network has none, and keeps all.
//! See journal/large-runs.md.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;

const PERIOD: Duration = Duration::from_millis(200);
const QUEUE_MIN: Duration = Duration::from_millis(10);
/// With fewer, the tree would be too deep.
const FANOUT_MIN: usize = 4;
/// A limit grows by one edge in this time, so that a lull does not draw all of them back.
const GROWTH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Fanout {
    limit: Option<usize>,
    changed_at: Moment,
    period_start: Moment,
    /// What the last period called for, if that was fewer edges than it had. One alone may be a burst.
    called_for: Option<usize>,
}

/// What one edge's link has carried in this period, and its longest wait.
#[derive(Default)]
pub(super) struct LinkUse {
    pub bytes: u64,
    pub queue: Duration,
}

impl Fanout {
    pub fn at_most(&self, configured: usize) -> usize {
        self.limit.unwrap_or(configured)
    }

    pub fn is_used_up_by(&self, edges: usize) -> bool {
        self.limit.is_some_and(|limit| edges >= limit)
    }

    /// Empties the `links` whenever a period ends.
    pub fn review<'a>(
        &mut self,
        cx: &Context,
        configured: usize,
        links: impl Iterator<Item = &'a mut LinkUse>,
    ) {
        let passed = cx.now.since(self.period_start);
        if passed < PERIOD {
            return;
        }
        self.period_start = cx.now;
        let links = Vec::from_iter(links.map(std::mem::take));
        // The middle link speaks for all, since one edge may be catching up, or be slow itself.
        let budget = cx.tuning.feed_bytes_per_second as f64 * passed.as_secs_f64();
        let each = middle(links.iter().map(|it| it.bytes)).max(1);
        let affordable = FANOUT_MIN.max((budget / each as f64) as usize);
        let is_crowded = affordable < links.len().min(self.at_most(configured))
            && middle(links.iter().map(|it| it.queue)) >= QUEUE_MIN;
        let before = std::mem::replace(&mut self.called_for, is_crowded.then_some(affordable));
        if is_crowded && let Some(before) = before {
            (self.limit, self.changed_at) = (Some(before.max(affordable)), cx.now);
        } else if let Some(limit) = self.limit.filter(|&limit| limit < affordable)
            && cx.now.since(self.changed_at) >= GROWTH_PERIOD
        {
            self.limit = Some(limit + 1).filter(|&limit| limit < configured);
            self.changed_at = cx.now;
        }
    }
}

fn middle<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}
