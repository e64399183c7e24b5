//! Each transaction's time, and the node's clock.

use crate::rig::{NOTES, Rig, WORLD, hello};
use std::time::Duration;
use worldkeep_protocol::*;
use worldkeep_schema::{Clock, Timestamp};
use worldkeep_sessions::Config;

#[test]
fn a_replayed_transaction_has_the_time_at_which_it_ran() {
    let mut rig = Rig::new(Config::default());
    rig.clock.wall = Timestamp(1 << 50);
    let [author, leaver] = [1, 2].map(|player| rig.join(hello(player, &[NOTES])));
    let resume = Some(Resume {
        world: WORLD,
        stream: rig.heard(leaver).welcome().stream,
        acknowledged: 0,
        offset: Some(rig.heard(leaver).offset),
    });
    rig.hang_up(leaver);
    let ran_at = [0, 5, 300].map(|pause_ms| {
        rig.run_ms(pause_ms);
        let time = Millis::from(rig.clock.wall);
        rig.write(author, pause_ms as u32, 1);
        time
    });
    rig.run_ms(50);
    let back = rig.join(Hello {
        resume,
        ..hello(2, &[NOTES])
    });
    assert_eq!(rig.heard(author).times, ran_at);
    assert_eq!(rig.heard(back).times, ran_at);

    let newcomer = rig.join(hello(3, &[NOTES]));
    let Some(ServerMessage::Block(block, _)) = rig.heard(newcomer).messages.pop() else {
        panic!("no snapshot");
    };
    assert!((ran_at[2]..=rig.clock.wall.into()).contains(&block.time));
}

#[test]
fn a_node_tells_its_clock_even_without_a_primary() {
    let mut rig = Rig::new(Config::default());
    rig.clock.wall = Timestamp(1 << 50);
    let (before, peer) = (rig.clock.wall, rig.join(hello(1, &[])));
    assert!((before..rig.clock.wall).contains(&rig.heard(peer).welcome().time));
    rig.has_primary = false;
    rig.send(peer, &ClientMessage::Ping);
    rig.turn();
    assert_eq!(
        rig.heard(peer).messages.pop(),
        Some(ServerMessage::Pong(rig.clock.wall))
    );
}

#[test]
fn a_node_tells_the_worlds_time_whatever_its_own_clock_shows() {
    const HOUR: i64 = 3_600_000_000;
    // When the voters' clocks are set back, the world's time runs on, an eighth slow.
    for (own, agreed, told) in [
        (HOUR, 0, 0),
        (-HOUR, 0, 0),
        (0, HOUR, HOUR),
        (0, -HOUR, -100_000),
    ] {
        let mut rig = Rig::new(Config::default());
        rig.clock.wall = Timestamp(1 << 50);
        let peer = rig.join(hello(1, &[]));
        rig.run_ms(800);
        let Clock { now, wall } = rig.clock;
        rig.group.set_agreed_time(Clock {
            now,
            wall: Timestamp(wall.0 + agreed),
        });
        rig.clock.wall.0 += own;
        rig.send(peer, &ClientMessage::Ping);
        rig.turn();
        let Some(ServerMessage::Pong(time)) = rig.heard(peer).messages.pop() else {
            panic!("no Pong");
        };
        let error = Duration::from_micros(time.0.abs_diff(wall.0 + told));
        assert!(
            error < Duration::from_millis(5),
            "{own} {agreed}: {error:?}"
        );
    }
}
