//! Each transaction's time, and the node's clock.

use crate::rig::{NOTES, Peer, Rig, WORLD, hello};
use std::time::Duration;
use worldkeep_protocol::*;
use worldkeep_schema::{Clock, Codec, Moment, Outcome, Timestamp, format_level_max};
use worldkeep_sessions::Config;
use worldkeep_state::Input;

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
    /// Clients of 0.3.0 do not.
    names_reading: bool,
    pongs_ignored: u32,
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
            names_reading: false,
            pongs_ignored: 0,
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
            rig.writer
                .set_time_runs_slow(self.to_lose > Clock::WORLD_LEAD_MIN);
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
        (self.told, self.pongs_ignored) = (self.rig.clock, 0);
        self.run_ms(1);
        if self.names_reading {
            self.told.wall = self.last_pong();
        }
    }

    fn ignore_a_pong(&mut self) {
        self.rig.send(self.player, &ClientMessage::Ping);
        self.pongs_ignored += 1;
        self.run_ms(1);
    }

    fn step(&self, life_ms: u32) -> Request {
        let Action::Call { call, arguments } = self.rig.writing(1, vec![1]) else {
            unreachable!();
        };
        let counted = self.rig.clock.now.since(self.told.now) + life_ms * MS;
        let expires = self.told.wall + counted;
        Request {
            counted_ms: counted.as_millis() as u64 * u64::from(self.names_reading),
            ..Request::new(
                0,
                0,
                Action::ExpiringCall {
                    call,
                    arguments,
                    expires,
                },
            )
        }
    }

    /// Reads the node's clock, and lets no time pass.
    fn ping_at_once(&mut self) {
        self.rig.send(self.player, &ClientMessage::Ping);
        self.rig.turn();
        let (now, wall) = (self.rig.clock.now, self.last_pong());
        self.told = Clock { now, wall };
    }

    fn last_pong(&mut self) -> Timestamp {
        let pong = |it| match it {
            ServerMessage::Pong(time) => Some(time),
            _ => None,
        };
        let messages = self.rig.heard(self.player).messages;
        messages.into_iter().rev().find_map(pong).unwrap()
    }

    fn runs(&mut self, step: Request) -> bool {
        self.runs_after(Duration::ZERO, step)
    }

    /// The call is held up for so long between its node and the writer.
    fn runs_after(&mut self, delay: Duration, step: Request) -> bool {
        let before = self.rig.heard(self.player).outcomes.len();
        self.rig.send_next(self.player, step);
        self.rig.clock = self.rig.clock.at(self.rig.clock.now + delay);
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
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = SlowWorld::new((100 << rng.u32(0..10)) * MS);
        world.noticed_at = world.noticed_at + rng.u32(0..500) * MS;
        world.names_reading = seed >= 30;
        for round in 0..8 {
            if rng.u32(0..4) == 0 || world.names_reading && round == 0 {
                world.ping();
            }
            // A client keeps its reading if later exchanges were slow.
            while world.names_reading && rng.bool() {
                world.ignore_a_pong();
            }
            world.run_ms(rng.u32(0..2000));
            let (life, is_late) = (rng.u32(50..2000), rng.bool());
            let step = world.step(life);
            // Of a reading before the last two, the node cannot tell what it has failed to notice.
            let earliness = if world.pongs_ignored < 2 { 10 } else { 80 };
            world.run_ms(if is_late {
                life + 70
            } else {
                life.saturating_sub(earliness)
            });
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
fn runs_behind_a_stalled_ping(gap_ms: u32, names_reading: bool) -> bool {
    let mut world = SlowWorld::new(2000 * MS);
    world.names_reading = names_reading;
    world.run_ms(9000);
    let step = world.step(200);
    world.run_ms(1000);
    world.rig.send(world.player, &ClientMessage::Ping);
    world.run_ms(gap_ms);
    world.runs(step)
}

#[test]
fn a_call_that_arrives_before_a_pong_leaves_goes_by_the_one_before() {
    assert!(!runs_behind_a_stalled_ping(0, false));
}

#[test]
fn a_call_that_crosses_a_pong_goes_by_the_one_before() {
    assert!(
        !runs_behind_a_stalled_ping(5, true),
        "the step ran 800 ms late"
    );
}

#[test]
fn a_call_after_a_slow_login_goes_by_the_last_connections_reading() {
    // The world still runs slow at the login, or has caught up before it.
    for to_lose in [2000, 500] {
        let mut world = SlowWorld::new(to_lose * MS);
        world.names_reading = true;
        world.run_ms(6000);
        let [late, in_time] = [850, 1100].map(|life| world.step(life));
        world.rig.hang_up(world.player);
        world.run_ms(900);
        world.player = world.rig.join(hello(2, &[]));
        assert!(!world.runs(late) && world.runs(in_time), "{to_lose}");
    }
}

#[test]
fn what_the_world_lost_before_a_reading_is_not_taken_off_again() {
    let mut world = SlowWorld::new(500 * MS);
    world.names_reading = true;
    world.run_ms(5000);
    world.ping();
    (0..2).for_each(|_| world.ignore_a_pong());
    world.run_ms(5000);
    world.to_lose = 1000 * MS;
    world.run_ms(2000);
    let [in_time, late] = [100, 200].map(|life| world.step(life));
    assert!(world.runs(in_time));
    world.run_ms(200);
    assert!(!world.runs(late));
    let absurd = Request {
        counted_ms: u64::MAX,
        ..world.step(1000)
    };
    assert!(!world.runs(absurd));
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
            world.ping_at_once();
        }
        assert!(world.runs(world.step(20)), "it was refused early");
        let step = world.step(2000);
        world.run_ms(2070);
        assert!(!world.runs(step), "it ran late");
    }
}

#[test]
fn a_call_expires_on_time_on_a_node_that_started_after_the_world_caught_up() {
    // What the world loses after the client's reading, whether the node is new, and how early it may
    // then refuse. The old node saw the slowdown, and the new one knows only that there was one.
    for (to_lose, is_new, earliness) in [
        (0, false, 10),
        (0, true, 10),
        (500, false, 80),
        (500, true, 250),
    ] {
        let mut world = SlowWorld::new(to_lose * MS);
        world.names_reading = true;
        world.run_ms(6000);
        let [very_late, late, in_time] = [50, 430, 500 + earliness].map(|life| world.step(life));
        world.run_ms(450);
        if is_new {
            world.rig.restart_node();
            (world.rig.group).set_agreed_time(world.rig.clock, Duration::ZERO);
            [world.ticker, world.player] = [1, 2].map(|player| world.rig.join(hello(player, &[])));
        }
        let ran = [late, in_time, very_late].map(|step| world.runs(step));
        assert_eq!(ran, [false, true, false], "{to_lose}, {is_new}");
    }
}

#[test]
fn clocks_that_are_set_back_soon_after_a_nodes_start_expire_no_fresh_call() {
    for has_reconnected in [false, true] {
        let mut world = SlowWorld::new(Duration::ZERO);
        world.names_reading = true;
        let raise = Input::RaiseFormatLevel(format_level_max()).to_bytes();
        world.rig.writer.inputs(world.rig.clock, raise.into());
        world.rig.writer.doubt_time();
        world.run_ms(100);
        world.rig.restart_node();
        (world.rig.group).set_agreed_time(world.rig.clock, Duration::ZERO);
        [world.ticker, world.player] = [1, 2].map(|player| world.rig.join(hello(player, &[])));
        world.ping();
        for _ in 0..2 {
            world.run_ms(1000);
            world.ignore_a_pong();
        }
        world.to_lose = 3000 * MS;
        world.run_ms(500);
        if has_reconnected {
            world.rig.hang_up(world.player);
            world.player = world.rig.join(hello(2, &[]));
        }
        assert!(world.runs(world.step(1000)));
    }
}

#[test]
fn a_call_expires_on_time_though_its_nodes_time_has_leapt_ahead_of_the_writers() {
    let clocks_step: fn(&mut Rig) = |rig| {
        let mut agreed = rig.clock;
        agreed.wall = agreed.wall + 2000 * MS;
        rig.group.set_agreed_time(agreed, Duration::ZERO);
    };
    let steady_clock_jumps: fn(&mut Rig) = |rig| rig.clock.now = rig.clock.now + 2000 * MS;
    let node_pauses: fn(&mut Rig) = |rig| rig.clock = rig.clock.at(rig.clock.now + 2000 * MS);
    for (kind, change) in (0..).zip([clocks_step, steady_clock_jumps, node_pauses]) {
        for (delay, is_in_time) in [(290, true), (310, false)] {
            let mut world = SlowWorld::new(Duration::ZERO);
            world.names_reading = true;
            world.run_ms(4000);
            change(&mut world.rig);
            world.ping_at_once();
            assert!(world.told.wall.since(world.rig.world().time()) > 1700 * MS);
            let ran = world.runs_after(delay * MS, world.step(300));
            assert_eq!(ran, is_in_time, "{kind}");
        }
    }
}

#[test]
fn records_that_reach_a_new_node_late_expire_no_call() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    let rig = &mut world.rig;
    rig.restart_node();
    rig.unapplied = Some(Vec::new());
    rig.run_ms(500);
    rig.group.set_agreed_time(rig.clock, Duration::ZERO);
    [world.ticker, world.player] = [1, 2].map(|player| rig.join(hello(player, &[])));
    rig.run_ms(400);
    rig.committed.apply(&rig.unapplied.take().unwrap()).unwrap();
    rig.run_ms(5);
    world.ping_at_once();
    assert!(world.runs_after(260 * MS, world.step(300)));
}

#[test]
fn a_leap_that_the_writer_has_followed_expires_no_call() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.run_ms(4000);
    world.rig.clock.wall = world.rig.clock.wall + 2000 * MS;
    world.run_ms(100);
    world.ping_at_once();
    assert!(world.runs(world.step(10)));
}

#[test]
fn a_call_expires_on_time_by_the_reading_of_a_node_that_had_missed_a_lost_step() {
    let mut world = SlowWorld::new(30_000 * MS);
    world.names_reading = true;
    world.rig.finish_upgrade();
    world.run_ms(1000);
    let cut_off = world.rig.clock;
    world.rig.clock.now = world.rig.clock.now + 1000 * MS;
    world.rig.writer.doubt_time();
    world.run_ms(500);
    world.told = cut_off.at(world.rig.clock.now);
    let late = world.step(200);
    world.run_ms(1000);
    // This is from a node that has heard of the step.
    world.told = world.rig.clock;
    world.run_ms(10);
    world.rig.hang_up(world.player);
    world.player = world.rig.join(hello(2, &[]));
    assert!(!world.runs(late), "it ran late");
    (0..2).for_each(|_| world.ignore_a_pong());
    assert!(world.runs(world.step(100)), "it was refused early");
}

#[test]
fn a_call_expires_on_time_if_the_world_loses_a_step_behind_its_nodes_leap() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.rig.finish_upgrade();
    world.run_ms(4000);
    let mut agreed = world.rig.clock;
    agreed.wall = agreed.wall + 30_000 * MS;
    world.rig.group.set_agreed_time(agreed, Duration::ZERO);
    // The node's own clocks both run on, so it sees no leap of theirs.
    let own = world.rig.clock.at(world.rig.clock.now + 2000 * MS);
    world.rig.group.note_own_clock(own);
    world.rig.clock.now = own.now;
    world.rig.writer.doubt_time();
    world.rig.run_ms(5);
    world.ping_at_once();
    assert!(!world.runs_after(400 * MS, world.step(300)));
}

#[test]
fn a_call_expires_on_time_after_an_outage_that_two_clocks_could_not_measure() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.rig.finish_upgrade();
    world.run_ms(1000);
    let late = world.step(1000);
    world.rig.clock.now = world.rig.clock.now + 2000 * MS;
    world.rig.writer.doubt_time();
    world.rig.restart_node();
    let mut behind = world.rig.clock;
    behind.wall = behind.wall - 600_000 * MS;
    world.rig.group.set_agreed_time(behind, 602_000 * MS);
    [world.ticker, world.player] = [1, 2].map(|player| world.rig.join(hello(player, &[])));
    assert!(!world.runs(late));
}

#[test]
fn a_call_expires_on_time_on_a_node_that_had_no_client_when_the_world_lost_a_step() {
    for lost in [Duration::ZERO, 2000 * MS] {
        let mut world = SlowWorld::new(Duration::ZERO);
        world.names_reading = true;
        world.rig.finish_upgrade();
        world.run_ms(1000);
        let [short, long] = [1000, 3000].map(|life| world.step(life));
        let rig = &mut world.rig;
        rig.restart_node();
        rig.group.set_agreed_time(rig.clock, Duration::ZERO);
        rig.run_ms(5);
        // The clocks are set back by as long as the outage lasts, so the world is never ahead of them.
        let own = rig.clock.at(rig.clock.now + lost);
        rig.group.note_own_clock(own);
        rig.clock.now = own.now;
        rig.group.set_agreed_time(rig.clock, Duration::ZERO);
        rig.writer.doubt_time();
        rig.run_ms(5);
        [world.ticker, world.player] = [1, 2].map(|player| rig.join(hello(player, &[])));
        let ran = [short, long].map(|step| world.runs(step));
        assert_eq!(ran, [lost.is_zero(), true], "{lost:?}");
    }
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "it ran late")]
fn a_call_expires_on_time_after_a_small_jump_of_its_nodes_steady_clock() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.run_ms(4000);
    world.rig.clock.now = world.rig.clock.now + 200 * MS;
    world.ping_at_once();
    assert!(!world.runs_after(450 * MS, world.step(300)), "it ran late");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "it was refused early")]
fn a_reading_from_before_the_clocks_went_forward_expires_no_call() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.ping();
    world.rig.clock.wall = world.rig.clock.wall + 2000 * MS;
    world.run_ms(100);
    assert!(world.runs(world.step(1000)), "it was refused early");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "it was refused early")]
fn a_reading_from_before_the_clocks_were_wrong_for_a_while_expires_no_call() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.ping();
    let right = world.rig.clock;
    world.to_lose = 30_000 * MS;
    world.run_ms(6000);
    (world.to_lose, world.rig.clock) = (Duration::ZERO, right.at(world.rig.clock.now));
    for _ in 0..4 {
        world.run_ms(1000);
        world.ignore_a_pong();
    }
    assert!(world.runs(world.step(500)), "it was refused early");
}

/// Expected to fail, as docs/known-issues.md says. The node hears just what it would after no outage at all.
#[test]
#[should_panic(expected = "it ran late")]
fn a_saved_call_expires_though_no_node_saw_the_clocks_go_back() {
    let mut world = SlowWorld::new(Duration::ZERO);
    world.names_reading = true;
    world.run_ms(1000);
    let saved = world.step(1000);
    world.rig.clock.now = world.rig.clock.now + 2000 * MS;
    world.rig.restart_node();
    (world.rig.group).set_agreed_time(world.rig.clock, Duration::ZERO);
    [world.ticker, world.player] = [1, 2].map(|player| world.rig.join(hello(player, &[])));
    assert!(!world.runs(saved), "it ran late");
}
