//! The tables of a node's file, with their defaults.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// `[clients]`: the port that serves WebSocket clients and HTTP.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub listen: SocketAddr,
    /// Whether to take datagrams too, on the UDP port of the same number.
    pub datagrams: bool,
    /// Where clients send those, if not to the address of their WebSocket, which may be a proxy's.
    pub datagram_address: Option<SocketAddr>,
    pub proxy: Option<Proxy>,
    /// Session threads. By default, chosen from the CPUs that the process may use.
    pub threads: Option<usize>,
    /// By default, only the process's limit on open files caps them.
    pub connections_max: Option<usize>,
    /// Applies to every address but loopback.
    pub connections_per_address_max: usize,
    /// What the kernel may hold for each client and not have sent yet.
    pub send_buffer_bytes: usize,
    // Off by default, since a node sets its own budget and no constant suits every machine. Set it if the
    // network drops packets without queueing them, or clients have only WebSockets. In one run on a narrow
    // network a cap cut p99 from 42.8 ms to 32.1; the node's own budget has since reached 34.0. See
    // journal/frame-holding.md.
    /// How many frames a second the node aims to write at most. Frames are held longer to stay under it.
    pub frames_per_second_max: Option<u64>,
    /// No frame is held longer than this to stay under that budget.
    pub frame_hold_max_ms: Option<u64>,
    pub tls: Encryption,
    /// A PEM chain to present. Without one, the node presents a certificate issued by the world's authority.
    pub certificate: Option<PathBuf>,
    pub private_key: Option<PathBuf>,
    /// The host names and addresses that clients dial, for a certificate issued by the world's authority.
    pub names: Vec<String>,
    // Holds about 1.4 times the players of a UDP socket on the same link. Off by default: it needs
    // CAP_NET_RAW, bypasses the firewall, and has run only on veth devices. Turn it on where sending uses up
    // a Linux node's CPUs. See journal/xdp.md.
    #[serde(deserialize_with = "switch_or_table")]
    pub xdp: Option<Xdp>,
}

/// `clients.xdp`: sends datagrams straight to a network device, which costs less and needs a privilege.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Xdp {
    /// By default, the one with the node's address or the default route.
    pub device: Option<String>,
    /// These two are accepted and not used: the node finds them itself.
    device_mac: Option<String>,
    gateway_mac: Option<String>,
}

fn switch_or_table<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Xdp>, D::Error> {
    struct Either;

    impl<'de> Visitor<'de> for Either {
        type Value = Option<Xdp>;

        fn expecting(&self, text: &mut std::fmt::Formatter) -> std::fmt::Result {
            text.write_str("true, false, or a table with a `device`")
        }

        fn visit_bool<E>(self, is_on: bool) -> Result<Self::Value, E> {
            Ok(is_on.then(Xdp::default))
        }

        fn visit_map<M: MapAccess<'de>>(self, table: M) -> Result<Self::Value, M::Error> {
            Xdp::deserialize(MapAccessDeserializer::new(table)).map(Some)
        }
    }

    input.deserialize_any(Either)
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7400).into(),
            datagrams: true,
            datagram_address: None,
            proxy: None,
            threads: None,
            connections_max: None,
            connections_per_address_max: 1_000,
            send_buffer_bytes: 64 << 10,
            frames_per_second_max: None,
            frame_hold_max_ms: None,
            tls: Encryption::Auto,
            certificate: None,
            private_key: None,
            names: Vec::new(),
            xdp: None,
        }
    }
}

impl Clients {
    /// What the URLs by which clients reach this very node may have between `//` and their path.
    pub fn authorities(&self) -> Vec<String> {
        let (own, port) = (self.listen.ip(), self.listen.port());
        let mut hosts = self.names.clone();
        hosts.extend((!own.is_unspecified()).then(|| own.to_string()));
        hosts.extend(own.is_loopback().then(|| "localhost".to_owned()));
        let mut all = Vec::new();
        // Behind a proxy, they are none of the players' business.
        for host in hosts.iter().filter(|_| self.proxy.is_none()) {
            let host = match host.contains(':') {
                true => format!("[{host}]"),
                false => host.to_ascii_lowercase(),
            };
            all.push(format!("{host}:{port}"));
            all.extend(matches!(port, 80 | 443).then_some(host));
        }
        all
    }

    /// Whether clients must speak TLS.
    pub fn encrypted(&self) -> bool {
        self.tls
            .applies(self.listen.ip().is_loopback() && self.certificate.is_none())
    }
}

/// `[clients.proxy]`: the proxies that are trusted to say whom they speak for.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Proxy {
    #[serde(deserialize_with = "networks")]
    pub addresses: Vec<ipnet::IpNet>,
    /// The HTTP header to which they add their client's address. Without one, they use the PROXY protocol.
    pub header: Option<String>,
}

impl Proxy {
    pub fn has(&self, address: IpAddr) -> bool {
        (self.addresses.iter()).any(|network| network.contains(&address.to_canonical()))
    }
}

fn networks<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Vec<ipnet::IpNet>, D::Error> {
    let network = |text: String| {
        let problem = format!("`{text}` is neither an IP address nor a network like 10.0.0.0/24");
        (text.parse().or(text.parse::<IpAddr>().map(Into::into)))
            .map_err(|_| serde::de::Error::custom(problem))
    };
    Vec::deserialize(input)?.into_iter().map(network).collect()
}

/// `[peers]`: links to the other nodes.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Peers {
    // Off by default on an edge, since it needs an address that other edges can reach; `init` writes one.
    // Set it when edges outnumber what the voters feed. With 250 simulated edges, relaying cut the busiest
    // standby's output from 411 MB a second to 20. See journal/edge-feed.md.
    /// Where other nodes reach this one. An edge that has it may feed other edges.
    pub listen: Option<SocketAddr>,
    /// For an edge that listens: the `host:port` at which other edges reach it, if not `listen`.
    pub advertise: Option<String>,
    pub tls: Encryption,
    /// All three voters or the only one, at the addresses by which this node reaches them.
    pub voters: Vec<Peer>,
    // Off by default, since it takes a fourth machine. It restores a lost third copy with no operator, so set
    // it for any world that nobody watches at all hours. See journal/spare.md.
    /// A fourth machine with `role = "voter"`. Whichever of the four has no seat is the spare.
    pub spare: Option<Peer>,
    // Empty by default, since each takes a machine. Add one or three in another region if the world must
    // outlive its own. The primary sends each the whole log. See journal/copies.md.
    /// The machines with `role = "copy"`, which keep the log without a vote.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<Peer>,
    /// How many edges this node feeds before it sends newcomers down the tree.
    pub edges_max: Option<NonZero<usize>>,
    /// How many messages a second it sends to those edges together.
    pub feed_messages_per_second: Option<NonZero<u32>>,
}

impl Peers {
    /// Where a voter listens if its file does not say.
    pub const DEFAULT_LISTEN: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7500);
}

/// A machine that keeps the log, as this node reaches it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub id: u32,
    /// `host:port`. The name is resolved again at every dial.
    pub address: String,
}

/// When to use TLS.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Encryption {
    /// Everywhere but on loopback.
    #[default]
    Auto,
    On,
    Off,
}

impl Encryption {
    /// Whether to encrypt traffic that does, or does not, stay on loopback.
    pub fn applies(self, loopback: bool) -> bool {
        match self {
            Self::Auto => !loopback,
            Self::On => true,
            Self::Off => false,
        }
    }
}

/// `[sign_in]`: who may play, besides holders of tokens signed with the world's player key.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct SignIn {
    // Lets people play without an account; there is no gain to measure. Off by default, since guests cost
    // nothing to make, and so escape the limits for each identity. Turn it on for development, or for a game
    // that accepts such floods. See journal/floods.md and journal/stream-limit.md.
    /// Whether anyone may ask for a guest's token.
    pub guests: bool,
    // Lets players use a provider's accounts; there is no gain to measure. Empty by default, since only the
    // operator knows whom to trust. Add one if the game has no login service to sign tokens. The journal has
    // no entry on this choice.
    /// A written `oidc = []` would clash with the first `[[sign_in.oidc]]` that an operator adds.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub oidc: Vec<Oidc>,
}

/// `[[sign_in.oidc]]`: a trusted OpenID Connect provider.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Oidc {
    pub issuer: String,
    pub audience: String,
    /// What a token may name beside `audience`, unless it was issued to the game itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_audiences: Vec<String>,
    /// Where the provider's keys are. By default, found through the issuer's discovery document.
    pub jwks_url: Option<String>,
}

/// `[admin]`: what is open without the administrator's key.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Admin {
    // Spares a scraper its token; there is no gain to measure. Off by default, since anyone who reaches the
    // clients' port could then read the metrics. Turn it on only where that port is private. The journal has
    // no entry for it.
    pub public_metrics: bool,
}

/// `[log]`: what the node writes to standard error.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    /// `error`, `warn`, `info`, `debug` or `trace`.
    pub level: String,
    pub format: LogFormat,
}

impl Default for Log {
    fn default() -> Self {
        Self {
            level: "info".to_owned(),
            format: LogFormat::Text,
        }
    }
}

/// How each log line is written.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}
