//! Datagrams that a node must not act on, and the limits of those that it takes.

use super::Session;
use super::connections::MESSAGE_BYTES_MAX;
use crate::client::datagrams::Path;
use crate::client::outbound;
use crate::client::packet::{Ack, DATAGRAM_BYTES_MAX, Packet};
use crate::client::udp::{drain, socket_to};
use crate::client::wire::Writer;
use crate::faults::Fault;
use crate::target::{Target, eventually};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use std::net::UdpSocket;

pub const PROBES: &[Fault] = &[
    ("forged, cut and replayed datagrams", |stage| {
        forged(&stage.cluster.target, &mut stage.rng)
    }),
    ("an address that does not answer its challenge", |stage| {
        unproved(&stage.cluster.target)
    }),
    ("a path ID is used again", |stage| {
        reused(&stage.cluster.target)
    }),
    ("packet numbers pass 16 bits", |stage| {
        wrap(&stage.cluster.target)
    }),
    ("a client breaks the rules of its stream", |stage| {
        breaches(&stage.cluster.target)
    }),
    ("a flood of forged datagrams", |stage| {
        flood(&stage.cluster.target, &mut stage.rng)
    }),
];

fn path(session: &mut Session) -> &mut Path {
    (session.socket.path.as_mut()).expect("it was opened with datagrams")
}

/// Commits until a call has gone by datagram and a frame has come by one.
fn commit_on_datagrams(session: &mut Session) -> Result<()> {
    let before = path(session).counts;
    eventually("datagrams are in use", || {
        if let Err(error) = session.commit() {
            return Ok(Err(error));
        }
        let now = path(session).counts;
        ensure!(now.bytes_sent > before.bytes_sent && now.bytes_received > before.bytes_received);
        Ok(Ok(()))
    })?
}

fn on_datagrams(target: &Target, subject: &str) -> Result<Session> {
    let mut session = Session::open_with_datagrams(target, subject)?;
    commit_on_datagrams(&mut session)?;
    Ok(session)
}

fn other_address(target: &Target) -> Result<UdpSocket> {
    socket_to(target.nodes[0].parse()?)
}

fn probe() -> Packet {
    Packet {
        is_probe: true,
        ..Packet::default()
    }
}

/// A probe would be answered, and its piece would end the connection.
fn fatal(path: &Path) -> Packet {
    let piece = Writer::default().bytes(outbound::goodbye()).0;
    Packet {
        piece: Some((path.end(), piece)),
        wants_ack: true,
        ..probe()
    }
}

fn ensure_unanswered(session: &mut Session, address: &UdpSocket) -> Result<()> {
    commit_on_datagrams(session)?;
    ensure!(drain(address).is_empty(), "a bad datagram was answered");
    Ok(())
}

fn forged(target: &Target, rng: &mut Rng) -> Result<()> {
    let (mut session, stranger) = (on_datagrams(target, "forger")?, other_address(target)?);
    let own = path(&mut session);
    let (taken, stale) = (own.seal(&probe()), own.seal(&probe()));
    own.udp.send(taken.clone());
    commit_on_datagrams(&mut session)?;
    stranger.send(&taken)?;
    for _ in 0..130 {
        commit_on_datagrams(&mut session)?;
    }
    stranger.send(&stale)?;
    ensure_unanswered(&mut session, &stranger)?;

    for at in (0..40).chain(DATAGRAM_BYTES_MAX - 20..DATAGRAM_BYTES_MAX) {
        let own = path(&mut session);
        let mut datagram = own.seal(&fatal(own));
        stranger.send(&datagram[..at])?;
        datagram[at] ^= 1 << rng.u32(..8);
        stranger.send(&datagram)?;
        let mut mirrored = own.keys.clone();
        mirrored.to_node.clone_from(&own.keys.to_client);
        stranger.send(&mirrored.seal(own.packets_sent + 1, &fatal(own)))?;
        ensure_unanswered(&mut session, &stranger)?;
    }
    Ok(())
}

fn unproved(target: &Target) -> Result<()> {
    let (mut session, stranger) = (on_datagrams(target, "spoofer")?, other_address(target)?);
    eventually("the new address is challenged", || {
        let own = path(&mut session);
        let ack = Some(Ack {
            position: own.position(),
            ..Ack::default()
        });
        let datagram = own.seal(&Packet {
            ack,
            wants_ack: true,
            ..Packet::default()
        });
        stranger.send(&datagram)?;
        let challenges = commit_on_datagrams(&mut session).map(|()| drain(&stranger));
        ensure!(!challenges.as_ref().is_ok_and(Vec::is_empty), "not yet");
        Ok(challenges.and_then(|challenges| {
            ensure!(
                challenges.len() == 1 && challenges[0].len() <= datagram.len(),
                "{challenges:?}"
            );
            Ok(())
        }))
    })??;
    let own = path(&mut session);
    let response = Some(vec![0; 8]);
    stranger.send(&own.seal(&Packet {
        response,
        ..Packet::default()
    }))?;
    (0..10).try_for_each(|_| commit_on_datagrams(&mut session))?;
    let (own, answers) = (path(&mut session), drain(&stranger));
    ensure!(answers.len() <= 1, "a wrong response proved an address");
    for answer in answers {
        let (_, packet) = own
            .keys
            .open(own.highest, &answer)?
            .context("it is not sealed")?;
        ensure!(
            packet.challenge.is_some() && packet.piece.is_none(),
            "{packet:?}"
        );
    }
    Ok(())
}

fn reused(target: &Target) -> Result<()> {
    let mut earlier = Vec::new();
    let (mut session, old) = eventually("a path ID comes up again", || {
        let mut session = on_datagrams(target, &format!("tenant-{}", earlier.len()))?;
        let keys = path(&mut session).keys.clone();
        earlier.push(keys.clone());
        let old = earlier[..earlier.len() - 1]
            .iter()
            .find(|old| old.path == keys.path);
        Ok((session, old.context("not yet")?.clone()))
    })?;
    let mut secrets = Vec::from_iter(
        earlier
            .iter()
            .flat_map(|keys| [&keys.to_node, &keys.to_client]),
    );
    secrets.sort();
    ensure!(
        secrets.windows(2).all(|pair| pair[0] != pair[1]),
        "a key was used twice"
    );
    let (own, stranger) = (path(&mut session), other_address(target)?);
    stranger.send(&old.seal(own.packets_sent + 1, &fatal(own)))?;
    ensure_unanswered(&mut session, &stranger)
}

fn wrap(target: &Target) -> Result<()> {
    let mut session = on_datagrams(target, "chatterbox")?;
    while path(&mut session).highest < 70_000 {
        let own = path(&mut session);
        for _ in 0..100 {
            let datagram = own.seal(&Packet {
                wants_ack: true,
                ..Packet::default()
            });
            own.udp.send(datagram);
        }
        commit_on_datagrams(&mut session)?;
    }
    commit_on_datagrams(&mut session)
}

fn breaches(target: &Target) -> Result<()> {
    let packets: [fn(&Path) -> Packet; 3] = [
        |own| Packet {
            ack: Some(Ack {
                position: own.position() + (1 << 30),
                ..Ack::default()
            }),
            ..Packet::default()
        },
        |own| Packet {
            ack: Some(Ack {
                position: own.position(),
                missing: 0,
                gaps: vec![(1, 2); 5],
            }),
            ..Packet::default()
        },
        |own| Packet {
            piece: Some((own.end(), vec![0xff; 11])),
            ..Packet::default()
        },
    ];
    for packet in packets {
        let mut session = on_datagrams(target, "cheat")?;
        let own = path(&mut session);
        let datagram = own.seal(&packet(own));
        own.udp.send(datagram);
        session.gets_closed_by(Vec::new(), "Malformed")?;
    }
    let mut session = on_datagrams(target, "cheat")?;
    let own = path(&mut session);
    own.reliable
        .push(Writer::default().number(own.end() + 1).raw(&[1, 6]).0);
    session.gets_closed_by(Vec::new(), "Malformed")?;
    on_datagrams(target, "cheat")?.gets_closed_by(vec![0; MESSAGE_BYTES_MAX + 1], "TooLarge")
}

/// It may crowd out the datagrams of others, whose WebSockets then take over.
fn flood(target: &Target, rng: &mut Rng) -> Result<()> {
    let (mut session, stranger) = (on_datagrams(target, "flooded")?, other_address(target)?);
    let mut datagram = vec![0; DATAGRAM_BYTES_MAX];
    for _ in 0..20 {
        for _ in 0..10_000 {
            rng.fill(&mut datagram[..16]);
            if rng.bool() {
                datagram[..4].copy_from_slice(&path(&mut session).keys.path);
            }
            stranger.send(&datagram[..rng.usize(..=DATAGRAM_BYTES_MAX)])?;
        }
        session.commit()?;
    }
    ensure_unanswered(&mut session, &stranger)
}
