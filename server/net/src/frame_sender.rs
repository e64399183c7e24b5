//! Hands a thread's finished frames to the kernel in batches: datagrams, and writes to WebSockets.
//!
//! The kernel's work is two thirds of a frame's cost, and any thread can do it. So a thread that is further
//! behind than another offers it batches, and the slowest no longer decides how long frames wait.
//! See journal/shared-sending.md.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use socket2::Socket;
use worldkeep_schema::Moment;

use crate::PendingWrite;

const BATCH: usize = 48;
/// A smaller batch is not worth another thread's wait for its memory.
const OFFERED_MIN: usize = 16;
/// Two threads whose oldest frames differ by less are equally far behind.
const EVEN_WITHIN: Duration = Duration::from_micros(1500);
/// About the time that another thread takes for a batch.
const RECHECK: Duration = Duration::from_micros(500);

/// A socket of its own, which no poll watches: the kernel would otherwise tell the poll of the
/// room that each datagram frees as it leaves.
pub struct FrameSender {
    socket: Socket,
    batch: Batch,
    offers: Offers,
    thread: usize,
    is_offering: bool,
    /// The batches that it has offered, until they are known to have left.
    offered: Vec<Arc<Batch>>,
    /// What might overtake one of those. A client would take that for loss.
    put_off: Batch,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<(Range<usize>, SocketAddr)>,
    /// Of each datagram's address.
    hashes: Vec<u16>,
    writes: Vec<PendingWrite>,
}

/// What the threads that send from one address have in common.
#[derive(Clone)]
pub struct Offers(Arc<[Offer]>);

#[derive(Default)]
#[repr(align(128))]
struct Offer {
    batch: Mutex<Option<Arc<Batch>>>,
    /// Spares the others that lock.
    has_batch: AtomicBool,
    /// The moment since which its thread's oldest frame has waited.
    oldest: AtomicU64,
}

impl Offers {
    pub fn new(threads: usize) -> Self {
        Offers((0..threads).map(|_| Offer::default()).collect())
    }
}

impl Offer {
    fn replace(&self, batch: Option<Arc<Batch>>) -> Option<Arc<Batch>> {
        let mut place = self.batch.lock().expect("a panic ends the process");
        self.has_batch.store(batch.is_some(), Relaxed);
        std::mem::replace(&mut place, batch)
    }

    fn oldest(&self) -> Moment {
        Moment(self.oldest.load(Relaxed))
    }
}

impl FrameSender {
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
        Ok(FrameSender {
            socket,
            batch: Batch::default(),
            offers,
            thread,
            is_offering: false,
            offered: Vec::new(),
            put_off: Batch::default(),
        })
    }

    /// Datagrams to one address leave in order, or are lost. Call [`FrameSender::flush`] after the last.
    #[inline]
    pub fn send(&mut self, datagram: &[u8], to: SocketAddr) {
        let hash = hash_of(to);
        if self.offered.iter().any(|it| it.hashes.contains(&hash)) {
            return self.put_off.push(datagram, to);
        }
        self.batch.push(datagram, to);
        if self.batch.len() == BATCH {
            self.flush();
        }
    }

    /// Call [`FrameSender::flush`] after the last.
    #[inline]
    pub fn write(&mut self, write: PendingWrite) {
        self.batch.writes.push(write);
        if self.batch.len() == BATCH {
            self.flush();
        }
    }

    /// Call [`FrameSender::share`] after this and before the thread sleeps.
    pub fn flush(&mut self) {
        if self.is_offering && self.batch.len() >= OFFERED_MIN {
            let next = Batch::with_room(self.batch.bytes.capacity());
            let batch = Arc::new(std::mem::replace(&mut self.batch, next));
            self.offered.push(Arc::clone(&batch));
            let untaken = self.offers.0[self.thread].replace(Some(batch));
            untaken.inspect(|it| it.send(&self.socket));
        } else {
            self.batch.send(&self.socket);
            self.batch.clear();
        }
    }

    /// Takes how long the thread's oldest frame has waited, and sends a batch for any that is further
    /// behind. Returns when to call it again, which a thread that `has_work` must do without sleeping.
    pub fn share(&mut self, now: Moment, hold: Duration, has_work: bool) -> Option<Moment> {
        let oldest = Moment(now.0.saturating_sub(hold.as_micros() as u64));
        let (all, own) = (&self.offers.0, &self.offers.0[self.thread]);
        own.oldest.store(oldest.0, Relaxed);
        self.is_offering = has_work && all.iter().any(|it| oldest + EVEN_WITHIN < it.oldest());
        if !self.is_offering && own.has_batch.load(Relaxed) {
            own.replace(None).inspect(|it| it.send(&self.socket));
        }
        let is_behind =
            |it: &&Offer| it.has_batch.load(Relaxed) && it.oldest() + EVEN_WITHIN < oldest;
        let furthest = all.iter().filter(is_behind).min_by_key(|it| it.oldest());
        let taken = furthest.and_then(|it| it.replace(None));
        let has_helped = taken.inspect(|it| it.send(&self.socket)).is_some();

        self.offered.retain_mut(|it| Arc::get_mut(it).is_none());
        let Batch {
            bytes, datagrams, ..
        } = std::mem::take(&mut self.put_off);
        (datagrams.into_iter()).for_each(|(range, to)| self.send(&bytes[range], to));
        self.flush();
        let recheck = (!self.put_off.datagrams.is_empty()).then(|| now + RECHECK);
        has_helped.then_some(now).or(recheck)
    }
}

#[inline]
fn hash_of(address: SocketAddr) -> u16 {
    let host = match address.ip() {
        IpAddr::V4(host) => host.to_bits() as u16,
        IpAddr::V6(host) => host.to_bits() as u16,
    };
    host.swap_bytes() ^ address.port()
}

impl Batch {
    fn with_room(bytes: usize) -> Self {
        Batch {
            bytes: Vec::with_capacity(bytes),
            datagrams: Vec::with_capacity(BATCH),
            hashes: Vec::with_capacity(BATCH),
            writes: Vec::new(),
        }
    }

    #[inline]
    fn len(&self) -> usize {
        self.datagrams.len() + self.writes.len()
    }

    #[inline]
    fn push(&mut self, datagram: &[u8], to: SocketAddr) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(datagram);
        self.datagrams.push((start..self.bytes.len(), to));
        self.hashes.push(hash_of(to));
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
        self.hashes.clear();
        self.writes.clear();
    }

    fn send(&self, socket: &Socket) {
        self.send_datagrams(socket);
        self.writes.iter().for_each(PendingWrite::perform);
    }

    #[cfg(target_os = "linux")]
    fn send_datagrams(&self, socket: &Socket) {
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
    fn send_datagrams(&self, socket: &Socket) {
        for (range, to) in &self.datagrams {
            _ = socket.send_to(&self.bytes[range.clone()], &(*to).into());
        }
    }
}

#[cfg(test)]
mod tests;
