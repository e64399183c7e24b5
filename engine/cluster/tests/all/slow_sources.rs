//! Edges whose sources are slow, and not dead. All times are simulated.
//!
//! No edge can expect a commit before the primary has it. So an edge's calls are compared with calls
//! that are made on the primary at the same time, and that cross no link.

use std::time::Duration;

use worldkeep_cluster::Tuning;

use crate::harness::{Cluster, FIRST_EDGE, Name, Rhythm, ms};
use crate::links::give_clients;

/// With the harness's own delay, a link takes about 1 ms.
const LINK: Duration = Duration::from_micros(850);
const STEP: Duration = Duration::from_micros(500);

/// How long a starved machine stands still, and how long it then runs, in milliseconds.
const RHYTHMS: [(u64, u64); 4] = [(30, 20), (12, 8), (25, 75), (60, 140)];

struct World {
    cluster: Cluster,
    primary: Name,
    standbys: [Name; 2],
    edges: Vec<Name>,
    /// Nodes whose calls are not timed.
    sick: Vec<Name>,
}

/// What a stretch of play has shown.
#[derive(Debug)]
struct Played {
    /// By how much the healthy edges' calls took longer than the primary's.
    extra_mean: f64,
    extra_p99: f64,
    source_changes: usize,
    most_on_primary: usize,
    /// The bytes that the voters sent.
    sent: u64,
}

impl World {
    fn new(seed: u64, edges: u32) -> Self {
        Self::tuned(seed, edges, Tuning::default())
    }

    fn tuned(seed: u64, edges: u32, tuning: Tuning) -> Self {
        let mut cluster = Cluster::new(seed, tuning, 0);
        cluster.network.delay = LINK;
        let edges = Vec::from_iter(FIRST_EDGE..FIRST_EDGE + edges);
        edges.iter().for_each(|edge| cluster.start(*edge));
        give_clients(&mut cluster, &edges);
        cluster.settle();
        cluster.run(ms(12_000));
        let [primary, standbys @ ..] = cluster.roles();
        Self {
            cluster,
            primary,
            standbys,
            edges,
            sick: Vec::new(),
        }
    }

    fn starve(&mut self, nodes: &[Name], (stopped, running): (u64, u64)) {
        for &node in nodes {
            (self.cluster).starve(node, Some(Rhythm::random(ms(stopped), ms(running))));
            self.sick.push(node);
        }
    }

    fn cure(&mut self) {
        (self.sick.drain(..)).for_each(|node| self.cluster.starve(node, None));
    }

    /// How many edges the primary and each standby feed.
    fn fed(&self) -> [usize; 3] {
        [self.primary, self.standbys[0], self.standbys[1]]
            .map(|it| self.cluster.status(it).children)
    }

    /// Gives the edges 3 s to find their places, and returns what the 3 s after that show.
    fn adapt_and_play(&mut self) -> Played {
        let before = self.play(ms(3_000));
        let mut played = self.play(ms(3_000));
        played.most_on_primary = played.most_on_primary.max(before.most_on_primary);
        played
    }

    fn sources(&self) -> Vec<Option<Name>> {
        Vec::from_iter(self.edges.iter().map(|edge| self.cluster.source(*edge)))
    }

    fn voters_sent(&self) -> u64 {
        let sent = [1, 2, 3].map(|voter| self.cluster.status(voter).counters.bytes_sent);
        sent.iter().sum()
    }

    /// Every 2 ms, the primary and one healthy edge each make a call.
    fn play(&mut self, duration: Duration) -> Played {
        let healthy = Vec::from_iter(
            self.edges
                .iter()
                .filter(|it| !self.sick.contains(it))
                .copied(),
        );
        let (mut open, mut times) = (Vec::new(), [Vec::new(), Vec::new()]);
        let (mut sources, sent) = (self.sources(), self.voters_sent());
        let (mut source_changes, mut most_on_primary) = (0, 0);
        for step in 0..duration.as_micros() / STEP.as_micros() {
            if step % 4 == 0 {
                let edge = self.cluster.rng.choice(&healthy).copied();
                for node in edge.into_iter().chain([self.primary]) {
                    open.push((node, self.cluster.submit(node, 500), self.cluster.now));
                }
            }
            self.cluster.run(STEP);
            open.retain(|(node, input, at)| {
                let is_open = self.cluster.process(*node).unconfirmed.contains_key(input);
                if !is_open {
                    let took = self.cluster.now.since(*at).as_secs_f64() * 1e3;
                    times[usize::from(*node == self.primary)].push(took);
                }
                is_open
            });
            if step % 100 == 0 {
                let before = std::mem::replace(&mut sources, self.sources());
                source_changes += before.iter().zip(&sources).filter(|(a, b)| a != b).count();
                most_on_primary = most_on_primary.max(self.cluster.status(self.primary).children);
            }
        }
        let [on_edges, on_primary] = times.map(|mut times| {
            times.sort_by(f64::total_cmp);
            let mean = times.iter().sum::<f64>() / times.len() as f64;
            (
                mean,
                times.get(times.len() * 99 / 100).copied().unwrap_or(0.0),
            )
        });
        Played {
            extra_mean: on_edges.0 - on_primary.0,
            extra_p99: on_edges.1 - on_primary.1,
            source_changes,
            most_on_primary,
            sent: self.voters_sent() - sent,
        }
    }
}

impl Played {
    /// Two links are the least, and an edge that is fed by a relay has more.
    #[track_caller]
    fn assert_on_time(&self, has_relays: bool, case: impl std::fmt::Debug) {
        let (mean, p99) = if has_relays { (5.0, 8.0) } else { (3.0, 4.5) };
        assert!(
            self.extra_mean < mean && self.extra_p99 < p99,
            "{case:?}: {self:?}"
        );
    }
}

#[test]
fn edges_leave_a_starved_standby_for_the_other_and_come_back() {
    for (seed, rhythm) in (0..).zip(RHYTHMS) {
        let edges = [18, 3][seed as usize % 2];
        let mut world = World::new(seed, edges);
        world.starve(&[world.standbys[1]], rhythm);
        let played = world.adapt_and_play();
        played.assert_on_time(false, rhythm);
        assert_eq!(world.fed(), [0, edges as usize, 0], "{rhythm:?}");
        world.cure();
        world.cluster.run(ms(14_000));
        let [on_primary, one, other] = world.fed();
        assert!(
            on_primary == 0 && one.abs_diff(other) < 2,
            "{:?}",
            world.fed()
        );
    }
}

#[test]
fn edges_leave_two_starved_standbys_for_the_primary_and_come_back() {
    for (seed, (rhythm, edges)) in (10..).zip([((30, 20), 18), ((30, 20), 3), ((60, 60), 3)]) {
        let mut world = World::new(seed, edges);
        world.starve(&{ world.standbys }, rhythm);
        world.adapt_and_play().assert_on_time(false, rhythm);
        assert_eq!(world.fed(), [edges as usize, 0, 0], "{rhythm:?}");
        world.cure();
        world.cluster.run(ms(14_000));
        assert_eq!(world.fed()[0], 0, "{rhythm:?}");
    }
}

#[test]
fn sixty_edges_are_on_time_beside_starved_standbys_and_spare_the_primary() {
    for starved in 1..=2 {
        let mut world = World::new(20, 60);
        world.starve(&{ world.standbys }[..starved], (30, 20));
        let played = world.adapt_and_play();
        played.assert_on_time(true, starved);
        assert!(played.most_on_primary <= 36, "{played:?}");
    }
}

#[test]
fn edges_follow_a_sickness_from_one_standby_to_the_other_again_and_again() {
    let mut world = World::new(30, 3);
    for round in 0..8 {
        world.starve(&[world.standbys[round % 2]], (30, 20));
        world.adapt_and_play().assert_on_time(false, round);
        assert_eq!(world.fed()[1 + round % 2], 0, "round {round}");
        world.cure();
    }
}

/// Either standby can feed ten edges, and is starved while it has more.
#[test]
fn edges_settle_between_two_standbys_that_are_slow_only_when_they_feed_many() {
    let mut world = World::new(40, 18);
    world.starve(&[world.standbys[0]], (30, 20));
    world.play(ms(3_000));
    let mut starved_turns = 0;
    for turn in 0..300 {
        world.cure();
        for standby in world.standbys {
            if world.cluster.status(standby).children > 10 {
                world.starve(&[standby], (30, 20));
            }
        }
        starved_turns += usize::from(turn >= 150 && !world.sick.is_empty());
        world.cluster.run_loaded(ms(200));
    }
    assert!(starved_turns < 15, "{starved_turns}");
}

#[test]
fn edges_leave_standbys_whose_links_to_them_grow_slow() {
    for slow in 1..=2 {
        let mut world = World::new(50, 18);
        (world.cluster.network).separate(&world.standbys[..slow], &world.edges, ms(40));
        world.adapt_and_play().assert_on_time(false, slow);
        assert_eq!(world.fed(), [[0, 0, 18], [18, 0, 0]][slow - 1]);
    }
}

/// A standby with a slow disk hears of a commit from the primary, which is two links later.
#[test]
fn a_standbys_slow_disk_state_or_link_to_the_primary_does_not_delay_its_edges() {
    let sicknesses: [fn(&mut Cluster, Name, Name); 3] = [
        |cluster, standby, _| cluster.machine(standby).disk_latency = ms(70),
        |cluster, standby, _| cluster.machine(standby).app_stalled_until = cluster.now + ms(60_000),
        |cluster, standby, primary| cluster.network.separate(&[standby], &[primary], ms(40)),
    ];
    for (seed, begin) in (60..).zip(sicknesses) {
        let mut world = World::new(seed, 6);
        begin(&mut world.cluster, world.standbys[0], world.primary);
        let played = world.adapt_and_play();
        assert!(
            played.extra_mean < 3.0 && played.extra_p99 < 6.0,
            "{seed}: {played:?}"
        );
        assert_eq!(played.most_on_primary, 0);
    }
}

#[test]
fn edges_leave_starved_relays_which_then_feed_nobody() {
    let tuning = Tuning {
        voter_fanout: 4,
        ..Tuning::default()
    };
    let mut world = World::tuned(70, 18, tuning);
    let is_relay = |world: &World, edge: Name| world.cluster.status(edge).children > 0;
    let relays = Vec::from_iter(
        world
            .edges
            .iter()
            .copied()
            .filter(|it| is_relay(&world, *it)),
    );
    world.starve(&relays[..3], (30, 20));
    world.adapt_and_play().assert_on_time(true, "relays");
    world.play(ms(3_000));
    assert!(world.sick.iter().all(|it| !is_relay(&world, *it)));
    assert_eq!(world.play(ms(3_000)).source_changes, 0);
}

#[test]
fn nothing_moves_where_no_source_is_better() {
    let choices: [fn(&World) -> Vec<Name>; 4] = [
        |_| Vec::new(),
        |world| world.edges.clone(),
        |_| vec![1, 2, 3],
        |world| world.cluster.up(),
    ];
    for (seed, choose) in (80..).zip(choices) {
        for rhythm in [(12, 8), (20, 20)] {
            let mut world = World::new(seed, 6);
            world.starve(&choose(&world), rhythm);
            let played = world.play(ms(10_000));
            let moved = (played.source_changes, played.most_on_primary);
            assert_eq!(moved, (0, 0), "{seed}, {rhythm:?}");
        }
    }
}

#[test]
fn the_primary_draws_no_edges_where_all_voters_are_slow_by_turns() {
    let mut world = World::new(90, 3);
    world.starve(&[1, 2, 3], (12, 8));
    world.play(ms(10_000));
    for turn in 0..6 {
        world.cure();
        let starved = Vec::from_iter((1..=3).filter(|voter| *voter != 1 + turn % 3));
        world.starve(&starved, (12, 8));
        assert_eq!(world.play(ms(3_000)).most_on_primary, 0, "turn {turn}");
    }
}

/// A host that withholds CPU time does so in spells, with lulls of a few seconds.
#[test]
fn edges_do_not_go_back_to_starved_standbys_in_each_lull() {
    for starved in 1..=2 {
        let mut world = World::new(100, 6);
        let mut source_changes = 0;
        for spell in 0..5 {
            world.starve(&{ world.standbys }[..starved], (30, 20));
            let in_spell = world.play(ms(5_000)).source_changes;
            world.cure();
            let in_lull = world.play(ms(4_000)).source_changes;
            source_changes += in_lull + if spell > 0 { in_spell } else { 0 };
        }
        assert_eq!(source_changes, 0, "{starved} starved");
    }
}

type Sickness = (String, Box<dyn Fn(&mut World)>);

fn sicknesses() -> Vec<Sickness> {
    let mut all: Vec<Sickness> = vec![("none".into(), Box::new(|_| {}))];
    for rhythm in RHYTHMS.into_iter().chain([(5, 10)]) {
        let mut add = |name: &str, nodes: fn(&World) -> Vec<Name>| {
            all.push((
                format!("{name} {rhythm:?}"),
                Box::new(move |world| world.starve(&nodes(world), rhythm)),
            ))
        };
        add("standby", |it| vec![it.standbys[0]]);
        add("standbys", |it| it.standbys.to_vec());
        add("voters", |_| vec![1, 2, 3]);
    }
    for round_trip in [10, 40] {
        let mut add = |name: &str, ends: fn(&World) -> (Vec<Name>, Vec<Name>)| {
            all.push((
                format!("{name} {round_trip}"),
                Box::new(move |world| {
                    let (these, those) = ends(world);
                    (world.cluster.network).separate(&these, &those, ms(round_trip))
                }),
            ))
        };
        add("link down", |it| (vec![it.standbys[0]], it.edges.clone()));
        add("links down", |it| (it.standbys.to_vec(), it.edges.clone()));
        add("link up", |it| (vec![it.standbys[0]], vec![it.primary]));
    }
    all.push((
        "disk".into(),
        Box::new(|it| it.cluster.machine(it.standbys[0]).disk_latency = ms(70)),
    ));
    all.push((
        "app".into(),
        Box::new(|it| {
            it.cluster.machine(it.standbys[0]).app_stalled_until = it.cluster.now + ms(60_000)
        }),
    ));
    all
}

#[test]
#[ignore = "prints a table"]
fn delay_by_sickness() {
    for edges in [3, 18, 60] {
        std::thread::scope(|scope| {
            let rows = Vec::from_iter((0..sicknesses().len()).map(|row| {
                scope.spawn(move || {
                    let (name, begin) = &sicknesses()[row];
                    let mut world = World::new(900 + row as u64, edges);
                    begin(&mut world);
                    world.play(ms(3_000));
                    let it = world.play(ms(5_000));
                    let fed = world.fed();
                    format!(
                        "{edges:2} {name:24} mean {:5.1} p99 {:5.1} changes {:3} primary {:2} copies {:.2} {fed:?} {}",
                        it.extra_mean, it.extra_p99, it.source_changes, it.most_on_primary,
                        it.sent as f64 / (5_000.0 * 520.0 * f64::from(edges + 2)), world.cluster.leader() == Some(world.primary)
                    )
                })
            }));
            (rows.into_iter()).for_each(|row| println!("{}", row.join().unwrap()));
        });
    }
}
