//! Checks the HTTP requests that a module asks for, and fills them in when they are sent.

use crate::TimerId;
use http::{HeaderName, HeaderValue, Method, Uri};
use std::convert::Infallible;
use std::time::Duration;
pub use worldkeep_module::http::escape;
use worldkeep_module::http::{Part, Text};
use worldkeep_schema::{CallId, Codec};
use worldkeep_state::{OutgoingSummary, Transaction, TransactionError};

pub use worldkeep_module::http::{Request, Response};

/// Each counts the headers too.
pub const REQUEST_BYTES_MAX: usize = 128 << 10;
pub const RESPONSE_BYTES_MAX: usize = 256 << 10;
const URL_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;
const TIMEOUT_MAX: Duration = Duration::from_secs(60);
const RETRY_FOR_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// For each host.
const WAITING_MAX: usize = 100_000;

const KEY_HEADER: &str = "idempotency-key";
/// These could take a secret to another site, or bring it back in a form that is not recognised.
const RESERVED_HEADERS: [&str; 9] = [
    "accept-encoding",
    "connection",
    "content-length",
    "expect",
    "host",
    "range",
    "te",
    "transfer-encoding",
    "upgrade",
];

/// A request with its key and its secrets in their places. It has no `Debug`, so that none is logged.
pub struct Filled {
    pub url: String,
    pub headers: Vec<(String, Vec<u8>)>,
    pub body: Vec<u8>,
}

impl Filled {
    pub fn new<E>(
        request: &Request,
        key: &str,
        secret: impl Fn(&str) -> Result<String, E>,
    ) -> Result<Filled, E> {
        let fill = |text: &Text| {
            let mut bytes = Vec::new();
            for part in &text.0 {
                match part {
                    Part::Plain(plain) => bytes.extend_from_slice(plain),
                    Part::Secret(name) => bytes.extend(secret(name)?.bytes()),
                    Part::EscapedSecret(name) => bytes.extend(escape(secret(name)?).bytes()),
                    Part::Key => bytes.extend(key.bytes()),
                }
            }
            Ok(bytes)
        };
        let mut headers = Vec::new();
        for (name, value) in &request.headers {
            headers.push((name.to_ascii_lowercase(), fill(value)?));
        }
        if headers.iter().all(|(name, _)| name != KEY_HEADER) {
            headers.push((KEY_HEADER.into(), key.into()));
        }
        Ok(Filled {
            url: String::from_utf8_lossy(&fill(&request.url)?).into(),
            headers,
            body: fill(&request.body)?,
        })
    }

    /// With a [`stand_in`] for each secret.
    pub fn without_secrets(request: &Request, key: &str) -> Filled {
        let Ok(filled) = Filled::new(request, key, |name| Ok::<_, Infallible>(stand_in(name)));
        filled
    }
}

/// What shows in a secret's place. It needs no escaping in a URL or in JSON.
pub fn stand_in(name: &str) -> String {
    format!("~{}~", escape(name))
}

/// The inner error is the module's to handle.
pub(crate) fn ask(
    transaction: &mut Transaction<'_>,
    request: &Request,
    then: (CallId, &[u8]),
) -> Result<Result<TimerId, String>, TransactionError> {
    let encoded = request.to_bytes();
    Ok(match check(request, encoded.len()) {
        Ok(summary) if transaction.world().outgoing_count_for(&summary.host) < WAITING_MAX => {
            Ok(TimerId(transaction.ask_outgoing(summary, encoded, then)?))
        }
        Ok(_) => Err(format!("{WAITING_MAX} requests already wait for this host")),
        Err(problem) => Err(format!("the request cannot be sent: {problem}")),
    })
}

/// A game may pass the error on to a player, so it quotes no value.
fn check(request: &Request, bytes: usize) -> Result<OutgoingSummary, String> {
    let at_most = |what, count: usize, limit| match count <= limit {
        true => Ok(()),
        false => Err(format!("it has {count} {what}, over the limit of {limit}")),
    };
    at_most("bytes", bytes, REQUEST_BYTES_MAX)?;
    at_most("headers", request.headers.len(), HEADERS_MAX)?;
    let Filled { url, headers, .. } = Filled::without_secrets(request, "~request_key~");
    at_most("bytes in its URL", url.len(), URL_BYTES_MAX)?;
    if request.timeout.is_zero() || request.timeout > TIMEOUT_MAX {
        return Err(format!(
            "its timeout must be above 0 and at most {TIMEOUT_MAX:?}"
        ));
    }
    if request.retry_for > RETRY_FOR_MAX {
        return Err("it can be retried for a week at most".into());
    }
    let method = request.method.parse::<Method>();
    if !method.is_ok_and(|it| it != Method::CONNECT && it != Method::TRACE) {
        return Err("its method is not valid, or is CONNECT or TRACE".into());
    }
    for (name, value) in &headers {
        if name.parse::<HeaderName>().is_err() {
            return Err("a header's name is not valid".into());
        } else if RESERVED_HEADERS.contains(&&**name) {
            return Err(format!("a game cannot set the header `{name}`"));
        } else if HeaderValue::from_bytes(value).is_err() {
            return Err(format!("the header `{name}` has a control character"));
        }
    }
    let host = host_of(&url)?;
    if has_dot_segment(&url) {
        return Err("its path has a segment that is `.` or `..`".into());
    }
    Ok(OutgoingSummary {
        host,
        method: request.method.clone(),
        url,
        ..OutgoingSummary::default()
    })
}

/// No escaping hides one from the sender or the host, so a player named `..` would reach another path.
fn has_dot_segment(url: &str) -> bool {
    let before_query = &url[..url.find(['?', '#']).unwrap_or(url.len())];
    let plain = before_query.to_ascii_lowercase().replace("%2e", ".");
    (plain.split(['/', '\\'])).any(|segment| matches!(segment, "." | ".."))
}

/// A URL's scheme, name and port in one spelling, such as `https://store.example`.
pub fn host_of(url: &str) -> Result<String, String> {
    let (scheme, usual_port) = match url.split_once("://") {
        Some((scheme, _)) if scheme.eq_ignore_ascii_case("https") => ("https", ":443"),
        Some((scheme, _)) if scheme.eq_ignore_ascii_case("http") => ("http", ":80"),
        _ => return Err("the URL must start with https:// or http://".into()),
    };
    let uri = url.parse::<Uri>().map_err(|error| {
        format!("the URL is not valid ({error}); `query` and `escape` encode values")
    })?;
    let authority = uri.authority().map_or("", |it| it.as_str());
    if authority.is_empty() || authority.len() > 260 || authority.contains(['@', '~']) {
        return Err("the URL needs a host's name, with no user, password or secret in it".into());
    }
    let authority = authority.strip_suffix(usual_port).unwrap_or(authority);
    Ok(format!("{scheme}://{}", authority.to_ascii_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_module::http::{request_key, secret};

    #[test]
    fn a_host_has_one_spelling_and_a_bad_request_is_refused_with_the_cause() {
        let host = |request: Request| check(&request, request.to_bytes().len()).map(|it| it.host);
        for (url, expected) in [
            ("HTTPS://Store.Example:443/a@b", "https://store.example"),
            ("https://a.example/.../.a/..%2F?b=/../", "https://a.example"),
            ("http://[::1]:8080?x", "http://[::1]:8080"),
            ("https://a.example:80#@b.example", "https://a.example:80"),
        ] {
            assert_eq!(host(Request::get(url)).unwrap(), expected);
        }
        let get = || Request::get("https://a.example");
        for (request, expected) in [
            (Request::get("file:///etc/passwd"), "must start with"),
            (Request::get("https://a.example/a b"), "not valid"),
            (Request::get("https://a.example@b.example"), "no user"),
            (Request::get("https://a." + secret("S") + "/"), "or secret"),
            (Request::get("https://a.example/a/../b"), "`..`"),
            (Request::get("https://a.example/a/.?b"), "`..`"),
            (Request::get(r"https://a.example/a\%2E%2e"), "`..`"),
            (Request::new("trace", "https://a.example"), "its method"),
            (get().header("Host", "b.example"), "cannot set"),
            (get().header("a", "b\r\nhost: c"), "control character"),
            (get().header("a b", ""), "name is not valid"),
            (get().body(vec![0; REQUEST_BYTES_MAX]), "over the limit"),
            (get().query("a", " ".repeat(3000)), "in its URL"),
            (get().timeout(Duration::MAX), "its timeout"),
            (get().retry_for(Duration::MAX), "a week"),
        ] {
            let problem = host(request).unwrap_err();
            assert!(problem.contains(expected), "{problem}");
        }
    }

    #[test]
    fn a_parameter_is_not_lost_behind_a_fragment() {
        let request = Request::get("https://a.example/b#c?" + secret("S")).query("d", "e");
        assert_eq!(check(&request, 0).unwrap().url, "https://a.example/b?d=e");
    }

    #[test]
    fn no_bytes_from_a_module_make_the_check_panic() {
        let request = (Request::post("https://a.example:1/" + secret("S")))
            .header("id", request_key())
            .form("a", secret("T"));
        let mut random = fastrand::Rng::with_seed(1);
        let checked = (0..20_000).filter_map(|_| {
            let mut bytes = request.to_bytes();
            for _ in 0..random.u8(1..4) {
                let at = random.usize(..bytes.len());
                bytes[at] = random.u8(..);
            }
            check(&Request::from_bytes(&bytes).ok()?, bytes.len()).ok()
        });
        assert!(checked.count() > 1000);
    }
}
