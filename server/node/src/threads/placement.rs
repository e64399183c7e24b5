//! Gives a busy session thread a CPU to stay on.
//!
//! Left to itself, the kernel lets two such threads share one CPU for a while as others idle, and
//! the slowest thread decides what players see. No other thread is confined, and a quarter of the
//! CPUs are never taken, so the writer and the log always have some.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use worldkeep_net::FileUse;
use worldkeep_schema::Moment;

const PERIOD: Duration = Duration::from_millis(250);
/// Shares of the time for which the thread ran or wanted to.
const BUSY: f32 = 0.6;
const IDLE: f32 = 0.3;
/// A thread that waits for more of the time shares its CPU with a program that takes no claims.
const WAITING_MAX: f32 = 0.3;
const REST_AFTER_WAITING: Duration = Duration::from_secs(10);

/// Belongs to the thread that made it.
pub(super) struct Placement {
    /// Not if the process has only a quota of its CPUs, which others then use too.
    may_claim: bool,
    claim: Option<Claim>,
    /// The CPU that it last had to leave, and when it may try another.
    left: Option<(usize, Moment)>,
    checked_at: Moment,
    ran_and_waited: [Duration; 2],
}

/// All nodes on a machine see its name, and the kernel frees that however the process ends.
struct Claim {
    cpu: usize,
    _name: UnixDatagram,
}

impl Placement {
    pub fn new() -> Self {
        Placement {
            may_claim: crate::process::cpu_count() >= allowed().count() as usize,
            claim: None,
            left: None,
            checked_at: Moment(0),
            ran_and_waited: Default::default(),
        }
    }

    #[inline]
    pub fn tend(&mut self, now: Moment) {
        if now.since(self.checked_at) >= PERIOD {
            let passed = now.since(std::mem::replace(&mut self.checked_at, now));
            let before = self.ran_and_waited;
            self.ran_and_waited = ran_and_waited().unwrap_or(before);
            let [ran, waited] = [0, 1].map(|at| {
                (self.ran_and_waited[at].saturating_sub(before[at])).div_duration_f32(passed)
            });
            self.place(now, ran, waited);
        }
    }

    fn place(&mut self, now: Moment, ran: f32, waited: f32) {
        if let Some(claim) = &self.claim {
            if waited > WAITING_MAX {
                self.left = Some((claim.cpu, now + REST_AFTER_WAITING));
            } else if ran + waited >= IDLE {
                return;
            }
            self.claim = None;
            _ = sched_setaffinity(None, &allowed());
        } else if self.may_claim
            && ran + waited > BUSY
            && self.left.is_none_or(|(_, until)| now >= until)
        {
            let mut cpus = claimable(&allowed());
            cpus.sort_by_key(|&cpu| self.left.is_some_and(|(left, _)| cpu <= left));
            self.claim = cpus
                .into_iter()
                .find_map(|cpu| Claim::take("worldkeep", cpu));
            if let Some(claim) = &self.claim {
                let mut only = CpuSet::new();
                only.set(claim.cpu);
                _ = sched_setaffinity(None, &only);
            }
        }
    }
}

impl Claim {
    fn take(among: &str, cpu: usize) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("{among}/cpu/{cpu}")).ok()?;
        let socket = UnixDatagram::bind_addr(&name).ok()?;
        (FileUse::SpareClient.may_keep(&socket)).then_some(Claim { cpu, _name: socket })
    }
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

/// For how long this thread has run, and has waited for a CPU.
fn ran_and_waited() -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = text
        .split(' ')
        .map(|nanos| nanos.parse().map(Duration::from_nanos));
    Some([times.next()?.ok()?, times.next()?.ok()?])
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

    #[test]
    fn a_cpu_has_one_claim_at_a_time() {
        let among = format!("worldkeep-test-{}", std::process::id());
        let claims = [1, 1, 2].map(|cpu| Claim::take(&among, cpu));
        assert_eq!(claims.each_ref().map(Option::is_some), [true, false, true]);
    }

    #[test]
    fn a_thread_leaves_a_cpu_that_it_has_to_share_or_does_not_need() {
        for (ran, waited, stays) in [(0.9, 0.1, true), (0.5, 0.5, false), (0.1, 0.0, false)] {
            let _name = UnixDatagram::unbound().unwrap();
            let mut placement = Placement {
                claim: Some(Claim { cpu: 1, _name }),
                ..Placement::new()
            };
            (0..3).for_each(|_| placement.place(Moment(0), ran, waited));
            assert_eq!(placement.claim.is_some(), stays);
        }
    }
}
