//! An administrator's changes to rows: a statement, or one batch of an import.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value as JsonValue, json};
use worldkeep_protocol::{Action, DECODED_BYTES_MAX, Edit, EditError, Found};
use worldkeep_query::{Catalog, EditStatement, contain_panic};
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, RequestId, Type};
use xxhash_rust::xxh3::xxh3_64;

use super::calls::{out_of_order, parse_request_id, refusal_error};
use super::error::{Answer, Json};
use super::extract::{Admin, Caller, JsonBody, Options, read_body};
use super::queries::bind;
use super::session::{PATIENCE, Session};
use super::{HttpError, Shared};

/// How often a statement reads its rows again, because a call changed one of them first.
const ATTEMPTS_MAX: usize = 20;
const ROWS_SHOWN_MAX: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EditBody {
    statement: String,
    parameters: Option<Map<String, JsonValue>>,
    #[serde(default)]
    dry_run: bool,
}

pub(super) async fn edit(
    State(gateway): Shared,
    Admin(caller): Admin,
    JsonBody(body): JsonBody<EditBody>,
) -> Answer {
    let query = bind(body.statement, body.parameters)?;
    let mut session = gateway.pool.take(&caller, None).await?;
    gateway
        .freshness
        .wait(&gateway.node, Duration::ZERO)
        .await?;
    session.refresh_schema().await?;
    let catalog = Catalog::new(&session.schema);
    let statement = contain_panic(|| EditStatement::parse(&catalog, &query))?;
    // A rejection comes back through the log, so the next read has the commit that caused it.
    for _ in 0..ATTEMPTS_MAX {
        let found = match statement.rows_query() {
            Some(query) => Some(session.query(query.clone()).await??),
            None => None,
        };
        let (mut answer, mut edit) = contain_panic(|| {
            (statement.edit(found.as_ref())).map(|edit| (rows_json(&edit), edit))
        })?;
        edit.dry_run = body.dry_run || edit.rows.is_empty();
        let id = session.next_request();
        answer["offset"] = match verdict(send(&mut session, id, &caller, edit).await?)? {
            Err(EditError::Outdated) => continue,
            offset => offset.map_err(rejection)?.into(),
        };
        gateway.pool.put(&caller, None, session);
        return Json::ok(answer);
    }
    let message = "calls keep changing the columns that this names; edit fewer rows at a time";
    Err(HttpError::new(StatusCode::CONFLICT, "refused", message))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ImportOptions {
    request_id: Option<String>,
}

pub(super) async fn import(
    State(gateway): Shared,
    Admin(caller): Admin,
    Options(options): Options<ImportOptions>,
    body: Body,
) -> Answer {
    let id = (options.request_id.as_deref().map(parse_request_id)).transpose()?;
    let body = read_body(body, Edit::BYTES_MAX).await?;
    let mut reader = Reader::new(&body);
    let (edit, _) =
        (reader.within(DECODED_BYTES_MAX, Edit::decode)).map_err(HttpError::bad_request)?;
    reader.finish().map_err(HttpError::bad_request)?;
    let stream = id.map(|id| id.stream);
    let mut session = gateway.pool.take(&caller, stream).await?;
    let id = id.unwrap_or(session.next_request());
    // Another node may have served the stream since, and this one not have heard yet.
    if id.sequence > session.next_sequence {
        session = Session::open(&gateway.node, &caller.token, stream).await?;
    }
    let outcome = send(&mut session, id, &caller, edit).await?;
    gateway.pool.put(&caller, stream, session);
    let offset = verdict(outcome)?;
    Json::ok(json!({ "offset": offset.map_err(rejection)? }))
}

/// Makes the edit under `id`, or finds how it ended if that has been done before.
async fn send(
    session: &mut Session,
    id: RequestId,
    caller: &Caller,
    edit: Edit,
) -> Result<Outcome, HttpError> {
    let (next, is_dry) = (session.next_request(), edit.dry_run);
    let edit = Box::new(Edit {
        by: caller.subject.clone(),
        ..edit
    });
    let in_doubt = |cause: &str| {
        let message = format!("{cause}; the edit may have been made, as request {id}");
        HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", message)
            .with("request_id", id.to_string())
            .with("retry", false)
    };
    // The high bit keeps it apart from an SDK's mark, and from that of a stream's end.
    let mark = xxh3_64(&edit.to_bytes()) | 1 << 63;
    if id.sequence > next.sequence {
        return Err(out_of_order(id, next));
    }
    if id.sequence < next.sequence {
        return match session.look_up(id).await? {
            (Found::Outcome(refused @ Outcome::Refused(_)), _) => Ok(refused),
            (Found::Outcome(outcome), origin) if origin.mark == mark => Ok(outcome),
            (Found::Outcome(_), _) => {
                let message = format!("request {id} was not this edit");
                Err(HttpError::new(StatusCode::CONFLICT, "id_taken", message))
            }
            (Found::Pending | Found::Gone, _) => Err(in_doubt("its outcome is not known")),
        };
    }
    match session
        .marked_request(Action::Edit(edit), Some(mark), PATIENCE)
        .await
    {
        Err(error) if !is_dry => Err(in_doubt(error.message())),
        ended => ended,
    }
}

/// Gives the commit's offset, which a dry run lacks.
fn verdict(outcome: Outcome) -> Result<Result<Option<u64>, EditError>, HttpError> {
    match outcome {
        Outcome::Committed { offset, .. } => Ok(Ok(Some(offset.0))),
        Outcome::Refused(Refusal::DryRun(_)) => Ok(Ok(None)),
        Outcome::Refused(refusal) => Err(refusal_error(&refusal).with("outcome", "refused")),
        Outcome::Rejected(error) => Ok(Err(
            EditError::from_bytes(&error).expect("the writer wrote it")
        )),
        Outcome::Failed(_) => unreachable!("an edit runs no logic"),
    }
}

fn rejection(error: EditError) -> HttpError {
    let answer = HttpError::new(StatusCode::CONFLICT, "refused", &error);
    match error {
        EditError::Row { position, .. } => answer.with("position", position),
        EditError::OtherShape | EditError::Outdated => answer,
    }
}

fn rows_json(edit: &Edit) -> JsonValue {
    let ty = Type::structure("", edit.shape.columns.clone());
    let rows = edit.rows.iter().take(ROWS_SHOWN_MAX).map(|row| {
        let [before, after] = row.sides().map(|row| row.map(|row| ty.json_of(row)));
        json!({ "before": before, "after": after })
    });
    json!({ "count": edit.rows.len(), "rows": rows.collect::<JsonValue>() })
}
