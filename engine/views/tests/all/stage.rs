//! A node's committed half with two connection groups, and the caches of its clients.

use crate::cache::{Cache, describe};
use crate::tables::encode;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryId, Rows};
use worldkeep_schema::{
    CallId, Codec, Identity, Offset, Outcome, Principal, Reader, RequestId, Schema, Value,
};
use worldkeep_state::{
    Applied, Attachment, Cause, Migration, Session, SessionStatus, Transaction, Undo, World,
};
use worldkeep_views::{
    Arrival, CacheRows, ConnectionId, DeltaRouter, DeltaSteps, Deltas, Eviction, Fanout, Has,
    Limits, Need, Update, Views,
};

const GROUPS: u32 = 2;
/// The one client who is an administrator.
pub const ADMIN: u32 = 5;
/// Clients whose numbers are this far apart have one identity.
pub const SAME_PLAYER: u32 = 10_000;
/// Two milliseconds' worth.
pub const SLICE_WORK_MAX: usize = 40_000;

pub struct Stage {
    primary: World,
    pub world: World,
    pub views: Views,
    router: DeltaRouter,
    fanouts: Vec<Fanout>,
    deltas: Deltas,
    /// Of the clients that are connected.
    pub caches: BTreeMap<u32, Cache>,
    queries: BTreeMap<u32, BTreeMap<QueryId, Query>>,
    /// Whether rows that wait for the indexes that rules add are left waiting after a commit.
    pub delays_filing: bool,
    /// Whether its clients can keep tables through a publish, which those of 0.3.0 cannot.
    pub keeps_tables: bool,
    /// How many others an arrival is told to wait.
    pub waiting: usize,
    /// Those who did not get the latest commit, and were not behind before it.
    pub evicted: Vec<(u32, Eviction)>,
    /// Those whom every commit leaves behind.
    trailing: BTreeSet<u32>,
    /// The work of the longest slice so far.
    pub longest_slice: usize,
    /// The most that has waited for the connection groups at once.
    pub most_delta_bytes: usize,
}

pub struct Resumed {
    pub transactions: Vec<worldkeep_views::MissedTransaction>,
}

pub struct Writes<'a, 'w>(pub &'a mut Transaction<'w>);

pub fn identity(client: u32) -> Identity {
    Identity(u128::from(client % SAME_PLAYER).to_be_bytes())
}

pub fn principal(client: u32) -> Principal {
    Principal {
        identity: identity(client),
        admin: client == ADMIN,
    }
}

pub fn connection(client: u32) -> ConnectionId {
    ConnectionId {
        group: (client % GROUPS) as u16,
        slot: client / GROUPS,
    }
}

fn client(connection: ConnectionId) -> u32 {
    connection.slot * GROUPS + u32::from(connection.group)
}

impl Writes<'_, '_> {
    /// Inserts or replaces a row, or emits an event.
    pub fn put(&mut self, table: &str, values: Vec<Value>) {
        let table = self.0.world().schema().table_named(table).unwrap();
        let (id, row) = (table.id, encode(table, &values));
        match table.key.is_empty() {
            true => self.0.emit(id, &row).unwrap(),
            false => self.0.upsert(id, &row).unwrap(),
        }
    }

    pub fn delete(&mut self, table: &str, key: u32) {
        let id = self.0.world().schema().table_named(table).unwrap().id;
        assert!(self.0.delete(id, &key.to_bytes()).unwrap());
    }
}

impl Stage {
    pub fn new(schema: Schema) -> Stage {
        Stage::limited(schema, Limits::default())
    }

    pub fn limited(schema: Schema, limits: Limits) -> Stage {
        Stage::of(World::with_schema(schema), limits)
    }

    /// A node that has just loaded the same world, and so has kept nothing.
    pub fn afresh(&self) -> Stage {
        Stage::of(self.primary.clone(), Limits::default())
    }

    fn of(mut world: World, limits: Limits) -> Stage {
        world.keep_added_indexes();
        Stage {
            primary: world.clone(),
            views: Views::new(&world, limits),
            world,
            router: DeltaRouter::default(),
            fanouts: (0..GROUPS as u16).map(Fanout::new).collect(),
            deltas: Deltas::default(),
            caches: BTreeMap::new(),
            queries: BTreeMap::new(),
            delays_filing: false,
            keeps_tables: true,
            waiting: 0,
            evicted: Vec::new(),
            trailing: BTreeSet::new(),
            longest_slice: 0,
            most_delta_bytes: 0,
        }
    }

    pub fn commit(&mut self, write: impl FnOnce(&mut Writes)) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.primary.begin(&mut undo);
        write(&mut Writes(&mut transaction));
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.apply(&batch);
    }

    pub fn pass(&mut self, time: Duration) {
        let (cause, mut batch) = (Cause::Time(self.world.time() + time), Vec::new());
        (self.primary).record(&cause, &mut Undo::default(), &mut batch);
        self.apply(&batch);
    }

    pub fn put(&mut self, table: &str, values: Vec<Value>) {
        self.commit(|writes| writes.put(table, values));
    }

    pub fn fill(&mut self, table: &str, count: u32, values: impl Fn(u32) -> Vec<Value>) {
        for first in (0..count).step_by(1000) {
            let numbers = first..count.min(first + 1000);
            self.commit(|writes| numbers.for_each(|n| writes.put(table, values(n))));
        }
    }

    pub fn publish(&mut self, migration: Migration, hook: impl FnOnce(&mut Writes)) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let stream = self.primary.next_stream();
        let session = Session {
            stream,
            owner: identity(ADMIN),
            admin: true,
            presence: false,
            epoch: 1,
            attachment: Attachment {
                node_boot: 1,
                connection: stream.0,
            },
            status: SessionStatus::Attached,
        };
        for cause in [
            Cause::Session(session),
            Cause::Piece(b"logic"),
            Cause::Stage,
        ] {
            self.primary.record(&cause, &mut undo, &mut batch);
        }
        let piece = self.primary.migrate(migration, &mut undo, |transaction| {
            hook(&mut Writes(transaction));
            Ok(())
        });
        (self.primary).record(&Cause::Piece(&piece.unwrap()), &mut undo, &mut batch);
        let outcome = Outcome::Committed {
            offset: self.primary.offset().next(),
            value: Vec::new(),
        };
        let cause = Cause::Publish {
            request: RequestId {
                stream,
                sequence: 1,
            },
            acknowledged: 0,
            outcome: &outcome.to_bytes(),
        };
        self.primary.begin(&mut undo).commit(&cause, &mut batch);
        self.apply(&batch);
    }

    fn apply(&mut self, batch: &[u8]) {
        let (mut reader, mut applied) = (Reader::new(batch), Applied::default());
        let (mut delivered, before) = (BTreeMap::new(), self.world.offset());
        while !reader.is_empty() {
            self.world.apply_next(&mut reader, &mut applied).unwrap();
            let steps = self.views.commit(&self.world, &applied, &mut self.deltas);
            delivered.append(&mut self.run(steps, &mut []));
        }
        self.world
            .file_rows(if self.delays_filing { 0 } else { usize::MAX });
        let evicted = self.views.take_evicted().into_iter();
        self.evicted = evicted
            .map(|(connection, why)| (client(connection), why))
            .collect();
        if self.world.offset() > before {
            let trailing = std::mem::take(&mut self.trailing).into_iter();
            self.evicted
                .extend(trailing.map(|it| (it, Eviction::TooLong)));
        }
        for (client, _) in &self.evicted {
            assert!(!delivered.contains_key(client), "part of a transaction");
            if !self.keeps_tables {
                self.views.keep_no_tables(connection(*client));
            }
        }
        for (client, cache) in &mut self.caches {
            cache.apply(&delivered.remove(client).unwrap_or_default());
        }
        assert!(delivered.is_empty(), "a delivery to nobody");
    }

    fn run(&mut self, steps: DeltaSteps, updates: &mut [Update]) -> BTreeMap<u32, Vec<u8>> {
        let counted = self.deltas.bytes();
        self.router.finish(&mut self.deltas);
        let written = self.deltas.bytes();
        assert!(written <= 2 * counted, "{counted} bytes became {written}");
        self.most_delta_bytes = self.most_delta_bytes.max(written);
        for update in updates {
            if let Update::Snapshot { rows, .. }
            | Update::Changed(Ok(rows))
            | Update::Restored(_, rows) = update
            {
                rows.ops.finish(&mut self.deltas);
            }
        }
        let steps = self.deltas.finished(steps);
        let mut delivered = BTreeMap::<u32, Vec<u8>>::new();
        for (group, fanout) in (0..).zip(&mut self.fanouts) {
            fanout.run(&self.deltas, steps, |slot, ops| {
                assert!(!ops.is_empty());
                let outbox = delivered.entry(client(ConnectionId { group, slot }));
                outbox.or_default().extend_from_slice(ops);
            });
        }
        if self.deltas.bytes() > 4096 {
            self.deltas.clear();
        }
        delivered
    }

    /// Does one slice of a client's work. The caller must apply the updates.
    pub fn slice(&mut self, client: u32) -> (Vec<Update>, Need) {
        self.slice_that_may_read(client, true)
    }

    pub fn slice_that_may_read(&mut self, client: u32, may_read: bool) -> (Vec<Update>, Need) {
        let (before, mut updates) = (self.views.work(), Vec::new());
        let (steps, need) = (self.views).advance(
            &self.world,
            (connection(client), may_read),
            &mut self.deltas,
            &mut updates,
        );
        assert!(self.run(steps, &mut updates).is_empty());
        self.longest_slice = self.longest_slice.max(self.views.work() - before);
        self.trailing.remove(&client);
        self.trailing
            .extend((need == Need::NextCommit).then_some(client));
        (updates, need)
    }

    /// Does all of a client's work, and calls `between` after each slice but the last.
    fn finish(&mut self, client: u32, mut between: impl FnMut(&mut Stage)) -> Vec<Update> {
        let mut all = Vec::new();
        loop {
            let (updates, need) = self.slice(client);
            all.extend(updates);
            if matches!(need, Need::Nothing | Need::NextCommit) {
                return all;
            }
            between(self);
        }
    }

    /// The same, and applies the updates to its cache.
    pub fn settle(&mut self, client: u32, between: impl FnMut(&mut Stage)) -> Vec<Update> {
        let updates = self.finish(client, between);
        let cache = self.caches.get_mut(&client).unwrap();
        updates.iter().for_each(|update| cache.update(update));
        updates
    }

    /// It is yet to [settle](Stage::settle).
    pub fn arrive(
        &mut self,
        client: u32,
        queries: &[(QueryId, Query)],
        (has, may_suspend): (Has, bool),
    ) -> Result<(), QueryError> {
        let (principal, suspended) = (principal(client), &[][..]);
        self.queries
            .insert(client, queries.iter().cloned().collect());
        self.views.add(
            connection(client),
            &Arrival {
                waiting: self.waiting,
                principal,
                queries,
                suspended,
                may_suspend,
                has,
            },
        )
    }

    pub fn connect(&mut self, client: u32, queries: &[(QueryId, Query)]) -> Vec<Update> {
        let since = self.world.offset();
        self.arrive(client, queries, (Has::NoCache { since }, true))
            .unwrap();
        self.caches.insert(client, Cache::default());
        self.settle(client, |_| {})
    }

    pub fn change(&mut self, client: u32, change: &QueryChange) -> Result<(), QueryError> {
        self.change_while(client, change, |_| {}).map(drop)
    }

    /// A client that this connects is disconnected again if it is refused.
    pub fn change_while(
        &mut self,
        client: u32,
        change: &QueryChange,
        between: impl FnMut(&mut Stage),
    ) -> Result<CacheRows, QueryError> {
        let is_new = !self.caches.contains_key(&client);
        if is_new {
            self.connect(client, &[]);
        }
        self.views.change(connection(client), change);
        let answer = self
            .settle(client, between)
            .into_iter()
            .find_map(|it| match it {
                Update::Changed(answer) => Some(answer),
                _ => None,
            });
        let rows = answer
            .unwrap()
            .inspect_err(|_| _ = is_new.then(|| self.disconnect(client)))?;
        let queries = self.queries.get_mut(&client).unwrap();
        queries.retain(|id, _| !change.drop.contains(id));
        queries.extend(change.set.iter().cloned());
        Ok(rows)
    }

    /// Adds or replaces one query.
    pub fn set(&mut self, client: u32, id: u32, query: impl Into<Query>) -> Result<(), QueryError> {
        self.set_while(client, id, query, |_| {}).map(drop)
    }

    pub fn set_while(
        &mut self,
        client: u32,
        id: u32,
        query: impl Into<Query>,
        between: impl FnMut(&mut Stage),
    ) -> Result<CacheRows, QueryError> {
        let (drop, set) = (Vec::new(), vec![(QueryId(id), query.into())]);
        self.change_while(client, &QueryChange { drop, set }, between)
    }

    /// The snapshot that the client waits for, or else that of a new connection. Returns what it leaves out.
    fn snapshot(&mut self, client: u32) -> Vec<QueryError> {
        let left_out = |updates: Vec<Update>| {
            updates.into_iter().find_map(|it| match it {
                Update::Snapshot { left_out, .. } => Some(left_out),
                _ => None,
            })
        };
        left_out(self.settle(client, |_| {})).unwrap_or_else(|| {
            let queries = Vec::from_iter(self.queries[&client].clone());
            self.disconnect(client);
            left_out(self.connect(client, &queries)).unwrap()
        })
    }

    /// The error is for the first query that is left out.
    pub fn resnapshot(&mut self, client: u32) -> Result<(), QueryError> {
        self.snapshot(client).into_iter().next().map_or(Ok(()), Err)
    }

    /// Returns the ids of the queries that were left out.
    pub fn resnapshot_what_fits(&mut self, client: u32) -> Vec<u32> {
        self.snapshot(client)
            .iter()
            .map(|error| error.query.unwrap().0)
            .collect()
    }

    /// Brings up to date the clients that the latest commit postponed. Returns how many needed no
    /// snapshot for that. The others still count as evicted.
    pub fn catch_up(&mut self) -> usize {
        let mut evicted = std::mem::take(&mut self.evicted);
        let (count, is_snapshot) = (evicted.len(), |it: &Update| {
            matches!(it, Update::Snapshot { .. })
        });
        evicted.retain(|&(client, why)| {
            why != Eviction::TooLong || self.settle(client, |_| {}).iter().any(is_snapshot)
        });
        self.evicted = evicted;
        count - self.evicted.len()
    }

    /// Frees what only the clients would hold. They stay connected.
    #[allow(dead_code, reason = "only a test with its own program uses it")]
    pub fn forget_clients(&mut self) {
        (self.caches, self.queries) = Default::default();
    }

    pub fn disconnect(&mut self, client: u32) -> Cache {
        let steps = self.views.remove(connection(client), &mut self.deltas);
        assert!(self.run(steps, &mut []).is_empty());
        self.trailing.remove(&client);
        self.caches.remove(&client).unwrap_or_default()
    }

    /// If it succeeds, the caller puts the client's cache back. Otherwise the client is not connected.
    pub fn resume(
        &mut self,
        client: u32,
        queries: &[(QueryId, Query)],
        from: Offset,
    ) -> Result<Option<Resumed>, QueryError> {
        self.resume_while(client, (queries, from), |_| {})
    }

    pub fn resume_while(
        &mut self,
        client: u32,
        (queries, from): (&[(QueryId, Query)], Offset),
        between: impl FnMut(&mut Stage),
    ) -> Result<Option<Resumed>, QueryError> {
        self.arrive(client, queries, (Has::Cache(from), false))?;
        let mut resumed = None;
        for update in self.finish(client, between) {
            match (update, &mut resumed) {
                (Update::Resumed(_), None) => {
                    resumed = Some(Resumed {
                        transactions: Vec::new(),
                    })
                }
                (Update::Transaction(missed), Some(it)) => it.transactions.push(missed),
                (Update::Refused(error), _) => return Err(error),
                _ => _ = self.disconnect(client),
            }
        }
        Ok(resumed)
    }

    /// Does one slice of a one-off query.
    pub fn answer_slice(&mut self, client: u32, query: &Query) -> Option<Result<Rows, QueryError>> {
        let before = self.views.work();
        let result = self
            .views
            .answer(&self.world, (connection(client), principal(client)), query);
        self.longest_slice = self.longest_slice.max(self.views.work() - before);
        result
    }

    pub fn rows(&mut self, client: u32, query: &Query) -> Result<Rows, QueryError> {
        self.rows_while(client, query, |_| {})
    }

    pub fn rows_while(
        &mut self,
        client: u32,
        query: &Query,
        mut between: impl FnMut(&mut Stage),
    ) -> Result<Rows, QueryError> {
        loop {
            match self.answer_slice(client, query) {
                Some(result) => return result,
                None => between(self),
            }
        }
    }

    /// The rows of a one-off query, in its order.
    pub fn ask(&mut self, client: u32, query: impl Into<Query>) -> Result<Vec<String>, QueryError> {
        let rows = self.rows(client, &query.into())?;
        let (layout, mut reader) = (rows.shape.layout(), Reader::new(&rows.rows));
        let next = |_| describe(&rows.shape, layout.read_row(&mut reader).unwrap());
        Ok((0..rows.count).map(next).collect())
    }

    /// The work that a one-off query really takes, on hidden rows too. `None` if it is refused.
    pub fn real_work(&mut self, client: u32, mut query: Query) -> Option<usize> {
        query.text.insert_str(0, "EXPLAIN ");
        let lines = self.ask(ADMIN, query.bind("viewer", identity(client)));
        let cost = lines.ok()?.pop()?;
        let (_, work) = cost.split_once("for the work of reading ")?;
        work.split(',').next()?.parse().ok()
    }

    /// What the client's latest transaction or change of queries held.
    pub fn told(&self, client: u32) -> String {
        self.caches[&client].told.join(", ")
    }

    /// All that commits have taken so far, the router's part included.
    pub fn commit_work(&self) -> usize {
        self.views.commit_work() + self.router.work()
    }

    /// The rows that `act` reads.
    pub fn work(&mut self, act: impl FnOnce(&mut Stage)) -> usize {
        let before = self.views.work();
        act(self);
        self.views.work() - before
    }
}
