//! The clients that play while faults happen, and the closing of their record.

mod courier;
pub mod feed;
mod player;
pub mod readers;
mod workload;

pub use workload::{GRAINS, Mix};

use crate::record::{Entry, History, Record, Table, View};
use crate::target::{Target, eventually};
use anyhow::{Context, Result, anyhow, ensure};
use fastrand::Rng;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

/// The first players have only a WebSocket. The others have datagrams too, on a bad network.
const WEBSOCKET_PLAYERS: usize = 8;
const PLAYERS: usize = 12;

struct Shared {
    nodes: Mutex<Vec<String>>,
    mix: Mutex<Mix>,
    /// Make no new calls, settle those under way, and leave.
    finishing: AtomicBool,
    abandoned: AtomicBool,
    nonces: AtomicU64,
    /// For each client, the highest nonce that it saw committed.
    newest_commits: [AtomicU64; PLAYERS + 1],
    refusals: AtomicU64,
    moves: AtomicU64,
    /// Whether half of the players watch long values, and half of them keep to limits.
    tests_extensions: bool,
    call_limits: Mutex<[Option<u64>; PLAYERS]>,
}

impl Shared {
    fn any_node(&self, rng: &mut Rng) -> String {
        let nodes = self.nodes.lock().unwrap();
        nodes[rng.usize(..nodes.len())].clone()
    }

    fn mix(&self) -> Mix {
        *self.mix.lock().unwrap()
    }
}

pub struct Load {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<History>>,
    earlier_nonces: u64,
}

impl Load {
    pub fn start(target: &Target, tests_extensions: bool, rng: &mut Rng) -> Load {
        Load::start_after(0, target, tests_extensions, rng)
    }

    /// For a world in which other clients have used the nonces up to `earlier_nonces`.
    pub fn start_after(
        earlier_nonces: u64,
        target: &Target,
        tests_extensions: bool,
        rng: &mut Rng,
    ) -> Load {
        let shared = Arc::new(Shared {
            nodes: Mutex::new(target.nodes.clone()),
            mix: Mutex::new(Mix::Play),
            finishing: AtomicBool::new(false),
            abandoned: AtomicBool::new(false),
            nonces: AtomicU64::new(earlier_nonces + 1),
            newest_commits: Default::default(),
            refusals: AtomicU64::new(0),
            moves: AtomicU64::new(0),
            tests_extensions,
            call_limits: Default::default(),
        });
        let start = |number, rng: &mut Rng| {
            let player = player::Player::new(number, target, shared.clone(), rng.fork());
            thread::spawn(move || player.run())
        };
        let mut clients: Vec<_> = (0..WEBSOCKET_PLAYERS)
            .map(|number| start(number, rng))
            .collect();
        let courier = courier::Courier::new(target, shared.clone(), rng.fork());
        // Drawing from `rng` itself would change the faults that a seed stands for.
        let rng = &mut Rng::with_seed(!rng.get_seed());
        clients.extend((WEBSOCKET_PLAYERS..PLAYERS).map(|number| start(number, rng)));
        clients.push(thread::spawn(move || courier.run()));
        Load {
            shared,
            clients,
            earlier_nonces,
        }
    }

    pub fn set_nodes(&self, nodes: &[String]) {
        *self.shared.nodes.lock().unwrap() = nodes.into();
    }

    pub fn set_mix(&self, mix: Mix) {
        *self.shared.mix.lock().unwrap() = mix;
    }

    /// Calls refused for load or for space so far.
    pub fn refusals(&self) -> u64 {
        self.shared.refusals.load(SeqCst)
    }

    /// Moves that nodes have asked for and accepted so far.
    pub fn moves(&self) -> u64 {
        self.shared.moves.load(SeqCst)
    }

    /// The limits on calls in flight that players have now.
    pub fn call_limits(&self) -> Vec<u64> {
        let limits = self.shared.call_limits.lock().unwrap();
        limits.iter().flatten().copied().collect()
    }

    /// Waits until each client has committed a call that it makes from now on. A client that has
    /// stopped has a complaint in its history, and is not waited for.
    pub fn await_progress(&self) -> Result<()> {
        let first = self.shared.nonces.load(SeqCst);
        eventually("every client commits again", || {
            let mut clients = self.shared.newest_commits.iter().zip(&self.clients);
            let stuck = clients
                .position(|(newest, thread)| newest.load(SeqCst) < first && !thread.is_finished());
            stuck.map_or(Ok(()), |client| Err(anyhow!("client {client} does not")))
        })
    }

    /// Settles every call, then reads the journal, and every table on every node.
    pub fn finish(mut self, target: &Target) -> Result<Record> {
        self.shared.finishing.store(true, SeqCst);
        // A call that never settles is for the verdict to report.
        let _ = eventually("all calls are settled", || {
            self.clients
                .iter()
                .all(JoinHandle::is_finished)
                .then_some(())
                .context("not yet")
        });
        self.shared.abandoned.store(true, SeqCst);
        let joined = self
            .clients
            .drain(..)
            .map(|client| client.join().map_err(|_| anyhow!("a client panicked")));
        let mut clients = joined.collect::<Result<Vec<_>>>()?;
        // So is a ghost, or a timer that never fires.
        let _ = eventually("all have left and all timers have fired", || {
            quiet(&target.latest_journal()?)
        });
        clients.push(read_all_tables(target)?);
        let journal = eventually("the journal is read", || target.latest_journal())?;
        Ok(Record {
            journal,
            clients,
            earlier_nonces: self.earlier_nonces,
            ..Record::default()
        })
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.abandoned.store(true, SeqCst);
    }
}

fn quiet(journal: &[Entry]) -> Result<()> {
    let count = |action| {
        journal
            .iter()
            .filter(|entry| entry.action == action)
            .count()
    };
    ensure!(count("arrive") <= count("leave") && count("remind") <= count("ring"));
    Ok(())
}

pub fn read_all_tables(target: &Target) -> Result<History> {
    let mut history = History {
        name: "administrator".into(),
        ..History::default()
    };
    for node in &target.nodes {
        for table in Table::MODELLED {
            let answer = eventually("every node answers", || {
                target.admin().view(node, View::Whole(table))
            })?;
            history.answers.push(answer);
        }
    }
    Ok(history)
}
