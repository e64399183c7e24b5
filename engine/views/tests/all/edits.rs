//! An edit writes what its text says, or is refused.

use crate::stage::{ADMIN, Stage};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryError};
use worldkeep_query::{Catalog, EditStatement, Summary, check_rules};
use worldkeep_schema::{Field, Timestamp, Type, Value};

/// Edits a row whose column `it` holds `old`. Gives the new value as JSON, or the refusal.
fn edited(ty: Type, old: impl Into<Value>, query: impl Into<Query>) -> Result<String, String> {
    let mut stage = Stage::new(schema([table(
        "t",
        &[("id", Type::U32), ("it", ty.clone())],
    )]));
    stage.put("t", vec![1_u32.into(), old.into()]);
    let catalog = Catalog::new(stage.world.schema());
    let reason = |error: QueryError| error.reason;
    let statement = EditStatement::parse(&catalog, &query.into()).map_err(reason)?;
    let found = (statement.rows_query()).map(|query| stage.rows(ADMIN, query));
    let found = found.transpose().map_err(reason)?;
    let edit = statement.edit(found.as_ref()).map_err(reason)?;
    let new = edit.rows[0].sides()[1].unwrap();
    Ok(ty.json_of(edit.shape.layout().column(new, 1)).to_string())
}

fn set(value: &str) -> Query {
    Query::new(format!("UPDATE t SET it = {value} WHERE id = 1"))
}

fn optional(ty: Type) -> Type {
    Type::Option(Box::new(ty))
}

#[track_caller]
fn assert_refused(result: Result<String, String>, cause: &str) {
    assert!(
        result.as_ref().is_err_and(|it| it.contains(cause)),
        "{result:?}"
    );
}

#[test]
fn dividing_by_zero_erases_nothing() {
    for value in ["it / 0", "it % (id - 1)", "1 + it / 0.0", "it / 0 + NULL"] {
        assert_refused(edited(optional(Type::U32), 9_u32, set(value)), "by zero");
        assert_refused(edited(optional(Type::F64), 9.0, set(value)), "by zero");
    }
    let unknown = edited(optional(Type::U32), Value::NONE, set("it / 0"));
    assert_eq!(unknown.unwrap(), "null");
}

#[test]
fn a_whole_number_is_never_rounded() {
    let large = 9_007_199_254_740_993_u64;
    for (old, value, new) in [
        (large, "it * 1.0", "9007199254740993"),
        (large + 1, "it * 1.5", "13510798882111491"),
        (large, "it + 0.25 - -0.75", "9007199254740994"),
        (large, "it % 2.0", "1"),
        (100, "it * 1.1", "110"),
        (7, "-it / -0.5", "14"),
        (7, "it / 2 * 2.0", "6"),
        (7, "it / 2.0 * 2", "7"),
    ] {
        let written = edited(Type::U64, old, set(value)).unwrap();
        assert_eq!(written.trim_matches('"'), new, "{value}");
    }
    for value in [
        "it * 0.5",
        "it + 1e-9",
        "9007199254740993.0",
        "it + 1e-300",
        ":float",
    ] {
        let query = set(value).bind("float", 9_007_199_254_740_993.0);
        assert_refused(edited(Type::U64, large, query), "would be");
    }
}

#[test]
fn times_durations_and_amounts_are_not_stored_as_each_other() {
    let (now, week) = (
        Value::Timestamp(Timestamp(100)),
        Value::Duration(Duration::from_micros(14)),
    );
    let columns = [
        (Type::Timestamp, now.clone()),
        (Type::Duration, week.clone()),
        (Type::U64, 0_u64.into()),
    ];
    for (value, fits) in [
        ("5", [true, true, true]),
        (":now", [true, false, false]),
        (":now + 2 * :week", [true, false, false]),
        (":week", [false, true, false]),
        ("2 * :week", [false, true, false]),
        (":now - :now", [false, true, false]),
        (":week / 7", [false, true, true]),
        (":week + :week / 2", [false, true, true]),
        ("3 * (:week / 2)", [false, true, true]),
        (":week + 5", [false, true, true]),
        ("1800000000000000 + :week", [true, true, true]),
        (":now / :week * :week", [true, true, true]),
        ("2027-01-31", [false, true, true]),
        ("1/31/2027", [false, true, true]),
    ] {
        let is_stored = columns.clone().map(|(ty, old)| {
            edited(
                ty,
                old,
                set(value)
                    .bind("now", now.clone())
                    .bind("week", week.clone()),
            )
            .is_ok()
        });
        assert_eq!(is_stored, fits, "{value}");
    }
}

#[test]
fn a_quoted_parameter_is_not_written() {
    let titled = |text: &str| {
        let query = Query::new(text).bind("title", "Dame").bind("id", 1_u32);
        edited(Type::String, "Sir", query)
    };
    for text in [
        "UPDATE t SET it = ':title' WHERE id = 1",
        "UPDATE t SET it = 'the :title' WHERE id = 1",
        "UPDATE t SET it = ':title' WHERE it <> :title",
        "INSERT INTO t (id, it) VALUES (2, ':title')",
    ] {
        assert_refused(titled(text), "inside quotes");
    }
    let meant = titled("UPDATE t SET it = 'user:id, :other' WHERE id = :id");
    assert_eq!(meant.unwrap(), r#""user:id, :other""#);
}

#[test]
fn a_comment_hides_no_line() {
    let mut stage = Stage::new(schema([numbers("t", "id it")]));
    for end in ["\r", "\u{2028}"] {
        let condition = format!("it = 1 -- why{end}AND id = 2");
        let edit = format!("UPDATE t SET it = 5 WHERE {condition}");
        assert_refused(edited(Type::U32, 1_u32, &*edit), "line feed");
        let query = stage.ask(1, &*format!("SELECT * FROM t WHERE {condition}"));
        assert!(query.unwrap_err().reason.contains("line feed"));
        assert!(Summary::parse(&format!("SELECT COUNT(*) FROM t WHERE {condition}")).is_none());

        // Such a rule cannot be published, but one that has been keeps its meaning.
        let ruled = schema([numbers("t", "id it").rule(&condition)]);
        assert!(check_rules(&ruled).unwrap_err().0.contains("line feed"));
        let mut published = Stage::new(ruled);
        published.put("t", vec![1_u32.into(), 1_u32.into()]);
        assert_eq!(published.ask(1, "SELECT * FROM t").unwrap().len(), 1);
    }
    let windows = "UPDATE t SET it = '--\rx' -- why\r\nWHERE id = 1 -- and why\r";
    assert_eq!(edited(Type::String, "", windows).unwrap(), r#""--\rx""#);
}

#[test]
fn a_struct_is_taken_as_an_answer_prints_it() {
    for (name, ty, given, printed) in [
        ("x", Type::F32, Value::from(10_u64), "10.0"),
        ("until", Type::Timestamp, 5_u64.into(), "5"),
        (
            "until",
            Type::Timestamp,
            Value::Timestamp(Timestamp(5)),
            "5",
        ),
        ("seed", Type::Bytes, "00ff".into(), r#""00ff""#),
        (
            "id",
            Type::U64,
            "9007199254740993".into(),
            r#""9007199254740993""#,
        ),
    ] {
        let ty = optional(Type::structure("S", vec![Field::new(name, ty)]));
        let query = set(":it").bind("it", Value::Named(vec![(name.into(), given)]));
        let written = edited(ty, Value::NONE, query);
        assert_eq!(written.unwrap(), format!(r#"{{"{name}":{printed}}}"#));
    }
    let buff = Type::structure("Buff", vec![Field::new("duration", Type::U32)]);
    let query = set(":it").bind("it", Value::Duration(Duration::from_micros(5)));
    let written = edited(optional(buff), Value::NONE, query);
    assert_eq!(written.unwrap(), r#"{"duration":5}"#);
}

#[test]
fn a_long_condition_does_not_grow_past_the_limit() {
    let list = Vec::from_iter((1000..2500).map(|id| id.to_string())).join(",");
    let text = format!("UPDATE t SET it=2--1\n- -1 WHERE id IN(1,{list})AND it>=-1");
    assert_eq!(edited(Type::U32, 0_u32, &*text).unwrap(), "3");
}
