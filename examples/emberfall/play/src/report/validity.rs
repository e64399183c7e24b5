//! Whether a run measured the cluster or its own bots.

use super::{FaultReport, PhaseReport};
use crate::workload::Workload;

/// Bots that keep up send their calls within this, even on a full machine.
const HARMLESS_LAG_MS: f64 = 15.0;
/// Bots that are this late no longer make the workload's load, however slow the cluster is.
const BACKLOG_MS: f64 = 1000.0;

/// Names the phases and faults in which the bots were the limit.
pub fn limited_by_bots(
    workload: &Workload,
    phases: &[PhaseReport],
    faults: &[FaultReport],
) -> Vec<String> {
    let mut names = Vec::new();
    for (planned, phase) in workload.phases.iter().zip(phases) {
        let score = match planned.reconnect_all {
            true => phase.score_of_everyone_ms,
            false => phase.score_ms,
        };
        if lag_explains(phase.send_lag_ms.p99, score) {
            names.push(format!("phase {}", phase.name));
        }
    }
    for (number, fault) in (1..).zip(faults) {
        if (fault.others_p99_ms).is_some_and(|others| lag_explains(fault.send_lag_ms.p99, others)) {
            names.push(format!("fault {number}"));
        }
    }
    names
}

/// A thread that is late to send is about as late to read, so a third of a latency stands for most of it.
fn lag_explains(send_lag_ms: f64, latency_ms: f64) -> bool {
    send_lag_ms > (latency_ms / 3.0).clamp(HARMLESS_LAG_MS, BACKLOG_MS)
}

#[test]
fn bots_are_the_limit_when_their_lag_is_long_and_much_of_the_latency() {
    assert!(lag_explains(40.0, 90.0));
    assert!(lag_explains(4850.0, crate::latency::NEVER_MS));
    assert!(!lag_explains(4.0, 8.0));
    assert!(!lag_explains(40.0, 800.0));
}
