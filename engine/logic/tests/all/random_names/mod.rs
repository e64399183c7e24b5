//! Random releases and rollbacks of tables and calls with nested types. The publisher gives every
//! consent, and states `same:` wherever it is true. After each publish, the stored rows and the clients
//! of every earlier release have each field's own value, or an error.

mod author;
mod clients;
mod game;

use crate::rig::Rig;
use author::{Author, Edit};
use fastrand::Rng;
use game::{Part, Sample, Shape, encoded};
use std::collections::BTreeMap;
use worldkeep_schema::{Reader, Type, Value};

type Counts = BTreeMap<String, usize>;

fn store_rows(rig: &mut Rig, game: &Part) {
    for table in &game.parts {
        let values = encoded(&table.value(&mut Sample::Stored), &table.ty());
        rig.put_row(&table.name, &[values, vec![0]].concat());
    }
}

fn has_kept_its_rows(rig: &Rig, before: &Part, now: &Part) -> bool {
    now.parts.iter().all(|table| {
        let id = rig.world.schema().table_named(&table.name).unwrap().id;
        let row = rig.world.table(id).unwrap().rows().next();
        let row = row.map(|it| Value::read(&table.ty(), &mut Reader::new(it)).unwrap());
        match (before.part(table.identity), row) {
            (Some((_, old)), Some(row)) => {
                clients::is_faithful((old, &old.value(&mut Sample::Stored)), (table, &row), false)
            }
            (old, row) => old.is_none() && row.is_none(),
        }
    })
}

fn play(seed: u64, counts: &mut Counts) {
    let rng = &mut Rng::with_seed(seed);
    let mut count = |what: String| *counts.entry(what).or_default() += 1;
    let mut running = Part {
        parts: Vec::from([2, 3].map(|depth| Part::with_shape(Shape::Struct, rng, depth))),
        ..Part::with_shape(Shape::Struct, rng, 1)
    };
    let mut key = Type::U32;
    let [mut rig, mut empty] = [(); 2].map(|()| Rig::with_file(running.build(&key, None), Some(0)));
    let (mut author, mut releases) = (Author::default(), vec![(running.clone(), key.clone())]);
    for step in 0..30 {
        author.remember(&running);
        store_rows(&mut rig, &running);
        let (mut next, mut stated) = (running.clone(), Vec::new());
        let edit = match rng.u8(..5) {
            0 => Edit::RollBack,
            _ => author.edit(&mut next, true, rng),
        };
        let converts = edit != Edit::RollBack && rng.u8(..8) == 0;
        let mut next_key = if converts == (key == Type::U32) {
            Type::I32
        } else {
            Type::U32
        };
        match edit {
            Edit::RollBack => (next, next_key) = rng.choice(&releases).unwrap().clone(),
            _ => author.statements(&next, "same:", &mut stated),
        }
        // Two releases may have the same schema, and differ only in what their code means by it.
        let file = releases
            .iter()
            .position(|it| it.0 == next && it.1 == next_key);
        for rig in [&mut rig, &mut empty] {
            rig.stated.clone_from(&stated);
            rig.next_file = Some(file.unwrap_or(releases.len()) as u128);
        }
        let build = || match converts {
            true => next.build(&next_key, Some((format!("convert_{step}"), &key))),
            false => next.build(&next_key, None),
        };
        let place = format!("seed {seed}, step {step}, {edit:?}");
        let plan = match rig.publish(build()) {
            Ok(plan) => plan,
            Err(problem) => {
                let may_fail = edit >= Edit::BringBack || converts && problem.contains("convert_");
                assert!(may_fail, "{place} was refused: {problem}");
                count("refused".into());
                continue;
            }
        };
        let without_rows = empty.publish(build()).unwrap().schema;
        assert_eq!(without_rows, plan.schema, "{place}");
        assert!(
            has_kept_its_rows(&rig, &running, &next),
            "{place}: a stored value is wrong after\n{plan}"
        );
        releases.extend(file.is_none().then(|| (next.clone(), next_key.clone())));
        for own in author.versions(&next).iter().chain(&next.parts) {
            let ways = clients::play(own, &next, &plan.schema, rng);
            let works = ways.iter().filter(|it| it.0 != "JSON array").count() == 5;
            assert!(works || !next.parts.contains(own), "{place}: {ways:?}");
            for (way, is_right) in ways {
                assert!(is_right, "{place}: a wrong {way} after\n{plan}");
                count(way.into());
            }
        }
        count(format!("{edit:?}"));
        if converts {
            count("converted".into());
        }
        (running, key) = (next, next_key);
    }
}

/// `RELEASE_SEEDS` asks for more of them.
#[test]
fn every_release_gets_its_own_fields_values_or_an_error() {
    let seeds = std::env::var("RELEASE_SEEDS").map_or(100, |it| it.parse().unwrap());
    let mut counts = Counts::new();
    (0..seeds).for_each(|seed| play(seed, &mut counts));
    for (what, least) in [
        ("RollBack", 400),
        ("BringBack", 5),
        ("NameFields", 20),
        ("converted", 10),
        ("refused", 200),
        ("row", 7000),
        ("arguments", 7000),
        ("JSON object", 7000),
        ("JSON array", 4000),
    ] {
        assert!(counts.get(what) >= Some(&least), "{what} in {counts:?}");
    }
}
