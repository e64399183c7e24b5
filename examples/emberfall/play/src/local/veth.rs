//! Puts the nodes and the bots into two new network namespaces, with a veth pair for each node.
//!
//! AF_XDP needs a device with queues, which loopback is not. The namespaces have no names, so they
//! end with the run's processes.

use crate::machine::Cpus;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;
use std::process::Command;

const NODE_END: u8 = 1;
const BOTS_END: u8 = 2;
/// More than there are bots, whose UDP and TCP sockets each take one.
const BOTS_PORTS: &str = "1024 65535";

pub struct Veth {
    of_nodes: File,
    of_bots: File,
}

impl Veth {
    /// Leaves this thread, and all that it starts, on the nodes' side.
    pub fn lay(nodes: usize, queues: usize) -> Result<Self> {
        let nodes = u8::try_from(nodes).context("too many nodes for veth pairs")?;
        let of_bots = namespace::enter_new()?;
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", BOTS_PORTS)?;
        let veth = Veth {
            of_bots,
            of_nodes: namespace::enter_new()?,
        };
        ip("link set lo up")?;
        let bots = format!(
            "/proc/{}/fd/{}",
            std::process::id(),
            veth.of_bots.as_raw_fd()
        );
        for node in 0..nodes {
            let device = device(node);
            let end = format!("name {device} numtxqueues {queues} numrxqueues {queues}");
            ip(&format!("link add {end} type veth peer {end} netns {bots}"))?;
            let raise = |end| {
                ip(&format!(
                    "address add {}/24 dev {device}",
                    address(node, end)
                ))?;
                ip(&format!("link set {device} up"))
            };
            raise(NODE_END)?;
            veth.among_bots(|| raise(BOTS_END))?;
        }
        Ok(veth)
    }

    /// The pairs that another run has laid between these processes. It leaves this thread likewise.
    pub fn between(node: u32, worker: u32) -> Result<Self> {
        let open = |process| File::open(format!("/proc/{process}/ns/net"));
        let (of_nodes, of_bots) = (open(node)?, open(worker)?);
        namespace::enter(&of_nodes)?;
        Ok(Veth { of_nodes, of_bots })
    }

    /// Runs `start` on the bots' side, so that the processes which it starts stay there.
    pub fn among_bots<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        namespace::enter(&self.of_bots)?;
        let started = start();
        namespace::enter(&self.of_nodes)?;
        started
    }

    pub fn address_of(node: usize) -> IpAddr {
        address(node as u8, NODE_END).into()
    }

    #[cfg(not(target_os = "linux"))]
    pub fn receive_on(&self, _: &Cpus) -> Result<()> {
        Ok(())
    }
}

/// Divides the bots' CPUs into those for their own threads and those for receiving, which would
/// starve a bot on the same CPU.
pub fn divide(cpus: &Cpus) -> (Cpus, Cpus) {
    let receiving = cpus.count().div_ceil(4);
    let own = cpus.count() - receiving;
    (cpus.part(0, own.max(1)), cpus.part(own, receiving))
}

/// This side's ends of the pairs.
pub fn devices() -> Result<Vec<String>> {
    let table = std::fs::read_to_string("/proc/thread-self/net/dev")?;
    let is_there = |name: &String| table.contains(&format!("{name}:"));
    Ok((0..=u8::MAX).map(device).take_while(is_there).collect())
}

fn device(node: u8) -> String {
    format!("node{node}")
}

fn address(node: u8, end: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 61, node, end)
}

fn ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip").args(arguments.split(' ')).status();
    let status = status.context("veth pairs need the `ip` program, from iproute2")?;
    ensure!(status.success(), "`ip {arguments}` failed");
    Ok(())
}

#[cfg(target_os = "linux")]
mod namespace {
    use anyhow::{Context, Result};
    use rustix::thread::{self, LinkNameSpaceType, UnshareFlags};
    use std::fs::File;
    use std::os::fd::AsFd;

    pub fn enter_new() -> Result<File> {
        // SAFETY: only unsharing the table of files could confuse other threads.
        unsafe { thread::unshare_unsafe(UnshareFlags::NEWNET) }
            .context("cannot make a network namespace; run as root")?;
        Ok(File::open("/proc/thread-self/ns/net")?)
    }

    pub fn enter(namespace: &File) -> Result<()> {
        let kind = Some(LinkNameSpaceType::Network);
        Ok(thread::move_into_link_name_space(namespace.as_fd(), kind)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod namespace {
    use anyhow::Result;
    use std::fs::File;

    pub fn enter_new() -> Result<File> {
        anyhow::bail!("veth pairs need Linux")
    }

    pub fn enter(_: &File) -> Result<()> {
        enter_new().map(drop)
    }
}
