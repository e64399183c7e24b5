//! Stands in for a module's statics and memory, which the native host cannot reset or measure.

use std::cell::Cell;
use std::sync::LazyLock;
use worldkeep_logic::limits::Limits;
use worldkeep_logic::{Context, Description, Entry, Failure, LogLine, Logic};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{CallId, Schema};
use worldkeep_state::{BuildSize, Transaction};

thread_local! {
    /// Whether what the last entry wrote to statics would still be there.
    pub static LAST_ENTRY_STANDS: Cell<bool> = const { Cell::new(false) };
    /// Whether the machine has no memory for any entry.
    pub static HOST_FAILS: Cell<bool> = const { Cell::new(false) };
    static HOST_FAILED: Cell<bool> = const { Cell::new(false) };
    /// Whether the module has a kind of derived data.
    pub static HAS_MAP: Cell<bool> = const { Cell::new(true) };
    static MAP_MIB: Cell<u32> = const { Cell::new(0) };
    static IS_MAP_NEW: Cell<bool> = const { Cell::new(false) };
    /// What calls have taken and freed.
    pub static FREED_MIB: Cell<u32> = const { Cell::new(0) };
}

static KINDS: LazyLock<[String; 1]> = LazyLock::new(|| ["Map".into()]);

pub fn build_map(mib: u32) {
    MAP_MIB.set(mib);
    IS_MAP_NEW.set(true);
}

pub struct Counting(pub Box<dyn Logic>);

impl Logic for Counting {
    fn reset(&mut self) {
        MAP_MIB.set(0);
        FREED_MIB.set(0);
        self.0.reset();
    }

    fn memory_bytes(&self) -> usize {
        ((MAP_MIB.get() + FREED_MIB.get()) as usize) << 20
    }

    fn give_back_memory(&mut self) -> bool {
        (FREED_MIB.get() > 0).then(|| self.reset()).is_some()
    }

    fn derived_kinds(&self) -> &[String] {
        &KINDS[..HAS_MAP.get().into()]
    }

    fn take_builds(&mut self) -> Vec<(String, BuildSize)> {
        let size = BuildSize {
            own_mib: MAP_MIB.get(),
            instance_mib: MAP_MIB.get() + FREED_MIB.get(),
        };
        Vec::from_iter(IS_MAP_NEW.take().then(|| (KINDS[0].clone(), size)))
    }

    fn time_allowed(&self) -> std::time::Duration {
        self.0.time_allowed()
    }

    fn take_back(&mut self) {
        LAST_ENTRY_STANDS.set(false);
    }

    fn invoke(
        &mut self,
        entry: Entry,
        context: &Context,
        arguments: &[u8],
        transaction: &mut Transaction<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        if HOST_FAILS.get() {
            HOST_FAILED.set(true);
            return Err(Failure::Host("no memory".into()));
        }
        LAST_ENTRY_STANDS.set(true);
        self.0.invoke(entry, context, arguments, transaction, reply)
    }

    fn take_host_failure(&mut self) -> bool {
        HOST_FAILED.take()
    }

    fn description(&self) -> &Description {
        self.0.description()
    }

    fn bind(&mut self, schema: &Schema) {
        self.0.bind(schema);
    }

    fn limit_migrations(&mut self, limits: Limits) {
        self.0.limit_migrations(limits);
    }

    fn convert(&mut self, conversion: u32, row: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.0.convert(conversion, row, out)
    }

    fn set_apart(&mut self, apart: bool) {
        self.0.set_apart(apart);
    }

    fn take_log(&mut self) -> Vec<LogLine> {
        self.0.take_log()
    }

    fn is_job(&self, call: CallId) -> bool {
        self.0.is_job(call)
    }

    fn first_scan(&self) -> Option<Subject> {
        self.0.first_scan()
    }
}
