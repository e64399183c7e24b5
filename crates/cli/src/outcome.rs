//! How a command that changes something ends. It fails plainly only if repeating it is safe.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Error, Result};
use worldkeep_admin::{ApiError, FleetError};

use crate::terminal::printable_line;

/// For the commands that change which nodes do what.
pub const SEE_STATUS: &str = "see `worldkeep status` before you repeat it";

/// The failures that have an exit status of their own.
#[derive(Debug)]
enum Ending {
    InDoubt(String),
    Unwritten(io::Error),
}

impl Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::InDoubt(message) => f.write_str(message),
            Self::Unwritten(error) => {
                write!(f, "it committed, but its answer cannot be written: {error}")
            }
        }
    }
}

impl std::error::Error for Ending {}

pub fn exit_code(error: &Error) -> ExitCode {
    match error.downcast_ref() {
        None => ExitCode::FAILURE,
        Some(Ending::InDoubt(_)) => ExitCode::from(3),
        Some(Ending::Unwritten(_)) => ExitCode::from(4),
    }
}

/// The error of a command that may have run, in whole or in part.
pub fn in_doubt(message: impl Display) -> Error {
    Ending::InDoubt(printable_line(&message.to_string())).into()
}

/// Judges the answer to a request that changes something. `advice` is shown if it may have run.
pub fn of<T>(answer: Result<T, ApiError>, advice: &str) -> Result<T> {
    answer.map_err(|error| judge(error.may_have_run(), error.into(), advice))
}

/// The same for an operation on several nodes.
pub fn of_fleet<T>(result: Result<T, FleetError>) -> Result<T> {
    result.map_err(|error| judge(error.may_have_run(), error.into(), SEE_STATUS))
}

fn judge(may_have_run: bool, error: Error, advice: &str) -> Error {
    match may_have_run {
        true => in_doubt(format!("{error:#}; the command may have run, so {advice}")),
        false => error,
    }
}

/// Prints what a command has done. Unlike `show!`, it never ends with a plain failure.
pub fn show_done(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(Ending::Unwritten(error).into())
        }
        _ => Ok(()),
    }
}
