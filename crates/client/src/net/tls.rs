//! Whom a client trusts on `wss://`, and the decryption of what it reads.

use std::io::{self, BufRead, Write};
use std::sync::{Arc, OnceLock};

use rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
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
        // As in browsers. Processors have instructions for SHA-256, and few for SHA-384.
        (provider.cipher_suites).sort_by_key(|it| it.suite() != TLS13_AES_128_GCM_SHA256);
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
            self.0.read_tls(&mut bytes)?;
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
            // A proxy may wait for our end of the session before it closes the socket.
            if state.peer_has_closed() {
                return Err(io::Error::other("the node closed the TLS session"));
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

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rustls::pki_types::PrivateKeyDer;
    use rustls::{ServerConfig, ServerConnection};

    use super::*;

    struct Session {
        client: Tls,
        server: ServerConnection,
    }

    impl Session {
        fn open() -> Self {
            let ours = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
            let trust = Trust::from_pem(ours.cert.pem().as_bytes()).unwrap();
            let key = PrivateKeyDer::Pkcs8(ours.signing_key.serialize_der().into());
            let config = ServerConfig::builder_with_provider(trust.0.crypto_provider().clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_no_client_auth()
                .with_single_cert(vec![ours.cert.der().clone()], key);
            let mut session = Session {
                client: Tls::new(&trust, "node").unwrap(),
                server: ServerConnection::new(config.unwrap().into()).unwrap(),
            };
            session.server.set_buffer_limit(None);
            while session.server.is_handshaking() {
                session.upward(&[]);
                session.downward(&[]).unwrap();
            }
            session
        }

        /// Returns what the server reads.
        fn upward(&mut self, plain: &[u8]) -> Vec<u8> {
            let (mut sent, mut read) = (plain.to_vec(), Vec::new());
            self.client.encrypt(&mut sent).unwrap();
            let mut sent = &sent[..];
            while !sent.is_empty() {
                self.server.read_tls(&mut sent).unwrap();
                self.server.process_new_packets().unwrap();
                _ = self.server.reader().read_to_end(&mut read);
            }
            read
        }

        /// Returns what the client reads.
        fn downward(&mut self, plain: &[u8]) -> io::Result<Vec<u8>> {
            let (mut sent, mut read) = (Vec::new(), Vec::new());
            self.server.writer().write_all(plain).unwrap();
            while self.server.wants_write() {
                self.server.write_tls(&mut sent).unwrap();
            }
            self.client.decrypt(&sent, |plain| read.write_all(plain))?;
            Ok(read)
        }
    }

    #[test]
    fn messages_past_the_librarys_buffers_survive_new_keys_from_either_end() {
        let mut session = Session::open();
        let large: Vec<u8> = (0..300_000).map(|at| (at % 251) as u8).collect();
        for round in 0..6 {
            match round % 2 {
                0 => session.server.refresh_traffic_keys().unwrap(),
                _ => session.client.0.refresh_traffic_keys().unwrap(),
            }
            assert!(session.downward(&large).unwrap() == large);
            assert!(session.upward(&large) == large);
        }
    }

    #[test]
    fn the_end_of_the_session_is_noticed_while_tcp_stays_open() {
        let mut session = Session::open();
        session.server.send_close_notify();
        let error = session.downward(&[]).unwrap_err();
        assert!(error.to_string().contains("closed the TLS session"));
    }
}
