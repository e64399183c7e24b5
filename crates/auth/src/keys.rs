//! The directory of keys that is made when a world is founded.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use ring::hmac;
use ring::rand::SystemRandom;
use worldkeep_system::{OwnerOnly, sync_directory};

use crate::certificates::new_authority;
use crate::key_files::{
    ADMIN_KEY_FILE, AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE, KeyError, PLAYER_KEY_FILE,
    pem_blocks, read_secret, read_text,
};
use crate::player_keys::PlayerKeys;

/// All that a node needs to prove that it belongs to a world, and to check tokens.
#[derive(Clone)]
pub struct WorldKeys {
    pub(crate) players: PlayerKeys,
    pub(crate) admin_secret: String,
    pub(crate) authority_key: String,
    pub(crate) authority_certificate: String,
}

/// Bytes from the operating system's secure generator.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    ring::rand::SecureRandom::fill(&SystemRandom::new(), &mut bytes)
        .expect("the system has no random numbers");
    bytes
}

impl WorldKeys {
    /// Makes a new world's keys in `directory`, which must not exist.
    pub fn create(directory: &Path) -> Result<Self, KeyError> {
        let (authority_key, authority_certificate) = new_authority()?;
        let files = [
            (PLAYER_KEY_FILE, hex::encode(random_bytes::<32>())),
            (ADMIN_KEY_FILE, hex::encode(random_bytes::<32>())),
            (AUTHORITY_KEY_FILE, authority_key),
            (AUTHORITY_CERTIFICATE_FILE, authority_certificate),
        ];
        Self::save(directory, &files)?;
        Self::load(directory)
    }

    /// Reads the files that [`WorldKeys::create`] wrote, and any old keys beside them.
    pub fn load(directory: &Path) -> Result<Self, KeyError> {
        Ok(Self {
            players: PlayerKeys::load(directory)?,
            admin_secret: read_secret(directory, ADMIN_KEY_FILE)?,
            authority_key: read_text(&directory.join(AUTHORITY_KEY_FILE))?,
            authority_certificate: read_text(&directory.join(AUTHORITY_CERTIFICATE_FILE))?,
        })
    }

    /// Whether the two prove and accept the same members.
    pub fn has_authority_of(&self, other: &WorldKeys) -> bool {
        self.authority_key == other.authority_key
            && self.authority_certificate == other.authority_certificate
    }

    /// Writes and syncs the keys in a new `directory` that only its owner can read.
    fn save(directory: &Path, files: &[(&str, String)]) -> Result<(), KeyError> {
        let write_all = || {
            let directory = std::path::absolute(directory)?;
            let missing = directory.ancestors().take_while(|path| !path.exists());
            let missing = missing.count();
            fs::create_dir_all(directory.parent().unwrap_or(&directory))?;
            fs::DirBuilder::new().owner_only().create(&directory)?;
            for (name, text) in files {
                let mut file = File::options()
                    .write(true)
                    .create_new(true)
                    .owner_only()
                    .open(directory.join(name))?;
                writeln!(file, "{}", text.trim())?;
                file.sync_all()?;
            }
            // A new directory lasts only once the one that names it is synced.
            let mut changed = directory.ancestors().take(missing + 1);
            changed.try_for_each(sync_directory)
        };
        write_all().map_err(|cause| KeyError::Io {
            path: directory.to_owned(),
            cause,
        })
    }

    /// Shows a peer that this node holds the world's keys. `claim` must include the peer's challenge.
    pub fn prove_membership(&self, claim: &[u8]) -> Vec<u8> {
        let key = self.membership_keys().next();
        key.map_or(Vec::new(), |key| hmac::sign(&key, claim).as_ref().to_vec())
    }

    /// Checks a peer's answer to our challenge.
    pub fn is_member(&self, claim: &[u8], proof: &[u8]) -> bool {
        (self.membership_keys()).any(|key| hmac::verify(&key, claim, proof).is_ok())
    }

    fn membership_keys(&self) -> impl Iterator<Item = hmac::Key> {
        let keys = pem_blocks(&self.authority_key).into_iter();
        keys.map(|key| hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()))
    }
}
