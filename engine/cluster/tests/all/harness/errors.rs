//! Counts the errors that the nodes log. A cluster runs on its test's thread.

use std::cell::Cell;

use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

thread_local!(static COUNT: Cell<usize> = const { Cell::new(0) });

pub fn errors_logged_during(action: impl FnOnce()) -> usize {
    _ = tracing::subscriber::set_global_default(Counter);
    COUNT.set(0);
    action();
    COUNT.get()
}

struct Counter;

impl Subscriber for Counter {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *metadata.level() == Level::ERROR
    }

    fn event(&self, _: &Event) {
        COUNT.set(COUNT.get() + 1);
    }

    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
