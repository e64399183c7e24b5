//! Nothing runs ahead of the timers that fell due in an outage, and their backlog harms nothing else.

use crate::games::{first, second};
use crate::rig::{Client, HOOK_TIME, NODE, Rig, identity, millis, publish};
use std::time::Duration;
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_schema::{Outcome, Refusal};
use worldkeep_state::{Input, Purpose, Receipt};
use worldkeep_writer::WriterConfig;

fn set_raids(rig: &mut Rig, admin: &mut Client, count: usize) {
    for _ in 0..count {
        let timer = ("raid".to_owned(), millis(100), None::<Duration>, false);
        rig.ask(admin, rig.call("remind", timer));
    }
}

#[test]
fn on_full_disks_hooks_wait_once_a_timer_is_due() {
    let (mut rig, mut admin) = Rig::new();
    set_raids(&mut rig, &mut admin, 1);
    rig.primary.set_refusing(true);
    let (leaving, silent) = (rig.open(1, true), rig.open(2, true));
    rig.run_seconds(1);

    rig.send(&leaving.detach(true));
    rig.send(&silent.detach(false));
    rig.open(3, true);
    assert_eq!(rig.committed.presences(identity(3)), 0);
    // A session that only reads changes nothing.
    rig.open(3, false);
    // The timer might have lifted this ban.
    let banned = rig.open_input(13, false, None);
    let refusal = rig.try_open(&banned).err();
    assert!(matches!(refusal, Some(CloseReason::Unavailable(_))));
    rig.run_seconds(30);
    assert_eq!(rig.notes(), ["hello 1 true", "hello 2 true"]);

    rig.primary.set_refusing(false);
    rig.run_seconds(30);
    assert_eq!(rig.notes()[2..], ["raid 100", "bye 1 false", "bye 2 false"]);
}

#[test]
fn what_comes_together_with_the_opening_of_a_held_world_finds_it_held() {
    let mut rig = crate::hold::held();
    rig.run_seconds(1);
    rig.send(&Input::OpenWorld);
    let login = rig.open_input(2, true, None);
    assert!(rig.try_open(&login).is_err());
    rig.open(2, true);
    assert_eq!(rig.notes()[1..], ["rang 100", "hello 2 true"]);
}

#[test]
fn a_call_that_waited_for_a_migration_waits_for_the_timers_that_did_too() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    set_raids(&mut rig, &mut admin, 1);
    HOOK_TIME.set(Duration::from_secs(5));
    rig.start(&mut admin, Action::Publish(publish(&first::MODULE)));
    rig.poll();
    rig.ask(&mut player, rig.say("bank"));
    assert_eq!(rig.notes(), ["raid 100", "bank"]);
}

#[test]
fn the_backlog_of_a_long_migration_takes_nothing_from_the_nodes_time_to_apply_it() {
    let (mut rig, mut admin) = Rig::new();
    rig.open(1, true);
    set_raids(&mut rig, &mut admin, 500);
    HOOK_TIME.set(Duration::from_secs(15));
    rig.ask(&mut admin, Action::Publish(publish(&first::MODULE)));
    rig.node_lives = false;
    rig.run_seconds(30);
    assert_eq!((rig.notes().len(), rig.committed.online_count()), (501, 1));
    assert!(rig.clock.now < rig.primary.nodes_migrate_until());
}

#[test]
fn a_publisher_who_leaves_during_a_backlog_cancels_the_publish() {
    let (mut rig, mut admin) = Rig::new();
    set_raids(&mut rig, &mut admin, 2000);
    rig.pass(Duration::from_secs(5));
    rig.poll();
    let request = rig.start(&mut admin, Action::Publish(publish(&first::MODULE)));
    rig.send_and_settle(&admin.detach(true));
    assert!(!rig.outcomes.contains_key(&request) && !rig.committed.has_staged());
}

#[test]
fn a_player_who_came_back_while_the_writer_waited_for_the_log_stays_online() {
    let (mut rig, mut admin) = Rig::new();
    let (back, gone) = (rig.open(1, true), rig.open(2, true));
    rig.send(&back.detach(false));
    rig.send(&gone.detach(false));
    rig.run_seconds(3);
    rig.log_runs = false;
    rig.start(&mut admin, rig.say("hang"));
    rig.run_seconds(3);
    let hello = rig.open_input(1, true, Some(back.stream));
    rig.send(&hello);
    rig.run_seconds(6);
    rig.log_runs = true;
    rig.run_seconds(2);
    assert_eq!(rig.notes()[2..], ["hang", "bye 2 false"]);
}

#[test]
fn short_backlogs_keep_no_player_online_who_has_gone() {
    for node_lives in [true, false] {
        let (mut rig, mut admin) = Rig::new();
        for _ in 0..500 {
            let timer = ("walk".to_owned(), millis(1000), Some(millis(1000)), false);
            rig.ask(&mut admin, rig.call("remind", timer));
        }
        let gone = rig.open(1, true);
        if node_lives {
            rig.send(&gone.detach(false));
        }
        rig.node_lives = node_lives;
        for _ in 0..4 {
            rig.pass(millis(1400));
            rig.run_seconds(5);
        }
        assert_eq!(rig.committed.online_count(), 0);
    }
}

#[test]
fn a_long_backlog_logs_out_nobody_whose_word_waited_for_it() {
    // The smaller queue has no room for all that comes meanwhile.
    for queue_bytes_max in [WriterConfig::default().queue_bytes_max, 4096] {
        let (mut rig, mut admin) = Rig::with_config(WriterConfig {
            queue_bytes_max,
            ..WriterConfig::default()
        });
        let (mut stays, back) = (rig.open(1, true), rig.open(2, true));
        rig.send(&back.detach(false));
        set_raids(&mut rig, &mut admin, 6000);
        rig.pass(Duration::from_secs(2));
        let hello = rig.open_input(2, true, Some(back.stream));
        for turn in 0..40 {
            rig.start(&mut stays, rig.say(&"x".repeat(200)));
            if turn == 30 {
                rig.send(&hello);
            }
            rig.send(&Input::Alive { node_boot: NODE });
            rig.pass(millis(400));
            rig.poll();
        }
        assert!(rig.notes().len() < 6000, "the backlog is over too soon");
        rig.run_seconds(2);
        assert_eq!(rig.committed.online_count(), 2);
    }
}

#[test]
fn the_time_of_a_backlog_is_no_part_of_a_grace_period() {
    // Its node dies; its connection drops; and each of those with a failover.
    for (has_dropped, fails_over) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut rig, mut admin) = Rig::new();
        let player = rig.open(1, true);
        set_raids(&mut rig, &mut admin, 6000);
        if has_dropped {
            rig.send_and_settle(&player.detach(false));
        }
        rig.node_lives = false;
        rig.pass(Duration::from_secs(2));
        if fails_over {
            rig.pass(Duration::from_secs(60));
            rig.fail_over(0);
        }
        for _ in 0..40 {
            rig.poll();
            rig.pass(millis(400));
        }
        assert!(rig.notes().len() < 6000, "the backlog is over too soon");
        rig.run_seconds(5);
        assert_eq!(rig.committed.online_count(), 1);
        rig.run_seconds(7);
        assert_eq!(rig.committed.online_count(), 0);
    }
}

#[test]
fn a_backlog_that_keeps_waiting_for_the_log_comes_to_an_end() {
    let (mut rig, mut admin) = Rig::with_config(WriterConfig {
        run_ahead_max: millis(10),
        ..WriterConfig::default()
    });
    let mut player = rig.open(1, false);
    for _ in 0..500 {
        let timer = ("walk".to_owned(), millis(100), Some(millis(100)), false);
        rig.ask(&mut admin, rig.call("remind", timer));
    }
    rig.log_runs = false;
    rig.pass(Duration::from_secs(2));
    let request = rig.start(&mut player, rig.say("act"));
    // Each slice is followed by a slow sync.
    for _ in 0..20 {
        rig.poll();
        rig.pass(millis(20));
        rig.poll();
        rig.pass(millis(1500));
        rig.commit(rig.proposed.len());
    }
    assert!(rig.outcomes.contains_key(&request));
}

/// On slow disks, the next wait for the log comes soon, and begins another backlog.
#[test]
fn the_calls_that_a_backlog_held_run_at_once_whatever_players_were_charged_before() {
    let (mut rig, mut admin) = Rig::new();
    let (mut costly, mut waiting) = (rig.open(1, false), rig.open(2, false));
    set_raids(&mut rig, &mut admin, 500);
    rig.start(&mut admin, rig.call("work_forever", 500u64));
    rig.work_for(millis(5));
    let request = rig.start(&mut costly, rig.call("work", 20_000u64));
    while !rig.outcomes.contains_key(&request) {
        rig.poll();
    }
    rig.pass(Duration::from_secs(2));
    let request = rig.start(&mut waiting, rig.say("act"));
    while rig.notes().len() < 500 {
        rig.poll();
    }
    (0..4).for_each(|_| _ = rig.poll());
    assert!(rig.outcomes.contains_key(&request));
}

#[test]
fn a_publisher_who_leaves_while_the_writer_waits_for_the_log_cancels_the_publish() {
    let (mut rig, mut admin) = Rig::new();
    (rig.log_runs, rig.compiler_runs) = (false, false);
    let request = rig.start(&mut admin, Action::Publish(publish(&second::MODULE)));
    rig.run_seconds(2);
    rig.send(&admin.detach(true));
    rig.compiler_runs = true;
    rig.run_seconds(1);
    rig.log_runs = true;
    rig.settle();
    assert!(!rig.outcomes.contains_key(&request) && !rig.committed.has_staged());
}

#[test]
fn a_migration_that_has_run_is_undone_if_its_publisher_left_or_the_lead_ended_meanwhile() {
    for is_deposed in [false, true] {
        let (mut rig, mut admin) = Rig::new();
        let mut player = rig.open(1, false);
        rig.ask(&mut player, rig.say("before"));
        let request = rig.start(&mut admin, Action::Publish(publish(&second::MODULE)));
        let schema = rig.committed.schema().clone();
        while rig.primary.world().schema() == &schema {
            rig.poll();
        }
        match is_deposed {
            true => rig.fail_over(0),
            false => rig.send(&admin.detach(true)),
        }
        rig.ask(&mut player, rig.say("after"));
        assert!(!rig.outcomes.contains_key(&request) && !rig.committed.has_staged());
        assert_eq!(rig.notes(), ["before", "after"]);
    }
}

/// No single wait is long enough for an outage.
#[test]
fn slow_commits_let_no_call_overtake_a_timer_that_is_seconds_overdue() {
    const RAIDS: usize = 1000;
    let (mut rig, mut admin) = Rig::with_config(WriterConfig {
        run_ahead_bytes_max: 512,
        ..WriterConfig::default()
    });
    let mut player = rig.open(1, false);
    set_raids(&mut rig, &mut admin, RAIDS);
    rig.log_runs = false;
    for round in 0..12 {
        let text = if round < 4 { "early" } else { "late" }.repeat(150);
        rig.start(&mut player, rig.say(&text));
        rig.settle();
        rig.pass(millis(500));
        rig.commit(rig.proposed.len());
    }
    let notes = rig.notes();
    let before = notes.iter().take_while(|it| !it.starts_with("late"));
    let raids = before.filter(|it| it.starts_with("raid")).count();
    assert!(notes.iter().any(|it| it.starts_with("late")));
    assert_eq!(raids, RAIDS, "a call overtook a timer");
}

#[test]
fn once_the_log_cannot_grow_calls_leave_its_room_to_logins_and_run_later() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    rig.primary.set_refusing(true);
    rig.primary.set_disks_spent(true);
    let refused = Outcome::Refused(Refusal::DiskFull);
    (0..1024).for_each(|_| assert_eq!(rig.ask(&mut player, rig.say("early")), refused));
    let (logged, (_, waiting)) = (rig.log.len(), player.request(rig.say("late")));
    rig.send_and_settle(&waiting);
    assert_eq!(rig.log.len(), logged);
    assert_eq!(rig.ask(&mut admin, rig.say("why")), refused);
    rig.open(2, false);

    rig.primary.set_disks_spent(false);
    rig.primary.set_refusing(false);
    rig.send_and_settle(&waiting);
    assert_eq!(rig.notes(), ["late"]);
}

#[test]
fn on_full_disks_a_player_gets_in_to_read_and_its_hook_runs_before_its_first_call() {
    let (mut rig, mut admin) = Rig::new();
    set_raids(&mut rig, &mut admin, 1);
    rig.primary.set_refusing(true);
    rig.run_seconds(1);
    let login = rig.open_input(3, true, None);
    let mut reader = rig.try_open(&login).unwrap();
    rig.try_open(&login).unwrap();
    let banned = rig.open_input(13, true, None);
    assert!(rig.try_open(&banned).is_err());
    rig.run_seconds(30);
    let refused = Outcome::Refused(Refusal::DiskFull);
    assert_eq!(rig.ask(&mut reader, rig.say("early")), refused);

    // The other voter has room.
    rig.fail_over(0);
    rig.start(&mut reader, rig.say("bank"));
    rig.run_seconds(1);
    assert_eq!(rig.notes(), ["raid 100"]);
    assert!(matches!(
        rig.receipts.last(),
        Some(Receipt::Detached { .. })
    ));
    let mut player = rig.reopen(3, true, &reader).unwrap();
    assert_eq!(player.next_sequence, 2);
    rig.ask(&mut player, rig.say("bank"));
    assert_eq!(rig.notes(), ["raid 100", "hello 3 true", "bank"]);
}

#[test]
fn an_overdue_ending_reaches_clients_that_went_away_on_full_disks() {
    let (mut rig, mut admin) = Rig::new();
    let curfew = ("curfew".to_owned(), millis(100), None::<Duration>, false);
    for is_early_reader in [true, false] {
        rig.ask(&mut admin, rig.call("remind", curfew.clone()));
        rig.primary.set_refusing(true);
        rig.run_seconds(is_early_reader.into());
        // The first of them to time out needs no hook.
        let devices = [rig.open(3, true), rig.open(3, true)];
        devices.iter().for_each(|it| rig.send(&it.detach(false)));
        rig.run_seconds(30);
        rig.primary.set_refusing(false);
        rig.run_seconds(1);
        for device in &devices {
            let denial = CloseReason::Denied("curfew".into());
            assert_eq!(rig.reopen(3, true, device).err(), Some(denial));
        }
    }
}

#[test]
fn an_ending_reaches_an_early_reader_that_was_sent_away_for_its_hook() {
    let (mut rig, mut admin) = Rig::new();
    set_raids(&mut rig, &mut admin, 1);
    rig.primary.set_refusing(true);
    rig.run_seconds(1);
    let reader = rig.open(3, true);
    rig.primary.set_refusing(false);
    rig.run_seconds(1);
    rig.fail_over(0);
    rig.ask(
        &mut admin,
        rig.call("kick", (identity(3), "cheat".to_owned())),
    );
    let denial = CloseReason::Denied("cheat".into());
    assert_eq!(rig.reopen(3, true, &reader).err(), Some(denial));
    assert!(rig.reopen(3, true, &reader).is_ok(), "it may sign in again");
}

#[test]
fn an_overdue_ending_reaches_clients_without_presence_too() {
    let (mut rig, mut admin) = Rig::new();
    let curfew = ("curfew".to_owned(), millis(100), None::<Duration>, false);
    rig.ask(&mut admin, rig.call("remind", curfew));
    rig.primary.set_refusing(true);
    let tool = rig.open(3, false);
    rig.send(&tool.detach(false));
    rig.run_seconds(30);
    rig.primary.set_refusing(false);
    rig.run_seconds(1);
    let mut back = rig.open_input(3, false, Some(tool.stream));
    if let Input::Open { seen, .. } = &mut back {
        seen.purpose = Purpose::Continue(0);
    }
    let denial = CloseReason::Denied("curfew".into());
    assert_eq!(rig.try_open(&back).err(), Some(denial));
}

fn on_spent_disks() -> (Rig, Client) {
    let (mut rig, _) = Rig::new();
    let player = rig.open(1, false);
    rig.primary.set_refusing(true);
    rig.primary.set_disks_spent(true);
    (rig, player)
}

#[test]
fn once_the_log_cannot_grow_the_nodes_own_refusals_leave_its_room_to_reads() {
    let (mut rig, mut player) = on_spent_disks();
    let overloaded = || Action::Refuse(Refusal::Overloaded);
    (0..1024).for_each(|_| _ = rig.ask(&mut player, overloaded()));
    let (logged, (request, waiting)) = (rig.log.len(), player.request(overloaded()));
    rig.send_and_settle(&waiting);
    assert_eq!(rig.log.len(), logged);
    let mut node = rig.open(2, false);
    let round_trip = rig.ask(&mut node, Action::Refuse(Refusal::Cancelled));
    assert_eq!(round_trip, Outcome::Refused(Refusal::Cancelled));

    rig.primary.set_disks_spent(false);
    rig.send_and_settle(&waiting);
    assert_eq!(
        rig.outcomes[&request],
        Outcome::Refused(Refusal::Overloaded)
    );
}

/// A known issue: a refusal is a record, and the log has only so much room left.
#[test]
#[should_panic = "a call gets no answer"]
fn once_the_log_cannot_grow_every_call_is_still_refused() {
    let (mut rig, mut player) = on_spent_disks();
    for _ in 0..2000 {
        let request = rig.start(&mut player, rig.say("hello"));
        rig.settle();
        let outcome = rig.outcomes.get(&request).expect("a call gets no answer");
        assert_eq!(*outcome, Outcome::Refused(Refusal::DiskFull));
    }
}

#[test]
fn on_slow_disks_a_call_waits_for_a_few_syncs_however_much_the_timers_write() {
    let (mut rig, mut admin) = Rig::new();
    let (mut player, period) = (rig.open(1, false), millis(2000));
    // A round writes 12 MB.
    for _ in 0..1200 {
        let timer = ("x".repeat(5000), period, Some(period), false);
        rig.ask(&mut admin, rig.call("remind", timer));
    }
    rig.log_runs = false;
    let (mut request, mut sent_at, mut syncing) = (None, 0, 0);
    for sync in 1..=10 {
        rig.commit(syncing);
        rig.primary.durable_at(rig.clock.now, sync);
        rig.primary.applied_at(rig.clock.now, sync, Duration::ZERO);
        syncing = rig.proposed.len();
        if sync > 2 && request.is_none_or(|it| rig.outcomes.contains_key(&it)) {
            (request, sent_at) = (Some(rig.start(&mut player, rig.say("act"))), sync);
        }
        assert!(
            sync <= 2 || sync - sent_at <= 4,
            "it has waited for over 4 syncs"
        );
        rig.run_for(millis(1500), millis(100));
    }
}
