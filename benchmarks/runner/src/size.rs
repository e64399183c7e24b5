//! What an operator waits for in a large world, and what its players wait for meanwhile.

use crate::figures::{report, report_time};
use crate::world::{PATIENCE, connect, in_repository};
use anyhow::{Result, ensure};
use serde_json::json;
use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_backup::{Reader, Recorder};
use worldkeep_bench_items::{Item, UseItem};
use worldkeep_client::schema::{CallId, Codec};
use worldkeep_client::{Config, Event};
use worldkeep_devtools::build_module;
use worldkeep_state::{Cause, ImageLoader, Undo};

pub const MILLIONS: u64 = 20;
const EDGE: usize = 3;
const CALL_PERIOD: Duration = Duration::from_millis(2);
const CALLS_IN_FLIGHT_MAX: usize = 50;
const POLL_PERIOD: Duration = Duration::from_millis(10);
/// Empty voters found no world until any node of an earlier one has had the time to call.
const FOUNDING_WAIT: Duration = Duration::from_secs(4);

struct Operator {
    program: PathBuf,
    cluster: LocalCluster,
    rows: u64,
}

/// What the player's thread and the operator's share.
#[derive(Default)]
struct Player {
    commits: AtomicU64,
    longest_wait_micros: AtomicU64,
    must_stop: AtomicBool,
}

pub fn run(millions: u64) -> Result<()> {
    let [module, next_module] =
        ["items", "items-next"].map(|it| build_module(in_repository("benchmarks").join(it)));
    let program = std::env::current_exe()?.with_file_name("worldkeep");
    let cluster = LocalCluster::start(LocalOptions::new(&program).edges(1).threads(2))?;
    cluster.admin(0).publish(&module?, Default::default())?;
    let file = cluster.node_directory(EDGE).join("world.backup");
    let rows = millions * 1_000_000;
    let mut operator = Operator {
        program,
        cluster,
        rows,
    };
    operator.back_up(&file)?;
    add_items(&file, rows)?;
    operator.empty_all_voters()?;
    operator.restore(&file)?;
    std::fs::remove_file(&file)?;
    operator.cluster.restart(EDGE)?;
    operator.await_ready(EDGE)?;

    let (player, cluster) = (Player::default(), &mut operator.cluster);
    let primary = cluster.primary()?;
    let config =
        Config::new([cluster.urls().swap_remove(primary)]).token(cluster.player_token("player"));
    std::thread::scope(|scope| {
        let playing = scope.spawn(|| player.play(config, rows));
        let operated = operator.operate_beside(&player, &file, &next_module.expect("it builds"));
        player.must_stop.store(true, Relaxed);
        operated.and(playing.join().expect("the player ends well"))
    })?;

    (0..=EDGE).for_each(|node| operator.cluster.kill(node));
    operator.time("cold_start", |it| {
        (0..=EDGE).try_for_each(|node| it.cluster.restart(node))?;
        (0..=EDGE).try_for_each(|node| it.await_ready(node))
    })?;
    let audit = "SELECT SUM(uses) AS uses, SUM(level) AS levels FROM item";
    let found = operator.cluster.admin(EDGE).query(audit, json!({}))?;
    let expected = json!([{ "uses": player.commits.into_inner(), "levels": rows }]);
    ensure!(found["rows"] == expected, "{found} is not {expected}");
    operator.empty_all_voters()?;
    operator.time("restore", |it| it.restore(&file))
}

/// Calls would take minutes to make so many rows.
fn add_items(backup: &Path, rows: u64) -> Result<()> {
    let reader = Reader::new(File::open(backup)?)?;
    let (world_id, mut world) = (reader.world_id(), reader.into_world());
    let table = world.schema().tables[0].id;
    // The index is not in the image, and would only slow this down.
    let mut loader = ImageLoader::new().for_images_only();
    world.image().try_for_each(|chunk| loader.push(&chunk))?;
    let (mut world, undo) = (loader.finish()?, &mut Undo::default());
    for first in (0..rows).step_by(10) {
        undo.clear();
        let mut transaction = world.begin(undo);
        for id in first..first + 10 {
            let (owner, kind) = ((id / 30) as u32, (id % 500) as u16);
            transaction.insert(
                table,
                &Item {
                    id,
                    owner,
                    kind,
                    uses: 0,
                }
                .to_bytes(),
            )?;
        }
        transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
    }
    std::fs::remove_file(backup)?;
    let mut recorder = Recorder::create(backup)?;
    recorder.begin_image(world_id)?;
    world.image().try_for_each(|chunk| recorder.chunk(&chunk))?;
    Ok(recorder.finish()?)
}

impl Operator {
    fn operate_beside(&mut self, player: &Player, file: &Path, next_module: &[u8]) -> Result<()> {
        let standby = (self.cluster.primary()? + 1) % EDGE;
        let mut step = |name: &str, action: &dyn Fn(&mut Operator) -> Result<()>| {
            player.take_longest_wait();
            self.time(name, action)?;
            report_time(
                &self.figure(&format!("{name}/longest_wait")),
                player.take_longest_wait(),
            );
            anyhow::Ok(())
        };
        step("three_checkpoints", &|it| {
            it.administer(&["purge".as_ref()])
        })?;
        step("backup", &|it| it.back_up(file))?;
        step("voter_restart", &|it| {
            it.cluster.restart(standby)?;
            it.await_ready(standby)
        })?;
        step("empty_voter", &|it| {
            it.start_empty(standby)?;
            it.await_ready(standby)
        })?;
        step("new_edge", &|it| {
            it.cluster.restart(EDGE)?;
            it.await_ready(EDGE)
        })?;
        step("added_column", &|it| {
            it.cluster
                .admin(0)
                .publish(next_module, Default::default())?;
            Ok(())
        })?;
        step("sum", &|it| {
            let found =
                (it.cluster.admin(0)).query("SELECT SUM(level) AS sum FROM item", json!({}))?;
            ensure!(found["rows"][0]["sum"] == it.rows, "{found} is wrong");
            Ok(())
        })
    }

    fn figure(&self, name: &str) -> String {
        format!("size/{}m/{name}", self.rows / 1_000_000)
    }

    fn time(&mut self, name: &str, action: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let start = Instant::now();
        action(self)?;
        report(&self.figure(name), start.elapsed().as_secs_f64(), "s");
        Ok(())
    }

    fn back_up(&self, file: &Path) -> Result<()> {
        let config = self.cluster.node_directory(EDGE).join("node.toml");
        self.administer(&["backup".as_ref(), file, "--config".as_ref(), &config])
    }

    fn restore(&self, file: &Path) -> Result<()> {
        self.administer(&["restore".as_ref(), file])?;
        (0..EDGE).try_for_each(|node| self.await_ready(node))
    }

    fn administer(&self, arguments: &[&Path]) -> Result<()> {
        let voters = Vec::from_iter((0..EDGE).map(|node| self.cluster.address(node).to_string()));
        let output = Command::new(&self.program)
            .args(arguments)
            .env("WORLDKEEP_KEYS", self.cluster.keys())
            .env("WORLDKEEP_NODES", voters.join(","))
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    fn empty_all_voters(&mut self) -> Result<()> {
        (0..=EDGE).for_each(|node| self.cluster.kill(node));
        (0..EDGE).try_for_each(|node| self.start_empty(node))?;
        sleep(FOUNDING_WAIT);
        Ok(())
    }

    fn start_empty(&mut self, voter: usize) -> Result<()> {
        self.cluster.kill(voter);
        std::fs::remove_dir_all(self.cluster.node_directory(voter).join("data"))?;
        Ok(self.cluster.restart(voter)?)
    }

    fn await_ready(&self, node: usize) -> Result<()> {
        let (start, api) = (Instant::now(), self.cluster.admin(node));
        while let Err(error) = api.get_bytes("/ready") {
            ensure!(
                start.elapsed() < PATIENCE,
                "node {node} is not ready: {error}"
            );
            sleep(POLL_PERIOD);
        }
        Ok(())
    }
}

impl Player {
    fn play(&self, config: Config, rows: u64) -> Result<()> {
        let (mut connection, mut sent, mut due) =
            (connect(config)?, HashMap::new(), Instant::now());
        while !(self.must_stop.load(Relaxed) && sent.is_empty()) {
            let now = Instant::now();
            if now >= due && sent.len() < CALLS_IN_FLIGHT_MAX && !self.must_stop.load(Relaxed) {
                let id = fastrand::u64(..rows);
                sent.insert(connection.client_mut().call(&UseItem { id })?, now);
                due = now + CALL_PERIOD;
            }
            connection.poll(CALL_PERIOD, |_, event| {
                if let Event::Finished(call) = event {
                    let waited = sent.remove(&call.ticket).expect("it was sent").elapsed();
                    (self.longest_wait_micros).fetch_max(waited.as_micros() as u64, Relaxed);
                    self.commits
                        .fetch_add(call.offset().is_some().into(), Relaxed);
                }
            })?;
        }
        Ok(())
    }

    /// Since the last time. It lets the calls that are under way end, and any aftermath show.
    fn take_longest_wait(&self) -> Duration {
        sleep(Duration::from_secs(1));
        Duration::from_micros(self.longest_wait_micros.swap(0, Relaxed))
    }
}
