//! Two worlds again, at the real limits, under queries that are built to make much of one guess.
//!
//! These worlds also differ in the private rows that their rules read.

use super::two_worlds::{PLAYER, ask_and_subscribe};
use super::{Tally, seeds};
use crate::resumes::{Replayed, resume_after};
use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use std::ops::Range;
use worldkeep_protocol::Query;
use worldkeep_schema::{Schema, Type, Value};

/// The values of private and hidden rows, which the rows that both worlds have lack.
const SECRETS: Range<u32> = 10..16;
const LOPSIDED_ROWS: u32 = 12_000;
const GUARDED: [&str; 2] = ["hole", "card"];
const RULES: [&str; 10] = [
    "who = :viewer OR id < 2",
    "cell IN (1, 2, 3) OR who = :viewer",
    "who = :viewer OR cell IN (SELECT cell FROM secret)",
    "cell IN (SELECT cell FROM secret WHERE id = 1)",
    "cell IN (SELECT cell FROM secret WHERE who = :viewer) OR id = 1",
    "cell NOT IN (SELECT cell FROM secret)",
    "cell NOT IN (SELECT cell FROM secret WHERE who = :viewer)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.cell = {t}.cell AND s.who = :viewer)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.cell = {t}.cell AND s.pin = {t}.pin AND s.id < 3)",
    "EXISTS (SELECT 1 FROM secret s WHERE s.id = 1 AND {t}.cell > s.cell)",
];
const CONDITIONS: [&str; 9] = [
    "cell >= :guess",
    "cell = :guess",
    "pin < :guess",
    "cell BETWEEN :guess AND :guess + 2",
    "id = 1",
    "id IN (:list)",
    "pin NOT IN (:list)",
    "text = :long",
    "text <> :long",
];

/// `more` is added to each rule.
fn random_schema(rng: &mut Rng, more: &str) -> Schema {
    let columns = [
        ("id", Type::U32),
        ("cell", Type::U32),
        ("pin", Type::U32),
        ("who", Type::Identity),
        ("text", Type::String),
    ];
    let [secret, sign, hole, card] = ["secret", "sign", GUARDED[0], GUARDED[1]].map(|name| {
        let indexed = ["cell", "pin", "who", "cell pin"].into_iter();
        let table = indexed.fold(table(name, &columns), |table, columns| match rng.u8(..4) {
            0 => table.hashed(columns),
            1 => table.ordered(columns),
            _ => table,
        });
        match name {
            "secret" => table.private(),
            "sign" => table,
            _ => table.rule(&format!(
                "({}){more}",
                rng.choice(RULES).unwrap().replace("{t}", name)
            )),
        }
    });
    schema([secret, sign, hole, card, numbers("buried", "id").private()])
}

fn random_world(rng: &mut Rng, schema: &Schema) -> Stage {
    let mut stage = Stage::new(schema.clone());
    for id in 0..rng.u32(..=4) {
        let who = identity(rng.u32(1..3));
        stage.put(
            "secret",
            row![id, rng.u32(SECRETS), rng.u32(SECRETS), who, ""],
        );
    }
    for name in ["sign", GUARDED[0], GUARDED[1]] {
        stage.fill(name, 4, |n| row![n, n, n, identity(n), ""]);
    }
    for (name, id) in GUARDED
        .into_iter()
        .flat_map(|name| (4..10).map(move |id| (name, id)))
    {
        stage.put(
            name,
            row![id, rng.u32(SECRETS), rng.u32(SECRETS), identity(2), ""],
        );
        let own = Query::new(format!("SELECT * FROM {name} WHERE id = :id")).bind("id", id);
        if !stage.ask(PLAYER, own).unwrap().is_empty() {
            stage.commit(|writes| writes.delete(name, id));
        }
    }
    stage
}

fn conditions(rng: &mut Rng) -> String {
    let some = (0..rng.u8(1..4)).map(|_| rng.choice(CONDITIONS).unwrap());
    Vec::from_iter(some).join(" AND ")
}

fn probe(rng: &mut Rng) -> Query {
    let table = |rng: &mut Rng| rng.choice(["sign", GUARDED[0], GUARDED[1]]).unwrap();
    let mut text = format!("SELECT * FROM {} WHERE {}", table(rng), conditions(rng));
    for _ in 0..rng.u8(..3) {
        let [near, far] = [(); 2].map(|()| rng.choice(["id", "id", "cell"]).unwrap());
        let not = if rng.u8(..4) == 0 { "NOT" } else { "" };
        let (table, conditions) = (table(rng), conditions(rng));
        let subquery =
            format!(" AND {near} {not} IN (SELECT {far} FROM {table} WHERE {conditions})");
        text += &subquery.repeat(rng.choice([1, 1, 2, 5, 9, 16]).unwrap());
    }
    text += rng.choice(["", "", " ORDER BY pin LIMIT 2"]).unwrap();
    let list = (0..rng.choice([1u32, 30, 1000, 4096]).unwrap()).map(Value::from);
    Query::new(text)
        .bind("guess", rng.u32(SECRETS))
        .bind("list", Value::List(list.collect()))
        .bind("long", "x".repeat(rng.choice([1, 1000, 100_000]).unwrap()))
}

/// What a player sees of a resume, after a commit that moves what its query may follow.
fn resume(stage: &mut Stage, query: &Query) -> Replayed {
    resume_after(stage, std::slice::from_ref(query), |stage| {
        stage.put("sign", row![99, 12, 1, identity(1), ""]);
        stage.commit(|writes| writes.delete("sign", 99));
    })
}

#[test]
fn no_guess_shows_through_repeated_subqueries_or_long_parameters() {
    let mut tally = Tally::new();
    for seed in seeds(60) {
        let rng = &mut Rng::with_seed(seed);
        let schema = random_schema(rng, "");
        let mut worlds = [(); 2].map(|()| random_world(rng, &schema));
        for _ in 0..30 {
            let query = probe(rng);
            let [seen, other] = worlds.each_mut().map(|it| ask_and_subscribe(it, &query));
            let guess = &query.parameters[0];
            assert_eq!(
                seen, other,
                "seed {seed}: {} {guess:?}\n{schema:?}",
                query.text
            );
            let [resumed, other] = worlds.each_mut().map(|it| resume(it, &query));
            assert_eq!(resumed, other, "a resume, seed {seed}: {}", query.text);
            *tally.entry("replays").or_default() += usize::from(matches!(resumed, Ok(Some(_))));
            *tally
                .entry(seen[0].as_ref().map_or("refused", |_| "answered"))
                .or_default() += 1;
        }
    }
    let least = 3 * seeds(60).count();
    assert!(
        tally["answered"] > least && tally["refused"] > least && tally["replays"] > least,
        "{tally:?}"
    );
}

/// Both have the same few visible rows. Their many hidden ones lie under other keys, and their
/// rules look up other values.
fn lopsided_world(schema: &Schema, secret: u32, crowded: u32) -> Stage {
    let mut stage = Stage::new(schema.clone());
    stage.put("secret", row![1, secret, secret, identity(PLAYER), ""]);
    stage.fill("sign", 8, |n| row![n, n + 8, n, identity(n), ""]);
    for name in GUARDED {
        stage.fill(name, LOPSIDED_ROWS, |n| match n {
            ..4 => row![n, n, n, identity(n), ""],
            _ => row![n, crowded, crowded + n % 2, identity(2), ""],
        });
    }
    stage.fill("buried", LOPSIDED_ROWS - 4, |n| row![n + 4]);
    stage
}

/// Passes over what it guesses at many times: as the rows that it returns, orders or follows.
fn costly_probe(rng: &mut Rng) -> Query {
    let mut query = probe(rng);
    let ors = (0..rng.choice([1, 8, 24]).unwrap()).map(|n| format!("id <> {n}"));
    let (table, guess) = (rng.choice(GUARDED).unwrap(), conditions(rng));
    let rows = format!(
        "FROM {table} WHERE {guess} AND ({})",
        Vec::from_iter(ors).join(" OR ")
    );
    query.text = match rng.u8(..5) {
        0 => query.text,
        1 => format!("SELECT * {rows}"),
        2 => format!("SELECT * {rows} ORDER BY pin DESC LIMIT 2"),
        3 => format!("SELECT * FROM sign WHERE id IN (SELECT id + 1 {rows})"),
        _ => format!("SELECT * FROM sign WHERE cell NOT IN (SELECT cell {rows})"),
    };
    query
}

#[test]
fn very_many_hidden_rows_change_no_answer_or_refusal() {
    let mut tally = Tally::new();
    // Indexes leave out what the first hides, but not the second.
    let rules = ["", "WHERE :viewer IS NOT NULL"]
        .map(|it| format!(" AND id NOT IN (SELECT id FROM buried {it})"));
    for (seed, rule) in seeds(12).flat_map(|seed| rules.iter().map(move |it| (seed, it))) {
        let rng = &mut Rng::with_seed(seed);
        let schema = random_schema(rng, rule);
        let mut worlds = [(); 2].map(|()| {
            let crowded = rng.u32(SECRETS);
            lopsided_world(
                &schema,
                rng.choice([crowded, SECRETS.end - 1]).unwrap(),
                crowded,
            )
        });
        for _ in 0..20 {
            let query = costly_probe(rng);
            let [(seen, work), (other, other_work)] = worlds.each_mut().map(|stage| {
                let mut seen = None;
                let work = stage.work(|stage| seen = Some(ask_and_subscribe(stage, &query)));
                (seen.unwrap(), work)
            });
            let context = format!(
                "seed {seed}: {} {:?}\n{schema:?}",
                query.text, query.parameters[0]
            );
            assert_eq!(seen, other, "{context}");
            let [resumed, other] = worlds.each_mut().map(|it| resume(it, &query));
            assert_eq!(resumed, other, "a resume, {context}");
            let is_lopsided = work.abs_diff(other_work) > 800_000;
            *tally.entry("lopsided").or_default() += usize::from(is_lopsided && seen[1].is_ok());
        }
    }
    assert!(tally["lopsided"] > seeds(12).count() / 2, "{tally:?}");
}
