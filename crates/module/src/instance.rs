//! Runs a module's entry points. The same code runs in WebAssembly and natively.

use crate::abi::{Entry, Header, Hook, UsualStart};
use crate::context::{Buffers, Linked};
use crate::declare::write_reply;
use crate::{Context, Module, Result};
use worldkeep_schema::{Codec, Reader};

/// A module with the buffers that its calls reuse. Only hosts need this.
pub struct Instance {
    module: &'static Module,
    buffers: Buffers,
    reply: Vec<u8>,
}

impl Instance {
    pub fn new(module: &'static Module) -> Self {
        Instance {
            module,
            buffers: Buffers::default(),
            reply: Vec::new(),
        }
    }

    /// Runs the [`Entry`] that `input` starts with, and returns its reply.
    #[inline(always)]
    pub fn enter(&mut self, input: &[u8], host: &mut Linked<'_>) -> &[u8] {
        self.reply.clear();
        match UsualStart::read(input) {
            Some((position, header, arguments)) => {
                let cx = Context::new(header, host, &mut self.buffers);
                (self.module.calls[position].run)(&cx, arguments, &mut self.reply);
                self.buffers.add_tag(&mut self.reply);
            }
            None => self.enter_any(input, host),
        }
        &self.reply
    }

    #[inline(never)]
    fn enter_any(&mut self, input: &[u8], host: &mut Linked<'_>) {
        let (module, reply) = (self.module, &mut self.reply);
        let mut input = Reader::new(input);
        match Entry::decode(&mut input).expect("the host names an entry") {
            // With one place that reads the header, the compiler reads it in line.
            entry @ (Entry::Call(_) | Entry::Hook(_)) => {
                let header = Header::decode(&mut input).expect("the host sends a header");
                let mut cx = Context::new(header, host, &mut self.buffers);
                if let Entry::Call(position) = entry {
                    (module.calls[position as usize].run)(&cx, input.rest(), reply);
                } else if let Entry::Hook(wanted) = entry {
                    let also_connects = bool::decode(&mut input).unwrap_or_default();
                    cx.claims = input.rest();
                    let run = |wanted| {
                        let hook = module.hooks.iter().find(|&&(hook, _)| hook == wanted);
                        hook.map_or(Ok(()), |(_, run)| run(&cx))
                    };
                    let first = also_connects.then_some(Hook::Connect);
                    write_reply(first.into_iter().chain([wanted]).try_for_each(run), reply);
                }
                self.buffers.add_tag(reply);
            }
            Entry::Convert(position) => {
                (module.conversions[position as usize].run)(input.rest(), reply);
            }
            Entry::Derive(position) => {
                let cx = Context::new(Header::default(), host, &mut self.buffers);
                module.derived[position as usize](&cx, input.rest());
            }
            Entry::Describe => write_reply(Result::<_>::Ok(module.describe()), reply),
        }
    }
}
