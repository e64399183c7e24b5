//! When the client gives a node up, and where it goes next.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, config, heroes};
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_client::protocol::{
    CLIENT_HEARTBEAT_PERIOD, ClientMessage, MESSAGE_BYTES_MAX, ServerMessage,
};
use worldkeep_client::schema::Offset;
use worldkeep_client::{CloseReason, Effect, Error, Reason, Status};

#[test]
fn a_silent_node_is_left_at_once_for_a_random_other() {
    let mut next_nodes = BTreeSet::new();
    for seed in 0..20 {
        let mut config = config();
        (config.seed, config.preferred_node) = (Some(seed), Some(0));
        let mut harness = Harness::live(config.clone());
        let (node, waited) = harness.dial();
        assert_eq!(
            (waited, &harness.seen.endings[..]),
            (config.silence_max, &[Reason::Silent][..])
        );
        next_nodes.insert(node);
    }
    assert_eq!(next_nodes, [1, 2].into());
}

#[test]
fn after_a_silence_each_other_node_is_passed_over_quickly_once() {
    let mut harness = Harness::live(config());
    assert_eq!(harness.client.connect_patience(), None);
    let patiences = [(); 4].map(|()| {
        harness.dial();
        let patience = harness.client.connect_patience();
        harness.cut();
        patience.map(|time| time.as_millis())
    });
    assert_eq!(patiences, [Some(100), Some(100), None, None]);
}

#[test]
fn retries_go_round_all_nodes_with_a_bounded_growing_delay() {
    let mut harness = Harness::live(config());
    let attempt = |_| {
        harness.cut();
        let dialled = harness.dial();
        harness.client.connected(harness.now);
        harness.sent();
        dialled
    };
    let (nodes, delays): (Vec<_>, Vec<_>) = (0..20).map(attempt).unzip();
    assert!(
        nodes
            .windows(3)
            .all(|three| BTreeSet::from_iter(three).len() == 3)
    );
    assert!(delays[0].is_zero() && delays[..7].is_sorted());
    let (max, late) = (config().retry_delay_max, &delays[8..]);
    assert!(late.iter().all(|delay| (max / 2..=max).contains(delay)) && late[0] != late[1]);
}

#[test]
fn nodes_that_cannot_be_reached_cost_one_delay_a_round() {
    let mut harness = Harness::live(config());
    let delays = Vec::from_iter((0..60).map(|_| {
        harness.cut();
        harness.dial().1
    }));
    let max = config().retry_delay_max;
    let mut rounds = delays[30..].windows(3).map(|it| it.iter().sum());
    assert!(rounds.all(|round: Duration| max / 2 < round && round < max.mul_f64(1.1)));
}

#[test]
fn timeouts_grow_only_after_every_node_has_had_one() {
    let config = config();
    let mut harness = Harness::new(config.clone());
    harness.dial();
    for _ in 0..10 {
        harness.cut();
        harness.dial();
    }
    let mut timeout = || {
        let dialled = harness.now;
        let given_up = harness.client.next_wake().unwrap();
        harness.dial();
        given_up.since(dialled)
    };
    let waits = [(); 7].map(|()| timeout());
    assert_eq!(
        waits,
        [1, 1, 1, 2, 2, 2, 3].map(|factor| factor * config.silence_max)
    );
}

#[test]
fn a_client_that_is_not_reading_keeps_its_node_and_its_heartbeat() {
    let mut harness = Harness::live(config());
    harness.client.set_listening(harness.now, false);
    harness.now = harness.now + CLIENT_HEARTBEAT_PERIOD;
    assert_eq!(harness.sent(), [ClientMessage::Acknowledge(0)]);
    harness.client.set_listening(harness.now, true);
    harness.now = harness.now + Duration::from_secs(1);
    assert_eq!(
        (harness.effects(), harness.client.status()),
        (vec![], Status::Live)
    );
}

#[test]
fn heartbeats_go_on_through_a_long_first_snapshot_unless_a_pause_has_ended_the_connection() {
    for (period_s, is_kept) in [(15, true), (100, false)] {
        let mut harness = Harness::new(config());
        harness.greet();
        harness.receive(Frame::from(0).message(welcome(1, 1, 0)));
        for _ in 0..10 {
            harness.now = harness.now + Duration::from_secs(period_s);
            harness.client.heard(harness.now);
            let heartbeat = is_kept.then_some(ClientMessage::Acknowledge(0));
            assert_eq!(harness.sent(), heartbeat.as_slice());
        }
        harness.receive(Frame::from(0).block(10, true, &[heroes()], Frame::default()));
        harness.effects();
        assert_eq!(harness.seen.endings.is_empty(), is_kept);
    }
}

#[test]
fn unanswered_changes_and_questions_are_asked_again_after_a_resume() {
    let mut harness = Harness::live(config());
    harness.client.subscribe("standing").unwrap();
    harness.client.query("once").unwrap();
    let asked = harness.sent();
    harness.cut();
    assert_eq!(
        harness.greet().queries,
        [],
        "the cache does not hold the new query's rows"
    );
    let resumed = ServerMessage::Resumed {
        shapes: vec![heroes()],
    };
    harness.receive(Frame::from(10).message(welcome(1, 1, 0)).message(resumed));
    assert_eq!((asked.len(), harness.sent()), (2, asked));
}

#[test]
fn nothing_is_sent_that_a_node_would_find_too_large() {
    let mut harness = Harness::live(config());
    let text = "x".repeat(100_000);
    for _ in 0..2 {
        harness.client.subscribe(&*text).unwrap();
        harness.client.query(&*text).unwrap();
    }
    assert!(matches!(
        harness.client.subscribe(&*text),
        Err(Error::TooLarge { .. })
    ));
    let fits = |effect: &Effect| matches!(effect, Effect::Send(bytes) if (200_000..MESSAGE_BYTES_MAX).contains(&bytes.len()));
    assert_eq!(
        Vec::from_iter(harness.effects().iter().map(fits)),
        [true, true]
    );
}

#[test]
fn a_lasting_refusal_stops_the_client_until_it_is_told_to_reconnect() {
    let mut harness = Harness::live(config());
    let expired = CloseReason::Unauthenticated("expired".into());
    harness.receive(Frame::from(10).message(ServerMessage::Close(expired)));
    assert_eq!(
        (harness.effects(), harness.client.next_wake()),
        (vec![Effect::Disconnect], None)
    );
    harness.client.set_token("fresh");
    harness.client.reconnect();
    assert_eq!(harness.greet().token, "fresh");
}

#[test]
fn closing_says_goodbye_and_does_not_wait_for_ever() {
    let mut harness = Harness::live(config());
    harness.client.close();
    assert_eq!(harness.sent().last(), Some(&ClientMessage::Goodbye));
    harness.now = harness.client.next_wake().unwrap();
    assert_eq!(harness.effects(), [Effect::Disconnect]);
    assert_eq!(harness.client.stop_reason(), Some(&Reason::Closed));
}

#[test]
fn closing_before_the_rows_says_goodbye_and_leaves_the_cache_at_its_offset() {
    let mut harness = Harness::live(config());
    harness.cut();
    harness.greet();
    harness.receive(Frame::from(10).message(welcome(1, 1, 0)));
    harness.client.close();
    assert_eq!(harness.sent(), [ClientMessage::Goodbye]);
    harness.receive(Frame::from(10).message(ServerMessage::Progress(Offset(20))));
    harness.cut();
    assert_eq!(harness.client.stop_reason(), Some(&Reason::Closed));
    harness.client.reconnect();
    assert_eq!(harness.greet().resume.unwrap().offset, Some(Offset(10)));
}

#[test]
fn closing_before_the_welcome_says_goodbye() {
    let mut harness = Harness::new(config());
    harness.greet();
    harness.client.close();
    assert_eq!(harness.sent(), [ClientMessage::Goodbye]);
    harness.receive(Frame::from(0).message(welcome(1, 1, 0)));
    assert_eq!(harness.effects(), []);
    assert_eq!(harness.client.status(), Status::Closing);
}

#[test]
fn a_refused_token_is_replaced_once_by_the_game_while_the_client_waits() {
    let (asked, requests) = std::sync::mpsc::channel();
    let ask = move |request| asked.send(request).unwrap();
    let of_ann = |signature| format!("h.eyJpc3MiOiJpIiwic3ViIjoiYW5uIn0.{signature}");
    let mut harness = Harness::live(config().token(of_ann("old")).fresh_token(ask));
    let refuse = |harness: &mut Harness| {
        let expired = CloseReason::Unauthenticated("the token has expired".into());
        harness.receive(Frame::from(10).message(ServerMessage::Close(expired)));
    };
    harness.cut();
    assert_eq!(harness.greet().token, of_ann("old"));
    refuse(&mut harness);
    let request = requests.try_recv().unwrap();
    for _ in 0..10 {
        harness.now = harness.now + Duration::from_secs(1);
        let effects = harness.effects();
        assert!(effects.iter().all(|effect| *effect == Effect::Disconnect));
    }
    request.answer(of_ann("new"));
    let hello = harness.greet();
    assert_eq!(hello.token, of_ann("new"));
    assert!(hello.resume.is_some_and(|resume| resume.offset.is_some()));
    refuse(&mut harness);
    assert!(harness.client.stop_reason().is_some() && requests.try_recv().is_err());
}

#[test]
fn patience_follows_the_link() {
    for (handshake_ms, patience_ms) in [(0, 1500), (600, 5100), (1400, 7500)] {
        let mut harness = Harness::new(config());
        harness.dial();
        harness.now = harness.now + Duration::from_millis(handshake_ms);
        harness.client.connected(harness.now);
        harness.effects();
        let greeting = Frame::from(0).message(welcome(1, 1, 0));
        harness.receive(greeting.block(10, true, &[heroes()], Frame::default()));
        assert_eq!(harness.dial().1, Duration::from_millis(patience_ms));
    }
}

#[test]
fn a_reconnect_after_a_close_logs_out_first() {
    let mut harness = Harness::live(config());
    harness.client.close();
    harness.client.reconnect();
    assert_eq!(harness.sent().last(), Some(&ClientMessage::Goodbye));
    harness.cut();
    harness.greet();
    assert_eq!(harness.seen.endings, [Reason::Dropped]);
}

#[test]
fn a_long_delay_is_spent_at_a_node_that_holds_the_hello() {
    use worldkeep_client::protocol::{Features, HELLO_HOLD};
    let (mut harness, mut held) = (Harness::live(config()), 0);
    harness.cut();
    for _ in 0..20 {
        let lost_at = harness.now;
        let may_hold = harness.greet().features.has(Features::HOLD_HELLO);
        assert!(harness.now.since(lost_at) <= Duration::from_millis(640));
        held += u32::from(may_hold);
        harness.now = harness.now + HELLO_HOLD * u32::from(may_hold);
        let left_for_login = harness.client.next_wake().unwrap().since(harness.now);
        assert_eq!(left_for_login, 2 * config().silence_max);
        harness.cut();
    }
    assert_eq!(held, 15);
}
