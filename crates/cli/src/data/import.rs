//! `worldkeep import`: a file's rows as a series of edits, each of which is made at most once.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError};
use worldkeep_protocol::{Edit, RowEdit, TableShape};
use worldkeep_schema::{Codec, Schema};

use super::file::{self, Numbered};
use super::{Editor, Progress, table_of_rows};
use crate::target::ready_node;
use crate::terminal::{progress, stop_flag};

/// Players wait while a batch is applied, on the writer and on each node.
const BATCH_ROWS_MAX: usize = 500;
const BATCH_BYTES: usize = 32 << 10;
/// Longer than a node waits for the primary.
const REQUEST_PATIENCE: Duration = Duration::from_secs(15);
const BATCH_PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Import {
    table: String,
    /// CSV with a header, or JSON Lines
    file: PathBuf,
    /// Replace a row that has the same key, instead of refusing the file
    #[arg(long)]
    replace: bool,
    /// Go on with an import that stopped, from this row of the file
    #[arg(long, value_name = "ROW", default_value_t = 1)]
    from_row: usize,
    #[command(flatten)]
    editor: Editor,
}

struct NextId {
    stream: String,
    sequence: u64,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let mut node = ready_node(self.editor.fleet()?)?;
        let schema = Schema::from_bytes(&node.get_bytes("/v1/schema?binary=true")?)?;
        let table = table_of_rows(&schema, &self.table)?;
        let refusal = || format!("nothing was imported from {}", self.file.display());
        progress(&format!("reading {}", self.file.display()));
        let rows = file::read(&self.file, table, self.replace).with_context(refusal)?;

        // The game must not give out an id that a later batch brings.
        let (mut edit, layout) = (Edit::of(TableShape::whole(table)), table.layout());
        (rows.iter()).for_each(|(_, row)| edit.reserve_id(layout.key(row, &mut Vec::new())));
        let rows = &rows[rows.partition_point(|(number, _)| *number < self.from_row)..];
        let stop = stop_flag()?;
        edit.dry_run = true;
        (self.send_all(&mut node, &mut edit, rows, &stop))
            .map_err(|(_, error)| error.context(refusal()))?;
        if self.editor.dry_run {
            progress(&format!(
                "nothing was changed, as asked; all {} rows would fit",
                rows.len()
            ));
            return Ok(());
        }
        edit.dry_run = false;
        self.send_all(&mut node, &mut edit, rows, &stop)
            .map_err(|(next, error)| {
                error.context(format!(
                    "the rows before {next} are imported; go on with --from-row {next}"
                ))
            })?;
        progress(&format!("imported {} rows", rows.len()));
        Ok(())
    }

    /// An error comes with the number of its batch's first row.
    fn send_all(
        &self,
        node: &mut Api,
        edit: &mut Edit,
        rows: &[Numbered],
        stop: &AtomicBool,
    ) -> Result<(), (usize, anyhow::Error)> {
        let verb = if edit.dry_run { "checked" } else { "imported" };
        let (mut meter, mut rest) = (Progress::new(verb, rows.len()), rows);
        let mut id = None;
        while let [(next, _), ..] = rest {
            let done = rows.len() - rest.len();
            match edit.dry_run {
                // Going on from a row that was only checked would leave out those before it.
                true => meter.tell(done, format_args!("")),
                false => meter.tell(done, format_args!("; the next is row {next}")),
            }
            let mut bytes = 0;
            let fitting = rest.iter().take(BATCH_ROWS_MAX).take_while(|(_, row)| {
                bytes += row.len();
                bytes <= BATCH_BYTES
            });
            let batch;
            (batch, rest) = rest.split_at(fitting.count().max(1));
            let change = if self.replace {
                RowEdit::Upsert
            } else {
                RowEdit::Ensure
            };
            edit.rows = batch.iter().map(|(_, row)| change(row.clone())).collect();
            self.send((node, &mut id), edit, batch, stop)
                .map_err(|error| (*next, error))?;
        }
        Ok(())
    }

    fn send(
        &self,
        (node, id): (&mut Api, &mut Option<NextId>),
        edit: &Edit,
        batch: &[Numbered],
        stop: &AtomicBool,
    ) -> Result<()> {
        let (start, body) = (Instant::now(), edit.to_bytes());
        loop {
            ensure!(!stop.load(Ordering::Relaxed), "stopped by a signal");
            let patient = node.with_timeout(REQUEST_PATIENCE);
            let Err(error) = post(&patient, (!edit.dry_run).then_some(id), &body) else {
                return Ok(());
            };
            if let ApiError::Refused { body, .. } = &error
                && let Some((number, _)) = body["position"]
                    .as_u64()
                    .and_then(|it| batch.get(it as usize))
            {
                return Err(anyhow!("row {number}: {error}"));
            }
            let may_pass = matches!(
                error,
                ApiError::NoAnswer { .. }
                    | ApiError::Refused {
                        status: 429 | 500..,
                        ..
                    }
            );
            ensure!(may_pass && start.elapsed() < BATCH_PATIENCE, error);
            std::thread::sleep(RETRY_PAUSE);
            if let Ok(ready) = ready_node(self.editor.fleet()?) {
                *node = ready;
            }
        }
    }
}

/// Sends a batch under the next ID, which stays the same until an answer settles it. Making the
/// batch a second time would undo what the game has done to its rows since the first.
fn post(node: &Api, next: Option<&mut Option<NextId>>, batch: &[u8]) -> Result<Value, ApiError> {
    let id = match next {
        None => return node.post_bytes("/v1/admin/import", batch),
        Some(Some(id)) => id,
        Some(next) => {
            let opened: Value = node.post("/v1/streams", &json!({}))?;
            let stream = opened["stream"].as_str().unwrap_or_default().to_owned();
            next.insert(NextId {
                stream,
                sequence: 1,
            })
        }
    };
    let path = format!("/v1/admin/import?request_id={}-{}", id.stream, id.sequence);
    let answer = node.post_bytes(&path, batch);
    let is_settled = match &answer {
        Err(ApiError::Refused { body, .. }) => body["outcome"] == "refused",
        other => other.is_ok(),
    };
    id.sequence += u64::from(is_settled);
    answer
}
