//! The modules that this voter has compiled: the one in force, the next, and the one before, which
//! an undone publish goes back to.

use std::collections::VecDeque;
use std::sync::Arc;
use worldkeep_logic::{CompileError, Logic};
use worldkeep_schema::Schema;
use worldkeep_state::{Module, World};

const KEPT_MAX: usize = 4;

pub(crate) enum Compiled {
    Pending,
    Ready(Box<dyn Logic>),
    Failed(CompileError),
}

#[derive(Default)]
pub(crate) struct Modules {
    /// The one that was wanted last comes last.
    entries: Vec<([u8; 16], Compiled)>,
    /// The position of the world's module.
    active: Option<usize>,
    /// The last module that was asked for while it was the world's.
    tried_in_force: Option<[u8; 16]>,
    /// The schema that the active module is known to be bound to.
    bound: Option<Arc<Schema>>,
    /// They wait here, and not at the compiler, since a replay passes modules that will never run.
    waiting: VecDeque<Module>,
    /// The one that the compiler has.
    under_way: Option<[u8; 16]>,
    /// For the driver to compile.
    pub(crate) requests: VecDeque<Module>,
}

impl Modules {
    /// Asks for what is missing, and readies the world's module for calls.
    pub(crate) fn track(&mut self, world: &World, publishing: Option<&Module>) {
        let wanted = [world.module(), world.staged_module(), publishing];
        let is_wanted = |digest| {
            wanted
                .iter()
                .flatten()
                .any(|module| module.digest() == digest)
        };
        // A failure is forgotten, so that publishing the module again tries again.
        self.entries.retain(|(digest, compiled)| {
            is_wanted(*digest) || !matches!(compiled, Compiled::Failed(_))
        });
        self.waiting.retain(|module| {
            let digest = module.digest();
            if !is_wanted(digest) {
                self.entries.retain(|(each, _)| *each != digest);
            }
            is_wanted(digest)
        });
        for &module in wanted.iter().flatten() {
            let entry = match self.position(module.digest()) {
                Some(position) => self.entries.remove(position),
                None => {
                    self.waiting.push_back(module.clone());
                    if world.module().map(Module::digest) == Some(module.digest()) {
                        self.tried_in_force = Some(module.digest());
                    } else {
                        self.tried_in_force.take_if(|it| *it == module.digest());
                    }
                    (module.digest(), Compiled::Pending)
                }
            };
            self.entries.push(entry);
        }
        self.entries
            .drain(..self.entries.len().saturating_sub(KEPT_MAX));
        for (digest, compiled) in &mut self.entries {
            if let (false, Compiled::Ready(logic)) = (is_wanted(*digest), compiled) {
                logic.reset();
            }
        }
        // It may have passed this voter's limits on new modules, and not those of the primary.
        if let Some(module) = world.module()
            && self.tried_in_force != Some(module.digest())
            && matches!(self.get(module.digest()), Some(Compiled::Failed(_)))
        {
            self.tried_in_force = Some(module.digest());
            self.retry(module);
        }
        self.request_next();
        self.active = world
            .module()
            .and_then(|module| self.position(module.digest()));
        if !self
            .bound
            .as_ref()
            .is_some_and(|bound| Arc::ptr_eq(bound, world.schema()))
        {
            self.bound = self.logic().map(|logic| {
                logic.bind(world.schema());
                world.schema().clone()
            });
        }
    }

    /// Compiles the module again if it has failed.
    pub(crate) fn retry(&mut self, module: &Module) {
        if let Some(entry @ Compiled::Failed(_)) = self.get(module.digest()) {
            *entry = Compiled::Pending;
            self.waiting.push_back(module.clone());
            self.request_next();
        }
    }

    fn request_next(&mut self) {
        if self.under_way.is_none()
            && let Some(module) = self.waiting.pop_front()
        {
            self.under_way = Some(module.digest());
            self.requests.push_back(module);
        }
    }

    pub(crate) fn finish(
        &mut self,
        digest: [u8; 16],
        result: Result<Box<dyn Logic>, CompileError>,
    ) {
        self.under_way.take_if(|it| *it == digest);
        if let Some(entry @ Compiled::Pending) = self.get(digest) {
            *entry = result.map_or_else(Compiled::Failed, Compiled::Ready);
        }
    }

    pub(crate) fn get(&mut self, digest: [u8; 16]) -> Option<&mut Compiled> {
        self.position(digest)
            .map(|position| &mut self.entries[position].1)
    }

    /// Statics from an earlier term know nothing of what other primaries have done since.
    pub(crate) fn reset(&mut self) {
        for (_, compiled) in &mut self.entries {
            if let Compiled::Ready(logic) = compiled {
                logic.reset();
            }
        }
    }

    /// A migration binds its module, which may be the active one, even if it then fails.
    pub(crate) fn forget_binding(&mut self) {
        self.bound = None;
    }

    /// `None` if the world has no module.
    pub(crate) fn active(&self) -> Option<&Compiled> {
        self.active.map(|position| &self.entries[position].1)
    }

    /// The digest of the world's module, once it has compiled.
    pub(crate) fn ready(&self) -> Option<[u8; 16]> {
        let (digest, compiled) = &self.entries[self.active?];
        matches!(compiled, Compiled::Ready(_)).then_some(*digest)
    }

    #[inline]
    pub(crate) fn logic(&mut self) -> Option<&mut (dyn Logic + 'static)> {
        match &mut self.entries[self.active?].1 {
            Compiled::Ready(logic) => Some(&mut **logic),
            _ => None,
        }
    }

    fn position(&self, digest: [u8; 16]) -> Option<usize> {
        self.entries.iter().position(|(each, _)| *each == digest)
    }
}
