//! A change of `player.key`, and the accounts that must outlast it.

use std::fs;

use serde_json::{Value, json};
use worldkeep_schema::Identity;

use crate::world::{World, fails, options, refusal};

fn world_with_guests() -> World {
    World::start(options().configure(|_, config| config.sign_in.guests = true))
}

/// Moves `player.key` to `old_name`, and writes a new one.
fn change_key(world: &World, old_name: &str) {
    let keys = world.cluster.keys();
    fs::rename(keys.join("player.key"), keys.join(old_name)).unwrap();
    fs::write(keys.join("player.key"), old_name.repeat(8)).unwrap();
}

/// The identity that a game gets, and the token that it stores.
fn visit(world: &World, node: usize, token: &str) -> (Identity, String) {
    let game = world.connect(node, token).unwrap();
    let client = game.client();
    (client.identity().unwrap(), client.token().to_owned())
}

#[track_caller]
fn assert_revoked(world: &World, token: &str) {
    for node in 0..3 {
        let answer = world.stranger(node).with_token(token).get("/v1/schema");
        assert_eq!(refusal(answer).0, 401);
    }
}

#[test]
fn a_guest_who_comes_back_outlasts_the_old_key() {
    let world = world_with_guests();
    let (guest, first) = visit(&world, 0, "");
    let player = world.cluster.player_token("ann");

    change_key(&world, "old-player.key");
    world.run(&["rolling-restart"]);
    visit(&world, 0, &player);
    let (_, by_socket) = visit(&world, 1, &first);
    let web = world.stranger(2).with_token(&first);
    let by_http: Value = web.post("/v1/guest/renew", &json!({})).unwrap();

    fs::remove_file(world.cluster.keys().join("old-player.key")).unwrap();
    world.run(&["rolling-restart"]);
    for renewed in [&by_socket, by_http["token"].as_str().unwrap()] {
        assert_eq!(visit(&world, 0, renewed).0, guest);
    }
    assert_revoked(&world, &first);
    assert_revoked(&world, &player);
}

#[test]
fn old_keys_can_be_kept_for_guests_alone_and_an_unlisted_one_is_revoked() {
    let world = world_with_guests();
    let (guest, first) = visit(&world, 0, "");
    let player = world.cluster.player_token("ann");
    change_key(&world, "old-guest-1.key");
    change_key(&world, "old-guest-2.key");
    world.run(&["rolling-restart"]);
    assert_revoked(&world, &player);
    let (returned, second) = visit(&world, 0, &first);
    assert_eq!(returned, guest);

    change_key(&world, "player.key.bak");
    world.run(&["rolling-restart"]);
    assert_revoked(&world, &second);

    fs::write(world.cluster.keys().join("old-guest-3.key"), "short").unwrap();
    fails(&mut world.command(&["rolling-restart"]), "old-guest-3.key");
}

#[test]
fn a_node_that_has_yet_to_restart_neither_refuses_the_new_key_nor_renews_with_the_old() {
    let mut world = world_with_guests();
    let (guest, first) = visit(&world, 0, "");
    change_key(&world, "old-guest.key");
    world.cluster.kill(0);
    world.cluster.restart(0).unwrap();
    world.cluster.wait_until_serving().unwrap();
    let (_, from_restarted) = visit(&world, 0, &first);
    let (_, from_other) = visit(&world, 1, &from_restarted);

    fs::remove_file(world.cluster.keys().join("old-guest.key")).unwrap();
    world.run(&["rolling-restart"]);
    assert_eq!(visit(&world, 2, &from_other).0, guest);
}
