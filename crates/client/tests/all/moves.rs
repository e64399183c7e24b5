//! A client that is asked to move to another node.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, heroes};
use worldkeep_client::protocol::{ClientMessage, Move, MoveRequest, ServerMessage};
use worldkeep_client::schema::{Codec, Offset};
use worldkeep_client::{Client, CloseReason, Config, Effect, Event, Status};

fn live_on_first(mut config: Config) -> Harness {
    config.preferred_node = Some(0);
    let mut harness = Harness::live(config);
    harness.client.allow_moves();
    harness
}

/// Returns the node that it dials.
fn ask(harness: &mut Harness, nodes: &[&str]) -> usize {
    let (nodes, is_urgent) = (nodes.iter().map(|&it| it.into()).collect(), false);
    harness.receive(Frame::from(10).message(ServerMessage::Move(Move { nodes, is_urgent })));
    match harness.client.poll_move(harness.now) {
        Some(Effect::Connect { node }) => node,
        other => panic!("{other:?}"),
    }
}

fn open(harness: &mut Harness) -> MoveRequest {
    harness.client.move_connected(harness.now);
    if let Some(Effect::Send(bytes)) = harness.client.poll_move(harness.now)
        && let Ok(ClientMessage::MoveRequest(request)) = Codec::from_bytes(&bytes)
    {
        return request;
    }
    panic!("it did not ask the next node");
}

fn answer(harness: &mut Harness, message: ServerMessage) -> bool {
    (harness.client).move_received(harness.now, &Frame::from(0).message(message).0)
}

#[test]
fn it_resumes_with_its_calls_and_the_program_hears_nothing() {
    let mut harness = live_on_first(config());
    assert_eq!(ask(&mut harness, &["stranger:7400", "C", "b"]), 2);
    assert_eq!(open(&mut harness).offset, Offset(10));
    harness.client.call(&Pay { amount: 1 }).unwrap();
    assert_eq!(harness.sent().len(), 1);
    harness.receive(Frame::from(10).message(ServerMessage::Progress(Offset(12))));

    assert!(answer(&mut harness, ServerMessage::MoveAccepted));
    let [ClientMessage::Hello(hello)] = &harness.sent()[..] else {
        panic!("no Hello came")
    };
    assert_eq!(hello.resume.as_ref().unwrap().offset, Some(Offset(12)));
    assert_eq!(
        (harness.client.status(), harness.client.node()),
        (Status::Live, 2)
    );
    let shapes = vec![heroes()];
    let frame =
        (Frame::from(12).message(welcome(1, 1, 0))).message(ServerMessage::Resumed { shapes });
    let mut handler = |_: &mut Client, event: Event<'_>| panic!("{event:?}");
    harness.client.received(harness.now, &frame.0, &mut handler);
    assert!(matches!(&harness.sent()[..], [ClientMessage::Request(it)] if it.sequence == 1));
    assert_eq!(harness.seen.endings, []);
}

#[test]
fn it_plays_on_if_the_next_node_is_dead_far_slow_or_refuses() {
    let mut harness = live_on_first(config());
    let wait = |harness: &mut Harness| {
        harness.effects();
        harness.now = harness.client.next_wake().unwrap();
    };
    assert_eq!(ask(&mut harness, &["b"]), 1);
    harness.client.move_disconnected();

    assert_eq!(ask(&mut harness, &["b"]), 2);
    wait(&mut harness);
    harness.client.move_connected(harness.now);
    assert_eq!(
        harness.client.poll_move(harness.now),
        Some(Effect::Disconnect)
    );

    ask(&mut harness, &[]);
    open(&mut harness);
    wait(&mut harness);
    assert_eq!(
        harness.client.poll_move(harness.now),
        Some(Effect::Disconnect)
    );

    ask(&mut harness, &[]);
    open(&mut harness);
    let expired = CloseReason::Unauthenticated("expired".into());
    assert!(!answer(&mut harness, ServerMessage::Close(expired)));
    assert_eq!(
        harness.client.poll_move(harness.now),
        Some(Effect::Disconnect)
    );

    assert_eq!((harness.effects(), harness.client.node()), (vec![], 0));
    assert_eq!(
        (harness.client.status(), harness.seen.endings),
        (Status::Live, vec![])
    );
}

#[test]
fn an_expired_token_is_replaced_for_the_next_attempt() {
    // Both have the claims {"iss":"i","sub":"s"}.
    let token = |signature: &str| format!("h.eyJpc3MiOiJpIiwic3ViIjoicyJ9.{signature}");
    let config = (config().token(token("old"))).fresh_token(move |it| it.answer(token("new")));
    let mut harness = live_on_first(config);
    ask(&mut harness, &[]);
    open(&mut harness);
    let expired = CloseReason::Unauthenticated("expired".into());
    answer(&mut harness, ServerMessage::Close(expired));
    harness.client.move_disconnected();
    ask(&mut harness, &[]);
    assert_eq!(open(&mut harness).token, token("new"));
    assert!(answer(&mut harness, ServerMessage::MoveAccepted));
}

#[test]
fn it_stays_if_it_is_closed_switched_or_cut_off_meanwhile() {
    let meanwhile: [fn(&mut Harness); 3] = [
        |it| it.client.close(),
        |it| it.client.set_token("another player's"),
        Harness::cut,
    ];
    for act in meanwhile {
        let mut harness = live_on_first(config());
        ask(&mut harness, &[]);
        open(&mut harness);
        act(&mut harness);
        assert!(!answer(&mut harness, ServerMessage::MoveAccepted));
        assert_eq!(
            harness.client.poll_move(harness.now),
            Some(Effect::Disconnect)
        );
    }
}

#[test]
fn a_lone_address_is_dialled_again_since_it_may_be_a_balancer() {
    let mut config = config();
    config.nodes = ["game.example".into()].into();
    assert_eq!(ask(&mut live_on_first(config), &["stranger:7400"]), 0);
}
