//! One attempt at a request, with its redirects. It only reports what happened: the writer decides
//! whether there is another.

use std::path::Path;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{
    ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, HeaderValue, LOCATION,
    TRANSFER_ENCODING, USER_AGENT,
};
use hyper::{Method, Version};
use tokio::sync::Mutex;
use url::Url;
use worldkeep_auth::{WorldKeys, web};
use worldkeep_config::OutgoingHost;
use worldkeep_logic::outgoing::{Filled, RESPONSE_BYTES_MAX, Response};
use worldkeep_schema::Timestamp;
use worldkeep_writer::{Attempt, AttemptError, AttemptResult};

use super::connections::{Connections, Resolver};
use super::failures::{self, in_words};
use super::secrets::Secrets;
use super::seen_values::SeenValues;
use crate::clock;

const REDIRECTS_MAX: usize = 5;

pub(super) struct Host {
    pub url: Url,
    connections: Connections,
    settings: OutgoingHost,
    seen_values: std::sync::Mutex<SeenValues>,
    /// Its answers are searched one at a time, so other hosts' attempts wait for one pass at most.
    cleaning: Mutex<()>,
}

impl Host {
    pub fn new(settings: &OutgoingHost, resolver: Resolver) -> Result<Host, String> {
        let is_bare = |url: &Url| {
            url.as_str() == format!("{}/", url.origin().ascii_serialization())
                && !url.as_str().contains('*')
        };
        let url = (Url::parse(&settings.host).ok().filter(is_bare)).ok_or(
            "`host` must be a scheme, one name and perhaps a port, such as https://api.example.com",
        )?;
        let host = Host {
            connections: Connections::new(&url, settings.ca.as_deref(), resolver)?,
            url,
            settings: settings.clone(),
            seen_values: Default::default(),
            cleaning: Mutex::default(),
        };
        host.read_secrets(Timestamp::default())?;
        Ok(host)
    }

    /// Takes up the values that its secrets had before this node started.
    pub fn remember_secrets(&mut self, data: &Path, keys: &WorldKeys) {
        self.seen_values = SeenValues::kept_in(data, self.url.as_str(), keys).into();
    }

    /// With the former values that the answer to a request of that time may quote. It learns them only so.
    pub fn read_secrets(&self, asked: Timestamp) -> Result<Secrets, String> {
        let mut secrets = Secrets::read(&self.settings.secrets)?;
        let mut seen = self.seen_values.lock().expect("nothing panics under it");
        seen.note(&secrets, clock::read().wall);
        seen.save();
        secrets.former = seen.former(asked);
        Ok(secrets)
    }

    pub async fn attempt(&self, attempt: &Attempt) -> AttemptResult {
        let secrets = (self.read_secrets(attempt.asked)).map_err(AttemptError::Passing)?;
        let timeout = attempt.request.timeout;
        let result = tokio::time::timeout(timeout, self.exchange(attempt, &secrets)).await;
        let late = |_| {
            Err(AttemptError::Passing(format!(
                "no answer within {timeout:?}"
            )))
        };
        let result = result.unwrap_or_else(late);
        let _turn = self.cleaning.lock().await;
        secrets.remove_from(result).await
    }

    async fn exchange(&self, attempt: &Attempt, secrets: &Secrets) -> AttemptResult {
        let Attempt {
            id, key, request, ..
        } = attempt;
        let filled = Filled::new(request, key, |name| {
            let unknown = || AttemptError::Final(format!("{} has no secret `{name}`", id.host));
            secrets.get(name).ok_or_else(unknown)
        })?;
        // Another parser chose the host, so this one must agree before a secret goes there.
        let url = Url::parse(&filled.url).ok().filter(|url| self.has(url));
        let (mut url, method) = (url.zip(request.method.parse::<Method>().ok()))
            .ok_or_else(|| AttemptError::Final("the URL is not valid".into()))?;
        let mut redirects = 0;
        loop {
            let message =
                message(&method, &url, &filled).map_err(|it| AttemptError::Final(in_words(&it)))?;
            let answer = self.connections.send(message, attempt).await?;
            match redirect_of(&answer, &method).and_then(|it| url.join(it).ok()) {
                Some(next) if self.has(&next) && redirects < REDIRECTS_MAX => url = next,
                _ => return read(answer).await,
            }
            redirects += 1;
        }
    }

    fn has(&self, url: &Url) -> bool {
        (url.scheme(), url.authority()) == (self.url.scheme(), self.url.authority())
    }
}

fn message(
    method: &Method,
    url: &Url,
    filled: &Filled,
) -> hyper::http::Result<hyper::Request<Full<Bytes>>> {
    let mut builder = hyper::Request::builder().method(method).uri(url.as_str());
    for (name, value) in &filled.headers {
        builder = builder.header(name, &value[..]);
    }
    // Some hosts want the length even of an empty body.
    if [Method::POST, Method::PUT, Method::PATCH].contains(method) || !filled.body.is_empty() {
        builder = builder.header(CONTENT_LENGTH, filled.body.len());
    }
    let mut message = builder.body(filled.body.clone().into())?;
    for (name, value) in [
        (ACCEPT, "*/*"),
        (ACCEPT_ENCODING, "identity"),
        (USER_AGENT, web::USER_AGENT),
    ] {
        (message.headers_mut().entry(name)).or_insert(HeaderValue::from_static(value));
    }
    Ok(message)
}

/// Where to send the same request instead. A redirect that asks for a GET in its place is not
/// followed, since the game would take that one's answer for its own.
fn redirect_of<'a>(answer: &'a hyper::Response<Incoming>, method: &Method) -> Option<&'a str> {
    let keeps_method = match answer.status().as_u16() {
        301 | 302 => method != Method::POST,
        303 => [Method::GET, Method::HEAD].contains(method),
        307 | 308 => true,
        _ => false,
    };
    let location = answer.headers().get(LOCATION).filter(|_| keeps_method)?;
    str::from_utf8(location.as_bytes()).ok()
}

async fn read(answer: hyper::Response<Incoming>) -> AttemptResult {
    let (parts, mut frames) = answer.into_parts();
    let headers = (parts.headers.iter()).map(|(name, value)| (name.to_string(), text_of(value)));
    let mut head = Response {
        status: parts.status.as_u16(),
        headers: headers.collect(),
        body: Vec::new(),
    };
    let is_chunked = |it: &HeaderValue| it.as_bytes().to_ascii_lowercase().ends_with(b"chunked");
    let ends_with_connection = parts.version < Version::HTTP_2
        && frames.size_hint().exact().is_none()
        && !(parts.headers.get_all(TRANSFER_ENCODING).iter().next_back()).is_some_and(is_chunked);
    let mut body = Vec::new();
    while let Some(frame) = frames.frame().await {
        let frame = frame.map_err(|it| failures::of_body(&it, &head, ends_with_connection))?;
        let chunk = frame.into_data().unwrap_or_default();
        if body.len() + chunk.len() > RESPONSE_BYTES_MAX {
            return Err(AttemptError::TooLarge(head));
        }
        body.extend_from_slice(&chunk);
    }
    // Secrets can be found only in the plain body.
    match web::decompress(&parts.headers, &body, RESPONSE_BYTES_MAX) {
        Ok(None) => {}
        Ok(Some(plain)) => {
            let outdated = [CONTENT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING];
            (head.headers).retain(|(name, _)| outdated.iter().all(|it| it != name.as_str()));
            body = plain;
        }
        Err(problem) => return Err(AttemptError::Unreadable(head, problem)),
    }
    Ok(Response { body, ..head })
}

/// What is not UTF-8 is read as Latin-1. A secret that lost one letter here would not be recognised.
fn text_of(value: &HeaderValue) -> String {
    let latin = |_| value.as_bytes().iter().copied().map(char::from).collect();
    String::from_utf8(value.as_bytes().into()).unwrap_or_else(latin)
}
