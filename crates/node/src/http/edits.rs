//! An administrator's changes to rows: a statement, or one batch of an import.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value as JsonValue, json};
use worldkeep_protocol::{Action, DECODED_BYTES_MAX, Edit, EditError};
use worldkeep_query::{Catalog, EditStatement};
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, Type};

use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, Caller, JsonBody, read_body};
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
    let statement = EditStatement::parse(&catalog, &query)?;
    // A rejection comes back through the log, so the next read has the commit that caused it.
    for _ in 0..ATTEMPTS_MAX {
        let found = match statement.rows_query() {
            Some(query) => Some(session.query(query.clone()).await??),
            None => None,
        };
        let mut edit = statement.edit(found.as_ref())?;
        edit.dry_run = body.dry_run || edit.rows.is_empty();
        let mut answer = rows_json(&edit);
        answer["offset"] = match send(&mut session, &caller, edit).await? {
            Err(EditError::Outdated) => continue,
            offset => offset.map_err(rejection)?.into(),
        };
        gateway.pool.put(&caller, None, session);
        return Json::ok(answer);
    }
    let message = "calls keep changing the columns that this names; edit fewer rows at a time";
    Err(HttpError::new(StatusCode::CONFLICT, "refused", message))
}

pub(super) async fn import(State(gateway): Shared, Admin(caller): Admin, body: Body) -> Answer {
    let body = read_body(body, Edit::BYTES_MAX).await?;
    let mut reader = Reader::new(&body);
    let (edit, _) =
        (reader.within(DECODED_BYTES_MAX, Edit::decode)).map_err(HttpError::bad_request)?;
    reader.finish().map_err(HttpError::bad_request)?;
    let mut session = gateway.pool.take(&caller, None).await?;
    let offset = send(&mut session, &caller, edit).await?;
    gateway.pool.put(&caller, None, session);
    Json::ok(json!({ "offset": offset.map_err(rejection)? }))
}

/// Gives the commit's offset, which a dry run lacks.
async fn send(
    session: &mut Session,
    caller: &Caller,
    edit: Edit,
) -> Result<Result<Option<u64>, EditError>, HttpError> {
    let (id, is_dry) = (session.next_request(), edit.dry_run);
    let edit = Box::new(Edit {
        by: caller.subject.clone(),
        ..edit
    });
    match session.request(Action::Edit(edit), PATIENCE).await {
        Ok(Outcome::Committed { offset, .. }) => Ok(Ok(Some(offset.0))),
        Ok(Outcome::Refused(Refusal::DryRun(_))) => Ok(Ok(None)),
        Ok(Outcome::Refused(refusal)) => Err(refusal_error(&refusal)),
        Ok(Outcome::Rejected(error)) => Ok(Err(
            EditError::from_bytes(&error).expect("the writer wrote it")
        )),
        Ok(Outcome::Failed(_)) => unreachable!("an edit runs no logic"),
        Err(error) if is_dry => Err(error),
        Err(error) => {
            let message = format!(
                "{}; the edit may have been made, as request {id}",
                error.message()
            );
            let error = HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", message);
            Err(error
                .with("request_id", id.to_string())
                .with("retry", false))
        }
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
