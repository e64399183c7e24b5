//! Whom a client trusts on `wss://`, and the decryption of what it reads.

use std::io::{self, BufRead, Write};
use std::sync::{Arc, OnceLock};

use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore};

/// The certificate authorities that a node's certificate may come from.
#[derive(Clone, Debug)]
pub struct Trust(Arc<ClientConfig>);

impl Trust {
    /// The operating system's authorities. This is the default.
    pub fn system() -> Self {
        static SYSTEM: OnceLock<Trust> = OnceLock::new();
        let load = || {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            Trust::from_roots(roots)
        };
        SYSTEM.get_or_init(load).clone()
    }

    /// Only the authorities in this PEM text, such as a world's own.
    pub fn from_pem(pem: &[u8]) -> io::Result<Self> {
        let pem = pem.strip_prefix(b"\xef\xbb\xbf").unwrap_or(pem);
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            roots
                .add(certificate.map_err(io::Error::other)?)
                .map_err(io::Error::other)?;
        }
        if roots.is_empty() {
            return Err(io::Error::other("the PEM text holds no certificate"));
        }
        Ok(Trust::from_roots(roots))
    }

    fn from_roots(roots: RootCertStore) -> Self {
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but needs no CMake"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // The first group is the one that a handshake uses, and P-384 makes logins slow.
        provider.kx_groups = vec![X25519, SECP256R1, SECP384R1];
        let config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Trust(Arc::new(config))
    }
}

impl From<Arc<ClientConfig>> for Trust {
    fn from(config: Arc<ClientConfig>) -> Self {
        Trust(config)
    }
}

pub(crate) struct Tls(ClientConnection);

impl Tls {
    pub fn new(trust: &Trust, host: &str) -> io::Result<Self> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let mut connection =
            ClientConnection::new(trust.0.clone(), name).map_err(io::Error::other)?;
        // The window of calls bounds what is written, and a module goes out as one message.
        connection.set_buffer_limit(None);
        Ok(Tls(connection))
    }

    pub fn decrypt(
        &mut self,
        mut bytes: &[u8],
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.0.read_tls(&mut bytes)? == 0 {
                return Err(io::Error::other("the node closed the TLS session"));
            }
            let state = self.0.process_new_packets().map_err(io::Error::other)?;
            let mut left = state.plaintext_bytes_to_read();
            let mut reader = self.0.reader();
            while left > 0 {
                let plain = reader.fill_buf()?;
                let length = plain.len();
                sink(plain)?;
                reader.consume(length);
                left -= length;
            }
        }
        Ok(())
    }

    /// Replaces `bytes` with all that the session has to send, its own handshake included.
    pub fn encrypt(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        if !bytes.is_empty() {
            self.0.writer().write_all(bytes)?;
            bytes.clear();
        }
        while self.0.wants_write() {
            self.0.write_tls(bytes)?;
        }
        Ok(())
    }
}
