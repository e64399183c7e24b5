//! Three voters or one, an edge and perhaps a spare or copies on this machine, run as an operator would run them.

pub mod archive;
mod long_link;
pub mod node;
mod ports;
mod relay;

use crate::faults::Chapter;
use crate::target::{Target, bundled, eventually, run};
use anyhow::{Context, Result, ensure};
use archive::Archive;
use node::Node;
use relay::Network;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Positions in [`Cluster::nodes`], in a world of three voters.
pub const VOTERS: Range<usize> = 0..3;
pub const EDGE: usize = 3;
pub const SPARE: usize = 4;
/// No world here has both a spare and copies.
pub const COPIES: Range<usize> = 4..7;

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub voters: Vec<usize>,
    pub archive: Option<Archive>,
    pub network: Network,
    pub target: Target,
    pub directory: PathBuf,
    subnet: [u8; 2],
}

impl Cluster {
    pub fn found(directory: &Path, chapter: &Chapter) -> Result<Cluster> {
        run(Command::new(bundled("worldkeep"))
            .arg("init")
            .arg(directory))?;
        let mut cluster = Cluster {
            nodes: Vec::new(),
            voters: Vec::from_iter(0..chapter.voters),
            archive: None,
            network: Network::new(chapter.long_links),
            target: Target::new(&directory.join("keys"), Vec::new())?,
            directory: directory.into(),
            subnet: [fastrand::u8(16..), fastrand::u8(..)],
        };
        let spare = chapter.has_spare.then_some(Some(4));
        let voters = (1..).take(chapter.voters).map(Some);
        let copies = COPIES
            .filter(|_| chapter.has_copies)
            .map(|copy| Some(copy as u64));
        for id in voters.chain([None]).chain(spare).chain(copies) {
            let mut node = cluster.new_node(id)?;
            node.is_copy = chapter.has_copies && COPIES.contains(&cluster.nodes.len());
            node.small_disk = chapter.small_disks;
            cluster.target.nodes.push(node.clients.to_string());
            cluster.nodes.push(node);
        }
        (0..cluster.nodes.len()).try_for_each(|node| cluster.configure(node))?;
        cluster.start_empty()?;
        cluster.target.cli(&["found"])?;
        cluster.await_serving()?;
        Ok(cluster)
    }

    fn host(&self, last: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], last)
    }

    fn new_node(&self, id: Option<u64>) -> Result<Node> {
        let name = id.map_or("edge".into(), |id| format!("voter-{id}"));
        Node::new(
            id,
            self.directory.join(name),
            self.host(id.unwrap_or(200) as u8),
        )
    }

    pub fn configure(&self, from: usize) -> Result<()> {
        let (mut voters, mut copies) = (Vec::new(), Vec::new());
        for to in (0..self.voters.len()).chain(SPARE..self.nodes.len()) {
            let address = self
                .network
                .relay(self.host(250), (from, to), self.nodes[to].peers)?;
            match self.nodes[to].is_copy {
                true => copies.push((self.id(to), address)),
                false => voters.push((self.id(to), address)),
            }
        }
        self.nodes[from].configure(&voters, &copies)
    }

    /// Prepares two more machines for a world of one voter, and lists them in the voters' files.
    pub fn add_two_voters(&mut self) -> Result<()> {
        for seat in 1..3 {
            let node = self.new_node(Some(seat as u64 + 1))?;
            self.target.nodes.insert(seat, node.clients.to_string());
            self.nodes.insert(seat, node);
            self.voters.push(seat);
        }
        VOTERS
            .into_iter()
            .try_for_each(|voter| self.configure(voter))
    }

    /// Puts the promoted copies in the voters' places, corrects the files, and gives back the old voters.
    pub fn seat_the_copies(&mut self) -> Result<Vec<Node>> {
        for (voter, copy) in VOTERS.zip(COPIES) {
            self.nodes.swap(voter, copy);
            self.target.nodes.swap(voter, copy);
            self.nodes[voter].is_copy = false;
        }
        let old = self.nodes.split_off(COPIES.start);
        self.target.nodes.truncate(COPIES.start);
        (0..=EDGE).try_for_each(|node| self.configure(node))?;
        Ok(old)
    }

    pub fn id(&self, voter: usize) -> u64 {
        self.nodes[voter].id.expect("a voter has an id")
    }

    /// Prepares a new machine for a voter's seat, and gives back the old one.
    pub fn swap_machine(&mut self, seat: usize) -> Result<Node> {
        let node = self.new_node(VOTERS.map(|voter| self.id(voter) + 1).max())?;
        self.target.nodes[seat] = node.clients.to_string();
        let old = std::mem::replace(&mut self.nodes[seat], node);
        self.configure(seat)?;
        Ok(old)
    }

    /// Starts nodes that hold no world, and waits until they can be given one.
    pub fn start_empty(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::start)?;
        eventually("all nodes listen", || {
            (0..self.nodes.len()).try_for_each(|node| self.target.status(node).map(drop))
        })
    }

    /// Ends every fault.
    pub fn mend(&mut self) -> Result<()> {
        self.network.heal();
        for node in &mut self.nodes {
            node.check_alive()?;
            node.set_disk("")?;
            node.signal(libc::SIGCONT);
            node.start()?;
        }
        self.archive.iter_mut().try_for_each(Archive::mend)
    }

    pub fn await_serving(&mut self) -> Result<()> {
        eventually("all nodes serve", || {
            if let Err(death) = self.nodes.iter_mut().try_for_each(Node::check_alive) {
                return Ok(Err(death));
            }
            for node in 0..self.nodes.len() {
                let status = self.target.status(node)?;
                ensure!(status["serving"] == true && self.is_ready(node), "{status}");
            }
            Ok(Ok(()))
        })?
    }

    pub fn is_ready(&self, node: usize) -> bool {
        matches!(
            self.target.admin().get(&self.target.nodes[node], "/ready"),
            Ok((200, _))
        )
    }

    /// The primary, then the standbys.
    pub fn roles(&self) -> Result<[usize; 3]> {
        let is_primary = |&voter: &usize| {
            self.target
                .status(voter)
                .is_ok_and(|status| status["role"] == "primary")
        };
        let primary = eventually("there is a primary", || {
            VOTERS.into_iter().find(is_primary).context("there is none")
        })?;
        Ok([primary, (primary + 1) % 3, (primary + 2) % 3])
    }

    pub fn isolate(&self, node: usize) {
        for other in 0..self.nodes.len() {
            self.network.cut(node, other);
            self.network.cut(other, node);
        }
    }
}
