//! Checks one token against one key, and says why a token is refused.

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};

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
    #[error("the token is also meant for an audience that `other_audiences` does not list")]
    OtherAudience,
    #[error("the token tells of an event, such as a logout, and is not for signing in")]
    Event,
    #[error("the token has expired")]
    Expired,
    #[error("the token is not valid yet")]
    NotYetValid,
    #[error("the token is limited to metrics or to reading, over HTTP")]
    Limited,
    #[error("the token's issuer no longer lists the key that signed it")]
    RetiredKey,
    /// A retry may cure this error and the next, and no other.
    #[error("the token's signing key is not known; the issuer's keys are being fetched")]
    UnknownKey,
    #[error("the two clocks that this node can read disagree on whether the token is valid now")]
    ClocksDisagree,
}

impl TokenError {
    /// Its name in metrics.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::UnknownIssuer => "unknown_issuer",
            Self::NoGuests => "no_guests",
            Self::BadSignature => "bad_signature",
            Self::BadAlgorithm => "bad_algorithm",
            Self::WrongAudience | Self::OtherAudience => "wrong_audience",
            Self::Event => "event",
            Self::Expired => "expired",
            Self::NotYetValid => "not_yet_valid",
            Self::Limited => "limited",
            Self::RetiredKey => "retired_key",
            Self::UnknownKey => "unknown_key",
            Self::ClocksDisagree => "clocks_disagree",
        }
    }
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
