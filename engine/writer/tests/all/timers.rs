use crate::rig::{Rig, millis};
use std::time::Duration;

/// A rig at time zero with one timer, first due at 100 ms.
fn with_timer(text: &str, period_millis: Option<u64>, catch_up: bool) -> Rig {
    let (mut rig, mut admin) = Rig::new();
    let action = rig.call(
        "remind",
        (
            text.to_owned(),
            millis(100),
            period_millis.map(millis),
            catch_up,
        ),
    );
    rig.ask(&mut admin, action);
    rig
}

#[test]
fn a_timer_fires_once_when_it_is_due() {
    let mut rig = with_timer("once", None, false);
    assert_eq!(
        rig.primary.poll(rig.clock),
        Some(rig.clock.now + millis(100))
    );
    rig.run_for(millis(99), millis(1));
    assert!(rig.notes().is_empty());
    rig.run_seconds(1);
    assert_eq!(
        (rig.notes(), rig.committed.timer_count()),
        (vec!["once 100".into()], 0)
    );
}

#[test]
fn missed_ticks_are_skipped_or_caught_up_and_never_shift_later_ones() {
    for (catch_up, ticks) in [
        (false, &["t 100", "t 400"][..]),
        (true, &["t 100", "t 200", "t 300", "t 400"]),
    ] {
        let mut rig = with_timer("t", Some(100), catch_up);
        rig.run_for(millis(350), millis(350));
        rig.run_for(millis(100), millis(10));
        assert_eq!(rig.notes(), ticks);
    }
}

#[test]
fn a_timer_that_owes_many_ticks_sprints_and_then_keeps_a_steady_pace() {
    // Takes a millisecond for each slice of ticks.
    let fired_in = |rig: &mut Rig, time: u64| {
        let before = rig.primary.stats().timers_fired;
        for _ in 0..time {
            rig.pass(millis(1));
            rig.poll();
        }
        rig.primary.stats().timers_fired - before
    };
    for (period, per_second) in [(10, 700..=820), (150, 45..=55), (60_000, 45..=55)] {
        let mut rig = with_timer("reject", Some(period), true);
        rig.pass(millis(period * 10_000_000));
        assert!(fired_in(&mut rig, 100) > 5_000);
        rig.pass(millis(900));
        rig.poll();
        rig.pass(millis(1_000));
        fired_in(&mut rig, 100);
        let fired = fired_in(&mut rig, 1_000);
        assert!(per_second.contains(&fired), "{fired} ticks of {period} ms");
        rig.pass(millis(57_000));
        assert!(fired_in(&mut rig, 100) > 5_000);
        // No tick was skipped or repeated.
        let due = rig.primary.world().timers().next().unwrap().due;
        let fired = rig.primary.stats().timers_fired;
        assert_eq!(due.0 as u64, 1_000 * (100 + fired * period));
    }
}

#[test]
fn the_ticks_of_a_long_outage_run_at_once_if_a_sprint_is_enough_for_them() {
    let mut rig = with_timer("t", Some(1_000), true);
    rig.run_for(millis(3_600_000), millis(3_600_000));
    let ticks = (100..3_600_000).step_by(1_000);
    assert_eq!(
        rig.notes(),
        Vec::from_iter(ticks.map(|due| format!("t {due}")))
    );
}

#[test]
fn a_repeating_timer_can_cancel_itself() {
    let mut rig = with_timer("cancel", Some(100), false);
    rig.run_seconds(1);
    assert_eq!(rig.notes(), ["cancel 100"]);
}

#[test]
fn a_timer_that_fails_does_not_spin_and_takes_no_offset() {
    for (text, period, firings) in [
        ("panic", None, 1),
        ("panic", Some(1), 4 + 3),
        ("reject", Some(100), 30),
    ] {
        let mut rig = with_timer(text, period, true);
        let offset = rig.committed.offset();
        rig.run_for(Duration::from_secs(3), millis(10));
        assert_eq!(
            (rig.primary.stats().timers_fired, rig.committed.offset()),
            (firings, offset)
        );
        assert!(rig.notes().is_empty());
    }
}

#[test]
fn each_tick_fires_once_across_a_failover() {
    for survivors in 0..=3 {
        let mut rig = with_timer("t", Some(100), true);
        rig.log_runs = false;
        rig.run_for(millis(300), millis(100));
        rig.fail_over(survivors);
        rig.log_runs = true;
        rig.run_for(millis(100), millis(100));
        assert_eq!(rig.notes(), ["t 100", "t 200", "t 300", "t 400"]);
    }
}

#[test]
fn the_logged_time_never_goes_back() {
    let mut rig = with_timer("t", Some(100), false);
    rig.run_seconds(1);
    let before = rig.committed.time();
    rig.clock.wall = rig.clock.wall - millis(500);
    rig.fail_over(0);
    rig.settle();
    assert_eq!(rig.committed.time(), before);
    rig.run_seconds(9);
    assert_eq!(rig.committed.time(), rig.clock.wall);
}

#[test]
fn timers_wait_while_the_disks_are_full() {
    let mut rig = with_timer("once", None, false);
    rig.primary.set_refusing(true);
    rig.run_seconds(1);
    assert!(rig.notes().is_empty());
    rig.primary.set_refusing(false);
    rig.settle();
    assert_eq!(rig.notes(), ["once 100"]);
}

/// A known issue: timers fire in the order of their due times, and are charged to nobody.
#[test]
#[should_panic = "it waits behind one player's timers"]
fn one_players_timers_hold_up_no_others() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    let timer = ("raid".to_owned(), millis(20_000), None::<Duration>, false);
    rig.ask(&mut admin, rig.call("remind", timer));
    for _ in 0..200 {
        rig.start(&mut player, rig.call("work_forever", 5000u64));
        rig.send(&worldkeep_state::Input::Alive {
            node_boot: crate::rig::NODE,
        });
        rig.work_for(millis(50));
    }
    rig.work_for(millis(20_200) - rig.clock.now.since(Default::default()));
    assert!(
        !rig.notes().is_empty(),
        "it waits behind one player's timers"
    );
}
