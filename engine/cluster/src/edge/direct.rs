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
}

impl Direct {
    /// `None` if there is no primary, or if it is one of the edge's sources.
    pub fn set_primary(&mut self, primary: Option<Peer>) {
        if self.primary != primary {
            *self = Self {
                primary,
                ..Self::default()
            };
        }
    }

    pub fn uplink_to(&mut self, peer: Peer) -> Option<&mut Uplink> {
        (self.primary == Some(peer)).then_some(&mut self.uplink)
    }

    /// An edge that a voter feeds asks all voters for an offer about once a second.
    fn reached_primary(&self, cx: &Context) -> Option<Peer> {
        (self.primary).filter(|it| cx.is_recent(cx.peers.heard_at(*it), 2 * cx.tuning.patience()))
    }

    /// Returns whether the link took it.
    pub fn send_copy(&mut self, cx: &mut Context, bundle: &Bundle) -> bool {
        let primary = (self.reached_primary(cx)).filter(|_| self.uplink.takes_copy(cx, bundle));
        primary.map(|it| self.send(cx, it, bundle)).is_some()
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
