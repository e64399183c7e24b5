//! The coordinator's side of its links to the workers.

use crate::clock::RunClock;
use crate::wire::{self, FromWorker, Script, ToWorker};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::io::ErrorKind;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

const JOIN_PATIENCE: Duration = Duration::from_secs(300);
/// Workers wait in the kernel's queue while the world is seeded. It lowers this to its own maximum.
const BACKLOG: i32 = 16_384;

/// The workers of one run. They keep their players connected until this is dropped.
pub struct Crew {
    links: Vec<TcpStream>,
    messages: Receiver<Result<FromWorker>>,
}

/// Where workers can join.
pub fn listen_for_workers(address: SocketAddr) -> Result<TcpListener> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

impl Crew {
    /// Waits for `count` workers, then gives each its share, which starts their logins.
    pub fn gather(
        listener: &TcpListener,
        count: u32,
        script: &Script,
        clock: RunClock,
    ) -> Result<Self> {
        let links = accept(listener, count as usize)?;
        let (sender, messages) = mpsc::channel();
        for (worker, link) in (0..).zip(&links) {
            wire::send(
                link,
                &ToWorker::Assignment {
                    script: script.clone(),
                    worker,
                    workers: count,
                },
            )?;
            let (link, sender) = (link.try_clone()?, sender.clone());
            std::thread::spawn(move || {
                let heard =
                    listen(&link, clock, &sender).with_context(|| format!("worker {worker}"));
                _ = heard.map_err(|error| sender.send(Err(error)));
            });
        }
        Ok(Self { links, messages })
    }

    pub fn size(&self) -> usize {
        self.links.len()
    }

    pub fn tell(&self, message: &ToWorker) -> Result<()> {
        self.links
            .iter()
            .try_for_each(|link| wire::send(link, message))
    }

    /// The next message from any worker, unless `patience` runs out first.
    pub fn hear(&self, patience: Duration) -> Result<Option<FromWorker>> {
        match self.messages.recv_timeout(patience) {
            Ok(message) => message.map(Some),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => bail!("every worker has gone"),
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        for link in &self.links {
            _ = link.shutdown(Shutdown::Both);
        }
    }
}

/// Each link is greeted on a thread of its own, so a slow one neither holds up the rest nor has to
/// be turned away for their sake.
fn accept(listener: &TcpListener, count: usize) -> Result<Vec<TcpStream>> {
    let deadline = Instant::now() + JOIN_PATIENCE;
    let (sender, greeted) = mpsc::channel();
    let mut links = Vec::new();
    listener.set_nonblocking(true)?;
    while links.len() < count {
        ensure!(
            Instant::now() < deadline,
            "only {} of {count} workers came",
            links.len()
        );
        match listener.accept() {
            Ok((link, from)) => {
                let sender = sender.clone();
                std::thread::spawn(move || match greet(&link) {
                    Ok(()) => _ = sender.send(link),
                    Err(error) => eprintln!("Turned {from} away: {error:#}"),
                });
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                links.extend(greeted.recv_timeout(Duration::from_millis(10)))
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(links)
}

fn greet(link: &TcpStream) -> Result<()> {
    link.set_nonblocking(false)?;
    link.set_nodelay(true)?;
    link.set_read_timeout(Some(JOIN_PATIENCE))?;
    let hello = wire::receive(link)?;
    let ours =
        matches!(hello, FromWorker::Hello { version } if version == env!("CARGO_PKG_VERSION"));
    ensure!(ours, "it is another version of Emberfall");
    Ok(link.set_read_timeout(None)?)
}

/// Tells the time at once, on a thread of its own, since a slow answer widens the clock's error.
fn listen(link: &TcpStream, clock: RunClock, sender: &Sender<Result<FromWorker>>) -> Result<()> {
    loop {
        match wire::receive(link)? {
            FromWorker::WhatTime => wire::send(link, &ToWorker::Time(clock.now()))?,
            FromWorker::Failed(why) => return Err(anyhow!(why)),
            message => {
                let last = matches!(message, FromWorker::Finished(_));
                if sender.send(Ok(message)).is_err() || last {
                    return Ok(());
                }
            }
        }
    }
}

#[test]
fn a_link_that_says_nothing_holds_up_no_worker() {
    let listener = listen_for_workers(([127, 0, 0, 1], 0).into()).unwrap();
    let dial = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (_silent, worker) = (dial(), dial());
    let version = env!("CARGO_PKG_VERSION").into();
    wire::send(&worker, &FromWorker::Hello { version }).unwrap();
    let links = accept(&listener, 1).unwrap();
    assert_eq!(links[0].peer_addr().unwrap(), worker.local_addr().unwrap());
}
