//! Each test is expected to fail, as docs/known-issues.md says.

use crate::harness::{Harness, config};
use std::time::Duration;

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
