//! Only Linux has AF_XDP.

use std::io;
use std::net::SocketAddr;

use worldkeep_config::Xdp;

pub struct XdpDevice {
    pub name: String,
    never: XdpSender,
}

pub enum XdpSender {}

impl XdpDevice {
    pub fn find(_: &Xdp, _: SocketAddr) -> io::Result<Self> {
        Err(io::Error::other("it works only on Linux"))
    }
}

impl XdpSender {
    pub fn open(device: &XdpDevice, _: u32) -> io::Result<Self> {
        match device.never {}
    }

    pub fn check(device: &XdpDevice) -> io::Result<()> {
        match device.never {}
    }

    pub fn knows_way_to(&self, _: SocketAddr) -> bool {
        false
    }

    pub fn send(&mut self, _: &[u8], _: SocketAddr) -> bool {
        false
    }

    pub fn flush(&mut self) {}
}
