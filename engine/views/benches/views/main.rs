//! Times the views alone, on one thread and without sockets.
//!
//! `cargo bench -p worldkeep-views [-- edge|game|grid|ranges|leaderboard|distance|large|market|permits|herd|weights]`

mod alone;
mod game;
mod grid;
mod market;
mod shapes;
#[allow(dead_code)]
#[path = "../../tests/all/tables.rs"]
mod tables;
mod weights;

use std::time::{Duration, Instant};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{CallId, Identity, Principal, Reader, Schema, Value};
use worldkeep_state::{Applied, Cause, Transaction, Undo, World};
use worldkeep_views::{
    Arrival, ConnectionId, DeltaRouter, DeltaSteps, Deltas, Fanout, Has, Limits, Need, Update,
    Views,
};

/// The one that nodes run with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Bench {
    primary: World,
    world: World,
    views: Views,
    router: DeltaRouter,
    fanout: Fanout,
    deltas: Deltas,
    applied: Applied,
    deliveries: usize,
    fanout_time: Duration,
    /// Applying commits to the world, and the views' part in them.
    commit_time: Duration,
}

#[derive(Default)]
struct Times(Vec<Duration>);

fn main() {
    let chosen = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    let scenes: [(&str, fn()); 12] = [
        ("action", game::action),
        ("edge", game::edge),
        ("game", game::run),
        ("grid", grid::run),
        ("ranges", shapes::ranges),
        ("leaderboard", shapes::leaderboard),
        ("distance", shapes::distance),
        ("large", shapes::large),
        ("market", market::run),
        ("permits", alone::permits),
        ("herd", alone::herd),
        ("weights", weights::run),
    ];
    for (name, run) in scenes {
        if chosen.as_ref().is_none_or(|chosen| chosen == name) {
            run();
        }
    }
}

fn put(transaction: &mut Transaction, table: &str, values: Vec<Value>) {
    let table = transaction.world().schema().table_named(table).unwrap();
    let (id, row) = (table.id, tables::encode(table, &values));
    transaction.upsert(id, &row).unwrap();
}

fn connection(slot: u32) -> (ConnectionId, Principal) {
    let principal = Principal {
        identity: Identity(u128::from(slot).to_le_bytes()),
        admin: false,
    };
    (ConnectionId { group: 0, slot }, principal)
}

fn numbered(queries: impl IntoIterator<Item = Query>) -> Vec<(QueryId, Query)> {
    (0..).map(QueryId).zip(queries).collect()
}

impl Bench {
    /// `rows` gives each row with its table.
    fn new(schema: Schema, rows: impl Iterator<Item = (&'static str, Vec<Value>)>) -> Bench {
        let (mut world, mut rows) = (World::with_schema(schema), rows.peekable());
        while rows.peek().is_some() {
            let mut undo = Undo::default();
            let mut transaction = world.begin(&mut undo);
            (rows.by_ref().take(4)).for_each(|(table, row)| put(&mut transaction, table, row));
            transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
        }
        Bench {
            primary: world.clone(),
            views: Views::new(&world, Limits::default()),
            world,
            fanout: Fanout::new(0),
            deltas: Deltas::default(),
            router: DeltaRouter::default(),
            applied: Applied::default(),
            deliveries: 0,
            fanout_time: Duration::ZERO,
            commit_time: Duration::ZERO,
        }
    }

    fn subscribe(&mut self, slot: u32, set: Vec<(QueryId, Query)>) -> Duration {
        let since = self.world.offset();
        let (slices, first) = self.connect(slot, &set, Has::NoCache { since });
        assert!(matches!(first, Update::Snapshot { .. }));
        slices.iter().sum()
    }

    /// Returns the time of each slice, and the first update.
    fn connect(
        &mut self,
        slot: u32,
        queries: &[(QueryId, Query)],
        has: Has,
    ) -> (Vec<Duration>, Update) {
        let ((connection, principal), suspended, may_suspend) = (connection(slot), &[][..], false);
        let (mut slices, mut updates, mut start) = (Vec::new(), Vec::new(), Instant::now());
        self.views
            .add(
                connection,
                &Arrival {
                    waiting: 0,
                    principal,
                    queries,
                    suspended,
                    may_suspend,
                    has,
                },
            )
            .unwrap();
        loop {
            let (steps, need) = (self.views).advance(
                &self.world,
                (connection, true),
                &mut self.deltas,
                &mut updates,
            );
            self.router.finish(&mut self.deltas);
            if let Some(Update::Snapshot { rows, .. }) = updates.first_mut() {
                rows.ops.finish(&mut self.deltas);
            }
            slices.push(start.elapsed());
            self.fan_out(&[steps]);
            if need == Need::Nothing {
                return (slices, updates.swap_remove(0));
            }
            start = Instant::now();
        }
    }

    /// Writes each row in a transaction of its own, on the primary.
    fn batch(&mut self, rows: impl Iterator<Item = (&'static str, Vec<Value>)>) -> Vec<u8> {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        for (table, row) in rows {
            let mut transaction = self.primary.begin(&mut undo);
            put(&mut transaction, table, row);
            transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        }
        batch
    }

    /// The same with all the rows in one transaction.
    fn tick(&mut self, rows: impl Iterator<Item = (&'static str, Vec<Value>)>) -> Vec<u8> {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.primary.begin(&mut undo);
        transaction.allow_bytes(8 << 20);
        rows.for_each(|(table, row)| put(&mut transaction, table, row));
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        batch
    }

    /// Applies a batch as a node does, or without the views. Returns the time of it all.
    #[inline(never)]
    fn apply(&mut self, batch: &[u8], with_views: bool) -> Duration {
        let (mut reader, mut steps) = (Reader::new(batch), Vec::with_capacity(batch.len()));
        let start = Instant::now();
        while !reader.is_empty() {
            (self.world.apply_next(&mut reader, &mut self.applied)).unwrap();
            if with_views {
                steps.push((self.views).commit(&self.world, &self.applied, &mut self.deltas));
            }
        }
        self.router.finish(&mut self.deltas);
        let time = start.elapsed();
        self.fan_out(&steps);
        time
    }

    /// Commits the rows as one batch. Returns each one's time in the views.
    fn commit(&mut self, rows: impl Iterator<Item = (&'static str, Vec<Value>)>) -> Vec<Duration> {
        let batch = self.batch(rows);
        let (mut reader, mut times, mut steps) = (Reader::new(&batch), Vec::new(), Vec::new());
        let batch_start = Instant::now();
        while !reader.is_empty() {
            self.world
                .apply_next(&mut reader, &mut self.applied)
                .unwrap();
            let start = Instant::now();
            steps.push(
                self.views
                    .commit(&self.world, &self.applied, &mut self.deltas),
            );
            self.router.finish(&mut self.deltas);
            times.push(start.elapsed());
        }
        self.commit_time += batch_start.elapsed();
        assert_eq!(self.views.take_evicted(), []);
        self.fan_out(&steps);
        times
    }

    fn fan_out(&mut self, steps: &[DeltaSteps]) {
        self.router.finish(&mut self.deltas);
        let start = Instant::now();
        for &steps in steps {
            self.fanout
                .run(&self.deltas, self.deltas.finished(steps), |slot, ops| {
                    std::hint::black_box((slot, ops));
                    self.deliveries += 1;
                });
        }
        self.fanout_time += start.elapsed();
        self.deltas.clear();
    }
}

fn report(name: &str, value: f64, unit: &str) {
    println!(r#"{{"name": "views/{name}", "value": {value:.3}, "unit": "{unit}"}}"#);
}

fn report_time(name: &str, time: Duration) {
    report(name, time.as_secs_f64() * 1e6, "us");
}

impl Times {
    fn report(mut self, name: &str) {
        self.0.sort();
        let count = self.0.len();
        report_time(name, self.0.iter().sum::<Duration>() / count as u32);
        report_time(&format!("{name}/p99"), self.0[count * 99 / 100]);
        report_time(&format!("{name}/max"), self.0[count - 1]);
    }
}
