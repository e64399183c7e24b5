//! An enum's numbers decide its order. The order in which its variants are written changes no answer.

use crate::row;
use crate::stage::{ADMIN, Stage};
use crate::tables::{schema, table};
use fastrand::Rng;
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, Schema, Type, Value};
use worldkeep_state::Migration;

/// The variants `V0` and so on, in this order, with these numbers.
fn world(written: &[u32], numbers: &[i128], is_in_key: bool, rule: &str) -> Schema {
    let variants = written
        .iter()
        .map(|n| Field::new(format!("V{n}"), Type::unit()));
    let rank = Type::numbered_enumeration("Rank", variants.collect(), numbers);
    let badge = Type::structure("Badge", vec![Field::new("rank", rank.clone())]);
    let columns = [
        ("rank", rank),
        ("id", Type::U32),
        ("zone", Type::U32),
        ("badge", badge),
    ];
    let mut member = table("member", &columns).ordered("zone").hashed("rank");
    member.0.key = if is_in_key { vec![0, 1] } else { vec![1] };
    schema([if rule.is_empty() {
        member
    } else {
        member.rule(rule)
    }])
}

fn member(written: &[u32], [id, rank, zone, badge]: [u32; 4]) -> Vec<Value> {
    let variant = |n| {
        let position = written.iter().position(|&it| it == n).unwrap();
        Value::Enum(position as u32, Box::new(Value::Struct(Vec::new())))
    };
    row![variant(rank), id, zone, Value::Struct(vec![variant(badge)])]
}

fn condition(rng: &mut Rng) -> String {
    let comparison = rng.choice(["<", "<=", ">", ">=", "="]).unwrap();
    let variant = rng.u8(..5);
    match rng.u8(..6) {
        0 => format!("badge.rank {comparison} 'V{variant}'"),
        1 => format!("rank {comparison} badge.rank"),
        2 => format!("zone = 1 AND rank {comparison} 'V{variant}'"),
        3 => format!("zone {comparison} 1"),
        4 => format!("rank IN ('V1', 'V{variant}')"),
        _ => format!("rank {comparison} 'V{variant}'"),
    }
}

#[test]
fn shuffling_an_enums_variants_changes_no_answer_and_no_cache() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let mut orders = [[0, 1, 2, 3, 4]; 2];
        rng.shuffle(&mut orders[1]);
        let rule = if rng.bool() {
            condition(rng)
        } else {
            String::new()
        };
        let is_in_key = rng.bool();
        let mut stages = orders.map(|written| {
            let numbers = written.map(|n| i128::from(n) * 200 - 300);
            (
                Stage::new(world(&written, &numbers, is_in_key, &rule)),
                written,
            )
        });
        for client in 10..50 {
            let id = rng.u32(..25);
            let values = [id, id % 5, rng.u32(..3), rng.u32(..5)];
            let order = [
                "rank",
                "rank DESC",
                "zone",
                "zone DESC",
                "zone, rank",
                "badge",
            ];
            let query = Query::new(format!(
                "SELECT id FROM member WHERE {} ORDER BY {} LIMIT 3",
                condition(rng),
                rng.choice(order).unwrap()
            ));
            let [plain, shuffled] = stages.each_mut().map(|(stage, written)| {
                let ids = |rows: Vec<String>| {
                    Vec::from_iter(
                        rows.iter()
                            .map(|it| it.rsplit(' ').next().unwrap().to_owned()),
                    )
                };
                stage.put("member", member(written, values));
                stage.set(client, 0, query.clone()).unwrap();
                let answers = [client, ADMIN].map(|it| ids(stage.ask(it, query.clone()).unwrap()));
                let caches = Vec::from_iter((10..=client).map(|it| {
                    let rows = stage.caches[&it].rows().into_iter();
                    let mut cached = Vec::from_iter(rows.map(|(_, row)| row.last().copied()));
                    cached.sort();
                    cached
                }));
                (answers, caches)
            });
            assert_eq!(
                plain, shuffled,
                "seed {seed}: {} under {rule:?}",
                query.text
            );
        }
    }
}

#[test]
fn a_publish_that_only_renumbers_an_enum_changes_what_its_rule_shows() {
    let written = [0, 1, 2];
    let release = |numbers: [i128; 3]| world(&written, &numbers, false, "rank < 'V1'");
    let mut stage = Stage::new(release([0, 1, 2]));
    stage.fill("member", 3, |n| member(&written, [n, n, 0, 0]));
    stage.set(1, 0, "SELECT id FROM member").unwrap();
    stage.publish(Migration::new(&release([2, 1, 0])), |_| {});
    assert_eq!(stage.evicted.len(), 1);
    assert_eq!(stage.ask(2, "SELECT id FROM member").unwrap(), ["member 2"]);
}
