//! Reads who is asking, and what. A body is read only after its sender's token was checked.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use worldkeep_api::QUERY_HEADER;
use worldkeep_auth::{Holder, Scope};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Principal;

use super::body_room::BodyRoom;
use super::{Gateway, HttpError};
use crate::admission::AdmissionTicket;

pub(super) const JSON_BYTES_MAX: usize = 512 << 10;
const JSON_TIME_MAX: Duration = Duration::from_secs(20);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The holder of a valid token that is not limited.
pub(super) struct Caller {
    pub token: String,
    pub principal: Principal,
    pub subject: String,
}

/// The holder of an administrator's token that is not limited.
pub(super) struct Admin(pub Caller);

/// A [`Caller`], or the holder of a reading token. A handler that takes one must only read.
pub(super) struct ReadAccess(pub Caller);

/// An administrator, or the holder of a reading token.
pub(super) struct Observer;

/// An [`Observer`], or the holder of a token for metrics.
pub(super) struct Scraper;

/// Says which tokens an extractor takes: the least scope, and whether only an administrator's.
macro_rules! takes {
    ($name:ty, $scope:ident, admin: $admin:literal, $make:expr) => {
        impl FromRequestParts<Arc<Gateway>> for $name {
            type Rejection = HttpError;

            async fn from_request_parts(
                request: &mut Parts,
                gateway: &Arc<Gateway>,
            ) -> Result<Self, HttpError> {
                sign_in(request, gateway, Scope::$scope, $admin).map($make)
            }
        }
    };
}

takes!(Caller, Full, admin: false, |caller| caller);
takes!(Admin, Full, admin: true, Admin);
takes!(ReadAccess, Read, admin: false, ReadAccess);
takes!(Observer, Read, admin: true, |_| Observer);
takes!(Scraper, Metrics, admin: true, |_| Scraper);

fn sign_in(
    request: &Parts,
    gateway: &Gateway,
    least_scope: Scope,
    needs_admin: bool,
) -> Result<Caller, HttpError> {
    let credentials = request
        .headers
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '));
    let Some((_, token)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
    else {
        let advice = "send the header `Authorization: Bearer TOKEN`";
        return Err(CloseReason::Unauthenticated(advice.into()).into());
    };
    let (token, doorkeeper) = (token.trim(), &gateway.node.doorkeeper);
    let Holder {
        principal,
        scope,
        subject,
        ..
    } = doorkeeper.holder(token)?;
    let ticket = request.extensions.get::<Arc<AdmissionTicket>>();
    if let Some(limit) = ticket.and_then(|ticket| ticket.over_limit.as_ref())
        && !principal.admin
    {
        return Err(CloseReason::OverLimit(limit.to_string()).into());
    }
    let forbid = |problem| Err(HttpError::new(StatusCode::FORBIDDEN, "forbidden", problem));
    let token = match scope {
        _ if needs_admin && !principal.admin => {
            return forbid("this needs an administrator's token");
        }
        Scope::Metrics if scope < least_scope => return forbid("this token is limited to metrics"),
        Scope::Read if scope < least_scope => return forbid("this token is limited to reading"),
        // No session takes a limited token, so the node reads for its holder.
        Scope::Metrics | Scope::Read => doorkeeper.token_to_read_for(principal.identity),
        Scope::Full => token.to_owned(),
    };
    Ok(Caller {
        token,
        principal,
        subject,
    })
}

/// A body of JSON, whatever its content type says. An empty one counts as `{}`.
pub(super) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> Result<Self, HttpError> {
        let room = request.extensions().get::<Arc<BodyRoom>>().cloned();
        let room = room.expect("every request has its room");
        let body = read_parts(request.into_body(), JSON_BYTES_MAX, |part| {
            room.take_for(part)
        });
        let body = tokio::time::timeout(JSON_TIME_MAX, body).await;
        let body = body.map_err(|_| {
            HttpError::new(
                StatusCode::REQUEST_TIMEOUT,
                "bad_request",
                "the body came too slowly",
            )
        })??;
        let text = body
            .strip_prefix(BYTE_ORDER_MARK)
            .unwrap_or(&body)
            .trim_ascii();
        let parsed = worldkeep_api::read_json(if text.is_empty() { b"{}" } else { text });
        parsed
            .map(Self)
            .map_err(|error| HttpError::bad_request(format!("bad JSON body: {error}")))
    }
}

/// The body of a request that takes none, so that an option in it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Empty {}

pub(super) async fn read_body(body: Body, limit: usize) -> Result<Bytes, HttpError> {
    read_parts(body, limit, |_| Ok(())).await
}

pub(super) async fn next_part(body: &mut Body) -> Result<Option<Bytes>, HttpError> {
    let unread = |error| HttpError::bad_request(format!("cannot read the body: {error}"));
    let frame = body.frame().await.transpose().map_err(unread)?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Shows `admit` each part as it arrives.
async fn read_parts(
    mut body: Body,
    limit: usize,
    admit: impl Fn(&[u8]) -> Result<(), CloseReason>,
) -> Result<Bytes, HttpError> {
    let mut whole = Vec::new();
    while let Some(part) = next_part(&mut body).await? {
        if whole.len() + part.len() > limit {
            return Err(CloseReason::TooLarge {
                limit: limit as u64,
            }
            .into());
        }
        admit(&part)?;
        whole.extend_from_slice(&part);
    }
    Ok(whole.into())
}

/// The part of the URL after the question mark.
pub(super) struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Options<T> {
    type Rejection = HttpError;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let uri = uri_as_sent(&request.uri, &request.headers)?;
        let query = axum::extract::Query::try_from_uri(&uri).map_err(HttpError::bad_request)?;
        Ok(Self(query.0))
    }
}

/// An option that decides what a request changes has no default, since a proxy may have dropped it.
pub(super) fn required<T>(option: Option<T>, forms: &str) -> Result<T, HttpError> {
    option.ok_or_else(|| {
        HttpError::bad_request(format!(
            "this request needs {forms} in its URL; if a proxy drops that, repeat it in the header `{QUERY_HEADER}`"
        ))
    })
}

/// For the paths that take no [`Options`].
pub(super) async fn refuse_options(request: Request, next: Next) -> Result<Response, HttpError> {
    let uri = uri_as_sent(request.uri(), request.headers())?;
    match uri.query().unwrap_or_default() {
        "" => Ok(next.run(request).await),
        query => Err(HttpError::bad_request(format!(
            "this path takes no `?{query}` in its URL; any options that it has go in the JSON body"
        ))),
    }
}

/// A proxy may drop the query, so the commands repeat it in a header.
fn uri_as_sent(uri: &Uri, headers: &HeaderMap) -> Result<Uri, HttpError> {
    match headers.get(QUERY_HEADER) {
        Some(query) => Uri::try_from([b"/?", query.as_bytes()].concat())
            .map_err(|error| HttpError::bad_request(format!("{}: {error}", QUERY_HEADER))),
        None => Ok(uri.clone()),
    }
}

/// The one part of a path that varies.
pub(super) struct PathSegment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathSegment {
    type Rejection = HttpError;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let path = Path::from_request_parts(request, state).await;
        Ok(Self(path.map_err(HttpError::bad_request)?.0))
    }
}
