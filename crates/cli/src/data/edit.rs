//! `worldkeep edit`.

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};
use worldkeep_admin::ApiError;

use super::Editor;
use crate::call;
use crate::requests::parse_json;
use crate::target::ready_node;
use crate::terminal::progress;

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
        let body = json!({ "statement": self.sql, "parameters": parameters, "dry_run": dry_run });
        let answer: Value = match ready_node(self.editor.fleet()?)?.post("/v1/admin/edit", &body) {
            Err(error) if !dry_run && is_in_doubt(&error) => call::exit_in_doubt(&format!(
                "{error}; look for it with `worldkeep changes` before you repeat it"
            )),
            answer => answer?,
        };
        let rows = answer["rows"].as_array().map_or(&[][..], Vec::as_slice);
        let written = rows.iter().try_for_each(call::show);
        let count = answer["count"].as_u64().unwrap_or_default();
        let counted = match count {
            1 => "1 row".to_owned(),
            _ if count > rows.len() as u64 => {
                format!("{count} rows, of which {} are shown", rows.len())
            }
            _ => format!("{count} rows"),
        };
        progress(&match answer["offset"].as_u64() {
            Some(offset) => format!("committed at offset {offset}: {counted}"),
            None if dry_run => format!("nothing was changed, as asked; it would edit {counted}"),
            None => "nothing was changed, since no row meets the condition".to_owned(),
        });
        match written {
            Err(error) if answer["offset"].is_u64() => call::exit_unwritten(&error),
            written => Ok(written?),
        }
    }
}

fn is_in_doubt(error: &ApiError) -> bool {
    match error {
        ApiError::Refused {
            code, status, body, ..
        } => {
            // A proxy's own answer has no code, and says nothing of the request's fate.
            code == "outcome_unknown" || (*status >= 500 && body["code"].is_null())
        }
        other => matches!(other, ApiError::NoAnswer { .. }),
    }
}
