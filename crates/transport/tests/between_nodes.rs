//! Both ends of a connection between nodes, on a simulated link.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;
use worldkeep_transport::datagram::{Keys, LinkCarriers, LinkPath, PathId};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The ends have the addresses 0 and 1.
const STRANGER: u8 = 2;
const STEP: Duration = Duration::from_micros(500);
/// In each step, for a feed of 2.3 MB a second.
const PEAK_BYTES: usize = 1_150;

/// One direction. TCP loses nothing here, so the delays are those of the datagrams.
struct Way {
    now: Moment,
    rng: fastrand::Rng,
    delay: Duration,
    loss: f64,
    /// The share of datagrams that come twice, and of those that are overtaken.
    disorder: f64,
    segment_bytes: usize,
    /// Larger datagrams are dropped.
    datagram_bytes_max: usize,
    bytes_per_second: u32,
    busy_until: Moment,
    tcp: VecDeque<(Moment, Vec<u8>)>,
    datagrams: Vec<(Moment, Vec<u8>)>,
    tcp_bytes: usize,
    datagram_bytes: usize,
    /// The share of datagrams whose copy comes first, from `STRANGER`.
    raced: f64,
    /// What this way's sender has had from `STRANGER`, less what it has sent there.
    owed_to_stranger: usize,
    pushed: usize,
    delivered: usize,
    /// Where each push ended, and when it was made.
    pushes: VecDeque<(usize, Moment)>,
    delays: Vec<Duration>,
}

impl Way {
    fn arrival(&mut self, bytes: usize) -> Moment {
        let transfer = Duration::from_secs(bytes as u64) / self.bytes_per_second;
        self.busy_until = self.busy_until.max(self.now) + transfer;
        self.busy_until + self.delay
    }
}

impl LinkCarriers<u8> for Way {
    fn tcp(&mut self, bytes: &[u8]) {
        self.tcp_bytes += bytes.len();
        for segment in bytes.chunks(self.rng.usize(5..3_000)) {
            let at = self.arrival(segment.len());
            self.tcp.push_back((at, segment.to_vec()));
        }
    }

    fn datagram(&mut self, to: u8, bytes: &[u8]) {
        assert!(bytes.len() <= self.segment_bytes);
        if to == STRANGER {
            let owed = self.owed_to_stranger.checked_sub(bytes.len());
            self.owed_to_stranger = owed.expect("a stranger got more than it sent");
            return;
        }
        self.datagram_bytes += bytes.len();
        let at = self.arrival(bytes.len());
        if self.rng.f64() >= self.loss && bytes.len() <= self.datagram_bytes_max {
            for _ in 0..1 + u8::from(self.rng.f64() < self.disorder) {
                let extra = ms(10) * u32::from(self.rng.f64() < self.disorder);
                self.datagrams.push((at + extra, bytes.to_vec()));
            }
        }
    }

    fn segment_bytes(&self) -> usize {
        self.segment_bytes
    }
}

fn byte_at(position: usize) -> u8 {
    ((position as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

/// The first end has accepted the connection, and sends the feed.
struct Link {
    now: Moment,
    ends: [LinkPath<u8>; 2],
    ways: [Way; 2],
}

impl Link {
    fn new(seed: u64, round_trip: Duration) -> Self {
        let now = Moment(1_000_000);
        let keys = Keys {
            path: PathId([1; 4]),
            to_node: [2; 32],
            to_client: [3; 32],
        };
        Self {
            now,
            ends: [None, Some(0)].map(|dialled| LinkPath::new(now, &keys, [4; 32], dialled)),
            ways: [0, 1].map(|side| Way {
                now,
                rng: fastrand::Rng::with_seed(2 * seed + side),
                delay: round_trip / 2,
                loss: 0.0,
                disorder: 0.0,
                segment_bytes: 1_448,
                datagram_bytes_max: usize::MAX,
                bytes_per_second: 1_000_000_000,
                busy_until: now,
                tcp: VecDeque::new(),
                datagrams: Vec::new(),
                tcp_bytes: 0,
                datagram_bytes: 0,
                raced: 0.0,
                owed_to_stranger: 0,
                pushed: 0,
                delivered: 0,
                pushes: VecDeque::new(),
                delays: Vec::new(),
            }),
        }
    }

    fn change(&mut self, change: impl Fn(&mut Way)) {
        self.ways.iter_mut().for_each(change);
    }

    /// In each step, each end sends so many bytes.
    fn run(&mut self, duration: Duration, bytes: [usize; 2]) {
        for _ in 0..duration.as_micros() / STEP.as_micros() {
            self.now = self.now + STEP;
            let now = self.now;
            for side in 0..2 {
                let [way, back] = self.ways.get_disjoint_mut([side, 1 - side]).unwrap();
                way.now = now;
                if bytes[side] > 0 {
                    let new = (way.pushed..way.pushed + bytes[side]).map(byte_at);
                    self.ends[side].push(&Vec::from_iter(new));
                    way.pushed += bytes[side];
                    way.pushes.push_back((way.pushed, now));
                }
                let wake = self.ends[side].poll(now, way);
                assert!(wake.is_none_or(|wake| wake > now), "it would spin");
                let other = &mut self.ends[1 - side];
                let mut deliver = |bytes: &[u8]| {
                    assert!(
                        (way.delivered..)
                            .zip(bytes)
                            .all(|(at, byte)| *byte == byte_at(at))
                    );
                    way.delivered += bytes.len();
                };
                while let Some((_, bytes)) = way.tcp.pop_front_if(|(at, _)| *at <= now) {
                    other.receive_tcp(now, &bytes, &mut deliver);
                }
                for (_, mut datagram) in way.datagrams.extract_if(.., |(at, _)| *at <= now) {
                    if way.raced > 0.0 && way.rng.f64() < way.raced {
                        back.owed_to_stranger += datagram.len();
                        other.receive_datagram(now, STRANGER, &mut datagram.clone(), &mut deliver);
                    }
                    other.receive_datagram(now, side as u8, &mut datagram, &mut deliver);
                }
                while let Some((_, at)) = way.pushes.pop_front_if(|(end, _)| *end <= way.delivered)
                {
                    way.delays.push(now.since(at));
                }
            }
        }
    }

    fn play(&mut self, duration: Duration) {
        self.run(duration, [PEAK_BYTES, 40]);
    }

    fn warm_up(&mut self) {
        self.play(ms(3_000));
        self.ways.iter_mut().for_each(|way| way.delays.clear());
    }

    /// Of both directions, in thousandths.
    fn delay(&mut self, rank: usize) -> Duration {
        let of_way = |way: &mut Way| {
            way.delays.sort();
            way.delays[(way.delays.len() - 1) * rank / 1_000]
        };
        self.ways.iter_mut().map(of_way).max().unwrap()
    }

    fn use_datagrams(&self) -> [bool; 2] {
        self.ends.each_ref().map(LinkPath::uses_datagrams)
    }

    fn assert_all_arrives(&mut self) {
        self.run(ms(5_000), [0, 0]);
        assert!(self.ways.iter().all(|way| way.delivered == way.pushed));
    }
}

#[test]
fn a_lost_datagram_is_rebuilt_without_a_round_trip() {
    for segment_bytes in [1_448, 1_220, 536] {
        let mut link = Link::new(1, ms(80));
        link.change(|way| (way.loss, way.segment_bytes) = (0.001, segment_bytes));
        link.warm_up();
        let before = (link.ways[0].tcp_bytes, link.ways[0].datagram_bytes);
        link.play(ms(20_000));
        assert!(link.delay(990) < ms(46), "{:?}", link.delay(990));
        assert_eq!(link.ways[0].tcp_bytes, before.0);
        let sent = link.ways[0].datagram_bytes - before.1;
        assert!(sent < 46_000_000 * 5 / 4, "{sent}");
    }
}

#[test]
fn what_parity_cannot_rebuild_is_sent_again() {
    let mut link = Link::new(2, ms(80));
    link.warm_up();
    for ending in [false, true] {
        link.ways[0].loss = 1.0;
        link.play(ms(3));
        link.run(ms(10) * u32::from(ending), [0, 0]);
        link.ways[0].loss = 0.0;
        link.run(ms(1_000), [PEAK_BYTES * usize::from(!ending), 0]);
        assert_eq!(link.use_datagrams(), [true; 2]);
    }
    link.assert_all_arrives();
    assert!(link.delay(1_000) > ms(120), "parity was enough");
    assert!(link.delay(1_000) < ms(260), "{:?}", link.delay(1_000));
}

#[test]
fn a_short_link_stays_on_tcp_even_under_a_queue_until_it_grows_long() {
    let mut link = Link::new(3, ms(2));
    link.warm_up();
    for delay in [30, 12, 25, 40, 18, 33] {
        link.change(|way| way.delay = ms(delay));
        link.play(ms(1_000));
        assert_eq!(link.use_datagrams(), [false; 2]);
    }
    link.play(ms(5_000));
    assert_eq!(link.use_datagrams(), [true; 2]);
}

#[test]
fn tcp_carries_the_stream_where_datagrams_or_large_ones_are_dropped() {
    for datagram_bytes_max in [0, 1_300] {
        let mut link = Link::new(4, ms(80));
        link.change(|way| way.datagram_bytes_max = datagram_bytes_max);
        link.play(ms(3_000));
        assert!(link.delay(1_000) < ms(42));
        link.change(|way| way.datagram_bytes_max = usize::MAX);
        link.play(ms(2_000));
        assert_eq!(link.use_datagrams(), [true; 2]);
        link.change(|way| way.datagram_bytes_max = datagram_bytes_max);
        link.run(ms(3_000), [2_000, 2_000]);
        assert_eq!(link.use_datagrams(), [false; 2]);
        assert!(link.delay(1_000) < ms(900), "{:?}", link.delay(1_000));
        link.assert_all_arrives();
    }
}

#[test]
fn one_direction_may_use_datagrams_while_the_other_cannot() {
    let mut link = Link::new(6, ms(80));
    link.ways[0].datagram_bytes_max = 1_300;
    link.play(ms(5_000));
    assert_eq!(link.use_datagrams(), [false, true]);
    assert!(link.delay(1_000) < ms(42), "{:?}", link.delay(1_000));
}

#[test]
fn nothing_waits_for_datagrams_that_began_behind_a_backlog_on_tcp() {
    let mut link = Link::new(7, ms(80));
    link.run(ms(90), [0, 0]);
    link.run(STEP, [10 << 20, 0]);
    link.run(ms(40), [0, 0]);
    link.change(|way| way.loss = 1.0);
    link.play(ms(100));
    link.assert_all_arrives();
}

#[test]
fn datagrams_leave_a_congested_link_to_tcp() {
    let troubles: [fn(&mut Way); 2] =
        [|way| way.bytes_per_second = 2_400_000, |way| way.loss = 0.1];
    for trouble in troubles {
        let mut link = Link::new(5, ms(80));
        link.warm_up();
        trouble(&mut link.ways[0]);
        let before = link.ways[0].datagram_bytes;
        link.play(ms(60_000));
        let sent = link.ways[0].datagram_bytes - before;
        assert!(sent < 60 * 2_300_000 / 10, "{sent}");
        assert!(link.delay(1_000) < ms(700), "{:?}", link.delay(1_000));
    }
}

#[test]
fn an_address_that_copies_datagrams_gets_no_more_than_it_sent() {
    for side in 0..2 {
        for (warm_up_ms, raced) in [(0, 1.0), (3_000, 1.0), (3_000, 0.3)] {
            let mut link = Link::new(8, ms(80));
            link.run(ms(warm_up_ms), [1, 1]);
            (link.ways[side].raced, link.ways[side].loss) = (raced, 0.03);
            link.run(ms(5_000), [1, 1]);
            link.assert_all_arrives();
        }
    }
}

#[test]
fn the_stream_is_whole_and_in_order_whatever_becomes_of_datagrams() {
    let mut datagram_bytes = 0;
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut link = Link::new(seed, ms(rng.u64(12..200)));
        for _ in 0..30 {
            for way in &mut link.ways {
                way.loss = rng.choice([0.0, 0.0, 0.01, 0.03, 0.03, 0.3, 1.0]).unwrap();
                way.disorder = rng.choice([0.0, 0.02]).unwrap();
            }
            let bytes = [0, 1].map(|_| rng.choice([0, 1, 90, 1_500]).unwrap());
            link.run(ms(rng.u64(1..400)), bytes);
            link.run(STEP, [rng.choice([0, 0, 30_000, 300_000]).unwrap(), 0]);
        }
        link.run(STEP, [5 << 20, 0]);
        link.assert_all_arrives();
        datagram_bytes += link.ways[0].datagram_bytes;
    }
    assert!(datagram_bytes > 20_000_000, "{datagram_bytes}");
}
