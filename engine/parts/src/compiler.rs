//! Compiles modules away from the writer's thread.

use crate::mail::Compilation;
use crate::{Mail, MailOut, Part, ToWriter};
use std::sync::Arc;
use worldkeep_logic::Compiler;
use worldkeep_schema::{Clock, Moment};

pub struct CompilerPart {
    compiler: Arc<dyn Compiler>,
}

impl CompilerPart {
    pub(crate) fn new(compiler: Arc<dyn Compiler>) -> Self {
        CompilerPart { compiler }
    }
}

impl Part for CompilerPart {
    type Message = Compilation;
    const RECURSES: bool = true;

    fn handle(&mut self, _: Clock, job: Compilation, mail_out: &mut MailOut) {
        let module = job.module;
        let logic = match job.is_in_force {
            true => self.compiler.compile_in_force(module.bytes()),
            false => self.compiler.compile(module.bytes()),
        };
        mail_out.push(Mail::Writer(ToWriter::Compiled { module, logic }));
    }

    fn poll(&mut self, _: Clock, _: &mut MailOut) -> Option<Moment> {
        None
    }
}
