//! Makes a world's authority, and the keys and names of its certificates.

use crate::KeyError;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub(crate) type Credentials = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// The key and the certificate of a new authority, as PEM.
pub(crate) fn new_authority() -> Result<(String, String), KeyError> {
    let key = new_key()?;
    Ok((
        key.serialize_pem(),
        authority_params().self_signed(&key)?.pem(),
    ))
}

/// Not the library's default, P-384, which `ring` has no fast code for: a login storm pays for one
/// signature with each handshake.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name("Worldkeep world authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

pub(crate) fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}
