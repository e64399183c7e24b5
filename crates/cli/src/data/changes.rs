//! `worldkeep changes`: one line of JSON for each commit.

mod key_change;
mod matcher;
mod search;
mod selection;
mod start;

use std::io::{self, BufWriter, Write};
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Map, Value as Json, json};
use worldkeep_auth::admin_identity;
use worldkeep_backup::archive::Mark;
use worldkeep_backup::{Commit, Point};
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Offset, Schema, TableId};

use super::replay::{Replayed, Source, WorldReplay};
use crate::files::Origin;
use crate::terminal::{printable_line, progress, stop_flag, unless_unread};
use search::Filters;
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
    filters: Filters,
    #[command(flatten)]
    source: Source,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        // A feed must list the rows that a publish converted, which no index has.
        let is_feed = self.follow || self.after.is_some();
        let is_one_rows_past = self.key.is_some() && self.source.is_archive() && !is_feed;
        let printed = match is_one_rows_past || !self.filters.is_empty() {
            true => self.search(&mut out),
            false => self.print(&mut out),
        };
        unless_unread(printed.and(out.flush().map_err(Into::into)))
    }

    fn request(&self) -> Request<'_> {
        Request {
            table: self.table.as_deref(),
            key: self.key.as_deref(),
        }
    }

    fn print(&self, out: &mut impl Write) -> Result<()> {
        let start = Point::Offset(Offset(self.after.unwrap_or(0)));
        let replay = &mut self.source.open(start, self.follow)?;
        let start = match replay {
            WorldReplay::Backup(_, Origin::Archive(archive)) => archive.start(),
            _ => Mark::of(replay.world()),
        };
        let (oldest, time) = (start.offset, worldkeep_backup::utc(start.time));
        let after = self.after.map_or(oldest, Offset);
        let start = match self.source.is_live() && oldest > Offset(0) {
            true => format!(
                "the oldest start is --after {oldest}, as of {time}; for earlier changes, read an archive with --backup"
            ),
            false => format!("the oldest start is --after {oldest}"),
        };
        ensure!(
            after >= oldest,
            "the changes up to offset {oldest} are no longer here; {start}"
        );
        progress(&start);
        let stop = stop_flag()?;
        let request = self.request();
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
                            let line = publish_json(
                                &Commit::of(world, applied),
                                [selection.schema(), world.schema()],
                                &published.dropped,
                            );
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
                            write_line(out, &commit_json(&Commit::of(world, applied)), changes)?;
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
