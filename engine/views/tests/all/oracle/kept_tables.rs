//! A publish sends a client again only the tables that it alters. At every step the cache has what a
//! node that has just started would give it, and no event is lost or repeated.

use super::seeds;
use crate::row;
use crate::stage::{Stage, Writes, connection, identity};
use crate::tables::{encode, numbers, schema, table};
use fastrand::Rng;
use std::collections::BTreeMap;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Offset, Schema, TableId, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::{Limits, Need, Update};

const CLIENT: u32 = 10;
const ROWS: u32 = 40;
const ZONES: u32 = 4;
const TABLES: [&str; 3] = ["hero", "chunk", "item"];
const ITEM_RULES: [&str; 3] = [
    "zone < 3",
    "zone IN (SELECT zone FROM hero WHERE id = 1)",
    "zone IN (SELECT zone FROM chunk WHERE value < 200)",
];
const QUERIES: [&str; 8] = [
    "SELECT * FROM hero",
    "SELECT * FROM hero WHERE zone = 1",
    "SELECT * FROM chunk WHERE zone IN (SELECT zone FROM hero WHERE id = 1)",
    "SELECT * FROM chunk WHERE zone = 2",
    "SELECT * FROM item",
    "SELECT i.* FROM item i JOIN hero h ON h.id = i.id WHERE h.value < 500",
    "SELECT * FROM shout",
    "SELECT * FROM owner WHERE identity = :viewer",
];
const LISTS: [&str; 3] = [
    "SELECT id, zone FROM hero ORDER BY zone, id LIMIT 5",
    "SELECT * FROM chunk ORDER BY value, id LIMIT 5",
    "SELECT COUNT(*) FROM item",
];

#[derive(Default)]
struct Game {
    item_rule: usize,
    /// How many columns each table has gained.
    added: [usize; 3],
    shouts: u32,
}

impl Game {
    fn schema(&self) -> Schema {
        let [hero, chunk, item] = [0, 1, 2].map(|at| {
            let added = String::from_iter((0..self.added[at]).map(|it| format!(" extra{it}")));
            numbers(TABLES[at], &format!("id zone value{added}")).hashed("zone")
        });
        schema([
            hero.ordered("zone id"),
            chunk.ordered("value id"),
            item.rule(ITEM_RULES[self.item_rule]),
            numbers("shout", "number").events(),
            table("owner", &[("identity", Type::Identity)]),
        ])
    }

    fn row(&self, rng: &mut Rng, table: usize, id: u32) -> Vec<Value> {
        let mut row = row![id, rng.u32(..ZONES), rng.u32(..1000)];
        row.resize(3 + self.added[table], Value::from(0u32));
        row
    }

    fn write(&mut self, rng: &mut Rng, writes: &mut Writes) {
        for _ in 0..rng.u8(..4) {
            let (table, id) = (rng.usize(..=TABLES.len()), rng.u32(..ROWS / 4));
            match TABLES.get(table) {
                Some(name) => writes.put(name, self.row(rng, table, id)),
                None => {
                    writes.put("shout", row![self.shouts]);
                    self.shouts += 1;
                }
            }
        }
    }

    /// Changes a rule, converts a table's values, or adds a column.
    fn migration(&mut self, rng: &mut Rng, stage: &Stage) -> Migration {
        let (at, kind) = (rng.usize(..TABLES.len()), rng.u8(..3));
        if kind == 0 {
            self.item_rule = (self.item_rule + 1) % ITEM_RULES.len();
            return Migration::new(&self.schema());
        }
        self.added[at] += usize::from(kind == 2);
        let (schema, id) = (self.schema(), TableId(at as u16));
        let (mut migration, old) = (Migration::new(&schema), stage.world.table(id).unwrap());
        migration.rewrite(id, old.len());
        for (key, row) in (0..).zip(old.rows()) {
            migration.push_row(&match kind {
                1 => encode(&schema.tables[at], &self.row(rng, at, key)),
                _ => [row, &[0]].concat(),
            });
        }
        if kind == 2 {
            let names = old.def().columns.iter().map(|it| it.name.clone());
            migration.keep_columns(id, names.collect());
        }
        migration
    }
}

/// Returns how many snapshots kept tables.
fn play(seed: u64) -> usize {
    let (rng, mut game) = (&mut Rng::with_seed(seed), Game::default());
    let limits = Limits {
        paced: false,
        brief_work: rng.choice([30, 300, 10_000]).unwrap(),
        ..Limits::default()
    };
    let mut stage = Stage::limited(game.schema(), limits);
    stage.commit(|writes| {
        for (table, id) in (0..TABLES.len()).flat_map(|at| (0..ROWS).map(move |id| (at, id))) {
            writes.put(TABLES[table], game.row(rng, table, id));
        }
        writes.put("owner", row![identity(CLIENT)]);
    });
    let lists = (0..).zip(LISTS).map(|(number, text)| Query {
        list: Some(number),
        ..Query::new(text)
    });
    let all = QUERIES.map(Query::new).into_iter().chain(lists);
    let queries = Vec::from_iter((0..).map(QueryId).zip(all).filter(|_| rng.bool()));
    stage.connect(CLIENT, &queries);
    let (mut views, mut shouts, mut keeping) = (BTreeMap::<Offset, Stage>::new(), 0, 0);
    let mut lacks_events = false;
    for turn in 0..60 {
        match rng.u8(..6) {
            0 => {
                let migration = game.migration(rng, &stage);
                stage.publish(migration, |writes| game.write(rng, writes));
            }
            _ => stage.commit(|writes| game.write(rng, writes)),
        }
        shouts += stage.caches[&CLIENT].events.len();
        let mut fresh = stage.afresh();
        fresh.connect(CLIENT, &queries);
        views.insert(stage.world.offset(), fresh);
        let check = |stage: &Stage, offset| {
            let is_same = stage.caches[&CLIENT].rows() == views[&offset].caches[&CLIENT].rows();
            assert!(is_same, "seed {seed}, turn {turn}, offset {offset}");
        };
        while stage.views.is_behind(connection(CLIENT)) && (turn == 59 || rng.u8(..3) > 0) {
            let (updates, need) = stage.slice(CLIENT);
            for update in &updates {
                stage.caches.get_mut(&CLIENT).unwrap().update(update);
                shouts += stage.caches[&CLIENT].events.len();
                match update {
                    Update::Transaction(it) => check(&stage, it.offset),
                    Update::Snapshot {
                        rows,
                        kept,
                        left_out,
                        has_all_events,
                    } if left_out.is_empty() => {
                        keeping += usize::from(!kept.is_empty());
                        // A second publish can cut the history that a whole snapshot searches.
                        assert!(*has_all_events || kept.is_empty());
                        lacks_events |= !has_all_events;
                        check(&stage, rows.offset);
                    }
                    other => panic!("seed {seed}, turn {turn}: {other:?}"),
                }
            }
            if need == Need::CatchingUp && turn < 59 && rng.u8(..8) == 0 {
                stage.views.rest(connection(CLIENT), need);
            }
        }
        if !stage.views.is_behind(connection(CLIENT)) {
            check(&stage, stage.world.offset());
        }
    }
    let hears_shouts = queries.iter().any(|(_, it)| it.text.contains("shout"));
    let shouted = game.shouts as usize * usize::from(hears_shouts);
    assert!(
        shouts == shouted || lacks_events && shouts < shouted,
        "seed {seed}"
    );
    keeping
}

#[test]
fn a_cache_that_keeps_tables_through_publishes_is_that_of_a_fresh_node() {
    let seeds = seeds(40);
    let count = seeds.clone().count();
    assert!(seeds.map(play).sum::<usize>() > count);
}
