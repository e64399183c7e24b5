//! Plays every scenario through one SDK's adapter, against three real voters. The README beside
//! the scenarios describes them and the adapter.

mod adapter;
mod fallbacks;
mod limiter;
mod old_saves;
mod packed;
mod pattern;
mod random_types;
mod recodes;
mod scenario;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::path::Path;
use std::time::Instant;
use worldkeep_admin::{LocalCluster, LocalOptions, PublishOptions};

const OLD_SAVES: &str = "old-saves";

fn main() -> Result<()> {
    let command: Vec<String> = std::env::args().skip(1).collect();
    ensure!(
        !command.is_empty(),
        "usage: worldkeep-conformance ADAPTER [ARGUMENT]..."
    );
    if command == ["--recodes"] {
        recodes::print();
        return Ok(());
    }
    if command == ["--packed"] {
        packed::print();
        return Ok(());
    }
    let only = std::env::var("CONFORMANCE_ONLY").unwrap_or_default();
    let suite = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut paths = Vec::new();
    let scenarios =
        std::env::var_os("CONFORMANCE_SCENARIOS").map_or(suite.join("scenarios"), Into::into);
    for entry in std::fs::read_dir(scenarios)? {
        paths.push(entry?.path());
    }
    paths.retain(|path| {
        path.file_name()
            .is_some_and(|name| name.to_string_lossy().contains(&only))
    });
    paths.sort();
    let loads_old_saves = OLD_SAVES.contains(&only);
    ensure!(
        loads_old_saves || !paths.is_empty(),
        "no scenario's name contains `{only}`"
    );

    let module = worldkeep_devtools::test_game(suite.join("module"));
    let next_module = worldkeep_devtools::test_game(suite.join("module-next"));
    let options = LocalOptions::for_tests().configure(|_, config| config.sign_in.guests = true);
    let mut cluster = LocalCluster::start(options)?;
    cluster
        .admin(0)
        .publish(&module, PublishOptions::default())?;

    let mut passes = Vec::new();
    if loads_old_saves {
        passes.push(report(OLD_SAVES, || old_saves::play(&command)));
    }
    for path in &paths {
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let text = std::fs::read_to_string(path)?;
        let scenario = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        let scenario = scenario.with_context(|| format!("cannot read {}", path.display()))?;
        let reset = cluster.admin(0).call("reset", json!({}))?;
        ensure!(
            reset["outcome"] == "committed",
            "cannot reset the world: {reset}"
        );
        let play = || scenario::play(&name, &scenario, &mut cluster, &command, &next_module);
        passes.push(report(&name, play));
    }
    let failures = passes.iter().filter(|passed| !**passed).count();
    ensure!(
        failures == 0,
        "{failures} of {} scenarios failed",
        passes.len()
    );
    Ok(())
}

/// Plays a scenario, prints how it went, and returns false if it failed.
fn report(name: &str, play: impl FnOnce() -> Result<()>) -> bool {
    let started = Instant::now();
    match play() {
        Ok(()) => println!("ok    {name} ({:.1} s)", started.elapsed().as_secs_f64()),
        Err(error) if error.is::<scenario::NoDatagrams>() => {
            println!("skip  {name}: {}", error.root_cause())
        }
        Err(error) => {
            println!("FAIL  {name}: {error:#}");
            return false;
        }
    }
    true
}
