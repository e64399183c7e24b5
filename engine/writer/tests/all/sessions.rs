use crate::rig::{Rig, identity, millis};
use std::time::Duration;
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_schema::Refusal;
use worldkeep_state::{Input, Receipt};

#[test]
fn hooks_run_for_an_identitys_first_and_last_session() {
    let (mut rig, _) = Rig::new();
    let [first, second, _tool] = [true, true, false].map(|presence| rig.open(1, presence));
    rig.send_and_settle(&first.detach(true));
    assert_eq!(rig.notes(), ["hello 1 true"]);
    rig.send_and_settle(&second.detach(true));
    rig.send_and_settle(&second.detach(true));
    assert_eq!(rig.notes(), ["hello 1 true", "bye 1 false"]);
}

#[test]
fn a_repeated_open_changes_nothing() {
    let (mut rig, _) = Rig::new();
    let open = rig.open_input(1, true, None);
    let (first, again) = (rig.try_open(&open).unwrap(), rig.try_open(&open).unwrap());
    assert_eq!((first.stream, first.epoch), (again.stream, again.epoch));
    rig.send_and_settle(&first.detach(true));
    rig.send_and_settle(&open);
    assert_eq!(rig.notes(), ["hello 1 true", "bye 1 false"]);
}

#[test]
fn a_hook_that_fails_leaves_no_trace_but_cannot_keep_a_player_in() {
    let (mut rig, _) = Rig::new();
    let open = rig.open_input(13, true, None);
    assert_eq!(
        rig.try_open(&open).err(),
        Some(CloseReason::Denied("banned".into()))
    );
    let client = rig.open(14, true);
    rig.send_and_settle(&client.detach(true));
    assert_eq!(rig.notes(), ["hello 14 true"]);
    assert_eq!(
        (rig.committed.online_count(), rig.committed.stream_count()),
        (0, 2)
    );
}

#[test]
fn a_stream_that_was_ended_gets_no_session_from_any_primary() {
    let (mut rig, _) = Rig::new();
    let mut worker = rig.open(1, false);
    let (_, mut end) = worker.request(Action::Refuse(Refusal::Cancelled));
    if let Input::Request { mark, .. } = &mut end {
        // As stored by earlier releases too.
        *mark = 1 << 32;
    }
    rig.send_and_settle(&end);
    for presence in [false, true] {
        assert_eq!(
            rig.reopen(1, presence, &worker).err(),
            Some(CloseReason::StreamGone)
        );
        rig.fail_over(0);
    }
}

#[test]
fn a_player_who_comes_back_in_time_never_left_and_the_old_connection_is_powerless() {
    let (mut rig, _) = Rig::new();
    let mut old = rig.open(1, true);
    rig.send_and_settle(&old.detach(false));
    rig.run_seconds(9);
    assert_eq!(
        rig.reopen(2, true, &old).err(),
        Some(CloseReason::StreamGone)
    );
    let new = rig.reopen(1, true, &old).unwrap();
    assert_eq!(new.epoch, old.epoch + 1);
    rig.start(&mut old, rig.say("late"));
    rig.send(&old.detach(true));
    rig.run_seconds(30);
    assert_eq!(rig.notes(), ["hello 1 true"]);
}

#[test]
fn the_grace_period_starts_anew_after_a_failover() {
    let (mut rig, _) = Rig::new();
    let client = rig.open(1, true);
    rig.send_and_settle(&client.detach(false));
    rig.run_seconds(9);
    rig.fail_over(0);
    rig.run_seconds(9);
    assert_eq!(rig.notes().len(), 1);
    rig.run_seconds(2);
    assert_eq!(rig.notes()[1..], ["bye 1 false"]);
}

#[test]
fn a_dead_node_leaves_no_ghosts_and_a_held_up_writer_blames_no_node() {
    let (mut rig, _) = Rig::new();
    let client = rig.open(1, true);
    rig.pass(Duration::from_secs(60));
    rig.settle();
    rig.run_seconds(1);
    rig.node_lives = false;
    rig.run_seconds(9);
    assert_eq!(rig.committed.online_count(), 1);
    rig.run_seconds(2);
    assert_eq!(rig.notes()[1..], ["bye 1 false"]);
    assert!(rig.receipts.contains(&Receipt::Detached {
        stream: client.stream,
        epoch: client.epoch
    }));
}

#[test]
fn outcomes_outlive_the_session_by_an_hour_and_the_id_is_never_reused() {
    let (mut rig, _) = Rig::new();
    let mut client = rig.open(1, false);
    let outcome = rig.ask(&mut client, rig.say("kept"));
    rig.send_and_settle(&client.detach(true));
    rig.run_for(Duration::from_secs(3599), millis(1000));
    assert_eq!(
        rig.committed.stream(client.stream).unwrap().outcome(1),
        Some(outcome)
    );
    rig.run_seconds(2);
    assert_eq!(
        rig.reopen(1, false, &client).err(),
        Some(CloseReason::StreamGone)
    );
    assert!(rig.open(1, false).stream > client.stream);
}

#[test]
fn a_session_without_presence_must_pass_the_connect_hook_which_leaves_no_trace() {
    let (mut rig, _) = Rig::new();
    let offset = rig.committed.offset();
    let banned = rig.open_input(13, false, None);
    assert_eq!(
        rig.try_open(&banned).err(),
        Some(CloseReason::Denied("banned".into()))
    );
    let tool = rig.open(1, false);
    rig.reopen(1, false, &tool).unwrap();
    assert_eq!((rig.notes().len(), rig.committed.offset()), (0, offset));
}

#[test]
fn a_session_without_presence_cannot_take_the_stream_of_one_with() {
    let (mut rig, _) = Rig::new();
    let client = rig.open(1, true);
    let refusal = rig.reopen(1, false, &client).unwrap_err();
    assert!(refusal.is_temporary(), "{refusal}");
    assert_eq!(rig.notes(), ["hello 1 true"]);
}

#[test]
fn a_late_copy_of_an_open_neither_logs_in_nor_displaces() {
    let (mut rig, _) = Rig::new();
    let login = rig.open_input(1, true, None);
    let first = rig.try_open(&login).unwrap();
    let abandoned = rig.open_input(1, true, Some(first.stream));
    let latest = rig.reopen(1, true, &first).unwrap();
    assert_eq!(
        rig.try_open(&abandoned).err(),
        Some(CloseReason::Superseded)
    );
    rig.send_and_settle(&latest.detach(true));
    assert_eq!(rig.try_open(&login).err(), Some(CloseReason::Superseded));
    rig.run_for(Duration::from_secs(3700), millis(1000));
    assert!(rig.committed.stream(first.stream).is_none());
    assert_eq!(rig.try_open(&login).err(), Some(CloseReason::Superseded));
    assert_eq!(rig.notes(), ["hello 1 true", "bye 1 false"]);
}

#[test]
fn a_call_that_commits_ends_all_of_a_players_sessions_before_their_next_call() {
    let (mut rig, mut admin) = Rig::new();
    let [mut game, away, _tool] = [true, true, false].map(|presence| rig.open(1, presence));
    rig.send_and_settle(&away.detach(false));
    let kick = |rig: &Rig, reason: &str| rig.call("kick", (identity(1), reason.to_owned()));
    let (rejected, kick) = (kick(&rig, "reject"), kick(&rig, "cheating"));
    rig.ask(&mut admin, rejected);
    assert_eq!(rig.committed.online_count(), 1);

    rig.log_runs = false;
    rig.start(&mut admin, kick);
    rig.start(&mut game, rig.say("too late"));
    rig.settle();
    rig.receipts.clear();
    rig.fail_over(1);
    assert_eq!(rig.notes(), ["hello 1 true", "bye 1 false"]);
    let denial = CloseReason::Denied("cheating".into());
    let is_denial =
        |receipt: &&_| matches!(receipt, Receipt::OpenRefused { reason, .. } if *reason == denial);
    assert_eq!(rig.receipts.iter().filter(is_denial).count(), 3);
}

#[test]
fn a_client_that_gives_no_purpose_is_told_once_of_an_ending_during_a_failover() {
    for seconds_away in [5, 15] {
        let (mut rig, mut admin) = Rig::new();
        let away = rig.open(1, true);
        rig.node_lives = false;
        rig.fail_over(0);
        let kick = rig.call("kick", (identity(1), "cheating".to_owned()));
        rig.ask(&mut admin, kick);
        rig.run_seconds(seconds_away);
        let to_stranger = rig.reopen(2, true, &away).err();
        assert_eq!(to_stranger, Some(CloseReason::StreamGone));
        let open = rig.open_input(1, true, Some(away.stream));
        for _copy in 0..2 {
            let denial = CloseReason::Denied("cheating".into());
            assert_eq!(rig.try_open(&open).err(), Some(denial));
        }
        rig.reopen(1, true, &away).unwrap();
    }
}

#[test]
fn a_move_does_not_start_a_session_again_that_the_game_has_just_ended() {
    let (mut rig, mut admin) = Rig::new();
    let mut mover = rig.open(1, true);
    let arrive = |rig: &mut Rig, stream| {
        let mut open = rig.open_input(1, true, Some(stream));
        if let Input::Open { seen, .. } = &mut open {
            seen.purpose = worldkeep_state::Purpose::Continue(0);
        }
        rig.try_open(&open)
    };
    for was_told_by_its_node in [false, true] {
        let kick = rig.call("kick", (identity(1), "another device".to_owned()));
        rig.ask(&mut admin, kick);
        rig.send_and_settle(&mover.detach(false));
        if !was_told_by_its_node {
            let denial = CloseReason::Denied("another device".into());
            assert_eq!(arrive(&mut rig, mover.stream).err(), Some(denial));
        }
        // Its program signs in again, and the new session may move.
        rig.reopen(1, true, &mover).unwrap();
        mover = arrive(&mut rig, mover.stream).unwrap();
    }
}

#[test]
fn each_hook_of_a_check_may_write_as_much_as_it_may_alone() {
    let (mut rig, _) = Rig::new();
    rig.open(crate::games::first::HOARDER, true);
    rig.open(crate::games::first::HOARDER, false);
    assert_eq!(rig.notes().len(), 4);
}
