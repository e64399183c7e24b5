//! A client that does one thing at a time, and waits for the answer.

use crate::client::cache::{Cache, Heard};
use crate::client::inbound::{Message, Schema, Welcome};
use crate::client::outbound::{self, Hello, Resume};
use crate::client::socket::Socket;
use crate::record::{Cause, Outcome};
use crate::target::{STUCK, Target, eventually};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::collections::VecDeque;
use std::time::Instant;

pub struct Session {
    pub socket: Socket,
    cache: Cache,
    heard: VecDeque<Heard>,
    token: String,
    welcome: Option<Welcome>,
    pub schema: Schema,
    /// The last sequence number that was used.
    pub sequence: u64,
}

impl Session {
    /// Connects, and says nothing yet.
    pub fn connect(target: &Target) -> Result<Session> {
        Socket::open(&target.nodes[0], STUCK).map(Session::on)
    }

    fn on(socket: Socket) -> Session {
        Session {
            socket,
            cache: Cache::default(),
            heard: VecDeque::new(),
            token: String::new(),
            welcome: None,
            schema: Schema::default(),
            sequence: 0,
        }
    }

    pub fn open(target: &Target, subject: &str) -> Result<Session> {
        Session::greet(target, &Hello::new(&target.token(subject)))
    }

    /// Its network is good.
    pub fn open_with_datagrams(target: &Target, subject: &str) -> Result<Session> {
        let rng = &mut fastrand::Rng::with_seed(0);
        let socket = Socket::open_with_datagrams(&target.nodes[0], STUCK, false, rng)?;
        let greeted = Session::on(socket).say_hello(&Hello::new(&target.token(subject)))?;
        greeted.map_err(|reason| anyhow!("turned away: {reason}"))
    }

    /// Waits for the first snapshot.
    pub fn greet(target: &Target, hello: &Hello) -> Result<Session> {
        Session::try_greet(target, hello)?.map_err(|reason| anyhow!("turned away: {reason}"))
    }

    /// The inner error is the reason for which the node closed the connection.
    pub fn try_greet(target: &Target, hello: &Hello) -> Result<Result<Session, String>> {
        Session::connect(target)?.say_hello(hello)
    }

    fn say_hello(self, hello: &Hello) -> Result<Result<Session, String>> {
        let mut session = self;
        session.token.clone_from(&hello.token);
        session.send(hello.encode());
        loop {
            match session.next()? {
                Heard::Message(Message::Welcome(welcome)) => session.welcome = Some(welcome),
                Heard::Message(Message::Schema(schema)) => session.schema = schema,
                Heard::Message(Message::Term(_)) => {}
                Heard::Message(Message::Close(reason)) => return Ok(Err(reason)),
                Heard::Step(step) if matches!(step.cause, Cause::Snapshot(_)) => {
                    return Ok(Ok(session));
                }
                other => bail!("{other:?} in answer to a good Hello"),
            }
        }
    }

    pub fn expect_close(target: &Target, first_message: Vec<u8>, reason: &str) -> Result<()> {
        Session::connect(target)?.gets_closed_by(first_message, reason)
    }

    pub fn gets_closed_by(mut self, message: Vec<u8>, expected: &str) -> Result<()> {
        self.send(message);
        loop {
            if let Message::Close(reason) = self
                .message()
                .with_context(|| format!("expected {expected}"))?
            {
                ensure!(
                    reason.starts_with(expected),
                    "expected {expected}, got {reason}"
                );
                return Ok(());
            }
        }
    }

    pub fn stream(&self) -> u64 {
        self.welcome.as_ref().map_or(0, |welcome| welcome.stream)
    }

    pub fn hello_again(&self) -> Hello {
        let resume = |welcome: &Welcome| Resume {
            world: welcome.world.clone(),
            stream: welcome.stream,
            acknowledged: 0,
            offset: None,
        };
        Hello {
            resume: self.welcome.as_ref().map(resume),
            ..Hello::new(&self.token)
        }
    }

    /// A node may close the connection before it has read all of a bad message.
    pub fn send(&mut self, message: Vec<u8>) {
        if !message.is_empty() {
            let _ = self.socket.send(message);
        }
    }

    fn next(&mut self) -> Result<Heard> {
        loop {
            if let Some(heard) = self.heard.pop_front() {
                return Ok(heard);
            }
            if let Some(frame) = self.socket.poll()? {
                self.heard.extend(self.cache.read_frame(&frame)?);
            }
        }
    }

    fn next_where(&mut self, wanted: impl Fn(&Heard) -> bool) -> Result<Heard> {
        let start = Instant::now();
        while start.elapsed() < STUCK {
            match self.next()? {
                Heard::Gap(complaint) => bail!(complaint),
                Heard::Message(Message::Term(_) | Message::CallLimit(_)) => {}
                heard if wanted(&heard) => return Ok(heard),
                _ => {}
            }
        }
        bail!("no answer")
    }

    pub fn message(&mut self) -> Result<Message> {
        match self.next_where(|heard| matches!(heard, Heard::Message(_)))? {
            Heard::Message(message) => Ok(message),
            _ => unreachable!(),
        }
    }

    pub fn outcome(&mut self) -> Result<Outcome> {
        match self.next_where(|heard| !matches!(heard, Heard::Step(_)))? {
            Heard::Outcome(_, outcome) => Ok(outcome),
            other => bail!("{other:?} in place of an outcome"),
        }
    }

    /// Commits a call on this very connection, and gives its offset.
    pub fn commit(&mut self) -> Result<u64> {
        match self.call(self.schema.calls["probe"], &[0, 0, 0])? {
            Outcome::Committed { offset, .. } => Ok(offset),
            other => bail!("a call that does nothing got {other:?}"),
        }
    }

    /// Makes the call again if it is refused for load.
    pub fn call(&mut self, id: u64, arguments: &[u8]) -> Result<Outcome> {
        eventually("a call is let in", || {
            self.sequence += 1;
            self.send(outbound::call(
                self.sequence,
                self.sequence - 1,
                id,
                arguments,
            ));
            match self.outcome() {
                Ok(Outcome::Refused(why)) if why.starts_with("over") => bail!(why),
                outcome => Ok(outcome),
            }
        })?
    }
}
