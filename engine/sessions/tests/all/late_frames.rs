//! A session thread that cannot write frames as fast as they fall due.

use crate::rig::{NOTES, Peer, Rig, hello};
use std::time::Duration;
use worldkeep_protocol::{ClientMessage, HEARTBEAT_PERIOD};
use worldkeep_sessions::Config;

struct Overload {
    rig: Rig,
    watchers: Vec<Peer>,
    callers: Vec<Peer>,
    turns: u64,
}

impl Overload {
    fn new(watchers: u32, callers: u32) -> Overload {
        let mut rig = Rig::new(Config::default());
        let query = format!("{NOTES} WHERE id = 0");
        Overload {
            watchers: Vec::from_iter((1..=watchers).map(|n| rig.join(hello(n, &[&query])))),
            callers: Vec::from_iter((0..callers).map(|n| rig.join(hello(5000 + n, &[])))),
            rig,
            turns: 0,
        }
    }

    /// Every caller calls in each turn, which writes at most 96 frames.
    fn play(&mut self, turns: u64, turn_ms: u64) {
        let (rig, turn) = (&mut self.rig, Duration::from_millis(turn_ms));
        for _ in 0..turns {
            self.turns += 1;
            for (id, &caller) in (0..).zip(&self.callers) {
                rig.request(caller, rig.writing(id, vec![self.turns as u8]));
                rig.send(caller, &ClientMessage::Acknowledge(self.turns - 1));
            }
            rig.turn();
            (rig.clock.now, rig.clock.wall) = (rig.clock.now + turn, rig.clock.wall + turn);
        }
    }

    fn longest_wait(&mut self, peer: Peer) -> Duration {
        let now = self.rig.clock.now;
        let times = self.rig.wire(peer).frames.iter().map(|it| it.0);
        let times = Vec::from_iter(times.chain([now]));
        let waits = times.windows(2).rev().take(3);
        waits.map(|it| it[1].since(it[0])).max().unwrap()
    }

    fn unapplied_batches(&mut self) -> u64 {
        let (closed, read) = self.rig.committed.delta_batch_counts();
        closed - read
    }
}

#[test]
fn players_who_call_often_keep_no_watcher_waiting_much_longer_than_themselves() {
    let mut overload = Overload::new(600, 100);
    overload.play(200, 10);
    let peers = [overload.watchers.clone(), overload.callers.clone()];
    let [watchers, callers] = peers.map(|it| {
        let waits = it.into_iter().map(|peer| overload.longest_wait(peer));
        waits.max().unwrap().as_millis()
    });
    assert!(
        watchers <= 150 && callers <= 100,
        "{watchers} and {callers} ms"
    );
}

#[test]
fn no_client_of_a_starved_thread_waits_long_enough_to_give_its_node_up() {
    for (watchers, callers, turn_ms) in [(2000, 1, 200), (500, 600, 100), (2000, 300, 50)] {
        let mut overload = Overload::new(watchers, callers);
        let idle = overload.rig.join(hello(9000, &[]));
        overload.play(6000 / turn_ms, turn_ms);
        let peers = [&overload.watchers[..], &overload.callers, &[idle]].concat();
        let waits = peers.into_iter().map(|peer| overload.longest_wait(peer));
        let longest = waits.max().unwrap();
        assert!(longest < 3 * HEARTBEAT_PERIOD, "{longest:?} at {turn_ms}");
    }
}

#[test]
fn frames_that_stay_very_late_count_as_not_applied_until_they_have_left() {
    let mut overload = Overload::new(1200, 1);
    overload.play(70, 50);
    assert!(
        overload.unapplied_batches() <= 1,
        "a short spell holds nobody back"
    );
    overload.play(50, 50);
    assert!(overload.unapplied_batches() >= 5);
    overload.rig.run_ms(60);
    assert_eq!(overload.unapplied_batches(), 0);
}
