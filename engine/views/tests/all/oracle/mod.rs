//! Plays random worlds, and compares every cache with SQLite's answer after every commit.
//!
//! `ORACLE_SEEDS=1000..50000` runs other seeds.

mod generate;
mod odd_schemas;
mod probes;
mod proportion;
pub mod sqlite;
mod two_audiences;
mod two_histories;
mod two_worlds;

use crate::cache::{Cache, Rows};
use crate::stage::{ADMIN, Stage, Writes, principal};
use crate::tables::encode;
use fastrand::Rng;
use generate::Select;
use sqlite::Sqlite;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryErrorKind, QueryId};
use worldkeep_schema::{Offset, Schema, TableDef, TableId, TableKind, Visibility};
use worldkeep_state::Migration;
use worldkeep_views::Limits;

const CLIENTS: u32 = ADMIN + 1;
const TURNS: usize = 200;

/// How often each thing happened, to show that the runs reach it.
type Tally = BTreeMap<&'static str, usize>;

#[derive(Debug, Default, PartialEq)]
struct View {
    rows: Rows,
    events: Vec<(TableId, Vec<u8>)>,
}

#[derive(Default)]
struct Client {
    selects: BTreeMap<QueryId, Select>,
    /// Decides which columns it chooses of each table.
    taste: u64,
    away: Option<Away>,
}

struct Away {
    cache: Cache,
    since: Offset,
    /// What it should have seen at each later offset.
    missed: Vec<View>,
}

struct Run<'t> {
    seed: u64,
    rng: Rng,
    schema: Schema,
    stage: Stage,
    sqlite: Sqlite,
    clients: Vec<Client>,
    /// Whether requests are made as a node makes them, with commits between their slices.
    is_sliced: bool,
    tally: &'t mut Tally,
}

fn seeds(usual_count: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("ORACLE_SEEDS") else {
        return 0..usual_count;
    };
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn caches_equal_sqlite_after_every_commit() {
    let seeds = seeds(300);
    let mut tally = Tally::new();
    seeds
        .clone()
        .for_each(|seed| Run::new(seed, &mut tally).play());
    println!("{tally:#?}");
    for (what, least) in [
        ("operations", 200),
        ("events", 2),
        ("replayed", 10),
        ("evictions", 1),
    ] {
        assert!(
            tally[what] >= least * seeds.clone().count() / 2,
            "too few {what}"
        );
    }
    assert!(
        tally["refused"] * 5 < tally["changes"],
        "most queries must be accepted"
    );
    assert!(
        tally["snapshots"] < tally["resumes"],
        "most resumes must succeed"
    );
}

#[test]
fn reads_in_slices_equal_sqlite_while_commits_go_on() {
    let (seeds, mut tally) = (seeds(150), Tally::new());
    for seed in seeds.clone() {
        let mut run = Run::new(seed, &mut tally);
        let limits = Limits {
            brief_work: run.rng.usize(1..150),
            ..limits(&mut run.rng)
        };
        (run.stage, run.is_sliced) = (Stage::limited(run.schema.clone(), limits), true);
        run.play();
    }
    println!("{tally:#?}");
    for what in ["answers in the past", "answers after commits"] {
        assert!(
            tally.get(what).unwrap_or(&0) * 2 >= seeds.clone().count() - 1,
            "too few {what}"
        );
    }
    assert!(tally["commits between slices"] > 50 * seeds.count());
    assert!(tally["refused"] * 5 < tally["changes"]);
}

/// Most runs have the real limits; the others reach theirs all the time.
fn limits(rng: &mut Rng) -> Limits {
    let real = Limits::default();
    match rng.u8(..10) {
        0 => Limits {
            commit_work_max: rng.usize(..200),
            resume_work_max: rng.usize(..3000),
            ..real
        },
        1 => Limits {
            rows_max: rng.usize(5..60),
            request_work_max: rng.usize(100..2000),
            ..real
        },
        2 => Limits {
            history_bytes_max: rng.usize(..20_000),
            ..real
        },
        _ => real,
    }
}

fn chosen_columns(taste: u64, table: &TableDef) -> Option<Vec<usize>> {
    let mut rng = Rng::with_seed(taste ^ u64::from(table.id.0));
    let count = table.columns.len();
    (rng.u8(..4) == 0).then(|| vec![rng.usize(..count), rng.usize(..count)])
}

/// Makes one write in both databases, unless it breaks a unique index.
fn write(rng: &mut Rng, schema: &Schema, writes: &mut Writes, sqlite: &mut Sqlite) {
    let table = &schema.tables[rng.usize(..schema.tables.len())];
    let mut row: Vec<_> = (table.columns.iter().map(|c| generate::value(rng, &c.ty))).collect();
    if table.kind == TableKind::Events {
        writes.0.emit(table.id, &encode(table, &row)).unwrap();
        return sqlite.put(table, row);
    }
    match (rng.choice(sqlite.rows_of(table.id)), rng.u8(..10)) {
        (Some((id, old)), 0 | 1) => {
            let mut key = Vec::new();
            table.layout().write_key(&encode(table, &old), &mut key);
            assert!(writes.0.delete(table.id, &key).unwrap());
            return sqlite.delete(table, id);
        }
        (Some((_, mut old)), 2..6) => {
            let column = rng.usize(..row.len());
            old[column] = row.swap_remove(column);
            row = old;
        }
        _ => {}
    }
    if writes.0.upsert(table.id, &encode(table, &row)).is_ok() {
        sqlite.put(table, row);
    }
}

impl Client {
    fn queries(&self) -> Vec<(QueryId, Query)> {
        (self
            .selects
            .iter()
            .map(|(id, select)| (*id, select.query())))
        .collect()
    }
}

impl<'t> Run<'t> {
    fn new(seed: u64, tally: &'t mut Tally) -> Self {
        let mut rng = Rng::with_seed(seed);
        let schema = generate::schema(&mut rng);
        Run {
            seed,
            stage: Stage::limited(schema.clone(), limits(&mut rng)),
            sqlite: Sqlite::new(&schema),
            clients: (0..CLIENTS).map(|_| Client::default()).collect(),
            rng,
            schema,
            is_sliced: false,
            tally,
        }
    }

    fn play(mut self) {
        self.commit(30);
        for _ in 0..TURNS {
            let client = self.rng.u32(..CLIENTS);
            let is_away = self.clients[client as usize].away.is_some();
            match self.rng.u8(..100) {
                0 if self.rng.bool() => self.publish(),
                1..3 => self.commit(40),
                3..20 if !is_away => self.change(client),
                3..15 => self.come_back(client),
                20..27 if self.stage.caches.contains_key(&client) => self.leave(client),
                27..32 => self.ask(client),
                _ => self.commit(4),
            }
        }
        for client in Vec::from_iter(self.stage.caches.keys().copied()) {
            self.stage.disconnect(client);
        }
        let left = self.stage.views.statistics();
        assert_eq!((left.viewers, left.topics, left.groups), (0, 0, 0));
    }

    fn count(&mut self, what: &'static str, count: usize) {
        *self.tally.entry(what).or_default() += count;
    }

    /// `None` if the client was disconnected meanwhile.
    fn request<T>(&mut self, client: u32, request: impl Fn(&mut Stage) -> T) -> Option<T> {
        self.request_with(client, request, |_| {})
    }

    fn request_with<T>(
        &mut self,
        client: u32,
        request: impl Fn(&mut Stage) -> T,
        mut after_commit: impl FnMut(&mut Self),
    ) -> Option<T> {
        if !self.is_sliced {
            return Some(request(&mut self.stage));
        }
        let (was_connected, mut commits) = (self.stage.caches.contains_key(&client), 0..20);
        loop {
            if let Some(result) = self.stage.in_turn(client, &request) {
                return Some(result);
            }
            while !self.stage.read_slice(client) {
                if self.rng.bool() && commits.next().is_some() {
                    self.count("commits between slices", 1);
                    match self.rng.u8(..100) {
                        0 => self.publish(),
                        _ => self.commit(4),
                    }
                    after_commit(self);
                }
                if was_connected && !self.stage.caches.contains_key(&client) {
                    return None;
                }
            }
        }
    }

    fn commit(&mut self, writes_max: usize) {
        let tag = self.stage.world.offset().next().0.to_string();
        self.stage.commit(|writes| {
            writes.0.set_tag(tag.as_bytes()).unwrap();
            for _ in 0..self.rng.usize(1..=writes_max) {
                write(&mut self.rng, &self.schema, writes, &mut self.sqlite);
            }
        });
        self.check_commit();
    }

    fn publish(&mut self) {
        let table = self.rng.usize(..self.schema.tables.len());
        generate::redefine(&mut self.rng, &mut self.schema, table, false);
        let count = self.rng.usize(..3);
        self.stage.publish(Migration::new(&self.schema), |writes| {
            (0..count).for_each(|_| write(&mut self.rng, &self.schema, writes, &mut self.sqlite));
        });
        self.count("publishes", 1);
        self.check_commit();
    }

    fn check_commit(&mut self) {
        let count = self.stage.catch_up();
        self.count("postponed", count);
        let evicted = std::mem::take(&mut self.stage.evicted);
        for client in 0..CLIENTS {
            if self.clients[client as usize].away.is_some() {
                let view = self.view(client);
                (self.clients[client as usize].away.as_mut().unwrap().missed).push(view);
            } else if evicted.iter().all(|(other, _)| *other != client) {
                self.check(client);
            }
        }
        self.sqlite.forget_events(&self.schema);
        self.count("commits", 1);
        for (client, _) in evicted {
            self.count("evictions", 1);
            if let Err(error) = self.stage.resnapshot(client) {
                self.refused(&error);
                self.stage.disconnect(client);
                self.clients[client as usize].selects.clear();
            }
            self.check(client);
        }
    }

    fn view(&self, client: u32) -> View {
        let (mut rows, mut events) = (Rows::new(), BTreeMap::new());
        for select in self.clients[client as usize].selects.values() {
            for (id, row) in self.sqlite.answer(&self.schema, select, principal(client)) {
                match self.schema.table(select.table).unwrap().kind {
                    TableKind::Rows => drop(rows.insert((select.table, row))),
                    TableKind::Events => drop(events.insert(id, (select.table, row))),
                }
            }
        }
        let events = events.into_values().collect();
        View { rows, events }
    }

    fn check(&mut self, client: u32) {
        if let Some(cache) = self.stage.caches.get(&client).cloned() {
            self.compare(client, &cache, &self.view(client));
        }
    }

    fn compare(&mut self, client: u32, cache: &Cache, expected: &View) {
        let (rows, events) = (cache.rows(), cache.events.clone());
        assert!(
            View { rows, events } == *expected,
            "seed {}, client {client}: {:?} differ, with events {:?} for {:?}\n{:#?}\n{:?}",
            self.seed,
            Vec::from_iter(cache.rows().symmetric_difference(&expected.rows)),
            cache.events,
            expected.events,
            self.clients[client as usize].queries(),
            self.schema,
        );
        self.count("comparisons", 1);
        self.count("operations", cache.told.len());
        self.count("events", cache.events.len());
    }

    /// Every generated query is valid and within the subset.
    fn refused(&mut self, error: &QueryError) {
        assert_eq!(
            error.kind,
            QueryErrorKind::TooLarge,
            "seed {}: {error}",
            self.seed
        );
        self.count("refused", 1);
    }

    fn change(&mut self, number: u32) {
        let client = &self.clients[number as usize];
        let (mut selects, mut taste) = (client.selects.clone(), client.taste);
        let mut change = QueryChange::default();
        change
            .drop
            .extend(self.rng.bool().then(|| QueryId(self.rng.u32(..8))));
        if self.rng.u8(..8) == 0 {
            taste = self.rng.u64(..);
            change.drop.extend(selects.keys());
        }
        selects.retain(|id, _| !change.drop.contains(id));
        for id in self.rng.choose_multiple((0..5).map(QueryId), 2) {
            let mut select =
                generate::select(&mut self.rng, &self.schema, |t| chosen_columns(taste, t));
            // Clients with the same query share its topics, where their permissions agree.
            let theirs = self.clients.iter().flat_map(|other| other.selects.values());
            if let Some(copy) = self
                .rng
                .choice(Vec::from_iter(theirs))
                .filter(|_| self.rng.u8(..3) == 0)
            {
                select = copy.clone();
                select.columns = chosen_columns(taste, self.schema.table(copy.table).unwrap());
            }
            change.set.push((id, select.query()));
            selects.insert(id, select);
        }
        self.count("changes", 1);
        match self.request(number, |stage| stage.change(number, &change)) {
            None => {}
            Some(Ok(())) => {
                let client = &mut self.clients[number as usize];
                (client.selects, client.taste) = (selects, taste);
                self.check(number);
            }
            Some(Err(error)) => self.refused(&error),
        }
    }

    fn leave(&mut self, client: u32) {
        self.clients[client as usize].away = Some(Away {
            cache: self.stage.disconnect(client),
            since: self.stage.world.offset(),
            missed: Vec::new(),
        });
    }

    fn come_back(&mut self, client: u32) {
        let set = self.clients[client as usize].queries();
        let since = self.clients[client as usize].away.as_ref().unwrap().since;
        let resumed = self.request(client, |stage| stage.resume(client, &set, since));
        let mut away = self.clients[client as usize].away.take().unwrap();
        let Some(Ok(Some(resumed))) = resumed else {
            // As a node does once the request has ended, and when the connection has.
            self.stage.caches.insert(client, Cache::default());
            self.stage.disconnect(client);
            self.count("snapshots", 1);
            if let Err(error) = self.stage.change(
                client,
                &QueryChange {
                    drop: Vec::new(),
                    set,
                },
            ) {
                self.refused(&error);
                self.clients[client as usize].selects.clear();
            }
            return self.check(client);
        };
        self.count("resumes", 1);
        self.count("replayed", resumed.transactions.len());
        away.cache.reshape(resumed.shapes);
        let mut transactions = resumed.transactions.into_iter().peekable();
        for (offset, expected) in (away.since.0 + 1..).zip(&away.missed) {
            let (_, tag, ops) =
                (transactions.next_if(|next| next.0.0 == offset)).unwrap_or_default();
            assert!(tag.is_empty() || tag == offset.to_string().as_bytes());
            away.cache.apply(&ops);
            self.compare(client, &away.cache, expected);
        }
        assert_eq!(transactions.next(), None);
        self.stage.caches.insert(client, away.cache);
    }

    fn ask(&mut self, client: u32) {
        let taste = self.rng.u64(..);
        let select = generate::select(&mut self.rng, &self.schema, |t| chosen_columns(taste, t));
        let query = select.query();
        let (has_rule, first_ruled_try) = (Cell::new(false), Cell::new(None));
        let ask = |stage: &mut Stage| {
            let ruled_try = has_rule.get().then(|| stage.world.offset());
            first_ruled_try.set(first_ruled_try.get().or(ruled_try));
            (stage.views).query_once(&stage.world, principal(client), &query)
        };
        let mut since_asked = BTreeMap::new();
        let mut schema = self.schema.clone();
        let mut note = |run: &mut Self| {
            // Another schema makes it begin again, perhaps under other rules.
            if schema != run.schema {
                schema = run.schema.clone();
                first_ruled_try.set(None);
            }
            let is_read = |it: &&TableDef| select.body.contains(&format!("{{{}}}", it.id));
            let mut tables = run.schema.tables.iter().filter(is_read);
            has_rule.set(
                client != ADMIN && tables.any(|it| matches!(it.visibility, Visibility::Rule(_))),
            );
            let rows = run.sqlite.answer(&run.schema, &select, principal(client));
            since_asked.insert(run.stage.world.offset(), rows);
        };
        note(self);
        let answer = match self.request_with(client, ask, note) {
            None => return,
            Some(Ok(answer)) => answer,
            Some(Err(error)) => return self.refused(&error),
        };
        let latest = self.stage.world.offset();
        let due = first_ruled_try.get().unwrap_or(latest);
        // It also begins again if it outlasts the history, which some runs keep short.
        let has_outlasted =
            due < self.stage.views.statistics().history_start && due < answer.offset;
        assert!(
            answer.offset == due || has_outlasted,
            "seed {}: at {}, not {due}: {query:?}",
            self.seed,
            answer.offset
        );
        if since_asked.len() > 1 {
            self.count(
                if due < latest {
                    "answers in the past"
                } else {
                    "answers after commits"
                },
                1,
            );
        }
        let mut reader = worldkeep_schema::Reader::new(&answer.rows);
        let next = |_| {
            answer
                .shape
                .layout()
                .read_row(&mut reader)
                .unwrap()
                .to_vec()
        };
        let mut rows: Vec<_> = (0..answer.count).map(next).collect();
        let expected = (since_asked.remove(&answer.offset)).expect("an offset since it was asked");
        let mut expected: Vec<_> = expected.into_iter().map(|(_, row)| row).collect();
        if select.order.is_empty() {
            rows.sort();
            expected.sort();
        }
        assert_eq!(
            rows, expected,
            "seed {}: {query:?}\n{:?}",
            self.seed, self.schema
        );
        self.count("one-off queries", 1);
    }
}
