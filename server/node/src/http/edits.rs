//! An administrator's changes to rows: a statement, one batch of an import, or whole tables.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value as JsonValue, json};
use worldkeep_parts::CommittedPart;
use worldkeep_protocol::{
    Action, DECODED_BYTES_MAX, Edit, EditError, Origin, Query, Replacement, RowEdit,
};
use worldkeep_query::{Catalog, EditStatement, contain_panic};
use worldkeep_schema::{Codec, Offset, Outcome, Reader, Refusal, RequestId, Schema, Type};
use xxhash_rust::xxh3::xxh3_64;

use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody, Options, read_body, required};
use super::queries::bind;
use super::requests::{
    RequestKind, as_outcome, parse_request_id, unknown, unknown_until_cancelled,
};
use super::session::{HttpSession, PATIENCE};
use super::{Gateway, HttpError, Shared};
use crate::threads::visit;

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
    has_id: bool,
}

impl Statement<'_> {
    /// The edit that it comes to on this node, which reads in slices. That spares the writer a
    /// statement that is wrong, too large or finds nothing. The outer error is the session's.
    async fn try_out(
        &self,
        session: &mut HttpSession,
    ) -> Result<Result<(JsonValue, Edit, bool), HttpError>, HttpError> {
        let catalog = Catalog::new(&session.schema);
        let statement = match contain_panic(|| EditStatement::parse(&catalog, &self.query)) {
            Ok(statement) => statement,
            Err(error) => return Ok(Err(error.into())),
        };
        let found = match statement.rows_query() {
            Some(query) => Some(session.query(query.clone()).await?),
            None => None,
        };
        Ok(found.transpose().and_then(|found| {
            contain_panic(|| {
                let edit = statement.edit(found.as_ref())?;
                let ty = Type::structure("", edit.shape.columns.clone());
                let rows = rows_json(&ty, edit.rows.iter().map(RowEdit::sides));
                let has_found = found.is_some_and(|found| found.count > 0);
                Ok((
                    json!({ "count": edit.rows.len(), "rows": rows }),
                    edit,
                    has_found,
                ))
            })
        }))
    }

    /// The rows that the writer changed, as this node applied them. It may have forgotten them.
    async fn committed_rows(&self, offset: Offset, value: &[u8]) -> Option<JsonValue> {
        let (_by, count) = <(String, u64)>::from_bytes(value).ok()?;
        let copy = move |committed: &mut CommittedPart| {
            let changes = Vec::from_iter(committed.changes_at(offset)?.take(ROWS_SHOWN_MAX));
            let ty = match changes.first() {
                Some(change) => committed.world()?.schema().table(change.table)?.row_type(),
                None => Type::unit(),
            };
            let sides = changes
                .iter()
                .map(|it| [it.old, it.new].map(|row| row.map(<[u8]>::to_vec)));
            Some((ty, Vec::from_iter(sides)))
        };
        let (ty, sides) = visit(&self.gateway.node.router.committed, copy).await?;
        let sides = sides
            .iter()
            .map(|sides| sides.each_ref().map(Option::as_deref));
        Some(json!({ "count": count, "rows": rows_json(&ty, sides) }))
    }
}

impl RequestKind for Statement<'_> {
    async fn make(&self, session: &mut HttpSession) -> Result<Answer, HttpError> {
        let Gateway {
            freshness, node, ..
        } = self.gateway;
        freshness.wait(node, Duration::ZERO).await?;
        session.refresh_schema().await?;
        let (tried, edit, has_found) = match self.try_out(session).await? {
            Ok(tried) => tried,
            Err(error) => return Ok(Err(error)),
        };
        let (by, dry_run) = (self.by.to_owned(), self.dry_run || edit.rows.is_empty());
        // Calls may have changed what was found since, so the writer looks again.
        let action = match has_found {
            true => Action::Statement {
                statement: Box::new(self.query.clone()),
                by,
                dry_run,
            },
            false => Action::Edit(Box::new(Edit {
                by,
                dry_run,
                ..edit
            })),
        };
        let in_doubt = if self.has_id {
            unknown
        } else {
            unknown_until_cancelled
        };
        let id = session.next_request();
        let outcome = send(session, (action, dry_run), self.mark, in_doubt).await?;
        let rows = match &outcome {
            _ if dry_run || !has_found => tried,
            Outcome::Committed { offset, value } => {
                (self.committed_rows(*offset, value).await).unwrap_or_else(|| json!({}))
            }
            _ => json!({ "count": 0, "rows": [] }),
        };
        Ok(Ok(describe(id, outcome, rows)))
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

impl ImportOptions {
    /// A batch that had lost its ID would run again when it is repeated.
    fn id(&self, dry_run: bool) -> Result<Option<RequestId>, HttpError> {
        match self.request_id.as_deref() {
            None if dry_run => Ok(None),
            id => parse_request_id(required(id, "`?request_id=ID`")?).map(Some),
        }
    }
}

pub(super) async fn import(
    State(gateway): Shared,
    Admin(caller): Admin,
    Options(options): Options<ImportOptions>,
    body: Body,
) -> Answer {
    let mut edit: Edit = read_encoded(body, Edit::BYTES_MAX).await?;
    let id = options.id(edit.dry_run)?;
    edit.by = caller.subject.clone();
    let batch = Batch {
        mark: mark_of(&edit.to_bytes()),
        dry_run: edit.dry_run,
        action: Action::Edit(Box::new(edit)),
    };
    gateway.settle(&caller, id, &batch).await
}

pub(super) async fn replace(
    State(gateway): Shared,
    Admin(caller): Admin,
    Options(options): Options<ImportOptions>,
    body: Body,
) -> Answer {
    let mut tables: Replacement = read_encoded(body, Replacement::BYTES_MAX).await?;
    let id = options.id(tables.dry_run)?;
    tables.by = caller.subject.clone();
    let batch = Batch {
        mark: mark_of(&tables.to_bytes()),
        dry_run: tables.dry_run,
        action: Action::Replace(Box::new(tables)),
    };
    gateway.settle(&caller, id, &batch).await
}

async fn read_encoded<T: Codec>(body: Body, bytes_max: usize) -> Result<T, HttpError> {
    let body = read_body(body, bytes_max).await?;
    let mut reader = Reader::new(&body);
    let (value, _) =
        (reader.within(DECODED_BYTES_MAX, T::decode)).map_err(HttpError::bad_request)?;
    reader.finish().map_err(HttpError::bad_request)?;
    Ok(value)
}

struct Batch {
    action: Action,
    dry_run: bool,
    mark: u64,
}

impl Batch {
    fn describe(&self, id: RequestId, outcome: Outcome) -> Json {
        let answer = match (&self.action, &outcome) {
            (Action::Edit(_), Outcome::Refused(Refusal::DryRun(effect))) => {
                json!({ "effect": effect })
            }
            (_, Outcome::Refused(Refusal::DryRun(report))) => json!({ "report": report }),
            (Action::Replace(_), Outcome::Committed { value, .. }) => {
                json!({ "report": <(String, String)>::from_bytes(value).ok().map(|it| it.1) })
            }
            _ => json!({}),
        };
        describe(id, outcome, answer)
    }
}

impl RequestKind for Batch {
    async fn make(&self, session: &mut HttpSession) -> Result<Answer, HttpError> {
        let id = session.next_request();
        let outcome = send(
            session,
            (self.action.clone(), self.dry_run),
            self.mark,
            unknown,
        )
        .await?;
        Ok(Ok(self.describe(id, outcome)))
    }

    fn has_mark(&self, mark: u64, _: &Schema) -> Option<bool> {
        Some(mark == self.mark)
    }

    fn recall(&self, id: RequestId, outcome: Outcome, _: Origin, _: &Schema) -> Json {
        self.describe(id, outcome)
    }
}

/// The high bit keeps it apart from an SDK's mark.
fn mark_of(request: &[u8]) -> u64 {
    xxh3_64(request) | 1 << 63
}

async fn send(
    session: &mut HttpSession,
    (action, is_dry): (Action, bool),
    mark: u64,
    in_doubt: fn(RequestId, &HttpError) -> HttpError,
) -> Result<Outcome, HttpError> {
    let id = session.next_request();
    let sending = session.marked_request(action, Some(mark), PATIENCE);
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
            EditError::TooLarge => refusal(&error.to_string()).with("too_large", true),
            EditError::OtherShape | EditError::Outdated | EditError::Replacement(_) => {
                refusal(&error.to_string())
            }
            EditError::Statement(error) => error.into(),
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

/// The first of the rows that change.
fn rows_json<'r>(ty: &Type, sides: impl Iterator<Item = [Option<&'r [u8]>; 2]>) -> JsonValue {
    let changed = sides.filter(|[before, after]| before != after);
    let rows = changed.take(ROWS_SHOWN_MAX).map(|sides| {
        let [before, after] = sides.map(|row| row.map(|row| ty.json_of(row)));
        json!({ "before": before, "after": after })
    });
    rows.collect()
}
