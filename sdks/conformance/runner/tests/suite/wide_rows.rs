//! Ten watchers of one 60 kB row, on links that need seconds for a burst of changes to it.

use crate::blocking::{PATIENCE, published};
use std::time::{Duration, Instant};
use worldkeep_client::{Cause, Client, Config, Event, Pool, SocketOptions, Status};
use worldkeep_conformance_module::{Note, WriteNote};

const BURST: usize = 40;

fn poll_until(pool: &mut Pool, done: impl Fn(&Pool, usize) -> bool) {
    let (started, mut transactions) = (Instant::now(), 0);
    while !done(pool, transactions) {
        assert!(started.elapsed() < PATIENCE, "{transactions} transactions");
        let polled = pool.poll(Duration::from_millis(10), |_, _, event| match event {
            Event::Disconnected { .. } | Event::Stopped(_) => panic!("{event:?}"),
            Event::Update(update) if update.cause == Cause::Transaction => transactions += 1,
            _ => {}
        });
        polled.unwrap();
    }
}

#[test]
fn a_burst_of_changes_to_a_wide_row_drops_no_watcher_and_small_ones_stay_small() {
    let (cluster, mut painter) = published();
    let mut config = Config::new(cluster.urls()).token(cluster.player_token("ann"));
    config.silence_max = PATIENCE;
    let (mut pool, mut options) = (Pool::new().unwrap(), SocketOptions::default());
    options.conditions.kbit_per_second = Some(8_000);
    let watchers = [(); 10].map(|()| {
        let mut client = Client::new(config.clone().table::<Note>());
        client.subscribe("SELECT * FROM note").unwrap();
        pool.add(client, options.clone()).unwrap()
    });
    let is_live = |pool: &Pool, id| pool.client(id).status() == Status::Live;
    poll_until(&mut pool, |pool, _| {
        watchers.iter().all(|&id| is_live(pool, id))
    });
    let owner = pool.client(watchers[0]).identity().unwrap();

    // Returns what the burst cost one watcher.
    let mut paint = |text: &(dyn Fn(usize) -> String + Sync)| {
        let bytes_before = pool.client(watchers[0]).bytes_received();
        std::thread::scope(|scope| {
            scope.spawn(|| poll_until(&mut pool, |_, seen| seen == watchers.len() * BURST));
            for text in (0..BURST).map(text) {
                painter.call(&WriteNote { id: 1, owner, text }).unwrap();
            }
        });
        for id in watchers {
            let note = pool.client(id).cache().table::<Note>().get(&1).unwrap();
            assert!(note.text == text(BURST - 1));
        }
        pool.client(watchers[0]).bytes_received() - bytes_before
    };
    let whole = |number: usize| format!("{:02}", BURST - 1 - number).repeat(30_000);
    assert!(paint(&whole) > 2_400_000);
    let one_byte = |number: usize| {
        let mut text = "0".repeat(60_000);
        text.replace_range(1000 * number..=1000 * number, "1");
        text
    };
    let bytes = paint(&one_byte);
    assert!(bytes < 3_000, "{bytes}");
}
