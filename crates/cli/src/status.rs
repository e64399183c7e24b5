//! Commands that only look: `status`, `console` and `logs`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, ApiError, Fleet, FleetError, ModuleLine};

use crate::survival;
use crate::target::Target;
use crate::terminal::{output_is_closed, print_table, printable_line, progress};

const FOLLOW_PERIOD: Duration = Duration::from_millis(250);
const LOGS_TIMEOUT: Duration = Duration::from_secs(2);
const HEADER: [&str; 10] = [
    "NODE", "ROLE", "TERM", "OFFSET", "CHECKSUM", "ROWS", "CLIENTS", "MEMORY", "VERSION", "STATE",
];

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
            let rows = answers.map(|(node, status)| row(node, status));
            let header = HEADER.map(str::to_owned).to_vec();
            let mut table = Vec::from_iter([header].into_iter().chain(rows));
            add_places(&mut table, &statuses);
            print_table(&table);
            for line in survival::lines(statuses.iter().flatten()) {
                show!("{}", printable_line(&line));
            }
            if let Some(line) = crate::upgrade::describe(statuses.iter().flatten()) {
                show!("{line}");
            }
            let newest = statuses
                .iter()
                .flatten()
                .max_by_key(|it| (it.serving, it.log_released));
            for line in newest.map(memory_lines).unwrap_or_default() {
                show!("{line}");
            }
            if newest.is_some_and(|it| it.has_faulty_engine) {
                show!("{}", worldkeep_admin::Status::FAULTY_ENGINE);
            }
            if statuses.iter().flatten().any(is_too_small_voter)
                && let Some(line) = newest.filter(|it| it.serving).and_then(needed_memory)
            {
                show!("{line}");
            }
            let urls = fleet.nodes.iter().map(Api::url);
            let answered = urls
                .zip(&statuses)
                .filter_map(|(url, it)| Some((url, it.as_ref().ok()?)));
            for line in crate::headroom::lines(&Vec::from_iter(answered)) {
                show!("{line}");
            }
            if statuses.iter().flatten().any(|it| it.has_one_voter) {
                show!("{}", worldkeep_admin::Status::ONE_VOTER);
            }
        }
        fleet.check_one_world(&statuses)?;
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
        ensure!(
            !statuses.iter().flatten().any(|status| status.disks_full),
            "every call is refused, since the voters' disks are full; free some space"
        );
        Ok(())
    }
}

/// Adds a column before the last, if any node names its zone or region.
fn add_places(table: &mut [Vec<String>], statuses: &[Result<worldkeep_admin::Status, ApiError>]) {
    let place = |it: &worldkeep_admin::Status| survival::place(&it.region, &it.zone);
    if statuses.iter().flatten().any(|it| place(it).is_some()) {
        let places = (statuses.iter()).map(|it| it.as_ref().ok().and_then(place));
        for (row, place) in table
            .iter_mut()
            .zip([Some("PLACE".into())].into_iter().chain(places))
        {
            row.insert(row.len() - 1, place.unwrap_or("-".into()));
        }
    }
}

fn is_too_small_voter(status: &worldkeep_admin::Status) -> bool {
    let awaited = status.waiting_for.as_ref().filter(|_| status.id.is_some());
    awaited.is_some_and(|it| it.starts_with(worldkeep_node::MORE_MEMORY))
}

fn needed_memory(serving: &worldkeep_admin::Status) -> Option<String> {
    let limit = worldkeep_state::MemoryLimit::least_for(serving.world_bytes as usize)?;
    Some(format!(
        "A voter needs at least {} MiB for this world, and may need more to apply a large publish \
         or transaction that it missed. Restart it once it has more.",
        limit.voter_bytes().div_ceil(1 << 20)
    ))
}

fn memory_lines(status: &worldkeep_admin::Status) -> Vec<String> {
    let (mut lines, cap) = (Vec::new(), status.module_reserved_bytes >> 20);
    if status.module_secured_bytes < status.module_reserved_bytes && status.world_bytes_max > 0 {
        lines.push(format!(
            "The voters have no room for the module's memory cap of {cap} MiB, so large tables may \
             not grow. Declare a lower `memory_mib` in `module!`, or give the voters more memory."
        ));
    } else if cap > 0 {
        lines.push(format!(
            "The module's memory cap of {cap} MiB is reserved for its derived data."
        ));
    }
    lines.extend(
        status
            .growth_limited_by
            .iter()
            .map(|it| format!("Note that {it}.")),
    );
    lines
}

fn row(node: &Api, status: &Result<worldkeep_admin::Status, ApiError>) -> Vec<String> {
    let mut row = vec![node.url().to_owned()];
    let status = match status {
        Ok(status) => status,
        Err(error) => {
            return [
                row,
                vec!["-".to_owned(); HEADER.len() - 2],
                vec![error.to_string()],
            ]
            .concat();
        }
    };
    let role = status.role.name();
    row.push(
        status
            .id
            .map_or(role.to_owned(), |id| format!("{role} {id}")),
    );
    row.extend([
        status.full_term.clone(),
        status.offset.to_string(),
        status.checksum.clone(),
    ]);
    row.extend([
        status.rows.to_string(),
        status.clients.to_string(),
        format!("{} MiB", status.rss_bytes >> 20),
        format!("{}+{}", status.version, status.commit),
    ]);
    let mut notes = vec![match status {
        _ if !status.serving => format!("waiting for {}", status.awaited()),
        _ if status.draining => "draining".into(),
        _ => "serving".into(),
    }];
    if status.serving && status.lacks_logic {
        notes.push("it has not compiled the module".into());
    }
    if status.held {
        notes.push("the world is held until `worldkeep open`".into());
    }
    if status.disk_low {
        notes.push("its disk is nearly full".into());
    }
    let out = status.voters.iter().filter(|voter| voter.is_out);
    notes.extend(out.map(|voter| format!("voter {} is out until it answers", voter.id)));
    let silent = (status.voters.iter()).filter(|voter| voter.is_silent() && !voter.is_out);
    notes.extend(silent.map(|voter| format!("voter {} is silent", voter.id)));
    if status.has_empty_seat() {
        notes.push("a seat is empty until `worldkeep replace-voter` fills it".into());
    }
    if status.lacks_ready_spare() {
        let spares = status.spares.iter();
        notes.extend(spares.map(|spare| format!("the spare, voter {}, is not ready", spare.id)));
    }
    if status.is_file_outdated {
        notes.push("its file still lists the voters from before the promotion".into());
    }
    if status.is_outgrown {
        notes.push("it has too little memory for the world to grow if it takes a seat".into());
    }
    notes.extend(status.erased.clone());
    notes.extend(status.memory_refusal.clone());
    if let Some(progress) = status.publish_progress {
        notes.push(format!("a publish is {:.0}% prepared", progress * 100.0));
    }
    match (status.damage_found, status.damage_unrepaired) {
        (0, _) => {}
        (found, 0) => notes.push(format!("damage to its disk was repaired ({found} found)")),
        (found, _) => notes.push(format!("its disk is damaged ({found} found)")),
    }
    let error = status.clock_error_seconds;
    if error.abs() > worldkeep_cluster::CLOCK_ERROR_MAX.as_secs_f64() {
        notes.push(format!(
            "its clock differs from the others by {error:+.0} s"
        ));
    }
    row.push(notes.join("; "));
    row
}

pub fn console(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let node = match fleet.voter() {
        // The page would reach nodes that have turned this command away.
        Err(FleetError::Api(error @ ApiError::Refused { status: 421, .. })) => bail!(error),
        voter => voter.unwrap_or(&fleet.nodes[0]),
    };
    progress("This link holds an administrator's token. Do not share it.");
    show!("{}", fleet.console_link(node));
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
        let mut tail = ModuleLogTail::new(fleet);
        loop {
            tail.new_lines().iter().for_each(|line| show!("{line}"));
            tail.check_signed_in()?;
            if !self.follow || output_is_closed() {
                return Ok(());
            }
            std::thread::sleep(FOLLOW_PERIOD);
        }
    }
}

/// Logic logs on whichever voter is the primary, so this reads them all.
pub struct ModuleLogTail {
    nodes: Vec<NodeLog>,
}

struct NodeLog {
    node: Api,
    /// The time of the last line from it.
    after: i64,
    /// The first reading is of the latest lines, however many came before them.
    was_asked: bool,
    /// Why the last attempt to read it failed.
    failure: Option<ApiError>,
}

impl ModuleLogTail {
    pub fn new(fleet: Fleet) -> Self {
        let nodes = fleet.nodes.iter().map(|node| NodeLog {
            node: node.with_timeout(LOGS_TIMEOUT),
            after: 0,
            was_asked: false,
            failure: None,
        });
        Self {
            nodes: nodes.collect(),
        }
    }

    /// A node that does not answer is reported once, and asked again the next time.
    pub fn new_lines(&mut self) -> Vec<String> {
        let mut lines: Vec<_> = self.nodes.iter_mut().flat_map(NodeLog::read).collect();
        lines.sort_by_key(|line| line.time);
        lines.iter().map(format_line).collect()
    }

    /// Waiting does not cure a token that is refused.
    fn check_signed_in(&self) -> Result<()> {
        for log in &self.nodes {
            if let Some(
                error @ ApiError::Refused {
                    status: 401 | 403, ..
                },
            ) = &log.failure
            {
                bail!("{} refuses the token: {error}", log.node.url());
            }
        }
        Ok(())
    }
}

impl NodeLog {
    fn read(&mut self) -> Vec<ModuleLine> {
        let url = self.node.url();
        let was_asked = std::mem::replace(&mut self.was_asked, true);
        match (self.node).get::<Vec<ModuleLine>>(&format!("/v1/admin/logs?after={}", self.after)) {
            Ok(lines) => {
                if self.failure.take().is_some() {
                    progress(&format!("{url} answers again"));
                }
                if was_asked && lines.len() >= ModuleLine::KEPT_MAX {
                    progress(&format!(
                        "warning: {url} logs faster than it is read, so lines may be missing"
                    ));
                }
                self.after = lines.last().map_or(self.after, |line| line.time);
                lines
            }
            Err(error) => {
                if self.failure.is_none() {
                    progress(&printable_line(&format!(
                        "warning: cannot read the log of {url}: {error}"
                    )));
                }
                self.failure = Some(error);
                Vec::new()
            }
        }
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
    let failed_at = line.caller.as_ref().zip(line.after_offset);
    let failed_at =
        failed_at.map(|(caller, offset)| format!(" (caller {caller}, after offset {offset})"));
    printable_line(&format!(
        "{clock} {:5} {}: {}{}",
        line.level,
        line.source,
        line.text,
        failed_at.unwrap_or_default()
    ))
}
