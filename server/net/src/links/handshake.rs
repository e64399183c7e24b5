//! Sets up one connection of a link.
//!
//! Beyond loopback it starts with TLS, in which both ends show a certificate of the world's
//! authority. With or without TLS, each end then names itself and its run, and proves that it holds
//! the world's keys, over both ends' fresh challenges. With its proof, the end that dialled sends
//! keys for datagrams.
//!
//! Each end also names its features, for a later change to the links themselves. A node passes over those
//! that it does not know. What is sent over a link goes by the world's format level instead.
//!
//! A node hangs up on another than the one that it has dialled. A voter with a working primary first
//! gives a different proof, so that no second world is founded on a machine that its own still calls.

use std::io::{self, Error, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use worldkeep_auth::tls::PeerTls;
use worldkeep_auth::{WorldKeys, random_bytes};
use worldkeep_cluster::{EdgeId, Lane, Peer, VoterId};
use worldkeep_config::Encryption;
use worldkeep_schema::Codec;
use worldkeep_transport::datagram::{Keys, PathId};

use crate::{SetupStream, Wire};

/// It must never change again, since every later upgrade rolls.
const MAGIC: &[u8; 8] = b"WKLINK05";
/// Those of earlier releases, which cannot read all of this one's records and inputs.
const OLD_MAGICS: [&[u8]; 4] = [b"WKLINK01", b"WKLINK02", b"WKLINK03", b"WKLINK04"];
/// One bit for each addition since [`MAGIC`] that a peer must know of.
const FEATURES: u64 = 0;
const HELLO_BYTES: usize = MAGIC.len() + 2 + 8 + 8 + 8 + 16;
const PROOF_BYTES: usize = 32;
const TLS_HANDSHAKE_RECORD: u8 = 22;

type Hello = [u8; HELLO_BYTES];

/// Tells apart two processes that go by one name.
pub(super) type ProcessId = [u8; 8];

/// A connection whose other end has proved who it is.
pub(super) struct Proved {
    pub peer: Peer,
    pub run: ProcessId,
    pub lane: Lane,
    pub keys: Keys,
    pub wire: Wire,
}

pub(super) enum Handshake {
    Link(Box<Proved>),
    /// A voter with a working primary had expected another at this address, and has hung up.
    Misdialled(VoterId),
}

/// What this node shows to others.
pub(super) struct Credentials {
    pub me: Peer,
    pub run: ProcessId,
    pub keys: WorldKeys,
    pub tls: PeerTls,
    pub encryption: Encryption,
    pub has_primary: AtomicBool,
}

impl Credentials {
    /// A node that requires TLS hangs up on a dial without it. All nodes accept TLS, so trying that next
    /// lets `peers.tls` change on one node at a time.
    pub async fn dial(
        &self,
        expected: Peer,
        lane: Lane,
        address: SocketAddr,
    ) -> io::Result<Proved> {
        let uses_tls = self.must_encrypt(address);
        match self.dial_once(expected, lane, address, uses_tls).await {
            Err(error) if !uses_tls && error.kind() == ErrorKind::Unsupported => {
                let again = self.dial_once(expected, lane, address, true).await;
                again.map_err(|_| error)
            }
            result => result,
        }
    }

    async fn dial_once(
        &self,
        expected: Peer,
        lane: Lane,
        address: SocketAddr,
        uses_tls: bool,
    ) -> io::Result<Proved> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut stream = if uses_tls {
            let connector = TlsConnector::from(self.tls.dial.clone());
            SetupStream::Tls(Box::new(
                connector
                    .connect(self.tls.name.clone(), socket)
                    .await?
                    .into(),
            ))
        } else {
            SetupStream::Plain(socket)
        };
        let ours = hello(self.me, self.run, lane);
        send(&mut stream, &ours).await?;
        let (theirs, peer, run, _) = read_hello(&mut stream).await.map_err(explain_hang_up)?;
        let proof = read_proof(&mut stream).await?;
        self.check_proof(&proof, &claim(b"accept", &ours, &theirs))?;
        if peer != expected {
            if self.has_primary.load(Ordering::Relaxed) {
                let claim = claim(b"misdial", &ours, &theirs);
                send(&mut stream, &self.keys.prove_membership(&claim)).await?;
            }
            return Err(Error::other(format!("{peer} answers there")));
        }
        let proof = self.keys.prove_membership(&claim(b"dial", &ours, &theirs));
        let keys = draw_keys();
        send(&mut stream, &[&proof[..], &keys.to_bytes()].concat()).await?;
        Ok(Proved {
            peer,
            run,
            lane,
            keys,
            wire: stream.into_wire()?,
        })
    }

    pub async fn accept(&self, socket: TcpStream, from: SocketAddr) -> io::Result<Handshake> {
        let mut first = [0];
        if socket.peek(&mut first).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut stream = if first == [TLS_HANDSHAKE_RECORD] {
            SetupStream::Tls(Box::new(
                TlsAcceptor::from(self.tls.accept.clone())
                    .accept(socket)
                    .await?
                    .into(),
            ))
        } else if self.must_encrypt(from) {
            return Err(Error::other("it does not use TLS; check its `peers.tls`"));
        } else {
            SetupStream::Plain(socket)
        };
        let greeting = read_hello(&mut stream).await;
        if (greeting.as_ref()).is_err_and(|error| error.kind() == ErrorKind::Unsupported) {
            // From this, the other node too can tell its operator that the versions differ.
            _ = send(&mut stream, &hello(self.me, self.run, Lane::Control)).await;
            // A close with unread bytes would reset the connection before it has read that.
            _ = stream.read(&mut [0; HELLO_BYTES]).await;
        }
        let (theirs, peer, run, lane) = greeting?;
        let ours = hello(self.me, self.run, lane);
        let proof = self
            .keys
            .prove_membership(&claim(b"accept", &theirs, &ours));
        send(&mut stream, &[&ours[..], &proof].concat()).await?;
        let proof = read_proof(&mut stream).await?;
        if let Peer::Voter(voter) = peer
            && (self.keys).is_member(&claim(b"misdial", &theirs, &ours), &proof)
        {
            return Ok(Handshake::Misdialled(voter));
        }
        self.check_proof(&proof, &claim(b"dial", &theirs, &ours))?;
        let mut keys = [0; size_of::<Keys>()];
        stream.read_exact(&mut keys).await?;
        let keys = Keys::from_bytes(&keys).map_err(Error::other)?;
        Ok(Handshake::Link(Box::new(Proved {
            peer,
            run,
            lane,
            keys,
            wire: stream.into_wire()?,
        })))
    }

    fn must_encrypt(&self, other_end: SocketAddr) -> bool {
        self.encryption
            .applies(other_end.ip().to_canonical().is_loopback())
    }

    fn check_proof(&self, proof: &[u8; PROOF_BYTES], claim: &[u8]) -> io::Result<()> {
        self.keys
            .is_member(claim, proof)
            .then_some(())
            .ok_or_else(|| Error::other("it holds another world's keys"))
    }
}

pub(super) fn draw_keys() -> Keys {
    Keys {
        path: PathId(random_bytes()),
        to_node: random_bytes(),
        to_client: random_bytes(),
    }
}

/// `side` keeps one end's proof from being passed off as the other's.
fn claim(side: &[u8], dialler: &Hello, acceptor: &Hello) -> Vec<u8> {
    [side, dialler, acceptor].concat()
}

fn hello(me: Peer, run: ProcessId, lane: Lane) -> Hello {
    let (is_edge, number) = match me {
        Peer::Voter(VoterId(number)) => (false, number.into()),
        Peer::Edge(EdgeId(number)) => (true, number),
    };
    let flags = [u8::from(lane == Lane::Bulk), u8::from(is_edge)];
    let parts = [
        &MAGIC[..],
        &flags,
        &number.to_le_bytes(),
        &run,
        &FEATURES.to_le_bytes(),
        &random_bytes::<16>(),
    ];
    parts.concat().try_into().expect("the parts add up")
}

fn older_node(finding: &str) -> Error {
    let advice = "stop all nodes, install this version on each, and start them again";
    Error::new(ErrorKind::Unsupported, format!("{finding} {advice}"))
}

fn explain_hang_up(error: Error) -> Error {
    match error.kind() {
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => older_node(
            "it hung up without a greeting; it may just have stopped, and its log may say why. Only if \
             it runs an earlier release,",
        ),
        _ => error,
    }
}

async fn read_hello(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(Hello, Peer, ProcessId, Lane)> {
    let foreign = || {
        Error::other(
            "it is not a Worldkeep node of this version, or this is not its `peers.listen`",
        )
    };
    let mut hello = [0; HELLO_BYTES];
    let (magic, rest) = hello.split_at_mut(MAGIC.len());
    stream.read_exact(magic).await?;
    if OLD_MAGICS.contains(&&*magic) {
        return Err(older_node(
            "it runs an earlier release, which cannot work beside this one:",
        ));
    }
    if magic != MAGIC {
        return Err(foreign());
    }
    stream.read_exact(rest).await?;
    let [is_bulk, is_edge, rest @ ..] = &hello[MAGIC.len()..] else {
        unreachable!("the parts add up");
    };
    let ([number, run, ..], _) = rest.as_chunks() else {
        unreachable!("the parts add up");
    };
    let (number, run) = (u64::from_le_bytes(*number), *run);
    let peer = match is_edge {
        0 => Peer::Voter(VoterId(number.try_into().map_err(|_| foreign())?)),
        _ => Peer::Edge(EdgeId(number)),
    };
    Ok((
        hello,
        peer,
        run,
        if *is_bulk == 0 {
            Lane::Control
        } else {
            Lane::Bulk
        },
    ))
}

async fn read_proof(stream: &mut SetupStream) -> io::Result<[u8; PROOF_BYTES]> {
    let mut proof = [0; PROOF_BYTES];
    stream.read_exact(&mut proof).await?;
    Ok(proof)
}

async fn send(stream: &mut SetupStream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn features_of_a_later_version_are_passed_over() {
        let (me, run) = (Peer::Voter(VoterId(2)), [7; 8]);
        let mut later = hello(me, run, Lane::Bulk);
        later[HELLO_BYTES - 24..][..8].fill(u8::MAX);
        let read = read_hello(&mut &later[..]).await.unwrap();
        assert_eq!(read, (later, me, run, Lane::Bulk));
    }

    #[tokio::test]
    async fn an_older_node_is_refused_with_the_steps_of_the_upgrade() {
        for mut greeting in OLD_MAGICS {
            let refusal = read_hello(&mut greeting).await.unwrap_err().to_string();
            assert!(refusal.contains("earlier release") && refusal.contains("stop all nodes"));
        }
    }
}
