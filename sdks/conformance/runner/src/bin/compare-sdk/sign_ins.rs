//! Every order of a call, a Hello that comes late, a denial and a switch of players, in a game that allows
//! one device for each player.
//!
//! The client may stop only for a denial of its present player. Each call runs at most once, as the player
//! who made it, and its outcome may be unknown only if that player was denied or replaced.

use crate::link::Link;
use crate::pair::{Pair, bytes_of};
use crate::travels::permutations;
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use worldkeep_schema::Identity;
use worldkeep_testkit::TestWorld;

/// Only reached when something never ends.
const ROUNDS_MAX: usize = 20;
const PLAYERS: [&str; 2] = ["ann", "bob"];
const DENIAL: &str = "thrown out";

mod game {
    use std::cell::RefCell;
    use worldkeep_module::prelude::*;

    thread_local! {
        /// The `id` of each purchase that the logic has run, and its caller.
        pub static RUNS: RefCell<Vec<(u32, Identity)>> = const { RefCell::new(Vec::new()) };
    }

    #[data]
    pub struct Loot {
        gold: u32,
    }

    #[call]
    fn buy(cx: &Context, id: u32) -> Result<Loot, Loot> {
        RUNS.with_borrow_mut(|runs| runs.push((id, cx.caller())));
        Ok(Loot { gold: id })
    }

    #[call(admin)]
    pub fn throw_out(cx: &Context, player: Identity) {
        cx.end_sessions(player, super::DENIAL);
    }

    fn start_session(cx: &Context) -> Result<()> {
        for older in cx.other_sessions(cx.caller()) {
            cx.end_session(older, "another device");
        }
        Ok(())
    }

    module! { calls: [Buy, ThrowOut], start_session: start_session }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// What the client sends stays on its way.
    Call,
    /// What is on its way reaches the node, and the client reads the answers.
    Send,
    /// The client connects again, and gives that connection up while its Hello is on its way.
    HoldHello,
    /// That Hello reaches the node.
    LateHello,
    /// The logic ends the first player's sessions.
    Deny,
    /// The game sets the second player's token.
    Switch,
}

/// Returns how many orders there are.
pub fn play_all(pair: &mut Pair) -> Result<usize> {
    use Step::*;
    let other_world = TestWorld::new(&game::MODULE);
    let identities = PLAYERS.map(|name| other_world.connect(name).identity());
    let mut orders = permutations(&[Call, Send, HoldHello, LateHello, Deny, Switch]);
    orders
        .retain(|it| it.iter().find(|it| matches!(it, HoldHello | LateHello)) == Some(&HoldHello));
    // Each order is also cut short, so that a denial or a switch is left out, and it may start signed in.
    let mut plays = Vec::new();
    for (order, left_out) in orders
        .iter()
        .flat_map(|it| [&[][..], &[Deny], &[Switch], &[Deny, Switch]].map(|out| (it, out)))
    {
        let order = Vec::from_iter(order.iter().copied().filter(|it| !left_out.contains(it)));
        if !plays.contains(&order) {
            plays.extend([[&[Send], &order[..]].concat(), order]);
        }
    }
    for order in &plays {
        pair.steps.clear();
        if let Err(error) = play(pair, identities, order) {
            println!("{}", pair.steps.join("\n"));
            return Err(error.context(format!("{order:?}")));
        }
    }
    Ok(plays.len())
}

fn play(pair: &mut Pair, identities: [Identity; 2], order: &[Step]) -> Result<()> {
    game::RUNS.take();
    let world = TestWorld::new(&game::MODULE);
    let mut play = Play {
        pair,
        world: &world,
        identities,
        link: Link::default(),
        given_up: Link::default(),
        is_dialling: false,
        is_stopped: false,
        on_their_way: Vec::new(),
        held: Vec::new(),
        player: 0,
        was_denied: false,
        callers: Vec::new(),
        reports: Vec::new(),
    };
    play.command(json!({"do": "start", "nodes": ["ws://node.invalid"], "token": "player ann"}))?;
    // Whatever came before, the game can then play.
    let ending = [Step::Send, Step::Call, Step::Send];
    (order.iter().chain(&ending)).try_for_each(|&step| play.step(step))?;
    play.check()
}

struct Play<'a> {
    pair: &'a mut Pair,
    world: &'a TestWorld,
    identities: [Identity; 2],
    link: Link<'a>,
    /// The connection of the late Hello. Nobody reads its answers.
    given_up: Link<'a>,
    is_dialling: bool,
    is_stopped: bool,
    on_their_way: Vec<Vec<u8>>,
    held: Vec<Vec<u8>>,
    /// Whose token the client has.
    player: usize,
    was_denied: bool,
    /// The player who made each call. Its `id` and label are its position here, counted from 1.
    callers: Vec<usize>,
    reports: Vec<Value>,
}

impl Play<'_> {
    fn step(&mut self, step: Step) -> Result<()> {
        if std::mem::take(&mut self.is_stopped) {
            // A stop cancels the calls of the SDKs that give promises. A close does so in all.
            self.command(json!({"do": "close"}))?;
            self.command(json!({"do": "reconnect"}))?;
        }
        match step {
            Step::Call => {
                self.callers.push(self.player);
                let id = self.callers.len();
                let arguments = json!({"id": id, "count": 1});
                self.command(
                    json!({"do": "call", "name": "buy", "arguments": arguments, "label": id}),
                )
            }
            Step::Send => self.exchange(),
            Step::HoldHello => {
                if !self.is_dialling {
                    self.command(json!({"do": "cut"}))?;
                }
                self.open()?;
                self.held = std::mem::take(&mut self.on_their_way);
                self.given_up = std::mem::take(&mut self.link);
                self.command(json!({"do": "cut"}))
            }
            Step::LateHello => {
                ensure!(!self.held.is_empty(), "no Hello was held");
                let connection = self.given_up.connection.as_ref().context("it was opened")?;
                self.held.iter().for_each(|bytes| connection.send(bytes));
                Ok(())
            }
            Step::Deny => {
                self.was_denied = true;
                let player = self.identities[0];
                let ended = self.world.admin().call(game::ThrowOut { player });
                ensure!(ended.is_ok(), "nobody was thrown out");
                Ok(())
            }
            Step::Switch => {
                self.player = 1;
                self.command(json!({"do": "token", "token": "player bob"}))
            }
        }
    }

    fn command(&mut self, command: Value) -> Result<()> {
        for event in self.pair.step(&command)? {
            match event["event"].as_str().unwrap_or_default() {
                kind @ ("dialled" | "stopped") => {
                    (self.is_dialling, self.is_stopped) = (kind == "dialled", kind == "stopped");
                    let is_its_denial =
                        self.was_denied && self.player == 0 && event["denial"] == DENIAL;
                    ensure!(self.is_dialling || is_its_denial, "{event}");
                    self.link = Link::default();
                    self.on_their_way.clear();
                }
                "sent" => self.on_their_way.push(bytes_of(&event["bytes"])?),
                "finished" => self.reports.push(event),
                "disconnected" => ensure!(event["reason"] != "protocol", "{event}"),
                _ => {}
            }
        }
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.is_dialling = false;
        self.given_up.fill();
        self.link.connection = Some(self.world.bare_connection());
        self.command(json!({"do": "open"}))
    }

    fn exchange(&mut self) -> Result<()> {
        for _ in 0..ROUNDS_MAX {
            if self.is_dialling {
                self.open()?;
            }
            for bytes in self.on_their_way.drain(..) {
                (self.link.connection.iter()).for_each(|connection| connection.send(&bytes));
            }
            while let Some(frame) = self.link.next_frame() {
                self.command(match frame {
                    Some(frame) => json!({"do": "frame", "bytes": hex::encode(frame)}),
                    None => json!({"do": "cut"}),
                })?;
            }
            if self.on_their_way.is_empty() && !self.is_dialling {
                return Ok(());
            }
        }
        bail!("the client never fell silent")
    }

    fn check(&self) -> Result<()> {
        let runs = game::RUNS.take();
        for (id, &player) in (1u32..).zip(&self.callers) {
            let callers = Vec::from_iter(runs.iter().filter(|it| it.0 == id).map(|it| it.1));
            let reports = Vec::from_iter(self.reports.iter().filter(|it| it["label"] == id));
            let [report] = reports[..] else {
                bail!("call {id} finished as {reports:?}");
            };
            let has_run = callers == [self.identities[player]];
            let is_last = id as usize == self.callers.len();
            let was_left = !is_last && player == 0 && (self.was_denied || self.player == 1);
            let is_right = match report["outcome"].as_str() {
                Some("committed") => has_run && report["value"]["gold"] == id,
                Some("refused") => was_left && callers.is_empty(),
                Some("unknown") => was_left && (has_run || callers.is_empty()),
                _ => false,
            };
            ensure!(
                is_right,
                "call {id} of {} ran as {callers:?}: {report}",
                PLAYERS[player]
            );
        }
        Ok(())
    }
}
