//! Sends the S3 library's requests, and repeats them through passing faults.
//!
//! The library's own retries wait only seconds, and leave out `RequestTimeout`. Longer ones would be
//! just as patient with a mistyped endpoint.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions, HeaderMap, HeaderValue};
use reqwest::Method;
use reqwest::header::IF_NONE_MATCH;

use crate::terminal::progress;

/// Enough for a part at 1 Mbit/s.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(300);
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const WAIT_SECONDS: [f32; 10] = [0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 10.0, 10.0, 10.0, 15.0];
const SHORT_WAITS: usize = 2;
/// A repeat has the first try's signature, which S3 takes for 15 minutes.
const LAST_TRY_AFTER: Duration = Duration::from_secs(700);
/// An answer is given up if it has not begun after this long, and the time to send the request at 1 Mbit/s.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
const BYTES_PER_SECOND_MIN: u32 = 125_000;
const PASSING_CODES: [&str; 6] = [
    "ConditionalRequestConflict",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];

#[derive(Clone, Debug, Default)]
pub(super) struct Connector {
    history: Arc<History>,
    headers: HeaderMap,
    tries_once: bool,
}

#[derive(Debug, Default)]
struct History {
    /// Until then, a connection that fails more likely means a wrong address.
    has_connected: AtomicBool,
    /// The requests that tidy up after that do not wait as long again.
    has_given_up: AtomicBool,
}

impl Connector {
    pub fn without_retries() -> Self {
        Connector {
            tries_once: true,
            ..Connector::default()
        }
    }

    /// Its requests fail if the object exists.
    pub fn only_if_absent(&self) -> Self {
        let mut connector = self.clone();
        (connector.headers).insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        connector
    }

    fn client(&self, options: &ClientOptions) -> anyhow::Result<reqwest::Client> {
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let allow_http = allow_http.unwrap_or_default().to_lowercase();
        let needs_tls = !["true", "1", "on", "yes", "y"].contains(&allow_http.as_str());
        Ok(worldkeep_auth::web::client(needs_tls)?
            .https_only(needs_tls)
            .default_headers(self.headers.clone())
            .connect_timeout(CONNECT_TIME_MAX)
            .timeout(REQUEST_TIME_MAX)
            .build()?)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self
            .client(options)
            .map_err(|error| object_store::Error::Generic {
                store: "S3",
                source: error.into(),
            })?;
        Ok(HttpClient::new(Sender {
            client,
            history: Arc::clone(&self.history),
            tries_once: self.tries_once,
        }))
    }
}

#[derive(Debug)]
struct Sender {
    client: reqwest::Client,
    history: Arc<History>,
    tries_once: bool,
}

pub(super) fn has_code(body: &str, code: &str) -> bool {
    body.contains(&format!("<Code>{code}</Code>"))
}

/// Whether an answer that may be an error tells of a passing fault.
pub(super) fn may_pass(status: u16, body: &str) -> bool {
    matches!(status, 408 | 429 | 500 | 502..) || PASSING_CODES.iter().any(|it| has_code(body, it))
}

impl Sender {
    /// Gives the whole answer, and whether it tells of a passing fault.
    async fn try_once(&self, request: &HttpRequest) -> Result<(HttpResponse, bool), HttpError> {
        let time_max = match *request.method() {
            // Completing an upload can take minutes.
            Method::POST => REQUEST_TIME_MAX,
            _ => {
                let bytes = request.body().content_length() as u64;
                ANSWER_TIME_MAX + Duration::from_secs(bytes) / BYTES_PER_SECOND_MIN
            }
        };
        let answer = tokio::time::timeout(time_max, self.client.call(request.clone())).await;
        let answer = answer.map_err(|_| {
            let error =
                std::io::Error::other(format!("no answer came in {} s", time_max.as_secs()));
            HttpError::new(HttpErrorKind::Timeout, error)
        });
        let (head, body) = answer??.into_parts();
        let body = body.bytes().await?;
        // The POST that completes an upload can fail after its status has been sent.
        let may_be_error = !head.status.is_success() || request.method() == Method::POST;
        let may_pass =
            may_be_error && may_pass(head.status.as_u16(), &String::from_utf8_lossy(&body));
        Ok((HttpResponse::from_parts(head, body.into()), may_pass))
    }
}

#[async_trait::async_trait]
impl HttpService for Sender {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.tries_once {
            return Ok(self.try_once(&request).await?.0);
        }
        let History {
            has_connected,
            has_given_up,
        } = &*self.history;
        let (start, mut waits) = (Instant::now(), 0);
        loop {
            let (answer, fault) = match self.try_once(&request).await {
                Ok((answer, may_pass)) => {
                    let fault = may_pass.then(|| answer.status().to_string());
                    (Ok(answer), fault)
                }
                Err(error) if error.kind() == HttpErrorKind::InvalidRequest => return Err(error),
                Err(error) => {
                    let fault = Some(error.to_string());
                    (Err(error), fault)
                }
            };
            let is_unreached =
                (answer.as_ref()).is_err_and(|it| it.kind() == HttpErrorKind::Connect);
            has_connected.fetch_or(!is_unreached, Relaxed);
            // The answer to a HEAD has no code, so a passing 400 looks like that of an expired key.
            let is_unexplained = request.method() == Method::HEAD
                && answer.as_ref().is_ok_and(|it| it.status() == 400);
            let Some(fault) = fault.or(is_unexplained.then(|| "400 Bad Request".into())) else {
                return answer;
            };
            let waits_max =
                match !is_unexplained && has_connected.load(Relaxed) && !has_given_up.load(Relaxed)
                {
                    true => WAIT_SECONDS.len(),
                    false => SHORT_WAITS,
                };
            if waits >= waits_max || start.elapsed() > LAST_TRY_AFTER {
                has_given_up.store(true, Relaxed);
                return answer;
            }
            if waits >= SHORT_WAITS {
                progress(&format!("S3: {fault}; trying again"));
            }
            tokio::time::sleep(Duration::from_secs_f32(WAIT_SECONDS[waits])).await;
            waits += 1;
        }
    }
}
