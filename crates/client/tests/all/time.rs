//! The nodes' clock, and each transaction's time.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, config, schema};
use std::time::Duration;
use worldkeep_client::protocol::{ClientMessage, Features, ServerMessage};
use worldkeep_client::schema::{Moment, Timestamp, Type};
use worldkeep_client::{Client, Event};

const MS: Duration = Duration::from_millis(1);

#[test]
fn times_add_up_on_each_connection() {
    let mut harness = Harness::live(config());
    let mut times = Vec::new();
    for _ in 0..2 {
        let frame = Frame::from(harness.client.offset().0)
            .transaction(1, &[])
            .transaction(1, &[]);
        let mut note = |_: &mut Client, event: Event<'_>| {
            if let Event::Update(update) = event {
                times.push(update.time.0);
            }
        };
        harness.client.received(harness.now, &frame.0, &mut note);
        harness.cut();
        harness.greet();
        let offset = harness.client.offset().0;
        harness.receive(Frame::from(offset).message(welcome(1, 1, 0)).block(
            offset,
            true,
            &[],
            Frame::default(),
        ));
    }
    assert_eq!(times, [16_000, 32_000, 16_000, 32_000]);
}

#[test]
fn the_quickest_ways_set_the_clock_until_a_later_exchange_rules_them_out() {
    let mut config = config();
    config.silence_max = Duration::from_secs(60);
    let mut harness = Harness::new(config);
    let node_time = |harness: &Harness, origin| Timestamp(origin) + harness.now.since(Moment(0));
    let error_ms = |harness: &Harness, origin| {
        (harness.client.server_time(harness.now).unwrap().0 - node_time(harness, origin).0) / 1000
    };
    assert!(harness.greet().features.has(Features::CLOCK));
    let mut message = welcome(1, 1, 0);
    if let ServerMessage::Welcome(welcome) = &mut message {
        (welcome.features, welcome.time) = (Features::CLOCK, node_time(&harness, 1 << 50));
    }
    harness.now = harness.now + 10 * MS;
    let greeting = Frame::from(0)
        .message(message.clone())
        .message(schema(7, Type::U32));
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    assert_eq!(error_ms(&harness, 1 << 50), -10);

    for (origin, up_ms, down_ms, expected_ms) in [
        (1 << 50, 10, 90, -5),
        (1 << 50, 10, 10, -4),
        (1 << 50, 200, 10, -4),
        (1 << 50, 900, 10, 0),
        (1 << 49, 50, 10, 20),
    ] {
        // The slowest is the first of a new connection.
        if up_ms == 900 {
            harness.cut();
            harness.greet();
            if let ServerMessage::Welcome(welcome) = &mut message {
                welcome.time = node_time(&harness, origin);
            }
            let greeting = Frame::from(10).message(message.clone());
            harness.receive(greeting.block(10, true, &[], Frame::default()));
        }
        assert_eq!(harness.sent().pop(), Some(ClientMessage::Ping));
        harness.now = harness.now + up_ms * MS;
        let pong = ServerMessage::Pong(node_time(&harness, origin));
        harness.now = harness.now + down_ms * MS;
        harness.receive(Frame::from(10).message(pong));
        assert_eq!(error_ms(&harness, origin), expected_ms);
        assert_eq!(harness.client.round_trip(), Some((up_ms + down_ms) * MS));
        harness.now = harness.now + 1000 * MS;
        assert_eq!(harness.sent(), [], "a later Ping waits for company");
        harness.client.query("SELECT * FROM hero").unwrap();
    }
}
