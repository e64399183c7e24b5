//! A primary that writes random records of every kind, beside a plain model of its tables.

use fastrand::Rng;
use std::collections::BTreeMap;
use worldkeep_protocol::Discard;
use worldkeep_schema::{
    Access, CallDef, CallId, Codec, Field, Identity, IndexDef, IndexKind, Outcome, RequestId,
    Schema, StreamId, TableDef, TableId, TableKind, Timestamp, Type, Visibility,
};
use worldkeep_state::{
    Attachment, Cause, Migration, Session, SessionStatus, Transaction, TransactionError, Undo,
    World,
};

pub const ACCOUNTS: TableId = TableId(0);
pub const EVENTS: TableId = TableId(1);
pub const CALL: CallId = CallId(0);

/// The key, a unique number, and a text.
pub type Row = (u32, u8, String);
pub type Rows = BTreeMap<(TableId, u32), Row>;

pub fn table(id: TableId, index_kind: IndexKind) -> TableDef {
    let columns = [
        ("id", Type::U32),
        ("seat", Type::U8),
        ("text", Type::String),
    ];
    let events = id == EVENTS;
    let index = IndexDef {
        name: "seat".into(),
        columns: vec![1],
        kind: index_kind,
        unique: true,
        grid: None,
    };
    TableDef {
        id,
        name: format!("t{id}"),
        kind: if events {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
        key: if events { vec![] } else { vec![0] },
        indexes: if events { vec![] } else { vec![index] },
        visibility: Visibility::Public,
        gone: Vec::new(),
    }
}

pub fn schema() -> Schema {
    let call = CallDef {
        id: CALL,
        name: "call".into(),
        parameters: vec![Field::new("count", Type::U8)],
        value: Type::unit(),
        error: Type::String,
        access: Access::Anyone,
        gone: Vec::new(),
        former: Vec::new(),
        was: None,
    };
    Schema {
        tables: [ACCOUNTS, EVENTS]
            .map(|id| table(id, IndexKind::Hash))
            .into(),
        calls: vec![call],
    }
}

/// Every row of the game, each also checked against the unique index.
pub fn rows_of(world: &World) -> Rows {
    let mut rows = Rows::new();
    for table in world
        .schema()
        .tables
        .iter()
        .map(|def| world.table(def.id).unwrap())
    {
        for bytes in table.rows() {
            let row = Row::from_bytes(bytes).unwrap();
            assert_eq!(table.lookup(0, &[row.1]).collect::<Vec<_>>(), [bytes]);
            rows.insert((table.def().id, row.0), row);
        }
    }
    rows
}

/// All that a world shows, worked out without its checksum.
pub fn describe(world: &World) -> String {
    let all = (0..world.stream_positions()).filter_map(|position| world.stream_at(position));
    let kept_bytes: usize = all.map(|stream| stream.kept_bytes()).sum();
    assert_eq!(world.kept_outcome_bytes(), kept_bytes);
    let streams: Vec<_> = (1..world.next_stream().0)
        .filter_map(|id| world.stream(StreamId(id)))
        .map(|stream| {
            let attached = world
                .stream_attached_as(stream.session().attachment)
                .map(|found| *found.session());
            let outcomes: Vec<_> = stream.outcomes().collect();
            (
                attached,
                world.presences(stream.owner()),
                world.streams_held(stream.owner()),
                stream.next_sequence(),
                outcomes,
            )
        })
        .collect();
    let modules = (
        world.module(),
        world.staged_module(),
        world.has_staged(),
        world.schema(),
    );
    let timers: Vec<_> = world.timers().collect();
    format!(
        "{:?}",
        (
            world.offset(),
            world.time(),
            modules,
            rows_of(world),
            timers,
            streams
        )
    )
}

pub struct Primary {
    pub rng: Rng,
    pub world: World,
    pub rows: Rows,
    pub undo: Undo,
    pub batch: Vec<u8>,
}

impl Primary {
    pub fn new(seed: u64) -> Self {
        let (rng, world) = (Rng::with_seed(seed), World::with_schema(schema()));
        Primary {
            rng,
            world,
            rows: Rows::new(),
            undo: Undo::default(),
            batch: Vec::new(),
        }
    }

    pub fn step(&mut self) {
        let stream = StreamId(self.rng.u64(1..=self.world.next_stream().0));
        let Some(known) = self.world.stream(stream) else {
            return self.change_session(self.world.next_stream());
        };
        let request = RequestId {
            stream,
            sequence: known.next_sequence(),
        };
        let acknowledged = self.rng.u64(..request.sequence).saturating_sub(3);
        let time = self.world.time().0 + 1;
        match self.rng.u8(..40) {
            0 => self.record(&Cause::Forget(stream)),
            1 | 2 => self.change_session(stream),
            3 | 4 => self.record(&Cause::Acknowledge(stream, acknowledged)),
            5 => self.record(&Cause::Time(Timestamp(time))),
            6 => self.record(&Cause::Piece(b"abandoned")),
            7 => self.publish(request, acknowledged),
            8 | 9 => self.prepare(),
            10 | 11 => {
                let through = self.rng.u64(..request.sequence);
                let except = (1..through).filter(|_| self.rng.u8(..4) > 0).collect();
                self.record(&Cause::Discard(stream, Discard { through, except }));
            }
            _ => self.call(request, acknowledged),
        }
    }

    fn record(&mut self, cause: &Cause<'_>) {
        self.world.record(cause, &mut self.undo, &mut self.batch);
    }

    fn change_session(&mut self, stream: StreamId) {
        let statuses = [
            SessionStatus::Attached,
            SessionStatus::Lingering(Timestamp(1)),
            SessionStatus::Ended(Timestamp(2)),
        ];
        let session = Session {
            stream,
            owner: Identity([stream.0 as u8 % 3; 16]),
            admin: false,
            presence: self.rng.bool(),
            epoch: self.rng.u64(1..9),
            attachment: Attachment {
                node_boot: 1,
                connection: self.rng.u64(..),
            },
            status: statuses[self.rng.usize(..3)],
        };
        self.record(&Cause::Session(session));
    }

    fn call(&mut self, request: RequestId, acknowledged: u64) {
        let mut rows = self.rows.clone();
        let mut transaction = self.world.begin(&mut self.undo);
        write_at_random(&mut self.rng, &mut transaction, &mut rows);
        let value = vec![7; self.rng.usize(..200)];
        if self.rng.u8(..4) == 0 {
            drop(transaction);
            let outcome = &Outcome::Rejected(value).to_bytes();
            return self.record(&Cause::Request {
                request,
                acknowledged,
                call: Some(CALL),
                outcome,
            });
        }
        let outcome = &Outcome::Committed {
            offset: transaction.offset(),
            value,
        }
        .to_bytes();
        transaction.commit(
            &Cause::Request {
                request,
                acknowledged,
                call: Some(CALL),
                outcome,
            },
            &mut self.batch,
        );
        self.rows = rows;
    }

    /// Stages a module, or works on an index or a draft for the one that is staged.
    fn prepare(&mut self) {
        if self.world.staged_module().is_none() {
            let module = self.rng.u64(..).to_bytes();
            let causes = [Cause::Unstage, Cause::Piece(&module), Cause::Stage];
            causes.iter().for_each(|cause| self.record(cause));
        }
        let id = self.rng.choice(&self.world.schema().tables).unwrap().id;
        if id == EVENTS {
            return;
        }
        if self.rng.bool() {
            let kind = [IndexKind::Hash, IndexKind::Ordered][self.rng.usize(..2)];
            let index = Box::new(table(id, kind).indexes.remove(0));
            let steps_left = self.rng.u32(..4);
            return self.record(&Cause::Index {
                table: id,
                index,
                steps_left,
            });
        }
        if self.world.draft(id).is_none() {
            self.record(&Cause::Draft(Box::new(table(id, IndexKind::Hash))));
        }
        self.fill_draft(id, &self.rows.clone());
    }

    fn fill_draft(&mut self, id: TableId, rows: &Rows) {
        let mut transaction = self.world.begin(&mut self.undo);
        for key in 120..140u32 {
            transaction.write_draft(id, &key.to_bytes(), None).unwrap();
        }
        for (_, row) in rows.iter().filter(|(key, _)| key.0 == id) {
            (transaction.write_draft(id, &row.0.to_bytes(), Some(&row.to_bytes()))).unwrap();
        }
        transaction.record_drafts(&mut self.batch);
    }

    /// Adds, drops, reindexes and rewrites tables, and sometimes fails in the hook.
    fn publish(&mut self, request: RequestId, acknowledged: u64) {
        let module = self.rng.u64(..).to_bytes();
        if self.world.staged_module().is_none() || self.world.is_migrating() {
            [Cause::Unstage, Cause::Piece(&module), Cause::Stage]
                .iter()
                .for_each(|cause| self.record(cause));
        }
        let (mut schema, mut rows) = (schema(), self.rows.clone());
        for id in (2..5).map(TableId) {
            match self.rng.u8(..3) {
                _ if self.world.draft(id).is_some() => {
                    schema.tables.push(table(id, IndexKind::Hash))
                }
                0 => rows.retain(|key, _| key.0 != id),
                1 => schema.tables.push(table(id, IndexKind::Ordered)),
                _ => schema.tables.push(table(id, IndexKind::Hash)),
            }
        }
        for id in (0..5).map(TableId) {
            if self.world.draft(id).is_some() {
                let drafted = rows.iter_mut().filter(|(key, _)| key.0 == id);
                drafted.for_each(|(_, row)| row.2.push('?'));
                self.fill_draft(id, &rows);
            }
        }
        let mut migration = Migration::new(&schema);
        for def in schema
            .tables
            .iter()
            .filter(|def| def.id != EVENTS && self.rng.bool())
        {
            migration.rewrite(def.id, rows.keys().filter(|key| key.0 == def.id).count());
            for (_, row) in rows.iter_mut().filter(|(key, _)| key.0 == def.id) {
                row.2.push('!');
                migration.push_row(&row.to_bytes());
            }
        }
        let migrated = self
            .world
            .migrate(migration, &mut self.undo, |transaction| {
                write_at_random(&mut self.rng, transaction, &mut rows);
                if self.rng.u8(..4) == 0 {
                    Err("no".into())
                } else {
                    Ok(())
                }
            });
        let Ok(bytes) = migrated else {
            return assert_eq!(migrated, Err("no".into()));
        };
        bytes
            .chunks(100)
            .for_each(|piece| self.record(&Cause::Piece(piece)));
        let transaction = self.world.begin(&mut self.undo);
        let outcome = &Outcome::Committed {
            offset: transaction.offset(),
            value: Vec::new(),
        }
        .to_bytes();
        transaction.commit(
            &Cause::Publish {
                request,
                acknowledged,
                outcome,
            },
            &mut self.batch,
        );
        self.rows = rows;
    }
}

fn write_at_random(rng: &mut Rng, transaction: &mut Transaction<'_>, rows: &mut Rows) {
    let schema = transaction.world().schema().clone();
    for _ in 0..if rng.u8(..8) == 0 { 80 } else { rng.u8(..5) } {
        let table = schema.tables[rng.usize(..schema.tables.len())].id;
        let row: Row = (
            rng.u32(120..140),
            rng.u8(..30),
            "x".repeat(rng.usize(..3) * 20),
        );
        match rng.u8(..10) {
            _ if table == EVENTS => transaction.emit(table, &row.to_bytes()).unwrap(),
            0 => drop(
                transaction
                    .schedule(CALL, &[1], Timestamp(rng.i64(..)), None)
                    .unwrap(),
            ),
            1 => drop(transaction.cancel(rng.u64(..40)).unwrap()),
            2 => drop(transaction.next_value(&[rng.u8(..3)]).unwrap()),
            3 => transaction.set_tag(&[rng.u8(..)]).unwrap(),
            4 | 5 => {
                let deleted = transaction.delete(table, &row.0.to_bytes());
                assert_eq!(deleted, Ok(rows.remove(&(table, row.0)).is_some()));
            }
            _ => put_at_random(rng, transaction, rows, table, row),
        }
    }
}

fn put_at_random(
    rng: &mut Rng,
    transaction: &mut Transaction<'_>,
    rows: &mut Rows,
    table: TableId,
    row: Row,
) {
    let exists = rows.contains_key(&(table, row.0));
    let clashes = rows
        .iter()
        .any(|(key, other)| key.0 == table && other.0 != row.0 && other.1 == row.1);
    let (bytes, kind) = (row.to_bytes(), rng.u8(..3));
    let result = match kind {
        0 => transaction.insert(table, &bytes),
        1 => transaction.update(table, &bytes),
        _ => transaction.upsert(table, &bytes),
    };
    let name = format!("t{table}");
    let expected = match (kind, exists) {
        (0, true) => Err(TransactionError::DuplicateKey { table: name }),
        (1, false) => Err(TransactionError::NoSuchRow { table: name }),
        _ if clashes => Err(TransactionError::NotUnique {
            table: name,
            index: "seat".into(),
        }),
        _ => Ok(()),
    };
    assert_eq!(result, expected);
    if result.is_ok() {
        rows.insert((table, row.0), row);
    }
}
