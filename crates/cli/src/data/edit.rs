//! `worldkeep edit`.

use anyhow::{Result, bail};
use clap::Args;
use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError};
use worldkeep_schema::RequestId;

use super::Editor;
use crate::outcome;
use crate::request_ids::{Fate, Nodes};
use crate::requests::parse_json;
use crate::terminal::{printable_line, progress};

const PATH: &str = "/v1/admin/edit";
/// An answer has this many of the rows that change, at most.
const ROWS_SHOWN_MAX: usize = 100;

#[derive(Args)]
pub struct Edit {
    /// An INSERT, UPDATE or DELETE
    sql: String,
    /// JSON: an object with a value for each :name
    #[arg(default_value = "{}")]
    parameters: String,
    #[command(flatten)]
    editor: Editor,
}

impl Edit {
    pub fn run(self) -> Result<()> {
        let (parameters, dry_run) = (parse_json(&self.parameters)?, self.editor.dry_run);
        let mut body =
            json!({ "statement": self.sql, "parameters": parameters, "dry_run": dry_run });
        let mut nodes = Nodes::ready_first(self.editor.fleet()?)?;
        let answer = match dry_run {
            true => nodes.first().change(PATH, &body, "offset")?,
            false => make_once(&mut nodes, |node, id| {
                body["request_id"] = id.to_string().into();
                node.change(PATH, &body, "offset")
            })?,
        };
        let (offset, Some(count)) = (answer["offset"].as_u64(), answer["count"].as_u64()) else {
            progress(&match answer["offset"].as_u64() {
                Some(offset) => format!(
                    "committed at offset {offset}; the answer with its rows was lost, but `worldkeep changes` has them"
                ),
                None => "nothing was changed".to_owned(),
            });
            return Ok(());
        };
        let rows = answer["rows"].as_array().map_or(&[][..], Vec::as_slice);
        let mut lines = rows.iter().map(|row| printable_line(&row.to_string()));
        let written = match offset {
            Some(_) => lines.try_for_each(outcome::show_done),
            None => {
                lines.for_each(|line| show!("{line}"));
                Ok(())
            }
        };
        let mut counted = format!("{count} row{}", if count == 1 { "" } else { "s" });
        match rows.len() {
            shown if shown as u64 == count => {}
            ROWS_SHOWN_MAX => counted += &format!(", of which {ROWS_SHOWN_MAX} are shown"),
            shown => counted += &format!(" ({} had those values already)", count - shown as u64),
        }
        progress(&match offset {
            Some(offset) => format!("committed at offset {offset}: {counted}"),
            None if dry_run => format!("nothing was changed, as asked; it would edit {counted}"),
            None => "nothing was changed, since no row meets the condition".to_owned(),
        });
        written
    }
}

/// An edit whose answer is lost may still be on its way, so only cancelling its ID settles it.
pub(super) fn make_once(
    nodes: &mut Nodes,
    send: impl FnOnce(&Api, RequestId) -> Result<Value, ApiError>,
) -> Result<Value> {
    let id = nodes.new_id()?;
    let error = match send(nodes.first(), id) {
        Err(error) if error.may_have_run() => error,
        answer => return Ok(answer?),
    };
    progress(&printable_line(&format!(
        "{error}; cancelling request {id}, unless it has run"
    )));
    let cause = match nodes.cancel(id) {
        Fate::Committed(offset) => return Ok(json!({ "offset": offset })),
        Fate::NotRun => bail!("the edit changed nothing, and never will; its answer was lost"),
        Fate::Overtaken => "its outcome is no longer kept".to_owned(),
        Fate::Unknown(cause) | Fate::Untraceable(cause) => cause,
    };
    Err(outcome::in_doubt(format!(
        "{cause}; the edit may have run, or still run; before you repeat it, settle that by \
         POST /v1/requests/{id}/cancel, with an administrator's token of the same name"
    )))
}
