//! The distributions that the world and its traffic are drawn from.

use fastrand::Rng;

/// An independent generator for one purpose, so that a change to one draw moves no other.
pub fn stream(seed: u64, purpose: &str, index: u64) -> Rng {
    let purpose = purpose
        .bytes()
        .fold(0, |sum, byte| mix(sum ^ u64::from(byte)));
    Rng::with_seed(mix(mix(seed ^ purpose) ^ index))
}

/// Spreads every bit of `value` over the result (the SplitMix64 step).
pub fn mix(value: u64) -> u64 {
    let mut bits = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// The wait for the next event of a Poisson process with one event in each unit of time.
pub fn exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

pub fn normal(rng: &mut Rng) -> f64 {
    (2.0 * exponential(rng)).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}

/// The numbers below `count` in random order.
pub fn shuffled(count: u32, mut rng: Rng) -> Vec<u32> {
    let mut numbers: Vec<u32> = (0..count).collect();
    rng.shuffle(&mut numbers);
    numbers
}

/// Draws indexes in proportion to their weights.
#[derive(Clone, Debug)]
pub struct Weighted {
    running_totals: Vec<f64>,
}

impl Weighted {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let add = |total: &mut f64, weight| {
            *total += weight;
            Some(*total)
        };
        let running_totals = weights.into_iter().scan(0.0, add).collect();
        Self { running_totals }
    }

    /// Index `k` weighs `(k + 1)` to the power of `-exponent`.
    pub fn zipf(count: u32, exponent: f64) -> Self {
        Self::new((1..=count).map(|rank| f64::from(rank).powf(-exponent)))
    }

    pub fn total(&self) -> f64 {
        self.running_totals.last().copied().unwrap_or(0.0)
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        let point = rng.f64() * self.total();
        let index = self.running_totals.partition_point(|total| *total <= point);
        index.min(self.running_totals.len() - 1)
    }

    /// Splits `amount` by weight into whole parts that add up to it.
    pub fn apportion(&self, amount: u32) -> impl Iterator<Item = u32> {
        let (total, mut given) = (self.total(), 0);
        self.running_totals.iter().map(move |so_far| {
            let due = (so_far / total * f64::from(amount)).round() as u32;
            due - std::mem::replace(&mut given, due)
        })
    }
}
