//! Two ends of a link on real sockets, both driven by the test's thread.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use worldkeep_auth::WorldKeys;
use worldkeep_cluster::{Event, Lane, Peer, VoterId};
use worldkeep_config::Encryption;
use worldkeep_net::{Established, LinkSettings, Links, Mailbox};

const ONE: Peer = Peer::Voter(VoterId(1));
const TWO: Peer = Peer::Voter(VoterId(2));
const PATIENCE: Duration = Duration::from_secs(60);

struct End {
    links: Links,
    poll: Poll,
    established: Arc<Mailbox<Established>>,
    address: SocketAddr,
    is_up: bool,
    downs: usize,
    connections_made: usize,
    parts: usize,
    misdialled_by: Vec<VoterId>,
    messages: Vec<Vec<u8>>,
    from_dialled: Vec<Vec<u8>>,
}

/// On a port that is free for UDP too. A link whose UDP port is taken stays on TCP.
fn listen() -> TcpListener {
    let listeners = std::iter::repeat_with(|| worldkeep_net::listen(([127, 0, 0, 1], 0).into()));
    let has_udp = |it: &TcpListener| UdpSocket::bind(it.local_addr().unwrap()).is_ok();
    listeners.map(Result::unwrap).find(has_udp).unwrap()
}

fn pair(encryption: Encryption) -> [End; 2] {
    ends([ONE, TWO], encryption)
}

fn ends<const N: usize>(names: [Peer; N], encryption: Encryption) -> [End; N] {
    let directory = tempfile::tempdir().unwrap();
    let keys = WorldKeys::create(&directory.path().join("keys")).unwrap();
    names.map(|me| {
        let (poll, listener) = (Poll::new().unwrap(), listen());
        let (established, address) = (
            Mailbox::for_poll(&poll).unwrap(),
            listener.local_addr().unwrap(),
        );
        let (mailbox, settings) = (
            Arc::clone(&established),
            LinkSettings {
                me,
                keys: keys.clone(),
                encryption,
                listener: Some(listener),
            },
        );
        let links =
            Links::start(settings, poll.registry(), move |link| mailbox.send(link)).unwrap();
        End {
            links,
            poll,
            established,
            address,
            is_up: false,
            downs: 0,
            connections_made: 0,
            parts: 0,
            misdialled_by: Vec::new(),
            messages: Vec::new(),
            from_dialled: Vec::new(),
        }
    })
}

impl End {
    fn turn(&mut self) {
        let (mut ready, mut established) = (Events::with_capacity(16), Vec::new());
        let timeout = self
            .links
            .flush(Instant::now())
            .min(Duration::from_millis(1));
        self.established.wait_with_sockets(
            &mut self.poll,
            &mut ready,
            Some(timeout),
            &mut established,
        );
        self.connections_made += established.len();
        established
            .into_iter()
            .for_each(|link| self.links.adopt(Instant::now(), link));
        for event in self.links.read(Instant::now(), &ready) {
            match event {
                Event::LinkUp(_) => self.is_up = true,
                Event::LinkDown(_) => (self.is_up, self.downs) = (false, self.downs + 1),
                Event::Message {
                    message,
                    is_dialled,
                    ..
                } => {
                    self.from_dialled
                        .extend(is_dialled.then(|| message.to_vec()));
                    self.messages.push(message.into());
                }
                Event::Arriving(_) => self.parts += 1,
                Event::Misdialled(voter) => self.misdialled_by.push(voter),
                other => panic!("{other:?}"),
            }
        }
    }
}

fn run_until<const N: usize>(ends: &mut [End; N], done: impl Fn(&[End; N]) -> bool) {
    let start = Instant::now();
    while !done(ends) {
        assert!(start.elapsed() < PATIENCE);
        ends.iter_mut().for_each(End::turn);
    }
}

fn both_up(ends: &[End; 2]) -> bool {
    ends.iter().all(|end| end.is_up)
}

#[test]
fn bulk_arrives_in_order_and_control_overtakes_it() {
    for encryption in [Encryption::Off, Encryption::On] {
        let mut ends = pair(encryption);
        let address = ends[0].address.to_string();
        ends[1].links.dial(ONE, address);
        run_until(&mut ends, both_up);
        let sent: Vec<Vec<u8>> = [20 << 20, 1, 3, 4, 5, 262_140, 70_000]
            .map(|length| (0..length).map(|at| at as u8).collect())
            .into();
        sent.iter()
            .for_each(|message| ends[0].links.send(TWO, Lane::Bulk, message));
        ends[0].links.send(TWO, Lane::Control, b"alive");
        run_until(&mut ends, |ends| ends[1].messages.len() > sent.len());
        assert!(ends[1].messages[0] == b"alive" && ends[1].messages[1..] == sent);
        assert!(ends[1].parts > 0, "a long message shows before it is whole");
    }
}

#[test]
fn a_message_says_whether_its_sender_is_the_process_that_was_dialled() {
    let mut ends = ends([ONE, TWO, TWO], Encryption::Off);
    let addresses = ends.each_ref().map(|end| end.address.to_string());
    (ends[1..].iter_mut()).for_each(|end| end.links.dial(ONE, addresses[0].clone()));
    run_until(&mut ends, |ends| ends[0].connections_made >= 4);
    ends[0].links.dial(TWO, addresses[1].clone());
    run_until(&mut ends, |ends| {
        ends[0].connections_made >= 6 && ends.iter().all(|end| end.is_up)
    });
    for lane in [Lane::Control, Lane::Bulk] {
        ends[1].links.send(ONE, lane, b"listed");
        ends[2].links.send(ONE, lane, b"stranger");
    }
    run_until(&mut ends, |ends| ends[0].messages.len() == 4);
    assert_eq!(ends[0].from_dialled, [b"listed"; 2]);
}

#[test]
fn a_node_learns_that_a_voter_with_a_primary_dials_it_for_another() {
    for encryption in [Encryption::Off, Encryption::On] {
        let mut ends = ends([TWO, TWO, Peer::Voter(VoterId(3))], encryption);
        let address = ends[0].address.to_string();
        ends[1].links.set_has_primary(true);
        (ends[1..].iter_mut()).for_each(|end| end.links.dial(ONE, address.clone()));
        run_until(&mut ends, |ends| ends[0].misdialled_by.len() >= 6);
        assert!(ends[0].misdialled_by.iter().all(|it| *it == VoterId(2)));
        assert!(ends.iter().all(|end| !end.is_up));
    }
}

/// Passes bytes on, until `generation` moves past the one in which their connection began.
fn relay_to(target: SocketAddr, generation: Arc<AtomicUsize>) -> SocketAddr {
    let listener = listen();
    listener.set_nonblocking(false).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(target) else {
                return;
            };
            for (mut from, mut to) in [
                (near.try_clone().unwrap(), far.try_clone().unwrap()),
                (far, near),
            ] {
                let (born, generation, mut buffer) = (
                    generation.load(Ordering::SeqCst),
                    Arc::clone(&generation),
                    [0; 4096],
                );
                std::thread::spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut buffer) {
                        if generation.load(Ordering::SeqCst) == born {
                            _ = to.write_all(&buffer[..length]);
                        }
                    }
                });
            }
        }
    });
    address
}

#[test]
fn a_link_that_goes_silent_is_noticed_and_dialled_again() {
    let (mut ends, generation) = (pair(Encryption::Off), Arc::default());
    let relay = relay_to(ends[0].address, Arc::clone(&generation));
    ends[1].links.dial(ONE, relay.to_string());
    run_until(&mut ends, both_up);
    generation.fetch_add(1, Ordering::SeqCst);
    // One lane may be back before the other is found silent, so both are waited for.
    run_until(&mut ends, |ends| {
        ends[1].downs > 0 && both_up(ends) && ends.iter().all(|end| end.connections_made >= 4)
    });
    ends[1].links.send(ONE, Lane::Bulk, b"again");
    run_until(&mut ends, |ends| ends[0].messages == [b"again"]);

    ends[1].links.hang_up(ONE);
    run_until(&mut ends, |ends| ends.iter().all(|end| !end.is_up));
}

/// Passes datagrams between `target` and whoever else sends to `address`, each 15 ms late. It loses
/// one in a hundred, and all once `is_blocked` is set. Returns the count of their bytes.
fn long_relay(
    address: SocketAddr,
    target: SocketAddr,
    is_blocked: Arc<AtomicBool>,
) -> Arc<AtomicUsize> {
    let (socket, carried) = (
        UdpSocket::bind(address).unwrap(),
        Arc::<AtomicUsize>::default(),
    );
    let (sender, count) = (socket.try_clone().unwrap(), Arc::clone(&carried));
    let (hold, held) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let (mut buffer, mut dialler) = ([0; 1_500], target);
        for number in 1.. {
            let (length, from) = socket.recv_from(&mut buffer).unwrap();
            dialler = if from == target { dialler } else { from };
            let to = if from == target { dialler } else { target };
            if number % 100 != 0 && !is_blocked.load(Ordering::SeqCst) {
                let due = Instant::now() + Duration::from_millis(15);
                hold.send((due, buffer[..length].to_vec(), to)).unwrap();
            }
        }
    });
    std::thread::spawn(move || {
        for (due, datagram, to) in held {
            std::thread::sleep(due - Instant::now());
            count.fetch_add(sender.send_to(&datagram, to).unwrap(), Ordering::SeqCst);
        }
    });
    carried
}

#[test]
fn a_long_link_goes_by_datagrams_until_they_are_blocked() {
    let (mut ends, is_blocked) = (pair(Encryption::On), Arc::<AtomicBool>::default());
    let relay = relay_to(ends[0].address, Arc::default());
    let carried = long_relay(relay, ends[0].address, Arc::clone(&is_blocked));
    ends[1].links.dial(ONE, relay.to_string());
    run_until(&mut ends, both_up);
    let on_datagrams = |ends: &[End; 2]| ends.each_ref().map(|end| end.links.on_datagrams());
    let exchange = |ends: &mut [End; 2]| {
        let message = Vec::from_iter((0..30_001).map(|at| (at % 251) as u8));
        ends[0].links.send(TWO, Lane::Bulk, &message);
        ends[1].links.send(ONE, Lane::Bulk, &message);
        run_until(ends, |ends| ends.iter().all(|end| !end.messages.is_empty()));
        assert!(
            ends.iter_mut()
                .all(|end| std::mem::take(&mut end.messages) == [&message[..]])
        );
    };
    for _ in 0..20 {
        run_until(&mut ends, |ends| on_datagrams(ends) == [1, 1]);
        exchange(&mut ends);
    }
    assert!(carried.load(Ordering::SeqCst) > 20 * 2 * 30_000);
    is_blocked.store(true, Ordering::SeqCst);
    exchange(&mut ends);
    assert_eq!(on_datagrams(&ends), [0, 0]);
}

#[test]
fn two_processes_with_one_name_do_not_break_each_others_links() {
    let mut ends = ends([ONE, TWO, TWO], Encryption::Off);
    let address = ends[0].address.to_string();
    for twin in [1, 2] {
        ends[twin].links.dial(ONE, address.clone());
        run_until(&mut ends, |ends| ends[twin].is_up);
        ends[twin].links.send(ONE, Lane::Bulk, b"here");
        ends[twin].links.send(ONE, Lane::Control, b"here");
        run_until(&mut ends, |ends| ends[0].messages.len() == 2 * twin);
    }
    ends[0].links.send(TWO, Lane::Bulk, b"to both");
    run_until(&mut ends, |ends| {
        ends[1..].iter().all(|end| end.messages == [b"to both"])
    });

    ends[2].links.hang_up(ONE);
    ends[1].links.send(ONE, Lane::Bulk, b"still here");
    run_until(&mut ends, |ends| ends[0].messages.len() == 5);
    assert_eq!((ends[0].downs, ends[1].downs), (0, 0));
}
