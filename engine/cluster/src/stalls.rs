//! How slow a machine is, by how late its own timers fire. The lead, the feed and the players all go by it.
//!
//! A machine that lacks CPU time cannot tell from its work: it sends its pings when it runs, and it
//! hears late of whatever it is behind with. So a timer is set that has nothing else to do.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

/// No window is longer.
const MEMORY: Duration = Duration::from_secs(10);
/// A timer on an idle machine may be this late.
const LATENESS_IGNORED: Duration = Duration::from_millis(2);

/// The times at which this machine has lately stood still. Each counts in the window in which it ended.
#[derive(Default)]
pub struct Stalls {
    /// The end and the length of each, oldest first.
    recent: VecDeque<(Moment, Duration)>,
    now: Moment,
}

impl Stalls {
    /// How long the timer sleeps that finds the stalls.
    pub const TIMER: Duration = Duration::from_millis(5);

    /// The stall that made that timer so late. On average it began in the middle of the sleep.
    pub fn behind(lateness: Duration) -> Option<Duration> {
        (lateness >= LATENESS_IGNORED).then(|| lateness + Self::TIMER / 2)
    }

    pub(crate) fn set_time(&mut self, now: Moment) {
        self.now = now;
    }

    pub(crate) fn note(&mut self, length: Duration) {
        let is_old = |(end, _): &mut (Moment, Duration)| self.now.since(*end) >= MEMORY;
        while self.recent.pop_front_if(is_old).is_some() {}
        self.recent.push_back((self.now, length));
    }

    fn lengths(&self, window: Duration) -> impl Iterator<Item = Duration> {
        (self.recent.iter().rev())
            .take_while(move |(end, _)| self.now.since(*end) < window)
            .map(move |(_, length)| window.min(*length))
    }

    /// The sum of the stalls in the last `window`.
    pub fn stood(&self, window: Duration) -> Duration {
        self.lengths(window).sum::<Duration>().min(window)
    }

    /// How long work that arrived at a random moment of the last `window` waited for the machine.
    pub fn mean_wait(&self, window: Duration) -> Duration {
        self.lengths(window).map(|it| wait(it, window)).sum()
    }

    /// The same without the longest stall, since one pause says nothing of the future.
    pub fn lasting_wait(&self, window: Duration) -> Duration {
        self.mean_wait(window) - wait(self.longest(window), window)
    }

    pub(crate) fn longest(&self, window: Duration) -> Duration {
        self.lengths(window).max().unwrap_or_default()
    }
}

/// A stall that is twice as long meets twice the work, and holds each piece for twice as long.
fn wait(stall: Duration, window: Duration) -> Duration {
    let micros = stall.as_micros().pow(2) / (2 * window.as_micros()).max(1);
    Duration::from_micros(micros as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn after(rounds: u32, running: Duration, stopped: Duration) -> Stalls {
        let mut stalls = Stalls::default();
        for _ in 0..rounds {
            stalls.set_time(stalls.now + running + stopped);
            stalls.note(stopped);
        }
        stalls
    }

    #[test]
    fn stalls_weigh_by_their_length() {
        assert_eq!(after(500, ms(20), ms(30)).mean_wait(SECOND), ms(9));
        assert_eq!(after(500, ms(40), ms(60)).mean_wait(SECOND), ms(18));
        assert_eq!(after(500, ms(40), ms(60)).stood(SECOND), ms(600));
    }

    #[test]
    fn one_pause_does_not_last_and_all_are_forgotten() {
        let mut stalls = after(1, ms(0), ms(5_000));
        assert_eq!(stalls.mean_wait(SECOND), ms(500));
        assert_eq!(stalls.lasting_wait(SECOND), ms(0));
        stalls.set_time(stalls.now + SECOND);
        assert_eq!(stalls.mean_wait(SECOND), ms(0));
    }
}
