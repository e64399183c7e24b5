//! Inputs on their way to the primary, joined so that each hop costs few packets.
//!
//! An edge with two sources numbers its bundles and sends each by both. The primary keeps the first.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::{Label, Report};
use crate::{EdgeId, Effect};

#[derive(Default)]
pub(crate) struct Inputs {
    waiting: Vec<(Option<Label>, Bytes)>,
    sent_at: Option<Moment>,
    /// Since when some have been waiting for room, without a break.
    held_since: Option<Moment>,
    bundles_sent: u64,
    /// All that has come to this node as the primary, second copies included.
    arrived_bytes: u64,
    /// On the primary: the number of the last bundle taken from each edge, and when.
    taken: BTreeMap<EdgeId, (u64, Moment)>,
    /// Names the present way to the primary, for the edges below this node.
    stamp: u64,
}

/// The payload of one message.
#[derive(Default)]
pub(crate) struct Bundle {
    pub number: u64,
    pub parts: Vec<Bytes>,
    /// For each part: its label and its length.
    pub contents: Vec<(Option<Label>, u64)>,
}

impl Bundle {
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }
}

impl Inputs {
    pub fn push(&mut self, inputs: Bytes) {
        self.push_labelled(None, inputs);
    }

    fn push_labelled(&mut self, label: Option<Label>, inputs: Bytes) {
        if !inputs.is_empty() {
            self.waiting.push((label, inputs));
        }
    }

    pub fn push_from_edge(&mut self, edge: EdgeId, report: &Report, inputs: Bytes) {
        let label = Label {
            edge,
            number: report.inputs_number,
            is_copy: !report.is_main,
        };
        self.push_labelled(Some(label), inputs);
    }

    pub fn push_from_standby(&mut self, contents: Vec<(Option<Label>, u64)>, mut payload: Bytes) {
        for (label, length) in contents {
            self.push_labelled(
                label,
                payload.split_to(length.min(payload.len() as u64) as usize),
            );
        }
    }

    /// On the primary: passes what waits to the writer.
    pub fn deliver(&mut self, cx: &mut Context) {
        for (label, inputs) in std::mem::take(&mut self.waiting) {
            self.arrived_bytes += inputs.len() as u64;
            if label.is_none_or(|label| self.is_first(cx, label)) {
                cx.emit(Effect::Inputs(inputs));
            }
        }
    }

    /// Only the main way may skip a bundle. If that loses one, the edge hears of a new route and
    /// its sessions send again, but the second way may begin or break without that.
    fn is_first(&mut self, cx: &Context, label: Label) -> bool {
        let last = self.taken.get(&label.edge).map(|(number, _)| *number);
        let is_first = match label.is_copy {
            true => last.is_some_and(|last| label.number.checked_sub(last) == Some(1)),
            false => last < Some(label.number),
        };
        if is_first
            && self
                .taken
                .insert(label.edge, (label.number, cx.now))
                .is_none()
        {
            (self.taken).retain(|_, (_, at)| cx.is_recent(Some(*at), cx.tuning.lag_max));
        }
        is_first
    }

    /// Drops what has nowhere to go. Sessions send it again when the route changes.
    pub fn discard(&mut self) {
        self.waiting.clear();
        self.held_since = None;
    }

    /// For a change of route, after which a backlog would be here twice.
    pub fn discard_held(&mut self) {
        if self.held_since.is_some() {
            self.discard();
        }
    }

    pub fn held_for(&self, now: Moment) -> Duration {
        now.since(self.held_since.unwrap_or(now))
    }

    pub fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes
    }

    pub fn stamp(&self) -> u64 {
        self.stamp
    }

    pub fn route_changed(&mut self, cx: &mut Context) {
        self.stamp = cx.rng.u64(..);
        cx.emit(Effect::RouteChanged);
    }

    /// Takes what waits, unless the last was taken under `interval` ago. The last part that is
    /// taken may go past `room`.
    pub fn take_due(&mut self, cx: &mut Context, interval: Duration, room: usize) -> Vec<Bundle> {
        let mut bundles = Vec::new();
        if self.waiting.is_empty() || self.sent_at.is_some_and(|at| !cx.is_due(at + interval)) {
            return bundles;
        }
        let mut total = 0;
        let fitting = (self.waiting.iter()).take_while(|(_, inputs)| {
            total += inputs.len();
            total - inputs.len() < room
        });
        let count = fitting.count();
        self.held_since = (count < self.waiting.len()).then(|| self.held_since.unwrap_or(cx.now));
        if count > 0 {
            self.sent_at = Some(cx.now);
        }
        let mut bytes = 0;
        for (label, inputs) in self.waiting.drain(..count) {
            bytes += inputs.len();
            if bundles.is_empty() || bytes > cx.tuning.entry_bytes_max {
                self.bundles_sent += 1;
                bytes = inputs.len();
                bundles.push(Bundle {
                    number: self.bundles_sent,
                    ..Bundle::default()
                });
            }
            let bundle = bundles.last_mut().expect("there is one");
            bundle.contents.push((label, inputs.len() as u64));
            bundle.parts.push(inputs);
        }
        bundles
    }
}
