//! A local cluster that runs the `shop` module, and ways to use it.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Condvar, LazyLock, Mutex};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError, LocalCluster, LocalOptions, PublishOptions};
use worldkeep_client::{Config, Connection, SocketOptions, Trust};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_worldkeep");
pub const PATIENCE: Duration = Duration::from_secs(60);
/// More clusters at once only slow each other down.
const CLUSTERS_MAX: usize = 6;

pub static SHOP: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/shop"))
});

pub struct World {
    pub cluster: LocalCluster,
    _turn: Turn,
}

pub fn options() -> LocalOptions {
    LocalOptions::new(PROGRAM).threads(2)
}

/// For a publish of one test game over another. It consents to no loss of data.
pub fn stopping_clients() -> PublishOptions {
    let names = "wallet till buy echo crash member item relic join earn forge forge_with_id melt \
                 inside resign arrivals check_role remind_later";
    PublishOptions {
        consent: names.split(' ').map(|it| format!("clients:{it}")).collect(),
        dry_run: false,
    }
}

impl World {
    pub fn start(options: LocalOptions) -> Self {
        let module = &*SHOP;
        let mut world = Self::without_module(options);
        world
            .cluster
            .admin(0)
            .publish(module, Default::default())
            .unwrap();
        world.cluster.wait_until_agreed().unwrap();
        world
    }

    pub fn without_module(options: LocalOptions) -> Self {
        Self {
            _turn: Turn::take(),
            cluster: LocalCluster::start(options).unwrap(),
        }
    }

    pub fn player(&self, node: usize, subject: &str) -> Api {
        self.cluster
            .admin(node)
            .with_token(&self.cluster.player_token(subject))
    }

    pub fn stranger(&self, node: usize) -> Api {
        Api::new(
            self.cluster.admin(node).url(),
            Some(&self.cluster.keys().join("ca.pem")),
        )
        .unwrap()
    }

    pub fn socket_options(&self) -> SocketOptions {
        let trust =
            Trust::from_pem(&std::fs::read(self.cluster.keys().join("ca.pem")).unwrap()).unwrap();
        SocketOptions {
            trust: Some(trust),
            ..Default::default()
        }
    }

    pub fn connect(&self, node: usize, token: &str) -> Result<Connection, worldkeep_client::Error> {
        Connection::connect_with(
            Config::new([&self.cluster.urls()[node]]).token(token),
            self.socket_options(),
            PATIENCE,
        )
    }

    pub fn sales(&self, node: usize, till: &str) -> u64 {
        let answer = self.cluster.admin(node).query(
            "SELECT * FROM till WHERE name = :name",
            json!({ "name": till }),
        );
        answer.unwrap()["rows"][0]["sales"].as_u64().unwrap_or(0)
    }

    /// The program, pointed at the nodes that run.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let running =
            (0..self.cluster.node_count()).filter(|&node| self.cluster.pid(node).is_some());
        let urls: Vec<_> = running
            .map(|node| self.cluster.admin(node).url().to_owned())
            .collect();
        let mut command = program(arguments);
        command
            .env("WORLDKEEP_KEYS", self.cluster.keys())
            .env("WORLDKEEP_NODES", urls.join(","));
        command
    }

    pub fn run(&self, arguments: &[&str]) -> String {
        succeeds(&mut self.command(arguments))
    }

    /// For commands that are refused until a voter has been silent for long enough.
    #[track_caller]
    pub fn run_once_accepted(&self, arguments: &[&str]) {
        eventually(arguments[0], || {
            let status = self.command(arguments).output().unwrap().status;
            status.success().then_some(())
        });
    }
}

pub fn program(arguments: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).env_clear();
    command
}

/// Returns the standard output.
pub fn succeeds(command: &mut Command) -> String {
    let Output {
        status,
        stdout,
        stderr,
    } = command.output().unwrap();
    assert!(
        status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&stderr)
    );
    String::from_utf8(stdout).unwrap()
}

#[track_caller]
pub fn fails(command: &mut Command, expected: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && stderr.contains(expected),
        "expected `{expected}`, got {}: {stderr}",
        output.status
    );
}

/// The status and code of an error answer.
#[track_caller]
pub fn refusal(answer: Result<Value, ApiError>) -> (u16, String) {
    match answer {
        Err(ApiError::Refused { status, code, .. }) => (status, code),
        other => panic!("expected a refusal, got {other:?}"),
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

struct Turn;

impl Turn {
    fn take() -> Self {
        *ENDED
            .wait_while(RUNNING.lock().unwrap(), |running| *running >= CLUSTERS_MAX)
            .unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
