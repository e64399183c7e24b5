//! Keeps an OpenID Connect provider's signing keys fresh, on a thread of its own.
//!
//! A token with an unknown key asks for an early fetch, at a bounded rate. If the provider is down,
//! the last keys stay in use.

use std::collections::HashMap;
use std::error::Error;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use jsonwebtoken::DecodingKey;
use jsonwebtoken::jwk::Jwk;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use worldkeep_config::{Oidc, is_trustworthy_url};

use crate::crypto::PUBLIC_KEY_ALGORITHMS;
use crate::verifier::{TokenError, check, rules};

const REFRESH_EVERY: Duration = Duration::from_secs(600);
const FETCH_GAP_MIN: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const DOCUMENT_BYTES_MAX: u64 = 1 << 20;

type KeysById = HashMap<Option<String>, DecodingKey>;

pub(crate) struct Provider {
    config: Oidc,
    keys: Arc<RwLock<KeysById>>,
    fetch_now: SyncSender<()>,
}

impl Provider {
    pub fn start(config: Oidc) -> Self {
        let (fetch_now, requests) = mpsc::sync_channel(1);
        let provider = Self {
            config: config.clone(),
            keys: Arc::default(),
            fetch_now,
        };
        let keys = Arc::clone(&provider.keys);
        std::thread::Builder::new()
            .name("oidc".to_owned())
            .spawn(move || keep_fresh(&config, &keys, &requests))
            .expect("cannot start a thread");
        provider
    }

    pub fn issuer(&self) -> &str {
        &self.config.issuer
    }

    pub fn check(&self, token: &str) -> Result<(), TokenError> {
        let header = jsonwebtoken::decode_header(token)?;
        if !PUBLIC_KEY_ALGORITHMS.contains(&header.alg) {
            return Err(TokenError::BadAlgorithm);
        }
        let keys = self.keys.read().expect("a panic ends the process");
        // A provider with a single key need not name it.
        let only_key = || {
            keys.values()
                .next()
                .filter(|_| header.kid.is_none() && keys.len() == 1)
        };
        let Some(key) = keys.get(&header.kid).or_else(only_key) else {
            _ = self.fetch_now.try_send(());
            return Err(TokenError::UnknownKey);
        };
        check(token, key, &rules(header.alg, &self.config.audience))
    }
}

fn keep_fresh(config: &Oidc, keys: &RwLock<KeysById>, requests: &Receiver<()>) {
    loop {
        let wait = match fetch_keys(config) {
            Ok(fetched) => {
                tracing::debug!(
                    issuer = config.issuer,
                    keys = fetched.len(),
                    "fetched signing keys"
                );
                *keys.write().expect("a panic ends the process") = fetched;
                REFRESH_EVERY
            }
            Err(error) => {
                tracing::warn!(issuer = config.issuer, %error, "cannot fetch signing keys");
                FETCH_TIMEOUT
            }
        };
        std::thread::sleep(FETCH_GAP_MIN);
        if requests.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

fn fetch_keys(config: &Oidc) -> Result<KeysById, Box<dyn Error>> {
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<serde_json::Value>,
    }
    let url = config
        .jwks_url
        .clone()
        .map_or_else(|| discover(&config.issuer), Ok)?;
    // A key of a kind that we do not know must not hide the others.
    let usable = fetch::<KeySet>(&url)?.keys.into_iter().filter_map(|key| {
        let key: Jwk = serde_json::from_value(key).ok()?;
        Some((key.common.key_id.clone(), DecodingKey::from_jwk(&key).ok()?))
    });
    Ok(usable.collect())
}

fn discover(issuer: &str) -> Result<String, Box<dyn Error>> {
    #[derive(Deserialize)]
    struct Discovery {
        issuer: String,
        jwks_uri: String,
    }
    let found: Discovery = fetch(&format!(
        "{}/.well-known/openid-configuration",
        issuer.trim_end_matches('/')
    ))?;
    if found.issuer != issuer {
        return Err(format!(
            "the discovery document names another issuer, {}",
            found.issuer
        )
        .into());
    }
    if !is_trustworthy_url(&found.jwks_uri) {
        return Err(format!("the keys are not served over https: {}", found.jwks_uri).into());
    }
    Ok(found.jwks_uri)
}

fn fetch<T: DeserializeOwned>(url: &str) -> Result<T, Box<dyn Error>> {
    let tls = ureq::tls::TlsConfig::builder()
        .unversioned_rustls_crypto_provider(crate::tls::provider())
        .build();
    let mut config = ureq::Agent::config_builder()
        .tls_config(tls)
        .timeout_global(Some(FETCH_TIMEOUT));
    if url.starts_with("http://") {
        config = config.proxy(None).max_redirects(0);
    } else {
        config = config.https_only(true);
    }
    let mut response = config.build().new_agent().get(url).call()?;
    Ok(serde_json::from_slice(
        &response
            .body_mut()
            .with_config()
            .limit(DOCUMENT_BYTES_MAX)
            .read_to_vec()?,
    )?)
}
