//! A fresh cluster of three voters, with default settings, that runs the benchmarks' game.

use anyhow::Result;
use std::path::{Path, PathBuf};
use std::time::Duration;
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_client::schema::Call;
use worldkeep_client::{Config, Connection, Event, SocketOptions};
use worldkeep_config::NodeConfig;

/// Long enough to migrate the largest table on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(300);
const IMPORTS_IN_FLIGHT: usize = 32;

pub struct World {
    pub cluster: LocalCluster,
    pub primary: usize,
    pub module: Vec<u8>,
}

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

impl World {
    pub fn start() -> Result<Self> {
        World::with_game("benchmarks/module")
    }

    pub fn with_game(path: &str) -> Result<Self> {
        World::with_settings(path, |_| {})
    }

    /// Runs the `worldkeep` program that is beside this one.
    pub fn with_settings(
        path: &str,
        edit: impl Fn(&mut NodeConfig) + Send + Sync + 'static,
    ) -> Result<Self> {
        let module = worldkeep_devtools::build_module(in_repository(path))?;
        let program = std::env::current_exe()?.with_file_name("worldkeep");
        let options = LocalOptions::new(program).configure(move |_, config| edit(config));
        let mut cluster = LocalCluster::start(options)?;
        cluster.admin(0).publish(&module, Default::default())?;
        cluster.wait_until_agreed()?;
        Ok(World {
            primary: cluster.primary()?,
            cluster,
            module,
        })
    }

    pub fn primary_url(&self) -> String {
        self.cluster.urls().swap_remove(self.primary)
    }

    pub fn player(&self, name: &str) -> Config {
        Config::new([self.primary_url()]).token(self.cluster.player_token(name))
    }

    pub fn administrator(&self) -> Config {
        Config::new([self.primary_url()]).token(self.cluster.admin_token())
    }

    /// Makes all the calls, which must commit, and waits until every voter has their rows.
    pub fn import<C: Call + 'static>(&mut self, calls: impl Iterator<Item = C>) -> Result<()> {
        let mut connection = connect(self.administrator())?;
        let mut calls = calls.peekable();
        while calls.peek().is_some() || connection.client().pending_calls() > 0 {
            let room = IMPORTS_IN_FLIGHT - connection.client().pending_calls();
            for call in calls.by_ref().take(room) {
                connection.client_mut().call(&call)?;
            }
            connection.poll(PATIENCE, |_, event| check(&event))?;
        }
        self.cluster.wait_until_agreed()?;
        Ok(())
    }
}

pub fn connect(config: Config) -> Result<Connection> {
    Ok(Connection::connect_with(
        config,
        SocketOptions::default(),
        PATIENCE,
    )?)
}

/// No benchmark expects a call that does not commit, a refused query or a lost connection.
pub fn check(event: &Event<'_>) {
    match event {
        Event::Finished(finished) if finished.offset().is_none() => {
            panic!("a call ended as {:?}", finished.outcome)
        }
        Event::QueryRefused { .. } | Event::Disconnected { .. } | Event::Stopped(_) => {
            panic!("unexpected {event:?}")
        }
        _ => {}
    }
}
