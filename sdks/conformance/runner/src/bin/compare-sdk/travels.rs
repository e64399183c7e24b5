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
    for order in permutations(&steps).into_iter().flat_map(with_endings) {
        let after_save = order.iter().skip_while(|&&it| it != Step::Save).skip(1);
        let is_sent_from_save =
            after_save.copied().find(|&it| it != Step::Publish) == Some(Step::Update);
        // The client may be shipped ahead of its module. An update before the call leads to the last bindings too.
        let is_updated_first = order
            .iter()
            .find(|it| matches!(it, Step::Save | Step::Update))
            == Some(&Step::Update);
        for bindings in 0..RELEASES - usize::from(is_updated_first) {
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

/// Nothing is acknowledged, so the outcome is still there for the last release. That one may also overtake
/// a call that is still on its way.
fn with_endings(order: Vec<Step>) -> Vec<Vec<Step>> {
    use Step::*;
    let mut after_save = order.iter().skip_while(|&&it| it != Save);
    let is_on_its_way = !after_save.any(|it| matches!(it, Send | LookUp));
    let endings = [
        [Send, Publish, Update, LookUp],
        [Publish, Send, Update, LookUp],
    ];
    (endings.iter().take(1 + usize::from(is_on_its_way)))
        .map(|ending| [&order[..], ending].concat())
        .collect()
}

pub fn permutations<S: Copy + PartialEq>(steps: &[S]) -> Vec<Vec<S>> {
    let starting_with = |&first: &S| {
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
        has_floated: false,
        reports: Vec::new(),
    };
    play.start()?;
    for &step in order {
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
    /// Whether that request floated, which any of the call's three types can cause.
    has_floated: bool,
    /// Each outcome that was reported or found, with the releases at that time.
    reports: Vec<(Value, Releases)>,
}

impl Play<'_> {
    fn step(&mut self, step: Step) -> Result<()> {
        let name = self.game.name(self.now.bindings);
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
            && !self.game.call_cannot_meet(made.bindings, made.known)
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
                if let (ClientMessage::Request(request), None) = (message, self.first_sent) {
                    self.first_sent = Some((known, self.now.module));
                    self.has_floated = request.floats;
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
        let (game, made) = (self.game, self.made.expect("it was made"));
        let (sent_for, worlds) = self.first_sent.expect("it has finished");
        let is_altered = |through, to| self.order_through(through, to) != self.order_in(to);
        let is_pinned_by_0_4_0 = self.has_older_save && self.was_pinned_by_0_4_0();
        match finished["refusal"].as_str() {
            Some("UnknownCall") => {
                // A save knows a call's former name only through its version.
                let is_nameless = game.call_cannot_meet(made.bindings, made.known)
                    && game.name(made.bindings) != game.name(sent_for);
                self.order_in(sent_for).is_none()
                    || game.call_cannot_meet(made.bindings, sent_for)
                    || game.has_forgotten(made.known, worlds)
                    || is_nameless
                    || is_pinned_by_0_4_0 && is_altered(made.known, sent_for)
            }
            // The release that came meanwhile has more than the call was cut or rounded for. The world can
            // tell that nothing is lost only if it lists the client's own, and the call was for the last one.
            Some("Other") => {
                let through = if is_pinned_by_0_4_0 {
                    made.known
                } else {
                    sent_for
                };
                sent_for < worlds
                    && loses(&reading(
                        &game.order_type(through),
                        &game.order_type(made.bindings),
                    ))
                    && (is_altered(through, worlds)
                        || made.bindings > worlds
                        || game.has_forgotten(made.bindings, worlds)
                        || through < sent_for)
            }
            // It gave a field that has been dropped since.
            None => {
                finished["outcome"] == "failed"
                    && [made.known, sent_for].iter().any(|&it| {
                        self.order_in(it).is_some() && self.order_through(it, worlds).is_none()
                    })
            }
            _ => false,
        }
    }

    fn check_arguments(&self, run: &Run) -> Result<()> {
        let own = self.made.expect("it was made").bindings;
        let expected = self.order_in(run.release).context("it does not fit")?;
        // What the program did not give may have the default of any release.
        let given = |order: &[u8]| self.sending(run.release, own, order, true);
        let has_their_defaults = (0..=run.release)
            .any(|it| self.order_through(it, run.release).as_ref() == Some(&run.order));
        ensure!(
            has_their_defaults && given(&run.order).is_some_and(|it| Some(it) == given(&expected)),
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
                    // Only a save still has the types of a version that is gone.
                    || game.has_forgotten(written_in, then.module)
                        && (report["event"] == "found" || self.has_floated || self.lacks_a_part(ran_in, written_in, bindings))
                    || game.result_cannot_meet(bindings, written_in)
                    || (is_converted || is_in_doubt)
                        && self.lacks_a_part(ran_in, written_in, bindings)
            }
            kind => {
                kind == Some(outcome)
                    && self.is_result(&bytes_of(&report[field])?, ran_in, written_in, bindings)
            }
        };
        let expected = read(bindings).map(hex::encode);
        ensure!(is_right, "the release {ran_in} returned {expected:?}");
        Ok(())
    }

    /// What the module did not return may also have the default of the release that the result is written in.
    fn is_result(
        &self,
        reported: &[u8],
        ran_in: usize,
        written_in: usize,
        bindings: usize,
    ) -> bool {
        let read = |from, to, bytes: &[u8]| self.reading(from, to).convert(bytes).ok();
        let result = &self.game.releases[ran_in].result;
        let Some(direct) = read(ran_in, bindings, result) else {
            return false;
        };
        let through =
            read(ran_in, written_in, result).and_then(|it| read(written_in, bindings, &it));
        let returned = |bytes| read(bindings, ran_in, bytes);
        reported == direct
            || through.as_deref() == Some(reported)
                && returned(reported).is_some_and(|it| Some(it) == returned(&direct))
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
    (Crossing::Reading(&[]).recode(from, to)).expect("each field that comes or goes has a default")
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
