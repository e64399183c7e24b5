//! Compiles modules away from the writer's thread.

use crate::{Mail, Part, Post, ToWriter};
use std::sync::Arc;
use worldkeep_logic::Compiler;
use worldkeep_schema::{Clock, Moment};
use worldkeep_state::Module;

pub struct CompilerPart {
    compiler: Arc<dyn Compiler>,
}

impl CompilerPart {
    pub(crate) fn new(compiler: Arc<dyn Compiler>) -> Self {
        CompilerPart { compiler }
    }
}

impl Part for CompilerPart {
    type Message = Module;

    fn handle(&mut self, _: Clock, module: Module, post: &mut Post) {
        let logic = self
            .compiler
            .compile(module.bytes())
            .map_err(|error| error.to_string());
        post.push(Mail::Writer(ToWriter::Compiled { module, logic }));
    }

    fn poll(&mut self, _: Clock, _: &mut Post) -> Option<Moment> {
        None
    }
}
