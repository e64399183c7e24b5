//! Whom `--caller` means.

use anyhow::{Result, bail};
use worldkeep_auth::{guest_identity, identity_of, player_identity};
use worldkeep_schema::Identity;

use super::Changes;
use crate::terminal::progress;

/// Marks an identity, which is then sought even if the history has no commit of it yet.
const IDENTITY_PREFIX: &str = "id:";

pub struct Caller<'a> {
    /// Each reading of the text. A subject can look like an identity, and each issuer gives it another.
    pub identities: Vec<Identity>,
    /// What may be the subject of an unknown issuer, until the history has shown one of those readings.
    unproven: Option<&'a str>,
}

impl<'a> Caller<'a> {
    pub fn of(changes: &'a Changes) -> Result<Option<Self>> {
        let Some(text) = changes.filters.caller.as_deref() else {
            return Ok(None);
        };
        let marked = text
            .strip_prefix(IDENTITY_PREFIX)
            .and_then(|it| it.parse().ok());
        let exact = marked.or(text.parse::<Identity>().ok());
        let providers = changes.source.providers()?;
        let mut identities = vec![player_identity(text)];
        identities.extend(guest_identity(text));
        identities.extend((providers.iter().flatten()).map(|issuer| identity_of(issuer, text)));
        // An identity that has lost a digit would otherwise just find nothing.
        if exact.is_none() {
            let listed = Vec::from_iter(identities.iter().map(Identity::to_string));
            progress(&format!(
                "that caller is taken for a token's subject, whose identity is {}",
                listed.join(" or ")
            ));
        }
        identities.extend(exact);
        Ok(Some(Caller {
            identities,
            unproven: (providers.is_none() && marked.is_none()).then_some(text),
        }))
    }

    pub fn is(&self, identity: Option<Identity>) -> bool {
        identity.is_some_and(|it| self.identities.contains(&it))
    }

    pub fn is_known(&self) -> bool {
        self.unproven.is_none()
    }

    pub fn note_seen(&mut self) {
        self.unproven = None;
    }

    pub fn check(&self) -> Result<()> {
        self.unproven.map_or(Ok(()), |text| bail!(not_found(text)))
    }
}

fn not_found(text: &str) -> String {
    let (readings, if_identity) = match text.parse::<Identity>() {
        Ok(_) => (
            "that identity, or by a token",
            format!(
                "if it is an identity that may have no commit yet, give `{IDENTITY_PREFIX}{text}`; "
            ),
        ),
        Err(_) => ("a token", String::new()),
    };
    format!(
        "found no commit by {readings} of the world's own with the subject `{text}`, at any time; \
         {if_identity}for a player of an OpenID Connect provider, give the identity, which \
         `printf '%s\\0%s' ISSUER SUBJECT | sha256sum | cut -c1-32` prints"
    )
}
