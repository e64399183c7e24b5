//! Real clients that watch what Emberfall's bots do, and make no calls.

use crate::seed::subject;
use anyhow::{Result, ensure};
use emberfall::plan::Plan;
use emberfall_module::{Avatar, Monster};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use worldkeep_admin::LocalCluster;
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions};
use worldkeep_schema::{Codec, Row};
use worldkeep_state::World;

const CLIENTS_PER_THREAD: usize = 500;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Watchers {
    threads: Vec<JoinHandle<Result<()>>>,
    last_world: Arc<OnceLock<World>>,
}

impl Watchers {
    /// Returns once every cache is full.
    pub fn start(cluster: &LocalCluster, node: usize, plan: &Plan, count: u32) -> Result<Self> {
        let (mut threads, last_world) = (Vec::new(), Arc::new(OnceLock::new()));
        for first in (0..count).step_by(CLIENTS_PER_THREAD) {
            let mut pool = Pool::new()?;
            for player in (first..count).take(CLIENTS_PER_THREAD) {
                let token = cluster.player_token(&subject(player));
                let mut config = Config::new([&cluster.urls()[node]]).token(token);
                config.presence = false;
                let mut client = Client::new(config);
                emberfall::subscribe(&mut client, plan, player)?;
                pool.add(client, SocketOptions::default())?;
            }
            poll_until(&mut pool, Client::is_synced)?;
            let last_world = Arc::clone(&last_world);
            threads.push(std::thread::spawn(move || {
                while last_world.get().is_none() {
                    poll(&mut pool)?;
                }
                let world = last_world.wait();
                poll_until(&mut pool, |client| {
                    agrees::<Avatar>(client, world) && agrees::<Monster>(client, world)
                })
            }));
        }
        Ok(Watchers {
            threads,
            last_world,
        })
    }

    /// Fails unless every client has stayed connected, and ends with this world's rows.
    pub fn finish(self, world: &World) -> Result<()> {
        self.last_world.get_or_init(|| world.clone());
        (self.threads.into_iter()).try_for_each(|thread| thread.join().expect("no client panics"))
    }
}

fn agrees<R: Row>(client: &Client, world: &World) -> bool {
    let table = (world.schema().table_named(R::TABLE)).and_then(|def| world.table(def.id));
    let table = table.expect("a table of the game");
    let mut rows = client.cache().table::<R>().iter().map(Codec::to_bytes);
    rows.all(|row| table.get(table.layout().key(&row, &mut Vec::new())) == Some(&row))
}

fn poll_until(pool: &mut Pool, is_done: impl Fn(&Client) -> bool) -> Result<()> {
    let started = Instant::now();
    while !pool.ids().all(|id| is_done(pool.client(id))) {
        ensure!(started.elapsed() < PATIENCE, "a client's cache is wrong");
        poll(pool)?;
    }
    Ok(())
}

fn poll(pool: &mut Pool) -> Result<()> {
    let mut trouble = None;
    pool.poll(Duration::from_millis(20), |_, _, event| {
        if let Event::QueryRefused { .. } | Event::Disconnected { .. } | Event::Stopped(_) = event {
            trouble = Some(anyhow::anyhow!("a client met {event:?}"));
        }
    })?;
    trouble.map_or(Ok(()), Err)
}
