//! The copy of an edge's calls that goes straight to the primary, one link ahead of the main way.
//!
//! Only the main way has to work. So this one may begin, break or leave out a bundle at any time.

use worldkeep_schema::Moment;

use crate::Peer;
use crate::context::Context;
use crate::inputs::Bundle;
use crate::uplink::Uplink;
use crate::wire::{Message, Payload};

#[derive(Default)]
pub(super) struct Direct {
    primary: Option<Peer>,
    uplink: Uplink,
    next_ask: Moment,
    /// Bundles that have yet to go the main way, and when the first of them left by this one.
    unrepeated: Vec<Bundle>,
    unrepeated_since: Moment,
}

impl Direct {
    /// `None` if there is no primary, or if it is one of the edge's sources.
    pub fn set_primary(&mut self, primary: Option<Peer>) {
        if self.primary != primary {
            (self.primary, self.uplink) = (primary, Uplink::default());
        }
    }

    pub fn uplink_to(&mut self, peer: Peer) -> Option<&mut Uplink> {
        (self.primary == Some(peer)).then_some(&mut self.uplink)
    }

    /// An edge that a voter feeds asks all voters for an offer about once a second.
    fn reached_primary(&self, cx: &Context) -> Option<Peer> {
        (self.primary)
            .filter(|it| cx.is_recent(cx.peers.heard_at(*it), cx.tuning.direct_silence_max()))
    }

    /// Sends the first bundles for which the link has room, and returns the rest.
    pub fn send_copies(&mut self, cx: &mut Context, bundles: Vec<Bundle>) -> Vec<Bundle> {
        let mut bundles = bundles.into_iter().peekable();
        while let Some(primary) = self.reached_primary(cx)
            && let Some(bundle) = bundles.next_if(|it| self.uplink.takes_copy(cx, it))
        {
            self.send(cx, primary, &bundle);
            if self.unrepeated.is_empty() {
                self.unrepeated_since = cx.now;
            }
            self.unrepeated.push(bundle);
        }
        bundles.collect()
    }

    /// The main way would seldom be first with them, so they wait for a packet that goes anyway.
    pub fn take_repeats(&mut self, cx: &mut Context, is_packet_leaving: bool) -> Vec<Bundle> {
        let is_due = !self.unrepeated.is_empty()
            && (is_packet_leaving || cx.is_due(self.unrepeated_since + cx.tuning.report_interval));
        if is_due {
            std::mem::take(&mut self.unrepeated)
        } else {
            Vec::new()
        }
    }

    /// For when the sessions are going to send their calls again.
    pub fn discard_repeats(&mut self) {
        self.unrepeated.clear();
    }

    /// A lost receipt would leave the link without room for good.
    pub fn ask_if_full(&mut self, cx: &mut Context) {
        if let Some(primary) = self.reached_primary(cx)
            && self.uplink.room(cx) == 0
            && cx.tick(&mut self.next_ask, 2 * cx.tuning.heartbeat)
        {
            self.send(cx, primary, &Bundle::default());
        }
    }

    fn send(&mut self, cx: &mut Context, primary: Peer, bundle: &Bundle) {
        let message = Message::Calls(self.uplink.take(cx, bundle));
        cx.send_with(primary, message, Payload::Joined(&bundle.pieces));
    }
}
