//! TLS settings made from a world's keys.
//!
//! Founding makes a certificate authority. Each node issues its own certificates from it when it
//! starts, so there is nothing to renew or to hand out when a node is added.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::CertificateError::{
    Expired, ExpiredContext, NotValidForNameContext, NotValidYet, NotValidYetContext,
};
use rustls::Error::InvalidCertificate;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use worldkeep_config::Clients;

use crate::certificates::{Credentials, authority_params, common_name, new_key};
use crate::key_files::{AUTHORITY_KEY_FILE, pem_blocks, read_text};
use crate::{AUTHORITY_CERTIFICATE_FILE, KeyError, WorldKeys};

const PEER_NAME: &str = "peer.worldkeep.invalid";

/// The cryptography of the connections that a node accepts, and of links between nodes.
#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds without CMake"
)]
pub fn provider() -> Arc<CryptoProvider> {
    // The library's first choice is P-384, which costs `ring` about a millisecond a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider {
        kx_groups,
        ..rustls::crypto::ring::default_provider()
    })
}

/// For connections to a server that may not be a node. Some have only P-384.
pub fn client_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(provider());
    provider.kx_groups.push(kx_group::SECP384R1);
    Arc::new(provider)
}

/// The time at which nodes judge each other's certificates. Those last from 1975 to 4096, so the real
/// time could only shut out a machine whose clock is wrong, as one without a battery is at 1970.
#[derive(Debug)]
struct PeerTime;

impl PeerTime {
    fn get() -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000))
    }
}

impl TimeProvider for PeerTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::get())
    }
}

/// Both ends of a link between nodes. Each end demands a certificate from the world's authority.
#[derive(Clone)]
pub struct PeerTls {
    pub accept: Arc<ServerConfig>,
    pub dial: Arc<ClientConfig>,
    /// The name in every node's certificate, so that addresses may change.
    pub name: ServerName<'static>,
}

impl PeerTls {
    /// Issues this node a certificate.
    pub fn new(keys: &WorldKeys) -> Result<Self, KeyError> {
        let bad_authority =
            |problem: String| KeyError::malformed(AUTHORITY_CERTIFICATE_FILE, problem);
        check_whole(AUTHORITY_KEY_FILE, &keys.authority_key)?;
        check_whole(AUTHORITY_CERTIFICATE_FILE, &keys.authority_certificate)?;
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(keys.authority_certificate.as_bytes()) {
            roots.add(root.map_err(|error| bad_authority(error.to_string()))?)?;
        }
        let roots = Arc::new(roots);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), provider()).build();
        let purposes = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let verifier = verifier.map_err(|error| bad_authority(error.to_string()))?;
        let issue_checked = |authority_key: &str| {
            let issued = issue(authority_key, vec![PEER_NAME.to_owned()], purposes.clone())?;
            (verifier.verify_client_cert(&issued.0[0], &[], PeerTime::get()))
                .map_err(|error| bad_authority(format!("does not belong to ca.key: {error}")))
                .map(|_| issued)
        };
        let (chain, key) = issue_checked(&keys.authority_key)?;
        // Other nodes may sign with these.
        for further in pem_blocks(&keys.authority_key).into_iter().skip(1) {
            issue_checked(further)?;
        }
        let mut accept = ServerConfig::builder_with_details(provider(), Arc::new(PeerTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        accept.send_tls13_tickets = 0;
        let dial = ClientConfig::builder_with_details(provider(), Arc::new(PeerTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self {
            accept: Arc::new(accept),
            dial: Arc::new(dial),
            name: PEER_NAME.try_into().expect("a valid name"),
        })
    }
}

/// What a node presents to clients: the configured certificate, or one from the world's authority.
pub struct ClientTls {
    pub config: Arc<ServerConfig>,
    /// When the first of a configured chain's certificates does.
    pub expires_at: Option<SystemTime>,
    /// A configured chain, with its file.
    configured: Option<(PathBuf, Vec<CertificateDer<'static>>)>,
}

impl ClientTls {
    pub fn new(keys: &WorldKeys, clients: &Clients) -> Result<Self, KeyError> {
        // A certificate's names have no final dot, and clients take theirs off before they compare.
        let names = clients.names.iter();
        let names = Vec::from_iter(names.map(|name| name.trim_end_matches('.').to_owned()));
        let local = ["localhost", "127.0.0.1", &clients.listen.ip().to_string()].map(str::to_owned);
        let all_names = [&names[..], &local].concat();
        let issued = issue(
            &keys.authority_key,
            all_names.clone(),
            vec![ExtendedKeyUsagePurpose::ServerAuth],
        )?;
        let certify = |(chain, key)| CertifiedKey::from_der(chain, key, &provider()).map(Arc::new);
        let issued = certify(issued)?;
        let usual = match (&clients.certificate, &clients.private_key) {
            (Some(certificate), Some(key)) => certify(read_credentials(certificate, key)?)?,
            _ => Arc::clone(&issued),
        };
        let configured = (clients.certificate.clone()).map(|file| (file, usual.cert.clone()));
        let expiries = (configured.iter().flat_map(|it| &it.1)).filter_map(|member| {
            match judge(member, UnixTime::since_unix_epoch(Duration::MAX)) {
                Err(InvalidCertificate(ExpiredContext { not_after, .. })) => {
                    Some(not_after.as_secs())
                }
                _ => None,
            }
        });
        let expires_at =
            (expiries.min()).map(|it| SystemTime::UNIX_EPOCH + Duration::from_secs(it));
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(ByName::new(usual, issued, all_names)?));
        // A client that reconnects usually lands on another node, where a ticket is of no use.
        config.send_tls13_tickets = 0;
        // A browser sees nothing of a record until it is whole, and 16 KiB take 2 s at 64 kbit/s. The
        // figure includes a header of 5 bytes.
        config.max_fragment_size = Some((4 << 10) + 5);
        Ok(Self {
            config: Arc::new(config),
            expires_at,
            configured,
        })
    }

    pub fn has_chain_of(&self, other: &Self) -> bool {
        self.configured == other.configured
    }

    /// Fails if a certificate of a configured chain has expired, or is not valid yet.
    pub fn check_dates(&self) -> Result<(), KeyError> {
        let Some((file, chain)) = &self.configured else {
            return Ok(());
        };
        for (number, member) in (1..).zip(chain) {
            let problem = match judge(member, UnixTime::now()) {
                Err(InvalidCertificate(Expired | ExpiredContext { .. })) => "has expired",
                Err(InvalidCertificate(NotValidYet | NotValidYetContext { .. })) => {
                    "is not valid yet"
                }
                _ => continue,
            };
            let problem = format!("its certificate {number} {problem}, by this machine's clock");
            return Err(KeyError::malformed(file, problem));
        }
        Ok(())
    }
}

/// A public certificate seldom has the names by which operators reach single nodes.
#[derive(Debug)]
struct ByName {
    usual: Arc<CertifiedKey>,
    issued: Arc<CertifiedKey>,
    /// Those of the node's names that the usual one lacks.
    names: Vec<String>,
    /// A client that dials an address sends no name, and refuses a certificate that has no address.
    usual_has_address: bool,
}

impl ByName {
    pub(crate) fn new(
        usual: Arc<CertifiedKey>,
        issued: Arc<CertifiedKey>,
        mut names: Vec<String>,
    ) -> Result<Self, rustls::Error> {
        let first = ParsedCertificate::try_from(usual.end_entity_cert()?)?;
        let is_in_usual = |name| verify_server_name(&first, &name).is_ok();
        names.retain(|name| !ServerName::try_from(name.clone()).is_ok_and(is_in_usual));
        // The error is the only way in which rustls tells a certificate's names.
        let usual_has_address = matches!(
            verify_server_name(&first, &Ipv4Addr::BROADCAST.into()),
            Err(InvalidCertificate(NotValidForNameContext { presented, .. }))
                if presented.iter().any(|it| it.starts_with("IpAddress"))
        );
        Ok(Self {
            usual_has_address,
            usual,
            issued,
            names,
        })
    }
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_own = match hello.server_name() {
            Some(asked) => self.names.iter().any(|it| it.eq_ignore_ascii_case(asked)),
            None => !self.usual_has_address,
        };
        Some(Arc::clone(if is_own { &self.issued } else { &self.usual }))
    }
}

/// Always fails, since only clients know whom they trust. But the dates are judged first.
fn judge(certificate: &CertificateDer, time: UnixTime) -> Result<(), rustls::Error> {
    verify_server_cert_signed_by_trust_anchor(
        &ParsedCertificate::try_from(certificate)?,
        &RootCertStore::empty(),
        &[],
        time,
        provider().signature_verification_algorithms.all,
    )
}

fn read_credentials(certificate: &Path, key: &Path) -> Result<Credentials, KeyError> {
    let chain = read_certificates(certificate)?;
    // rustls parses only the first, and would pass a broken intermediate on to clients.
    for (number, member) in (1..).zip(&chain) {
        RootCertStore::empty()
            .add(member.clone())
            .map_err(|error| {
                KeyError::malformed(
                    certificate,
                    format!("its certificate {number} cannot be read: {error}"),
                )
            })?;
    }
    let private = PrivateKeyDer::from_pem_slice(read_pem(key)?.as_bytes())
        .map_err(|error| KeyError::malformed(key, format!("holds no PEM private key: {error}")))?;
    // rustls checks this again later, but then nothing can name the files.
    CertifiedKey::from_der(chain.clone(), private.clone_key(), &provider()).map_err(|error| {
        let certificate = certificate.display();
        let problem = format!("is no key for the first certificate in {certificate}: {error}");
        KeyError::malformed(key, problem)
    })?;
    Ok((chain, private))
}

/// Every certificate in a PEM file, of which there must be one at least.
pub fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, KeyError> {
    let text = read_pem(file)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| KeyError::malformed(file, error))?;
    if certificates.is_empty() {
        return Err(KeyError::malformed(file, "holds no PEM certificate"));
    }
    // The parser skips whatever it does not recognise, such as a certificate with a mangled first line.
    if text.matches("CERTIFICATE--").count() != 2 * certificates.len() {
        let problem = "holds a certificate whose BEGIN or END line is wrong";
        return Err(KeyError::malformed(file, problem));
    }
    Ok(certificates)
}

/// Puts each BEGIN at the start of a line, where the parser looks for it. Files that were joined or
/// pasted together often have it after a byte-order mark, an indent or the previous END.
fn read_pem(file: &Path) -> Result<String, KeyError> {
    let text = read_text(file)?.replace('\u{feff}', "");
    check_whole(file, &text)?;
    let text = text.replace("-----BEGIN", "\n-----BEGIN");
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

fn check_whole(file: impl Into<PathBuf>, pem: &str) -> Result<(), KeyError> {
    match pem.rfind("-----BEGIN") > pem.rfind("-----END") {
        true => Err(KeyError::malformed(file, "is cut short")),
        false => Ok(()),
    }
}

/// Signs with the first of the keys.
fn issue(
    authority_keys: &str,
    names: Vec<String>,
    purposes: Vec<ExtendedKeyUsagePurpose>,
) -> Result<Credentials, KeyError> {
    let authority_key = KeyPair::from_pem(pem_blocks(authority_keys).first().unwrap_or(&""))
        .map_err(|error| KeyError::malformed("ca.key", error))?;
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = common_name("Worldkeep node");
    params.extended_key_usages = purposes;
    params.use_authority_key_identifier_extension = true;
    let key = new_key()?;
    let certificate = params.signed_by(&key, &Issuer::new(authority_params(), authority_key))?;
    Ok((
        vec![certificate.der().clone()],
        PrivateKeyDer::Pkcs8(key.serialize_der().into()),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::certificates::new_authority;

    #[test]
    fn a_name_may_have_a_final_dot() {
        let directory = tempfile::tempdir().unwrap();
        let keys = WorldKeys::create(&directory.path().join("keys")).unwrap();
        let clients = Clients {
            names: vec!["voter.test.".into()],
            ..Clients::default()
        };
        let mut node =
            rustls::ServerConnection::new(ClientTls::new(&keys, &clients).unwrap().config).unwrap();
        let (dial, name) = (
            PeerTls::new(&keys).unwrap().dial,
            "voter.test.".try_into().unwrap(),
        );
        let mut client = rustls::ClientConnection::new(dial, name).unwrap();
        let (mut near, mut far) = std::os::unix::net::UnixStream::pair().unwrap();
        std::thread::spawn(move || node.complete_io(&mut far));
        client.complete_io(&mut near).unwrap();
    }

    #[test]
    fn links_between_nodes_do_not_go_by_the_wall_clock() {
        let directory = tempfile::tempdir().unwrap();
        let keys = WorldKeys::create(&directory.path().join("keys")).unwrap();
        let tls = PeerTls::new(&keys).unwrap();
        for time in [&tls.accept.time_provider, &tls.dial.time_provider] {
            assert_eq!(time.current_time(), Some(PeerTime::get()));
        }
    }

    /// The length of the chain that `join` makes from two certificates.
    fn chain_length(join: impl Fn(&str, &str) -> String) -> Result<usize, KeyError> {
        let directory = tempfile::tempdir().unwrap();
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
        let (private, first) = new_authority().unwrap();
        std::fs::write(&key, private).unwrap();
        std::fs::write(&chain, join(&first, &new_authority().unwrap().1)).unwrap();
        Ok(read_credentials(&chain, &key)?.0.len())
    }

    #[test]
    fn a_chain_that_was_joined_carelessly_keeps_every_certificate() {
        let joins: [fn(&str, &str) -> String; 4] = [
            |a, b| format!("{a}{b}"),
            |a, b| format!("{}{b}", a.trim_end()),
            |a, b| format!("\u{feff}{a}\u{feff}{b}").replace('\n', "\r\n"),
            |a, b| format!("{a}  {}", b.replace('\n', "\n  ")),
        ];
        for join in joins {
            assert_eq!(chain_length(join).unwrap(), 2);
        }
    }

    #[test]
    fn a_chain_with_a_certificate_that_cannot_be_read_is_refused() {
        let mangled = chain_length(|a, b| format!("{a}{}", &b[1..]));
        assert!(mangled.unwrap_err().to_string().contains("BEGIN or END"));
        let without_a_line = chain_length(|a, b| {
            let mut lines: Vec<_> = b.lines().collect();
            lines.remove(2);
            format!("{a}{}", lines.join("\n"))
        });
        assert!(
            without_a_line
                .unwrap_err()
                .to_string()
                .contains("certificate 2")
        );
    }
}
