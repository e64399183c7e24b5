//! Random releases and rollbacks of tables and calls with nested types. The publisher gives every
//! consent, and states `same:` wherever it is true. After each publish, the stored rows and the clients
//! of every earlier release have each field's own value, or an error.

mod author;
mod clients;
mod earlier_release;
mod game;
mod stored_rows;

use crate::rig::Rig;
use author::{Author, Edit};
use earlier_release::EarlierRelease;
use fastrand::Rng;
use game::{Part, Shape};
use std::collections::BTreeMap;
use stored_rows::Units;
use worldkeep_schema::Type;
use worldkeep_schema::statements::PREVIOUS_MODULE;

type Counts = BTreeMap<String, usize>;

const STEPS: usize = 30;

/// What a world had before this release's formats.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    None,
    /// The ledger of 0.4.0, which is the one of format level 5.
    Ledger,
    /// The facts of 0.3.0.
    Facts,
}

impl Past {
    fn steps(self) -> usize {
        if self == Past::None { 0 } else { 18 }
    }

    /// 0.3.0 left no trace of some changes, so no later release can guard against those.
    fn allows(self, edit: Edit, drops_table: bool, is_over: bool) -> bool {
        match edit {
            _ if self != Past::Facts => true,
            Edit::RollBack => is_over,
            Edit::Drop if drops_table => is_over,
            _ => edit < Edit::RollBack,
        }
    }
}

fn random_game(rng: &mut Rng) -> Part {
    let mut game = Part::with_shape(Shape::Struct, rng, 1);
    game.parts = Vec::from_iter((0..2).map(|at| Part {
        name: game::name(at),
        ..Part::with_shape(Shape::Struct, rng, 2 + at as u32)
    }));
    game
}

fn play(seed: u64, past: Past, counts: &mut Counts) {
    let rng = &mut Rng::with_seed(seed);
    let mut count = |what: String| *counts.entry(what).or_default() += 1;
    let (mut running, mut key) = (random_game(rng), Type::U32);
    let [mut rig, mut empty] = [(); 2].map(|()| Rig::with_file(running.build(&key, None), Some(0)));
    let (mut author, mut releases) = (Author::default(), vec![(running.clone(), key.clone())]);
    let (mut earlier, mut units) = (EarlierRelease::default(), Units::default());
    // The release before the running one, and whether the publish since then kept all that it renamed.
    let mut previous: Option<((Part, Type), bool)> = None;
    for step in 0..past.steps() + STEPS {
        author.remember(&running);
        stored_rows::store(&mut rig, &running);
        // A schema notes the offsets of publishes, so the two worlds must have the same ones.
        (running.parts.iter()).for_each(|_| empty.commit_nothing());
        let (mut next, mut stated) = (running.clone(), Vec::new());
        let is_upgraded = step >= past.steps();
        let is_first_upgraded = step == past.steps() && past != Past::None;
        let edit = match rng.u8(..5) == 0 || is_first_upgraded {
            true => Edit::RollBack,
            false => author.edit(&mut next, true, rng),
        };
        let drops_table = next.parts.len() < running.parts.len();
        if !past.allows(edit, drops_table, is_upgraded) {
            continue;
        }
        let is_rename = matches!(edit, Edit::Rename | Edit::NameFields);
        let converts = edit != Edit::RollBack && rng.u8(..8) < if is_rename { 3 } else { 1 };
        let mut next_key = if converts == (key == Type::U32) {
            Type::I32
        } else {
            Type::U32
        };
        if converts {
            stored_rows::convert_what_is_renamed(&running, &mut next, step as u32 + 1);
        }
        let mut is_traceable = past == Past::None;
        if edit == Edit::RollBack {
            (next, next_key) = rng.choice(&releases).unwrap().clone();
            if let Some((release, was_kept)) = previous.clone().filter(|_| rng.bool()) {
                (next, next_key) = release;
                stated.push(PREVIOUS_MODULE.into());
                is_traceable |= was_kept;
            }
        }
        if edit != Edit::RollBack || past == Past::Facts {
            author.statements(&next, "same:", &mut stated);
        }
        // Two releases may have the same schema, and differ only in what their code means by it.
        let file = releases
            .iter()
            .position(|it| it.0 == next && it.1 == next_key);
        for rig in [&mut rig, &mut empty] {
            rig.stated.clone_from(&stated);
            rig.next_file = Some(file.unwrap_or(releases.len()) as u128);
            if is_upgraded {
                rig.finish_upgrade();
            }
        }
        let conversion = converts.then(|| (format!("convert_{step}"), &running, &key));
        let build = || next.build(&next_key, conversion.clone());
        let place = format!("seed {seed}, {past:?}, step {step}, {edit:?}");
        println!(
            "{place}, converts: {converts}, {:?}: {next}",
            stated.first()
        );
        let may_lose = !converts && units.may_lose(&running, &next, is_traceable);
        if past == Past::Facts && !is_upgraded {
            for rig in [&mut rig, &mut empty] {
                earlier.publish(rig, build());
            }
        } else {
            let plan = match rig.publish(build()) {
                Ok(plan) => plan,
                Err(problem) => {
                    // The ledger lacks the types that ran under 0.3.0, and some of the renames.
                    let is_untraced = past == Past::Facts
                        && ["two different things", "only with a type", "may once have"]
                            .iter()
                            .any(|it| problem.contains(it));
                    let may_fail = edit >= Edit::BringBack
                        || is_untraced
                        || may_lose && problem.contains("variant");
                    assert!(may_fail, "{place} was refused: {problem}");
                    count("refused".into());
                    continue;
                }
            };
            let without_rows = empty.publish(build()).unwrap().schema;
            assert_eq!(without_rows, plan.schema, "{place}");
            let expected = |old: &Part, part: &Part| units.expected(old, part, is_traceable);
            assert!(
                stored_rows::are_right(&rig, (&running, &next), converts, &expected),
                "{place}: a stored value is wrong after\n{plan}"
            );
            let shipped = author
                .versions(&next)
                .iter()
                .filter(|_| past != Past::Facts);
            for own in shipped.chain(&next.parts) {
                let ways = clients::play(own, &next, &plan.schema, rng);
                let works = ways
                    .iter()
                    .filter(|it| !it.0.starts_with("JSON array"))
                    .count()
                    == 5;
                assert!(works || !next.parts.contains(own), "{place}: {ways:?}");
                for (way, is_right) in ways {
                    assert!(is_right, "{place}: a wrong {way} after\n{plan}");
                    count(way.into());
                }
            }
        }
        units.remember(&running, &next, converts);
        releases.extend(file.is_none().then(|| (next.clone(), next_key.clone())));
        count(format!("{edit:?}"));
        if converts {
            count(format!(
                "converted{}",
                if is_rename { " rename" } else { "" }
            ));
        }
        previous = Some(((running, key), !may_lose && !converts));
        (running, key) = (next, next_key);
    }
}

/// `RELEASE_SEEDS` asks for more of them. The output of a failure ends with its releases.
fn play_all(past: Past, seeds: u64, least_counts: &[(&str, usize)]) {
    let seeds = std::env::var("RELEASE_SEEDS").map_or(seeds, |it| it.parse().unwrap());
    let mut counts = Counts::new();
    (0..seeds).for_each(|seed| play(seed, past, &mut counts));
    for (what, least) in least_counts {
        assert!(counts.get(*what) >= Some(least), "{what} in {counts:?}");
    }
}

#[test]
fn every_release_gets_its_own_fields_values_or_an_error() {
    let least_counts = [
        ("RollBack", 400),
        ("BringBack", 5),
        ("NameFields", 20),
        ("Reshape", 20),
        ("converted", 10),
        ("converted rename", 50),
        ("refused", 200),
        ("row", 7000),
        ("arguments", 7000),
        ("JSON object", 7000),
        ("JSON array", 4000),
        ("JSON arrays and objects", 4000),
    ];
    play_all(Past::None, 100, &least_counts);
}

#[test]
fn values_stay_right_in_a_world_whose_ledger_began_at_level_5() {
    play_all(
        Past::Ledger,
        50,
        &[("RollBack", 300), ("converted rename", 50)],
    );
}

#[test]
fn values_stay_right_in_a_world_from_before_the_ledger() {
    play_all(Past::Facts, 50, &[("RollBack", 200), ("Rename", 200)]);
    // A struct of named elements comes back, and the ledger has not seen the conversion that named them.
    play(253, Past::Facts, &mut Counts::new());
}
