//! Rules that span several keys, or that a key's type cannot express.

use std::net::IpAddr;

use crate::{Clients, ConfigError, NodeConfig, NodeKind, Oidc, Peer};

const LOG_LEVELS: [&str; 5] = ["error", "warn", "info", "debug", "trace"];
const PLACE_BYTES_MAX: usize = 63;
const THREADS_MAX: usize = 256;

fn require(holds: bool, key: &str, problem: &str) -> Result<(), ConfigError> {
    if holds {
        Ok(())
    } else {
        Err(ConfigError::Key {
            key: key.to_owned(),
            problem: problem.to_owned(),
        })
    }
}

impl NodeConfig {
    /// Finds the first setting that cannot work.
    pub fn check(&self) -> Result<(), ConfigError> {
        let peers = &self.peers;
        require(
            matches!(peers.voters.len(), 1 | 3),
            "peers.voters",
            "must list all three voters, or the only one",
        )?;
        for (index, voter) in peers.voters.iter().enumerate() {
            check_peer(
                &format!("peers.voters[{index}]"),
                voter,
                &peers.voters[..index],
            )?;
        }
        if let Some(spare) = &peers.spare {
            require(peers.voters.len() == 3, "peers.spare", "needs three voters")?;
            check_peer("peers.spare", spare, &peers.voters)?;
        }
        let mut listed = Vec::from_iter(peers.voters.iter().chain(&peers.spare).cloned());
        for (index, copy) in peers.copies.iter().enumerate() {
            check_peer(&format!("peers.copies[{index}]"), copy, &listed)?;
            listed.push(copy.clone());
        }
        for (key, name) in [("region", &self.region), ("zone", &self.zone)] {
            let problem = format!(
                "must have 1 to {PLACE_BYTES_MAX} letters, digits, dots, hyphens or underscores"
            );
            require(name.as_deref().is_none_or(is_place), key, &problem)?;
        }
        require(
            self.memory_mib.is_none_or(|mib| mib >= 64),
            "memory_mib",
            "must be at least 64",
        )?;
        match self.role {
            NodeKind::Voter | NodeKind::Copy => {
                let (voters, copies) = listed.split_at(listed.len() - peers.copies.len());
                let (role, own_kind, lists) = match self.role {
                    NodeKind::Copy => ("copy", copies, "`peers.copies`"),
                    _ => ("voter", voters, "`peers.voters` or `peers.spare`"),
                };
                require(
                    own_kind.iter().any(|it| Some(it.id) == self.id),
                    "id",
                    &format!("a {role} needs its number from {lists}"),
                )?;
                require(
                    self.data.is_some(),
                    "data",
                    &format!("a {role} needs a directory for its log"),
                )?;
                require(
                    peers.advertise.is_none(),
                    "peers.advertise",
                    "is only for edges",
                )?;
            }
            NodeKind::Edge => {
                require(self.id.is_none(), "id", "is only for voters and copies")?;
                require(self.data.is_none(), "data", "an edge keeps nothing on disk")?;
                let wildcard = peers
                    .listen
                    .is_some_and(|listen| listen.ip().is_unspecified());
                let reachable = peers
                    .advertise
                    .as_deref()
                    .map_or(!wildcard, is_host_and_port);
                require(
                    reachable,
                    "peers.advertise",
                    "must be the host:port at which other edges reach this one",
                )?;
            }
        }
        check_clients(&self.clients)?;
        for (index, provider) in self.sign_in.oidc.iter().enumerate() {
            check_provider(&format!("sign_in.oidc[{index}]"), provider)?;
        }
        let levels = format!("must be one of {}", LOG_LEVELS.join(", "));
        require(
            LOG_LEVELS.contains(&self.log.level.as_str()),
            "log.level",
            &levels,
        )
    }
}

fn check_peer(key: &str, peer: &Peer, earlier: &[Peer]) -> Result<(), ConfigError> {
    let id_key = format!("{key}.id");
    require(peer.id > 0, &id_key, "must be 1 or more")?;
    let is_new = earlier.iter().all(|it| it.id != peer.id);
    require(is_new, &id_key, "is listed twice")?;
    let is_address = is_host_and_port(&peer.address);
    require(is_address, &format!("{key}.address"), "must be host:port")
}

/// Whether `name` can be that of a zone or a region.
pub fn is_place(name: &str) -> bool {
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b".-_".contains(&it);
    (1..=PLACE_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_plain)
}

/// Whether `address` has the form of a peer's address.
pub fn is_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

fn check_clients(clients: &Clients) -> Result<(), ConfigError> {
    let threads_fit = clients
        .threads
        .is_none_or(|threads| (1..=THREADS_MAX).contains(&threads));
    require(
        threads_fit,
        "clients.threads",
        &format!("must be from 1 to {THREADS_MAX}"),
    )?;
    require(
        clients.connections_max != Some(0),
        "clients.connections_max",
        "must be 1 or more",
    )?;
    require(
        clients.connections_per_address_max > 0,
        "clients.connections_per_address_max",
        "must be 1 or more",
    )?;
    require(
        clients.frames_per_second_max != Some(0),
        "clients.frames_per_second_max",
        "must be 1 or more",
    )?;
    require(
        clients.frame_hold_max_ms <= Some(100),
        "clients.frame_hold_max_ms",
        "must be at most 100, or heartbeats would be late",
    )?;
    let buffer_fits = (4 << 10..=16 << 20).contains(&clients.send_buffer_bytes);
    require(
        buffer_fits,
        "clients.send_buffer_bytes",
        "must be from 4096 to 16777216",
    )?;
    let source = clients.listen.ip();
    let has_source = source.is_unspecified() || source.is_ipv4() && !source.is_loopback();
    require(
        clients.xdp.is_none() || (clients.datagrams && has_source),
        "clients.xdp",
        "needs `clients.datagrams`, and a `clients.listen` that takes IPv4 from other machines",
    )?;
    require(
        (clients.datagram_address).is_none_or(|it| it.port() > 0 && !it.ip().is_unspecified()),
        "clients.datagram_address",
        "must be the IP address and port at which players reach this node",
    )?;
    let is_header = |name: &String| {
        !name.is_empty() && (name.bytes()).all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    require(
        (clients.proxy.iter().flat_map(|it| &it.header)).all(is_header),
        "clients.proxy.header",
        "must be a header's name, such as X-Forwarded-For",
    )?;
    let paired = clients.certificate.is_some() == clients.private_key.is_some();
    require(
        paired,
        "clients.private_key",
        "goes together with `clients.certificate`",
    )
}

fn check_provider(key: &str, provider: &Oidc) -> Result<(), ConfigError> {
    const INSECURE: &str = "must start with https:// (plain http is accepted only on loopback)";
    require(
        is_trustworthy_url(&provider.issuer),
        &format!("{key}.issuer"),
        INSECURE,
    )?;
    require(
        provider.jwks_url.as_deref().is_none_or(is_trustworthy_url),
        &format!("{key}.jwks_url"),
        INSECURE,
    )?;
    require(
        !provider.audience.is_empty(),
        &format!("{key}.audience"),
        "must not be empty",
    )
}

/// Whether nobody on the network can forge the answer from `url`.
pub fn is_trustworthy_url(url: &str) -> bool {
    let Some(rest) = url.strip_prefix("http://") else {
        return url.starts_with("https://");
    };
    let authority = rest.split('/').next().unwrap_or_default();
    let host = match authority.rsplit_once(':') {
        Some((host, port)) if port.parse::<u16>().is_ok() => host,
        _ => authority,
    };
    host == "localhost"
        || host
            .trim_matches(['[', ']'])
            .parse::<IpAddr>()
            .is_ok_and(|ip| ip.is_loopback())
}
