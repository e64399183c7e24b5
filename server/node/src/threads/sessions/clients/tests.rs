use super::*;
use crate::admission::Admission;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use worldkeep_protocol::{ClientMessage, Hello};
use worldkeep_schema::{Codec, Timestamp};
use worldkeep_sessions::{Authenticator, Config, SignedIn};

struct Witness(AtomicBool);

impl Authenticator for Witness {
    fn sign_in(&self, _: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        self.0.store(true, Ordering::Relaxed);
        Err(CloseReason::Unauthenticated(String::new()))
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "a reset may drop unread bytes")]
fn a_clients_last_message_is_read_after_a_write_has_failed() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (socket, from) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    let (poll, witness) = (mio::Poll::new().unwrap(), Arc::new(Witness(false.into())));
    let mut group = ConnectionGroup::new(0, Config::default(), witness.clone());
    let mut clients = Clients::new(poll.registry().try_clone().unwrap(), None, Share::default());
    let socket = NewSocket {
        wire: Wire::new(socket, None),
        early_bytes: Vec::new(),
        ticket: Admission::new(8, 8, Share::default())
            .admit(from.ip())
            .unwrap()
            .into(),
        seat: LiveCount::default(),
        memory: Share::default().reserve(0),
        carrier: None,
        datagram_address: None,
    };
    clients.adopt(Clock::default(), socket, &mut group);

    let message = ClientMessage::Hello(Hello::new("")).to_bytes();
    let masked_header = [0x82, 0x80 | message.len() as u8, 0, 0, 0, 0];
    client
        .write_all(&[&masked_header[..], &message].concat())
        .unwrap();
    drop(client);
    while clients.send(ConnectionSlot(0), &[0]) == Sent::Done {}
    while group.status(Moment(0)).connections > 0 {
        assert!(clients.serve(Clock::default(), &Events::with_capacity(1), &mut group));
    }
    assert!(witness.0.load(Ordering::Relaxed));
}

#[test]
fn a_session_in_the_process_gets_no_copy_of_a_shared_frame() {
    let (poll, witness) = (mio::Poll::new().unwrap(), Arc::new(Witness(false.into())));
    let mut group = ConnectionGroup::new(0, Config::default(), witness);
    let mut clients = Clients::new(poll.registry().try_clone().unwrap(), None, Share::default());
    let (frames, _unread) = tokio::sync::mpsc::unbounded_channel();
    let connection = clients.connect(Clock::default(), End::InProcess(0), &mut group);
    clients
        .in_process
        .insert(0, (connection, frames, Share::default().reserve(0)));
    let schema = Bytes::from(vec![0; 1 << 20]);
    clients.send_shared(connection, schema.clone().into());
    assert!(!schema.is_unique());
}
