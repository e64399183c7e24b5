//! Node addresses: `ws://host:port`, `wss://host:port`, or a bare `host:port`.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::Error;
use tungstenite::http::Uri;
use worldkeep_protocol::PATH;

/// All clients of a pool share a name's addresses, which are looked up again after this long.
const RESOLVED_FOR: Duration = Duration::from_secs(30);

/// Where a node takes WebSocket connections.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Endpoint {
    pub secure: bool,
    /// Without the brackets of an IPv6 literal.
    pub host: String,
    pub port: u16,
    /// What goes in the `Host` header.
    pub authority: String,
    pub path: String,
}

impl FromStr for Endpoint {
    type Err = Error;

    fn from_str(address: &str) -> Result<Self, Error> {
        let bad = |problem: &str| Error::Address {
            address: address.into(),
            problem: problem.into(),
        };
        let uri: Uri = match address.contains("://") {
            true => address.parse(),
            false => format!("ws://{address}").parse(),
        }
        .map_err(|_| bad("it is not a URL"))?;
        let secure = match uri.scheme_str().map(str::to_ascii_lowercase).as_deref() {
            Some("ws" | "http") => false,
            Some("wss" | "https") => true,
            _ => return Err(bad("the scheme must be ws or wss")),
        };
        let authority = uri.authority().ok_or_else(|| bad("it has no host"))?;
        let host = authority.host();
        if host.is_empty() {
            return Err(bad("it has no host"));
        }
        let port = match authority.port_u16() {
            Some(port) => port,
            None if authority.as_str() != host => return Err(bad("the port is not valid")),
            None if secure => 443,
            None => 80,
        };
        Ok(Endpoint {
            secure,
            host: host.trim_start_matches('[').trim_end_matches(']').into(),
            port,
            authority: authority.to_string(),
            path: format!(
                "{}{PATH}",
                uri.path().trim_end_matches('/').trim_end_matches(PATH)
            ),
        })
    }
}

/// An endpoint with the addresses that its name last stood for.
pub(crate) struct Resolver {
    pub endpoint: Endpoint,
    addresses: Vec<SocketAddr>,
    /// Those that have taken no connection since the last look-up.
    unreached: BTreeSet<SocketAddr>,
    resolved_at: Option<Instant>,
    /// The system's look-up blocks for as long as it likes, so it has a thread of its own.
    look_up: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
}

impl Resolver {
    pub fn new(endpoint: Endpoint) -> Self {
        Resolver {
            endpoint,
            addresses: Vec::new(),
            unreached: BTreeSet::new(),
            resolved_at: None,
            look_up: None,
        }
    }

    /// `None` while the name is being looked up for the first time. Later look-ups leave the old
    /// addresses in use until they end.
    pub fn address(&mut self, now: Instant) -> io::Result<Option<SocketAddr>> {
        let Endpoint { host, port, .. } = &self.endpoint;
        if let Ok(literal) = host.parse() {
            return Ok(Some(SocketAddr::new(literal, *port)));
        }
        if let Some(look_up) = self.look_up.take_if(|look_up| look_up.is_finished()) {
            match look_up.join().expect("a look-up does not panic") {
                Ok(addresses) if !addresses.is_empty() => {
                    (self.addresses, self.resolved_at) = (addresses, Some(now));
                    self.unreached.clear();
                    // Nodes listen on 127.0.0.1 by default, but `localhost` often lists ::1 first.
                    self.addresses.sort_by_key(SocketAddr::is_ipv6);
                }
                _ if !self.addresses.is_empty() => {}
                Ok(_) => return Err(io::Error::other(format!("{host} has no address"))),
                Err(error) => return Err(error),
            }
        }
        let is_stale = (self.resolved_at).is_none_or(|at| now.duration_since(at) > RESOLVED_FOR);
        if is_stale && self.look_up.is_none() {
            let name = (host.clone(), *port);
            let look_up = move || Ok(name.to_socket_addrs()?.collect());
            self.look_up = Some(std::thread::Builder::new().spawn(look_up)?);
        }
        Ok(self.addresses.first().copied())
    }

    /// For a move: any address of the family in use, since each may be another node's.
    pub fn any_address(&mut self, now: Instant) -> io::Result<Option<SocketAddr>> {
        Ok(self.address(now)?.map(|first| {
            let alike = (self.addresses.iter()).filter(|it| it.is_ipv6() == first.is_ipv6());
            *fastrand::choice(Vec::from_iter(alike)).unwrap_or(&first)
        }))
    }

    /// Sends the next connection to another of the name's addresses.
    pub fn failed(&mut self, address: SocketAddr) {
        self.unreached.insert(address);
        if self.addresses.first() == Some(&address) {
            self.addresses.rotate_left(1);
        }
    }

    /// The same for a node that answers but does not serve. An address of the other family that
    /// has failed is passed over: it is likely one where nothing listens, whose error would hide the node's.
    pub fn turned_away(&mut self, address: SocketAddr) {
        let may_serve = |other: &SocketAddr| {
            other.is_ipv6() == address.is_ipv6() || !self.unreached.contains(other)
        };
        if self.addresses.first() == Some(&address)
            && let Some(between) = self.addresses[1..].iter().position(may_serve)
        {
            self.addresses.rotate_left(between + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_urls_and_bare_addresses() {
        let parts = |address: &str| {
            let endpoint: Endpoint = address.parse().unwrap();
            (endpoint.secure, endpoint.host, endpoint.port, endpoint.path)
        };
        assert_eq!(
            parts("127.0.0.1:7400"),
            (false, "127.0.0.1".into(), 7400, PATH.into())
        );
        assert_eq!(
            parts("wss://play.test/eu"),
            (true, "play.test".into(), 443, format!("/eu{PATH}"))
        );
        for scheme in ["WSS", "HTTPS", "Https"] {
            assert_eq!(parts(&format!("{scheme}://a")), parts("wss://a"));
        }
        assert_eq!(parts("ws://[::1]:9"), (false, "::1".into(), 9, PATH.into()));
    }

    #[test]
    fn a_name_is_looked_up_without_waiting() {
        let mut resolver = Resolver::new("localhost:7".parse().unwrap());
        let mut answers = std::iter::repeat_with(|| resolver.address(Instant::now()).unwrap());
        assert_eq!(answers.next(), Some(None));
        assert_eq!(answers.flatten().next(), "127.0.0.1:7".parse().ok());
    }

    #[test]
    fn a_client_that_is_turned_away_goes_round_the_addresses_but_for_a_dead_one_of_the_other_family()
     {
        let all = ["127.0.0.1:7", "127.0.0.2:7", "[::1]:7"].map(|it| it.parse().unwrap());
        let mut resolver = Resolver::new("play.test:7".parse().unwrap());
        let now = Instant::now();
        (resolver.addresses, resolver.resolved_at) = (all.to_vec(), Some(now));
        // The second time is another client of the pool, which was at the same address.
        for (from, to) in [(0, 1), (0, 1), (1, 2), (2, 0)] {
            resolver.turned_away(all[from]);
            assert_eq!(resolver.address(now).unwrap(), Some(all[to]));
        }
        resolver.failed(all[2]);
        for (from, to) in [(0, 1), (0, 1), (1, 0)] {
            resolver.turned_away(all[from]);
            assert_eq!(resolver.address(now).unwrap(), Some(all[to]));
        }
    }

    #[test]
    fn names_what_is_wrong() {
        for (address, problem) in [
            ("ftp://a:1", "scheme"),
            ("a:99999", "port"),
            ("", "not a URL"),
            ("two words", "not a URL"),
        ] {
            let error = address.parse::<Endpoint>().unwrap_err().to_string();
            assert!(error.contains(problem), "{error}");
        }
    }
}
