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
use worldkeep_protocol::ClientMessage;
use worldkeep_schema::{Codec, Crossing, Reader, Recode, Source, Type};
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
            let is_sent_from_save = order.windows(2).any(|it| it == [Step::Save, Step::Update]);
            for has_older_save in [false, true]
                .into_iter()
                .filter(|&it| !it || is_sent_from_save)
            {
                pair.steps.clear();
                if let Err(error) = play(pair, &game, bindings, has_older_save, &order) {
                    println!("{}", pair.steps.join("\n"));
                    let save = ["", ", with a save of 0.4.0"][usize::from(has_older_save)];
                    let case = format!("{order:?}, from the bindings {bindings}{save}");
                    return Err(error.context(case));
                }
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

fn play(
    pair: &mut Pair,
    game: &Game,
    bindings: usize,
    has_older_save: bool,
    order: &[Step],
) -> Result<()> {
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
        has_older_save,
        now: Releases {
            bindings,
            module: 0,
            known: 0,
        },
        made: None,
        first_sent: None,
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
    /// The first save is as an SDK of 0.4.0 wrote it.
    has_older_save: bool,
    now: Releases,
    made: Option<Releases>,
    /// For the first request that reached the world: the release that the client knew of, and the world's.
    first_sent: Option<(usize, usize)>,
    /// Each outcome that was reported or found, with the releases at that time.
    reports: Vec<(Value, Releases)>,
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
                }))?;
                if self.has_older_save && self.was_pinned_by_0_4_0() {
                    let mut saved = Saved::from_bytes(&bytes_of(&self.saved)?)?;
                    let calls = saved.requests.iter_mut().flat_map(|it| &mut it.call);
                    calls.for_each(|call| call.floats = false);
                    self.saved = hex::encode(saved.to_bytes()).into();
                }
                Ok(())
            }
            Step::Publish => {
                self.now.module += 1;
                let drops_call = self.game.drops_call && self.now.module == RELEASES - 1;
                let consent = if drops_call {
                    &["clients:deal", "clients:trade"][..]
                } else {
                    &[]
                };
                let published = self
                    .world
                    .publish_with_consent(self.game.module(self.now.module), consent);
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

    /// That release pinned a call whose arguments fitted, unless its results lacked a field.
    fn was_pinned_by_0_4_0(&self) -> bool {
        let made = self.made.expect("it was made");
        self.order_in(made.known).is_some()
            && !self.game.may_not_meet(made.known, made.bindings)
            && !self.results_lack(made.known, made.bindings, &fills_in)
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
                "finished" | "found" => self.reports.push((event, self.now)),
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
            let mut reader = Reader::new(&bytes);
            while let Ok(message) = ClientMessage::decode(&mut reader) {
                if matches!(message, ClientMessage::Request(_)) {
                    self.first_sent.get_or_insert((known, self.now.module));
                }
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
                ensure!(self.may_be_refused(finished), "it never ran: {finished}");
                return Ok(());
            }
            [run] => self.check_arguments(run).map(|()| run.release)?,
            runs => bail!("it ran {} times", runs.len()),
        };
        let is_answer = |(it, _): &&(Value, Releases)| it["outcome"] != "pending";
        let answers = (self.reports.iter()).skip_while(|(it, _)| it["outcome"] == "gone");
        for (report, then) in answers.filter(is_answer) {
            let (checked, bindings) = (self.check_result(report, run, *then), then.bindings);
            checked.with_context(|| format!("the bindings {bindings} read {report}"))?;
        }
        Ok(())
    }

    fn may_be_refused(&self, finished: &Value) -> bool {
        let made = self.made.expect("it was made");
        let (sent_for, worlds) = self.first_sent.expect("it has finished");
        let is_altered = |release| self.order_through(release, worlds) != self.order_in(worlds);
        match finished["refusal"].as_str() {
            Some("UnknownCall") => {
                self.order_in(sent_for).is_none()
                    || self.game.may_not_meet(made.bindings, sent_for)
                    || self.has_older_save && is_altered(made.known)
            }
            // Its client is ahead, and the release that came meanwhile has more than it was sent for.
            // The world can tell that nothing is lost only once it has had the client's own.
            Some("Other") => {
                sent_for < worlds
                    && sent_for < made.bindings
                    && (is_altered(sent_for) || made.bindings > worlds)
            }
            _ => false,
        }
    }

    fn check_arguments(&self, run: &Run) -> Result<()> {
        let own = self.made.expect("it was made").bindings;
        let expected = self.order_in(run.release).context("it does not fit")?;
        // What the program did not give may have the default of any release.
        let given = |order: &[u8]| self.sending(run.release, own.min(run.release), order, true);
        ensure!(
            given(&run.order).is_some_and(|it| Some(it) == given(&expected)),
            "the logic got {run:?}, not {expected:?}"
        );
        Ok(())
    }

    /// The call's argument, if this release can take it.
    fn order_in(&self, release: usize) -> Option<Vec<u8>> {
        let own = self.made?.bindings;
        self.sending(own, release, &self.game.releases[own].order, false)
    }

    fn order_through(&self, through: usize, release: usize) -> Option<Vec<u8>> {
        self.sending(through, release, &self.order_in(through)?, false)
    }

    fn sending(&self, from: usize, to: usize, order: &[u8], cuts: bool) -> Option<Vec<u8>> {
        let [from, to] = [from, to].map(|it| self.game.order_type(it));
        let crossing = [Crossing::Sending(&[]), Crossing::Reading(&[])][usize::from(cuts)];
        crossing.recode(&from, &to).ok()?.convert(order).ok()
    }

    fn check_result(&self, report: &Value, ran_in: usize, then: Releases) -> Result<()> {
        let bindings = then.bindings;
        let (game, made) = (self.game, self.made.expect("it was made"));
        let result = &game.releases[ran_in].result;
        let read = |release| self.reading(ran_in, release).convert(result);
        // The world answers a client in the version that it asked for, if that held all of its types.
        let is_pinned = !loses(&self.reading(made.known, made.bindings))
            || self.has_older_save && self.was_pinned_by_0_4_0();
        let is_converted = is_pinned && ran_in > made.known;
        let written_in = if is_converted { made.known } else { ran_in };
        let (outcome, field) = match game.rejects {
            true => ("rejected", "error"),
            false => ("committed", "value"),
        };
        let is_right = match report["outcome"].as_str() {
            // It is undone, since the caller could not have read its result.
            Some("failed") => {
                let asked_for = if self.has_older_save {
                    made.known
                } else {
                    made.bindings
                };
                is_converted && read(asked_for).is_err()
            }
            Some("undecodable") => {
                // A rejection has no offset, which would tell in which release it ran.
                let is_in_doubt = game.rejects && ran_in < RELEASES - 1;
                read(bindings).is_err()
                    || game.drops_call && then.module == RELEASES - 1
                    || game.may_not_meet(written_in, bindings)
                    || (is_converted || is_in_doubt)
                        && self.lacks_a_part(ran_in, written_in, bindings)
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

    /// Whether the bindings have more of the result than the release that it is written in. Only its own
    /// variant counts.
    fn lacks_a_part(&self, ran_in: usize, written_in: usize, bindings: usize) -> bool {
        match self.reading(written_in, bindings) {
            Recode::Enum(variants) => {
                let (_, way) = &variants[usize::from(self.game.releases[ran_in].result[0])];
                way.as_ref().is_some_and(|(_, payload)| loses(payload))
            }
            recode => loses(&recode),
        }
    }

    fn results_lack(&self, worlds: usize, clients: usize, test: &impl Fn(&Recode) -> bool) -> bool {
        let [from, to] = [worlds, clients].map(|it| self.game.both_result_types(it));
        (from.iter().zip(&to)).any(|(from, to)| reading(from, to).contains(test))
    }

    fn reading(&self, worlds: usize, clients: usize) -> Recode {
        let [from, to] = [worlds, clients].map(|it| self.game.result_type(it));
        reading(&from, &to)
    }
}

fn reading(from: &Type, to: &Type) -> Recode {
    (Crossing::Reading(&[]).recode(from, to)).expect("no release drops a field")
}

/// Whether the second type has a field or a precision that the first lacks.
fn loses(recode: &Recode) -> bool {
    recode.contains(&|it| {
        fills_in(it)
            || matches!(
                it,
                Recode::Number {
                    from: Type::F32,
                    ..
                }
            )
    })
}

fn fills_in(recode: &Recode) -> bool {
    matches!(recode, Recode::Struct { new, .. } if new.iter().any(|it| matches!(it, Source::Constant(_))))
}
