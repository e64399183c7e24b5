//! A node of a later version has more features, fields, messages and reasons.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, hero, heroes, schema};
use worldkeep_client::protocol::{Features, ServerMessage};
use worldkeep_client::schema::{Codec, OtherReason, Outcome, Reader, Refusal, Type};
use worldkeep_client::{CloseReason, Status};

const LATER_FIELDS: [u8; 200] = [0xff; _];

/// Gives each of the frame's messages more fields, and an unknown message after it.
fn from_later_node(frame: Frame) -> Frame {
    let mut reader = Reader::new(&frame.0);
    let mut later = Frame::from(reader.varint().unwrap());
    while let Ok(header) = reader.varint() {
        for known in [reader.take(header as usize >> 3).unwrap(), &[100]] {
            let message = [known, &LATER_FIELDS].concat();
            ((message.len() as u64) << 3 | 7).encode(&mut later.0);
            later.0.extend(message);
        }
    }
    later
}

fn reason(is_temporary: bool) -> Box<OtherReason> {
    Box::new(OtherReason {
        name: "Later".into(),
        is_temporary,
        message: "a later reason".into(),
    })
}

#[test]
fn a_client_plays_on_a_later_node() {
    let mut harness = Harness::new(config());
    harness.greet();
    let mut message = welcome(1, 1, 0);
    if let ServerMessage::Welcome(welcome) = &mut message {
        welcome.features = Features(u64::MAX);
    }
    let rows = Frame::default().insert(&heroes(), &hero(1, 100));
    let greeting = Frame::from(0)
        .message(message)
        .message(schema(7, Type::U32));
    harness.receive(from_later_node(greeting.block(10, true, &[heroes()], rows)));
    assert_eq!(harness.rows(), [hero(1, 100)]);

    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.sent();
    let (refusal, mut frame) = (
        Outcome::Refused(Refusal::Other(reason(true))),
        Frame::from(10),
    );
    (
        1u8 << 3 | 6,
        [&refusal.to_bytes()[..], &LATER_FIELDS].concat(),
    )
        .encode(&mut frame.0);
    harness.receive(frame.transaction(1, &[]).delete(&heroes(), &hero(1, 100)));
    assert_eq!(harness.seen.finished[0].outcome, Some(refusal));
    assert_eq!((harness.rows(), harness.seen.endings), (vec![], vec![]));
}

#[test]
fn a_later_reason_to_close_says_whether_to_come_back() {
    for (is_temporary, status) in [(true, Status::Offline), (false, Status::Stopped)] {
        let mut harness = Harness::live(config());
        let close = ServerMessage::Close(CloseReason::Other(reason(is_temporary)));
        harness.receive(from_later_node(Frame::from(10).message(close)));
        assert_eq!(harness.client.status(), status);
        assert!(
            harness.seen.endings[0]
                .to_string()
                .contains("a later reason")
        );
    }
}

#[test]
fn an_earlier_node_stops_the_client_with_advice() {
    let mut harness = Harness::new(config());
    harness.greet();
    harness.receive(Frame(vec![0, 7, 1, 0, 1]));
    assert_eq!(harness.client.status(), Status::Stopped);
    assert!(
        harness.seen.endings[0]
            .to_string()
            .contains("upgrade the nodes")
    );
}

#[test]
fn another_builds_welcome_ends_resuming_until_a_snapshot_has_come() {
    let mut harness = Harness::live(config());
    let ServerMessage::Welcome(mut later) = welcome(1, 1, 0) else {
        unreachable!()
    };
    later.build = 7;
    let greeting = |from| Frame::from(from).message(ServerMessage::Welcome(later.clone()));
    let snapshot = greeting(0).block(10, true, &[heroes()], Frame::default());
    for (frame, offset) in [(greeting(10), None), (snapshot, Some(10))] {
        harness.cut();
        harness.greet();
        harness.receive(frame);
        harness.cut();
        let hello = harness.greet();
        let named = hello.resume.unwrap().offset.map(|offset| offset.0);
        assert_eq!((hello.build, named), (7, offset));
    }
}
