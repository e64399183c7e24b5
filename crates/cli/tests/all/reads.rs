//! How far behind a read over HTTP may be.

use serde_json::json;

use crate::world::{World, eventually, fails, options, refusal};

const TILLS: &str = "SELECT * FROM till";

#[test]
fn a_read_shows_the_offset_that_it_names() {
    let world = World::start(options().edges(1));
    let (voter, edge) = (world.cluster.admin(0), world.cluster.admin(3));
    let mut offset = 0;
    for sales in 1..=200 {
        let bought = voter.call_as(None, "buy", json!(["stall"])).unwrap();
        offset = bought["offset"].as_u64().unwrap();
        let answer = edge.query_from(offset, TILLS, json!({})).unwrap();
        assert_eq!(answer["rows"][0]["sales"], sales);
    }
    let future = offset + 1_000_000;
    let answer = edge.query_from(future, TILLS, json!({}));
    assert_eq!(refusal(answer), (409, "unknown_offset".into()));
    world.run(&["query", TILLS, "--min-offset", &offset.to_string()]);
    let too_far = ["query", TILLS, "--min-offset", &future.to_string()];
    fails(&mut world.command(&too_far), "has no offset");
}

#[test]
fn a_node_that_has_been_paused_answers_no_read_with_old_rows() {
    let mut world = World::start(options().edges(1));
    let (voter, edge) = (world.cluster.admin(0), world.cluster.admin(3));
    let buy = || voter.call_as(None, "buy", json!(["stall"])).unwrap();
    buy();
    edge.query(TILLS, json!({})).unwrap();
    world.cluster.pause(3);
    (0..500).for_each(|_| drop(buy()));
    let reader = std::thread::spawn(move || {
        // Past the age that a read may have.
        std::thread::sleep(std::time::Duration::from_millis(300));
        eventually("an answer", || edge.query(TILLS, json!({})).ok())
    });
    std::thread::sleep(std::time::Duration::from_millis(600));
    world.cluster.resume(3);
    assert_eq!(reader.join().unwrap()["rows"][0]["sales"], 501);
}
