//! One lane of a link: messages behind a 32-bit length, in the stream of a [`LinkPath`].

use std::io::{self, Error};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::oneshot;
use worldkeep_auth::random_bytes;
use worldkeep_cluster::{Event, Lane, MESSAGE_BYTES_MAX, Peer};
use worldkeep_schema::Moment;
use worldkeep_transport::datagram::{LINK_SIGN_OF_LIFE, LinkCarriers, LinkPath};

use super::congestion::Congestion;
use super::handshake::{ProcessId, Proved};
use super::udp::UdpSockets;
use crate::{Scratch, Wire};

const LENGTH_BYTES: usize = 4;
const QUIET_MAX: Duration = Duration::from_millis(400);
/// TCP backs off for many seconds after a cut. A new connection comes back at once.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Past this, further messages are dropped. Replication's own windows are well below it.
const QUEUED_BYTES_MAX: usize = 48 << 20;

pub(super) struct Connection {
    pub peer: Peer,
    pub run: ProcessId,
    pub lane: Lane,
    pub wire: Wire,
    pub wants_read: bool,
    /// Whether this node has dialled the process at the other end, by this connection or another.
    pub is_to_dialled: bool,
    redial: Option<oneshot::Sender<()>>,
    pub path: LinkPath<SocketAddr>,
    /// Among the [`UdpSockets`], if `path` may use datagrams.
    udp_socket: Option<usize>,
    /// The path's time counts from here.
    began_at: Instant,
    /// The start of a message, with its length.
    partial: Vec<u8>,
    /// These two are of TCP alone, which must work for datagrams to fall back on.
    heard_at: Instant,
    written_at: Instant,
    /// `None` on a control lane, and where the system does not allow BBR.
    congestion: Option<Congestion>,
}

impl Connection {
    pub fn new(
        now: Instant,
        proved: Proved,
        redial: Option<oneshot::Sender<()>>,
        udp_socket: Option<usize>,
    ) -> Self {
        let Proved {
            peer,
            run,
            lane,
            keys,
            wire,
        } = proved;
        let path = match (udp_socket, wire.addresses()) {
            (Some(_), Ok((_, other_end))) => {
                let dialled = redial.is_some().then_some(other_end);
                LinkPath::new(Moment::default(), &keys, random_bytes(), dialled)
            }
            _ => LinkPath::tcp_only(),
        };
        if lane == Lane::Control {
            // It works without, though a brief stall may then pass for a lost peer.
            _ = wire.repeat_evenly();
        }
        let has_bbr = lane == Lane::Bulk && wire.control_congestion("bbr").is_ok();
        Self {
            congestion: has_bbr.then(|| Congestion::new(now)),
            peer,
            run,
            lane,
            wire,
            wants_read: true,
            is_to_dialled: redial.is_some(),
            redial,
            path,
            udp_socket,
            began_at: now,
            partial: Vec::new(),
            heard_at: now,
            written_at: now,
        }
    }

    pub fn is_dialled(&self) -> bool {
        self.redial.is_some()
    }

    fn path_time(&self, now: Instant) -> Moment {
        Moment::default() + (now - self.began_at)
    }

    pub fn stage(&mut self, message: &[u8]) {
        assert!(
            message.len() <= MESSAGE_BYTES_MAX,
            "a message of {} bytes",
            message.len()
        );
        if self.path.unsent_bytes() + self.wire.unsent_bytes() < QUEUED_BYTES_MAX {
            self.path.push(&(message.len() as u32).to_le_bytes());
            self.path.push(message);
        }
    }

    /// Returns how long the next write may wait, if that is limited.
    pub fn write(
        &mut self,
        now: Instant,
        scratch: &mut Scratch,
        udp: &mut UdpSockets,
    ) -> io::Result<Option<Duration>> {
        if let Some(congestion) = self.congestion.as_mut().filter(|it| it.is_due(now)) {
            let names = congestion.choose(now, self.wire.tcp_figures().unwrap_or_default());
            (names.iter()).try_for_each(|name| self.wire.control_congestion(name))?;
        }
        let time = self.path_time(now);
        let mut carriers = Carriers {
            wire: &mut self.wire,
            scratch,
            udp,
            udp_socket: self.udp_socket,
            written: None,
        };
        let wake = self.path.poll(time, &mut carriers);
        if carriers.written.is_none() && now - self.written_at >= QUIET_MAX {
            carriers.tcp(&LINK_SIGN_OF_LIFE);
        }
        if carriers.written.transpose()?.is_some() {
            self.written_at = now;
        }
        Ok(wake.map(|wake| wake.since(time)))
    }

    /// Reads once if there may be something. Silence is judged only after a read, so that this
    /// process's own pause is not blamed on the peer.
    pub fn read(
        &mut self,
        now: Instant,
        scratch: &mut Scratch,
        events: &mut Vec<Event>,
    ) -> io::Result<()> {
        let overdue = now - self.heard_at > SILENCE_MAX;
        if !self.wants_read && !overdue {
            return Ok(());
        }
        let received = self.wire.read(scratch)?;
        self.wants_read = received.more;
        if !received.is_sign_of_life {
            return if overdue {
                Err(Error::other("it has gone silent"))
            } else {
                Ok(())
            };
        }
        self.heard_at = now;
        if received.bytes.is_empty() {
            self.tell_of_arrival(events);
            return Ok(());
        }
        self.receive(now, events, |path, time, mut deliver| {
            path.receive_tcp(time, received.bytes, &mut deliver)
        })
    }

    pub fn take_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        events: &mut Vec<Event>,
    ) -> io::Result<()> {
        self.receive(now, events, |path, time, mut deliver| {
            path.receive_datagram(time, from, datagram, &mut deliver)
        })
    }

    /// Makes events of whatever `feed` has the path deliver.
    fn receive(
        &mut self,
        now: Instant,
        events: &mut Vec<Event>,
        feed: impl FnOnce(&mut LinkPath<SocketAddr>, Moment, &mut dyn FnMut(&[u8])),
    ) -> io::Result<()> {
        let (from, time, mut split) = (self.peer, self.path_time(now), None);
        let is_dialled = self.is_to_dialled;
        feed(&mut self.path, time, &mut |bytes| {
            if !matches!(split, Some(Err(_))) {
                split = Some(split_messages(&mut self.partial, bytes, |message| {
                    events.push(Event::Message {
                        from,
                        is_dialled,
                        message,
                    })
                }));
            }
        });
        let has_grown = split.transpose()?.is_some();
        if has_grown && !self.partial.is_empty() {
            self.tell_of_arrival(events);
        }
        Ok(())
    }

    fn tell_of_arrival(&self, events: &mut Vec<Event>) {
        let is_told = matches!(events.last(), Some(Event::Arriving(peer)) if *peer == self.peer);
        if !is_told && self.lane == Lane::Bulk {
            events.push(Event::Arriving(self.peer));
        }
    }
}

struct Carriers<'a> {
    wire: &'a mut Wire,
    scratch: &'a mut Scratch,
    udp: &'a mut UdpSockets,
    udp_socket: Option<usize>,
    /// A path writes to TCP at most once in a turn.
    written: Option<io::Result<()>>,
}

impl LinkCarriers<SocketAddr> for Carriers<'_> {
    fn tcp(&mut self, bytes: &[u8]) {
        self.written = Some(self.wire.send(bytes, self.scratch));
    }

    fn datagram(&mut self, to: SocketAddr, bytes: &[u8]) {
        let socket = self.udp_socket.expect("a path with keys has a socket");
        self.udp.send(socket, to, bytes);
    }

    fn segment_bytes(&self) -> usize {
        self.wire.segment_bytes().unwrap_or(0)
    }
}

/// Copies each byte once, into a message that pins no larger buffer.
fn split_messages(
    partial: &mut Vec<u8>,
    mut input: &[u8],
    mut deliver: impl FnMut(Bytes),
) -> io::Result<()> {
    while !input.is_empty() {
        let wanted = framed_length(partial)?;
        let (piece, rest) = input.split_at(input.len().min(wanted - partial.len()));
        partial.reserve_exact(wanted - partial.len());
        partial.extend_from_slice(piece);
        input = rest;
        if partial.len() == framed_length(partial)? {
            deliver(Bytes::from(std::mem::take(partial)).slice(LENGTH_BYTES..));
        }
    }
    Ok(())
}

/// The size of the message that starts with `partial`, as far as that is known.
fn framed_length(partial: &[u8]) -> io::Result<usize> {
    match partial
        .first_chunk()
        .map_or(0, |length| u32::from_le_bytes(*length) as usize)
    {
        length if length > MESSAGE_BYTES_MAX => {
            Err(Error::other(format!("it sent a message of {length} bytes")))
        }
        length => Ok(LENGTH_BYTES + length),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use worldkeep_cluster::VoterId;

    use super::*;

    #[test]
    fn a_control_lane_does_not_back_off_while_its_link_stalls() {
        let socket = socket_after_a_write(Lane::Control);
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
        assert!(socket.tcp_congestion().unwrap().starts_with(b"reno"));
    }

    #[test]
    fn a_short_bulk_lane_is_not_paced() {
        // A starved machine can make one handshake look long.
        let is_reno = |_| {
            socket_after_a_write(Lane::Bulk)
                .tcp_congestion()
                .unwrap()
                .starts_with(b"reno")
        };
        assert!((0..100).any(is_reno));
    }

    fn socket_after_a_write(lane: Lane) -> socket2::Socket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let proved = Proved {
            peer: VoterId(1).into(),
            run: ProcessId::default(),
            lane,
            wire: Wire::new(socket.try_clone().unwrap(), None),
            keys: super::super::handshake::draw_keys(),
        };
        let now = Instant::now();
        let mut connection = Connection::new(now, proved, None, None);
        (connection.write(now, &mut Scratch::new(1), &mut UdpSockets::new())).unwrap();
        socket.into()
    }
}
