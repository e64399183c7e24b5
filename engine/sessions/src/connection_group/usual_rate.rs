//! How a connection's calls compare with its own usual rate.
//!
//! What a player uses cannot tell a busy one who goes on as ever from a quiet one who has joined a
//! surge. So each call has a weight, by which a crowded writer multiplies its cost.

use worldkeep_schema::Moment;

/// The seconds over which the present rate is taken, and the usual one.
const RECENT: f32 = 0.5;
const USUAL: f32 = 30.0;
/// A call counts towards the usual rate in full up to this weight, and less beyond it.
const USUAL_WEIGHT: f32 = 2.0;
/// A connection is taken to be surging at this weight. One refusal alone gives about 3.
const SURGING_WEIGHT: f32 = 9.0;
/// It bounds what a player can gain by always being busy.
const WEIGHT_MAX: f32 = 16.0;
const _: () = assert!(WEIGHT_MAX < worldkeep_state::Input::FLOATS as f32);

#[derive(Default)]
pub(super) struct UsualRate {
    /// Up to when time has been counted. It counts from the first call.
    counted_until: Option<Moment>,
    /// Sums in which what is older counts less.
    recent_calls: f32,
    usual_calls: f32,
    usual_seconds: f32,
}

impl UsualRate {
    /// Counts a call, and returns its weight.
    #[inline]
    pub fn weigh(&mut self, now: Moment) -> u8 {
        let since = self.counted_until.replace(now).unwrap_or(now);
        let passed = now.0.saturating_sub(since.0) as f32 * 1e-6;
        self.recent_calls = self.recent_calls * RECENT / (RECENT + passed) + 1.0;
        self.usual_seconds += passed;
        let weight = self.weight();
        // A surge becomes usual only by degrees.
        let fading = USUAL / (USUAL + passed);
        self.usual_calls = self.usual_calls * fading + (USUAL_WEIGHT / weight).min(1.0);
        self.usual_seconds *= fading;
        weight as u8
    }

    #[inline]
    fn weight(&self) -> f32 {
        let expected = 1.0 + self.usual_calls * RECENT / self.usual_seconds.max(RECENT);
        (self.recent_calls / expected)
            .powi(2)
            .clamp(1.0, WEIGHT_MAX)
    }

    /// A refusal counts as one more call, so that whoever keeps being refused is soon surging.
    /// Returns whether the connection is.
    pub fn note_refusal(&mut self) -> bool {
        self.recent_calls += 1.0;
        self.is_surging()
    }

    pub fn is_surging(&self) -> bool {
        self.weight() >= SURGING_WEIGHT
    }

    /// Leaves out the time until now, in which the client may have refused its calls itself.
    pub fn skip_to(&mut self, now: Moment) {
        self.counted_until = Some(now);
    }
}
