//! HTTP requests to other services. `docs/guide/outgoing-http.md` is the manual.
//!
//! ```
//! use worldkeep_module::http::{Request, secret};
//! use worldkeep_module::prelude::*;
//!
//! #[call]
//! pub fn redeem(cx: &Context, receipt: String) -> Result<()> {
//!     let request = Request::post("https://store.example/verify")
//!         .header("authorization", "Bearer " + secret("STORE_KEY"))
//!         .form("receipt", receipt);
//!     cx.fetch(request, &Settle { player: cx.caller() })?;
//!     Ok(())
//! }
//!
//! #[call(timer)]
//! fn settle(cx: &Context, player: Identity) -> Result<()> {
//!     info!(cx, "{player} got {}", cx.response()?.status);
//!     Ok(())
//! }
//!
//! module! { calls: [Redeem, Settle] }
//! # fn main() {}
//! ```

use crate::abi::{Op, Subject};
use crate::declare::decode;
use crate::{Context, Handler, Result, TimerId};
use std::borrow::Cow;
use std::ops::Add;
use std::time::Duration;
use worldkeep_schema::{Access, Codec};

impl Context<'_> {
    /// Sends a request once this call has committed, and runs `then` once with the answer, which it
    /// reads with [`response`](Context::response). [`cancel`](Context::cancel) takes the id.
    ///
    /// The error says that the request is malformed or too large, or that too many wait for its host.
    pub fn fetch<C: Handler>(&self, request: Request, then: &C) -> Result<TimerId> {
        const {
            assert!(
                matches!(C::ACCESS, Access::Timer),
                "the call that takes an answer must be a #[call(timer)], so that no client can make it"
            );
        }
        let write = |out: &mut Vec<u8>| {
            (C::POSITION, request).encode(out);
            then.encode(out);
        };
        self.request(Op::Fetch, Subject::default(), write, value_or_error)
    }

    /// The answer for which this call runs, whatever its status. The error says why there is none; the
    /// host may have acted on the request all the same.
    pub fn response(&self) -> Result<Response> {
        self.request(Op::Response, Subject::default(), |_| (), value_or_error)
    }
}

fn value_or_error<T: Codec>(count: u32, output: &[u8]) -> Result<T> {
    match count {
        0 => Err(decode(output)),
        _ => Ok(decode(output)),
    }
}

/// What [`Context::fetch`] sends. Worlds store it in this encoding.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
#[must_use = "nothing is sent until it is given to `cx.fetch`"]
pub struct Request {
    pub method: String,
    pub url: Text,
    pub headers: Vec<(String, Text)>,
    pub body: Text,
    pub timeout: Duration,
    pub retry_for: Duration,
}

impl Request {
    pub fn new(method: &str, url: impl Into<Text>) -> Self {
        Request {
            method: method.to_ascii_uppercase(),
            url: url.into(),
            headers: Vec::new(),
            body: Text::default(),
            timeout: Duration::from_secs(10),
            retry_for: Duration::from_secs(3600),
        }
    }

    pub fn get(url: impl Into<Text>) -> Self {
        Request::new("GET", url)
    }

    pub fn post(url: impl Into<Text>) -> Self {
        Request::new("POST", url)
    }

    /// Adds a parameter to the URL, and escapes it.
    pub fn query(mut self, name: &str, value: impl Into<Text>) -> Self {
        self.drop_fragment();
        let starts_query = |part: &Part| matches!(part, Part::Plain(it) if it.contains(&b'?'));
        let has_query = self.url.0.iter().any(starts_query);
        self.url = self.url + if has_query { "&" } else { "?" } + field(name, value.into());
        self
    }

    /// Nothing from a `#` on is ever sent, so a parameter must not follow one.
    fn drop_fragment(&mut self) {
        for (index, part) in self.url.0.iter_mut().enumerate() {
            if let Part::Plain(text) = part
                && let Some(start) = text.iter().position(|&it| it == b'#')
            {
                text.truncate(start);
                return self.url.0.truncate(index + 1);
            }
        }
    }

    /// Replaces any header of that name.
    pub fn header(mut self, name: &str, value: impl Into<Text>) -> Self {
        let name = name.to_ascii_lowercase();
        self.headers.retain(|(each, _)| *each != name);
        self.headers.push((name, value.into()));
        self
    }

    pub fn body(mut self, body: impl Into<Text>) -> Self {
        self.body = body.into();
        self
    }

    /// Sets a body that is JSON already, and its content type.
    pub fn json(self, body: impl Into<Text>) -> Self {
        self.header("content-type", "application/json").body(body)
    }

    /// Adds a field to a body that is a form, and escapes it.
    pub fn form(mut self, name: &str, value: impl Into<Text>) -> Self {
        let separator = if self.body.0.is_empty() { "" } else { "&" };
        self.body = self.body + separator + field(name, value.into());
        self.header("content-type", "application/x-www-form-urlencoded")
    }

    /// How long one attempt may take: 10 s unless it is set, and a minute at most.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self
    }

    /// For how long after the call a failed attempt gets another: an hour unless it is set, and a
    /// week at most.
    pub fn retry_for(mut self, time: Duration) -> Self {
        self.retry_for = time;
        self
    }
}

fn field(name: &str, value: Text) -> Text {
    let parts = value.0.into_iter().map(|part| match part {
        Part::Plain(bytes) => Part::Plain(escape(bytes).into()),
        Part::Secret(name) => Part::EscapedSecret(name),
        other => other,
    });
    Text::from(escape(name)) + "=" + Text(parts.collect())
}

/// Percent-encodes text, as for one segment of a URL's path.
pub fn escape(text: impl AsRef<[u8]>) -> String {
    let mut escaped = String::new();
    for &byte in text.as_ref() {
        let digit = |value: u8| char::from(b"0123456789ABCDEF"[usize::from(value)]);
        match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
            true => escaped.push(byte.into()),
            false => escaped.extend(['%', digit(byte >> 4), digit(byte & 15)]),
        }
    }
    escaped
}

/// Text or bytes, with places that the node fills as it sends them. Join pieces with `+`.
///
/// No string stands for such a place, so nothing that a player writes can draw a secret in.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Text(#[doc(hidden)] pub Vec<Part>);

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
#[doc(hidden)]
pub enum Part {
    Plain(Vec<u8>),
    Secret(String),
    EscapedSecret(String),
    Key,
}

/// Stands for the secret that the voters' settings give the request's host under this name.
pub fn secret(name: &str) -> Text {
    Text(vec![Part::Secret(name.into())])
}

/// Stands for the request's key against repeats, for a host that wants it elsewhere than in `Idempotency-Key`.
pub fn request_key() -> Text {
    Text(vec![Part::Key])
}

impl<T: AsRef<[u8]>> From<T> for Text {
    fn from(plain: T) -> Self {
        Text(vec![Part::Plain(plain.as_ref().into())])
    }
}

impl<T: Into<Text>> Add<T> for Text {
    type Output = Text;

    fn add(mut self, more: T) -> Text {
        self.0.extend(more.into().0);
        self
    }
}

impl Add<Text> for &str {
    type Output = Text;

    fn add(self, more: Text) -> Text {
        Text::from(self) + more
    }
}

/// A host's answer. Worlds store it in this encoding.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Response {
    pub status: u16,
    pub headers: Vec<(String, String)>,
    pub body: Vec<u8>,
}

impl Response {
    /// Whether the status is from 200 to 299.
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// The first header of this name, in any case.
    pub fn header(&self, name: &str) -> Option<&str> {
        let mut headers = self.headers.iter();
        headers.find_map(|(each, value)| each.eq_ignore_ascii_case(name).then_some(&**value))
    }

    /// The body, with U+FFFD for any bytes that are not UTF-8.
    pub fn text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self.body)
    }
}
