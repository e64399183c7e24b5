//! One lane of a link: messages behind a 32-bit length, and an empty one as a sign of life.

use std::io::{self, Error};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::oneshot;
use worldkeep_cluster::{Event, Lane, MESSAGE_BYTES_MAX, Peer};

use super::Established;
use super::handshake::Run;
use crate::{Scratch, Wire};

const LENGTH_BYTES: usize = 4;
const QUIET_MAX: Duration = Duration::from_millis(400);
/// TCP backs off for many seconds after a cut. A new connection comes back at once.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Past this, further messages are dropped. Replication's own windows are well below it.
const QUEUED_BYTES_MAX: usize = 48 << 20;
/// CUBIC cannot carry a feed over a long link that loses anything. BBR can, but all but stops for
/// 200 ms once its measure of the link is 10 s old. Started afresh, it never is.
const BBR_RESTART_PERIOD: Duration = Duration::from_secs(5);
const STAGING_BYTES_KEPT: usize = 512 << 10;

pub(super) struct Connection {
    pub peer: Peer,
    pub run: Run,
    pub lane: Lane,
    pub wire: Wire,
    pub wants_read: bool,
    redial: Option<oneshot::Sender<()>>,
    /// This turn's messages, which leave in one write.
    staged: Vec<u8>,
    /// The start of a message, with its length.
    partial: Vec<u8>,
    heard_at: Instant,
    written_at: Instant,
    /// `None` on a control lane, and where the system does not allow BBR.
    bbr_started_at: Option<Instant>,
}

impl Connection {
    pub fn new(
        now: Instant,
        Established {
            peer,
            run,
            lane,
            wire,
            redial,
        }: Established,
    ) -> Self {
        let (staged, partial) = Default::default();
        if lane == Lane::Control {
            // It works without, though a brief stall may then pass for a lost peer.
            _ = wire.repeat_evenly();
        }
        let has_bbr = lane == Lane::Bulk && wire.control_congestion("bbr").is_ok();
        Self {
            bbr_started_at: has_bbr.then_some(now),
            peer,
            run,
            lane,
            wire,
            wants_read: true,
            redial,
            staged,
            partial,
            heard_at: now,
            written_at: now,
        }
    }

    pub fn is_dialled(&self) -> bool {
        self.redial.is_some()
    }

    pub fn stage(&mut self, message: &[u8]) {
        assert!(
            message.len() <= MESSAGE_BYTES_MAX,
            "a message of {} bytes",
            message.len()
        );
        if self.staged.len() + self.wire.unsent_bytes() < QUEUED_BYTES_MAX {
            self.staged
                .extend_from_slice(&(message.len() as u32).to_le_bytes());
            self.staged.extend_from_slice(message);
        }
    }

    pub fn write(&mut self, now: Instant, scratch: &mut Scratch) -> io::Result<()> {
        if self
            .bbr_started_at
            .is_some_and(|at| now - at >= BBR_RESTART_PERIOD)
        {
            self.wire.control_congestion("reno")?;
            self.wire.control_congestion("bbr")?;
            self.bbr_started_at = Some(now);
        }
        if self.staged.is_empty() && now - self.written_at >= QUIET_MAX {
            self.stage(&[]);
        }
        if !self.staged.is_empty() {
            self.wire.send(&self.staged, scratch)?;
            self.staged.clear();
            self.staged.shrink_to(STAGING_BYTES_KEPT);
            self.written_at = now;
        }
        Ok(())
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
        if received.bytes.is_empty() {
            return if overdue {
                Err(Error::other("it has gone silent"))
            } else {
                Ok(())
            };
        }
        self.heard_at = now;
        let from = self.peer;
        split_messages(&mut self.partial, received.bytes, |message| {
            events.push(Event::Message { from, message })
        })?;
        if self.lane == Lane::Bulk && !self.partial.is_empty() {
            events.push(Event::Arriving(from));
        }
        Ok(())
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
            let message = Bytes::from(std::mem::take(partial)).slice(LENGTH_BYTES..);
            if !message.is_empty() {
                deliver(message);
            }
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
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let established = Established {
            peer: VoterId(1).into(),
            run: Run::default(),
            lane: Lane::Control,
            wire: Wire::new(socket.try_clone().unwrap(), None),
            redial: None,
        };
        let _connection = Connection::new(Instant::now(), established);
        let socket = socket2::SockRef::from(&socket);
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
        assert!(socket.tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
