//! The Rust client's blocking layer, which the adapter does not use, against a real cluster.

use std::time::Duration;
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_client::{CallError, Config, Connection, Error, Event, Publish, SocketOptions};
use worldkeep_conformance_module::{Account, Denial, Open, Transfer, WriteNote};

pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn published() -> (LocalCluster, Connection) {
    let module = worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/../module"));
    let cluster = LocalCluster::start(LocalOptions::for_tests()).unwrap();
    let mut config = Config::new(cluster.urls())
        .token(cluster.admin_token())
        .table::<Account>();
    config.manual_acknowledge = true;
    let mut world = Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap();
    let publish = Publish {
        module,
        allow_data_loss: false,
        dry_run: false,
    };
    assert!(world.publish(publish).unwrap().contains("account"));
    (cluster, world)
}

#[test]
fn a_call_that_timed_out_can_be_waited_for_again() {
    let (mut cluster, mut world) = published();
    assert!(matches!(
        world.subscribe("SELECT * FROM nowhere"),
        Err(Error::Query(_))
    ));
    world.subscribe("SELECT * FROM account").unwrap();
    for id in [1, 2] {
        world
            .call(&Open {
                id,
                gold: 10,
                zone: 0,
            })
            .unwrap();
    }
    let pay = |amount| Transfer {
        from: 1,
        to: 2,
        amount,
    };
    assert!(matches!(
        world.call(&pay(11)),
        Err(CallError::Rejected(Denial::TooPoor { has: 10 }))
    ));

    (0..3).for_each(|node| cluster.pause(node));
    world.set_timeout(Duration::from_millis(100));
    let ticket = world.client_mut().call(&pay(3)).unwrap();
    assert!(matches!(world.wait(ticket), Err(Error::TimedOut(_))));
    (0..3).for_each(|node| cluster.resume(node));
    world.set_timeout(PATIENCE);
    let finished = world.wait(ticket).unwrap();

    assert_eq!(finished.result::<Transfer>().unwrap(), 7);
    let found = world.lookup(finished.request).unwrap();
    assert_eq!(found.result::<Transfer>().unwrap(), 7);
    let payee = Account {
        id: 2,
        gold: 13,
        zone: 0,
    };
    assert_eq!(world.cache().table::<Account>().get(&2), Some(&payee));
    let rows = world.query("SELECT * FROM account WHERE id = 2").unwrap();
    assert_eq!(rows.decode::<Account>().unwrap(), [payee]);
    world.close().unwrap();
}

#[test]
fn what_comes_while_a_request_waits_is_kept() {
    let (_cluster, mut world) = published();
    world.subscribe("SELECT * FROM account").unwrap();
    let open = |id| Open {
        id,
        gold: 0,
        zone: 0,
    };
    let tickets = [1, 2].map(|id| world.client_mut().call(&open(id)).unwrap());
    world.call(&open(3)).unwrap();

    let wait_once = |world: &mut Connection, ticket| {
        world.wait(ticket).unwrap().result::<Open>().unwrap();
        assert!(matches!(world.wait(ticket), Err(Error::UnknownTicket)));
    };
    wait_once(&mut world, tickets[0]);
    let (mut inserted, mut finished) = (Vec::new(), Vec::new());
    let polled = world.poll(Duration::ZERO, |_, event| match event {
        Event::Update(update) => {
            inserted.extend(
                update
                    .changes
                    .of::<Account>()
                    .iter()
                    .map(|change| change.row().id),
            );
        }
        Event::Finished(call) => finished.push(call.ticket),
        _ => {}
    });
    polled.unwrap();
    assert_eq!((inserted, finished), (vec![1, 2, 3], vec![tickets[1]]));
    wait_once(&mut world, tickets[1]);
}

#[test]
fn an_outcome_that_waits_for_a_poll_is_still_saved_and_is_not_acknowledged() {
    let (cluster, mut world) = published();
    let open = |id| Open {
        id,
        gold: 0,
        zone: 0,
    };
    world.client_mut().call_labelled(&open(1), 9).unwrap();
    world.call(&open(2)).unwrap();
    let mut config = Config::new(cluster.urls()).token(cluster.admin_token());
    (config.saved, config.manual_acknowledge) = (world.client().save(), true);
    world.client_mut().acknowledge();
    world.close().unwrap();

    let mut next = Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap();
    next.call(&open(3)).unwrap();
    assert_eq!(next.client().save().unwrap().requests.len(), 1);
    let mut finished = Vec::new();
    let polled = next.poll(Duration::ZERO, |_, event| {
        if let Event::Finished(call) = event {
            finished.push((call.label, call.result::<Open>().is_ok()));
        }
    });
    polled.unwrap();
    assert_eq!(finished, [(9, true)]);
    let saved = next.client().save().unwrap();
    // This process neither made nor restored request 3, so it spares that outcome.
    assert_eq!((saved.settled, saved.requests.len()), (2, 0));
}

#[test]
fn a_call_that_runs_out_of_time_behind_many_updates_is_pending_or_says_that_it_was_not_made() {
    let (mut cluster, mut world) = published();
    world.subscribe("SELECT * FROM note").unwrap();
    let node = world.client().nodes()[world.client().node()].clone();
    let config = Config::new([node]).token(cluster.admin_token());
    let mut other = Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap();
    let owner = world.client().identity().unwrap();
    let note = |id| {
        let text = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(2000));
        WriteNote { id, owner, text }
    };
    (0..40).for_each(|id| other.call(&note(id)).unwrap());
    // A connection reads ahead only after a pause.
    std::thread::sleep(Duration::from_millis(200));

    (0..3).for_each(|node| cluster.pause(node));
    world.set_timeout(Duration::from_millis(100));
    let result = world.call(&note(99));
    (0..3).for_each(|node| cluster.resume(node));
    match (result, world.client().pending_calls()) {
        (Err(CallError::Client(Error::NotMade(_))), 0) => {}
        (Err(CallError::Client(Error::TimedOut(_))), 1) => {}
        other => panic!("{other:?}"),
    }
}
