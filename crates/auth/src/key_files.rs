//! The names of a world's key files, and how they are read.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// The one public file: clients trust it when a node has no certificate of its own.
pub const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const PLAYER_KEY_FILE: &str = "player.key";
pub(crate) const ADMIN_KEY_FILE: &str = "admin.key";
pub(crate) const AUTHORITY_KEY_FILE: &str = "ca.key";
const SECRET_CHARACTERS_MIN: usize = 32;

/// Why a key could not be made or used.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{}: {problem}", path.display())]
    Malformed { path: PathBuf, problem: String },
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error(
        "this machine trusts no certificate authority; install some, or name their file in SSL_CERT_FILE: {0}"
    )]
    NoAuthorities(rustls::Error),
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),
}

impl KeyError {
    pub(crate) fn malformed(path: impl Into<PathBuf>, problem: impl ToString) -> Self {
        Self::Malformed {
            path: path.into(),
            problem: problem.to_string(),
        }
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, KeyError> {
    let text = fs::read_to_string(path).map_err(|cause| KeyError::Io {
        path: path.to_owned(),
        cause,
    })?;
    Ok(text
        .trim_start_matches('\u{feff}')
        .trim()
        .replace("\r\n", "\n"))
}

pub(crate) fn read_secret(directory: &Path, name: impl AsRef<Path>) -> Result<String, KeyError> {
    let path = directory.join(name);
    let secret = read_text(&path)?;
    if secret.len() < SECRET_CHARACTERS_MIN {
        return Err(KeyError::malformed(
            path,
            format!("a key needs {SECRET_CHARACTERS_MIN} characters or more"),
        ));
    }
    Ok(secret)
}

/// Each with whatever text came before it.
pub(crate) fn pem_blocks(text: &str) -> Vec<&str> {
    let (mut blocks, mut start, mut end) = (Vec::new(), 0, 0);
    for line in text.split_inclusive('\n') {
        end += line.len();
        if line.contains("-----END") {
            blocks.push(text[std::mem::replace(&mut start, end)..end].trim());
        }
    }
    blocks
}
