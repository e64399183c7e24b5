//! Carries out the runner's commands on a client.

use crate::bindings::{
    self, Appraise, Buy, Crash, Keep, March, Open, Post, Relocate, Remove, Reset, Ring, Train,
    Transfer, WriteNote,
};
use crate::report::{self, AccountGold, Reporter};
use anyhow::{Context, Result, bail};
use serde_json::Value as Json;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;
use worldkeep_client::{
    Client, Config, Publish, Query, QueryChange, QueryId, Saved, Ticket, TokenRequest,
};
use worldkeep_schema::{Call, CallDef, CallId, Codec, RequestId, StreamId, Type, Value};

pub fn configure(options: &Json, asked: Sender<TokenRequest>) -> Result<Config> {
    let nodes: Vec<String> = serde_json::from_value(options["nodes"].clone())?;
    let mut config = Config::new(nodes).token(text(&options["token"])?);
    config.preferred_node = options["node"].as_u64().map(|node| node as usize);
    config.presence = options["presence"] != false;
    if let Some(ms) = options["silence_max_ms"].as_u64() {
        config.silence_max = std::time::Duration::from_millis(ms);
    }
    config.manual_acknowledge = options["manual_acknowledge"] == true;
    if let Some(saved) = options["saved"].as_str() {
        config.saved = Some(Saved::from_bytes(&hex::decode(saved)?)?);
    }
    if options["fresh_token"] == true {
        config = config.fresh_token(move |request| {
            println!("{}", serde_json::json!({"event": "asked"}));
            _ = asked.send(request);
        });
    }
    Ok(match options["bindings"].as_str() {
        Some("none") => config,
        Some("gold_only") => config.table::<AccountGold>(),
        _ => bindings::with_tables(config),
    })
}

/// The only call of bindings that the runner has made up.
pub fn described(call: &Json) -> Result<Option<Arc<CallDef>>> {
    let Some(name) = call["name"].as_str() else {
        return Ok(None);
    };
    let ty = |part| anyhow::Ok(Type::from_bytes(&hex::decode(text(&call[part])?)?)?);
    let Type::Struct(arguments) = ty("arguments")? else {
        bail!("arguments are a struct");
    };
    let parameters = arguments.fields;
    Ok(Some(Arc::new(CallDef {
        was: call["was"].as_str().map(String::from),
        ..CallDef::new(CallId(0), name, parameters, ty("value")?, ty("error")?)
    })))
}

pub fn obey(
    command: &Json,
    uses_datagrams: Option<bool>,
    client: &mut Client,
    options: &Json,
    token_requests: &Receiver<TokenRequest>,
    reporter: &mut Reporter,
) -> Result<()> {
    match text(&command["do"])? {
        "change" => _ = client.change_queries(query_change(command)?)?,
        "query" => _ = client.query(query(&command["query"])?)?,
        "call" => {
            let ticket = match (&reporter.described, options["bindings"].as_str()) {
                (Some(call), _) => {
                    let arguments = hex::decode(text(&command["arguments"])?)?;
                    client.call_described(call, arguments, 1, None)?
                }
                (None, Some("none")) => call_dynamic(client, command)?,
                _ => call_typed(client, command)?,
            };
            reporter
                .names
                .insert(ticket, text(&command["name"])?.into());
            if command["cancel"] == true {
                client.cancel(ticket);
            }
            if command["save"] == true {
                report::saved(client);
            }
            if command["close"] == true {
                client.close();
            }
        }
        "lookup" => {
            let (stream, sequence) = text(&command["request"])?
                .split_once('-')
                .context("bad ID")?;
            let (stream, sequence) = (StreamId(stream.parse()?), sequence.parse()?);
            let ticket = client.lookup(RequestId { stream, sequence });
            reporter
                .names
                .insert(ticket, text(&command["name"])?.into());
        }
        "publish" => {
            let module = hex::decode(text(&command["module"])?)?;
            let consent = vec![text(&command["consent"])?.into()];
            let publish = Publish {
                module,
                allow_data_loss: false,
                dry_run: false,
            };
            client.publish_with_consent(publish, consent)?;
        }
        "list" => report::list(
            client,
            QueryId(serde_json::from_value(command["query"].clone())?),
            command["as"].is_string(),
        )?,
        "save" => report::saved(client),
        "report" => report::state(client, uses_datagrams),
        "token" => client.set_token(text(&command["token"])?),
        "answer" => (token_requests
            .try_iter()
            .last()
            .context("no token was asked for")?)
        .answer(text(&command["token"])?),
        "acknowledge" => client.acknowledge(),
        "reconnect" => client.reconnect(),
        "close" => client.close(),
        other => bail!("unknown command `{other}`"),
    }
    Ok(())
}

fn call_typed(client: &mut Client, command: &Json) -> Result<Ticket> {
    fn call<C: Call + 'static>(client: &mut Client, command: &Json) -> Result<Ticket> {
        let mut bytes = Vec::new();
        Value::from_json(&command["arguments"], &C::ty())?.write(&C::ty(), &mut bytes)?;
        let label = command["label"].as_u64().unwrap_or(0);
        let call = C::from_bytes(&bytes)?;
        Ok(match command["expires_ms"].as_u64() {
            Some(millis) => client.call_within(&call, Duration::from_millis(millis))?,
            None => client.call_labelled(&call, label)?,
        })
    }
    match text(&command["name"])? {
        Open::NAME => call::<Open>(client, command),
        Remove::NAME => call::<Remove>(client, command),
        Relocate::NAME => call::<Relocate>(client, command),
        Transfer::NAME => call::<Transfer>(client, command),
        Crash::NAME => call::<Crash>(client, command),
        WriteNote::NAME => call::<WriteNote>(client, command),
        Appraise::NAME => call::<Appraise>(client, command),
        Buy::NAME => call::<Buy>(client, command),
        Train::NAME => call::<Train>(client, command),
        Post::NAME => call::<Post>(client, command),
        March::NAME => call::<March>(client, command),
        Ring::NAME => call::<Ring>(client, command),
        Keep::NAME => call::<Keep>(client, command),
        Reset::NAME => call::<Reset>(client, command),
        other => bail!("the bindings have no call `{other}`"),
    }
}

fn call_dynamic(client: &mut Client, command: &Json) -> Result<Ticket> {
    let name = text(&command["name"])?;
    let call = client.schema().and_then(|schema| schema.call_named(name));
    let ty = call.context("no such call")?.arguments_type();
    let Value::Struct(arguments) = Value::from_json(&command["arguments"], &ty)? else {
        unreachable!("arguments are a struct");
    };
    Ok(client.call_dynamic(name, arguments)?)
}

fn query_change(command: &Json) -> Result<QueryChange> {
    let mut change = QueryChange::default();
    for id in command["drop"].as_array().into_iter().flatten() {
        change
            .drop
            .push(QueryId(serde_json::from_value(id.clone())?));
    }
    for (id, json) in command["set"].as_object().into_iter().flatten() {
        change.set.push((QueryId(id.parse()?), query(json)?));
    }
    Ok(change)
}

fn query(json: &Json) -> Result<Query> {
    let new = if json["list"] == true {
        Query::list
    } else {
        Query::new
    };
    let mut query = new(text(json.get("text").unwrap_or(json))?);
    for (name, value) in json["parameters"].as_object().into_iter().flatten() {
        let value = match (
            value.as_i64(),
            value["identity"].as_str(),
            value["u64"].as_str(),
        ) {
            (Some(integer), _, _) => Value::Signed(integer),
            (_, Some(identity), _) => Value::Identity(identity.parse()?),
            (_, _, Some(digits)) => Value::Unsigned(digits.parse()?),
            _ => match value["numbers"].as_i64() {
                Some(count) => Value::List((1000..1000 + count).map(Value::Signed).collect()),
                None => text(value)?.into(),
            },
        };
        query = query.bind(name, value);
    }
    Ok(query)
}

pub fn text(json: &Json) -> Result<&str> {
    json.as_str()
        .with_context(|| format!("expected a string, found {json}"))
}
