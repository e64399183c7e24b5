//! Metrics with labels, of which there can be only so many.

use std::collections::HashMap;
use std::sync::Mutex;

use prometheus::core::{Collector, MetricVec, MetricVecBuilder};
use prometheus::{Counter, CounterVec, Histogram, HistogramOpts, HistogramVec};

use crate::scrape::{VALID, options};
use crate::{BUCKET_RATIOS, BUCKET_SECONDS, Scrape};

/// Further sets of labels are counted together, with [`OTHER`] for each label.
const SERIES_MAX: usize = 256;
const OTHER: &str = "other";

type NewSeries<M> = Box<dyn Fn(&[&str]) -> M + Send + Sync>;

/// One metric `M` for each set of values of `N` labels.
pub struct Family<M, const N: usize> {
    new_series: NewSeries<M>,
    series: Mutex<HashMap<[String; N], M>>,
}

impl<M: Clone, const N: usize> Family<M, N> {
    /// Whoever may scrape reads the labels, so they must hold nothing that a player wrote.
    pub fn with(&self, labels: [&str; N]) -> M {
        let mut series = self.series.lock().expect("nothing panics under this lock");
        let key = labels.map(str::to_owned);
        if series.len() >= SERIES_MAX && !series.contains_key(&key) {
            return (self.new_series)(&[OTHER; N]);
        }
        let new = || (self.new_series)(&labels);
        series.entry(key).or_insert_with(new).clone()
    }
}

/// The metrics that a node records into.
#[derive(Default)]
pub(crate) struct Declared(Vec<Box<dyn Collector>>);

impl Declared {
    pub fn counter(&mut self, name: &str, help: &str) -> Counter {
        self.counters(name, help, []).with([])
    }

    pub fn counters<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
    ) -> Family<Counter, N> {
        self.family(CounterVec::new(options(name, help), &labels).expect(VALID))
    }

    pub fn histogram(&mut self, name: &str, help: &str) -> Histogram {
        self.histograms(name, help, []).with([])
    }

    pub fn ratios(&mut self, name: &str, help: &str) -> Histogram {
        let options = HistogramOpts::from(options(name, help)).buckets(BUCKET_RATIOS.to_vec());
        (self.family(HistogramVec::new(options, &[]).expect(VALID))).with([])
    }

    pub fn histograms<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
    ) -> Family<Histogram, N> {
        let options = HistogramOpts::from(options(name, help)).buckets(BUCKET_SECONDS.to_vec());
        self.family(HistogramVec::new(options, &labels).expect(VALID))
    }

    pub fn scrape(&self) -> Scrape {
        let mut scrape = Scrape::default();
        self.0.iter().for_each(|metric| scrape.collect(&**metric));
        scrape
    }

    fn family<Kind: MetricVecBuilder + 'static, const N: usize>(
        &mut self,
        metric: MetricVec<Kind>,
    ) -> Family<Kind::M, N> {
        self.0.push(Box::new(metric.clone()));
        Family {
            new_series: Box::new(move |labels| metric.with_label_values(labels)),
            series: Mutex::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Metrics;

    #[test]
    fn labels_past_the_limit_are_counted_together_and_the_earlier_ones_go_on() {
        let mut declared = Declared::default();
        let counters = declared.counters("waits_total", "Waits.", ["reason"]);
        for number in (0..SERIES_MAX + 7).chain([0]) {
            counters.with([&number.to_string()]).inc();
        }
        let text = declared.scrape().text();
        assert_eq!(text.matches("{reason=").count(), SERIES_MAX + 1);
        assert!(text.contains("{reason=\"other\"} 7\n") && text.contains("{reason=\"0\"} 2\n"));
    }

    #[test]
    fn two_nodes_in_one_process_share_nothing() {
        let (one, other) = (Metrics::default(), Metrics::default());
        one.clone().delivery_seconds.observe(0.01);
        let counts = [one, other].map(|it| it.delivery_seconds.get_sample_count());
        assert_eq!(counts, [1, 0]);
    }
}
