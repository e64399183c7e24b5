//! Summaries, against SQLite, which reads a player's table through its rule.

use crate::oracle::sqlite::to_sql;
use crate::row;
use crate::stage::{ADMIN, Stage, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use rusqlite::types::Value as Sql;
use rusqlite::{Connection, params_from_iter};
use worldkeep_protocol::{Query, QueryError};
use worldkeep_query::{Summary, TableScan};
use worldkeep_schema::{Codec, Field, Reader, Type, Value};
use worldkeep_state::ImageId;

const COLUMNS: [&str; 6] = ["id", "gold", "debt", "luck", "name", "lit"];

fn stage() -> Stage {
    let optional = |ty| Type::Option(Box::new(ty));
    let types = [
        Type::U32,
        Type::U64,
        optional(Type::I16),
        optional(Type::F32),
        optional(Type::String),
        Type::Bool,
    ];
    let mut columns = Vec::from_iter(COLUMNS.into_iter().zip(types));
    columns.push(("owner", Type::Identity));
    Stage::new(schema([table("purse", &columns)
        .hashed("owner")
        .rule("owner = :viewer")]))
}

fn summarize(stage: &mut Stage, client: u32, text: &str) -> Result<Vec<Vec<Sql>>, QueryError> {
    let summary = Summary::parse(text).expect("a summary")?;
    let query = Query::new(summary.rows_query(stage.world.schema()));
    let rows = stage.rows(client, &query)?;
    let rows = summary.fold(&rows)?;
    let scan = TableScan::plan(
        &summary,
        stage.world.schema(),
        &query.parameters,
        identity(client),
    );
    if let Some(mut scan) = scan.filter(|_| client == ADMIN) {
        let image = ImageId::unused();
        stage.world.begin_table_image(image, scan.table());
        while let Some((slice, _)) = stage.world.table_image_slice(image, 100) {
            scan.add(&slice).unwrap();
        }
        assert_eq!(scan.finish(rows.offset).unwrap().rows, rows.rows, "{text}");
    }
    let mut reader = Reader::new(&rows.rows);
    let mut read = |ty| to_sql(&Value::read(ty, &mut reader).unwrap());
    let row = |_| {
        rows.shape
            .columns
            .iter()
            .map(|column| read(&column.ty))
            .collect()
    };
    Ok((0..rows.count).map(row).collect())
}

/// With an order that leaves no ties, or with none.
fn random_summary(rng: &mut Rng) -> String {
    let mut groups = COLUMNS.to_vec();
    rng.shuffle(&mut groups);
    groups.truncate(rng.usize(..3));
    let mut outputs = Vec::from_iter(groups.iter().map(|it| it.to_string()));
    for _ in 0..rng.usize(1..5) {
        let (function, column) = (
            rng.choice(["COUNT", "sum", "Min", "MAX"]).unwrap(),
            rng.choice(COLUMNS).unwrap(),
        );
        let output = match (function, column) {
            ("sum", "name") => "count(*)".into(),
            _ => format!("{function}({column})"),
        };
        outputs.extend((!outputs.contains(&output)).then_some(output));
    }
    let condition = rng.choice([
        "",
        "WHERE gold > 2 OR debt IS NULL",
        "WHERE name = 'it''s' /* GROUP BY */",
        "WHERE gold > 99",
        "WHERE gold IN (SELECT debt FROM purse WHERE id IN (1, 2, 3))",
    ]);
    let mut text = format!(
        "SELECT {} FROM purse p {}",
        outputs.join(", "),
        condition.unwrap()
    );
    if !groups.is_empty() {
        text += &format!(" GROUP BY p.{}", groups.join(", "));
    }
    if rng.bool() {
        rng.shuffle(&mut outputs);
        outputs
            .iter_mut()
            .for_each(|it| *it += rng.choice(["", " ASC", " DESC"]).unwrap());
        text += &format!(" ORDER BY {} LIMIT {}", outputs.join(", "), rng.u8(..6));
    }
    text
}

#[test]
fn summaries_agree_with_sqlite_and_count_no_hidden_row() {
    for seed in 0..40 {
        let (rng, mut stage) = (&mut Rng::with_seed(seed), stage());
        let sqlite = Connection::open_in_memory().unwrap();
        let table = format!("CREATE TABLE everyone ({}, owner)", COLUMNS.join(", "));
        sqlite.execute(&table, []).unwrap();
        for id in 0..rng.u32(..60) {
            let debt = rng.bool().then(|| rng.i16(-3..4));
            // Quarters add up exactly in any order.
            let luck = rng.bool().then(|| f32::from(rng.i8(-8..8)) / 4.0);
            let name = rng
                .choice([None, Some(""), Some("it's"), Some("é"), Some("z")])
                .unwrap();
            let row = row![
                id,
                rng.u64(..5),
                debt,
                luck,
                name,
                rng.bool(),
                identity(rng.u32(1..3))
            ];
            let values = params_from_iter(row.iter().map(to_sql));
            sqlite
                .execute("INSERT INTO everyone VALUES (?, ?, ?, ?, ?, ?, ?)", values)
                .unwrap();
            stage.put("purse", row);
        }
        for client in [1, 3, ADMIN] {
            let rule = format!("owner = x'{}' OR {}", identity(client), client == ADMIN);
            let view = format!(
                "DROP VIEW IF EXISTS purse; CREATE VIEW purse AS SELECT * FROM everyone WHERE {rule}"
            );
            sqlite.execute_batch(&view).unwrap();
            for _ in 0..50 {
                let text = random_summary(rng);
                let mut statement = sqlite.prepare(&text).unwrap();
                let width = statement.column_count();
                let rows =
                    statement.query_map([], |row| (0..width).map(|it| row.get(it)).collect());
                let expected: Vec<Vec<Sql>> = rows.unwrap().map(Result::unwrap).collect();
                assert_eq!(
                    summarize(&mut stage, client, &text),
                    Ok(expected),
                    "seed {seed}: {text}"
                );
            }
        }
    }
}

#[test]
fn what_cannot_be_answered_as_sql_would_is_refused() {
    let mut stage = stage();
    stage.fill("purse", 2, |id| {
        row![
            id,
            u64::MAX,
            None::<i16>,
            None::<f32>,
            "a",
            true,
            identity(1)
        ]
    });
    for (text, expected) in [
        ("SUM(gold) FROM purse", "does not fit"),
        ("SUM(name) FROM purse", "cannot add"),
        ("SUM(gold + 1) FROM purse", "is not a column"),
        ("SUM(gold) + MAX(id) FROM purse", "is not a column"),
        ("COUNT(DISTINCT gold) FROM purse", "is not a column"),
        (
            "DISTINCT gold, COUNT(*) FROM purse GROUP BY gold",
            "is not a column",
        ),
        ("SUM(silver) FROM purse", "no column"),
        ("COUNT(*) FROM wallet", "no table"),
        ("name, COUNT(*) FROM purse", "must be in GROUP BY"),
        ("MIN(id), MIN(id) AS again FROM purse", "twice"),
        ("MIN(id) AS a, MAX(id) AS a FROM purse", "twice"),
        (
            "COUNT(*) FROM purse a JOIN purse b ON a.id = b.id",
            "one table",
        ),
        ("COUNT(*) FROM purse a, purse b", "one table"),
        ("lit FROM purse GROUP BY lit HAVING COUNT(*) > 1", "HAVING"),
        ("lit FROM purse GROUP BY lit ORDER BY id", "what it selects"),
        ("COUNT(*) FROM purse ORDER BY id", "what it selects"),
        ("COUNT(*) FROM purse LIMIT 1 OFFSET 1", "whole number"),
    ] {
        let error = summarize(&mut stage, ADMIN, &format!("SELECT {text}")).unwrap_err();
        assert!(error.reason.contains(expected), "{text}: {error}");
    }
    assert!(Summary::parse("SELECT count FROM purse WHERE name = 'SUM(x) GROUP BY'").is_none());
}

#[test]
fn a_sum_of_floats_that_grows_to_infinity_is_refused() {
    let star = table("star", &[("id", Type::U32), ("mass", Type::F64)]);
    let mut stage = Stage::new(schema([star]));
    stage.fill("star", 2, |n| row![n, f64::MAX]);
    let refusal = summarize(&mut stage, 1, "SELECT SUM(mass) FROM star").unwrap_err();
    assert_eq!(refusal.reason, "`sum(mass)` grows to infinity");
}

#[test]
fn a_name_means_the_same_in_every_clause_of_a_summary() {
    let stats = Type::structure("Stats", vec![Field::new("level", Type::U32)]);
    let columns = [
        ("id", Type::U32),
        ("level", Type::U32),
        ("Level", Type::U32),
        ("stats", stats),
    ];
    let mut stage = Stage::new(schema([table("hero", &columns)]));
    stage.fill("hero", 2, |n| row![n, n, 9 - n, Value::Struct(row![9 - n])]);
    for text in [
        "SELECT level FROM hero h GROUP BY level ORDER BY {} DESC",
        "SELECT level AS rank FROM hero h GROUP BY level ORDER BY {} DESC",
        "SELECT MAX(level) FROM hero h GROUP BY id ORDER BY MAX({}) DESC",
        "SELECT level FROM hero h GROUP BY {} ORDER BY level DESC",
        "SELECT {} AS rank FROM hero h GROUP BY level ORDER BY rank DESC",
    ] {
        for client in [1, ADMIN] {
            let mut with = |name| summarize(&mut stage, client, &text.replace("{}", name));
            for name in ["level", "LEVEL", "h.level", "H.\"level\""] {
                let descending = vec![vec![Sql::Integer(1)], vec![Sql::Integer(0)]];
                assert_eq!(with(name), Ok(descending), "{name} in {text}");
            }
            for (name, cause) in [
                ("stats.level", "`stats.level` is a field"),
                ("other.level", "no column `other.level`"),
                ("\"LEVEL\"", "no column `\"LEVEL\"`"),
                ("Level", " BY"),
            ] {
                let reason = with(name).expect_err(&format!("{name} in {text}")).reason;
                assert!(reason.contains(cause), "{name} in {text}: {reason}");
            }
        }
    }
    let both = "SELECT MAX(level), MAX(Level) FROM hero GROUP BY id ORDER BY MAX(Level) LIMIT 1";
    assert_eq!(
        summarize(&mut stage, 1, both).unwrap(),
        [[1, 8].map(Sql::Integer)]
    );
}

#[test]
fn the_best_of_any_number_of_groups_are_found_if_their_rows_fit_in_memory() {
    let schema = schema([table(
        "purse",
        &[
            ("id", Type::U32),
            ("owner", Type::String),
            ("gold", Type::U64),
        ],
    )]);
    let (mut rng, mut rows, mut totals) = (
        Rng::with_seed(1),
        Vec::new(),
        std::collections::BTreeMap::new(),
    );
    for id in 0..400_000_u32 {
        let (owner, gold) = (rng.u32(..300_000).to_string(), rng.u64(..5));
        worldkeep_schema::write_bytes(&mut rows, &(id, owner.clone(), gold).to_bytes());
        *totals.entry(owner).or_insert(0) += gold;
    }
    let run = |end: &str, room_bytes| {
        let text = format!("SELECT owner, SUM(gold) AS total FROM purse GROUP BY owner {end}");
        let (summary, parameters) = (Summary::parse(&text).unwrap()?, Query::new("").parameters);
        let mut scan = TableScan::plan(&summary, &schema, &parameters, identity(ADMIN)).unwrap();
        scan.reserve_from(&worldkeep_budget::Share::new(room_bytes));
        scan.add(&rows)?;
        scan.finish(Default::default()).map(|it| it.rows)
    };
    // Groups that tie come in the order of their keys.
    let mut expected = Vec::from_iter(
        totals
            .into_iter()
            .map(|(owner, total)| (owner, Some(total))),
    );
    expected.sort_by_key(|(_, total)| std::cmp::Reverse(*total));
    for (limit, room) in [(10, 8 << 20), (3000, 16 << 20)] {
        let expected = Vec::from_iter(expected[..limit].iter().flat_map(Codec::to_bytes));
        assert!(run(&format!("ORDER BY total DESC LIMIT {limit}"), room).unwrap() == expected);
    }
    let refusal = |end, room_bytes| run(end, room_bytes).unwrap_err().reason;
    assert!(refusal("ORDER BY total DESC LIMIT 10", 1 << 19).contains("free memory"));
    assert!(refusal("ORDER BY total DESC", 64 << 20).contains("over 100000 groups"));
}

#[test]
fn an_administrators_summary_with_a_limit_has_any_number_of_groups_however_it_was_read() {
    let mut stage = Stage::new(schema([numbers("purse", "id gold")]));
    stage.fill("purse", 101_000, |n| row![n, n % 100_003]);
    let text = "SELECT id, MAX(gold) AS most FROM purse GROUP BY id ORDER BY most DESC LIMIT 2";
    let summary = Summary::parse(text).unwrap().unwrap();
    let query = Query::new(summary.rows_query(stage.world.schema()));
    let rows = stage.rows(ADMIN, &query).unwrap();
    let share = worldkeep_budget::Share::new(64 << 20);
    let richest = [100_002_u32, 100_001].map(|it| (it, Some(it)).to_bytes());
    let folded = summary.fold_within(&rows, &share, true).unwrap();
    assert_eq!(folded.rows, richest.concat());
    let refusal = summary.fold_within(&rows, &share, false).unwrap_err();
    assert!(refusal.reason.contains("over 100000 groups"));
}
