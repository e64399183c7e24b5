//! An app without a window plays on a real node. Run it as `./test bevy`.

#[rustfmt::skip]
#[path = "../../conformance/runner/src/bin/rust-adapter/bindings.rs"]
mod bindings;

use std::time::{Duration, Instant};

use bevy_app::{App, PostUpdate, Startup, Update};
use bevy_ecs::prelude::*;
use bindings::{Account, Open, Receipt, Transfer};
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_bevy::client::{Config, Connection};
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

fn start_world() -> LocalCluster {
    let module = worldkeep_devtools::test_game(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../conformance/module"
    ));
    let cluster = LocalCluster::start(LocalOptions::for_tests().voters(1)).unwrap();
    cluster
        .admin(0)
        .publish(&module, Default::default())
        .unwrap();
    cluster
}

#[test]
fn systems_see_rows_events_and_outcomes() {
    let cluster = start_world();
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

/// The labels in each save.
#[derive(Default, Resource)]
struct Saves(Vec<Vec<u64>>);

impl Saves {
    fn make(&mut self, keep: &Worldkeep) {
        let saved = keep.lock().client().save().unwrap().requests;
        self.0.push(saved.iter().map(|it| it.label).collect());
    }
}

fn read<const COUNT: usize>(mut calls: MessageReader<CallFinished>) {
    let labels = calls.read().take(COUNT).map(|call| call.0.label);
    assert!(labels.eq(1..=COUNT as u64));
}

fn save(keep: Res<Worldkeep>, mut saves: ResMut<Saves>) {
    saves.make(&keep);
}

fn save_exclusively(world: &mut World) {
    world.run_system_cached(save).unwrap();
}

fn save_each(
    mut calls: MessageReader<CallFinished>,
    keep: Res<Worldkeep>,
    mut saves: ResMut<Saves>,
) {
    for CallFinished(call) in calls.read() {
        assert!(call.outcome.is_some());
        saves.make(&keep);
    }
}

/// The saves of a frame in which three purchases finish. All systems run on this thread.
fn saves_of(cluster: &LocalCluster, add_systems: fn(&mut App) -> &mut App) -> Vec<Vec<u64>> {
    let mut config = Config::new(cluster.urls()).token(cluster.player_token("ann"));
    config.manual_acknowledge = true;
    let patience = Duration::from_secs(120);
    let mut connection = Connection::connect_with(config, Default::default(), patience).unwrap();
    for label in 1..=3 {
        let (id, gold, zone) = (1, 100, 1);
        let client = connection.client_mut();
        (client.call_labelled(&Open { id, gold, zone }, label)).unwrap();
    }
    connection.wait_until(|it| it.pending_calls() == 0).unwrap();
    let (mut app, mut plugin) = (App::new(), WorldkeepPlugin::default());
    plugin.budget = patience;
    app.add_plugins(plugin)
        .insert_resource(Worldkeep::from(connection))
        .init_resource::<Saves>();
    add_systems(&mut app).update();
    app.world_mut().remove_resource::<Saves>().unwrap().0
}

#[test]
fn a_save_goes_by_how_far_its_own_system_has_read() {
    let cluster = start_world();
    let games: [fn(&mut App) -> &mut App; 4] = [
        |app| app.add_systems(Update, (read::<1>, read::<3>, save).chain()),
        |app| app.add_systems(Update, (read::<3>, read::<1>, save).chain()),
        |app| app.add_systems(Update, (read::<3>, read::<1>, save_exclusively).chain()),
        |app| {
            app.add_systems(Update, (read::<3>, read::<1>).chain())
                .add_systems(PostUpdate, save)
        },
    ];
    for (at, game) in games.into_iter().enumerate() {
        assert_eq!(saves_of(&cluster, game), [[0; 0]], "game {at}");
    }
    let saves = saves_of(&cluster, |app| {
        app.add_systems(Update, (save, read::<3>, save_each).chain())
    });
    assert_eq!(saves, [vec![1, 2, 3], vec![2, 3], vec![3], vec![]]);
}

/// A known issue. The plugin cannot tell where a run condition or an exclusive system ends.
#[test]
#[should_panic(expected = "the save keeps recorded purchases")]
fn a_run_condition_that_stops_reading_early_changes_no_save() {
    let saves = saves_of(&start_world(), |app| {
        let has_bought =
            |mut calls: MessageReader<CallFinished>| calls.read().any(|it| it.0.label > 0);
        app.add_systems(Update, (read::<3>, save.run_if(has_bought)).chain())
    });
    assert_eq!(saves.len(), 1);
    assert!(saves[0].is_empty(), "the save keeps recorded purchases");
}
