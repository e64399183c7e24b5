//! Reports about changing a running game.

use std::time::{Duration, Instant};

use bank_first::{Account, Open, Pay};
use serde_json::json;
use worldkeep_admin::{LocalOptions, PublishOptions};
use worldkeep_client::{Event, Pool};

use crate::world::{
    GOLD, PATIENCE, SECOND, all_is_well, backup, bank, commit, connect, crowd, gold,
    poll_until_all, restore, rows, run,
};

#[test]
fn a_migration_is_rehearsed_on_a_backup_and_commits_wholly_or_not_at_all() {
    let mut live = bank(LocalOptions::for_tests());
    commit(&live.admin(0), "open", json!([2, -5]));
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("world.backup");
    run(&mut backup(&live, &file));
    let mut rehearsal = restore(&file, &[]);

    // Only running it shows that the hook fails, after the rows were rewritten.
    for cluster in [&mut rehearsal, &mut live] {
        let (admin, offset) = (
            cluster.admin(0),
            cluster.wait_until_agreed().unwrap().offset,
        );
        let before = rows(&admin, "account");
        let error = admin.publish(&SECOND, Default::default()).unwrap_err();
        assert!(
            error.to_string().contains("account 2 is in debt"),
            "{error}"
        );
        assert_eq!(cluster.wait_until_agreed().unwrap().offset, offset);
        assert_eq!(rows(&admin, "account"), before);
        assert!(admin.query("SELECT * FROM census", json!({})).is_err());

        commit(&admin, "pay", json!([0, 2, 5]));
        admin.publish(&SECOND, Default::default()).unwrap();
        let accounts = json!([
            { "id": 0, "rank": 1, "gold": GOLD - 5 },
            { "id": 1, "rank": 1, "gold": GOLD },
            { "id": 2, "rank": 1, "gold": 0 },
        ]);
        assert_eq!(rows(&admin, "account"), accounts);
    }
}

#[test]
fn old_clients_play_on_under_load_while_a_column_and_its_index_are_added() {
    const ACCOUNTS: u32 = 2_000;
    let mut cluster = bank(LocalOptions::for_tests().edges(1));
    let mut clerk = connect(&cluster, 0, "clerk");
    for id in 2..ACCOUNTS {
        clerk.client_mut().call(&Open { id, gold: 0 }).unwrap();
    }
    clerk
        .wait_until(|client| client.pending_calls() == 0)
        .unwrap();
    let nodes = 0..cluster.node_count();
    let mut pools: Vec<_> = nodes
        .map(|node| crowd(&cluster, node, 4, "SELECT * FROM account"))
        .collect();
    for pool in &mut pools {
        poll_until_all(pool, |client| gold(client, ACCOUNTS - 1).is_some());
    }

    // A dry run, the migration, and then the same code again.
    let (mut balances, module) = (Vec::new(), &*SECOND);
    for dry_run in [true, false, false] {
        let (admin, consent) = (cluster.admin(3), Vec::new());
        let options = PublishOptions { consent, dry_run };
        let publisher = std::thread::spawn(move || admin.publish(module, options));
        let (started, mut goal) = (Instant::now(), usize::MAX);
        while balances.len() < goal {
            assert!(started.elapsed() < PATIENCE);
            if goal == usize::MAX && publisher.is_finished() {
                goal = balances.len() + 200;
            }
            for pool in &mut pools {
                play(pool, 3, &mut balances);
            }
        }
        publisher.join().unwrap().unwrap();
    }
    crate::world::eventually("the last calls", || {
        let pending = pools.iter_mut().map(|pool| play(pool, 0, &mut balances));
        pending.sum::<usize>() == 0
    });

    let paid = balances.len() as i64;
    balances.sort_unstable();
    assert!(balances.into_iter().eq(GOLD + 1..=GOLD + paid));
    for pool in &mut pools {
        poll_until_all(pool, |client| gold(client, 1) == Some(GOLD + paid));
    }
    cluster.wait_until_agreed().unwrap();
    let admin = cluster.admin(3);
    let census = [1, 2].map(|release| json!({ "release": release, "gold": 2 * GOLD }));
    assert_eq!(rows(&admin, "census"), json!(census));
    let ranked = admin.query("SELECT id FROM account WHERE rank >= 1", json!({}));
    let ranked = ranked.unwrap()["rows"].as_array().unwrap().len();
    assert_eq!(ranked, ACCOUNTS as usize);
}

/// Keeps `window` payments under way for each client, and checks the cache at every step. Returns
/// how many are pending.
fn play(pool: &mut Pool, window: usize, balances: &mut Vec<i64>) -> usize {
    let (from, to, amount) = (0, 1, 1);
    for id in pool.ids().collect::<Vec<_>>() {
        if pool.client(id).pending_calls() < window {
            pool.client_mut(id).call(&Pay { from, to, amount }).unwrap();
        }
    }
    let polled = pool.poll(Duration::from_millis(2), |_, client, event| {
        all_is_well(&event);
        assert_eq!(client.cache().table::<Account>().len(), 2_000);
        assert_eq!(
            gold(client, 0).unwrap() + gold(client, 1).unwrap(),
            2 * GOLD
        );
        if let Event::Finished(call) = event {
            let balance = call.result::<Pay>().unwrap();
            assert!(gold(client, 1) >= Some(balance));
            balances.push(balance);
        }
    });
    polled.unwrap();
    pool.ids().map(|id| pool.client(id).pending_calls()).sum()
}
