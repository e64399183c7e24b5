//! The directory and the nodes' samples against random clusters with slow machines, in steps of one sample.
//!
//! A node's frames wait longer the more players it has. Past its limit it falls behind and its link
//! queues, so a node that is given too many looks slow itself. That is how relief has caused collapses.

use super::*;
use std::ops::Range;
use worldkeep_cluster::EdgeId;

const SEEDS: Range<u64> = 0..40;
const LONG_RUNS_STEP: usize = 5;
const STEP: f32 = 0.25;
/// In seconds, as are all times here.
const HOLD_MAX: f32 = 0.035;
/// A real node estimates its room by this.
const WAIT_MAX: f32 = 0.028;
const FAILING_ATTEMPTS: f32 = 0.05;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Sickness {
    #[default]
    None,
    /// The mean wait for the machine, in every step.
    Starved(f32),
    /// A stall of this length, once in so many steps.
    Stalling(f32, u32),
    SlowLink(f32),
    /// The usual wait for a machine that is shared, where one step in a hundred is ten times as bad.
    Shared(f32),
}

#[derive(Default)]
struct Node {
    sickness: Sickness,
    players: u32,
    /// With so many players, its frames wait for the longest hold.
    limit: f32,
    /// Whether its frames give no sign of that, until it falls behind.
    hides_limit: bool,
    backlog: f32,
    /// Of the last second.
    delays: [f32; 4],
    arrivals: u64,
    new_arrivals: u32,
    slowness: Samples,
    round_trips: Samples,
    advice: Advice,
    /// How many it may ask in a step.
    pace: u32,
}

struct Cluster {
    /// The first is the primary.
    nodes: Vec<Node>,
    threads: u32,
    /// The players that each node began with.
    each: u32,
    directory: Directory,
    random: fastrand::Rng,
    step: u32,
    advised_at: u32,
    moves: u32,
}

fn seconds(time: f32) -> Duration {
    Duration::from_secs_f32(time)
}

impl Cluster {
    /// Every node could serve so many times its players.
    fn new(seed: u64, counts: Range<usize>, room: Range<f32>) -> Cluster {
        let mut random = fastrand::Rng::with_seed(seed);
        let (count, threads) = (random.usize(counts), random.u32(2..5));
        let players = threads * random.u32(100..800);
        let node = |_| Node {
            players,
            limit: players as f32 * (room.start + random.f32() * (room.end - room.start)),
            ..Node::default()
        };
        let mut directory = Directory::new(16);
        directory.lead(Moment(0), EdgeId(0).into());
        let mut cluster = Cluster {
            nodes: (0..count).map(node).collect(),
            threads,
            each: players,
            directory,
            random,
            step: 0,
            advised_at: 0,
            moves: 0,
        };
        let phase = cluster.random.u32(0..4);
        cluster.run(10.0 + phase as f32 * STEP);
        assert_eq!(cluster.moves, 0, "a sound cluster is left alone");
        cluster
    }

    fn between(&mut self, range: Range<f32>) -> f32 {
        range.start + self.random.f32() * (range.end - range.start)
    }

    fn steady_sickness(&mut self) -> Sickness {
        // A slow primary hides a link that is no slower than its own stalls, until it hands over.
        match self.random.bool() || self.nodes[0].sickness != Sickness::None {
            true => Sickness::Starved(self.between(0.004..0.05)),
            false => Sickness::SlowLink(self.between(0.04..0.24)),
        }
    }

    /// Makes so many nodes sick, and returns them. The primary has no link to itself.
    fn sicken(&mut self, count: usize) -> Vec<usize> {
        let mut all = Vec::from_iter(0..self.nodes.len());
        self.random.shuffle(&mut all);
        all.truncate(count);
        if all.contains(&0) {
            self.nodes[0].sickness = Sickness::Starved(0.009);
        }
        for &at in &all {
            self.nodes[at].sickness = self.steady_sickness();
        }
        all
    }

    fn players_on(&self, nodes: &[usize]) -> u32 {
        nodes.iter().map(|&at| self.nodes[at].players).sum()
    }

    fn players(&self) -> Vec<u32> {
        self.nodes.iter().map(|it| it.players).collect()
    }

    fn sound_backlog(&self) -> f32 {
        let sound = (self.nodes.iter()).filter(|it| it.sickness == Sickness::None);
        sound.map(|it| it.backlog).fold(0.0, f32::max)
    }

    fn measure(&mut self, at: usize) -> Report {
        let (noise, jitter) = (self.between(0.5..1.5), self.between(0.9..1.1));
        // Nearly a normal distribution, with a deviation of one.
        let luck = (0..3).map(|_| self.between(-1.0..1.0)).sum::<f32>();
        let node = &mut self.nodes[at];
        // An arrival is as much work as a player is in a second.
        let work = node.players as f32 + std::mem::take(&mut node.new_arrivals) as f32 / STEP;
        let growth = STEP * (work / node.limit - 1.3).clamp(-1.0, 1.0);
        node.backlog = (node.backlog + growth).clamp(0.0, 2.0);
        let (slowness, link) = match node.sickness {
            Sickness::Starved(wait) => (wait, wait),
            Sickness::Stalling(stall, steps) if (self.step + at as u32).is_multiple_of(steps) => {
                (stall * stall / 2.0 / STEP, stall / 2.0)
            }
            Sickness::SlowLink(delay) => (0.0, delay),
            Sickness::Shared(wait) => (wait * luck.exp(), wait * luck.exp()),
            Sickness::None | Sickness::Stalling(..) => (0.0, 0.0),
        };
        node.slowness.add(seconds((0.0002 + slowness) * noise));
        (node.round_trips).add(seconds(0.002 * noise + link + node.backlog));
        let load = node.players as f32 / node.limit;
        let hold = HOLD_MAX * jitter * load * if node.hides_limit { 0.3 } else { 1.0 };
        let waited = (hold.max(0.002) + node.backlog) / WAIT_MAX;
        node.delays.rotate_right(1);
        node.delays[0] = hold.min(HOLD_MAX) + node.backlog + slowness.min(0.1);
        let least_delay = node.delays.into_iter().fold(f32::INFINITY, f32::min);
        Report {
            names: vec![at.to_string()],
            is_open: true,
            threads: self.threads,
            players: node.players,
            arrivals: node.arrivals,
            load: Load {
                // Too full for the primary to give its players away, and no sign of any limit.
                fullness: 0.45 * node.players as f32 / self.each as f32,
                delay: seconds(node.delays.iter().sum::<f32>() * STEP),
                lasting_delay: seconds(least_delay) * u32::from(growth >= 0.0),
            },
            players_max: Later(Some(
                (node.players.max(1) as f32 / waited.max(waited.sqrt())) as u32,
            )),
            symptoms: Later(Symptoms {
                slowness: node.slowness.symptom(),
                round_trip: node.round_trips.symptom().filter(|_| at > 0),
            }),
            ..Report::default()
        }
    }

    fn run(&mut self, time: f32) {
        (0..(time / STEP).round() as u32).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.step += 1;
        (0..self.nodes.len()).for_each(|at| self.send_from(at));
        let now = Moment(0) + SAMPLE_PERIOD * self.step;
        let mut is_due = self.step >= self.advised_at + 4;
        for at in 0..self.nodes.len() {
            let (report, peer) = (self.measure(at), EdgeId(at as u64).into());
            if (self.step + at as u32).is_multiple_of(4)
                || lateness::is_notable(report.load.delay, &report.symptoms.0)
            {
                self.directory.note(now, peer, report);
                is_due |= self.directory.has_grown_slow(peer);
            }
        }
        if is_due {
            self.advised_at = self.step;
            let all = self.directory.advise_for_period(now);
            for (node, (_, advice)) in self.nodes.iter_mut().zip(all) {
                (node.pace, node.advice) =
                    ((1.25 * STEP * advice.send as f32).ceil() as u32, advice);
            }
        }
    }

    fn send_from(&mut self, from: usize) {
        let node = &mut self.nodes[from];
        let asks =
            (node.pace.min(node.advice.send)).min(node.players.saturating_sub(node.advice.share));
        node.advice.send -= asks;
        let (destinations, is_late) = (node.advice.destinations.clone(), node.advice.is_late);
        let total = destinations.iter().map(|it| it.room).sum::<u32>();
        for _ in 0..asks {
            let mut left = i64::from(self.random.u32(..total.max(1)));
            let chosen = destinations.iter().find(|it| {
                left -= i64::from(it.room);
                left < 0
            });
            let any = &destinations[self.random.usize(..destinations.len())];
            let to = &mut self.nodes[chosen.unwrap_or(any).names[0].parse::<usize>().unwrap()];
            let has_place = to.players < to.advice.share + to.advice.spare_places.0;
            if (has_place || is_late) && !to.advice.is_late && self.random.f32() > FAILING_ATTEMPTS
            {
                (to.players, to.new_arrivals) = (to.players + 1, to.new_arrivals + 1);
                to.arrivals += 1;
                self.nodes[from].players -= 1;
                self.moves += 1;
            }
        }
    }
}

#[test]
fn slow_nodes_are_emptied_within_three_seconds_and_stay_empty_until_they_are_well() {
    for seed in SEEDS {
        let mut cluster = Cluster::new(seed, 3..22, 2.2..4.0);
        let (count, each) = (cluster.nodes.len(), cluster.each);
        let sick = cluster
            .random
            .usize(1..=(count / 3).min(12_000 / each as usize));
        let sick = cluster.sicken(sick);
        let (all, leavers) = (each * count as u32, cluster.players_on(&sick));
        cluster.run(3.0);
        let players = cluster.players();
        assert!(
            cluster.players_on(&sick) <= all / 100,
            "seed {seed}: {sick:?} of {players:?}"
        );
        cluster.run(2.0);
        for _ in 0..200 {
            cluster.run(0.5);
            assert!(cluster.players_on(&sick) <= 1, "seed {seed}");
            assert_eq!(cluster.sound_backlog(), 0.0, "seed {seed}");
        }
        assert!(
            cluster.moves <= leavers * 3 / 2,
            "seed {seed}: {} moves",
            cluster.moves
        );
        (cluster.nodes.iter_mut()).for_each(|it| it.sickness = Sickness::None);
        cluster.run(90.0);
        let (players, moves) = (cluster.players(), cluster.moves);
        assert!(
            players[1..].iter().all(|&it| it > each * 3 / 4),
            "seed {seed}: {players:?}"
        );
        cluster.run(60.0);
        assert_eq!(cluster.moves, moves, "seed {seed}");
    }
}

#[test]
fn a_node_that_stalls_again_and_again_is_emptied_and_one_or_two_stalls_move_nobody() {
    for seed in SEEDS {
        let mut cluster = Cluster::new(seed, 3..12, 2.2..4.0);
        let at = cluster.random.usize(..cluster.nodes.len());
        for _ in 0..2 {
            cluster.nodes[at].sickness = Sickness::Stalling(cluster.between(0.05..3.0), 1);
            cluster.run(STEP);
            cluster.nodes[at].sickness = Sickness::None;
            cluster.run(2.0);
        }
        cluster.run(12.0);
        assert_eq!(cluster.moves, 0, "seed {seed}");
        let steps = cluster.random.u32(1..9);
        let stall = cluster.between(0.3..0.7) * steps as f32 * STEP;
        cluster.nodes[at].sickness = Sickness::Stalling(stall, steps);
        cluster.run(4.0 + 3.0 * steps as f32 * STEP);
        for _ in 0..100 {
            cluster.run(1.0);
            assert!(cluster.nodes[at].players <= 1, "seed {seed}");
        }
    }
}

#[test]
fn nobody_moves_where_all_are_equally_slow() {
    for seed in SEEDS {
        let mut cluster = Cluster::new(seed, 2..22, 1.3..1.7);
        for _ in 0..6 {
            let sickness = match cluster.random.u32(0..5) {
                0 => Sickness::None,
                2 => Sickness::Shared(cluster.between(0.001..0.004)),
                1 => Sickness::Stalling(cluster.between(0.02..0.5), cluster.random.u32(1..9)),
                3 => Sickness::SlowLink(cluster.between(0.04..0.24)),
                _ => cluster.steady_sickness(),
            };
            (cluster.nodes.iter_mut()).for_each(|it| it.sickness = sickness);
            let time = cluster.between(0.5..20.0);
            cluster.run(time);
            assert_eq!(cluster.moves, 0, "seed {seed}: {sickness:?}");
        }
    }
}

#[test]
fn links_that_meet_the_stalls_of_a_slow_primary_are_not_slow() {
    for seed in SEEDS {
        let mut cluster = Cluster::new(seed, 4..12, 2.2..4.0);
        let wait = cluster.between(0.004..0.02);
        cluster.nodes[0].sickness = Sickness::Starved(wait);
        cluster.nodes[1].sickness = Sickness::SlowLink(3.5 * wait);
        cluster.run(10.0);
        assert!(cluster.nodes[0].players <= 1, "seed {seed}");
        assert!(cluster.nodes[1].players > cluster.each, "seed {seed}");
    }
}

#[test]
fn few_players_are_on_slow_nodes_while_slowness_comes_and_goes() {
    for seed in SEEDS.step_by(LONG_RUNS_STEP) {
        let mut cluster = Cluster::new(seed, 18..19, 1.7..2.2);
        let all = cluster.each * 18;
        let mut sick = cluster.sicken(5);
        let mut changed_at = 0;
        for second in 1..300 {
            cluster.run(1.0);
            let players = cluster.players();
            let is_settled = second >= changed_at + 6;
            assert!(
                !is_settled || cluster.players_on(&sick) <= all / 100,
                "seed {seed}, second {second}: {sick:?} of {players:?}"
            );
            assert!(cluster.sound_backlog() < 0.1, "seed {seed}: {players:?}");
            let next = cluster.random.usize(1..18);
            if is_settled && cluster.random.u32(0..8) == 0 && !sick.contains(&next) {
                cluster.nodes[sick.remove(0)].sickness = Sickness::None;
                cluster.nodes[next].sickness = cluster.steady_sickness();
                sick.push(next);
                changed_at = second;
            }
        }
    }
}

#[test]
fn nodes_that_are_short_of_packets_take_only_those_whom_they_can_serve_and_from_the_slowest() {
    for seed in SEEDS.step_by(LONG_RUNS_STEP) {
        let mut cluster = Cluster::new(seed, 8..40, 1.0..1.3);
        let count = cluster.nodes.len();
        let sick = cluster.sicken(count / 3);
        (sick.iter()).for_each(|&at| cluster.nodes[at].sickness = Sickness::Starved(0.005));
        cluster.nodes[sick[0]].sickness = Sickness::Starved(0.1);
        for _ in 0..120 {
            cluster.run(0.5);
            assert!(
                cluster.sound_backlog() < 0.1,
                "seed {seed}: {:?}",
                cluster.players()
            );
        }
        let (players, moves) = (cluster.players(), cluster.moves);
        assert!(
            players[sick[0]] < players[sick[1]] / 2 + 2,
            "seed {seed}: {sick:?} of {players:?}"
        );
        cluster.run(120.0);
        assert!(
            cluster.moves - moves <= moves / 4,
            "seed {seed}: {moves}, {}",
            cluster.moves
        );
    }
}

#[test]
fn nodes_that_were_wrong_about_their_room_recover_and_seldom_err_again() {
    for seed in SEEDS.step_by(LONG_RUNS_STEP) {
        let mut cluster = Cluster::new(seed, 6..40, 0.85..1.0);
        (cluster.nodes.iter_mut()).for_each(|it| it.hides_limit = true);
        cluster.run(2.0);
        let (count, each) = (cluster.nodes.len(), cluster.each);
        cluster.sicken(count / 3);
        let mut seconds_behind = 0;
        for _ in 0..600 {
            cluster.run(1.0);
            seconds_behind += u32::from(cluster.sound_backlog() > 0.1);
        }
        assert!(seconds_behind <= 90, "seed {seed}: {seconds_behind} s");
        assert!(
            cluster.moves < 3 * each * count as u32,
            "seed {seed}: {} moves",
            cluster.moves
        );
    }
}

#[test]
fn nodes_that_are_late_only_because_they_are_full_make_no_other_late() {
    for seed in SEEDS.step_by(LONG_RUNS_STEP) {
        let mut cluster = Cluster::new(seed, 4..40, 1.0..1.6);
        let (count, each) = (cluster.nodes.len(), cluster.each);
        let weak = cluster.random.usize(1..=count / 3);
        for at in 1..=weak {
            cluster.nodes[at].limit = each as f32 * cluster.between(0.5..0.75);
        }
        let mut seconds_behind = 0;
        for _ in 0..600 {
            cluster.run(1.0);
            let others = cluster.nodes[weak + 1..].iter();
            assert!(
                others.map(|it| it.backlog).fold(0.0, f32::max) < 0.1,
                "seed {seed}"
            );
            seconds_behind += u32::from(cluster.nodes[1].backlog > 0.1);
        }
        assert!(
            seconds_behind <= 60,
            "seed {seed}: {seconds_behind} s, {weak} of {:?}",
            cluster.players()
        );
        assert!(
            cluster.moves < 12 * each * weak as u32,
            "seed {seed}: {} moves",
            cluster.moves
        );
    }
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the slightly slow node keeps")]
fn a_node_whose_host_withholds_a_third_of_its_time_in_short_stalls_is_emptied() {
    let mut cluster = Cluster::new(0, 6..7, 3.0..4.0);
    cluster.nodes[1].sickness = Sickness::Starved(0.0005);
    cluster.run(20.0);
    let players = cluster.nodes[1].players;
    assert!(
        players <= 1,
        "the slightly slow node keeps {players} players"
    );
}
