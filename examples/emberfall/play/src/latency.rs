//! Latency histograms that can be merged across machines and can hold "never".

use hdrhistogram::Histogram;
use serde::Serialize;
use std::time::Duration;
use worldkeep_schema::{Codec, DecodeError, Reader};

/// How the report writes "infinitely late".
pub const NEVER_MS: f64 = 1e9;

/// Values are rounded up, by less than 1%.
#[derive(Clone, Debug)]
pub struct Latencies {
    micros: Histogram<u64>,
    never: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        let micros = Histogram::new(2).expect("two significant figures are supported");
        Self { micros, never: 0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Latencies {
    #[inline]
    pub fn record(&mut self, latency: Duration) {
        self.record_micros(latency.as_micros() as u64, 1);
    }

    #[inline]
    fn record_micros(&mut self, micros: u64, count: u64) {
        if self.micros.record_n(micros, count).is_err() {
            self.never += count;
        }
    }

    pub fn record_never(&mut self, count: u64) {
        self.never += count;
    }

    pub fn merge(&mut self, other: &Self) {
        other
            .buckets()
            .for_each(|(micros, count)| self.record_micros(micros, count));
        self.never += other.never;
    }

    fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.micros.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }

    pub fn summary(&self) -> Summary {
        let count = self.micros.len() + self.never;
        if count == 0 {
            return Summary::default();
        }
        let at = |thousandths: u64| {
            let (rank, mut seen) = ((count * thousandths).div_ceil(1000), 0);
            let bucket = self.buckets().find(|(_, count)| {
                seen += count;
                seen >= rank
            });
            bucket.map_or(NEVER_MS, |(micros, _)| micros as f64 / 1e3)
        };
        Summary {
            count,
            p50: at(500),
            p99: at(990),
            p999: at(999),
            max: at(1000),
        }
    }
}

impl Codec for Latencies {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.buckets().collect::<Vec<_>>(), self.never).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (buckets, never) = <(Vec<(u64, u64)>, u64)>::decode(reader)?;
        let mut latencies = Self {
            never,
            ..Self::default()
        };
        for (micros, count) in buckets {
            latencies.record_micros(micros, count);
        }
        Ok(latencies)
    }
}

#[test]
fn what_never_came_counts_as_the_latest_even_after_a_merge() {
    let mut sent = Latencies::default();
    (1..=995).for_each(|ms| sent.record(Duration::from_millis(ms)));
    sent.record_never(5);
    let mut merged = Latencies::default();
    merged.merge(&Latencies::from_bytes(&sent.to_bytes()).unwrap());
    let summary = merged.summary();
    assert_eq!(
        (summary.count, summary.p999, summary.max),
        (1000, NEVER_MS, NEVER_MS)
    );
    assert!((500.0..505.0).contains(&summary.p50));
    assert!((990.0..1000.0).contains(&summary.p99));
}
