//! An operator's commands for a world's rows. `docs/guide/data.md` is their manual.

mod batches;
mod cells;
mod changes;
mod conversions;
mod copy_text;
mod dialect;
mod edit;
mod export;
mod file;
mod import;
mod records;
mod replace;
mod replay;
mod rollback;
mod spelling;
mod spreadsheet_text;
mod stray_lines;
mod times;

pub use changes::Changes;
pub use edit::Edit;
pub use export::Export;
pub use import::Import;
pub use replace::Replace;
pub use rollback::Rollback;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use jiff::tz::TimeZone;
use worldkeep_admin::Fleet;
use worldkeep_schema::{Field, Schema, TableDef, TableKind};

use crate::request_ids::Nodes;
use crate::target::Target;
use crate::terminal::progress;

/// What the commands that change rows have in common.
#[derive(Args)]
struct Editor {
    /// Try it all, and keep none of it
    #[arg(long)]
    dry_run: bool,
    /// The name to log it under [default: $USER; a token brings its own]
    #[arg(long, value_name = "NAME", conflicts_with = "token", value_parser = NonEmptyStringValueParser::new())]
    by: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl Editor {
    fn fleet(&self) -> Result<Fleet> {
        let user = std::env::var("USER").ok().filter(|name| !name.is_empty());
        (self.target).fleet_of_admin(
            self.by
                .as_ref()
                .or(user.as_ref())
                .map_or("admin", String::as_str),
        )
    }
}

/// How to read files of rows.
#[derive(Args)]
struct FileOptions {
    /// Where a file comes from. Needed only if a value could be read in two ways
    #[arg(long, value_enum)]
    origin: Option<dialect::Origin>,
    /// The zone of times that have no offset, such as UTC or Europe/Paris
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,
    /// Take the values as they are, although the file may be from before a conversion of its table
    #[arg(long)]
    converted: bool,
}

impl FileOptions {
    fn check_age(
        &self,
        text: &[u8],
        table: &TableDef,
        (editor, nodes): (&Editor, &mut Nodes),
    ) -> Result<()> {
        if self.converted {
            return Ok(());
        }
        conversions::check(
            text,
            self.origin,
            table,
            &conversions::ask(editor, nodes, table)?,
        )
    }

    fn rows(&self, text: &[u8], table: &TableDef, replaces: bool) -> Result<Vec<file::Numbered>> {
        // An empty table has no JSON Lines, but an export that failed leaves the same file.
        if text.is_empty() && self.origin == Some(dialect::Origin::Export) {
            return Ok(Vec::new());
        }
        file::read(
            text,
            &as_files_may_give(table),
            spelling::Spelling {
                time_zone: self.time_zone.as_ref(),
                replaces,
                ..Default::default()
            },
            self.origin,
        )
    }
}

/// A default would overwrite what the table holds in a column that an older file lacks. And a name from
/// before a conversion would bring values that have not gone through it.
fn as_files_may_give(table: &TableDef) -> TableDef {
    let restrict = |field: &mut Field| {
        field.default = None;
        field.was.take_if(|was| table.was_converted(was));
    };
    let mut restricted = table.clone();
    for column in &mut restricted.columns {
        restrict(column);
        column.ty.change_fields(restrict);
    }
    restricted
}

/// As in a query, the exact spelling comes first, and otherwise case does not matter.
fn position_named<'a>(
    mut names: impl Iterator<Item = &'a String> + Clone,
    wanted: &str,
) -> Option<usize> {
    (names.clone().position(|name| name == wanted))
        .or_else(|| names.position(|name| name.eq_ignore_ascii_case(wanted)))
}

fn table_named<'a>(schema: &'a Schema, name: &str) -> Result<&'a TableDef> {
    let position = position_named(schema.tables.iter().map(|table| &table.name), name);
    Ok(&schema.tables[position.with_context(|| format!("there is no table `{name}`"))?])
}

fn table_of_rows<'a>(schema: &'a Schema, name: &str) -> Result<&'a TableDef> {
    let table = table_named(schema, name)?;
    ensure!(
        table.kind == TableKind::Rows,
        "`{name}` holds events, which are not stored"
    );
    Ok(table)
}

/// Says how far a pass over rows has got, once a second.
struct Progress {
    verb: &'static str,
    total: usize,
    told_at: Instant,
}

impl Progress {
    fn new(verb: &'static str, total: usize) -> Self {
        let told_at = Instant::now();
        Progress {
            verb,
            total,
            told_at,
        }
    }

    fn tell(&mut self, done: usize, more: std::fmt::Arguments<'_>) {
        if self.told_at.elapsed() >= Duration::from_secs(1) {
            self.told_at = Instant::now();
            progress(&format!(
                "{} {done} of {} rows{more}",
                self.verb, self.total
            ));
        }
    }
}

#[test]
fn a_file_may_have_a_former_name_unless_a_conversion_came_with_the_rename() {
    use worldkeep_schema::{TableId, TableKind, Type, Visibility};
    let copper = Field {
        was: Some("gold".into()),
        ..Field::new("copper", Type::U32)
    };
    let mut table = TableDef {
        id: TableId(0),
        name: "hero".into(),
        kind: TableKind::Rows,
        columns: vec![copper],
        key: vec![0],
        indexes: Vec::new(),
        visibility: Visibility::Public,
        gone: vec!["gold".into()],
    };
    let options = FileOptions {
        origin: None,
        time_zone: None,
        converted: false,
    };
    let read = |table: &TableDef| options.rows(br#"{"gold": 7}"#, table, false);
    assert_eq!(read(&table).unwrap(), [(1, vec![7])]);
    table.mark_as_converted("gold");
    assert!(format!("{:#}", read(&table).unwrap_err()).contains("no field \"gold\""));
}
