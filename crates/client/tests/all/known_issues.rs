//! Each test is expected to fail, as docs/known-issues.md or docs/reference/promises.md says.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, schema};
use std::time::Duration;
use worldkeep_client::protocol::ClientMessage;
use worldkeep_client::schema::{Outcome, Type};

#[test]
#[should_panic(expected = "it sleeps through a second of service")]
fn a_client_catches_a_second_of_service_between_two_outages() {
    let mut harness = Harness::live(config());
    for _ in 0..20 {
        harness.cut();
        let (_, slept) = harness.dial();
        assert!(
            slept < Duration::from_secs(1),
            "it sleeps through a second of service: {slept:?}"
        );
        harness.client.connected(harness.now);
        harness.sent();
    }
}

/// Whether a client's first call lets go of the first of so many outcomes that another has yet to read.
fn releases_anothers_outcome(unread: u64) -> bool {
    let mut config = config();
    (config.saved, config.manual_acknowledge) = (Harness::live(self::config()).client.save(), true);
    let mut harness = Harness::new(config);
    harness.greet();
    let greeting = Frame::from(0)
        .message(welcome(1, unread + 1, 0))
        .message(schema(7, Type::U32))
        .block(10, true, &[], Frame::default());
    harness.receive((1..=unread).fold(greeting, |it, at| {
        it.outcome(at, Outcome::Rejected(vec![0]))
    }));
    harness.client.call(&Pay { amount: 1 }).unwrap();
    match &harness.sent()[..] {
        [ClientMessage::Request(request)] => request.acknowledged > 0,
        other => panic!("{other:?}"),
    }
}

#[test]
#[should_panic(expected = "the other tab's outcome is gone")]
fn a_tab_that_runs_out_of_room_spares_the_other_tabs_outcomes() {
    assert!(!releases_anothers_outcome(255));
    assert!(
        !releases_anothers_outcome(256),
        "the other tab's outcome is gone"
    );
}
