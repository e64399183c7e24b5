//! The HTTP API.

use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use worldkeep_admin::Api;
use worldkeep_schema::limits::RESULT_BYTES_MAX;

use crate::world::{World, eventually, options, refusal};

pub fn open_stream(api: &Api) -> impl Fn(u64) -> String + use<> {
    let opened: Value = api.post("/v1/streams", &json!({})).unwrap();
    move |sequence| format!("{}-{sequence}", opened["stream"].as_str().unwrap())
}

fn buy(api: &Api, id: &str) -> Value {
    api.call_as(Some(id), "buy", json!({ "till": "stall" }))
        .unwrap()
}

#[test]
fn a_request_id_runs_once_on_any_node_and_across_a_failover() {
    let mut world = World::start(options().edges(1));
    let id = open_stream(&world.player(0, "shop"));
    let first = buy(&world.player(0, "shop"), &id(1));
    assert_eq!(
        (&first["outcome"], &first["value"]),
        (&json!("committed"), &json!(1))
    );
    for node in 0..4 {
        assert_eq!(buy(&world.player(node, "shop"), &id(1)), first);
    }
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    let edge = world.player(3, "shop");
    assert_eq!(
        eventually("an answer", || edge
            .call_as(Some(&id(1)), "buy", json!(["stall"]))
            .ok()),
        first
    );
    assert_eq!(buy(&edge, &id(2))["value"], 2);
    assert_eq!(world.sales(3, "stall"), 2);
    assert_eq!(
        refusal(edge.call_as(Some(&id(9)), "buy", json!(["stall"]))),
        (409, "out_of_order".into())
    );
}

#[test]
fn a_read_shows_a_call_that_another_node_has_just_confirmed() {
    let mut world = World::start(options().edges(1));
    let (shop, edge) = (world.player(0, "shop"), world.cluster.admin(3));
    let id = open_stream(&shop);
    let sales = || edge.query("SELECT * FROM till", json!({})).unwrap()["rows"][0]["sales"].clone();
    for count in 1..=40 {
        // The edge wakes to find both the commit and the query.
        world.cluster.pause(3);
        buy(&shop, &id(count));
        std::thread::scope(|scope| {
            let read = scope.spawn(sales);
            std::thread::sleep(std::time::Duration::from_millis(5));
            world.cluster.resume(3);
            assert_eq!(read.join().unwrap(), count);
        });
    }
}

#[test]
fn a_stream_alternates_between_nodes_without_a_failed_call() {
    let world = World::start(options().edges(1));
    let nodes: Vec<_> = (0..4).map(|node| world.player(node, "shop")).collect();
    let id = open_stream(&nodes[0]);
    for sequence in 1..=300 {
        assert_eq!(
            buy(&nodes[sequence as usize % 4], &id(sequence))["value"],
            sequence
        );
        if sequence % 7 == 0 {
            assert_eq!(
                buy(&nodes[(sequence as usize + 3) % 4], &id(sequence))["value"],
                sequence
            );
        }
    }
    assert_eq!(
        buy(&nodes[0], &id(1))["outcome"],
        "gone",
        "an old ID is refused, never run"
    );
    assert_eq!(world.sales(0, "stall"), 300);
}

#[test]
fn outcomes_are_for_their_owner_and_a_cancel_is_final() {
    let world = World::start(options());
    let (owner, other) = (world.player(0, "shop"), world.player(0, "thief"));
    let id = open_stream(&owner);
    let look_up = |api: &Api, id: String| {
        api.get::<Value>(&format!("/v1/requests/{id}?call=buy"))
            .unwrap()
    };
    assert_eq!(look_up(&owner, id(1))["outcome"], "pending");
    let bought = buy(&owner, &id(1));
    assert_eq!(look_up(&owner, id(1)), bought);
    assert_eq!(look_up(&other, id(1))["outcome"], "gone");
    let body = json!({ "arguments": ["stall"], "request_id": id(2) });
    assert_eq!(
        refusal(other.post("/v1/call/buy", &body)),
        (410, "stream_gone".into())
    );
    assert_eq!(buy(&other, &id(2))["outcome"], "gone");

    let cancel = |id: String| {
        owner
            .post::<Value>(&format!("/v1/requests/{id}/cancel"), &json!({}))
            .unwrap()
    };
    assert_eq!(cancel(id(1))["outcome"], "committed");
    assert_eq!(cancel(id(2))["code"], "cancelled");
    assert_eq!(buy(&owner, &id(2))["code"], "cancelled");
    assert_eq!(world.sales(0, "stall"), 1);
}

#[test]
fn many_callers_at_once_each_get_their_own_outcome() {
    let world = World::start(options());
    let calls = |node: usize| {
        let shop = world.player(node % 3, "shop");
        move || {
            (0..25)
                .map(|_| {
                    shop.call("buy", json!(["stall"])).unwrap()["value"]
                        .as_u64()
                        .unwrap()
                })
                .collect::<Vec<_>>()
        }
    };
    let threads: Vec<_> = (0..12).map(calls).map(std::thread::spawn).collect();
    let mut counts: Vec<_> = threads
        .into_iter()
        .flat_map(|thread| thread.join().unwrap())
        .collect();
    counts.sort_unstable();
    assert!(counts.into_iter().eq(1..=300));
}

#[test]
fn the_outcomes_that_a_stream_keeps_never_get_its_calls_refused() {
    let world = World::start(options());
    let ann = world.player(0, "ann");
    let longest = "x".repeat(RESULT_BYTES_MAX - 2);
    for _ in 0..100 {
        let answer: Value = ann.call_as(None, "echo", json!([longest])).unwrap();
        assert_eq!(answer["outcome"], "committed", "{}", answer["message"]);
    }
}

#[test]
fn every_bad_request_gets_a_reason() {
    let world = World::start(options());
    let ann = world.player(1, "ann");
    let huge = json!({ "arguments": ["x".repeat(100_000)] }).to_string();
    let cases = [
        ("/v1/call/buy", r#"{"arguments": [""]}"#, 422, "rejected"),
        ("/v1/call/crash", "", 422, "failed"),
        (
            "/v1/call/buy",
            r#"{"arguments": [5]}"#,
            400,
            "bad_arguments",
        ),
        (
            "/v1/call/buy",
            r#"{"arguments": {"til": "a"}}"#,
            400,
            "bad_arguments",
        ),
        ("/v1/call/buy", &huge, 413, "too_large"),
        ("/v1/call/buy", r#"{"argument": []}"#, 400, "bad_request"),
        (
            "/v1/call/buy",
            r#"{"request_id": "1-0"}"#,
            400,
            "bad_request",
        ),
        (
            "/v1/call/buy",
            r#"{"request_id": "18446744073709551615-18446744073709551615"}"#,
            410,
            "stream_gone",
        ),
        ("/v1/call/buy", &"[".repeat(5000), 400, "bad_request"),
        ("/v1/call/steal", "", 404, "unknown_call"),
        ("/v1/call/grant", "", 404, "unknown_call"),
        ("/v1/query", r#"{"query": "SELEKT"}"#, 400, "invalid_query"),
        (
            "/v1/query",
            r#"{"query": "SELECT * FROM secret"}"#,
            400,
            "invalid_query",
        ),
        (
            "/v1/query",
            r#"{"query": "SELECT * FROM till", "parameters": {"a": [{"u64": -1}]}}"#,
            400,
            "bad_request",
        ),
        ("/v1/schema", "", 405, "wrong_method"),
        ("/v1/nothing", "", 404, "not_found"),
        ("/v1/guest", "", 401, "unauthenticated"),
    ];
    for (path, body, status, code) in cases {
        assert_eq!(
            refusal(ann.post_bytes(path, body.as_bytes())),
            (status, code.into()),
            "{path} {body:.60}"
        );
    }
    let admin = world.cluster.admin(0);
    assert_eq!(
        refusal(admin.post_bytes("/v1/admin/publish?dry_run=false", b"not wasm")),
        (400, "bad_module".into())
    );
    assert_eq!(
        refusal(admin.post_bytes("/v1/admin/found?held=false", b"")),
        (409, "already_founded".into())
    );
    let windows = ann.post_bytes::<Value>(
        "/v1/call/buy",
        "\u{feff}{\r\n\"arguments\": [\"stall\"]}\r\n".as_bytes(),
    );
    assert_eq!(windows.unwrap()["value"], 1);
}

#[test]
fn a_bad_image_founds_nothing() {
    let world = World::without_module(options().unfounded());
    let admin = world.cluster.admin(0);
    assert_eq!(
        refusal(admin.post_bytes("/v1/admin/found?held=false", b"\x03abc")),
        (400, "bad_image".into())
    );
    assert_eq!(
        refusal(admin.query("SELECT * FROM till", json!({}))),
        (503, "unavailable".into())
    );
    assert!(world.run(&["found"]).starts_with("founded world"));
}

#[test]
fn several_foundings_at_once_all_succeed_and_make_one_world() {
    let world = World::without_module(options().unfounded());
    let answers = std::thread::scope(|scope| {
        let founders = [(); 4].map(|()| scope.spawn(|| world.run(&["found"])));
        founders.map(|it| it.join().unwrap()).concat()
    });
    assert_eq!(answers.matches("founded world").count(), 1, "{answers}");
}

#[test]
fn founding_names_a_missing_voter_and_lapses_with_its_command() {
    let mut world = World::without_module(options().unfounded());
    (0..3).for_each(|node| world.cluster.kill(node));
    (0..2).for_each(|node| world.cluster.restart(node).unwrap());
    for node in 0..2 {
        eventually("a voter", || world.cluster.admin(node).status().ok());
    }
    let mut found = world.command(&["found"]);
    let mut found = found.stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(found.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("voter 3")));
    found.kill().unwrap();
    found.wait().unwrap();

    world.cluster.restart(2).unwrap();
    for node in 0..3 {
        eventually("the voters to hear each other", || {
            let waiting_for = world.cluster.admin(node).status().ok()?.waiting_for?;
            waiting_for.contains("founded").then_some(())
        });
    }
    assert!(world.run(&["found"]).starts_with("founded world"));
}

#[test]
fn queries_and_the_schema_show_only_what_the_caller_may_see() {
    let world = World::start(options());
    let (admin, ann) = (world.cluster.admin(0), world.player(0, "ann"));
    let identity = |subject| worldkeep_auth::player_identity(subject).to_string();
    admin
        .call("grant", json!([identity("ann"), u64::MAX.to_string()]))
        .unwrap();
    admin.call("grant", json!([identity("bob"), 5])).unwrap();

    let wallets = |api: &Api| api.query("SELECT * FROM wallet", json!({})).unwrap()["rows"].clone();
    assert_eq!(
        wallets(&ann),
        json!([{ "owner": identity("ann"), "gold": "18446744073709551615" }])
    );
    assert_eq!(wallets(&admin).as_array().unwrap().len(), 2);
    let bobs = admin.query(
        "SELECT * FROM wallet WHERE owner = :who",
        json!({ "who": { "identity": identity("bob") } }),
    );
    assert_eq!(bobs.unwrap()["rows"][0]["gold"], 5);

    let schema = |api: &Api| api.get::<Value>("/v1/schema").unwrap().to_string();
    assert!(
        schema(&ann).contains("wallet")
            && !schema(&ann).contains("secret")
            && schema(&admin).contains("secret")
    );
}

#[test]
fn a_list_can_be_a_parameter() {
    let world = World::start(options());
    let ann = world.player(0, "ann");
    for till in ["a", "b", "c"] {
        ann.call("buy", json!([till])).unwrap();
    }
    let text = "SELECT name FROM till WHERE name IN (:names) AND sales IN (:sales) ORDER BY name";
    let parameters = json!({"names": ["c", "a"], "sales": [0.5, {"u64": "1"}]});
    let rows = ann.query(text, parameters).unwrap()["rows"].take();
    assert_eq!(rows, json!([{"name": "a"}, {"name": "c"}]));
}

#[test]
fn metrics_count_calls() {
    let mut world =
        World::start(options().configure(|node, config| config.admin.public_metrics = node == 0));
    let primary = world.cluster.primary().unwrap();
    world
        .player(0, "ann")
        .call("buy", json!(["stall"]))
        .unwrap();
    let text = |api: Api| String::from_utf8(api.get_bytes("/metrics").unwrap()).unwrap();
    let public = text(world.stranger(0));
    assert!(public.contains("\nworldkeep_offset 2\n"));
    assert!(public.contains("\nworldkeep_lag_seconds "));
    assert!(public.contains("\nworldkeep_link_round_trip_seconds{peer=\"voter 2\"} "));
    for store in ["streams", "outcome_bytes", "history_bytes"] {
        let (_, value) = public.split_once(&format!("\nworldkeep_{store} ")).unwrap();
        assert!(!value.starts_with('0'), "{store}");
    }
    assert!(
        text(world.cluster.admin(primary)).contains("\nworldkeep_calls_total{call=\"buy\"} 1\n")
    );
    assert_eq!(
        refusal(world.stranger(1).get("/metrics")),
        (401, "unauthenticated".into())
    );
}

#[test]
fn a_crowd_of_visitors_leaves_a_busy_caller_its_session() {
    let world = World::start(options());
    let stream_of = |player: &str| {
        let answer = (world.player(0, player)).call("buy", json!({ "till": "stall" }));
        let id = answer.unwrap()["request_id"].as_str().unwrap().to_owned();
        id.split_once('-').unwrap().0.to_owned()
    };
    std::thread::scope(|scope| {
        for first in (0..4200).step_by(200) {
            scope.spawn(move || (first..first + 200).for_each(|n| _ = stream_of(&n.to_string())));
        }
    });
    assert_eq!(stream_of("shop"), stream_of("shop"));
}
