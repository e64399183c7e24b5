//! A node's committed half with two shards, and the caches of its clients.

use crate::cache::{Cache, describe};
use crate::tables::encode;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryId};
use worldkeep_schema::{
    CallId, Codec, Identity, Offset, Outcome, Principal, Reader, RequestId, Schema, Value,
};
use worldkeep_state::{
    Applied, Attachment, Cause, Migration, Session, Status, Transaction, Undo, World,
};
use worldkeep_views::{
    CatchUp, Deltas, Eviction, Fanout, Limits, Resumed, Steps, Subscribed, Turn, Viewer, Views,
};

const SHARDS: u32 = 2;
/// The one client who is an administrator.
pub const ADMIN: u32 = 5;
/// Clients whose numbers are this far apart have one identity.
pub const SAME_PLAYER: u32 = 10_000;

pub struct Stage {
    primary: World,
    pub world: World,
    pub views: Views,
    fanouts: Vec<Fanout>,
    deltas: Deltas,
    /// Of the clients that are connected.
    pub caches: BTreeMap<u32, Cache>,
    pub evicted: Vec<(u32, Eviction)>,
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

pub fn viewer(client: u32) -> Viewer {
    Viewer {
        shard: (client % SHARDS) as u16,
        slot: client / SHARDS,
    }
}

pub fn catch_up_from(from: Offset) -> CatchUp {
    CatchUp {
        from,
        with_snapshot: false,
        is_late: false,
    }
}

fn client(viewer: Viewer) -> u32 {
    viewer.slot * SHARDS + u32::from(viewer.shard)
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
        let world = World::with_schema(schema);
        Stage {
            primary: world.clone(),
            views: Views::new(&world, limits),
            world,
            fanouts: (0..SHARDS as u16).map(Fanout::new).collect(),
            deltas: Deltas::default(),
            caches: BTreeMap::new(),
            evicted: Vec::new(),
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
            status: Status::Attached,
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
        let mut delivered = BTreeMap::new();
        while !reader.is_empty() {
            self.world.apply_next(&mut reader, &mut applied).unwrap();
            let steps = self.views.commit(&self.world, &applied, &mut self.deltas);
            delivered.append(&mut self.run(steps));
        }
        let evicted = self.views.take_evicted().into_iter();
        self.evicted = evicted.map(|(viewer, why)| (client(viewer), why)).collect();
        for (client, _) in &self.evicted {
            assert!(!delivered.contains_key(client), "part of a transaction");
        }
        for (client, cache) in &mut self.caches {
            cache.apply(&delivered.remove(client).unwrap_or_default());
        }
        assert!(delivered.is_empty(), "a delivery to nobody");
    }

    fn run(&mut self, steps: Steps) -> BTreeMap<u32, Vec<u8>> {
        let mut delivered = BTreeMap::<u32, Vec<u8>>::new();
        for (shard, fanout) in (0..).zip(&mut self.fanouts) {
            fanout.run(&self.deltas, steps, |slot, ops| {
                assert!(!ops.is_empty());
                let outbox = delivered.entry(client(Viewer { shard, slot }));
                outbox.or_default().extend_from_slice(ops);
            });
        }
        if self.deltas.bytes() > 4096 {
            self.deltas.clear();
        }
        delivered
    }

    pub fn change(&mut self, client: u32, change: &QueryChange) -> Result<(), QueryError> {
        let (viewer, principal) = (viewer(client), principal(client));
        let subscribed =
            (self.views).subscribe(&self.world, viewer, principal, change, &mut self.deltas)?;
        self.accept(client, subscribed);
        Ok(())
    }

    /// Adds or replaces one query.
    pub fn set(&mut self, client: u32, id: u32, query: impl Into<Query>) -> Result<(), QueryError> {
        let (drop, set) = (Vec::new(), vec![(QueryId(id), query.into())]);
        self.change(client, &QueryChange { drop, set })
    }

    pub fn resnapshot(&mut self, client: u32) -> Result<(), QueryError> {
        let subscribed = (self.views).resnapshot(&self.world, viewer(client), &mut self.deltas)?;
        self.caches.remove(&client);
        self.accept(client, subscribed);
        Ok(())
    }

    /// Returns the ids of the queries that were left out.
    pub fn resnapshot_what_fits(&mut self, client: u32) -> Vec<u32> {
        let snapshot = (self.views).resnapshot_what_fits(
            &self.world,
            viewer(client),
            (&[], ""),
            &mut self.deltas,
        );
        let Some((subscribed, left_out)) = snapshot else {
            return Vec::new();
        };
        self.caches.remove(&client);
        self.accept(client, subscribed);
        left_out
            .iter()
            .map(|error| error.query.unwrap().0)
            .collect()
    }

    /// Replays the latest commit for the clients that it postponed, and returns for how many it could.
    pub fn catch_up(&mut self) -> usize {
        let (from, evicted) = (
            Offset(self.world.offset().0 - 1),
            std::mem::take(&mut self.evicted),
        );
        let count = evicted.len();
        for (client, why) in evicted {
            let replay = || {
                (self.views).catch_up(
                    &self.world,
                    viewer(client),
                    catch_up_from(from),
                    &mut self.deltas,
                )
            };
            let Some(resumed) = (why == Eviction::Postponed).then(replay).flatten() else {
                self.evicted.push((client, why));
                continue;
            };
            assert!(self.run(resumed.steps).is_empty());
            for (.., ops) in resumed.transactions {
                self.caches.get_mut(&client).unwrap().apply(&ops);
            }
        }
        count - self.evicted.len()
    }

    /// Makes a request as a node does. `None` if it must be read in slices, and then made again.
    pub fn in_turn<T>(&mut self, client: u32, request: impl FnOnce(&mut Stage) -> T) -> Option<T> {
        let (viewer, may_be_long) = (viewer(client), true);
        self.views.set_turn(Some(Turn {
            viewer,
            may_be_long,
        }));
        let result = request(self);
        let is_done = !self.views.was_cut_short();
        self.views.set_turn(None);
        assert_eq!(is_done, !self.views.is_reading(viewer));
        is_done.then_some(result)
    }

    /// Returns whether to make the request again.
    pub fn read_slice(&mut self, client: u32) -> bool {
        self.views.read_slice(&self.world, viewer(client))
    }

    /// Sees a request through, and calls `between` after each slice but the last.
    pub fn in_slices<T>(
        &mut self,
        client: u32,
        request: impl Fn(&mut Stage) -> T,
        mut between: impl FnMut(&mut Stage),
    ) -> T {
        loop {
            if let Some(result) = self.in_turn(client, &request) {
                return result;
            }
            while !self.read_slice(client) {
                between(self);
            }
        }
    }

    fn accept(&mut self, client: u32, subscribed: Subscribed) {
        assert!(self.run(subscribed.steps).is_empty());
        let cache = self.caches.entry(client).or_default();
        cache.reshape(subscribed.shapes);
        cache.apply(&subscribed.ops);
    }

    pub fn disconnect(&mut self, client: u32) -> Cache {
        let steps = self.views.remove(viewer(client), &mut self.deltas);
        assert!(self.run(steps).is_empty());
        self.caches.remove(&client).unwrap()
    }

    /// If it succeeds, the caller puts the client's cache back.
    pub fn resume(
        &mut self,
        client: u32,
        queries: &[(QueryId, Query)],
        from: Offset,
    ) -> Result<Option<Resumed>, QueryError> {
        let (viewer, principal) = (viewer(client), principal(client));
        let resumed = (self.views).resume(
            &self.world,
            viewer,
            principal,
            queries,
            from,
            &mut self.deltas,
        )?;
        Ok(resumed.inspect(|resumed| assert!(self.run(resumed.steps).is_empty())))
    }

    /// The rows of a one-off query, in its order.
    pub fn ask(&mut self, client: u32, query: impl Into<Query>) -> Result<Vec<String>, QueryError> {
        let rows = (self.views).query_once(&self.world, principal(client), &query.into())?;
        let (layout, mut reader) = (rows.shape.layout(), Reader::new(&rows.rows));
        let next = |_| describe(&rows.shape, layout.read_row(&mut reader).unwrap());
        Ok((0..rows.count).map(next).collect())
    }

    /// The work that a one-off query really takes, on hidden rows too. `None` if it is refused.
    pub fn real_work(&mut self, client: u32, mut query: Query) -> Option<usize> {
        query.text.insert_str(0, "EXPLAIN ");
        let lines = self.ask(ADMIN, query.bind("viewer", identity(client)));
        let cost = lines.ok()?.pop()?;
        let (_, work) = cost.split_once("for the work of ")?;
        work.split(',').next()?.parse().ok()
    }

    /// What the client's latest transaction or change of queries held.
    pub fn told(&self, client: u32) -> String {
        self.caches[&client].told.join(", ")
    }

    /// The rows that `act` reads.
    pub fn work(&mut self, act: impl FnOnce(&mut Stage)) -> usize {
        let before = self.views.work();
        act(self);
        self.views.work() - before
    }
}
