//! Reads who is asking, and what. A body is read only after its sender's token was checked.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Principal;

use super::body_room::BodyRoom;
use super::{Gateway, HttpError};
use crate::admission::Ticket;

pub(super) const JSON_BYTES_MAX: usize = 512 << 10;
const JSON_TIME_MAX: Duration = Duration::from_secs(20);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The holder of a valid token.
pub(super) struct Caller {
    pub token: String,
    pub principal: Principal,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, HttpError> {
        let credentials = request
            .headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '));
        let Some((_, token)) =
            credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        else {
            return Err(CloseReason::Unauthenticated(
                "send the header `Authorization: Bearer TOKEN`".into(),
            )
            .into());
        };
        let principal = gateway.node.doorkeeper.verify(token.trim())?;
        match request
            .extensions
            .get::<Arc<Ticket>>()
            .and_then(|ticket| ticket.over_limit.as_ref())
        {
            Some(limit) if !principal.admin => {
                Err(CloseReason::OverLimit(limit.to_string()).into())
            }
            _ => Ok(Self {
                token: token.trim().to_owned(),
                principal,
            }),
        }
    }
}

/// The holder of a token signed with the administrators' key.
pub(super) struct Admin(pub Caller);

impl FromRequestParts<Arc<Gateway>> for Admin {
    type Rejection = HttpError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, HttpError> {
        match Caller::from_request_parts(request, gateway).await? {
            caller if caller.principal.admin => Ok(Self(caller)),
            _ => Err(HttpError::new(
                StatusCode::FORBIDDEN,
                "forbidden",
                "this needs an administrator's token",
            )),
        }
    }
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
        let parsed = worldkeep_admin::read_json(if text.is_empty() { b"{}" } else { text });
        parsed
            .map(Self)
            .map_err(|error| HttpError::bad_request(format!("bad JSON body: {error}")))
    }
}

pub(super) async fn read_body(body: Body, limit: usize) -> Result<Bytes, HttpError> {
    read_parts(body, limit, |_| Ok(())).await
}

/// Shows `admit` each part as it arrives.
async fn read_parts(
    mut body: Body,
    limit: usize,
    admit: impl Fn(&[u8]) -> Result<(), CloseReason>,
) -> Result<Bytes, HttpError> {
    let mut whole = Vec::new();
    while let Some(frame) = body.frame().await {
        let unread = |error| HttpError::bad_request(format!("cannot read the body: {error}"));
        let part = frame.map_err(unread)?.into_data().unwrap_or_default();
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
        let query =
            axum::extract::Query::try_from_uri(&request.uri).map_err(HttpError::bad_request)?;
        Ok(Self(query.0))
    }
}
