//! A timer moves every monster ten times a second, in one transaction, while players watch and call.

use crate::figures::{report, report_percentiles, report_time};
use crate::world::{World, check, connect};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant, SystemTime};
use worldkeep_bench_herd::{Monster, Spawn, Start, Wave, ZONES};
use worldkeep_client::protocol::{Replacement, TableRows};
use worldkeep_client::{
    Cause, Client, ClientId, CloseReason, Config, Connection, Event, Pool, Reason, SocketOptions,
    Status,
};

const RUN: Duration = Duration::from_secs(10);
const CALL_GAP: Duration = Duration::from_millis(2);

pub fn run() -> Result<()> {
    [1_000, 20_000, 100_000]
        .into_iter()
        .try_for_each(with_monsters)
}

/// Each player watches one zone, on one of the voters or an edge. One more client watches them all.
pub fn with_monsters(count: u32) -> Result<()> {
    let mut world = World::with_game("benchmarks/herd")?;
    let edge = world.cluster.add_edge()?;
    world.cluster.wait_until_serving()?;
    let mut administrator = connect(world.administrator())?;
    time_replacements(&mut administrator, count)?;
    administrator.call(&Spawn { count })?;
    world.cluster.wait_until_agreed()?;
    let urls = world.cluster.urls();
    let config = |url: &String, name: &str| {
        (Config::new([url]).token(world.cluster.player_token(name))).table::<Monster>()
    };
    let (mut pool, mut players) = (Pool::new()?, Vec::new());
    for (zone, url) in (0..ZONES).zip(urls.iter().cycle()) {
        let mut client = Client::new(config(url, &zone.to_string()));
        client.subscribe(&*format!("SELECT * FROM monster WHERE zone = {zone}"))?;
        players.push(pool.add(client, SocketOptions::default())?);
    }
    let is_ready = |it: &Client| it.status() == Status::Live && it.pending_query_changes() == 0;
    while !players.iter().all(|&id| is_ready(pool.client(id))) {
        pool.poll(CALL_GAP, |_, _, event| check(&event))?;
    }
    let (name, overseer) = (format!("ticks/{count}"), config(&urls[edge], "overseer"));
    std::thread::scope(|scope| {
        let overseer = scope.spawn(|| oversee(&name, connect(overseer)?, administrator));
        play(&name, &mut pool, &players)?;
        overseer.join().expect("the watcher of all monsters failed")
    })
}

/// Fills the table, as `worldkeep replace` would, and empties it again.
fn time_replacements(administrator: &mut Connection, count: u32) -> Result<()> {
    for (name, rows) in [("fill", count), ("empty", 0)] {
        let replacement = Replacement {
            tables: vec![TableRows::of((0..rows).map(Monster::new))],
            by: "admin".into(),
            dry_run: false,
        };
        let started = Instant::now();
        administrator.client_mut().replace_tables(replacement)?;
        while administrator.client().pending_calls() > 0 {
            administrator.poll(CALL_GAP, |_, event| check(&event))?;
        }
        report_time(&format!("ticks/{count}/replace/{name}"), started.elapsed());
    }
    Ok(())
}

fn play(name: &str, pool: &mut Pool, players: &[ClientId]) -> Result<()> {
    let (started, mut called) = (Instant::now(), 0);
    let (mut waits, mut delays, mut arrivals) = (Vec::new(), Vec::new(), Vec::new());
    while started.elapsed() < RUN {
        while CALL_GAP * called < started.elapsed() {
            let player = pool.client_mut(players[called as usize % players.len()]);
            player.call_labelled(&Wave {}, called.into())?;
            called += 1;
        }
        pool.poll(CALL_GAP, |player, _, event| {
            if let Some(delay) = delay_of_tick(&event) {
                delays.push(delay);
                arrivals.extend((player == players[0]).then(Instant::now));
            }
            if let Event::Finished(call) = event {
                waits.push(started.elapsed() - CALL_GAP * call.label as u32);
            }
        })?;
    }
    report(name, arrivals.len() as f64 / RUN.as_secs_f64(), "ticks/s");
    let gaps = arrivals.windows(2).map(|two| two[1] - two[0]);
    report_time(&format!("{name}/longest_gap"), gaps.max().unwrap_or(RUN));
    report_percentiles(&format!("{name}/to_players"), delays);
    report_percentiles(&format!("{name}/calls"), waits);
    Ok(())
}

fn oversee(name: &str, mut watcher: Connection, mut administrator: Connection) -> Result<()> {
    watcher.subscribe("SELECT * FROM monster")?;
    administrator.call(&Start {})?;
    let (started, mut delays, mut has_lagged) = (Instant::now(), Vec::new(), false);
    while started.elapsed() < RUN && !has_lagged {
        watcher.poll(CALL_GAP, |_, event| match event {
            _ if has_lagged => {}
            // The world waits for no client, and can change rows faster than one thread caches them.
            Event::Disconnected {
                reason: Reason::Node(CloseReason::Lagging),
                ..
            } => has_lagged = true,
            _ => delays.extend(delay_of_tick(&event)),
        })?;
    }
    let (mut all, rounds) = (
        watcher.cache().table::<Monster>().iter(),
        delays.len() as u32,
    );
    ensure!(
        all.all(|monster| monster.round == rounds),
        "a tick did not arrive whole"
    );
    report(
        &format!("{name}/to_watcher_of_all/dropped"),
        has_lagged.into(),
        "clients",
    );
    report_percentiles(&format!("{name}/to_watcher_of_all"), delays);
    Ok(())
}

/// From its start until it is in the cache.
fn delay_of_tick(event: &Event<'_>) -> Option<Duration> {
    check(event);
    let Event::Update(update) = event else {
        return None;
    };
    assert!(update.cause != Cause::Snapshot || update.changes.is_empty());
    let ran_at = SystemTime::UNIX_EPOCH + Duration::from_micros(update.time.0 as u64);
    (update.cause == Cause::Transaction && !update.changes.is_empty())
        .then(|| ran_at.elapsed().unwrap_or_default())
}
