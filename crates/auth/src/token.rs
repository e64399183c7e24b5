//! Signs the world's own tokens: HS256 JWTs whose secret is the text of a key file.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::{EncodingKey, Header};
use ring::digest;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use worldkeep_schema::Identity;

use crate::key_files::{ADMIN_KEY_FILE, KeyError, PLAYER_KEY_FILE, read_secret};
use crate::keys::WorldKeys;
use crate::{TokenClock, crypto};

pub(crate) const AUDIENCE: &str = "worldkeep";
pub(crate) const PLAYER_ISSUER: &str = "worldkeep:player";
pub(crate) const GUEST_ISSUER: &str = "worldkeep:guest";
/// Its subject is an identity, for which an administrator acts.
pub(crate) const STAND_IN_ISSUER: &str = "worldkeep:stand-in";
pub(crate) const PROBE_ISSUER: &str = "worldkeep:probe";
pub(crate) const ADMIN_ISSUER: &str = "worldkeep:admin";
pub(crate) const READER_ISSUER: &str = "worldkeep:reader";
pub(crate) const SERVICE_ISSUER: &str = "worldkeep:service";
pub(crate) const METRICS_ISSUER: &str = "worldkeep:metrics";

/// How much of its key's power a token has. Each scope includes those before it.
///
/// A limited scope has an issuer of its own. A claim would do too, but a node that did not know
/// the claim would take the token for an administrator's.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Scope {
    Metrics,
    Read,
    Full,
}

/// The claims of a service's token: the calls that it may make, and the tables that it may read.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Service {
    pub calls: Vec<String>,
    pub tables: Vec<String>,
}

/// Mints tokens of one kind.
pub struct Signer {
    issuer: &'static str,
    key: EncodingKey,
    clock: TokenClock,
    more_claims: Map<String, Value>,
}

#[derive(Serialize)]
struct Claims<'a> {
    iss: &'a str,
    aud: &'a str,
    sub: &'a str,
    exp: u64,
    #[serde(flatten)]
    more: &'a Map<String, Value>,
}

impl Signer {
    /// Reads only `player.key` from the directory `keys`.
    pub fn for_players(keys: &Path) -> Result<Self, KeyError> {
        Ok(Self::new(
            PLAYER_ISSUER,
            &read_secret(keys, PLAYER_KEY_FILE)?,
        ))
    }

    /// Reads only `admin.key` from the directory `keys`.
    pub fn for_admins(keys: &Path) -> Result<Self, KeyError> {
        Self::for_scope(keys, Scope::Full)
    }

    /// The same, for tokens that may do only so much of what an administrator may.
    pub fn for_scope(keys: &Path, scope: Scope) -> Result<Self, KeyError> {
        let issuer = match scope {
            Scope::Metrics => METRICS_ISSUER,
            Scope::Read => READER_ISSUER,
            Scope::Full => ADMIN_ISSUER,
        };
        Ok(Self::new(issuer, &read_secret(keys, ADMIN_KEY_FILE)?))
    }

    /// Reads only `admin.key` from the directory `keys`.
    pub fn for_service(keys: &Path, Service { calls, tables }: Service) -> Result<Self, KeyError> {
        let lists = [("calls", calls), ("tables", tables)];
        Ok(Self {
            more_claims: Map::from_iter(lists.map(|(name, list)| (name.into(), list.into()))),
            ..Self::new(SERVICE_ISSUER, &read_secret(keys, ADMIN_KEY_FILE)?)
        })
    }

    /// Its subjects are identities, whose holders may have signed in any way. Reads only `admin.key`.
    pub fn for_stand_ins(keys: &Path) -> Result<Self, KeyError> {
        Ok(Self::new(
            STAND_IN_ISSUER,
            &read_secret(keys, ADMIN_KEY_FILE)?,
        ))
    }

    /// Guests have an issuer of their own, so that no guest can share a player's identity.
    pub fn for_guests(keys: &WorldKeys) -> Self {
        Self::new(GUEST_ISSUER, &keys.players.current)
    }

    /// For a node's own sessions, whose identity no player can have.
    pub fn for_probes(keys: &WorldKeys) -> Self {
        Self::new(PROBE_ISSUER, &keys.admin_secret)
    }

    pub(crate) fn new(issuer: &'static str, secret: &str) -> Self {
        crypto::install();
        Self {
            issuer,
            key: EncodingKey::from_secret(secret.as_bytes()).expect("a secret is never empty"),
            clock: TokenClock::default(),
            more_claims: Map::new(),
        }
    }

    /// Dates its tokens by this clock.
    pub fn with_clock(self, clock: &TokenClock) -> Self {
        let clock = clock.clone();
        Self { clock, ..self }
    }

    /// Its tokens also have this claim. `None` if that is one which every token has.
    pub fn with_claim(mut self, name: &str, value: impl Into<Value>) -> Option<Self> {
        self.more_claims.insert(name.into(), value.into());
        (!["iss", "aud", "sub", "exp"].contains(&name)).then_some(self)
    }

    fn expiry_after(&self, lifetime: Duration) -> u64 {
        self.clock.latest().saturating_add(lifetime.as_secs())
    }

    /// A token for `subject` that expires after `lifetime`.
    pub fn sign(&self, subject: &str, lifetime: Duration) -> String {
        self.sign_until(subject, self.expiry_after(lifetime))
    }

    /// A token in place of `earlier`, which must have been verified. It expires no sooner than that
    /// one, or a node whose clock is behind would trade a good token for an expired one.
    pub(crate) fn renew(&self, earlier: &str, subject: &str, lifetime: Duration) -> String {
        self.sign_until(subject, self.expiry_after(lifetime).max(expiry_of(earlier)))
    }

    fn sign_until(&self, subject: &str, exp: u64) -> String {
        let claims = Claims {
            iss: self.issuer,
            aud: AUDIENCE,
            sub: subject,
            exp,
            more: &self.more_claims,
        };
        jsonwebtoken::encode(&Header::default(), &claims, &self.key).expect("HMAC signs anything")
    }

    /// Who game logic sees when `subject`'s token calls.
    pub fn identity(&self, subject: &str) -> Identity {
        identity_of(self.issuer, subject)
    }
}

/// Of a token that has been verified. A string is given as its text, and anything else as JSON.
///
/// Verifying skips the claims that it does not need, so those may hold what no `Value` can.
pub fn claims_of(token: &str) -> Vec<(String, String)> {
    let payload = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1).unwrap_or_default());
    let claims: BTreeMap<String, Box<RawValue>> =
        serde_json::from_str(&String::from_utf8_lossy(&payload.unwrap_or_default()))
            .unwrap_or_default();
    Vec::from_iter(
        claims
            .into_iter()
            .map(|(name, json)| (name, text_of(json.get()))),
    )
}

fn text_of(json: &str) -> String {
    match serde_json::from_str(json) {
        Ok(Value::String(text)) => text,
        Ok(other) => other.to_string(),
        Err(_) => (serde_json::Deserializer::from_str(json).deserialize_bytes(BrokenText))
            .unwrap_or_else(|_| json.into()),
    }
}

/// Reads a string that has half of a surrogate pair, as when a name is cut within an emoji.
struct BrokenText;

impl Visitor<'_> for BrokenText {
    type Value = String;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("a string")
    }

    /// Each half comes as three invalid bytes.
    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<String, E> {
        Ok(String::from_utf8_lossy(bytes).replace("\u{fffd}\u{fffd}\u{fffd}", "\u{fffd}"))
    }
}

fn expiry_of(token: &str) -> u64 {
    let expiry = claims_of(token).into_iter().find(|(name, _)| name == "exp");
    expiry.and_then(|(_, text)| text.parse().ok()).unwrap_or(0)
}

/// The identity behind a token from [`Signer::for_players`].
pub fn player_identity(subject: &str) -> Identity {
    identity_of(PLAYER_ISSUER, subject)
}

/// The identity behind a guest's token, if the subject has the form of a [guest's](guest_subject).
pub fn guest_identity(subject: &str) -> Option<Identity> {
    // The first guests' subjects had no time.
    let random = subject.rsplit('-').next()?;
    let is_random = random.len() == 32 && random.bytes().all(|it| it.is_ascii_hexdigit());
    is_random.then(|| identity_of(GUEST_ISSUER, subject))
}

/// The identity behind a token from [`Signer::for_admins`].
pub fn admin_identity(subject: &str) -> Identity {
    identity_of(ADMIN_ISSUER, subject)
}

/// A subject for a guest who is admitted now.
pub fn guest_subject(clock: &TokenClock) -> String {
    let random = u128::from_le_bytes(crate::random_bytes());
    format!("{}-{random:032x}", clock.latest())
}

/// The first 16 bytes of SHA-256 over the issuer, a zero byte and the subject. A guest's also
/// shows the time that its subject starts with, and a service's has a mark.
pub fn identity_of(issuer: &str, subject: &str) -> Identity {
    let mut hash = digest::Context::new(&digest::SHA256);
    for part in [issuer.as_bytes(), &[0], subject.as_bytes()] {
        hash.update(part);
    }
    let hash = hash.finish();
    let identity = Identity(*hash.as_ref().first_chunk().expect("SHA-256 is long enough"));
    if issuer == SERVICE_ISSUER {
        return identity.into_service();
    }
    let admitted = subject.split_once('-').filter(|_| issuer == GUEST_ISSUER);
    let admitted = admitted.and_then(|(seconds, _)| seconds.parse().ok());
    admitted.map_or(identity, |seconds| identity.into_guest(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_services_identity_has_its_mark() {
        assert!(identity_of(SERVICE_ISSUER, "billing").has_service_mark());
        assert!(!identity_of(ADMIN_ISSUER, "billing").has_service_mark());
    }

    #[test]
    fn an_odd_claim_hides_no_other() {
        let deep = "[".repeat(200) + &"]".repeat(200);
        for (json, text) in [
            (&br#""Ann\ud83d""#[..], "Ann\u{fffd}"),
            (br#""\ude00\ud83d\ud83d\ude00\n""#, "\u{fffd}\u{fffd}😀\n"),
            (b"\"Ren\xe9\"", "Ren\u{fffd}"),
            (b"1e999", "1e999"),
            (b"[1, true]", "[1,true]"),
            (deep.as_bytes(), &deep),
        ] {
            let claims = [br#"{"name":"#, json, br#","suspended":true}"#].concat();
            let token = format!("e30.{}.", BASE64_URL_SAFE_NO_PAD.encode(claims));
            let expected = [("name", text), ("suspended", "true")];
            assert_eq!(
                claims_of(&token),
                expected.map(|(name, it)| (name.into(), it.into()))
            );
        }
    }

    #[test]
    fn a_renewal_lengthens_a_token_and_never_shortens_it() {
        let (signer, day) = (
            Signer::new(GUEST_ISSUER, "secret"),
            Duration::from_secs(86_400),
        );
        let earlier = signer.sign("ann", 2 * day);
        let renewed = |lifetime| expiry_of(&signer.renew(&earlier, "ann", lifetime));
        assert_eq!(renewed(day), expiry_of(&earlier));
        assert!(renewed(3 * day) > expiry_of(&earlier));
    }
}
