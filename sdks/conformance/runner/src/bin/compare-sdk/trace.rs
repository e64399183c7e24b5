//! One random trace: a game that uses its client at any moment, a network that delays and cuts, and other players.

use crate::pair::{Pair, bytes_of};
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_conformance_module::{MODULE, Open, Relocate, Transfer};
use worldkeep_protocol::packed::{Room, Unpacker};
use worldkeep_protocol::{ServerMessage, ops};
use worldkeep_schema::{Codec, Reader};
use worldkeep_testkit::{BareConnection, TestWorld};

const STEPS: usize = 150;
/// Every tenth trace goes on for so many steps, as a game that moves much and never acknowledges.
const MOVING_STEPS: usize = 3000;
const ACCOUNTS: u32 = 5;
const TOKENS: [&str; 2] = ["player ann", "player bob"];
const QUERIES: [&str; 7] = [
    "SELECT * FROM account",
    "SELECT * FROM account WHERE zone = 0",
    "SELECT * FROM account WHERE zone = 1",
    "SELECT * FROM account WHERE gold > 100",
    "SELECT * FROM account WHERE id = 2",
    "SELECT * FROM account WHERE nonsense",
    "SELECT * FROM receipt",
];

struct Trace<'a> {
    rng: fastrand::Rng,
    pair: &'a mut Pair,
    world: &'a TestWorld,
    options: Value,
    is_dialling: bool,
    connection: Option<BareConnection<'a>>,
    on_their_way: VecDeque<Vec<u8>>,
    is_welcomed: bool,
    is_closed: bool,
    /// Set in the traces whose node sets and lifts limits on calls.
    unpacker: Option<Unpacker>,
    /// Changes of queries, and look-ups. One-off queries are left out, since each SDK numbers them its own way.
    unanswered: usize,
    saves: Vec<Value>,
    requests: Vec<Value>,
}

pub fn play(pair: &mut Pair, seed: u64) -> Result<()> {
    let (world, mut rng) = (TestWorld::new(&MODULE), fastrand::Rng::with_seed(seed));
    for id in 0..ACCOUNTS {
        _ = world.admin().call(Open {
            id,
            gold: 100,
            zone: 0,
        });
    }
    let mut trace = Trace {
        options: json!({"do": "start", "nodes": ["ws://node.invalid"], "token": TOKENS[0], "manual_acknowledge": rng.bool()}),
        rng,
        pair,
        world: &world,
        is_dialling: false,
        connection: None,
        on_their_way: VecDeque::new(),
        is_welcomed: false,
        is_closed: false,
        unpacker: None,
        unanswered: 0,
        saves: Vec::new(),
        requests: Vec::new(),
    };
    trace.command(trace.options.clone())?;
    // Some traces are calm, and in others no connection gets far.
    let troubles = trace.rng.u8(1..12);
    (0..STEPS).try_for_each(|_| match trace.rng.u8(..60) {
        step if step < troubles => trace.trouble(),
        ..24 => trace.use_client(),
        24..28 => trace.other_player(),
        _ => trace.carry(),
    })?;
    if seed % 10 == 5 {
        return trace.play_under_limits();
    }
    (0..MOVING_STEPS * usize::from(seed.is_multiple_of(10))).try_for_each(|step| {
        match trace.rng.u16(..1500) {
            _ if trace.is_closed => trace.reconnect(),
            _ if step % 1000 == 999 && !trace.saves.is_empty() => trace.restart(),
            _ if step % 1000 < 60 && step % 20 == 0 => trace.call(7, false, true),
            0 => trace.trouble(),
            1..500 => trace.call(0, false, false),
            _ => trace.carry().and_then(|()| trace.carry()),
        }
    })
}

impl Trace<'_> {
    fn command(&mut self, command: Value) -> Result<()> {
        for event in self.pair.step(&command)? {
            match event["event"].as_str().unwrap_or_default() {
                kind @ ("dialled" | "stopped") => {
                    (self.is_dialling, self.connection) = (kind == "dialled", None);
                    self.on_their_way.clear();
                    self.is_welcomed = false;
                }
                "connected" => self.is_welcomed = true,
                "sent" => self.on_their_way.push_back(bytes_of(&event["bytes"])?),
                "changed" | "found" => self.unanswered -= 1,
                "finished" => self.requests.push(event["request"].clone()),
                "saved" => self.saves.push(event),
                _ => {}
            }
        }
        Ok(())
    }

    fn play_under_limits(&mut self) -> Result<()> {
        while self.is_closed {
            self.reconnect()?;
        }
        self.reconnect()?;
        self.unpacker = Some(Unpacker::default());
        (0..4 * STEPS).try_for_each(|_| match self.rng.u8(..100) {
            0 => self.reconnect(),
            1..30 => {
                let cancel = self.rng.u8(..8) == 0;
                self.call(0, cancel, false)
            }
            _ => self.carry(),
        })
    }

    /// A limit of 0 is left out, since it refuses calls by a timer.
    fn perhaps_with_limit(&mut self, frame: Vec<u8>) -> Result<Vec<u8>> {
        let (Some(unpacker), mut room) = (&mut self.unpacker, Room::default()) else {
            return Ok(frame);
        };
        let mut reader = Reader::new(unpacker.unpack(&frame, &mut room)?);
        let mut frame = u64::decode(&mut reader)?.to_bytes();
        if self.is_welcomed && self.rng.u8(..6) == 0 {
            let limit = Some(self.rng.u32(..3)).filter(|&calls| calls > 0);
            ops::write_message(&mut frame, &ServerMessage::CallLimit(limit));
        }
        Ok([&frame, reader.rest()].concat())
    }

    fn carry(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_dialling) {
            (self.unpacker.iter_mut()).for_each(|it| *it = Unpacker::default());
            self.connection = Some(self.world.bare_connection());
            return self.command(json!({"do": "open"}));
        }
        let Some(connection) = &self.connection else {
            return Ok(());
        };
        if let Some(message) = self.on_their_way.pop_front_if(|_| self.rng.u8(..3) > 0) {
            connection.send(&message);
        }
        match (self.rng.u8(..3) > 0)
            .then(|| connection.receive())
            .flatten()
        {
            // C# ends such a logout at a `Close`, where the others wait for the socket.
            Some(Some(frame)) if self.is_closed && !self.is_welcomed && has_close(&frame) => Ok(()),
            Some(Some(frame)) => {
                let bytes = hex::encode(self.perhaps_with_limit(frame)?);
                self.command(json!({"do": "frame", "bytes": bytes}))
            }
            Some(None) => self.command(json!({"do": "cut"})),
            None => Ok(()),
        }
    }

    fn use_client(&mut self) -> Result<()> {
        let command = match self.rng.u8(..12) {
            0 => json!({"do": "save"}),
            1 => json!({"do": "acknowledge"}),
            _ if self.is_closed => return self.reconnect(),
            2 => json!({"do": "change", "drop": [self.rng.u8(..3)]}),
            3..=5 => {
                json!({"do": "change", "set": {self.rng.u8(..3).to_string(): self.rng.choice(QUERIES)}})
            }
            6 if !self.requests.is_empty() => {
                json!({"do": "lookup", "name": "transfer", "request": self.rng.choice(&self.requests)})
            }
            _ => {
                let (label, cancel) = (self.rng.u8(..3), self.rng.u8(..8) == 0);
                let save = self.rng.u8(..4) == 0;
                return self.call(label, cancel, save);
            }
        };
        self.unanswered += usize::from(["change", "lookup"].iter().any(|it| command["do"] == *it));
        self.command(command)
    }

    fn call(&mut self, label: u8, cancel: bool, save: bool) -> Result<()> {
        let Transfer { from, to, amount } = self.transfer();
        self.command(json!({
            "do": "call", "name": "transfer", "arguments": {"from": from, "to": to, "amount": amount},
            "label": label, "cancel": cancel, "save": save,
        }))
    }

    fn transfer(&mut self) -> Transfer {
        let (from, to, amount) = (
            self.rng.u32(..ACCOUNTS),
            self.rng.u32(..=ACCOUNTS),
            self.rng.i64(0..80),
        );
        Transfer { from, to, amount }
    }

    fn other_player(&mut self) -> Result<()> {
        let (id, zone) = (self.rng.u32(..ACCOUNTS), self.rng.u16(..2));
        _ = self.world.admin().call(self.transfer());
        _ = self.world.admin().call(Relocate { id, zone });
        Ok(())
    }

    fn trouble(&mut self) -> Result<()> {
        match self.rng.u8(..7) {
            0 => self.reconnect(),
            1 => {
                let token = self.rng.choice(TOKENS);
                self.command(json!({"do": "token", "token": token}))
            }
            // A stop rejects the other SDKs' promises, where Rust keeps its tickets for a reconnect.
            2 if self.unanswered == 0 => {
                self.is_closed = true;
                self.command(json!({"do": "close"}))
            }
            3 if !self.saves.is_empty() => self.restart(),
            // Long enough for a stream to expire.
            4 if self.connection.is_none() => {
                self.world.skip(Duration::from_mins(1));
                self.world.skip(Duration::from_hours(2));
                Ok(())
            }
            _ if self.is_dialling || self.connection.is_some() => {
                self.command(json!({"do": "cut"}))
            }
            _ => Ok(()),
        }
    }

    fn reconnect(&mut self) -> Result<()> {
        // TypeScript would end the logout at once, where the others wait for the node.
        if self.is_closed && self.connection.is_some() {
            return self.carry();
        }
        self.is_closed = false;
        self.command(json!({"do": "reconnect"}))
    }

    /// The game's process dies, and the next starts from one of its last two saves.
    fn restart(&mut self) -> Result<()> {
        let (mut options, recent) = (
            self.options.clone(),
            self.saves.len().saturating_sub(2)..self.saves.len(),
        );
        let save = &self.saves[self.rng.usize(recent)];
        (options["saved"], options["token"]) = (save["saved"].clone(), save["token"].clone());
        (self.is_closed, self.unanswered) = (false, 0);
        self.command(options)
    }
}

fn has_close(frame: &[u8]) -> bool {
    let mut reader = Reader::new(frame);
    _ = reader.varint();
    std::iter::from_fn(|| match ops::read_item(&mut reader) {
        Ok(ops::Item::Message(message)) => Some(message),
        _ => None,
    })
    .any(|message| matches!(*message, ServerMessage::Close(_)))
}
