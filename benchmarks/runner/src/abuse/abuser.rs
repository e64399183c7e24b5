//! One identity's connections, which repeat their misdeed as soon as each can.

use super::kinds::{Kind, Misdeed};
use anyhow::Result;
use fastrand::Rng;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use worldkeep_client::schema::limits::REQUESTS_IN_FLIGHT_MAX;
use worldkeep_client::{Client, ClientId, Config, Event, Pool, QueryId, SocketOptions, Status};

/// So that the node never waits for the next one.
const QUERIES_IN_FLIGHT: usize = 4;

pub fn run(kind: &Kind, config: &Config, connections: usize, over: &AtomicBool) -> Result<()> {
    let (mut pool, mut rng) = (Pool::new()?, Rng::new());
    let log_in = |pool: &mut Pool, rng: &mut Rng| -> Result<ClientId> {
        let mut client = Client::new(config.clone());
        for query in (kind.standing)(rng) {
            client.subscribe(query)?;
        }
        Ok(pool.add(client, SocketOptions::default())?)
    };
    let (mut ids, mut asked) = (Vec::new(), HashMap::<ClientId, usize>::new());
    while !over.load(Ordering::Relaxed) {
        if ids.len() < connections {
            ids.push(log_in(&mut pool, &mut rng)?);
        }
        for id in &mut ids {
            let client = pool.client(*id);
            if client.status() == Status::Stopped {
                pool.client_mut(*id).reconnect();
                continue;
            }
            if !client.is_synced() {
                continue;
            }
            match kind.misdeed {
                Misdeed::None => {}
                Misdeed::Ask(query) => {
                    for _ in asked.insert(*id, QUERIES_IN_FLIGHT).unwrap_or(0)..QUERIES_IN_FLIGHT {
                        pool.client_mut(*id).query(query(&mut rng))?;
                    }
                }
                Misdeed::Replace(query) => {
                    (pool.client_mut(*id)).replace_query(QueryId(0), query(&mut rng))?;
                }
                Misdeed::Call(call) => {
                    for _ in client.pending_calls()..REQUESTS_IN_FLIGHT_MAX as usize {
                        call(pool.client_mut(*id), &mut rng)?;
                    }
                }
                Misdeed::LogInAnew => {
                    pool.remove(*id);
                    *id = log_in(&mut pool, &mut rng)?;
                }
                Misdeed::Reconnect => pool.client_mut(*id).reconnect(),
                Misdeed::StopReading => pool.set_reading(*id, false),
            }
        }
        let timeout = Duration::from_millis(u64::from(ids.len() == connections));
        pool.poll(timeout, |id, _, event| {
            if let Event::Rows { .. } = event {
                asked.entry(id).and_modify(|asked| *asked -= 1);
            }
        })?;
    }
    Ok(())
}
