//! Each test is expected to fail, as docs/known-issues.md says.

use crate::downloads::{Way, steps_of_wait_behind_a_slow_crowd};
use crate::rig::{NOTES, Rig, hello};
use crate::stalls::milliseconds_to_outcome_beside;
use std::time::Duration;
use worldkeep_sessions::{ConnectionSlot, LinkReport};

#[test]
#[should_panic(expected = "a move takes seconds to show")]
fn a_slow_view_keeps_up_on_a_busy_node() {
    let [alone, beside_crowd] = [0, 24].map(milliseconds_to_outcome_beside);
    assert!(alone < 1000, "{alone}");
    assert!(
        beside_crowd < 2000,
        "a move takes seconds to show: {beside_crowd} ms"
    );
}

#[test]
#[should_panic(expected = "a fast player waits for the slow crowd")]
fn a_download_as_long_as_a_slow_crowds_does_not_wait_for_them() {
    let steps = steps_of_wait_behind_a_slow_crowd(Way::Login, 18);
    assert!(steps <= 6, "a fast player waits for the slow crowd");
}

/// 450 guests from one address seem to meet a queue that grows. 50 players from ten others meet none.
/// Returns the longest time for which a frame is then held.
fn milliseconds_held_beside_guests(has_many_addresses: bool) -> u128 {
    let mut rig = Rig::new(Default::default());
    let query = format!("{NOTES} WHERE id = 1");
    let players = Vec::from_iter((1..=500).map(|player| rig.join(hello(player, &[&query]))));
    rig.group.set_has_many_addresses(has_many_addresses);
    let holds = (0..2000u32).map(|ms| {
        rig.write(players[0], 1, 8);
        let now = rig.clock.now;
        for slot in (0..8).map(|it| (8 * ms + it) * 37 % 500) {
            let (address, queue_ms) = match slot {
                ..50 => (slot % 10, 0),
                _ => (10, ms.saturating_sub(300) / 2),
            };
            let report = LinkReport {
                owner: rig.group.link_owner(ConnectionSlot(slot), address).unwrap(),
                sent_at: now,
                delay: Duration::from_millis(queue_ms.into()),
                loss: 0.0,
                span: Duration::from_millis(200),
            };
            rig.group.hear_link(now, report);
        }
        rig.group.hold(now).as_millis()
    });
    holds.max().unwrap()
}

#[test]
#[should_panic(expected = "guests from one address hold everyone's frames")]
fn one_address_holds_no_frames_on_a_node_that_sees_few_addresses() {
    let [among_many, among_few] = [true, false].map(milliseconds_held_beside_guests);
    assert!(among_many < 50, "{among_many}");
    assert!(
        among_few < 50,
        "guests from one address hold everyone's frames: {among_few} ms"
    );
}
