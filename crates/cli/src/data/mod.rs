//! An operator's commands for a world's rows. `docs/data.md` is their manual.

mod changes;
mod edit;
mod replay;

pub use changes::Changes;
pub use edit::Edit;

use anyhow::{Context, Result};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use worldkeep_admin::Fleet;
use worldkeep_schema::{Schema, TableDef};

use crate::target::Target;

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
        (self.target).fleet_of_admin(self.by.as_ref().or(user.as_ref()).map_or("admin", String::as_str))
    }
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
