//! Plays random worlds, and compares every cache with SQLite's answer after every commit.
//!
//! `ORACLE_SEEDS=1000..50000` runs other seeds.

mod cell_tables;
mod equal_work;
mod generate;
mod grids;
mod hidden_writes;
mod index_changes;
mod kept_tables;
mod odd_schemas;
mod onlookers;
mod probes;
mod proportion;
mod renames;
pub mod sqlite;
mod two_histories;
mod two_subscriber_sets;
mod two_worlds;

use crate::cache::{Cache, Rows};
use crate::stage::{ADMIN, Stage, Writes, connection, principal};
use crate::tables::encode;
use fastrand::Rng;
use generate::Select;
use sqlite::Sqlite;
use std::collections::BTreeMap;
use std::ops::Range;
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryErrorKind, QueryId};
use worldkeep_schema::{Offset, Schema, TableDef, TableId, TableKind};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits, Need, Update};

const CLIENTS: u32 = ADMIN + 1;
const TURNS: usize = 200;

/// How often each thing happened, to show that the runs reach it.
type Tally = BTreeMap<&'static str, usize>;

type Selects = BTreeMap<QueryId, Select>;

#[derive(Clone, Debug, Default, PartialEq)]
struct View {
    rows: Rows,
    events: Vec<(TableId, Vec<u8>)>,
}

#[derive(Default)]
struct Client {
    selects: Selects,
    /// Decides which columns it chooses of each table.
    taste: u64,
    is_connected: bool,
    /// What those two become if the change that it has asked for is made.
    asked: Option<(Selects, u64)>,
    lag: Option<Lag>,
}

/// A client that commits do not reach.
struct Lag {
    cache: Cache,
    offset: Offset,
    /// What it should see at that offset and each later one: with its queries, and with those that it has asked for.
    views: BTreeMap<Offset, [View; 2]>,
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

pub fn seeds(usual_count: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("ORACLE_SEEDS") else {
        return 0..usual_count;
    };
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

fn plain_and_rich_seeds(usual_count: u64) -> impl Iterator<Item = u64> + Clone {
    seeds(usual_count).chain(seeds(usual_count / 2).map(|seed| seed + generate::FIRST_RICH_SEED))
}

#[test]
fn caches_equal_sqlite_after_every_commit() {
    let seeds = plain_and_rich_seeds(300);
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
        tally["returns"] < 2 * tally["resumes"],
        "most resumes must succeed"
    );
}

#[test]
fn reads_in_slices_equal_sqlite_while_commits_go_on() {
    let (seeds, mut tally) = (plain_and_rich_seeds(150), Tally::new());
    for seed in seeds.clone() {
        play_in_slices(seed, &mut tally);
    }
    println!("{tally:#?}");
    for what in [
        "answers in the past",
        "changes in the past",
        "events in snapshots",
        "rests",
    ] {
        assert!(
            tally.get(what).unwrap_or(&0) * 2 >= seeds.clone().count() - 1,
            "too few {what}"
        );
    }
    assert!(tally["commits between slices"] > 50 * seeds.count());
    assert!(tally["refused"] * 5 < tally["changes"]);
}

#[test]
fn caches_equal_sqlite_where_rules_hide_rows_from_their_holders() {
    for seed in plain_and_rich_seeds(40).map(|it| it + generate::EXCLUDING_SEEDS.start) {
        Run::new(seed, &mut Tally::new()).play();
        play_in_slices(seed, &mut Tally::new());
    }
}

#[test]
fn an_exclusion_on_one_side_of_a_self_join_hides_no_row_on_another() {
    Run::new(257_000_120, &mut Tally::new()).play();
}

#[test]
fn a_changed_block_list_does_not_insert_the_rows_of_an_identity_again() {
    Run::new(254_100_862, &mut Tally::new()).play();
}

fn play_in_slices(seed: u64, tally: &mut Tally) {
    let mut run = Run::new(seed, tally);
    let limits = Limits {
        brief_work: run.rng.usize(1..150),
        ..limits(&mut run.rng)
    };
    (run.stage, run.is_sliced) = (Stage::limited(run.schema.clone(), limits), true);
    run.play();
}

/// Most runs have the real limits; the others reach theirs all the time.
fn limits(rng: &mut Rng) -> Limits {
    // No time passes here, so players who are held to their shares soon trail for good.
    let real = Limits {
        paced: rng.u8(..4) == 0,
        ..Limits::default()
    };
    match rng.u8(..10) {
        0 => Limits {
            commit_work_max: rng.usize(..200),
            resumed_transactions_max: rng.usize(..20),
            ..real
        },
        1 => Limits {
            rows_max: rng.usize(5..60),
            ..real
        },
        2 => Limits {
            history_bytes_max: rng.usize(..20_000),
            ..real
        },
        3 => Limits {
            cell_table_bytes_max: 1000,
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
        let schema = generate::schema_for(&mut rng, seed);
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
            let Client {
                is_connected,
                asked,
                lag,
                ..
            } = &self.clients[client as usize];
            let is_away = !is_connected && lag.is_some();
            match self.rng.u8(..100) {
                0 if self.rng.bool() => self.publish(),
                1..3 => self.commit(40),
                3..20 if !is_away && asked.is_none() => self.change(client),
                3..15 if is_away => self.come_back(client),
                20..27 if *is_connected => self.leave(client),
                27..32 => self.ask(client),
                32..36 if self.is_sliced => self.interrupt(client),
                _ => self.commit(4),
            }
        }
        self.is_sliced = false;
        for client in 0..CLIENTS {
            self.work_for(client);
            self.stage.disconnect(client);
        }
        let left = self.stage.views.statistics();
        assert_eq!((left.connections, left.topics, left.groups), (0, 0, 0));
    }

    fn count(&mut self, what: &'static str, count: usize) {
        *self.tally.entry(what).or_default() += count;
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
        let (evicted, latest) = (
            std::mem::take(&mut self.stage.evicted),
            self.stage.world.offset(),
        );
        self.count("evictions", evicted.len());
        for (client, _) in evicted {
            self.begin_lag(client, Offset(latest.0 - 1));
        }
        for client in 0..CLIENTS {
            self.note_views(client);
            self.check(client);
        }
        self.sqlite.forget_events(&self.schema);
        self.count("commits", 1);
        (0..CLIENTS).for_each(|client| self.work_for(client));
    }

    fn begin_lag(&mut self, client: u32, offset: Offset) {
        let (cache, views) = (
            self.stage.caches.remove(&client).unwrap_or_default(),
            BTreeMap::new(),
        );
        self.clients[client as usize].lag.get_or_insert(Lag {
            cache,
            offset,
            views,
        });
    }

    /// Notes what a client that lags should see at the latest offset, as far as that is not known.
    fn note_views(&mut self, number: u32) {
        let client = &self.clients[number as usize];
        if client.lag.is_some() {
            let own = self.view(number, &client.selects);
            let asked = client.asked.as_ref().map(|it| self.view(number, &it.0));
            let views = &mut self.clients[number as usize].lag.as_mut().unwrap().views;
            let views = views
                .entry(self.stage.world.offset())
                .or_insert([own, View::default()]);
            views[1] = asked.unwrap_or_default();
        }
    }

    /// Does all that a client needs, or if it `is_sliced` a few slices of it.
    fn work_for(&mut self, number: u32) {
        for _ in 0..if self.is_sliced {
            self.rng.usize(..40)
        } else {
            usize::MAX
        } {
            let client = &self.clients[number as usize];
            if !client.is_connected || client.lag.is_none() && client.asked.is_none() {
                return;
            }
            let latest = self.stage.world.offset();
            if client.lag.is_none() {
                self.begin_lag(number, latest);
                self.note_views(number);
            }
            let (updates, need) = self.stage.slice(number);
            let mut lag = self.clients[number as usize].lag.take().unwrap();
            if let Err(error) = updates
                .iter()
                .try_for_each(|it| self.take(number, &mut lag, it))
            {
                self.refused(&error);
                self.stage.disconnect(number);
                self.clients[number as usize] = Client::default();
                return;
            }
            if !self.stage.views.is_behind(connection(number)) {
                self.pass_to(number, &mut lag, latest);
                self.stage.caches.insert(number, lag.cache);
                continue;
            }
            let reached = self.stage.views.offset_of(connection(number));
            reached.inspect(|&offset| self.pass_to(number, &mut lag, offset));
            self.clients[number as usize].lag = Some(lag);
            if need == Need::NextCommit {
                return self.count("trailing", 1);
            }
        }
        self.count("commits between slices", 1);
    }

    /// Checks that the commits up to `offset` have nothing more for the client.
    fn pass_to(&mut self, client: u32, lag: &mut Lag, offset: Offset) {
        assert!(
            lag.offset <= offset,
            "seed {}: an offset went back",
            self.seed
        );
        while lag.offset < offset {
            lag.offset = lag.offset.next();
            lag.cache.apply(&[]);
            self.compare(client, &lag.cache, &lag.views[&lag.offset][0]);
        }
    }

    /// The error is for a query that the client has lost.
    fn take(&mut self, number: u32, lag: &mut Lag, update: &Update) -> Result<(), QueryError> {
        let mut events = Vec::new();
        match update {
            Update::Resumed(_) => {
                self.count("resumes", 1);
                lag.cache.update(update);
                return Ok(());
            }
            Update::Transaction(it) => {
                assert!(it.tag.is_empty() || it.tag == it.offset.0.to_string().as_bytes());
                self.count("replayed", 1);
                self.pass_to(number, lag, Offset(it.offset.0 - 1));
                (lag.offset, events) = (it.offset, lag.views[&it.offset][0].events.clone());
            }
            Update::Snapshot { left_out, .. } if !left_out.is_empty() => {
                return Err(left_out[0].clone());
            }
            Update::Snapshot {
                rows,
                has_all_events,
                ..
            } => {
                self.count("snapshots", 1);
                assert!(
                    lag.offset <= rows.offset,
                    "seed {}: an offset went back",
                    self.seed
                );
                let missed = lag
                    .views
                    .range(..=rows.offset)
                    .filter(|it| *it.0 > lag.offset);
                events.extend(missed.flat_map(|(_, views)| views[0].events.clone()));
                lag.offset = rows.offset;
                let (mut after, mut all) = (lag.cache.clone(), events.iter());
                after.update(update);
                if !has_all_events && (after.events.iter()).all(|it| all.any(|other| other == it)) {
                    events = after.events;
                }
                self.count("events in snapshots", events.len());
            }
            Update::Changed(Err(error)) => {
                self.clients[number as usize].asked = None;
                self.refused(error);
                return Ok(());
            }
            Update::Changed(Ok(rows)) => {
                self.count(
                    "changes in the past",
                    (rows.offset < self.stage.world.offset()).into(),
                );
                self.pass_to(number, lag, rows.offset);
                let client = &mut self.clients[number as usize];
                (client.selects, client.taste) = client.asked.take().unwrap();
                lag.views.values_mut().for_each(|views| views.swap(0, 1));
            }
            other => panic!("nothing asked for {other:?}"),
        }
        lag.cache.update(update);
        let rows = lag.views[&lag.offset][0].rows.clone();
        self.compare(number, &lag.cache, &View { rows, events });
        Ok(())
    }

    /// As a node does when a client has to wait, or has taken too long.
    fn interrupt(&mut self, client: u32) {
        self.count(
            "rests",
            self.stage.views.is_behind(connection(client)).into(),
        );
        match self
            .rng
            .choice([Some(Need::CatchingUp), Some(Need::Reading), None])
            .unwrap()
        {
            Some(need) => self.stage.views.rest(connection(client), need),
            None => _ = self.stage.views.give_up(connection(client), false),
        }
    }

    fn view(&self, client: u32, selects: &Selects) -> View {
        let (mut rows, mut events) = (Rows::new(), BTreeMap::new());
        for select in selects.values() {
            for (id, row) in self.sqlite.answer(&self.schema, select, principal(client)) {
                match self.schema.table(select.table).unwrap().kind {
                    TableKind::Rows => drop(rows.insert((select.shape(), row))),
                    TableKind::Events => drop(events.insert(id, (select.table, row))),
                }
            }
        }
        let events = events.into_values().collect();
        View { rows, events }
    }

    fn check(&mut self, client: u32) {
        if let Some(cache) = self.stage.caches.get(&client).cloned() {
            self.compare(
                client,
                &cache,
                &self.view(client, &self.clients[client as usize].selects),
            );
            let selects = self.clients[client as usize].selects.values();
            for select in selects
                .filter(|it| it.list.is_some() && !it.order.is_empty() && !cache.told.is_empty())
            {
                let expected = self.sqlite.answer(&self.schema, select, principal(client));
                let expected = Vec::from_iter(expected.into_iter().map(|it| it.1));
                assert_eq!(cache.list(select.shape()), expected, "seed {}", self.seed);
            }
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
            select.vary(&mut self.rng, &self.schema, id.0 as u16);
            change.set.push((id, select.query()));
            selects.insert(id, select);
        }
        self.count("changes", 1);
        if !std::mem::replace(&mut self.clients[number as usize].is_connected, true) {
            self.stage.connect(number, &[]);
        }
        self.clients[number as usize].asked = Some((selects, taste));
        self.note_views(number);
        self.stage.views.change(connection(number), &change);
        self.work_for(number);
    }

    fn leave(&mut self, number: u32) {
        self.begin_lag(number, self.stage.world.offset());
        self.stage.disconnect(number);
        let client = &mut self.clients[number as usize];
        (client.is_connected, client.asked) = (false, None);
        self.note_views(number);
    }

    fn come_back(&mut self, number: u32) {
        let client = &mut self.clients[number as usize];
        client.is_connected = true;
        let has = Has::Cache(client.lag.as_ref().unwrap().offset);
        self.stage
            .arrive(number, &client.queries(), (has, true))
            .unwrap();
        self.count("returns", 1);
        self.work_for(number);
    }

    fn ask(&mut self, client: u32) {
        let taste = self.rng.u64(..);
        let mut select =
            generate::select(&mut self.rng, &self.schema, |t| chosen_columns(taste, t));
        select.vary(&mut self.rng, &self.schema, 0);
        select.list = None;
        let query = select.query();
        let (mut since_asked, mut commits) = (BTreeMap::new(), 0..20);
        let (mut due, mut schema) = (self.stage.world.offset(), self.schema.clone());
        let was_connected = self.clients[client as usize].is_connected;
        let answer = loop {
            if was_connected && !self.clients[client as usize].is_connected {
                return;
            }
            let latest = self.stage.world.offset();
            // Another schema makes it begin again.
            if schema != self.schema {
                (due, schema) = (latest, self.schema.clone());
            }
            let rows = || self.sqlite.answer(&self.schema, &select, principal(client));
            since_asked.entry(latest).or_insert_with(rows);
            match self.stage.answer_slice(client, &query) {
                Some(Ok(answer)) => break answer,
                Some(Err(error)) => return self.refused(&error),
                None if !self.is_sliced || self.rng.bool() || commits.next().is_none() => {}
                None if self.rng.u8(..100) == 0 => self.publish(),
                None => self.commit(4),
            }
        };
        // It also begins again if it outlasts the history, which some runs keep short.
        let is_outlasted = due < self.stage.views.statistics().history_start && due < answer.offset;
        assert!(
            answer.offset == due || is_outlasted,
            "seed {}: {query:?}",
            self.seed
        );
        self.count(
            "answers in the past",
            (due < self.stage.world.offset()).into(),
        );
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
