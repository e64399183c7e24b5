//! Reports of bursts, large requests and snapshots, and growing memory.

use std::time::{Duration, Instant};

use bank_first::{Pack, Parcel, Pay};
use serde_json::{Value, json};
use worldkeep_admin::{ApiError, LocalCluster, LocalOptions};
use worldkeep_client::{Client, Conditions, Connection, Event, Pool, Reason, SocketOptions};

use crate::world::{
    GOLD, PATIENCE, all_is_well, bank, config, connect, crowd, gold, player, poll_until_all,
};

const PAYMENT: Pay = Pay {
    from: 0,
    to: 1,
    amount: 1,
};

#[test]
fn a_burst_is_applied_as_whole_transactions_within_a_frames_budget() {
    const BURST: i64 = 500;
    let cluster = bank(LocalOptions::for_tests());
    let (mut payer, mut game) = (connect(&cluster, 0, "ann"), connect(&cluster, 0, "bo"));
    game.subscribe("SELECT * FROM account").unwrap();
    // The snapshot and the query's rows were kept for the first poll.
    let mut kept = 0;
    let polled = game.poll(Duration::ZERO, |_, event| {
        all_is_well(&event);
        kept += usize::from(matches!(event, Event::Update(_)));
    });
    polled.unwrap();
    assert_eq!(kept, 2);
    for _ in 0..BURST {
        payer.client_mut().call(&PAYMENT).unwrap();
    }
    payer
        .wait_until(|client| client.pending_calls() == 0)
        .unwrap();

    let (started, mut paid, mut cut_short) = (Instant::now(), 0, 0);
    while paid < BURST {
        assert!(started.elapsed() < PATIENCE);
        // Each transaction takes at least 1 ms, so 3 ms have room for three at most.
        let before = paid;
        let polled = game.poll_within(Duration::from_millis(3), |_, event| {
            all_is_well(&event);
            if let Event::Update(_) = event {
                paid += 1;
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        cut_short += usize::from(polled.unwrap());
        assert!(paid - before <= 3, "{} in one frame", paid - before);
        let cached = [0, 1].map(|account| gold(game.client(), account));
        assert_eq!(cached, [Some(GOLD - paid), Some(GOLD + paid)]);
    }
    assert!(cut_short > 0);
    assert_eq!(game.call(&PAYMENT).unwrap(), GOLD + BURST + 1);
}

#[test]
fn a_client_with_a_budget_still_learns_why_it_was_closed() {
    let cluster = bank(LocalOptions::for_tests());
    let client = Client::new(config(&cluster, 0, "ann").token("no token"));
    let mut game = Connection::start(client, SocketOptions::default(), PATIENCE).unwrap();
    crate::world::eventually("the client to stop", || {
        game.poll_within(Duration::ZERO, |_, _| {}).is_err()
    });
    let reason = game.client().stop_reason().unwrap();
    assert!(matches!(reason, Reason::Node(_)), "{reason}");
}

#[test]
fn the_advertised_limit_on_arguments_is_the_one_that_holds() {
    /// The varint before a string of this size.
    const LENGTH_BYTES: usize = 3;
    let cluster = bank(LocalOptions::for_tests());
    let ann = player(&cluster, 0, "ann");
    let schema: Value = ann.get("/v1/schema").unwrap();
    let limit = schema["limits"]["argument_bytes"].as_u64().unwrap() as usize;
    let shout = |bytes: usize| ann.call("shout", json!(["a".repeat(bytes - LENGTH_BYTES)]));

    assert_eq!(shout(limit).unwrap()["outcome"], "committed");
    let Err(ApiError::Refused { code, body, .. }) = shout(limit + 1) else {
        panic!("one byte more was not refused");
    };
    assert_eq!((&*code, &body["retry"]), ("too_large", &json!(false)));
}

#[test]
fn large_snapshots_on_slow_links_disconnect_nobody_and_hold_up_no_call() {
    const PARCELS: u32 = 100;
    let cluster = bank(LocalOptions::for_tests());
    let mut payer = connect(&cluster, 0, "ann");
    for id in 0..PARCELS {
        let (fill, length) = (id as u8, 50_000);
        payer.call(&Pack { id, fill, length }).unwrap();
    }
    // 5 MB each, which takes 4 s: eight heartbeats, and more than an outbox holds.
    let mut pool = crowd(&cluster, 0, 8, "SELECT * FROM parcel");
    for id in pool.ids().collect::<Vec<_>>() {
        let slow = Conditions {
            kbit_per_second: Some(10_000),
            ..Default::default()
        };
        pool.set_conditions(id, slow);
    }
    poll_until_all(&mut pool, |client| client.bytes_received() > 10_000);

    // Nobody polls the crowd, so its snapshots are unfinished while this commits.
    let (id, fill, length) = (0, 200, 1);
    payer.call(&Pack { id, fill, length }).unwrap();
    poll_until_all(&mut pool, |client| {
        let parcels = client.cache().table::<Parcel>();
        assert!([0, PARCELS as usize].contains(&parcels.len()));
        parcels.get(&0).is_some_and(|parcel| parcel.bytes == [200])
    });
}

#[test]
fn memory_and_disk_level_off_while_fifty_players_change_the_same_rows() {
    // These nodes have little room for more history, so their whole size must be level.
    let options = LocalOptions::for_tests().configure(|_, it| it.memory_mib = Some(256));
    assert_levels_off(options, |status| status.rss_bytes);
}

#[test]
fn memory_apart_from_the_history_levels_off_on_large_nodes() {
    /// Its usual size, its most growth, and room for its open block.
    const HISTORY_BYTES_MAX: u64 = (32 + 512 + 8) << 20;
    // The nodes' allocator would keep what a shrinking history frees, and that would pass for growth.
    // SAFETY: this test has a process of its own, and has started no thread.
    unsafe { std::env::set_var("MIMALLOC_PURGE_DELAY", "0") };
    assert_levels_off(LocalOptions::for_tests(), |status| {
        // The history holds some seconds of commits, so its size follows the machine's pace.
        let history = status.history_bytes;
        assert!(history <= HISTORY_BYTES_MAX, "a history of {history} bytes");
        status.rss_bytes.saturating_sub(history)
    });
}

#[test]
fn a_default_node_with_the_usual_allocator_keeps_to_its_history_and_a_fixed_rest() {
    /// The history's usual size and most growth. Then the program, the log, the frames and what has just been freed.
    const NODE_BYTES_MAX: u64 = (32 + 512 + 384) << 20;
    assert_levels_off(LocalOptions::for_tests(), |status| {
        assert!(status.rss_bytes <= NODE_BYTES_MAX, "{status:?}");
        0
    });
}

fn assert_levels_off(options: LocalOptions, memory_of: fn(&worldkeep_admin::Status) -> u64) {
    const ROUNDS: u8 = 100;
    const LENGTH: u32 = 40_000;
    const CHURNED: u64 = ROUNDS as u64 * 50 * LENGTH as u64;
    let mut cluster = bank(options);
    let mut pool = crowd(&cluster, 0, 50, "SELECT * FROM parcel WHERE id = 0");
    let mut peaks = |pool: &mut Pool| {
        let (mut memory, mut disk) = (0, 0);
        for fill in 0..ROUNDS {
            for player in pool.ids().collect::<Vec<_>>() {
                let (id, length) = (player.0 as u32, LENGTH);
                let call = Pack { id, fill, length };
                pool.client_mut(player).call(&call).unwrap();
            }
            poll_until_all(pool, |client| client.pending_calls() == 0);
            for node in 0..3 {
                memory = memory.max(memory_of(&cluster.admin(node).status().unwrap()));
                disk = disk.max(data_bytes(&cluster, node));
            }
        }
        cluster.wait_until_agreed().unwrap();
        [memory, disk]
    };
    // The first pass fills every cache, and the log up to its second checkpoint.
    peaks(&mut pool);
    let (early, late) = (peaks(&mut pool), peaks(&mut pool));
    eprintln!("peaks of memory and disk: {early:?}, then {late:?}");
    for (early, late) in early.into_iter().zip(late) {
        assert!(late < early + CHURNED / 3, "from {early} to {late} bytes");
    }
}

fn data_bytes(cluster: &LocalCluster, node: usize) -> u64 {
    let files = std::fs::read_dir(cluster.node_directory(node).join("data")).unwrap();
    // A file may be pruned between the two calls.
    let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
    sizes.sum()
}
