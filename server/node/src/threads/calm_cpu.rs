//! Moves a busy thread off a CPU on which it is often interrupted.
//!
//! Linux tends to wake a thread on its waker's CPU, so the threads that follow a disk's syncs gather on the
//! CPU that takes the disk's interrupts. One that then never rests stays there, however many others are
//! idle, and runs at half its speed. See journal/logic-in-typescript.md.

use std::time::Duration;

use worldkeep_schema::Moment;

const PERIOD: Duration = Duration::from_millis(40);
/// A thread on a calm CPU is displaced some dozen times a second, and one beside a disk's interrupts a thousand.
const DISPLACEMENTS_A_SECOND_MAX: f64 = 250.0;
/// Where every CPU is crowded, moving only costs. So each move in a row is followed by twice the pause, up to this.
const PAUSE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct CalmCpu {
    /// While it is busy: a time, and how often it had been displaced until then.
    counted: Option<(Moment, u64)>,
    pause: Duration,
    stays_until: Moment,
    /// The CPUs that it has left, the latest first. It keeps off them, or its next waking would take it back.
    left: Vec<usize>,
}

impl CalmCpu {
    /// Comes after each of this thread's turns.
    #[inline]
    pub fn keep(&mut self, now: Moment, is_busy: bool) {
        if self.should_move(now, is_busy, system::displacements) {
            system::leave_cpu(&mut self.left);
        }
    }

    #[inline]
    fn should_move(&mut self, now: Moment, is_busy: bool, count: impl Fn() -> u64) -> bool {
        if !is_busy || now < self.stays_until {
            self.counted = None;
            return false;
        }
        let (since, before) = *self.counted.get_or_insert_with(|| (now, count()));
        let passed = now.since(since);
        if passed < PERIOD {
            return false;
        }
        let total = self.counted.insert((now, count())).1;
        let moves = (total - before) as f64 > DISPLACEMENTS_A_SECOND_MAX * passed.as_secs_f64();
        self.stays_until = now + self.pause * u32::from(moves);
        self.pause = match moves {
            true => (2 * self.pause).clamp(PERIOD, PAUSE_MAX),
            false => Duration::ZERO,
        };
        moves
    }
}

#[cfg(target_os = "linux")]
mod system {
    use rustix::process::getpid;
    use rustix::thread::{sched_getaffinity, sched_getcpu, sched_setaffinity};

    /// A thread keeps off one CPU at most in so many.
    const CPUS_PER_LEFT: usize = 4;
    const LEFT_MAX: usize = 4;

    /// How often this thread has had to make way for another.
    pub fn displacements() -> u64 {
        // SAFETY: zeros are a valid `rusage`, and the call writes only to that.
        unsafe {
            let mut usage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
            usage.ru_nivcsw as u64
        }
    }

    /// It starts from the process's CPUs, since an operator may have changed those.
    pub fn leave_cpu(left: &mut Vec<usize>) {
        let Ok(mut cpus) = sched_getaffinity(Some(getpid())) else {
            return;
        };
        left.insert(0, sched_getcpu());
        left.truncate(LEFT_MAX.min(cpus.count() as usize / CPUS_PER_LEFT));
        left.iter().for_each(|&cpu| cpus.unset(cpu));
        _ = sched_setaffinity(None, &cpus);
    }

    #[test]
    fn a_thread_keeps_off_the_cpu_that_it_has_left_but_has_most_of_the_others() {
        let (all, mut left) = (sched_getaffinity(Some(getpid())).unwrap(), Vec::new());
        for _ in 0..2 * LEFT_MAX {
            leave_cpu(&mut left);
            let own = sched_getaffinity(None).unwrap();
            assert_eq!(left.is_empty(), (all.count() as usize) < CPUS_PER_LEFT);
            assert!(!left.contains(&sched_getcpu()) && 4 * own.count() >= 3 * all.count());
            assert_eq!(own.count() + left.len() as u32, all.count());
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn displacements() -> u64 {
        0
    }

    pub fn leave_cpu(_: &mut Vec<usize>) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which it moves, if it is displaced so many times in each second.
    fn moves(is_busy: bool, displacements: u64) -> Vec<u64> {
        let mut calm = CalmCpu::default();
        let moves =
            |&at: &u64| calm.should_move(Moment(1000 * at), is_busy, || at * displacements / 1000);
        (0..20_000).filter(moves).collect()
    }

    #[test]
    fn only_a_busy_thread_that_is_often_displaced_moves_and_ever_more_seldom() {
        assert!(moves(false, 1500).is_empty());
        assert!(moves(true, 100).is_empty());
        let crowded = moves(true, 1500);
        assert!(crowded[0] <= 40 && crowded.len() < 15, "{crowded:?}");
    }
}
