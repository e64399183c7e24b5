//! A program that waits for each call's outcome, and hears of all else in the poll that follows.

use crate::game::{Game, catch_slip, read_commands};
use anyhow::Result;
use std::sync::mpsc::TryRecvError;
use std::time::Duration;
use worldkeep_client::{Client, Connection, Error, Event, SocketOptions};

/// Scenarios send commands while calls are pending, so a wait times out and is taken up again.
const WAIT: Duration = Duration::from_millis(50);

pub fn run() -> Result<()> {
    let (mut game, config) = Game::connect()?;
    let mut connection = Connection::start(Client::new(config), SocketOptions::default(), WAIT)?;
    let lines = read_commands(connection.waker());
    loop {
        match lines.try_recv() {
            Ok(line) => game.obey(&line, None, connection.client_mut())?,
            Err(TryRecvError::Disconnected) => return Ok(()),
            Err(TryRecvError::Empty) => wait_and_poll(&mut game, &mut connection)?,
        }
    }
}

fn wait_and_poll(game: &mut Game, connection: &mut Connection) -> Result<()> {
    let mut tickets = game.reporter.names.keys().copied();
    let pending = tickets.find(|&ticket| connection.client().is_pending(ticket));
    // With several, the outcomes could be reported out of their order.
    if let (Some(ticket), 1) = (pending, connection.client().pending_calls()) {
        // A program that saves in a call's update must hear of that before it takes the outcome.
        let waited = match game.options["save_in_updates"] == true {
            true => connection
                .wait_until(|it| !it.is_pending(ticket))
                .map(|()| None),
            false => connection.wait(ticket).map(Some),
        };
        match waited {
            Ok(Some(call)) => {
                _ = catch_slip(|| game.handle(connection.client_mut(), &Event::Finished(&call)))
            }
            Ok(None) | Err(Error::TimedOut(_) | Error::Stopped(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    match catch_slip(|| connection.poll(WAIT, |client, event| game.handle(client, &event))) {
        Some(Err(Error::Stopped(_))) => std::thread::sleep(WAIT),
        polled => _ = polled.transpose()?,
    }
    Ok(())
}
