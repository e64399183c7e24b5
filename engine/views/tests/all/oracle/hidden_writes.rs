//! Two worlds make the same commits, but one adds hidden writes to them. A player whose view moves must be sent
//! the same bytes in both, whether it is live, left behind, resumes, or comes back to a snapshot.

use super::two_worlds::PLAYER;
use super::{Tally, seeds};
use crate::row;
use crate::stage::{SAME_PLAYER, Stage, Writes, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, Type};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits};

const CELLS: u32 = 7;
const UNITS: u32 = 150;
/// A bid for any other lot shows nothing, since those are open.
const CLOSED_LOTS: u32 = 3;
const LOTS: u32 = 9;
const QUERIES: [&str; 12] = [
    "SELECT u.* FROM unit u JOIN camera c ON u.x BETWEEN c.x - 1 AND c.x + 1 \
     AND u.y BETWEEN c.y - 1 AND c.y + 1 WHERE c.id = :camera",
    "SELECT p.* FROM prop p JOIN camera c ON p.x BETWEEN c.x - 1 AND c.x + 1 WHERE c.id = :camera",
    "SELECT p.* FROM prop p JOIN camera c ON p.x = c.y + 1 WHERE c.id = :camera",
    "SELECT b.* FROM bell b JOIN camera c ON b.x BETWEEN c.x - 1 AND c.x + 1 WHERE c.id = :camera",
    "SELECT * FROM whisper",
    "SELECT * FROM lot",
    "SELECT l.* FROM lot l JOIN camera c ON l.kind = c.x + 0 WHERE c.id = :camera",
    "SELECT * FROM kind WHERE id IN (SELECT kind FROM lot WHERE id = 7)",
    "SELECT * FROM kind WHERE id IN (SELECT kind FROM lot WHERE id = 1)",
    "SELECT * FROM prop WHERE id IN (SELECT kind FROM lot WHERE id = 8)",
    "SELECT COUNT(*) FROM prop WHERE x = 2",
    "SELECT COUNT(*) FROM unit WHERE x < 3",
];

fn game() -> Schema {
    let whisper = table("whisper", &[("hearer", Type::Identity)]).events();
    schema([
        numbers("unit", "id x y").hashed("x y"),
        (numbers("lot", "id open kind").hashed("kind"))
            .rule("open = 1 OR id IN (SELECT lot FROM bid)"),
        numbers("prop", "id x").hashed("x"),
        numbers("camera", "id x y"),
        numbers("kind", "id"),
        numbers("bell", "x").events(),
        whisper.rule("hearer = :viewer"),
        numbers("bid", "id lot").hashed("lot").private(),
    ])
}

fn queries(rng: &mut Rng) -> Vec<(QueryId, Query)> {
    let mut texts = Vec::from_iter(QUERIES.into_iter().filter(|_| rng.bool()));
    rng.shuffle(&mut texts);
    let query = |(id, text): (u16, &str)| {
        let is_on_events = text.contains("bell") || text.contains("whisper");
        let is_list = text.contains("COUNT") || !is_on_events && rng.u8(..3) == 0;
        let query = Query {
            list: is_list.then_some(id * 5 % 12),
            ..Query::new(text).bind("camera", rng.u32(..4) / 3)
        };
        (QueryId(id.into()), query)
    };
    (0..).zip(texts).map(query).collect()
}

fn write_visible(writes: &mut Writes, rng: &mut Rng) {
    for _ in 0..rng.u8(1..12) {
        let (id, x, y) = (rng.u32(..UNITS), rng.u32(..CELLS), rng.u32(..CELLS));
        match rng.u8(..12) {
            0..3 => writes.put("camera", row![id % 4 / 3, x, y]),
            3 | 4 => writes.put("unit", row![id, x, y]),
            5 => writes.put("prop", row![id, x]),
            // Mostly, this leaves it as it was.
            6 | 7 => [x, id % CELLS]
                .into_iter()
                .for_each(|x| writes.put("prop", row![id, x])),
            8 => writes.put("bell", row![x]),
            9 => writes.put("whisper", row![identity(PLAYER)]),
            10 => writes.put("bid", row![0, id % CLOSED_LOTS]),
            _ => writes.put("lot", row![7 + id % 2, 1, x]),
        }
    }
}

fn write_hidden(writes: &mut Writes, rng: &mut Rng) {
    for id in 1..=rng.choice([0, 1, 1, 3, 200]).unwrap() {
        writes.put("bid", row![id, rng.u32(CLOSED_LOTS..LOTS)]);
    }
    (0..rng.u8(..3)).for_each(|_| writes.put("whisper", row![identity(PLAYER + 1)]));
}

fn begin(rng: &mut Rng, limits: Limits) -> Stage {
    let mut stage = Stage::limited(game(), limits);
    stage.fill("unit", UNITS, |n| row![n, n % CELLS, n / 3 % CELLS]);
    stage.fill("prop", UNITS, |n| row![n, n % CELLS]);
    stage.fill("camera", 2, |n| row![n, 3, 3]);
    stage.fill("kind", CELLS, |n| row![n]);
    stage.fill("lot", LOTS, |n| row![n, u32::from(n >= CLOSED_LOTS), 0]);
    for other in 10..10 + rng.choice([0, 6]).unwrap() {
        stage.connect(other, &queries(rng));
    }
    stage
}

#[test]
fn hidden_writes_change_no_byte_of_a_moving_view() {
    let mut tally = Tally::new();
    for seed in seeds(150) {
        let [quiet, busy] = [false, true].map(|has_hidden| {
            let (rng, hidden) = (&mut Rng::with_seed(seed), &mut Rng::with_seed(!seed));
            let limits = Limits {
                paced: false,
                brief_work: rng.choice([100, 1000, 20_000]).unwrap(),
                commit_work_max: rng.choice([150, 400, 100_000]).unwrap(),
                ..Limits::default()
            };
            let (mut stage, queries) = (begin(rng, limits), queries(rng));
            stage.connect(PLAYER, &queries);
            Vec::from_iter((0..30).map(|_| {
                if rng.u8(..10) == 0 {
                    stage.publish(Migration::new(&game()), |_| {});
                }
                let from = stage.world.offset();
                stage.commit(|writes| {
                    has_hidden.then(|| write_hidden(writes, hidden));
                    write_visible(writes, rng);
                });
                let is_behind = stage.evicted.iter().any(|it| it.0 == PLAYER);
                *tally
                    .entry(["live", "behind"][usize::from(is_behind)])
                    .or_default() += 1;
                stage.catch_up();
                assert_eq!(stage.evicted, []);
                let twin = PLAYER + SAME_PLAYER;
                let resumed = stage.resume(twin, &queries, from).unwrap().unwrap();
                stage.disconnect(twin);
                let resumed =
                    Vec::from_iter(resumed.transactions.into_iter().flat_map(|it| it.ops));
                (stage.caches[&PLAYER].ops.clone(), resumed)
            }))
        });
        for (step, (quiet, busy)) in quiet.iter().zip(&busy).enumerate() {
            assert_eq!(quiet, busy, "seed {seed}, step {step}");
            assert_eq!(quiet.0, quiet.1, "a resume, seed {seed}, step {step}");
        }
    }
    assert!(
        tally.values().min() > Some(&seeds(150).count()) && tally.len() == 2,
        "{tally:?}"
    );
}

#[test]
fn hidden_writes_change_no_snapshot_nor_its_mark() {
    for seed in seeds(12) {
        let [quiet, busy] = [0, 1].map(|hidden_share| {
            let (rng, hidden) = (&mut Rng::with_seed(seed), &mut Rng::with_seed(!seed));
            let (mut stage, queries) = (begin(rng, Limits::default()), queries(rng));
            let has = Has::UnfitCache(stage.world.offset());
            for _ in 0..80 {
                stage.commit(|writes| {
                    write_visible(writes, rng);
                    (0..hidden_share).for_each(|_| write_hidden(writes, hidden));
                    for _ in 0..hidden_share * hidden.u32(..8000) {
                        writes.put("whisper", row![identity(PLAYER + 1)]);
                    }
                });
                stage.catch_up();
            }
            stage.arrive(PLAYER, &queries, (has, true)).unwrap();
            stage.caches.entry(PLAYER).or_default();
            format!("{:?}", stage.settle(PLAYER, |_| {}))
        });
        assert!(quiet.contains("has_all_events: true"), "seed {seed}");
        assert!(quiet == busy, "seed {seed}");
    }
}
