//! The workers that have come, and have no share yet.

use crate::wire::{self, FromWorker};
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

pub const JOIN_SECONDS: u32 = 300;
/// Workers wait in the kernel's queue while the world is seeded. It lowers this to its own maximum.
const BACKLOG: i32 = 16_384;
const RECHECK: Duration = Duration::from_millis(10);
const PROGRESS_PERIOD: Duration = Duration::from_secs(10);

/// A worker's name, and its link.
type Guest = (String, TcpStream);

pub struct Lobby {
    listener: TcpListener,
    wanted: usize,
    patience: Duration,
    /// A worker that comes again replaces its earlier link.
    waiting: BTreeMap<String, TcpStream>,
    greeted: (Sender<Guest>, Receiver<Guest>),
}

/// Where workers can join.
pub fn listen_for_workers(address: SocketAddr) -> Result<TcpListener> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
    rustix::net::listen(&listener, BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

impl Lobby {
    pub fn new(listener: &TcpListener, wanted: u32, patience: Duration) -> Result<Self> {
        Ok(Lobby {
            listener: listener.try_clone()?,
            wanted: wanted as usize,
            patience,
            waiting: BTreeMap::new(),
            greeted: mpsc::channel(),
        })
    }

    /// As many as are wanted, or those who have come when the patience runs out.
    pub fn gather(&mut self) -> Result<Vec<Guest>> {
        let (began, mut next_line) = (Instant::now(), PROGRESS_PERIOD);
        loop {
            self.admit();
            let is_late = began.elapsed() >= self.patience;
            if self.waiting.len() >= self.wanted || is_late {
                self.waiting.retain(|_, link| is_waiting(link));
            }
            let (came, wanted) = (self.waiting.len(), self.wanted);
            if came >= wanted || is_late {
                ensure!(came > 0, "none of the {wanted} workers came");
                return Ok((0..wanted)
                    .map_while(|_| self.waiting.pop_first())
                    .collect());
            }
            if began.elapsed() >= next_line {
                eprintln!("{came} of {wanted} workers have come.");
                next_line += PROGRESS_PERIOD;
            }
            std::thread::sleep(RECHECK);
        }
    }

    pub fn take(&mut self) -> Option<Guest> {
        self.admit();
        self.waiting.pop_first()
    }

    /// Each link is greeted on a thread of its own, so a slow one neither holds up the rest nor has to
    /// be turned away for their sake. One that cannot be taken now dials again.
    fn admit(&mut self) {
        while let Ok((link, from)) = self.listener.accept() {
            let greeted = self.greeted.0.clone();
            _ = std::thread::Builder::new().spawn(move || match greet(&link) {
                Ok(name) => _ = greeted.send((name, link)),
                Err(error) => eprintln!("Turned {from} away: {error:#}"),
            });
        }
        let greeted = self.greeted.1.try_iter();
        self.waiting
            .extend(greeted.filter(|(_, link)| is_waiting(link)));
    }
}

fn greet(link: &TcpStream) -> Result<String> {
    link.set_nonblocking(false)?;
    link.set_nodelay(true)?;
    link.set_read_timeout(Some(Duration::from_secs(JOIN_SECONDS.into())))?;
    match wire::receive(link)? {
        FromWorker::Hello { version, name } if version == env!("CARGO_PKG_VERSION") => {
            // Machines of one image may share a name, and the numbers of their processes.
            Ok(format!("{name} at {}", link.peer_addr()?.ip()))
        }
        _ => bail!("it is another version of Emberfall"),
    }
}

/// Whether it is open, and silent as it should be.
fn is_waiting(link: &TcpStream) -> bool {
    let peeked = link
        .set_nonblocking(true)
        .and_then(|()| link.peek(&mut [0]));
    link.set_nonblocking(false).is_ok()
        && peeked.is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
}

/// Returns once all of these have been greeted.
#[cfg(test)]
pub(super) fn with_workers<const N: usize>(
    wanted: u32,
    names: [&str; N],
) -> (Lobby, [TcpStream; N]) {
    let listener = listen_for_workers(([127, 0, 0, 1], 0).into()).unwrap();
    let mut lobby = Lobby::new(&listener, wanted, Duration::ZERO).unwrap();
    let dial = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let _silent = dial();
    let links = names.map(|name| {
        let (link, version, name) = (dial(), env!("CARGO_PKG_VERSION").into(), name.into());
        wire::send(&link, &FromWorker::Hello { version, name }).unwrap();
        while !(lobby.waiting.values()).any(|it| it.peer_addr().ok() == link.local_addr().ok()) {
            lobby.admit();
            std::thread::sleep(RECHECK);
        }
        link
    });
    (lobby, links)
}

#[test]
fn those_who_came_play_but_no_link_that_is_silent_closed_or_replaced() {
    let (mut lobby, [_replaced, gone, again]) = with_workers(3, ["a", "b", "a"]);
    drop(gone);
    while is_waiting(&lobby.waiting["b at 127.0.0.1"]) {
        std::thread::sleep(RECHECK);
    }
    let came = Vec::from_iter((lobby.gather().unwrap().iter()).map(|it| it.1.peer_addr().unwrap()));
    assert_eq!(came, [again.local_addr().unwrap()]);
}
