//! A real client and node, with a relay between them that spoils their datagrams.

use std::time::Duration;

use serde_json::json;
use tungstenite::handshake::server::{Request, Response};
use worldkeep_admin::Relay;
use worldkeep_client::{Client, ClientId, Conditions, Config, Event, Pool, SocketOptions, Status};
use worldkeep_protocol::VERSION;
use worldkeep_protocol::ops::read_item;
use worldkeep_schema::{Reader, Value};

use crate::sockets::hello;
use crate::world::{PATIENCE, World, options};

struct Player {
    pool: Pool,
    id: ClientId,
    bought: u64,
}

impl Player {
    fn new(config: Config) -> Player {
        let mut pool = Pool::new().unwrap();
        let id = pool
            .add(Client::new(config), SocketOptions::default())
            .unwrap();
        Player {
            pool,
            id,
            bought: 0,
        }
    }

    fn poll_until(&mut self, what: &str, done: impl Fn(&Pool, ClientId) -> bool) {
        let started = std::time::Instant::now();
        while !done(&self.pool, self.id) {
            assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
            let polled = self
                .pool
                .poll(Duration::from_millis(10), |_, _, event| match event {
                    Event::Disconnected { .. } | Event::Stopped(_) => panic!("{event:?}"),
                    Event::Finished(call) => assert!(call.offset().is_some(), "{call:?}"),
                    _ => {}
                });
            polled.unwrap();
        }
    }

    fn buy(&mut self, count: u64) {
        for _ in 0..count {
            let till = vec![Value::String("stall".into())];
            self.pool
                .client_mut(self.id)
                .call_dynamic("buy", till)
                .unwrap();
            self.poll_until("an outcome", |pool, id| {
                pool.client(id).pending_calls() == 0
            });
        }
        self.bought += count;
    }
}

fn is_on_datagrams(pool: &Pool, id: ClientId) -> bool {
    pool.client(id).status() == Status::Live && pool.uses_datagrams(id)
}

fn join(world: &World) -> (Player, Relay) {
    let relay = Relay::start(world.cluster.address(0)).unwrap();
    let mut config = Config::new([relay.address()]).token(world.cluster.player_token("ann"));
    config.silence_max = PATIENCE;
    let mut player = Player::new(config);
    player.poll_until("datagrams", is_on_datagrams);
    (player, relay)
}

#[test]
fn a_large_call_finds_out_that_the_websocket_has_died() {
    let world = World::start(options());
    let (mut player, relay) = join(&world);
    player.buy(3);
    relay.change_address();
    player.buy(3);
    let Player { mut pool, id, .. } = player;
    let till = vec![Value::String("x".repeat(5000))];
    pool.client_mut(id).call_dynamic("buy", till).unwrap();
    let (started, mut reasons) = (std::time::Instant::now(), Vec::new());
    while pool.client(id).pending_calls() > 0 {
        assert!(started.elapsed() < PATIENCE, "the call is stuck");
        let polled = pool.poll(Duration::from_millis(10), |_, _, event| {
            if let Event::Disconnected { .. } = event {
                reasons.push(format!("{event:?}"));
            }
        });
        polled.unwrap();
    }
    assert!(reasons[0].contains("WebSocket has died"), "{reasons:?}");
}

#[test]
fn play_goes_on_through_loss_a_firewall_and_a_change_of_address() {
    let world = World::start(options());
    let (mut player, relay) = join(&world);
    let id = player.id;
    relay.spoil_datagrams(20);
    player.buy(50);
    relay.spoil_datagrams(100);
    player.buy(10);
    assert!(!player.pool.uses_datagrams(id));
    relay.spoil_datagrams(0);
    player.poll_until("datagrams again", is_on_datagrams);
    player.buy(10);
    relay.change_address();
    player.buy(10);
    assert_eq!(world.sales(0, "stall"), player.bought);
    let counted = || {
        world
            .cluster
            .admin(0)
            .status()
            .unwrap()
            .clients_on_datagrams
    };
    assert_eq!(counted(), 1);
}

/// Emberfall's `cut` rests on this.
#[test]
fn a_black_hole_swallows_datagrams_too() {
    let world = World::start(options());
    let (mut player, _relay) = join(&world);
    player.buy(1);
    let Player { pool, id, .. } = &mut player;
    let (id, black_hole) = (*id, true);
    pool.set_conditions(
        id,
        Conditions {
            black_hole,
            ..Conditions::default()
        },
    );
    let till = vec![Value::String("stall".into())];
    pool.client_mut(id).call_dynamic("buy", till).unwrap();
    let bytes = pool.client(id).bytes_received();
    player.poll_until("the WebSocket's turn", |pool, id| !pool.uses_datagrams(id));
    assert_eq!(player.pool.client(id).bytes_received(), bytes);
    assert_eq!(world.sales(0, "stall"), 1);
}

#[test]
fn a_large_answer_comes_whole_to_a_client_and_over_http() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    admin
        .call("hide", json!([0, 100, "x".repeat(2000)]))
        .unwrap();
    let answer = admin.query("SELECT * FROM secret", json!({})).unwrap();
    assert_eq!(answer["rows"].as_array().unwrap().len(), 100);
    let mut client = world.connect(0, &world.cluster.admin_token()).unwrap();
    assert_eq!(
        client.query("SELECT * FROM secret").unwrap().rows.len(),
        100
    );
}

/// The proxy agrees to a client's first subprotocol, as the npm package `ws` does, and passes on
/// neither that nor the query.
#[test]
fn a_client_plays_through_a_proxy_that_ends_its_websocket() {
    let world = World::start(options());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = Config::new([listener.local_addr().unwrap().to_string()]);
    let node = world.cluster.address(0);
    std::thread::spawn(move || {
        let agree = |request: &Request, mut response: Response| {
            if let Some(offers) = request.headers().get("sec-websocket-protocol") {
                let first = offers.to_str().unwrap().split(',').next().unwrap();
                (response.headers_mut()).insert("sec-websocket-protocol", first.parse().unwrap());
            }
            Ok(response)
        };
        let near = tungstenite::accept_hdr(listener.accept().unwrap().0, agree).unwrap();
        let far = std::net::TcpStream::connect(node).unwrap();
        let (far, _) = tungstenite::client(format!("ws://{node}/v1/connect"), far).unwrap();
        std::thread::scope(|scope| {
            for (from, to) in [(&near, &far), (&far, &near)] {
                scope.spawn(|| std::io::copy(&mut from.get_ref(), &mut to.get_ref()));
            }
        });
    });
    let mut config = config.token(world.cluster.player_token("ann"));
    config.silence_max = PATIENCE;
    let mut player = Player::new(config);
    player.poll_until("a Welcome", |pool, id| {
        pool.client(id).status() == Status::Live
    });
    player.buy(3);
    assert_eq!(world.sales(0, "stall"), 3);
}

#[test]
fn a_browser_sends_a_plain_hello_whether_or_not_the_node_takes_datagrams() {
    let options = options().configure(|node, config| config.clients.datagrams = node == 0);
    let world = World::start(options);
    for node in [0, 1] {
        let url = format!("{}/v1/connect?a&webtransport=1", world.cluster.urls()[node]);
        let (mut socket, _) = tungstenite::connect(url).unwrap();
        let token = world.cluster.player_token("ann");
        socket.send(hello(VERSION, token, None)).unwrap();
        let mut message = socket.read().unwrap().into_data();
        assert_eq!(message.starts_with(&[0x80, 0]), node == 0);
        if node == 0 {
            assert_eq!(message.len(), 2 + 4 + 4 * 32);
            message = socket.read().unwrap().into_data();
        }
        let mut frame = Reader::new(&message);
        // A piece's position and the frame's length, and then the frame's offset.
        for _ in 0..if node == 0 { 3 } else { 1 } {
            frame.varint().unwrap();
        }
        let item = format!("{:?}", read_item(&mut frame));
        assert!(item.contains("Welcome"), "{item}");
    }
}

#[test]
fn datagrams_go_past_a_proxy_to_the_address_that_the_node_gives() {
    let world = World::start(
        options().configure(|_, it| it.clients.datagram_address = Some(it.clients.listen)),
    );
    let proxy = Relay::start(world.cluster.address(0)).unwrap();
    proxy.spoil_datagrams(100);
    let mut config = Config::new([proxy.address()]).token(world.cluster.player_token("ann"));
    config.silence_max = PATIENCE;
    let mut player = Player::new(config);
    player.poll_until("datagrams", is_on_datagrams);
    player.buy(3);
    assert_eq!(world.sales(0, "stall"), 3);
}
