//! Bad queries and rules are refused with the cause, and never panic.

use crate::row;
use crate::stage::Stage;
use crate::stories::{around, guildmates};
use crate::tables::{game, numbers, schema, table};
use worldkeep_protocol::Query;
use worldkeep_protocol::QueryErrorKind::{self, Invalid, TooLarge, Unsupported};
use worldkeep_query::check_rules;
use worldkeep_schema::{Type, Value};

#[track_caller]
fn assert_refused(stage: &mut Stage, query: Query, kind: QueryErrorKind, cause: &str) {
    let error = stage.set(1, 0, query.clone()).expect_err(&query.text);
    assert!(
        error.kind == kind && error.reason.contains(cause),
        "{}: {error:?}",
        query.text
    );
    assert_eq!(stage.ask(1, query).unwrap_err().reason, error.reason);
    assert_eq!(stage.views.statistics().topics, 0);
}

#[test]
fn each_refusal_names_its_cause() {
    #[rustfmt::skip]
    let cases = [
        ("", Invalid, "syntax error"),
        ("SELECT * FROM score WHERE", Invalid, "syntax error"),
        ("SELECT * FROM score; SELECT * FROM item", Invalid, "the end of the query"),
        ("SELECT * FROM score WHERE id = 'open", Invalid, "syntax error"),
        ("SELECT 1", Invalid, "needs a FROM"),
        ("SELECT * FROM scores", Invalid, "no table `scores`, or it is private"),
        ("SELECT * FROM player", Invalid, "no table `player`, or it is private"),
        ("SELECT * FROM score WHERE id IN (SELECT character FROM player)", Invalid, "no table `player`"),
        ("SELECT rank FROM score", Invalid, "no column `rank`"),
        ("SELECT s.* FROM score s JOIN item i ON id = 1", Invalid, "`id` is in several tables"),
        ("SELECT score.* FROM score JOIN score ON 1 = 1", Invalid, "own alias"),
        ("SELECT * FROM score WHERE id = 'one'", Invalid, "not of type number"),
        ("SELECT * FROM score WHERE id = :viewer", Invalid, "is of type identity"),
        ("SELECT * FROM score WHERE id", Invalid, "where bool is needed"),
        ("SELECT * FROM score WHERE id = :missing", Invalid, "`:missing` has no value"),
        ("SELECT * FROM score LIMIT -1", Invalid, "whole number"),
        ("SELECT * FROM score s WHERE NOT EXISTS (SELECT 1 FROM item WHERE owner = s.id)", Invalid, "only its own tables"),
        ("SELECT * FROM score WHERE id < 18446744073709551615 * 18446744073709551615", Invalid, "overflows"),
        ("SELECT * FROM score WHERE id < 1e308 * 10", Invalid, "overflows"),
        ("SELECT * FROM score WHERE id < 1e999", Invalid, "out of range"),
        ("SELECT * FROM score WHERE id < 1000000000000000000000000000000000000000", Invalid, "out of range"),
        ("SELECT TOP 1 * FROM score", Invalid, "syntax error"),
        ("SELECT * FROM score FETCH FIRST 1 ROWS ONLY", Invalid, "syntax error"),
        ("SELECT * FROM score s FOR SHARE", Invalid, "syntax error"),
        ("SELECT * INTO other FROM score", Invalid, "syntax error"),
        ("SELECT * FROM score s QUALIFY id = 1", Invalid, "syntax error"),
        ("SELECT DISTINCT points FROM score", Unsupported, "DISTINCT"),
        ("SELECT DISTINCT * FROM chat", Unsupported, "DISTINCT"),
        ("SELECT DISTINCT ON (points) * FROM score", Unsupported, "DISTINCT ON"),
        ("SELECT * FROM score LIMIT 1, 2", Invalid, "syntax error"),
        ("SELECT * FROM score AS asc (points, id)", Unsupported, "not supported"),
        ("SELECT * FROM score AS s (a, b)", Unsupported, "not supported"),
        ("SELECT * FROM score TABLESAMPLE SYSTEM (10)", Unsupported, "not supported"),
        ("SELECT * FROM score WHERE id IS DISTINCT FROM 1", Unsupported, "expected a column"),
        ("SELECT * FROM score ORDER BY id NULLS LAST", Unsupported, "NULLS"),
        ("DELETE FROM score", Unsupported, "DELETE"),
        ("SELECT sum(points) FROM score", Unsupported, "functions"),
        ("SELECT points FROM score GROUP BY points", Unsupported, "GROUP"),
        ("SELECT score.* FROM score LEFT JOIN item ON owner = points", Unsupported, "LEFT"),
        ("SELECT * FROM score UNION SELECT * FROM score", Unsupported, "UNION"),
        ("SELECT * FROM score LIMIT 1 OFFSET 1", Unsupported, "OFFSET is not supported; ask for the rows after"),
        ("SELECT * FROM score WHERE id = ?", Unsupported, "`:name`"),
        ("SELECT * FROM score, item", Unsupported, "one table"),
        ("SELECT points + 1 FROM score", Unsupported, "only columns"),
        ("SELECT * FROM (SELECT * FROM score) s", Unsupported, "name of a table"),
        ("SELECT * FROM score WHERE points + 1 < 5", Unsupported, "stand alone"),
        ("SELECT * FROM score WHERE id = (SELECT id FROM item)", Unsupported, "IN or EXISTS"),
        ("SELECT * FROM score WHERE id IN (SELECT id FROM item LIMIT 1)", Unsupported, "subquery cannot"),
        ("SELECT s.* FROM score s JOIN item i ON i.id = s.id ORDER BY i.kind", Unsupported, "ORDER BY"),
        ("SELECT * FROM chat LIMIT 5", Unsupported, "events"),
        ("SELECT s.* FROM score s JOIN chat c ON c.line = s.id", Unsupported, "holds events"),
    ];
    let mut stage = guildmates();
    for (text, kind, cause) in cases {
        assert_refused(&mut stage, text.into(), kind, cause);
    }
    let by_id = || Query::new("SELECT * FROM item WHERE id = :id");
    assert_refused(
        &mut stage,
        by_id().bind("id", "x"),
        Invalid,
        "must be of type number",
    );
    assert_refused(
        &mut stage,
        by_id().bind("id", 1).bind("id", 2),
        Invalid,
        "two values",
    );
    assert_refused(
        &mut stage,
        by_id().bind("id", 1).bind("viewer", 2),
        Invalid,
        "cannot be given",
    );
}

#[test]
fn bytes_and_a_list_of_unsigned_integers_stand_for_each_other() {
    let list = |item| Value::List(vec![Value::Unsigned(item)]);
    let columns = [
        ("id", Type::U32),
        ("narrow", Type::Bytes),
        ("wide", Type::List(Type::U16.into())),
    ];
    let mut stage = Stage::new(schema([table("bag", &columns)]));
    stage.put("bag", row![1, Value::Bytes(vec![200]), list(200)]);
    stage.put("bag", row![2, Value::Bytes(vec![0]), list(256)]);
    let by = |column, value| {
        Query::new(format!("SELECT * FROM bag WHERE {column} = :x")).bind("x", value)
    };
    for query in [by("wide", Value::Bytes(vec![200])), by("narrow", list(200))] {
        assert_eq!(stage.ask(1, query).unwrap().len(), 1);
    }
    assert_refused(&mut stage, by("narrow", list(256)), Invalid, "of type");
}

#[test]
fn a_parameter_alone_in_a_list_holds_the_values_of_a_column_of_lists() {
    let list = |items: &[Value]| Value::List(items.to_vec());
    let (empty, seven) = (list(&[]), list(&[Value::Unsigned(7)]));
    let columns = [("id", Type::U32), ("items", Type::List(Type::U16.into()))];
    let mut stage = Stage::new(schema([table("bag", &columns)]));
    stage.put("bag", row![1, empty.clone()]);
    stage.put("bag", row![2, seven.clone()]);
    for (test, xs, ids) in [
        ("IN (:xs)", empty.clone(), &[][..]),
        ("NOT IN (:xs)", empty.clone(), &[1, 2]),
        ("IN (:xs)", list(&[Value::Bytes(vec![7])]), &[2]),
        ("IN (:xs)", list(&[list(&[])]), &[1]),
        ("IN (:xs)", list(&[empty.clone(), seven.clone()]), &[1, 2]),
        ("IN (:xs)", seven.clone(), &[2]),
        ("IN (:xs, :seven)", empty.clone(), &[1, 2]),
    ] {
        let query = Query::new(format!("SELECT id FROM bag WHERE items {test}"));
        let query = query.bind("xs", xs).bind("seven", seven.clone());
        let rows = stage.ask(1, query).unwrap();
        assert_eq!(
            rows,
            Vec::from_iter(ids.iter().map(|id| format!("bag {id}")))
        );
    }
}

#[test]
fn distinct_is_honoured_with_the_key_and_whole_numbers_are_never_rounded() {
    let mut stage = Stage::new(game());
    stage.fill("score", 2, |n| row![n, 5]);
    let mut count = |text: &str| stage.ask(1, text).unwrap().len();
    assert_eq!(count("SELECT DISTINCT id, points FROM score"), 2);
    assert_eq!(
        count("SELECT * FROM score WHERE id IN (SELECT DISTINCT points - 5 FROM score)"),
        1
    );
    assert_eq!(
        count("SELECT * FROM score WHERE id < 18446744073709551617 - 18446744073709551616"),
        1
    );
}

#[test]
fn queries_that_would_grow_without_bound_are_refused() {
    let mut stage = Stage::new(game());
    stage.put("avatar", row![1, 50, 50, 1]);
    let mut refuse = |condition: String, cause| {
        let many = Value::List((0..1000).map(Value::from).collect());
        let query = Query::new(format!("SELECT * FROM avatar WHERE {condition}"));
        assert_refused(&mut stage, query.bind("many", many), TooLarge, cause);
    };
    refuse("hp = 1 AND ".repeat(1000), "bytes");
    refuse(
        format!("{}hp = 1{}", "(".repeat(3000), ")".repeat(3000)),
        "nested",
    );
    refuse(format!("{}hp = 1", "NOT ".repeat(1000)), "nested");
    refuse(format!("hp = {}1", "1+".repeat(4000)), "nested");
    refuse(
        format!("{}hp = 1", "(hp = 1 OR id = 2) AND ".repeat(40)),
        "conditions",
    );
    refuse("hp IN (:many) AND id IN (:many)".into(), "separate keys");
    refuse(
        format!("hp NOT IN ({}1)", ":many, ".repeat(900)),
        "too many values",
    );
}

#[test]
fn spelling_does_not_matter() {
    let mut stage = guildmates();
    stage.put("score", row![1, 5]);
    let text = "\u{feff}select S.Points -- the best\r\nfrom \"score\" AS s /* all */ where s.ID != :limit;";
    assert_eq!(
        stage.ask(1, Query::new(text).bind("limit", 2)).unwrap(),
        ["score 1 5"]
    );
}

#[test]
fn a_rule_that_cannot_be_enforced_fails_the_publish_and_hides_its_table() {
    assert_eq!(check_rules(&game()), Ok(()));
    let cases = [
        ("owner = :me", "only parameter"),
        ("owner = :viewer", "of type identity"),
        ("holder = 1", "no column `holder`"),
        ("owner IN (SELECT id FROM nowhere)", "no table `nowhere`"),
        ("owner * 2 = 4", "stand alone"),
        ("owner = 1) OR (1 = 1", "syntax error"),
        ("", "syntax error"),
    ];
    for (rule, cause) in cases {
        let schema = schema([numbers("item", "id owner").rule(rule)]);
        let error = check_rules(&schema).unwrap_err().0;
        assert!(
            error.starts_with("table `item`") && error.contains(cause),
            "{rule}: {error}"
        );
        assert!(Stage::new(schema).ask(1, "SELECT * FROM item").is_err());
    }
}

#[test]
fn mangled_queries_never_panic() {
    let texts = [
        around("monster", 1).text,
        "SELECT gold FROM character WHERE NOT ( id IN ( 1 , :me ) OR guild IS NULL ) ORDER BY gold DESC LIMIT 2".into(),
        "SELECT c.* FROM chat c , item i WHERE i.id = c.line AND EXISTS ( SELECT * FROM score ) AND - 1.5e300 * :me < c.guild / 0".into(),
    ];
    let mut words: Vec<&str> = texts.iter().flat_map(|text| text.split(' ')).collect();
    words.extend([
        "'x'",
        "X'0'",
        "\"",
        ":",
        ".",
        "é",
        "NULL",
        "TRUE",
        "DISTINCT",
        "CROSS",
        "AS",
        "99999999999999999999999",
    ]);
    let (mut stage, mut rng, mut accepted) = (guildmates(), fastrand::Rng::with_seed(1), 0);
    stage.put("avatar", row![1, 0, 0, 1]);
    for _ in 0..30_000 {
        let mut text: Vec<&str> = rng.choice(&texts).unwrap().split(' ').collect();
        for _ in 0..rng.u8(1..4) {
            let at = rng.usize(..text.len());
            text.splice(
                at..at + rng.usize(..2),
                rng.choice(&words).copied().filter(|_| rng.bool()),
            );
        }
        let query = Query::new(text.join(" "))
            .bind("me", 1)
            .bind("radius", rng.i64(..) >> rng.u32(..64));
        accepted += usize::from(stage.set(1, 0, query).is_ok());
    }
    assert!((1000..20_000).contains(&accepted), "{accepted}");
}
