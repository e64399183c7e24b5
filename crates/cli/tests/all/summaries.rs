//! Summaries over HTTP.

use serde_json::json;

use crate::guild::{self, call};
use crate::world::{World, eventually, options, refusal};

#[test]
fn each_asker_sums_only_the_rows_that_it_may_see() {
    let world = guild::start();
    for (player, worth) in [("ann", 5), ("ann", -2), ("bob", 40)] {
        call(&world, player, "forge", json!([worth]));
    }
    let text = "SELECT COUNT(*), SUM(worth) AS total FROM item WHERE worth < :most";
    let sum =
        |api: worldkeep_admin::Api| api.query(text, json!({ "most": 99 })).unwrap()["rows"].clone();
    assert_eq!(
        sum(world.cluster.admin(0)),
        json!([{ "count(*)": 3, "total": 43 }])
    );
    assert_eq!(
        sum(world.player(0, "ann")),
        json!([{ "count(*)": 2, "total": 3 }])
    );
    assert_eq!(
        sum(world.player(0, "eve")),
        json!([{ "count(*)": 0, "total": null }])
    );
}

#[test]
fn a_long_read_is_summed_whole_and_a_private_table_not_at_all() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    for first in (0..100_000).step_by(500) {
        admin.call("hide", json!([first, 500, "x"])).unwrap();
    }
    let text = "SELECT text, COUNT(*), MAX(id) FROM secret GROUP BY text";
    let expected = json!([{ "text": "x", "count(*)": 100_000, "max(id)": 99_999 }]);
    assert_eq!(admin.query(text, json!({})).unwrap()["rows"], expected);
    let refused = refusal(world.player(0, "ann").query(text, json!({})));
    assert_eq!(refused, (400, "invalid_query".into()));
}

#[test]
fn a_count_is_answered_by_a_node_that_is_yet_to_hear_of_a_renamed_key() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let mut world = World::without_module(options());
    let (edge, admin) = (world.cluster.add_edge().unwrap(), world.cluster.admin(0));
    admin.publish(&modules[0], guild::as_developer()).unwrap();
    world.run(&["edit", "INSERT INTO chest (id, item) VALUES (1, 'sword')"]);
    world.run(&["edit", "INSERT INTO hero (id, gold) VALUES (1, 7)"]);
    let far = world.cluster.admin(edge);
    let count = move || far.query("SELECT COUNT(*) AS n FROM chest", json!({}));
    eventually("the edge serves", || count().ok());
    world.cluster.pause(edge);
    admin.publish(&modules[1], guild::as_developer()).unwrap();
    let asked = std::thread::spawn(count);
    std::thread::sleep(std::time::Duration::from_millis(100));
    world.cluster.resume(edge);
    // An edge that was paused for long may be unavailable for a moment, but the query is valid.
    match asked.join().unwrap() {
        Ok(answer) => assert_eq!(answer["rows"], json!([{ "n": 1 }])),
        refused => assert_eq!(refusal(refused).0, 503),
    }
}

#[test]
fn an_administrator_sums_more_than_an_answer_can_hold() {
    let world = World::start(options());
    let (admin, long) = (world.cluster.admin(0), "x".repeat(20_000));
    for first in (0..1000).step_by(10) {
        admin.call("hide", json!([first, 10, long])).unwrap();
    }
    let text =
        "SELECT COUNT(text) AS n, SUM(id) AS sum FROM secret WHERE id >= :least OR id IN (1, 2, 3)";
    let found = admin.query(text, json!({ "least": 10 })).unwrap();
    assert_eq!(found["rows"], json!([{ "n": 993, "sum": 499_461 }]));
}

#[test]
fn large_sums_that_wait_their_turn_outlast_a_publish() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let world = World::without_module(options());
    let admin = world.cluster.admin(0);
    admin.publish(&modules[0], guild::as_developer()).unwrap();
    world.run(&["edit", "INSERT INTO hero (id, gold) VALUES (1, 7)"]);
    for first in (0..300).step_by(3) {
        let rows = [0, 1, 2].map(|n| format!("({}, :item)", first + n));
        let edit = json!({
            "statement": format!("INSERT INTO chest (id, item) VALUES {}", rows.join(", ")),
            "parameters": { "item": "x".repeat(60_000) },
        });
        admin.change("/v1/admin/edit", &edit, "offset").unwrap();
    }
    std::thread::scope(|scope| {
        let publish = scope.spawn(|| admin.publish(&modules[1], guild::as_developer()).unwrap());
        let keep_summing = || {
            while !publish.is_finished() {
                let found = admin.query("SELECT COUNT(item) AS n FROM chest", json!({}));
                assert_eq!(found.unwrap()["rows"], json!([{ "n": 300 }]));
            }
        };
        std::thread::scope(|scope| (0..6).for_each(|_| _ = scope.spawn(keep_summing)));
    });
}
