//! Lets the game miss its deadline, which a native module cannot do by itself.

use worldkeep_logic::{
    CompileError, Compiler, Context, Description, Entry, Failure, LogLine, Logic, NativeCompiler,
    limits,
};
use worldkeep_module::abi::Subject;
use worldkeep_schema::{CallId, Schema};
use worldkeep_state::Transaction;

use crate::game::TOO_SLOW;

/// Turns a panic with the text [`TOO_SLOW`] into a missed deadline.
pub(super) struct Deadlines<T>(pub T);

impl Compiler for Deadlines<NativeCompiler> {
    fn compile(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        Ok(Box::new(Deadlines(self.0.compile(module)?)))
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
        match (self.0).invoke(entry, context, arguments, transaction, reply) {
            Err(Failure::Failed(text)) if text.contains(TOO_SLOW) => {
                Err(Failure::Failed(limits::PAST_DEADLINE.into()))
            }
            ran => ran,
        }
    }

    fn description(&self) -> &Description {
        self.0.description()
    }

    fn bind(&mut self, schema: &Schema) {
        self.0.bind(schema);
    }

    fn limit_migrations(&mut self, limits: worldkeep_logic::limits::Limits) {
        self.0.limit_migrations(limits);
    }

    fn reset(&mut self) {
        self.0.reset();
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
