//! Where a tunnel's packets may go.
//!
//! QUIC is never told that a browser's address has changed. It would challenge the new one with a
//! full packet, however little had come from there. The path inside the tunnel has a challenge of
//! its own that is no larger, so each address is shown to that path under a number instead.

use std::net::SocketAddr;

pub(crate) struct Addresses {
    /// The last that has shown that it hears the node, and its number.
    proved: (SocketAddr, u32),
    /// The last other one that a packet came from.
    newcomer: Option<Newcomer>,
    count: u32,
}

struct Newcomer {
    address: SocketAddr,
    number: u32,
    /// What came from there, less what went.
    bytes_owed: usize,
}

impl Addresses {
    pub fn new(proved: SocketAddr) -> Self {
        Addresses {
            proved: (proved, 0),
            newcomer: None,
            count: 0,
        }
    }

    /// Returns the address's number.
    pub fn heard(&mut self, address: SocketAddr, bytes: usize) -> u32 {
        if address == self.proved.0 {
            return self.proved.1;
        }
        self.newcomer.take_if(|known| known.address != address);
        let newcomer = self.newcomer.get_or_insert_with(|| {
            self.count = self.count.wrapping_add(1);
            Newcomer {
                address,
                number: self.count,
                bytes_owed: 0,
            }
        });
        newcomer.bytes_owed += bytes;
        newcomer.number
    }

    pub fn prove(&mut self, number: u32) {
        if let Some(newcomer) = self.newcomer.take_if(|known| known.number == number) {
            self.proved = (newcomer.address, number);
        }
    }

    /// Where a packet for the address with that number goes. It is the proved one, unless the
    /// newcomer is meant and is owed as many bytes.
    pub fn destination(&mut self, number: Option<u32>, bytes: usize) -> SocketAddr {
        match &mut self.newcomer {
            Some(newcomer) if number == Some(newcomer.number) && bytes <= newcomer.bytes_owed => {
                newcomer.bytes_owed -= bytes;
                newcomer.address
            }
            _ => self.proved.0,
        }
    }
}
