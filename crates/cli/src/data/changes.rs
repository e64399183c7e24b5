//! `worldkeep changes`: one line of JSON for each commit.

mod key_change;
mod selection;
mod start;

use std::io::{self, BufWriter, Write};
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Map, Value as Json, json};
use worldkeep_auth::admin_identity;
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Codec, Offset, Outcome, Reader, Schema, TableId};
use worldkeep_state::{Applied, Published, Receipt, World};

use super::replay::{Replayed, Source, WorldReplay};
use crate::terminal::{printable_line, progress, stop_flag, unless_unread};
use selection::{Request, Selection};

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
    source: Source,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let mut replay = self.source.open(true)?;
        let mut out = BufWriter::new(io::stdout().lock());
        let printed = self.print(&mut replay, &mut out);
        unless_unread(printed.and(out.flush().map_err(Into::into)))
    }

    fn print(&self, replay: &mut WorldReplay, out: &mut impl Write) -> Result<()> {
        let oldest = replay.world().offset();
        let after = self.after.map_or(oldest, Offset);
        ensure!(
            after >= oldest,
            "the changes up to offset {oldest} are no longer here; the oldest start is --after {oldest}"
        );
        progress(&format!("the oldest start is --after {oldest}"));
        let stop = stop_flag()?;
        let request = Request {
            table: self.table.as_deref(),
            key: self.key.as_deref(),
        };
        let mut selection = Selection::new(request, replay.world());
        let mut unproven = (self.term).map(|term| HistoryMark {
            term,
            offset: after,
        });
        let (mut is_abandoned, mut is_cut_short) = (false, false);
        let may_wait_at_any_step = self.follow && replay.is_piped();
        loop {
            if may_wait_at_any_step {
                out.flush()?;
            }
            let offset = replay.world().offset();
            if offset == after {
                unproven.take_if(|mark| start::check(replay.world(), *mark).is_ok());
            }
            if stop.load(Ordering::Relaxed) {
                ensure!(self.follow, "stopped after offset {offset}");
                break;
            }
            let mut old_rows = None;
            let step = replay.step_with(|world| {
                old_rows = (offset >= after).then(|| selection.copy_rows(world, offset == after));
            })?;
            let (world, applied) = (replay.world(), replay.applied());
            match step {
                Replayed::Record => {
                    let is_shown = applied.offset > Some(after);
                    // Its term may have begun after its commit, but not after the next one.
                    if is_shown && let Some(mark) = unproven.take() {
                        start::check(world, mark)?;
                    }
                    if let Some(published) = &applied.published {
                        let next = selection.after_publish(world, published, old_rows.as_ref())?;
                        if let Some(old_rows) = &old_rows {
                            let line = publish_json(world, applied, published, selection.schema());
                            let changes = next.changes_since(
                                (&selection, old_rows),
                                world,
                                applied,
                                published,
                            );
                            write_line(out, &line, changes)?;
                        }
                        selection = next;
                    } else if is_shown {
                        let mut changes = selection.changes(applied).peekable();
                        if changes.peek().is_some() {
                            write_line(out, &commit_json(world, applied), changes)?;
                        }
                    }
                }
                Replayed::Gap(gap) => {
                    let (last, resumes) = (gap.after.max(after), gap.resumes);
                    ensure!(
                        resumes <= last,
                        "the changes after offset {last} are missing; the next start is --after {resumes}"
                    );
                    if gap.after < after {
                        selection = Selection::new(request, world);
                    }
                }
                Replayed::Current if !is_abandoned && replay.is_abandoned() => is_abandoned = true,
                Replayed::Current | Replayed::End => {
                    is_cut_short = is_abandoned && matches!(step, Replayed::Current);
                    let is_end = is_cut_short || matches!(step, Replayed::End) || !self.follow;
                    // A backup that is still being written may not have got that far yet.
                    if is_end || matches!(replay, WorldReplay::Live(_)) {
                        ensure!(
                            offset >= after,
                            "there is no offset {after}; the latest is {offset}"
                        );
                        if let Some(mark) = unproven.take() {
                            start::check(world, mark)?;
                        }
                    }
                    selection.check()?;
                    out.flush()?;
                    if is_end {
                        break;
                    }
                }
            }
        }
        let mark = replay.world().history_mark();
        if mark.offset >= after && unproven.is_none() {
            out.flush()?;
            progress(&format!(
                "to go on: --after {} --term {}",
                mark.offset, mark.term
            ));
        }
        ensure!(
            !is_cut_short,
            "nothing writes the backup any more, and it was cut short after offset {}",
            mark.offset
        );
        Ok(())
    }
}

/// Adds `changes` to the object `commit` one at a time, since a publish may have millions.
fn write_line(
    out: &mut impl Write,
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

fn publish_json(world: &World, applied: &Applied, published: &Published, earlier: &Schema) -> Json {
    let names = |ids: &[TableId], schema: &Schema| -> Json {
        let tables = ids.iter().filter_map(|&id| schema.table(id));
        tables.map(|table| table.name.clone()).collect()
    };
    let renamed = earlier.tables.iter().filter_map(|old| {
        let new = world.schema().table(old.id)?;
        (new.name != old.name).then(|| (old.name.clone(), json!(new.name)))
    });
    let mut line = commit_json(world, applied);
    line["rewritten"] = names(&published.rewritten, world.schema());
    line["dropped"] = names(&published.dropped, earlier);
    line["renamed"] = Map::from_iter(renamed).into();
    line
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
