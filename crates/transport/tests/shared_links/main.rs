//! Players who share a link that is too narrow for them wait longer, and keep their connections.
//!
//! They are a minority on their node, so its ration does not help them. Unspaced, each takes about 45 packets
//! and 1,700 bytes a second.

mod crowd;
mod tcp;

use crowd::{Crowd, END_MS, Link, PLAYERS, SPELL_MS, WIDE};

/// An SDK gives its node up after this.
const SILENCE_MAX_MS: u64 = 1500;

#[track_caller]
fn assert_costs_only_delay(link: Link, wait_max_ms: u64) {
    let crowd = Crowd::play(link, 1);
    let dropped = crowd.silent_for(SILENCE_MAX_MS);
    assert!(dropped == 0, "{dropped} players are dropped at {link:?}");
    let wait = crowd.wait_ms(SPELL_MS, 99);
    assert!(wait < wait_max_ms, "{wait} ms at {link:?}");
    let later = crowd.wait_ms(SPELL_MS.end + 6000..END_MS - 500, 99);
    assert!(later < 40, "{later} ms after {link:?}");
    assert_eq!(crowd.on_datagrams(), PLAYERS);
}

#[test]
fn a_link_that_passes_too_few_packets_costs_only_delay() {
    for (packets, queue_ms) in [(30.0, 30.0), (30.0, 1000.0), (18.0, 200.0), (12.0, 1000.0)] {
        let link = Link {
            packets,
            queue_ms,
            ..WIDE
        };
        assert_costs_only_delay(link, 800);
    }
}

#[test]
fn a_surge_on_a_link_that_passes_too_few_bytes_costs_only_delay() {
    let link = Link {
        bytes: 5000.0,
        surge: 5.0,
        queue_ms: 200.0,
        delay_ms: 10,
        ..WIDE
    };
    assert_costs_only_delay(link, 300);
}

#[test]
fn loss_jitter_and_single_stalls_space_no_frames() {
    let lossy = |loss, delay_ms, jitter_ms| Link {
        loss,
        delay_ms,
        jitter_ms,
        ..WIDE
    };
    let stalling = Link {
        packets: 200.0,
        is_stalled: |ms| ms % 3000 < 400,
        ..WIDE
    };
    // Each with the typical wait and the p99 that it has without spacing, and a tenth more.
    for (link, most) in [
        (WIDE, [9, 23]),
        (lossy(0.05, 10, 0), [19, 43]),
        (lossy(0.05, 75, 30), [105, 133]),
        (lossy(0.2, 10, 0), [22, 73]),
        (stalling, [12, 425]),
    ] {
        let crowd = Crowd::play(link, 1);
        let waits = [50, 99].map(|percent| crowd.wait_ms(SPELL_MS, percent));
        assert!(
            waits[0] <= most[0] && waits[1] <= most[1],
            "{waits:?} at {link:?}"
        );
    }
}

#[test]
fn the_websocket_takes_over_in_time_from_datagrams_that_are_spaced() {
    for (detour_ms, blocked_from_ms) in [
        (35, [10_000; 2]),
        (95, [10_000; 2]),
        (95, [u64::MAX, 10_000]),
        (150, [12_345; 2]),
    ] {
        let link = Link {
            detour_ms,
            blocked_from_ms,
            ..WIDE
        };
        let crowd = Crowd::play(link, 1);
        assert_eq!(crowd.silent_for(SILENCE_MAX_MS - 200), 0, "{link:?}");
        assert_eq!(crowd.on_datagrams(), 0);
    }
}

#[test]
fn a_route_that_grows_longer_spaces_no_frames_for_long() {
    for (detour_ms, wait_max_ms) in [(35, 70), (95, 140)] {
        let link = Link { detour_ms, ..WIDE };
        let wait = Crowd::play(link, 1).wait_ms(SPELL_MS.start + 5000..SPELL_MS.end, 99);
        assert!(
            wait < wait_max_ms,
            "a longer route passes for a queue: {wait} ms"
        );
    }
}

#[test]
#[should_panic(expected = "a longer route passes for a queue")]
fn a_longer_route_with_jitter_spaces_no_frames_for_long() {
    let link = Link {
        detour_ms: 60,
        jitter_ms: 30,
        ..WIDE
    };
    let wait = Crowd::play(link, 1).wait_ms(SPELL_MS.start + 5000..SPELL_MS.end, 99);
    assert!(wait < 130, "a longer route passes for a queue: {wait} ms");
}

#[test]
#[should_panic(expected = "players are dropped")]
fn a_link_that_slowly_falls_to_a_quarter_of_the_packets_never_drops_players() {
    let link = Link {
        packets: 12.0,
        ..WIDE
    };
    for seed in 11..16 {
        let dropped = Crowd::play(link, seed).silent_for(SILENCE_MAX_MS);
        assert!(dropped == 0, "{dropped} players are dropped");
    }
}

#[test]
#[should_panic(expected = "players are dropped")]
fn a_link_that_suddenly_passes_a_quarter_of_the_packets_costs_only_delay() {
    let link = Link {
        packets: 12.0,
        narrows_in: 0.0,
        ..WIDE
    };
    assert_costs_only_delay(link, 3000);
}

#[test]
#[should_panic(expected = "players are dropped")]
fn a_link_that_cannot_carry_the_changes_themselves_costs_only_delay() {
    let link = Link {
        bytes: 3500.0,
        surge: 5.0,
        queue_ms: 200.0,
        ..WIDE
    };
    assert_costs_only_delay(link, 5000);
}
