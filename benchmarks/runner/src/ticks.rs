//! A timer moves every monster ten times a second, in one transaction, while players watch and call.

use crate::figures::{report, report_percentiles};
use crate::world::{World, check, connect};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant, SystemTime};
use worldkeep_bench_herd::{Monster, Spawn, Start, Wave, ZONES};
use worldkeep_client::{Cause, Client, Config, Event, Pool, SocketOptions, Status};

const RUN: Duration = Duration::from_secs(10);
const CALL_GAP: Duration = Duration::from_millis(2);

pub fn run() -> Result<()> {
    [1_000, 20_000, 100_000]
        .into_iter()
        .try_for_each(with_monsters)
}

/// Each player watches one zone, but for the last, who watches them all. They are spread over the
/// voters and an edge.
fn with_monsters(count: u32) -> Result<()> {
    let mut world = World::with_game("benchmarks/herd")?;
    world.cluster.add_edge()?;
    world.cluster.wait_until_serving()?;
    let mut administrator = connect(world.administrator())?;
    administrator.call(&Spawn { count })?;
    let (mut pool, mut players, urls) = (Pool::new()?, Vec::new(), world.cluster.urls());
    for (zone, url) in (0..=ZONES).zip(urls.iter().rev().cycle()) {
        let config = Config::new([url]).token(world.cluster.player_token(&zone.to_string()));
        let mut client = Client::new(config.table::<Monster>());
        client.subscribe(&*match zone {
            ZONES => "SELECT * FROM monster".into(),
            _ => format!("SELECT * FROM monster WHERE zone = {zone}"),
        })?;
        players.push(pool.add(client, SocketOptions::default())?);
    }
    let is_ready = |it: &Client| it.status() == Status::Live && it.pending_query_changes() == 0;
    while !players.iter().all(|&id| is_ready(pool.client(id))) {
        pool.poll(CALL_GAP, |_, _, event| check(&event))?;
    }

    administrator.call(&Start {})?;
    let (started, mut called) = (Instant::now(), 0);
    let (mut waits, mut delays, mut rounds) = (Vec::new(), Vec::new(), 0);
    while started.elapsed() < RUN {
        while CALL_GAP * called < started.elapsed() {
            let player = players[(called % ZONES) as usize];
            pool.client_mut(player)
                .call_labelled(&Wave {}, called.into())?;
            called += 1;
        }
        pool.poll(CALL_GAP, |_, _, event| match event {
            Event::Update(update) if !update.changes.is_empty() => {
                assert_eq!(update.cause, Cause::Transaction);
                let ran_at = SystemTime::UNIX_EPOCH + Duration::from_micros(update.time.0 as u64);
                delays.push(ran_at.elapsed().unwrap_or_default());
                rounds += u32::from(update.changes.len() == count as usize);
            }
            Event::Finished(call) if call.offset().is_some() => {
                waits.push(started.elapsed() - CALL_GAP * call.label as u32);
            }
            other => check(&other),
        })?;
    }
    let all = pool
        .client(players[ZONES as usize])
        .cache()
        .table::<Monster>();
    ensure!(
        rounds > 0 && all.iter().all(|monster| monster.round == rounds),
        "a tick did not arrive whole"
    );
    let name = format!("ticks/{count}");
    report(&name, f64::from(rounds) / RUN.as_secs_f64(), "ticks/s");
    report_percentiles(&format!("{name}/to_watchers"), delays);
    report_percentiles(&format!("{name}/calls"), waits);
    Ok(())
}
