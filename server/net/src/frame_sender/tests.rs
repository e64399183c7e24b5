use super::*;

#[test]
fn a_datagram_that_the_kernel_refuses_takes_no_other_with_it() {
    let player = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (to, no_port) = (player.local_addr().unwrap(), ([127, 0, 0, 1], 0).into());
    let mut sender = FrameSender::open(no_port, Offers::new(1), 0).unwrap();
    let is_refused = |number: &u8| number % 7 < 2;
    for number in 0..100 {
        sender.send(&[number], if is_refused(&number) { no_port } else { to });
    }
    sender.flush();
    for number in (0..100).filter(|number| !is_refused(number)) {
        let mut text = [0; 2];
        assert_eq!((player.recv(&mut text).unwrap(), text[0]), (1, number));
    }
}

const NOW: Moment = Moment(1_000_000);
const SHORT: Duration = Duration::from_millis(10);
const LONG: Duration = Duration::from_millis(30);

/// Two threads' senders, of which the first is further behind. Their ports differ, to tell them apart.
fn slow_and_quick() -> [FrameSender; 2] {
    let (offers, any_port) = (Offers::new(2), ([127, 0, 0, 1], 0).into());
    let mut both =
        [0, 1].map(|thread| FrameSender::open(any_port, offers.clone(), thread).unwrap());
    both[1].share(NOW, SHORT, true);
    both[0].share(NOW, LONG, true);
    both
}

struct Player(std::net::UdpSocket);

impl Player {
    fn new() -> Self {
        Player(std::net::UdpSocket::bind("127.0.0.1:0").unwrap())
    }

    fn is_sent(&self, numbers: Range<u8>, sender: &mut FrameSender) {
        numbers.for_each(|number| sender.send(&[number], self.0.local_addr().unwrap()));
        sender.flush();
    }

    /// A datagram that never left would hang the test.
    fn gets(&self, numbers: Range<u8>, sender: &FrameSender) {
        let source = sender.socket.local_addr().unwrap().as_socket().unwrap();
        for number in numbers {
            let mut text = [0];
            let (_, from) = self.0.recv_from(&mut text).unwrap();
            assert_eq!((text[0], from), (number, source));
        }
    }
}

#[test]
fn a_thread_sends_for_one_that_is_further_behind_and_nothing_overtakes_that() {
    let ([mut slow, mut quick], player, other) = (slow_and_quick(), Player::new(), Player::new());
    player.is_sent(0..20, &mut slow);
    player.is_sent(20..22, &mut slow);
    other.is_sent(0..1, &mut slow);
    other.gets(0..1, &slow);
    assert_eq!(slow.share(NOW, LONG, true), Some(NOW + RECHECK));
    assert_eq!(quick.share(NOW, SHORT, true), Some(NOW));
    player.gets(0..20, &quick);
    assert_eq!(slow.share(NOW, LONG, true), None);
    player.gets(20..22, &slow);

    player.is_sent(0..20, &mut quick);
    player.gets(0..20, &quick);
}

#[test]
fn writes_to_websockets_are_shared_too() {
    use std::io::Read;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ([mut slow, mut quick], mut scratch) = (slow_and_quick(), crate::Scratch::new(64));
    let players = Vec::from_iter((0..OFFERED_MIN as u8).map(|number| {
        let player = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut wire = crate::Wire::new(listener.accept().unwrap().0, None);
        slow.write(wire.send_later(&[number], &mut scratch).unwrap().unwrap());
        (number, player, wire)
    }));
    slow.flush();
    assert_eq!(quick.share(NOW, SHORT, true), Some(NOW));
    for (number, mut player, wire) in players {
        let mut text = [0];
        player.read_exact(&mut text).unwrap();
        assert_eq!((text[0], wire.unsent_bytes()), (number, 0));
    }
}

#[test]
fn an_untaken_batch_leaves_when_the_next_is_offered_or_its_thread_is_to_sleep() {
    let ([mut slow, _], first, second) = (slow_and_quick(), Player::new(), Player::new());
    first.is_sent(0..20, &mut slow);
    second.is_sent(0..20, &mut slow);
    first.gets(0..20, &slow);
    second.is_sent(20..100, &mut slow);
    assert_eq!(slow.share(NOW, LONG, false), None);
    second.gets(0..100, &slow);
}

#[test]
fn what_waits_for_a_batch_in_another_threads_hands_keeps_its_own_from_sleeping_long() {
    let ([mut slow, quick], player) = (slow_and_quick(), Player::new());
    player.is_sent(0..20, &mut slow);
    let taken = slow.offers.0[0].replace(None).unwrap();
    player.is_sent(20..21, &mut slow);
    assert_eq!(slow.share(NOW, LONG, false), Some(NOW + RECHECK));
    taken.send(&quick.socket);
    drop(taken);
    player.gets(0..20, &quick);
    assert_eq!(slow.share(NOW, LONG, false), None);
    player.gets(20..21, &slow);
}
