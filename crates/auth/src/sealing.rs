//! Encrypts what a node keeps on its disk for itself, so that the disk alone gives none of it away.
//!
//! There is one copy for each of the world's keys, since the operator may replace any of them between two starts.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;

use crate::{WorldKeys, random_bytes};

const COPIES: usize = 3;

impl WorldKeys {
    pub fn seal(&self, plain: &[u8]) -> Vec<u8> {
        let secrets: [_; COPIES] = [
            &self.admin_secret,
            &self.authority_key,
            &self.players.current,
        ];
        let copy = |secret: &String| {
            let (nonce, mut bytes) = (random_bytes::<NONCE_LEN>(), plain.to_vec());
            let unique = Nonce::assume_unique_for_key(nonce);
            (key_of(secret).seal_in_place_append_tag(unique, Aad::empty(), &mut bytes))
                .expect("it is not too long");
            [&nonce[..], &bytes].concat()
        };
        secrets.map(copy).concat()
    }

    /// `None` if all copies are damaged, or their keys are gone.
    pub fn unseal(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let secrets = [&self.admin_secret, &self.authority_key].into_iter();
        let mut keys = secrets
            .chain(self.players.listed(true))
            .map(|it| key_of(it));
        keys.find_map(|key| {
            sealed
                .chunks((sealed.len() / COPIES).max(1))
                .find_map(|copy| {
                    let (nonce, bytes) = copy.split_first_chunk()?;
                    let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), bytes.to_vec());
                    Some(
                        key.open_in_place(nonce, Aad::empty(), &mut bytes)
                            .ok()?
                            .to_vec(),
                    )
                })
        })
    }
}

fn key_of(secret: &str) -> LessSafeKey {
    // No token's signed text has a space, so this is the signature of none.
    let signer = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    let derived = hmac::sign(&signer, b"worldkeep sealed file");
    LessSafeKey::new(
        UnboundKey::new(&CHACHA20_POLY1305, derived.as_ref()).expect("it has 32 bytes"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_key_opens_a_sealed_text_and_no_damage_changes_it() {
        let directory = tempfile::tempdir().unwrap();
        let [own, other] =
            ["a", "b"].map(|it| WorldKeys::create(&directory.path().join(it)).unwrap());
        let sealed = own.seal(b"a text");
        assert_eq!(other.unseal(&sealed), None);
        for kept in 0..COPIES {
            let mut keys = other.clone();
            match kept {
                0 => keys.admin_secret = own.admin_secret.clone(),
                1 => keys.authority_key = own.authority_key.clone(),
                _ => keys.players = own.players.clone(),
            }
            assert_eq!(keys.unseal(&sealed).unwrap(), b"a text");
        }
        for at in 0..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[at] ^= 1;
            assert_eq!(own.unseal(&damaged).unwrap(), b"a text");
            assert!(own.unseal(&sealed[..at]).is_none_or(|it| it == b"a text"));
        }
    }
}
