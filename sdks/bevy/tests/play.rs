//! An app without a window plays on a real node. Run it as `./test bevy`.

#[rustfmt::skip]
#[path = "../../conformance/runner/src/bin/rust-adapter/bindings.rs"]
mod bindings;

use std::time::{Duration, Instant};

use bevy_app::{App, Startup, Update};
use bevy_ecs::prelude::*;
use bindings::{Account, Open, Receipt, Transfer};
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_bevy::client::{Client, Config, Connection, Event, Saved};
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
    seen.commits += calls
        .read()
        .filter_map(|call| call.0.peek().offset())
        .count();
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

const PATIENCE: Duration = Duration::from_secs(120);

/// What a game knows of its purchases, by their labels.
#[derive(Default, Resource)]
struct Purchases {
    /// Lost in a crash.
    taken: Vec<u64>,
    /// These two are stored together.
    recorded: Vec<u64>,
    saved: Option<Saved>,
}

/// It stops at the first outcome, and nothing tells the plugin where a run condition ends.
fn has_bought(mut calls: MessageReader<CallFinished>) -> bool {
    calls.read().any(|it| it.0.peek().label > 0)
}

fn take<const LABEL: u64>(mut calls: MessageReader<CallFinished>, mut game: ResMut<Purchases>) {
    let call = calls.read().find(|it| it.0.peek().label == LABEL).unwrap();
    if !game.taken.contains(&LABEL) && !game.recorded.contains(&LABEL) {
        game.taken.push(call.0.take().label);
    }
}

fn save(mut keep: ResMut<Worldkeep>, game: ResMut<Purchases>) {
    let game = game.into_inner();
    game.recorded.append(&mut game.taken);
    game.saved = keep.client().save();
}

/// The manual has a game store what it has taken before it acknowledges.
fn acknowledge(mut keep: ResMut<Worldkeep>, game: Res<Purchases>) {
    if game.taken.is_empty() {
        keep.client().acknowledge();
    }
}

/// Two purchases finish in one frame, of which only these systems run. It returns what was stored.
fn crash_after(config: Config, systems: [usize; 4]) -> Purchases {
    let mut connection = Connection::connect_with(config, Default::default(), PATIENCE).unwrap();
    let (id, gold, zone) = (1, 100, 1);
    let purchase = Open { id, gold, zone };
    for label in 1..=2 {
        (connection.client_mut().call_labelled(&purchase, label)).unwrap();
    }
    let saved = connection.client().save();
    connection.wait_until(|it| it.pending_calls() == 0).unwrap();
    let (mut app, mut plugin) = (App::new(), WorldkeepPlugin::default());
    plugin.budget = PATIENCE;
    app.add_plugins(plugin)
        .insert_resource(Worldkeep::from(connection))
        .insert_resource(Purchases {
            saved,
            ..Purchases::default()
        });
    let [a, b, c, d] = systems.map(|system| match system {
        0 => take::<1>.run_if(has_bought),
        1 => take::<2>.run_if(has_bought),
        2 => save.run_if(has_bought),
        _ => acknowledge.run_if(has_bought),
    });
    app.add_systems(Update, (a, b, c, d).chain()).update();
    // Another call brings the world any acknowledgement.
    let mut connection = app.world().resource::<Worldkeep>().lock();
    let ticket = connection.client_mut().call(&purchase).unwrap();
    connection.wait(ticket).unwrap();
    drop(connection);
    app.world_mut().remove_resource().unwrap()
}

#[test]
fn each_purchase_is_recorded_once_after_a_crash_at_any_step() {
    let cluster = start_world();
    // A system that does nothing stands for an earlier crash.
    for number in 0..4_usize.pow(4) {
        let config = |saved| {
            let token = cluster.player_token(&format!("player {number}"));
            let mut config = Config::new(cluster.urls()).token(token);
            (config.saved, config.manual_acknowledge) = (saved, true);
            config
        };
        let systems = [0, 2, 4, 6].map(|shift| number >> shift & 3);
        let Purchases {
            mut recorded,
            saved,
            ..
        } = crash_after(config(None), systems);
        let client = Client::new(config(saved));
        let mut next = Connection::start(client, Default::default(), PATIENCE).unwrap();
        let started = Instant::now();
        while next.client().pending_calls() > 0 && started.elapsed() < PATIENCE {
            let record = |_: &mut Client, event: Event<'_>| match event {
                Event::Finished(call) if call.outcome.is_some() => recorded.push(call.label),
                _ => {}
            };
            next.poll(PATIENCE, record).unwrap();
        }
        recorded.sort_unstable();
        assert_eq!(recorded, [1, 2], "{systems:?}");
    }
}
