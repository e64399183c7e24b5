//! A client that asks for packed frames gets what any other gets, in fewer bytes.

use crate::rig::*;
use worldkeep_protocol::packed::{Room, Unpacker};
use worldkeep_protocol::*;
use worldkeep_sessions::Config;

fn asking(player: u32) -> Hello {
    Hello {
        features: Features(Features::PACKED.0 | Features::WHOLE_COUNTS.0),
        ..hello(player, &[NOTES])
    }
}

/// Puts plain frames in the place of its messages, and returns how many were packed.
fn unpack(rig: &mut Rig, peer: Peer) -> usize {
    let (mut parts, mut unpacker, mut room) = <(Parts, Unpacker, Room)>::default();
    let mut packed = 0;
    for (at, message) in std::mem::take(&mut rig.wire(peer).frames) {
        if let Some(frame) = parts.join(&message).unwrap() {
            let plain = unpacker.unpack(&frame, &mut room).unwrap();
            packed += usize::from(*plain != *frame);
            rig.wire(peer).frames.push((at, plain.to_vec()));
        }
    }
    packed
}

#[test]
fn only_a_client_with_whole_counts_gets_packed_frames() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    for (id, features, is_packed) in [(1, Features::PACKED, false), (2, asking(2).features, true)] {
        let subscriber = rig.join(Hello {
            features,
            ..asking(2)
        });
        rig.write(author, id, 1);
        rig.run_ms(100);
        let frames = &rig.wire(subscriber).frames;
        assert_eq!(
            frames.iter().any(|it| it.1.starts_with(&[0x84, 0])),
            is_packed
        );
        assert_eq!(unpack(&mut rig, subscriber) > 0, is_packed);
    }
}

/// With little room, the subscribers share a transaction's bytes.
#[test]
fn short_long_shared_and_held_up_frames_unpack_to_those_that_others_get() {
    for queued_bytes_max in [1 << 18, 1 << 30] {
        let mut rig = Rig::new(Config {
            queued_bytes_max,
            ..Config::default()
        });
        let author = rig.join(hello(1, &[]));
        let subscribers = [asking(2), hello(3, &[NOTES])].map(|hello| rig.join(hello));
        rig.write(author, 0, 1);
        let start = rig.clock.now;
        for id in 0..200 {
            rig.write(author, id % 7, [1, 30, 5000, 2, 9000][id as usize % 5]);
            for subscriber in subscribers {
                match id % 20 {
                    0 => rig.wire(subscriber).stalled = true,
                    3 => rig.unstall(subscriber),
                    _ => {}
                }
            }
        }
        let [packed, unasked] = subscribers.map(|subscriber| unpack(&mut rig, subscriber));
        assert!(packed > 100 && unasked == 0, "{packed} and {unasked}");
        let [ours, theirs] = subscribers.map(|subscriber| {
            Vec::from_iter(
                rig.wire(subscriber)
                    .frames
                    .drain(..)
                    .filter(|it| it.0 >= start),
            )
        });
        assert!(ours == theirs);
    }
}

#[test]
fn a_resumed_connection_is_packed_too_and_can_read_the_close_that_replaces_its_outbox() {
    let mut rig = Rig::new(Config::default());
    let (author, first) = (rig.join(hello(1, &[])), rig.join(hello(2, &[NOTES])));
    let heard = rig.heard(first);
    rig.hang_up(first);
    let second = rig.join(Hello {
        resume: Some(Resume {
            world: WORLD,
            stream: heard.welcome().stream,
            acknowledged: 0,
            offset: Some(heard.offset),
        }),
        build: heard.welcome().build,
        ..asking(2)
    });
    (0..200).for_each(|id| rig.write(author, id, 1));
    rig.wire(second).stalled = true;
    (0..5).for_each(|id| rig.write(author, id, 1));
    rig.run_ms(100_000);
    assert_eq!(unpack(&mut rig, second), 201);
    let heard = rig.heard(second);
    assert!(!heard.has_block() && heard.close_reason().is_some());
    assert_eq!(heard.transactions.len(), 201);
}

#[test]
fn a_crowds_long_frames_go_plain_but_not_its_short_ones_or_those_of_a_few() {
    for (count, bytes, is_packed) in [(200, 5000, false), (200, 300, true), (5, 5000, true)] {
        let mut rig = Rig::new(Config::default());
        let author = rig.join(hello(1, &[]));
        let subscribers = Vec::from_iter((0..count).map(|at| rig.join(asking(2 + at))));
        for id in 0..20 {
            rig.write(author, id, bytes);
            rig.run_ms(30);
        }
        let packed: usize = subscribers.iter().map(|&it| unpack(&mut rig, it)).sum();
        let share = packed as f64 / f64::from(20 * count);
        assert!(
            if is_packed { share == 1.0 } else { share < 0.1 },
            "{share}"
        );
        for subscriber in subscribers {
            assert_eq!(rig.heard(subscriber).transactions.len(), 20);
        }
    }
}
