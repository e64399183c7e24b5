//! Every order in which calls are made, saved and sent around publishes, a restart and a twin.
//!
//! Each call must run at most once, and every process must report what the logic returned. A call may
//! be refused only if it was sent by a client that knew of no release which takes its arguments.

use crate::link::Link;
use crate::pair::{Pair, bytes_of};
use crate::shop::{CURRENT, FIRST, REORDERED, RUNS, Release, SOLD_OUT, WITHOUT_COUNT};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::collections::{BTreeSet, VecDeque};
use worldkeep_protocol::ClientMessage;
use worldkeep_schema::{Codec, Reader};
use worldkeep_testkit::TestWorld;

/// The releases that a world runs, in order.
static HISTORIES: [&[&Release]; 4] = [
    &[&FIRST, &CURRENT, &REORDERED],
    &[&FIRST, &REORDERED],
    &[&WITHOUT_COUNT, &REORDERED],
    &[&CURRENT, &REORDERED],
];
/// The `id` and `count` of each. Its `id` is also its label and its sequence number.
const PURCHASES: [(u32, u8); 3] = [(1, 1), (2, 5), (SOLD_OUT, 1)];
/// Only reached when a call never finishes.
const ROUNDS_MAX: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Makes all the purchases.
    Call,
    Save,
    /// The connection breaks, and what was on its way is lost.
    Cut,
    /// What the clients have sent reaches the node.
    Send,
    /// The clients read what the node has sent, and connect if they are offline.
    Hear,
    Publish,
    /// The game dies, and starts again from its save.
    Restart,
    /// A second process starts from the same save.
    Twin,
}

impl Step {
    const ALL: [Step; 8] = [
        Step::Call,
        Step::Save,
        Step::Cut,
        Step::Send,
        Step::Hear,
        Step::Publish,
        Step::Restart,
        Step::Twin,
    ];

    /// Leaves out the orders in which a step could do nothing.
    fn may_follow(self, order: &[Step], history: &[&Release]) -> bool {
        let count = |step| order.iter().filter(|it| **it == step).count();
        let has = |step| usize::from(order.contains(&step));
        count(self)
            < match self {
                Step::Call | Step::Cut => 1,
                // A call must also survive being saved by a process that has only restored it.
                Step::Save => has(Step::Call) + has(Step::Restart),
                Step::Send => has(Step::Call),
                Step::Hear => {
                    has(Step::Cut) | has(Step::Send) | has(Step::Publish) | has(Step::Twin)
                }
                Step::Publish => history.len() - 1,
                Step::Restart | Step::Twin => has(Step::Save),
            }
    }
}

/// Plays all orders of up to so many steps, and returns how many there are.
pub fn play_all(pairs: &mut [Pair; 2], steps_max: usize) -> Result<usize> {
    let mut played = 0;
    for history in HISTORIES {
        // The shortest come first, since their failures are the easiest to read.
        let mut orders = VecDeque::from([Vec::new()]);
        while let Some(order) = orders.pop_front() {
            if order.contains(&Step::Call) {
                played += 1;
                pairs.iter_mut().for_each(|pair| pair.steps.clear());
                if let Err(error) = play(pairs, history, &order) {
                    let [game, twin] = pairs.each_ref().map(|pair| pair.steps.join("\n"));
                    println!("The game:\n{game}\nIts twin:\n{twin}");
                    let releases = Vec::from_iter(history.iter().map(|it| it.name));
                    return Err(error.context(format!("{order:?} with the releases {releases:?}")));
                }
            }
            let next = (Step::ALL.into_iter())
                .filter(|step| order.len() < steps_max && step.may_follow(&order, history));
            orders.extend(next.map(|step| [&order[..], &[step]].concat()));
        }
    }
    Ok(played)
}

fn play(pairs: &mut [Pair; 2], history: &[&'static Release], order: &[Step]) -> Result<()> {
    RUNS.take();
    let world = TestWorld::new(history[0].module);
    let mut play = Play {
        world: &world,
        history,
        links: Default::default(),
        saved: Value::Null,
        may_be_refused: BTreeSet::new(),
        reports: Vec::new(),
    };
    let [game, twin] = pairs;
    let (mut game, mut twin) = (Process::new(game, 0), Process::new(twin, 1));
    game.start(&mut play)?;
    // One result then comes within a transaction, and the others by themselves.
    let query = json!({"do": "change", "set": {"0": "SELECT * FROM account WHERE id = 1"}});
    game.command(&mut play, query)?;
    game.finish(&mut play)?;
    for step in order {
        match step {
            Step::Call => game.buy(&mut play)?,
            // A save without the calls would let the world forget their outcomes.
            Step::Save if game.unfinished < PURCHASES.len() => {}
            Step::Save => game.command(&mut play, json!({"do": "save"}))?,
            Step::Cut => game.command(&mut play, json!({"do": "cut"}))?,
            Step::Send => game.send(&mut play).and_then(|()| twin.send(&mut play))?,
            Step::Hear => twin.hear(&mut play).and_then(|()| game.hear(&mut play))?,
            Step::Publish => play.publish()?,
            Step::Restart => game.start(&mut play)?,
            Step::Twin => twin.start(&mut play)?,
        }
    }
    twin.finish(&mut play)?;
    game.finish(&mut play)?;
    // Nothing was acknowledged, so the outcomes are still there after the last publish.
    while play.history.len() > 1 {
        play.publish()?;
    }
    if !play.saved.is_null() {
        game.start(&mut play)?;
        game.finish(&mut play)?;
    }
    play.check()
}

struct Play<'a> {
    world: &'a TestWorld,
    /// From the running release on.
    history: &'a [&'static Release],
    links: [Link<'a>; 2],
    saved: Value,
    /// The requests that reached the node from a client that knew of no release with `count`.
    may_be_refused: BTreeSet<u64>,
    /// The `finished` events of all processes.
    reports: Vec<Value>,
}

impl Play<'_> {
    fn publish(&mut self) -> Result<()> {
        self.history = &self.history[1..];
        let published = self.world.publish(self.history[0].module);
        published.map(drop).map_err(anyhow::Error::msg)
    }

    fn check(&self) -> Result<()> {
        let runs = RUNS.take();
        let refused = json!({"outcome": "refused", "refusal": "UnknownCall"});
        for (id, count) in PURCHASES {
            let expected = match Vec::from_iter(runs.iter().filter(|run| run.0 == id))[..] {
                [(_, result)] => result,
                [] if count != 1 && self.may_be_refused.contains(&id.into()) => &refused,
                ref runs => bail!(
                    "purchase {id} ran {} times: {}",
                    runs.len(),
                    json!(self.reports)
                ),
            };
            for report in self.reports.iter().filter(|it| it["label"] == id) {
                let is_same = |field: &&str| report[field] == expected[field];
                let is_right = ["outcome", "value", "error", "refusal"].iter().all(is_same);
                ensure!(is_right, "expected {expected}, got {report}");
            }
        }
        Ok(())
    }
}

struct Process<'a> {
    pair: &'a mut Pair,
    is_dialling: bool,
    /// Its position in [`Play::links`].
    link: usize,
    /// Whether it has been told of a release that takes `count`.
    knows_count: bool,
    /// Each with `knows_count` as of its sending.
    on_their_way: Vec<(Vec<u8>, bool)>,
    unfinished: usize,
}

impl<'a> Process<'a> {
    fn new(pair: &'a mut Pair, link: usize) -> Self {
        Process {
            pair,
            is_dialling: false,
            link,
            knows_count: false,
            on_their_way: Vec::new(),
            unfinished: 0,
        }
    }

    fn start(&mut self, play: &mut Play<'a>) -> Result<()> {
        self.unfinished = if play.saved.is_null() {
            0
        } else {
            PURCHASES.len()
        };
        let mut options = json!({
            "do": "start", "nodes": ["ws://node.invalid"], "token": "player ann", "manual_acknowledge": true,
            "saved_calls": vec!["buy"; self.unfinished],
        });
        if !play.saved.is_null() {
            options["saved"] = play.saved.clone();
        }
        self.command(play, options)?;
        self.hear(play)
    }

    fn buy(&mut self, play: &mut Play<'a>) -> Result<()> {
        self.unfinished = PURCHASES.len();
        PURCHASES.into_iter().try_for_each(|(id, count)| {
            let arguments = json!({"id": id, "count": count});
            self.command(
                play,
                json!({"do": "call", "name": "buy", "arguments": arguments, "label": id}),
            )
        })
    }

    fn command(&mut self, play: &mut Play<'a>, command: Value) -> Result<()> {
        for mut event in self.pair.step(&command)? {
            match event["event"].as_str().unwrap_or_default() {
                "dialled" => {
                    (self.is_dialling, play.links[self.link]) = (true, Link::default());
                    self.on_their_way.clear();
                }
                "sent" => self
                    .on_their_way
                    .push((bytes_of(&event["bytes"])?, self.knows_count)),
                "saved" => play.saved = event["saved"].take(),
                "finished" => {
                    self.unfinished = self
                        .unfinished
                        .checked_sub(1)
                        .context("a call finished twice")?;
                    play.reports.push(event);
                }
                "disconnected" => ensure!(event["reason"] != "protocol", "{event}"),
                _ => {}
            }
        }
        Ok(())
    }

    fn send(&mut self, play: &mut Play<'a>) -> Result<()> {
        for (bytes, knew_count) in self.on_their_way.drain(..) {
            let mut reader = Reader::new(&bytes);
            while !reader.is_empty() {
                if let ClientMessage::Request(request) = ClientMessage::decode(&mut reader)? {
                    play.may_be_refused
                        .extend((!knew_count).then_some(request.sequence));
                }
            }
            if let Some(connection) = &play.links[self.link].connection {
                connection.send(&bytes);
            }
        }
        Ok(())
    }

    /// Of what the client sends meanwhile, only a Hello arrives.
    fn hear(&mut self, play: &mut Play<'a>) -> Result<()> {
        self.knows_count = play.history[0].takes_count;
        self.read_frames(play)?;
        if std::mem::take(&mut self.is_dialling) {
            play.links.iter_mut().for_each(Link::fill);
            play.links[self.link].connection = Some(play.world.bare_connection());
            self.command(play, json!({"do": "open"}))?;
            self.send(play)?;
            self.read_frames(play)?;
        }
        Ok(())
    }

    fn read_frames(&mut self, play: &mut Play<'a>) -> Result<()> {
        while let Some(frame) = play.links[self.link].next_frame() {
            let command = match frame {
                Some(frame) => json!({"do": "frame", "bytes": hex::encode(frame)}),
                None => json!({"do": "cut"}),
            };
            self.command(play, command)?;
        }
        Ok(())
    }

    fn finish(&mut self, play: &mut Play<'a>) -> Result<()> {
        for _ in 0..ROUNDS_MAX {
            self.send(play)?;
            self.hear(play)?;
            if self.unfinished == 0 {
                return Ok(());
            }
        }
        bail!("{} calls never finished", self.unfinished)
    }
}
