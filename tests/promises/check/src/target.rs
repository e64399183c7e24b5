//! A world as its operator has it: the keys, the nodes' addresses and the `worldkeep` command.

use crate::client::http::{self, Http};
use crate::record::{Entry, digest};
use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::{digest::SHA256, hmac};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

/// How long anything may take before it counts as stuck. It is no measure of speed.
pub const STUCK: Duration = Duration::from_secs(120);

/// Repeats `attempt` until it succeeds.
pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Result<T>) -> Result<T> {
    within(STUCK, what, attempt)
}

pub fn within<T>(limit: Duration, what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < limit => sleep(Duration::from_millis(50)),
            result => return result.with_context(|| format!("stuck waiting until {what}")),
        }
    }
}

/// A file that `tests/promises/run` put beside this program.
pub fn bundled(name: &str) -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name(name)
}

pub fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    if !output.status.success() {
        bail!("{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(String::from_utf8(output.stdout)?)
}

pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

pub fn identity(subject: &str) -> u64 {
    let named = format!("worldkeep:player\0{subject}");
    digest(&ring::digest::digest(&SHA256, named.as_bytes()).as_ref()[..16])
}

#[derive(Clone)]
pub struct Target {
    /// Client ports, as `host:port`.
    pub nodes: Vec<String>,
    pub admin_token: String,
    keys: PathBuf,
    player_key: hmac::Key,
}

impl Target {
    pub fn new(keys: &Path, nodes: Vec<String>) -> Result<Target> {
        let secret =
            std::fs::read_to_string(keys.join("player.key")).context("reading player.key")?;
        let player_key = hmac::Key::new(hmac::HMAC_SHA256, secret.trim_end().as_bytes());
        let mut target = Target {
            nodes,
            admin_token: String::new(),
            keys: keys.into(),
            player_key,
        };
        target.admin_token = run(&mut target.command(&["token", "--admin"]))?
            .trim()
            .into();
        Ok(target)
    }

    /// The same world, reached through one node only.
    pub fn through(&self, node: usize) -> Target {
        Target {
            nodes: vec![self.nodes[node].clone()],
            ..self.clone()
        }
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(bundled("worldkeep"));
        command.args(arguments).env_remove("WORLDKEEP_TOKEN");
        command
            .env("WORLDKEEP_KEYS", &self.keys)
            .env("WORLDKEEP_NODES", self.nodes.join(","));
        command
    }

    pub fn cli(&self, arguments: &[&str]) -> Result<String> {
        run(&mut self.command(arguments))
    }

    pub fn publish(&self, module: &str) -> Result<String> {
        run(self
            .command(&["publish", "--allow-data-loss=account.level,ballast.level"])
            .arg(bundled(module)))
    }

    pub fn sign(&self, claims: &Value) -> String {
        let header = URL_SAFE_NO_PAD.encode(r#"{"alg":"HS256","typ":"JWT"}"#);
        let signed = format!("{header}.{}", URL_SAFE_NO_PAD.encode(claims.to_string()));
        format!(
            "{signed}.{}",
            URL_SAFE_NO_PAD.encode(hmac::sign(&self.player_key, signed.as_bytes()))
        )
    }

    pub fn claims(subject: &str) -> Value {
        json!({"iss": "worldkeep:player", "aud": "worldkeep", "sub": subject, "exp": unix_seconds() + 86_400})
    }

    pub fn token(&self, subject: &str) -> String {
        self.sign(&Self::claims(subject))
    }

    pub fn admin(&self) -> Http {
        Http::new(&self.admin_token, Duration::from_secs(30))
    }

    pub fn status(&self, node: usize) -> Result<Value> {
        let (code, status) = self.admin().get(&self.nodes[node], "/v1/admin/status")?;
        ensure!(code == 200, "status of {}: {status}", self.nodes[node]);
        Ok(status)
    }

    /// Commits a call first, so that the node has all that any client has heard of.
    pub fn latest_journal(&self) -> Result<Vec<Entry>> {
        const PAGE: u64 = 2_000;
        let node = &self.nodes[0];
        let (status, answer) =
            self.admin()
                .post(node, "/v1/call/veto", r#"{"arguments": [false]}"#)?;
        ensure!(status == 200, "{answer}");
        let last = http::number(&answer["offset"])?;
        let mut entries = Vec::new();
        for after in (0..last).step_by(PAGE as usize) {
            let to = last.min(after + PAGE);
            let page = self.admin().query(
                node,
                &format!("SELECT * FROM entry WHERE number > {after} AND number <= {to}"),
            )?;
            for row in http::list(&page["rows"])? {
                entries.push(Entry {
                    number: http::cell(row, "number")?,
                    who: http::cell(row, "who")?,
                    nonce: http::cell(row, "nonce")?,
                    action: row["action"].as_str().unwrap_or_default().into(),
                    arguments: http::list(&row["arguments"])?
                        .iter()
                        .map(http::number)
                        .collect::<Result<_>>()?,
                });
            }
        }
        ensure!(
            entries.len() as u64 == last,
            "offset {last} has {} entries",
            entries.len()
        );
        entries.sort_by_key(|entry| entry.number);
        Ok(entries)
    }
}
