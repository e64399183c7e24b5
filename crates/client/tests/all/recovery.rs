//! Clients whose world has lost commits or outcomes, or has no room for more.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, hero, heroes, schema};
use std::time::Duration;
use worldkeep_client::protocol::{ClientMessage, Discard, Features, Rows, ServerMessage};
use worldkeep_client::schema::{Offset, Type};
use worldkeep_client::{CloseReason, Reason};

const PAY: Pay = Pay { amount: 1 };

#[test]
fn rows_of_an_erased_history_go_at_once() {
    let mut harness = Harness::live(config());
    harness.receive(Frame::from(10).message(ServerMessage::Close(CloseReason::OtherWorld)));
    assert_eq!(
        (harness.client.offset(), harness.rows()),
        (Offset(0), vec![])
    );
    assert_eq!(harness.seen.updates[0].2.len(), 2);
}

#[test]
fn an_answer_that_is_ahead_of_the_cache_counts_as_seen() {
    let mut harness = Harness::live(config());
    harness.client.query("SELECT * FROM hero").unwrap();
    let [.., ClientMessage::Query { ticket, .. }] = harness.sent()[..] else {
        panic!("no question");
    };
    let rows = Ok(Rows {
        offset: Offset(15),
        shape: heroes(),
        count: 0,
        rows: Vec::new(),
    });
    harness.receive(Frame::from(10).message(ServerMessage::Rows { ticket, rows }));
    harness.cut();
    assert_eq!(harness.greet().history.unwrap().offset, Offset(15));
}

#[test]
fn a_call_whose_outcome_is_gone_finishes_after_its_rows() {
    let mut harness = Harness::live(config());
    harness.client.call(&PAY).unwrap();
    harness.cut();
    harness.greet();
    harness.receive(Frame::from(10).message(welcome(1, 2, 1)));
    assert!(harness.seen.finished.is_empty());
    assert_eq!(harness.greet().resume.unwrap().offset, None);
    harness.receive(Frame::from(0).message(welcome(1, 2, 1)));
    assert!(harness.seen.finished.is_empty());
    let rows = Frame::default().insert(&heroes(), &hero(1, 99));
    harness.receive(Frame::from(0).block(11, true, &[heroes()], rows));
    assert_eq!(harness.seen.finished[0].outcome, None);
}

#[test]
fn a_save_that_is_ahead_of_its_stream_gives_the_stream_up() {
    let mut first = Harness::live(config());
    first.client.call(&PAY).unwrap();
    let mut config = config();
    config.saved = first.client.save();
    config.saved.as_mut().unwrap().requests[0].sequence = 2;
    let mut next = Harness::new(config);
    next.greet();
    next.receive(
        Frame::from(0)
            .message(welcome(1, 1, 0))
            .message(schema(7, Type::U32)),
    );
    assert_eq!(next.seen.endings, [Reason::Node(CloseReason::OtherWorld)]);
    assert_eq!(next.greet().resume, None);
}

#[test]
fn a_call_that_has_waited_a_second_frees_the_outcomes_that_nobody_wants() {
    let mut config = config();
    config.manual_acknowledge = true;
    let mut harness = Harness::live(config);
    for (from, label) in (10..).zip([0, 7, 0]) {
        harness.client.call_labelled(&PAY, label).unwrap();
        harness.sent();
        harness.receive(Frame::from(from).transaction(1, &[]).committed());
    }
    harness.client.call(&PAY).unwrap();
    harness.sent();
    harness.now = harness.now + Duration::from_secs(1);
    let (through, except) = (3, vec![2]);
    let discard = ClientMessage::Discard(Discard { through, except });
    assert_eq!(harness.sent(), [discard, ClientMessage::Acknowledge(1)]);
}

#[test]
fn only_a_logout_makes_a_reconnect_a_sign_in() {
    for logs_out in [false, true] {
        let mut harness = Harness::live(config());
        harness.cut();
        let first_id = harness.greet().sign_in_id;
        if logs_out {
            harness.client.close();
        }
        harness.client.reconnect();
        harness.effects();
        harness.cut();
        let hello = harness.greet();
        assert_eq!(hello.features.has(Features::CONTINUES), !logs_out);
        assert_eq!(hello.sign_in_id == first_id, !logs_out);
    }
}

#[test]
fn the_older_of_two_clients_on_a_stream_gives_the_newer_time_to_leave() {
    let mut harness = Harness::live(config());
    for evictions in 1..=3 {
        harness.receive(Frame::from(10).message(ServerMessage::Close(CloseReason::Superseded)));
        let evicted_at = harness.now;
        harness.greet();
        assert_eq!(
            harness.now.since(evicted_at) >= config().retry_delay_max,
            evictions == 3
        );
        let mut message = welcome(1, 1, 0);
        if let ServerMessage::Welcome(welcome) = &mut message {
            (welcome.features, welcome.signed_in_at) = (Features::SIGN_INS, 1);
        }
        harness.receive(
            Frame::from(10)
                .message(message)
                .block(10, true, &[], Frame::default()),
        );
    }
}

#[test]
fn a_client_whose_stream_has_expired_does_not_sign_in_again() {
    let mut harness = Harness::new(config());
    harness.greet();
    let mut message = welcome(1, 1, 0);
    if let ServerMessage::Welcome(welcome) = &mut message {
        (welcome.features, welcome.signed_in_at) = (Features::SIGN_INS, 77);
    }
    let gone = ServerMessage::Close(CloseReason::StreamGone);
    harness.receive(Frame::from(0).message(message).message(gone));
    let hello = harness.greet();
    assert_eq!((hello.resume, hello.signed_in_at), (None, 77));
}

#[test]
fn a_client_that_leaves_a_shared_stream_does_not_sign_in_again() {
    let mut harness = Harness::new(config());
    for _ in 0..2 {
        harness.greet();
        let mut message = welcome(1, 1, 0);
        if let ServerMessage::Welcome(welcome) = &mut message {
            (welcome.features, welcome.signed_in_at) = (Features::SIGN_INS, 77);
        }
        let evicted = ServerMessage::Close(CloseReason::Superseded);
        harness.receive(Frame::from(0).message(message).message(evicted));
    }
    let hello = harness.greet();
    assert_eq!((hello.resume, hello.signed_in_at), (None, 77));
}

#[test]
fn a_sign_in_outlasts_a_restore_but_not_a_switch_during_its_hello() {
    for (reason, kept) in [(CloseReason::OtherWorld, 77), (CloseReason::StreamGone, 0)] {
        let mut harness = Harness::new(config());
        harness.greet();
        if kept == 0 {
            harness.client.set_token("another player's");
        }
        let mut message = welcome(1, 1, 0);
        if let ServerMessage::Welcome(welcome) = &mut message {
            (welcome.features, welcome.signed_in_at) = (Features::SIGN_INS, 77);
        }
        harness.receive(
            Frame::from(0)
                .message(message)
                .message(ServerMessage::Close(reason)),
        );
        assert_eq!(harness.greet().signed_in_at, kept);
    }
}
