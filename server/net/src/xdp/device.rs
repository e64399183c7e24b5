//! The device that a node's senders share, and a thread that keeps its hops up to date.

use std::ffi::CString;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use worldkeep_config::Xdp;
use xdp::nic::NicIndex;

use super::hops::{Hops, Network};

const READING_PERIOD: Duration = Duration::from_millis(250);

pub struct XdpDevice {
    pub name: String,
    pub(super) index: NicIndex,
    pub(super) port: u16,
    pub(super) hops: watch::Receiver<Arc<Hops>>,
}

impl XdpDevice {
    /// `listen` is the address of the node's UDP sockets.
    pub fn find(config: &Xdp, listen: SocketAddr) -> io::Result<Self> {
        let source = match listen.ip() {
            IpAddr::V4(address) => address,
            IpAddr::V6(_) => Ipv4Addr::UNSPECIFIED,
        };
        let network = Network::read()?;
        let name = (config.device.as_deref().or(network.device_for(source))).ok_or_else(|| {
            io::Error::other("no Ethernet device has the node's address or route")
        })?;
        let index = NicIndex::lookup_by_name(&CString::new(name)?)?
            .ok_or_else(|| io::Error::other(format!("there is no such device as {name}")))?;
        let hops = network.hops(name, source).ok_or_else(|| {
            io::Error::other(format!(
                "{name} is not an Ethernet device with an IPv4 address"
            ))
        })?;
        let ((latest, hops), device) = (watch::channel(Arc::new(hops)), name.to_owned());
        let thread = std::thread::Builder::new().name("routes".to_owned());
        thread.spawn(move || {
            while !latest.is_closed() {
                std::thread::sleep(READING_PERIOD);
                let hops = (Network::read().ok()).and_then(|now| now.hops(&device, source));
                let hops = hops.unwrap_or_default();
                if **latest.borrow() != hops {
                    latest.send_replace(Arc::new(hops));
                }
            }
        })?;
        Ok(XdpDevice {
            name: name.to_owned(),
            index,
            port: listen.port(),
            hops,
        })
    }
}
