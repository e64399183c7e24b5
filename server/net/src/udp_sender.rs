//! Sends a thread's datagrams, many in one system call.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use socket2::Socket;

/// A socket of its own, which no poll watches: the kernel would otherwise tell the poll of the
/// room that each datagram frees as it leaves.
pub struct UdpSender {
    socket: Socket,
    batch: Batch,
    spare: Batch,
    offers: Offers,
    thread: usize,
    /// Whether this thread leaves its batches for others.
    is_offering: bool,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<(Range<usize>, SocketAddr)>,
}

/// One for each thread that sends from an address.
#[derive(Clone)]
pub struct Offers(Arc<[Offer]>);

#[derive(Default)]
#[repr(align(128))]
struct Offer {
    batch: Mutex<Batch>,
    is_made: AtomicBool,
    /// Since when its thread's oldest frame has waited.
    oldest_micros: AtomicU64,
}

impl Offers {
    pub fn new(threads: usize) -> Self {
        Offers((0..threads).map(|_| Offer::default()).collect())
    }
}

const BATCH: usize = 64;

impl UdpSender {
    /// Call it after [`listen_for_datagrams`](crate::listen_for_datagrams) on the same address.
    pub fn open(address: SocketAddr, offers: Offers, thread: usize) -> io::Result<Self> {
        // Only datagrams that name no thread can arrive here, and they are never read.
        let socket = crate::udp::bind_shared(address, 0)?;
        // A packet that may be fragmented takes an ID from a counter that all threads share.
        #[cfg(target_os = "linux")]
        {
            use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
            set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::PROBE)?;
        }
        Ok(UdpSender {
            socket,
            batch: Batch::default(), spare: Batch::default(), offers, thread, is_offering: false,
        })
    }

    /// The datagram leaves at the next [`UdpSender::flush`] at the latest, or is lost.
    #[inline]
    pub fn send(&mut self, datagram: &[u8], to: SocketAddr) {
        let Batch { bytes, datagrams } = &mut self.batch;
        datagrams.push((bytes.len()..bytes.len() + datagram.len(), to));
        bytes.extend_from_slice(datagram);
        if datagrams.len() >= if self.is_offering { 48 } else { BATCH } {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        if self.is_offering && self.batch.datagrams.len() >= 16 {
            let offer = &self.offers.0[self.thread];
            let mut offered = offer.batch.lock().unwrap();
            std::mem::swap(&mut *offered, &mut self.batch);
            offer.is_made.store(true, Relaxed);
        }
        self.batch.send(&self.socket);
    }

    /// Once a turn. Sends a batch for a thread that is further behind.
    pub fn share(&mut self, oldest: u64, is_behind: bool, margin: u64, has_helper: bool) {
        let offers = &self.offers.0;
        offers[self.thread].oldest_micros.store(oldest, Relaxed);
        let newest = offers.iter().map(|it| it.oldest_micros.load(Relaxed)).max();
        self.is_offering = is_behind && (has_helper || margin > 0 && newest > Some(oldest + margin));
        if !self.is_offering {
            self.take_offer(self.thread);
        }
        if margin > 0 {
            self.help(oldest.saturating_sub(margin));
        }
    }

    pub fn help(&mut self, before: u64) -> bool {
        let made = self.offers.0.iter().zip(0..).filter(|it| it.0.is_made.load(Relaxed));
        let oldest = made.map(|(offer, thread)| (offer.oldest_micros.load(Relaxed), thread)).min();
        oldest.filter(|it| it.0 < before).map(|it| self.take_offer(it.1)).is_some()
    }

    fn take_offer(&mut self, thread: usize) {
        let offer = &self.offers.0[thread];
        if offer.is_made.load(Relaxed) {
            let mut offered = offer.batch.lock().unwrap();
            std::mem::swap(&mut *offered, &mut self.spare);
            offer.is_made.store(false, Relaxed);
            drop(offered);
            self.spare.send(&self.socket);
        }
    }
}

impl Batch {
    fn send(&mut self, socket: &Socket) {
        self.send_waiting(socket);
        self.bytes.clear();
        self.datagrams.clear();
    }

    #[cfg(target_os = "linux")]
    fn send_waiting(&self, socket: &Socket) {
        use rustix::net::addr::SocketAddrArg;
        use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};

        let mut parts = Vec::from_iter(self.datagrams.iter().map(|(range, to)| {
            let bytes = [io::IoSlice::new(&self.bytes[range.clone()])];
            (to.as_any(), bytes, SendAncillaryBuffer::default())
        }));
        let mut messages = Vec::from_iter(
            (parts.iter_mut()).map(|(to, bytes, none)| MMsgHdr::new_with_addr(to, bytes, none)),
        );
        let mut rest = &mut messages[..];
        while !rest.is_empty() {
            // An error is the first datagram's alone, which is one more that is lost.
            let passed = sendmmsg(socket, rest, SendFlags::empty()).unwrap_or(1);
            rest = &mut rest[passed..];
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn send_waiting(&self, socket: &Socket) {
        for (range, to) in &self.datagrams {
            _ = socket.send_to(&self.bytes[range.clone()], &(*to).into());
        }
    }
}

#[test]
fn a_datagram_that_the_kernel_refuses_takes_no_other_with_it() {
    let player = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (to, no_port) = (player.local_addr().unwrap(), ([127, 0, 0, 1], 0).into());
    let mut sender = UdpSender::open(no_port, Offers::new(1), 0).unwrap();
    let is_refused = |number: &u8| number % 7 < 2;
    for number in 0..100 {
        sender.send(&[number], if is_refused(&number) { no_port } else { to });
    }
    sender.flush();
    for number in (0..100).filter(|number| !is_refused(number)) {
        let mut text = [0; 2];
        assert_eq!((player.recv(&mut text).unwrap(), text[0]), (1, number));
    }
}
