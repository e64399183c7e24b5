//! What a node measures of its machine and its link. Neither figure depends on having players, so they
//! also tell whether an emptied node is still slow.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_cluster::Peer;
use worldkeep_schema::{Codec, Moment};

pub(super) const SAMPLE_PERIOD: Duration = Duration::from_millis(250);
/// Steady slowness shows in all but one of so many samples. Frequent and rare stalls show in the means of the others.
const SAMPLES_SHORT: usize = 5;
const SAMPLES_MEDIUM: usize = 12;
const SAMPLES_LONG: usize = 40;
/// Stalls are over once so many samples have had none.
const SAMPLES_OF_PRESENT: usize = 8;
/// A stall is one sample, however long it is.
const STALLS_FORGIVEN: usize = 2;
const BAD_SAMPLE_WEIGHT: f32 = 0.75;
/// A ping that is unanswered for this long was lost with its link, or the primary is of an older release.
const PING_PATIENCE: Duration = Duration::from_secs(3);

/// A node is judged by the first against the others' second. So of machines that grow slow together, or
/// that waver alike, none stands out.
#[derive(Clone, Copy, Debug, Default, Codec)]
pub(super) struct Symptom {
    pub lasting: Duration,
    pub recent: Duration,
}

#[derive(Clone, Copy, Debug, Default, Codec)]
pub(super) struct Symptoms {
    /// How late its timers fire. Unknown while its own work fills its cores.
    pub slowness: Option<Symptom>,
    /// To the primary, with all queues.
    pub round_trip: Option<Symptom>,
}

/// Newest first.
#[derive(Clone, Default)]
pub(super) struct Samples(VecDeque<Duration>);

impl Samples {
    pub fn add(&mut self, sample: Duration) {
        self.0.truncate(SAMPLES_LONG - 1);
        self.0.push_front(sample);
    }

    pub fn symptom(&self) -> Option<Symptom> {
        let sorted = |count: usize| {
            let mut samples = Vec::from_iter(self.0.iter().copied().take(count));
            samples.sort_unstable();
            samples
        };
        let short = sorted(SAMPLES_SHORT);
        short.get(SAMPLES_SHORT - 1)?;
        let windows = [SAMPLES_MEDIUM, SAMPLES_LONG].map(|count| (sorted(count), count as u32));
        let mean_without = |worst: usize| {
            let means = (windows.iter())
                .map(|(all, count)| all[..all.len() - worst].iter().sum::<Duration>() / *count);
            means.max().unwrap_or_default()
        };
        // Where all machines stall by chance, one of them is always having a bad second.
        let long = &windows[1].0;
        let bad_sample = long[long.len() - 1 - STALLS_FORGIVEN].mul_f32(BAD_SAMPLE_WEIGHT);
        let latest_stall = *self.0.iter().take(SAMPLES_OF_PRESENT).max()?;
        Some(Symptom {
            lasting: mean_without(STALLS_FORGIVEN)
                .min(latest_stall)
                .max(short[1]),
            recent: mean_without(STALLS_FORGIVEN - 1)
                .max(bad_sample)
                .max(short[SAMPLES_SHORT - 2]),
        })
    }
}

/// Times the link to the primary. One ping is under way at a time, so that one stall is one sample.
#[derive(Default)]
pub(super) struct Pings {
    pub round_trips: Samples,
    primary: Option<Peer>,
    sent_at: Option<Moment>,
}

impl Pings {
    /// Returns whether to send one now.
    pub fn begin(&mut self, now: Moment, primary: Peer) -> bool {
        let is_lost = self
            .sent_at
            .is_some_and(|at| now.since(at) >= PING_PATIENCE);
        // The last primary's stalls say nothing of this link.
        if self.primary.replace(primary) != Some(primary) || is_lost {
            (self.round_trips, self.sent_at) = (Samples::default(), None);
        }
        let is_free = self.sent_at.is_none();
        self.sent_at.get_or_insert(now);
        is_free
    }

    pub fn end(&mut self, now: Moment, from: Peer, sent_at: Moment) {
        if self.primary == Some(from) && self.sent_at.take_if(|at| *at == sent_at).is_some() {
            self.round_trips.add(now.since(sent_at));
        }
    }
}

#[test]
fn a_stall_of_the_link_is_one_sample_and_a_new_primary_is_timed_afresh() {
    let [first, second] = [1, 2].map(|id| Peer::from(worldkeep_cluster::VoterId(id)));
    let (mut pings, mut now) = (Pings::default(), Moment(0));
    let mut lasting_after = |primary: Peer, trips: &[u64]| {
        for &trip in trips {
            let sent_at = now;
            assert!(pings.begin(now, primary));
            now = now + Duration::from_millis(trip);
            assert!(!pings.begin(now, primary));
            pings.end(now, primary, sent_at);
        }
        pings.round_trips.symptom().map(|it| it.lasting.as_millis())
    };
    assert_eq!(lasting_after(first, &[1, 1, 2000, 1, 1]), Some(1));
    assert_eq!(lasting_after(first, &[150; 4]), Some(150));
    assert_eq!(lasting_after(second, &[1]), None);
}
