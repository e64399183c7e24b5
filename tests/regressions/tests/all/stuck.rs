//! One thread of a node stops, while its process lives and keeps sending heartbeats.

use std::ptr::null_mut;

use bank_first::{Pay, Pulse};
use serde_json::json;
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_client::Connection;

use crate::world::{GOLD, bank, commit, connect, crowd, eventually, gold, poll_until_all};

/// Threads of one of this test's nodes, held as a debugger would hold them until this is dropped.
struct Frozen(Vec<libc::pid_t>);

impl Frozen {
    fn threads(cluster: &LocalCluster, node: usize, name: &str) -> Self {
        let tasks = format!("/proc/{}/task", cluster.pid(node).unwrap());
        let mut frozen = Frozen(Vec::new());
        for task in std::fs::read_dir(tasks).unwrap().flatten() {
            let called = std::fs::read_to_string(task.path().join("comm")).unwrap_or_default();
            if called.starts_with(name) {
                let thread: libc::pid_t = task.file_name().to_str().unwrap().parse().unwrap();
                // SAFETY: none of these calls is given memory to read or write.
                let stopped = unsafe {
                    libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize) == 0
                        && libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) == 0
                        && libc::waitpid(thread, null_mut(), libc::__WALL) == thread
                };
                assert!(stopped, "ptrace: {}", std::io::Error::last_os_error());
                frozen.0.push(thread);
            }
        }
        assert!(!frozen.0.is_empty(), "no thread is called {name}");
        frozen
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        for &thread in &self.0 {
            // SAFETY: as above. A thread whose process has died must be reaped by its tracer.
            unsafe {
                if libc::ptrace(libc::PTRACE_DETACH, thread, 0usize, 0usize) != 0 {
                    libc::waitpid(thread, null_mut(), libc::__WALL);
                }
            }
        }
    }
}

#[test]
fn the_writer_waits_for_no_subscriber() {
    const CALLS: i64 = 100;
    let mut cluster = bank(LocalOptions::for_tests());
    let primary = cluster.primary().unwrap();
    let mut watchers = crowd(&cluster, primary, 100, "SELECT * FROM account");
    poll_until_all(&mut watchers, |client| gold(client, 1).is_some());
    let mut payer = connect(&cluster, (primary + 1) % 3, "ann");

    // All the work for the primary's subscribers is on these threads.
    let frozen = Frozen::threads(&cluster, primary, "sessions");
    let (from, to, amount) = (0, 1, 1);
    for _ in 0..CALLS {
        payer.call(&Pay { from, to, amount }).unwrap();
    }
    drop(frozen);
    poll_until_all(&mut watchers, |client| {
        gold(client, 1) == Some(GOLD + CALLS)
    });
}

#[test]
fn a_dead_writer_ends_readiness_and_forces_a_failover() {
    commits_timers_and_delivery_outlive("writer");
}

#[test]
fn dead_committed_state_ends_readiness_and_forces_a_failover() {
    commits_timers_and_delivery_outlive("committed");
}

#[test]
fn timers_that_stop_show_in_another_nodes_metrics() {
    let mut cluster = bank(LocalOptions::for_tests());
    let primary = cluster.primary().unwrap();
    let other = cluster.admin((primary + 1) % 3);
    let delay_seconds = || {
        let text = String::from_utf8(other.get_bytes("/metrics").unwrap()).unwrap();
        let (_, rest) = text.split_once("\nworldkeep_timer_delay_seconds ").unwrap();
        rest.lines().next().unwrap().parse::<f64>().unwrap()
    };
    assert_eq!(delay_seconds(), 0.0);
    commit(&other, "start_pulse", json!([]));

    let frozen = Frozen::threads(&cluster, primary, "writer");
    eventually("a late timer", || delay_seconds() > 1.0);
    drop(frozen);
    eventually("timers on time", || delay_seconds() < 1.0);
}

fn commits_timers_and_delivery_outlive(thread: &str) {
    let mut cluster = bank(LocalOptions::for_tests());
    let primary = cluster.primary().unwrap();
    let (sick, other) = (cluster.admin(primary), cluster.admin((primary + 1) % 3));
    commit(&other, "start_pulse", json!([]));
    let mut watcher = connect(&cluster, (primary + 1) % 3, "ann");
    watcher.subscribe("SELECT * FROM pulse").unwrap();
    eventually("readiness", || sick.get_bytes("/ready").is_ok());

    let frozen = Frozen::threads(&cluster, primary, thread);
    eventually("the end of readiness", || sick.get_bytes("/ready").is_err());
    eventually("another primary", || {
        let named = other.status().unwrap().primary;
        named.is_some() && named != cluster.config(primary).id
    });
    let (from, to, amount) = (0, 1, 1);
    assert_eq!(watcher.call(&Pay { from, to, amount }).unwrap(), GOLD + 1);
    sees_more_beats(&mut watcher);
    eventually("readiness elsewhere", || other.get_bytes("/ready").is_ok());

    // The thread wakes up believing that it leads, and must do no harm.
    drop(frozen);
    eventually("readiness again", || sick.get_bytes("/ready").is_ok());
    cluster.wait_until_agreed().unwrap();
    assert_eq!(commit(&sick, "pay", json!([0, 1, 1]))["value"], GOLD + 2);
}

fn sees_more_beats(watcher: &mut Connection) {
    let beats = |cache: &worldkeep_client::Cache| cache.table::<Pulse>().get(&0).unwrap().beats;
    let before = beats(watcher.cache());
    let waited = watcher.wait_until(|client| beats(client.cache()) > before + 2);
    waited.unwrap();
}
