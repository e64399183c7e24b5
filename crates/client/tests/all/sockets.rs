//! The pool over loopback, against tungstenite's server.

use crate::frames::{Frame, welcome};
use crate::harness::{Hero, Pay, hero, heroes, schema};
use crate::later_versions::{Open, releases};
use rustls::pki_types::PrivateKeyDer;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};
use tungstenite::Message;
use worldkeep_client::protocol::{
    Action, ClientMessage, Fallback, Found, Move, NodeId, Origin, ServerMessage,
};
use worldkeep_client::schema::{Call, CallId, Codec, Offset, Outcome, Reader, Refusal, Type};
use worldkeep_client::{
    Client, Conditions, Config, Connection, Error, Event, Pool, SocketOptions, Status, Trust,
};

/// Enough for a snapshot of many reads and many TLS records.
const ROWS: u32 = 100_000;
const PATIENCE: Duration = Duration::from_secs(30);

/// Sends a snapshot once it has had a Hello and the answer to a ping.
fn serve(stream: impl Read + Write) -> Option<()> {
    let mut socket = tungstenite::accept(stream).ok()?;
    socket.read().ok()?;
    socket.send(Message::Ping("there?".into())).ok()?;
    assert_eq!(socket.read().ok()?, Message::Pong("there?".into()));
    let shape = heroes();
    let rows = (0..ROWS).fold(Frame::default(), |rows, id| {
        rows.insert(&shape, &hero(id, id))
    });
    let frame = Frame::from(0)
        .message(welcome(1, 1, 0))
        .block(5, true, &[shape], rows);
    socket.send(Message::Binary(frame.0.into())).ok()?;
    socket.read().ok().map(drop)
}

fn node(tls: Option<Arc<rustls::ServerConfig>>) -> Config {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let scheme = if tls.is_some() { "wss" } else { "ws" };
    let url = format!(
        "{scheme}://localhost:{}",
        listener.local_addr().unwrap().port()
    );
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let session = tls
                .clone()
                .map(|tls| rustls::ServerConnection::new(tls).unwrap());
            std::thread::spawn(move || match session {
                Some(session) => serve(rustls::StreamOwned::new(session, stream)),
                None => serve(stream),
            });
        }
    });
    let mut config = Config::new([url]).table::<Hero>();
    config.silence_max = PATIENCE;
    config
}

fn poll_until(pool: &mut Pool, done: impl Fn(&Pool) -> bool) {
    let started = Instant::now();
    while !done(pool) {
        assert!(started.elapsed() < PATIENCE);
        let step = pool.poll(Duration::from_millis(10), |_, _, event| {
            assert!(!matches!(event, Event::Disconnected { .. }), "{event:?}");
        });
        step.unwrap();
    }
}

#[test]
fn clients_that_are_stalled_or_cut_off_hold_nobody_up_and_then_catch_up() {
    let (config, mut pool) = (node(None), Pool::new().unwrap());
    let slow_link = Conditions {
        round_trip: Duration::from_millis(20),
        kbit_per_second: Some(50_000),
        black_hole: false,
    };
    let cut_off = Conditions {
        black_hole: true,
        ..slow_link
    };
    let [plain, shaped, cut, stalled] = [
        SocketOptions::default(),
        SocketOptions {
            conditions: slow_link,
            ..Default::default()
        },
        SocketOptions {
            conditions: cut_off,
            ..Default::default()
        },
        SocketOptions {
            receive_buffer_bytes: Some(4096),
            ..Default::default()
        },
    ]
    .map(|options| pool.add(Client::new(config.clone()), options).unwrap());
    let is_full = |pool: &Pool, id| pool.client(id).cache().row_count() == ROWS as usize;

    pool.set_reading(stalled, false);
    poll_until(&mut pool, |pool| {
        is_full(pool, plain) && is_full(pool, shaped)
    });
    assert_eq!(
        [cut, stalled].map(|id| pool.client(id).bytes_received()),
        [0, 0]
    );

    pool.set_reading(stalled, true);
    pool.set_conditions(cut, Conditions::default());
    poll_until(&mut pool, |pool| {
        is_full(pool, cut) && is_full(pool, stalled)
    });

    pool.client_mut(shaped).close();
    poll_until(&mut pool, |pool| {
        pool.client(shaped).status() == Status::Stopped
    });
}

#[test]
fn the_first_attempt_at_a_move_waits_for_the_next_nodes_name() {
    let [first, next] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let url = |it: &TcpListener| format!("localhost:{}", it.local_addr().unwrap().port());
    let mut config = Config::new([url(&first), url(&next)]).table::<Hero>();
    (config.preferred_node, config.silence_max) = (Some(0), 2 * PATIENCE);
    std::thread::spawn(move || {
        let mut socket = tungstenite::accept(first.accept().unwrap().0).unwrap();
        socket.read().unwrap();
        let (nodes, is_urgent) = (Vec::new(), true);
        let frame = (Frame::from(0).message(welcome(1, 1, 0)))
            .block(5, true, &[heroes()], Frame::default())
            .message(ServerMessage::Move(Move { nodes, is_urgent }));
        socket.send(Message::Binary(frame.0.into())).unwrap();
        while socket.read().is_ok() {}
    });
    let next = std::thread::spawn(move || next.accept());
    let mut pool = Pool::new().unwrap();
    (pool.add(Client::new(config), SocketOptions::default())).unwrap();
    poll_until(&mut pool, |_| next.is_finished());
}

#[test]
fn clients_that_wait_to_ask_about_their_node_still_get_its_frames() {
    const CLIENTS: usize = 40;
    let [first, next] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let url = |it: &TcpListener| format!("ws://{}", it.local_addr().unwrap());
    let mut config = Config::new([url(&first), url(&next)]).table::<Hero>();
    (config.preferred_node, config.silence_max) = (Some(0), 2 * PATIENCE);
    let mut pool = Pool::new().unwrap();
    let ids = [(); CLIENTS]
        .map(|()| (pool.add(Client::new(config.clone()), SocketOptions::default())).unwrap());
    let node = std::thread::spawn(move || {
        [(); CLIENTS].map(|()| {
            let mut socket = tungstenite::accept(first.accept().unwrap().0).unwrap();
            socket.read().unwrap();
            socket
        })
    });
    poll_until(&mut pool, |_| node.is_finished());
    let mut sockets = node.join().unwrap();
    let mut tell_all = |frame: Frame| {
        for socket in &mut sockets {
            socket
                .send(Message::Binary(frame.0.clone().into()))
                .unwrap();
            await_delivery(socket.get_ref());
        }
    };
    tell_all(Frame::from(0).message(welcome(1, 1, 0)).block(
        5,
        true,
        &[heroes()],
        Frame::default(),
    ));
    poll_until(&mut pool, |pool| {
        ids.iter()
            .all(|&id| pool.client(id).status() == Status::Live)
    });
    tell_all(Frame::from(5).message(ServerMessage::Fallback(Fallback {
        own: NodeId(7),
        silence_ms: 100,
        nodes: Vec::new(),
    })));
    // Such a poll lets one client in the line take a step.
    next.set_nonblocking(true).unwrap();
    while next.accept().is_err() {
        pool.poll_within(Duration::ZERO, |_, _, _| {}).unwrap();
        std::thread::sleep(Duration::from_millis(20));
    }
    tell_all(Frame::from(5).message(ServerMessage::Progress(Offset(6))));
    pool.poll_within(Duration::ZERO, |_, _, _| {}).unwrap();
    assert_eq!(ids.map(|id| pool.client(id).offset()), [Offset(6); CLIENTS]);
}

#[test]
fn tls_needs_a_trusted_certificate() {
    let certify = || rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (ours, strangers) = (certify(), certify());
    let key = PrivateKeyDer::Pkcs8(ours.signing_key.serialize_der().into());
    #[allow(deprecated, reason = "the same provider as the client's")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let server = rustls::ServerConfig::builder_with_provider(provider);
    let server = server
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth();
    let config = node(Some(
        server
            .with_single_cert(vec![ours.cert.der().clone()], key)
            .unwrap()
            .into(),
    ));
    let trusting = |pem: String| SocketOptions {
        trust: Some(Trust::from_pem(pem.as_bytes()).unwrap()),
        ..Default::default()
    };

    let connection = Connection::connect_with(config.clone(), trusting(ours.cert.pem()), PATIENCE);
    assert_eq!(
        connection.unwrap().cache().table::<Hero>().get(&7),
        Some(&hero(7, 7))
    );

    let options = trusting(strangers.cert.pem());
    let mut wary = Connection::start(Client::new(config), options, PATIENCE).unwrap();
    let mut failure = None;
    while failure.is_none() {
        let polled = wary.poll(PATIENCE, |_, event| match event {
            Event::Disconnected { reason, .. } => failure = Some(reason.to_string()),
            other => panic!("unexpected {other:?}"),
        });
        polled.unwrap();
    }
    assert!(failure.unwrap().contains("certificate"));
}

#[test]
fn bad_addresses_fail_at_once() {
    let connect = |nodes: &[&str]| Connection::connect(Config::new(nodes)).map(drop);
    assert!(matches!(connect(&[]), Err(Error::NoNodes)));
    assert!(matches!(
        connect(&["ftp://localhost"]),
        Err(Error::Address { .. })
    ));
}

#[test]
fn a_listener_that_panics_keeps_no_event_from_the_handler() {
    let client = Client::new(node(None));
    let mut connection = Connection::start(client, SocketOptions::default(), PATIENCE).unwrap();
    connection.on_event(|_, _| panic!("a slip"));
    let (started, mut panics, mut seen) = (Instant::now(), 0, Vec::new());
    while panics < 2 {
        assert!(started.elapsed() < PATIENCE);
        let note = |_: &mut Client, event: Event<'_>| match event {
            Event::Update(update) => seen.push(update.changes.of::<Hero>().len()),
            _ => seen.push(0),
        };
        let poll = || connection.poll(Duration::from_millis(10), note).unwrap();
        panics += usize::from(catch_unwind(AssertUnwindSafe(poll)).is_err());
    }
    assert_eq!(seen, [0, ROWS as usize]);
}

/// Gives `pay` a new id once it is told to, and reports back. Behind a backlog it holds the schema
/// until it is asked something, as a node with a full socket would.
fn publishing_node(listener: TcpListener, backlog: usize, steps: &Barrier) -> Option<()> {
    let mut socket = tungstenite::accept(listener.accept().ok()?.0).ok()?;
    socket.get_ref().set_nodelay(true).ok()?;
    socket.read().ok()?;
    let greeting = Frame::from(0)
        .message(welcome(1, 1, 0))
        .message(schema(7, Type::U32))
        .block(5, true, &[], Frame::default());
    socket.send(Message::Binary(greeting.0.into())).ok()?;
    steps.wait();
    let published = || Frame::from(5).message(schema(8, Type::U32));
    let news = match backlog {
        0 => published(),
        _ => (0..backlog).fold(Frame::from(5), |it, _| it.message(ServerMessage::Term(1))),
    };
    socket.send(Message::Binary(news.0.into())).ok()?;
    steps.wait();
    loop {
        let answer = match ClientMessage::from_bytes(&socket.read().ok()?.into_data()).ok()? {
            ClientMessage::Lookup(request) => published().message(ServerMessage::Found {
                request,
                found: Found::Gone,
                origin: Origin {
                    call: None,
                    mark: 0,
                },
            }),
            ClientMessage::Request(request) => match request.action {
                Action::Call {
                    call: CallId(8), ..
                } => Frame::from(5).transaction(1, &[]).committed(),
                _ => Frame::from(5).outcome(1, Outcome::Refused(Refusal::UnknownCall)),
            },
            _ => continue,
        };
        socket.send(Message::Binary(answer.0.into())).ok()?;
    }
}

#[test]
fn a_call_after_a_pause_goes_by_a_schema_that_came_meanwhile() {
    for backlog in [0, 8000] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = Config::new([format!("ws://{}", listener.local_addr().unwrap())]);
        config.silence_max = PATIENCE;
        let steps = Arc::new(Barrier::new(2));
        let nodes_steps = steps.clone();
        std::thread::spawn(move || publishing_node(listener, backlog, &nodes_steps));
        let mut connection =
            Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap();
        steps.wait();
        steps.wait();
        std::thread::sleep(Duration::from_millis(100));
        connection.call(&Pay { amount: 1 }).unwrap();
    }
}

#[test]
fn a_call_that_the_schema_lacks_is_not_sent_ahead_of_the_frames_that_have_come() {
    let schemas = [schema(7, Type::U8), schema(8, Type::U32)];
    check_that_it_awaits_the_schema(&Pay { amount: 1000 }, schemas);
}

#[test]
fn a_call_whose_result_lacks_a_field_is_not_sent_ahead_of_the_frames_that_have_come() {
    check_that_it_awaits_the_schema(&Open { count: 1 }, releases(false));
}

fn check_that_it_awaits_the_schema(made: &(impl Call + 'static), schemas: [ServerMessage; 2]) {
    for has_budget in [false, true] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = Config::new([format!("ws://{}", listener.local_addr().unwrap())]);
        config.silence_max = PATIENCE;
        let [first, second] = schemas.clone();
        let greeter = std::thread::spawn(move || {
            let mut socket = tungstenite::accept(listener.accept().unwrap().0).unwrap();
            socket.get_ref().set_nodelay(true).unwrap();
            socket.read().unwrap();
            let greeting = Frame::from(0)
                .message(welcome(1, 1, 0))
                .message(first)
                .block(5, true, &[], Frame::default());
            socket.send(Message::Binary(greeting.0.into())).unwrap();
            socket
        });
        let mut connection =
            Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap();
        let mut socket = greeter.join().unwrap();
        let burst = (0..BURST).fold(Frame::from(5), |it, _| it.transaction(1, &[]));
        let news = burst.message(second);
        socket.send(Message::Binary(news.0.into())).unwrap();
        await_delivery(socket.get_ref());
        let node =
            std::thread::spawn(move || socket.read().map(|it| (it.into_data(), socket)).unwrap());
        connection.client_mut().call(made).unwrap();
        connection.flush(|_, _| {}).unwrap();
        let started = Instant::now();
        while !node.is_finished() {
            assert!(started.elapsed() < PATIENCE);
            match has_budget {
                true => _ = connection.poll_within(Duration::ZERO, |_, _| {}).unwrap(),
                false => connection.poll(Duration::ZERO, |_, _| {}).unwrap(),
            }
        }
        let sent = ClientMessage::from_bytes(&node.join().unwrap().0).unwrap();
        let ClientMessage::Request(request) = sent else {
            panic!("{sent:?}");
        };
        let (call, arguments) = (CallId(8), made.to_bytes());
        assert_eq!(request.action, Action::Call { call, arguments });
    }
}

/// Waits until the other end's kernel has all that was written.
fn await_delivery(stream: &std::net::TcpStream) {
    #[cfg(target_os = "linux")]
    loop {
        let (socket, mut unconfirmed) = (std::os::fd::AsRawFd::as_raw_fd(stream), 0);
        // SAFETY: this request writes one `int`.
        let status = unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut unconfirmed) };
        assert_eq!(status, 0);
        if unconfirmed == 0 {
            return;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// How many transactions [`paying_node`] sends at a time.
const BURST: u64 = 10;

/// Follows its snapshot with a burst, and commits each call at the end of another. The receiver
/// hears of each call once it has been answered.
fn paying_node(length: u64) -> (Connection, mpsc::Receiver<()>) {
    paying_node_with(length, |_| {})
}

pub fn paying_node_with(length: u64, adjust: fn(&mut Config)) -> (Connection, mpsc::Receiver<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = Config::new([format!("ws://{}", listener.local_addr().unwrap())]);
    adjust(&mut config);
    config.silence_max = PATIENCE;
    let (answered, answers) = mpsc::channel();
    std::thread::spawn(move || -> Option<()> {
        let mut socket = tungstenite::accept(listener.accept().ok()?.0).ok()?;
        socket.read().ok()?;
        let burst = |frame| (0..length).fold(frame, |it: Frame, _| it.transaction(1, &[]));
        let greeting = Frame::from(0)
            .message(welcome(1, 1, 0))
            .message(schema(7, Type::U32));
        let frame = burst(greeting.block(5, true, &[], Frame::default()));
        socket.send(Message::Binary(frame.0.into())).ok()?;
        let mut offset = 5;
        loop {
            let bytes = socket.read().ok()?.into_data();
            let mut reader = Reader::new(&bytes);
            while let Ok(message) = ClientMessage::decode(&mut reader) {
                if let ClientMessage::Request(_) = message {
                    offset += length;
                    let frame = burst(Frame::from(offset)).committed();
                    socket.send(Message::Binary(frame.0.into())).ok()?;
                    answered.send(()).ok()?;
                }
            }
        }
    });
    let connection = Connection::start(Client::new(config), SocketOptions::default(), PATIENCE);
    (connection.unwrap(), answers)
}

/// Polls as a game loop does, until the handler has had one update and panicked.
fn panic_at_an_update(connection: &mut Connection) {
    let started = Instant::now();
    let slip = |_: &mut Client, event: Event<'_>| assert!(!matches!(event, Event::Update(_)));
    while catch_unwind(AssertUnwindSafe(|| connection.poll_within(PATIENCE, slip))).is_ok() {
        assert!(started.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn an_outcome_that_followed_a_panic_can_be_waited_for_once() {
    let (mut connection, _answers) = paying_node(BURST);
    let ticket = connection.client_mut().call(&Pay { amount: 1 }).unwrap();
    while connection.client().is_pending(ticket) {
        panic_at_an_update(&mut connection);
    }
    connection.wait(ticket).unwrap().result::<Pay>().unwrap();
    assert!(matches!(connection.wait(ticket), Err(Error::UnknownTicket)));
    let check = |_: &mut Client, event: Event<'_>| assert!(!matches!(event, Event::Finished(_)));
    connection.poll(Duration::ZERO, check).unwrap();
}

#[test]
fn an_outcome_can_be_waited_for_though_more_followed_the_panic_than_is_kept() {
    let length = 70_000;
    let (mut connection, _answers) = paying_node(length);
    while connection.client().offset().0 < 5 + length {
        connection.poll(PATIENCE, |_, _| {}).unwrap();
    }
    let ticket = connection.client_mut().call(&Pay { amount: 1 }).unwrap();
    let slip = |_: &mut Client, event: Event<'_>| assert!(!matches!(event, Event::Update(_)));
    while catch_unwind(AssertUnwindSafe(|| connection.poll(PATIENCE, slip))).is_ok() {}
    assert!(!connection.client().is_pending(ticket));
    connection.wait(ticket).unwrap().result::<Pay>().unwrap();
    let (mut updates, mut missed) = (0, 0);
    let count = |_: &mut Client, event: Event<'_>| match event {
        Event::Update(_) => updates += 1,
        Event::Missed(count) => missed += count,
        _ => {}
    };
    connection.poll(Duration::ZERO, count).unwrap();
    assert!(missed > 0 && updates + missed == length - 1);
}

#[test]
fn a_game_that_catches_a_panic_in_every_frame_still_sends() {
    for has_waited in [false, true] {
        let (mut connection, answers) = paying_node(BURST);
        if has_waited {
            (connection.wait_until(|client| client.offset().0 == 5 + BURST)).unwrap();
        }
        panic_at_an_update(&mut connection);
        connection.client_mut().call(&Pay { amount: 1 }).unwrap();
        panic_at_an_update(&mut connection);
        answers.recv_timeout(PATIENCE).unwrap();
    }
}

#[test]
fn nothing_more_is_read_until_the_events_after_a_panic_are_handed_over() {
    let (mut connection, answers) = paying_node(BURST);
    panic_at_an_update(&mut connection);
    connection.client_mut().call(&Pay { amount: 1 }).unwrap();
    panic_at_an_update(&mut connection);
    answers.recv_timeout(PATIENCE).unwrap();
    for _ in 1..BURST {
        panic_at_an_update(&mut connection);
    }
    assert_eq!(connection.client().offset().0, 5 + BURST);
    panic_at_an_update(&mut connection);
    assert_eq!(connection.client().offset().0, 5 + 2 * BURST);
}

#[test]
fn a_flush_applies_nothing_that_a_poll_has_left() {
    let mut pool = Pool::new().unwrap();
    let id = (pool.add(Client::new(node(None)), SocketOptions::default())).unwrap();
    while pool.client(id).identity().is_none() {
        pool.poll_within(Duration::ZERO, |_, _, _| {}).unwrap();
    }
    pool.flush(|_, _, event| panic!("{event:?}"));
    poll_until(&mut pool, |pool| pool.client(id).status() == Status::Live);
}

#[test]
fn the_time_between_polls_does_not_end_a_handshake() {
    let mut config = node(None);
    config.silence_max = Duration::from_millis(10);
    let (mut pool, started) = (Pool::new().unwrap(), Instant::now());
    let id = (pool.add(Client::new(config), SocketOptions::default())).unwrap();
    while pool.client(id).identity().is_none() {
        assert!(started.elapsed() < PATIENCE);
        pool.poll_within(Duration::ZERO, |_, _, _| {}).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_client_logs_out_before_it_has_heard_its_node() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = Config::new([listener.local_addr().unwrap().to_string()]);
    config.silence_max = PATIENCE;
    let node = std::thread::spawn(move || {
        let mut socket = tungstenite::accept(listener.accept().unwrap().0).unwrap();
        socket.read().map(|_hello| socket).unwrap()
    });
    let mut pool = Pool::new().unwrap();
    let id = (pool.add(Client::new(config), SocketOptions::default())).unwrap();
    poll_until(&mut pool, |_| node.is_finished());
    pool.client_mut(id).close();
    pool.flush(|_, _, _| {});
    let message = node.join().unwrap().read().unwrap();
    assert_eq!(message.into_data(), ClientMessage::Goodbye.to_bytes());
}

#[test]
fn a_subscription_that_timed_out_is_not_asked_for_later() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = Config::new([listener.local_addr().unwrap().to_string()]);
    config.silence_max = PATIENCE;
    let (client, options) = (Client::new(config), SocketOptions::default());
    let mut connection = Connection::start(client, options, Duration::from_millis(1)).unwrap();
    let subscribed = connection.subscribe("SELECT * FROM hero");
    assert!(matches!(subscribed, Err(Error::TimedOut(_))));
    let node = std::thread::spawn(move || {
        let mut socket = tungstenite::accept(listener.accept().unwrap().0).unwrap();
        ClientMessage::from_bytes(&socket.read().unwrap().into_data()).unwrap()
    });
    while !node.is_finished() {
        connection
            .poll(Duration::from_millis(10), |_, _| {})
            .unwrap();
    }
    assert!(matches!(node.join().unwrap(), ClientMessage::Hello(it) if it.queries.is_empty()));
}
