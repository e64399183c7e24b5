//! WebSocket clients that misbehave are told why, and harm nobody.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use tungstenite::{Message, WebSocket};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{
    ClientMessage, CloseReason, Hello, MESSAGE_BYTES_MAX, PATH, QueryId, ServerMessage, VERSION,
};
use worldkeep_schema::{Codec, Reader};

use crate::load::Load;
use crate::world::{PATIENCE, World, eventually, options, refusal};

type Socket = WebSocket<TcpStream>;

fn open(world: &World) -> Socket {
    let stream = TcpStream::connect(world.cluster.address(0)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    tungstenite::client(format!("{}{PATH}", world.cluster.urls()[0]), stream)
        .unwrap()
        .0
}

pub fn hello(version: u32, token: String, query: Option<&str>) -> Message {
    let queries = query
        .map(|text| (QueryId(1), text.into()))
        .into_iter()
        .collect();
    ClientMessage::Hello(Hello {
        version,
        queries,
        has_new_queries: true,
        ..Hello::new(token)
    })
    .to_bytes()
    .into()
}

/// Reads to the end, which must be orderly, and returns the reason in the last frame.
fn close_reason(mut socket: Socket) -> CloseReason {
    let mut last = None;
    loop {
        match socket.read().unwrap() {
            Message::Binary(frame) => last = Some(frame),
            Message::Close(_) => break,
            _ => {}
        }
    }
    let last = last.expect("a frame before the end");
    let mut reader = Reader::new(&last);
    reader.varint().unwrap();
    loop {
        if let Item::Message(message) = ops::read_item(&mut reader).unwrap()
            && let ServerMessage::Close(reason) = *message
        {
            return reason;
        }
    }
}

#[test]
fn bad_clients_are_told_why_while_others_play() {
    let mut world = World::start(options());
    let load = Load::start(&world);
    let token = || world.cluster.player_token("mallory");
    let cases = [
        (vec![Message::text("hello")], "binary"),
        (vec![vec![0xff; 40].into()], "Hello"),
        (vec![Vec::new().into()], "protocol violation"),
        (
            vec![vec![0; 4 * MESSAGE_BYTES_MAX].into()],
            "over the limit",
        ),
        (vec![hello(VERSION + 1, token(), None)], "version"),
        (vec![hello(VERSION, "guess".into(), None)], "not signed in"),
        (
            vec![hello(VERSION, token(), Some("SELECT * FROM secret"))],
            "bad query",
        ),
        (vec![Message::Ping(Default::default()); 20_000], "pings"),
    ];
    for (messages, expected) in cases {
        let mut socket = open(&world);
        messages
            .into_iter()
            .for_each(|message| socket.write(message).unwrap());
        socket.flush().unwrap();
        let reason = close_reason(socket).to_string();
        assert!(
            reason.contains(expected),
            "expected `{expected}`, got: {reason}"
        );
    }
    let mut unmasked = open(&world);
    unmasked.get_mut().write_all(&[0x82, 1, 0]).unwrap();
    assert!(close_reason(unmasked).to_string().contains("masked"));

    for port in [
        world.cluster.address(0),
        world.cluster.config(0).peers.listen.unwrap(),
    ] {
        for noise in [
            &[0xff; 4096][..],
            b"\x16\x03\x01 not TLS",
            b"GET / HTTP/1.1\r\nHost",
        ] {
            TcpStream::connect(port).unwrap().write_all(noise).unwrap();
        }
    }
    load.finish(&mut world, 0);
}

/// A client repeats its short calls by WebSocket before each long one, though they may have come.
#[test]
fn a_repeat_of_each_message_is_no_flood_but_repeats_without_end_are() {
    let world = World::start(options());
    for (count, repeats, expected) in [(50, 1, "binary"), (1, 20_000, "pings")] {
        let url = format!("{}{PATH}?datagrams=1", world.cluster.urls()[0]);
        let (mut socket, _) = tungstenite::connect(url).unwrap();
        let token = world.cluster.player_token("ann");
        socket.send(hello(VERSION, token, None)).unwrap();
        let (_keys, _welcome) = (socket.read().unwrap(), socket.read().unwrap());
        // These leave room for only 24 more in this second.
        (0..1000).for_each(|_| socket.write(Message::Pong(Default::default())).unwrap());
        let message = ClientMessage::Acknowledge(0).to_bytes().to_bytes();
        for index in 0..count {
            let piece = [((index * message.len()) as u64).to_bytes(), message.clone()].concat();
            (0..=repeats).for_each(|_| socket.write(piece.clone().into()).unwrap());
        }
        socket.send(Message::Ping(Default::default())).unwrap();
        let mut heard = Vec::new();
        loop {
            match socket.read().unwrap() {
                // All has been counted. This ends a connection that is still open.
                Message::Pong(_) => socket.send(Message::text("the end")).unwrap(),
                Message::Close(_) => break,
                message => heard.extend(message.into_data()),
            }
        }
        let heard = String::from_utf8_lossy(&heard);
        assert!(heard.contains(expected), "{heard}");
    }
}

#[test]
fn pings_are_answered_and_a_close_is_returned() {
    let world = World::without_module(options());
    let mut socket = open(&world);
    socket.send(Message::Ping("there?".into())).unwrap();
    assert_eq!(socket.read().unwrap(), Message::Pong("there?".into()));
    socket.close(None).unwrap();
    assert!(socket.read().unwrap().is_close());
    drop(socket);
    eventually("the socket to be forgotten", || {
        (world.cluster.admin(0).status().ok()?.clients == 0).then_some(())
    });
}

#[test]
fn a_full_node_says_so_and_still_answers_its_administrator() {
    let world =
        World::start(options().configure(|_, config| config.clients.connections_max = Some(8)));
    let held = world
        .connect(0, &world.cluster.player_token("ann"))
        .unwrap();
    let idle: Vec<_> = (0..8)
        .map(|_| TcpStream::connect(world.cluster.address(0)).unwrap())
        .collect();
    assert!(matches!(
        close_reason(open(&world)),
        CloseReason::OverLimit(_)
    ));
    let player = world
        .stranger(0)
        .with_token(&world.cluster.player_token("bob"));
    assert_eq!(
        refusal(player.call("buy", json!(["stall"]))),
        (429, "over_limit".into())
    );
    assert!(
        world
            .stranger(0)
            .with_token(&world.cluster.admin_token())
            .status()
            .unwrap()
            .connections_refused
            >= 2
    );
    drop((held, idle));
    world
        .connect(0, &world.cluster.player_token("bob"))
        .unwrap();
}

/// Their requests never end, so they take all of the room in which a full node reads requests.
#[test]
fn a_full_node_answers_its_administrator_behind_a_crowd_that_it_is_refusing() {
    let world =
        World::start(options().configure(|_, config| config.clients.connections_max = Some(8)));
    let connect = |cookie_bytes: usize| {
        let mut socket = TcpStream::connect(world.cluster.address(0)).unwrap();
        let cookie = "a".repeat(cookie_bytes);
        _ = write!(socket, "GET /health HTTP/1.1\r\ncookie: {cookie}");
        // Any faster, and threads of low priority would serve them, which a busy machine can starve.
        std::thread::sleep(Duration::from_millis(5));
        socket
    };
    let _crowd = Vec::from_iter([[40_000; 110], [10; 110]].concat().into_iter().map(connect));
    let admin = world.stranger(0).with_token(&world.cluster.admin_token());
    admin.status().unwrap();
}

#[test]
fn a_client_that_stops_reading_is_dropped_and_can_read_why() {
    let world = World::start(options());
    let mut stalled = open(&world);
    stalled
        .send(hello(
            VERSION,
            world.cluster.admin_token(),
            Some("SELECT * FROM secret"),
        ))
        .unwrap();
    stalled.read().unwrap();
    let (admin, mut first) = (world.cluster.admin(0), 0);
    let mut write = || {
        first += 100;
        admin
            .call("hide", json!([first, 100, "x".repeat(1000)]))
            .unwrap();
    };
    // A socket that has only just filled may be reading a burst.
    (0..6).for_each(|_| write());
    std::thread::sleep(std::time::Duration::from_secs(4));
    let status = eventually("the eviction", || {
        write();
        admin.status().ok().filter(|status| status.evictions == 1)
    });
    assert!(status.outbox_bytes_max <= 1 << 20);
    assert_eq!(close_reason(stalled), CloseReason::Lagging);
}

#[test]
fn a_drain_does_not_wait_for_a_client_whose_socket_is_full() {
    let world = World::start(options());
    let (admin, token) = (world.cluster.admin(0), world.cluster.admin_token());
    for first in (0..100).map(|n| n * 100) {
        (admin.call("hide", json!([first, 100, "x".repeat(1000)]))).unwrap();
    }
    let mut stalled = open(&world);
    (stalled.send(hello(VERSION, token, Some("SELECT * FROM secret")))).unwrap();
    // Each count finds less of the snapshot, until the socket is full.
    let mut held = 0;
    eventually("a full socket", || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        let before = std::mem::replace(&mut held, admin.status().unwrap().outbox_bytes);
        (held > 1 << 20 && held.abs_diff(before) < 1000).then_some(())
    });
    (admin.post::<serde_json::Value>("/v1/admin/drain", &json!({}))).unwrap();
    eventually("the drain", || {
        admin.status().ok().filter(|it| it.clients == 0)
    });
    // A socket that had lingered to its end would have lost its last frame.
    assert!(matches!(close_reason(stalled), CloseReason::Unavailable(_)));
}
