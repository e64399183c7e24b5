//! A module's bytes, and the digest that names them.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Module {
    digest: [u8; 16],
    bytes: Bytes,
}

impl Module {
    pub fn new(bytes: Bytes) -> Self {
        Module {
            digest: xxh3_128(&bytes).to_le_bytes(),
            bytes,
        }
    }

    /// Tells modules apart. It is not a cryptographic hash.
    pub fn digest(&self) -> [u8; 16] {
        self.digest
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
