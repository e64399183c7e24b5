//! `./run --play`: serves the browser client on loopback, and starts killed nodes again.
//!
//! The page plays over its own WebSocket to the cluster. This server only hands out files and
//! passes, and shows and kills nodes. It answers no page but its own.

use super::{Layout, Servers, set_up};
use crate::conduct::Exhibition;
use crate::wire::Script;
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{Cursor, Read};
use std::path::Path;
use std::time::{Duration, Instant};
use tiny_http::{Header, Method, Request, Response, Server};
use worldkeep_admin::LocalError;

/// Long enough to see that the game goes on without the node.
const OUTAGE: Duration = Duration::from_secs(5);
const TURN: Duration = Duration::from_millis(100);
const NAME_CHARACTERS_MAX: usize = 32;

type Answer = Response<Cursor<Vec<u8>>>;

struct Host<'a> {
    servers: Servers,
    exhibition: Exhibition<'a>,
    /// By URL path. Nothing else is ever read from the disk.
    files: BTreeMap<String, Vec<u8>>,
    address: String,
    /// Since when each dead node has been down.
    down: BTreeMap<usize, Instant>,
}

/// Runs until the workload ends. `site` is the built browser client.
pub fn host(layout: &Layout, script: &Script, site: &Path) -> Result<()> {
    let mut files = BTreeMap::new();
    read_files(site, "", &mut files)
        .with_context(|| format!("cannot read the browser client in {}", site.display()))?;
    let server = Server::http("127.0.0.1:0").map_err(|error| anyhow!(error))?;
    let local = set_up(layout, script)?;
    let mut host = Host {
        exhibition: Exhibition::open(&local.stage, script, &local.servers.cluster.admin(0))?,
        servers: local.servers,
        files,
        address: server.server_addr().to_string(),
        down: BTreeMap::new(),
    };
    println!("Play at http://{}/ (Ctrl-C ends the world)", host.address);
    while host.exhibition.is_open()? {
        host.revive()?;
        if let Some(mut request) = server.recv_timeout(TURN)? {
            let answer = (host.answer(&mut request))
                .unwrap_or_else(|error| plain(400, &format!("{error:#}")));
            // A browser that has gone away needs no answer.
            _ = request.respond(answer);
        }
    }
    eprintln!("The workload has ended.");
    Ok(())
}

fn read_files(directory: &Path, url: &str, files: &mut BTreeMap<String, Vec<u8>>) -> Result<()> {
    for entry in directory.read_dir()? {
        let entry = entry?;
        let url = format!("{url}/{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            read_files(&entry.path(), &url, files)?;
        } else {
            files.insert(url, std::fs::read(entry.path())?);
        }
    }
    Ok(())
}

impl Host<'_> {
    fn revive(&mut self) -> Result<()> {
        while let Err(error) = self.servers.cluster.check_running() {
            match error {
                LocalError::Exited { node, status, .. } if status.code().is_none() => {
                    self.kill(node)
                }
                other => return Err(other.into()),
            }
        }
        let rested = |_: &usize, since: &mut Instant| since.elapsed() > OUTAGE;
        for (node, _) in self.down.extract_if(.., rested) {
            eprintln!("Starting node {} again.", node + 1);
            self.servers.restart(node)?;
        }
        Ok(())
    }

    fn kill(&mut self, node: usize) {
        eprintln!("Node {} was killed.", node + 1);
        self.servers.cluster.kill(node);
        self.down.insert(node, Instant::now());
    }

    fn answer(&mut self, request: &mut Request) -> Result<Answer> {
        let header = |name| {
            let header = request.headers().iter().find(|h| h.field.equiv(name));
            header.map(|header| header.value.as_str())
        };
        let origin = format!("http://{}", self.address);
        if header("Host") != Some(&self.address) || header("Origin").is_some_and(|o| o != origin) {
            return Ok(plain(403, &format!("use {origin}/")));
        }
        let value = match (request.method(), request.url()) {
            (Method::Get, "/nodes") => self.nodes().into(),
            (Method::Post, "/kill-primary") => self.kill_primary()?,
            (Method::Post, "/join") => json!(self.exhibition.admit(&read_name(request)?)?),
            (Method::Get, "/") => return Ok(self.file("/index.html")),
            (Method::Get, path) => return Ok(self.file(path)),
            _ => return Ok(plain(404, "not found")),
        };
        Ok(typed(value.to_string().into(), "application/json"))
    }

    fn file(&self, path: &str) -> Answer {
        let kind = match path.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css",
            Some("js") => "text/javascript",
            _ => "application/octet-stream",
        };
        match self.files.get(path) {
            Some(bytes) => typed(bytes.clone(), kind),
            None => plain(404, "not found"),
        }
    }

    /// A node's role if it serves, or else "down" or "starting".
    fn state(&self, node: usize) -> &'static str {
        if self.down.contains_key(&node) {
            return "down";
        }
        match self.servers.cluster.admin(node).status() {
            Ok(status) if status.serving => status.role.name(),
            _ => "starting",
        }
    }

    fn nodes(&self) -> Vec<Value> {
        let cluster = &self.servers.cluster;
        let describe =
            |(node, url)| json!({"url": url, "pid": cluster.pid(node), "state": self.state(node)});
        cluster
            .urls()
            .into_iter()
            .enumerate()
            .map(describe)
            .collect()
    }

    fn kill_primary(&mut self) -> Result<Value> {
        let nodes = 0..self.servers.cluster.node_count();
        let states: Vec<_> = nodes.map(|node| self.state(node)).collect();
        let is_whole = !states.contains(&"down") && !states.contains(&"starting");
        match states.iter().position(|state| *state == "primary") {
            Some(primary) if is_whole => self.kill(primary),
            _ => bail!("wait until every node serves again"),
        }
        Ok(self.nodes().into())
    }
}

fn read_name(request: &mut Request) -> Result<String> {
    let mut name = String::new();
    (request.as_reader().take(1024).read_to_string(&mut name)).context("cannot read the name")?;
    let name = name.trim();
    ensure!(
        (1..=NAME_CHARACTERS_MAX).contains(&name.chars().count()),
        "a name has 1 to {NAME_CHARACTERS_MAX} characters"
    );
    Ok(name.into())
}

fn typed(body: Vec<u8>, kind: &str) -> Answer {
    let header = Header::from_bytes("Content-Type", kind).expect("media types are ASCII");
    Response::from_data(body).with_header(header)
}

fn plain(status: u16, text: &str) -> Answer {
    Response::from_string(text).with_status_code(status)
}
