//! Which neighbour passes a packet on, by the kernel's own routes and neighbours.
//!
//! Only the main table of routes is read. Where others apply, a client's test of the way fails,
//! and it stays on the socket.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::io;
use std::net::Ipv4Addr;

pub(super) type Mac = [u8; 6];

/// The way out through one device.
#[derive(Default, PartialEq)]
pub(super) struct Hops {
    pub device_mac: Mac,
    pub source: [u8; 4],
    /// By mask, and then by network. `None` where the kernel has to find the way.
    next: BTreeMap<u32, BTreeMap<u32, Option<Mac>>>,
}

impl Hops {
    #[inline]
    pub fn to(&self, address: Ipv4Addr) -> Option<Mac> {
        let mut longest_first = self.next.iter().rev();
        *longest_first.find_map(|(mask, networks)| networks.get(&(address.to_bits() & mask)))?
    }
}

/// What the kernel knows of this thread's network.
pub(super) struct Network {
    /// Those with the least metric come last.
    routes: Vec<KernelRoute>,
    neighbours: Vec<(String, Ipv4Addr, Mac)>,
    own_addresses: Vec<(String, Ipv4Addr)>,
    own_macs: Vec<(String, Mac)>,
}

struct KernelRoute {
    device: String,
    network: u32,
    mask: u32,
    /// Unspecified if the network is on the device's own link.
    gateway: Ipv4Addr,
    metric: u32,
}

impl Network {
    pub fn read() -> io::Result<Self> {
        let table = |name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}"));
        let mut network = Network::parse(&table("route")?, &table("arp")?);
        network.read_own_addresses()?;
        Ok(network)
    }

    fn parse(routes: &str, neighbours: &str) -> Self {
        let mut routes = Vec::from_iter(routes.lines().filter_map(parse_route));
        routes.sort_by_key(|route| route.metric);
        routes.reverse();
        Network {
            routes,
            neighbours: neighbours.lines().filter_map(parse_neighbour).collect(),
            own_addresses: Vec::new(),
            own_macs: Vec::new(),
        }
    }

    fn read_own_addresses(&mut self) -> io::Result<()> {
        let mut first = std::ptr::null_mut();
        // SAFETY: the list is valid until it is freed, and each address has its family's type.
        unsafe {
            if libc::getifaddrs(&mut first) != 0 {
                return Err(io::Error::last_os_error());
            }
            for entry in std::iter::successors(first.as_ref(), |entry| entry.ifa_next.as_ref()) {
                // An address may have a label, as in `eth0:1`.
                let label = CStr::from_ptr(entry.ifa_name).to_string_lossy();
                let device = label.split(':').next().unwrap_or_default().to_owned();
                match (entry.ifa_addr.as_ref()).map(|address| i32::from(address.sa_family)) {
                    Some(libc::AF_INET) => {
                        let address = entry.ifa_addr.cast::<libc::sockaddr_in>().read_unaligned();
                        let octets = address.sin_addr.s_addr.to_ne_bytes();
                        self.own_addresses.push((device, octets.into()));
                    }
                    Some(libc::AF_PACKET) => {
                        let address = entry.ifa_addr.cast::<libc::sockaddr_ll>().read_unaligned();
                        let [mac @ .., _, _] = address.sll_addr;
                        if address.sll_hatype == libc::ARPHRD_ETHER {
                            self.own_macs.push((device, mac));
                        }
                    }
                    _ => {}
                }
            }
            libc::freeifaddrs(first);
        }
        Ok(())
    }

    /// The device that has this address. Otherwise that of the widest route, which is the default.
    pub fn device_for(&self, address: Ipv4Addr) -> Option<&str> {
        let owners = (self.own_addresses.iter()).filter(|(_, own)| *own == address);
        let widest = self.routes.iter().rev().min_by_key(|route| route.mask);
        let mut devices = (owners.map(|(device, _)| device)).chain(widest.map(|it| &it.device));
        Some(devices.find(|device| self.mac_of(device).is_some())?)
    }

    fn mac_of(&self, device: &str) -> Option<Mac> {
        Some(self.own_macs.iter().find(|(name, _)| name == device)?.1)
    }

    /// `None` unless it is an Ethernet device with an IPv4 address. An unspecified `source` is the first.
    pub fn hops(&self, device: &str, source: Ipv4Addr) -> Option<Hops> {
        let source = match source.is_unspecified() {
            true => (self.own_addresses.iter().find(|(name, _)| name == device))?.1,
            false => source,
        };
        let ours = self.neighbours.iter().filter(|(name, ..)| name == device);
        let neighbours = BTreeMap::from_iter(ours.map(|&(_, address, mac)| (address, mac)));
        let mut best = BTreeMap::<u32, BTreeMap<u32, &KernelRoute>>::new();
        let mut next = BTreeMap::<u32, BTreeMap<u32, Option<Mac>>>::new();
        for route in &self.routes {
            let mac = (neighbours.get(&route.gateway)).filter(|_| route.device == device);
            (next.entry(route.mask).or_default()).insert(route.network, mac.copied());
            (best.entry(route.mask).or_default()).insert(route.network, route);
        }
        let hosts = next.entry(u32::MAX).or_default();
        for (address, mac) in neighbours {
            let (address, mut longest_first) = (address.to_bits(), best.iter().rev());
            let route = longest_first.find_map(|(mask, routes)| routes.get(&(address & mask)));
            if route.is_some_and(|route| route.device == device && route.gateway.is_unspecified()) {
                hosts.insert(address, Some(mac));
            }
        }
        hosts.extend((self.own_addresses.iter()).map(|(_, own)| (own.to_bits(), None)));
        next.entry(0xff << 24).or_default().insert(127 << 24, None);
        Some(Hops {
            device_mac: self.mac_of(device)?,
            source: source.octets(),
            next,
        })
    }
}

fn parse_route(line: &str) -> Option<KernelRoute> {
    let fields = Vec::from_iter(line.split_whitespace());
    let &[device, network, gateway, _, _, _, metric, mask, ..] = &fields[..] else {
        return None;
    };
    let address = |hex| {
        Some(Ipv4Addr::from(
            u32::from_str_radix(hex, 16).ok()?.to_ne_bytes(),
        ))
    };
    Some(KernelRoute {
        device: device.to_owned(),
        network: address(network)?.to_bits(),
        mask: address(mask)?.to_bits(),
        gateway: address(gateway)?,
        metric: metric.parse().unwrap_or(u32::MAX),
    })
}

/// `None` for one that has not answered.
fn parse_neighbour(line: &str) -> Option<(String, Ipv4Addr, Mac)> {
    let fields = Vec::from_iter(line.split_whitespace());
    let &[address, _, flags, mac, _, device] = &fields[..] else {
        return None;
    };
    let flags = i32::from_str_radix(flags.strip_prefix("0x")?, 16).ok()?;
    let [_, _, mac @ ..] = (u64::from_str_radix(&mac.replace(':', ""), 16).ok()?).to_be_bytes();
    (flags & libc::ATF_COM != 0).then_some((device.to_owned(), address.parse().ok()?, mac))
}

#[cfg(target_endian = "little")]
#[test]
fn the_longest_route_with_the_least_metric_names_the_neighbour() {
    let mut network = Network::parse(
        "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT
         eth0 00000000 FE0200C0 0003 0 0 100 00000000 0 0 0
         eth1 00000000 0100000A 0003 0 0 200 00000000 0 0 0
         eth1 0000000A 00000000 0001 0 0 0 000000FF 0 0 0
         eth0 000200C0 00000000 0001 0 0 0 00FFFFFF 0 0 0
         eth0 006433C6 070200C0 0003 0 0 0 00FFFFFF 0 0 0
         * 007100CB 00000000 0201 0 0 0 00FFFFFF 0 0 0",
        "IP address HW type Flags HW address Mask Device
         192.0.2.254 0x1 0x2 02:00:00:00:00:fe * eth0
         192.0.2.7 0x1 0x2 02:00:00:00:00:07 * eth0
         192.0.2.8 0x1 0x0 00:00:00:00:00:00 * eth0
         10.0.0.1 0x1 0x2 02:00:00:00:01:01 * eth1",
    );
    network.own_macs = vec![("eth1".into(), [1; 6]), ("eth0".into(), [4; 6])];
    let (inner, outer) = ([10, 0, 0, 2], [192, 0, 2, 1]);
    network.own_addresses = vec![("eth1".into(), inner.into()), ("eth0".into(), outer.into())];
    assert_eq!(network.device_for(inner.into()), Some("eth1"));
    assert_eq!(network.device_for(Ipv4Addr::UNSPECIFIED), Some("eth0"));
    let hops = network.hops("eth0", Ipv4Addr::UNSPECIFIED).unwrap();
    assert_eq!((hops.source, hops.device_mac), (outer, [4; 6]));
    for (address, last_byte) in [
        ("198.18.0.1", Some(0xfe)),
        ("192.0.2.7", Some(7)),
        ("198.51.100.9", Some(7)),
        ("192.0.2.8", None),
        ("192.0.2.1", None),
        ("10.0.0.1", None),
        ("203.0.113.5", None),
        ("127.0.1.1", None),
    ] {
        let mac = hops.to(address.parse().unwrap());
        assert_eq!(mac.map(|mac| mac[5]), last_byte, "{address}");
    }
}
