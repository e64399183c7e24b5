//! The address that a node behind a proxy may add to its keys, so that datagrams go past the proxy.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// An IPv6 address, to which one of IPv4 is mapped, and a port. Both are in network order.
pub fn write_address(address: SocketAddr, out: &mut Vec<u8>) {
    out.extend(match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    });
    out.extend(address.port().to_be_bytes());
}

/// Where datagrams go, given all that follows the keys. It suits a socket that could reach `dialled`.
pub fn read_address(bytes: &[u8], dialled: SocketAddr) -> Option<SocketAddr> {
    let Some((&ip, port)) = bytes.split_first_chunk::<16>() else {
        return bytes.is_empty().then_some(dialled);
    };
    let (ip, port) = (
        Ipv6Addr::from(ip),
        u16::from_be_bytes(port.try_into().ok()?),
    );
    Some(match dialled {
        SocketAddr::V4(_) => (ip.to_canonical(), port).into(),
        SocketAddr::V6(_) => (ip, port).into(),
    })
}
