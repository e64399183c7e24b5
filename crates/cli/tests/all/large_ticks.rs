//! Transactions at the ceiling, all the way: log, standbys, an edge, a client, a backup and a failover.

use serde_json::json;
use worldkeep_bench_herd::{Monster, Spawn, Start, Stop, Tick};
use worldkeep_client::{Cause, Config, Connection, Event};

use crate::backups::{backup_place, follow, signal};
use crate::guild::build;
use crate::world::{PATIENCE, World, eventually, options, program};

/// Few enough that a tick stays far from its deadline in a debug build.
const MONSTERS: u32 = 20_000;

/// Every update must be the next round of all the monsters.
fn watch_until(watcher: &mut Connection, is_done: impl Fn(u32) -> bool) {
    while !is_done(watcher.cache().table::<Monster>().get(&0).unwrap().round) {
        let check = |_: &mut _, event: Event<'_>| match event {
            Event::Update(update) if update.cause == Cause::Transaction => {
                let changes = update.changes.of::<Monster>();
                assert_eq!(changes.len(), MONSTERS as usize);
                let mut steps = changes
                    .iter()
                    .map(|it| it.row().round - it.before().unwrap().round);
                assert!(steps.all(|step| step == 1));
            }
            // A starved machine can make a node seem silent, but must not make this client lag.
            Event::Disconnected { reason, .. } => assert!(!format!("{reason:?}").contains("Lag")),
            _ => {}
        };
        watcher.poll(PATIENCE / 1000, check).unwrap();
    }
}

#[test]
fn the_largest_transaction_reaches_every_node_client_and_backup_and_survives_a_failover() {
    let module = build("../../../benchmarks/herd");
    let mut world = World::without_module(options().edges(1));
    (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
    let (_directory, file) = backup_place();
    let recorder = follow(&world, &file);
    let connect = |urls: &[String], token| {
        let config = Config::new(urls).token(token).table::<Monster>();
        Connection::connect_with(config, world.socket_options(), PATIENCE).unwrap()
    };
    let urls = world.cluster.urls();
    let mut admin = connect(&urls, world.cluster.admin_token());
    admin.call(&Spawn { count: MONSTERS }).unwrap();
    let mut watcher = connect(&urls[3..], world.cluster.player_token("ann"));
    watcher.subscribe("SELECT * FROM monster").unwrap();

    let too_large = admin
        .call(&Tick { cry_bytes: 410 })
        .unwrap_err()
        .to_string();
    assert!(too_large.contains("limit of 8388608 bytes"), "{too_large}");
    admin.client_mut().call(&Tick { cry_bytes: 400 }).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| admin.wait_until(|it| it.pending_calls() == 0).unwrap());
        watch_until(&mut watcher, |round| round == 1);
    });

    // The primary dies while a timer keeps such transactions on their way.
    let timer = admin.call(&Start {}).unwrap();
    watch_until(&mut watcher, |round| round >= 2);
    drop(watcher);
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    admin.call(&Stop { timer }).unwrap();
    world.cluster.restart(primary).unwrap();
    let offset = world
        .cluster
        .wait_until_agreed()
        .unwrap()
        .offset
        .to_string();
    world.cluster.wait_until_serving().unwrap();
    let rounds = world.run(&[
        "query",
        "SELECT round, COUNT(*) AS n FROM monster GROUP BY round",
    ]);
    assert!(rounds.contains(&MONSTERS.to_string()), "{rounds}");

    let export = [
        "export",
        "monster",
        "--format=jsonl",
        "--backup",
        &file,
        "--offset",
        &offset,
    ];
    let exported = eventually("the backup has the last tick", || {
        Some(program(&export).output().unwrap()).filter(|it| it.status.success())
    });
    signal(&recorder, "TERM");
    let rows = serde_json::Deserializer::from_slice(&exported.stdout).into_iter();
    let rounds =
        Vec::from_iter(rows.map(|row: Result<serde_json::Value, _>| row.unwrap()["round"].take()));
    assert!(rounds[0].as_u64() >= Some(2));
    assert!(rounds == vec![json!(rounds[0]); MONSTERS as usize]);
}
