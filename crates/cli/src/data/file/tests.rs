use jiff::tz::TimeZone;
use serde_json::{Value as Json, json};
use worldkeep_schema::{Field, TableId, TableKind, Visibility};

use super::*;

fn optional(ty: Type) -> Type {
    Type::Option(Box::new(ty))
}

/// The column `the_value` of a file whose other column is `id`, or the error.
fn read_with(
    text: &str,
    ty: &Type,
    spelling: Spelling<'_>,
    origin: Option<Origin>,
) -> Result<Json, String> {
    let table = TableDef {
        id: TableId(0),
        name: "item".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![
            Field::new("id", Type::U32),
            Field::new("the_value", ty.clone()),
        ],
        key: vec![0],
        indexes: Vec::new(),
        gone: Vec::new(),
    };
    let rows = read(text.as_bytes(), &table, spelling, origin).map_err(|it| format!("{it:#}"))?;
    let value = |(_, row): &Numbered| table.row_type().json_of(row)["the_value"].take();
    Ok(rows.iter().map(value).collect())
}

fn values(text: &str, ty: &Type) -> Result<Json, String> {
    read_with(text, ty, Spelling::default(), None)
}

fn with_cell(cell: &str) -> String {
    format!("id,the_value\n1,{cell}\n")
}

#[test]
fn files_as_people_save_them_read_like_a_clean_one() {
    for text in [
        "id,the_value\n1,Ann\n2,\" a, b \"\n3,\n",
        "id, the_value\n1, Ann\n2, \" a, b \" \n3, \n",
        "ID , The Value\r1  , Ann  \r2  ,\t\" a, b \"\r3  ,",
        "id,the_value\n1, \"Ann\"\n2, \" a, b \"\n3,\n",
        "the_value,id\nAnn , 1\n\" a, b \", 2\n , 3\n",
        "\u{feff}sep=;\r\nid;theValue\r\n1,0;Ann\r\n2;\" a, b \"\r\n3;\r\n",
        r#" [{"id": 1.0, "the_value": "Ann"}, {"id": 2, "the_value": " a, b "}, {"id": 3}]"#,
        "{\n\"id\": 1, \"the_value\": \"Ann\"\n}\n{\"id\": 2, \"the_value\": \" a, b \"}\r{\"id\": 3}",
    ] {
        let expected = json!(["Ann", " a, b ", null]);
        assert_eq!(
            values(text, &optional(Type::String)),
            Ok(expected),
            "{text}"
        );
    }
}

#[test]
fn values_are_read_as_other_programs_spell_them() {
    let noon = json!(1_704_196_800_000_000_u64);
    for (ty, cell, expected) in [
        (Type::Timestamp, "2024-01-02T12:00:00Z", noon.clone()),
        (Type::Timestamp, "2024-01-02 13:00:00+01", noon.clone()),
        (
            Type::Timestamp,
            "2024-01-02 07:00:00.0000000 -0500",
            noon.clone(),
        ),
        (Type::Timestamp, "2024-01-02T21:00:00[+09:00]", noon.clone()),
        (Type::Timestamp, "1704196800000000", noon.clone()),
        (Type::Timestamp, "2024-01-02 12:00:00 UTC", noon),
        (Type::Timestamp, "1970-01-01T00:00:20Z", json!(20_000_000)),
        (Type::Timestamp, "0", json!(0)),
        (
            Type::Timestamp,
            "9999-12-31 23:59:59+00",
            json!("253402300799000000"),
        ),
        (Type::Duration, "1 day", json!(86_400_000_000_u64)),
        (
            Type::Duration,
            "2 days 00:00:01.500",
            json!(172_801_500_000_u64),
        ),
        (Type::Duration, "1.125 s", json!(1_125_000)),
        (Type::Duration, "00:01:30", json!(90_000_000)),
        (Type::Duration, "PT1.5S", json!(1_500_000)),
        (Type::Bool, "t", json!(true)),
        (Type::Bool, "No", json!(false)),
        (
            Type::U64,
            "18446744073709551615",
            json!(u64::MAX.to_string()),
        ),
        (Type::U64, "9007199254740991.0", json!((1_u64 << 53) - 1)),
        (Type::I8, "-7.00", json!(-7)),
        (Type::Bytes, "\\x00ff", json!("00ff")),
        (Type::String, "Ann ", json!("Ann ")),
    ] {
        assert_eq!(
            values(&with_cell(cell), &ty),
            Ok(json!([expected])),
            "{cell}"
        );
        let nested = json!([{ "id": 1, "the_value": [cell] }]).to_string();
        let list = Type::List(Box::new(optional(ty)));
        assert_eq!(values(&nested, &list), Ok(json!([[expected]])));
    }
    for cell in ["NULL", "\\N"] {
        assert_eq!(
            values(&with_cell(cell), &optional(Type::U8)),
            Ok(json!([null]))
        );
    }
}

#[test]
fn a_doubtful_value_is_named_and_an_option_settles_it() {
    for (ty, cell, expected) in [
        (Type::String, " Ann", "--origin typed"),
        (optional(Type::String), "\\N", "may be None"),
        (Type::U32, "1.000", "thousands"),
        (Type::U32, "\"1,000\"", "thousands"),
        (Type::U32, "\"1,0000\"", "thousands"),
        (Type::U32, "\"1000,000\"", "thousands"),
        (Type::U64, "76561198000000128.0", "rounded"),
        (Type::I64, "-9007199254740992.00", "rounded"),
        (Type::Duration, "9007199254740992.0", "rounded"),
        (Type::Timestamp, "9007199254740992.0", "rounded"),
        (
            Type::Timestamp,
            "2027-01-31 18:00-20:00",
            "no time zone has",
        ),
        (Type::Timestamp, "2027-01-31 18-15", "no time zone has"),
        (
            Type::Timestamp,
            "2027-01-31 09:00-09:20",
            "no time zone has",
        ),
        (Type::U32, "1.5", "expected u32"),
        (Type::String, "NULL", "--origin database"),
        (Type::Duration, "\"1,500 ms\"", "thousands"),
        (Type::Duration, "1 month", "in days"),
        (Type::Timestamp, "20240102", "may be a date"),
        (Type::Timestamp, "46418", "may be a date"),
        (Type::Timestamp, "46418.0", "may be a date"),
        (Type::Timestamp, "1704196800", "may be a date"),
        (Type::Timestamp, "1704196800000", "may be a date"),
        (Type::Timestamp, "1704196800000000000", "may be a date"),
        (Type::Timestamp, "01/02/2024", "expected a time such as"),
        (Type::Timestamp, "2024-01-02 12:00", "--time-zone"),
    ] {
        let error = values(&with_cell(cell), &ty).unwrap_err();
        assert!(
            error.starts_with("row 2, column `the_value`") && error.contains(expected),
            "{error}"
        );
    }
    assert!(values(r#"{"id": 1, "the_value": 9007199254740993.0}"#, &Type::U64).is_err());

    let time_zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").ok();
    let spelling = Spelling {
        time_zone: time_zone.as_ref(),
        ..Spelling::default()
    };
    let read = |cell, ty, origin| read_with(&with_cell(cell), &ty, spelling, origin).ok();
    assert_eq!(
        read(" Ann", Type::String, Some(Origin::Typed)),
        Some(json!(["Ann"]))
    );
    assert_eq!(
        read(" Ann", Type::String, Some(Origin::Elsewhere)),
        Some(json!([" Ann"]))
    );
    assert_eq!(
        read("1970-01-01 01:00", Type::Timestamp, None),
        Some(json!([0]))
    );
    assert_eq!(read("2024-10-27 02:30", Type::Timestamp, None), None);
    assert_eq!(
        read("1970-01-01 09:00[+09:00]", Type::Timestamp, None),
        Some(json!([0]))
    );
    assert_eq!(
        read("46418", Type::Timestamp, Some(Origin::Export)),
        Some(json!([46418]))
    );
}

#[test]
fn an_apostrophe_or_empty_quotes_are_refused_if_they_can_be_read_in_two_ways() {
    let read = |text: &str, origin| {
        read_with(text, &optional(Type::String), Spelling::default(), origin).ok()
    };
    let edited = format!("id,the_value,{GUARD_HEADING}\n1,'Bond\n");
    for (text, origin, expected) in [
        (with_cell("'80s kid"), None, None),
        (
            with_cell("'80s kid"),
            Some(Origin::Elsewhere),
            Some(json!(["'80s kid"])),
        ),
        (with_cell("'tis"), None, Some(json!(["'tis"]))),
        (edited.clone(), None, None),
        ("id,the_value \n1,Sir \n2,Mc\n3,O\n".into(), None, None),
        (
            "id,the_value\n1,\n2,\"\"\n3,null\n".into(),
            Some(Origin::Database),
            None,
        ),
        (
            "id\tthe_value\n1\t\"a b\"\n2\tNULL\n".into(),
            Some(Origin::Database),
            Some(json!(["a b", null])),
        ),
        (edited, Some(Origin::Export), Some(json!(["Bond"]))),
        (with_cell("\"\""), None, Some(json!([""]))),
        (with_cell("\"\""), Some(Origin::Export), Some(json!([null]))),
        ("\"id\",\"the_value\"\n1,\"\"".into(), None, None),
    ] {
        assert_eq!(read(&text, origin), expected, "{text}");
    }
}

#[test]
fn an_exported_time_of_1970_comes_back() {
    let list = Type::List(Box::new(Type::Timestamp));
    for (ty, value) in [(Type::Timestamp, json!(46418)), (list, json!([46418]))] {
        let fields = vec![
            Field::new("id", Type::U32),
            Field::new("the_value", ty.clone()),
        ];
        let row = json!({ "id": 1, "the_value": value });
        let line = json_line(&row, &Type::structure("", fields));
        assert_eq!(serde_json::from_str::<Json>(&line).unwrap(), row);
        for file in [line, with_cell(&cells::write(value.clone(), &ty, false))] {
            assert_eq!(values(&file, &ty), Ok(json!([value])));
        }
        assert!(values(&row.to_string(), &ty).is_err());
    }
}

#[test]
fn spaces_are_kept_where_the_file_or_its_origin_shows_them_to_be_text() {
    let export = format!("id,the_value,{GUARD_HEADING}\n1,' a\n2, b\n");
    for (text, origin, expected) in [
        (
            "id,the_value\n1,a\n2, b\n3,c\n",
            None,
            json!(["a", " b", "c"]),
        ),
        (
            "id,the_value\n  1, a \n",
            Some(Origin::Elsewhere),
            json!([" a "]),
        ),
        (
            "id, the_value\n1, a \n",
            Some(Origin::Elsewhere),
            json!([" a "]),
        ),
        (&export, None, json!([" a", "b"])),
    ] {
        assert_eq!(
            read_with(text, &Type::String, Spelling::default(), origin),
            Ok(expected),
            "{text}"
        );
    }
}

#[test]
fn a_replacement_must_give_every_field() {
    let stats = Type::structure("Stats", vec![Field::new("gem", optional(Type::U32))]);
    let kind = Type::enumeration("Kind", vec![Field::new("Ring", stats.clone())]);
    let list = optional(Type::List(Box::new(stats.clone())));
    for (ty, whole, lacking) in [
        (stats.clone(), r#"{"gem": null}"#, "{}"),
        (stats.clone(), "[null]", "[]"),
        (optional(optional(stats)), r#"[{"gem": 1}]"#, "[{}]"),
        (list, "[[null]]", r#"[{"gem": 1}, {}]"#),
        (kind.clone(), r#"{"Ring": {"gem": 1}}"#, r#"{"Ring": {}}"#),
        (kind, r#"{"Ring": [1]}"#, "Ring"),
    ] {
        let read = |text: &str, replaces| {
            let file = with_cell(&format!("\"{}\"", text.replace('"', "\"\"")));
            read_with(
                &file,
                &ty,
                Spelling {
                    replaces,
                    ..Spelling::default()
                },
                None,
            )
        };
        assert!(
            read(whole, true).is_ok() && read(lacking, false).is_ok(),
            "{whole}"
        );
        let error = read(lacking, true).unwrap_err();
        assert!(error.contains("`gem` is missing"), "{error}");
    }
}

#[test]
fn an_array_is_read_as_it_is_exported_and_only_at_its_own_length() {
    use worldkeep_schema::{Codec, Typed};
    let ty = <[i32; 3]>::ty();
    let read = |text: &str| {
        let mut json = worldkeep_admin::read_json(text.as_bytes()).unwrap();
        Spelling::default().rewrite(&mut json, &ty).unwrap();
        Value::from_json(&json, &ty).map(|value| value.to_json(&ty))
    };
    let exported = ty.json_of(&[1, -2, 3].to_bytes());
    assert_eq!(exported.to_string(), "[1,-2,3]");
    assert_eq!(read("[1, -2.0, 3]"), Ok(exported));
    assert_eq!(
        read("[1, 2]").unwrap_err().to_string(),
        "expected [i32; 3], found [1,2]"
    );
}

#[test]
fn empty_bytes_are_told_from_none_as_an_empty_text_is() {
    for (text, origin, expected) in [
        (
            "id,the_value\n1,\"\"\n2,\n",
            Some(Origin::Elsewhere),
            Some(json!(["", null])),
        ),
        (
            "id,the_value\n1,\"\"\n2,\n",
            Some(Origin::Database),
            Some(json!(["", null])),
        ),
        (
            "id,the_value\n1,\"\"\n2,NULL\n",
            Some(Origin::Database),
            Some(json!(["", null])),
        ),
        (
            "id,the_value\n1,\n2,NULL\n",
            Some(Origin::Database),
            Some(json!(["", null])),
        ),
        (
            "id\tthe_value\n1\t\n2\t\\N\n",
            Some(Origin::CopyText),
            Some(json!(["", null])),
        ),
        ("id,the_value\n1,'\n2,\n", None, Some(json!(["", null]))),
        ("id,the_value\n1,\n2,NULL\n", None, None),
    ] {
        let read = read_with(text, &optional(Type::Bytes), Spelling::default(), origin);
        assert_eq!(read.ok(), expected, "{text}");
    }
}

#[test]
fn a_far_year_in_another_unit_is_no_time_of_the_1970s() {
    for never in ["253402300799000", "99991231235959", "32503680000000"] {
        assert!(
            values(&with_cell(never), &Type::Timestamp).is_err(),
            "{never}"
        );
    }
    assert!(values(&with_cell("253402300799000000"), &Type::Timestamp).is_ok());
}

#[test]
fn a_databases_null_in_quotes_is_refused_if_every_cell_has_them() {
    let read = |rows: &str| {
        let (text, ty) = (
            format!("\"id\",\"the_value\"\n{rows}"),
            optional(Type::String),
        );
        read_with(&text, &ty, Spelling::default(), Some(Origin::Database)).ok()
    };
    assert_eq!(read("\"1\",\"NULL\"\n"), None);
    assert_eq!(
        read("\"1\",\"NULL\"\n\"2\",NULL\n"),
        Some(json!(["NULL", null]))
    );
}

/// How many rows a table of only texts gets, or the error.
fn count_texts(columns: &[&str], text: &str, origin: Option<Origin>) -> Result<usize, String> {
    let table = TableDef {
        id: TableId(0),
        name: "phrase".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: Vec::from_iter(columns.iter().map(|&it| Field::new(it, Type::String))),
        key: vec![0],
        indexes: Vec::new(),
        gone: Vec::new(),
    };
    let rows = read(text.as_bytes(), &table, Spelling::default(), origin);
    rows.map(|it| it.len()).map_err(|it| format!("{it:#}"))
}

#[test]
fn stray_lines_do_not_become_rows_of_texts() {
    let (one, two) = (&["word"][..], &["word", "text"][..]);
    for (columns, text, problem) in [
        (
            two,
            "| word | text |\n|---|:-:|\n| a | b |\n",
            "row 2: it may be a line",
        ),
        (
            two,
            "word,text\n----,----\na,b\n",
            "row 2: it may be a line",
        ),
        (one, " word\n------\n a\n", "row 2: it may be a line"),
        (one, "word\na\n(1 row)\n", "row 3: it may be a count"),
        (two, "word,text\na,b\nword,text\nc,d\n", "row 3: it repeats"),
        (one, "\"word\"\n\"a\"\n\"word\"\n", "row 3: it repeats"),
        (two, "word,text\na,b\nText,Word\nd,c\n", "row 3: it repeats"),
        (
            &["word", "text", "note"],
            "word,text,note\ntext,word,remark\nb,a,c\n",
            "row 2: it repeats",
        ),
        (one, "word\na\n\u{feff}\"b\"\n", "row 3: it starts with"),
    ] {
        for origin in [None, Some(Origin::Typed), Some(Origin::Database)] {
            let error = count_texts(columns, text, origin).unwrap_err();
            assert!(error.contains(problem), "{text}: {error}");
        }
    }
    let joined = format!("\u{feff}word,{GUARD_HEADING}\n'1,\n\u{feff}word\nb\n");
    let error = count_texts(one, &joined, Some(Origin::Export)).unwrap_err();
    assert!(error.contains("row 3: it repeats"), "{error}");
}

#[test]
fn texts_that_resemble_stray_lines_can_be_imported() {
    let (one, two) = (&["word"][..], &["word", "text"][..]);
    for (columns, text, origin) in [
        (one, "word\n\"---\"\n\"word\"\n\"(1 row)\"\n", None),
        (
            &["word", "text", "note"],
            "\u{feff}word,text,note\na,text,note\ntext,Note,\ne,f,g\n",
            None,
        ),
        (one, "word\n:-\n---\nWord\n", None),
        (one, "word\n'---\nword\n'(1 row)\n", Some(Origin::Export)),
        (two, "word,text\n---,a\nword,b\n(1 row),text\n", None),
        (two, "word,text\n\"word\",text\ntext,text\nWord,(a)\n", None),
        (one, "word\na\n\u{feff}b\nc\n", Some(Origin::Elsewhere)),
    ] {
        assert_eq!(count_texts(columns, text, origin), Ok(3), "{text}");
    }
}

/// A joined file's header could have the very same bytes.
#[test]
fn a_line_of_which_only_half_names_columns_is_a_row() {
    let rows = count_texts(
        &["word", "text"],
        "word,text\na,b\nmeaning,word\nd,c\n",
        None,
    );
    assert_eq!(rows, Ok(3));
}

#[test]
fn a_file_of_several_blocks_is_read_whole_and_its_first_problem_is_the_one_named() {
    parallel::allow_helpers(3, || {});
    let (mut rng, count) = (fastrand::Rng::with_seed(1), 2 * BLOCK_ROWS);
    for is_json in [false, true] {
        let line = |id: usize, value: &str| match is_json {
            true => format!("{{\"id\":{id},\"the_value\":{value}}}\n"),
            false => format!("{id},{value}\n"),
        };
        let mut lines = Vec::from_iter((1..=count).map(|id| line(id, &id.to_string())));
        lines.insert(0, if is_json { "\n" } else { "id,the_value\n" }.into());
        assert!(values(&lines.concat(), &Type::U32) == Ok((1..=count).collect()));
        // Each is earlier than the last, and mostly in its block or the one before.
        let mut at = count + 1;
        for kind in (0..3).cycle().take(9) {
            at -= rng.usize(1..BLOCK_ROWS / 5);
            lines[at] = match kind {
                0 if !is_json => line(at, "\"open"),
                1 => line(1, "1"),
                _ => line(at, "-1"),
            };
            let problem = values(&lines.concat(), &Type::U32).unwrap_err();
            assert!(problem.starts_with(&format!("row {}", at + 1)), "{problem}");
        }
    }
}
