//! A silence that the client's own requests can have caused is borne, and no other.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, config};
use std::time::Duration;
use worldkeep_client::protocol::ServerMessage;
use worldkeep_client::schema::{Call, Codec, Offset, Outcome, Typed};

#[derive(Codec, Typed)]
struct Paint {
    picture: String,
}

impl Call for Paint {
    const NAME: &'static str = "paint";
    type Value = ();
    type Error = String;
}

fn paint(harness: &mut Harness, bytes: usize) {
    let picture = "x".repeat(bytes);
    harness.client.call(&Paint { picture }).unwrap();
    assert_eq!(harness.sent().len(), 1);
    harness.now = harness.now + Duration::from_millis(10);
}

fn answer(harness: &mut Harness, sequence: u64) {
    harness.receive(Frame::from(10).outcome(sequence, Outcome::Failed(String::new())));
}

fn heartbeat(harness: &mut Harness) {
    harness.receive(Frame::from(10).message(ServerMessage::Progress(Offset(10))));
}

fn tenths_of_a_second_borne(harness: &mut Harness) -> u128 {
    harness.dial().1.as_millis() / 100
}

#[test]
fn long_calls_get_the_time_that_a_narrow_uplink_needs_up_to_a_limit() {
    for (calls, bytes, tenths) in [
        (1, 3000, 15),
        (1, 16_000, 45),
        (4, 4000, 45),
        (1, 60_000, 60),
        (3, 60_000, 60),
    ] {
        let mut harness = Harness::live(config());
        (0..calls).for_each(|_| paint(&mut harness, bytes));
        heartbeat(&mut harness);
        assert_eq!(tenths_of_a_second_borne(&mut harness), tenths);
    }
}

#[test]
fn a_long_link_and_a_long_call_together_stay_within_the_grace_period() {
    let mut harness = Harness::new(config());
    harness.dial();
    harness.now = harness.now + Duration::from_secs(1);
    harness.client.connected(harness.now);
    harness.sent();
    let greeting = Frame::from(0).message(welcome(1, 1, 0));
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    paint(&mut harness, 60_000);
    heartbeat(&mut harness);
    assert_eq!(tenths_of_a_second_borne(&mut harness), 75);
}

#[test]
fn a_node_that_was_silent_before_a_long_call_gets_no_more_time() {
    let mut harness = Harness::live(config());
    paint(&mut harness, 60_000);
    assert_eq!(tenths_of_a_second_borne(&mut harness), 14);
}

#[test]
fn an_answer_takes_the_time_back() {
    let mut harness = Harness::live(config());
    paint(&mut harness, 60_000);
    heartbeat(&mut harness);
    harness.now = harness.now + Duration::from_secs(5);
    harness.effects();
    answer(&mut harness, 1);
    assert_eq!(harness.seen.endings, []);
    assert_eq!(tenths_of_a_second_borne(&mut harness), 15);
}

#[test]
fn only_a_long_call_shows_that_the_uplink_is_wide() {
    for (first_bytes, tenths) in [(60_000, 15), (1400, 60)] {
        let mut harness = Harness::live(config());
        paint(&mut harness, first_bytes);
        answer(&mut harness, 1);
        paint(&mut harness, 60_000);
        heartbeat(&mut harness);
        assert_eq!(tenths_of_a_second_borne(&mut harness), tenths);
    }
}
