//! How long the command waits for its store, and what it says meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use worldkeep_backup::archive::{Patience, StoreError};

use super::stored::Progress;
use crate::terminal::progress;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// A sound store fails now and then, as when it has closed an idle connection.
const QUIET_FAILURES: u32 = 2;
const PAUSE_MAX: Duration = Duration::from_secs(8);
const TURN: Duration = Duration::from_millis(250);
/// It speaks of a step that takes this long, unless an error has spoken for it.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A command that is to end by itself tries a step of its start for this long.
const BRIEF_START_MAX: Duration = Duration::from_secs(60);
/// One that is told to stop still has all to store, so a single error must not end it.
const STOPPED_START_MAX: Duration = Duration::from_secs(5);

pub struct Waits {
    /// The steps under way, and when each began. The first is the oldest.
    steps: Mutex<Vec<(String, Instant)>>,
    spoke_at: Mutex<Instant>,
    /// Until it has taken the archive over, it has nothing to lose by ending.
    is_starting: AtomicBool,
    is_brief: bool,
    stop: Arc<AtomicBool>,
    stored: Progress,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Waits {
    pub fn watch(
        is_brief: bool,
        stop: Arc<AtomicBool>,
        stored: Progress,
    ) -> std::io::Result<Arc<Waits>> {
        let waits = Arc::new(Waits {
            steps: Mutex::default(),
            spoke_at: Mutex::new(Instant::now()),
            is_starting: AtomicBool::new(true),
            is_brief,
            stop,
            stored,
        });
        let watched = Arc::downgrade(&waits);
        std::thread::Builder::new().spawn(move || {
            while let Some(waits) = watched.upgrade() {
                waits.tell_of_silence();
                std::thread::sleep(TURN);
            }
        })?;
        Ok(waits)
    }

    pub fn end_start(&self) {
        self.is_starting.store(false, Relaxed);
    }

    fn tell_of_silence(&self) {
        let oldest = lock(&self.steps).first().cloned();
        if let Some((step, began)) = oldest
            && began.max(*lock(&self.spoke_at)).elapsed() > SILENCE_MAX
        {
            let seconds = began.elapsed().as_secs();
            self.warn(&format!(
                "it has waited {seconds} s to {step}, so the archive is falling behind"
            ));
        }
    }

    fn warn(&self, text: &str) {
        *lock(&self.spoke_at) = Instant::now();
        self.stored.hold_all_until_known();
        progress(&format!("warning: {text}"));
    }

    fn gives_up(&self, step: &str, error: &StoreError) -> bool {
        let has_taken = |limit| {
            (lock(&self.steps).iter()).any(|(it, began)| it == step && began.elapsed() > limit)
        };
        self.is_starting.load(Relaxed)
            && (matches!(error, StoreError::Refused(_))
                || self.stop.load(Relaxed) && has_taken(STOPPED_START_MAX)
                || self.is_brief && has_taken(BRIEF_START_MAX))
    }
}

impl Patience for Waits {
    fn begins(&self, step: &str) {
        lock(&self.steps).push((step.into(), Instant::now()));
    }

    fn ends(&self, step: &str) {
        let mut steps = lock(&self.steps);
        let place = steps.iter().position(|(it, _)| it == step);
        steps.remove(place.expect("it has begun"));
    }

    fn waits_after(&self, step: &str, error: &StoreError, failures: u32) -> bool {
        if self.gives_up(step, error) {
            return false;
        }
        if failures > QUIET_FAILURES || !matches!(error, StoreError::Passing(_)) {
            self.warn(&format!(
                "cannot {step}, so the archive is falling behind: {error}"
            ));
        }
        std::thread::sleep(PAUSE_MAX.min(FIRST_PAUSE * (1 << (failures - 1).min(8))));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_that_is_told_to_stop_outlasts_a_passing_error_but_no_outage() {
        let waits = Waits::watch(false, Arc::new(true.into()), Progress::default()).unwrap();
        let (error, now) = (StoreError::Passing("no answer".into()), Instant::now());
        for (began, gives_up) in [
            (now + BRIEF_START_MAX, false),
            (now - 2 * STOPPED_START_MAX, true),
        ] {
            *lock(&waits.steps) = vec![("list".into(), began)];
            assert_eq!(waits.gives_up("list", &error), gives_up);
        }
    }
}
