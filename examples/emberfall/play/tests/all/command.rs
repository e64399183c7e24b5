//! The `emberfall` program, as a user runs it.

use emberfall::children::Child;
use rustix::process::{Pid, Signal};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use worldkeep_admin::{LocalCluster, LocalOptions, ReservedPort, workspace_binary};
use worldkeep_config::{Encryption, NodeConfig};

fn emberfall(subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_emberfall"));
    command.arg(subcommand);
    command
}

fn leader(subcommand: &str, directory: &Path, workload: &str) -> Command {
    std::fs::write(directory.join("workload.toml"), workload).unwrap();
    std::fs::write(directory.join("game.wasm"), &*crate::MODULE).unwrap();
    let mut command = emberfall(subcommand);
    command
        .current_dir(directory)
        .env("WORLDKEEP_BIN", workspace_binary());
    command
        .args([
            "workload.toml",
            "--module",
            "game.wasm",
            "--players",
            "60",
            "--directory",
        ])
        .arg(directory.join("runs"));
    command
}

#[test]
fn a_bad_workload_names_its_file_and_key() {
    let directory = tempfile::tempdir().unwrap();
    let workload = crate::STEADY.replace("town_share = 0.2", "town_share = 2");
    let output = leader("run", directory.path(), &workload).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(
        error.contains("workload.toml: `world.town_share` must be between 0 and 1"),
        "{error}"
    );
}

#[test]
#[cfg(target_os = "linux")]
fn an_interrupt_leaves_no_process_and_no_data() {
    let directory = tempfile::tempdir().unwrap();
    let mut run = leader("run", directory.path(), &crate::steady(600))
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().starts_with("Logged in")));
    let children =
        std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", run.id())).unwrap();
    assert_eq!(
        children.split_whitespace().count(),
        5,
        "three voters, a worker and the recorder"
    );

    rustix::process::kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(130));
    assert!(
        !children
            .split_whitespace()
            .any(|pid| Path::new("/proc").join(pid).exists())
    );
    assert_eq!(directory.path().join("runs").read_dir().unwrap().count(), 0);
}

/// Plays `cluster` with three workers, calls `meanwhile` during the first phase, and returns the report.
fn coordinate(
    cluster: &mut LocalCluster,
    seconds: u32,
    options: &[&str],
    meanwhile: impl FnOnce(&mut LocalCluster, &mut Vec<Child>),
) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let edge = NodeConfig {
        peers: cluster.config(0).peers.clone(),
        ..NodeConfig::edge(cluster.keys())
    };
    edge.save(&directory.path().join("edge.toml")).unwrap();
    let port = ReservedPort::any().unwrap();
    let (address, nodes) = (port.address.to_string(), cluster.urls().join(","));

    let mut coordinator = leader("coordinate", directory.path(), &crate::steady(seconds));
    coordinator
        .args(["--workers", "3", "--listen", &address, "--nodes", &nodes])
        .args(options);
    coordinator.args(["--config", "edge.toml", "--report", "report.json"]);
    let mut coordinator = Child::spawn(coordinator.stderr(Stdio::piped())).unwrap();
    let mut worker = emberfall("work");
    worker
        .args([
            "--coordinator",
            &address,
            "--nodes",
            &nodes,
            "--threads",
            "1",
            "--keys",
        ])
        .arg(cluster.keys());
    let mut workers = Vec::from([(); 3].map(|()| Child::spawn(&mut worker).unwrap()));
    let progress = BufReader::new(coordinator.stderr.take().unwrap()).lines();
    let mut progress = progress
        .map(Result::unwrap)
        .inspect(|line| eprintln!("{line}"));
    assert!(progress.any(|line| line.contains("commits/s")));
    meanwhile(cluster, &mut workers);
    progress.for_each(drop);
    let expected = if workers.len() == 3 { 0 } else { 3 };
    assert_eq!(coordinator.wait().unwrap().code(), Some(expected));
    assert!(
        workers
            .into_iter()
            .all(|mut worker| worker.wait().unwrap().success())
    );
    serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap()).unwrap()
}

#[test]
fn workers_play_an_existing_cluster_over_tls_and_give_one_report() {
    let options =
        LocalOptions::for_tests().configure(|_, config| config.clients.tls = Encryption::On);
    let report = coordinate(
        &mut LocalCluster::start(options).unwrap(),
        5,
        &[],
        |_, _| {},
    );
    assert_eq!(report["audit"]["clients_checked"], 60);
    assert_eq!(report["workers"].as_array().unwrap().len(), 3);
    assert!(report.get("faults").is_none());
    assert!(
        report["phases"][0]["latency_ms"]["own"]["count"]
            .as_u64()
            .unwrap()
            > 0
    );
    assert!(report["phases"][0]["server_rss_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn a_lost_worker_is_reported_and_the_others_are_audited() {
    let mut cluster = LocalCluster::start(LocalOptions::for_tests()).unwrap();
    let report = coordinate(&mut cluster, 15, &[], |_, workers| drop(workers.pop()));
    assert_eq!(report["lost_workers"].as_array().unwrap().len(), 1);
    assert_eq!(report["audit"]["clients_checked"], 40);
    assert_eq!(report["audit"]["violations"], 0);
}

#[test]
fn a_node_that_is_lost_from_outside_is_scored_as_a_fault() {
    let mut cluster = LocalCluster::start(LocalOptions::for_tests()).unwrap();
    let primary = cluster.primary().unwrap();
    let options = ["--lose", &cluster.urls()[primary], "--lose-after", "5"];
    let report = coordinate(&mut cluster, 15, &options, |cluster, _| {
        cluster.pause(primary)
    });
    let fault = &report["faults"][0];
    assert_eq!(fault["kind"], "external");
    let [resumed, live] =
        ["commits_resumed_ms", "caches_live_ms"].map(|key| fault[key].as_f64().unwrap());
    assert!(resumed <= live && live < 1e9, "{fault}");
}

#[test]
fn a_lost_edge_is_dated_when_it_was_lost_and_not_when_that_was_first_expected() {
    let mut cluster = LocalCluster::start(LocalOptions::for_tests().edges(1)).unwrap();
    let options = ["--lose", &cluster.urls()[3], "--lose-after", "1"];
    let report = coordinate(&mut cluster, 15, &options, |cluster, _| cluster.kill(3));
    let fault = &report["faults"][0];
    // The edge was killed after the first line of progress, which is due after 5.5 s.
    assert!(fault["at_seconds"].as_f64().unwrap() > 2.0, "{fault}");
    let live = &fault["hit_players_live_ms"];
    assert!(
        live["count"] != 0 && live["max"].as_f64().unwrap() < 1e9,
        "{fault}"
    );
    assert_eq!(fault["players_by_node"][3], Value::Null);
}

#[test]
fn several_nodes_that_are_lost_together_are_scored_as_one_fault() {
    let mut cluster = LocalCluster::start(LocalOptions::for_tests().edges(1)).unwrap();
    let lost = [3, cluster.primary().unwrap()];
    let urls = lost.map(|node| cluster.urls()[node].clone()).join(",");
    let options = ["--lose", &urls, "--lose-after", "5"];
    let report = coordinate(&mut cluster, 15, &options, |cluster, _| {
        lost.into_iter().for_each(|node| cluster.pause(node))
    });
    let [fault] = &report["faults"].as_array().unwrap()[..] else {
        panic!("{}", report["faults"]);
    };
    assert_eq!(fault["role"], "primary");
    assert!(fault["caches_live_ms"].as_f64().unwrap() < 1e9, "{fault}");
}

#[test]
fn a_socket_that_the_workload_drops_as_the_run_ends_is_not_a_healthy_disconnect() {
    let directory = tempfile::tempdir().unwrap();
    let workload = crate::steady(2)
        .replace("players = 40000", "players = 60")
        .replace("calls_per_player = 1.5", "calls_per_player = 40")
        + "\n[[phase]]\nname = \"drops\"\nseconds = 0.1\nreconnects_per_s = 500\n";
    let mut run = leader("run", directory.path(), &workload);
    assert!(run.args(["--report", "r.json"]).status().unwrap().success());
    let report = std::fs::read(directory.path().join("r.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();

    // On a busy machine a node may really fall silent, and that has a reason.
    let explained = (report["reasons"].as_object().unwrap().iter())
        .filter(|(reason, _)| reason.starts_with("a healthy client"))
        .map(|(_, count)| count.as_u64().unwrap());
    let counted = report["phases"][1]["healthy_disconnects"].as_u64().unwrap();
    assert!(counted <= explained.sum(), "{counted} have no reason");
}

#[test]
#[ignore = "needs root and `ip`"]
fn datagrams_that_are_sent_by_xdp_reach_the_players() {
    let directory = tempfile::tempdir().unwrap();
    let mut run = leader("run", directory.path(), &crate::steady(5));
    run.args(["--transport", "xdp", "--report", "report.json"]);
    assert!(run.status().unwrap().success());
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["phases"][0]["players_on_datagrams"], 60);
    assert_eq!(report["audit"]["clients_checked"], 60);
}

#[test]
fn bots_play_over_webtransport() {
    let directory = tempfile::tempdir().unwrap();
    let workload = crate::STEADY.replace("seconds = 30", "seconds = 5");
    let mut run = leader("run", directory.path(), &workload);
    run.args(["--transport", "webtransport", "--report", "report.json"]);
    assert!(run.status().unwrap().success());
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    // A starved machine may leave some on their WebSockets for a while.
    assert!(report["phases"][0]["players_on_datagrams"].as_u64() > Some(0));
    assert_eq!(report["audit"]["clients_checked"], 60);
}
