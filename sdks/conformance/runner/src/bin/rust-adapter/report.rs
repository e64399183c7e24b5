//! Prints a client's events and state as JSON lines.

use crate::bindings::{Account, Bell, Buy, Note, Pet, Receipt, Sample, Train, Troop};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use worldkeep_client::protocol::CloseReason;
use worldkeep_client::{
    CallError, Cause, Change, Changes, Client, DynamicRow, Event, Found, QueryId, Reason, Ticket,
    Update,
};
use worldkeep_schema::{Call, CallDef, Codec, Outcome, Reader, Row, Type, Typed, Value};

/// The row type of a program that knows only some of a table's columns.
#[derive(Clone, Codec, Row)]
#[row(table = "account")]
pub struct AccountGold {
    gold: i64,
    #[key]
    id: u32,
}

/// A row with its table's name.
type Named = (String, Json);

#[derive(Default)]
pub struct Reporter {
    /// The call that each ticket is about.
    pub names: BTreeMap<Ticket, String>,
    /// Replaces the generated bindings' calls.
    pub described: Option<Arc<CallDef>>,
}

impl Reporter {
    pub fn event(&mut self, client: &Client, event: &Event<'_>) {
        let line = match *event {
            Event::Update(ref update) => {
                println!("{}", update_json(update));
                match update.cause {
                    Cause::Queries(_) => json!({"event": "changed", "error": null}),
                    Cause::Restored(id) => json!({"event": "restored", "query": id.0}),
                    _ => return,
                }
            }
            Event::QueryRefused { ticket, error } => {
                let event = ticket.map_or("suspended", |_| "changed");
                json!({"event": event, "error": format!("{:?}", error.kind), "query": error.query.map(|id| id.0)})
            }
            Event::Finished(finished) => {
                let mut line = self.outcome(client, finished.ticket, finished.outcome.as_ref());
                match finished.name() {
                    Some(Train::NAME) => show_result(finished.result::<Train>(), &mut line),
                    Some(Buy::NAME) => show_result(finished.result::<Buy>(), &mut line),
                    _ => {}
                }
                if let Some(call) = &self.described {
                    show_encoded(finished.described_result(Some(call)), &mut line);
                }
                if finished.id_taken {
                    line["outcome"] = json!("id_taken");
                }
                line["event"] = json!("finished");
                line["request"] = json!(finished.request.to_string());
                line["label"] = json!(finished.label);
                line["cache_offset"] = json!(client.offset().0);
                line
            }
            Event::Found { ticket, found } => {
                let mut line = match &found.found {
                    Found::Outcome(outcome) => self.outcome(client, ticket, Some(outcome)),
                    Found::Pending => json!({"outcome": "pending"}),
                    Found::Gone => json!({"outcome": "gone"}),
                };
                match self.names[&ticket].as_str() {
                    Train::NAME => show_result(found.result::<Train>(), &mut line),
                    Buy::NAME => show_result(found.result::<Buy>(), &mut line),
                    _ => {}
                }
                if let Some(call) = &self.described {
                    show_encoded(found.described_result(call), &mut line);
                }
                line["event"] = json!("found");
                line
            }
            Event::Rows { rows: Ok(rows), .. } => {
                json!({"event": "rows", "rows": Vec::from_iter(rows.rows.iter().map(|row| dynamic(row).1))})
            }
            Event::Rows {
                rows: Err(error), ..
            } => {
                json!({"event": "rows", "error": format!("{:?}", error.kind)})
            }
            Event::Connected { node } => json!({"event": "connected", "node": node}),
            Event::Resumed => json!({"event": "resumed"}),
            Event::Disconnected { reason, .. } => ending("disconnected", reason),
            Event::Stopped(reason) => ending("stopped", reason),
            Event::Progress(_) | Event::Schema | Event::Missed(_) => return,
        };
        println!("{line}");
    }

    fn outcome(&self, client: &Client, ticket: Ticket, outcome: Option<&Outcome>) -> Json {
        // A call from a save is a transfer, unless `saved_calls` names it.
        let name = self.names.get(&ticket).map_or("transfer", String::as_str);
        let call = client.schema().and_then(|schema| schema.call_named(name));
        match outcome {
            Some(Outcome::Committed { offset, value }) => {
                let value = call.and_then(|call| to_json(&call.value, value));
                json!({"outcome": "committed", "offset": offset.0, "value": value})
            }
            Some(Outcome::Rejected(error)) => {
                json!({"outcome": "rejected", "error": call.and_then(|call| to_json(&call.error, error))})
            }
            Some(Outcome::Failed(_)) => json!({"outcome": "failed"}),
            Some(Outcome::Refused(refusal)) if refusal.is_expired() => {
                json!({"outcome": "refused", "refusal": "Expired"})
            }
            Some(Outcome::Refused(refusal)) => {
                json!({"outcome": "refused", "refusal": variant(refusal)})
            }
            None => json!({"outcome": "unknown"}),
        }
    }
}

/// For the calls whose types differ between releases, so that the schema's would not do.
fn show_result(result: Result<impl Codec + Typed, CallError<impl Codec + Typed>>, line: &mut Json) {
    match result {
        Ok(value) => line["value"] = json_of(&value),
        Err(CallError::Rejected(error)) => line["error"] = json_of(&error),
        Err(CallError::Undecodable(_)) => *line = json!({"outcome": "undecodable"}),
        Err(_) => {}
    }
}

fn show_encoded(result: Option<(Vec<u8>, Type)>, line: &mut Json) {
    let field = match line["outcome"].as_str() {
        Some("committed") => "value",
        Some("rejected") => "error",
        _ => return,
    };
    match result {
        Some((bytes, _)) => line[field] = json!(hex::encode(bytes)),
        None => *line = json!({"outcome": "undecodable"}),
    }
}

fn ending(event: &str, reason: &Reason) -> Json {
    let name = match reason {
        Reason::Node(close) => variant(close),
        _ => variant(reason).to_lowercase(),
    };
    let denial = match reason {
        Reason::Node(CloseReason::Denied(denial)) => Some(denial),
        _ => None,
    };
    json!({"event": event, "reason": name, "denial": denial, "message": reason.to_string()})
}

fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}")
        .chars()
        .take_while(char::is_ascii_alphabetic)
        .collect()
}

fn update_json(update: &Update<'_>) -> Json {
    let event = match update.cause {
        Cause::Transaction => "transaction",
        Cause::Snapshot => "snapshot",
        Cause::Queries(_) | Cause::Restored(_) => "queries",
    };
    let changes = [
        changes_of(update.changes, typed::<Account>),
        changes_of(update.changes, typed::<AccountGold>),
        changes_of(update.changes, typed::<Note>),
        changes_of(update.changes, typed::<Sample>),
        changes_of(update.changes, typed::<Troop>),
        changes_of(update.changes, typed::<Pet>),
        changes_of(update.changes, dynamic),
    ];
    let events = update.changes.events::<Receipt>().iter().map(typed);
    let events = events.chain(update.changes.events::<Bell>().iter().map(typed));
    let events = events.chain(update.changes.dynamic_events().iter().map(dynamic));
    json!({
        "event": event,
        "offset": update.offset.0,
        "time_ms": update.time.0 / 1000,
        "tag": hex::encode(update.tag),
        "own": update.call.is_some(),
        "lacks_events": update.lacks_events,
        "changes": changes.concat(),
        "events": Vec::from_iter(events.map(|(table, row)| json!({"table": table, "row": row}))),
    })
}

fn changes_of<R: 'static>(changes: &Changes, show: fn(&R) -> Named) -> Vec<Json> {
    let change = |change: &Change<R>| {
        let [old, new] = [change.before(), change.after()].map(|row| row.map(|row| show(row).1));
        json!({"table": show(change.row()).0, "old": old, "new": new})
    };
    changes.of::<R>().iter().map(change).collect()
}

pub fn state(client: &Client, uses_datagrams: Option<bool>) {
    let cache = client.cache();
    let rows = (cache.dynamic_rows().map(dynamic))
        .chain(cache.table::<Account>().iter().map(typed))
        .chain(cache.table::<AccountGold>().iter().map(typed))
        .chain(cache.table::<Note>().iter().map(typed))
        .chain(cache.table::<Pet>().iter().map(typed))
        .chain(cache.table::<Sample>().iter().map(typed))
        .chain(cache.table::<Troop>().iter().map(typed));
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    rows.for_each(|(table, row)| tables.entry(table).or_default().push(row));
    let identity = client.identity().map(|identity| identity.to_string());
    let mut state =
        json!({"event": "state", "node": client.node(), "identity": identity, "tables": tables});
    if let Some(uses_datagrams) = uses_datagrams {
        state["datagrams"] = json!(uses_datagrams);
    }
    println!("{state}");
}

pub fn list(client: &Client, query: QueryId, is_typed: bool) -> Result<(), Reason> {
    let list = client.cache().list(query);
    let rows = match list {
        None => Vec::new(),
        Some(list) if is_typed => list
            .rows::<AccountGold>()?
            .iter()
            .map(|it| typed(it).1)
            .collect(),
        Some(list) => list
            .dynamic_rows()
            .into_iter()
            .map(|it| dynamic(it).1)
            .collect(),
    };
    let count = list.and_then(|it| it.count());
    println!("{}", json!({"event": "list", "rows": rows, "count": count}));
    Ok(())
}

pub fn saved(client: &Client) {
    let saved = client.save().map(|saved| hex::encode(saved.to_bytes()));
    println!(
        "{}",
        json!({"event": "saved", "saved": saved, "token": client.token()})
    );
}

fn typed<R: Row>(row: &R) -> Named {
    let json = to_json(&Type::structure("", R::columns()), &row.to_bytes());
    (R::TABLE.into(), json.expect("a row has its own type"))
}

fn json_of<T: Codec + Typed>(value: &T) -> Json {
    T::ty().json_of(&value.to_bytes())
}

fn dynamic(row: &DynamicRow) -> Named {
    let (value, ty) = row.to_value();
    let mut json = value.to_json(&ty);
    if let Json::Object(columns) = &mut json
        && row.table().starts_with("list ")
    {
        columns.retain(|_, it| it.is_number());
    }
    (row.table().into(), json)
}

fn to_json(ty: &Type, bytes: &[u8]) -> Option<Json> {
    Some(Value::read(ty, &mut Reader::new(bytes)).ok()?.to_json(ty))
}
