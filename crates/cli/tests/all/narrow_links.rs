//! What a node does so that a client on a narrow link keeps hearing from it.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use serde_json::json;
use worldkeep_client::{Config, Connection};
use worldkeep_config::Encryption;
use worldkeep_protocol::{ClientMessage, Features, Hello, PATH, Parts, QueryId};
use worldkeep_schema::{Codec, Reader};

use crate::world::{PATIENCE, World, options};

const SECRETS: &str = "SELECT * FROM secret";
/// Of a part or a TLS record, with what leads or seals it.
const SHORT_BYTES_MAX: usize = (4 << 10) + 32;

/// Commits 60 kB of this letter.
fn hide(world: &World, first: u64, letter: &str) {
    let arguments = json!([first, 60, letter.repeat(1000)]);
    world.cluster.admin(0).call("hide", arguments).unwrap();
}

#[test]
fn a_client_that_asks_gets_snapshots_and_long_transactions_in_short_parts() {
    for (query, features) in [
        ("", Features::default()),
        ("", Features::SHORT_PARTS),
        ("datagrams=1", Features::SHORT_PARTS),
    ] {
        let world = World::start(options());
        hide(&world, 0, "x");
        let stream = TcpStream::connect(world.cluster.address(0)).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let url = format!("{}{PATH}?{query}", world.cluster.urls()[0]);
        let mut socket = tungstenite::client(url, stream).unwrap().0;
        let hello = Hello {
            features,
            queries: vec![(QueryId(0), SECRETS.into())],
            ..Hello::new(world.cluster.admin_token())
        };
        (socket.send(ClientMessage::Hello(hello).to_bytes().into())).unwrap();
        let has_path = !query.is_empty();
        if has_path {
            socket.read().expect("the path's keys");
        }
        let mut parts = Parts::default();
        let mut next_count_of = |letter: u8| {
            let message = socket.read().unwrap().into_data();
            assert!(!features.has(Features::SHORT_PARTS) || message.len() <= SHORT_BYTES_MAX);
            let mut message = Reader::new(&message);
            if has_path {
                <(u64, u64)>::decode(&mut message).expect("a position and a length");
            }
            let frame = parts.join(message.rest()).unwrap().unwrap_or_default();
            frame.iter().filter(|&&byte| byte == letter).count()
        };
        let mut count = 0;
        while count < 60_000 {
            count += next_count_of(b'x');
        }
        hide(&world, 100, "y");
        while next_count_of(b'y') < 60_000 {}
    }
}

#[test]
fn tls_records_are_short() {
    let world = World::start(options().configure(|_, it| it.clients.tls = Encryption::On));
    hide(&world, 0, "x");
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("wss://{}", relay.local_addr().unwrap());
    let mut node = TcpStream::connect(world.cluster.address(0)).unwrap();
    let (seen, lengths) = mpsc::channel();
    std::thread::spawn(move || -> std::io::Result<()> {
        let mut client = relay.accept()?.0;
        let (mut from, mut to) = (client.try_clone()?, node.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        loop {
            let mut record = vec![0; 5];
            node.read_exact(&mut record)?;
            let length = usize::from(u16::from_be_bytes([record[3], record[4]]));
            record.resize(5 + length, 0);
            node.read_exact(&mut record[5..])?;
            _ = seen.send(length);
            client.write_all(&record)?;
        }
    });
    let mut config = Config::new([url]).token(world.cluster.admin_token());
    config.silence_max = PATIENCE;
    let mut connection =
        Connection::connect_with(config, world.socket_options(), PATIENCE).unwrap();
    connection.subscribe(SECRETS).unwrap();
    let lengths = Vec::from_iter(lengths.try_iter());
    assert!(lengths.iter().sum::<usize>() > 60_000);
    assert!(lengths.iter().all(|&length| length <= SHORT_BYTES_MAX));
}
