//! Finds ports that stay free for both TCP and UDP.

use anyhow::{Context, Result};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

/// Below those that Linux gives out. A client's UDP socket takes its port on every address.
const PORTS: Range<u32> = 20_000..32_000;

pub fn listen(host: Ipv4Addr) -> Result<TcpListener> {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next = |_| {
        let count = TRIED.fetch_add(1, Ordering::Relaxed) + std::process::id();
        let address = (host, (PORTS.start + count % PORTS.len() as u32) as u16);
        TcpListener::bind(address).ok()
    };
    (PORTS.into_iter().find_map(next)).with_context(|| format!("no port is free on {host}"))
}
