//! A client on a narrow link is slow, and not silent.

use crate::rig::{NOTES, Rig, hello};
use worldkeep_protocol::{CLIENT_SILENCE_MAX, ClientMessage, CloseReason};
use worldkeep_sessions::Config;

#[test]
fn a_client_that_is_mute_until_it_has_its_snapshot_gets_it_at_64_kbit() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    (0..33).for_each(|id| rig.write(author, id, 30_000));
    let reader = rig.connect();
    rig.wire(reader).stalled = true;
    rig.send(reader, &ClientMessage::Hello(hello(2, &[NOTES])));
    rig.run_ms(3);
    while !rig.heard(reader).has_block() {
        let takes_ms = rig.wire(reader).frames.last().unwrap().1.len() as u64 / 8;
        assert!(takes_ms < 1200, "a browser would give the node up");
        rig.run_ms(takes_ms);
        assert_eq!(rig.heard(reader).close_reason(), None);
        rig.unstall(reader);
        rig.wire(reader).stalled = true;
        rig.run_ms(1);
    }
    rig.unstall(reader);
    rig.run_ms(CLIENT_SILENCE_MAX.as_millis() as u64 + 200);
    assert_eq!(rig.heard(reader).close_reason(), Some(&CloseReason::Silent));
}

#[test]
fn part_of_a_message_is_a_sign_of_life_only_after_the_welcome() {
    let mut rig = Rig::new(Config::default());
    let (welcomed, stranger) = (rig.join(hello(1, &[])), rig.connect());
    for _ in 0..20 {
        rig.send_part_of_a_message(welcomed);
        rig.send_part_of_a_message(stranger);
        rig.run_ms(5_000);
    }
    assert_eq!(rig.heard(welcomed).close_reason(), None);
    assert_eq!(
        rig.heard(stranger).close_reason(),
        Some(&CloseReason::Silent)
    );
}
