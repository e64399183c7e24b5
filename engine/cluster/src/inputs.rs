//! Inputs on their way to the primary, joined so that each hop costs few packets.
//!
//! An edge numbers its bundles and sends each by two ways. The primary keeps the first.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_schema::Moment;
use worldkeep_schema::limits::LARGE_REQUEST_BYTES_MIN;

use crate::context::Context;
use crate::first_copies::FirstCopies;
use crate::input_parts::{IncomingParts, OutgoingParts};
use crate::pace::Pace;
use crate::wire::{BundleLabel, InputPart};
use crate::{Effect, Peer};

const PART_BYTES_MIN: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Inputs {
    waiting: VecDeque<Piece>,
    /// How much of that is edges' bundles.
    waiting_bundle_bytes: usize,
    /// Large pieces whose turn has come. They share the link evenly with those behind them.
    outgoing: OutgoingParts,
    /// By how many bytes their parts are ahead of that share.
    parts_ahead: usize,
    incoming: IncomingParts,
    is_full: bool,
    /// When the sessions may next be told so.
    next_word_of_full: Moment,
    pace: Pace,
    /// Since when some have been waiting for room, without a break.
    held_since: Option<Moment>,
    bundles_sent: u64,
    /// All that has come to this node as the primary, second copies included.
    arrived_bytes: u64,
    first_copies: FirstCopies,
    /// Names the present way to the primary, for the edges below this node.
    stamp: u64,
}

struct Piece {
    label: Option<BundleLabel>,
    inputs: Bytes,
    /// Never so of what another node has joined, which must keep its order.
    is_large: bool,
}

/// To be sent in this order.
#[derive(Default)]
pub(crate) struct DueInputs {
    pub bundles: Vec<Bundle>,
    pub parts: Vec<(InputPart, Bytes)>,
}

/// The payload of one message.
#[derive(Default)]
pub(crate) struct Bundle {
    pub number: u64,
    pub pieces: Vec<Bytes>,
    /// For each piece: its label and its length.
    pub contents: Vec<(Option<BundleLabel>, u64)>,
}

impl Bundle {
    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }
}

impl Inputs {
    pub fn push(&mut self, inputs: Bytes) {
        let is_large = inputs.len() >= LARGE_REQUEST_BYTES_MIN;
        self.add(None, inputs, is_large);
    }

    pub fn push_joined(&mut self, label: Option<BundleLabel>, inputs: Bytes) {
        self.add(label, inputs, false);
    }

    fn add(&mut self, label: Option<BundleLabel>, inputs: Bytes, is_large: bool) {
        if !inputs.is_empty() {
            self.waiting_bundle_bytes += label.map_or(0, |_| inputs.len());
            self.waiting.push_back(Piece {
                label,
                inputs,
                is_large,
            });
        }
    }

    pub fn push_from_edge(&mut self, label: BundleLabel, inputs: Bytes) {
        if !(label.is_copy && self.is_full) {
            self.push_joined(Some(label), inputs);
        }
    }

    pub fn push_part(&mut self, cx: &mut Context, from: Peer, part: InputPart, data: &[u8]) {
        if let Some(whole) = self.incoming.add(cx, from, part, data) {
            self.push(whole);
        }
    }

    pub fn parts_missing(&mut self, at: Peer, name: u64, offset: u64) {
        self.outgoing.go_back(at, name, offset);
    }

    fn expire_parts(&mut self, cx: &Context) {
        self.incoming.expire(cx);
        self.outgoing.expire(cx);
    }

    pub fn push_from_standby(
        &mut self,
        contents: Vec<(Option<BundleLabel>, u64)>,
        mut payload: Bytes,
    ) {
        for (label, length) in contents {
            self.push_joined(
                label,
                payload.split_to(length.min(payload.len() as u64) as usize),
            );
        }
    }

    /// On the primary: passes what waits to the writer.
    pub fn deliver(&mut self, cx: &mut Context) {
        self.expire_parts(cx);
        self.waiting_bundle_bytes = 0;
        while let Some(Piece { label, inputs, .. }) = self.waiting.pop_front() {
            self.arrived_bytes += inputs.len() as u64;
            match label {
                Some(label) => self.first_copies.take(cx, label, inputs),
                None => cx.emit(Effect::Inputs(inputs)),
            }
        }
    }

    /// Drops what has nowhere to go. Sessions send it again when the route changes.
    pub fn discard(&mut self) {
        self.waiting.clear();
        self.waiting_bundle_bytes = 0;
        self.outgoing.interrupt();
        (self.held_since, self.is_full) = (None, false);
    }

    /// Tells the sessions again and again while the way up is full.
    pub fn set_full(&mut self, cx: &mut Context, is_full: bool) {
        self.is_full = is_full;
        if is_full && cx.tick(&mut self.next_word_of_full, cx.tuning.heartbeat) {
            cx.emit(Effect::UplinkFull);
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has_room_for_bundles(&self, cx: &Context) -> bool {
        self.waiting_bundle_bytes < cx.tuning.window_bytes / 4
    }

    pub fn is_full(&self) -> bool {
        self.is_full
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
        // Sessions send everything again, so a backlog would be here twice.
        if self.held_since.is_some() || !self.outgoing.is_empty() {
            self.discard();
        }
        self.stamp = cx.rng.u64(..);
        cx.emit(Effect::RouteChanged);
    }

    /// Takes what waits, about once in each `interval` at most. The last piece that is
    /// taken may go past `room`.
    pub fn take_due(
        &mut self,
        cx: &mut Context,
        to: Peer,
        interval: Duration,
        room: usize,
    ) -> DueInputs {
        self.expire_parts(cx);
        let mut due = DueInputs::default();
        if (self.waiting.is_empty() && self.outgoing.is_empty()) || !self.pace.is_due(cx) {
            return due;
        }
        let part_bytes = (room / 4)
            .min(cx.tuning.entry_bytes_max)
            .max(PART_BYTES_MIN);
        let (mut total, mut bundle_bytes) = (0, 0);
        while total < room {
            if let Some(large) = self.waiting.pop_front_if(|it| it.is_large) {
                self.outgoing.push(cx, large.inputs);
            } else if (self.parts_ahead == 0 || self.waiting.is_empty())
                && let Some(part) = self.outgoing.take(cx, to, part_bytes)
            {
                total += part.1.len();
                self.parts_ahead = part.1.len();
                due.parts.push(part);
            } else if let Some(Piece { label, inputs, .. }) = self.waiting.pop_front() {
                total += inputs.len();
                self.waiting_bundle_bytes -= label.map_or(0, |_| inputs.len());
                self.parts_ahead = self.parts_ahead.saturating_sub(inputs.len());
                bundle_bytes += inputs.len();
                if due.bundles.is_empty() || bundle_bytes > cx.tuning.entry_bytes_max {
                    self.bundles_sent += 1;
                    bundle_bytes = inputs.len();
                    due.bundles.push(Bundle {
                        number: self.bundles_sent,
                        ..Bundle::default()
                    });
                }
                let bundle = due.bundles.last_mut().expect("there is one");
                bundle.contents.push((label, inputs.len() as u64));
                bundle.pieces.push(inputs);
            } else {
                break;
            }
        }
        if total > 0 {
            self.pace.take_turn(cx.now, interval);
        }
        self.held_since = (!self.waiting.is_empty()).then(|| self.held_since.unwrap_or(cx.now));
        due
    }
}
