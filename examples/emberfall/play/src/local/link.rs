//! `emberfall link`: gives other programs the link of `./run --veth`, so that they can be compared.

use super::veth::{self, Veth};
use crate::children::{self, Child};
use crate::machine::{self, Cpus};
use anyhow::{Context, Result, ensure};
use std::process::Command;
use std::time::Duration;

#[derive(clap::Args)]
pub struct LinkOptions {
    /// The bots' half of each packet runs on the other CPUs.
    #[arg(long, value_name = "LIST")]
    server_cpus: Cpus,
    /// A shell command to run on those CPUs, at 10.61.0.1, until the bots end.
    #[arg(long, value_name = "COMMAND")]
    server: Option<String>,
    /// The bots. Without --server, an older `emberfall run --veth`, which lays its own pairs.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

/// Returns whether the command succeeded.
pub fn link(options: &LinkOptions) -> Result<bool> {
    let bot_cpus = options.server_cpus.others().context("--server-cpus")?;
    let (bot_cpus, receiving_cpus) = veth::divide(&bot_cpus);
    let start = || Child::spawn(Command::new(&options.command[0]).args(&options.command[1..]));
    let Some(server) = &options.server else {
        let rest = receiving_cpus
            .others()
            .ok()
            .filter(|_| bot_cpus != receiving_cpus);
        let mut run = machine::on(rest.as_ref(), start)?;
        wait_for_pairs(&mut run)?.receive_on(&receiving_cpus)?;
        return Ok(run.wait()?.success());
    };
    let veth = Veth::lay(1, options.server_cpus.count())?;
    veth.receive_on(&receiving_cpus)?;
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("exec env {server}")]);
    let _server = options.server_cpus.during(|| Child::spawn(&mut shell))?;
    let mut bots = veth.among_bots(|| bot_cpus.during(start))?;
    Ok(bots.wait()?.success())
}

/// They are laid once the run has left this namespace, and has a worker in a third.
fn wait_for_pairs(run: &mut Child) -> Result<Veth> {
    let namespace = |process: u32| std::fs::read_link(format!("/proc/{process}/ns/net")).ok();
    loop {
        ensure!(run.try_wait()?.is_none(), "the command laid no veth pairs");
        for child in children::children_of(run.id()) {
            let child = child.as_raw_pid() as u32;
            let arguments = std::fs::read_to_string(format!("/proc/{child}/cmdline"));
            let is_worker = arguments.is_ok_and(|it| it.split('\0').nth(1) == Some("work"));
            let [own, nodes, bots] = [std::process::id(), run.id(), child].map(namespace);
            if is_worker && own != nodes && nodes != bots && bots != own {
                return Veth::between(run.id(), child);
            }
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}
