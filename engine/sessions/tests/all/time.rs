//! Each transaction's time, and the node's clock.

use crate::rig::{NOTES, Peer, Rig, WORLD, hello};
use std::time::Duration;
use worldkeep_protocol::*;
use worldkeep_schema::{Clock, Moment, Outcome, Timestamp};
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
        let time = Clock {
            now,
            wall: Timestamp(wall.0 + agreed),
        };
        rig.group.set_agreed_time(time, Duration::ZERO);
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

const MS: Duration = Duration::from_millis(1);

/// A world that loses an eighth against its node's steady clock, and a client that goes by its last
/// `Pong`.
struct SlowWorld {
    rig: Rig,
    ticker: Peer,
    player: Peer,
    told: Clock,
    to_lose: Duration,
    /// From then on, the node knows that the voters' clocks are behind the world's.
    noticed_at: Moment,
    /// How far the voters' clocks are from each other.
    spread: Duration,
}

impl SlowWorld {
    fn new(to_lose: Duration) -> Self {
        let mut rig = Rig::new(Config::default());
        rig.clock.wall = Timestamp(1 << 50);
        rig.group.set_agreed_time(rig.clock, Duration::ZERO);
        let [ticker, player] = [1, 2].map(|player| rig.join(hello(player, &[])));
        SlowWorld {
            told: rig.clock,
            noticed_at: rig.clock.now,
            spread: Duration::ZERO,
            rig,
            ticker,
            player,
            to_lose,
        }
    }

    fn run_ms(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            let (rig, loss) = (&mut self.rig, self.to_lose.min(MS / 8));
            let mut agreed = rig.clock;
            if agreed.now >= self.noticed_at {
                agreed.wall = agreed.wall - self.to_lose;
            }
            if agreed.now.0 % 50_000 < 1000 {
                rig.group.set_agreed_time(agreed, self.spread);
                rig.send_part_of_a_message(self.player);
                rig.write(self.ticker, 0, 1);
            } else {
                rig.run_ms(1);
            }
            rig.clock.wall = rig.clock.wall - loss;
            self.to_lose -= loss;
        }
    }

    fn ping(&mut self) {
        self.rig.send(self.player, &ClientMessage::Ping);
        self.told = self.rig.clock;
        self.run_ms(1);
    }

    fn step(&self, life_ms: u32) -> Action {
        let Action::Call { call, arguments } = self.rig.writing(1, vec![1]) else {
            unreachable!();
        };
        Action::ExpiringCall {
            call,
            arguments,
            expires: self.told.at(self.rig.clock.now).wall + life_ms * MS,
        }
    }

    fn runs(&mut self, step: Action) -> bool {
        let before = self.rig.heard(self.player).outcomes.len();
        self.rig.request(self.player, step);
        self.run_ms(50);
        match &self.rig.heard(self.player).outcomes[before] {
            Outcome::Committed { .. } => true,
            Outcome::Refused(refusal) if refusal.is_expired() => false,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_call_expires_on_time_after_the_voters_clocks_are_set_back() {
    for seed in 0..30 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = SlowWorld::new((100 << rng.u32(0..10)) * MS);
        world.noticed_at = world.noticed_at + rng.u32(0..500) * MS;
        for _ in 0..8 {
            if rng.u32(0..4) == 0 {
                world.ping();
            }
            world.run_ms(rng.u32(0..2000));
            let (life, is_late) = (rng.u32(50..2000), rng.bool());
            let step = world.step(life);
            world.run_ms(if is_late { life + 70 } else { life - 10 });
            assert_eq!(world.runs(step), !is_late, "seed {seed}");
        }
    }
}

#[test]
fn a_nodes_fast_steady_clock_expires_no_call() {
    // The node is told the world's time, or cannot choose between that and a clock that is behind.
    for has_two_clocks in [false, true] {
        let mut world = SlowWorld::new(60_000 * MS);
        match has_two_clocks {
            true => world.spread = world.to_lose,
            false => world.noticed_at = Moment(u64::MAX),
        }
        world.run_ms(9000);
        // The client's clock has kept the world's pace.
        world.told = world.rig.clock;
        assert!(world.runs(world.step(5)));
    }
}

/// Whether a step runs that was held up with a `Ping`, and arrives so long after it.
fn runs_behind_a_stalled_ping(gap_ms: u32) -> bool {
    let mut world = SlowWorld::new(2000 * MS);
    world.run_ms(9000);
    let step = world.step(200);
    world.run_ms(1000);
    world.rig.send(world.player, &ClientMessage::Ping);
    world.run_ms(gap_ms);
    world.runs(step)
}

#[test]
fn a_call_that_arrives_before_a_pong_leaves_goes_by_the_one_before() {
    assert!(!runs_behind_a_stalled_ping(0));
}

/// Expected to fail, as the README says.
#[test]
#[should_panic(expected = "the step ran 800 ms late")]
fn a_call_that_crosses_a_pong_goes_by_the_one_before() {
    assert!(!runs_behind_a_stalled_ping(5), "the step ran 800 ms late");
}

#[test]
fn a_call_expires_on_time_if_clocks_are_set_back_in_a_quiet_world() {
    for pings in [true, false] {
        let mut world = SlowWorld::new(2000 * MS);
        for _ in 0..10 {
            world.rig.run_ms(1000);
            for peer in [world.ticker, world.player] {
                world.rig.send_part_of_a_message(peer);
            }
        }
        let mut agreed = world.rig.clock;
        agreed.wall = agreed.wall - world.to_lose;
        world.rig.group.set_agreed_time(agreed, Duration::ZERO);
        if pings {
            world.rig.send(world.player, &ClientMessage::Ping);
            world.rig.turn();
            let Some(ServerMessage::Pong(wall)) = world.rig.heard(world.player).messages.pop()
            else {
                panic!("no Pong");
            };
            world.told = Clock { wall, ..agreed };
        }
        assert!(world.runs(world.step(20)), "it was refused early");
        let step = world.step(2000);
        world.run_ms(2070);
        assert!(!world.runs(step), "it ran late");
    }
}
