//! The command that keeps a world's archive.

use super::node::signal;
use super::{Cluster, EDGE};
use crate::target::eventually;
use anyhow::{Context, Result, bail, ensure};
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

pub struct Archive {
    pub place: PathBuf,
    command: Command,
    process: Option<Child>,
}

impl Archive {
    /// It reaches the voters through the edge's relays, so it is cut off whenever the edge is.
    pub fn new(cluster: &Cluster) -> Result<Archive> {
        let place = cluster.directory.join("archive");
        let mut command = cluster.target.command(&["archive", "--config"]);
        command
            .args([&cluster.nodes[EDGE].config(), &place])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(place.with_extension("log"))?);
        Ok(Archive {
            place,
            command,
            process: None,
        })
    }

    /// Starts it or wakes it.
    pub fn mend(&mut self) -> Result<()> {
        self.check_alive()?;
        match &self.process {
            Some(child) => signal(child, libc::SIGCONT),
            None => self.process = Some(self.command.spawn()?),
        }
        Ok(())
    }

    pub fn pause(&self) {
        (self.process.iter()).for_each(|child| signal(child, libc::SIGSTOP));
    }

    pub fn kill(&mut self) -> Result<()> {
        self.check_alive()?;
        if let Some(mut child) = self.process.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// It must then hold all that has been confirmed, and have met no gap.
    pub fn stop(&mut self) -> Result<()> {
        self.check_alive()?;
        let child = self.process.as_mut().context("the archive is down")?;
        signal(child, libc::SIGTERM);
        let status = eventually("the archive ends", || {
            child.try_wait()?.context("it still runs")
        })?;
        self.process = None;
        ensure!(status.success(), "the archive ended with {status}");
        Ok(())
    }

    fn check_alive(&mut self) -> Result<()> {
        match self.process.as_mut().map(Child::try_wait).transpose()? {
            Some(Some(status)) => bail!("the archive ended unasked, with {status}"),
            _ => Ok(()),
        }
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
