//! What a read over HTTP accepts, and how far behind it may be.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::json;
use worldkeep_admin::Api;

use crate::world::{SHOP, World, eventually, fails, options, refusal, stopping_clients};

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

#[test]
fn a_read_is_not_refused_for_rows_from_before_the_offset_that_it_names() {
    // It overflows unless the till has exactly these sales.
    const TEXT: &str = "SELECT * FROM till WHERE sales > 0 AND sales NOT IN \
        (SELECT (sales - :sales) * :huge * :huge * :huge FROM till)";
    let mut world = World::start(options().edges(1));
    let (voter, edge) = (world.cluster.admin(0), world.cluster.admin(3));
    for round in 1..=60 {
        eventually("an answer", || edge.query(TILLS, json!({})).ok());
        world.cluster.pause(3);
        let bought = (0..5).map(|_| voter.call_as(None, "buy", json!(["stall"])).unwrap());
        let offset = bought.map(|answer| answer["offset"].as_u64().unwrap());
        let offset = offset.max().unwrap();
        let parameters = json!({"sales": 5 * round, "huge": 1u64 << 52});
        let answer = std::thread::scope(|scope| {
            let reader = scope.spawn(|| edge.query_from(offset, TEXT, parameters));
            std::thread::sleep(std::time::Duration::from_millis(5));
            world.cluster.resume(3);
            reader.join().unwrap()
        });
        assert_eq!(answer.unwrap()["rows"][0]["sales"], 5 * round);
    }
}

#[test]
fn a_key_that_is_given_twice_is_refused() {
    let world = World::start(options());
    let ann = world.player(0, "ann");
    let query = r#"{"query": "SELECT * FROM till", "parameters": {"a": [{"b": 1, "\u0062": 2}]}}"#;
    let twice = r#"{"till": "a", "till": "b"}"#;
    let call = format!(r#"{{"arguments": {twice}}}"#);
    for (path, body) in [("/v1/query", query), ("/v1/call/buy", &call)] {
        let answer = ann.post_bytes(path, body.as_bytes());
        assert_eq!(refusal(answer), (400, "bad_request".into()));
    }
    fails(&mut world.command(&["call", "buy", twice]), "given twice");
    fails(&mut world.command(&["query", TILLS, twice]), "given twice");
}

#[test]
fn a_number_is_not_rounded_into_the_range_of_an_integer() {
    let world = World::start(options());
    let text = "SELECT * FROM till WHERE sales > :least";
    world.run(&["query", text, r#"{"least": -9223372036854775808}"#]);
    let below = ["query", text, r#"{"least": -9223372036854775809}"#];
    fails(&mut world.command(&below), "out of range");
}

#[test]
fn a_players_read_on_a_paused_node_shows_what_was_confirmed_meanwhile() {
    let mut world = World::start(options().edges(1));
    let (voter, edge) = (world.cluster.admin(0), world.player(3, "ann"));
    for sales in 1..=40 {
        world.cluster.pause(3);
        voter.call_as(None, "buy", json!(["stall"])).unwrap();
        let answer = std::thread::scope(|scope| {
            let reader = scope.spawn(|| edge.query(TILLS, json!({})));
            std::thread::sleep(Duration::from_millis(5));
            world.cluster.resume(3);
            reader.join().unwrap()
        });
        assert_eq!(answer.unwrap()["rows"][0]["sales"], sales);
    }
}

#[test]
fn callers_who_hang_up_leave_no_streams_and_no_answers_behind() {
    let world = World::start(options());
    let (admin, address) = (
        world.cluster.admin(0),
        world.cluster.config(0).clients.listen,
    );
    let query = json!({ "query": "SELECT * FROM wallet" }).to_string();
    let requests = [
        ("POST /v1/query", &query[..]),
        ("POST /v1/call/buy", r#"{"arguments":["stall"]}"#),
        ("GET /v1/schema", ""),
        ("GET /ready", ""),
    ];
    for caller in [&admin, &world.player(0, "ann")] {
        let (token, before) = (caller.token().unwrap(), admin.status().unwrap().streams);
        for round in 0..100 {
            let began = Instant::now();
            caller.call_as(None, "buy", json!(["stall"])).unwrap();
            let call_time = began.elapsed();
            for (line, body) in requests {
                let (mut link, length) = (TcpStream::connect(address).unwrap(), body.len());
                let request = format!(
                    "{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\
                     Content-Length: {length}\r\n\r\n{body}"
                );
                link.write_all(request.as_bytes()).unwrap();
                std::thread::sleep(call_time * (round % 10 + 1) / 8);
            }
            let answer = caller.query(TILLS, json!({})).unwrap();
            assert_eq!(answer["columns"], json!(["name", "sales"]));
        }
        // Requests that overlap need a stream each.
        let left = admin.status().unwrap().streams - before;
        assert!(left < 20, "{left} streams");
    }
}

#[test]
fn an_administrators_calls_go_on_after_a_publish_and_a_query_that_was_given_up() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    for batch in 0..40 {
        (admin.call("hide", json!([4 * batch, 4, "x".repeat(30_000)]))).unwrap();
    }
    admin.publish(&SHOP, Default::default()).unwrap();
    let (query, began) = ("SELECT * FROM secret ORDER BY text", Instant::now());
    admin.query(query, json!({})).unwrap();
    let (query_time, token) = (began.elapsed(), admin.token().unwrap());
    let body = json!({ "query": query }).to_string();
    for step in 1..8 {
        let mut link = TcpStream::connect(world.cluster.address(0)).unwrap();
        let request = format!(
            "POST /v1/query HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        link.write_all(request.as_bytes()).unwrap();
        std::thread::sleep(query_time * step / 64);
        drop(link);
        std::thread::sleep(query_time);
    }
    for _ in 0..300 {
        admin.call_as(None, "buy", json!(["stall"])).unwrap();
    }
    admin.publish(&SHOP, Default::default()).unwrap();
}

/// Asks an edge that has been paused during `change`, and has yet to hear of it.
fn ask_after(world: &mut World, change: impl FnOnce(&Api) -> String) -> String {
    // This leaves a session open, which needs no commit for the next request.
    eventually("the edge", || {
        world.cluster.admin(3).get_bytes("/v1/schema").ok()
    });
    let mut link = TcpStream::connect(world.cluster.address(3)).unwrap();
    world.cluster.pause(3);
    let (line, token) = (change(&world.cluster.admin(0)), world.cluster.admin_token());
    let request = format!(
        "{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n"
    );
    link.write_all(request.as_bytes()).unwrap();
    world.cluster.resume(3);
    std::io::read_to_string(link).unwrap()
}

#[test]
fn a_node_that_is_behind_denies_no_outcome_or_call_that_was_confirmed() {
    let mut world = World::start(options().edges(1));
    for _ in 0..20 {
        let answer = ask_after(&mut world, |voter| {
            let bought = voter.call_as(None, "buy", json!(["stall"])).unwrap();
            format!(
                "GET /v1/requests/{}",
                bought["request_id"].as_str().unwrap()
            )
        });
        assert!(
            answer.contains("committed") || answer.contains("unavailable"),
            "{answer}"
        );
    }

    let club = crate::guild::build("club");
    let mut world = World::without_module(options().edges(1));
    let answer = ask_after(&mut world, |voter| {
        voter.publish(&club, stopping_clients()).unwrap();
        "POST /v1/call/arrivals".into()
    });
    assert!(
        answer.contains("committed") || answer.contains("unavailable"),
        "{answer}"
    );
}

#[test]
fn a_call_that_a_publish_has_changed_on_its_way_is_not_called_unknown() {
    let club = crate::guild::build("club");
    let mut world = World::start(options().edges(1));
    for module in [&club, &*SHOP].repeat(4) {
        let answer = ask_after(&mut world, |voter| {
            let consent = ["wallet", "till", "secret", "inside", "banned"];
            let mut options = stopping_clients();
            options.consent.extend(consent.map(String::from));
            voter.publish(module, options).unwrap();
            "POST /v1/call/crash".into()
        });
        let endings = [r#""committed""#, r#""failed""#, r#""retry":true"#];
        assert!(endings.iter().any(|it| answer.contains(it)), "{answer}");
    }
}
