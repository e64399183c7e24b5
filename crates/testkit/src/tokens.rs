//! A test's tokens, which only name their holders.

use std::sync::Arc;
use worldkeep_client::CloseReason;
use worldkeep_schema::{Identity, Principal, Timestamp};
use worldkeep_sessions::{Authenticator, Grant, SignedIn};

pub(crate) const ADMIN_TOKEN: &str = "admin";
const SERVICE: &str = "service ";

/// A zero parts its name and each half of a claim.
pub(crate) fn player_token(name: &str, claims: &[(&str, &str)]) -> String {
    let claims = claims
        .iter()
        .map(|(name, text)| format!("\0{name}\0{text}"));
    format!("player {name}{}", String::from_iter(claims))
}

/// Zeros part its name and its two lists.
pub(crate) fn service_token(name: &str, calls: &[&str], tables: &[&str]) -> String {
    format!("{SERVICE}{name}\0{}\0{}", calls.join(","), tables.join(","))
}

pub(crate) fn is_of_player(token: &str) -> bool {
    token != ADMIN_TOKEN && !token.starts_with(SERVICE)
}

pub(crate) fn identity_of(token: &str) -> Identity {
    Identity(xxhash_rust::xxh3::xxh3_128(token.as_bytes()).to_le_bytes())
}

/// Believes every token.
pub(crate) struct Names;

impl Authenticator for Names {
    fn sign_in(&self, token: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        let mut parts = token.split('\0');
        let principal = Principal {
            identity: identity_of(parts.next().unwrap_or_default()),
            admin: !is_of_player(token),
        };
        let mut list =
            || Vec::from_iter(parts.next().unwrap_or_default().split(',').map(Into::into));
        let grant = token.starts_with(SERVICE).then(|| Grant {
            calls: list(),
            tables: list(),
        });
        Ok(SignedIn {
            principal,
            new_token: None,
            grant: grant.map(Arc::new),
            claims: std::iter::from_fn(|| Some((parts.next()?.into(), parts.next()?.into())))
                .collect(),
        })
    }
}
