//! A world that runs the `guild` module, for the tests of the commands for data.

use std::process::Command;
use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::world::{World, options, stopping_clients, succeeds};

pub fn build(name: &str) -> Vec<u8> {
    worldkeep_devtools::test_game(format!("{}/tests/{name}", env!("CARGO_MANIFEST_DIR")))
}

static GUILD: LazyLock<Vec<u8>> = LazyLock::new(|| build("guild"));
static NEXT: LazyLock<Vec<u8>> = LazyLock::new(|| build("guild-next"));

pub fn start() -> World {
    let (module, world) = (&*GUILD, World::without_module(options()));
    (world.cluster.admin(0).publish(module, Default::default())).unwrap();
    world
}

pub fn publish_next(world: &World) {
    let mut options = stopping_clients();
    options.consent.push("member".into());
    world.cluster.admin(0).publish(&NEXT, options).unwrap();
}

/// `grid-next` passes names on, which only `worldkeep dev` and earlier releases allow.
pub fn as_developer() -> worldkeep_admin::PublishOptions {
    worldkeep_admin::PublishOptions {
        consent: vec![worldkeep_schema::statements::DEVELOPMENT.into()],
        dry_run: false,
    }
}

/// Returns the call's offset.
pub fn call(world: &World, player: &str, name: &str, arguments: Value) -> u64 {
    let answer = world.player(0, player).call(name, arguments).unwrap();
    assert_eq!(answer["outcome"], json!("committed"), "{answer}");
    answer["offset"].as_u64().unwrap()
}

/// The program, with the `--config` of a command that reads the voters' log.
pub fn following(world: &World, arguments: &[&str]) -> Command {
    let mut command = world.command(arguments);
    command
        .arg("--config")
        .arg(world.cluster.node_directory(0).join("node.toml"));
    command
}

pub fn json_lines(command: &mut Command) -> Vec<Value> {
    let text = succeeds(command);
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
