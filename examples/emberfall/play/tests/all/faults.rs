//! The promises hold for real processes that are hit under load.

use emberfall::Report;
use emberfall::local::{Kind, Layout, Schedule, Series, Target};

fn play_through(schedule: Schedule, seconds: u32, edges: usize) -> Report {
    let layout = Layout {
        faults: Some(schedule),
        edges: Some(edges),
        ..Layout::default()
    };
    let (run, _directory) = crate::play(crate::script(&crate::steady(seconds), Some(200)), layout);
    let report = Report::new(&run.played, &run.played.audit().unwrap(), true);
    assert_eq!(report.audit.violations, 0, "{report}");
    assert!(run.played.results.evidence.unsettled.is_empty(), "{report}");
    let faults = report.faults.as_deref().unwrap();
    assert!(!faults.is_empty(), "{report}");
    assert!(
        faults
            .iter()
            .all(|fault| fault.commits_resumed_ms.max(fault.caches_live_ms) < 1e9),
        "{report}"
    );
    report
}

/// The audit finds every confirmed call in a history whose checksum the restarted nodes share.
#[test]
fn a_cluster_killed_whole_under_load_restarts_with_every_confirmed_call() {
    let report = play_through(Schedule::Blackout, 16, 0);
    let phase = &report.phases[0];
    assert!(
        phase.counts.calls_committed > phase.counts.calls_due / 3,
        "{report}"
    );
    assert!(report.faults.unwrap()[0].commits_resumed_ms >= 3000.0);
}

#[test]
fn single_nodes_are_hit_and_the_audit_stays_clean() {
    let report = play_through(Schedule::Seeded(Series::new(1)), 30, 1);
    assert_eq!(report.faults.unwrap()[0].role, "primary");
}

#[test]
fn a_chosen_role_gets_a_chosen_fault_and_its_players_are_timed_apart() {
    let series = Series {
        kinds: vec![Kind::Pause],
        targets: vec![Target::Edge],
        period: std::time::Duration::from_secs(60),
        ..Series::new(1)
    };
    let report = play_through(Schedule::Seeded(series), 12, 1);
    let [fault] = report.faults.as_deref().unwrap() else {
        panic!("{report}")
    };
    assert_eq!(
        (fault.kind, fault.role, &fault.nodes[..]),
        ("pause", "edge", &[3][..])
    );
    assert!(
        (1..200).contains(&fault.hit_players_live_ms.count),
        "{report}"
    );
    assert!(fault.others_p99_ms.is_some(), "{report}");
    assert_eq!(
        (report.login_ms.count, fault.players_by_node.len()),
        (200, 4)
    );
}

#[test]
fn a_rolling_restart_moves_the_players_and_the_audit_stays_clean() {
    let layout = Layout {
        faults: Some(Schedule::RollingRestart),
        ..Layout::default()
    };
    let (run, _directory) = crate::play(crate::script(&crate::steady(15), Some(200)), layout);
    let report = Report::new(&run.played, &run.played.audit().unwrap(), false);
    assert_eq!(report.audit.violations, 0, "{report}");
    assert!(report.phases[0].counts.moves > 0, "{report}");
    assert!(report.rolling_restart.is_some(), "{report}");
}
