//! One call through random releases, with its save, a publish, the client's update, its sending and a
//! look-up in every order.
//!
//! The module must get the arguments, and each process the result, as if they were converted in one step
//! between the two releases. An error is right only where [`Play::check`] gives a reason for it.

use crate::link::Link;
use crate::pair::{Pair, bytes_of};
use crate::random_releases::{Game, RELEASES, RUNS, Run};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use worldkeep_client::Saved;
use worldkeep_schema::{Codec, Crossing, Recode, Source, Type};
use worldkeep_testkit::TestWorld;

/// Only reached when something never ends.
const ROUNDS_MAX: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Makes the call and saves it. What the client sends stays on its way.
    Save,
    Publish,
    /// The game dies, and starts again from any save with the next release's bindings.
    Update,
    /// What is on its way reaches the node, and the client reads the answers.
    Send,
    LookUp,
}

pub fn play_all(pair: &mut Pair, seed: u64) -> Result<()> {
    let game = Game::install(seed);
    let steps = [
        Step::Save,
        Step::Publish,
        Step::Update,
        Step::Send,
        Step::LookUp,
    ];
    for order in permutations(&steps) {
        // The client may be shipped ahead of its module.
        for bindings in [0, 1] {
            pair.steps.clear();
            if let Err(error) = play(pair, &game, bindings, &order) {
                println!("{}", pair.steps.join("\n"));
                return Err(error.context(format!("{order:?}, from the bindings {bindings}")));
            }
        }
    }
    Ok(())
}

fn permutations(steps: &[Step]) -> Vec<Vec<Step>> {
    let starting_with = |&first: &Step| {
        let others = Vec::from_iter(steps.iter().copied().filter(|&it| it != first));
        (permutations(&others).into_iter()).map(move |rest| [vec![first], rest].concat())
    };
    match steps {
        [] => vec![Vec::new()],
        _ => steps.iter().flat_map(starting_with).collect(),
    }
}

fn play(pair: &mut Pair, game: &Game, bindings: usize, order: &[Step]) -> Result<()> {
    RUNS.take();
    let world = TestWorld::new(game.module(0));
    let mut play = Play {
        pair,
        game,
        world: &world,
        link: Link::default(),
        is_dialling: false,
        on_their_way: Vec::new(),
        saved: Value::Null,
        now: Releases {
            bindings,
            module: 0,
            known: 0,
        },
        made: None,
        sent_for: None,
        reports: Vec::new(),
    };
    play.start()?;
    // Nothing is acknowledged, so the outcome is still there for the last release.
    let ending = [Step::Send, Step::Publish, Step::Update, Step::LookUp];
    for &step in order.iter().chain(&ending) {
        play.step(step)?;
    }
    play.check()
}

/// The numbers of the client's release, of the world's, and of the latest that the client has heard of.
#[derive(Clone, Copy, Debug)]
struct Releases {
    bindings: usize,
    module: usize,
    known: usize,
}

struct Play<'a> {
    pair: &'a mut Pair,
    game: &'a Game,
    world: &'a TestWorld,
    link: Link<'a>,
    is_dialling: bool,
    /// Each with the release that the client knew of when it sent it.
    on_their_way: Vec<(Vec<u8>, usize)>,
    saved: Value,
    now: Releases,
    made: Option<Releases>,
    /// The release that the client knew of when it sent the request that the logic ran.
    sent_for: Option<usize>,
    /// Each outcome that was reported or found, with the bindings that it was read by.
    reports: Vec<(Value, usize)>,
}

impl Play<'_> {
    fn step(&mut self, step: Step) -> Result<()> {
        let name = self.game.bindings(self.now.bindings)["name"].take();
        match step {
            Step::Save => {
                self.made = Some(self.now);
                let arguments = hex::encode(&self.game.releases[self.now.bindings].order);
                self.command(json!({
                    "do": "call", "name": name, "arguments": arguments, "label": 1, "save": true,
                }))
            }
            Step::Publish => {
                self.now.module += 1;
                let published = self.world.publish(self.game.module(self.now.module));
                published.map(drop).map_err(anyhow::Error::msg)
            }
            Step::Update => {
                self.now.bindings = (self.now.bindings + 1).min(RELEASES - 1);
                self.start()
            }
            Step::Send => self.exchange(),
            Step::LookUp => {
                let request = self.request()?;
                self.command(json!({"do": "lookup", "name": name, "request": request}))?;
                self.exchange()
            }
        }
    }

    /// The call's ID, or one of no stream if it has not been made.
    fn request(&self) -> Result<String> {
        let stream = match self.saved {
            Value::Null => 0,
            ref saved => Saved::from_bytes(&bytes_of(saved)?)?.stream.0,
        };
        Ok(format!("{stream}-1"))
    }

    /// Of what the new process sends, only its Hello arrives.
    fn start(&mut self) -> Result<()> {
        self.command(json!({
            "do": "start", "nodes": ["ws://node.invalid"], "token": "player ann", "manual_acknowledge": true,
            "described": self.game.bindings(self.now.bindings), "saved": self.saved,
        }))?;
        self.hear()
    }

    fn command(&mut self, command: Value) -> Result<()> {
        for mut event in self.pair.step(&command)? {
            match event["event"].as_str().unwrap_or_default() {
                "dialled" => {
                    (self.is_dialling, self.link) = (true, Link::default());
                    self.on_their_way.clear();
                }
                "sent" => (self.on_their_way).push((bytes_of(&event["bytes"])?, self.now.known)),
                "saved" => self.saved = event["saved"].take(),
                "finished" | "found" => self.reports.push((event, self.now.bindings)),
                "disconnected" | "stopped" => bail!("{event}"),
                _ => {}
            }
        }
        Ok(())
    }

    fn exchange(&mut self) -> Result<()> {
        for _ in 0..ROUNDS_MAX {
            self.send();
            self.hear()?;
            if self.on_their_way.is_empty() {
                return Ok(());
            }
        }
        bail!("the client never fell silent")
    }

    fn send(&mut self) {
        for (bytes, known) in self.on_their_way.drain(..) {
            (self.link.connection.iter()).for_each(|connection| connection.send(&bytes));
            if RUNS.with_borrow(|runs| !runs.is_empty()) {
                self.sent_for.get_or_insert(known);
            }
        }
    }

    fn hear(&mut self) -> Result<()> {
        self.now.known = self.now.module;
        if std::mem::take(&mut self.is_dialling) {
            self.link.connection = Some(self.world.bare_connection());
            self.command(json!({"do": "open"}))?;
            self.send();
        }
        while let Some(frame) = self.link.next_frame() {
            let frame = frame.context("the node closed the connection")?;
            self.command(json!({"do": "frame", "bytes": hex::encode(frame)}))?;
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let made = self.made.expect("each order makes the call");
        let [.., (finished, _), (found, _)] = &self.reports[..] else {
            bail!("the call never finished");
        };
        ensure!(
            finished["request"] == self.request()?
                && !["gone", "pending"]
                    .map(Value::from)
                    .contains(&found["outcome"]),
            "the last process heard {finished}, and found {found}"
        );
        let run = match &RUNS.take()[..] {
            [] => {
                let fits = self.order_in(made.known).is_some();
                ensure!(
                    !fits && finished["refusal"] == "UnknownCall",
                    "it never ran: {finished}"
                );
                return Ok(());
            }
            [run] => self.check_arguments(run).map(|()| run.release)?,
            runs => bail!("it ran {} times", runs.len()),
        };
        let is_answer = |(it, _): &&(Value, usize)| it["outcome"] != "pending";
        let answers = (self.reports.iter()).skip_while(|(it, _)| it["outcome"] == "gone");
        for (report, bindings) in answers.filter(is_answer) {
            let checked = self.check_result(report, run, *bindings);
            checked.with_context(|| format!("the bindings {bindings} read {report}"))?;
        }
        Ok(())
    }

    fn check_arguments(&self, run: &Run) -> Result<()> {
        // A request that was on its way at the publish has the floats of the release that it was sent for.
        let sent_for = self.sent_for.expect("it has run");
        let (from, to) = [sent_for, run.release]
            .map(|it| self.game.order_type(it))
            .into();
        let as_sent = self.order_in(sent_for).context("it did not fit")?;
        let expected = Crossing::Sending(&[]).recode(from, to).ok();
        let expected = expected.and_then(|it| it.convert(&as_sent).ok());
        ensure!(
            expected.as_ref() == Some(&run.order),
            "the logic got {run:?}, not {expected:?}"
        );
        Ok(())
    }

    /// The call's argument, if this release can take it.
    fn order_in(&self, release: usize) -> Option<Vec<u8>> {
        let (game, own) = (self.game, self.made?.bindings);
        let recode = Crossing::Sending(&[]).recode(game.order_type(own), game.order_type(release));
        recode.ok()?.convert(&game.releases[own].order).ok()
    }

    fn check_result(&self, report: &Value, ran_in: usize, bindings: usize) -> Result<()> {
        let (game, made) = (self.game, self.made.expect("it was made"));
        let read = |release| (self.reading(ran_in, release)).convert(&game.releases[ran_in].result);
        // The world answers a client in the version that it asked for, if that held all of its types.
        let is_pinned = !loses(&self.reading(made.known, made.bindings));
        let is_converted = is_pinned && ran_in > made.known;
        let (outcome, field) = match game.rejects {
            true => ("rejected", "error"),
            false => ("committed", "value"),
        };
        let is_right = match report["outcome"].as_str() {
            // It is undone, since the caller could not have read its result.
            Some("failed") => is_converted && read(made.bindings).is_err(),
            Some("undecodable") => {
                // A rejection has no offset, which would tell in which release it ran.
                let is_in_doubt = game.rejects && ran_in < RELEASES - 1;
                read(bindings).is_err()
                    || is_converted && loses(&self.reading(made.known, bindings))
                    || is_in_doubt && loses(&self.reading(ran_in, bindings))
            }
            kind => {
                kind == Some(outcome)
                    && read(bindings).is_ok_and(|it| report[field] == hex::encode(it))
            }
        };
        let expected = read(bindings).map(hex::encode);
        ensure!(is_right, "the release {ran_in} returned {expected:?}");
        Ok(())
    }

    fn reading(&self, worlds: usize, clients: usize) -> Recode {
        let [from, to] = [worlds, clients].map(|it| self.game.result_type(it));
        (Crossing::Reading(&[]).recode(from, to)).expect("no release stops a client")
    }
}

/// Whether the second type has a field or a precision that the first lacks.
fn loses(recode: &Recode) -> bool {
    recode.contains(&|it| match it {
        Recode::Struct { new, .. } => new.iter().any(|it| matches!(it, Source::Constant(_))),
        Recode::Number { from, .. } => *from == Type::F32,
        _ => false,
    })
}
