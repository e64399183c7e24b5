//! `worldkeep changes`: one line of JSON for each commit.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::{Map, Value as Json, json};
use worldkeep_auth::admin_identity;
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{
    Codec, Offset, Outcome, Reader, RowLayout, Schema, TableDef, TableId, Type, Value,
};
use worldkeep_state::{Applied, Published, Receipt, World};

use super::replay::{Replay, Source, Step};
use super::table_named;
use crate::terminal::{printable_line, progress, stop_flag, unless_unread};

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
    /// The term in that offset's line; fail if the world has since taken another course
    #[arg(long, requires = "after")]
    term: Option<u64>,
    /// Go on until Ctrl-C, or until a backup ends
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    source: Source,
}

/// What is to be shown under one schema.
struct Wanted {
    schema: Arc<Schema>,
    tables: BTreeMap<TableId, Shown>,
    /// Why nothing is, unless an earlier schema had it.
    problem: Option<anyhow::Error>,
}

struct Shown {
    name: String,
    row_type: Type,
    layout: RowLayout,
    key: Option<Vec<u8>>,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let mut replay = self.source.open(true)?;
        let mut out = BufWriter::new(io::stdout().lock());
        let printed = self.print(&mut replay, &mut out);
        unless_unread(printed.and(out.flush().map_err(Into::into)))
    }

    fn print(&self, replay: &mut Replay, out: &mut impl Write) -> Result<()> {
        let oldest = replay.world().offset();
        let after = self.after.map_or(oldest, Offset);
        ensure!(
            after >= oldest,
            "the changes up to offset {oldest} are no longer here; the oldest start is --after {oldest}"
        );
        progress(&format!("the oldest start is --after {oldest}"));
        let stop = stop_flag()?;
        let mut wanted = self.wanted(replay.world().schema(), None);
        let mut unchecked = (self.term).map(|term| HistoryMark {
            term,
            offset: after,
        });
        loop {
            let offset = replay.world().offset();
            if let Some(mark) = unchecked.take_if(|_| offset >= after) {
                ensure!(
                    replay.world().has_passed(mark) != Some(false),
                    "offset {after} of term {} is not in this world's past, as after a restore or a rollback",
                    mark.term
                );
            }
            if stop.load(Ordering::Relaxed) {
                ensure!(self.follow, "stopped after offset {offset}");
                break;
            }
            match replay.step()? {
                Step::Record => {
                    let (world, applied) = (replay.world(), replay.applied());
                    let earlier = Arc::clone(&wanted.schema);
                    if let Some(published) = &applied.published {
                        wanted = self.wanted(world.schema(), Some((wanted, published)));
                    }
                    if applied.offset > Some(after)
                        && let Some(line) = wanted.line(world, applied, &earlier)
                    {
                        writeln!(out, "{}", printable_line(&line.to_string()))?;
                    }
                }
                Step::Gap(gap) => {
                    let (last, resumes) = (gap.after.max(after), gap.resumes);
                    ensure!(
                        resumes <= last,
                        "the changes after offset {last} are missing; the next start is --after {resumes}"
                    );
                    wanted = self.wanted(replay.world().schema(), None);
                }
                step @ (Step::Current | Step::End) => {
                    let is_end = matches!(step, Step::End);
                    // A backup that is still being written may not have got that far yet.
                    let may_come = self.follow && !is_end && matches!(replay, Replay::Backup(_));
                    if offset < after && !may_come {
                        bail!("there is no offset {after}; the latest is {offset}");
                    }
                    wanted.problem.take().map_or(Ok(()), Err)?;
                    out.flush()?;
                    if is_end || !self.follow {
                        break;
                    }
                }
            }
        }
        let mark = replay.world().history_mark();
        if mark.offset >= after {
            out.flush()?;
            progress(&format!(
                "to go on: --after {} --term {}",
                mark.offset, mark.term
            ));
        }
        Ok(())
    }

    /// A table that was being shown is followed through a change of its name.
    fn wanted(&self, schema: &Arc<Schema>, before: Option<(Wanted, &Published)>) -> Wanted {
        let chosen = match &self.table {
            None => Ok(Vec::from_iter(&schema.tables)),
            Some(name) => {
                let renamed = before.as_ref().and_then(|(wanted, published)| {
                    let id = wanted.tables.keys().next()?;
                    schema
                        .table(*id)
                        .filter(|_| !published.dropped.contains(id))
                });
                let table = table_named(schema, name).or_else(|error| renamed.ok_or(error));
                table.map(|table| vec![table])
            }
        };
        let show = |table: &TableDef| {
            let key = self.key.as_ref().map(|text| encode_key(table, text));
            let shown = Shown {
                name: table.name.clone(),
                row_type: table.row_type(),
                layout: table.layout(),
                key: key.transpose()?,
            };
            Ok((table.id, shown))
        };
        let has_table = chosen.is_ok();
        let tables = chosen.and_then(|chosen| chosen.into_iter().map(show).collect());
        let (tables, problem) = match (tables, before.map(|(wanted, _)| wanted.problem)) {
            (Ok(tables), _) => (tables, None),
            (Err(_), Some(earlier)) if earlier.is_none() || !has_table => {
                (BTreeMap::new(), earlier)
            }
            (Err(problem), _) => (BTreeMap::new(), Some(problem)),
        };
        let schema = Arc::clone(schema);
        Wanted {
            schema,
            tables,
            problem,
        }
    }
}

fn encode_key(table: &TableDef, text: &str) -> Result<Vec<u8>> {
    let columns = (table.key.iter()).map(|&column| table.columns[usize::from(column)].clone());
    let ty = match &Vec::from_iter(columns)[..] {
        [] => bail!("`{}` holds events, which have no key", table.name),
        [only] => only.ty.clone(),
        several => Type::structure("", several.to_vec()),
    };
    // Text needs no quotes, so the plain reading comes first.
    let value = Value::from_json(&text.into(), &ty).or_else(|plain| {
        let json = worldkeep_admin::read_json(text.as_bytes()).map_err(|_| plain)?;
        Value::from_json(&json, &ty)
    });
    let mut key = Vec::new();
    let value = value.with_context(|| format!("not a key of `{}`", table.name))?;
    value.write(&ty, &mut key)?;
    Ok(key)
}

impl Wanted {
    /// `None` if the commit has nothing to show. A publish always has.
    fn line(&self, world: &World, applied: &Applied, earlier: &Schema) -> Option<Json> {
        let changes = Vec::from_iter(applied.changes().filter_map(|change| {
            let table = self.tables.get(&change.table)?;
            let row = change.new.or(change.old)?;
            let json = |row: Option<&[u8]>| row.map(|row| table.row_type.json_of(row));
            (table.key.as_ref().is_none_or(|key| table.layout.has_key(row, key))).then(|| {
                json!({ "table": table.name, "before": json(change.old), "after": json(change.new) })
            })
        }).chain(applied.events().filter_map(|(id, row)| {
            let table = self.tables.get(&id)?;
            Some(json!({ "table": table.name, "event": table.row_type.json_of(row) }))
        })));
        if changes.is_empty() && applied.published.is_none() {
            return None;
        }
        let mut line = commit_json(world, applied);
        if let Some(published) = &applied.published {
            let names = |ids: &[TableId], schema: &Schema| -> Json {
                let tables = ids.iter().filter_map(|&id| schema.table(id));
                tables.map(|table| table.name.clone()).collect()
            };
            let renamed = earlier.tables.iter().filter_map(|old| {
                let new = self.schema.table(old.id)?;
                (new.name != old.name && !published.dropped.contains(&old.id))
                    .then(|| (old.name.clone(), json!(new.name)))
            });
            line["rewritten"] = names(&published.rewritten, &self.schema);
            line["dropped"] = names(&published.dropped, earlier);
            line["renamed"] = Map::from_iter(renamed).into();
        }
        line["changes"] = changes.into();
        Some(line)
    }
}

/// When the latest commit was made, by what and by whom.
fn commit_json(world: &World, applied: &Applied) -> Json {
    let (cause, stream) = match &applied.receipt {
        Some(Receipt::Outcome { request, .. }) => match applied {
            Applied {
                published: Some(_), ..
            } => ("publish", Some(request.stream)),
            Applied { call: None, .. } => ("edit", Some(request.stream)),
            _ => ("call", Some(request.stream)),
        },
        // A stream that is attached again without presence also takes its player offline.
        Some(Receipt::Opened { stream, .. } | Receipt::Detached { stream, .. }) => {
            let is_online = world
                .stream(*stream)
                .is_some_and(|it| it.session().keeps_online());
            (
                if is_online { "connect" } else { "disconnect" },
                Some(*stream),
            )
        }
        Some(Receipt::OpenRefused { .. }) | None => ("timer", None),
    };
    let by = match &applied.receipt {
        Some(Receipt::Outcome {
            outcome: Outcome::Committed { value, .. },
            ..
        }) if cause == "edit" => String::decode(&mut Reader::new(value)).ok(),
        _ => None,
    };
    let session = stream.and_then(|id| Some(world.stream(id)?.session()));
    // A client of the protocol sends any name that it likes, but its identity comes from its token's.
    let by = by.filter(|name| session.is_some_and(|it| it.owner == admin_identity(name)));
    json!({
        "offset": world.offset().0,
        "term": world.history_mark().term.to_string(),
        "time": worldkeep_backup::utc(world.time()),
        "cause": cause,
        "call": applied.call.and_then(|id| Some(&world.call(id)?.name)),
        "caller": session.map(|session| session.owner.to_string()),
        "admin": session.is_some_and(|session| session.admin),
        "by": by,
    })
}
