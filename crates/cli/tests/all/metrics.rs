//! What an operator can see of players' calls, queries, links and sign-ins.

use std::time::Duration;

use serde_json::{Value, json};

use crate::world::{World, eventually, options};

fn scrape(world: &World, node: usize) -> String {
    String::from_utf8(world.cluster.admin(node).get_bytes("/metrics").unwrap()).unwrap()
}

/// Waits until the series has reached `least`, and returns its value.
#[track_caller]
pub fn metric(world: &World, node: usize, series: &str, least: f64) -> f64 {
    eventually(series, || {
        let text = scrape(world, node);
        let (_, rest) = text.split_once(&format!("\nworldkeep_{series} "))?;
        (rest.lines().next()?.parse().ok()).filter(|value| *value >= least)
    })
}

#[test]
fn errors_queries_and_refused_tokens_are_counted_without_what_players_wrote() {
    let world = World::start(options());
    let ann = world.player(0, "ann");
    ann.call("buy", json!(["s3cret"])).unwrap();
    // On a starved machine either may miss its deadline instead.
    for (call, arguments, error) in [
        ("buy", json!([""]), "name a till"),
        ("crash", json!([]), "panicked"),
    ] {
        eventually(error, || {
            ann.call(call, arguments.clone())
                .ok()?
                .to_string()
                .find(error)
        });
    }
    for text in [
        "select * from till s3cret where s3cret.name in ('s3cret', 'b') and sales < -77 -- s3cret",
        "\u{feff}SELECT * FROM till \"x\" WHERE x.name IN ('c') AND sales < :s3cret",
    ] {
        ann.query(text, json!({ "s3cret": 5 })).unwrap();
    }
    assert!(ann.with_token("s3cret").get::<Value>("/v1/schema").is_err());
    assert!(world.connect(0, "s3cret").is_err());

    eventually("a probe", || ann.get::<Value>("/ready").ok());

    // Any of them may have been the primary.
    let all = String::from_iter((0..3).map(|node| scrape(&world, node)));
    for line in [
        r#"call_errors_total{call="buy",outcome="rejected",reason="error"} "#,
        r#"call_errors_total{call="crash",outcome="failed",reason="panic"} "#,
        r#"query_reads_total{query="SELECT * FROM till t1 WHERE t1.name IN (?) AND sales < ?"} 2"#,
        r#"query_seconds_total{query="SELECT * FROM till t1 WHERE t1.name IN (?) AND sales < ?"} 0."#,
    ] {
        assert!(
            all.contains(&format!("\nworldkeep_{line}")),
            "{line}\n{all}"
        );
    }
    metric(
        &world,
        0,
        r#"sign_ins_refused_total{reason="malformed"}"#,
        2.0,
    );
    for absent in ["s3cret", "name a till", "cancelled"] {
        assert!(!all.contains(absent), "{absent}\n{all}");
    }
    let mut errors =
        (0..3).flat_map(|node| world.cluster.admin(node).status().unwrap().call_errors);
    assert!(errors.any(|it| it.example == "name a till"));
    eventually("a warning", || {
        world.cluster.log(0).find("refused a sign-in")
    });
}

#[test]
fn a_standby_knows_its_clients_links_and_which_voter_is_silent() {
    let mut world = World::start(options());
    let primary = world.cluster.primary().unwrap();
    let (standby, frozen) = ((primary + 1) % 3, (primary + 2) % 3);
    let _client = (world.connect(standby, &world.cluster.player_token("ann"))).unwrap();
    metric(&world, standby, "client_round_trip_seconds_sum", 1e-6);
    metric(&world, standby, "client_loss_ratio_count", 1.0);

    let (id, api) = (frozen + 1, world.cluster.admin(standby));
    let is_told = |text: String| {
        eventually(&text, || {
            let history: Value = api.get("/v1/admin/history").unwrap();
            history["events"].to_string().find(&text)
        })
    };
    world.cluster.pause(frozen);
    is_told(format!("voter {id} fell silent"));
    let silence = format!("voter_silent_seconds{{voter=\"{id}\"}}");
    metric(&world, standby, &silence, 3.0);
    world.cluster.resume(frozen);
    is_told(format!("voter {id} answers again"));
}

#[test]
fn the_players_delay_includes_the_time_for_which_frames_are_held() {
    let world = World::start(options().threads(1).configure(|_, config| {
        config.clients.frames_per_second_max = Some(1);
        config.clients.frame_hold_max_ms = Some(100);
    }));
    // However low the limit, each frame puts off the next by only a few milliseconds.
    let _watchers = Vec::from_iter((0..60).map(|number| {
        let token = world.cluster.player_token(&format!("watcher {number}"));
        let mut watcher = world.connect(0, &token).unwrap();
        watcher.subscribe("SELECT * FROM till").unwrap();
        watcher
    }));
    let ann = world.player(0, "ann");
    eventually("a second in which calls waited for the frame", || {
        ann.call("buy", json!(["stall"])).ok()?;
        let history: Value = world.cluster.admin(0).get("/v1/admin/history").ok()?;
        let last = history["samples"].as_array()?.last()?;
        (last["delivery_seconds"]["p50"].as_f64()? >= 0.075).then_some(())
    });
}

#[test]
fn slow_runs_and_builds_of_derived_data_are_shown() {
    let mut world = World::without_module(options());
    let tiles = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../engine/logic/tests/tiles"
    );
    let admin = world.cluster.admin(0);
    (admin.publish(&worldkeep_devtools::test_game(tiles), Default::default())).unwrap();
    let steps = Vec::from_iter((0..50).map(|key| json!({ "Touch": { "Slow": key } })));
    admin.call("play", json!([steps])).unwrap();

    let primary = world.cluster.primary().unwrap();
    let read = |series, least| metric(&world, primary, series, least);
    assert_eq!(
        read(r#"derived_builds_total{data="tiles::Tile"}"#, 1.0),
        50.0
    );
    assert_eq!(
        read(r#"slow_calls_total{call="play",seconds="0.001"}"#, 1.0),
        1.0
    );
    let building = read(r#"derived_seconds_total{data="tiles::Tile"}"#, 0.001);
    read(r#"call_slowest_seconds{call="play"}"#, building);
}

#[test]
fn a_voter_that_stands_still_at_times_counts_that_in_its_commit_time() {
    let mut world = World::start(options());
    let standby = (world.cluster.primary().unwrap() + 1) % 3;
    eventually("a long commit time", || {
        for _ in 0..12 {
            world.cluster.pause(standby);
            std::thread::sleep(Duration::from_millis(70));
            world.cluster.resume(standby);
            std::thread::sleep(Duration::from_millis(10));
        }
        let status = world.cluster.admin(standby).status().ok()?;
        status.commit_seconds.filter(|seconds| *seconds > 0.05)
    });
}
