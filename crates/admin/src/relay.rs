//! Stands between one client and a node on this machine, and spoils their link on demand.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::thread::spawn;

const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::LOCALHOST, 0);

/// For tests. It takes TCP and UDP on one port, as a node does, and lasts as long as this process.
pub struct Relay {
    address: SocketAddr,
    trouble: Arc<Trouble>,
}

#[derive(Default)]
struct Trouble {
    percent: AtomicU8,
    has_moved: AtomicBool,
}

impl Relay {
    pub fn start(node: SocketAddr) -> io::Result<Self> {
        let (tcp, front) = loop {
            let tcp = TcpListener::bind(ANY_PORT)?;
            match UdpSocket::bind(tcp.local_addr()?) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                udp => break (tcp, Arc::new(udp?)),
            }
        };
        let (address, trouble) = (tcp.local_addr()?, Arc::<Trouble>::default());
        let shared = trouble.clone();
        spawn(move || {
            for near in tcp.incoming().flatten() {
                // If the node is down, the client's socket closes.
                _ = TcpStream::connect(node).and_then(|far| join(&near, &far, &shared));
            }
        });
        let client = Arc::new(std::sync::Mutex::new(address));
        let backs = [UdpSocket::bind(ANY_PORT)?, UdpSocket::bind(ANY_PORT)?].map(Arc::new);
        for (back, is_new) in backs.iter().zip([false, true]) {
            let (front, client, shared) = (front.clone(), client.clone(), trouble.clone());
            forward(back.clone(), &trouble, move |datagram, _| {
                if shared.has_moved.load(Relaxed) == is_new {
                    _ = front.send_to(datagram, *client.lock().expect("no holder panics"));
                }
            });
        }
        let shared = trouble.clone();
        forward(front, &trouble, move |datagram, from| {
            *client.lock().expect("no holder panics") = from;
            _ = backs[usize::from(shared.has_moved.load(Relaxed))].send_to(datagram, node);
        });
        Ok(Relay { address, trouble })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Loses this share of the datagrams each way. Of the rest, the same share comes again after
    /// the next one.
    pub fn spoil_datagrams(&self, percent: u8) {
        self.trouble.percent.store(percent, Relaxed);
    }

    /// Datagrams go on from another port, and the WebSockets that are open fall silent. It works once.
    pub fn change_address(&self) {
        self.trouble.has_moved.store(true, Relaxed);
    }
}

fn join(near: &TcpStream, far: &TcpStream, trouble: &Arc<Trouble>) -> io::Result<()> {
    let had_moved = trouble.has_moved.load(Relaxed);
    for (from, to) in [(near, far), (far, near)] {
        let (mut from, mut to, trouble) = (from.try_clone()?, to.try_clone()?, trouble.clone());
        let is_alive = move || trouble.has_moved.load(Relaxed) == had_moved;
        spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut bytes) {
                if is_alive() {
                    _ = to.write_all(&bytes[..length]);
                }
            }
            if is_alive() {
                _ = to.shutdown(Shutdown::Write);
            }
        });
    }
    Ok(())
}

fn forward(
    socket: Arc<UdpSocket>,
    trouble: &Arc<Trouble>,
    send: impl Fn(&[u8], SocketAddr) + Send + 'static,
) {
    let (trouble, mut random) = (trouble.clone(), fastrand::Rng::with_seed(1));
    let mut is_hit = move || random.u8(..100) < trouble.percent.load(Relaxed);
    spawn(move || {
        let (mut datagram, mut repeat) = ([0; 1500], None::<Vec<u8>>);
        while let Ok((length, from)) = socket.recv_from(&mut datagram) {
            if !is_hit() {
                send(&datagram[..length], from);
                repeat.inspect(|repeat| send(repeat, from));
                repeat = is_hit().then(|| datagram[..length].to_vec());
            }
        }
    });
}
