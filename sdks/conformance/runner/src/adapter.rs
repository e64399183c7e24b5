//! One client, as a child process, and the rules that hold for it in every scenario.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

/// Only reached when something is wrong.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Rows as their table's name and their JSON text.
pub type Rows = BTreeSet<(String, String)>;

pub struct Adapter {
    child: Child,
    input: ChildStdin,
    lines: Receiver<String>,
    /// Events that no step has asked for yet, by kind.
    unread: BTreeMap<String, VecDeque<Value>>,
    history: History,
}

/// What the events so far add up to.
#[derive(Default)]
struct History {
    /// Those of the latest token that the client was given.
    claims: Option<String>,
    /// Each switch of players may empty the cache once.
    switches: u32,
    rows: Rows,
    offset: u64,
    /// The stream and number of the last call to finish.
    finished: Option<(String, u64)>,
}

impl Adapter {
    pub fn start(command: &[String]) -> Result<Self> {
        let mut process = Command::new(&command[0]);
        process
            .args(&command[1..])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = process
            .spawn()
            .with_context(|| format!("cannot run {}", command[0]))?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            output
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Ok(Adapter {
            input: child.stdin.take().expect("it is piped"),
            child,
            lines,
            unread: BTreeMap::new(),
            history: History::default(),
        })
    }

    pub fn send(&mut self, command: &Value) -> Result<()> {
        if let Some(token) = command["token"].as_str() {
            let claims = token.split('.').nth(1).unwrap_or(token);
            let last = self.history.claims.replace(claims.into());
            self.history.switches += u32::from(last.is_some_and(|it| it != claims));
        }
        (self.input.write_all(format!("{command}\n").as_bytes())).context("the adapter has exited")
    }

    /// The oldest event of this kind that has not been taken.
    pub fn next(&mut self, kind: &str) -> Result<Value> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(event) = self.unread.get_mut(kind).and_then(VecDeque::pop_front) {
                return Ok(event);
            }
            match self
                .lines
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
            {
                Ok(line) => self.take_in(&line).with_context(|| format!("at {line}"))?,
                Err(error) => {
                    let last: Vec<_> = self.unread.values().filter_map(VecDeque::back).collect();
                    bail!(
                        "no `{kind}` event ({error}); the last of each kind: {}",
                        json!(last)
                    )
                }
            }
        }
    }

    /// The client's state, once every event before it has been checked.
    pub fn state(&mut self) -> Result<Value> {
        self.send(&json!({"do": "report"}))?;
        self.next("state")
    }

    pub fn unread(&self, kind: &str) -> Option<&Value> {
        self.unread.get(kind)?.front()
    }

    fn take_in(&mut self, line: &str) -> Result<()> {
        let mut event: Value = serde_json::from_str(line)?;
        if event["event"] == "snapshot" && event["offset"] == 0 {
            // No scenario erases commits, which is the only other cause.
            ensure!(
                self.history.switches > 0,
                "the cache was emptied without a switch of players"
            );
            self.history.switches -= 1;
            (event["event"], self.history.offset) = (json!("emptied"), 0);
        }
        let kind = event["event"]
            .as_str()
            .context("an event has no kind")?
            .to_owned();
        match kind.as_str() {
            "transaction" | "snapshot" | "emptied" | "queries" => {
                self.history.update(&kind, &mut event)?;
                let is_empty = event["changes"] == json!([]) && event["events"] == json!([]);
                if is_empty && kind != "snapshot" {
                    return Ok(());
                }
            }
            "finished" => self.history.finished(&event)?,
            "state" => {
                let cached = rows_of(&event["tables"])?;
                let told = &self.history.rows;
                ensure!(
                    cached == *told,
                    "the changes add up to another cache: {told:?}"
                );
            }
            "disconnected" => ensure!(event["reason"] != "protocol", "a protocol error"),
            _ => {}
        }
        self.unread.entry(kind).or_default().push_back(event);
        Ok(())
    }
}

impl Drop for Adapter {
    fn drop(&mut self) {
        // Either fails only if the process has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl History {
    /// Also puts the changes in the order that scenarios list them in: by table, then by row.
    fn update(&mut self, kind: &str, event: &mut Value) -> Result<()> {
        let offset = event["offset"].as_u64().context("no offset")?;
        let earliest = self.offset + u64::from(kind == "transaction");
        ensure!(offset >= earliest, "the offset was {} already", self.offset);
        self.offset = offset;

        let changes = event["changes"].as_array_mut().context("no changes")?;
        changes.sort_by_cached_key(|change| {
            let row = &change[if change["new"].is_null() {
                "old"
            } else {
                "new"
            }];
            (
                change["table"].to_string(),
                row["id"].as_u64(),
                row.to_string(),
            )
        });
        for change in changes {
            let row =
                |side: &str| row_of(change["table"].as_str().unwrap_or_default(), &change[side]);
            ensure!(change["old"] != change["new"], "a change changes nothing");
            ensure!(
                change["old"].is_null() || self.rows.remove(&row("old")),
                "an old row was not cached"
            );
            ensure!(
                change["new"].is_null() || self.rows.insert(row("new")),
                "a row came twice"
            );
        }
        Ok(())
    }

    fn finished(&mut self, event: &Value) -> Result<()> {
        let request = event["request"].as_str().and_then(|id| id.split_once('-'));
        let (stream, sequence) = request.context("no request ID")?;
        let sequence = sequence.parse()?;
        // Any number of calls can finish without an ID.
        if sequence > 0
            && let Some((last_stream, last)) = self.finished.replace((stream.into(), sequence))
        {
            ensure!(
                last_stream != stream || last < sequence,
                "request {last} has finished already"
            );
        }
        let offset = event["offset"].as_u64().unwrap_or(0);
        let cached = event["cache_offset"].as_u64().context("no cache_offset")?;
        ensure!(offset <= cached, "a call finished before its changes");
        Ok(())
    }
}

fn row_of(table: &str, row: &Value) -> (String, String) {
    let mut row = row.clone();
    row.sort_all_objects();
    (table.into(), row.to_string())
}

/// From an object that lists each table's rows.
pub fn rows_of(tables: &Value) -> Result<Rows> {
    let mut rows = Rows::new();
    for (table, list) in tables.as_object().context("expected tables")? {
        for row in list.as_array().context("expected a list of rows")? {
            ensure!(rows.insert(row_of(table, row)), "{row} is listed twice");
        }
    }
    Ok(rows)
}
