//! Nodes with much room for cell tables, little or none, and one that reads in slices, play the same game.
//! Each client must be sent the same bytes by all of them, and hold what a node without a past would give it.

use super::{Tally, seeds};
use crate::row;
use crate::stage::{SAME_PLAYER, Stage, Writes, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, Type};
use worldkeep_state::Migration;
use worldkeep_views::{Limits, Update};

const CLIENTS: std::ops::Range<u32> = 10..14;
const CELLS: u32 = 6;
const IDS: u32 = 200;
const AROUND: &str = "JOIN camera c ON t.x BETWEEN c.x - 1 AND c.x + 1 \
                      AND t.y BETWEEN c.y - 1 AND c.y + 1 WHERE c.id = :me";
const QUERIES: [&str; 14] = [
    "SELECT t.* FROM unit t AROUND",
    "SELECT t.id, t.hp FROM unit t AROUND",
    "SELECT t.* FROM sign t AROUND",
    "SELECT t.x, t.name FROM sign t AROUND",
    "SELECT t.* FROM chest t AROUND",
    "SELECT t.* FROM unit t JOIN camera c ON t.x = c.x WHERE c.id = :me",
    "SELECT * FROM unit WHERE x IN (:x, :x + 1) AND y = :x",
    "SELECT t.* FROM unit t JOIN camera c ON t.x = c.x WHERE c.id >= :me",
    "SELECT * FROM unit WHERE x IN (SELECT x FROM camera WHERE id >= :me)",
    "SELECT * FROM unit WHERE x BETWEEN :x AND :x + 1 AND y BETWEEN :x AND :x + 2",
    "SELECT * FROM unit WHERE hp = 1",
    "SELECT * FROM sign",
    "SELECT COUNT(*) FROM unit WHERE hp < 200",
    "SELECT * FROM unit ORDER BY hp LIMIT 3",
];

/// A sign's key is long, and not its first column.
fn game(rng: &mut Rng) -> Schema {
    let columns = [
        ("x", Type::U32),
        ("y", Type::U32),
        ("name", Type::String),
        ("text", Type::String),
    ];
    let (mut sign, unit) = (table("sign", &columns), numbers("unit", "id x y hp"));
    sign.0.key = vec![2];
    let chest = numbers("chest", "id x y owner").hashed("x y");
    schema([
        match rng.u8(..6) {
            0 => unit,
            1 => unit.ordered("x y"),
            2 => unit.hashed("x"),
            _ => unit.hashed("x y"),
        },
        sign.hashed("x y"),
        match rng.u8(..3) {
            0 => chest,
            _ => chest.rule("owner IN (SELECT owner FROM permit WHERE who = :viewer)"),
        },
        match rng.bool() {
            true => numbers("camera", "id x y"),
            false => numbers("camera", "id x y").hashed("x"),
        },
        table("permit", &[("who", Type::Identity), ("owner", Type::U32)]).private(),
    ])
}

/// Past the first, all are lists, since they may choose other columns.
fn query(rng: &mut Rng, corner: u32, (client, id): (u32, u32)) -> Query {
    let text = rng.choice(QUERIES).unwrap().replace("AROUND", AROUND);
    Query {
        list: (id > 0 || text.contains("COUNT")).then_some(id as u16),
        ..Query::new(text)
            .bind("me", client)
            .bind("x", corner + rng.u32(..CELLS))
    }
}

fn write(writes: &mut Writes, rng: &mut Rng, corner: u32) {
    let (id, [x, y]) = (rng.u32(..IDS), [(); 2].map(|()| corner + rng.u32(..CELLS)));
    let (home, client) = (corner + id % CELLS, rng.u32(CLIENTS));
    match rng.u8(..12) {
        0..3 => writes.put("camera", row![client, x, y]),
        3 | 4 => writes.put("unit", row![id, x, y, rng.u32(..3)]),
        5 | 6 => writes.put("unit", row![id, home, home, rng.u32(..300)]),
        7 => {
            let (table, id) = rng
                .choice([("unit", id), ("unit", id), ("camera", client)])
                .unwrap();
            writes.put(
                table,
                [row![id, x, y], row![id, x, y, 0]][usize::from(table == "unit")].clone(),
            );
            writes.delete(table, id);
        }
        8 | 9 => {
            let text = "a".repeat(rng.choice([0, 5, 5, 5, 200, 200, 20_000]).unwrap());
            let place = if rng.bool() { [home; 2] } else { [x, y] };
            writes.put(
                "sign",
                row![place[0], place[1], format!("the sign {}", id % 40), text],
            );
        }
        10 => writes.put("chest", row![id, x, y, rng.u32(..3)]),
        _ => writes.put("permit", row![identity(client), rng.u32(..3)]),
    }
}

/// All that its clients are sent.
fn play(seed: u64, limits: Limits, tally: &mut Tally) -> Vec<Vec<u8>> {
    let (rng, mut sent) = (&mut Rng::with_seed(seed), Vec::new());
    // The codes of cells take one byte, grow on the way, or are too long for the router.
    let corner = rng.choice([1, 1, 125, (1 << 21) - 3]).unwrap();
    let mut stage = Stage::limited(game(rng), limits);
    (0..10).for_each(|_| stage.commit(|writes| (0..40).for_each(|_| write(writes, rng, corner))));
    let mut queries = Vec::from_iter(CLIENTS.map(|client| {
        let own = (0..rng.u32(1..4)).map(|id| (QueryId(id), query(rng, corner, (client, id))));
        let own = Vec::from_iter(own);
        stage.connect(client, &own);
        own
    }));
    for turn in 0..60 {
        let (client, from) = (rng.u32(CLIENTS), stage.world.offset());
        let (own, mut away) = (
            &mut queries[(client - CLIENTS.start) as usize],
            stage.caches[&client].clone(),
        );
        let count = rng.choice([1, 1, 1, 2, 6, 80]).unwrap();
        stage.commit(|writes| (0..count).for_each(|_| write(writes, rng, corner)));
        *tally.entry("left behind").or_default() += stage.catch_up();
        assert_eq!(stage.evicted, []);
        sent.extend(stage.caches.values().map(|it| it.ops.clone()));
        match rng.u8(..12) {
            0 | 1 => {
                let (id, old) = rng.choice(own.iter_mut()).unwrap();
                *old = query(rng, corner, (client, id.0));
                stage.set(client, id.0, old.clone()).unwrap();
            }
            2 => {
                stage.disconnect(client);
                stage.connect(client, own);
            }
            3 => {
                stage.disconnect(client);
                let resumed = stage.resume(client, own, from).unwrap().unwrap();
                (resumed.transactions.iter()).for_each(|it| away.apply(&it.ops));
                stage.caches.insert(client, away);
            }
            4 => {
                stage.publish(Migration::new(&game(rng)), |writes| {
                    write(writes, rng, corner)
                });
                for (client, _) in std::mem::take(&mut stage.evicted) {
                    let updates = stage.settle(client, |_| {});
                    let is_snapshot = |it: &&Update| matches!(it, Update::Snapshot { .. });
                    *tally.entry("snapshots").or_default() +=
                        updates.iter().filter(is_snapshot).count();
                }
            }
            _ => {}
        }
        sent.push(stage.caches[&client].ops.clone());
        let mut fresh = stage.afresh();
        fresh.connect(client + SAME_PLAYER, own);
        let expected = fresh.disconnect(client + SAME_PLAYER).rows();
        assert!(
            stage.caches[&client].rows() == expected,
            "seed {seed}, turn {turn}: {own:?}"
        );
        assert!(stage.views.statistics().cell_table_bytes <= limits.cell_table_bytes_max);
        *tally.entry("turns with tables").or_default() +=
            usize::from(stage.views.statistics().cell_table_bytes > 0);
    }
    CLIENTS.for_each(|client| _ = stage.disconnect(client));
    assert_eq!(stage.views.statistics().cell_table_bytes, 0);
    sent
}

#[test]
fn cell_tables_change_no_byte_that_a_client_is_sent() {
    let (mut tally, paced) = (Tally::new(), false);
    let real = Limits {
        paced,
        ..Limits::default()
    };
    let with_room = |cell_table_bytes_max| Limits {
        cell_table_bytes_max,
        ..real
    };
    let sliced = Limits {
        brief_work: 100,
        commit_work_max: 100,
        ..real
    };
    for seed in seeds(40) {
        let expected = play(seed, with_room(0), &mut tally);
        for limits in [real, with_room(6000), sliced] {
            let sent = play(seed, limits, &mut tally);
            for (step, (sent, expected)) in sent.iter().zip(&expected).enumerate() {
                assert_eq!(sent, expected, "seed {seed}, step {step}, {limits:?}");
            }
        }
    }
    assert!(tally.values().min() > Some(&seeds(40).count()), "{tally:?}");
}

#[test]
fn a_move_or_a_login_reads_no_row_of_a_cell_that_is_watched() {
    let mut stage = Stage::new(schema([
        numbers("unit", "id x y").hashed("x y"),
        numbers("camera", "id x y"),
    ]));
    stage.fill("unit", 1500, |n| row![n, n % 5, n % 3]);
    stage.fill("camera", 3, |n| row![n, 1 + n, 1]);
    let around = |me: u32| Query::new(QUERIES[0].replace("AROUND", AROUND)).bind("me", me);
    (0..3).for_each(|me| stage.set(10 + me, 0, around(me)).unwrap());
    stage.fill("unit", 1500, |n| row![n, n % 5, n / 5 % 3]);
    // A cell has a hundred rows.
    assert!(stage.work(|it| it.put("camera", row![1, 3, 1])) < 100);
    assert_eq!(stage.caches[&11].rows(), stage.caches[&12].rows());
    assert!(stage.work(|it| it.set(13, 0, around(0)).unwrap()) < 300);
    assert_eq!(stage.caches[&13].rows(), stage.caches[&10].rows());
}

#[test]
fn a_table_follows_a_chosen_column_that_grows_as_another_shrinks() {
    let mut stage = Stage::new(schema([numbers("unit", "id x hp gold").hashed("x")]));
    let text = "SELECT id, hp FROM unit WHERE x = 1";
    stage.put("unit", row![1, 1, 5, 500]);
    stage.set(10, 0, text).unwrap();
    assert!(stage.views.statistics().cell_table_bytes > 0);
    stage.put("unit", row![1, 1, 500, 5]);
    stage.set(11, 0, text).unwrap();
    assert_eq!(stage.told(11), "+unit 1 500");
}
