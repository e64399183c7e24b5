//! An administrator's changes to rows: a statement, or one batch of an import.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value as JsonValue, json};
use worldkeep_protocol::{Action, DECODED_BYTES_MAX, Edit, EditError, Origin, Query};
use worldkeep_query::{Catalog, EditStatement, contain_panic};
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, RequestId, Schema, Type};
use xxhash_rust::xxh3::xxh3_64;

use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody, Options, read_body};
use super::queries::bind;
use super::requests::{Request, as_outcome, parse_request_id, unknown, unknown_until_cancelled};
use super::session::{PATIENCE, Session};
use super::{Gateway, HttpError, Shared};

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
    request_id: Option<String>,
}

pub(super) async fn edit(
    State(gateway): Shared,
    Admin(caller): Admin,
    JsonBody(body): JsonBody<EditBody>,
) -> Answer {
    let id = (body.request_id.as_deref().map(parse_request_id)).transpose()?;
    let mut text = json!([body.statement, body.parameters, body.dry_run]);
    text.sort_all_objects();
    let statement = Statement {
        gateway: &gateway,
        mark: mark_of(text.to_string().as_bytes()),
        query: bind(body.statement, body.parameters)?,
        by: &caller.subject,
        dry_run: body.dry_run,
        has_id: id.is_some(),
    };
    gateway.settle(&caller, id, &statement).await
}

struct Statement<'a> {
    gateway: &'a Gateway,
    mark: u64,
    query: Query,
    by: &'a str,
    dry_run: bool,
    /// Each attempt uses up an ID, so a caller that chooses its IDs makes the attempts.
    has_id: bool,
}

impl Statement<'_> {
    /// The edit that it comes to now, and its rows as the answer shows them. The outer error is
    /// the session's.
    async fn read(
        &self,
        session: &mut Session,
        statement: &EditStatement<'_>,
    ) -> Result<Result<(JsonValue, Edit), HttpError>, HttpError> {
        let found = match statement.rows_query() {
            Some(query) => Some(session.query(query.clone()).await?),
            None => None,
        };
        Ok(found.transpose().and_then(|found| {
            Ok(contain_panic(|| {
                (statement.edit(found.as_ref())).map(|edit| (rows_json(&edit), edit))
            })?)
        }))
    }
}

impl Request for Statement<'_> {
    async fn make(&self, session: &mut Session) -> Result<Answer, HttpError> {
        let Gateway {
            freshness, node, ..
        } = self.gateway;
        freshness.wait(node, Duration::ZERO).await?;
        session.refresh_schema().await?;
        let catalog = Catalog::new(&session.schema);
        let statement = match contain_panic(|| EditStatement::parse(&catalog, &self.query)) {
            Ok(statement) => statement,
            Err(error) => return Ok(Err(error.into())),
        };
        let mut attempts_left = if self.has_id { 1 } else { ATTEMPTS_MAX };
        // A rejection comes back through the log, so the next read has the commit that caused it.
        loop {
            let (rows, mut edit) = match self.read(session, &statement).await? {
                Ok(read) => read,
                Err(error) => return Ok(Err(error)),
            };
            edit.dry_run = self.dry_run || edit.rows.is_empty();
            edit.by = self.by.to_owned();
            let in_doubt = if self.has_id {
                unknown
            } else {
                unknown_until_cancelled
            };
            let id = session.next_request();
            let outcome = send(session, edit, self.mark, in_doubt).await?;
            attempts_left -= 1;
            if attempts_left == 0 || rejection(&outcome) != Some(EditError::Outdated) {
                return Ok(Ok(describe(id, outcome, rows)));
            }
        }
    }

    fn has_mark(&self, mark: u64, _: &Schema) -> Option<bool> {
        Some(mark == self.mark)
    }

    fn recall(&self, id: RequestId, outcome: Outcome, _: Origin, _: &Schema) -> Json {
        describe(id, outcome, json!({}))
    }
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
    let by = caller.subject.clone();
    let edit = Edit { by, ..edit };
    let mark = mark_of(&edit.to_bytes());
    gateway.settle(&caller, id, &Batch { edit, mark }).await
}

struct Batch {
    edit: Edit,
    mark: u64,
}

impl Request for Batch {
    async fn make(&self, session: &mut Session) -> Result<Answer, HttpError> {
        let id = session.next_request();
        let outcome = send(session, self.edit.clone(), self.mark, unknown).await?;
        Ok(Ok(describe(id, outcome, json!({}))))
    }

    fn has_mark(&self, mark: u64, _: &Schema) -> Option<bool> {
        Some(mark == self.mark)
    }

    fn recall(&self, id: RequestId, outcome: Outcome, _: Origin, _: &Schema) -> Json {
        describe(id, outcome, json!({}))
    }
}

/// The high bit keeps it apart from an SDK's mark.
fn mark_of(request: &[u8]) -> u64 {
    xxh3_64(request) | 1 << 63
}

async fn send(
    session: &mut Session,
    edit: Edit,
    mark: u64,
    in_doubt: fn(RequestId, &HttpError) -> HttpError,
) -> Result<Outcome, HttpError> {
    let (id, is_dry) = (session.next_request(), edit.dry_run);
    let sending = session.marked_request(Action::Edit(Box::new(edit)), Some(mark), PATIENCE);
    (sending.await).map_err(|error| if is_dry { error } else { in_doubt(id, &error) })
}

/// A success adds to `answer` the commit's offset, which a dry run lacks.
fn describe(id: RequestId, outcome: Outcome, mut answer: JsonValue) -> Json {
    if let Some(error) = rejection(&outcome) {
        let refusal = |message: &str| HttpError::new(StatusCode::CONFLICT, "refused", message);
        let error = match error {
            EditError::Row { position, .. } => {
                refusal(&error.to_string()).with("position", position)
            }
            EditError::OtherShape => refusal(&error.to_string()),
            EditError::Outdated => refusal(
                "calls keep changing the columns that this names; edit fewer rows at a time",
            )
            .with("retry", true),
        };
        return as_outcome(id, "rejected", error);
    }
    answer["request_id"] = id.to_string().into();
    (answer["outcome"], answer["offset"]) = match outcome {
        Outcome::Committed { offset, .. } => ("committed".into(), offset.0.into()),
        Outcome::Refused(Refusal::DryRun(_)) => ("unchanged".into(), JsonValue::Null),
        Outcome::Refused(refusal) => return as_outcome(id, "refused", refusal_error(&refusal)),
        // An edit runs no logic, so this is a call whose mark is the same by chance.
        Outcome::Rejected(_) | Outcome::Failed(_) => {
            let message = format!("request {id} was not this edit");
            let error = HttpError::new(StatusCode::CONFLICT, "id_taken", message);
            return as_outcome(id, "id_taken", error);
        }
    };
    Json(StatusCode::OK, answer)
}

fn rejection(outcome: &Outcome) -> Option<EditError> {
    match outcome {
        Outcome::Rejected(error) => EditError::from_bytes(error).ok(),
        _ => None,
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
