//! Random mixes of loads on real voters with hard limits on their memory. None may die, or hold more than its setting.
//!
//! To add a load, write a function in `loads.rs` and list it there. These variables choose other runs:
//! `MIX_SEEDS=0..20`, `MIX_MIB=96`, `MIX_LOADS=summaries,downloads` and `MIX_SECONDS=60`. `MIX_PROGRAM` names another
//! build, or a script that starts one in a cgroup.

mod crowd;
mod loads;
mod stage;
mod surplus;

use std::net::TcpStream;
use std::ops::Range;
use std::time::{Duration, Instant};

use fastrand::Rng;
use serde_json::json;

use crate::world::eventually;
use crowd::Crowd;
use loads::{CROWDS, LOADS, Load};
use stage::Stage;

const SIZES_MIB: [u64; 6] = [192, 256, 384, 512, 1024, 4096];

fn setting<T: std::str::FromStr>(name: &str) -> Option<T> {
    let parse = |text: String| {
        text.parse()
            .unwrap_or_else(|_| panic!("{name} is `{text}`"))
    };
    std::env::var(name).ok().map(parse)
}

fn play(seed: u64, mib: u64, threads_min: usize, loads: &[(&str, Load)]) {
    let (mut rng, mib) = (Rng::with_seed(seed), setting("MIX_MIB").unwrap_or(mib));
    let names = Vec::from_iter(loads.iter().map(|it| it.0));
    let (threads, has_ulimit) = (rng.usize(1..=3).max(threads_min), rng.bool());
    println!("seed {seed}: {mib} MiB, {threads} session threads, ulimit {has_ulimit}, {names:?}");
    let mut stage = Stage::new(mib, threads, has_ulimit);
    stage.fill();
    println!("  filled: {:?} MiB", stage.held_mib());
    let (seconds, mut peaks) = (setting("MIX_SECONDS").unwrap_or(15), stage.held_mib());
    stage.end = Instant::now() + Duration::from_secs(seconds);
    std::thread::scope(|scope| {
        let begin = |&(_, load): &(&str, Load)| {
            let (stage, mut rng) = (&stage, rng.fork());
            scope.spawn(move || load(stage, &mut rng))
        };
        let running = Vec::from_iter(loads.iter().map(begin));
        while !running.iter().all(|it| it.is_finished()) {
            for (peak, held) in peaks.iter_mut().zip(stage.held_mib()) {
                *peak = held.max(*peak);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    println!("  peaks: {peaks:?} MiB");
    stage.world.cluster.check_running().unwrap();
    assert!(peaks.iter().all(|&it| it <= mib), "{peaks:?} of {mib} MiB");
    for node in 0..peaks.len() {
        let player = stage.world.player(node, "latecomer");
        eventually("a call after the loads", || {
            let answer = player.call("deal", json!([2, 8])).ok()?;
            (answer["outcome"] == "committed").then_some(())
        });
    }
}

fn play_random_mixes(seeds: Range<u64>) {
    for seed in seeds {
        let (mut rng, mut loads) = (Rng::with_seed(!seed), [LOADS, CROWDS].concat());
        rng.shuffle(&mut loads);
        match setting::<String>("MIX_LOADS") {
            Some(names) => loads.retain(|it| names.split(',').any(|name| name == it.0)),
            None => loads.truncate(rng.usize(2..=loads.len())),
        }
        let mib = rng.choice(SIZES_MIB).unwrap();
        play(seed, mib, rng.choice([1, 1, 16]).unwrap(), &loads);
    }
}

#[test]
fn small_voters_bear_all_loads_at_once() {
    play(0, 256, 1, LOADS);
}

#[test]
fn a_small_voter_bears_thousands_of_players_on_datagrams() {
    play(0, 256, 1, &CROWDS[..1]);
}

#[test]
fn a_small_voter_bears_thousands_of_unfinished_requests() {
    play(0, 256, 1, &CROWDS[1..]);
}

#[test]
fn a_small_voter_takes_the_connections_that_fit_and_tells_the_next_why_not() {
    let mut stage = Stage::new(256, 2, false);
    stage.fill();
    let (cluster, mut idle) = (&stage.world.cluster, Vec::new());
    let mut players = Crowd::on_datagrams(&stage, ("player", 3000, 0), |_, _| {});
    eventually("all players", || {
        (players.live_count() == 3000).then_some(())
    });
    // Each on a new connection.
    let api = |token: String| stage.world.stranger(0).with_token(&token);
    let call = || api(cluster.player_token("latecomer")).call("deal", json!([2, 8]));
    eventually("a refusal", || {
        players.live_count();
        idle.extend((0..50).map(|_| TcpStream::connect(cluster.address(0)).unwrap()));
        (call().err()).filter(|it| it.to_string().contains("for want of memory"))
    });
    api(cluster.admin_token()).status().unwrap();
    drop(idle);
    eventually("room again", || call().ok());
}

#[test]
fn many_threads_leave_small_voters_their_reserve() {
    let mut stage = Stage::new(512, 16, false);
    stage.fill();
    let status = stage.world.cluster.admin(0).status().unwrap();
    let (held, most) = (stage.held_mib(), (status.world_bytes >> 20) + 80);
    assert!(held.iter().all(|&it| it <= most), "{held:?} of {most} MiB");
}

#[test]
fn voters_with_many_threads_bear_all_loads_at_once() {
    play(1, 512, 16, LOADS);
}

#[test]
#[ignore = "takes minutes, and up to 12 GiB"]
fn voters_bear_random_mixes_of_loads() {
    let seeds = setting::<String>("MIX_SEEDS").unwrap_or("0..10".into());
    let (first, end) = seeds.split_once("..").expect("MIX_SEEDS is a range");
    play_random_mixes(first.parse().unwrap()..end.parse().unwrap());
}
