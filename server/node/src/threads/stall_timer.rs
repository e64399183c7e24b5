//! The thread that finds out when the machine stands still, by sleeping and looking at the clock.
//!
//! It has no other work, so a long turn of another thread is no stall. A host may withhold only some
//! of a machine's CPUs, so it visits them in turn.

use std::io;
use std::sync::Arc;

use worldkeep_cluster::{Event, Stalls};
use worldkeep_parts::ToReplica;

use super::{Envelope, Router};
use crate::clock;
use crate::process::{self, Priority};

const STACK_BYTES: usize = 128 << 10;
const SLEEPS_PER_CPU: u32 = 8;

pub(crate) fn spawn(router: &Arc<Router>) -> io::Result<()> {
    let replica = Arc::clone(&router.replica);
    // It waits for a CPU as long as the threads that every call passes through.
    process::spawn_with_stack("stall-timer", Priority::High, STACK_BYTES, move || {
        let (mut woke_at, mut cpu) = (clock::now(), 0);
        loop {
            for _ in 0..SLEEPS_PER_CPU {
                let due = woke_at + Stalls::TIMER;
                std::thread::sleep(clock::until(due));
                woke_at = clock::now();
                if let Some(length) = Stalls::behind(woke_at.since(due)) {
                    replica.send(Envelope::Mail(ToReplica::Event(Event::Stalled(length))));
                }
            }
            visit_next_cpu(&mut cpu);
            // Other threads need not wait for one CPU that is busy.
            woke_at = clock::now();
        }
    })
}

/// The thread is free to leave again, as the others would if that CPU had other work.
#[cfg(target_os = "linux")]
fn visit_next_cpu(cpu: &mut usize) {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let Ok(all) = sched_getaffinity(Some(rustix::process::getpid())) else {
        return;
    };
    let mut later = (1..=CpuSet::MAX_CPU).map(|step| (*cpu + step) % CpuSet::MAX_CPU);
    *cpu = later.find(|it| all.is_set(*it)).unwrap_or_default();
    let mut one = CpuSet::new();
    one.set(*cpu);
    _ = sched_setaffinity(None, &one);
    _ = sched_setaffinity(None, &all);
}

#[cfg(not(target_os = "linux"))]
fn visit_next_cpu(_: &mut usize) {}
