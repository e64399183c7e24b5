//! Over HTTP and from the command line, an outcome is that of one call, or is said to be unknown.

use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use worldkeep_admin::Api;

use crate::http::open_stream;
use crate::world::{World, options, program};

fn call(api: &Api, id: &str, name: &str, arguments: Value) -> Value {
    api.call_as(Some(id), name, arguments).unwrap()
}

#[test]
fn another_call_under_a_used_id_is_told_so() {
    let world = World::start(options());
    let (shop, elsewhere) = (world.player(0, "shop"), world.player(1, "shop"));
    let id = open_stream(&shop)(1);
    let first = call(&shop, &id, "buy", json!(["stall"]));
    for (name, arguments) in [
        ("buy", json!(["inn"])),
        ("echo", json!(["stall"])),
        ("buy", json!([5])),
    ] {
        let answer = call(&elsewhere, &id, name, arguments);
        assert_eq!([&answer["outcome"], &answer["code"]], ["id_taken"; 2]);
    }
    assert_eq!(call(&shop, &id, "buy", json!({ "till": "stall" })), first);

    let as_echo: Value = shop.get(&format!("/v1/requests/{id}?call=echo")).unwrap();
    assert_eq!(
        [&as_echo["value"], &as_echo["encoded_value"]],
        [&Value::Null, &json!("01")]
    );
}

#[test]
fn a_stream_with_large_outcomes_goes_on_from_node_to_node() {
    let world = World::start(options());
    let nodes = [0, 1, 2].map(|node| world.cluster.admin(node));
    let id = open_stream(&nodes[0]);
    for (sequence, node) in (1..=300).zip(nodes.iter().cycle()) {
        let answer = call(node, &id(sequence), "echo", json!(["x".repeat(16_000)]));
        assert_eq!(answer["outcome"], "committed", "{}", answer["message"]);
    }
}

#[test]
fn a_cancel_leaves_the_stream_of_a_connected_client_alone() {
    let world = World::start(options());
    let mut game = world
        .connect(0, &world.cluster.player_token("ann"))
        .unwrap();
    let bought = game.call_dynamic("buy", vec!["stall".into()]).unwrap();
    let cancel = format!("/v1/requests/{}/cancel", bought.request);
    let answer: Value = world.player(0, "ann").post(&cancel, &json!({})).unwrap();
    assert_eq!(answer["outcome"], "committed");

    game.on_event(|_, event| {
        assert!(!matches!(
            event,
            worldkeep_client::Event::Disconnected { .. }
        ))
    });
    game.call_dynamic("buy", vec!["stall".into()]).unwrap();
}

#[test]
fn a_command_whose_answer_is_lost_names_the_id_to_repeat_it_under() {
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = node.local_addr().unwrap().to_string();
    let dying_node = std::thread::spawn(move || {
        let body = r#"{"next_request_id":"12-1"}"#;
        let mut first = BufReader::new(node.accept().unwrap().0);
        first.read_until(b'}', &mut Vec::new()).unwrap();
        let head = format!(
            "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}",
            body.len()
        );
        std::io::Write::write_all(first.get_mut(), format!("{head}\r\n\r\n{body}").as_bytes())
            .unwrap();
        let mut request = String::new();
        BufReader::new(node.accept().unwrap().0)
            .read_line(&mut request)
            .unwrap();
        request
    });
    let arguments = ["call", "buy", "--node", &address, "--token", "any"];
    let output = program(&arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        said.contains("may have run") && said.contains("--request-id 12-1"),
        "{said}"
    );
    assert_eq!(output.status.code(), Some(3));
    assert!(dying_node.join().unwrap().starts_with("POST /v1/call/buy"));
}

#[test]
fn a_repeat_that_learns_nothing_is_still_in_doubt() {
    let world = World::start(options());
    let (url, token) = (&world.cluster.urls()[0], world.cluster.player_token("shop"));
    let id = open_stream(&world.player(0, "shop"))(1);
    let repeat = |name, token| {
        let arguments = ["call", name, "--node", url, "--token", token];
        let mut command = program(&arguments);
        let output = command.args(["--request-id", &id]).output().unwrap();
        output.status.code()
    };
    assert_eq!(repeat("buy", "expired"), Some(3));
    assert_eq!(repeat("no_such_call", &token), Some(1));
}
