//! A provider's published keys, and which of them may have signed a token.

use jsonwebtoken::jwk::{CommonParameters, Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Header};
use serde_json::Value;

use crate::crypto::PUBLIC_KEY_ALGORITHMS;
use crate::token_check::{TokenError, check, rules};

/// Each key with its name, which it may lack or share with a key of another type.
#[derive(Default)]
pub(crate) struct KeySet(Vec<(Option<String>, DecodingKey)>);

impl KeySet {
    /// A key of a kind that we do not know must not hide the others.
    pub fn new(published: Vec<Value>) -> Self {
        let usable = published.into_iter().filter_map(|mut key| {
            // Some providers write plain Base64, or pad it.
            for member in ["n", "e", "x", "y"] {
                if let Some(Value::String(text)) = key.get_mut(member) {
                    *text = text
                        .trim_end_matches('=')
                        .replace('+', "-")
                        .replace('/', "_");
                }
            }
            let key: Jwk = serde_json::from_value(key).ok().filter(is_for_signatures)?;
            Some((key.common.key_id.clone(), DecodingKey::from_jwk(&key).ok()?))
        });
        Self(usable.collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn check(&self, token: &str, audience: &str) -> Result<(), TokenError> {
        let Header { alg, kid, typ, .. } = &jsonwebtoken::decode_header(token)?;
        let kind = typ.as_deref().unwrap_or_default().to_ascii_lowercase();
        if ["logout+jwt", "secevent+jwt"].contains(&kind.trim_start_matches("application/")) {
            return Err(TokenError::Event);
        }
        if !PUBLIC_KEY_ALGORITHMS.contains(alg) {
            return Err(TokenError::BadAlgorithm);
        }
        let rules = rules(*alg, audience);
        // Unless the token names a key that is here, its own may be one that is not fetched yet.
        let mut refusal = TokenError::UnknownKey;
        for (name, key) in &self.0 {
            let is_named = kid.is_some() && name == kid;
            if is_named || kid.is_none() || name.is_none() {
                match check(token, key, &rules) {
                    Err(error @ (TokenError::BadSignature | TokenError::BadAlgorithm)) => {
                        refusal = if is_named { error } else { refusal };
                    }
                    verdict => return verdict,
                }
            }
        }
        Err(refusal)
    }
}

/// A key may say in three ways what it is for, and the library looks at none of them.
fn is_for_signatures(key: &Jwk) -> bool {
    let CommonParameters {
        public_key_use,
        key_operations,
        key_algorithm,
        ..
    } = &key.common;
    matches!(public_key_use, None | Some(PublicKeyUse::Signature))
        && (key_operations.as_ref()).is_none_or(|all| all.contains(&KeyOperations::Verify))
        && key_algorithm.is_none_or(|named| PUBLIC_KEY_ALGORITHMS.map(Into::into).contains(&named))
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
    use ring::signature::{Ed25519KeyPair, KeyPair};
    use serde_json::json;

    use super::*;

    /// Made with `openssl genrsa` and `openssl dgst -sha256 -sign`.
    const MODULUS: &str = "o8ajJhOmXG-J9-tM-wIgW0VDRusV_MKjp7tbyISyoVpxnQVI264U7U_dGaq6e5KLbkn9RqMpH1_xtAyTp1_gf4Lj\
        F6oXEdXPbmfl4Docf0Zmqcil3_uk911bOuzR6F3Xng7C7cUcE1RVF7zcTV5Jd_vSbsH3S3tnJHve6a8Onp069C6B\
        OMRd2lyDxZzXxhFypUy15dkWYpXviLpL3FVjGcquUkUKGGO09G4sCZRBab86-qLxYDWw__9OxQWSlXQR2YZ1mJtf\
        LSuMhtaUehJbdq961YhoFnOqkZH2WFJGlLQ_8qOVlDTHle40FZpoCrCzyzggXtLF9EUOIjj-7dyoqQ";
    const TOKEN: &str = "eyJhbGciOiJSUzI1NiJ9.eyJzdWIiOiJhbm4iLCJhdWQiOiJnYW1lIiwiZXhwIjo5OTk5OTk5OTk5OX0.W1cT1ZP\
        t89bqHNSH0PgR--FQzH_JUaMdyF7iU59JPWWNSYbwi5-UbgMCGuhgBgnT1amWR5TAfp0pxUWc0rhLXS8V01mTDX6\
        66l3zbh7L87QG41nKilGLYTY0LWH5ogNvZwOeZKnYL82fyGDUQ_nt8Poy9HkL8FZNgzHAqjCp6xu22Eq4NCJAIeg\
        Yf1GhhjG_REVKk9inLYM2hIGn05-9mKXYZrilo5pipiDOyYF6Kt9Cow7TVVuzShILcrzCg1VAe6fQPgOqQ2fbJhk\
        icJxWjHpiIOyybEgwRwWRbxjE3fG5D6zyFS7p8rwR5FzbgDBkabJOz3Zbb60nPiPMcDx9bA";

    fn pair(seed: u8) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
    }

    fn published(seed: u8, mut members: Value) -> Value {
        members["kty"] = json!("OKP");
        members["crv"] = json!("Ed25519");
        members["x"] = json!(BASE64.encode(pair(seed).public_key()));
        members
    }

    fn rsa(modulus: &str) -> Value {
        json!({ "kty": "RSA", "kid": "a", "n": modulus, "e": "AQAB" })
    }

    fn token(seed: u8, key_id: Option<&str>) -> String {
        signed(seed, json!({ "alg": "EdDSA", "kid": key_id }))
    }

    fn signed(seed: u8, header: Value) -> String {
        let claims = json!({ "aud": "game", "exp": u32::MAX });
        let message = [header, claims].map(|part| BASE64.encode(part.to_string()));
        let message = message.join(".");
        let signature = BASE64.encode(pair(seed).sign(message.as_bytes()));
        format!("{message}.{signature}")
    }

    fn verdict(keys: &[Value], token: &str) -> Result<(), TokenError> {
        crate::crypto::install();
        KeySet::new(keys.to_vec()).check(token, "game")
    }

    #[test]
    fn an_rs256_token_from_another_library_verifies() {
        assert_eq!(verdict(&[rsa(MODULUS)], TOKEN), Ok(()));
        let other_subject = TOKEN.replace("OiJhbm4i", "OiJib2Ii");
        assert_eq!(
            verdict(&[rsa(MODULUS)], &other_subject),
            Err(TokenError::UnknownKey)
        );
    }

    #[test]
    fn a_modulus_may_begin_with_a_zero() {
        let signed = [&[0], &BASE64.decode(MODULUS).unwrap()[..]].concat();
        assert_eq!(verdict(&[rsa(&BASE64.encode(signed))], TOKEN), Ok(()));
    }

    #[test]
    fn a_modulus_may_be_in_plain_base64_with_padding() {
        let plain = MODULUS.replace('-', "+").replace('_', "/");
        for modulus in [MODULUS, &plain] {
            assert_eq!(verdict(&[rsa(&format!("{modulus}=="))], TOKEN), Ok(()));
        }
    }

    #[test]
    fn a_key_for_another_purpose_verifies_nothing() {
        for (members, is_for_us) in [
            (json!({ "use": "enc" }), false),
            (json!({ "key_ops": ["encrypt"] }), false),
            (json!({ "alg": "ECDH-ES" }), false),
            (json!({ "use": "sig", "alg": "EdDSA" }), true),
            (json!({ "key_ops": ["sign", "verify"] }), true),
        ] {
            let verdict = verdict(&[published(1, members.clone())], &token(1, None));
            assert_eq!(verdict.is_ok(), is_for_us, "{members}");
        }
    }

    #[test]
    fn a_notice_of_an_event_is_no_token_for_signing_in() {
        for (kind, expected) in [
            ("JWT", Ok(())),
            ("at+jwt", Ok(())),
            ("logout+jwt", Err(TokenError::Event)),
            ("application/SecEvent+JWT", Err(TokenError::Event)),
        ] {
            let token = signed(1, json!({ "alg": "EdDSA", "typ": kind }));
            assert_eq!(verdict(&[published(1, json!({}))], &token), expected);
        }
    }

    #[test]
    fn keys_may_share_a_name_or_have_none() {
        let named = |seed, name| published(seed, json!({ "kid": name }));
        let unnamed = |seed| published(seed, json!({}));
        for (keys, key_id) in [
            ([named(1, "a"), rsa(MODULUS)], Some("a")),
            ([named(2, "b"), named(1, "a")], None),
            ([unnamed(1), unnamed(2)], None),
            ([unnamed(1), named(2, "b")], Some("a")),
        ] {
            assert_eq!(verdict(&keys, &token(1, key_id)), Ok(()), "{keys:?}");
        }
        let keys = [named(1, "a"), named(2, "b")];
        assert_eq!(
            verdict(&keys, &token(1, Some("b"))),
            Err(TokenError::BadSignature)
        );
    }

    #[test]
    fn only_a_named_key_shows_that_a_signature_is_wrong() {
        let keys = [published(1, json!({ "kid": "a" }))];
        for (key_id, error) in [
            (Some("a"), TokenError::BadSignature),
            (Some("b"), TokenError::UnknownKey),
            (None, TokenError::UnknownKey),
        ] {
            assert_eq!(verdict(&keys, &token(2, key_id)), Err(error));
        }
    }
}
