//! Decides who is on a connection.

use std::time::Duration;

use worldkeep_auth::{
    Holder, Signer, TokenClock, TokenError, Verifier, WorldKeys, guest_subject, random_bytes,
};
use worldkeep_config::SignIn;
use worldkeep_parts::{Authenticator, SignedIn};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Principal, Timestamp};

/// A guest's token is the only way back to that guest's possessions.
const GUEST_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

pub(crate) struct Doorkeeper {
    verifier: Verifier,
    guests: Option<Signer>,
    probes: Signer,
    probe_subject: [u8; 8],
}

impl Doorkeeper {
    pub fn new(keys: &WorldKeys, config: &SignIn) -> Self {
        let verifier = Verifier::new(keys, config);
        let clock = verifier.clock();
        Self {
            guests: (config.guests).then(|| Signer::for_guests(keys).with_clock(clock)),
            probes: Signer::for_probes(keys).with_clock(clock),
            probe_subject: random_bytes(),
            verifier,
        }
    }

    pub fn clock(&self) -> &TokenClock {
        self.verifier.clock()
    }

    pub fn verify(&self, token: &str) -> Result<Principal, CloseReason> {
        self.verifier.verify(token).map_err(close_reason)
    }

    /// Also takes a limited token. The caller must enforce its scope.
    pub fn holder(&self, token: &str) -> Result<Holder, CloseReason> {
        self.verifier.holder(token).map_err(close_reason)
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
        let refusal = || CloseReason::Unauthenticated(TokenError::NoGuests.to_string());
        let signer = self.guests.as_ref().ok_or_else(refusal)?;
        let subject = guest_subject(self.clock());
        let principal = Principal {
            identity: signer.identity(&subject),
            admin: false,
        };
        Ok(SignedIn {
            principal,
            new_token: Some(signer.sign(&subject, GUEST_TOKEN_LIFETIME)),
        })
    }

    /// Gives the holder of a guest's token a new one, which is good for a whole lifetime again.
    pub fn renew_guest(&self, token: &str) -> Option<SignedIn> {
        let (principal, renewed) = self.verifier.renew_guest(token, GUEST_TOKEN_LIFETIME)?;
        Some(SignedIn {
            principal,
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
        match self.renew_guest(token) {
            Some(guest) => Ok(guest),
            None => Ok(SignedIn {
                principal: self.verify(token)?,
                new_token: None,
            }),
        }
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
        let doorkeeper = Doorkeeper::new(&WorldKeys::load(&path).unwrap(), &config);
        let token = (Signer::for_players(&path).unwrap()).sign("ann", GUEST_TOKEN_LIFETIME);
        assert!(doorkeeper.verify(&token).is_ok());

        // This machine's clock turns out to be two years behind.
        let own = Timestamp::from(SystemTime::now());
        let agreed = own + 2 * GUEST_TOKEN_LIFETIME;
        let in_doubt = CloseReason::Unavailable(TokenError::ClocksDisagree.to_string());
        let expired = CloseReason::Unauthenticated(TokenError::Expired.to_string());
        for (earliest, refusal) in [(own, in_doubt), (agreed, expired)] {
            doorkeeper.clock().set(move || earliest..=agreed);
            assert_eq!(doorkeeper.verify(&token), Err(refusal));
            let guest = doorkeeper.admit_guest().unwrap().new_token.unwrap();
            for fresh in [guest, doorkeeper.probe_token()] {
                assert!(doorkeeper.verify(&fresh).is_ok());
            }
        }
    }
}
