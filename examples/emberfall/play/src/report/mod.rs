//! The report of a run, as JSON and as a table.

mod faults;
mod summary;
mod validity;

use crate::audit::Findings;
use crate::clock::milliseconds;
use crate::coordinator::{Fault, LostWorker, Played, Usage};
use crate::latency::{NEVER_MS, Summary};
use crate::tally::{Class, Counts, Tally};
use crate::time_spent::TimeReport;
use crate::wire::Machine;
use faults::{FaultReport, Seconds};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use worldkeep_admin::Role;

#[derive(Debug, Serialize)]
pub struct Report {
    pub players: u32,
    pub seed: u64,
    pub rows: u64,
    pub voters: usize,
    pub edges: usize,
    pub logic: &'static str,
    pub seed_seconds: f64,
    pub login_seconds: f64,
    /// Of each player who came before the first phase.
    pub login_ms: Summary,
    /// The phases and faults in which the bots were the limit. Their times do not measure the cluster.
    pub invalid: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p99_before_faults_ms: Option<f64>,
    /// No latency is off by more than this because of the workers' clocks.
    pub clock_error_ms: f64,
    /// The same between two workers whose clocks are as well known as the middle one's.
    pub median_clock_error_ms: f64,
    /// The same for timers, which follow the primary's clock.
    pub timer_clock_error_ms: f64,
    pub audit: AuditReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub faults: Option<Vec<FaultReport>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rolling_restart: Option<RestartReport>,
    /// In any phase.
    pub players_stalled_share: f64,
    pub phases: Vec<PhaseReport>,
    pub reasons: BTreeMap<String, u64>,
    pub workers: Vec<WorkerReport>,
    /// Their players are in no figure, and their calls and caches were not audited.
    pub lost_workers: Vec<LostWorker>,
    pub absent_workers: usize,
}

#[derive(Debug, Serialize)]
pub struct RestartReport {
    pub at_seconds: f64,
    pub seconds: f64,
    pub ended_in_play: bool,
}

#[derive(Debug, Serialize)]
pub struct AuditReport {
    pub violations: u64,
    pub clients_checked: u64,
    pub clients_traced: u64,
    pub transactions_checked: u64,
    pub deliveries_checked: u64,
    pub trades_checked: u64,
    pub first_violations: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub seconds: f64,
    /// The worst class's p99.
    pub score_ms: f64,
    pub score_of_everyone_ms: f64,
    pub p99_by_second: Vec<f64>,
    pub outcome_ms: Summary,
    pub login_ms: Summary,
    pub catch_up_ms: Summary,
    pub calm_calls_refused_share: f64,
    pub players_stalled_share: f64,
    #[serde(flatten)]
    pub counts: Counts,
    pub elections: u64,
    pub frames: u64,
    pub server_cores: f64,
    pub server_rss_bytes: u64,
    pub outbox_bytes_max: u64,
    pub bytes_per_player_s: f64,
    pub wire_bytes_per_player_s: f64,
    pub packets_per_player_s: f64,
    pub packets_sent_per_player_s: f64,
    pub bytes_per_delivery: f64,
    pub latency_ms: BTreeMap<&'static str, Summary>,
    pub unhealthy_latency_ms: BTreeMap<&'static str, Summary>,
    pub bot_cores: f64,
    pub coordinator_machine_cores_used: f64,
    pub send_lag_ms: Summary,
    pub read_lag_ms: Summary,
    pub nodes: Vec<NodeReport>,
    pub inside: TimeReport,
}

#[derive(Debug, Serialize)]
pub struct NodeReport {
    pub url: String,
    /// At the start of the run.
    pub role: Role,
    pub cores: f64,
    pub cpus: u32,
    pub machine_cores_used: f64,
    pub machine_cores_stolen: f64,
    pub clients: u64,
    pub clients_by_second: Vec<Option<u64>>,
    pub rss_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct WorkerReport {
    pub machine: String,
    pub players: u32,
    pub cores: u32,
    /// In each phase.
    pub score_ms: Vec<f64>,
    pub worker_cores_used: Vec<f64>,
    pub machine_cores_used: Vec<f64>,
    pub machine_cores_stolen: Vec<f64>,
    pub clock_offset_ms: f64,
    pub clock_error_ms: f64,
}

impl Report {
    pub fn new(played: &Played, findings: &Findings, with_faults: bool) -> Self {
        let workload = &played.plan.workload;
        let edges = played
            .nodes
            .iter()
            .filter(|(role, _)| *role == Role::Edge)
            .count();
        let mut errors = Vec::from_iter(played.machines.iter().map(|it| it.skew.error));
        errors.sort();
        let worker_error = errors[errors.len() - 1];
        let restart = (played.faults.iter()).find(|it| it.kind == Fault::ROLLING_RESTART);
        let online = (0..workload.phases.len()).map(|phase| workload.online(phase));
        let most_online = online.fold(0.0, |most, (start, end)| start.max(end).max(most));
        let phases = Vec::from_iter(
            (0..workload.phases.len()).map(|phase| PhaseReport::new(played, findings, phase)),
        );
        let seconds = Seconds::of(&phases);
        let fault = |index| FaultReport::new(played, index, &seconds);
        let faults = with_faults.then(|| Vec::from_iter((0..played.faults.len()).map(fault)));
        Self {
            players: workload.players,
            seed: workload.seed,
            rows: played.rows,
            voters: played.nodes.len() - edges,
            edges,
            logic: "wasm",
            seed_seconds: played.seeding.as_secs_f64(),
            login_seconds: played.login.as_secs_f64(),
            login_ms: played.results.first_logins.summary(),
            invalid: validity::limited_by_bots(
                workload,
                &phases,
                faults.as_deref().unwrap_or_default(),
            ),
            p99_before_faults_ms: played
                .faults
                .first()
                .and_then(|first| seconds.usual_p99_before(first.at)),
            // A latency is read from two workers' clocks.
            clock_error_ms: milliseconds(2 * worker_error),
            median_clock_error_ms: milliseconds(2 * errors[errors.len() / 2]),
            timer_clock_error_ms: milliseconds(worker_error + played.primary_skew.error),
            audit: AuditReport {
                violations: findings.violations,
                clients_checked: findings.clients_checked,
                clients_traced: findings.clients_traced,
                transactions_checked: findings.transactions_checked,
                deliveries_checked: findings.deliveries_checked,
                trades_checked: findings.trades_checked,
                first_violations: findings
                    .first_violations
                    .iter()
                    .map(ToString::to_string)
                    .collect(),
            },
            faults,
            rolling_restart: restart.map(|it| {
                let took = it.over_after.unwrap_or_default();
                RestartReport {
                    at_seconds: it.at.as_secs_f64(),
                    seconds: took.as_secs_f64(),
                    ended_in_play: it.at + took <= workload.duration(),
                }
            }),
            players_stalled_share: share(
                played.results.players_stalled,
                could_stall(played, most_online),
            ),
            lost_workers: played.lost_workers.clone(),
            absent_workers: played.absent_workers,
            phases,
            reasons: played.results.reasons.iter().cloned().collect(),
            workers: played.machines.iter().map(WorkerReport::new).collect(),
        }
    }
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

/// The players who are scored while this share of all is online.
fn could_stall(played: &Played, online: f64) -> u64 {
    let is_lost = |id| {
        played
            .lost_workers
            .iter()
            .any(|it| it.players.contains(&id))
    };
    let players = (0..).zip(&played.plan.players);
    (players.filter(|(id, it)| it.link.is_none() && it.presence < online && !is_lost(*id))).count()
        as u64
}

impl PhaseReport {
    fn new(played: &Played, findings: &Findings, index: usize) -> Self {
        let workload = &played.plan.workload;
        let (phase, (online_at_start, online_at_end)) =
            (&workload.phases[index], workload.online(index));
        let players: u32 = played.machines.iter().map(|it| it.players).sum();
        let player_seconds =
            f64::from(players) * online_at_start.midpoint(online_at_end) * phase.seconds;
        let mut tally: Tally = played.results.phases[index].clone();
        tally.merge(&findings.phases[index]);
        let [unhealthy_latency_ms, latency_ms] = [false, true].map(|healthy| {
            BTreeMap::from(
                Class::ALL.map(|class| (class.name(), tally.latencies(class, healthy).summary())),
            )
        });
        let usage = || played.nodes.iter().map(|(_, usage)| &usage[index]);
        let node = |((role, usage), url): (&(Role, Vec<Usage>), &String)| NodeReport {
            url: url.clone(),
            role: *role,
            cores: usage[index].cores.process,
            cpus: usage[index].cpus,
            machine_cores_used: usage[index].cores.machine,
            machine_cores_stolen: usage[index].cores.stolen,
            clients: usage[index].clients,
            clients_by_second: usage[index].clients_by_second.clone(),
            rss_bytes: usage[index].rss_bytes,
        };
        let counts = tally.counts;
        let mut p99_by_second = tally.scores_by_second_ms();
        p99_by_second.resize(phase.seconds.ceil() as usize, 0.0);
        let could_stall = could_stall(played, online_at_start.max(online_at_end));
        Self {
            name: phase.name.clone(),
            seconds: phase.seconds,
            score_ms: tally.score_ms(),
            score_of_everyone_ms: tally.score_of_everyone_ms(),
            p99_by_second,
            outcome_ms: tally.outcomes.summary(),
            login_ms: tally.logins.summary(),
            catch_up_ms: tally.catch_ups.summary(),
            calm_calls_refused_share: share(counts.calm_calls_refused, counts.calm_calls_due),
            players_stalled_share: share(counts.players_stalled, could_stall),
            counts,
            elections: usage().map(|node| node.elections).max().unwrap_or(0),
            frames: usage().map(|node| node.frames).sum(),
            server_cores: usage().map(|node| node.cores.process).sum(),
            server_rss_bytes: usage().map(|node| node.rss_bytes).sum(),
            outbox_bytes_max: usage().map(|node| node.outbox_bytes_max).max().unwrap_or(0),
            bytes_per_player_s: counts.payload_bytes as f64 / player_seconds.max(1e-3),
            wire_bytes_per_player_s: counts.wire_bytes as f64 / player_seconds.max(1e-3),
            packets_per_player_s: counts.packets as f64 / player_seconds.max(1e-3),
            packets_sent_per_player_s: counts.packets_sent as f64 / player_seconds.max(1e-3),
            bytes_per_delivery: counts.payload_bytes as f64 / counts.deliveries.max(1) as f64,
            latency_ms,
            unhealthy_latency_ms,
            bot_cores: played
                .machines
                .iter()
                .map(|machine| machine.cores_used[index].process)
                .sum(),
            coordinator_machine_cores_used: played.own_cores[index].machine,
            send_lag_ms: tally.send_lag.summary(),
            read_lag_ms: tally.read_lag.summary(),
            nodes: played.nodes.iter().zip(&played.urls).map(node).collect(),
            inside: TimeReport::new(usage().map(|node| &node.time_spent)),
        }
    }
}

impl WorkerReport {
    fn new(machine: &Machine) -> Self {
        let phases = || machine.cores_used.iter();
        Self {
            machine: machine.name.clone(),
            players: machine.players,
            cores: machine.cores,
            score_ms: machine.scores_ms.clone(),
            worker_cores_used: phases().map(|it| it.process).collect(),
            machine_cores_used: phases().map(|it| it.machine).collect(),
            machine_cores_stolen: phases().map(|it| it.stolen).collect(),
            clock_offset_ms: machine.skew.micros as f64 / 1e3,
            clock_error_ms: milliseconds(machine.skew.error),
        }
    }
}

fn shown(ms: f64) -> String {
    if ms >= NEVER_MS {
        "never".into()
    } else {
        format!("{ms:.1}")
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            name, elections, ..
        } = self;
        let Counts {
            calls_due,
            calls_committed,
            calls_rejected,
            calls_failing,
            calls_refused,
            deliveries,
            healthy_disconnects,
            moves,
            resumes,
            snapshots,
            ..
        } = self.counts;
        writeln!(
            f,
            "Phase {name}: {:.0} deliveries/s of {:.1} bytes, in {:.0} frames/s",
            deliveries as f64 / self.seconds,
            self.bytes_per_delivery,
            self.frames as f64 / self.seconds
        )?;
        writeln!(
            f,
            "  {calls_due} calls: {calls_committed} committed, {calls_rejected} rejected \
            ({calls_failing} on purpose), {calls_refused} refused"
        )?;
        writeln!(
            f,
            "  {healthy_disconnects} healthy disconnects, {moves} moves, {resumes} resumes, {snapshots} snapshots, {elections} elections"
        )?;
        writeln!(
            f,
            "  {:.0} commits/s; p99 {} ms to an outcome, {} ms with nobody left out; {:.2}% of players stalled",
            self.counts.commits_made as f64 / self.seconds,
            shown(self.outcome_ms.p99),
            shown(self.score_of_everyone_ms),
            100.0 * self.players_stalled_share
        )?;
        writeln!(
            f,
            "  {} players on datagrams; {:.0} bytes and {:.1} packets a second on each player's wire, {:.1} of them from the player",
            self.counts.players_on_datagrams,
            self.wire_bytes_per_player_s,
            self.packets_per_player_s,
            self.packets_sent_per_player_s
        )?;
        writeln!(
            f,
            "  servers: {:.1} cores, {} MiB; bots: {:.1} cores, p99 lag {} ms to send and {} ms to read",
            self.server_cores,
            self.server_rss_bytes >> 20,
            self.bot_cores,
            shown(self.send_lag_ms.p99),
            shown(self.read_lag_ms.p99)
        )?;
        writeln!(
            f,
            "  {:<8}{:>12}{:>10}{:>10}{:>10}{:>10}",
            "ms", "count", "p50", "p99", "p99.9", "max"
        )?;
        for class in Class::ALL.map(Class::name) {
            let Summary {
                count,
                p50,
                p99,
                p999,
                max,
            } = self.latency_ms[class];
            let [p50, p99, p999, max] = [p50, p99, p999, max].map(shown);
            writeln!(
                f,
                "  {class:<8}{count:>12}{p50:>10}{p99:>10}{p999:>10}{max:>10}"
            )?;
        }
        self.inside.fmt(f)
    }
}

impl Report {
    fn write_machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let most = |values: &[f64]| values.iter().copied().fold(0.0, f64::max);
        let busy = |it: &WorkerReport| most(&it.machine_cores_used) / f64::from(it.cores);
        if let Some(busiest) = self
            .workers
            .iter()
            .max_by(|a, b| busy(a).total_cmp(&busy(b)))
        {
            writeln!(
                f,
                "{} workers; the busiest machine, {}, used {:.1} cores. Their clocks moved no latency by \
                 more than {:.2} ms, and the middle one's by {:.2}.",
                self.workers.len(),
                busiest.machine,
                most(&busiest.machine_cores_used),
                self.clock_error_ms,
                self.median_clock_error_ms
            )?;
        }
        if let absent @ 1.. = self.absent_workers {
            writeln!(
                f,
                "{absent} workers never came, and the others took their players."
            )?;
        }
        for LostWorker { players, reason } in &self.lost_workers {
            writeln!(
                f,
                "{} players were neither scored nor audited. Lost {reason}",
                players.len()
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 8;
        let Self {
            players,
            rows,
            voters,
            edges,
            login_seconds,
            ..
        } = self;
        writeln!(
            f,
            "\n{players} players, {rows} rows, {voters} voters, {edges} edges; logins took {login_seconds:.1} s\n"
        )?;
        self.phases
            .iter()
            .try_for_each(|phase| writeln!(f, "{phase}"))?;
        for fault in self.faults.iter().flatten() {
            writeln!(f, "{fault}")?;
        }
        self.write_machines(f)?;
        let mut reasons: Vec<_> = self.reasons.iter().collect();
        reasons.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        reasons
            .iter()
            .take(SHOWN)
            .try_for_each(|(reason, count)| writeln!(f, "{count:>8} {reason}"))?;
        self.audit
            .first_violations
            .iter()
            .take(SHOWN)
            .try_for_each(|violation| writeln!(f, "Violation: {violation}"))?;
        write!(f, "\n{}", self.summary())
    }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            violations,
            clients_checked,
            clients_traced,
            transactions_checked,
            ..
        } = self;
        let verdict = match violations {
            0 => "clean".into(),
            _ => format!("FAILED with {violations} violations"),
        };
        write!(
            f,
            "Audit {verdict}: {transactions_checked} transactions, {clients_checked} clients, {clients_traced} of them row by row."
        )
    }
}
