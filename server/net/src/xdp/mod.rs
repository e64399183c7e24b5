//! Sends IPv4 datagrams straight to one queue of a network device, past the kernel's UDP and IP.
//!
//! It only sends. Datagrams still arrive at the UDP socket, so the device needs no program.

mod device;
mod hops;

pub use device::XdpDevice;

use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hops::{Hops, Mac};
use tokio::sync::watch;
use xdp::packet::csum;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{SocketError, XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{CompletionRing, RingConfigBuilder, Umem, WakableTxRing};

/// Packets that may be on their way through the device at once.
const PACKETS: u32 = 2048;
/// The kernel takes no more in one system call from a device that needs them copied.
const BATCH: usize = 32;
/// The kernel frees a queue and its locked memory only some time after their sender has ended,
/// as at a node's restart.
const QUEUE_PATIENCE: Duration = Duration::from_secs(5);
const QUEUE_RETRY_GAP: Duration = Duration::from_millis(10);
/// Where the headers after Ethernet's start, and where they end.
const IP: usize = 14;
const UDP: usize = 34;
const END: usize = 42;

pub struct XdpSender {
    port: u16,
    hops: Arc<Hops>,
    latest_hops: watch::Receiver<Arc<Hops>>,
    // The packets and the rings point into `memory`, so they are dropped first.
    batch: HeapSlab,
    outgoing: WakableTxRing,
    finished: CompletionRing,
    socket: XdpSocket,
    memory: Umem,
}

// SAFETY: all its pointers lead into mappings that it owns, which belong to no thread.
unsafe impl Send for XdpSender {}

impl XdpSender {
    /// Needs `CAP_NET_RAW`, and a queue that no other sender has.
    pub fn open(device: &XdpDevice, queue: u32) -> io::Result<Self> {
        let deadline = Instant::now() + QUEUE_PATIENCE;
        loop {
            match Self::open_now(device, queue) {
                Err(error) if is_busy(&error) && Instant::now() < deadline => {
                    std::thread::sleep(QUEUE_RETRY_GAP)
                }
                opened => return opened,
            }
        }
    }

    /// Finds what would keep [`XdpSender::open`] from working once a running node has ended. The
    /// kernel looks at the privilege and the device before it says "busy".
    pub fn check(device: &XdpDevice) -> io::Result<()> {
        match Self::open_now(device, 0) {
            Err(error) if !is_busy(&error) => Err(error),
            _ => Ok(()),
        }
    }

    fn open_now(device: &XdpDevice, queue: u32) -> io::Result<Self> {
        let memory = UmemCfgBuilder {
            frame_size: FrameSize::TwoK,
            frame_count: PACKETS,
            ..Default::default()
        };
        let memory = Umem::map(memory.build().map_err(io::Error::other)?)?;
        let sizes = RingConfigBuilder {
            rx_count: 0,
            fill_count: 1,
            tx_count: PACKETS,
            completion_count: PACKETS,
        };
        let sizes = sizes.build().map_err(io::Error::other)?;
        let mut socket = XdpSocketBuilder::new().map_err(cause_of)?;
        let (rings, flags) = (socket.build_wakable_rings(&memory, sizes)).map_err(cause_of)?;
        Ok(XdpSender {
            port: device.port,
            hops: Arc::clone(&device.hops.borrow()),
            latest_hops: device.hops.clone(),
            batch: HeapSlab::with_capacity(BATCH),
            outgoing: rings.tx_ring.expect("the ring has a size"),
            finished: rings.completion_ring,
            socket: (socket.bind(device.index, queue, flags)).map_err(cause_of)?,
            memory,
        })
    }

    pub fn knows_way_to(&self, to: SocketAddr) -> bool {
        self.way_to(to).is_some()
    }

    #[inline]
    fn way_to(&self, to: SocketAddr) -> Option<(SocketAddrV4, Mac)> {
        let IpAddr::V4(address) = to.ip().to_canonical() else {
            return None;
        };
        Some((
            SocketAddrV4::new(address, to.port()),
            self.hops.to(address)?,
        ))
    }

    /// Returns false if it knows no way there, or has no room. Otherwise the datagram leaves at the
    /// next [`XdpSender::flush`] at the latest, or is lost.
    pub fn send(&mut self, datagram: &[u8], to: SocketAddr) -> bool {
        let Some(to) = self.way_to(to) else {
            return false;
        };
        // SAFETY: the packet goes into `batch`, which does not outlive `memory`.
        let Some(mut packet) = (unsafe { self.memory.alloc() }) else {
            self.wake_device();
            return false;
        };
        let source = SocketAddrV4::new(self.hops.source.into(), self.port);
        let headers = headers((source, self.hops.device_mac), to, datagram.len());
        for part in [&headers[..], datagram] {
            packet.append(part).expect("a datagram fits a packet");
        }
        self.batch.push_front(packet);
        if self.batch.len() == BATCH {
            self.flush();
        }
        true
    }

    pub fn flush(&mut self) {
        if self.latest_hops.has_changed().unwrap_or(false) {
            self.hops = Arc::clone(&self.latest_hops.borrow_and_update());
        }
        // SAFETY: the packets are from `memory`, with which the ring was made.
        // The ring has room for all packets. What a busy device leaves in it goes with the next.
        _ = unsafe { self.outgoing.send(&mut self.batch, true) };
        self.finished.dequeue(&mut self.memory, PACKETS as usize);
    }

    /// The library wakes the device only for new packets, and there can be none while all wait in
    /// the ring, as they do after the device was down.
    #[cold]
    fn wake_device(&self) {
        let socket = self.socket.raw_fd();
        // SAFETY: no bytes are read.
        unsafe { libc::send(socket, std::ptr::null(), 0, libc::MSG_DONTWAIT) };
    }
}

/// Whether another sender may be holding the queue, or the locked memory.
fn is_busy(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENOBUFS))
}

fn cause_of(error: SocketError) -> io::Error {
    match error {
        SocketError::SocketCreation(cause)
        | SocketError::Bind(cause)
        | SocketError::SetSockOpt { inner: cause, .. } => cause,
        other => io::Error::other(other),
    }
}

/// UDP's checksum is left out, as IPv4 allows: datagrams are sealed.
#[inline]
fn headers(from: (SocketAddrV4, Mac), to: (SocketAddrV4, Mac), datagram_bytes: usize) -> [u8; END] {
    let mut headers = [0; END];
    let length_from = |start: usize| ((END - start + datagram_bytes) as u16).to_be_bytes();
    let mut put = |at: usize, bytes: &[u8]| headers[at..][..bytes.len()].copy_from_slice(bytes);
    put(0, &to.1);
    put(6, &from.1);
    // IP version 4, not to be fragmented, 64 hops, UDP.
    put(IP - 2, &[8, 0, 0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, 17]);
    put(IP + 2, &length_from(IP));
    put(IP + 12, &from.0.ip().octets());
    put(IP + 16, &to.0.ip().octets());
    put(UDP, &from.0.port().to_be_bytes());
    put(UDP + 2, &to.0.port().to_be_bytes());
    put(UDP + 4, &length_from(UDP));
    let checksum = csum::fold_checksum(csum::partial(&headers[IP..UDP], 0));
    headers[IP + 10..][..2].copy_from_slice(&checksum.to_ne_bytes());
    headers
}

#[test]
fn the_library_reads_the_headers_as_they_were_meant() {
    use xdp::packet::net_types::UdpHeaders;

    let [source, to] = ["192.0.2.1:7400", "198.51.100.7:50123"].map(|at| at.parse().unwrap());
    let headers = headers((source, [1; 6]), (to, [2; 6]), 300);
    let mut room = [0; 2048];
    let mut packet = xdp::Packet::testing_new(&mut room);
    packet.append(&[&headers[..], &[7; 300]].concat()).unwrap();
    let read = UdpHeaders::parse_packet(&packet).unwrap().unwrap();
    assert_eq!(
        (read.eth.source.0, read.eth.destination.0),
        ([1; 6], [2; 6])
    );
    assert_eq!(read.source_address(), source.into());
    assert_eq!(read.destination_address(), to.into());
    assert_eq!(read.data_length(), 300);
    assert_eq!(headers[IP + 2..][..2], 328u16.to_be_bytes());
    assert_eq!(csum::fold_checksum(csum::partial(&headers[IP..UDP], 0)), 0);
}

#[cfg(test)]
mod on_a_device {
    use super::*;
    use std::net::UdpSocket;
    use worldkeep_config::Xdp;

    fn ip(arguments: &str) {
        let mut ip = std::process::Command::new("ip");
        assert!(ip.args(arguments.split(' ')).status().unwrap().success());
    }

    /// Returns a socket at the far end, which is the default gateway.
    fn lay_veth_pair() -> UdpSocket {
        // SAFETY: it moves only this thread, and what that starts.
        let enter_new_namespace = || assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
        enter_new_namespace();
        let near = std::fs::canonicalize("/proc/thread-self").unwrap();
        let far_end = std::thread::spawn(move || {
            enter_new_namespace();
            let near = near.display();
            ip(&format!(
                "link add far type veth peer name near netns {near}/ns/net"
            ));
            ip("address add 192.0.2.2/24 dev far");
            ip("address add 198.51.100.7 dev far");
            ip("link set far up");
            UdpSocket::bind("198.51.100.7:7400").unwrap()
        });
        let player = far_end.join().unwrap();
        ip("address add 192.0.2.1/24 dev near");
        raise_near_end();
        player
    }

    fn raise_near_end() {
        ip("link set near up");
        ip("route add default via 192.0.2.2");
    }

    fn find(name: Option<&str>) -> io::Result<XdpDevice> {
        let mut config = Xdp::default();
        config.device = name.map(str::to_owned);
        XdpDevice::find(&config, ([0; 4], 7400).into())
    }

    fn open() -> io::Result<XdpSender> {
        XdpSender::open(&find(None)?, 0)
    }

    /// A node's socket carries what the sender will not, which makes the kernel look for the neighbour.
    fn assert_arrives(sender: &mut XdpSender, player: &UdpSocket, text: &[u8; 3]) {
        let (socket, to) = (
            UdpSocket::bind("0.0.0.0:0").unwrap(),
            player.local_addr().unwrap(),
        );
        (player.set_read_timeout(Some(Duration::from_millis(5)))).unwrap();
        let has_come = (0..10_000).any(|_| {
            if !sender.send(text, to) {
                _ = socket.send_to(b"udp", to);
            }
            sender.flush();
            let mut come = [0; 3];
            std::iter::from_fn(|| player.recv(&mut come).ok().map(|_| come)).any(|it| &it == text)
        });
        assert!(has_come);
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn a_check_excuses_a_held_queue_but_no_missing_device() {
        let _player = lay_veth_pair();
        let check = |name| XdpSender::check(&find(Some(name))?);
        check("near").unwrap();
        let _holder = open().unwrap();
        check("near").unwrap();
        assert!(check("lo").is_err() && check("nowhere").is_err());
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn sending_goes_on_after_the_device_was_down() {
        let player = lay_veth_pair();
        let mut sender = open().unwrap();
        assert_arrives(&mut sender, &player, b"one");
        ip("link set near down");
        (0..2 * PACKETS).for_each(|_| _ = sender.send(b"old", player.local_addr().unwrap()));
        sender.flush();
        raise_near_end();
        assert_arrives(&mut sender, &player, b"two");
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn a_queue_passes_to_the_next_sender_once_the_last_has_ended() {
        let _player = lay_veth_pair();
        (0..20).for_each(|_| drop(open().unwrap()));
        let _holder = open().unwrap();
        assert!(open().is_err());
    }
}
