//! `worldkeep import`: a file's rows as a series of edits, each of which is made at most once.

use std::fmt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use clap::Args;
use worldkeep_admin::ApiError;
use worldkeep_protocol::{Edit, EditEffect, RowEdit, TableShape};
use worldkeep_schema::{Codec, RequestId, Schema};

use super::batches::{Cut, Resumption};
use super::file::Numbered;
use super::records::{RowSize, row_sizes};
use super::{Editor, FileOptions, Progress, table_of_rows};
use crate::outcome;
use crate::request_ids::{Fate, Nodes, is_skip};
use crate::terminal::{progress, stop_flag};

/// Longer than a node waits for the primary.
pub const REQUEST_PATIENCE: Duration = Duration::from_secs(15);
pub const BATCH_PATIENCE: Duration = Duration::from_secs(60);
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Import {
    table: String,
    /// CSV with a header, JSON Lines, or a JSON array
    file: PathBuf,
    /// Replace a row that has the same key, instead of refusing the file
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    options: FileOptions,
    /// Go on with an import that stopped, from this row of the file
    #[arg(long, value_name = "ROW", default_value_t = 1)]
    from_row: usize,
    /// The request that the stopped import named with that row, so that no batch is made twice
    #[arg(long, value_name = "ID", value_parser = Resumption::parse, requires = "from_row", conflicts_with = "dry_run")]
    request_id: Option<Resumption>,
    #[command(flatten)]
    editor: Editor,
}

/// Where the batches go. A stream's IDs stand for consecutive batches, each sent only after the one
/// before it has committed. So one row and its ID lead to how far a stopped import had got.
struct Sender<'a> {
    nodes: Nodes,
    stop: &'a AtomicBool,
    /// That of the next batch. A batch that is not made ends its stream.
    id: Option<RequestId>,
    /// The world that the import began in.
    world: String,
    /// The ID that ended the last stream. A world that can settle it has all the batches before it.
    abandoned: Option<RequestId>,
    /// The next batch has been sent, and may have been made.
    is_in_doubt: bool,
    cut: Cut,
    /// What the dry runs of all batches have found.
    found: EditEffect,
    /// What the latest of them has said about edges with little memory.
    small_edges: Option<String>,
}

/// The world that answers now may lack batches that were made.
#[derive(Debug)]
struct Discontinuity;

impl fmt::Display for Discontinuity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            "the world has been restored or has lost commits, or the import has stood still for an hour; \
             rows that were imported may be gone, so see what the table holds before you import again",
        )
    }
}

impl Import {
    pub fn run(self) -> Result<()> {
        let mut nodes = Nodes::ready_first(self.editor.fleet()?)?;
        let schema = Schema::from_bytes(&nodes.first().get_bytes("/v1/schema?binary=true")?)?;
        let world = nodes.world()?;
        let table = table_of_rows(&schema, &self.table)?;
        let refusal = || format!("nothing was imported from {}", self.file.display());
        progress(&format!("reading {}", self.file.display()));
        let text = crate::files::read(&self.file).with_context(refusal)?;
        // This comes first, so that a file which no longer fits its table can be mended.
        let from_row = match self.request_id {
            Some(resumption) => resumption.find_next_row(&mut nodes, &text, self.from_row)?,
            None => self.from_row,
        };
        let refusal = || match self.request_id {
            Some(_) => format!(
                "the rows before {from_row} are imported, and no others; go on with --from-row {from_row} alone"
            ),
            None => refusal(),
        };
        let rows = (self.options.rows(&text, table, self.replace)).with_context(refusal)?;
        (self
            .options
            .check_age(&text, table, (&self.editor, &mut nodes)))
        .with_context(refusal)?;
        let splitting = super::file::splitting(table, self.options.origin);
        let (sizes, cut) = (
            row_sizes(&text, splitting)?,
            Cut::of(&text, splitting, rows.len()),
        );
        drop(text);

        let mut edit = Edit::of(TableShape::whole(table));
        let skipped = rows.partition_point(|(number, _)| *number < from_row);
        let (rows, sizes) = (&rows[skipped..], &sizes[skipped..]);
        let stop = stop_flag()?;
        let mut sender = Sender {
            nodes,
            stop: &stop,
            id: None,
            world,
            abandoned: None,
            is_in_doubt: false,
            cut,
            found: EditEffect::default(),
            small_edges: None,
        };
        edit.dry_run = true;
        while let Err((_, error)) = self.send_all(&mut sender, &mut edit, rows, sizes) {
            // The rows that are replaced count too, and only the world knows their size.
            let is_too_large = matches!(error.downcast_ref(), Some(ApiError::Refused { body, .. }) if body["too_large"] == true);
            ensure!(
                is_too_large && sender.cut.rows_max > 1,
                error.context(refusal())
            );
            sender.cut.rows_max /= 2;
            sender.found = EditEffect::default();
        }
        check_room(sender.found, sender.small_edges.take()).with_context(refusal)?;
        if self.editor.dry_run {
            progress(&format!(
                "nothing was changed, as asked; all {} rows would fit",
                rows.len()
            ));
            return Ok(());
        }
        // The game must not give out an id that a later batch brings.
        (edit.dry_run, edit.highest_id) = (false, sender.found.highest_new_id);
        if let Err((next, error)) = self.send_all(&mut sender, &mut edit, rows, sizes) {
            return Err(
                match sender.resumption(next).filter(|_| sender.is_in_doubt) {
                    _ if error.is::<Discontinuity>() => outcome::in_doubt(error),
                    Some(id) => outcome::in_doubt(format!(
                        "{error:#}; the rows before {next} are imported, and the next batch may be; \
                     go on within an hour, with --from-row {next} --request-id {id}"
                    )),
                    None if next == rows[0].0 => error.context(refusal()),
                    None => outcome::in_doubt(format!(
                        "{error:#}; the rows before {next} are imported; go on with --from-row {next}"
                    )),
                },
            );
        }
        progress(&format!("imported {} rows", rows.len()));
        Ok(())
    }

    /// An error comes with the number of its batch's first row.
    fn send_all(
        &self,
        sender: &mut Sender<'_>,
        edit: &mut Edit,
        rows: &[Numbered],
        sizes: &[RowSize],
    ) -> Result<(), (usize, Error)> {
        let verb = if edit.dry_run { "checked" } else { "imported" };
        let (mut meter, mut rest) = (Progress::new(verb, rows.len()), rows);
        while let [(next, _), ..] = rest {
            // A dry run has no ID, and going on from one of its rows would leave out those before.
            let place = sender
                .resumption(*next)
                .map(|id| format!("; {}", place(*next, id)));
            meter.tell(
                rows.len() - rest.len(),
                format_args!("{}", place.unwrap_or_default()),
            );
            let batch;
            let count = sender.cut.first_batch(&sizes[rows.len() - rest.len()..]);
            (batch, rest) = rest.split_at(count);
            let change = if self.replace {
                RowEdit::Upsert
            } else {
                RowEdit::Ensure
            };
            edit.rows = batch.iter().map(|(_, row)| change(row.clone())).collect();
            self.send(sender, edit, batch)
                .map_err(|error| (*next, error))?;
        }
        Ok(())
    }

    /// Sends a batch again only once it surely was not made. A second making would undo what the
    /// game has done to its rows since the first.
    fn send(&self, sender: &mut Sender<'_>, edit: &Edit, batch: &[Numbered]) -> Result<()> {
        let (start, body) = (Instant::now(), edit.to_bytes());
        loop {
            ensure!(!sender.stop.load(Ordering::Relaxed), "stopped by a signal");
            let problem = match sender.try_batch(&body, edit.dry_run, batch)? {
                Ok(()) => return Ok(()),
                Err(problem) => problem,
            };
            ensure!(start.elapsed() < BATCH_PATIENCE, problem);
            std::thread::sleep(RETRY_PAUSE);
            if let Ok(nodes) = Nodes::ready_first(self.editor.fleet()?) {
                sender.nodes = nodes;
            }
        }
    }
}

impl Sender<'_> {
    /// The inner error may pass with time.
    fn try_batch(&mut self, body: &[u8], is_dry: bool, batch: &[Numbered]) -> Result<Result<()>> {
        if let Some(id) = self.id.filter(|_| self.is_in_doubt) {
            if let Err(problem) = self.check_history()? {
                return Ok(Err(problem));
            }
            return self.settle(id, anyhow!("a batch's answer was lost"));
        }
        if !is_dry && self.id.is_none() {
            let id = match self.nodes.new_id() {
                Ok(id) => id,
                Err(error) if error.is::<ApiError>() => return Err(error),
                Err(error) => return Ok(Err(error)),
            };
            // Only now, since a loss from here on would take the new stream with it.
            if let Err(problem) = self.check_history()? {
                return Ok(Err(problem));
            }
            (self.id, self.abandoned) = (Some(id), None);
            progress(&place(batch[0].0, self.cut.resumption(batch[0].0, id)));
        }
        let query = self.id.map(|id| format!("?request_id={id}"));
        let path = format!("/v1/admin/import{}", query.unwrap_or_default());
        let node = self.nodes.first().with_timeout(REQUEST_PATIENCE);
        let error = match (node.change_with_bytes(&path, body, "offset"), self.id) {
            (Ok(answer), _) if is_dry => {
                let text = answer["effect"].as_str().unwrap_or_default();
                self.small_edges = text.splitn(4, ' ').nth(3).map(String::from);
                let effect = EditEffect::parse(text);
                self.found = self
                    .found
                    .and(effect.context("the answer has no `effect`, so it is not a node's")?);
                return Ok(Ok(()));
            }
            (Ok(_), _) => {
                self.advance();
                return Ok(Ok(()));
            }
            (Err(error), Some(id)) if error.may_have_run() => {
                return self.settle(id, error.into());
            }
            (Err(error), Some(_)) if is_skip(&error) => bail!(Discontinuity),
            (Err(error), _) => error,
        };
        self.abandoned = self.id.take();
        if let ApiError::Refused { body, .. } = &error
            && let Some((number, _)) = body["position"]
                .as_u64()
                .and_then(|it| batch.get(it as usize))
        {
            return Err(anyhow!("row {number}: {error}"));
        }
        ensure!(error.is_temporary(), error);
        Ok(Err(error.into()))
    }

    /// Makes sure that the world is the same, and has every batch so far. The inner error may pass.
    fn check_history(&mut self) -> Result<Result<()>> {
        match self.nodes.world() {
            Ok(world) => ensure!(world == self.world, Discontinuity),
            Err(problem) => return Ok(Err(problem)),
        }
        match self.abandoned.map(|id| self.nodes.cancel(id)) {
            None | Some(Fate::NotRun) => Ok(Ok(())),
            Some(Fate::Unknown(cause)) => Ok(Err(anyhow!(cause))),
            Some(_) => bail!(Discontinuity),
        }
    }

    /// The inner error is `cause`, unless the batch under `id` was made.
    fn settle(&mut self, id: RequestId, cause: Error) -> Result<Result<()>> {
        self.is_in_doubt = false;
        match self.nodes.cancel(id) {
            Fate::Committed(_) => {
                self.advance();
                return Ok(Ok(()));
            }
            Fate::NotRun => self.abandoned = self.id.take(),
            Fate::Untraceable(_) => bail!(Discontinuity),
            Fate::Overtaken | Fate::Unknown(_) => self.is_in_doubt = true,
        }
        Ok(Err(cause))
    }

    fn resumption(&self, row: usize) -> Option<Resumption> {
        self.id.map(|id| self.cut.resumption(row, id))
    }

    fn advance(&mut self) {
        if let Some(id) = &mut self.id {
            id.sequence += 1;
        }
    }
}

/// Each batch is tried alone and undone, so no dry run meets the limit that all of them would.
fn check_room(found: EditEffect, small_edges: Option<String>) -> Result<()> {
    let mebibytes = |bytes: i64| bytes as f64 / f64::from(1 << 20);
    ensure!(
        found.added_bytes <= found.room_bytes,
        "the rows need about {:.1} MiB of each voter's memory, and the table has room for {:.1} MiB{}",
        mebibytes(found.added_bytes),
        mebibytes(found.room_bytes),
        small_edges.map_or(String::new(), |it| format!("; {it}"))
    );
    Ok(())
}

fn place(row: usize, id: Resumption) -> String {
    format!("the next is row {row}, as request {id}")
}
