//! The coordinator's side of its links to the workers.
//!
//! A worker that fails, hangs up or falls silent is lost, and the run goes on without its players.
//! During the logins, a worker that has no share yet takes its place.

use super::lobby::Lobby;
use crate::clock::RunClock;
use crate::wire::{self, FromWorker, Machine, PlayResults, Progress, Script, ToWorker};
use anyhow::{Context, Result, anyhow, bail};
use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use worldkeep_schema::Timestamp;

/// A worker says something every second, except while it waits for the start.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const LOBBY_RECHECK: Duration = Duration::from_millis(100);
/// Results take many times this once they are decoded, so they take turns at that.
const SHORT_MESSAGE_BYTES: usize = 1024;

/// The workers of one run. They keep their players connected until this is dropped.
pub struct WorkerLinks {
    /// One for each share of the players.
    seats: Vec<(TcpStream, State)>,
    shared: Arc<Shared>,
    news: Receiver<(usize, News)>,
}

struct Shared {
    script: Script,
    workers: u32,
    clock: RunClock,
    start: OnceLock<Timestamp>,
    decoding: Mutex<()>,
    results: Mutex<PlayResults>,
    news: Sender<(usize, News)>,
}

enum State {
    LoggingIn,
    Playing { logins: Range<Timestamp> },
    Finished(Machine),
    Lost(String),
}

enum News {
    State(State),
    Progress(Progress),
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct LostWorker {
    pub players: Range<u32>,
    pub reason: String,
}

impl WorkerLinks {
    /// Gives each worker in the lobby its share, and waits for their logins. Also returns how long those took.
    pub fn log_in(mut lobby: Lobby, script: &Script, clock: RunClock) -> Result<(Self, Duration)> {
        let (links, (sender, news)) = (lobby.gather()?, mpsc::channel());
        let shared = Arc::new(Shared {
            script: script.clone(),
            workers: links.len() as u32,
            clock,
            start: OnceLock::new(),
            decoding: Mutex::default(),
            results: Mutex::default(),
            news: sender,
        });
        let seats = links
            .into_iter()
            .enumerate()
            .map(|(seat, link)| shared.seat(seat, link));
        let seats = seats.collect::<Result<_>>()?;
        let mut worker_links = WorkerLinks {
            seats,
            shared,
            news,
        };
        loop {
            for (seat, place) in worker_links.seats.iter_mut().enumerate() {
                if matches!(place.1, State::Lost(_))
                    && let Some(link) = lobby.take()
                {
                    *place = worker_links.shared.seat(seat, link)?;
                }
            }
            if !worker_links
                .states()
                .any(|it| matches!(it, State::LoggingIn))
            {
                break;
            }
            worker_links.hear(LOBBY_RECHECK);
        }
        worker_links.check_any_is_left()?;
        let (mut first, mut last) = (Timestamp(i64::MAX), Timestamp(i64::MIN));
        for state in worker_links.states() {
            if let State::Playing { logins } = state {
                (first, last) = (first.min(logins.start), last.max(logins.end));
            }
        }
        Ok((worker_links, last.since(first)))
    }

    fn states(&self) -> impl Iterator<Item = &State> {
        self.seats.iter().map(|(_, state)| state)
    }

    pub fn check_any_is_left(&self) -> Result<()> {
        let are_all_lost = self.states().all(|it| matches!(it, State::Lost(_)));
        match self.states().next() {
            Some(State::Lost(reason)) if are_all_lost => bail!("{reason}"),
            _ => Ok(()),
        }
    }

    pub fn start(&self, at: Timestamp) {
        self.shared.start.get_or_init(|| at);
    }

    pub fn is_playing(&self) -> bool {
        self.states().any(|it| matches!(it, State::Playing { .. }))
    }

    /// Takes the next news from any worker, unless `patience` runs out first.
    pub fn hear(&mut self, patience: Duration) -> Option<Progress> {
        match self.news.recv_timeout(patience).ok()? {
            (_, News::Progress(progress)) => Some(progress),
            (seat, News::State(state)) => {
                if let State::Lost(reason) = &state {
                    eprintln!("Lost {reason}");
                    // If it is still running, this ends it, and its players with it.
                    _ = self.seats[seat].0.shutdown(Shutdown::Both);
                }
                self.seats[seat].1 = state;
                None
            }
        }
    }

    /// Each is then lost, unless its results have just come.
    pub fn give_up_on_the_rest(&self) {
        for (link, _) in (self.seats.iter()).filter(|it| matches!(it.1, State::Playing { .. })) {
            _ = link.shutdown(Shutdown::Both);
        }
    }

    pub fn results(&self, players: u32) -> Result<(PlayResults, Vec<Machine>, Vec<LostWorker>)> {
        self.check_any_is_left()?;
        let mut results =
            std::mem::take(&mut *self.shared.results.lock().expect("no merge panics"));
        let (mut machines, mut lost) = (Vec::new(), Vec::new());
        for (seat, state) in (0..).zip(self.states()) {
            match state {
                State::Finished(machine) => machines.push(machine.clone()),
                State::Lost(reason) => {
                    let players = wire::piece(&(0..players), seat, self.shared.workers);
                    results.evidence.lost_players.extend(players.clone());
                    lost.push(LostWorker {
                        players,
                        reason: reason.clone(),
                    });
                }
                State::LoggingIn | State::Playing { .. } => unreachable!("the run is over"),
            }
        }
        Ok((results, machines, lost))
    }
}

impl Drop for WorkerLinks {
    fn drop(&mut self) {
        for (link, _) in &self.seats {
            _ = link.shutdown(Shutdown::Both);
        }
        // Ends the threads that still wait for it.
        self.start(Timestamp(0));
    }
}

impl Shared {
    fn seat(
        self: &Arc<Self>,
        seat: usize,
        (name, link): (String, TcpStream),
    ) -> Result<(TcpStream, State)> {
        let (shared, kept) = (self.clone(), link.try_clone()?);
        std::thread::Builder::new().spawn(move || {
            let state = match shared.serve(seat, &link) {
                Ok(machine) => State::Finished(machine),
                Err(error) => State::Lost(format!("the worker {name}: {error:#}")),
            };
            _ = shared.news.send((seat, News::State(state)));
        })?;
        Ok((kept, State::LoggingIn))
    }

    /// Each worker has a thread, which tells the time at once, since a slow answer widens the clock's error.
    fn serve(&self, seat: usize, link: &TcpStream) -> Result<Machine> {
        link.set_read_timeout(Some(SILENCE_MAX))?;
        link.set_write_timeout(Some(SILENCE_MAX))?;
        let assignment = ToWorker::Assignment {
            script: self.script.clone(),
            worker: seat as u32,
            workers: self.workers,
        };
        wire::send(link, &assignment)?;
        let tell = |news| self.news.send((seat, news)).ok().context("the run is over");
        loop {
            let bytes = wire::receive_bytes(link)?;
            let _turn = (bytes.len() > SHORT_MESSAGE_BYTES).then(|| self.decoding.lock());
            match wire::decode(&bytes)? {
                FromWorker::WhatTime => wire::send(link, &ToWorker::Time(self.clock.now()))?,
                FromWorker::Progress(progress) => tell(News::Progress(progress))?,
                FromWorker::LoggedIn(began, ended) => {
                    tell(News::State(State::Playing {
                        logins: began..ended,
                    }))?;
                    wire::send(link, &ToWorker::Start(*self.start.wait()))?;
                }
                FromWorker::Finished(worker) => {
                    (self.results.lock().expect("no merge panics")).merge(worker.play);
                    return Ok(worker.machine);
                }
                FromWorker::Failed(why) => return Err(anyhow!(why)),
                FromWorker::Hello { .. } => bail!("it spoke out of turn"),
            }
        }
    }
}

#[test]
fn a_spare_worker_takes_the_place_of_one_that_is_lost_during_the_logins() {
    let (lobby, [lost, spare]) = super::lobby::with_workers(1, ["lost", "spare"]);
    let script = Script {
        text: String::new(),
        players: None,
        seed: None,
        trace_one_in: 1,
        stepwise: false,
        loss: None,
    };
    // Whichever is given the share first fails.
    let has_failed = &std::sync::atomic::AtomicBool::new(false);
    std::thread::scope(|scope| {
        for link in [&lost, &spare] {
            scope.spawn(move || {
                assert!(matches!(
                    wire::receive(link),
                    Ok(ToWorker::Assignment {
                        worker: 0,
                        workers: 1,
                        ..
                    })
                ));
                let answer = match has_failed.swap(true, std::sync::atomic::Ordering::SeqCst) {
                    false => FromWorker::Failed("no keys".into()),
                    true => FromWorker::LoggedIn(Timestamp(1), Timestamp(8)),
                };
                wire::send(link, &answer).unwrap();
            });
        }
        let (worker_links, took) = WorkerLinks::log_in(lobby, &script, RunClock::start()).unwrap();
        assert!(worker_links.is_playing() && took == Duration::from_micros(7));
    });
}
