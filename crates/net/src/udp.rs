//! Several UDP sockets on one port, between which each datagram's first byte chooses.

use std::io;
use std::net::SocketAddr;

use mio::net::UdpSocket;
use socket2::{Domain, Socket, Type};

/// The kernel lowers it to its own maximum. All of a thread's clients share one socket.
const BUFFER_BYTES: usize = 4 << 20;

/// A datagram goes to the socket whose position is its first byte, or else to any.
pub fn listen_for_datagrams(address: SocketAddr, count: usize) -> io::Result<Vec<UdpSocket>> {
    let bind = |_| {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        choose_by_first_byte(&socket)?;
        Ok(UdpSocket::from_std(socket.into()))
    };
    (0..count).map(bind).collect()
}

#[cfg(target_os = "linux")]
fn choose_by_first_byte(socket: &Socket) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let instruction = |code: u32| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: 0,
    };
    let mut instructions = [
        instruction(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS),
        instruction(libc::BPF_RET | libc::BPF_A),
    ];
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    let (option, size) = (libc::SO_ATTACH_REUSEPORT_CBPF, size_of_val(&program) as u32);
    // SAFETY: `program` has that size and points at `instructions`, and the kernel copies both.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            option,
            (&raw const program).cast(),
            size,
        )
    };
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn choose_by_first_byte(_: &Socket) -> io::Result<()> {
    Err(io::Error::other("a node takes datagrams only on Linux"))
}

#[cfg(target_os = "linux")]
#[test]
fn the_first_byte_chooses_the_socket() {
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let free = std::net::UdpSocket::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let sockets = listen_for_datagrams(free, 3).unwrap();
    for position in [2, 0, 1, 2] {
        sender.send_to(&[position, 7], free).unwrap();
        let mut received = [0; 2];
        let receive = |_| sockets[usize::from(position)].recv(&mut received).ok();
        assert_eq!((0..10_000_000).find_map(receive), Some(2));
    }
}
