//! `worldkeep init`: the keys and files of a new cluster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use worldkeep_auth::WorldKeys;
use worldkeep_config::{NodeConfig, Peer, is_place};

use crate::target::remember_nodes;

const CLIENT_PORT: u16 = 7400;
const PEER_PORT: u16 = 7500;

#[derive(Args)]
pub struct Init {
    /// Where to put them
    directory: PathBuf,
    /// A voter's host name or IP address; give three, or one for a world that need not survive a lost disk.
    /// Any host may be followed by @ZONE or @REGION/ZONE
    /// [default: three on loopback]
    #[arg(long = "voter", value_name = "HOST")]
    voters: Vec<String>,
    /// The host of a fourth machine, which takes the seat of a voter that stays away
    #[arg(long, value_name = "HOST")]
    spare: Option<String>,
    /// The host of a machine that keeps the log without a vote, as in another region; give any number
    #[arg(long = "copy", value_name = "HOST")]
    copies: Vec<String>,
    /// An edge's host name or IP address; give any number
    #[arg(long = "edge", value_name = "HOST")]
    edges: Vec<String>,
}

/// Where one node runs. Nodes that share a host get successive ports.
struct NodeLocation {
    host: String,
    step: u16,
    region: Option<String>,
    zone: Option<String>,
}

impl Init {
    pub fn run(mut self) -> Result<()> {
        if self.voters.is_empty() {
            ensure!(
                (self.spare.iter().chain(&self.copies)).all(|it| loopback(host_of(it)).is_some()),
                "a spare or a copy on another machine cannot reach voters on loopback, so give --voter three times"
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
            let data = format!("data{number}");
            let mut config = place.settle(match number as usize {
                it if it <= self.seat_holders() => NodeConfig::voter(number, "keys", data),
                it if it <= self.log_keepers() => NodeConfig::copy(number, "keys", data),
                _ => NodeConfig::edge("keys"),
            });
            config.peers.voters = voters[..self.voters.len()].into();
            config.peers.spare = (self.spare.as_ref()).map(|_| voters[self.voters.len()].clone());
            config.peers.copies = voters[self.seat_holders()..].into();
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
        if self.voters.len() == 1 {
            show!("{}", worldkeep_admin::Status::ONE_VOTER);
        }
        show!(
            "Start each with `worldkeep node FILE`, then run `worldkeep found --keys {}`.",
            keys.display()
        );
        Ok(())
    }

    /// The voters and the spare.
    fn seat_holders(&self) -> usize {
        self.voters.len() + usize::from(self.spare.is_some())
    }

    fn log_keepers(&self) -> usize {
        self.seat_holders() + self.copies.len()
    }

    fn check_directory(&self, nodes: usize) -> Result<()> {
        for name in ["keys", "nodes"]
            .map(String::from)
            .into_iter()
            .chain((1..=self.log_keepers().max(4)).map(|node| format!("data{node}")))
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
        let log_keepers = self.voters.iter().chain(&self.spare).chain(&self.copies);
        for given in log_keepers.chain(&self.edges) {
            let (host, (region, zone)) = (host_of(given), region_and_zone(given)?);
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
                |it: &&NodeLocation| it.host == host || ip.is_some() && loopback(&it.host) == ip;
            let step = places.iter().filter(shares_ports).count() as u16;
            ensure!(
                step < PEER_PORT - CLIENT_PORT,
                "there are too many nodes on {host}"
            );
            places.push(NodeLocation {
                host: host.to_owned(),
                step,
                region,
                zone,
            });
        }
        Ok(places)
    }

    /// Nodes are numbered from 1, voters first.
    fn file_name(&self, node: usize) -> String {
        match node.saturating_sub(self.log_keepers()) {
            0 if node <= self.seat_holders() => format!("voter{node}.toml"),
            0 => format!("copy{node}.toml"),
            edge => format!("edge{edge}.toml"),
        }
    }
}

fn host_of(given: &str) -> &str {
    given.split_once('@').map_or(given, |(host, _)| host)
}

fn region_and_zone(given: &str) -> Result<(Option<String>, Option<String>)> {
    let Some((_, place)) = given.split_once('@') else {
        return Ok((None, None));
    };
    let (region, zone) = (place.split_once('/')).map_or((None, place), |it| (Some(it.0), it.1));
    ensure!(
        region.is_none_or(is_place) && is_place(zone),
        "`{place}` is not ZONE or REGION/ZONE, in letters, digits, dots, hyphens or underscores"
    );
    Ok((region.map(str::to_owned), Some(zone.to_owned())))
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

    fn settle(&self, mut config: NodeConfig) -> NodeConfig {
        let ip = loopback(&self.host).unwrap_or(match self.host.parse() {
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        });
        config.clients.listen = SocketAddr::new(ip, CLIENT_PORT + self.step);
        config.clients.names = vec![self.host.clone()];
        config.peers.listen = Some(SocketAddr::new(ip, PEER_PORT + self.step));
        config.peers.advertise = config.id.is_none().then(|| self.address(PEER_PORT));
        (config.region, config.zone) = (self.region.clone(), self.zone.clone());
        config
    }
}
