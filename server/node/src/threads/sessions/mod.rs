//! A session thread: one connection group, and its clients' sockets.
//!
//! Each connection gets one read a turn, so a client that floods waits behind the others.

mod clients;
mod datagrams;
mod link_survey;
mod reading;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll};
use tokio::sync::mpsc::UnboundedSender;
use worldkeep_budget::Reservation;
use worldkeep_net::Wire;
use worldkeep_parts::{ConnectionGroupPart, LoadBudget, MailOut, Part};
use worldkeep_sessions::SharedFrame;

use super::tunnels::{Queued, Tunnel};
use super::{MailSender, Router, slack};
use crate::admission::AdmissionTicket;
use crate::clock;
use crate::live_count::LiveCount;
use crate::process::{self, Priority};
use clients::Clients;
use datagrams::Datagrams;

/// For a session that serves HTTP. A long schema goes to all of them at once, and idle ones do not read.
pub(crate) enum InProcessFrame {
    Own(Vec<u8>),
    Shared(SharedFrame),
}
pub(crate) use datagrams::{Carrier, DatagramCounts, Ports, THREADS_MAX as DATAGRAM_THREADS_MAX};

const EVENTS_PER_TURN: usize = 512;

/// Connections for a session thread.
pub(crate) enum ToSessions {
    Socket(Box<NewSocket>),
    /// From a browser, and not checked yet.
    Datagram(Tunnel, Queued),
    /// A client inside this process, under a number that is never reused.
    Attach {
        number: u64,
        frames: UnboundedSender<InProcessFrame>,
    },
    Message {
        number: u64,
        message: Vec<u8>,
    },
    Detach {
        number: u64,
    },
    /// Asks it to record how some of its clients' links fare.
    Survey(worldkeep_metrics::Metrics),
}

/// A WebSocket whose handshake is done.
pub(crate) struct NewSocket {
    pub wire: Wire,
    /// What was read together with the handshake.
    pub early_bytes: Vec<u8>,
    /// What the connection holds for as long as it lasts.
    pub ticket: Arc<AdmissionTicket>,
    pub seat: LiveCount,
    pub memory: Reservation,
    /// Set if the handshake agreed on a path for datagrams.
    pub carrier: Option<Carrier>,
    pub datagram_address: Option<std::net::SocketAddr>,
}

pub(crate) fn spawn(
    number: usize,
    mut part: ConnectionGroupPart,
    mut poll: Poll,
    ports: Option<Ports>,
    router: &Arc<Router>,
    budget: &LoadBudget,
) -> io::Result<()> {
    let (mailbox, mut mail_sender) = (
        Arc::clone(&router.connection_groups[number]),
        MailSender::new(router),
    );
    let router = Arc::clone(router);
    let counts = Arc::clone(&router.datagram_counts[number]);
    let datagrams =
        ports.map(|ports| Datagrams::new(ports, number, counts, &budget.aids, poll.registry()));
    let mut clients = Clients::new(
        poll.registry().try_clone()?,
        datagrams.transpose()?,
        budget.connections.clone(),
    );
    process::spawn(format!("sessions-{number}"), Priority::Normal, move || {
        let (mut envelopes, mut mail_out) = (Vec::new(), MailOut::new());
        let (mut first_envelopes, mut read_at) = (Vec::new(), clock::now());
        let mut ready = Events::with_capacity(EVENTS_PER_TURN);
        loop {
            let clock = clock::read();
            clients.lingering_bytes_max = part.sessions.lingering_bytes_max();
            let paths = clients.tend_paths(clock.now, &mut part.sessions);
            let wakes = [
                paths,
                part.poll(clock, &mut mail_out),
                clients.expire(clock.now),
            ];
            mail_sender.deliver(&mut mail_out, None);
            let unread = clients.have_unread().then_some(clock.now);
            let wake = wakes.into_iter().chain([unread]).flatten().min();
            let hold = part.sessions.processor_hold(clock.now);
            let has_work = wake.is_some_and(|wake| wake <= clock.now);
            let sharing = clients.share_sending(clock.now, hold, has_work);
            let wake = wake.into_iter().chain(sharing).min();
            let slack = router.slack.report(number, hold);
            let next_read = read_at + slack::between_reads(hold);
            let timeout = wake.map(clock::until);
            let rests = !slack.is_zero() && timeout != Some(Duration::ZERO);
            if rests && !part.sessions.awaits_results() {
                // Its frames wait anyway, so the router is spared waking it.
                std::thread::sleep(slack.max(clock::until(next_read)));
            } else if rests {
                // A delta batch ends the rest, so that results leave at once.
                mailbox.wait(Some(slack), &mut first_envelopes);
                std::thread::sleep(clock::until(next_read));
            }
            if slack.is_zero() || unread.is_some() || clock::now() >= next_read {
                let timeout = if rests { Some(Duration::ZERO) } else { timeout };
                mailbox.wait_with_sockets(&mut poll, &mut ready, timeout, &mut envelopes);
                read_at = clock::now();
            } else {
                ready.clear();
                mailbox.wait(Some(Duration::ZERO), &mut envelopes);
            }

            let clock = clock::read();
            if clients.serve(clock, &ready, &mut part.sessions) {
                // Calls start on their way before the fan-out and the writes below take their time.
                part.poll(clock, &mut mail_out);
                mail_sender.deliver(&mut mail_out, None);
            }
            for envelope in first_envelopes.drain(..).chain(envelopes.drain(..)) {
                if let Some(local) = envelope.open(&mut part, clock, &mut mail_out) {
                    clients.handle(clock, local, &mut part.sessions);
                }
            }
            clients.now = clock::now();
            part.sessions.flush(clients.now, &mut clients);
            clients.flush_datagrams();
        }
    })
}
