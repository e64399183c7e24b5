//! Sends IPv4 datagrams straight to one queue of a network device, past the kernel's UDP and IP.
//!
//! It only sends. Datagrams still arrive at the UDP socket, so the device needs no program.

use std::ffi::CString;
use std::io;
use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use worldkeep_config::Xdp;
use xdp::nic::NicIndex;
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
    headers: Headers,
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
    pub fn open(config: &Xdp, source: SocketAddrV4, queue: u32) -> io::Result<Self> {
        let deadline = Instant::now() + QUEUE_PATIENCE;
        loop {
            match Self::open_now(config, source, queue) {
                Err(error) if is_busy(&error) && Instant::now() < deadline => {
                    std::thread::sleep(QUEUE_RETRY_GAP)
                }
                opened => return opened,
            }
        }
    }

    /// Finds what would keep [`XdpSender::open`] from working once a running node has ended. The
    /// kernel looks at the privilege, the device and the queue's number before it says "busy".
    pub fn check(config: &Xdp, source: SocketAddrV4, queue: u32) -> io::Result<()> {
        match Self::open_now(config, source, queue) {
            Err(error) if !is_busy(&error) => Err(error),
            _ => Ok(()),
        }
    }

    fn open_now(config: &Xdp, source: SocketAddrV4, queue: u32) -> io::Result<Self> {
        let device = NicIndex::lookup_by_name(&CString::new(config.device.as_str())?)?
            .ok_or_else(|| io::Error::other("there is no such device"))?;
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
        let mut socket = XdpSocketBuilder::new().map_err(io::Error::other)?;
        let (rings, flags) = (socket.build_wakable_rings(&memory, sizes)).map_err(cause_of)?;
        Ok(XdpSender {
            headers: Headers::new(config, source),
            batch: HeapSlab::with_capacity(BATCH),
            outgoing: rings.tx_ring.expect("the ring has a size"),
            finished: rings.completion_ring,
            socket: (socket.bind(device, queue, flags)).map_err(cause_of)?,
            memory,
        })
    }

    /// The datagram leaves at the next [`XdpSender::flush`] at the latest, or is lost.
    pub fn send(&mut self, datagram: &[u8], to: SocketAddrV4) {
        // SAFETY: the packet goes into `batch`, which does not outlive `memory`.
        let Some(mut packet) = (unsafe { self.memory.alloc() }) else {
            return self.wake_device();
        };
        for part in [&self.headers.of(to, datagram.len())[..], datagram] {
            packet.append(part).expect("a datagram fits a packet");
        }
        self.batch.push_front(packet);
        if self.batch.len() == BATCH {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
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
        SocketError::Bind(cause) | SocketError::SetSockOpt { inner: cause, .. } => cause,
        other => io::Error::other(other),
    }
}

/// What all packets' headers share. UDP's checksum is left out, as IPv4 allows: datagrams are sealed.
struct Headers([u8; END]);

impl Headers {
    fn new(config: &Xdp, source: SocketAddrV4) -> Self {
        let ethernet = [&config.gateway_mac.0[..], &config.device_mac.0, &[8, 0]];
        // Version 4, not to be fragmented, 64 hops, UDP.
        let start = [0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, 17, 0, 0];
        let ip = [&start[..], &source.ip().octets(), &[0; 4]];
        let udp = [&source.port().to_be_bytes()[..], &[0; 6]];
        let all = [ethernet.concat(), ip.concat(), udp.concat()].concat();
        Headers(all.try_into().expect("these are all three headers"))
    }

    fn of(&self, to: SocketAddrV4, datagram_bytes: usize) -> [u8; END] {
        let mut headers = self.0;
        let length_from = |start: usize| ((END - start + datagram_bytes) as u16).to_be_bytes();
        headers[IP + 2..][..2].copy_from_slice(&length_from(IP));
        headers[IP + 16..UDP].copy_from_slice(&to.ip().octets());
        let checksum = csum::fold_checksum(csum::partial(&headers[IP..UDP], 0));
        headers[IP + 10..][..2].copy_from_slice(&checksum.to_ne_bytes());
        headers[UDP + 2..][..2].copy_from_slice(&to.port().to_be_bytes());
        headers[UDP + 4..][..2].copy_from_slice(&length_from(UDP));
        headers
    }
}

#[test]
fn the_library_reads_the_headers_as_they_were_meant() {
    use worldkeep_config::Mac;
    use xdp::packet::net_types::UdpHeaders;

    let config = Xdp {
        device: String::new(),
        device_mac: Mac([1; 6]),
        gateway_mac: Mac([2; 6]),
    };
    let [source, to] = ["192.0.2.1:7400", "198.51.100.7:50123"].map(|at| at.parse().unwrap());
    let headers = Headers::new(&config, source).of(to, 300);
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
    use worldkeep_config::Mac;

    fn ip(arguments: &str) {
        let mut ip = std::process::Command::new("ip");
        assert!(ip.args(arguments.split(' ')).status().unwrap().success());
    }

    fn lay_veth_pair() {
        // SAFETY: it moves only this thread, and what that starts.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
        ip("link add near type veth peer name far address 02:02:02:02:02:02");
        ip("address add 192.0.2.2/24 dev far");
        ip("link set far up");
        ip("link set near up");
    }

    const SOURCE: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 1), 7400);

    fn device(name: &str) -> Xdp {
        Xdp {
            device: name.into(),
            device_mac: Mac([4; 6]),
            gateway_mac: Mac([2; 6]),
        }
    }

    fn open() -> io::Result<XdpSender> {
        XdpSender::open(&device("near"), SOURCE, 0)
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn a_check_excuses_a_held_queue_but_no_missing_one() {
        lay_veth_pair();
        let check = |name, queue| XdpSender::check(&device(name), SOURCE, queue);
        check("near", 0).unwrap();
        let _holder = open().unwrap();
        check("near", 0).unwrap();
        assert!(check("near", 9999).is_err() && check("nowhere", 0).is_err());
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn sending_goes_on_after_the_device_was_down() {
        lay_veth_pair();
        let (mut sender, to) = (open().unwrap(), "192.0.2.2:7400".parse().unwrap());
        let player = std::net::UdpSocket::bind(to).unwrap();
        (player.set_read_timeout(Some(Duration::from_millis(5)))).unwrap();
        ip("link set near down");
        (0..2 * PACKETS).for_each(|_| sender.send(b"old", to));
        sender.flush();
        ip("link set near up");
        let has_come = (0..1000).any(|_| {
            sender.send(b"new", to);
            sender.flush();
            let mut text = [0; 3];
            std::iter::from_fn(|| player.recv(&mut text).ok().map(|_| text))
                .any(|text| &text == b"new")
        });
        assert!(has_come);
    }

    #[test]
    #[ignore = "needs root and `ip`"]
    fn a_queue_passes_to_the_next_sender_once_the_last_has_ended() {
        lay_veth_pair();
        (0..20).for_each(|_| drop(open().unwrap()));
        let _holder = open().unwrap();
        assert!(open().is_err());
    }
}
