//! Makes one call under a request ID that is known before it is sent, so that a lost answer can
//! be asked for again.

use std::io::{self, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError, Fleet};

use crate::target::ready_node;
use crate::terminal::{printable_line, progress};

/// The exit status of a command whose request may have run.
const OUTCOME_UNKNOWN: i32 = 3;
/// The exit status of a call that committed, but whose answer could not be written.
const COMMITTED_UNWRITTEN: i32 = 4;
/// Longer than a node waits for the primary.
const PATIENCE: Duration = Duration::from_secs(30);
/// After this the ID is shown, since an impatient user may end the command.
const SLOW: Duration = Duration::from_secs(1);

/// Returns an answer that has an `outcome`. Ends the program if none can be had and it may have run.
pub fn settle(fleet: Fleet, id: Option<String>, name: &str, arguments: &Value) -> Result<Value> {
    let mut nodes = fleet.nodes.clone();
    // Whoever names an ID may have sent it before.
    let is_repeat = id.is_some();
    let first = match (ready_node(fleet), &id) {
        (Err(error), Some(id)) => exit_without_outcome(&format!("{error:#}"), id),
        (first, _) => first?,
    };
    let id = id.map_or_else(|| new_request_id(&first), Ok)?;
    nodes.retain(|node| node.url() != first.url());
    nodes.insert(0, first);

    let (_answered, waiting) = mpsc::channel::<()>();
    let notice = format!("waiting for the outcome of request {}", printable_line(&id));
    std::thread::spawn(move || {
        if waiting.recv_timeout(SLOW) == Err(RecvTimeoutError::Timeout) {
            progress(&notice);
        }
    });

    let mut problems = Vec::new();
    for node in nodes {
        match (node.with_timeout(PATIENCE)).call_as(Some(&id), name, arguments.clone()) {
            Ok(answer) => return Ok(answer),
            // Once one attempt is in doubt, only an outcome settles it.
            Err(error) if problems.is_empty() && !leaves_doubt(&error, is_repeat) => {
                return Err(error.into());
            }
            Err(error) => problems.push(error.to_string()),
        }
    }
    exit_without_outcome(&problems.join("; "), &id)
}

fn exit_without_outcome(cause: &str, id: &str) -> ! {
    exit_in_doubt(&format!(
        "{cause}; the call may have run, so repeat it only with --request-id {id}"
    ))
}

fn new_request_id(node: &Api) -> Result<String> {
    let stream: Value = node.post("/v1/streams", &json!({}))?;
    let id = stream["next_request_id"].as_str();
    Ok(id.context("the node gave no request ID")?.to_owned())
}

fn leaves_doubt(error: &ApiError, is_repeat: bool) -> bool {
    match error {
        ApiError::NoAnswer { .. } | ApiError::Refused { status: 500.., .. } => true,
        // The caller was turned away before its ID was looked at.
        ApiError::Refused { status, .. } => is_repeat && matches!(status, 401 | 403 | 429),
        _ => false,
    }
}

pub fn exit_in_doubt(message: &str) -> ! {
    progress(&format!("error: {}", printable_line(message)));
    std::process::exit(OUTCOME_UNKNOWN)
}

/// Unlike `show!` it never exits with 1, which would say that the call changed nothing.
pub fn show(json: &Value) -> io::Result<()> {
    match writeln!(io::stdout(), "{}", printable_line(&json.to_string())) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
}

pub fn exit_unwritten(error: &io::Error) -> ! {
    progress(&format!(
        "error: it committed, but its answer cannot be written: {error}"
    ));
    std::process::exit(COMMITTED_UNWRITTEN)
}
