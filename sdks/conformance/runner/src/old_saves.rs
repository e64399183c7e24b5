//! The saves that the three SDKs of earlier releases left, loaded beside the worlds that those wrote.
//!
//! All SDKs write one format, so an adapter is given all three saves. Each has the same nine calls:
//! five whose outcomes its client never heard, three that no node got, and one without a number.

use crate::adapter::Adapter;
use crate::pattern::Variables;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;
use worldkeep_admin::{LocalCluster, LocalOptions};

const FIXTURES: &str = "../../../tests/regressions/fixtures";
/// Each is also its player's name. The number is the account that its transfers are from.
const WRITERS: [(&str, u32); 3] = [("rust", 10), ("typescript", 20), ("csharp", 30)];

pub fn play(command: &[String]) -> Result<()> {
    // A shipped SDK cannot read the saves of the releases after it.
    let next_release = std::env::var("CONFORMANCE_SAVES_BEFORE").unwrap_or_default();
    (["afed090d", "a7d56ffb", "39af10a5", "0cc837cd"].into_iter())
        .take_while(|release| *release != next_release)
        .try_for_each(|release| play_release(command, release).context(release))
}

fn play_release(command: &[String], release: &str) -> Result<()> {
    let archive = format!("{FIXTURES}/{release}.tar.gz");
    let directory = tempfile::tempdir()?;
    let mut tar = Command::new("tar");
    tar.arg("-xzf")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(&archive));
    ensure!(
        tar.current_dir(&directory).status()?.success(),
        "cannot unpack {archive}"
    );
    let mut cluster = LocalCluster::start(LocalOptions::for_tests().directory(directory.path()))?;
    cluster.wait_until_compiled()?;
    for (writer, payer) in WRITERS {
        let saved = std::fs::read_to_string(directory.path().join(format!("{writer}.save")))?;
        // Nothing is acknowledged, so a second process hears the same, and runs nothing.
        for _ in 0..2 {
            let finished = finish(&cluster, command, writer, payer, &saved);
            finished.with_context(|| format!("{writer}.save"))?;
        }
    }
    Ok(())
}

fn finish(
    cluster: &LocalCluster,
    command: &[String],
    player: &str,
    payer: u32,
    saved: &str,
) -> Result<()> {
    let first = |query: &str| -> Result<Value> {
        Ok(cluster.admin(0).query(query, json!({}))?["rows"][0].take())
    };
    let values = &first("SELECT * FROM sample WHERE name = 'ann'")?["values"];
    let cancelled = json!({"outcome": "refused", "refusal": "Cancelled"});
    let calls = [
        ("transfer", json!({"outcome": "committed", "value": 99})),
        (
            "transfer",
            json!({"outcome": "rejected", "error": {"TooPoor": {"has": 99}}}),
        ),
        ("crash", json!({"outcome": "failed"})),
        ("transfer", cancelled.clone()),
        ("keep", json!({"outcome": "committed", "value": values})),
        ("transfer", json!({"outcome": "committed", "value": 95})),
        ("transfer", cancelled),
        ("keep", json!({"outcome": "committed", "value": values})),
        ("transfer", json!({"outcome": "unknown"})),
    ];
    let mut adapter = Adapter::start(command)?;
    adapter.send(&json!({
        "do": "connect",
        "nodes": cluster.urls(),
        "token": cluster.player_token(player),
        "manual_acknowledge": true,
        "saved": saved,
        "saved_calls": Vec::from_iter(calls.iter().map(|(name, _)| name)),
    }))?;
    for ((_, mut expected), label) in calls.into_iter().zip(1..) {
        expected["label"] = json!(label);
        let event = adapter.next("finished")?;
        let matches = Variables(Default::default()).matches_event(&expected, &event);
        ensure!(matches, "expected {expected}, got {event}");
    }
    let account = first(&format!("SELECT * FROM account WHERE id = {payer}"))?;
    ensure!(account["gold"] == 95, "the payer is left with {account}");
    Ok(())
}
