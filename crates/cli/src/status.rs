//! Commands that only look: `status`, `console` and `logs`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, ApiError, Fleet, ModuleLine};

use crate::target::Target;
use crate::terminal::{print_table, printable, progress};

const FOLLOW_PERIOD: Duration = Duration::from_millis(250);
const LOGS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Status {
    /// Print one object for each node, with every figure
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let fleet = self.target.fleet()?;
        let statuses = fleet.statuses();
        let answers = fleet.nodes.iter().zip(&statuses);
        if self.json {
            for (node, status) in answers {
                let mut object = status.as_ref().map_or_else(
                    |error| json!({ "error": error.to_string() }),
                    |status| json!(status),
                );
                object["url"] = node.url().into();
                show!("{object}");
            }
        } else {
            let header = [
                "NODE", "ROLE", "TERM", "OFFSET", "CHECKSUM", "ROWS", "CLIENTS", "MEMORY", "STATE",
            ];
            let rows = answers.map(|(node, status)| row(node, status));
            print_table(
                &[header.map(str::to_owned).to_vec()]
                    .into_iter()
                    .chain(rows)
                    .collect::<Vec<_>>(),
            );
        }
        let serving = statuses
            .iter()
            .flatten()
            .filter(|status| status.serving)
            .count();
        ensure!(
            serving == statuses.len(),
            "{serving} of {} nodes are serving",
            statuses.len()
        );
        Ok(())
    }
}

fn row(node: &Api, status: &Result<worldkeep_admin::Status, ApiError>) -> Vec<String> {
    let mut row = vec![node.url().to_owned()];
    let status = match status {
        Ok(status) => status,
        Err(error) => return [row, vec!["-".to_owned(); 7], vec![error.to_string()]].concat(),
    };
    let role = status.role.name();
    row.push(
        status
            .id
            .map_or(role.to_owned(), |id| format!("{role} {id}")),
    );
    row.extend([
        status.term.to_string(),
        status.offset.to_string(),
        status.checksum.clone(),
    ]);
    row.extend([
        status.rows.to_string(),
        status.clients.to_string(),
        format!("{} MiB", status.rss_bytes >> 20),
    ]);
    let state = match status {
        _ if !status.serving => status.waiting_for.as_deref().unwrap_or("loading the world"),
        _ if status.draining => "draining",
        _ => "serving",
    };
    row.push(format!(
        "{state}{}",
        if status.disk_low {
            "; its disk is nearly full"
        } else {
            ""
        }
    ));
    row
}

/// The token travels after the `#`, which a browser sends to no server.
pub fn console(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let node = fleet.voter().unwrap_or(&fleet.nodes[0]);
    let nodes: String = fleet
        .nodes
        .iter()
        .map(|node| format!("&node={}", node.url()))
        .collect();
    progress("This link holds an administrator's token. Do not share it.");
    show!(
        "{}/console#token={}{nodes}",
        node.url(),
        node.token().unwrap_or_default()
    );
    Ok(())
}

#[derive(Args)]
pub struct Logs {
    /// Keep printing new lines
    #[arg(short, long)]
    follow: bool,
    #[command(flatten)]
    target: Target,
}

impl Logs {
    pub fn run(self) -> Result<()> {
        let fleet = self.target.fleet()?;
        fleet.voter()?;
        let mut tail = LogTail::new(fleet);
        loop {
            tail.new_lines().iter().for_each(|line| show!("{line}"));
            if !self.follow {
                return Ok(());
            }
            std::thread::sleep(FOLLOW_PERIOD);
        }
    }
}

/// Logic logs on whichever voter is the primary, so this reads them all.
pub struct LogTail {
    /// Each node, and the time of the last line from it.
    nodes: Vec<(Api, i64)>,
}

impl LogTail {
    pub fn new(fleet: Fleet) -> Self {
        Self {
            nodes: fleet
                .nodes
                .iter()
                .map(|node| (node.with_timeout(LOGS_TIMEOUT), 0))
                .collect(),
        }
    }

    /// Skips nodes that do not answer.
    pub fn new_lines(&mut self) -> Vec<String> {
        let mut lines: Vec<ModuleLine> = Vec::new();
        for (node, after) in &mut self.nodes {
            let fresh: Vec<ModuleLine> = node
                .get(&format!("/v1/admin/logs?after={after}"))
                .unwrap_or_default();
            *after = fresh.last().map_or(*after, |line| line.time);
            lines.extend(fresh);
        }
        lines.sort_by_key(|line| line.time);
        lines.iter().map(format_line).collect()
    }
}

fn format_line(line: &ModuleLine) -> String {
    let (seconds, millis) = (line.time / 1_000_000, line.time / 1000 % 1000);
    let clock = format!(
        "{:02}:{:02}:{:02}.{millis:03}Z",
        seconds / 3600 % 24,
        seconds / 60 % 60,
        seconds % 60
    );
    printable(&format!(
        "{clock} {:5} {}: {}",
        line.level, line.source, line.text
    ))
}
