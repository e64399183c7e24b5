//! A WebSocket client that does all that the protocol allows, however awkward: it changes nodes
//! and queries, forgets its cache, repeats and cancels requests, and writes to old connections.

use super::{Mix, Shared, WEBSOCKET_PLAYERS, workload};
use crate::client::cache::{Cache, Heard};
use crate::client::inbound::{Found, Message, Schema, Welcome};
use crate::client::outbound::{self, Hello, Resume};
use crate::client::socket::{Breach, Socket};
use crate::client::wire::Writer;
use crate::record::{Answer, Cause, History, Outcome, Step, Table, View};
use crate::target::{Target, identity};
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

const SLOW_READERS: [usize; 2] = [0, WEBSOCKET_PLAYERS];
/// These never leave a node of their own accord.
const STEADY_PLAYERS: [usize; 7] = [0, 1, 2, 3, 8, 9, 10];
const RESULT_VERSIONS: u64 = 1024;
const PACKED: u64 = 32 | 512;
const MOVES: u64 = 16;
const PATIENCE: Duration = Duration::from_secs(2);
const TURN: Duration = Duration::from_millis(15);
pub const TEMPORARY: [&str; 5] = [
    "Superseded",
    "Lagging",
    "Silent",
    "OverLimit",
    "Unavailable",
];

pub struct Player {
    number: usize,
    tests_extensions: bool,
    /// For each call that has been sent, the mark of the connection on which it first was.
    marks: Vec<u64>,
    token: String,
    shared: Arc<Shared>,
    rng: Rng,
    /// The call with sequence number n is `history.calls[n - 1]`.
    history: History,
    cache: Cache,
    views: Vec<View>,
    schema: Schema,
    welcome: Option<Welcome>,
    acknowledged: u64,
    /// Calls up to here have an outcome.
    settled: u64,
    /// The connection before this one, still open.
    stale: Option<Socket>,
    /// A node that has accepted its move.
    next: Option<(String, Socket)>,
    link: Link,
}

/// What holds for one connection only.
#[derive(Default)]
struct Link {
    /// Whether it asks for the versions of results, and all its calls float.
    floats: bool,
    /// The last request whose result's version was named.
    last_named: u64,
    /// The cache has been resumed or replaced.
    ready: bool,
    last_sent: u64,
    last_outcome: u64,
    asked: VecDeque<Asked>,
    outbox: Vec<u8>,
    closed: Option<String>,
    /// It has been asked to move, urgently or not.
    urgency: Option<bool>,
}

#[derive(Debug)]
enum Asked {
    Change(Vec<View>),
    Query(View),
    Lookup(u64),
}

fn sql(views: &[View]) -> Vec<String> {
    views.iter().map(|view| view.sql()).collect()
}

/// The kind of a reason to close.
fn temporary(reason: &str) -> Result<&str> {
    let kind = reason.split(':').next().unwrap_or_default();
    ensure!(TEMPORARY.contains(&kind), "sent away for good: {reason}");
    Ok(kind)
}

impl Player {
    pub fn new(number: usize, target: &Target, shared: Arc<Shared>, mut rng: Rng) -> Self {
        let name = format!("player-{number}");
        let tests_extensions = number % 2 == 1 && shared.tests_extensions;
        let views = match SLOW_READERS.contains(&number) || tests_extensions {
            true => vec![
                View::Whole(Table::Ballast),
                View::Whole(Table::Account),
                View::Payments,
            ],
            false => workload::any_views(&mut rng),
        };
        Player {
            number,
            tests_extensions,
            marks: Vec::new(),
            token: target.token(&name),
            shared,
            rng,
            history: History {
                who: Some(identity(&name)),
                name,
                ..History::default()
            },
            cache: Cache::default(),
            views,
            schema: Schema::default(),
            welcome: None,
            acknowledged: 0,
            settled: 0,
            stale: None,
            next: None,
            link: Link::default(),
        }
    }

    pub fn run(mut self) -> History {
        while !self.is_done() {
            let Some((node, mut socket)) = self.next.take().or_else(|| self.dial()) else {
                sleep(Duration::from_millis(30));
                continue;
            };
            let ending = self.converse(&mut socket);
            self.history.splices += std::mem::take(&mut self.cache.splices);
            self.set_call_limit(None);
            self.history
                .datagrams
                .extend(socket.path.as_ref().map(|path| path.counts));
            match ending {
                Ok(reason) => {
                    if reason == "left" || reason == "moved" {
                        self.stale = Some(socket);
                    } else {
                        drop(socket);
                    }
                    self.history.closes.push(reason);
                }
                Err(error) => {
                    self.history
                        .complaints
                        .push(format!("on {node}: {error:#}"));
                    break;
                }
            }
            sleep(Duration::from_millis(self.rng.u64(..40)));
        }
        self.history
    }

    fn dial(&mut self) -> Option<(String, Socket)> {
        let node = self.shared.any_node(&mut self.rng);
        let opened = match self.number < WEBSOCKET_PLAYERS {
            true => Socket::open(&node, PATIENCE),
            false => Socket::open_with_datagrams(&node, PATIENCE, true, &mut self.rng),
        };
        Some((node, opened.ok()?))
    }

    /// Asks any node, even its own, whatever was suggested. Returns whether it was accepted.
    fn try_to_move(&mut self, is_urgent: bool) -> Result<bool> {
        let welcome = self.welcome.as_ref().context("a Move before the Welcome")?;
        let offset = self.cache.offset.context("a Move before any rows")?;
        let request = outbound::move_request(&self.token, &welcome.world, offset, is_urgent);
        let Some((node, mut socket)) = self.dial() else {
            return Ok(false);
        };
        let _ = socket.send(request);
        while let Ok(frame) = socket.poll() {
            let Some(frame) = frame else { continue };
            match &Cache::default().read_frame(&frame)?[..] {
                [] => continue,
                [Heard::Message(Message::MoveAccepted)] => {
                    self.shared.moves.fetch_add(1, SeqCst);
                    self.next = Some((node, socket));
                    return Ok(true);
                }
                [.., Heard::Message(Message::Close(reason))] => {
                    return temporary(reason).map(|_| false);
                }
                other => bail!("{node} answered a MoveRequest with {other:?}"),
            }
        }
        Ok(false)
    }

    /// The others are closed by a drain, as older clients are.
    fn can_move(&self) -> bool {
        self.number % 2 == 1
    }

    fn is_slow_reader(&self) -> bool {
        SLOW_READERS.contains(&self.number)
    }

    fn set_call_limit(&self, limit: Option<u64>) {
        self.shared.call_limits.lock().unwrap()[self.number] = limit;
    }

    /// Half of the players ignore their limit, so their calls wait at the node.
    fn calls_in_flight(&self, mix: Mix) -> usize {
        match self.shared.call_limits.lock().unwrap()[self.number] {
            Some(limit) if self.tests_extensions && self.number % 4 == 1 => {
                mix.calls_in_flight().min(limit as usize)
            }
            _ => mix.calls_in_flight(),
        }
    }

    fn is_done(&self) -> bool {
        let all_settled = self.settled == self.history.calls.len() as u64;
        self.shared.abandoned.load(SeqCst) || self.shared.finishing.load(SeqCst) && all_settled
    }

    fn hello(&mut self) -> Hello {
        self.cache.disconnected();
        if self.rng.u32(..5) == 0 {
            // As after a restart of the client, which saved only its stream and its requests.
            self.cache = Cache::default();
            self.schema = Schema::default();
        }
        let resume = self.welcome.as_ref().map(|welcome| Resume {
            world: welcome.world.clone(),
            stream: welcome.stream,
            acknowledged: self.acknowledged,
            offset: self.cache.offset,
        });
        let seen = self.history.steps.last().map_or(0, |step| step.offset);
        Hello {
            history: self.welcome.as_ref().map(|welcome| [welcome.term, seen]),
            settled: self.settled,
            has_new_queries: false,
            // All nodes run one program here.
            build: self.welcome.as_ref().map_or(0, |welcome| welcome.build),
            // Half of the connections ask for short parts, and two thirds for packed frames.
            features: [PACKED, PACKED | 1, 0, PACKED | 1, PACKED, 1][self.history.closes.len() % 6],
            presence: true,
            resume,
            schema_hash: self.schema.hash,
            queries: sql(&self.views),
            ..Hello::new(&self.token)
        }
    }

    /// Gives the reason why the connection ended. An error is a breach of the protocol.
    fn converse(&mut self, socket: &mut Socket) -> Result<String> {
        let mut hello = self.hello();
        hello.features |= if self.can_move() { MOVES } else { 0 };
        let floats = self.history.closes.len() % 4 < 2;
        hello.features |= if floats { RESULT_VERSIONS } else { 0 };
        self.link = Link {
            floats,
            outbox: hello.encode(),
            ..Link::default()
        };
        let mut turn = Instant::now();
        while !self.is_done() {
            let outbox = std::mem::take(&mut self.link.outbox);
            if !outbox.is_empty() {
                // After a failed write there may still be a reason to read.
                let _ = socket.send(outbox);
            }
            let frame = match socket.poll() {
                Ok(frame) => frame,
                Err(error) if error.is::<Breach>() => return Err(error),
                Err(_) => return Ok("lost".into()),
            };
            if let Some(frame) = frame {
                for heard in self.cache.read_frame(&frame)? {
                    self.hear(heard)?;
                }
            }
            if let Some(reason) = self.link.closed.take() {
                return Ok(reason);
            }
            if let Some(is_urgent) = self.link.urgency.take()
                && self.try_to_move(is_urgent)?
            {
                return Ok("moved".into());
            }
            if self.link.ready && turn.elapsed() > TURN {
                turn = Instant::now();
                if !STEADY_PLAYERS.contains(&self.number) && self.rng.u32(..100) == 0 {
                    return Ok("left".into());
                }
                self.take_turn()?;
            }
        }
        // A slow reader vanishes instead, so that its session has to time out.
        if !self.is_slow_reader() && self.link.ready {
            let _ = socket.send(outbound::goodbye());
            while socket.poll().is_ok() {}
        }
        Ok("done".into())
    }

    fn take_turn(&mut self) -> Result<()> {
        while self.is_slow_reader()
            && self.shared.mix() == Mix::Fill
            && !self.shared.abandoned.load(SeqCst)
        {
            sleep(TURN);
        }
        let mix = self.shared.mix();
        let room = self
            .calls_in_flight(mix)
            .saturating_sub(self.history.calls.len() - self.settled as usize);
        if !self.shared.finishing.load(SeqCst) {
            for _ in 0..if mix == Mix::Flood { room } else { room.min(1) } {
                self.history.calls.push(self.shared.new_call(&mut self.rng));
            }
        }
        // Acknowledging late makes nodes send outcomes again, and lets them be looked up.
        let looking_up = self
            .link
            .asked
            .iter()
            .any(|asked| matches!(asked, Asked::Lookup(_)));
        if !looking_up {
            self.acknowledged = self
                .acknowledged
                .max(self.link.last_outcome.saturating_sub(8));
        }
        self.link
            .outbox
            .extend(outbound::acknowledge(self.acknowledged));
        while self.link.last_sent < (self.history.calls.len() as u64).min(self.acknowledged + 256) {
            self.link.last_sent += 1;
            let mut request = self.request(self.link.last_sent)?;
            let own = self.welcome.as_ref().map_or(0, |welcome| welcome.mark);
            match self.marks.get(self.link.last_sent as usize - 1) {
                None => self.marks.push(own),
                Some(&mark) if mark != own => request = outbound::marked(&request, mark)?,
                Some(_) => {}
            }
            self.link.outbox.extend(request);
        }
        self.ask_something();
        Ok(())
    }

    /// The call or, now and then, its cancellation. Either may race a copy on the old connection.
    fn request(&mut self, sequence: u64) -> Result<Vec<u8>> {
        let call = &mut self.history.calls[sequence as usize - 1];
        let id = self
            .schema
            .calls
            .get(call.action)
            .context("the schema lacks a call")?;
        let arguments = Writer::default()
            .number(call.nonce)
            .numbers(&call.arguments);
        let mut request = outbound::call(sequence, self.acknowledged, *id, &arguments.0);
        if self.link.floats {
            request = outbound::floating(&request)?;
        }
        let raced = self
            .stale
            .take()
            .is_some_and(|mut stale| stale.send(request.clone()).is_ok());
        if self.rng.u32(..if raced { 2 } else { 50 }) == 0 {
            call.cancelled = true;
            return Ok(outbound::cancel(sequence, self.acknowledged));
        }
        Ok(request)
    }

    fn ask_something(&mut self) {
        let (asked, message) = match (self.rng.u32(..60), &self.welcome) {
            _ if self.link.asked.len() > 3 => return,
            (0, _) if !self.is_slow_reader() => {
                let mut views = workload::any_views(&mut self.rng);
                if self.tests_extensions && self.rng.u32(..4) > 0 {
                    views.push(View::Whole(Table::Ballast));
                }
                let message = outbound::change(8, &sql(&views));
                (Asked::Change(views), message)
            }
            (1..4, _) => {
                let view = workload::any_table_view(&mut self.rng);
                (Asked::Query(view), outbound::query(&view.sql()))
            }
            (4..7, Some(welcome)) if self.settled > self.acknowledged => {
                let sequence = self.rng.u64(self.acknowledged + 1..=self.settled);
                (
                    Asked::Lookup(sequence),
                    outbound::lookup(welcome.stream, sequence),
                )
            }
            _ => return,
        };
        self.link.asked.push_back(asked);
        self.link.outbox.extend(message);
    }

    fn hear(&mut self, heard: Heard) -> Result<()> {
        ensure!(self.link.closed.is_none(), "{heard:?} after Close");
        match heard {
            Heard::Gap(complaint) => self.history.complaints.push(complaint),
            Heard::Step(step) => self.on_step(step)?,
            Heard::Outcome(sequence, outcome) => {
                self.link.last_outcome += 1;
                let due = self.link.last_outcome;
                ensure!(
                    sequence.unwrap_or(due) == due,
                    "outcome {sequence:?} came in place of {due}"
                );
                let has_result =
                    matches!(outcome, Outcome::Committed { .. } | Outcome::Rejected(_));
                ensure!(
                    (self.link.last_named == due) == (self.link.floats && has_result),
                    "the version of outcome {due} is missing, or was not asked for"
                );
                let cache_offset = self.history.steps.last().map_or(0, |step| step.offset);
                self.on_outcome(due, outcome, Some(cache_offset))?;
            }
            Heard::Message(Message::Welcome(welcome)) => self.on_welcome(welcome)?,
            Heard::Message(Message::Schema(schema)) => self.schema = schema,
            Heard::Message(Message::ResultVersion { sequence }) => self.link.last_named = sequence,
            Heard::Message(Message::Term(term)) => {
                self.welcome
                    .as_mut()
                    .context("a Term before the Welcome")?
                    .term = term;
            }
            Heard::Message(Message::CallLimit(limit)) => {
                self.history.call_limits.push(limit);
                self.set_call_limit(limit);
            }
            Heard::Message(Message::Resumed(_)) => {
                self.history.resumes += 1;
                self.link.ready = true;
            }
            Heard::Message(Message::Close(reason)) => {
                self.link.closed = Some(temporary(&reason)?.into());
            }
            Heard::Message(Message::Move { is_urgent }) => {
                ensure!(self.can_move(), "a Move without its feature");
                self.link.urgency = Some(is_urgent);
            }
            Heard::Message(answer) => self.on_answer(answer)?,
        }
        Ok(())
    }

    fn on_welcome(&mut self, welcome: Welcome) -> Result<()> {
        let made = self.history.calls.len() as u64;
        let same_stream = self
            .welcome
            .as_ref()
            .is_none_or(|old| (&old.world, old.stream) == (&welcome.world, welcome.stream));
        ensure!(
            same_stream && Some(welcome.identity) == self.history.who,
            "welcomed as another: {welcome:?}"
        );
        ensure!(
            (self.settled + 1..=made + 1).contains(&welcome.next_sequence)
                && welcome.acknowledged == self.acknowledged,
            "{welcome:?}, with {made} calls made, {} settled and {} acknowledged",
            self.settled,
            self.acknowledged
        );
        self.link.last_outcome = welcome.acknowledged;
        // Starting lower than necessary repeats requests that have run.
        self.link.last_sent = self.rng.u64(self.acknowledged..welcome.next_sequence);
        self.welcome = Some(welcome);
        Ok(())
    }

    fn on_step(&mut self, mut step: Step) -> Result<()> {
        match &mut step.cause {
            Cause::Snapshot(views) => {
                self.link.ready = true;
                views.clone_from(&self.views);
            }
            Cause::Queries(views) => {
                let Some(Asked::Change(asked)) = self.link.asked.pop_front() else {
                    bail!("a block came out of turn")
                };
                views.clone_from(&asked);
                self.views = asked;
            }
            _ => {}
        }
        self.history.steps.push(step);
        Ok(())
    }

    fn on_outcome(
        &mut self,
        sequence: u64,
        outcome: Outcome,
        cache_offset: Option<u64>,
    ) -> Result<()> {
        let call = self
            .history
            .calls
            .get_mut(sequence as usize - 1)
            .context("an outcome of no request")?;
        self.shared.report(self.number, call, outcome, cache_offset);
        let later = self.history.calls[self.settled as usize..].iter();
        self.settled += later.take_while(|call| call.outcome().is_some()).count() as u64;
        Ok(())
    }

    fn on_answer(&mut self, answer: Message) -> Result<()> {
        match (self.link.asked.pop_front(), answer) {
            (Some(Asked::Query(view)), Message::Rows { offset, rows }) => {
                self.history.answers.push(Answer { view, offset, rows })
            }
            (
                Some(Asked::Lookup(asked)),
                Message::Found {
                    sequence,
                    found: Found::Outcome(outcome),
                },
            ) if asked == sequence => {
                // A look-up may overtake the replay that brings the cache up to date.
                self.on_outcome(sequence, outcome, None)?;
            }
            (asked, answer) => bail!("asked {asked:?}, and got {answer:?}"),
        }
        Ok(())
    }
}
