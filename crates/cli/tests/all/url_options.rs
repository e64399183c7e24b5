//! An option is obeyed or refused, wherever it is put and whatever a proxy drops.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use worldkeep_admin::{Api, Fleet, Founding, PublishOptions};

use crate::meddler;
use crate::world::{SHOP, World, eventually, options, refusal};

/// Drops the URL's query, and the headers whose names begin with `header`.
fn behind_proxy(world: &World, header: &'static str) -> Api {
    let node = world.cluster.admin(0);
    let address = meddler::start(&node, move |mut request, forward| {
        if let Some((start, _)) = request.head[0].split_once('?') {
            request.head[0] = format!("{start} HTTP/1.1");
        }
        request.head.retain(|line| !line.starts_with(header));
        forward(&request)
    });
    Api::admin(&address, &world.cluster.keys()).unwrap()
}

#[test]
fn a_dry_run_and_a_hold_need_neither_the_query_nor_a_header() {
    let world = World::without_module(options().unfounded());
    let proxy = behind_proxy(&world, "worldkeep-");
    eventually("the voter", || proxy.status().ok());
    let held = Founding {
        held: true,
        ..Default::default()
    };
    let nodes = vec![proxy.clone()];
    assert!(Fleet { nodes }.found(held, &mut |_| {}).unwrap().held);

    let dry_run = PublishOptions {
        dry_run: true,
        ..Default::default()
    };
    proxy.publish(&SHOP, dry_run).unwrap();
    let schema: Value = proxy.get("/v1/schema").unwrap();
    assert_eq!(schema["calls"], json!([]));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_dry_run_that_only_the_query_asks_for_publishes_nothing() {
    let world = World::without_module(options().voters(1));
    let proxy = behind_proxy(&world, "no header");
    let mut socket = TcpStream::connect(proxy.url().trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/admin/publish?dry_run=true HTTP/1.1\r\nhost: localhost\r\n\
         authorization: Bearer {}\r\ncontent-length: {}\r\n\r\n",
        world.cluster.admin_token(),
        SHOP.len()
    );
    (socket.write_all(&[head.as_bytes(), &SHOP].concat())).unwrap();
    let status = BufReader::new(socket).lines().next().unwrap().unwrap();
    assert_eq!(status, "HTTP/1.1 200 OK");
    let schema: Value = proxy.get("/v1/schema").unwrap();
    assert_eq!(schema["calls"], json!([]), "known issue: it is live");
}

#[test]
fn other_options_pass_a_proxy_that_drops_the_query() {
    let world = World::start(options());
    let path = "/v1/schema?binary=true";
    assert_eq!(
        behind_proxy(&world, "cookie").get_bytes(path).unwrap(),
        world.cluster.admin(0).get_bytes(path).unwrap()
    );
}

#[test]
fn an_option_in_the_wrong_place_and_a_path_that_is_no_text_are_refused() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    let insertion = json!({ "statement": "INSERT INTO till (name, sales) VALUES ('stall', 1)" });
    let (purchase, dry_run) = (
        json!({ "arguments": ["stall"] }),
        json!({ "dry_run": true }),
    );
    for (path, body) in [
        ("admin/edit?dry_run=true", &insertion),
        ("call/buy?request_id=1-1", &purchase),
        (
            "query?min_offset=9",
            &json!({ "query": "SELECT * FROM till" }),
        ),
        ("admin/drain?undo=true", &json!({})),
        ("admin/purge", &dry_run),
        ("admin/open", &dry_run),
        ("admin/accept-loss", &dry_run),
        ("admin/restart", &dry_run),
        ("requests/1-1/cancel", &json!({ "call": "buy" })),
        ("call/caf%E9", &purchase),
        ("requests/%E9/cancel", &json!({})),
    ] {
        let answer = admin.post(&format!("/v1/{path}"), body);
        assert_eq!(refusal(answer), (400, "bad_request".into()), "{path}");
    }
    assert_eq!(world.sales(0, "stall"), 0);
}
