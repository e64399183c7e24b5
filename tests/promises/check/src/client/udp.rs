//! A client's UDP socket, and what a bad network does to the datagrams that pass through it.

use anyhow::Result;
use fastrand::Rng;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Loss,
    Bursts,
    Repeats,
    Reordering,
    Damage,
    NothingOut,
    NothingIn,
    Blocked,
    NewAddress,
}

const FAULTS: [Fault; 9] = [
    Fault::Loss,
    Fault::Bursts,
    Fault::Repeats,
    Fault::Reordering,
    Fault::Damage,
    Fault::NothingOut,
    Fault::NothingIn,
    Fault::Blocked,
    Fault::NewAddress,
];

pub struct Udp {
    pub socket: UdpSocket,
    node: SocketAddr,
    rng: Rng,
    fault: Fault,
    /// When the fault began, and how long it lasts. `None` on a good network.
    spell: Option<(Instant, Duration)>,
    /// Datagrams under way in each direction, with the time at which each arrives.
    outbound: Vec<(Instant, Vec<u8>)>,
    inbound: Vec<(Instant, Vec<u8>)>,
}

/// It hears only the node.
pub fn socket_to(node: SocketAddr) -> Result<UdpSocket> {
    let socket = match node {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.connect(node)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// The datagrams that are waiting.
pub fn drain(socket: &UdpSocket) -> Vec<Vec<u8>> {
    let mut buffer = [0; 2048];
    let next = || (socket.recv(&mut buffer).ok()).map(|length| buffer[..length].to_vec());
    std::iter::from_fn(next).collect()
}

impl Udp {
    pub fn open(node: SocketAddr, is_faulty: bool, rng: Rng) -> Result<Udp> {
        Ok(Udp {
            socket: socket_to(node)?,
            node,
            rng,
            fault: Fault::None,
            spell: is_faulty.then(|| (Instant::now(), Duration::ZERO)),
            outbound: Vec::new(),
            inbound: Vec::new(),
        })
    }

    pub fn send(&mut self, datagram: Vec<u8>) {
        if ![Fault::NothingOut, Fault::Blocked].contains(&self.fault) {
            let copies = self.spoil(datagram);
            self.outbound.extend(copies);
        }
        self.flush();
    }

    pub fn receive(&mut self) -> Vec<Vec<u8>> {
        self.change_fault();
        self.flush();
        for datagram in drain(&self.socket) {
            if ![Fault::NothingIn, Fault::Blocked].contains(&self.fault) {
                let copies = self.spoil(datagram);
                self.inbound.extend(copies);
            }
        }
        arrived(&mut self.inbound).collect()
    }

    fn flush(&mut self) {
        for datagram in arrived(&mut self.outbound) {
            // A refusal is one more loss.
            _ = self.socket.send(&datagram);
        }
    }

    /// A good spell follows each fault, or the node would seldom get back to datagrams.
    fn change_fault(&mut self) {
        if self
            .spell
            .is_none_or(|(start, length)| start.elapsed() < length)
        {
            return;
        }
        self.fault = match self.fault {
            Fault::None => FAULTS[self.rng.usize(..FAULTS.len())],
            _ => Fault::None,
        };
        let most = if self.fault == Fault::None { 600 } else { 1500 };
        self.spell = Some((Instant::now(), Duration::from_millis(self.rng.u64(..most))));
        if self.fault == Fault::NewAddress
            && let Ok(socket) = socket_to(self.node)
        {
            self.socket = socket;
        }
    }

    fn spoil(&mut self, datagram: Vec<u8>) -> Vec<(Instant, Vec<u8>)> {
        let (now, rng) = (Instant::now(), &mut self.rng);
        let after = |milliseconds| now + Duration::from_millis(milliseconds);
        let lasted = self
            .spell
            .map_or(0, |(start, _)| start.elapsed().as_millis());
        match self.fault {
            Fault::Loss if rng.u32(..4) == 0 => vec![],
            Fault::Bursts if lasted % 250 < 120 => vec![],
            Fault::Repeats => [0, 0, rng.u64(..100), rng.u64(..5000)]
                .map(|delay| (after(delay), datagram.clone()))
                .into(),
            Fault::Reordering => vec![(after(rng.u64(..150)), datagram)],
            Fault::Damage => {
                let mut flipped = datagram.clone();
                flipped[rng.usize(..datagram.len())] ^= 1 << rng.u32(..8);
                let cut = datagram[..rng.usize(2..datagram.len())].to_vec();
                let copies = [flipped, cut, datagram].into_iter().take(rng.usize(2..=3));
                copies.map(|copy| (now, copy)).collect()
            }
            _ => vec![(now, datagram)],
        }
    }
}

fn arrived(under_way: &mut Vec<(Instant, Vec<u8>)>) -> impl Iterator<Item = Vec<u8>> {
    let now = Instant::now();
    let due = under_way.extract_if(.., move |(due, _)| *due <= now);
    due.map(|(_, datagram)| datagram)
}
