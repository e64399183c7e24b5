//! Leaves most of a browser's acknowledgements unread.
//!
//! A browser acknowledges nearly every frame in a packet of its own, and reading one costs about as much as
//! sending the frame. But each repeats all that the earlier ones said, and nothing waits for them: QUIC
//! sends no datagram again, and its window is fixed. So only the latest is kept, and read when the tunnel
//! has a turn for another reason. See journal/browser-datagrams.md.

use std::net::SocketAddr;
use std::sync::MutexGuard;
use std::time::Instant;

use quinn_proto::ConnectionEvent;
use worldkeep_schema::Burst;
use worldkeep_transport::datagram::TO_NODE_BYTES_MIN;

use crate::webtransport::Outlet;
use crate::webtransport::outlet::Link;
use crate::webtransport::settings::ID_BYTES;

/// A shorter packet holds no genuine datagram. Besides that and the connection ID, it needs a seal of 16
/// bytes, and one byte each for its flags, its number, the frame's type and the session.
const WITH_DATAGRAM_BYTES_MIN: usize = TO_NODE_BYTES_MIN + ID_BYTES + 16 + 4;
/// They may stand for two full packets each, and QUIC's window must not fill.
const IN_A_ROW_MAX: u8 = 24;

pub(super) struct UnreadAcks {
    latest: Option<ConnectionEvent>,
    in_a_row: u8,
    /// When the last packet that could not wait came, and from where.
    last_read: (Instant, SocketAddr),
}

impl UnreadAcks {
    pub fn new(now: Instant, from: SocketAddr) -> Self {
        UnreadAcks {
            latest: None,
            in_a_row: 0,
            last_read: (now, from),
        }
    }

    /// If such a packet says anything else, losing it is no worse than on any network.
    pub fn may_wait(&self, from: SocketAddr, packet_bytes: usize) -> bool {
        packet_bytes < WITH_DATAGRAM_BYTES_MIN
            && from == self.last_read.1
            && self.in_a_row < IN_A_ROW_MAX
    }

    pub fn keep(&mut self, packet: ConnectionEvent) {
        self.latest = Some(packet);
        self.in_a_row += 1;
    }

    pub fn note_read(&mut self, now: Instant, from: SocketAddr) {
        self.last_read = (now, from);
    }

    pub fn last_read_at(&self) -> Instant {
        self.last_read.0
    }

    pub fn lock_and_read<'a>(&mut self, now: Instant, outlet: &'a Outlet) -> MutexGuard<'a, Link> {
        let mut burst = Burst::default();
        outlet.prefetch(&mut burst);
        burst.fetch();
        let mut link = outlet.lock(now);
        self.in_a_row = 0;
        if let Some(packet) = self.latest.take() {
            link.quic.handle_event(packet);
        }
        link
    }
}
