//! Inputs on their way to the primary, joined so that each hop costs few packets.

use std::time::Duration;

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::{Message, Payload};
use crate::{Effect, Peer};

#[derive(Default)]
pub(crate) struct Inputs {
    waiting: Vec<Bytes>,
    sent_at: Option<Moment>,
    /// Names the present way to the primary, for the edges below this node.
    stamp: u64,
}

impl Inputs {
    pub fn push(&mut self, inputs: Bytes) {
        if !inputs.is_empty() {
            self.waiting.push(inputs);
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = Bytes> {
        self.waiting.drain(..)
    }

    /// Drops what has nowhere to go. Sessions send it again when the route changes.
    pub fn discard(&mut self) {
        self.waiting.clear();
    }

    pub fn stamp(&self) -> u64 {
        self.stamp
    }

    pub fn route_changed(&mut self, cx: &mut Context) {
        self.stamp = cx.rng.u64(..);
        cx.emit(Effect::RouteChanged);
    }

    /// Sends what waits, as the payload of `message`, unless the last send was under `interval`
    /// ago. Returns whether it sent anything.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        to: Peer,
        message: Message,
        interval: Duration,
    ) -> bool {
        if self.waiting.is_empty() || self.sent_at.is_some_and(|at| !cx.is_due(at + interval)) {
            return false;
        }
        self.sent_at = Some(cx.now);
        let mut rest = &self.waiting[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fitting = rest.iter().take_while(|inputs| {
                bytes += inputs.len();
                bytes <= cx.tuning.entry_bytes_max
            });
            let (now, later) = rest.split_at(fitting.count().max(1));
            cx.send_with(to, message.clone(), Payload::Joined(now));
            rest = later;
        }
        self.waiting.clear();
        true
    }
}
