//! Only Linux has AF_XDP.

use std::io;
use std::net::SocketAddrV4;

use worldkeep_config::Xdp;

pub enum XdpSender {}

impl XdpSender {
    pub fn open(_: &Xdp, _: SocketAddrV4, _: u32) -> io::Result<Self> {
        Err(io::Error::other("it works only on Linux"))
    }

    pub fn check(config: &Xdp, source: SocketAddrV4, queue: u32) -> io::Result<()> {
        Self::open(config, source, queue).map(drop)
    }

    pub fn send(&mut self, _: &[u8], _: SocketAddrV4) {}

    pub fn flush(&mut self) {}
}
