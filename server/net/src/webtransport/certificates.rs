//! The certificates that a node shows to browsers, which know them by their hashes.
//!
//! A browser takes such a certificate only if it is ECDSA and lasts 14 days at most. So each week
//! has its own, and the next week's is made ahead for connections that outlast this one.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use ring::digest::{SHA256, digest};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: Duration = DAY.saturating_mul(7);
/// How wrong a player's clock may be.
const MARGIN: Duration = DAY.saturating_mul(3);

/// They are made when first needed, and are never stored.
#[derive(Debug, Default)]
pub struct Certificates(Mutex<Vec<Certificate>>);

#[derive(Clone, Debug)]
struct Certificate {
    week: u32,
    hash: [u8; 32],
    key: Arc<CertifiedKey>,
}

impl Certificates {
    /// The SHA-256 of this week's certificate, and of the next week's.
    pub fn hashes(&self, now: SystemTime) -> [[u8; 32]; 2] {
        self.at(now).map(|certificate| certificate.hash)
    }

    fn at(&self, now: SystemTime) -> [Certificate; 2] {
        let age = now.duration_since(SystemTime::UNIX_EPOCH);
        let week = (age.unwrap_or_default().as_secs() / WEEK.as_secs()) as u32;
        let mut kept = self.0.lock().expect("a panic ends the process");
        let wanted = [week, week + 1].map(|week| {
            let found = kept.iter().find(|certificate| certificate.week == week);
            found.cloned().unwrap_or_else(|| Certificate::new(week))
        });
        *kept = wanted.to_vec();
        wanted
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let [current, _] = self.at(SystemTime::now());
        Some(current.key)
    }
}

impl Certificate {
    fn new(week: u32) -> Self {
        // Nobody checks the name, but Chromium refuses a certificate without one.
        let mut params = CertificateParams::new(["worldkeep.invalid".to_owned()]).expect("a name");
        let start = rcgen::date_time_ymd(1970, 1, 1) + WEEK * week;
        (params.not_before, params.not_after) = (start - MARGIN, start + WEEK + MARGIN);
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("ring has P-256");
        let certificate = params.self_signed(&key).expect("the fields are fixed");
        let hash = digest(&SHA256, certificate.der());
        let key = CertifiedKey::from_der(
            vec![certificate.der().clone()],
            PrivateKeyDer::Pkcs8(key.serialize_der().into()),
            &worldkeep_auth::tls::provider(),
        );
        Certificate {
            week,
            hash: hash.as_ref().try_into().expect("32 bytes"),
            key: Arc::new(key.expect("the key is the certificate's")),
        }
    }
}

#[test]
fn the_hashes_that_a_client_was_told_hold_for_a_week_at_least() {
    let (certificates, start) = (Certificates::default(), SystemTime::now());
    let told: Vec<_> = (0..60)
        .map(|day| certificates.hashes(start + DAY * day))
        .collect();
    for days in told.windows(8) {
        let shown = days.iter().map(|[current, _]| current);
        assert!(shown.clone().all(|hash| days[0].contains(hash)));
        assert_ne!(days[0], days[7]);
    }
    // A clock that is set back needs certificates for that time.
    assert!(!told[59].contains(&certificates.hashes(start)[0]));
}
