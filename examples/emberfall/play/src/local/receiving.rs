//! Moves the receiving half of each packet to the bots' CPUs, as a real network does.
//!
//! A veth device, like loopback, runs it on the sender's. But with GRO on at the bots' end and TSO
//! off at the servers', packets wait in a ring for a thread of the kernel, which can be placed.

use super::veth::Veth;
use crate::machine::Cpus;
use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::process::Command;

const SET_TSO: u32 = 0x1f;
const SET_GRO: u32 = 0x2c;
/// While packets keep coming, the thread looks this often, as a network card moderates its
/// interrupts. Otherwise the sender would pay for waking it.
const PERIOD_NANOS: u32 = 300_000;
const EMPTY_LOOKS: u32 = 20;

impl Veth {
    pub fn receive_on(&self, cpus: &Cpus) -> Result<()> {
        for device in self.among_bots(super::veth::devices)? {
            let others = receiving_threads(&device)?;
            set_feature(&device, SET_TSO, false)?;
            self.among_bots(|| {
                set_feature(&device, SET_GRO, true)?;
                // The machine's /sys shows only its first namespace.
                let script = format!(
                    "mount -t sysfs sysfs /sys; cd /sys/class/net/{device}; echo 1 >threaded
                     echo {PERIOD_NANOS} >gro_flush_timeout; echo {EMPTY_LOOKS} >napi_defer_hard_irqs"
                );
                let mut shell = Command::new("unshare");
                let status = shell.args(["--mount", "sh", "-ec", &script]).status()?;
                ensure!(status.success(), "cannot give {device} threads");
                Ok(())
            })?;
            let threads = &receiving_threads(&device)? - &others;
            ensure!(!threads.is_empty(), "cannot see the kernel's threads");
            for thread in threads {
                cpus.confine(Pid::from_raw(thread))?;
            }
        }
        Ok(())
    }
}

fn receiving_threads(device: &str) -> Result<BTreeSet<i32>> {
    let numbers = (std::fs::read_dir("/proc")?.flatten())
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let is_one = |number: &i32| {
        let name = std::fs::read_to_string(format!("/proc/{number}/comm"));
        name.is_ok_and(|name| name.starts_with(&format!("napi/{device}-")))
    };
    Ok(numbers.filter(is_one).collect())
}

/// As `ethtool --features` does.
fn set_feature(device: &str, command: u32, is_on: bool) -> Result<()> {
    let (socket, mut value) = (UdpSocket::bind("0.0.0.0:0")?, [command, is_on.into()]);
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| device.as_bytes().get(at).map_or(0, |&byte| byte as _)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_data: value.as_mut_ptr().cast(),
        },
    };
    // SAFETY: for these commands the kernel reads two words from `value`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()).context("cannot set a device's features"),
    }
}
