//! Whom `--caller` means.

use anyhow::{Result, bail};
use worldkeep_auth::{identity_of, player_identity};
use worldkeep_schema::Identity;

use super::Changes;
use crate::terminal::progress;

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
        let (exact, providers) = (text.parse::<Identity>().ok(), changes.source.providers()?);
        let mut identities = vec![player_identity(text)];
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
            unproven: providers.is_none().then_some(text),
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

    /// A follower may wait for the first commit of an identity, but a provider's subject would never have one.
    pub fn check_before_waiting(&mut self) -> Result<()> {
        let may_be_identity = |text: &mut &str| text.parse::<Identity>().is_ok();
        if let Some(text) = self.unproven.take_if(may_be_identity) {
            progress(&format!("warning: {}", not_found(text)));
        }
        self.check()
    }

    pub fn check(&self) -> Result<()> {
        self.unproven.map_or(Ok(()), |text| bail!(not_found(text)))
    }
}

fn not_found(text: &str) -> String {
    let readings = match text.parse::<Identity>() {
        Ok(_) => "that identity, or by a token",
        Err(_) => "a token",
    };
    format!(
        "found no commit by {readings} of the world's own with the subject `{text}`, at any time; \
         for a player of an OpenID Connect provider, give the identity, which \
         `printf '%s\\0%s' ISSUER SUBJECT | sha256sum | cut -c1-32` prints"
    )
}
