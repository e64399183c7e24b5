//! One end of a connection: chooses the carrier for each message, and acts on what comes back.

mod receive;
mod send;
mod shortcut;
mod spaced;
mod websocket;

use crate::datagram::incoming::Incoming;
use crate::datagram::link_quality::LinkQuality;
use crate::datagram::outgoing::Outgoing;
use crate::datagram::policy::{Policy, TO_CLIENT, TO_NODE};
use crate::datagram::route::{Challenger, Prober};
use crate::datagram::seal::{Keys, NUMBER_BYTES, Opener, PathId, Sealer};
use crate::datagram::spacing::Spacing;
use shortcut::Shortcut;
use std::ops::Range;
use std::time::Duration;
use websocket::WebSocketCheck;
use worldkeep_schema::Moment;

/// Where a path's output goes. `A` is the type of an address.
pub trait Carriers<A> {
    /// Room in which to build a datagram.
    fn buffer(&mut self) -> &mut Vec<u8>;

    /// Sends what is in the buffer, or drops it.
    fn send_datagram(&mut self, to: A);

    /// Sends the two parts as one WebSocket message, which must arrive unless the connection ends.
    fn send_reliably(&mut self, header: &[u8], body: &[u8]);

    /// Asked before the path takes more memory to keep a message. If not, that goes by the WebSocket.
    fn has_memory(&self) -> bool {
        true
    }
}

/// After every input, and at [`Path::next_wake`], call [`Path::poll`].
pub struct Path<A> {
    outgoing: Outgoing,
    sealer: Sealer,
    /// The peer's address, while datagrams are known to pass.
    route: Option<A>,
    quality: LinkQuality,
    /// Only a node spaces what it sends.
    spacing: Spacing,
    sending: Sending,
    acks: Acks,
    incoming: Incoming,
    opener: Opener,
    check: WebSocketCheck,
    shortcut: Shortcut,
    end: End<A>,
}

enum End<A> {
    Client {
        path: PathId,
        node: A,
        prober: Prober,
    },
    Node(Challenger<A>),
}

#[derive(Default)]
struct Sending {
    /// Set when a route opens, until all that is kept has been sent by it.
    must_relaunch: bool,
    last_message_at: Moment,
    /// No copy leaves alone before this, since another message is likely to take it along.
    copies_after: Moment,
    last_reliable_at: Moment,
    /// After the window was full, the WebSocket carries everything until then.
    reliable_until: Moment,
    /// After a failure, what goes by the WebSocket is also kept until then. If the client's address
    /// has changed, it is the WebSocket that is dead, and datagrams will be back.
    keeps_until: Moment,
    /// When the peer last said that it waits for the WebSocket, which no datagram can hasten.
    held_up_at: Moment,
    /// When it was last asked for an acknowledgement.
    asked_at: Moment,
    /// When the last one came.
    answered_at: Moment,
    /// When one last showed that pieces arrive.
    passed_at: Moment,
    /// Whether it has told of a gap or of silence, and of no progress since.
    is_missing_pieces: bool,
    /// The gaps that it has reported and that are still to be filled.
    gaps: Vec<Range<u64>>,
    /// Gaps before this position were filled at that time.
    repaired: (u64, Moment),
}

#[derive(Default)]
struct Acks {
    /// When one must leave, if there is news.
    due: Option<Moment>,
    /// When one leaves if no further piece comes.
    pause_at: Option<Moment>,
    sent_at: Moment,
    position: u64,
    /// Since when the stream has had a gap.
    gap_since: Option<Moment>,
    /// The timed packet to answer: the low bits of its number, and when it came.
    timed: Option<(u16, Moment)>,
}

impl Acks {
    #[inline]
    fn next(&self) -> Option<Moment> {
        (self.due).map(|due| self.pause_at.map_or(due, |pause| pause.min(due)))
    }
}

impl<A: Copy + Eq> Path<A> {
    pub fn to_node(now: Moment, keys: &Keys, node: A) -> Self {
        let end = End::Client {
            path: keys.path,
            node,
            prober: Prober::new(now),
        };
        Self::new(now, keys.to_node, keys.to_client, end)
    }

    /// `secret` must be drawn from a secure generator, and is told to nobody.
    pub fn to_client(now: Moment, keys: &Keys, secret: [u8; 32]) -> Self {
        let end = End::Node(Challenger::new(now, secret));
        Self::new(now, keys.to_client, keys.to_node, end)
    }

    fn new(now: Moment, sending_key: [u8; 32], receiving_key: [u8; 32], end: End<A>) -> Self {
        Path {
            outgoing: Outgoing::default(),
            sealer: Sealer::new(sending_key),
            route: None,
            quality: LinkQuality::new(),
            spacing: Spacing::default(),
            sending: Sending {
                last_reliable_at: now,
                ..Sending::default()
            },
            acks: Acks::default(),
            incoming: Incoming::default(),
            opener: Opener::new(receiving_key),
            check: WebSocketCheck::default(),
            shortcut: Shortcut::default(),
            end,
        }
    }

    /// Whether this end's small messages go by datagram now.
    pub fn uses_datagrams(&self) -> bool {
        self.route.is_some()
    }

    /// The address that datagrams go to now. On a node, it has answered a challenge.
    pub fn route(&self) -> Option<A> {
        self.route
    }

    /// On a node: whether datagrams have passed once, and now do not.
    fn has_given_datagrams_up(&self) -> bool {
        self.route.is_none() && matches!(&self.end, End::Node(it) if it.proved.is_some())
    }

    pub fn round_trip(&self) -> Duration {
        self.quality.round_trip()
    }

    /// With the share of recent datagrams that the peer has missed. `None` until one has been timed.
    pub fn round_trip_and_loss(&self) -> Option<(Duration, f32)> {
        self.quality.round_trip_and_loss()
    }

    /// If a timed packet has been answered since the last call: when it left, and by how much its
    /// round trip was longer than the least.
    #[inline]
    pub fn take_delay(&mut self) -> Option<(Moment, Duration)> {
        self.quality.delay.take()
    }

    /// Whether the peer has ever missed a packet by this route.
    #[inline]
    pub fn has_lost(&self) -> bool {
        self.quality.has_lost
    }

    /// The share of its packets that the peer has missed since the last call, and how long ago that was.
    pub fn take_loss(&mut self, now: Moment) -> (f32, Duration) {
        self.quality.take_loss(now)
    }

    /// For when the sender's own network is full. Until the next loss, nothing is sent twice over.
    pub fn forget_losses(&mut self) {
        self.quality.forget_losses();
    }

    /// The memory outside this value that a packet will touch, for an owner that fetches it ahead.
    /// Zero stands for none.
    #[inline]
    pub fn memory_apart(&self) -> [usize; 6] {
        self.outgoing.addresses()
    }

    /// The memory of its buffers, which grow with its traffic.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.outgoing.held_bytes() + self.incoming.held_bytes()
    }

    /// Frees the room that only earlier messages needed.
    pub fn give_back(&mut self) {
        self.outgoing.give_back();
    }

    fn is_client(&self) -> bool {
        matches!(self.end, End::Client { .. })
    }

    /// For what this end sends, and for what it receives.
    fn policies(&self) -> (&'static Policy, &'static Policy) {
        match self.is_client() {
            true => (&TO_NODE, &TO_CLIENT),
            false => (&TO_CLIENT, &TO_NODE),
        }
    }
}

const fn header_bytes(to_node: bool) -> usize {
    NUMBER_BYTES + if to_node { size_of::<PathId>() } else { 0 }
}

#[cfg(test)]
mod tests;
