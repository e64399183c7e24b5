//! What a player is told, transaction by transaction.

use crate::row;
use crate::stage::{ADMIN, Stage, identity};
use crate::tables::{game, numbers, schema, table};
use worldkeep_protocol::{Query, QueryChange, QueryId};
use worldkeep_schema::{Field, Timestamp, Type, Value};
use worldkeep_views::MissedTransaction;

pub fn around(table: &str, me: u32) -> Query {
    let text = format!(
        "SELECT t.* FROM {table} t JOIN avatar me \
         ON t.cell_x BETWEEN me.cell_x - :radius AND me.cell_x + :radius \
         AND t.cell_y BETWEEN me.cell_y - :radius AND me.cell_y + :radius WHERE me.id = :me"
    );
    Query::new(text).bind("radius", 1).bind("me", me)
}

/// Clients 1 and 2 play characters 1 and 2 of guild 7. Client 3's character has no guild.
pub fn guildmates() -> Stage {
    let mut stage = Stage::new(game());
    for (id, guild) in [(1, Some(7)), (2, Some(7)), (3, None)] {
        stage.put("player", row![identity(id), id]);
        stage.put("character", row![id, guild, 100]);
    }
    stage
}

#[test]
fn a_view_moves_in_the_transaction_that_moves_its_avatar() {
    let mut stage = Stage::new(game());
    stage.put("avatar", row![1, 5, 5, 10]);
    stage.fill("monster", 10, |x| row![x, x, 5, 10]);
    stage.set(1, 0, around("monster", 1)).unwrap();
    assert_eq!(
        stage.told(1),
        "+monster 4 4 5 10, +monster 5 5 5 10, +monster 6 6 5 10"
    );

    stage.commit(|writes| {
        writes.put("avatar", row![1, 6, 5, 10]);
        // One comes along, so it is an update. Another is hurt in the cell that comes into view.
        writes.put("monster", row![4, 7, 5, 10]);
        writes.put("monster", row![7, 7, 5, 3]);
    });
    assert_eq!(stage.told(1), "+monster 7 7 5 3, ~monster 4 7 5 10");

    stage.commit(|writes| writes.delete("avatar", 1));
    assert_eq!(stage.told(1).matches('-').count(), 4);
    assert!(stage.caches[&1].rows().is_empty());
}

#[test]
fn a_row_that_crosses_cells_is_one_operation_for_each_subscriber() {
    let mut stage = Stage::new(game());
    stage.put("monster", row![9, 5, 5, 10]);
    for (client, x) in [(0, 4), (1, 5), (2, 7), (3, 9)] {
        stage.put("avatar", row![client, x, 5, 10]);
        stage.set(client, 0, around("monster", client)).unwrap();
    }
    stage.put("monster", row![9, 6, 5, 10]);
    let told = [0, 1, 2, 3].map(|client| stage.told(client));
    assert_eq!(
        told,
        [
            "-monster 9 5 5 10",
            "~monster 9 6 5 10",
            "+monster 9 6 5 10",
            ""
        ]
    );
}

#[test]
fn the_transaction_that_ends_a_permission_shows_none_of_its_values() {
    let mut stage = guildmates();
    stage.set(1, 0, "SELECT * FROM character").unwrap();
    stage.set(1, 1, "SELECT * FROM chat").unwrap();
    stage.put("chat", row![7, 1]);
    assert_eq!(stage.told(1), "!chat 7 1");

    stage.commit(|writes| {
        writes.put("character", row![2, 7, 999]);
        writes.put("chat", row![7, 2]);
        writes.put("character", row![1, Value::NONE, 100]);
    });
    assert_eq!(stage.told(1), "-character 2 7 100, ~character 1 null 100");
}

#[test]
fn a_join_or_a_limit_sees_only_visible_rows() {
    let mut stage = guildmates();
    stage.put("character", row![3, Value::NONE, 5000]);
    stage.put("item", row![30, 3, 1]);
    stage.put("avatar", row![3, 0, 0, 10]);
    let probes = [
        "SELECT a.* FROM avatar a JOIN item i ON i.owner = a.id",
        "SELECT a.* FROM avatar a JOIN character c ON c.gold > 1000 WHERE c.id = 3",
        "SELECT * FROM avatar WHERE EXISTS (SELECT 1 FROM item WHERE id = 30)",
        "SELECT * FROM avatar WHERE id IN (SELECT id FROM character)",
    ];
    for probe in probes {
        assert_eq!(stage.ask(1, probe).unwrap(), [""; 0], "{probe}");
        assert_eq!(stage.ask(3, probe).unwrap(), ["avatar 3 0 0 10"]);
    }
    let richest = "SELECT * FROM character ORDER BY gold DESC LIMIT 1";
    assert_eq!(stage.ask(1, richest).unwrap(), ["character 2 7 100"]);
    assert_eq!(
        stage.ask(ADMIN, richest).unwrap(),
        ["character 3 null 5000"]
    );
}

#[test]
fn a_rule_may_look_for_a_row_of_another_table() {
    let columns = [
        ("id", Type::U32),
        ("channel", Type::U32),
        ("who", Type::Identity),
    ];
    let rule =
        "EXISTS (SELECT 1 FROM member m WHERE m.channel = message.channel AND who = :viewer)";
    let mut stage = Stage::new(schema([
        table("member", &columns)
            .hashed("channel")
            .hashed("who")
            .private(),
        numbers("message", "id channel")
            .hashed("channel")
            .rule(rule),
    ]));
    stage.put("message", row![1, 7]);
    for client in [1, 2] {
        stage.set(client, 0, "SELECT * FROM message").unwrap();
        stage.put("member", row![client, 7, identity(client)]);
        assert_eq!(stage.told(client), "+message 1 7");
    }
    assert_eq!(
        stage.views.statistics().topics,
        3,
        "the members share the channel"
    );
    stage.commit(|writes| writes.delete("member", 1));
    assert_eq!(
        [1, 2].map(|client| stage.told(client)),
        ["-message 1 7", ""]
    );
}

#[test]
fn an_administrator_with_the_same_query_lends_a_player_nothing() {
    let mut stage = guildmates();
    for client in [ADMIN, 1, 2] {
        stage.set(client, 0, "SELECT * FROM item").unwrap();
    }
    stage.put("item", row![20, 2, 1]);
    assert_eq!(
        [ADMIN, 1, 2].map(|c| stage.told(c)),
        ["+item 20 2 1", "", "+item 20 2 1"]
    );
}

#[test]
fn a_topic_outlives_all_but_its_last_subscriber() {
    let mut stage = Stage::new(game());
    for client in [0, 2] {
        stage
            .set(client, 0, "SELECT * FROM score WHERE id = 1")
            .unwrap();
    }
    assert_eq!(stage.views.statistics().topics, 1);
    stage.disconnect(0);
    stage.put("score", row![1, 5]);
    assert_eq!(stage.told(2), "+score 1 5");
    stage.disconnect(2);
    assert_eq!(stage.views.statistics().topics, 0);
}

#[test]
fn replacing_queries_sends_only_the_difference_or_changes_nothing() {
    let mut stage = Stage::new(game());
    stage.fill("score", 6, |n| row![n, n]);
    stage
        .set(1, 0, "SELECT * FROM score WHERE points BETWEEN 0 AND 2")
        .unwrap();
    stage.set(1, 1, "SELECT * FROM score WHERE id = 0").unwrap();
    assert_eq!(stage.told(1), "");
    stage
        .set(1, 0, "SELECT * FROM score WHERE points BETWEEN 2 AND 3")
        .unwrap();
    assert_eq!(stage.told(1), "+score 3 3, -score 1 1");

    let set = vec![
        (QueryId(2), "SELECT * FROM avatar".into()),
        (QueryId(3), "SELECT id FROM score".into()),
    ];
    let error = (stage.change(
        1,
        &QueryChange {
            drop: vec![QueryId(0)],
            set,
        },
    ))
    .unwrap_err();
    assert_eq!(error.query, Some(QueryId(3)));
    assert!(error.reason.contains("same columns"), "{error}");
    stage.commit(|writes| {
        writes.put("score", row![9, 3]);
        writes.put("avatar", row![1, 1, 1, 1]);
    });
    assert_eq!(stage.told(1), "+score 9 3");
}

#[test]
fn a_change_to_other_columns_is_not_sent() {
    let mut stage = Stage::new(game());
    stage.put("avatar", row![1, 2, 3, 10]);
    stage.set(1, 0, "SELECT hp FROM avatar").unwrap();
    stage.put("avatar", row![1, 3, 3, 10]);
    assert_eq!(stage.told(1), "");
    stage.put("avatar", row![1, 4, 3, 9]);
    assert_eq!(stage.told(1), "~avatar 1 9");
}

#[test]
fn a_join_to_locations_is_shared_and_follows_both_tables() {
    let mut stage = Stage::new(game());
    let text = "SELECT r.* FROM resource r JOIN location l ON l.entity = r.id \
                WHERE l.chunk BETWEEN 1 AND 2 AND r.kind <> 0";
    stage.fill("resource", 3, |n| row![n, 1]);
    stage.fill("location", 3, |n| row![n, n]);
    for client in [0, 1] {
        stage.set(client, 0, text).unwrap();
    }
    assert_eq!(stage.views.statistics().topics, 1);
    stage.commit(|writes| {
        writes.put("location", row![0, 1]);
        writes.put("location", row![1, 2]);
        writes.put("resource", row![2, 0]);
    });
    assert_eq!(stage.told(1), "+resource 0 1, -resource 2 1");
}

#[test]
fn a_leaderboard_pushes_rows_out_and_pulls_them_in() {
    let mut stage = Stage::new(game());
    stage.fill("score", 5, |n| row![n, n * 10]);
    stage
        .set(1, 0, "SELECT * FROM score ORDER BY points DESC LIMIT 2")
        .unwrap();
    stage.put("score", row![0, 35]);
    assert_eq!(stage.told(1), "+score 0 35, -score 3 30");
    stage.put("score", row![4, 1]);
    assert_eq!(stage.told(1), "+score 3 30, -score 4 40");
    stage.put("score", row![1, 11]);
    assert_eq!(stage.told(1), "");
}

#[test]
fn a_resume_replays_with_the_permissions_of_each_offset() {
    let mut stage = guildmates();
    let queries = [(QueryId(0), Query::new("SELECT * FROM character"))];
    stage.set(1, 0, queries[0].1.clone()).unwrap();
    let (mut cache, since) = (stage.disconnect(1), stage.world.offset());
    stage.put("character", row![2, 7, 101]);
    stage.put("character", row![1, 8, 100]);
    stage.put("character", row![2, 7, 102]);
    stage.put("character", row![1, 7, 100]);

    let resumed = stage.resume(1, &queries, since).unwrap().unwrap();
    let told = resumed
        .transactions
        .iter()
        .map(|MissedTransaction { offset, ops, .. }| {
            cache.apply(ops);
            format!("{}: {}", offset.0 - since.0, cache.told.join(", "))
        });
    let expected = [
        "1: ~character 2 7 101",
        "2: -character 2 7 101, ~character 1 8 100",
        "4: +character 2 7 102, ~character 1 7 100",
    ];
    assert_eq!(told.collect::<Vec<_>>(), expected);
}

/// SQLite, the oracle for the rest, has none of these.
#[test]
fn enums_times_lists_large_integers_and_nan_compare_as_documented() {
    let variant = |name| Field::new(name, Type::unit());
    let suit = Type::enumeration("Suit", vec![variant("Hearts"), variant("Spades")]);
    let columns = [
        ("id", Type::U64),
        ("suit", suit),
        ("at", Type::Timestamp),
        ("value", Type::F32),
        ("owner", Type::Identity),
    ];
    let mut stage = Stage::new(schema([table("card", &columns).ordered("value")]));
    let suit = |n| Value::Enum(n, Box::new(Value::Struct(Vec::new())));
    stage.put(
        "card",
        row![1, suit(0), Timestamp(-5), f32::NAN, identity(1)],
    );
    stage.put(
        "card",
        row![u64::MAX, suit(1), Timestamp(90), -0.0, identity(2)],
    );
    let mut ids = |condition: &str, value: Value| {
        let query = Query::new(format!("SELECT id FROM card WHERE {condition} ORDER BY id"));
        stage.ask(1, query.bind("p", value)).unwrap().join(", ")
    };
    let (first, second) = ("card 1", format!("card {}", u64::MAX));
    assert_eq!(ids("suit = 'Hearts'", Value::NONE), first);
    assert_eq!(
        ids(
            "suit > :p",
            Value::Named(vec![("Hearts".into(), Value::Struct(Vec::new()))])
        ),
        second
    );
    assert_eq!(ids("at < :p - 10", Timestamp(100).into()), first);
    assert_eq!(ids("id IN (:p, 7)", Value::List(row![1, 2, -1])), first);
    assert_eq!(ids("id > 18446744073709551614", Value::NONE), second);
    assert_eq!(ids("id >= :p", (u64::MAX as f64).into()), "");
    assert_eq!(ids("value = 0", Value::NONE), second);
    assert_eq!(ids("value > :p", f64::INFINITY.into()), first);
    assert_eq!(ids("value = :p", f64::NAN.into()), first);
    assert_eq!(ids("owner = :viewer", Value::NONE), first);
    assert_eq!(ids("owner = :p", identity(2).to_string().into()), second);
    assert_eq!(ids("id = 7 % 3 AND :p IS NOT NULL", "text".into()), first);
}
