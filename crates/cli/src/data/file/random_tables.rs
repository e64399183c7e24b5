//! Random tables as other programs write them. Each is read exactly, or is refused with advice that works.

use clap::ValueEnum;
use fastrand::Rng;
use serde_json::{Value as Json, json};
use worldkeep_schema::{Field, TableId, TableKind, Visibility};

use super::*;

const TEXTS: [&str; 16] = [
    "Ann",
    "off hand",
    "NULL",
    "\\N",
    "",
    " ",
    "\u{a0}",
    "a,b",
    "a\nb",
    "a\tb",
    "'tis",
    "007",
    "\"Halt!\"",
    "icons\\map",
    "C:\\new",
    "5\" nail",
];

#[derive(Clone, Copy, Debug)]
enum Writer {
    Psql,
    PgAdmin,
    Workbench,
    Copy,
    SpaceAfterComma,
    Aligned,
    Export,
}

impl Writer {
    fn origin(self) -> &'static str {
        match self {
            Writer::Psql => "elsewhere",
            Writer::PgAdmin | Writer::Workbench => "database",
            Writer::Copy => "copy-text",
            Writer::SpaceAfterComma | Writer::Aligned => "typed",
            Writer::Export => "export",
        }
    }

    fn cell(self, value: &Json, ty: &Type, is_key: bool) -> String {
        let quoted_if =
            |is_wanted: bool, text: &str| match is_wanted || text.contains([',', '"', '\n']) {
                true => format!("\"{}\"", text.replace('"', "\"\"")),
                false => text.to_owned(),
            };
        match (self, value) {
            (Writer::Export, _) => quoted_if(false, &cells::write(value.clone(), ty, is_key)),
            (Writer::PgAdmin | Writer::Workbench, Json::Null) => "NULL".into(),
            (Writer::Copy, Json::Null) => "\\N".into(),
            (_, Json::Null) => String::new(),
            (Writer::Copy, Json::String(text)) => {
                (text.replace('\\', "\\\\").replace('\n', "\\n")).replace('\t', "\\t")
            }
            (Writer::PgAdmin, Json::String(text)) => quoted_if(true, text),
            (Writer::Workbench, Json::String(text)) => {
                quoted_if(text.contains([' ', 'N']) || is_key && text.is_empty(), text)
            }
            (Writer::Psql, Json::String(text)) => quoted_if(text.is_empty(), text),
            (_, Json::String(text)) => quoted_if(text.trim_ascii().is_empty(), text),
            _ => value.to_string(),
        }
    }

    fn file(self, table: &TableDef, rows: &[Json]) -> String {
        let heading = |column: &Field| self.cell(&json!(column.name), &Type::String, false);
        let mut lines = vec![Vec::from_iter(table.columns.iter().map(heading))];
        lines.extend(rows.iter().map(|row| {
            let cell = |it: &Field| self.cell(&row[&it.name], &it.ty, it.name == "key");
            Vec::from_iter(table.columns.iter().map(cell))
        }));
        if matches!(self, Writer::Export) && lines.iter().flatten().any(|it| it.contains('\'')) {
            lines[0].push(GUARD_HEADING.into());
        }
        if let Writer::Aligned = self {
            for at in 0..table.columns.len() - 1 {
                let width = lines.iter().map(|it| it[at].chars().count()).max().unwrap();
                (lines.iter_mut()).for_each(|line| line[at] = format!("{:width$}", line[at]));
            }
        }
        if let Writer::Export = self {
            lines[0][0].insert(0, '\u{feff}');
        }
        let delimiter = match self {
            Writer::Copy => "\t",
            Writer::SpaceAfterComma => ", ",
            _ => ",",
        };
        lines.iter().map(|it| it.join(delimiter) + "\n").collect()
    }
}

fn random_table(rng: &mut Rng) -> (TableDef, Vec<Json>) {
    let optional = |ty| Type::Option(Box::new(ty));
    let types = [
        Type::String,
        optional(Type::String),
        optional(Type::U32),
        Type::U32,
    ];
    let mut columns = vec![Field::new("key", Type::String)];
    for name in &["a_rather_long_heading", "b", "c"][..rng.usize(..=3)] {
        columns.push(Field::new(*name, rng.choice(&types).unwrap().clone()));
    }
    let count = rng.usize(1..5);
    let keys = rng.choose_multiple(TEXTS, count);
    let mut value = |ty: &Type| match ty {
        Type::Option(_) if rng.bool() => Json::Null,
        _ if cells::holds_text(ty) => json!(rng.choice(TEXTS)),
        _ => json!(rng.u32(..200)),
    };
    let rows = Vec::from_iter(keys.into_iter().map(|key| {
        let mut row = Json::from_iter(columns.iter().map(|it| (it.name.clone(), value(&it.ty))));
        row["key"] = key.into();
        row
    }));
    let table = TableDef {
        id: TableId(0),
        name: "item".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns,
        key: vec![0],
        indexes: Vec::new(),
        gone: Vec::new(),
    };
    (table, rows)
}

#[test]
fn a_table_is_read_exactly_or_refused_with_advice_that_works() {
    use Writer::*;
    for writer in [
        Psql,
        PgAdmin,
        Workbench,
        Copy,
        SpaceAfterComma,
        Aligned,
        Export,
    ] {
        let mut refusals = 0;
        for seed in 0..2000 {
            let (table, mut rows) = random_table(&mut Rng::with_seed(seed));
            // Without a NULL in it, nothing tells its empty texts from a spreadsheet's empty cells.
            if let Workbench | Copy = writer
                && !rows.iter().any(|it| it.to_string().contains(":null"))
            {
                rows.retain(|row| !row.to_string().contains(":\"\""));
            }
            let file = writer.file(&table, &rows);
            let read = |origin| {
                let read = read(file.as_bytes(), &table, Default::default(), origin);
                let json = |(_, row): &Numbered| table.row_type().json_of(row);
                (read.map(|it| Vec::from_iter(it.iter().map(json)))).map_err(|it| format!("{it:#}"))
            };
            match read(None) {
                // Without a tab, its quotes and empty lines are those of an ordinary CSV file.
                _ if matches!(writer, Copy) && table.columns.len() == 1 => {}
                Ok(read) => assert_eq!(read, rows, "{writer:?} wrote {file:?}"),
                Err(error) => {
                    let mut advised = error.split("--origin ").skip(1).map(|rest| {
                        Origin::from_str(rest.split([' ', ',', ';']).next().unwrap(), false).ok()
                    });
                    let is_advised = advised.any(|origin| read(origin).as_ref() == Ok(&rows));
                    assert!(is_advised, "{writer:?} wrote {file:?}: {error}");
                    refusals += 1;
                }
            }
            let origin = Origin::from_str(writer.origin(), false).ok();
            assert_eq!(read(origin), Ok(rows), "{writer:?} wrote {file:?}");
        }
        let refusals_max = if let Export = writer { 0 } else { 1900 };
        assert!(refusals <= refusals_max, "{writer:?}: {refusals}");
    }
}

#[test]
fn a_databases_text_is_never_taken_for_none() {
    let (mut table, _) = random_table(&mut Rng::with_seed(0));
    let optional = |name| Field::new(name, Type::Option(Box::new(Type::String)));
    table.columns = vec![
        Field::new("key", Type::String),
        optional("a"),
        optional("b"),
    ];
    for file in ["key,a,b\nk,,x\n", "key,a,b\nk,null,NULL\n"] {
        let read = read(
            file.as_bytes(),
            &table,
            Default::default(),
            Some(Origin::Database),
        );
        let error = format!("{:#}", read.map(drop).unwrap_err());
        assert!(error.contains("quotes make it a text"), "{error}");
    }
}

#[test]
fn a_databases_only_null_in_lowercase_is_a_text() {
    let (mut table, _) = random_table(&mut Rng::with_seed(0));
    table.columns = vec![
        Field::new("key", Type::String),
        Field::new("a", Type::Option(Box::new(Type::String))),
    ];
    let rows = read(
        b"key,a\nk,null\n",
        &table,
        Default::default(),
        Some(Origin::Database),
    );
    assert_eq!(table.row_type().json_of(&rows.unwrap()[0].1)["a"], "null");
}

#[test]
fn joined_files_are_refused() {
    use Writer::*;
    let writers = [Psql, PgAdmin, Workbench, Copy, SpaceAfterComma, Export];
    for seed in 0..4000 {
        let rng = &mut Rng::with_seed(seed);
        let (table, rows) = random_table(rng);
        let (early, late) = rows.split_at(rng.usize(..rows.len()));
        let (first, mut reordered) = (rng.choice(writers).unwrap(), table.clone());
        rng.shuffle(&mut reordered.columns);
        // In a single column, other quotes are how a user marks a row that equals the heading.
        let second = match table.columns.len() {
            1 => first,
            _ => rng.choice(writers).unwrap(),
        };
        let mark = rng.choice(["", "\u{feff}"]).unwrap();
        let file = [first.file(&table, early), second.file(&reordered, late)]
            .map(|part| format!("{mark}{}", part.trim_start_matches(mark)))
            .concat();
        // An export may have any row, so this origin vouches for all that lack the mark.
        let is_vouched_for = matches!(first, Export) && file.matches('\u{feff}').count() == 1;
        let named = Origin::from_str(first.origin(), false).ok();
        for origin in [None, named.filter(|_| !is_vouched_for)] {
            let read = read(file.as_bytes(), &table, Default::default(), origin);
            assert!(read.is_err(), "{origin:?} reads {file:?}");
        }
    }
}
