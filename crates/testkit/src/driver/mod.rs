//! Lets a test in another language play worlds. The npm package `worldkeep-logic` uses it.
//!
//! Each line of the input is a [`Request`] in JSON, and gets a line with its `value` or an `error`.

mod values;

use crate::tokens::{player_token, service_token};
use crate::{Level, LogLine, Options, Query, QueryId, TestPlayer, TestRequest, TestWorld};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::time::Duration;
use values::{from_json, rows_json, to_json};
use worldkeep_client::protocol::consent;
use worldkeep_logic::outgoing::Response;
use worldkeep_schema::{Outcome, Timestamp, Value};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Request {
    /// Takes a module in hexadecimal, and returns its number.
    Load(String),
    /// The same for a Rust crate.
    Build(PathBuf),
    /// Returns the world's number.
    Start {
        module: usize,
        seed: u64,
        start: Option<String>,
    },
    Close(usize),
    World(usize, OfWorld),
    /// Names a world and a seat in it.
    Player(usize, usize, OfPlayer),
}

/// Times and durations are microseconds, as text.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum OfWorld {
    Connect {
        name: String,
        claims: BTreeMap<String, String>,
    },
    Service {
        name: String,
        calls: Vec<String>,
        tables: Vec<String>,
    },
    Admin,
    Now,
    Advance(String),
    Skip(String),
    Timers,
    Rows(String),
    TakeLog,
    Publish {
        module: usize,
        allow_data_loss: bool,
        consent: Vec<String>,
        dry_run: bool,
    },
    Requests,
    /// Names an attempt by its key.
    Respond {
        key: String,
        status: u16,
        headers: BTreeMap<String, String>,
        body: String,
    },
    Fail {
        key: String,
        error: String,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum OfPlayer {
    Call(String, Json),
    Subscribe(String, Parameters),
    SubscribeToList(String, Parameters),
    Unsubscribe(u32),
    Query(String, Parameters),
    List(u32),
    Rows(String),
    TakeEvents(String),
    Denial,
    Disconnect,
    DropConnection,
    Reconnect,
}

type Parameters = Vec<(String, Json)>;

const KEY_HEADER: &str = "idempotency-key";

#[derive(Default)]
struct Driver {
    modules: Vec<Vec<u8>>,
    worlds: Vec<Option<TestWorld>>,
}

/// Answers requests until the input ends. The thread needs the stack that a module does.
pub fn drive(input: impl BufRead, mut output: impl Write) -> io::Result<()> {
    let mut driver = Driver::default();
    for line in input.lines() {
        let request = serde_json::from_str(&line?).map_err(|error| {
            format!("{error}; the npm package and the `worldkeep` program must be of one version")
        });
        // The kit's methods panic at a test's mistakes.
        let answer = panic::catch_unwind(AssertUnwindSafe(|| driver.answer(request?)));
        let answer = answer.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(|it| &**it);
            Err(text
                .or(panic.downcast_ref().copied())
                .unwrap_or("it panicked")
                .into())
        });
        let mut reply = match answer {
            Ok(value) => json!({ "value": value }),
            Err(error) => json!({ "error": error }),
        };
        let failures = driver
            .worlds
            .iter()
            .flatten()
            .filter_map(TestWorld::take_timer_failure);
        reply["timerFailure"] = json!(Vec::from_iter(failures).first());
        writeln!(output, "{reply}")?;
        output.flush()?;
    }
    Ok(())
}

impl Driver {
    fn answer(&mut self, request: Request) -> Result<Json, String> {
        Ok(match request {
            Request::Load(module) => self.add(hex::decode(module).map_err(|it| it.to_string())?),
            Request::Build(directory) => self.add(worldkeep_devtools::test_game(directory)),
            Request::Start {
                module,
                seed,
                start,
            } => {
                let start = start.map(|it| it.parse().map(Timestamp)).transpose();
                let start = start
                    .map_err(|it| it.to_string())?
                    .unwrap_or(Options::default().start);
                let module = |_: &_| self.modules[module].clone();
                self.worlds
                    .push(Some(TestWorld::found(Options { seed, start }, module)));
                json!(self.worlds.len() - 1)
            }
            Request::Close(world) => {
                self.worlds[world] = None;
                Json::Null
            }
            Request::World(world, request) => self.answer_of_world(self.world(world)?, request)?,
            Request::Player(world, seat, request) => {
                answer_of_player(TestPlayer::new(self.world(world)?, seat), request)?
            }
        })
    }

    fn add(&mut self, module: Vec<u8>) -> Json {
        self.modules.push(module);
        json!(self.modules.len() - 1)
    }

    fn world(&self, number: usize) -> Result<&TestWorld, &'static str> {
        self.worlds[number]
            .as_ref()
            .ok_or("the world has been closed")
    }

    fn answer_of_world(&self, world: &TestWorld, request: OfWorld) -> Result<Json, String> {
        let duration = |micros: String| {
            let micros = micros
                .parse()
                .map_err(|_| "time can only move on, by a bigint");
            micros.map(Duration::from_micros)
        };
        let player = |it: TestPlayer<'_>| json!([it.seat, it.identity().to_string()]);
        let attempt = |key: String| {
            let found =
                (world.requests().into_iter()).find(|it| it.header(KEY_HEADER) == Some(&key));
            found.ok_or("the attempt has ended already")
        };
        Ok(match request {
            OfWorld::Connect { name, claims } => {
                let claims = Vec::from_iter(claims.iter().map(|it| (&**it.0, &**it.1)));
                let turned_away = |reason| format!("{name} was turned away: {reason}");
                player(
                    world
                        .sign_in(&player_token(&name, &claims))
                        .map_err(turned_away)?,
                )
            }
            OfWorld::Service {
                name,
                calls,
                tables,
            } => {
                let [calls, tables] =
                    [&calls, &tables].map(|it| Vec::from_iter(it.iter().map(|it| &**it)));
                player(world.sign_in(&service_token(&name, &calls, &tables))?)
            }
            OfWorld::Admin => player(world.admin()),
            OfWorld::Now => json!(world.now().0.to_string()),
            OfWorld::Advance(micros) => json!(duration(micros).map(|it| world.advance(it))?),
            OfWorld::Skip(micros) => json!(duration(micros).map(|it| world.skip(it))?),
            OfWorld::Timers => json!(world.timers()),
            OfWorld::Rows(table) => {
                let query = Query::new(format!("SELECT * FROM \"{table}\""));
                let rows = world
                    .admin()
                    .dynamic_query(query)
                    .map_err(|it| it.to_string())?;
                rows_json(values::by_key(&rows))
            }
            OfWorld::TakeLog => world.take_log().iter().map(line_json).collect(),
            OfWorld::Publish {
                module,
                allow_data_loss,
                mut consent,
                dry_run,
            } => {
                let module = || self.modules[module].clone();
                let plan =
                    allow_data_loss.then(|| world.request_publish(module(), Vec::new(), true));
                consent.extend(
                    plan.transpose()?
                        .and_then(|it| consent::requested_in(&it))
                        .unwrap_or_default(),
                );
                json!(world.request_publish(module(), consent, dry_run)?)
            }
            OfWorld::Requests => world.requests().iter().map(request_json).collect(),
            OfWorld::Respond {
                key,
                status,
                headers,
                body,
            } => {
                attempt(key)?.respond_with(Response {
                    status,
                    headers: headers.into_iter().collect(),
                    body: hex::decode(body).map_err(|it| it.to_string())?,
                });
                Json::Null
            }
            OfWorld::Fail { key, error } => json!(attempt(key).map(|it| it.fail(&error))?),
        })
    }
}

fn answer_of_player(player: TestPlayer<'_>, request: OfPlayer) -> Result<Json, String> {
    let subscribe = |query| {
        Ok(json!(
            player.try_subscribe(query).map_err(|it| it.to_string())?.0
        ))
    };
    match request {
        OfPlayer::Call(name, arguments) => return call(player, &name, &arguments),
        OfPlayer::Subscribe(text, values) => return subscribe(bound(Query::new(text), values)?),
        OfPlayer::SubscribeToList(text, values) => {
            return subscribe(bound(Query::list(text), values)?);
        }
        OfPlayer::Query(text, parameters) => {
            let rows = player.dynamic_query(bound(Query::new(text), parameters)?);
            return Ok(rows_json(&rows.map_err(|it| it.to_string())?));
        }
        OfPlayer::List(id) => {
            let seat = player.seat();
            let list = seat.client.cache().list(QueryId(id));
            return Ok(rows_json(
                list.ok_or("the query is no list")?.dynamic_rows(),
            ));
        }
        OfPlayer::Rows(table) => {
            let seat = player.seat();
            return Ok(rows_json(values::by_key(
                seat.client.cache().dynamic(&table),
            )));
        }
        OfPlayer::TakeEvents(table) => return Ok(rows_json(&player.take_dynamic_events(&table))),
        OfPlayer::Denial => return Ok(json!(player.denial())),
        OfPlayer::Unsubscribe(id) => player.unsubscribe(QueryId(id)),
        OfPlayer::Disconnect => player.disconnect(),
        OfPlayer::DropConnection => player.drop_connection(),
        OfPlayer::Reconnect => player.reconnect(),
    }
    Ok(Json::Null)
}

fn bound(query: Query, parameters: Parameters) -> Result<Query, String> {
    parameters
        .into_iter()
        .try_fold(query, |query, (name, json)| {
            Ok(query.bind(name, Value::parameter_from_json(&json)?))
        })
}

fn call(player: TestPlayer<'_>, name: &str, arguments: &Json) -> Result<Json, String> {
    let stage = || player.world.stage.borrow();
    let call = stage().node.world().schema().call_named(name).cloned();
    let call = call.ok_or_else(|| format!("the published game has no call `{name}`"))?;
    let arguments = from_json(arguments, &call.arguments_type())
        .map_err(|problem| format!("the arguments of `{name}` do not fit: {problem}"))?;
    let Value::Struct(arguments) = arguments else {
        unreachable!("arguments are a struct");
    };
    // A player's client knows nothing of the calls that are not for it.
    if (player.seat().client.schema()).is_some_and(|it| it.call_named(name).is_none()) {
        return Ok(json!({ "kind": "refused", "text": crate::Refusal::Forbidden.to_string() }));
    }
    let lines_before = stage().node.log.len();
    Ok(
        match player
            .request(|client| client.call_dynamic(name, arguments))
            .outcome
        {
            Some(Outcome::Committed { value, .. }) => {
                json!({ "kind": "committed", "value": to_json(&value, &call.value) })
            }
            Some(Outcome::Rejected(error)) => {
                json!({ "kind": "rejected", "error": to_json(&error, &call.error) })
            }
            Some(Outcome::Failed(text)) => {
                let stage = stage();
                let is_cause = |it: &&LogLine| it.level == Level::Error && it.source == name;
                let cause = stage.node.log[lines_before..].iter().rfind(is_cause);
                json!({ "kind": "failed", "text": text, "cause": cause.map(line_json) })
            }
            Some(Outcome::Refused(refusal)) => {
                json!({ "kind": "refused", "text": refusal.to_string() })
            }
            None => return Err(format!("the outcome of `{name}` is unknown")),
        },
    )
}

fn request_json(request: &TestRequest<'_>) -> Json {
    let headers = BTreeMap::from_iter(request.headers.clone());
    let body = hex::encode(&request.body);
    json!({ "method": request.method, "url": request.url, "headers": headers, "body": body })
}

fn line_json(line: &LogLine) -> Json {
    let level = format!("{:?}", line.level).to_lowercase();
    json!({ "level": level, "source": line.source, "text": line.text, "backtrace": line.backtrace })
}
