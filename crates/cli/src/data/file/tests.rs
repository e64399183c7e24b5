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
    spelling: &Spelling,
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
    read_with(text, ty, &Spelling::default(), None)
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
        (Type::Timestamp, "2024-01-02 12:00:00 UTC", noon),
        (Type::Timestamp, "20240102", json!(20_240_102)),
        (Type::Duration, "00:01:30", json!(90_000_000)),
        (Type::Duration, "PT1.5S", json!(1_500_000)),
        (Type::Bool, "t", json!(true)),
        (Type::Bool, "No", json!(false)),
        (
            Type::U64,
            "18446744073709551615.0",
            json!(u64::MAX.to_string()),
        ),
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
        (Type::U32, "1.5", "expected u32"),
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
        time_zone,
        replaces: false,
    };
    let read = |cell, ty, origin| read_with(&with_cell(cell), &ty, &spelling, origin).ok();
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
            read_with(text, &Type::String, &Spelling::default(), origin),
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
                &Spelling {
                    time_zone: None,
                    replaces,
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
        read("[1, 2]").unwrap_err().0,
        "expected [i32; 3], found [1,2]"
    );
}
