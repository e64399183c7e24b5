//! Two worlds whose commits differ only in what a player may not see must look the same to it:
//! in every answer and its order, refusal, eviction and resume.

use super::generate::{self, Select};
use super::sqlite::Sqlite;
use super::two_worlds::{PLAYER, ask_and_subscribe, is_only_guarded};
use super::{Tally, seeds};
use crate::stage::{Resumed, Stage, principal};
use crate::tables::{self, encode};
use fastrand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, TableDef, TableId, TableKind, Type, Value, Visibility};
use worldkeep_views::Limits;

/// Every table keeps one rough size.
const ROWS_MAX: usize = 16;
/// A rule then never yields more values than cost the same as none.
const SECRETS_MAX: usize = 4;

/// Each decides by the private table whether a row's column `{c}` shows it.
const RULES: [&str; 8] = [
    "{c} NOT IN (SELECT value FROM secret)",
    "{c} IN (SELECT value FROM secret WHERE flag)",
    "{c} NOT IN (SELECT value FROM secret WHERE who = :viewer)",
    "{c} IN (SELECT value FROM secret WHERE who = :viewer) OR c0 > 2",
    "{c} IN (SELECT number FROM secret) OR c0 < 3",
    "EXISTS (SELECT 1 FROM secret s WHERE s.value = {c} AND s.who = :viewer) OR c0 = 1",
    "EXISTS (SELECT 1 FROM secret s WHERE s.value <> c0)",
    ":viewer NOT IN (SELECT who FROM secret) OR c0 < 2",
];

/// Puts a row, or deletes the one with its key.
#[derive(Clone)]
struct Write {
    table: TableDef,
    row: Vec<Value>,
    deletes: bool,
}

struct World {
    stage: Stage,
    sqlite: Sqlite,
    /// Those of the next commit.
    writes: Vec<Write>,
}

fn schema(rng: &mut Rng) -> Schema {
    let mut schema = generate::schema(rng);
    // A hidden row could otherwise keep a visible one from being written.
    let indexes = schema.tables.iter_mut().flat_map(|t| &mut t.indexes);
    indexes.for_each(|index| index.unique = false);
    if rng.u8(..4) == 0 {
        return schema;
    }
    for table in &mut schema.tables {
        let rule = rng.choice(RULES).unwrap();
        table.visibility = match rng.u8(..3) {
            0 => Visibility::Public,
            _ => Visibility::Rule(rule.replace("{c}", &format!("{}.c{}", table.name, rng.u8(..2)))),
        };
    }
    let columns = [
        ("number", Type::U8),
        ("value", Type::U8),
        ("who", Type::Identity),
        ("flag", Type::Bool),
    ];
    let indexed = ["value", "who"].into_iter().filter(|_| rng.u8(..3) > 0);
    let secret = indexed.fold(tables::table("secret", &columns).private(), |t, c| {
        t.hashed(c)
    });
    let id = TableId(schema.tables.len() as u16);
    schema.tables.push(TableDef { id, ..secret.0 });
    schema
}

impl Write {
    fn random(rng: &mut Rng, tables: &[&TableDef]) -> Option<Write> {
        let table = (*rng.choice(tables)?).clone();
        Some(Write {
            row: (table.columns.iter().map(|c| generate::value(rng, &c.ty))).collect(),
            deletes: rng.u8(..4) == 0,
            table,
        })
    }

    fn key(&self, row: &[Value]) -> Vec<u8> {
        let mut key = Vec::new();
        (self.table.layout()).write_key(&encode(&self.table, row), &mut key);
        key
    }
}

impl World {
    fn visible(&self) -> Vec<BTreeSet<Vec<u8>>> {
        let schema = self.stage.world.schema();
        let named = (schema.tables.iter()).filter(|t| t.visibility != Visibility::Private);
        let rows = |table: &TableDef| {
            let whole = Select {
                table: table.id,
                body: format!("FROM {{{}}} t", table.id),
                ..Select::default()
            };
            let rows = self.sqlite.answer(schema, &whole, principal(PLAYER));
            rows.into_iter().map(|(_, row)| row).collect()
        };
        named.map(rows).collect()
    }

    /// Makes a write in SQLite, and returns the one that undoes it.
    fn try_out(&mut self, write: &Write) -> Write {
        let rows = self.sqlite.rows_of(write.table.id).into_iter();
        let old = { rows }.find(|(_, row)| write.key(row) == write.key(&write.row));
        (old.iter()).for_each(|(id, _)| self.sqlite.delete(&write.table, *id));
        if !write.deletes {
            self.sqlite.put(&write.table, write.row.clone());
        }
        Write {
            deletes: old.is_none(),
            row: old.map_or(write.row.clone(), |(_, row)| row),
            table: write.table.clone(),
        }
    }

    fn has_room(&self, table: &TableDef) -> bool {
        let most = if table.name == "secret" {
            SECRETS_MAX
        } else {
            ROWS_MAX
        };
        self.sqlite.rows_of(table.id).len() <= most
    }

    /// Returns whether the player cannot see the write, and so it is kept.
    fn write_unseen(&mut self, write: Write) -> bool {
        let (before, undo) = (self.visible(), self.try_out(&write));
        let is_kept = self.has_room(&write.table) && self.visible() == before;
        match is_kept {
            true => self.writes.push(write),
            false => drop(self.try_out(&undo)),
        }
        is_kept
    }

    fn commit(&mut self) -> impl PartialEq + std::fmt::Debug + use<> {
        let writes = std::mem::take(&mut self.writes);
        self.stage.pass(Duration::from_micros(1));
        self.stage.commit(|to| {
            for write in writes {
                match write.deletes {
                    true => drop(to.0.delete(write.table.id, &write.key(&write.row)).unwrap()),
                    false => {
                        to.0.upsert(write.table.id, &encode(&write.table, &write.row))
                            .unwrap()
                    }
                }
            }
        });
        let told = self
            .stage
            .caches
            .get(&PLAYER)
            .map(|cache| BTreeSet::from_iter(cache.told.clone()));
        let evicted = self.stage.evicted.clone();
        if !evicted.is_empty() {
            self.stage.disconnect(PLAYER);
        }
        (told, evicted)
    }
}

/// Keeps the write if it leaves the player the same rows in both worlds.
fn write_both(worlds: &mut [World; 2], write: Write) {
    let undos = worlds.each_mut().map(|world| world.try_out(&write));
    let is_kept = worlds.iter().all(|world| world.has_room(&write.table))
        && worlds[0].visible() == worlds[1].visible();
    for (world, undo) in worlds.iter_mut().zip(undos) {
        match is_kept {
            true => world.writes.push(write.clone()),
            false => drop(world.try_out(&undo)),
        }
    }
}

fn play(seed: u64, tally: &mut Tally) {
    play_within(Limits::default(), seed, tally);
}

fn play_within(mut limits: Limits, seed: u64, tally: &mut Tally) {
    let mut rng = Rng::with_seed(seed);
    let schema = schema(&mut rng);

    if rng.bool() {
        limits.brief_work = rng.usize(200..2000);
        limits.topics_max = rng.usize(2..20);
    }
    let stored = Vec::from_iter(schema.tables.iter().filter(|t| t.kind == TableKind::Rows));
    let may_differ = |table: &&TableDef| table.name == "secret" || is_only_guarded(&schema, table);
    let differing = Vec::from_iter(stored.iter().copied().filter(may_differ));
    let mut worlds = [(); 2].map(|()| World {
        stage: Stage::limited(schema.clone(), limits),
        sqlite: Sqlite::new(&schema),
        writes: Vec::new(),
    });
    let (mut standing, mut offsets) = (None::<Query>, Vec::new());
    for turn in 0..if differing.is_empty() { 0 } else { 40 } {
        for world in &mut worlds {
            for _ in 0..rng.usize(..if turn == 0 { 20 } else { 6 }) {
                let is_kept = world.write_unseen(Write::random(&mut rng, &differing).unwrap());
                *tally.entry("hidden writes").or_default() += usize::from(is_kept);
            }
        }
        for _ in 0..if turn == 0 { 20 } else { rng.usize(..3) } {
            write_both(&mut worlds, Write::random(&mut rng, &stored).unwrap());
        }
        let context = format!("seed {seed}, turn {turn}: {standing:?}\n{schema:?}");
        let [left, right] = worlds.each_mut().map(World::commit);
        assert_eq!(left, right, "a commit, {context}");
        offsets.push(worlds[0].stage.world.offset());
        if let Some(query) = standing.clone().filter(|_| rng.u8(..4) == 0) {
            let (set, from) = ([(QueryId(0), query)], *rng.choice(&offsets).unwrap());
            let [left, right] = worlds.each_mut().map(|World { stage, .. }| {
                if stage.caches.contains_key(&PLAYER) {
                    stage.disconnect(PLAYER);
                }
                let resumed = stage.resume(PLAYER, &set, from);
                stage.disconnect(PLAYER);
                let offsets = |r: Resumed| Vec::from_iter(r.transactions.iter().map(|t| t.offset));
                resumed.map(|resumed| resumed.map(offsets))
            });
            assert_eq!(left, right, "a resume, {context}");
            *tally.entry("resumes").or_default() += usize::from(matches!(left, Ok(Some(_))));
        }
        if !worlds[0].stage.caches.contains_key(&PLAYER) || rng.u8(..4) == 0 {
            let query = generate::select(&mut rng, &schema, |_| None).query();
            let [left, right] = worlds
                .each_mut()
                .map(|w| ask_and_subscribe(&mut w.stage, &query));
            assert_eq!(left, right, "{query:?}, {context}");
            *tally
                .entry(if left[1].is_ok() {
                    "answered"
                } else {
                    "refused"
                })
                .or_default() += 1;
            standing = left[1].is_ok().then_some(query).or(standing);
        }
    }
}

#[test]
fn hidden_writes_change_no_answer_order_or_resume() {
    let mut tally = Tally::new();
    seeds(200).for_each(|seed| play(seed, &mut tally));
    println!("{tally:#?}");
    for what in ["hidden writes", "resumes", "answered", "refused"] {
        assert!(tally[what] > seeds(200).count() / 2, "too few {what}");
    }
}

#[test]
fn hidden_writes_change_no_refusal_under_a_low_limit_on_rows() {
    for seed in seeds(200) {
        play_within(
            super::two_worlds::with_few_rows(seed),
            seed,
            &mut Tally::new(),
        );
    }
}

/// See journal/bugs/two-histories-differ.md.
#[test]
fn histories_that_once_differed_do_not() {
    for seed in [2338, 3287, 3787, 4061, 5387] {
        play(seed, &mut Tally::new());
    }
}
