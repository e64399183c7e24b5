//! A tunnel's QUIC connection, which its server shares with the thread that has datagrams for it.
//!
//! That thread seals and sends them itself. Handing them over would cost more, and would let it write
//! frames faster than they can leave, where they should wait and grow.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use quinn_proto::{Connection, ConnectionStats};
use worldkeep_schema::Burst;

use crate::webtransport::addresses::Addresses;
use crate::webtransport::{TunnelId, http3};

#[derive(Clone)]
pub struct Outlet(Arc<Mutex<Link>>);

pub(super) struct Link {
    pub quic: Connection,
    pub addresses: Addresses,
    /// The later of the two threads' times, since QUIC's must not go back.
    pub now: Instant,
    room_when_empty: usize,
}

impl Outlet {
    pub(super) fn new(now: Instant, mut quic: Connection) -> Self {
        Outlet(Arc::new(Mutex::new(Link {
            addresses: Addresses::new(quic.remote_address()),
            room_when_empty: quic.datagrams().send_buffer_space(),
            quic,
            now,
        })))
    }

    /// QUIC touches its several kilobytes all over, and they have left the cache since the last packet.
    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        burst.add_whole(&*self.0);
    }

    pub fn stats(&self) -> ConnectionStats {
        self.0
            .lock()
            .expect("a panic ends the process")
            .quic
            .stats()
    }

    pub(super) fn lock(&self, now: Instant) -> MutexGuard<'_, Link> {
        let mut link = self.0.lock().expect("a panic ends the process");
        link.now = link.now.max(now);
        link
    }

    /// The datagram leaves in a packet of its own, so that two copies are not lost as one. An
    /// address that is not proved gets no more bytes than came from there.
    ///
    /// Returns false if QUIC keeps it for later. Then call [`Server::wake`](super::Server::wake).
    /// Otherwise the server is not told, and so sends no probe if the packet is lost. The path
    /// inside the tunnel does that itself.
    pub fn send(
        &self,
        now: Instant,
        (id, datagram): (TunnelId, &[u8]),
        packet: &mut Vec<u8>,
        send_packet: impl FnOnce(SocketAddr, &[u8]),
    ) -> bool {
        let mut link = self.lock(now);
        http3::send(&mut link.quic, datagram);
        let to = link.next_packet(Some(id.address), packet);
        let has_left = !link.keeps_datagrams();
        drop(link);
        if let Some(to) = to {
            send_packet(to, packet);
        }
        has_left
    }
}

impl Link {
    pub fn keeps_datagrams(&mut self) -> bool {
        self.quic.datagrams().send_buffer_space() != self.room_when_empty
    }

    /// Fills `packet`, and returns where it goes.
    pub fn next_packet(
        &mut self,
        address: Option<u32>,
        packet: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        packet.clear();
        let size = self.quic.poll_transmit(self.now, 1, packet)?.size;
        packet.truncate(size);
        Some(self.addresses.destination(address, size))
    }
}
