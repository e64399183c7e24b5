//! Stands in for a module's statics and memory, which the native host cannot reset or measure.

use std::cell::Cell;
use worldkeep_logic::limits::Limits;
use worldkeep_logic::{Context, Description, Entry, Failure, LogLine, Logic};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{CallId, Schema};
use worldkeep_state::Transaction;

thread_local! {
    /// Whether what the last entry wrote to statics would still be there.
    pub static LAST_ENTRY_STANDS: Cell<bool> = const { Cell::new(false) };
    /// Whether the machine has no memory for any entry.
    pub static HOST_FAILS: Cell<bool> = const { Cell::new(false) };
    static HOST_FAILED: Cell<bool> = const { Cell::new(false) };
    /// The cap of a module with derived data.
    pub static RESERVED_MIB: Cell<usize> = const { Cell::new(0) };
    /// What calls have taken and freed.
    pub static FREED_MIB: Cell<u32> = const { Cell::new(0) };
}

pub struct Counting(pub Box<dyn Logic>);

impl Logic for Counting {
    fn reset(&mut self) {
        FREED_MIB.set(0);
        self.0.reset();
    }

    fn memory_bytes(&self) -> usize {
        (FREED_MIB.get() as usize) << 20
    }

    fn give_back_memory(&mut self) -> bool {
        (FREED_MIB.get() > 0).then(|| self.reset()).is_some()
    }

    fn reserved_bytes(&self) -> usize {
        RESERVED_MIB.get() << 20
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
