//! A wire under TLS, against the library's own blocking stream.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use worldkeep_auth::WorldKeys;
use worldkeep_auth::tls::PeerTls;
use worldkeep_net::{PendingWrite, Scratch, Wire};

const PATIENCE: Duration = Duration::from_secs(60);

/// A busy link uses up its keys about once an hour.
#[test]
fn echoes_past_the_librarys_buffers_survive_new_keys_and_end_with_the_session() {
    let directory = tempfile::tempdir().unwrap();
    let tls = PeerTls::new(&WorldKeys::create(&directory.path().join("keys")).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut far = StreamOwned::new(ClientConnection::new(tls.dial, tls.name).unwrap(), far);
    let peer = std::thread::spawn(move || {
        for length in [1, 300_000, 16_384, 1, 5 << 20] {
            let sent: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let mut echoed = vec![0; length];
            far.write_all(&sent).unwrap();
            far.read_exact(&mut echoed).unwrap();
            assert!(echoed == sent);
            far.conn.refresh_traffic_keys().unwrap();
        }
        far.conn.send_close_notify();
        far.flush().unwrap();
        // The socket stays open until the wire has noticed.
        far
    });

    let (mut socket, _) = listener.accept().unwrap();
    let mut session = ServerConnection::new(tls.accept).unwrap();
    session.complete_io(&mut socket).unwrap();
    session.refresh_traffic_keys().unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut wire = Wire::new(socket, Some(session.into()));
    let (mut scratch, start) = (Scratch::new(64 << 10), Instant::now());
    while let Ok(received) = wire.read(&mut scratch) {
        let bytes = received.bytes.to_vec();
        wire.send(&bytes, &mut scratch).unwrap();
        wire.flush().unwrap();
        assert!(start.elapsed() < PATIENCE);
        std::thread::yield_now();
    }
    peer.join().unwrap();
}

#[test]
fn a_shared_buffer_waits_uncopied_and_keeps_its_place_in_the_stream() {
    let directory = tempfile::tempdir().unwrap();
    let tls = PeerTls::new(&WorldKeys::create(&directory.path().join("keys")).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for is_encrypted in [false, true] {
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        far.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut dialled = ClientConnection::new(tls.dial.clone(), tls.name.clone()).unwrap();
        let (may_read, is_told) = std::sync::mpsc::channel();
        let peer = std::thread::spawn(move || {
            let mut far: Box<dyn Read> = if is_encrypted {
                dialled.complete_io(&mut far).unwrap();
                Box::new(StreamOwned::new(dialled, far))
            } else {
                Box::new(far)
            };
            is_told.recv().unwrap();
            let mut all = Vec::new();
            far.read_to_end(&mut all).unwrap();
            all
        });

        let (mut socket, _) = listener.accept().unwrap();
        let session = is_encrypted.then(|| {
            let mut session = ServerConnection::new(tls.accept.clone()).unwrap();
            session.complete_io(&mut socket).unwrap();
            session.into()
        });
        socket.set_nonblocking(true).unwrap();
        let (mut wire, mut scratch) = (Wire::new(socket, session), Scratch::new(1024));
        wire.limit_send_buffer(64 << 10).unwrap();
        let shared = Bytes::from_iter((0..16 << 20).map(|at| (at % 251) as u8));
        wire.send(b"first", &mut scratch).unwrap();
        (wire.send_shared(Buf::chain(&b"head"[..], shared.clone()))).unwrap();
        wire.send(b"last", &mut scratch).unwrap();
        wire.end_tls(&mut scratch).unwrap();
        assert!(wire.unsent_bytes() > 0 && !shared.is_unique());

        may_read.send(()).unwrap();
        let start = Instant::now();
        while wire.unsent_bytes() > 0 {
            wire.flush().unwrap();
            assert!(start.elapsed() < PATIENCE);
            std::thread::yield_now();
        }
        wire.finish_writing().unwrap();
        assert!(shared.is_unique());
        assert!(peer.join().unwrap() == [b"firsthead", &shared[..], b"last"].concat());
    }
}

fn shake_hands() -> (TcpStream, ClientConnection, TcpStream, ServerConnection) {
    let directory = tempfile::tempdir().unwrap();
    let tls = PeerTls::new(&WorldKeys::create(&directory.path().join("keys")).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut far_session = ClientConnection::new(tls.dial, tls.name).unwrap();
    let peer = std::thread::spawn(move || {
        far_session.complete_io(&mut far).unwrap();
        (far, far_session)
    });
    let (mut socket, _) = listener.accept().unwrap();
    let mut session = ServerConnection::new(tls.accept).unwrap();
    session.complete_io(&mut socket).unwrap();
    let (far, far_session) = peer.join().unwrap();
    (far, far_session, socket, session)
}

#[test]
fn part_of_a_record_is_a_sign_of_life() {
    let (mut far, mut far_session, socket, session) = shake_hands();
    let mut record = Vec::new();
    far_session.writer().write_all(&[7; 10_000]).unwrap();
    far_session.write_tls(&mut record).unwrap();
    far.write_all(&record[..5_000]).unwrap();

    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let (mut wire, mut scratch) = (
        Wire::new(socket, Some(session.into())),
        Scratch::new(64 << 10),
    );
    let received = wire.read(&mut scratch).unwrap();
    assert!(received.bytes.is_empty() && received.is_sign_of_life);
}

#[test]
fn text_that_came_with_the_handshake_is_a_sign_of_life_though_the_socket_is_empty() {
    let (mut far, mut far_session, mut socket, mut session) = shake_hands();
    far_session.writer().write_all(b"early").unwrap();
    far_session.write_tls(&mut far).unwrap();
    while session
        .process_new_packets()
        .unwrap()
        .plaintext_bytes_to_read()
        == 0
    {
        session.read_tls(&mut socket).unwrap();
    }
    socket.set_nonblocking(true).unwrap();
    let mut wire = Wire::new(socket, Some(session.into()));
    let mut scratch = Scratch::new(64 << 10);
    let received = wire.read(&mut scratch).unwrap();
    assert!(received.bytes == b"early" && received.is_sign_of_life);
}

/// As a session thread does, it sends only until the wire is known to be full.
#[test]
fn writes_that_another_thread_performs_keep_their_places_however_full_the_socket_is() {
    let (far, far_session, socket, session) = shake_hands();
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut wire = Wire::new(socket, Some(session.into()));
    wire.limit_send_buffer(4 << 10).unwrap();
    let (may_read, is_told) = std::sync::mpsc::channel();
    let peer = std::thread::spawn(move || {
        let (mut far, mut all) = (StreamOwned::new(far_session, far), Vec::new());
        while is_told.recv().is_ok() && (&mut far).take(9000).read_to_end(&mut all).is_ok() {}
        far.read_to_end(&mut all).unwrap();
        all
    });
    let (pending, to_perform) = std::sync::mpsc::channel::<PendingWrite>();
    let helper = std::thread::spawn(move || to_perform.iter().for_each(|it| it.perform()));

    let (mut random, mut scratch) = (fastrand::Rng::with_seed(1), Scratch::new(1024));
    let (mut all, mut times_full, start) = (Vec::new(), 0, Instant::now());
    while times_full < 200 && all.len() < 20 << 20 {
        let bytes = Vec::from_iter((0..random.usize(1..2000)).map(|_| random.u8(..)));
        all.extend_from_slice(&bytes);
        match random.u8(..10) {
            0 => wire.send(&bytes, &mut scratch).unwrap(),
            1 => wire.send_shared(Bytes::from(bytes)).unwrap(),
            _ => (wire.send_later(&bytes, &mut scratch).unwrap().into_iter())
                .for_each(|write| pending.send(write).unwrap()),
        }
        assert!(wire.unsent_bytes() < 5000, "it took too long to notice");
        times_full += u32::from(wire.unsent_bytes() > 0);
        while wire.unsent_bytes() > 0 {
            may_read.send(()).unwrap();
            wire.flush().unwrap();
            assert!(start.elapsed() < PATIENCE);
            std::thread::sleep(Duration::from_micros(100));
        }
    }
    assert!(times_full > 0);
    drop((may_read, pending));
    wire.end_tls(&mut scratch).unwrap();
    while wire.unsent_bytes() > 0 {
        wire.flush().unwrap();
    }
    helper.join().unwrap();
    assert!(peer.join().unwrap() == all);
}

/// The wire's thread has marked its client as blocked, and lifts that only when it flushes those bytes itself.
#[test]
fn a_late_pending_write_leaves_refused_bytes_to_the_wires_own_thread() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    far.set_read_timeout(Some(PATIENCE)).unwrap();
    let (socket, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    let (mut wire, mut scratch) = (Wire::new(socket, None), Scratch::new(1024));

    let late = wire.send_later(&[0], &mut scratch).unwrap().unwrap();
    let mut sent = 1;
    while wire.unsent_bytes() == 0 {
        wire.send(&[0; 4096], &mut scratch).unwrap();
        sent += 4096;
    }
    let refused = wire.unsent_bytes();
    far.read_exact(&mut vec![0; sent - refused]).unwrap();
    late.perform();
    assert_eq!(wire.unsent_bytes(), refused);
}
