//! Sends a thread's datagrams, many in one system call.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use socket2::Socket;

/// A socket of its own, which no poll watches: the kernel would otherwise tell the poll of the
/// room that each datagram frees as it leaves.
pub struct UdpSender {
    socket: Socket,
    bytes: Vec<u8>,
    waiting: Vec<(Range<usize>, SocketAddr)>,
}

const BATCH: usize = 64;

impl UdpSender {
    /// Call it after [`listen_for_datagrams`](crate::listen_for_datagrams) on the same address.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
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
            bytes: Vec::new(),
            waiting: Vec::new(),
        })
    }

    /// The datagram leaves at the next [`UdpSender::flush`] at the latest, or is lost.
    #[inline]
    pub fn send(&mut self, datagram: &[u8], to: SocketAddr) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(datagram);
        self.waiting.push((start..self.bytes.len(), to));
        if self.waiting.len() == BATCH {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.send_waiting();
        self.bytes.clear();
        self.waiting.clear();
    }

    #[cfg(target_os = "linux")]
    fn send_waiting(&self) {
        use rustix::net::addr::SocketAddrArg;
        use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};

        let mut parts = Vec::from_iter(self.waiting.iter().map(|(range, to)| {
            let bytes = [io::IoSlice::new(&self.bytes[range.clone()])];
            (to.as_any(), bytes, SendAncillaryBuffer::default())
        }));
        let mut messages = Vec::from_iter(
            (parts.iter_mut()).map(|(to, bytes, none)| MMsgHdr::new_with_addr(to, bytes, none)),
        );
        let mut rest = &mut messages[..];
        while !rest.is_empty() {
            // An error is the first datagram's alone, which is one more that is lost.
            let passed = sendmmsg(&self.socket, rest, SendFlags::empty()).unwrap_or(1);
            rest = &mut rest[passed..];
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn send_waiting(&self) {
        for (range, to) in &self.waiting {
            _ = (self.socket).send_to(&self.bytes[range.clone()], &(*to).into());
        }
    }
}

#[test]
fn a_datagram_that_the_kernel_refuses_takes_no_other_with_it() {
    let player = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (to, no_port) = (player.local_addr().unwrap(), ([127, 0, 0, 1], 0).into());
    let mut sender = UdpSender::open(no_port).unwrap();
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
