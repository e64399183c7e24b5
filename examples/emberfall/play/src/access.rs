//! How bots and their administrator get into a world.

use anyhow::{Context, Result};
use std::path::Path;
use std::time::Duration;
use worldkeep_auth::AUTHORITY_CERTIFICATE_FILE;
use worldkeep_client::{SocketOptions, Trust};

pub const TOKEN_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// The subject of a player's token.
pub fn subject(player: u32) -> String {
    format!("bot{player}")
}

/// Trusts the world's own certificate authority.
pub fn socket_options(keys: &Path) -> Result<SocketOptions> {
    let file = keys.join(AUTHORITY_CERTIFICATE_FILE);
    let trust = std::fs::read(&file).and_then(|pem| Trust::from_pem(&pem));
    let trust = trust.with_context(|| format!("cannot read {}", file.display()))?;
    Ok(SocketOptions {
        trust: Some(trust),
        ..SocketOptions::default()
    })
}
