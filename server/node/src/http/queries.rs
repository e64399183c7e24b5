//! One-off queries and the schema, as far as the caller may see them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Map, Value as JsonValue, json};
use worldkeep_protocol::{FRAME_BYTES_MAX, MESSAGE_BYTES_MAX, Query, Rows};
use worldkeep_query::{Summary, contain_panic};
use worldkeep_schema::{
    Access, Codec, Field, Reader, Schema, TableKind, Type, Value, Visibility, limits,
};

use super::borrowed_session::BorrowedSession;
use super::error::Json;
use super::extract::{Caller, Empty, JSON_BYTES_MAX, JsonBody, Options, ReadAccess};
use super::freshness::READ_AGE_MAX;
use super::large_answers::Text;
use super::{Gateway, HttpError, Shared, scans};

/// Larger results are turned into JSON off the threads that answer handshakes.
const INLINE_BYTES_MAX: usize = 4 << 10;
/// An administrator's summary that no index has answered by then goes through the whole table.
const SCAN_AFTER: Duration = Duration::from_millis(200);
const ANSWER_BYTES_MAX: usize = 64 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct QueryBody {
    query: String,
    parameters: Option<Map<String, JsonValue>>,
    #[serde(default)]
    min_offset: u64,
}

struct Found {
    rows: Rows,
    /// Whether they are a summary's result, and not its input.
    is_folded: bool,
}

pub(super) async fn query(
    State(gateway): Shared,
    ReadAccess(caller): ReadAccess,
    JsonBody(body): JsonBody<QueryBody>,
) -> Result<Response, HttpError> {
    let summary = contain_panic(|| Summary::parse(&body.query).transpose())?;
    let query = bind(body.query, body.parameters)?;
    let asked = (&query, summary.as_ref());
    let age = match body.min_offset {
        0 => Duration::ZERO,
        _ => READ_AGE_MAX,
    };
    let mut rows = read(&gateway, &caller, asked, age).await?;
    // A refusal has no offset, and may be due to older rows or an older schema.
    if rows.as_ref().map_or(0, |it| it.rows.offset.0) < body.min_offset {
        rows = read(&gateway, &caller, asked, Duration::ZERO).await?;
    }
    let Found { rows, is_folded } = rows?;
    let summary = summary.filter(|_| !is_folded);
    if rows.offset.0 < body.min_offset {
        let message = format!(
            "the world is at offset {}, and has no offset {}",
            rows.offset, body.min_offset
        );
        return Err(HttpError::new(
            StatusCode::CONFLICT,
            "unknown_offset",
            message,
        ));
    }
    let (bytes, share) = (rows.rows.len(), gateway.node.load_budget.http.clone());
    let answer = gateway.node.large_answers.begin(caller.principal);
    let (text, own_answer) = (answer.text(), Arc::clone(&answer));
    // A summary's text can be many times as long as its rows.
    let is_inline = bytes * summary.as_ref().map_or(1, |_| 8) <= INLINE_BYTES_MAX;
    let is_admin = caller.principal.admin;
    let write = move || {
        contain_panic(|| match summary {
            Some(summary) if is_inline => rows_json(&summary.fold(&rows)?, text),
            Some(summary) => {
                let folded = summary.fold_within(&rows, &share, is_admin)?;
                let _room = own_answer.reserve(folded.rows.capacity())?;
                rows_json(&folded, text)
            }
            None => rows_json(&rows, text),
        })
    };
    let text = match is_inline {
        true => write()?,
        false => {
            let room = answer.reserve(bytes)?;
            let making = tokio::task::spawn_blocking(move || (write(), room).0);
            making.await.expect("a panic ends the process")?
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], text).into_response())
}

pub(super) fn bind(
    text: String,
    parameters: Option<Map<String, JsonValue>>,
) -> Result<Query, HttpError> {
    let mut query = Query::new(text);
    for (name, json) in parameters.unwrap_or_default() {
        let value = Value::parameter_from_json(&json)
            .map_err(|problem| HttpError::bad_request(format!("parameter `{name}`: {problem}")))?;
        query = query.bind(name, value);
    }
    Ok(query)
}

/// The rows, or the query's own refusal, follow every commit that is older than `age`.
async fn read(
    gateway: &Gateway,
    caller: &Caller,
    asked @ (query, summary): (&Query, Option<&Summary>),
    age: Duration,
) -> Result<Result<Found, HttpError>, HttpError> {
    loop {
        let session = session_to_read(gateway, caller, age).await?;
        let mut plain = Box::pin(read_plain(gateway, caller, asked, session));
        let Some(summary) = summary.filter(|_| caller.principal.admin) else {
            return plain.await;
        };
        let early = match tokio::time::timeout(SCAN_AFTER, &mut plain).await {
            Ok(Ok(Err(refusal))) if refusal.body["code"] == "query_too_large" => Some(refusal),
            Ok(result) => return result,
            Err(_) => None,
        };
        let planned = scans::plan(&gateway.node, (query, summary), caller.principal.identity);
        let scan = match (planned.await?, early) {
            (None, Some(refusal)) => return Ok(Err(refusal)),
            (None, None) => return plain.await,
            (Some(scan), _) => scan,
        };
        drop(plain);
        if let Some(rows) = scan.run(&gateway.node).await? {
            return Ok(Ok(Found {
                rows,
                is_folded: true,
            }));
        }
    }
}

async fn read_plain(
    gateway: &Gateway,
    caller: &Caller,
    (query, summary): (&Query, Option<&Summary>),
    mut session: BorrowedSession,
) -> Result<Result<Found, HttpError>, HttpError> {
    let count_query = |schema: &Schema| summary?.count_query(schema);
    let for_schema = |schema: &Schema| {
        let text = count_query(schema).or_else(|| Some(summary?.rows_query(schema)));
        Query {
            text: text.unwrap_or_else(|| query.text.clone()),
            ..query.clone()
        }
    };
    // A session hears of a new schema before any answer under it, but perhaps not before it asks.
    let rows = loop {
        let asked = for_schema(&session.schema);
        let rows = session.query(asked.clone()).await?;
        if asked.text == for_schema(&session.schema).text {
            break rows;
        }
    };
    let is_folded = count_query(&session.schema).is_some();
    gateway.pool.put(caller, None, session);
    Ok(rows.map(|rows| Found { rows, is_folded }))
}

/// What it reads follows every commit that is older than `age`.
async fn session_to_read(
    gateway: &Gateway,
    caller: &Caller,
    age: Duration,
) -> Result<BorrowedSession, HttpError> {
    let session = gateway.pool.take(caller, None).await?;
    if !session.is_fresh {
        gateway.freshness.wait(&gateway.node, age).await?;
    }
    Ok(session)
}

/// Written row by row, since a tree of JSON values takes many times the memory of its text.
fn rows_json(rows: &Rows, mut text: Text) -> Result<Body, HttpError> {
    let columns: JsonValue = rows
        .shape
        .columns
        .iter()
        .map(|column| column.name.as_str())
        .collect();
    text.push(&format!(
        r#"{{"offset":{},"columns":{columns},"rows":["#,
        rows.offset
    ))?;
    let (ty, mut reader) = (
        Type::structure("", rows.shape.columns.clone()),
        Reader::new(&rows.rows),
    );
    for number in 0..rows.count {
        let row = Value::read(&ty, &mut reader).expect("this node wrote the rows");
        text.push(if number > 0 { "," } else { "" })?;
        text.push(&row.to_json(&ty).to_string())?;
        if text.bytes() > ANSWER_BYTES_MAX {
            let message =
                format!("the answer is over {ANSWER_BYTES_MAX} bytes of JSON; ask for less");
            return Err(HttpError::new(
                StatusCode::BAD_REQUEST,
                "query_too_large",
                message,
            ));
        }
    }
    text.push("]}\n")?;
    Ok(text.into_body(std::time::Instant::now()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SchemaOptions {
    /// In the protocol's encoding, for tools that generate bindings.
    #[serde(default)]
    binary: bool,
}

pub(super) async fn schema(
    State(gateway): Shared,
    ReadAccess(caller): ReadAccess,
    Options(options): Options<SchemaOptions>,
    _: JsonBody<Empty>,
) -> Result<Response, HttpError> {
    let mut session = session_to_read(&gateway, &caller, Duration::ZERO).await?;
    session.refresh_schema().await?;
    let response = match options.binary {
        true => session.schema.to_bytes().into_response(),
        false => {
            let mut answer = schema_json(&session.schema);
            answer["limits"] = limits_json();
            Json::ok(answer).into_response()
        }
    };
    gateway.pool.put(&caller, None, session);
    Ok(response)
}

/// The most that a player may send, or be sent.
fn limits_json() -> JsonValue {
    json!({
        "argument_bytes": limits::ARGUMENT_BYTES_MAX,
        "result_bytes": limits::RESULT_BYTES_MAX,
        "requests_in_flight": limits::REQUESTS_IN_FLIGHT_MAX,
        "queries": limits::QUERIES_MAX,
        "query_bytes": limits::QUERY_BYTES_MAX,
        "snapshot_bytes": limits::SNAPSHOT_BYTES_MAX,
        "message_bytes": MESSAGE_BYTES_MAX,
        "frame_bytes": FRAME_BYTES_MAX,
        "http_body_bytes": JSON_BYTES_MAX,
        "http_answer_bytes": ANSWER_BYTES_MAX,
    })
}

fn schema_json(schema: &Schema) -> JsonValue {
    let tables = schema.tables.iter().map(|table| {
        let key: Vec<_> = table.key.iter().map(|&column| &table.columns[usize::from(column)].name).collect();
        let visibility = match table.visibility {
            Visibility::Private => "private",
            Visibility::Public => "public",
            Visibility::Rule(_) => "rule",
        };
        let (events, columns) = (table.kind == TableKind::Events, fields_json(&table.columns));
        json!({ "name": table.name, "events": events, "visibility": visibility, "key": key, "columns": columns })
    });
    let calls = schema.calls.iter().map(|call| {
        let access = match call.access {
            Access::Anyone => "anyone",
            Access::Admin => "admin",
            Access::Timer => "timer",
        };
        let (parameters, value, error) = (fields_json(&call.parameters), type_json(&call.value), type_json(&call.error));
        json!({ "name": call.name, "access": access, "parameters": parameters, "value": value, "error": error })
    });
    json!({ "tables": tables.collect::<JsonValue>(), "calls": calls.collect::<JsonValue>() })
}

fn fields_json(fields: &[Field]) -> JsonValue {
    fields
        .iter()
        .map(|field| json!({ "name": field.name, "type": type_json(&field.ty) }))
        .collect()
}

fn type_json(ty: &Type) -> JsonValue {
    match ty {
        Type::Option(inner) => json!({ "option": type_json(inner) }),
        Type::List(element) => json!({ "list": type_json(element) }),
        Type::Array(element, length) => {
            json!({ "array": type_json(element), "length": length })
        }
        Type::Struct(inner) => json!({ "struct": fields_json(&inner.fields) }),
        Type::Enum(inner) => {
            let mut variants = fields_json(&inner.fields);
            for (position, number) in inner.numbers().enumerate() {
                variants[position]["number"] = match number.unsigned_abs() <= 1 << 53 {
                    true => json!(number as i64),
                    false => json!(number.to_string()),
                };
            }
            json!({ "enum": variants })
        }
        scalar => json!(scalar.to_string()),
    }
}
