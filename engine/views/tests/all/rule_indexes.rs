//! The indexes that rules add: which there are, what they save, and reads while they are behind.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{Table, numbers, schema, table};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_query::{Catalog, check_rules};
use worldkeep_schema::{Codec, Reader, TableId, Type, Value};
use worldkeep_state::{Fill, Migration};
use worldkeep_views::Limits;

pub const NOT_BANNED: &str = "author NOT IN (SELECT who FROM banned)";
pub const NEAR: &str =
    "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.x BETWEEN me.x - 9 AND me.x + 9)";

pub fn me() -> Table {
    table("me", &[("who", Type::Identity), ("x", Type::U32)]).private()
}

fn notes(ruled: Table) -> Vec<String> {
    Catalog::new(&schema([ruled, me()]))
        .table(TableId(0))
        .search_notes()
}

#[test]
fn keys_that_are_declared_indexes_need_no_copy() {
    let mine = |column| format!("{column} IN (SELECT x FROM me WHERE who = :viewer)");
    let offer = numbers("offer", "id seller buyer")
        .hashed("seller")
        .hashed("buyer");
    let rule = [mine("seller"), mine("buyer"), mine("id")].join(" OR ");
    assert_eq!(notes(offer.rule(&rule)), [""; 0]);
}

#[test]
fn a_plan_says_what_is_indexed_scanned_and_revealed() {
    let unit = || numbers("unit", "id x kind").hashed("kind");
    assert_eq!(
        notes(unit().rule("x = 1")),
        [
            "index `unit` by (x) for a rule",
            "index `unit` by (x, kind) for a rule"
        ]
    );
    let [scanned] = &notes(unit().rule(NEAR))[..] else {
        panic!("not one note");
    };
    assert!(scanned.contains("by scanning") && scanned.ends_with("`REVEALING kind`"));
    assert_eq!(
        notes(unit().rule(&format!("{NEAR} revealing kind"))),
        [
            "let a player who times queries on `unit` try values of (kind) in rows that its rule hides"
        ]
    );
    let unknown = check_rules(&schema([unit().rule("x = 1 REVEALING x, knid")]));
    assert!(unknown.unwrap_err().0.contains("there is no column `knid`"));
}

#[test]
fn under_a_remainder_only_a_revealed_column_steers() {
    let [plain, revealed] = ["", "REVEALING kind"].map(|ending| {
        let unit = numbers("unit", "id x kind").hashed("kind");
        let mut stage = Stage::new(schema([unit.rule(&format!("{NEAR} {ending}")), me()]));
        stage.put("me", row![identity(1), 0]);
        stage.fill("unit", 5000, |n| row![n, n, n / 100]);
        let query =
            |kind: u32| Query::new("SELECT * FROM unit WHERE kind = :kind").bind("kind", kind);
        [7, 99].map(|kind| stage.real_work(1, query(kind)).unwrap())
    });
    assert!(plain[0] == plain[1] && plain[0] > 5000, "{plain:?}");
    assert!(
        revealed[1] < revealed[0] && revealed[0] < 300,
        "{revealed:?}"
    );
}

#[test]
fn a_join_passes_a_table_with_a_remainder_only_a_few_times() {
    let unit = numbers("unit", "id x kind").hashed("kind").rule(NEAR);
    let mut stage = Stage::new(schema([unit, me(), numbers("kind", "id")]));
    stage.put("me", row![identity(1), 0]);
    stage.fill("kind", 1000, |n| row![n]);
    stage.fill("unit", 4000, |n| row![n, n / 60, n % 1000]);
    for (text, count) in [
        ("SELECT k.* FROM kind k JOIN unit u ON u.kind = k.id", 600),
        ("SELECT u.* FROM unit u JOIN kind k ON u.kind = k.id", 600),
        ("SELECT a.* FROM unit a JOIN unit b ON a.kind = b.kind", 600),
        (
            "SELECT * FROM kind WHERE id IN (SELECT kind FROM unit)",
            600,
        ),
        (
            "SELECT * FROM kind WHERE id NOT IN (SELECT kind FROM unit)",
            400,
        ),
    ] {
        for (text, count) in [(text, count), (&format!("{text} LIMIT 300"), 300)] {
            let asked = stage.work(|it| assert_eq!(it.ask(1, text).unwrap().len(), count));
            let set = stage.work(|it| it.set(1, 0, text).unwrap());
            assert_eq!(stage.disconnect(1).rows().len(), count);
            assert!(asked.max(set) < 20 * 4000, "{asked}, {set}: {text}");
        }
    }
}

#[test]
fn a_list_of_keys_passes_a_table_with_a_remainder_only_a_few_times() {
    let unit = numbers("unit", "id x kind").hashed("kind").rule(NEAR);
    let mut stage = Stage::new(schema([unit, me()]));
    stage.put("me", row![identity(1), 0]);
    stage.fill("unit", 4000, |n| row![n, n / 60, n % 1000]);
    let kinds = Vec::from_iter((0..50).map(|n| n.to_string())).join(", ");
    let query = Query::new(format!("SELECT * FROM unit WHERE kind IN ({kinds})"));
    let work = stage.work(|it| assert_eq!(it.ask(1, query).unwrap().len(), 50));
    assert!(work < 20 * 4000, "a pass for each key: {work}");
}

#[test]
fn a_small_joined_table_serves_as_a_list_of_keys() {
    for rule in [None, Some("price > 0")] {
        let auction = numbers("auction", "id kind price").hashed("kind");
        let auction = auction.ordered("kind price").ordered("price");
        let auction = rule.into_iter().fold(auction, Table::rule);
        let mut stage = Stage::new(schema([
            auction,
            numbers("kind", "id rarity").ordered("rarity"),
        ]));
        stage.fill("kind", 5, |n| row![n, n]);
        stage.fill("auction", 60_000, |n| row![n, n % 5, n * 7919 % 503]);
        let first = |rows, order| {
            Query::new(format!(
                "SELECT a.* FROM auction a {rows} ORDER BY a.price {order} LIMIT 10"
            ))
        };
        for (rows, order) in [
            (
                "WHERE kind IN (SELECT id FROM kind WHERE rarity > 0)",
                "ASC",
            ),
            ("JOIN kind k ON k.id = a.kind WHERE k.rarity <> 0", "DESC"),
        ] {
            let (joined, listed) = (
                first(rows, order),
                first("WHERE kind IN (1, 2, 3, 4)", order),
            );
            assert_eq!(stage.ask(1, joined.clone()), stage.ask(1, listed.clone()));
            let [joined, listed] = [joined, listed].map(|it| stage.real_work(1, it).unwrap());
            assert!(
                joined < 4 * listed && joined < 1000,
                "{joined} against {listed}: {rows}"
            );
        }
    }
}

#[test]
fn a_new_rules_indexes_are_built_while_queries_are_answered() {
    let bid = || numbers("bid", "id gold round").ordered("gold");
    let mut stage = Stage::new(schema([bid()]));
    stage.fill("bid", 20_000, |n| row![n, n, n % 10]);
    stage.delays_filing = true;
    stage.publish(Migration::new(&schema([bid().rule("round < 5")])), |_| {});
    let work = |stage: &mut Stage, gold: u32| {
        let query = Query::new("SELECT * FROM bid WHERE gold = :gold").bind("gold", gold);
        stage.real_work(1, query).unwrap()
    };
    assert_eq!(work(&mut stage, 19_999), work(&mut stage, 30_000));
    let mut deleted = 0;
    while stage.world.file_rows(1000) {
        // Enough rows go for the others to move.
        stage.commit(|writes| (0..1000).for_each(|n| writes.delete("bid", deleted + n)));
        deleted += 1000;
        assert_eq!(
            stage.ask(1, "SELECT * FROM bid").unwrap().len(),
            (20_000 - deleted as usize) / 2
        );
    }
    assert_eq!(
        stage.ask(1, "SELECT * FROM bid").unwrap().len(),
        (20_000 - deleted as usize) / 2
    );
    assert!(deleted > 10_000 && work(&mut stage, 19_999) < 50);
    stage.publish(
        Migration::new(&schema([bid().rule("round < 5"), me()])),
        |_| {},
    );
    assert!(
        !stage.world.file_rows(0),
        "an index that stays is not built again"
    );
}

#[test]
fn banning_very_many_rows_makes_no_commit_long() {
    let shout = numbers("shout", "id author zone")
        .hashed("zone")
        .rule(NOT_BANNED);
    let mut stage = Stage::new(schema([shout, numbers("banned", "who").private()]));
    stage.fill("shout", 200_000, |n| row![n, 7, n / 10]);
    stage
        .set(1, 0, "SELECT * FROM shout WHERE zone = 5")
        .unwrap();
    let work = stage.work(|stage| {
        stage.put("banned", row![7]);
        stage.catch_up();
    });
    assert!(work < 2000 && stage.caches[&1].rows().is_empty(), "{work}");
    stage.pass(Duration::from_secs(10));
    assert!(stage.real_work(1, "SELECT * FROM shout".into()) < Some(50));
}

#[test]
fn a_followed_row_is_lost_when_it_takes_a_banned_value() {
    let shout = numbers("shout", "id author zone").rule(NOT_BANNED);
    let mut stage = Stage::new(schema([
        shout,
        numbers("banned", "who").private(),
        numbers("zone", "id"),
    ]));
    stage.put("banned", row![7]);
    stage.put("zone", row![3]);
    stage.put("shout", row![1, 6, 3]);
    let text = "SELECT z.* FROM zone z JOIN shout s ON z.id = s.zone WHERE s.id = 1";
    stage.set(1, 0, text).unwrap();
    stage.put("shout", row![1, 7, 3]);
    assert_eq!(stage.told(1), "-zone 3");
}

/// Authors 0 and 1 have so many rows that those linger, and the others more than a commit refiles.
#[test]
fn reads_are_exact_while_permissions_change_and_rows_wait_to_be_refiled() {
    let shout = numbers("shout", "id author zone")
        .ordered("zone")
        .rule(NOT_BANNED);
    let tables = [
        shout,
        numbers("banned", "who").private(),
        numbers("zone", "id"),
    ];
    let limits = Limits {
        brief_work: 400,
        ..Limits::default()
    };
    let (mut stage, mut rng) = (Stage::limited(schema(tables), limits), Rng::with_seed(1));
    let author = |rng: &mut Rng| rng.u32(..40).saturating_sub(30).max(rng.u32(..2));
    let mut shouts =
        BTreeMap::from_iter((0..4000u32).map(|id| (id, (author(&mut rng), rng.u32(..2000)))));
    stage.fill("shout", 4000, |id| row![id, shouts[&id].0, shouts[&id].1]);
    stage.fill("zone", 60, |id| row![id]);
    stage.delays_filing = true;
    let (mut banned, mut slices) = (BTreeSet::new(), 0);
    for turn in 0..150 {
        let shown = shouts
            .iter()
            .filter(|(_, (author, _))| !banned.contains(author));
        let shown = BTreeSet::from_iter(shown.map(|(&id, &(_, zone))| (zone, id)));
        let (text, mut expected): (_, Vec<u32>) = match turn % 3 {
            0 => (
                "SELECT id FROM shout WHERE zone < 900",
                shown.range(..(900, 0)).map(|it| it.1).collect(),
            ),
            1 => (
                "SELECT id FROM shout ORDER BY zone LIMIT 200",
                shown.iter().take(200).map(|it| it.1).collect(),
            ),
            _ => (
                "SELECT * FROM zone WHERE id IN (SELECT zone FROM shout)",
                shown.range(..(60, 0)).map(|it| it.0).collect(),
            ),
        };
        let mut change = |stage: &mut Stage| {
            let (id, who, zone) = (rng.u32(..4000), author(&mut rng), rng.u32(..2000));
            match rng.u8(..8) {
                0 if banned.insert(who) => stage.put("banned", row![who]),
                1 if banned.remove(&who) => stage.commit(|writes| writes.delete("banned", who)),
                2 => stage.pass(Duration::from_secs(4)),
                3 | 4 => _ = stage.world.file_rows(rng.usize(..2000)),
                _ => {
                    shouts.insert(id, (who, zone));
                    stage.put("shout", row![id, who, zone]);
                }
            }
            slices += 1;
        };
        let rows = stage.rows_while(1, &text.into(), &mut change).unwrap();
        (0..5).for_each(|_| change(&mut stage));
        let mut reader = Reader::new(&rows.rows);
        let mut found = Vec::from_iter((0..rows.count).map(|_| u32::decode(&mut reader).unwrap()));
        for ids in [&mut found, &mut expected] {
            ids.sort_unstable();
        }
        expected.dedup();
        assert_eq!(found, expected, "turn {turn}: {text}");
    }
    assert!(slices > 2000, "{slices}");
}

#[test]
fn caches_are_the_same_whether_or_not_rows_wait_to_be_refiled() {
    let texts = [
        "SELECT * FROM shout WHERE zone < 100",
        "SELECT * FROM shout ORDER BY zone LIMIT 50",
        "SELECT * FROM zone WHERE id IN (SELECT zone FROM shout)",
        "SELECT s.* FROM shout s JOIN zone z ON z.id = s.zone",
    ];
    let [prompt, delayed] = [false, true].map(|delays_filing| {
        let shout = numbers("shout", "id author zone").ordered("zone");
        let banned = numbers("banned", "who").private();
        let tables = [shout.rule(NOT_BANNED), banned, numbers("zone", "id")];
        let (mut stage, mut rng) = (Stage::new(schema(tables)), Rng::with_seed(1));
        // Only author 0 has enough rows to linger.
        stage.fill("shout", 3000, |n| row![n, (n % 7).saturating_sub(3), n / 2]);
        stage.fill("zone", 60, |id| row![id]);
        stage.delays_filing = delays_filing;
        (1..)
            .zip(texts)
            .for_each(|(client, text)| stage.set(client, 0, text).unwrap());
        let (mut banned, mut caches, mut waits) = (BTreeSet::new(), Vec::new(), 0);
        for _ in 0..300 {
            let (id, who, zone) = (rng.u32(..200), rng.u32(..4), rng.u32(..120));
            match rng.u8(..8) {
                0 if banned.insert(who) => stage.put("banned", row![who]),
                1 if banned.remove(&who) => stage.commit(|writes| writes.delete("banned", who)),
                2 => stage.pass(Duration::from_secs(4)),
                3 => _ = stage.world.file_rows(rng.usize(..2000)),
                4 => stage.put("zone", row![zone]),
                _ => stage.put("shout", row![id, who, zone]),
            }
            waits += usize::from(stage.world.file_rows(0));
            for client in 1..=4 {
                stage.settle(client, |_| {});
                caches.push(stage.caches[&client].rows());
            }
        }
        assert_eq!(waits > 150, delays_filing, "{waits}");
        caches
    });
    assert_eq!(prompt.iter().zip(&delayed).position(|(a, b)| a != b), None);
}

#[test]
fn a_rule_and_its_indexes_go_on_when_columns_are_added() {
    let release = |columns, rule| {
        let shout = numbers("shout", columns).hashed("zone").rule(rule);
        schema([shout, numbers("banned", "who").private()])
    };
    let mut stage = Stage::new(release("id author zone", NOT_BANNED));
    stage.fill("shout", 10_000, |n| row![n, n % 2, n / 10]);
    stage.put("banned", row![1]);
    stage.pass(Duration::from_secs(10));
    stage.delays_filing = true;
    for (columns, column, rule, is_rebuilt, shown) in [
        ("id author zone loud", 3, NOT_BANNED, false, 5),
        ("id mood author zone loud", 1, NOT_BANNED, true, 5),
        ("id mood author zone loud seen", 5, "seen = 1", true, 10),
    ] {
        while stage.world.file_rows(1000) {}
        let (mut migration, value) = (Migration::new(&release(columns, rule)), vec![1]);
        let table = stage.world.table(TableId(0)).unwrap();
        let names = table.def().columns.iter().map(|it| it.name.clone());
        migration.keep_columns(TableId(0), names.collect());
        migration.change_in_place(table, Vec::new(), vec![Fill { column, value }]);
        stage.publish(migration, |_| {});
        assert_eq!(stage.world.file_rows(0), is_rebuilt, "{columns}");
        let found = stage.ask(1, "SELECT * FROM shout WHERE zone = 7 AND loud = 1");
        assert_eq!(found.unwrap().len(), shown);
    }
}

const JOINS_TO_UNITS: [&str; 4] = [
    "SELECT * FROM zone WHERE id IN (SELECT zone FROM unit)",
    "SELECT * FROM zone WHERE id NOT IN (SELECT zone FROM unit)",
    "SELECT * FROM zone WHERE kind = 0 AND id IN (SELECT zone FROM unit)",
    "SELECT u.* FROM unit u JOIN zone z ON z.id = u.zone WHERE z.kind = 0",
];

fn units_seen_by_distance() -> Stage {
    let distance = "EXISTS (SELECT 1 FROM eye e WHERE e.who = :viewer \
        AND unit.x BETWEEN e.x - 6 AND e.x + 6 AND unit.y BETWEEN e.y - 6 AND e.y + 6)";
    Stage::new(schema([
        numbers("unit", "id x y zone")
            .ordered("x y")
            .hashed("zone")
            .rule(distance),
        numbers("zone", "id kind"),
        table(
            "eye",
            &[("who", Type::Identity), ("x", Type::U32), ("y", Type::U32)],
        )
        .private(),
    ]))
}

#[test]
fn joins_under_a_distance_stay_exact_while_everything_moves() {
    let (mut stage, mut rng) = (units_seen_by_distance(), Rng::with_seed(0));
    let text = |client: u32| JOINS_TO_UNITS[client as usize % 4];
    (10..42).for_each(|client| stage.set(client, 0, text(client)).unwrap());
    for _ in 0..300 {
        stage.pass(Duration::from_secs(1));
        stage.commit(|writes| {
            for _ in 0..rng.u8(1..6) {
                let [x, y, zone] = [30, 30, 40].map(|most| rng.u32(..most));
                match rng.u8(..4) {
                    0 => writes.put("eye", row![identity(rng.u32(10..42)), x, y]),
                    1 => writes.put("zone", row![zone, x % 2]),
                    _ => writes.put("unit", row![rng.u32(..80), x, y, zone]),
                }
            }
        });
        stage.catch_up();
        assert!(stage.evicted.is_empty());
        for client in 10..42 {
            let rows = stage.rows(client, &text(client).into()).unwrap();
            let cached = stage.caches[&client].rows().into_iter().flat_map(|it| it.1);
            assert_eq!(Vec::from_iter(cached), rows.rows, "{}", text(client));
        }
    }
}

#[test]
fn a_write_to_a_joined_table_searches_only_near_those_who_see_a_partner() {
    for text in JOINS_TO_UNITS {
        let mut stage = units_seen_by_distance();
        stage.fill("unit", 22_500, |n| {
            row![n, n % 150 * 2, n / 150 * 2, n % 150 / 10 + n / 1500 * 15]
        });
        stage.fill("zone", 225, |n| row![n, 0]);
        stage.fill("eye", 110, |n| {
            row![identity(n), 10 + n % 15 * 20, 10 + n / 15 * 20]
        });
        (10..110).for_each(|client| stage.set(client, 0, text).unwrap());
        for zone in 10..30 {
            stage.pass(Duration::from_secs(1));
            let work = stage.work(|stage| stage.put("zone", row![zone, 1]));
            assert!(work < 10_000 && stage.evicted.is_empty(), "{work}: {text}");
            assert_eq!(stage.told(zone).is_empty(), text.contains("NOT"));
        }
        stage.put("unit", row![30_000, 10, 50, 200]);
        stage.put("zone", row![200, 1]);
        assert_eq!(stage.told(30).is_empty(), text.contains("NOT"));
    }
}

#[test]
fn a_large_ban_that_is_soon_lifted_refiles_only_the_rows_that_were_written() {
    let post = numbers("post", "id author zone").hashed("zone");
    let post =
        post.rule("author NOT IN (SELECT id FROM banned) AND zone NOT IN (SELECT id FROM closed)");
    let mut stage = Stage::new(schema([
        post,
        numbers("banned", "id"),
        numbers("closed", "id"),
    ]));
    stage.fill("post", 20_000, |n| row![n, 1, n]);
    stage.delays_filing = true;
    for n in 0..5 {
        stage.put("closed", row![n]);
        stage.put("banned", row![1]);
        stage.put("post", row![30_000 + n, 1, 10 + n]);
        stage.commit(|writes| writes.delete("closed", n));
        stage.commit(|writes| writes.delete("banned", 1));
        let query = Query::new("SELECT * FROM post WHERE zone IN (:n, :n + 10)").bind("n", n);
        let work = stage.work(|stage| assert_eq!(stage.ask(1, query).unwrap().len(), 3));
        assert!(work < 1000, "{work}");
    }
}

#[test]
fn under_a_remainder_an_index_that_goes_on_with_a_hidden_column_gets_a_shorter_copy() {
    let unit = |index| numbers("unit", "id x gold").ordered(index);
    let copies =
        |unit| Vec::from_iter(notes(unit).into_iter().filter(|it| it.starts_with("index")));
    assert_eq!(
        copies(unit("x gold").rule(NEAR)),
        ["index `unit` by (x) for a rule"]
    );
    assert_eq!(copies(unit("x id").rule(NEAR)), [""; 0]);
    assert_eq!(
        copies(unit("x gold").rule(&format!("{NEAR} REVEALING gold"))),
        [""; 0]
    );
    assert_eq!(copies(unit("x gold").rule("x = 1")), [""; 0]);
}

/// Author 0 has enough rows to linger, so they stay filed while it is banned.
#[test]
fn a_resume_is_exact_across_a_large_ban_that_was_soon_lifted() {
    let texts = [
        "SELECT * FROM shout WHERE zone < 20",
        "SELECT * FROM shout WHERE zone = 3",
        "SELECT * FROM shout ORDER BY zone LIMIT 9",
        "SELECT COUNT(*) FROM shout",
        "SELECT COUNT(*) FROM shout WHERE zone = 3",
        "SELECT * FROM zone WHERE id IN (SELECT zone FROM shout)",
        "SELECT z.* FROM zone z JOIN shout s ON z.id = s.zone",
        "SELECT z.* FROM zone z JOIN shout s ON z.id = s.zone WHERE s.id = 1",
    ];
    // A binding lists the bans if their column is optional, and otherwise joins to them.
    for who in [Type::U32, Type::Option(Box::new(Type::U32))] {
        let author = match who {
            Type::U32 => Value::from(0),
            _ => Value::Option(Some(Box::new(0.into()))),
        };
        let shout = numbers("shout", "id author zone").ordered("zone");
        let banned = table("banned", &[("id", Type::U32), ("who", who)]).private();
        let tables = [shout.rule(NOT_BANNED), banned, numbers("zone", "id")];
        let (mut stage, mut rng) = (Stage::new(schema(tables)), Rng::with_seed(1));
        stage.fill("shout", 1500, |n| row![n, u32::from(n % 5 == 0), n]);
        stage.fill("zone", 30, |id| row![id]);
        let clients = || (10..).zip(texts.map(Query::list));
        clients().for_each(|(client, query)| stage.set(client, 0, query).unwrap());
        let mut earlier = Vec::new();
        for turn in 0..12 {
            earlier.push((stage.world.offset(), stage.caches.clone()));
            stage.commit(|writes| {
                match turn % 4 {
                    0 => writes.put("banned", row![0, author.clone()]),
                    2 => writes.delete("banned", 0),
                    _ => {}
                }
                writes.delete("shout", 10 + turn);
                for id in [1, rng.u32(..10), rng.u32(..10)] {
                    writes.put("shout", row![id, rng.u32(..4) / 3, rng.u32(..6)]);
                }
            });
            stage.catch_up();
            assert_eq!(stage.evicted, []);
            for (client, query) in clients() {
                stage.set(1, 0, query.clone()).unwrap();
                let fresh = stage.disconnect(1).rows();
                assert!(stage.caches[&client].rows() == fresh, "{turn}: {query:?}");
                for (from, caches) in earlier.iter().rev().take(5) {
                    let resumed = stage.resume(1, &[(QueryId(0), query.clone())], *from);
                    let mut cache = caches[&client].clone();
                    let missed = resumed.unwrap().expect("it is replayed").transactions;
                    missed.iter().for_each(|it| cache.apply(&it.ops));
                    stage.disconnect(1);
                    assert!(cache.rows() == fresh, "{turn}, from {from}: {query:?}");
                }
            }
        }
    }
}

#[test]
fn a_long_key_keeps_its_rows_while_the_range_that_permits_it_moves() {
    for at in [5, 1u64 << 60] {
        let post = table("post", &[("id", Type::U32), ("at", Type::U64)]);
        let rule = "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND post.at > me.x)";
        let mut stage = Stage::new(schema([post.rule(rule), me()]));
        stage.put("me", row![identity(1), 1]);
        stage.put("post", row![1, at]);
        stage
            .set(1, 0, &*format!("SELECT * FROM post WHERE at = {at}"))
            .unwrap();
        stage.put("me", row![identity(1), 2]);
        assert_eq!(stage.told(1), "");
        stage.commit(|writes| writes.delete("post", 1));
        assert_eq!(stage.told(1), format!("-post 1 {at}"));
    }
}
