//! The processor time that a frame costs a thread of many clients, with and without sockets.
//!
//!     cargo bench -p worldkeep-client -- [CLIENTS]
//!
//! Each client sees 400 rows. A frame is five transactions that each move a row, and one of them
//! also takes a row out of view and brings another in: about Emberfall's mix at its peak.
//! Frames are packed, unless `PLAIN` is set.

#[path = "../tests/all/frames.rs"]
mod frames;

use cpu_time::ThreadTime;
use frames::{Frame, shape, welcome};
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::Duration;
use tungstenite::Message;
use worldkeep_client::schema::{Codec, Moment, Row};
use worldkeep_client::{Client, Config, Event, Pool, SocketOptions};
use worldkeep_protocol::packed::{Layouts, Packer, Room};

const ROWS: u32 = 400;
const ROUNDS: u32 = 200;
const TRANSACTIONS: u32 = 5;
/// Clients follow different scripts, so that the processor cannot learn one by heart.
const SCRIPTS: usize = 61;

#[derive(Clone, Codec, Row)]
#[row(table = "avatar")]
struct Avatar {
    #[key]
    id: u32,
    cell: (i16, i16),
    x: i32,
    y: i32,
    hit_points: u16,
}

/// As an earlier release might have had it.
#[derive(Clone, Codec, Row)]
#[row(table = "avatar")]
struct OlderAvatar {
    y: u32,
    x: u32,
    #[key]
    id: u16,
    cell: (i8, i8),
}

fn avatar(id: u32, x: i32) -> Avatar {
    Avatar {
        id: 20_000 + id,
        cell: (40, 50),
        x,
        y: x,
        hit_points: 100,
    }
}

/// The snapshot, then a frame for each round.
fn script(seed: usize) -> Vec<Vec<u8>> {
    let (table, mut random) = (shape::<Avatar>(1), fastrand::Rng::with_seed(seed as u64));
    let rows = (0..ROWS).fold(Frame::default(), |rows, id| {
        rows.insert(&table, &avatar(id, 0))
    });
    let greeting = Frame::from(0).message(welcome(1, 1, 0));
    let mut frames = vec![
        greeting
            .block(0, true, std::slice::from_ref(&table), rows)
            .0,
    ];
    for round in 0..ROUNDS {
        let mut frame = Frame::from((round * TRANSACTIONS).into());
        for _ in 0..TRANSACTIONS {
            let id = round + random.u32(1..ROWS);
            let moved = avatar(id, random.i32(1..300_000));
            frame = frame
                .transaction(1, &[7; 4])
                .update(&table, &avatar(id, 0), &moved);
        }
        let frame = frame.delete(&table, &avatar(round, 0));
        frames.push(frame.insert(&table, &avatar(round + ROWS, 0)).0);
    }
    let (layouts, mut packer) = (Layouts::new(&[table]), Packer::default());
    let room = &mut Room::default();
    for frame in frames
        .iter_mut()
        .filter(|_| std::env::var_os("PLAIN").is_none())
    {
        *frame = packer.pack(frame, &layouts, room).to_vec();
    }
    frames
}

fn config(node: String) -> Config {
    let mut config = Config::new([node]).table::<Avatar>();
    config.silence_max = Duration::from_secs(60);
    config
}

fn count(changes: &mut usize, event: Event<'_>) {
    match event {
        Event::Update(update) => *changes += update.changes.len(),
        Event::Disconnected { reason, .. } => panic!("{reason}"),
        _ => {}
    }
}

fn changes_after(rounds: u32, clients: usize) -> usize {
    (ROWS + rounds * (TRANSACTIONS + 2)) as usize * clients
}

fn without_sockets(config: Config, scripts: &[Vec<Vec<u8>>], order: &[usize]) -> Duration {
    let mut changes = 0;
    let mut handler = |_: &mut Client, event: Event<'_>| count(&mut changes, event);
    let mut clients: Vec<_> = order.iter().map(|_| Client::new(config.clone())).collect();
    for (client, script) in clients.iter_mut().zip(scripts.iter().cycle()) {
        client.poll(Moment(0), &mut handler);
        client.connected(Moment(0));
        client.poll(Moment(0), &mut handler);
        client.received(Moment(0), &script[0], &mut handler);
    }
    let started = ThreadTime::now();
    for (round, &at) in (1..=ROUNDS).flat_map(|round| order.iter().map(move |at| (round, at))) {
        clients[at].received(
            Moment(0),
            &scripts[at % SCRIPTS][round as usize],
            &mut handler,
        );
    }
    assert_eq!(changes, changes_after(ROUNDS, order.len()));
    started.elapsed()
}

/// Each round is written before it is read, so the time is the reader's alone, and no two frames
/// share a system call.
fn with_sockets(scripts: &[Vec<Vec<u8>>], order: &[usize]) -> Duration {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = config(listener.local_addr().unwrap().to_string());
    let (sender, accepted) = mpsc::channel();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            stream.set_nodelay(true).unwrap();
            let small = tungstenite::protocol::WebSocketConfig::default().read_buffer_size(512);
            let mut socket = tungstenite::accept_with_config(stream, Some(small)).unwrap();
            socket.read().unwrap();
            sender.send(socket).unwrap();
        }
    });
    let (mut pool, mut sockets) = (Pool::new().unwrap(), Vec::new());
    for added in 1..=order.len() {
        pool.add(Client::new(config.clone()), SocketOptions::default())
            .unwrap();
        while sockets.len() < added {
            pool.poll(Duration::ZERO, |_, _, _| {}).unwrap();
            sockets.extend(accepted.try_iter());
        }
    }
    let (mut changes, mut spent) = (0, Duration::ZERO);
    for round in 0..=ROUNDS {
        for &at in order {
            let frame = scripts[at % SCRIPTS][round as usize].clone();
            sockets[at].send(Message::Binary(frame.into())).unwrap();
        }
        let started = ThreadTime::now();
        while changes < changes_after(round, order.len()) {
            pool.poll(Duration::ZERO, |_, _, event| count(&mut changes, event))
                .unwrap();
        }
        spent += started.elapsed() * u32::from(round > 0);
    }
    spent
}

/// With a budget of 2 ms, while 200,000 rows come and are then all replaced.
fn longest_poll_in_snapshots() -> Duration {
    let (mut client, table) = (Client::new(config("nowhere".into())), shape::<Avatar>(1));
    let (mut ignore, mut longest) = (|_: &mut Client, _: Event<'_>| {}, Duration::ZERO);
    client.poll(Moment(0), &mut ignore);
    client.connected(Moment(0));
    client.poll(Moment(0), &mut ignore);
    for (x, start) in [
        (1, Frame::from(0).message(welcome(1, 1, 0))),
        (2, Frame::from(0)),
    ] {
        let rows = (0..200_000).fold(Frame::default(), |rows, id| {
            rows.insert(&table, &avatar(id, x))
        });
        let mut rest = Some(start.block(0, true, std::slice::from_ref(&table), rows).0);
        while let Some(frame) = rest {
            let started = ThreadTime::now();
            let is_late = || started.elapsed() >= Duration::from_millis(2);
            rest = client.received_within(Moment(0), &frame, &mut ignore, is_late);
            longest = longest.max(started.elapsed());
        }
    }
    assert_eq!(client.cache().row_count(), 200_000);
    longest
}

fn main() {
    let clients = std::env::args()
        .find_map(|argument| argument.parse().ok())
        .unwrap_or(400);
    let scripts: Vec<_> = (0..SCRIPTS).map(script).collect();
    let mut order: Vec<_> = (0..clients).collect();
    fastrand::Rng::with_seed(0).shuffle(&mut order);
    let config = config("nowhere".into());
    for (name, spent) in [
        (
            "without_sockets",
            without_sockets(config.clone(), &scripts, &order),
        ),
        (
            "older_bindings",
            without_sockets(config.table::<OlderAvatar>(), &scripts, &order),
        ),
        ("with_sockets", with_sockets(&scripts, &order)),
    ] {
        let frame = spent.as_secs_f64() / (f64::from(ROUNDS) * clients as f64);
        let rate = f64::from(TRANSACTIONS) / frame;
        println!(r#"{{"name": "caches/rust/{name}", "value": {rate:.0}, "unit": "deliveries/s"}}"#);
    }
    let ms = longest_poll_in_snapshots().as_secs_f64() * 1e3;
    println!(r#"{{"name": "caches/rust/snapshot/longest_poll", "value": {ms:.2}, "unit": "ms"}}"#);
}
