//! The Rust client, driven by JSON lines.

#[rustfmt::skip]
mod bindings;
mod blocking;
mod commands;
mod game;
mod report;
mod scripted;

use anyhow::Result;
use game::{Game, catch_slip, read_commands};
use std::sync::mpsc::TryRecvError;
use std::time::Duration;
use worldkeep_client::{Client, Event, Pool, SocketOptions};

fn main() -> Result<()> {
    match std::env::args().nth(1).as_deref() {
        Some("scripted") => scripted::run(),
        Some("blocking") => blocking::run(),
        _ => run_pool(),
    }
}

fn run_pool() -> Result<()> {
    let (mut pool, (mut game, config)) = (Pool::new()?, Game::connect()?);
    let id = pool.add(Client::new(config), SocketOptions::default())?;
    let lines = read_commands(pool.waker());
    loop {
        match lines.try_recv() {
            Ok(line) => game.obey(&line, Some(pool.uses_datagrams(id)), pool.client_mut(id))?,
            Err(TryRecvError::Disconnected) => return Ok(()),
            Err(TryRecvError::Empty) => {
                let handler =
                    |_, client: &mut Client, event: Event<'_>| game.handle(client, &event);
                catch_slip(|| pool.poll(Duration::from_secs(1), handler)).transpose()?;
            }
        }
    }
}
