//! Keeps `worldkeep backup --follow` running, whose file is the audit's record of what committed.

use crate::children::Child;
use anyhow::{Context, Result, bail};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Command, Stdio};
use worldkeep_config::{NodeConfig, Peers};

pub struct Recorder {
    pub file: PathBuf,
    _process: Child,
    /// Kept open, so that the process may go on printing.
    _output: BufReader<ChildStdout>,
}

impl Recorder {
    /// Returns once the file holds the whole world, so that it misses nothing that commits later.
    pub fn start(program: &Path, keys: &Path, peers: Peers, directory: &Path) -> Result<Self> {
        let [config, file, log] =
            ["recorder.toml", "history.backup", "recorder.log"].map(|name| directory.join(name));
        NodeConfig {
            peers,
            ..NodeConfig::edge(std::path::absolute(keys)?)
        }
        .save(&config)?;
        let mut command = Command::new(program);
        command
            .arg("backup")
            .arg(&file)
            .arg("--config")
            .arg(config)
            .arg("--follow");
        let mut process = Child::spawn(command.stdout(Stdio::piped()).stderr(File::create(&log)?))?;
        let mut output = BufReader::new(process.stdout.take().context("no standard output")?);
        let mut line = String::new();
        while !line.starts_with("image complete") {
            line.clear();
            if output.read_line(&mut line)? == 0 {
                bail!(
                    "the backup ended early:\n{}",
                    std::fs::read_to_string(&log)?
                );
            }
        }
        Ok(Self {
            file,
            _process: process,
            _output: output,
        })
    }
}
