//! `worldkeep changes`: one line of JSON for each commit.

mod call_name;
mod caller;
mod cursor;
mod filters;
mod index;
mod key_change;
mod log;
mod matcher;
mod range;
mod selection;

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Map, Value as Json, json};
use worldkeep_auth::admin_identity;
use worldkeep_backup::Commit;
use worldkeep_schema::{Schema, TableId};

use super::replay::Source;
use crate::terminal::{printable_line, unless_unread};
use caller::Caller;
use filters::Filters;
use index::Index;
use selection::Request;

#[derive(Args)]
pub struct Changes {
    /// Only this table's changes
    table: Option<String>,
    /// Only this row's: its key's value, or a JSON array or object if it has several columns
    #[arg(requires = "table", allow_negative_numbers = true)]
    key: Option<String>,
    /// Start after this offset, or fail [default: as far back as possible]
    #[arg(long, value_name = "OFFSET")]
    after: Option<u64>,
    /// The term from that offset's line, export or status; fail if the world has since taken another course
    #[arg(long, requires = "after")]
    term: Option<u64>,
    /// Go on until Ctrl-C, or until a backup ends
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    filters: Filters,
    #[command(flatten)]
    source: Source,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        let printed = self.print(&mut out);
        unless_unread(printed.and(out.flush().map_err(Into::into)))
    }

    fn request(&self) -> Request<'_> {
        Request {
            table: self.table.as_deref(),
            key: self.key.as_deref(),
            condition: self.filters.condition.as_deref(),
        }
    }

    fn print(&self, out: &mut impl Write) -> Result<()> {
        let Filters { since, until, .. } = self.filters;
        ensure!(
            until.is_none() || since <= until,
            "--since is later than --until"
        );
        let caller = Caller::of(self)?;
        let is_search = !self.filters.is_empty() || self.key.is_some() && self.after.is_none();
        // Only a copy of the world knows its terms.
        if is_search
            && !self.follow
            && self.term.is_none()
            && let Some(archive) = self.source.archive()?
        {
            let index = Index::new(self, &archive)?;
            if index.can_answer(caller.as_ref())? {
                return index.print(caller, out);
            }
        }
        log::print(self, caller, out)
    }
}

/// Adds `changes` to the object `commit` one at a time, since a publish may have millions.
fn write_line(
    out: &mut dyn Write,
    commit: &Json,
    changes: impl Iterator<Item = Json>,
) -> io::Result<()> {
    let commit = printable_line(&commit.to_string());
    let fields = commit.strip_suffix('}').expect("it is an object");
    write!(out, "{fields},\"changes\":[")?;
    for (number, change) in changes.enumerate() {
        let comma = if number == 0 { "" } else { "," };
        write!(out, "{comma}{}", printable_line(&change.to_string()))?;
    }
    writeln!(out, "]}}")
}

fn publish_json(commit: &Commit<'_>, [earlier, schema]: [&Schema; 2], dropped: &[TableId]) -> Json {
    let names = |ids: &[TableId], schema: &Schema| -> Json {
        let tables = ids.iter().filter_map(|&id| schema.table(id));
        tables.map(|table| table.name.clone()).collect()
    };
    let renamed = earlier.tables.iter().filter_map(|old| {
        let new = schema.table(old.id)?;
        (new.name != old.name).then(|| (old.name.clone(), json!(new.name)))
    });
    let mut line = commit_json(commit);
    line["rewritten"] = names(&commit.rewritten, schema);
    line["dropped"] = names(dropped, earlier);
    line["renamed"] = Map::from_iter(renamed).into();
    line
}

fn commit_json(commit: &Commit<'_>) -> Json {
    // A client of the protocol sends any name that it likes, but its identity comes from its token's.
    let by = (commit.claimed_by).filter(|name| commit.caller == Some(admin_identity(name)));
    json!({
        "offset": commit.offset.0,
        "term": commit.term.to_string(),
        "time": worldkeep_backup::utc(commit.time),
        "cause": commit.cause.name(),
        "call": commit.call,
        "caller": commit.caller.map(|it| it.to_string()),
        "admin": commit.is_admin,
        "by": by,
    })
}
