//! A client whose node and clock are in the test's hands.

use crate::frames::{Frame, shape, welcome};
use std::time::Duration;
use worldkeep_client::protocol::{ClientMessage, Hello, ServerMessage, TableShape, ops};
use worldkeep_client::schema::{
    Access, Call, CallDef, CallId, Codec, Field, Moment, Outcome, Reader, Row, Schema, Type, Typed,
};
use worldkeep_client::{Cause, Change, Client, Config, Effect, Event, Finished, Reason};

#[derive(Clone, Debug, Codec, Eq, Ord, PartialEq, PartialOrd, Row)]
#[row(table = "hero")]
pub struct Hero {
    #[key]
    pub id: u32,
    pub gold: u32,
}

pub fn hero(id: u32, gold: u32) -> Hero {
    Hero { id, gold }
}

pub fn heroes() -> TableShape {
    shape::<Hero>(3)
}

#[derive(Codec, Typed)]
pub struct Pay {
    pub amount: u32,
}

impl Call for Pay {
    const NAME: &'static str = "pay";
    type Value = ();
    type Error = String;
}

/// A schema whose only call is `pay`.
pub fn schema(id: u32, amount: Type) -> ServerMessage {
    let pay = CallDef {
        id: CallId(id),
        name: Pay::NAME.into(),
        parameters: vec![Field::new("amount", amount)],
        value: Type::unit(),
        error: Type::String,
        access: Access::Anyone,
        gone: Vec::new(),
        former: Vec::new(),
        was: None,
    };
    let schema = Schema {
        tables: Vec::new(),
        calls: vec![pay],
    };
    ServerMessage::Schema {
        hash: id.into(),
        schema,
    }
}

impl Frame {
    pub fn committed(mut self) -> Self {
        ops::write_committed(&mut self.0, &[]);
        self
    }

    pub fn outcome(mut self, sequence: u64, outcome: Outcome) -> Self {
        ops::write_outcome(&mut self.0, sequence, &outcome);
        self
    }
}

pub fn config() -> Config {
    let mut config = Config::new(["a", "b", "c"]).table::<Hero>();
    config.seed = Some(1);
    config
}

#[derive(Default)]
pub struct Seen {
    pub updates: Vec<(Cause, u64, Vec<Change<Hero>>)>,
    pub finished: Vec<Finished>,
    pub endings: Vec<Reason>,
}

impl Seen {
    pub fn note(&mut self, event: Event<'_>) {
        match event {
            Event::Update(update) => {
                let mut changes = update.changes.of::<Hero>().to_vec();
                changes.sort_by_key(|change| change.row().id);
                self.updates.push((update.cause, update.offset.0, changes));
            }
            Event::Finished(finished) => self.finished.push(finished.clone()),
            Event::Disconnected { reason, .. } | Event::Stopped(reason) => {
                self.endings.push(reason.clone());
            }
            _ => {}
        }
    }
}

pub struct Harness {
    pub client: Client,
    pub now: Moment,
    pub seen: Seen,
}

impl Harness {
    pub fn new(config: Config) -> Self {
        Harness {
            client: Client::new(config),
            now: Moment(0),
            seen: Seen::default(),
        }
    }

    /// On stream 1, at offset 10, with heroes 1 and 2 who have 100 gold each.
    pub fn live(config: Config) -> Self {
        let mut harness = Harness::new(config);
        harness.greet();
        let rows = Frame::default()
            .insert(&heroes(), &hero(1, 100))
            .insert(&heroes(), &hero(2, 100));
        let greeting = Frame::from(0)
            .message(welcome(1, 1, 0))
            .message(schema(7, Type::U32));
        harness.receive(greeting.block(10, true, &[heroes()], rows));
        harness.seen = Seen::default();
        harness
    }

    pub fn effects(&mut self) -> Vec<Effect> {
        let mut handler = |_: &mut Client, event: Event<'_>| self.seen.note(event);
        std::iter::from_fn(|| self.client.poll(self.now, &mut handler)).collect()
    }

    pub fn sent(&mut self) -> Vec<ClientMessage> {
        let mut messages = Vec::new();
        for effect in self.effects() {
            let Effect::Send(bytes) = effect else {
                panic!("unexpected {effect:?}")
            };
            let mut reader = Reader::new(&bytes);
            while !reader.is_empty() {
                messages.push(ClientMessage::decode(&mut reader).unwrap());
            }
        }
        messages
    }

    /// Lets time pass until the client dials, and returns the node and how long that took.
    pub fn dial(&mut self) -> (usize, Duration) {
        let started = self.now;
        loop {
            if let Some(Effect::Connect { node }) = self.effects().pop() {
                return (node, self.now.since(started));
            }
            self.now = self.client.next_wake().expect("the client has stopped");
        }
    }

    pub fn greet(&mut self) -> Hello {
        self.dial();
        self.client.connected(self.now);
        match &self.sent()[..] {
            [ClientMessage::Hello(hello)] => hello.clone(),
            other => panic!("expected only a Hello, got {other:?}"),
        }
    }

    pub fn receive(&mut self, frame: Frame) {
        let mut handler = |_: &mut Client, event: Event<'_>| self.seen.note(event);
        self.client.received(self.now, &frame.0, &mut handler);
    }

    pub fn cut(&mut self) {
        let mut handler = |_: &mut Client, event: Event<'_>| self.seen.note(event);
        self.client.disconnected(self.now, "cut", &mut handler);
    }

    pub fn rows(&self) -> Vec<Hero> {
        let mut rows: Vec<_> = self
            .client
            .cache()
            .table::<Hero>()
            .iter()
            .cloned()
            .collect();
        rows.sort();
        rows
    }
}
