//! A world that makes random commits, and keeps a plain record of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use worldkeep_schema::{
    CallId, Codec, Field, IndexDef, IndexKind, Offset, Schema, TableDef, TableId, TableKind,
    Timestamp, Type, Visibility, WorldId,
};
use worldkeep_state::{Cause, Undo, World};

use crate::{Commit, RowChange};

pub const WORLD: WorldId = WorldId([7; 16]);
pub const ITEM: TableId = TableId(0);
pub const POSITION: TableId = TableId(1);
pub const KEYS: u64 = 40;

type Row = Option<Vec<u8>>;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Recorded {
    pub offset: Offset,
    pub time: Timestamp,
    pub changes: Vec<(TableId, Row, Row)>,
}

impl Recorded {
    pub fn of(commit: &Commit<'_>, changes: &[RowChange<'_>]) -> Self {
        let copy = |it: &RowChange<'_>| (it.table, it.old.map(Vec::from), it.new.map(Vec::from));
        Recorded {
            offset: commit.offset,
            time: commit.time,
            changes: changes.iter().map(copy).collect(),
        }
    }
}

pub struct Source {
    pub rng: fastrand::Rng,
    pub world: World,
    /// The time of its latest commit, as the voters would tell it.
    pub clock: Arc<AtomicI64>,
    pub batches: Vec<Vec<u8>>,
    /// The first is that of offset 1.
    pub commits: Vec<Recorded>,
    /// By offset.
    pub checksums: Vec<u64>,
    /// The oldest that the voters have, behind the number of batches that lead to it.
    pub oldest_image: (usize, Vec<bytes::Bytes>),
    rows: BTreeMap<(TableId, u64), Vec<u8>>,
}

impl Source {
    pub fn new(seed: u64) -> Self {
        let table = |id, name: &str| TableDef {
            id,
            name: name.into(),
            kind: TableKind::Rows,
            columns: ["id", "owner", "version"]
                .map(|it| Field::new(it, Type::U64))
                .into(),
            key: vec![0],
            indexes: vec![IndexDef {
                name: "owner".into(),
                columns: vec![1],
                kind: IndexKind::Hash,
                unique: false,
                grid: None,
            }],
            visibility: Visibility::Private,
            gone: Vec::new(),
        };
        let mut world = World::with_schema(Schema {
            tables: vec![table(ITEM, "item"), table(POSITION, "position")],
            ..Schema::default()
        });
        Source {
            rng: fastrand::Rng::with_seed(seed),
            checksums: vec![world.checksum()],
            oldest_image: (0, world.image().collect()),
            world,
            clock: Arc::default(),
            batches: Vec::new(),
            commits: Vec::new(),
            rows: BTreeMap::new(),
        }
    }

    pub fn prune_log(&mut self) {
        self.oldest_image = (self.batches.len(), self.world.image().collect());
    }

    /// Each commit runs at the second that its offset names.
    pub fn add_batch(&mut self) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        for _ in 0..self.rng.usize(1..6) {
            let offset = self.world.offset().next();
            let time = Timestamp(offset.0 as i64 * 1_000_000);
            self.clock.fetch_max(time.0, Relaxed);
            self.world.record(&Cause::Time(time), &mut undo, &mut batch);
            let (mut transaction, mut changes) = (self.world.begin(&mut undo), Vec::new());
            let tables = [&[ITEM][..], &[POSITION], &[ITEM, POSITION]];
            for &table in tables[self.rng.usize(..3)] {
                let key = self.rng.u64(..KEYS);
                let old = self.rows.remove(&(table, key));
                let new = (old.is_none() || self.rng.u8(..4) > 0)
                    .then(|| (key, self.rng.u64(..KEYS), offset.0).to_bytes());
                match &new {
                    Some(row) => transaction.upsert(table, row).unwrap(),
                    None => _ = transaction.delete(table, &key.to_bytes()).unwrap(),
                }
                self.rows.extend(new.clone().map(|row| ((table, key), row)));
                changes.push((table, old, new));
            }
            transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
            self.checksums.push(self.world.checksum());
            self.commits.push(Recorded {
                offset,
                time,
                changes,
            });
        }
        self.batches.push(batch);
    }
}
