//! An app without a window plays on a real node. Run it as `./test bevy`.

#[rustfmt::skip]
#[path = "../../conformance/runner/src/bin/rust-adapter/bindings.rs"]
mod bindings;

use std::time::{Duration, Instant};

use bevy_app::{App, Startup, Update};
use bevy_ecs::prelude::*;
use bindings::{Account, Open, Receipt, Transfer};
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_bevy::client::Config;
use worldkeep_bevy::{CallFinished, Emitted, RowChanged, Worldkeep, WorldkeepPlugin};

#[derive(Default, Resource)]
struct Seen {
    changes: usize,
    receipts: usize,
    commits: usize,
}

fn start(mut keep: ResMut<Worldkeep>) -> Result {
    let client = keep.client();
    client.subscribe("SELECT * FROM account")?;
    client.subscribe("SELECT * FROM receipt")?;
    Ok(())
}

fn trade(keep: Res<Worldkeep>, mut has_traded: Local<bool>) -> Result {
    let mut connection = keep.lock();
    let client = connection.client_mut();
    if client.is_synced() && !std::mem::replace(&mut *has_traded, true) {
        for id in [1, 2] {
            client.call(&Open {
                id,
                gold: 100,
                zone: 1,
            })?;
        }
        client.call(&Transfer {
            from: 1,
            to: 2,
            amount: 30,
        })?;
    }
    Ok(())
}

fn watch(
    mut seen: ResMut<Seen>,
    mut changes: MessageReader<RowChanged<Account>>,
    mut receipts: MessageReader<Emitted<Receipt>>,
    mut calls: MessageReader<CallFinished>,
) {
    seen.changes += changes.read().count();
    seen.receipts += receipts.read().count();
    seen.commits += calls.read().filter_map(|call| call.0.offset()).count();
}

#[test]
fn systems_see_rows_events_and_outcomes() {
    let module = worldkeep_devtools::test_game(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../conformance/module"
    ));
    let cluster = LocalCluster::start(LocalOptions::for_tests().voters(1)).unwrap();
    cluster
        .admin(0)
        .publish(&module, Default::default())
        .unwrap();
    let config =
        bindings::with_tables(Config::new(cluster.urls()).token(cluster.player_token("ann")));

    let mut app = App::new();
    app.add_plugins(
        WorldkeepPlugin::default()
            .table::<Account>()
            .table::<Receipt>(),
    )
    .insert_resource(Worldkeep::new(config, Default::default()).unwrap())
    .init_resource::<Seen>()
    .add_systems(Startup, start)
    .add_systems(Update, (trade, watch));
    let started = Instant::now();
    while app.world().resource::<Seen>().commits < 3 {
        assert!(
            started.elapsed() < Duration::from_secs(120),
            "the calls did not commit"
        );
        app.update();
        std::thread::sleep(Duration::from_millis(5));
    }

    let seen = app.world().resource::<Seen>();
    assert_eq!((seen.changes, seen.receipts), (4, 2));
    let connection = app.world().resource::<Worldkeep>().lock();
    assert_eq!(
        connection.cache().table::<Account>().get(&2).unwrap().gold,
        130
    );
}
