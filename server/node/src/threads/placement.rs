//! Gives each busy session thread a CPU of its own, and keeps light threads off those.
//!
//! Left to itself, the kernel wakes threads on a busy CPU while others idle, and the slowest
//! session thread decides what players see. Nothing starves by this: a quarter of the CPUs are
//! never claimed, and any other thread that is busy, or waits for a CPU, may run anywhere.

use std::collections::HashMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use worldkeep_net::FileUse;

const PERIOD: Duration = Duration::from_millis(250);
/// Shares of the time for which a thread ran or wanted to.
const BUSY: f32 = 0.6;
const IDLE: f32 = 0.3;
/// A thread that waits for more of the time is worse off where it was put.
const WAITING_MAX: f32 = 0.3;
const PERIODS_LEFT_ALONE: u8 = 20;

pub(crate) fn spawn() -> std::io::Result<()> {
    // A process with only a quota of its CPUs shares them with others that it cannot see.
    if ({static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("WK_PLACE").map_or(1, |v| v.parse().unwrap())); *V}) == 0 || crate::process::cpu_count() < allowed().count() as usize {
        return Ok(());
    }
    crate::process::spawn("placement", crate::process::Priority::High, || {
        let (mut threads, mut looked_at) = (HashMap::<Pid, Thread>::new(), Instant::now());
        loop {
            let before = crate::process::cpu_time();
            std::thread::sleep(PERIOD);
            let is_busy = crate::process::cpu_time() - before > PERIOD.mul_f32(IDLE);
            if is_busy || threads.values().any(|thread| thread.claim.is_some()) {
                let passed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
                place_all(&mut threads, passed);
            }
        }
    })
}

#[derive(Default)]
struct Thread {
    has_sessions: bool,
    ran_and_waited: [Duration; 2],
    claim: Option<Claim>,
    /// Where it last ran.
    cpu: Option<usize>,
    /// Whether it has had to leave a CPU that it had claimed.
    has_shared: bool,
    /// For so many periods the kernel places it.
    left_alone: u8,
}

/// All nodes in a network namespace see its name, which the kernel frees however the process ends.
struct Claim {
    cpu: usize,
    _name: UnixDatagram,
}

fn place_all(threads: &mut HashMap<Pid, Thread>, passed: Duration) {
    let has_claims = |threads: &HashMap<_, Thread>| threads.values().any(|it| it.claim.is_some());
    let (allowed, had_claims) = (allowed(), has_claims(threads));
    let claimable = claimable(&allowed);
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten();
    let look = |entry: std::fs::DirEntry| {
        let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let read = |name| std::fs::read_to_string(entry.path().join(name)).ok();
        let text = read("schedstat")?;
        let mut times = text
            .split(' ')
            .map(|it| it.parse().map(Duration::from_nanos));
        let now = [times.next()?.ok()?, times.next()?.ok()?];
        let mut thread = threads.remove(&id).unwrap_or_default();
        thread.has_sessions = thread.has_sessions || read("comm")?.starts_with("sessions-");
        if thread.has_sessions {
            thread.cpu = last_cpu(&read("stat")?);
        }
        let before = std::mem::replace(&mut thread.ran_and_waited, now);
        let share = |at: usize| now[at].saturating_sub(before[at]).div_duration_f32(passed);
        thread.judge(share(0), share(1), &claimable);
        Some((id, thread))
    };
    *threads = entries.flatten().filter_map(look).collect();
    let mut unclaimed = allowed;
    if has_claims(threads) {
        let claimed = claimable.iter().filter(|&&cpu| Claim::is_held(cpu));
        let claimed = Vec::from_iter(claimed);
        // Otherwise CPUs are short, and a session thread may be among the light ones.
        if claimed.len() < claimable.len() {
            claimed.into_iter().for_each(|&cpu| unclaimed.unset(cpu));
        }
    } else if !had_claims {
        return;
    }
    for (&id, thread) in threads
        .iter()
        .filter(|(id, _)| **id != rustix::process::getpid())
    {
        _ = sched_setaffinity(Some(id), &thread.cpus(allowed, unclaimed));
    }
}

impl Thread {
    fn judge(&mut self, ran: f32, waited: f32, claimable: &[usize]) {
        self.left_alone = self.left_alone.saturating_sub(1);
        let is_busy = ran + waited > BUSY;
        if !self.has_sessions {
            if ran > BUSY || waited > WAITING_MAX {
                self.left_alone = PERIODS_LEFT_ALONE;
            }
        } else if self.claim.take_if(|_| waited > WAITING_MAX).is_some() {
            (self.has_shared, self.left_alone) = (true, PERIODS_LEFT_ALONE);
        } else if ran + waited < IDLE {
            self.claim = None;
        } else if is_busy && self.claim.is_none() && self.left_alone == 0 {
            // The kernel also knows of busy threads whose claims this node cannot see, as in other
            // containers. So its choice comes first, and no other is tried once one proved wrong.
            let present = self.cpu.filter(|cpu| claimable.contains(cpu));
            let others = claimable.iter().copied().filter(|_| !self.has_shared);
            self.claim = present.into_iter().chain(others).find_map(Claim::take);
        }
        self.claim.take_if(|claim| !claimable.contains(&claim.cpu));
    }

    fn cpus(&self, allowed: CpuSet, unclaimed: CpuSet) -> CpuSet {
        match &self.claim {
            Some(claim) => {
                let mut own = CpuSet::new();
                own.set(claim.cpu);
                own
            }
            None if self.has_sessions || self.left_alone > 0 => allowed,
            None => unclaimed,
        }
    }
}

impl Claim {
    fn name(cpu: usize) -> SocketAddr {
        SocketAddr::from_abstract_name(format!("worldkeep/cpu/{cpu}")).expect("the name is short")
    }

    fn take(cpu: usize) -> Option<Self> {
        let socket = UnixDatagram::bind_addr(&Self::name(cpu)).ok()?;
        (FileUse::SpareClient.may_keep(&socket)).then_some(Claim { cpu, _name: socket })
    }

    fn is_held(cpu: usize) -> bool {
        UnixDatagram::unbound().is_ok_and(|socket| socket.connect_addr(&Self::name(cpu)).is_ok())
    }
}

/// The 39th field of a thread's `stat`. The second is its name, which may hold anything.
fn last_cpu(stat: &str) -> Option<usize> {
    stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()
}

/// Those of the main thread, which is never confined.
fn allowed() -> CpuSet {
    sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default()
}

/// The first and the last are among those that are left, since devices' interrupts tend to go there.
fn claimable(allowed: &CpuSet) -> Vec<usize> {
    let count = allowed.count() as usize;
    let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
    let left = count.div_ceil(4).max(2);
    cpus.skip(1).take(count.saturating_sub(left)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_cpus_are_always_left_for_the_other_threads() {
        for (count, expected) in [(1, 0..0), (2, 0..0), (4, 9..11), (8, 9..15), (32, 9..33)] {
            let mut allowed = CpuSet::new();
            (8..8 + count).for_each(|cpu| allowed.set(cpu));
            assert_eq!(claimable(&allowed), Vec::from_iter(expected));
        }
    }

    /// No machine has these, so no real node or other test claims them.
    fn imagined_cpus(test: usize) -> [usize; 2] {
        [0, 1].map(|cpu| (std::process::id() as usize * 100 + test) * 100 + cpu)
    }

    fn session_thread() -> Thread {
        Thread {
            has_sessions: true,
            ..Thread::default()
        }
    }

    #[test]
    fn busy_session_threads_take_one_cpu_each_while_there_are_any() {
        let cpus = imagined_cpus(1);
        let threads = [0.9, 0.5, 0.9, 0.9].map(|ran| {
            let mut thread = session_thread();
            thread.judge(ran, 0.0, &cpus);
            thread
        });
        let claimed = threads.each_ref().map(|it| Some(it.claim.as_ref()?.cpu));
        assert_eq!(claimed, [Some(cpus[0]), None, Some(cpus[1]), None]);
        assert!(Claim::is_held(cpus[1]) && !Claim::is_held(cpus[1] + 1));
    }

    #[test]
    fn a_session_thread_leaves_a_cpu_that_it_has_to_share_or_does_not_need() {
        for (test, ran, waited, stays) in [
            (2, 0.9, 0.1, true),
            (3, 0.5, 0.5, false),
            (4, 0.1, 0.0, false),
        ] {
            let (mut thread, cpus) = (session_thread(), imagined_cpus(test));
            thread.judge(1.0, 0.0, &cpus);
            (0..4).for_each(|_| thread.judge(ran, waited, &cpus));
            assert_eq!(thread.claim.is_some(), stays);
        }
    }

    #[test]
    fn a_session_thread_is_not_moved_onto_one_whose_claim_it_cannot_see() {
        let (mut thread, cpus @ [unseen, free]) = (session_thread(), imagined_cpus(5));
        let mut periods_shared = |put_on| {
            (thread.claim, thread.cpu) = (None, put_on);
            let is_shared = |_: &u8| {
                let is_shared = thread.claim.as_ref().is_some_and(|it| it.cpu == unseen);
                let waited = if is_shared { 0.5 } else { 0.0 };
                thread.judge(1.0 - waited, waited, &cpus);
                is_shared
            };
            (0..100).filter(is_shared).count()
        };
        let counts = [Some(free), None, None, Some(free)].map(&mut periods_shared);
        assert_eq!(counts, [0, 1, 0, 0]);
        assert_eq!(thread.claim.map(|claim| claim.cpu), Some(free));
    }

    #[test]
    fn the_cpu_of_a_thread_is_read() {
        let read = || {
            let (cpu, mut only) = (rustix::thread::sched_getcpu(), CpuSet::new());
            only.set(cpu);
            sched_setaffinity(None, &only).unwrap();
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            assert_eq!(last_cpu(&stat), Some(cpu));
        };
        std::thread::spawn(read).join().unwrap();
    }

    #[test]
    fn another_thread_runs_anywhere_once_it_is_busy_or_waits() {
        let (all, few) = (allowed(), CpuSet::new());
        for (ran, waited, expected) in [(0.3, 0.1, few), (0.7, 0.0, all), (0.1, 0.4, all)] {
            let mut thread = Thread::default();
            thread.judge(ran, waited, &[]);
            thread.judge(0.0, 0.0, &[]);
            assert_eq!(thread.cpus(all, few), expected);
        }
    }
}
