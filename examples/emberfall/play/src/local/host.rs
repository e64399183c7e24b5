//! `./run --play`: serves the browser client on loopback, and starts killed nodes again.
//!
//! The page plays over its own WebSocket to the cluster. This server only hands out files and
//! passes, and shows and kills nodes. It answers no page but its own.
//! The thread that serves never waits for a node.

use super::watch::{State, Watch};
use super::{Layout, Servers, set_up};
use crate::coordinator::{Exhibition, Gate};
use crate::wire::Script;
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{Cursor, Read};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;
use tiny_http::{Header, Method, Request, Response, Server};
use worldkeep_admin::{LocalError, Role};

/// Long enough to see that the game goes on without the node.
const OUTAGE: Duration = Duration::from_secs(5);
const TURN: Duration = Duration::from_millis(100);
const NAME_CHARACTERS_MAX: usize = 32;

type Answer = Response<Cursor<Vec<u8>>>;

struct Host {
    servers: Servers,
    /// Requests to join, for the thread that admits visitors.
    visitors: Sender<Request>,
    /// By URL path. Nothing else is ever read from the disk.
    files: BTreeMap<String, Vec<u8>>,
    address: String,
    /// One for each node.
    watches: Vec<Watch>,
}

/// Runs until the workload ends. `site` is the built browser client.
pub fn host(layout: &Layout, script: &Script, site: &Path) -> Result<()> {
    let mut files = BTreeMap::new();
    read_files(site, "", &mut files)
        .with_context(|| format!("cannot read the browser client in {}", site.display()))?;
    let server = Server::http("127.0.0.1:0").map_err(|error| anyhow!(error))?;
    let local = set_up(layout, script)?;
    let cluster = &local.servers.cluster;
    let (mut exhibition, gate) = Exhibition::open(&local.stage, script, &cluster.admin(0))?;
    let (visitors, queue) = mpsc::channel();
    let host = Host {
        watches: (0..cluster.node_count())
            .map(|_| Watch::default())
            .collect(),
        servers: local.servers,
        visitors,
        files,
        address: server.server_addr().to_string(),
    };
    thread::scope(|scope| {
        scope.spawn(|| admit_visitors(gate, queue));
        host.serve(&server, &mut exhibition)
    })
}

fn admit_visitors(mut gate: Gate, queue: Receiver<Request>) {
    for mut request in queue {
        let pass = read_name(&mut request).and_then(|name| gate.admit(&name));
        respond(request, pass.map(|pass| json_answer(json!(pass))));
    }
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

impl Host {
    fn serve(mut self, server: &Server, exhibition: &mut Exhibition) -> Result<()> {
        // The first page should find the primary, and start on it.
        let mut is_announced = false;
        while exhibition.is_open()? {
            self.revive()?;
            for (node, watch) in self.watches.iter_mut().enumerate() {
                watch.poll(self.servers.cluster.admin(node));
            }
            Watch::note_successors(&mut self.watches);
            if !is_announced && self.primary().is_some() {
                println!("Play at http://{}/ (Ctrl-C ends the world)", self.address);
                println!("Watch the nodes at {}", self.console_link());
                is_announced = true;
            }
            if let Some(request) = server.recv_timeout(TURN)? {
                self.answer(request);
            }
        }
        eprintln!("The workload has ended.");
        Ok(())
    }

    fn console_link(&self) -> String {
        let cluster = &self.servers.cluster;
        let nodes = Vec::from_iter((0..cluster.node_count()).map(|node| cluster.admin(node)));
        worldkeep_admin::Fleet { nodes }.console_link(&cluster.admin(0))
    }

    fn revive(&mut self) -> Result<()> {
        while let Err(error) = self.servers.cluster.check_running() {
            match error {
                LocalError::Exited { node, status, .. } if status.code().is_none() => {
                    self.kill(node)
                }
                other => return Err(other.into()),
            }
        }
        for (node, watch) in self.watches.iter_mut().enumerate() {
            if matches!(watch.state, State::Down { since } if since.elapsed() > OUTAGE) {
                eprintln!("Starting node {} again.", node + 1);
                self.servers.restart(node)?;
                *watch = Watch::default();
            }
        }
        Ok(())
    }

    fn kill(&mut self, node: usize) {
        eprintln!("Node {} was killed.", node + 1);
        self.servers.cluster.kill(node);
        self.watches[node] = Watch::of_killed_node();
    }

    fn answer(&mut self, request: Request) {
        let header = |name| {
            let header = request.headers().iter().find(|h| h.field.equiv(name));
            header.map(|header| header.value.as_str())
        };
        let origin = format!("http://{}", self.address);
        if header("Host") != Some(&self.address) || header("Origin").is_some_and(|o| o != origin) {
            return respond(request, Ok(plain(403, &format!("use {origin}/"))));
        }
        let answer = match (request.method(), request.url()) {
            (Method::Get, "/nodes") => Ok(self.nodes()),
            (Method::Post, "/kill-primary") => self.kill_primary().map(|()| self.nodes()),
            (Method::Post, "/join") => {
                return (self.visitors.send(request)).expect("the gate outlasts the host");
            }
            (Method::Get, "/") => Ok(self.file("/index.html")),
            (Method::Get, path) => Ok(self.file(path)),
            _ => Ok(plain(404, "not found")),
        };
        respond(request, answer);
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

    fn nodes(&self) -> Answer {
        let cluster = &self.servers.cluster;
        let describe = |(node, url): (usize, _)| {
            let (pid, state) = (cluster.pid(node), self.watches[node].state);
            json!({"url": url, "pid": pid, "state": state.name(), "serves": state.serves()})
        };
        json_answer(
            cluster
                .urls()
                .into_iter()
                .enumerate()
                .map(describe)
                .collect(),
        )
    }

    fn primary(&self) -> Option<usize> {
        (self.watches.iter()).position(|watch| watch.state == State::Serving(Role::Primary))
    }

    fn kill_primary(&mut self) -> Result<()> {
        let is_whole = self.watches.iter().all(|watch| watch.state.serves());
        match self.primary() {
            Some(primary) if is_whole => self.kill(primary),
            _ => bail!("wait until every node serves again"),
        }
        Ok(())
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

fn respond(request: Request, answer: Result<Answer>) {
    // A browser that has gone away needs no answer.
    _ = request.respond(answer.unwrap_or_else(|error| plain(400, &format!("{error:#}"))));
}

fn json_answer(value: Value) -> Answer {
    typed(value.to_string().into(), "application/json")
}

fn typed(body: Vec<u8>, kind: &str) -> Answer {
    let header = Header::from_bytes("Content-Type", kind).expect("media types are ASCII");
    Response::from_data(body).with_header(header)
}

fn plain(status: u16, text: &str) -> Answer {
    Response::from_string(text).with_status_code(status)
}
