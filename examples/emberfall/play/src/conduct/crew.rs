//! The coordinator's side of its links to the workers.

use crate::clock::RunClock;
use crate::wire::{self, FromWorker, Script, ToWorker};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::io::ErrorKind;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

const JOIN_PATIENCE: Duration = Duration::from_secs(300);
const HELLO_PATIENCE: Duration = Duration::from_secs(10);

/// The workers of one run. They keep their players connected until this is dropped.
pub struct Crew {
    links: Vec<TcpStream>,
    messages: Receiver<Result<FromWorker>>,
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

fn accept(listener: &TcpListener, count: usize) -> Result<Vec<TcpStream>> {
    let deadline = Instant::now() + JOIN_PATIENCE;
    let mut links = Vec::new();
    listener.set_nonblocking(true)?;
    while links.len() < count {
        ensure!(
            Instant::now() < deadline,
            "only {} of {count} workers came",
            links.len()
        );
        match listener.accept() {
            Ok((link, from)) => match greet(&link) {
                Ok(()) => links.push(link),
                Err(error) => eprintln!("Turned {from} away: {error:#}"),
            },
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(Duration::from_millis(10))
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(links)
}

fn greet(link: &TcpStream) -> Result<()> {
    link.set_nonblocking(false)?;
    link.set_nodelay(true)?;
    link.set_read_timeout(Some(HELLO_PATIENCE))?;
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
