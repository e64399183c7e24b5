//! Several UDP sockets on one port, between which each datagram's first bytes choose.

use std::io;
use std::net::SocketAddr;

use mio::net::UdpSocket;
use socket2::{Domain, Socket, Type};

/// The kernel lowers it to its own maximum. All of a thread's clients share one socket.
const BUFFER_BYTES: usize = 4 << 20;

/// Returns twice `count` sockets. A datagram whose first byte is below `count` goes to the socket
/// at that position. QUIC's packets, which start at 64, go to the second half by the first byte of
/// their connection ID. Whatever else comes goes to any.
pub fn listen_for_datagrams(address: SocketAddr, count: usize) -> io::Result<Vec<UdpSocket>> {
    let bind = |_| {
        let socket = bind_shared(address, BUFFER_BYTES)?;
        choose_by_first_bytes(&socket, count as u32)?;
        Ok(UdpSocket::from_std(socket.into()))
    };
    (0..2 * count).map(bind).collect()
}

pub(crate) fn bind_shared(address: SocketAddr, receive_bytes: usize) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    #[cfg(unix)]
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(receive_bytes)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(target_os = "linux")]
fn choose_by_first_bytes(socket: &Socket, count: u32) -> io::Result<()> {
    use libc::{
        BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JA, BPF_JGE, BPF_JMP, BPF_LD, BPF_MOD, BPF_RET,
    };
    use std::os::fd::AsRawFd;

    let instruction = |code: u32, k| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k,
    };
    let load = |position| instruction(BPF_LD | BPF_B | BPF_ABS, position);
    let skip_if_below = |value, skipped| libc::sock_filter {
        jf: skipped,
        ..instruction(BPF_JMP | BPF_JGE, value)
    };
    let mut instructions = [
        load(0),
        skip_if_below(64, 6),
        // The connection ID starts at 6 in QUIC's long header, and at 1 in the short one.
        skip_if_below(128, 2),
        load(6),
        instruction(BPF_JMP | BPF_JA, 1),
        load(1),
        instruction(BPF_ALU | BPF_MOD, count),
        instruction(BPF_ALU | BPF_ADD, count),
        instruction(BPF_RET | BPF_A, 0),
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
fn choose_by_first_bytes(_: &Socket, _: u32) -> io::Result<()> {
    Err(io::Error::other("a node takes datagrams only on Linux"))
}

#[cfg(target_os = "linux")]
#[test]
fn the_first_bytes_choose_the_socket() {
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let free = std::net::UdpSocket::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let sockets = listen_for_datagrams(free, 3).unwrap();
    let (ours, short, long) = ([(2, 2), (0, 0), (1, 1)], [(64, 4), (127, 4)], [(192, 5)]);
    for (first, position) in [&ours[..], &short, &long].concat() {
        sender.send_to(&[first, 7, 0, 0, 0, 0, 2], free).unwrap();
        let mut received = [0; 7];
        let receive = |_| sockets[position].recv(&mut received).ok();
        assert_eq!((0..10_000_000).find_map(receive), Some(7));
    }
}
