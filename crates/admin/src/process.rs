//! One node's process, and ports that stay its own across restarts.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use socket2::{Domain, Socket, Type};

/// A loopback port chosen by the system. On Linux nothing but a listener with `SO_REUSEADDR` can
/// take it while this lives, so a node can be restarted on it even on a busy machine.
#[derive(Debug)]
pub struct ReservedPort {
    pub address: SocketAddr,
    _holder: Option<Socket>,
}

impl ReservedPort {
    /// Reserves any free port. It is free for UDP too, though that cannot be held for a node.
    pub fn any() -> io::Result<Self> {
        // These are held until the end, so that the system offers none twice.
        let mut unfit = Vec::new();
        loop {
            let port = Self::any_for_tcp()?;
            match UdpSocket::bind(port.address) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => unfit.push(port),
                udp => return udp.map(|_| port),
            }
        }
    }

    fn any_for_tcp() -> io::Result<Self> {
        let holder = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        holder.set_reuse_address(true)?;
        holder.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        let address = holder.local_addr()?.as_socket().expect("an IP socket");
        Ok(Self {
            address,
            _holder: cfg!(target_os = "linux").then_some(holder),
        })
    }
}

/// Killed when dropped. It also ends by itself if this process dies, since its standard input closes.
pub(crate) struct NodeProcess(Child);

impl NodeProcess {
    pub fn spawn(binary: &Path, config: &Path, log: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(binary);
        command.arg("node").arg(config).arg("--until-stdin-closes");
        // Its own group, so that a terminal's Ctrl-C reaches only the parent, which stops the nodes.
        command
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        command.spawn().map(Self)
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// Returns from [`Signal::STOP`] only once it has taken effect. On a busy machine, a process
    /// can run on for a while.
    pub fn signal(&mut self, signal: Signal) {
        // Once the child was reaped, its number may belong to another process.
        if self.exit_status().is_some() {
            return;
        }
        let pid = Pid::from_child(&self.0);
        _ = rustix::process::kill_process(pid, signal);
        if signal == Signal::STOP {
            let changes = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            _ = rustix::process::waitid(WaitId::Pid(pid), changes);
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_reserved_port_is_free_for_udp_too() {
    let bind = |_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let others = Vec::from_iter((0..200).map(bind));
    let taken = Vec::from_iter(others.iter().map(|other| other.local_addr().unwrap()));
    for _ in 0..3000 {
        assert!(!taken.contains(&ReservedPort::any().unwrap().address));
    }
}
