//! What a client's sockets have put on the wire and taken from it.

use std::net::SocketAddr;
use std::ops::AddAssign;

use mio::net::TcpStream;

const UDP_HEADER_BYTES: u64 = 8;

/// Both directions together, with IP headers, repeats and acknowledgements. Packets that were lost
/// on their way to the client are not seen. TCP's part is known only on Linux.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Traffic {
    pub bytes: u64,
    pub packets: u64,
    /// The part of `packets` that went to the nodes.
    pub packets_sent: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.packets += other.packets;
        self.packets_sent += other.packets_sent;
    }
}

fn ip_header_bytes(address: &SocketAddr) -> u64 {
    if address.is_ipv4() { 20 } else { 40 }
}

impl Traffic {
    #[inline]
    pub(super) fn count_datagram(&mut self, length: usize, peer: &SocketAddr) {
        self.bytes += ip_header_bytes(peer) + UDP_HEADER_BYTES + length as u64;
        self.packets += 1;
    }

    #[cfg(target_os = "linux")]
    pub(super) fn of_tcp(tcp: &TcpStream) -> Self {
        use std::os::fd::AsRawFd;

        /// With the option for timestamps.
        const TCP_HEADER_BYTES: u64 = 32;
        // Positions in the kernel's `tcp_info`, in 32-bit words. libc's struct lacks these fields.
        const BYTES_RECEIVED: usize = 32;
        const SEGMENTS_OUT: usize = 34;
        const SEGMENTS_IN: usize = 35;
        const BYTES_SENT: usize = 50;

        let mut info = [0u32; BYTES_SENT + 2];
        let mut size = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the kernel writes at most `size` bytes, and `info` has as many. If it fails,
        // all counts stay at zero.
        unsafe {
            libc::getsockopt(
                tcp.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                info.as_mut_ptr().cast(),
                &mut size,
            );
        }
        let wide = |at: usize| {
            let words = [info[at].to_ne_bytes(), info[at + 1].to_ne_bytes()];
            u64::from_ne_bytes(words.as_flattened().try_into().expect("eight bytes"))
        };
        let packets = u64::from(info[SEGMENTS_OUT]) + u64::from(info[SEGMENTS_IN]);
        let header_bytes =
            tcp.local_addr().map_or(0, |own| ip_header_bytes(&own)) + TCP_HEADER_BYTES;
        Traffic {
            bytes: wide(BYTES_RECEIVED) + wide(BYTES_SENT) + packets * header_bytes,
            packets,
            packets_sent: info[SEGMENTS_OUT].into(),
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn of_tcp(_: &TcpStream) -> Self {
        Traffic::default()
    }
}
