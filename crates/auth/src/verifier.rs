//! Turns a token into an identity. Never waits on the network, so session threads may call it.

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde_json::Value;
use worldkeep_config::SignIn;
use worldkeep_schema::Principal;

use crate::oidc::Provider;
use crate::token::{
    ADMIN_ISSUER, AUDIENCE, GUEST_ISSUER, METRICS_ISSUER, PLAYER_ISSUER, PROBE_ISSUER,
    READER_ISSUER, Scope, identity_of,
};
use crate::{TokenClock, WorldKeys, crypto};

/// How far the issuer's clock may differ from ours.
const CLOCK_SKEW_SECONDS: f64 = 30.0;

/// Why a token was refused.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum TokenError {
    #[error("the token is not a well-formed JWT with the claims iss, aud, sub and exp")]
    Malformed,
    #[error("the token's issuer is not trusted by this world")]
    UnknownIssuer,
    #[error("this world does not admit guests")]
    NoGuests,
    #[error("the token's signature is wrong")]
    BadSignature,
    #[error("the token's algorithm is not accepted from its issuer")]
    BadAlgorithm,
    #[error("the token is meant for another audience")]
    WrongAudience,
    #[error("the token has expired")]
    Expired,
    #[error("the token is not valid yet")]
    NotYetValid,
    #[error("the token is limited to metrics or to reading, over HTTP")]
    Limited,
    /// The only error that a retry may cure.
    #[error("the token's signing key is not known; the issuer's keys are being fetched")]
    UnknownKey,
}

impl From<jsonwebtoken::errors::Error> for TokenError {
    fn from(error: jsonwebtoken::errors::Error) -> Self {
        match error.kind() {
            ErrorKind::InvalidSignature => Self::BadSignature,
            ErrorKind::InvalidAlgorithm => Self::BadAlgorithm,
            ErrorKind::InvalidAudience => Self::WrongAudience,
            _ => Self::Malformed,
        }
    }
}

/// What a valid token says of its holder.
#[derive(Clone, Debug)]
pub struct Holder {
    /// It holds only within the scope.
    pub principal: Principal,
    pub scope: Scope,
    pub subject: String,
}

#[derive(Deserialize)]
struct Claims {
    iss: String,
    sub: String,
    /// One name, or a list.
    #[serde(default)]
    aud: Value,
}

/// The library would check these by the machine's wall clock.
#[derive(Deserialize)]
struct Lifetime {
    exp: f64,
    nbf: Option<f64>,
}

/// Checks signature, issuer, audience and expiry.
pub struct Verifier {
    player_key: DecodingKey,
    admin_key: DecodingKey,
    own_rules: Validation,
    guests: bool,
    providers: Vec<Provider>,
    clock: TokenClock,
}

impl Verifier {
    /// Starts a thread for each OIDC provider, which keeps its keys fresh until this is dropped.
    pub fn new(keys: &WorldKeys, sign_in: &SignIn) -> Self {
        crypto::install();
        let secret = |text: &str| {
            DecodingKey::from_secret(text.as_bytes()).expect("a secret is never empty")
        };
        Self {
            player_key: secret(&keys.player_secret),
            admin_key: secret(&keys.admin_secret),
            own_rules: rules(Algorithm::HS256, AUDIENCE),
            guests: sign_in.guests,
            providers: sign_in.oidc.iter().cloned().map(Provider::start).collect(),
            clock: TokenClock::default(),
        }
    }

    /// The clock by which it judges tokens.
    pub fn clock(&self) -> &TokenClock {
        &self.clock
    }

    /// The subject of a guest's token, if it is one and is valid.
    pub fn guest_subject(&self, token: &str) -> Option<String> {
        let Claims { iss, sub, .. } =
            jsonwebtoken::dangerous::insecure_decode_claims(token).ok()?;
        (iss == GUEST_ISSUER && self.verify(token).is_ok()).then_some(sub)
    }

    /// Who holds `token`, unless it is a limited one.
    pub fn verify(&self, token: &str) -> Result<Principal, TokenError> {
        let holder = self.holder(token)?;
        (holder.scope == Scope::Full)
            .then_some(holder.principal)
            .ok_or(TokenError::Limited)
    }

    /// Who holds `token`. The caller must enforce the scope.
    pub fn holder(&self, token: &str) -> Result<Holder, TokenError> {
        // The unchecked issuer only chooses the key, and the signature then vouches for it.
        let Claims { iss, sub, aud } = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        let scope = match iss.as_str() {
            METRICS_ISSUER => Scope::Metrics,
            READER_ISSUER => Scope::Read,
            _ => Scope::Full,
        };
        // A node's probe must get in whatever the game thinks of strangers.
        let admin = iss == ADMIN_ISSUER || iss == PROBE_ISSUER || scope != Scope::Full;
        match iss.as_str() {
            GUEST_ISSUER if !self.guests => Err(TokenError::NoGuests),
            PLAYER_ISSUER | GUEST_ISSUER => check(token, &self.player_key, &self.own_rules),
            _ if admin => check(token, &self.admin_key, &self.own_rules),
            issuer => self.check_foreign(issuer, &aud, token),
        }?;
        self.check_lifetime(token)?;
        if sub.is_empty() {
            return Err(TokenError::Malformed);
        }
        let identity = identity_of(&iss, &sub);
        Ok(Holder {
            principal: Principal { identity, admin },
            scope,
            subject: sub,
        })
    }

    fn check_lifetime(&self, token: &str) -> Result<(), TokenError> {
        let Lifetime { exp, nbf } = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        match self.clock.seconds() as f64 {
            now if exp < now - CLOCK_SKEW_SECONDS => Err(TokenError::Expired),
            now if nbf > Some(now + CLOCK_SKEW_SECONDS) => Err(TokenError::NotYetValid),
            _ => Ok(()),
        }
    }

    /// One issuer may be listed once for each of several audiences, each with keys of its own.
    fn check_foreign(&self, issuer: &str, claimed: &Value, token: &str) -> Result<(), TokenError> {
        let audiences = claimed
            .as_array()
            .map_or(std::slice::from_ref(claimed), Vec::as_slice);
        let mut providers = (self.providers.iter())
            .filter(|provider| provider.issuer() == issuer)
            .peekable();
        providers.peek().ok_or(TokenError::UnknownIssuer)?;
        if claimed.is_null() {
            return Err(TokenError::Malformed);
        }
        let mut refusal = TokenError::WrongAudience;
        for provider in
            providers.filter(|provider| audiences.iter().any(|name| name == provider.audience()))
        {
            match provider.check(token) {
                Ok(()) => return Ok(()),
                // Keys that do not know the token have less to say about it than those that do.
                Err(TokenError::UnknownKey) if refusal != TokenError::WrongAudience => {}
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }
}

pub(crate) fn rules(algorithm: Algorithm, audience: &str) -> Validation {
    let mut rules = Validation::new(algorithm);
    rules.set_required_spec_claims(&["exp", "aud"]);
    rules.set_audience(&[audience]);
    rules.validate_exp = false;
    rules
}

pub(crate) fn check(token: &str, key: &DecodingKey, rules: &Validation) -> Result<(), TokenError> {
    jsonwebtoken::decode::<serde::de::IgnoredAny>(token, key, rules)?;
    Ok(())
}
