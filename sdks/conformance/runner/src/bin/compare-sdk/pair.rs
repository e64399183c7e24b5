//! Two scripted adapters that get the same commands, and must do the same.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use worldkeep_client::Saved;
use worldkeep_protocol::{ClientMessage, Features};
use worldkeep_schema::{Codec, Reader};

/// An SDK may give these by a promise, so they have an order only among their own kind.
const ANSWERS: [&str; 3] = ["changed", "found", "asked"];

pub struct Pair {
    rust: Scripted,
    other: Scripted,
    /// Each command so far, and what the Rust client did.
    pub steps: Vec<String>,
}

impl Pair {
    pub fn start(other: &[String]) -> Result<Self> {
        let rust = std::env::current_exe()?.with_file_name("rust-adapter");
        Ok(Self {
            rust: Scripted::start(Command::new(rust).arg("scripted"))?,
            other: Scripted::start(Command::new(&other[0]).args(&other[1..]))?,
            steps: Vec::new(),
        })
    }

    /// Returns the Rust client's events.
    pub fn step(&mut self, command: &Value) -> Result<Vec<Value>> {
        self.steps.push(format!("{:.300}", command.to_string()));
        let events = self.rust.obey(command)?;
        let (expected, found) = (essence(&events)?, essence(&self.other.obey(command)?)?);
        ensure!(
            expected == found,
            "the Rust client did\n{expected:#?}\nbut the other did\n{found:#?}"
        );
        self.steps.extend(
            expected
                .values()
                .flatten()
                .map(|it| format!("    {it:.400}")),
        );
        Ok(events)
    }
}

/// What must be equal, as separate sequences.
fn essence(events: &[Value]) -> Result<BTreeMap<&'static str, Vec<String>>> {
    let mut sequences = BTreeMap::<_, Vec<_>>::new();
    for event in events {
        let kind = event["event"].as_str().context("an event has no kind")?;
        let (name, lines) = match kind {
            "sent" => ("link", messages(&bytes_of(&event["bytes"])?)?),
            // Rust answers a change of queries with an update, even if it has nothing.
            "queries" if event["changes"] == json!([]) && event["lacks_events"] == false => {
                continue;
            }
            "saved" => ("events", vec![saved(event)?]),
            "dialled" => ("link", vec![kind.into()]),
            _ => (
                ANSWERS
                    .into_iter()
                    .find(|it| *it == kind)
                    .unwrap_or("events"),
                vec![told(event.clone())],
            ),
        };
        sequences.entry(name).or_default().extend(lines);
    }
    sequences.retain(|_, lines| !lines.is_empty());
    Ok(sequences)
}

pub fn bytes_of(digits: &Value) -> Result<Vec<u8>> {
    Ok(hex::decode(digits.as_str().context("no bytes")?)?)
}

/// Each SDK packs its messages, picks its features and times its pings as suits its platform.
fn messages(bytes: &[u8]) -> Result<Vec<String>> {
    let (mut reader, mut lines) = (Reader::new(bytes), Vec::new());
    while !reader.is_empty() {
        let mut message = ClientMessage::decode(&mut reader)?;
        if let ClientMessage::Hello(hello) = &mut message {
            (hello.features, hello.sign_in_id) = (Features::default(), 0);
            hello.queries.sort_by_key(|(id, _)| *id);
        }
        lines.extend((message != ClientMessage::Ping).then(|| format!("{message:?}")));
    }
    Ok(lines)
}

/// Without the calls' types, to which the SDKs give different names.
fn saved(event: &Value) -> Result<String> {
    let mut saved = Saved::from_bytes(&bytes_of(&event["saved"])?)?;
    // A mark means nothing until its request has a number.
    (saved.requests.iter_mut().filter(|it| it.sequence == 0)).for_each(|it| it.mark = 0);
    let calls = saved.requests.iter_mut().filter_map(|it| it.call.take());
    let calls = Vec::from_iter(calls.map(|it| (it.name, it.arguments)));
    Ok(format!("{saved:?} of {calls:?} with {}", event["token"]))
}

fn told(mut event: Value) -> String {
    event.sort_all_objects();
    if let Some(Value::Array(changes)) = event.get_mut("changes") {
        changes.sort_by_cached_key(Value::to_string);
    }
    if let Value::Object(fields) = &mut event {
        fields.retain(|name, value| name != "message" && ![Value::Null, json!(0)].contains(value));
    }
    event.to_string().replace('"', "")
}

struct Scripted {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Scripted {
    fn start(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot run {command:?}"))?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        Ok(Self { child, lines })
    }

    fn obey(&mut self, command: &Value) -> Result<Vec<Value>> {
        let input = self.child.stdin.as_mut().expect("it is piped");
        input.write_all(format!("{command}\n").as_bytes())?;
        let mut events = Vec::new();
        loop {
            let event: Value =
                serde_json::from_str(&self.lines.next().context("an adapter has exited")??)?;
            if event["event"] == "done" {
                return Ok(events);
            }
            events.push(event);
        }
    }
}

impl Drop for Scripted {
    fn drop(&mut self) {
        _ = (self.child.kill(), self.child.wait());
    }
}
