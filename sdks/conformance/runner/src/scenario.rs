//! A scenario's steps, and how each is played.

use crate::adapter::{Adapter, PATIENCE, rows_of};
use crate::fallbacks::await_fallbacks;
use crate::limiter::Limiter;
use crate::pattern::Variables;
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use worldkeep_admin::{LocalCluster, Relay};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    about: String,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    client: String,
    times: Option<u32>,
    #[serde(flatten)]
    action: Action,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    Connect(Value),
    Send(Value),
    /// Sends, and expects the answer to be a success.
    Run(Value),
    Expect(Value),
    ExpectNo(String),
    Cache(Value),
    Carrier(Carrier),
    SpoilDatagrams(u8),
    Limit(Option<u32>),
    /// Sends, and holds up the connection on which the client passes that on.
    HoldUp(Value),
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    Crash,
    KillNode,
    PauseNode,
    /// Once the nodes know each other and have told their clients where to go.
    PauseKnownNode,
    PauseNextNode,
    DrainNode,
    ChangeAddress,
    LetThrough,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Carrier {
    Datagrams,
    Websocket,
}

/// The scenario is about datagrams, which this SDK does not have.
#[derive(Debug)]
pub struct NoDatagrams;

impl std::fmt::Display for NoDatagrams {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the adapter has no datagrams")
    }
}

struct Play<'a> {
    cluster: &'a mut LocalCluster,
    command: &'a [String],
    clients: BTreeMap<String, Adapter>,
    /// For the clients that asked for them, one before each node.
    relays: BTreeMap<String, Vec<Relay>>,
    limiter: Limiter,
    held_up: Option<Receiver<()>>,
    variables: Variables,
    /// To be restarted at the end.
    harmed: Vec<usize>,
    drained: Option<usize>,
}

pub fn play(
    name: &str,
    scenario: &Scenario,
    cluster: &mut LocalCluster,
    command: &[String],
    next_module: &[u8],
) -> Result<()> {
    let variables = [
        ("admin_token", json!(cluster.admin_token())),
        ("primary", json!(cluster.primary()?)),
        ("next_module", json!(hex::encode(next_module))),
    ];
    let mut variables = Variables(variables.map(|(name, value)| (name.into(), value)).into());
    for Step { client, .. } in &scenario.steps {
        let token = cluster.player_token(&format!("{name}/{client}"));
        // It names the same player, but its signature is wrong.
        (variables.0).insert(
            format!("refused_token_of_{client}"),
            json!(format!("{token}x")),
        );
        variables
            .0
            .insert(format!("token_of_{client}"), json!(token));
    }
    let mut play = Play {
        cluster,
        command,
        clients: BTreeMap::new(),
        relays: BTreeMap::new(),
        limiter: Limiter::default(),
        held_up: None,
        variables,
        harmed: Vec::new(),
        drained: None,
    };
    let result = play.steps(&scenario.steps);
    play.clients.clear();
    play.drain(None)?;
    for node in play.harmed {
        play.cluster.restart(node)?;
    }
    play.cluster.wait_until_serving()?;
    result.with_context(|| scenario.about.clone())
}

impl Play<'_> {
    fn steps(&mut self, steps: &[Step]) -> Result<()> {
        for (step, number) in steps.iter().zip(1..) {
            for _ in 0..step.times.unwrap_or(1) {
                let done = self.step(&step.client, &step.action);
                done.with_context(|| format!("step {number}, of {}", step.client))?;
            }
        }
        self.clients
            .values_mut()
            .try_for_each(|client| client.state().map(drop))
    }

    fn step(&mut self, client: &str, action: &Action) -> Result<()> {
        match action {
            Action::Connect(options) => self.connect(client, options),
            Action::Send(command) => {
                let command = self.variables.substitute(command)?;
                self.client(client)?.send(&command)
            }
            Action::Run(command) => {
                self.step(client, &Action::Send(command.clone()))?;
                let success = match command["do"].as_str() {
                    Some("change") => json!({"event": "changed", "error": null}),
                    _ => json!({"event": "finished", "outcome": "committed"}),
                };
                self.expect(client, &success)
            }
            Action::Expect(pattern) => self.expect(client, pattern),
            Action::ExpectNo(kind) => {
                let client = self.client(client)?;
                client.state()?;
                client
                    .unread(kind)
                    .map_or(Ok(()), |event| bail!("unexpected {event}"))
            }
            Action::Cache(tables) => {
                let expected = rows_of(&self.variables.substitute(tables)?)?;
                self.await_state(client, action, |state| {
                    Ok(rows_of(&state["tables"])? == expected)
                })
            }
            Action::Carrier(carrier) => self.await_state(client, action, |state| {
                let uses_datagrams = state["datagrams"].as_bool().context(NoDatagrams)?;
                Ok(uses_datagrams == (*carrier == Carrier::Datagrams))
            }),
            Action::SpoilDatagrams(percent) => {
                self.tell_relays(client, |relay| relay.spoil_datagrams(*percent))
            }
            Action::Limit(limit) => {
                // Any frame can bring the limit, so it would overtake commands that the client has yet to read.
                self.client(client)?.state()?;
                self.limiter.set(*limit);
                // The answer comes behind the limit.
                let client = self.client(client)?;
                client.send(&json!({"do": "query", "query": "SELECT * FROM account"}))?;
                client.next("rows").map(drop)
            }
            Action::HoldUp(command) => {
                let held_up = self.limiter.hold_up();
                self.step(client, &Action::Send(command.clone()))?;
                Ok(self.held_up.insert(held_up).recv_timeout(PATIENCE)?)
            }
            Action::Fault(fault) => self.fault(client, *fault),
        }
    }

    fn client(&mut self, name: &str) -> Result<&mut Adapter> {
        self.clients.get_mut(name).context("it is not connected")
    }

    fn connect(&mut self, client: &str, options: &Value) -> Result<()> {
        let mut command = self.variables.substitute(options)?;
        command["do"] = json!("connect");
        command["nodes"] = json!(self.cluster.urls());
        if command["relay"] == true {
            let nodes = (0..self.cluster.node_count()).map(|node| self.cluster.address(node));
            let relays = nodes.map(Relay::start).collect::<Result<Vec<_>, _>>()?;
            command["nodes"] = (relays
                .iter()
                .map(|relay| format!("ws://{}", relay.address())))
            .collect();
            self.relays.insert(client.into(), relays);
        }
        if command["limited"] == true {
            for node in 0..self.cluster.node_count() {
                let address = self.limiter.relay(self.cluster.address(node))?;
                command["nodes"][node] = json!(format!("ws://{address}"));
            }
        }
        if command["token"].is_null() {
            command["token"] = self.variables.0[&format!("token_of_{client}")].clone();
        }
        let mut adapter = Adapter::start(self.command)?;
        adapter.send(&command)?;
        if command["wait"] != false {
            adapter.next("snapshot")?;
            let identity = adapter.state()?["identity"].take();
            self.variables.0.insert(client.into(), identity);
        }
        self.clients.insert(client.into(), adapter);
        Ok(())
    }

    fn expect(&mut self, client: &str, pattern: &Value) -> Result<()> {
        let pattern = self.variables.substitute(pattern)?;
        let kind = pattern["event"]
            .as_str()
            .context("the pattern names no event")?;
        let event = self.client(client)?.next(kind)?;
        let matches = self.variables.matches_event(&pattern, &event);
        ensure!(matches, "expected {pattern}, got {event}");
        Ok(())
    }

    fn tell_relays(&self, client: &str, tell: impl Fn(&Relay)) -> Result<()> {
        let relays = self.relays.get(client).context("it has no relay")?;
        relays.iter().for_each(tell);
        Ok(())
    }

    fn await_state(
        &mut self,
        client: &str,
        expected: &Action,
        holds: impl Fn(&Value) -> Result<bool>,
    ) -> Result<()> {
        let started = Instant::now();
        loop {
            let state = self.client(client)?.state()?;
            if holds(&state)? {
                return Ok(());
            }
            ensure!(
                started.elapsed() < PATIENCE,
                "expected {expected:?}, got {state}"
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn fault(&mut self, client: &str, fault: Fault) -> Result<()> {
        let node = match fault {
            Fault::Crash => {
                return self
                    .clients
                    .remove(client)
                    .map(drop)
                    .context("it is not connected");
            }
            Fault::ChangeAddress => return self.tell_relays(client, Relay::change_address),
            Fault::LetThrough => {
                self.held_up.take().context("nothing is held up")?.recv()?;
                // A request that the node ignores gets no answer to wait for.
                std::thread::sleep(Duration::from_millis(300));
                return Ok(());
            }
            Fault::KillNode
            | Fault::PauseNode
            | Fault::PauseKnownNode
            | Fault::PauseNextNode
            | Fault::DrainNode => self.client(client)?.state()?["node"]
                .as_u64()
                .context("no node")? as usize,
        };
        let is_next = matches!(fault, Fault::PauseNextNode);
        let node = (node + usize::from(is_next)) % self.cluster.node_count();
        match fault {
            Fault::DrainNode => {
                self.drain(Some(node))?;
                let step = &Action::Fault(fault);
                return self.await_state(client, step, |state| Ok(state["node"] != node));
            }
            Fault::KillNode => self.cluster.kill(node),
            Fault::PauseKnownNode => {
                await_fallbacks(self.cluster, node)?;
                self.cluster.pause(node)
            }
            _ => self.cluster.pause(node),
        }
        self.harmed.push(node);
        Ok(())
    }

    /// Ends the last drain first.
    fn drain(&mut self, node: Option<usize>) -> Result<()> {
        let last = std::mem::replace(&mut self.drained, node);
        for (node, undo) in [(last, true), (node, false)] {
            if let Some(admin) = node.map(|node| self.cluster.admin(node)) {
                admin.post::<Value>("/v1/admin/drain", &json!({ "undo": undo }))?;
            }
        }
        Ok(())
    }
}
