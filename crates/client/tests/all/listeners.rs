//! Outcomes that a listener hears while a blocking request waits.

use crate::harness::Pay;
use crate::sockets::paying_node_with;
use std::sync::mpsc;
use std::time::Duration;
use worldkeep_client::{Client, Connection, Event};

fn with_listener() -> (Connection, mpsc::Receiver<()>) {
    let (mut connection, answers) = paying_node_with(1, |it| it.manual_acknowledge = true);
    connection.on_event(|_, _| {});
    (connection, answers)
}

fn buy_three(connection: &mut Connection) {
    for label in 1..=3 {
        let client = connection.client_mut();
        client.call_labelled(&Pay { amount: 1 }, label).unwrap();
    }
    connection.wait_until(|it| it.pending_calls() == 0).unwrap();
}

fn saved(client: &Client) -> Vec<u64> {
    Vec::from_iter(client.save().unwrap().requests.iter().map(|it| it.label))
}

#[test]
fn a_listener_takes_no_outcome_from_a_program_that_polls() {
    let (mut connection, _answers) = with_listener();
    for has_polled in [false, true] {
        buy_three(&mut connection);
        if has_polled {
            connection.client_mut().acknowledge();
            assert_eq!(saved(connection.client()), [1, 2, 3]);
        }
        let mut saves = Vec::new();
        let record = |client: &mut Client, event: Event<'_>| {
            if let Event::Finished(_) = event {
                saves.push(saved(client));
                client.acknowledge();
            }
        };
        connection.poll(Duration::ZERO, record).unwrap();
        assert_eq!(saves, [vec![2, 3], vec![3], vec![]]);
    }
}

#[test]
fn a_listeners_own_save_lacks_the_outcomes_that_it_has_heard() {
    let (mut connection, _answers) = with_listener();
    let (store, saves) = mpsc::channel();
    connection.on_event(move |client, event| {
        if let Event::Finished(_) = event {
            store.send(saved(client)).unwrap();
        }
    });
    connection.poll(Duration::ZERO, |_, _| {}).unwrap();
    buy_three(&mut connection);
    assert_eq!(
        Vec::from_iter(saves.try_iter()),
        [vec![2, 3], vec![3], vec![]]
    );
}

#[test]
fn a_program_with_a_listener_need_not_poll_to_keep_its_calls_going() {
    for has_polled in [false, true] {
        let (mut connection, _answers) = with_listener();
        if has_polled {
            connection.poll(Duration::ZERO, |_, _| {}).unwrap();
        }
        for _ in 0..200 {
            buy_three(&mut connection);
            assert!(has_polled || saved(connection.client()).is_empty());
            connection.client_mut().acknowledge();
        }
    }
}

#[test]
fn a_program_whose_listener_takes_outcomes_need_not_poll_again() {
    let (mut connection, _answers) = with_listener();
    connection.on_event(|client, event| {
        if let Event::Finished(call) = event {
            client.take_outcome(call.ticket);
        }
    });
    connection.poll(Duration::ZERO, |_, _| {}).unwrap();
    connection.wait_until(Client::is_synced).unwrap();
    for _ in 0..300 {
        (connection.client_mut().call_labelled(&Pay { amount: 1 }, 1)).unwrap();
        assert_eq!(saved(connection.client()), [1]);
        connection.wait_until(|it| it.pending_calls() == 0).unwrap();
        connection.client_mut().acknowledge();
    }
}

/// Expected to fail, as docs/known-issues.md says. It is the test above without `take_outcome`.
#[test]
#[should_panic(expected = "call 257 waits")]
fn a_program_whose_listener_only_hears_outcomes_need_not_poll_again() {
    let (mut connection, _answers) = with_listener();
    connection.poll(Duration::ZERO, |_, _| {}).unwrap();
    connection.wait_until(Client::is_synced).unwrap();
    for number in 1..=300 {
        (connection.client_mut().call_labelled(&Pay { amount: 1 }, 1)).unwrap();
        assert!(saved(connection.client()).contains(&1));
        // This one is never sent, so a longer wait would only cost time.
        if number == 257 {
            connection.set_timeout(Duration::from_secs(1));
        }
        let waited = connection.wait_until(|it| it.pending_calls() == 0);
        if let Err(error) = waited {
            assert!(error.to_string().contains("`take_outcome`"), "{error}");
            panic!("call {number} waits");
        }
        connection.client_mut().acknowledge();
    }
}
