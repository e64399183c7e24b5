//! Shows a table's rows a little in the past, so that they move smoothly between two updates.

use crate::{Change, Update};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_schema::{Row, Timestamp};

pub struct Interpolator<R: Row> {
    delay: Duration,
    /// Each row's recent versions, oldest first, with the time at which it had got there.
    trails: BTreeMap<R::Key, VecDeque<(Timestamp, R)>>,
}

impl<R: Row> Interpolator<R> {
    /// `delay` should be a little over the time between two updates of a row, plus their way here.
    pub fn new(delay: Duration) -> Self {
        let trails = BTreeMap::new();
        Interpolator { delay, trails }
    }

    /// Give it every update.
    pub fn record(&mut self, update: &Update<'_>) {
        for change in update.changes.of::<R>() {
            let (key, time) = (change.row().key(), update.time);
            match change {
                Change::Insert(row) => _ = self.trails.insert(key, [(time, row.clone())].into()),
                Change::Delete(_) => _ = self.trails.remove(&key),
                Change::Update { old, new } => {
                    let trail = self.trails.entry(key).or_default();
                    // A row that has rested did not spend all that time on its way.
                    if trail.back().is_none_or(|last| last.0 < time - self.delay) {
                        trail.push_back((time - self.delay / 2, old.clone()));
                    }
                    trail.pop_back_if(|last| last.0 >= time);
                    trail.push_back((time, new.clone()));
                    let oldest = time - self.delay - self.delay;
                    while trail.get(1).is_some_and(|next| next.0 < oldest) {
                        trail.pop_front();
                    }
                }
            }
        }
    }

    /// A number of the row as it was `delay` before `server_time`. It stops at the newest version.
    pub fn at(
        &self,
        key: &R::Key,
        server_time: Timestamp,
        number: impl Fn(&R) -> f64,
    ) -> Option<f64> {
        let (trail, time) = (self.trails.get(key)?, server_time - self.delay);
        let next = trail.partition_point(|(reached, _)| *reached <= time);
        let (start, from) = &trail[next.saturating_sub(1)];
        let Some((end, to)) = trail.get(next).filter(|_| next > 0) else {
            return Some(number(from));
        };
        let part = (time.0 - start.0) as f64 / (end.0 - start.0) as f64;
        Some(number(from) + (number(to) - number(from)) * part)
    }
}
