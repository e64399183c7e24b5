//! Real clients that watch what Emberfall's bots do, and make no calls.

use crate::script::FIRST_INDEX;
use crate::seed::subject;
use anyhow::{Context, Result, ensure};
use emberfall::plan::Plan;
use emberfall_module::{Avatar, Cell, Monster, Node, Realm};
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use worldkeep_admin::LocalCluster;
use worldkeep_client::{Cause, Client, ClientId, Config, Event, Pool, SocketOptions};
use worldkeep_schema::{Codec, Row};
use worldkeep_state::{Table, World};

const THREADS_MIN: u32 = 2;
const CLIENTS_PER_THREAD_MAX: u32 = 1000;
/// Open files that this process needs besides its clients' sockets.
const SPARE_FILES: u64 = 200;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Watchers {
    threads: Vec<JoinHandle<Result<Work>>>,
    last_world: Arc<OnceLock<World>>,
}

/// What clients did from their first delivery until the load ended.
#[derive(Default)]
pub struct Work {
    pub deliveries: u64,
    /// It leaves out the kernel's time, which goes on packets.
    pub user_time: Duration,
}

impl Watchers {
    /// Returns once every cache is full.
    pub fn start(cluster: &LocalCluster, node: usize, plan: &Plan, count: u32) -> Result<Self> {
        ensure!(
            count <= plan.workload.players,
            "there are more --clients than --players"
        );
        let (mut threads, last_world) = (Vec::new(), Arc::new(OnceLock::new()));
        let files = emberfall::machine::open_files_max();
        let with_datagrams = files.saturating_sub(SPARE_FILES + u64::from(count));
        let per_thread = (count / THREADS_MIN).clamp(1, CLIENTS_PER_THREAD_MAX) as usize;
        for first in (0..count).step_by(per_thread) {
            let mut group = Group {
                pool: Pool::new()?,
                players: Vec::new(),
                deliveries: 0,
            };
            for player in (first..count).take(per_thread) {
                let token = cluster.player_token(&subject(player));
                let mut config = Config::new([&cluster.urls()[node]]).token(token);
                config.presence = false;
                let mut client = Client::new(emberfall::with_tables(config));
                emberfall::subscribe(&mut client, plan, player)?;
                let options = SocketOptions {
                    websocket_only: u64::from(player) >= with_datagrams,
                    loopback_source: Some(Ipv4Addr::new(127, 0, 1, (player % 250 + 1) as u8)),
                    ..SocketOptions::default()
                };
                group
                    .players
                    .push((group.pool.add(client, options)?, player));
            }
            group.poll_until(|client, _| client.is_synced())?;
            let (last_world, realm) = (Arc::clone(&last_world), plan.realm.clone());
            let thread = std::thread::Builder::new().name("watchers".into());
            threads.push(thread.spawn(move || group.watch(&last_world, &realm))?);
        }
        Ok(Watchers {
            threads,
            last_world,
        })
    }

    /// Fails unless every client has stayed connected, and ends with exactly this world's rows around it.
    pub fn finish(self, world: World) -> Result<Work> {
        self.last_world.get_or_init(|| world);
        let mut total = Work::default();
        for thread in self.threads {
            let work = thread.join().expect("no client panics")?;
            total.deliveries += work.deliveries;
            total.user_time += work.user_time;
        }
        Ok(total)
    }
}

/// The clients of one thread.
struct Group {
    pool: Pool,
    players: Vec<(ClientId, u32)>,
    deliveries: u64,
}

impl Group {
    fn watch(&mut self, last_world: &OnceLock<World>, realm: &Realm) -> Result<Work> {
        while self.deliveries == 0 && last_world.get().is_none() {
            self.poll()?;
        }
        let began = user_time()?;
        while last_world.get().is_none() {
            self.poll()?;
        }
        let work = Work {
            deliveries: self.deliveries,
            user_time: user_time()? - began,
        };
        self.poll_until(|client, player| {
            has_surroundings(client, player, last_world.wait(), realm)
        })?;
        Ok(work)
    }

    fn poll_until(&mut self, is_done: impl Fn(&Client, u32) -> bool) -> Result<()> {
        let (started, mut waiting) = (Instant::now(), self.players.clone());
        while let Some(&(id, player)) = waiting.last() {
            if is_done(self.pool.client(id), player) {
                waiting.pop();
            } else {
                ensure!(
                    started.elapsed() < PATIENCE,
                    "player {player}'s cache is wrong"
                );
                self.poll()?;
            }
        }
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        let mut trouble = None;
        self.pool
            .poll(Duration::from_millis(20), |_, _, event| match event {
                Event::Update(update) => {
                    self.deliveries += u64::from(update.cause == Cause::Transaction)
                }
                Event::QueryRefused { .. } | Event::Disconnected { .. } | Event::Stopped(_) => {
                    trouble = Some(anyhow::anyhow!("a client met {event:?}"));
                }
                _ => {}
            })?;
        trouble.map_or(Ok(()), Err)
    }
}

fn has_surroundings(client: &Client, player: u32, world: &World, realm: &Realm) -> bool {
    let avatar = table::<Avatar>(world).get(&player.to_bytes());
    let avatar = Avatar::from_bytes(avatar.expect("the player is online")).expect("an avatar");
    let cells = Vec::from_iter(realm.cells_in_view(avatar.place().cell()));
    has_cells::<Avatar>(client, world, &cells)
        && has_cells::<Monster>(client, world, &cells)
        && has_cells::<Node>(client, world, &cells)
}

fn has_cells<R: Row>(client: &Client, world: &World, cells: &[Cell]) -> bool {
    let in_cell = |cell: &Cell| table::<R>(world).lookup(FIRST_INDEX, &cell.to_bytes());
    let mut expected = Vec::from_iter(cells.iter().flat_map(in_cell));
    let mut cached = Vec::from_iter(client.cache().table::<R>().iter().map(Codec::to_bytes));
    expected.sort();
    cached.sort();
    cached == expected
}

fn table<R: Row>(world: &World) -> &Table {
    let table = (world.schema().table_named(R::TABLE)).and_then(|def| world.table(def.id));
    table.expect("a table of the game")
}

/// This thread's time on a CPU, outside the kernel.
fn user_time() -> Result<Duration> {
    const POSITION_AFTER_NAME: usize = 11;
    let stat = std::fs::read_to_string("/proc/thread-self/stat")?;
    let ticks =
        (stat.rsplit_once(") ")).and_then(|(_, rest)| rest.split(' ').nth(POSITION_AFTER_NAME));
    let ticks: u64 = ticks
        .context("a thread's stat file is too short")?
        .parse()?;
    Ok(Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32)
}
