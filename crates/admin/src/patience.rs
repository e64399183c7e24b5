//! How long an operation waits. A large world may take any time to start, so only a standstill ends the wait.

use std::collections::HashSet;
use std::time::{Duration, Instant};

const STANDSTILL_MAX: Duration = Duration::from_secs(300);

pub(crate) struct Patience {
    progressed_at: Instant,
    /// A download that keeps starting over reaches no new place.
    places: HashSet<String>,
}

impl Patience {
    pub fn new(now: Instant) -> Self {
        Patience {
            progressed_at: now,
            places: HashSet::new(),
        }
    }

    /// `state` is what it waits for, in a node's words. One that is starting says "at entry 5 of 90"
    /// or "at chunk 5 of 90", where the total may rise while the node stands still.
    pub fn is_used_up(&mut self, now: Instant, state: &str) -> bool {
        let place = state.rsplit_once(" of ").map(|(place, _)| place);
        let place = place.filter(|it| it.contains(": at entry ") || it.contains(": at chunk "));
        if place.is_some_and(|it| self.places.insert(it.into())) {
            self.progressed_at = now;
        }
        now - self.progressed_at > STANDSTILL_MAX
    }
}

#[test]
fn a_node_is_awaited_for_as_long_as_it_gets_further() {
    let minutes_waited = |state: fn(u64) -> String| {
        let start = Instant::now();
        let mut patience = Patience::new(start);
        (0..100).find(|&it| patience.is_used_up(start + Duration::from_mins(it), &state(it)))
    };
    assert_eq!(
        minutes_waited(|it| format!("the log to be applied: at entry {it} of 900")),
        None
    );
    assert_eq!(
        minutes_waited(|it| format!("the log to be applied: at entry 7 of {it}")),
        Some(6)
    );
    assert_eq!(
        minutes_waited(|it| format!("a checkpoint: at chunk {} of 90", it % 10)),
        Some(15)
    );
    assert_eq!(
        minutes_waited(|it| format!("{it} of its clients are left")),
        Some(6)
    );
}
