//! When each of a thread's paths needs its next turn.
//!
//! Nearly every packet moves its path's time, and nearly none of those times is ever reached. So
//! setting one is a single store, and finding those that are due reads them all, once in a tick.

use worldkeep_schema::Moment;

/// Times are rounded up to this, so that one wake-up serves many.
const TICK_MICROS: u64 = 2000;
const NEVER: u64 = u64::MAX;

pub(super) struct Timers {
    /// In microseconds, by key.
    due: Vec<u64>,
    /// None is earlier.
    earliest: u64,
}

impl Timers {
    pub fn new() -> Self {
        Timers {
            due: Vec::new(),
            earliest: NEVER,
        }
    }

    /// Replaces the key's time. One that has passed is put off until the next tick.
    #[inline]
    pub fn set(&mut self, now: Moment, key: usize, due: Option<Moment>) {
        if key >= self.due.len() {
            self.due.resize(key + 1, NEVER);
        }
        let due = due.map_or(NEVER, |due| {
            due.0.max(now.0 + 1).next_multiple_of(TICK_MICROS)
        });
        self.due[key] = due;
        self.earliest = self.earliest.min(due);
    }

    /// When to call [`Timers::take_due`] again. It may find nothing then.
    pub fn next(&self) -> Option<Moment> {
        (self.earliest != NEVER).then_some(Moment(self.earliest))
    }

    pub fn take_due(&mut self, now: Moment) -> Vec<usize> {
        let mut keys = Vec::new();
        if self.earliest <= now.0 {
            let mut earliest = NEVER;
            for (key, due) in self.due.iter_mut().enumerate() {
                if *due <= now.0 {
                    keys.push(key);
                    *due = NEVER;
                }
                earliest = earliest.min(*due);
            }
            self.earliest = earliest;
        }
        keys
    }
}

#[test]
fn a_key_is_due_once_at_the_last_time_that_was_set() {
    let (mut timers, ms) = (Timers::new(), |count: u64| Moment(count * 1000));
    for (key, due) in [
        (5, Some(3)),
        (1, Some(9)),
        (2, Some(3)),
        (5, Some(20)),
        (3, Some(1)),
        (3, None),
    ] {
        timers.set(ms(0), key, due.map(ms));
    }
    assert!(timers.take_due(ms(3)).is_empty());
    assert_eq!(timers.next(), Some(ms(4)));
    assert_eq!(timers.take_due(ms(10)), [1, 2]);
    timers.set(ms(10), 1, Some(ms(0)));
    assert!(timers.take_due(ms(10)).is_empty());
    assert_eq!(timers.take_due(ms(99)), [1, 5]);
    assert_eq!(timers.next(), None);
}
