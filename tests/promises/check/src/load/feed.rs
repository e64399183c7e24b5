//! Follows `worldkeep changes`, as a program that feeds another database would.

use crate::client::http::{cell, list, number};
use crate::cluster::{Cluster, EDGE};
use crate::record::{Feed, Line, Row, Table};
use crate::target::eventually;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Stdio};

pub struct Follower {
    child: Child,
    output: BufReader<File>,
    unfinished: String,
    lines: Vec<Line>,
    /// The last line's.
    term: u64,
}

impl Follower {
    pub fn start(cluster: &Cluster) -> Result<Follower> {
        Follower::after(cluster, Vec::new(), 0)
    }

    fn after(cluster: &Cluster, lines: Vec<Line>, term: u64) -> Result<Follower> {
        let mut command = cluster.target.command(&["changes", "--follow", "--config"]);
        command.arg(cluster.nodes[EDGE].config());
        if let Some(last) = lines.last() {
            command.args([format!("--after={}", last.offset), format!("--term={term}")]);
        }
        let path = cluster.directory.join("changes");
        let child = command
            .stdout(File::create(&path)?)
            .stderr(Stdio::piped())
            .spawn()?;
        Ok(Follower {
            child,
            output: BufReader::new(File::open(path)?),
            unfinished: String::new(),
            lines,
            term,
        })
    }

    /// Kills the command, and starts it again from the last whole line that was handled.
    pub fn restart(mut self, cluster: &Cluster) -> Result<Follower> {
        self.read()?;
        let (lines, term) = (std::mem::take(&mut self.lines), self.term);
        drop(self);
        Follower::after(cluster, lines, term)
    }

    pub fn finish(mut self, due: u64) -> Result<Feed> {
        // A feed that is stuck is for the verdict to report.
        let caught_up = eventually("the feed has caught up", || {
            let read = self.read();
            ensure!(read.is_err() || self.lines.last().is_some_and(|line| line.offset >= due));
            Ok(read)
        });
        caught_up.unwrap_or(Ok(()))?;
        Ok(Feed {
            lines: std::mem::take(&mut self.lines),
            due,
        })
    }

    fn read(&mut self) -> Result<()> {
        if let Some(status) = self.child.try_wait()? {
            let mut said = String::new();
            self.child
                .stderr
                .take()
                .context("it has ended")?
                .read_to_string(&mut said)?;
            anyhow::bail!("`changes --follow` ended with {status}: {said}");
        }
        while self.output.read_line(&mut self.unfinished)? > 0 && self.unfinished.ends_with('\n') {
            let json: Value = serde_json::from_str(&std::mem::take(&mut self.unfinished))?;
            self.term = number(&json["term"])?;
            self.lines
                .push(line(&json).with_context(|| json.to_string())?);
        }
        Ok(())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn line(json: &Value) -> Result<Line> {
    let mut line = Line {
        offset: number(&json["offset"])?,
        nonce: None,
        rows: Vec::new(),
        events: Vec::new(),
    };
    for change in list(&json["changes"])? {
        let row = |side: &str, columns: &[&str]| -> Result<Option<Row>> {
            let cells = || {
                columns
                    .iter()
                    .map(|name| cell(&change[side], name))
                    .collect()
            };
            change[side].is_object().then(cells).transpose()
        };
        let (table, columns): (_, &[&str]) = match change["table"].as_str() {
            Some("account") => (Table::Account, &["id", "zone", "gold"]),
            Some("seat") => (Table::Seat, &["who", "zone"]),
            Some("note") => (Table::Note, &["id", "zone", "text"]),
            Some("secret") => (Table::Secret, &["id", "owner", "value"]),
            Some("register") => (Table::Register, &["id", "value"]),
            Some("ballast") => (Table::Ballast, &["slot", "data"]),
            Some("entry") => {
                line.nonce = Some(cell(&change["after"], "nonce")?);
                continue;
            }
            Some("paid") => {
                line.events
                    .extend(row("event", &["payer", "payee", "amount"])?);
                continue;
            }
            _ => continue,
        };
        line.rows
            .push((table, row("before", columns)?, row("after", columns)?));
    }
    Ok(line)
}
