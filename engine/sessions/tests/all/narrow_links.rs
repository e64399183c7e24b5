//! A client on a narrow link is slow, and not silent.

use crate::rig::{NOTES, Peer, Rig, hello};
use worldkeep_protocol::{CLIENT_SILENCE_MAX, ClientMessage, CloseReason, Features, Hello, Parts};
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

fn join_as_browser(rig: &mut Rig, player: u32) -> Peer {
    rig.join(Hello {
        features: Features::SHORT_PARTS,
        ..hello(player, &[NOTES])
    })
}

/// With little room, the subscribers share the transaction's bytes.
#[test]
fn short_parts_join_to_the_frame_that_others_get_whole() {
    for queued_bytes_max in [1 << 20, 1 << 30] {
        let mut rig = Rig::new(Config {
            queued_bytes_max,
            ..Config::default()
        });
        let [author, other] = [&[][..], &[NOTES]].map(|queries| rig.join(hello(1, queries)));
        let browser = join_as_browser(&mut rig, 2);
        rig.write(author, 0, 1);
        for (id, bytes) in (1..).zip((4080..4100).chain(8170..8200).chain([60_000])) {
            rig.wire(browser).frames.clear();
            rig.request(
                author,
                rig.writing(id, (0..bytes).map(|at| (at % 251) as u8).collect()),
            );
            rig.run_ms(2);
            let whole = rig.wire(other).frames.pop().unwrap().1;
            let (mut parts, messages) = (Parts::default(), &rig.wire(browser).frames);
            assert_eq!(messages.len(), whole.len().div_ceil(4 << 10));
            let joined = messages
                .iter()
                .find_map(|(_, part)| parts.join(part).unwrap());
            assert!(whole.len() > bytes && joined.unwrap() == whole);
        }
    }
}

#[test]
fn a_close_does_not_wait_for_the_rest_of_a_snapshot() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    (0..10).for_each(|id| rig.write(author, id, 30_000));
    let reader = rig.connect();
    rig.send(reader, &ClientMessage::Hello(hello(2, &[NOTES])));
    for _ in 0..3 {
        rig.unstall(reader);
        rig.wire(reader).stalled = true;
        rig.run_ms(3);
    }
    rig.group.set_draining(true);
    rig.run_ms(200);
    let heard = rig.heard(reader);
    assert!(matches!(
        heard.close_reason(),
        Some(CloseReason::Unavailable(_))
    ));
    assert!(!heard.has_block());
    assert!(
        rig.wire(reader).frames[1]
            .1
            .starts_with(&Parts::prefix(false))
    );
}
