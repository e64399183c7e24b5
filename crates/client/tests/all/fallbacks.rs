//! A client whose node falls silent, and which asks another about it.

use crate::frames::Frame;
use crate::harness::{Harness, Pay, config};
use std::time::Duration;
use worldkeep_client::protocol::{ClientMessage, Fallback, NodeId, ServerMessage};
use worldkeep_client::schema::{Codec, Offset};
use worldkeep_client::{Effect, Reason, Status};

const MS: Duration = Duration::from_millis(1);

fn live(nodes: &[&str]) -> Harness {
    let mut config = config();
    config.preferred_node = Some(0);
    let mut harness = Harness::live(config);
    harness.client.allow_moves();
    harness.receive(Frame::from(10).message(ServerMessage::Fallback(Fallback {
        own: NodeId(7),
        silence_ms: 300,
        nodes: nodes.iter().map(|&it| it.into()).collect(),
    })));
    harness
}

/// Lets time pass until it asks another node. Returns which, and after how many milliseconds.
fn await_question(harness: &mut Harness) -> Option<(usize, u128)> {
    let started = harness.now;
    let node = loop {
        if harness.effects().contains(&Effect::Disconnect) {
            return None;
        }
        if let Some(Effect::Connect { node }) = harness.client.poll_move(harness.now) {
            break node;
        }
        harness.now = harness.client.next_wake().unwrap();
    };
    harness.client.move_connected(harness.now);
    let request = ClientMessage::FallbackRequest(NodeId(7)).to_bytes();
    assert_eq!(
        harness.client.poll_move(harness.now),
        Some(Effect::Send(request))
    );
    Some((node, harness.now.since(started).as_millis()))
}

fn accept(harness: &mut Harness) -> bool {
    let frame = Frame::from(0).message(ServerMessage::MoveAccepted);
    harness.client.move_received(harness.now, &frame.0)
}

fn heartbeat(harness: &mut Harness) {
    harness.receive(Frame::from(10).message(ServerMessage::Progress(Offset(10))));
}

#[test]
fn it_leaves_a_silent_node_on_anothers_word_and_tells_the_program() {
    let mut harness = live(&["stranger", "a", "c", "b"]);
    harness.client.call(&Pay { amount: 1 }).unwrap();
    assert_eq!(await_question(&mut harness), Some((2, 300)));
    assert_eq!(harness.client.status(), Status::Live);
    assert!(accept(&mut harness));
    let [ClientMessage::Hello(hello)] = &harness.sent()[..] else {
        panic!("no Hello came")
    };
    assert_eq!(hello.resume.as_ref().unwrap().offset, Some(Offset(10)));
    assert_eq!(harness.seen.endings, [Reason::Silent]);
    assert_eq!(
        (harness.client.node(), harness.client.pending_calls()),
        (2, 1)
    );
    harness.cut();
    assert_eq!(harness.dial().0, 1, "it goes back to the lost node");
}

#[test]
fn without_that_word_it_waits_as_long_as_ever() {
    let mut harness = live(&["c"]);
    await_question(&mut harness).unwrap();
    assert_eq!(harness.dial(), (2, 1200 * MS));
    assert_eq!(
        harness.client.poll_move(harness.now),
        Some(Effect::Disconnect)
    );
}

#[test]
fn it_stays_with_a_node_that_is_heard_again_and_asks_ever_later() {
    let mut harness = live(&[]);
    for expected in [300, 600, 1200, 2400, 4800, 4800] {
        assert_eq!(await_question(&mut harness).unwrap().1, expected);
        harness.now = harness.now + MS;
        heartbeat(&mut harness);
        assert!(expected != 600 || !accept(&mut harness));
        assert_eq!(
            harness.client.poll_move(harness.now),
            Some(Effect::Disconnect)
        );
    }
    assert_eq!(
        (harness.client.node(), &harness.seen.endings[..]),
        (0, &[][..])
    );
}

#[test]
fn a_node_that_has_been_slow_is_given_up_later_until_a_minute_has_passed() {
    for (slow_spells, calm_seconds, expected) in
        [(1, 0, 3000), (2, 0, 6000), (9, 0, 6000), (9, 76, 1500)]
    {
        let mut harness = live(&[]);
        for _ in 0..slow_spells {
            await_question(&mut harness).unwrap();
            harness.now = harness.now + MS;
            heartbeat(&mut harness);
            harness.client.poll_move(harness.now);
        }
        for _ in 0..4 * calm_seconds {
            harness.now = harness.now + 250 * MS;
            heartbeat(&mut harness);
            harness.effects();
        }
        let heard_at = harness.now;
        await_question(&mut harness).unwrap();
        harness.dial();
        assert_eq!(harness.now.since(heard_at), expected * MS);
    }
}

#[test]
fn after_a_pause_of_its_own_it_gives_the_node_a_moment() {
    let mut harness = live(&[]);
    harness.now = harness.now + 800 * MS;
    assert_eq!(await_question(&mut harness).unwrap().1, 100);
}

#[test]
fn a_broken_connection_is_made_again_where_its_node_had_said() {
    for (named, expected) in [(["b", "c"], [1, 2]), (["c", "b"], [2, 1])] {
        let mut harness = live(&named);
        let dialled = [(); 2].map(|()| {
            harness.cut();
            harness.dial().0
        });
        assert_eq!(dialled, expected);
    }
}

/// Expected to fail, as docs/known-issues.md says. The client cannot tell its own dead path from a slow node.
#[test]
#[should_panic(expected = "it stays with a silent node for 6s")]
fn a_client_leaves_a_silent_node_on_time_though_it_had_been_slow() {
    let mut harness = live(&[]);
    for _ in 0..2 {
        await_question(&mut harness).unwrap();
        harness.now = harness.now + MS;
        heartbeat(&mut harness);
        harness.client.poll_move(harness.now);
    }
    let heard_at = harness.now;
    await_question(&mut harness).unwrap();
    harness.dial();
    let stayed = harness.now.since(heard_at);
    assert!(
        stayed <= 1500 * MS,
        "it stays with a silent node for {stayed:?}"
    );
}
