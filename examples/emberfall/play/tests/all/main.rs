//! Whole runs, on real processes. Nothing here depends on how fast they go.

mod audit;
mod command;
mod faults;

use emberfall::Script;
use emberfall::local::{self, Layout, LocalRun};
use std::sync::LazyLock;
use tempfile::TempDir;

const STEADY: &str = include_str!("../../../../../workloads/steady.toml");

static MODULE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/../module"))
});

fn steady(seconds: u32) -> String {
    STEADY.replace("seconds = 30", &format!("seconds = {seconds}"))
}

/// With every client traced.
fn script(text: &str, players: Option<u32>) -> Script {
    Script {
        text: text.into(),
        players,
        seed: None,
        trace_one_in: 1,
        loss: None,
        stepwise: false,
    }
}

/// The directory must outlive the run.
fn play(script: Script, layout: Layout) -> (LocalRun, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let layout = Layout {
        worldkeep: worldkeep_admin::workspace_binary().into(),
        emberfall: env!("CARGO_BIN_EXE_emberfall").into(),
        module: MODULE.clone(),
        directory: directory.path().into(),
        node_threads: Some(2),
        bot_threads: Some(if script.stepwise { 1 } else { 2 }),
        ..layout
    };
    (local::play(&layout, &script).unwrap(), directory)
}
