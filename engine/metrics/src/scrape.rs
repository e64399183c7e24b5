//! A node's figures at one instant.

use prometheus::core::Collector;
use prometheus::proto::{MetricFamily, MetricType};
use prometheus::{CounterVec, GaugeVec, Opts, TextEncoder};

pub(crate) const VALID: &str = "a metric has a valid name, valid labels and some help";

#[derive(Default)]
pub struct Scrape(Vec<MetricFamily>);

impl Scrape {
    pub const CONTENT_TYPE: &str = prometheus::TEXT_FORMAT;

    /// Adds a figure that was just read. It is a counter if its name ends in `_total`.
    pub fn add(&mut self, name: &str, help: &str, value: f64) {
        self.add_each::<&str, 0>(name, help, [], [([], value)]);
    }

    /// The same for a figure with labels.
    pub fn add_each<Text: AsRef<str> + std::fmt::Debug, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([Text; N], f64)>,
    ) {
        let (options, samples) = (options(name, help), samples.into_iter());
        if name.ends_with("_total") {
            let counters = CounterVec::new(options, &labels).expect(VALID);
            samples.for_each(|(labels, value)| counters.with_label_values(&labels).inc_by(value));
            self.collect(&counters);
        } else {
            let gauges = GaugeVec::new(options, &labels).expect(VALID);
            samples.for_each(|(labels, value)| gauges.with_label_values(&labels).set(value));
            self.collect(&gauges);
        }
    }

    /// Every name that a query may use, even if it has no sample now.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.0.iter().flat_map(|family| {
            let endings: &[&str] = match family.get_field_type() {
                MetricType::HISTOGRAM => &["_bucket", "_sum", "_count"],
                _ => &[""],
            };
            endings.iter().map(|it| format!("{}{it}", family.name()))
        })
    }

    /// In Prometheus's text format.
    pub fn text(mut self) -> String {
        self.0.retain(|family| !family.get_metric().is_empty());
        (TextEncoder.encode_to_string(&self.0)).expect("each metric has a name and a sample")
    }

    pub(crate) fn collect(&mut self, metric: &dyn Collector) {
        self.0.extend(metric.collect());
    }
}

pub(crate) fn options(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("worldkeep")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_stays_text_and_a_metric_without_samples_is_only_named() {
        let mut scrape = Scrape::default();
        scrape.add_each("calls_total", "Calls.", ["call"], [(["é\"}\n\\"], 2.0)]);
        scrape.add_each::<&str, 1>("lag", "Lag.", ["voter"], []);
        scrape.add("rows", "Rows.", 3.0);
        assert_eq!(scrape.names().count(), 3);
        assert_eq!(
            scrape.text(),
            "# HELP worldkeep_calls_total Calls.\n# TYPE worldkeep_calls_total counter\n\
             worldkeep_calls_total{call=\"é\\\"}\\n\\\\\"} 2\n\
             # HELP worldkeep_rows Rows.\n# TYPE worldkeep_rows gauge\nworldkeep_rows 3\n"
        );
    }
}
