//! Decides who is on a connection.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use worldkeep_auth::{
    Holder, Scope, Service, Signer, TokenClock, TokenError, Verifier, WorldKeys, claims_of,
    guest_subject, random_bytes,
};
use worldkeep_config::SignIn;
use worldkeep_metrics::{Counter, Metrics};
use worldkeep_parts::{Authenticator, Grant, SignedIn};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Principal, Timestamp};

/// A guest's token is the only way back to that guest's possessions.
const GUEST_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
/// For each reason, since anyone can send bad tokens.
const WARNING_PERIOD: Duration = Duration::from_secs(60);

pub(crate) struct Doorkeeper {
    verifier: Verifier,
    guests: Option<Signer>,
    probes: Signer,
    probe_subject: [u8; 8],
    metrics: Metrics,
    /// By reason: how many there were, and when the log may next tell of one.
    refusals: Mutex<HashMap<&'static str, (Counter, Instant)>>,
}

impl Doorkeeper {
    pub fn new(keys: &WorldKeys, config: &SignIn, metrics: Metrics) -> Self {
        let verifier = Verifier::new(keys, config);
        let clock = verifier.clock();
        Self {
            guests: (config.guests).then(|| Signer::for_guests(keys).with_clock(clock)),
            probes: Signer::for_probes(keys).with_clock(clock),
            probe_subject: random_bytes(),
            verifier,
            metrics,
            refusals: Mutex::default(),
        }
    }

    pub fn clock(&self) -> &TokenClock {
        self.verifier.clock()
    }

    /// Also takes a limited token. The caller must enforce its scope.
    pub fn holder(&self, token: &str) -> Result<Holder, CloseReason> {
        self.verifier.holder(token).map_err(|it| self.refuse(it))
    }

    pub fn refused(&self) -> u64 {
        let refusals = self.refusals.lock().expect("a panic ends the process");
        refusals.values().map(|(count, _)| count.get() as u64).sum()
    }

    fn refuse(&self, error: TokenError) -> CloseReason {
        let (reason, now) = (error.code(), Instant::now());
        let mut refusals = self.refusals.lock().expect("a panic ends the process");
        let first = || (self.metrics.sign_ins_refused_total.with([reason]), now);
        let (count, next_warning) = refusals.entry(reason).or_insert_with(first);
        count.inc();
        if now >= *next_warning {
            *next_warning = now + WARNING_PERIOD;
            let so_far = count.get() as u64;
            tracing::warn!(reason, so_far, "refused a sign-in: {error}");
        }
        close_reason(error)
    }

    /// Of one identity for as long as the node runs.
    pub fn probe_token(&self) -> String {
        self.own_token(&self.probe_subject)
    }

    /// Always of the same identity for one holder, so that its streams can be used again.
    pub fn token_to_read_for(&self, holder: Identity) -> String {
        self.own_token(&holder.0)
    }

    fn own_token(&self, subject: &[u8]) -> String {
        (self.probes).sign(&hex::encode(subject), Duration::from_secs(60))
    }

    pub fn admit_guest(&self) -> Result<SignedIn, CloseReason> {
        let refusal = || self.refuse(TokenError::NoGuests);
        let signer = self.guests.as_ref().ok_or_else(refusal)?;
        let subject = guest_subject(self.clock());
        let principal = Principal {
            identity: signer.identity(&subject),
            admin: false,
        };
        let token = signer.sign(&subject, GUEST_TOKEN_LIFETIME);
        Ok(SignedIn {
            principal,
            claims: claims_of(&token),
            grant: None,
            new_token: Some(token),
        })
    }

    /// Gives the holder of a guest's token a new one, which is good for a whole lifetime again.
    pub fn renew_guest(&self, token: &str) -> Option<SignedIn> {
        let (principal, renewed) = self.verifier.renew_guest(token, GUEST_TOKEN_LIFETIME)?;
        Some(SignedIn {
            principal,
            claims: claims_of(&renewed),
            grant: None,
            new_token: Some(renewed),
        })
    }
}

fn close_reason(error: TokenError) -> CloseReason {
    match error {
        TokenError::UnknownKey | TokenError::ClocksDisagree => {
            CloseReason::Unavailable(error.to_string())
        }
        TokenError::Limited => CloseReason::Denied(error.to_string()),
        _ => CloseReason::Unauthenticated(error.to_string()),
    }
}

impl Authenticator for Doorkeeper {
    fn sign_in(&self, token: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        if token.is_empty() {
            return self.admit_guest();
        }
        if let Some(guest) = self.renew_guest(token) {
            return Ok(guest);
        }
        let Holder {
            principal,
            scope,
            service,
            ..
        } = self.holder(token)?;
        if scope != Scope::Full {
            return Err(self.refuse(TokenError::Limited));
        }
        Ok(SignedIn {
            principal: Principal {
                admin: principal.admin || service.is_some(),
                ..principal
            },
            new_token: None,
            claims: claims_of(token),
            grant: service.map(|Service { calls, tables }| Grant { calls, tables }.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::SystemTime;

    #[test]
    fn tokens_are_judged_and_dated_by_the_agreed_time() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        WorldKeys::create(&path).unwrap();
        let config = SignIn {
            guests: true,
            ..SignIn::default()
        };
        let doorkeeper = Doorkeeper::new(
            &WorldKeys::load(&path).unwrap(),
            &config,
            Metrics::default(),
        );
        let token = (Signer::for_players(&path).unwrap()).sign("ann", GUEST_TOKEN_LIFETIME);
        assert!(doorkeeper.holder(&token).is_ok());

        // This machine's clock turns out to be two years behind.
        let own = Timestamp::from(SystemTime::now());
        let agreed = own + 2 * GUEST_TOKEN_LIFETIME;
        let in_doubt = CloseReason::Unavailable(TokenError::ClocksDisagree.to_string());
        let expired = CloseReason::Unauthenticated(TokenError::Expired.to_string());
        for (earliest, refusal) in [(own, in_doubt), (agreed, expired)] {
            doorkeeper.clock().set(move || earliest..=agreed);
            assert_eq!(doorkeeper.holder(&token).err(), Some(refusal));
            let guest = doorkeeper.admit_guest().unwrap().new_token.unwrap();
            for fresh in [guest, doorkeeper.probe_token()] {
                assert!(doorkeeper.holder(&fresh).is_ok());
            }
        }
    }
}
