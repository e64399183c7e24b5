//! What each kind of query has cost this node, for operators.

use hashbrown::HashMap;
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use worldkeep_schema::Timestamp;
use worldkeep_search::TIME_PER_ROW;

/// So many are reported, and kept when no plan needs them.
const COSTLIEST_MAX: usize = 20;
/// Past work counts for half as much after this, so that a query that has just turned costly shows.
const HALF_LIFE: Duration = Duration::from_secs(60);

/// All queries with one outline, since the schema last changed.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct QueryCost {
    pub outline: String,
    /// How often it was asked or subscribed to, or had to be read again.
    pub reads: u64,
    /// By the rows that were read, for that and for views that moved.
    pub time: Duration,
}

#[derive(Default)]
pub(crate) struct Tally {
    reads: AtomicUsize,
    work: AtomicUsize,
}

#[derive(Default)]
pub(crate) struct QueryCosts {
    /// Each with how much of its work no longer counts for its rank.
    by_outline: HashMap<String, (Arc<Tally>, usize)>,
    halved_at: Timestamp,
}

impl Tally {
    pub fn count_read(&self) {
        self.reads.fetch_add(1, Relaxed);
    }

    #[inline]
    pub fn add(&self, work: usize) {
        self.work.fetch_add(work, Relaxed);
    }
}

impl QueryCosts {
    pub fn tally_of(&mut self, outline: String) -> Arc<Tally> {
        self.by_outline.entry(outline).or_default().0.clone()
    }

    /// Those that have cost the most of late, in that order.
    pub fn costliest(&mut self, time: Timestamp) -> Vec<QueryCost> {
        if time.since(self.halved_at) >= HALF_LIFE {
            self.halved_at = time;
            for (tally, forgotten) in self.by_outline.values_mut() {
                *forgotten = forgotten.midpoint(tally.work.load(Relaxed));
            }
        }
        self.ranking()
    }

    pub fn drop_idle(&mut self) {
        let kept = self.ranking();
        self.by_outline.retain(|outline, (tally, _)| {
            Arc::strong_count(tally) > 1 || kept.iter().any(|it| it.outline == *outline)
        });
    }

    fn ranking(&self) -> Vec<QueryCost> {
        let mut ranks = Vec::from_iter(self.by_outline.iter().map(|(outline, (it, forgotten))| {
            (Reverse(it.work.load(Relaxed) - forgotten), outline)
        }));
        if ranks.len() > COSTLIEST_MAX {
            ranks.select_nth_unstable(COSTLIEST_MAX);
            ranks.truncate(COSTLIEST_MAX);
        }
        ranks.sort_unstable();
        let cost = |(_, outline): (_, &String)| {
            let (tally, _) = &self.by_outline[outline];
            QueryCost {
                outline: outline.clone(),
                reads: tally.reads.load(Relaxed) as u64,
                time: TIME_PER_ROW.mul_f64(tally.work.load(Relaxed) as f64),
            }
        };
        ranks.into_iter().map(cost).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_that_turns_costly_passes_those_that_once_were_and_the_rest_are_dropped() {
        let mut costs = QueryCosts::default();
        (0..1000).for_each(|number| costs.tally_of(number.to_string()).add(1_000_000));
        let mut time = Timestamp(0);
        for _ in 0..10 {
            time = time + HALF_LIFE;
            assert_eq!(costs.costliest(time).len(), COSTLIEST_MAX);
        }
        costs.tally_of("new".into()).add(10_000);
        let _in_use = costs.tally_of("cheap".into());
        costs.drop_idle();
        assert_eq!(costs.by_outline.len(), COSTLIEST_MAX + 1);
        assert_eq!(costs.costliest(time)[0].outline, "new");
    }
}
