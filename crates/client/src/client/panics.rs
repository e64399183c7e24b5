//! Keeps a handler's panic from leaving the client or its driver halfway through a frame.
//!
//! The panic is put off until the input at hand is applied. Meanwhile the handler is not called and
//! nothing is sent, since the program may be in no state to go on. If it catches the panic and does
//! go on, its next poll sends what is waiting, and then brings the events that it has not had.

use super::{Client, Handler};
use crate::Event;
use crate::held_events::HeldEvents;
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

pub(super) struct Interruption {
    /// `None` once it has been passed on.
    panic: Option<Box<dyn Any + Send>>,
    events: HeldEvents,
}

impl Client {
    /// Every event goes through here.
    #[inline(always)]
    pub(super) fn tell(&mut self, handler: &mut impl Handler, event: Event<'_>) {
        if self.is_interrupted() {
            return self.hold(event);
        }
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| handler(self, event))) {
            let (panic, events) = (Some(panic), HeldEvents::default());
            self.session.interruption = Some(Box::new(Interruption { panic, events }));
        }
    }

    #[cold]
    fn hold(&mut self, event: Event<'_>) {
        let mut interruption = self.session.interruption.take().expect("just checked");
        interruption.events.push(self, event);
        self.session.interruption = Some(interruption);
    }

    /// Whether a handler has panicked, and has not had all events since.
    #[inline]
    pub(crate) fn is_interrupted(&self) -> bool {
        self.session.interruption.is_some()
    }

    /// Whether a panic has yet to reach the program.
    #[inline]
    pub(super) fn is_keeping_panic(&self) -> bool {
        (self.session.interruption.as_ref()).is_some_and(|it| it.panic.is_some())
    }

    /// Whether this call's `Finished` is among the events that followed a panic.
    #[cfg(feature = "net")]
    pub(crate) fn holds_outcome(&self, call: crate::Ticket) -> bool {
        (self.session.interruption.as_ref()).is_some_and(|it| it.events.has_outcome(call))
    }

    /// Hands over the events that followed a panic, once that has been passed on.
    #[inline]
    pub(super) fn catch_up(&mut self, handler: &mut impl Handler) {
        while let Some(mut held) = (self.session.interruption).take_if(|it| it.panic.is_none())
            && !held.events.is_empty()
        {
            let deliver = AssertUnwindSafe(|| held.events.deliver(self, handler));
            held.panic = catch_unwind(deliver).err();
            self.session.interruption = Some(held);
        }
    }

    /// The caller must pass it on.
    #[inline]
    pub(crate) fn take_panic(&mut self) -> Option<Box<dyn Any + Send>> {
        self.session.interruption.as_mut()?.panic.take()
    }

    #[inline]
    pub(super) fn pass_panic_on(&mut self) {
        if let Some(panic) = self.take_panic() {
            resume_unwind(panic);
        }
    }
}
