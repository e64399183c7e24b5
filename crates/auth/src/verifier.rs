//! Turns a token into an identity. Never waits on the network, so session threads may call it.

use std::time::Duration;

use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde_json::Value;
use worldkeep_config::SignIn;
use worldkeep_schema::Principal;

use crate::oidc::{Provider, full_issuer};
use crate::player_keys::PlayerKeys;
use crate::token::{
    ADMIN_ISSUER, AUDIENCE, GUEST_ISSUER, METRICS_ISSUER, PLAYER_ISSUER, PROBE_ISSUER,
    READER_ISSUER, SERVICE_ISSUER, STAND_IN_ISSUER, Scope, Service, identity_of,
};
use crate::token_check::{TokenError, check, rules};
use crate::{Signer, TokenClock, WorldKeys, crypto};

/// How far the issuer's clock may differ from ours.
const CLOCK_SKEW_SECONDS: f64 = 30.0;
/// How long a provider may sign with a new key before its list shows that key.
const KEY_LISTED_WITHIN_SECONDS: f64 = 120.0;

/// What a valid token says of its holder.
#[derive(Clone, Debug)]
pub struct Holder {
    /// It holds only within the scope.
    pub principal: Principal,
    pub scope: Scope,
    pub subject: String,
    /// What a service may do as an administrator. Its `principal` is not one, so whoever overlooks this grants nothing.
    pub service: Option<Service>,
}

#[derive(Deserialize)]
struct Claims {
    iss: String,
    sub: String,
    /// One name, or a list.
    #[serde(default)]
    aud: Value,
    /// The application to which it was issued.
    #[serde(default)]
    azp: Value,
    #[serde(default)]
    iat: Value,
    /// A provider signs notices too, for the same audience. They have URIs as members here (RFC 8417).
    #[serde(default)]
    events: Value,
}

/// The library would check these by the machine's wall clock.
#[derive(Deserialize)]
struct Lifetime {
    exp: f64,
    nbf: Option<f64>,
}

/// Checks signature, issuer, audience and expiry.
pub struct Verifier {
    player_keys: PlayerKeys,
    admin_secret: String,
    own_rules: Validation,
    guests: bool,
    providers: Vec<Provider>,
    clock: TokenClock,
}

impl Verifier {
    /// Starts a thread for each OIDC provider, which keeps its keys fresh until this is dropped.
    pub fn new(keys: &WorldKeys, sign_in: &SignIn) -> Self {
        crypto::install();
        Self {
            player_keys: keys.players.clone(),
            admin_secret: keys.admin_secret.clone(),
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

    /// If `token` is a guest's and is valid: its holder, and a token that is good for `lifetime` again.
    /// That is never signed with an old key, so the guest outlasts those.
    pub fn renew_guest(&self, token: &str, lifetime: Duration) -> Option<(Principal, String)> {
        let Claims { iss, sub, .. } =
            jsonwebtoken::dangerous::insecure_decode_claims(token).ok()?;
        let principal = (iss == GUEST_ISSUER).then(|| self.verify(token))?.ok()?;
        let secret = self.check_player(token, true).ok()?;
        let signer = Signer::new(GUEST_ISSUER, &secret).with_clock(&self.clock);
        Some((principal, signer.renew(token, &sub, lifetime)))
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
        let mut claims: Claims = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        claims.iss = full_issuer(claims.iss);
        let Claims { iss, sub, .. } = &claims;
        let scope = match iss.as_str() {
            METRICS_ISSUER => Scope::Metrics,
            READER_ISSUER => Scope::Read,
            _ => Scope::Full,
        };
        // A node's probe must get in whatever the game thinks of strangers.
        let admin = iss == ADMIN_ISSUER || iss == PROBE_ISSUER || scope != Scope::Full;
        match iss.as_str() {
            GUEST_ISSUER if !self.guests => Err(TokenError::NoGuests),
            PLAYER_ISSUER | GUEST_ISSUER => self.check_player(token, iss == GUEST_ISSUER).map(drop),
            SERVICE_ISSUER | STAND_IN_ISSUER => self.check_own(token, &self.admin_secret),
            _ if admin => self.check_own(token, &self.admin_secret),
            _ => self.check_foreign(&claims, token),
        }?;
        self.check_lifetime(token)?;
        if sub.is_empty() {
            return Err(TokenError::Malformed);
        }
        let identity = match iss.as_str() {
            STAND_IN_ISSUER => sub.parse().map_err(|_| TokenError::Malformed)?,
            _ => identity_of(iss, sub),
        };
        let service =
            (iss == SERVICE_ISSUER).then(|| jsonwebtoken::dangerous::insecure_decode_claims(token));
        Ok(Holder {
            principal: Principal { identity, admin },
            scope,
            subject: claims.sub,
            service: service.transpose()?,
        })
    }

    /// Returns the secret with which to renew the token.
    fn check_player(&self, token: &str, is_guest: bool) -> Result<String, TokenError> {
        let keys = &self.player_keys;
        for secret in keys.listed(is_guest) {
            match self.check_own(token, secret) {
                Err(TokenError::BadSignature) => {}
                verdict => return verdict.map(|()| keys.current.clone()),
            }
        }
        let upcoming = keys.upcoming().ok_or(TokenError::BadSignature)?;
        self.check_own(token, &upcoming).map(|()| upcoming)
    }

    fn check_own(&self, token: &str, secret: &str) -> Result<(), TokenError> {
        let key = DecodingKey::from_secret(secret.as_bytes()).expect("a secret is never empty");
        check(token, &key, &self.own_rules)
    }

    fn check_lifetime(&self, token: &str) -> Result<(), TokenError> {
        let Lifetime { exp, nbf } = jsonwebtoken::dangerous::insecure_decode_claims(token)?;
        let verdicts = self.clock.range().map(|now| match now as f64 {
            now if exp < now - CLOCK_SKEW_SECONDS => Err(TokenError::Expired),
            now if nbf > Some(now + CLOCK_SKEW_SECONDS) => Err(TokenError::NotYetValid),
            _ => Ok(()),
        });
        match verdicts {
            [earliest, latest] if earliest == latest => latest,
            _ => Err(TokenError::ClocksDisagree),
        }
    }

    /// One issuer may be listed once for each of several audiences, each with keys of its own.
    fn check_foreign(&self, claims: &Claims, token: &str) -> Result<(), TokenError> {
        let audiences =
            (claims.aud.as_array()).map_or(std::slice::from_ref(&claims.aud), Vec::as_slice);
        let of_issuer = || (self.providers.iter()).filter(|it| it.config.issuer == claims.iss);
        of_issuer().next().ok_or(TokenError::UnknownIssuer)?;
        if claims.aud.is_null() {
            return Err(TokenError::Malformed);
        }
        if (claims.events.as_object()).is_some_and(|all| all.keys().any(|it| it.contains(':'))) {
            return Err(TokenError::Event);
        }
        let is_ours = |name: &Value| of_issuer().any(|it| *name == it.config.audience);
        let mut refusal = TokenError::WrongAudience;
        for provider in
            of_issuer().filter(|it| audiences.iter().any(|name| *name == it.config.audience))
        {
            let others = &provider.config.other_audiences;
            let is_trusted = |name| is_ours(name) || others.iter().any(|other| name == other);
            match provider.check(token) {
                Ok(()) if is_ours(&claims.azp) || audiences.iter().all(is_trusted) => return Ok(()),
                Ok(()) => refusal = TokenError::OtherAudience,
                // Keys that do not know the token have less to say about it than those that do.
                Err(TokenError::UnknownKey) if refusal != TokenError::WrongAudience => {}
                Err(TokenError::UnknownKey) => refusal = self.without_key(provider, claims, token),
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }

    /// A client waits for an unknown key, so it must be told when no fetch will bring that key.
    fn without_key(&self, provider: &Provider, claims: &Claims, token: &str) -> TokenError {
        if self.check_lifetime(token) == Err(TokenError::Expired) {
            return TokenError::Expired;
        }
        let [now, _] = self.clock.range();
        match claims.iat.as_f64().zip(provider.age_of_keys()) {
            Some((issued, age))
                if issued + KEY_LISTED_WITHIN_SECONDS < now as f64 - age.as_secs_f64() =>
            {
                TokenError::RetiredKey
            }
            _ => TokenError::UnknownKey,
        }
    }
}
