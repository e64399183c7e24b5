//! Makes a request at most once under its ID, whether it is a call, a cancellation or an edit.
//!
//! Repeating it, on any node, gives the first outcome and runs nothing. An error without an
//! `outcome` means that this sending ran nothing, unless it is `outcome_unknown`.

use std::time::Duration;

use axum::http::StatusCode;
use worldkeep_protocol::{Found, Origin};
use worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX;
use worldkeep_schema::{Outcome, Refusal, RequestId, Schema};
use worldkeep_state::{Stream, is_early_stream};

use super::borrowed_session::BorrowedSession;
use super::error::{Answer, Json};
use super::extract::Caller;
use super::session::HttpSession;
use super::{Gateway, HttpError};
use crate::node::Node;
use crate::threads::visit;

/// For a look-up in place of a request that could not be made, which has had its own wait.
const LOOK_UP_PATIENCE: Duration = Duration::from_secs(2);

/// One kind of request.
pub(super) trait RequestKind {
    /// Makes it under the session's next ID. After the outer error the session is of no further
    /// use. The inner one is the request's.
    async fn make(&self, session: &mut HttpSession) -> Result<Answer, HttpError>;

    /// Whether `make` would say that the ID is still unused.
    fn leaves_id_unused(&self, _: &Schema) -> bool {
        false
    }

    fn is_cancellation(&self) -> bool {
        false
    }

    /// Whether the request with this mark was this one. `None` if any request will do.
    fn has_mark(&self, mark: u64, schema: &Schema) -> Option<bool>;

    /// The answer for an outcome that an earlier sending had.
    fn recall(&self, id: RequestId, outcome: Outcome, origin: Origin, schema: &Schema) -> Json;
}

impl Gateway {
    /// Makes the request under `id`, or under a new ID, unless that ID has been used.
    pub(super) async fn settle(
        &self,
        caller: &Caller,
        id: Option<RequestId>,
        request: &impl RequestKind,
    ) -> Answer {
        let stream = id.map(|id| id.stream);
        let mut session = match id {
            None => self.pool.take_unique(caller).await?,
            Some(id) => match self.session_for(caller, id, request).await {
                Ok(session) => session,
                Err(error) => return self.without_stream(caller, id, request, error).await,
            },
        };
        if id.is_none() && request.leaves_id_unused(&session.schema) {
            self.freshen(&mut session).await?;
        }
        let id = id.unwrap_or(session.next_request());
        let mut answer = attempt(&self.node, &mut session, id, request).await;
        if session.was_superseded && stream.is_some() {
            // The first attempt may have run, so only an outcome is certain from here on.
            let in_doubt = |error| unknown(id, &error);
            session = match self.pool.reopen(caller, id.stream).await {
                Ok(session) => session,
                Err(error) => {
                    return (self.without_stream(caller, id, request, error).await)
                        .map_err(in_doubt);
                }
            };
            answer = (attempt(&self.node, &mut session, id, request).await).map_err(in_doubt);
        }
        let answer = answer?;
        self.pool.put(caller, stream, session);
        answer
    }

    /// A session that was kept open may not know yet of a commit that another node has confirmed, so
    /// it denies nothing before this. Returns whether it may have learned more.
    async fn freshen(&self, session: &mut BorrowedSession) -> Result<bool, HttpError> {
        if !session.is_fresh {
            self.freshness.wait(&self.node, Duration::ZERO).await?;
            session.refresh_schema().await?;
        }
        Ok(!session.is_fresh)
    }

    async fn session_for(
        &self,
        caller: &Caller,
        id: RequestId,
        request: &impl RequestKind,
    ) -> Result<BorrowedSession, HttpError> {
        let session = self.pool.take_for_call(caller, Some(id.stream)).await?;
        // Another node may have served the stream since, and this one not have heard yet. So the
        // caller is told that the ID is unused only after asking the primary.
        let is_next = id.sequence == session.next_sequence;
        if id.sequence > session.next_sequence
            || is_next && (session.is_full() || request.leaves_id_unused(&session.schema))
        {
            return self.pool.reopen(caller, id.stream).await;
        }
        Ok(session)
    }

    /// The answer when the ID's stream could not be taken over.
    async fn without_stream(
        &self,
        caller: &Caller,
        id: RequestId,
        request: &impl RequestKind,
        error: HttpError,
    ) -> Answer {
        let is_gone = error.body["code"] == "stream_gone";
        if !is_gone && error.body["code"] != "unavailable" {
            return Err(error);
        }
        // Its outcome may be known all the same, as when the stream has ended, or a client that is
        // online holds it.
        let looking = tokio::time::timeout(LOOK_UP_PATIENCE, self.look_up(caller, id, request));
        if let Ok(Ok(answer)) = looking.await
            && answer.1["outcome"] != "pending"
            && !(is_gone && answer.1["code"] == "gone")
        {
            return Ok(answer);
        }
        if !is_gone {
            return Err(error);
        }
        let message = format!(
            "the stream has expired, has ended or is not this caller's; request {id} will not run now, but may have if it was sent before"
        );
        Ok(as_outcome(id, "gone", error.with("message", message)))
    }

    pub(super) async fn look_up(
        &self,
        caller: &Caller,
        id: RequestId,
        request: &impl RequestKind,
    ) -> Answer {
        let mut session = self.pool.take(caller, None).await?;
        let mut found = session.look_up(id).await?;
        if matches!(found.0, Found::Pending | Found::Gone) && self.freshen(&mut session).await? {
            found = session.look_up(id).await?;
        }
        let answer = judge(request, id, found, &session.schema);
        self.pool.put(caller, None, session);
        Ok(answer)
    }
}

/// The errors are as those of [`RequestKind::make`].
async fn attempt(
    node: &Node,
    session: &mut HttpSession,
    id: RequestId,
    request: &impl RequestKind,
) -> Result<Answer, HttpError> {
    if id.sequence < session.next_sequence {
        let found = session.look_up(id).await?;
        return Ok(Ok(judge(request, id, found, &session.schema)));
    }
    if session.has_ended {
        return Ok(Ok(ended(id)));
    }
    if id.sequence > session.next_sequence {
        return answer_skip(node, session, id, request).await;
    }
    if session.is_full() {
        let message = format!(
            "request {id} cannot run or be cancelled until the stream's own client has acknowledged \
             some of its {REQUESTS_IN_FLIGHT_MAX} outcomes"
        );
        let error = HttpError::new(StatusCode::TOO_MANY_REQUESTS, "over_limit", message);
        return Ok(Err(error));
    }
    request.make(session).await
}

/// The caller has skipped IDs by mistake, or had used them in a history that was erased. Then it
/// must not be told the next ID, or it would give one ID to two requests.
async fn answer_skip(
    node: &Node,
    session: &mut HttpSession,
    id: RequestId,
    request: &impl RequestKind,
) -> Result<Answer, HttpError> {
    let out_of_order = |message| HttpError::new(StatusCode::CONFLICT, "out_of_order", message);
    // The session has just been opened through the primary, so this node is in the present history.
    let last_break = visit(&node.router.committed, move |committed| {
        Some(committed.world()?.last_break_of(id.stream))
    });
    let reloading = || HttpError::unavailable("it is loading the world");
    let Some(last_break) = last_break.await.ok_or_else(reloading)? else {
        let next = session.next_request();
        let error = out_of_order(format!("request {id} cannot run before {next}"));
        return Ok(Err(error.with("next_request_id", next.to_string())));
    };
    // The end would take a game's outcomes and saved calls from it, and an SDK notices an erased
    // history by itself. Back ends cancel such calls, also before any has run.
    let may_be_a_games = session.keeps_an_sdks_outcome()
        || request.is_cancellation() && !session.keeps_a_workers_outcome();
    // A worker that has committed since was level with its stream, or is repeating its erased calls.
    if may_be_a_games || session.has_committed_after(last_break) {
        return Ok(Err(out_of_order(format!(
            "request {id} has not run, and cannot while an earlier ID of its stream is unused; if you \
             skipped none, a restore or a rollback has erased some of your requests, so take a new stream"
        ))));
    }
    session.end_stream().await?;
    Ok(Ok(ended(id)))
}

fn ended(id: RequestId) -> Json {
    let message = format!(
        "the stream has ended, since a request skipped IDs that a restore or a rollback may have \
         erased; request {id} will not run now, but may have if it was sent before; take a new stream"
    );
    let error = HttpError::new(StatusCode::GONE, "stream_gone", message);
    as_outcome(id, "gone", error)
}

/// The answer for an ID that an earlier request may have used.
pub(super) fn judge(
    request: &impl RequestKind,
    id: RequestId,
    (found, origin): (Found, Origin),
    schema: &Schema,
) -> Json {
    let error =
        |status, code, message: &str| as_outcome(id, code, HttpError::new(status, code, message));
    let outcome = match found {
        _ if origin.mark == Stream::END_MARK => return ended(id),
        Found::Outcome(outcome) => outcome,
        Found::Pending => {
            let message = "it has no outcome yet, and may still run";
            return error(StatusCode::SERVICE_UNAVAILABLE, "pending", message);
        }
        Found::Gone => {
            let message = "its outcome is not kept, or is not this caller's; it will not run now, but may have run";
            return error(StatusCode::GONE, "gone", message);
        }
    };
    match (request.has_mark(origin.mark, schema), &outcome) {
        // A cancellation is of the ID, whatever request it was meant for.
        (None, _) | (_, Outcome::Refused(Refusal::Cancelled)) => {}
        // Release 0.1.0 kept no marks. A refusal holds for any request under its ID, but one that
        // ran may have been another.
        (_, Outcome::Refused(_)) if origin.mark == 0 => {}
        _ if origin.mark == 0 => {
            let message = format!(
                "request {id} ended under release 0.1.0, which did not record which call it was; this call \
                 will not run now, but may have; if the ID was this call's, look it up to see how it ended"
            );
            return error(StatusCode::GONE, "gone", &message);
        }
        (Some(true), _) => {}
        (Some(false), _) => {
            let message = format!(
                "request {id} was another call or edit, or had other arguments; look it up to see how it ended"
            );
            return error(StatusCode::CONFLICT, "id_taken", &message);
        }
    }
    request.recall(id, outcome, origin, schema)
}

pub(super) fn parse_request_id(text: &str) -> Result<RequestId, HttpError> {
    let advice =
        "a request ID is STREAM-SEQUENCE, such as 12-1; get a stream from POST /v1/streams";
    RequestId::parse(text).ok_or_else(|| HttpError::bad_request(advice))
}

/// For a request that its caller may repeat under `id`.
pub(super) fn unknown(id: RequestId, cause: &HttpError) -> HttpError {
    if cause.body["code"] == "outcome_unknown" {
        return cause.clone();
    }
    let message = format!(
        "{}; request {id} may have run, so repeat it only under that ID",
        cause.message()
    );
    HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", message)
        .with("request_id", id.to_string())
}

/// For a request that is not to be repeated. Its ID is named, unless another world may issue it too.
pub(super) fn unknown_until_cancelled(id: RequestId, cause: &HttpError) -> HttpError {
    let message = format!(
        "{}; the request may have run, or still run",
        cause.message()
    );
    if is_early_stream(id.stream) {
        return HttpError::in_doubt(message);
    }
    HttpError::in_doubt(format!(
        "{message}, until POST /v1/requests/{id}/cancel settles it"
    ))
    .with("request_id", id.to_string())
}

pub(super) fn as_outcome(id: RequestId, outcome: &str, error: HttpError) -> Json {
    let HttpError { status, body } = error
        .with("request_id", id.to_string())
        .with("outcome", outcome);
    Json(status, body)
}
