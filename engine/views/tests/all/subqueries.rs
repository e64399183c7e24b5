//! A subquery of many rows is a join that all connections share, and costs by the rows that it moves.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{Table, numbers, schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, Type, Value};

const NOT_BANNED: &str = "author NOT IN (SELECT who FROM banned)";

fn ban_list(shout: Table) -> Stage {
    let mut stage = Stage::new(schema([
        numbers("banned", "who").private(),
        shout.rule(NOT_BANNED),
    ]));
    stage.fill("banned", 40_000, |n| row![100_000 + n]);
    stage
}

#[test]
fn a_ban_costs_the_same_however_many_watch_and_however_many_are_banned() {
    let shout = || numbers("shout", "id author");
    for (shout, work_max) in [(shout().hashed("author"), 100), (shout(), 400)] {
        let mut stage = ban_list(shout);
        stage.fill("shout", 200, |n| row![n, n]);
        (10..510).for_each(|client| stage.set(client, 0, "SELECT * FROM shout").unwrap());
        assert_eq!(stage.views.statistics().topics, 1);
        let banning = stage.work(|stage| stage.put("banned", row![7]));
        assert_eq!(stage.told(10), "-shout 7 7");
        let pardoning = stage.work(|stage| stage.commit(|writes| writes.delete("banned", 7)));
        assert_eq!(stage.told(509), "+shout 7 7");
        assert!(banning.max(pardoning) < work_max, "{banning} {pardoning}");
    }
}

#[test]
fn a_ban_without_a_declared_index_passes_only_its_own_rows() {
    let mut stage = ban_list(numbers("shout", "id author zone").hashed("zone"));
    stage.fill("shout", 100_000, |n| row![n, n, n / 10]);
    stage
        .set(1, 0, "SELECT * FROM shout WHERE zone = 0")
        .unwrap();
    stage.set(2, 0, "SELECT * FROM shout").unwrap();
    let work = stage.work(|stage| stage.fill("banned", 1000, |n| row![9 + n]));
    assert_eq!(stage.told(1), "-shout 9 9 0");
    assert!(work < 10 * 1000, "{work}");
    assert!(stage.work(|stage| stage.put("banned", row![5000])) < 10);
}

#[test]
fn a_rule_over_many_rows_keeps_its_subscriptions() {
    let notice = numbers("notice", "id guild").hashed("guild");
    let notice = notice.rule("guild IN (SELECT id FROM guild WHERE open = 1)");
    let mut stage = Stage::new(schema([
        numbers("guild", "id open level").private(),
        notice,
    ]));
    stage.fill("notice", 50, |n| row![n, n * 1000]);
    stage.set(1, 0, "SELECT * FROM notice").unwrap();
    stage.fill("guild", 42_000, |n| row![n, 1, 1]);
    assert_eq!(
        (stage.caches[&1].rows().len(), &stage.evicted[..]),
        (42, &[][..])
    );
    assert_eq!(stage.ask(2, "SELECT * FROM notice").unwrap().len(), 42);
    assert_eq!(stage.work(|stage| stage.put("guild", row![0, 1, 2])), 0);
    stage.put("guild", row![1000, 0, 1]);
    assert_eq!(stage.told(1), "-notice 1 1000");
}

#[test]
fn a_further_partner_for_a_value_reads_none_of_its_rows() {
    let notice = numbers("notice", "id guild").hashed("guild");
    let member = numbers("member", "id guild").hashed("guild");
    let mut stage = Stage::new(schema([member, notice]));
    stage.fill("notice", 5000, |n| row![n, 1]);
    stage.put("member", row![1, 1]);
    let text = "SELECT * FROM notice WHERE guild IN (SELECT guild FROM member)";
    stage.set(1, 0, text).unwrap();
    assert!(stage.work(|stage| stage.put("member", row![2, 1])) < 50);
    assert!(stage.work(|stage| stage.commit(|writes| writes.delete("member", 1))) < 50);
    assert_eq!(stage.caches[&1].rows().len(), 5000);
}

#[test]
fn a_short_list_leads_into_a_large_table() {
    let mut stage = Stage::new(schema([numbers("item", "id"), numbers("featured", "item")]));
    stage.fill("item", 50_000, |n| row![n]);
    stage.fill("featured", 3, |n| row![n]);
    let text = "SELECT * FROM item WHERE id IN (SELECT item FROM featured)";
    assert!(stage.work(|stage| assert_eq!(stage.ask(1, text).unwrap().len(), 3)) < 300);
}

#[test]
fn a_list_of_connections_binds_again_only_the_one_who_joins_it() {
    let banned = table("banned", &[("who", Type::Identity)]).private();
    let news = numbers("news", "id").rule(":viewer NOT IN (SELECT who FROM banned)");
    let mut stage = Stage::new(schema([banned, news]));
    stage.fill("banned", 5000, |n| row![identity(1000 + n)]);
    stage.put("news", row![1]);
    (10..510).for_each(|client| stage.set(client, 0, "SELECT * FROM news").unwrap());
    assert!(stage.work(|stage| stage.put("banned", row![identity(10)])) < 100);
    assert_eq!([stage.told(10), stage.told(11)], ["-news 1", ""]);
}

#[test]
fn a_followed_row_follows_only_its_own_partner() {
    let shout = numbers("shout", "id author zone").rule(NOT_BANNED);
    let tables = [
        numbers("banned", "who").private(),
        shout,
        numbers("zone", "id"),
    ];
    let mut stage = Stage::new(schema(tables));
    stage.put("zone", row![3]);
    stage.put("shout", row![1, 7, 3]);
    let text = "SELECT z.* FROM zone z JOIN shout s ON z.id = s.zone WHERE s.id = 1";
    stage.set(1, 0, text).unwrap();
    assert_eq!(stage.work(|stage| stage.put("banned", row![8])), 0);
    stage.put("banned", row![7]);
    assert_eq!(stage.told(1), "-zone 3");
    stage.put("shout", row![1, 8, 3]);
    stage.commit(|writes| writes.delete("banned", 8));
    assert_eq!(stage.told(1), "+zone 3");
}

#[test]
fn a_ban_list_needs_no_index_and_its_authors_may_be_missing() {
    let author = ("author", Type::Option(Box::new(Type::U32)));
    let shout = table("shout", &[("id", Type::U32), author])
        .hashed("author")
        .rule(NOT_BANNED);
    let mut stage = Stage::new(schema([numbers("banned", "id who").private(), shout]));
    stage.put("shout", row![1, None::<u32>]);
    stage.put("shout", row![2, Some(7u32)]);
    (10..510).for_each(|client| stage.set(client, 0, "SELECT * FROM shout").unwrap());
    stage.fill("banned", 1000, |n| row![n, 100 + n]);
    assert_eq!(stage.caches[&10].rows().len(), 1);
    stage.fill("banned", 40_000, |n| row![n, 100 + n]);
    let work = stage.work(|stage| stage.put("banned", row![50_000, 7]));
    assert!(stage.told(10).starts_with("-shout 2"));
    let writing = stage.work(|stage| stage.put("shout", row![3, Some(8u32)]));
    assert!(stage.told(10).starts_with("+shout 3"));
    assert!(work.max(writing) < 100, "{work} {writing}");
}

#[test]
fn many_keys_under_a_rule_of_two_branches_are_not_refused() {
    let shout = numbers("shout", "id author zone")
        .hashed("author")
        .ordered("zone");
    let shout = shout.rule(&format!("{NOT_BANNED} OR zone = 0"));
    let mut stage = Stage::new(schema([numbers("banned", "who").private(), shout]));
    stage.fill("shout", 3000, |n| row![n, n / 3, n % 2]);
    stage
        .set(1, 0, "SELECT * FROM shout WHERE author BETWEEN 100 AND 899")
        .unwrap();
    assert_eq!(stage.caches[&1].rows().len(), 2400);
}

#[test]
fn banning_a_prolific_author_evicts_nobody() {
    let shout = || numbers("shout", "id author");
    for shout in [shout().hashed("author"), shout()] {
        let mut stage = ban_list(shout);
        stage.fill("shout", 20_000, |n| row![n, 7]);
        (1..3).for_each(|client| stage.set(client, 0, "SELECT * FROM shout").unwrap());
        stage.put("banned", row![7]);
        assert_eq!(
            (stage.caches[&1].rows().len(), &stage.evicted[..]),
            (0, &[][..])
        );
    }
}

#[test]
fn an_outer_tables_name_is_not_taken_for_a_column_of_the_subquery() {
    let stack = Type::structure("Stack", vec![Field::new("id", Type::U32)]);
    let share = || table("share", &[("number", Type::U32), ("item", stack.clone())]);
    let mut stage = Stage::new(schema([numbers("item", "id"), share()]));
    stage.fill("item", 3, |n| row![n]);
    stage.put("share", row![1, Value::Struct(row![2])]);
    let mut ask = |test: &str| stage.ask(1, Query::new(format!("SELECT * FROM item WHERE {test}")));
    let shares = "(SELECT s.number FROM share s WHERE s.item.id = item.id)";
    assert_eq!(ask(&format!("EXISTS {shares}")).unwrap(), ["item 2"]);
    assert_eq!(
        ask("id IN (SELECT s.item.id FROM share s)").unwrap(),
        ["item 2"]
    );
    for test in [
        format!("NOT EXISTS {shares}"),
        format!("1 IN {shares}"),
        format!("1 IN (SELECT o.number FROM share o WHERE EXISTS {shares})"),
        format!("EXISTS (SELECT 1 FROM share o WHERE o.number IN {shares})"),
    ] {
        assert!(
            ask(&test)
                .unwrap_err()
                .reason
                .contains("may be the outer table"),
            "{test}"
        );
        let ruled = schema([numbers("item", "id").rule(&test), share()]);
        assert!(worldkeep_query::check_rules(&ruled).is_err(), "{test}");
    }
}
