//! Keeps an OpenID Connect provider's signing keys fresh, on a thread of its own.
//!
//! A token that no known key signed asks for an early fetch, at a bounded rate. If the provider is
//! down, the last keys stay in use.

use std::error::Error;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use worldkeep_config::{Oidc, SignIn, is_trustworthy_url};

use crate::key_set::KeySet;
use crate::token_check::TokenError;
use crate::{KeyError, web};

const REFRESH_EVERY: Duration = Duration::from_secs(600);
const FETCH_GAP_MIN: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const DOCUMENT_BYTES_MAX: usize = 1 << 20;

pub(crate) struct Provider {
    pub config: Oidc,
    keys: Arc<RwLock<Fetched>>,
    fetch_now: SyncSender<()>,
}

#[derive(Default)]
struct Fetched {
    set: KeySet,
    asked_at: Option<Instant>,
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

    /// How long ago the provider listed them. `None` until it has.
    pub fn age_of_keys(&self) -> Option<Duration> {
        let keys = self.keys.read().expect("a panic ends the process");
        keys.asked_at.map(|at| at.elapsed())
    }

    pub fn check(&self, token: &str) -> Result<(), TokenError> {
        let keys = self.keys.read().expect("a panic ends the process");
        let verdict = keys.set.check(token, &self.config.audience);
        // A wrong signature may come from a new key under an old name.
        if let Err(TokenError::UnknownKey | TokenError::BadSignature) = verdict {
            _ = self.fetch_now.try_send(());
        }
        verdict
    }
}

/// Fails if this machine could not check a provider's certificate.
pub fn check_providers(sign_in: &SignIn) -> Result<(), KeyError> {
    let mut urls = (sign_in.oidc.iter()).map(|it| it.jwks_url.as_ref().unwrap_or(&it.issuer));
    web::client(urls.any(|url| has_tls(url))).map(drop)
}

fn has_tls(url: &str) -> bool {
    !url.starts_with("http://")
}

/// Google names itself in two ways, and a player must have one identity under both.
pub(crate) fn full_issuer(issuer: String) -> String {
    match issuer.as_str() {
        "accounts.google.com" => format!("https://{issuer}"),
        _ => issuer,
    }
}

fn keep_fresh(config: &Oidc, keys: &RwLock<Fetched>, requests: &Receiver<()>) {
    loop {
        let asked_at = Some(Instant::now());
        let wait = match fetch_keys(config) {
            // Its keys are withdrawn. But it will list some again, so no token is refused for good.
            Ok(published) if published.is_empty() => {
                tracing::warn!(issuer = config.issuer, "the provider lists no keys");
                *keys.write().expect("a panic ends the process") = Fetched::default();
                FETCH_TIMEOUT
            }
            Ok(published) => {
                let set = KeySet::new(published);
                if set.len() == 0 {
                    tracing::warn!(
                        issuer = config.issuer,
                        "no key is for RS256, ES256 or EdDSA"
                    );
                }
                tracing::debug!(
                    issuer = config.issuer,
                    keys = set.len(),
                    "fetched signing keys"
                );
                *keys.write().expect("a panic ends the process") = Fetched { set, asked_at };
                REFRESH_EVERY
            }
            Err(error) => {
                let causes = std::iter::successors(Some(&*error), |&it| it.source());
                let error = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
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

fn fetch_keys(config: &Oidc) -> Result<Vec<serde_json::Value>, Box<dyn Error>> {
    #[derive(Deserialize)]
    struct Published {
        keys: Vec<serde_json::Value>,
    }
    let url = config
        .jwks_url
        .clone()
        .map_or_else(|| discover(&config.issuer), Ok)?;
    let Published { keys } = fetch(&url)?;
    Ok(keys)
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
    let client = web::client(has_tls(url))?.timeout(FETCH_TIMEOUT);
    let client = match has_tls(url) {
        true => client.https_only(true),
        false => client
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none()),
    };
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
    runtime.block_on(async {
        let mut answer = client.build()?.get(url).send().await?.error_for_status()?;
        let mut body = Vec::new();
        while let Some(chunk) = answer.chunk().await? {
            body.extend_from_slice(&chunk);
            if body.len() > DOCUMENT_BYTES_MAX {
                return Err(format!("the answer is over {DOCUMENT_BYTES_MAX} bytes").into());
            }
        }
        let plain = web::decompress(answer.headers(), &body, DOCUMENT_BYTES_MAX)
            .map_err(|problem| format!("the answer {problem}"))?;
        Ok(serde_json::from_slice(&plain.unwrap_or(body))?)
    })
}
