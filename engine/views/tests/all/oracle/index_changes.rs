//! Whatever a node keeps across a publish must give the rows that a node which has just started gives.
//!
//! Publishes change only indexes, and come while rows wait to be filed. The numbers of rows and of
//! clients lie on both sides of those at which filing is put off, rows linger and permits are listed.

use super::seeds;
use crate::row;
use crate::stage::{Stage, Writes, identity};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use std::time::Duration;
use worldkeep_schema::{Codec, Schema, Type};
use worldkeep_state::Migration;
use worldkeep_views::Limits;

const FIRST_CLIENT: u32 = 10;
const OPEN: &str = "EXISTS (SELECT 1 FROM season s WHERE s.id = item.season AND s.open = 1)";
const NOT_CLOSED: &str = "season NOT IN (SELECT id FROM season WHERE open = 0)";
const QUERIES: [&str; 4] = [
    "SELECT i.* FROM item i JOIN wanted w ON w.kind = i.kind",
    "SELECT * FROM item WHERE price < 20",
    "SELECT * FROM item ORDER BY price, id LIMIT 15",
    "SELECT * FROM wanted WHERE kind IN (SELECT kind FROM item)",
];

struct Game {
    rng: Rng,
    rule: String,
    items: u32,
    clients: u32,
}

impl Game {
    fn schema(&mut self) -> Schema {
        let numbered = ["id", "kind", "season", "price"].map(|it| (it, Type::U32));
        let columns = [&numbered[..], &[("owner", Type::Identity)]].concat();
        let mut item = table("item", &columns).rule(&self.rule);
        for column in ["owner", "kind", "price"] {
            item = match self.rng.u8(..12) {
                0 => item,
                1 => item.hashed(column),
                _ => item.ordered(column),
            };
        }
        item = match self.rng.u8(..4) {
            0 => item,
            1 => item.ordered("season price"),
            _ => item.hashed("season"),
        };
        let season = numbers("season", "id open").private();
        schema([item, season, numbers("wanted", "kind")])
    }

    fn put_item(&mut self, writes: &mut Writes, id: u32) {
        let rng = &mut self.rng;
        let owner = identity(FIRST_CLIENT + rng.u32(..self.clients));
        let (kind, season, price) = (rng.u32(..30), rng.u32(..3), rng.u32(..1000));
        writes.put("item", row![id, kind, season, price, owner]);
    }

    fn write(&mut self, writes: &mut Writes) {
        for _ in 0..self.rng.u8(..4) {
            let (kind, item) = (self.rng.u32(..30), self.rng.u32(..self.items));
            let wanted = writes.0.world().schema().table_named("wanted").unwrap().id;
            match self.rng.u8(..4) {
                0 => writes.put("season", row![self.rng.u32(..3), self.rng.u32(..2)]),
                1 if writes.0.delete(wanted, &kind.to_bytes()).unwrap() => {}
                1 => writes.put("wanted", row![kind]),
                _ => self.put_item(writes, item),
            }
        }
    }
}

fn play(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let own = rng.choice(["", "owner = :viewer AND ", "owner = :viewer OR "]);
    let game = &mut Game {
        rule: [own, rng.choice([OPEN, NOT_CLOSED])]
            .map(Option::unwrap)
            .concat(),
        items: rng.choice([60, 4000]).unwrap(),
        clients: rng.choice([3, 30]).unwrap(),
        rng: rng.fork(),
    };
    let limits = Limits {
        paced: false,
        ..Limits::default()
    };
    let mut stage = Stage::limited(game.schema(), limits);
    stage.fill("season", 3, |n| row![n, n % 2]);
    stage.commit(|writes| (0..game.items).for_each(|id| game.put_item(writes, id)));
    let clients = FIRST_CLIENT..FIRST_CLIENT + game.clients;
    let query_of = |client: u32| {
        QUERIES
            .get((client - FIRST_CLIENT) as usize)
            .unwrap_or(&QUERIES[0])
    };
    for client in clients.clone() {
        stage.set(client, 0, *query_of(client)).unwrap();
    }
    stage.delays_filing = true;
    for turn in 0..50 {
        match rng.u8(..12) {
            0 | 1 => stage.publish(Migration::new(&game.schema()), |it| game.write(it)),
            2 => _ = stage.world.file_rows(rng.usize(..3000)),
            3 | 4 => {
                stage.pass(Duration::from_secs(11));
                stage.world.file_rows(usize::MAX);
            }
            _ => stage.commit(|it| game.write(it)),
        }
        stage.catch_up();
        let context = format!("seed {seed}, turn {turn}, under {}", game.rule);
        assert_eq!(stage.evicted, [], "no index is worth a snapshot: {context}");
        let (mut fresh, client) = (stage.afresh(), rng.u32(clients.clone()));
        let text = rng.choice(QUERIES).unwrap();
        let is_same = stage.ask(client, text) == fresh.ask(client, text);
        assert!(is_same, "the answer to {text}: {context}");
        fresh.set(client, 0, *query_of(client)).unwrap();
        let is_same = stage.caches[&client].rows() == fresh.caches[&client].rows();
        assert!(is_same, "the cache of {client}: {context}");
    }
}

#[test]
fn a_node_reads_as_a_fresh_one_does_after_any_change_of_indexes() {
    seeds(60).for_each(play);
}
