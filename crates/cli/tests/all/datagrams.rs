//! A real client and node, with a relay between them that spoils their datagrams.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread::spawn;
use std::time::Duration;

use serde_json::json;
use worldkeep_client::{Client, ClientId, Config, Event, Pool, SocketOptions, Status};
use worldkeep_schema::Value;

use crate::world::{PATIENCE, World, eventually, options};

#[derive(Default)]
struct Trouble {
    loss_percent: u8,
    /// Datagrams go on from another port, and the first WebSocket falls silent.
    has_moved: bool,
}

type Shared = Arc<Mutex<Trouble>>;

/// Takes TCP and UDP on one port, as a node does.
fn relay(node: SocketAddr, trouble: &Shared) -> SocketAddr {
    let (tcp, front) = eventually("a free port", || {
        let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
        let udp = UdpSocket::bind(tcp.local_addr().unwrap()).ok()?;
        Some((tcp, Arc::new(udp)))
    });
    let (address, shared) = (tcp.local_addr().unwrap(), trouble.clone());
    spawn(move || {
        for (number, near) in tcp.incoming().flatten().enumerate() {
            let far = TcpStream::connect(node).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let (trouble, mut bytes) = (shared.clone(), [0; 4096]);
                spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut bytes) {
                        if number > 0 || !trouble.lock().unwrap().has_moved {
                            _ = to.write_all(&bytes[..length]);
                        }
                    }
                });
            }
        }
    });
    let client = Arc::new(Mutex::new(address));
    let backs = [false, true].map(|moved| {
        let back = Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap());
        let (front, client, trouble) = (front.clone(), client.clone(), trouble.clone());
        forward(back.clone(), &trouble.clone(), move |datagram, _| {
            if trouble.lock().unwrap().has_moved == moved {
                _ = front.send_to(datagram, *client.lock().unwrap());
            }
        });
        back
    });
    let shared = trouble.clone();
    forward(front, trouble, move |datagram, from| {
        *client.lock().unwrap() = from;
        _ = backs[usize::from(shared.lock().unwrap().has_moved)].send_to(datagram, node);
    });
    address
}

fn forward(
    socket: Arc<UdpSocket>,
    trouble: &Shared,
    send: impl Fn(&[u8], SocketAddr) + Send + 'static,
) {
    let (trouble, mut random) = (trouble.clone(), fastrand::Rng::with_seed(1));
    spawn(move || {
        let mut datagram = [0; 1500];
        while let Ok((length, from)) = socket.recv_from(&mut datagram) {
            if random.u8(..100) >= trouble.lock().unwrap().loss_percent {
                send(&datagram[..length], from);
            }
        }
    });
}

struct Player {
    pool: Pool,
    id: ClientId,
    bought: u64,
}

impl Player {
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

fn join(world: &World, trouble: &Shared) -> Player {
    let node = world.cluster.urls()[0]
        .trim_start_matches("ws://")
        .parse()
        .unwrap();
    let mut config = Config::new([relay(node, trouble)]).token(world.cluster.player_token("ann"));
    config.silence_max = PATIENCE;
    let mut pool = Pool::new().unwrap();
    let id = pool
        .add(Client::new(config), SocketOptions::default())
        .unwrap();
    let mut player = Player {
        pool,
        id,
        bought: 0,
    };
    player.poll_until("datagrams", is_on_datagrams);
    player
}

#[test]
fn a_large_call_finds_out_that_the_websocket_has_died() {
    let (world, trouble) = (World::start(options()), Shared::default());
    let mut player = join(&world, &trouble);
    player.buy(3);
    trouble.lock().unwrap().has_moved = true;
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
    let (world, trouble) = (World::start(options()), Shared::default());
    let mut player = join(&world, &trouble);
    let id = player.id;
    trouble.lock().unwrap().loss_percent = 20;
    player.buy(50);
    trouble.lock().unwrap().loss_percent = 100;
    player.buy(10);
    assert!(!player.pool.uses_datagrams(id));
    trouble.lock().unwrap().loss_percent = 0;
    player.poll_until("datagrams again", is_on_datagrams);
    player.buy(10);
    trouble.lock().unwrap().has_moved = true;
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
