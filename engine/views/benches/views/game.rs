//! One node's share of a world of 40,000 players, with views, rules and densities like Emberfall's.

use crate::tables::game;
use crate::{Bench, Times, connection, numbered, report, report_time, row};
use fastrand::Rng;
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::Value;
use worldkeep_views::{Has, Limits, Update, Views};

const PLAYERS: u32 = 40_000;
const CONNECTIONS: u32 = 19_000;
/// As small a share of the players as 1,000 are of 200,000.
const EDGE_CONNECTIONS: u32 = 200;
const EDGE_COMMITS: u32 = 1_800_000;
const EDGE_BATCH: u32 = 300;
const CELLS: u32 = 100;
/// With the resources, which are alike.
const MONSTERS: u32 = 350_000;

struct Players {
    rng: Rng,
    cells: Vec<(u32, u32)>,
}

fn queries(me: u32) -> Vec<(QueryId, Query)> {
    let around = |table| {
        format!(
            "SELECT t.* FROM {table} t JOIN avatar me ON t.cell_x BETWEEN me.cell_x - :radius AND me.cell_x + :radius \
             AND t.cell_y BETWEEN me.cell_y - :radius AND me.cell_y + :radius WHERE me.id = :me"
        )
    };
    let near =
        ["avatar", "monster", "resource"].map(|table| Query::new(around(table)).bind("radius", 1));
    let own = [
        "SELECT * FROM character WHERE id = :me",
        "SELECT c.* FROM character c JOIN character me ON c.guild = me.guild WHERE me.id = :me",
        "SELECT * FROM item WHERE owner = :me",
        "SELECT * FROM location WHERE entity = :me OR chunk = :me",
        "SELECT * FROM score WHERE id IN (0, :me % 8000, :me % 700, :me % 60, :me % 5)",
    ];
    numbered(
        near.into_iter()
            .chain(own.map(Query::new))
            .map(|query| query.bind("me", me)),
    )
}

fn resident_bytes() -> usize {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    pages
        .split(' ')
        .nth(1)
        .and_then(|n| n.parse().ok())
        .unwrap_or(0usize)
        * 4096
}

impl Players {
    fn new() -> Players {
        let mut rng = Rng::with_seed(1);
        let cells = (0..PLAYERS)
            .map(|_| (rng.u32(..CELLS), rng.u32(..CELLS)))
            .collect();
        Players { rng, cells }
    }

    /// 14 calls in 100 cross into another cell.
    fn call(&mut self) -> (bool, (&'static str, Vec<Value>)) {
        self.call_among(100)
    }

    /// The first 82 kinds are steps.
    fn call_among(&mut self, kinds: u8) -> (bool, (&'static str, Vec<Value>)) {
        let (n, value) = (self.rng.u32(..PLAYERS), self.rng.u32(..1 << 14));
        let (kind, (x, y)) = (self.rng.u8(..kinds), &mut self.cells[n as usize]);
        if kind < 14 {
            let along = if self.rng.bool() { &mut *x } else { &mut *y };
            *along = if *along == 0 || self.rng.bool() && *along < CELLS - 1 {
                *along + 1
            } else {
                *along - 1
            };
        }
        let row = match kind {
            0..82 => ("avatar", row![n, *x, *y, value]),
            82..91 => ("item", row![n * 25, n, value]),
            91..97 => ("character", row![n, guild(n), value]),
            _ => ("score", row![n % 8000, value]),
        };
        (kind < 14 && n < CONNECTIONS, row)
    }

    /// Returns the times of the commits that moved a view on this node, and of the others.
    fn play(&mut self, bench: &mut Bench, commits: usize) -> [Times; 2] {
        let mut times = [Times::default(), Times::default()];
        for _ in 0..commits / 60 {
            let (shifts, rows): (Vec<_>, Vec<_>) = (0..60).map(|_| self.call()).unzip();
            for (shift, time) in shifts.into_iter().zip(bench.commit(rows.into_iter())) {
                times[usize::from(!shift)].0.push(time);
            }
        }
        times
    }
}

fn guild(character: u32) -> Option<u32> {
    (character % 100 < 44).then_some(character % 2000)
}

fn world(players: &Players) -> Bench {
    let mut schema = game();
    let like_monsters = schema.table_named("monster").unwrap().clone();
    let resource = schema
        .tables
        .iter_mut()
        .find(|t| t.name == "resource")
        .unwrap();
    (resource.columns, resource.indexes) = (like_monsters.columns, like_monsters.indexes);
    let mut rng = players.rng.clone();
    let avatars = (0..)
        .zip(&players.cells)
        .map(|(n, &(x, y)): (u32, _)| ("avatar", row![n, x, y, 0]));
    let rows = avatars
        .chain((0..MONSTERS).map(|n| {
            (
                if n < 50_000 { "monster" } else { "resource" },
                row![n, rng.u32(..CELLS), rng.u32(..CELLS), 100],
            )
        }))
        .chain((0..PLAYERS).map(|n| ("player", row![connection(n).1.identity, n])))
        .chain((0..100_000).map(|n| ("character", row![n, guild(n), 0])))
        .chain((0..2_500_000).map(|n| ("item", row![n, n / 25, 0])))
        .chain((0..8000).map(|n| ("score", row![n, 0])));
    Bench::new(schema, rows)
}

/// A node that takes every commit, of which few or none touch its connections.
pub fn edge() {
    let mut players = Players::new();
    let mut bench = world(&players);
    let mut measure = |bench: &mut Bench, name: &str, with_views: bool| {
        let mut time = Duration::ZERO;
        for _ in 0..EDGE_COMMITS / EDGE_BATCH {
            let batch = bench.batch((0..EDGE_BATCH).map(|_| players.call().1));
            time += bench.apply(&batch, with_views);
        }
        report(
            name,
            time.as_secs_f64() * 1e6 / f64::from(EDGE_COMMITS),
            "us",
        );
    };
    measure(&mut bench, "edge/apply_alone", false);
    bench.world.keep_added_indexes();
    bench.views = Views::new(&bench.world, Limits::default());
    measure(&mut bench, "edge/no_viewers", true);
    (0..EDGE_CONNECTIONS).for_each(|n| _ = bench.subscribe(n, queries(n)));
    measure(&mut bench, "edge/few_viewers", true);
}

/// Nearly all calls are steps, and a tick of 2,500 monsters follows each 3,000 of them.
pub fn action() {
    const ROUNDS: u32 = 300;
    let mut players = Players::new();
    let (mut bench, mut rng) = (world(&players), players.rng.clone());
    let monsters = Vec::from_iter((0..50_000u32).map(|n| (n, rng.u32(..CELLS), rng.u32(..CELLS))));
    let mut ticks = monsters.chunks(2500).cycle();
    for [had, connections] in [[0, 0], [0, 1000], [1000, PLAYERS / 3]] {
        (had..connections).for_each(|n| _ = bench.subscribe(n, queries(n)));
        let (mut call_time, mut tick_time) = (Duration::ZERO, Duration::ZERO);
        for moved in ticks.by_ref().take(ROUNDS as usize) {
            for _ in 0..3000 / EDGE_BATCH {
                let batch = bench.batch((0..EDGE_BATCH).map(|_| players.call_among(84).1));
                call_time += bench.apply(&batch, true);
            }
            let tick = bench.tick(
                moved
                    .iter()
                    .map(|&(n, x, y)| ("monster", row![n, x, y, rng.u32(..1 << 14)])),
            );
            tick_time += bench.apply(&tick, true);
        }
        assert_eq!(bench.views.take_evicted(), []);
        report_time(
            &format!("action/{connections}_viewers/call"),
            call_time / (3000 * ROUNDS),
        );
        report_time(
            &format!("action/{connections}_viewers/ticks_row"),
            tick_time / (2500 * ROUNDS),
        );
    }
}

pub fn run() {
    let mut players = Players::new();
    let mut bench = world(&players);
    let [_, unwatched] = players.play(&mut bench, 600_000);
    unwatched.report("game/commit_unwatched");

    let (before, work_before) = (resident_bytes(), bench.views.work());
    Times(
        (0..CONNECTIONS)
            .map(|n| bench.subscribe(n, queries(n)))
            .collect(),
    )
    .report("game/login");
    let (bytes, topics) = (resident_bytes() - before, bench.views.statistics().topics);
    report(
        "game/viewer_memory",
        bytes as f64 / f64::from(CONNECTIONS),
        "B",
    );
    report("game/topics", topics as f64, "topics");
    let read = (bench.views.work() - work_before) as f64 / f64::from(CONNECTIONS);
    report("game/login/reads", read, "rows");

    (bench.deliveries, bench.fanout_time) = Default::default();
    let [shifts, others] = players.play(&mut bench, 1_200_000);
    Times([&shifts.0[..], &others.0].concat()).report("game/commit");
    shifts.report("game/commit_moving_a_view");
    others.report("game/commit_moving_none");
    let each = bench.fanout_time.as_secs_f64() * 1e9 / bench.deliveries as f64;
    report("game/delivery", each, "ns");

    resumes(
        &mut bench,
        &mut players,
        ("game/resume_200_a_second", 20, 6000, 100),
    );
    resumes(
        &mut bench,
        &mut players,
        ("game/resume_13000_at_once", 13_000, 60_000, 1),
    );
    // Two seconds away, and as long again in the queue behind the others.
    resumes(
        &mut bench,
        &mut players,
        ("game/resume_13000_after_4_s", 13_000, 240_000, 1),
    );
    resumes(
        &mut bench,
        &mut players,
        ("game/resume_13000_after_2_s", 13_000, 120_000, 1),
    );
}

fn resumes(
    bench: &mut Bench,
    players: &mut Players,
    (what, clients, gap, rounds): (&str, u32, usize, u32),
) {
    let (mut resumed, mut refused) = (Times::default(), Times::default());
    for round in 0..rounds {
        let slots = round * clients..(round + 1) * clients;
        let steps = slots
            .clone()
            .map(|n| bench.views.remove(connection(n).0, &mut bench.deltas));
        let (steps, from) = (Vec::from_iter(steps), bench.world.offset());
        bench.fan_out(&steps);
        players.play(bench, gap);
        for n in slots {
            match bench.connect(n, &queries(n), Has::Cache(from)) {
                (slices, Update::Resumed(_)) => resumed.0.push(slices.iter().sum()),
                (slices, _) => refused.0.push(slices.iter().sum()),
            }
        }
    }
    report(
        &format!("{what}/resumed"),
        resumed.0.len() as f64,
        "clients",
    );
    resumed.report(what);
    if !refused.0.is_empty() {
        refused.report(&format!("{what}/snapshot_instead"));
    }
}
