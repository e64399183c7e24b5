//! `worldkeep init`: the keys and files of a new cluster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use worldkeep_auth::WorldKeys;
use worldkeep_config::{NodeConfig, Peer};

use crate::target::remember_nodes;

const CLIENT_PORT: u16 = 7400;
const PEER_PORT: u16 = 7500;

#[derive(Args)]
pub struct Init {
    /// Where to put them
    directory: PathBuf,
    /// A voter's host name or IP address; give three, or one for a world that need not survive a lost disk
    /// [default: three on loopback]
    #[arg(long = "voter", value_name = "HOST")]
    voters: Vec<String>,
    /// The host of a fourth machine, which takes the seat of a voter that stays away
    #[arg(long, value_name = "HOST")]
    spare: Option<String>,
    /// An edge's host name or IP address; give any number
    #[arg(long = "edge", value_name = "HOST")]
    edges: Vec<String>,
}

/// Where one node runs. Nodes that share a host get successive ports.
struct NodeLocation {
    host: String,
    step: u16,
}

impl Init {
    pub fn run(mut self) -> Result<()> {
        if self.voters.is_empty() {
            ensure!(
                self.spare.iter().all(|host| loopback(host).is_some()),
                "a spare on another machine cannot reach voters on loopback, so give --voter three times"
            );
            self.voters = vec![Ipv4Addr::LOCALHOST.to_string(); 3];
        }
        ensure!(
            matches!(self.voters.len(), 1 | 3),
            "a world has three voters or one, so give --voter three times or once"
        );
        ensure!(
            self.spare.is_none() || self.voters.len() == 3,
            "a spare needs three voters"
        );
        let places = self.places()?;
        let keys = self.directory.join("keys");
        self.check_directory(places.len())?;
        WorldKeys::create(&keys)?;
        let voters = (1..)
            .zip(&places[..self.log_keepers()])
            .map(|(id, place)| Peer {
                id,
                address: place.address(PEER_PORT),
            });
        let (voters, mut urls): (Vec<_>, _) = (voters.collect(), Vec::new());
        for (number, place) in (1..).zip(&places) {
            let config = match number as usize <= voters.len() {
                true => NodeConfig::voter(number, "keys", format!("data{number}")),
                false => NodeConfig::edge("keys"),
            };
            let config = place.settle(config, &voters);
            let file = self.directory.join(self.file_name(number as usize));
            config
                .save(&file)
                .with_context(|| format!("cannot write {}", file.display()))?;
            let scheme = if config.clients.encrypted() {
                "https"
            } else {
                "http"
            };
            show!(
                "{} for {}",
                file.display(),
                urls.push_mut(format!("{scheme}://{}", place.address(CLIENT_PORT)))
            );
        }
        remember_nodes(&keys, &urls)?;
        if voters.len() == 1 {
            show!("{}", worldkeep_admin::Status::ONE_VOTER);
        }
        show!(
            "Start each with `worldkeep node FILE`, then run `worldkeep found --keys {}`.",
            keys.display()
        );
        Ok(())
    }

    /// The voters and the spare.
    fn log_keepers(&self) -> usize {
        self.voters.len() + usize::from(self.spare.is_some())
    }

    fn check_directory(&self, nodes: usize) -> Result<()> {
        let others = ["keys", "nodes", "data1", "data2", "data3", "data4"].map(String::from);
        for name in others
            .into_iter()
            .chain((1..=nodes).map(|node| self.file_name(node)))
        {
            let path = self.directory.join(name);
            ensure!(
                !path.exists(),
                "{} exists, and a world's files are never overwritten",
                path.display()
            );
        }
        Ok(())
    }

    fn places(&self) -> Result<Vec<NodeLocation>> {
        let mut places: Vec<NodeLocation> = Vec::new();
        for host in self.voters.iter().chain(&self.spare).chain(&self.edges) {
            let is_name = !host.is_empty()
                && host
                    .chars()
                    .all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
            ensure!(
                is_name || host.parse::<IpAddr>().is_ok(),
                "`{host}` is not a host name or an IP address without a port"
            );
            let last_label = host
                .trim_end_matches('.')
                .rsplit('.')
                .next()
                .unwrap_or_default();
            ensure!(
                host.parse::<IpAddr>().is_ok() || !last_label.bytes().all(|it| it.is_ascii_digit()),
                "no certificate can be made for `{host}`, whose last part is a number"
            );
            let ip = loopback(host);
            let shares_ports =
                |it: &&NodeLocation| it.host == *host || ip.is_some() && loopback(&it.host) == ip;
            let step = places.iter().filter(shares_ports).count() as u16;
            ensure!(
                step < PEER_PORT - CLIENT_PORT,
                "there are too many nodes on {host}"
            );
            places.push(NodeLocation {
                host: host.clone(),
                step,
            });
        }
        Ok(places)
    }

    /// Nodes are numbered from 1, voters first.
    fn file_name(&self, node: usize) -> String {
        match node.saturating_sub(self.log_keepers()) {
            0 => format!("voter{node}.toml"),
            edge => format!("edge{edge}.toml"),
        }
    }
}

fn loopback(host: &str) -> Option<IpAddr> {
    match host {
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        _ => host.parse().ok().filter(IpAddr::is_loopback),
    }
}

impl NodeLocation {
    fn address(&self, first_port: u16) -> String {
        let port = first_port + self.step;
        self.host.parse().map_or_else(
            |_| format!("{}:{port}", self.host),
            |ip| SocketAddr::new(ip, port).to_string(),
        )
    }

    fn settle(&self, mut config: NodeConfig, voters: &[Peer]) -> NodeConfig {
        let ip = loopback(&self.host).unwrap_or(match self.host.parse() {
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        });
        config.clients.listen = SocketAddr::new(ip, CLIENT_PORT + self.step);
        config.clients.names = vec![self.host.clone()];
        config.peers.listen = Some(SocketAddr::new(ip, PEER_PORT + self.step));
        config.peers.advertise = config.id.is_none().then(|| self.address(PEER_PORT));
        config.peers.voters = voters.iter().take(3).cloned().collect();
        config.peers.spare = voters.get(3).cloned();
        config
    }
}
