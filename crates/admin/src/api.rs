//! A blocking client for one node's HTTP API.

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use worldkeep_api::{DIRECTORY_HEADER, PUBLISH_PATIENCE, QUERY_HEADER, directory_id};
use worldkeep_auth::{AUTHORITY_CERTIFICATE_FILE, Signer, TokenError};

use crate::error::{MarkingConnector, NotSent};
use crate::resolver::NumbersFirst;
use crate::{ApiError, Status};

const ADMIN_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(180);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RESPONSE_BYTES_MAX: u64 = 256 << 20;

/// One node, and the token to show it. Clones share connections.
#[derive(Clone)]
pub struct Api {
    url: String,
    credential: Option<Credential>,
    /// From [`directory_id`], if only the cluster that runs there may answer.
    directory_id: Option<String>,
    timeout: Duration,
    agent: ureq::Agent,
}

#[derive(Clone)]
enum Credential {
    Token(String),
    /// Signs a token for each request, so that a command can outlast any one token.
    AdminKey(Arc<Signer>),
}

/// How to publish a module.
#[derive(Clone, Debug, Default)]
pub struct PublishOptions {
    /// The names of the losses that are agreed to.
    pub consent: Vec<String>,
    pub dry_run: bool,
}

impl Api {
    /// `node` is a URL, or `host:port` for plain HTTP. With TLS, the node's certificate must come
    /// from the PEM `authority`, or without one from one that this machine trusts.
    pub fn new(node: &str, authority: Option<&Path>) -> Result<Self, ApiError> {
        let address = node.trim().trim_end_matches('/');
        let (scheme, rest) = address.split_once("://").unwrap_or(("http", address));
        let url = match scheme.to_ascii_lowercase().as_str() {
            "wss" | "https" => format!("https://{rest}"),
            "ws" | "http" => format!("http://{rest}"),
            _ => return Err(ApiError::Scheme(node.to_owned())),
        };
        let mut tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(worldkeep_auth::tls::client_provider());
        if let Some(path) = authority.filter(|_| url.starts_with("https:")) {
            let roots = worldkeep_auth::tls::read_certificates(path)?;
            let roots = roots
                .iter()
                .map(|root| Certificate::from_der(root).to_owned());
            tls = tls.root_certs(RootCerts::from(roots));
        }
        let config = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT));
        Ok(Self {
            url,
            credential: None,
            directory_id: None,
            timeout: REQUEST_TIMEOUT,
            agent: agent(config.build()),
        })
    }

    /// Signs in as an administrator, and trusts the world's authority, both from the directory `keys`.
    pub fn admin(node: &str, keys: &Path) -> Result<Self, ApiError> {
        Self::new(node, Some(&keys.join(AUTHORITY_CERTIFICATE_FILE)))?.as_admin(keys)
    }

    /// Signs in with the `admin.key` in the directory `keys`.
    pub fn as_admin(&self, keys: &Path) -> Result<Self, ApiError> {
        Ok(Self {
            credential: Some(Credential::AdminKey(Arc::new(Signer::for_admins(keys)?))),
            ..self.clone()
        })
    }

    /// The same node, as the holder of `token`.
    pub fn with_token(&self, token: &str) -> Self {
        Self {
            credential: Some(Credential::Token(token.to_owned())),
            ..self.clone()
        }
    }

    /// The same, but refused by any node whose keys are not in the directory that `keys` is in.
    pub fn only_beside(&self, keys: &Path) -> std::io::Result<Self> {
        Ok(Self {
            directory_id: Some(directory_id(keys)?),
            ..self.clone()
        })
    }

    /// The same, giving up on each request after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// The same, but sharing no connection with this one, so that a balancer chooses a node afresh.
    pub fn reconnected(&self) -> Self {
        Self {
            agent: agent(self.agent.config().clone()),
            ..self.clone()
        }
    }

    /// Starts with `http://` or `https://`.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The token that this would show now.
    pub fn token(&self) -> Option<String> {
        self.credential.as_ref().map(|credential| match credential {
            Credential::Token(token) => token.clone(),
            Credential::AdminKey(signer) => signer.sign("admin", ADMIN_TOKEN_LIFETIME),
        })
    }

    /// Gives up after three seconds, since a paused node accepts connections but never answers.
    pub fn status(&self) -> Result<Status, ApiError> {
        self.with_timeout(self.timeout.min(STATUS_TIMEOUT))
            .get("/v1/admin/status")
    }

    /// Makes a call under a new request ID. The answer's `outcome` says how it ended.
    pub fn call(&self, name: &str, arguments: Value) -> Result<Value, ApiError> {
        self.call_as(None, name, arguments)
    }

    /// Like [`Api::call`], under a request ID of the caller's choice. Repeating it is safe.
    pub fn call_as(
        &self,
        request_id: Option<&str>,
        name: &str,
        arguments: Value,
    ) -> Result<Value, ApiError> {
        let body = json!({ "arguments": arguments, "request_id": request_id });
        match self.change(&format!("/v1/call/{name}"), &body, "outcome") {
            // `outcome_unknown` leaves the call to be repeated.
            Err(ApiError::Refused { code, body, .. })
                if body["outcome"].is_string() && code != "outcome_unknown" =>
            {
                Ok(*body)
            }
            answer => answer,
        }
    }

    /// Runs a one-off query. The answer has `offset` and `rows`.
    pub fn query(&self, text: &str, parameters: Value) -> Result<Value, ApiError> {
        self.query_from(0, text, parameters)
    }

    /// A query whose answer shows the commit at `min_offset`, and perhaps later ones.
    pub fn query_from(
        &self,
        min_offset: u64,
        text: &str,
        parameters: Value,
    ) -> Result<Value, ApiError> {
        let mut body = json!({ "query": text, "parameters": parameters });
        // Without the field, the answer shows every commit that has been confirmed.
        if min_offset > 0 {
            body["min_offset"] = min_offset.into();
        }
        self.post("/v1/query", &body)
    }

    /// Publishes a module, and returns the report of its migration.
    pub fn publish(&self, module: &[u8], options: PublishOptions) -> Result<String, ApiError> {
        self.publish_after(None, module, options)
    }

    /// Like [`Api::publish`], but refused if `last` no longer names the world's last publish.
    pub fn publish_after(
        &self,
        last: Option<u64>,
        module: &[u8],
        options: PublishOptions,
    ) -> Result<String, ApiError> {
        let action = match last {
            _ if options.dry_run => "publish/dry-run".to_owned(),
            Some(last) => format!("publish/after/{last}"),
            None => "publish".to_owned(),
        };
        let path = format!(
            "/v1/admin/{action}?dry_run={}&allow_data_loss={}",
            options.dry_run,
            options.consent.join(",")
        );
        let patient = self.with_timeout(PUBLISH_PATIENCE + self.timeout);
        let answer = patient.change_with_bytes(&path, module, "report")?;
        Ok(answer["report"].as_str().unwrap_or_default().to_owned())
    }

    /// A `POST` of JSON that changes something. A proxy may answer with status 200 too, so success
    /// counts only if the answer has the field `proof`, as the node's does.
    pub fn change(&self, path: &str, body: &Value, proof: &str) -> Result<Value, ApiError> {
        self.change_with_bytes(path, body.to_string().as_bytes(), proof)
    }

    /// Like [`Api::change`], with any body.
    pub fn change_with_bytes(
        &self,
        path: &str,
        body: &[u8],
        proof: &str,
    ) -> Result<Value, ApiError> {
        self.check_proof(self.post_bytes(path, body)?, proof)
    }

    pub(crate) fn check_proof(&self, answer: Value, proof: &str) -> Result<Value, ApiError> {
        match answer.get(proof) {
            Some(_) => Ok(answer),
            None => Err(self.no_answer(format!(
                "what came has no `{proof}`, so it is not the node's"
            ))),
        }
    }

    /// Any `GET`, decoded from JSON.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        self.decode(&self.get_bytes(path)?)
    }

    /// Any `GET`, as it came.
    pub fn get_bytes(&self, path: &str) -> Result<Vec<u8>, ApiError> {
        self.finish(
            self.prepare(self.agent.get(format!("{}{path}", self.url)))
                .call(),
        )
    }

    /// Any `POST` of JSON.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &Value) -> Result<T, ApiError> {
        self.post_bytes(path, body.to_string().as_bytes())
    }

    /// Any `POST`.
    pub fn post_bytes<T: DeserializeOwned>(&self, path: &str, body: &[u8]) -> Result<T, ApiError> {
        self.decode(
            &self.finish(
                self.prepare(self.agent.post(format!("{}{path}", self.url)))
                    .send(body),
            )?,
        )
    }

    /// A `POST` of `length` bytes that may take any time. The caller must watch it for a stall.
    pub(crate) fn upload<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &mut dyn Read,
        length: u64,
    ) -> Result<T, ApiError> {
        let request = self.prepare(self.agent.post(format!("{}{path}", self.url)));
        let request = request.config().timeout_global(None).build();
        let request = request.header("content-length", length);
        self.decode(&self.finish(request.send(ureq::SendBody::from_reader(body)))?)
    }

    fn prepare<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        let mut request = request.config().timeout_global(Some(self.timeout)).build();
        let query = request.uri_ref().and_then(|uri| uri.query());
        if let Some(query) = query.map(str::to_owned) {
            request = request.header(QUERY_HEADER, query);
        }
        if let Some(id) = &self.directory_id {
            request = request.header(DIRECTORY_HEADER, id);
        }
        match self.token() {
            Some(token) => request.header("authorization", format!("Bearer {token}")),
            None => request,
        }
    }

    fn finish(
        &self,
        sent: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    ) -> Result<Vec<u8>, ApiError> {
        let mut response = sent.map_err(|error| match error {
            ureq::Error::Other(cause) if cause.is::<NotSent>() => ApiError::NoAnswer {
                url: self.url.clone(),
                cause: cause.to_string(),
                was_sent: false,
            },
            error => self.no_answer(error),
        })?;
        let status = response.status();
        let body = response
            .body_mut()
            .with_config()
            .limit(RESPONSE_BYTES_MAX)
            .read_to_vec();
        let body = body.map_err(|error| self.no_answer(error))?;
        if status.is_success() {
            return Ok(body);
        }
        let mut error = ApiError::refusal(status.as_u16(), &body)
            .unwrap_or_else(|| self.no_answer(format!("{status}, which is not the node's answer")));
        if let ApiError::Refused { message, .. } = &mut error {
            *message = self.explain(std::mem::take(message));
        }
        Err(error)
    }

    /// A node goes by the voters' clocks, or by its own until it has read those.
    fn explain(&self, refusal: String) -> String {
        let is_token_new = matches!(self.credential, Some(Credential::AdminKey(_)));
        if is_token_new && refusal.ends_with(&TokenError::Expired.to_string()) {
            let url = &self.url;
            return format!(
                "the time at {url} is over a day ahead of this machine's, so it takes a new token for expired"
            );
        }
        refusal
    }

    fn decode<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, ApiError> {
        serde_json::from_slice(body)
            .map_err(|error| self.no_answer(format!("unreadable JSON: {error}")))
    }

    fn no_answer(&self, cause: impl ToString) -> ApiError {
        ApiError::NoAnswer {
            url: self.url.clone(),
            cause: cause.to_string(),
            was_sent: true,
        }
    }
}

fn agent(config: ureq::config::Config) -> ureq::Agent {
    ureq::Agent::with_parts(config, MarkingConnector::default(), NumbersFirst::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_token_that_is_taken_for_expired_is_blamed_on_the_clocks() {
        let keys = tempfile::tempdir().unwrap();
        let key = keys.path().join("admin.key");
        std::fs::write(key, "7".repeat(64)).unwrap();
        let api = Api::admin("127.0.0.1:1", keys.path()).unwrap();
        let refusal = || format!("not signed in: {}", TokenError::Expired);
        assert!(api.explain(refusal()).contains("over a day ahead"));
        assert_eq!(api.with_token("old").explain(refusal()), refusal());
    }
}
