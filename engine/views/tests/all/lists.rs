//! Lists, counts, patterns, pages and fields. The oracle checks their answers; these check their costs and edges.

use crate::row;
use crate::stage::{ADMIN, SLICE_WORK_MAX, Stage};
use crate::tables::{numbers, schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::{Eviction, Limits};

fn market(limits: Limits) -> Stage {
    let columns = [
        ("id", Type::U32),
        ("price", Type::F32),
        ("name", Type::String),
    ];
    let lot = table("lot", &columns).ordered("price").ordered("name");
    let mut stage = Stage::limited(schema([lot]), limits);
    stage.fill("lot", 30_000, |n| {
        row![n, f64::from(n % 2), format!("n{n:05}")]
    });
    stage
}

#[track_caller]
fn assert_quick(stage: &mut Stage, query: impl Into<Query>, expected: &[&str]) {
    let work = stage.work(|stage| assert_eq!(stage.ask(1, query).unwrap(), expected));
    assert!(work < 500, "{work}");
}

#[test]
fn prefixes_and_pages_go_through_an_index_however_many_rows_tie() {
    let stage = &mut market(Limits::default());
    let like = |pattern| {
        Query::new(format!(
            "SELECT id FROM lot WHERE name LIKE {pattern} ORDER BY name LIMIT 2"
        ))
    };
    for query in [
        like("'n2999%'"),
        like(":p").bind("p", "n2999_"),
        like(":p || '%'").bind("p", "n2999"),
    ] {
        assert_quick(stage, query, &["lot 29990", "lot 29991"]);
    }
    let page = |text| {
        Query::new(format!(
            "SELECT id FROM lot WHERE (price, id) {text} LIMIT 2"
        ))
    };
    assert_quick(
        stage,
        page("> (0, 29996) ORDER BY price"),
        &["lot 29998", "lot 1"],
    );
    assert_quick(
        stage,
        page("< (1, 3) ORDER BY price DESC"),
        &["lot 1", "lot 29998"],
    );
}

#[test]
fn a_pattern_goes_by_characters_up_to_the_last_one() {
    let columns = [("id", Type::U32), ("name", Type::String)];
    let mut stage = Stage::new(schema([table("t", &columns).ordered("name")]));
    let names = [
        "a\u{10ffff}x",
        "b",
        "\u{d7ff}x",
        "\u{e000}",
        "50%",
        "500",
        "A",
        "a\0b",
    ];
    stage.fill("t", 8, |n| row![n, names[n as usize]]);
    for (pattern, ids) in [
        ("a\u{10ffff}%", "0"),
        ("\u{d7ff}%", "2"),
        ("_", "136"),
        ("50\\%", "4"),
        ("a%", "07"),
        ("a\0%", "7"),
    ] {
        let query = Query::new("SELECT id FROM t WHERE name LIKE :p ESCAPE '\\' ORDER BY id");
        let rows = stage.ask(1, query.bind("p", pattern)).unwrap();
        assert_eq!(rows.concat().replace("t ", ""), ids, "{pattern}");
    }
}

#[test]
fn a_count_is_shared_and_held_to_no_limit_on_rows() {
    let stage = &mut market(Limits {
        rows_max: 100,
        ..Limits::default()
    });
    assert_quick(stage, "SELECT COUNT(*) FROM lot", &["lot 30000"]);
    assert_quick(
        stage,
        "SELECT count(*) AS n FROM lot WHERE price > 0",
        &["lot 15000"],
    );
    let sevens = Query::list("SELECT COUNT(*) FROM lot WHERE name LIKE '%7'");
    stage.set(1, 4, sevens.clone()).unwrap();
    assert_eq!(stage.told(1), "+list 4 3000");
    assert!(stage.longest_slice < SLICE_WORK_MAX);
    assert!(stage.work(|stage| stage.set(2, 0, sevens).unwrap()) < 100);
    assert!(stage.work(|stage| stage.put("lot", row![0, 0.0, "7"])) < 100);
    assert_eq!(
        [stage.told(1), stage.told(2)],
        ["~list 4 3001", "~list 0 3001"]
    );
    stage.put("lot", row![0, 5.0, "77"]);
    assert_eq!(stage.told(1), "");
    assert_eq!(
        stage
            .ask(ADMIN, "SELECT COUNT(*) AS arguments FROM $timers")
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn a_view_that_slides_takes_its_lists_and_counts_along() {
    let mut stage = Stage::new(schema([numbers("unit", "id cell gold").hashed("cell")]));
    stage.fill("unit", 5, |n| row![n, n + 10, n]);
    let around =
        "FROM unit u JOIN unit me ON u.cell BETWEEN me.cell - 1 AND me.cell + 1 WHERE me.id = 1";
    stage
        .set(1, 0, Query::new(format!("SELECT u.cell {around}")))
        .unwrap();
    stage
        .set(1, 1, Query::list(format!("SELECT u.gold {around}")))
        .unwrap();
    let crowd = Query::list("SELECT COUNT(*) FROM unit WHERE cell = 12");
    assert!(
        stage
            .set(1, 2, crowd.clone())
            .unwrap_err()
            .reason
            .contains("two lists")
    );
    stage
        .set(
            1,
            2,
            Query {
                list: Some(1),
                ..crowd
            },
        )
        .unwrap();
    stage.put("unit", row![1, 12, 1]);
    assert_eq!(
        stage.told(1),
        "+list 1 3 3, +unit 3 13, -list 1 0 0, -unit 0 10, ~list 2 2, ~unit 1 12"
    );
}

#[test]
fn a_row_counts_toward_a_commits_size_once_for_each_list() {
    let mut stage = Stage::new(schema([table(
        "t",
        &[("id", Type::U32), ("data", Type::Bytes)],
    )]));
    for number in 0..100 {
        stage
            .set(
                1,
                number.into(),
                Query {
                    list: Some(number),
                    ..Query::new("SELECT * FROM t")
                },
            )
            .unwrap();
    }
    stage.fill("t", 4, |n| row![n, Value::Bytes(vec![0; 60_000])]);
    assert_eq!(stage.evicted, [(1, Eviction::TooLarge)]);
}

#[test]
fn a_field_is_found_by_name_at_any_depth_and_each_refusal_names_its_cause() {
    let pair = Type::structure(
        "",
        vec![Field::new("0", Type::F32), Field::new("1", Type::F32)],
    );
    let body = Type::structure(
        "Body",
        vec![Field::new("name", Type::String), Field::new("at", pair)],
    );
    let tables = || {
        schema([
            table("t", &[("id", Type::U32), ("escape", body.clone())]),
            numbers("e", "n").events(),
        ])
    };
    let mut stage = Stage::new(tables());
    stage.fill("t", 3, |n| {
        row![
            n,
            Value::Struct(row!["x", Value::Struct(row![1.0, f64::from(n)])])
        ]
    });
    stage
        .set(
            1,
            0,
            Query::list("SELECT id FROM t WHERE escape.at.\"1\" > t.ESCAPE.at.\"0\""),
        )
        .unwrap();
    assert_eq!(stage.told(1), "+list 0 2");
    stage.publish(Migration::new(&tables()), |_| {});
    assert_eq!(stage.evicted, []);
    #[rustfmt::skip]
    let cases = [
        ("SELECT * FROM t WHERE escape.nome = 'x'", "has no field `nome`"),
        ("SELECT * FROM t WHERE id.x = 1", "has no field `x`"),
        ("SELECT * FROM t ORDER BY escape.name", "only a condition"),
        ("SELECT * FROM t WHERE id LIKE '1%'", "where string is needed"),
        ("SELECT * FROM t WHERE 'x' LIKE escape.name", "cannot depend on a column"),
        ("SELECT * FROM t WHERE escape.name LIKE 'x!' ESCAPE '!'", "ends with its ESCAPE"),
        ("SELECT * FROM t WHERE escape.name LIKE 'x' ESCAPE '!!'", "one character"),
        (&format!("SELECT * FROM t WHERE escape.name LIKE '{}'", "_".repeat(128)), "over 127 characters"),
        ("SELECT * FROM t WHERE (id, id) > (1, 2, 3)", "as many values"),
        ("SELECT COUNT(id) FROM t", "`SELECT COUNT(*) FROM`"),
        ("SELECT COUNT(*) FROM t, t u", "one table"),
        ("SELECT COUNT(*) FROM t LIMIT 1", "a count cannot"),
        ("SELECT COUNT(*) FROM e", "cannot be counted"),
        ("SELECT * FROM e", "cannot be a list"),
    ];
    for (text, cause) in cases {
        let error = stage.set(1, 0, Query::list(text)).expect_err(text);
        assert!(error.reason.contains(cause), "{text}: {error}");
    }
    assert!(
        stage
            .set(1, 0, "SELECT COUNT(*) FROM t")
            .unwrap_err()
            .reason
            .contains("as a list")
    );
}

#[test]
fn a_list_moves_to_another_table_with_the_same_columns() {
    for count in [3, 30_000] {
        let tables = [
            numbers("bid", "id price"),
            numbers("ask", "id seller lot price"),
        ];
        let mut stage = Stage::new(schema(tables));
        stage.fill("bid", count, |n| row![n, n]);
        stage.fill("ask", count, |n| row![n + 1, 7, 8, 1]);
        for table in ["bid", "ask", "bid"] {
            let mut query = Query::new(format!("SELECT id, price FROM {table} WHERE price <> 9"));
            query.list = Some(0);
            stage.set(1, 0, query.clone()).unwrap();
            stage.set(2, 0, query).unwrap();
            let fresh = stage.disconnect(2).rows();
            assert!(stage.caches[&1].rows() == fresh, "{count} {table}");
        }
    }
}
