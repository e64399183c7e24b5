//! A ban in the connect hook holds on every way in, and a guest stays who they are.

use std::time::Duration;

use serde_json::{Value, json};
use worldkeep_auth::{Signer, WorldKeys, player_identity};
use worldkeep_client::{CloseReason, Config, Connection, Reason};

use crate::world::{PATIENCE, World, eventually, options, refusal};

fn club() -> World {
    let club = crate::guild::build("club");
    let mut world =
        World::without_module(options().configure(|_, config| config.sign_in.guests = true));
    let admin = world.cluster.admin(0);
    admin.publish(&club, Default::default()).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    world
}

#[test]
fn a_call_that_ends_its_own_session_still_gets_its_outcome() {
    let world = club();
    for bytes in [1, 16_000] {
        let web = world.player(1, &format!("ann {bytes}"));
        let letter = web.call("resign", json!([bytes])).unwrap()["value"].take();
        assert_eq!(letter, "x".repeat(bytes));

        let token = world.cluster.player_token(&format!("bo {bytes}"));
        let mut game = world.connect(2, &token).unwrap();
        let bytes = worldkeep_schema::Value::Unsigned(bytes as u64);
        let resigned = game.call_dynamic("resign", vec![bytes]).unwrap();
        assert!(resigned.offset().is_some());
        let stopped = game.wait_until(|_| false).unwrap_err().to_string();
        assert!(stopped.contains("you have resigned"), "{stopped}");
    }
}

#[test]
fn a_call_reads_its_tokens_claims_over_http_and_after_a_failover() {
    let mut world = club();
    let primary = world.cluster.primary().unwrap();
    let standby = (primary + 1) % 3;
    let [guide, judge] =
        ["role=guide", "role=judge"].map(|it| world.run(&["token", "ann", "--claim", it]));
    let mut game = world.connect(standby, guide.trim()).unwrap();
    let [clerk, chief] = ["role=clerk", "role=chief"]
        .map(|it| world.run(&["token", "bo", "--admin", "--claim", it]));
    for (token, role) in [
        (&guide, "guide"),
        (&judge, "judge"),
        (&chief, "chief"),
        (&clerk, "clerk"),
    ] {
        let web = world.cluster.admin(standby).with_token(token.trim());
        let checked = web.call("check_role", json!([role])).unwrap();
        assert_eq!(checked["outcome"], "committed");
    }
    let mut check = || {
        let role = worldkeep_schema::Value::String("guide".into());
        let checked = game.call_dynamic("check_role", vec![role]).unwrap();
        assert!(checked.offset().is_some(), "{checked:?}");
    };
    check();
    world.cluster.kill(primary);
    check();
}

#[test]
fn a_banned_player_gets_in_nowhere_and_can_be_thrown_out() {
    let world = club();
    let admin = world.cluster.admin(0).clone();
    let (token, who) = (
        world.cluster.player_token("ann"),
        player_identity("ann").to_string(),
    );
    let connect = |presence| {
        let mut config = Config::new([&world.cluster.urls()[1]]).token(&token);
        config.presence = presence;
        Connection::connect_with(config, world.socket_options(), PATIENCE)
    };
    let web = world.player(2, "ann");

    let mut game = connect(true).unwrap();
    connect(false).unwrap();
    assert_eq!(web.call("arrivals", json!([])).unwrap()["value"], 1);

    admin.call("ban", json!([who])).unwrap();
    assert_eq!(refusal(web.call("arrivals", json!([]))).0, 403);
    assert_eq!(refusal(web.query("SELECT * FROM inside", json!({}))).0, 403);
    for presence in [false, true] {
        let refused = connect(presence).err().unwrap().to_string();
        assert!(refused.contains("you are banned"), "{refused}");
    }

    admin.call("kick", json!([who, "for cheating"])).unwrap();
    let reason = eventually("the end of the session", || {
        _ = game.poll(Duration::from_millis(10), |_, _| {});
        game.client().stop_reason().cloned()
    });
    assert_eq!(
        reason,
        Reason::Node(CloseReason::Denied("for cheating".into()))
    );
    let inside = admin.query("SELECT * FROM inside", json!({})).unwrap();
    assert_eq!(inside["rows"], json!([]));
}

#[test]
fn a_ban_stops_a_busy_callers_very_next_request() {
    let world = club();
    let (admin, web) = (world.cluster.admin(0), world.player(2, "ann"));
    let who = json!([player_identity("ann").to_string()]);
    let call = || web.call("arrivals", json!([]));
    let read = || web.query("SELECT * FROM inside", json!({}));
    for request in [&call as &dyn Fn() -> _, &read].repeat(3) {
        (0..20).for_each(|_| drop(request().unwrap()));
        admin.call("ban", who.clone()).unwrap();
        assert_eq!(refusal(request()).0, 403);
        admin.call("pardon", who.clone()).unwrap();
    }
}

#[test]
fn the_checks_of_a_players_requests_do_not_count_as_logins() {
    let world = club();
    let web = world.player(0, "ann");
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| (0..300).for_each(|_| drop(web.call("arrivals", json!([])).unwrap())));
        }
    });
}

#[test]
fn a_reader_who_is_turned_away_comes_back_to_the_same_stream() {
    let world = club();
    let (admin, web) = (world.cluster.admin(0), world.player(0, "ann"));
    let who = json!([player_identity("ann").to_string()]);
    let read = || web.query("SELECT * FROM inside", json!({}));
    for _ in 0..20 {
        eventually("an answer", || read().ok());
        admin.call("ban", who.clone()).unwrap();
        eventually("the ban", || read().err());
        admin.call("pardon", who.clone()).unwrap();
    }
    let streams = admin.status().unwrap().streams;
    assert!(streams < 15, "{streams}");
}

#[test]
fn a_banned_guest_gets_no_fresh_token() {
    let world = club();
    let guest: Value = world.stranger(0).post("/v1/guest", &json!({})).unwrap();
    let web = (world.stranger(0)).with_token(guest["token"].as_str().unwrap());
    let renew = || web.post::<Value>("/v1/guest/renew", &json!({}));
    renew().unwrap();
    (world
        .cluster
        .admin(0)
        .call("ban", json!([guest["identity"]])))
    .unwrap();
    assert_eq!(refusal(renew()).0, 403);
}

#[test]
fn a_guests_token_is_renewed_at_each_visit() {
    let world = World::start(options().configure(|_, config| config.sign_in.guests = true));
    let guests = Signer::for_guests(&WorldKeys::load(&world.cluster.keys()).unwrap());
    let expiring = guests.sign("1-a", Duration::from_secs(600));
    let game = world.connect(0, &expiring).unwrap();
    let web = world.stranger(0).with_token(&expiring);
    let answer: Value = web.post("/v1/guest/renew", &json!({})).unwrap();
    for renewed in [game.client().token(), answer["token"].as_str().unwrap()] {
        assert_ne!(renewed, expiring);
        let again = world.connect(1, renewed).unwrap();
        assert_eq!(again.client().identity(), Some(guests.identity("1-a")));
    }
    let player = world.player(0, "ann").post("/v1/guest/renew", &json!({}));
    assert_eq!(refusal(player).0, 400);
}
