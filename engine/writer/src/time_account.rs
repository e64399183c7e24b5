//! The one account of the writer's time, by which calls wait for timers.
//!
//! Each moment is *work*, a *wait* for the log or the nodes, or a *standstill*, as an idle writer's
//! sleep is too. Only what was measured as work counts as such, so doubt never lets a call pass a timer.

use crate::executor::Executor;
use crate::load::WORK_MAX;
use crate::timers::SLEEP_MAX;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_logic::limits;
use worldkeep_schema::Timestamp;

/// While there are timers, the writer looks at them more often than this. A longer gap is an outage
/// without a takeover: a pause, a wait for the log, a migration, or a jump of world time.
const OUTAGE_MIN: Duration = SLEEP_MAX.saturating_mul(2);
/// A one-shot timer is overdue once the writer has done no work for this long since it was due.
const OVERDUE: Duration = Duration::from_secs(1);
const MARK_PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct TimeAccount {
    /// These two since the last look.
    worked: Duration,
    waited_for_log: Duration,
    /// World times, each with all that was not work up to then. The last is that of the last look.
    marks: VecDeque<(Timestamp, Duration)>,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Outage {
    WaitForLog,
    Standstill,
}

/// What the time between two looks at the timers went to.
pub(crate) struct Interval {
    pub(crate) start: Timestamp,
    pub(crate) outage: Option<Outage>,
    pub(crate) has_waited_for_log: bool,
    /// The latest due time whose one-shot timers are overdue at its end.
    pub(crate) overdue_until: Timestamp,
}

impl TimeAccount {
    #[inline]
    pub(crate) fn note_work(&mut self, time: Duration) {
        self.worked += time;
    }

    pub(crate) fn note_wait_for_log(&mut self, time: Duration) {
        self.waited_for_log += time;
    }

    /// Comes whenever timers have the chance to fire.
    #[inline]
    pub(crate) fn look(&mut self, now: Timestamp) -> Interval {
        let marks = &mut self.marks;
        // No timer of this term could fire before its first look.
        if marks.is_empty() {
            marks.push_back((now - OVERDUE, Duration::ZERO));
            self.worked = Duration::ZERO;
        }
        let (start, idle_before) = marks[marks.len() - 1];
        if marks.len() > 1 && idle_before - marks[marks.len() - 2].1 < MARK_PERIOD {
            marks.pop_back();
        }
        let idle = (now.since(start)).saturating_sub(std::mem::take(&mut self.worked));
        let all_idle = idle_before + idle;
        marks.push_back((now, all_idle));
        while all_idle - marks[1].1 >= OVERDUE {
            marks.pop_front();
        }
        let waited = std::mem::take(&mut self.waited_for_log);
        Interval {
            start,
            outage: (idle > OUTAGE_MIN).then(|| match idle.saturating_sub(waited) > OUTAGE_MIN {
                true => Outage::Standstill,
                false => Outage::WaitForLog,
            }),
            has_waited_for_log: !waited.is_zero(),
            overdue_until: marks[1].0 - (OVERDUE - (all_idle - marks[1].1)),
        }
    }
}

impl Executor {
    /// How much of the stopwatch's last lap was work. It may be asked only once.
    #[inline]
    pub(crate) fn work_within(&mut self, lap: Duration) -> Duration {
        match lap <= WORK_MAX {
            true => lap,
            false => self.work_within_long(lap),
        }
    }

    /// Only a call that declares a deadline or builds derived data may rightly run for long. The CPU
    /// clock of a virtual machine may run on in a pause, so that does not count past the deadline either.
    #[cold]
    fn work_within_long(&mut self, lap: Duration) -> Duration {
        let most = match self.time_allowed() {
            // Committing or undoing it comes on top of its deadline.
            allowed if allowed > limits::CALL.time => 2 * allowed,
            _ => WORK_MAX,
        };
        (lap - self.stopwatch.take_stolen(lap)).min(most)
    }
}
