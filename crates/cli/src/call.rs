//! Makes one call, and repeats it under its request ID on each node until one has its outcome.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Error, Result, bail};
use serde_json::Value;
use worldkeep_admin::{ApiError, Fleet};

use crate::outcome;
use crate::request_ids::{Nodes, PATIENCE};
use crate::terminal::{printable_line, progress};

/// After this the ID is shown, since an impatient user may end the command.
const SLOW: Duration = Duration::from_secs(1);

/// Returns an answer that has an `outcome`.
pub fn settle(fleet: Fleet, id: Option<String>, name: &str, arguments: &Value) -> Result<Value> {
    // Whoever names an ID may have sent it before.
    let is_repeat = id.is_some();
    let mut nodes = match (Nodes::ready_first(fleet), &id) {
        (Err(error), Some(id)) => return Err(without_outcome(&format!("{error:#}"), id)),
        (nodes, _) => nodes?,
    };
    let id = id.map_or_else(|| nodes.new_id().map(|id| id.to_string()), Ok)?;

    let (_answered, waiting) = mpsc::channel::<()>();
    let notice = format!("waiting for the outcome of request {}", printable_line(&id));
    std::thread::spawn(move || {
        if waiting.recv_timeout(SLOW) == Err(RecvTimeoutError::Timeout) {
            progress(&notice);
        }
    });

    let (mut problems, mut may_have_run) = (Vec::new(), false);
    for node in nodes.0 {
        let error = match (node.with_timeout(PATIENCE)).call_as(Some(&id), name, arguments.clone())
        {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        // Once one attempt is in doubt, only an outcome settles it.
        may_have_run |= error.may_have_run() || is_repeat && !rules_out_earlier_sendings(&error);
        if !may_have_run && !error.is_temporary() {
            return Err(error.into());
        }
        problems.push(error.to_string());
    }
    // Nodes that refuse for one reason use the same words.
    problems.dedup();
    if !may_have_run {
        bail!(problems.join("; "));
    }
    Err(without_outcome(&problems.join("; "), &id))
}

fn without_outcome(cause: &str, id: &str) -> Error {
    outcome::in_doubt(format!(
        "{cause}; the call may have run, so repeat it only with --request-id {id}"
    ))
}

/// The node found the ID unused, or takes no such request at all.
fn rules_out_earlier_sendings(error: &ApiError) -> bool {
    matches!(error, ApiError::Refused { code, .. } if matches!(
        code.as_str(),
        "bad_arguments" | "unknown_call" | "out_of_order" | "bad_request" | "too_large"
    ))
}
