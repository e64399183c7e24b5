//! Reads a histogram back, for a node's own plots.

use prometheus::Histogram;
use prometheus::core::Metric;

/// What a histogram has observed, in all or between two readings.
#[derive(Clone, Debug)]
pub struct Distribution {
    /// Each upper bound, with how many values were no larger.
    buckets: Vec<(f64, u64)>,
    count: u64,
    sum: f64,
}

impl Distribution {
    pub fn of(histogram: &Histogram) -> Self {
        let metric = histogram.metric();
        let histogram = metric.get_histogram();
        let buckets = histogram.get_bucket().iter();
        Distribution {
            buckets: Vec::from_iter(buckets.map(|it| (it.upper_bound(), it.cumulative_count()))),
            count: histogram.get_sample_count(),
            sum: histogram.get_sample_sum(),
        }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let pairs = self.buckets.iter().zip(&earlier.buckets);
        Distribution {
            buckets: pairs.map(|(now, then)| (now.0, now.1 - then.1)).collect(),
            count: self.count - earlier.count,
            sum: self.sum - earlier.sum,
        }
    }

    pub fn mean(&self) -> Option<f64> {
        (self.count > 0).then(|| self.sum / self.count as f64)
    }

    /// Estimates as Prometheus does, so that the console and a dashboard agree.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let rank = (self.count > 0).then_some(share * self.count as f64)?;
        let (mut low, mut below) = (0.0, 0);
        for &(high, count) in &self.buckets {
            if count as f64 >= rank {
                return Some(low + (high - low) * (rank - below as f64) / (count - below) as f64);
            }
            (low, below) = (high, count);
        }
        Some(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_the_values_between_two_readings() {
        let histogram = &crate::Metrics::default().delivery_seconds;
        (0..1000).for_each(|_| histogram.observe(0.001));
        let before = Distribution::of(histogram);
        assert_eq!(before.since(&before).quantile(0.5), None);
        (0..98).for_each(|_| histogram.observe(0.099));
        (0..2).for_each(|_| histogram.observe(60.0));
        let recent = Distribution::of(histogram).since(&before);
        assert!((0.075..=0.1).contains(&recent.quantile(0.5).unwrap()));
        assert_eq!(recent.quantile(0.99), Some(10.0));
    }
}
