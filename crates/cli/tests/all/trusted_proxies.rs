//! A node behind a proxy that it trusts. `./test deploy` does the like with HAProxy and nginx.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use worldkeep_config::Proxy;

use crate::world::{PATIENCE, World, eventually, options};

#[test]
fn clients_are_counted_by_their_own_addresses_and_a_draining_node_lets_the_proxy_go_on() {
    let world = World::without_module(options().configure(|node, config| {
        config.clients.connections_per_address_max = 1;
        config.clients.proxy = Some(Proxy {
            addresses: vec![
                ["127.0.0.1/32", "127.0.0.1/32", "10.0.0.0/8"][node]
                    .parse()
                    .unwrap(),
            ],
            header: (node == 1).then(|| "X-Forwarded-For".into()),
        });
    }));
    let token = world.cluster.player_token("ann");
    let ask = |node: usize, client: &str, path: &str| {
        let mut socket = TcpStream::connect(world.cluster.address(node)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let preamble = format!("PROXY TCP4 {client} 10.0.0.1 5 7400\r\n");
        let request = format!(
            "{}GET {path} HTTP/1.1\r\nHost: n\r\nX-Forwarded-For: 127.0.0.1, {client}\r\n\
             Authorization: Bearer {token}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
            if node == 1 { "" } else { &preamble }
        );
        socket.write_all(request.as_bytes()).unwrap();
        let line = BufReader::new(&socket).lines().next().unwrap().unwrap();
        (line["HTTP/1.1 ".len()..][..3].to_owned(), socket)
    };
    let status = |node, client, path| ask(node, client, path).0;
    for node in 0..2 {
        // A socket that sends no Hello is closed after a while.
        eventually("one address to be full, and no other", || {
            let _held = ask(node, "192.0.2.1", worldkeep_protocol::PATH);
            let statuses = ["192.0.2.1", "192.0.2.2", "192.0.2.1"];
            (statuses.map(|it| status(node, it, "/v1/schema")) == ["429", "200", "429"])
                .then_some(())
        });
        eventually("its place to be free again", || {
            (status(node, "192.0.2.1", "/v1/schema") == "200").then_some(())
        });
        let admin = world.cluster.admin(node);
        admin.post::<Value>("/v1/admin/drain", &json!({})).unwrap();
        assert_eq!(status(node, "192.0.2.3", worldkeep_protocol::PATH), "503");
    }
    assert_eq!(status(2, "192.0.2.1", "/health"), "400");
}

#[test]
fn a_draining_node_closes_a_connection_that_a_balancer_would_keep_sending_it() {
    let world = World::without_module(options());
    let admin = world.cluster.admin(0);
    admin.post::<Value>("/v1/admin/drain", &json!({})).unwrap();
    let token = world.cluster.player_token("ann");
    let head = eventually("the drain to begin", || {
        let mut socket = TcpStream::connect(world.cluster.address(0)).unwrap();
        let request = format!("GET /v1/schema HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        socket.write_all(request.as_bytes()).unwrap();
        let lines = BufReader::new(socket).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        head.first()?.contains("503").then_some(head)
    });
    assert!(head.contains(&"connection: close".into()), "{head:?}");
}
