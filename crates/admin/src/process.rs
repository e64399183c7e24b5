//! One node's process, and ports that stay its own across restarts.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

#[cfg(unix)]
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use socket2::{Domain, Socket, Type};

/// Below the ports that systems hand out, since a node's UDP port cannot be held for it, and any
/// client's socket could be given it. Above those that browsers refuse.
const PORTS: Range<u16> = 11_000..20_000;

/// A loopback port for TCP and UDP. On Linux no other process can reserve it while this lives, so a
/// node can be restarted on it even on a busy machine.
#[derive(Debug)]
pub struct ReservedPort {
    pub address: SocketAddr,
    _holder: Option<Socket>,
}

impl ReservedPort {
    /// Reserves any free port.
    pub fn any() -> io::Result<Self> {
        // Taking them in turn leaves a port unused for long after its node has gone.
        static NEXT: LazyLock<AtomicUsize> =
            LazyLock::new(|| fastrand::usize(..PORTS.len()).into());
        for _ in PORTS {
            let turn = NEXT.fetch_add(1, Ordering::Relaxed) % PORTS.len();
            match Self::new(PORTS.start + turn as u16) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                reserved => return reserved,
            }
        }
        let problem = format!("every loopback port in {PORTS:?} is in use");
        Err(io::Error::new(io::ErrorKind::AddrInUse, problem))
    }

    fn new(port: u16) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let holder = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // In this order the bind fails beside another holder, and the node's listener's does not.
        holder.bind(&address.into())?;
        holder.set_reuse_address(true)?;
        UdpSocket::bind(address)?;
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
        // The parent stops the nodes.
        worldkeep_system::shield_from_ctrl_c(&mut command)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log);
        command.spawn().map(Self)
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// Returns from [`Signal::STOP`] only once it has taken effect. On a busy machine, a process
    /// can run on for a while.
    #[cfg(unix)]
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

#[test]
fn a_port_that_is_taken_for_udp_is_not_reserved() {
    let other = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let refusal = ReservedPort::new(other.local_addr().unwrap().port()).unwrap_err();
    assert_eq!(refusal.kind(), io::ErrorKind::AddrInUse);
}

#[cfg(target_os = "linux")]
#[test]
fn a_reserved_port_takes_a_listener_but_no_second_reservation() {
    let port = ReservedPort::any().unwrap();
    for _restart in 0..2 {
        let refusal = ReservedPort::new(port.address.port()).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AddrInUse);
        std::net::TcpListener::bind(port.address).unwrap();
    }
}
