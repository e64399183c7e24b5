//! A world and its logic, with none of the machinery around them.

use std::sync::LazyLock;
use worldkeep_logic::migration::{self, Plan, Submission};
use worldkeep_logic::{
    Compiler, Context, Entry, Failure, Firing, Logic, Module, NativeCompiler, TimerId,
    WasmCompiler, native_module,
};
use worldkeep_schema::{
    Call, CallId, Codec, Outcome, Reader, RequestId, Row, StreamId, format_level_max, statements,
};
use worldkeep_state::{
    Applied, Attachment, Cause, Run, Session, SessionStatus, Timer, Undo, World,
};
use xxhash_rust::xxh3::xxh3_128;

const PUBLISHER: StreamId = StreamId(1);

pub struct Rig {
    pub world: World,
    pub logic: Box<dyn Logic>,
    pub context: Context,
    /// Replays all that is committed, without any logic.
    replica: World,
    pub applied: Applied,
    /// What the publisher states, as in `same:hero.gold`. It consents to every loss anyway.
    pub stated: Vec<String>,
    /// Stands for the next module's file. Without one, its description does.
    pub next_file: Option<u128>,
}

pub fn native(module: &'static Module) -> Box<dyn Logic> {
    let compiler = NativeCompiler::new().with(module);
    compiler.compile(&native_module(module)).unwrap()
}

pub static WASM: LazyLock<WasmCompiler> = LazyLock::new(|| WasmCompiler::new().unwrap());

pub static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/probe"))
});

pub fn wasm_probe() -> Box<dyn Logic> {
    WASM.compile(&PROBE).unwrap()
}

pub fn on_both_hosts(test: impl Fn(&mut Rig)) {
    test(&mut Rig::new(native(&probe::MODULE)));
    test(&mut Rig::new(wasm_probe()));
}

impl Rig {
    pub fn new(logic: Box<dyn Logic>) -> Rig {
        Rig::with_file(logic, None)
    }

    pub fn with_file(logic: Box<dyn Logic>, next_file: Option<u128>) -> Rig {
        let mut rig = Rig {
            stated: Vec::new(),
            next_file,
            world: World::new(),
            logic: native(&probe::MODULE),
            context: Context::default(),
            replica: World::new(),
            applied: Applied::default(),
        };
        rig.record(&Cause::Session(Session {
            stream: PUBLISHER,
            owner: Default::default(),
            admin: true,
            presence: false,
            epoch: 1,
            attachment: Attachment {
                node_boot: 1,
                connection: 1,
            },
            status: SessionStatus::Attached,
        }));
        rig.publish(logic).unwrap();
        rig
    }

    fn file_of(&self, logic: &dyn Logic) -> [u8; 16] {
        let described = || xxh3_128(&logic.description().to_bytes());
        self.next_file.unwrap_or_else(described).to_le_bytes()
    }

    pub fn plan(&mut self, logic: &dyn Logic) -> Result<Plan, String> {
        let submission = Submission {
            digest: worldkeep_state::Module::new(self.file_of(logic).to_vec().into()).digest(),
            consent: self.stated.iter().cloned().collect(),
        };
        migration::plan(
            &self.world,
            self.logic.description(),
            logic.description(),
            0,
            &submission,
        )
    }

    pub fn publish(&mut self, logic: Box<dyn Logic>) -> Result<Plan, String> {
        let plan = self.plan(&*logic)?;
        self.carry_out(plan, logic)
    }

    /// A publish that fails must leave the world as it was.
    pub fn carry_out(&mut self, plan: Plan, mut logic: Box<dyn Logic>) -> Result<Plan, String> {
        self.record(&Cause::Piece(&self.file_of(&*logic)));
        self.record(&Cause::Stage);
        let (before, mut undo) = (self.world.checksum(), Undo::default());
        let migration = plan.apply(&mut self.world, &mut undo, &mut *logic, &self.context);
        let migration = migration.inspect_err(|_| assert_eq!(self.world.checksum(), before))?;
        let mut batch = Vec::new();
        self.world
            .record(&Cause::Piece(&migration), &mut undo, &mut batch);
        let offset = self.world.offset().next();
        let cause = Cause::Publish {
            request: RequestId {
                stream: PUBLISHER,
                sequence: self.world.stream(PUBLISHER).unwrap().next_sequence(),
            },
            acknowledged: 0,
            outcome: &Outcome::Committed {
                offset,
                value: Vec::new(),
            }
            .to_bytes(),
        };
        self.world.begin(&mut undo).commit(&cause, &mut batch);
        self.replay(&batch);
        self.logic = logic;
        Ok(plan)
    }

    pub fn limit_memory(&mut self, bytes: u64) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        (self.world.begin(&mut undo)).set_voter_limits(&[(1, bytes)].into(), &mut batch);
        self.replay(&batch);
    }

    pub fn reserve_for_module(&mut self, bytes: usize) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let reservation = worldkeep_state::Reservation {
            wanted: bytes,
            secured: bytes,
        };
        (self.world.begin(&mut undo)).set_reservation(reservation, &mut batch);
        self.replay(&batch);
    }

    pub fn finish_upgrade(&mut self) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        (self.world.begin(&mut undo)).raise_format_level(format_level_max(), &mut batch);
        self.replay(&batch);
    }

    pub fn set_time(&mut self, time: worldkeep_schema::Timestamp) {
        self.record(&Cause::Time(time));
    }

    fn record(&mut self, cause: &Cause<'_>) {
        let mut batch = Vec::new();
        self.world.record(cause, &mut Undo::default(), &mut batch);
        self.replay(&batch);
    }

    fn replay(&mut self, batch: &[u8]) {
        let mut records = Reader::new(batch);
        while !records.is_empty() {
            self.replica
                .apply_next(&mut records, &mut self.applied)
                .unwrap();
        }
        assert_eq!(self.replica.checksum(), self.world.checksum());
    }

    /// Commits if the entry succeeds, and checks that it left no trace otherwise.
    pub fn invoke(&mut self, entry: Entry, arguments: &[u8]) -> (Result<(), Failure>, Vec<u8>) {
        let (mut undo, mut reply, mut batch) = (Undo::default(), Vec::new(), Vec::new());
        self.world.postpone_indexing(usize::MAX);
        let mut transaction = self.world.begin(&mut undo);
        let result = (self.logic).invoke(
            entry,
            &self.context,
            arguments,
            &mut transaction,
            &mut reply,
        );
        match result {
            Ok(()) => transaction.commit(&Cause::Timer(CallId(0)), &mut batch),
            Err(_) => drop(transaction),
        }
        self.world.catch_up_indexes();
        self.replay(&batch);
        match result {
            Err(Failure::Restart) => self.invoke(entry, arguments),
            _ => (result, reply),
        }
    }

    /// The outer error is a failure, the inner one a rejection.
    pub fn attempt<C: Call>(&mut self, call: C) -> Result<Result<C::Value, C::Error>, String> {
        match self.invoke(Entry::Call(self.call_id(C::NAME)), &call.to_bytes()) {
            (Ok(()), value) => Ok(Ok(Codec::from_bytes(&value).unwrap())),
            (Err(Failure::Rejected), error) => Ok(Err(Codec::from_bytes(&error).unwrap())),
            (Err(Failure::Failed(text) | Failure::Host(text)), _) => Err(text),
            (Err(Failure::Restart), _) => unreachable!(),
        }
    }

    pub fn call<C: Call>(&mut self, call: C) -> Result<C::Value, C::Error> {
        self.attempt(call).unwrap()
    }

    pub fn call_id(&self, name: &str) -> CallId {
        self.world.schema().call_named(name).unwrap().id
    }

    pub fn insert<R: Row>(&mut self, rows: impl IntoIterator<Item = R>) {
        self.insert_bytes(R::TABLE, rows.into_iter().map(|row| row.to_bytes()));
    }

    pub fn insert_bytes(&mut self, table: &str, rows: impl IntoIterator<Item = Vec<u8>>) {
        let table = self.world.schema().table_named(table).unwrap().id;
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.world.begin(&mut undo);
        for row in rows {
            transaction.insert(table, &row).unwrap();
        }
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    /// Takes the place of any row with its key.
    pub fn put_row(&mut self, table: &str, row: &[u8]) {
        let table = self.world.schema().table_named(table).unwrap().id;
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.world.begin(&mut undo);
        transaction.upsert(table, row).unwrap();
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    pub fn commit_nothing(&mut self) {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let transaction = self.world.begin(&mut undo);
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    pub fn put_timer(&mut self, call: &str, arguments: Vec<u8>) {
        let timer = Timer {
            id: 1,
            due: self.context.now,
            call: self.call_id(call),
            repeat: None,
            arguments,
        };
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.world.begin(&mut undo);
        transaction.put_timer(&timer).unwrap();
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    /// As a release that kept no ledger of names did, and so allowed any reuse.
    pub fn publish_without_ledger(&mut self, logic: Box<dyn Logic>) {
        self.forget_ledger();
        let stated = std::mem::replace(&mut self.stated, vec![statements::DEVELOPMENT.into()]);
        self.publish(logic).unwrap();
        self.stated = stated;
        self.forget_ledger();
    }

    pub fn forget_ledger(&mut self) {
        self.replace_counters(b"names ", &[]);
    }

    /// Leaves these as the only facts of their kind, in the words by which 0.2.0 and 0.3.0 kept them.
    pub fn replace_facts(&mut self, kind: &str, texts: &[impl AsRef<[u8]>]) {
        let hashes = texts.iter().map(|it| xxh3_128(it.as_ref()).to_le_bytes());
        let facts = Vec::from_iter(hashes.map(|it| [kind.as_bytes(), &it].concat()));
        let facts = Vec::from_iter(facts.iter().map(Vec::as_slice));
        self.replace_counters(kind.as_bytes(), &facts);
    }

    /// Leaves only what an earlier version would have recorded of the world's conversions.
    pub fn replace_record(&mut self, counters: &[&[u8]]) {
        self.replace_counters(b"conver", counters);
    }

    pub fn replace_counters(&mut self, prefix: &[u8], counters: &[&[u8]]) {
        let names = Vec::from_iter(
            self.world
                .counter_names()
                .filter(|it| it.starts_with(prefix)),
        );
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.world.begin(&mut undo);
        for name in names {
            transaction.remove_counter(&name).unwrap();
        }
        for name in counters {
            transaction.raise_counter(name, 1).unwrap();
        }
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    /// Does as the writer does when a job's timer fires. Later entries run for that pass.
    pub fn begin_pass(&mut self, timer: Timer) {
        let (id, due) = (TimerId(timer.id), timer.due);
        self.context.timer = Some(Firing { id, due });
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = self.world.begin(&mut undo);
        transaction.put_run(&Run::new(timer, due)).unwrap();
        transaction.record(&Cause::Timer(CallId(0)), &mut batch);
        self.replay(&batch);
    }

    /// In the order of their keys.
    pub fn rows<R: Row>(&self) -> Vec<R> {
        let table = self.world.schema().table_named(R::TABLE).unwrap().id;
        let rows = self.world.table(table).unwrap().rows();
        let mut rows = Vec::from_iter(rows.map(|row| R::from_bytes(row).unwrap()));
        rows.sort_by_key(R::key);
        rows
    }
}

#[track_caller]
pub fn assert_mentions(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in {text:?}");
}
