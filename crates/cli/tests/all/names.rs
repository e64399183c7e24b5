//! Names and positions keep their meanings for callers who use JSON and SQL.

use serde_json::json;

use crate::guild::{self, following, json_lines};
use crate::world::{World, fails, options, succeeds};

#[test]
fn an_older_caller_is_understood_or_refused_after_a_reorder_a_rename_and_their_rollback() {
    let modules = ["market", "market-next"].map(guild::build);
    let world = World::without_module(options());
    let admin = world.cluster.admin(0);
    let rows = |sql| admin.query(sql, json!({})).unwrap()["rows"].clone();
    admin.publish(&modules[0], Default::default()).unwrap();
    world.run(&["call", "sell", "[7, 500]"]);
    let plan = admin.publish(&modules[1], Default::default()).unwrap();
    assert!(
        plan.contains("JSON must give `sell` as an object"),
        "{plan}"
    );

    fails(
        &mut world.command(&["call", "sell", "[8, 600]"]),
        "give an object",
    );
    world.run(&["call", "sell", r#"{"item": 8, "price": 600}"#]);
    let dear = "SELECT SUM(price) AS total FROM offer WHERE price > 550 AND item > 0";
    assert_eq!(rows(dear), json!([{ "total": 600 }]));

    succeeds(&mut following(
        &world,
        &["rollback", "--allow-data-loss=clients:offer"],
    ));
    assert_eq!(
        rows("SELECT * FROM offer WHERE item = 7"),
        json!([{ "item": 7, "price": 500 }])
    );
    world.run(&["edit", "UPDATE offer SET price = 501 WHERE item = 7"]);
    let history = json_lines(&mut following(&world, &["changes", "offer", "7"]));
    assert_eq!(history.last().unwrap()["changes"][0]["after"]["price"], 501);
}
