//! One node's process and disk.

use super::ports;
use crate::target::{bundled, eventually};
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

/// A little above the 256 MiB of free space below which a node refuses calls.
const SMALL_DISK: &str = r#"mount -t tmpfs -o size=320m none "$0" && exec "$@""#;

/// A node's number, and the address at which another node reaches it.
pub type Member = (u64, SocketAddr);

pub struct Node {
    /// `None` for an edge.
    pub id: Option<u64>,
    pub is_copy: bool,
    pub directory: PathBuf,
    pub clients: SocketAddr,
    pub peers: SocketAddr,
    /// The disk is a small file system, which lasts as long as the process.
    pub small_disk: bool,
    process: Option<Child>,
}

pub fn signal(child: &Child, signal: i32) {
    // SAFETY: `kill` touches no memory. The child has not been waited for, so the id is still its.
    unsafe { libc::kill(child.id() as i32, signal) };
}

fn in_mount_namespace() -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", SMALL_DISK]);
    command
}

pub fn small_disks_are_allowed() -> Result<()> {
    let directory = tempfile::tempdir()?;
    crate::target::run(in_mount_namespace().arg(directory.path()).arg("true")).map(drop)
}

impl Node {
    /// Each node has a loopback address to itself, so its ports stay free while it is down.
    pub fn new(id: Option<u64>, directory: PathBuf, host: Ipv4Addr) -> Result<Node> {
        fs::create_dir_all(directory.join("disk"))?;
        let (clients, peers) = (ports::listen(host)?, ports::listen(host)?);
        Ok(Node {
            id,
            is_copy: false,
            directory,
            clients: clients.local_addr()?,
            peers: peers.local_addr()?,
            small_disk: false,
            process: None,
        })
    }

    pub fn config(&self) -> PathBuf {
        self.directory.join("node.toml")
    }

    pub fn data(&self) -> PathBuf {
        self.directory.join("disk/data")
    }

    /// A fourth voter is the spare.
    pub fn configure(&self, voters: &[Member], copies: &[Member]) -> Result<()> {
        let role = match self.id {
            Some(id) => format!(
                "role = '{}'\nid = {id}\ndata = 'disk/data'\npeers.listen = '{}'",
                if self.is_copy { "copy" } else { "voter" },
                self.peers
            ),
            None => "role = 'edge'".into(),
        };
        let list = |members: &[Member]| {
            let entry = |(id, address): &Member| format!("{{ id = {id}, address = '{address}' }}");
            Vec::from_iter(members.iter().map(entry)).join(", ")
        };
        let (voters, spare) = voters.split_at(voters.len().min(3));
        let mut peers = format!("peers.voters = [{}]\n", list(voters));
        if !spare.is_empty() {
            peers += &format!("peers.spare = {}\n", list(spare));
        }
        if !copies.is_empty() {
            peers += &format!("peers.copies = [{}]\n", list(copies));
        }
        let text = format!(
            "{role}\nkeys = '../keys'\n{peers}clients.listen = '{}'\nclients.threads = 2\n",
            self.clients
        );
        Ok(fs::write(self.config(), text)?)
    }

    pub fn file_lists(&self, voter: u64) -> Result<bool> {
        Ok(fs::read_to_string(self.config())?.contains(&format!("{{ id = {voter},")))
    }

    /// Does nothing if it runs already.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_some() {
            return Ok(());
        }
        self.set_disk("")?;
        self.forget_unsynced()?;
        let mut command = Command::new(bundled("worldkeep"));
        if self.small_disk {
            command = in_mount_namespace();
            command
                .arg(self.directory.join("disk"))
                .arg(bundled("worldkeep"));
        }
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.directory.join("node.log"))?;
        command
            .args(["node", "--until-stdin-closes"])
            .arg(self.config());
        command
            .env("LD_PRELOAD", bundled("libpromises_disk.so"))
            .env("PROMISES_DISK", &self.directory);
        self.process = Some(
            command
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()?,
        );
        Ok(())
    }

    pub fn signal(&self, number: i32) {
        self.process.iter().for_each(|child| signal(child, number));
    }

    pub fn kill(&mut self) -> Result<()> {
        self.check_alive()?;
        if let Some(mut child) = self.process.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    fn exit_status(&mut self) -> Result<Option<ExitStatus>> {
        let status = self
            .process
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten();
        self.process.take_if(|_| status.is_some());
        Ok(status)
    }

    pub fn await_exit(&mut self) -> Result<ExitStatus> {
        eventually("a node ends by itself", || {
            self.exit_status()?.context("it still runs")
        })
    }

    pub fn check_alive(&mut self) -> Result<()> {
        if let Some(status) = self.exit_status()? {
            bail!(
                "the node in {:?} ended unasked, with {status}",
                self.directory
            );
        }
        let log = fs::read_to_string(self.directory.join("node.log")).unwrap_or_default();
        let panic = log
            .lines()
            .find(|line| line.starts_with("thread ") && line.contains("panicked"));
        ensure!(
            panic.is_none(),
            "the node in {:?}: {panic:?}",
            self.directory
        );
        Ok(())
    }

    /// See `tests/promises/disk` for the modes.
    pub fn set_disk(&self, mode: &str) -> Result<()> {
        fs::write(self.directory.join("mode.new"), mode)?;
        Ok(fs::rename(
            self.directory.join("mode.new"),
            self.directory.join("mode"),
        )?)
    }

    /// A file on the small disk, which only the node's own view of the mounts shows.
    pub fn filler(&self) -> Result<PathBuf> {
        let pid = self.process.as_ref().context("the node is down")?.id();
        Ok(format!("/proc/{pid}/root{}/disk/filler", self.directory.display()).into())
    }

    /// The notes of the preloaded library, each with the segment that it is about.
    fn unsynced_segments(&self) -> Result<Vec<(PathBuf, PathBuf)>> {
        let pair = |file: fs::DirEntry| {
            Some((
                file.path(),
                self.data()
                    .join(file.file_name().to_str()?.strip_prefix("unsynced-")?),
            ))
        };
        Ok(fs::read_dir(&self.directory)?
            .flatten()
            .filter_map(pair)
            .collect())
    }

    fn forget_unsynced(&self) -> Result<()> {
        for (notes, _) in self.unsynced_segments()? {
            fs::remove_file(notes)?;
        }
        Ok(())
    }

    /// Gives a dead node an empty disk, from which a power cut has nothing to take.
    pub fn wipe(&self) -> Result<()> {
        self.forget_unsynced()?;
        Ok(fs::remove_dir_all(self.data())?)
    }

    /// Takes all or part of each unsynced write from a dead node's log, and counts those writes.
    pub fn lose_unsynced(&self, rng: &mut Rng) -> Result<usize> {
        let mut writes = 0;
        for (notes, segment) in self.unsynced_segments()? {
            let segment = File::options().write(true).open(segment)?;
            for (offset, length) in fs::read_to_string(notes)?
                .lines()
                .filter_map(|line| line.split_once(' '))
            {
                let (offset, length): (u64, u64) = (offset.parse()?, length.parse()?);
                let kept = if rng.bool() { 0 } else { rng.u64(..length) };
                segment.write_all_at(&vec![0; (length - kept) as usize], offset + kept)?;
                writes += 1;
            }
        }
        Ok(writes)
    }

    /// The files of the data directory whose names start with `prefix`, oldest first.
    pub fn files(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let files = fs::read_dir(self.data())?.flatten().map(|file| file.path());
        let named = |path: &PathBuf| {
            path.extension().is_none()
                && path
                    .file_name()
                    .is_some_and(|name| name.to_string_lossy().starts_with(prefix))
        };
        let mut files: Vec<_> = files.filter(named).collect();
        files.sort();
        Ok(files)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(mut child) = self.process.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
