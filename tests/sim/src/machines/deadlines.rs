//! Lets the game miss its deadline, or stand still inside a call, which a native module cannot do by itself.

use std::time::Duration;

use worldkeep_logic::{
    CompileError, Compiler, Context, Description, Entry, Failure, LogLine, Logic, NativeCompiler,
    limits,
};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{CallId, Schema};
use worldkeep_state::Transaction;

use crate::game::TOO_SLOW;
use crate::scenario::take_pause;

/// Turns a panic with the text [`TOO_SLOW`] into a missed deadline.
pub(super) struct Deadlines<T> {
    inner: T,
    has_paused: bool,
}

impl<T> Deadlines<T> {
    pub fn new(inner: T) -> Self {
        let has_paused = false;
        Deadlines { inner, has_paused }
    }
}

impl Compiler for Deadlines<NativeCompiler> {
    fn compile(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        Ok(Box::new(Deadlines::new(self.inner.compile(module)?)))
    }
}

impl Logic for Deadlines<Box<dyn Logic>> {
    fn invoke(
        &mut self,
        entry: Entry,
        context: &Context,
        arguments: &[u8],
        transaction: &mut Transaction<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        self.has_paused = matches!(entry, Entry::Call(_)) && take_pause();
        match self
            .inner
            .invoke(entry, context, arguments, transaction, reply)
        {
            Err(Failure::Failed(text)) if text.contains(TOO_SLOW) => {
                // Its retry would be charged the long deadline, and the checks count on all retries.
                self.has_paused = false;
                Err(Failure::Failed(limits::PAST_DEADLINE.into()))
            }
            ran => ran,
        }
    }

    /// A pause is hardest to tell from work in a call that has declared a long deadline.
    fn time_allowed(&self) -> Duration {
        match self.has_paused {
            true => Duration::from_secs(1),
            false => limits::CALL.time,
        }
    }

    fn description(&self) -> &Description {
        self.inner.description()
    }

    fn bind(&mut self, schema: &Schema) {
        self.inner.bind(schema);
    }

    fn limit_migrations(&mut self, limits: worldkeep_logic::limits::Limits) {
        self.inner.limit_migrations(limits);
    }

    fn reset(&mut self) {
        self.inner.reset();
    }

    fn convert(&mut self, conversion: u32, row: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.inner.convert(conversion, row, out)
    }

    fn set_apart(&mut self, apart: bool) {
        self.inner.set_apart(apart);
    }

    fn take_log(&mut self) -> Vec<LogLine> {
        self.inner.take_log()
    }

    fn is_job(&self, call: CallId) -> bool {
        self.inner.is_job(call)
    }

    fn first_scan(&self) -> Option<Subject> {
        self.inner.first_scan()
    }
}
