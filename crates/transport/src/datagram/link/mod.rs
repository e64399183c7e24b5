//! One connection between two nodes: a stream of bytes each way, over TCP or datagrams.
//!
//! TCP holds everything up for a round trip when it loses a packet. So on a long link the stream goes
//! by datagrams with parity, from which the receiver rebuilds a lost one. Datagrams take only what
//! the link carries with ease. At any sign of trouble TCP gets all that is unacknowledged, and they rest.

mod congestion;
mod length;
mod packet;
mod receiver;
mod sender;

use std::time::Duration;

use worldkeep_schema::{Codec, Moment, Reader};

use crate::datagram::policy::millis;
use crate::datagram::route::Challenger;
use crate::datagram::seal::{NUMBER_BYTES, Opener, Sealer, TAG_BYTES};
use crate::datagram::{Keys, PathId};
use congestion::{Congestion, has_met_queue};
use length::Length;
use packet::{Body, FIELDS_BYTES_MAX, Receipt};
use receiver::Receiver;
use sender::Sender;

/// What TCP may carry between any two writes, to show that it works.
pub const LINK_SIGN_OF_LIFE: [u8; packet::TCP_HEADER_BYTES] = [0; packet::TCP_HEADER_BYTES];

const HEADER_BYTES: usize = size_of::<PathId>() + NUMBER_BYTES;
const DATAGRAM_BYTES_MIN: usize = 256;
const DATAGRAM_BYTES_MAX: usize = 1_448;
const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// How long acknowledgements may stand still, beyond two round trips.
const SILENCE_MAX: Duration = millis(600);

/// Where a [`LinkPath`] puts what it sends.
pub trait LinkCarriers<A> {
    fn tcp(&mut self, bytes: &[u8]);
    fn datagram(&mut self, to: A, bytes: &[u8]);
    /// What TCP puts in one packet. Datagrams of that size fit the same route.
    fn segment_bytes(&self) -> usize;
}

/// `A` is an address.
pub struct LinkPath<A> {
    sender: Sender,
    receiver: Receiver,
    /// `None` on a connection that only uses TCP.
    route: Option<Box<Route<A>>>,
}

struct Route<A> {
    id: PathId,
    sealer: Sealer,
    opener: Opener,
    challenger: Challenger<A>,
    /// On the end that dialled: the other's address, and when to probe it next.
    probe: Option<(A, Moment)>,
    /// Where the last genuine datagram came from. Unless that is proved, it gets only answers.
    heard_from: Option<A>,
    /// What has come from there, less what went. Whoever sees a datagram can send it on first,
    /// under another's address.
    bytes_owed: usize,
    response: Option<[u8; 8]>,
    /// The size of the latest challenge.
    tried_bytes: usize,
    length: Length,
    /// Set while this end sends its stream by datagrams.
    open: Option<Open>,
    packet: Vec<u8>,
}

struct Open {
    congestion: Congestion,
    piece_bytes: usize,
}

impl<A: Copy + Eq> LinkPath<A> {
    pub fn tcp_only() -> Self {
        Self {
            sender: Sender::default(),
            receiver: Receiver::default(),
            route: None,
        }
    }

    /// The end that `dialled` an address has the client's part in `keys`. `secret` is this end's own.
    pub fn new(now: Moment, keys: &Keys, secret: [u8; 32], dialled: Option<A>) -> Self {
        let (ours, theirs) = match dialled {
            Some(_) => (keys.to_node, keys.to_client),
            None => (keys.to_client, keys.to_node),
        };
        let route = Route {
            id: keys.path,
            sealer: Sealer::new(ours),
            opener: Opener::new(theirs),
            challenger: Challenger::new(now, secret),
            probe: dialled.map(|address| (address, now)),
            heard_from: None,
            bytes_owed: 0,
            response: None,
            tried_bytes: 0,
            length: Length::default(),
            open: None,
            packet: Vec::new(),
        };
        Self {
            route: Some(Box::new(route)),
            ..Self::tcp_only()
        }
    }

    pub fn id(&self) -> Option<PathId> {
        self.route.as_ref().map(|route| route.id)
    }

    pub fn uses_datagrams(&self) -> bool {
        (self.route.as_ref()).is_some_and(|route| route.open.is_some())
    }

    /// Adds to the stream. It leaves with the next [`LinkPath::poll`].
    pub fn push(&mut self, bytes: &[u8]) {
        self.sender.push(bytes);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.sender.unsent_bytes()
    }

    /// Takes the next bytes that TCP has brought. `deliver` gets each byte of the stream once, in order.
    pub fn receive_tcp(&mut self, now: Moment, bytes: &[u8], deliver: &mut impl FnMut(&[u8])) {
        self.receiver.take_tcp(now, bytes, deliver);
    }

    /// Ignores a datagram that is not genuine and new.
    pub fn receive_datagram(
        &mut self,
        now: Moment,
        from: A,
        datagram: &mut [u8],
        deliver: &mut impl FnMut(&[u8]),
    ) {
        let datagram_bytes = datagram.len();
        let Some(route) = &mut self.route else { return };
        let Some(opened) = route.opener.open(datagram, HEADER_BYTES) else {
            return;
        };
        let mut reader = Reader::new(opened.text);
        let Ok((receipt, body)) = <(Receipt, Body)>::decode(&mut reader) else {
            return;
        };
        if route.heard_from.replace(from) != Some(from) {
            route.bytes_owed = 0;
        }
        route.bytes_owed = route.bytes_owed.saturating_add(datagram_bytes);
        let newest = self.sender.acknowledged(now, &receipt);
        let round_trip = route.length.round_trip();
        if let Some(open) = &mut route.open {
            let counts = (route.sealer.packets_sealed(), receipt.packets_missing);
            (open.congestion).acknowledged(now, round_trip, newest, counts);
        }
        match body {
            Body::Piece { position } => {
                (self.receiver).take_piece(now, position, reader.rest(), deliver)
            }
            Body::Parity { start, bytes } => {
                (self.receiver).take_parity(now, (start, bytes), reader.rest(), deliver)
            }
            // Parity has had its chance at what was sent this long ago.
            Body::Gaps(gaps) => self.sender.missed(&gaps, now - round_trip * 9 / 8),
            Body::Challenge(value) => {
                route.response = Some(value);
                if route.probe.is_none() {
                    (route.challenger).consider(now, from, datagram_bytes, round_trip);
                }
            }
            Body::Response(value) => route.answered(now, from, value),
        }
    }

    /// Sends what is due. Returns when to call again, at the latest.
    pub fn poll(&mut self, now: Moment, carriers: &mut impl LinkCarriers<A>) -> Option<Moment> {
        let Some(route) = &mut self.route else {
            self.sender.hand_to_tcp(carriers);
            return None;
        };
        let round_trip = route.length.round_trip();
        if let Some(open) = &route.open {
            let has_failed = open.congestion.is_congested()
                || self.sender.has_backlog()
                || self.sender.waited(now) > SILENCE_MAX + 2 * round_trip;
            if has_failed {
                route.challenger.failed(now);
            }
            route
                .open
                .take_if(|_| has_failed || !route.length.is_long());
        }
        let receipt = self.receiver.receipt(route.opener.packets_missing());
        route.prove_addresses(now, &receipt, carriers);
        let limits = (route.open.as_ref()).map(|open| sender::Limits {
            window_bytes: open.congestion.window_bytes(),
            piece_bytes: open.piece_bytes,
            round_trip,
        });
        let mut wake = None;
        match limits.zip(route.challenger.proved) {
            Some((limits, to)) => {
                wake = self.sender.poll(now, &limits, &mut |body, bytes| {
                    route.send(to, &receipt, &body, bytes, carriers);
                    self.receiver.receipt_sent();
                })
            }
            None => self.sender.hand_to_tcp(carriers),
        }
        if let Some(gaps) = self.receiver.take_due_gaps(now, round_trip / 8)
            && let Some(to) = route.heard_from
        {
            route.send(to, &receipt, &Body::Gaps(gaps), &[], carriers);
        }
        let times = [wake, self.receiver.receipt_due(round_trip / 8)];
        times.into_iter().flatten().min()
    }
}

impl<A: Copy + Eq> Route<A> {
    /// Each end challenges the other. The answer proves an address, a size and a round trip.
    fn prove_addresses(
        &mut self,
        now: Moment,
        receipt: &Receipt,
        carriers: &mut impl LinkCarriers<A>,
    ) {
        if let Some((to, value)) = self.heard_from.zip(self.response.take()) {
            self.send(to, receipt, &Body::Response(value), &[], carriers);
        }
        if let Some((address, due)) = self.probe.as_mut().filter(|(_, due)| now >= *due) {
            *due = now + PROBE_PERIOD;
            (self.challenger).consider(now, *address, DATAGRAM_BYTES_MAX, self.length.round_trip());
        }
        if let Some((value, to, bytes_max)) = self.challenger.take_owed(now) {
            self.tried_bytes = carriers.segment_bytes().min(bytes_max).min(self.room(to));
            self.write(receipt, &Body::Challenge(value));
            let padded = self.tried_bytes.saturating_sub(TAG_BYTES);
            self.packet.resize(padded.max(self.packet.len()), 0);
            self.seal(to, carriers);
        }
    }

    fn answered(&mut self, now: Moment, from: A, value: [u8; 8]) {
        let Some(round_trip) = self.challenger.check(now, from, value) else {
            return;
        };
        self.challenger.proved = Some(from);
        self.length.measured(round_trip);
        if self.tried_bytes < DATAGRAM_BYTES_MIN {
            return;
        }
        let piece_bytes = self.tried_bytes - HEADER_BYTES - FIELDS_BYTES_MAX - TAG_BYTES;
        if let Some(open) = &mut self.open {
            // The first challenge had to leave room for a response.
            open.piece_bytes = open.piece_bytes.max(piece_bytes);
        } else if self.length.is_long() && !has_met_queue(round_trip, self.length.round_trip()) {
            self.open = Some(Open {
                congestion: Congestion::new(now),
                piece_bytes,
            });
        }
    }

    /// How many bytes may go to that address.
    fn room(&self, to: A) -> usize {
        let dialled = self.probe.map(|(address, _)| address);
        match Some(to) {
            to if to == self.challenger.proved || to == dialled => usize::MAX,
            to if to == self.heard_from => self.bytes_owed,
            _ => 0,
        }
    }

    fn send(
        &mut self,
        to: A,
        receipt: &Receipt,
        body: &Body,
        bytes: &[u8],
        carriers: &mut impl LinkCarriers<A>,
    ) {
        self.write(receipt, body);
        self.packet.extend_from_slice(bytes);
        self.seal(to, carriers);
    }

    fn write(&mut self, receipt: &Receipt, body: &Body) {
        self.packet.clear();
        self.packet.extend_from_slice(&self.id.0);
        self.packet.resize(HEADER_BYTES, 0);
        receipt.encode(&mut self.packet);
        body.encode(&mut self.packet);
    }

    fn seal(&mut self, to: A, carriers: &mut impl LinkCarriers<A>) {
        let bytes = self.packet.len() + TAG_BYTES;
        if bytes > self.room(to) {
            return;
        }
        if self.heard_from == Some(to) {
            self.bytes_owed = self.bytes_owed.saturating_sub(bytes);
        }
        self.sealer.seal(&mut self.packet, HEADER_BYTES);
        carriers.datagram(to, &self.packet);
    }
}
