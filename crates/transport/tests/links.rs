//! Two ends joined by a simulated link. Whatever it does, messages arrive whole, once and in order.

use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_transport::datagram::{Carriers, DATAGRAM_BYTES_MAX, Keys, Path, PathId};

const NODE: usize = 0;
const CLIENT: usize = 1;
const KEYS: Keys = Keys {
    path: PathId([1, 2, 3, 4]),
    to_node: [5; 32],
    to_client: [6; 32],
};

type Address = u8;
/// The end that gets it, its source if it is a datagram, and its bytes.
type Arrival = (usize, Option<Address>, Vec<u8>);

#[derive(Default)]
struct Output {
    buffer: Vec<u8>,
    datagrams: Vec<(Address, Vec<u8>)>,
    reliable: Vec<Vec<u8>>,
}

impl Carriers<Address> for Output {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    fn send_datagram(&mut self, to: Address) {
        self.datagrams.push((to, self.buffer.clone()));
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        self.reliable.push([header, body].concat());
    }
}

#[derive(Clone, Copy)]
struct Link {
    delay_ms: u64,
    jitter_ms: u64,
    /// Towards each end.
    loss: [f64; 2],
    /// The chance that a loss is followed by another.
    burst: f64,
    /// If set, time is cut into spells of this length, and each loses all or nothing.
    fade_ms: Option<u64>,
    repeats: f64,
    datagram_bytes_max: usize,
    /// Towards the client.
    bytes_per_ms: Option<u64>,
    is_websocket_dead: bool,
    /// If the node has a shortcut, whether that leads anywhere.
    shortcut: Option<bool>,
}

const GOOD: Link = Link {
    delay_ms: 10,
    jitter_ms: 0,
    loss: [0.0; 2],
    burst: 0.0,
    fade_ms: None,
    repeats: 0.0,
    datagram_bytes_max: 1400,
    bytes_per_ms: None,
    is_websocket_dead: false,
    shortcut: None,
};

struct End {
    path: Path<Address>,
    sent: Vec<(u64, Vec<u8>)>,
    /// How long each message to this end took, in milliseconds.
    waits: Vec<u64>,
    datagrams_sent: usize,
    bytes_sent: usize,
    reliable_sent: usize,
    reliable_arrives_at: u64,
    has_just_lost: bool,
}

struct Rig {
    ms: u64,
    link: Link,
    ends: [End; 2],
    client_address: Address,
    /// It is not polled before this.
    client_sleeps_until: u64,
    /// By time of arrival.
    under_way: BTreeMap<(u64, u64), Arrival>,
    count: u64,
    busy_until: u64,
    random: fastrand::Rng,
}

impl Rig {
    fn new(link: Link, seed: u64) -> Self {
        let paths = [
            Path::to_client(Moment(0), &KEYS, [7; 32]),
            Path::to_node(Moment(link.delay_ms * 1000), &KEYS, 0),
        ];
        let end = |path| End {
            path,
            sent: Vec::new(),
            waits: Vec::new(),
            datagrams_sent: 0,
            bytes_sent: 0,
            reliable_sent: 0,
            reliable_arrives_at: 0,
            has_just_lost: false,
        };
        Rig {
            ms: 0,
            link,
            ends: paths.map(end),
            client_address: 1,
            client_sleeps_until: 0,
            under_way: BTreeMap::new(),
            count: 0,
            busy_until: 0,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    fn now(&self) -> Moment {
        Moment(0) + Duration::from_millis(self.ms)
    }

    fn send(&mut self, from: usize, bytes: usize) {
        let message = Vec::from_iter((0..bytes).map(|_| self.random.u8(..)));
        let (now, mut output) = (self.now(), Output::default());
        self.ends[from].path.send(now, &message, &mut output);
        self.ends[from].sent.push((self.ms, message));
        self.carry(from, output);
    }

    fn arrival(&mut self, to: usize, bytes: usize) -> u64 {
        let mut leaves = self.ms;
        if let Some(rate) = self.link.bytes_per_ms.filter(|_| to == CLIENT) {
            self.busy_until = self.busy_until.max(self.ms * rate) + 28 + bytes as u64;
            leaves = self.busy_until / rate;
        }
        leaves + self.link.delay_ms + self.random.u64(0..=self.link.jitter_ms)
    }

    fn post(&mut self, at: u64, item: Arrival) {
        self.count += 1;
        self.under_way.insert((at, self.count), item);
    }

    fn carry(&mut self, from: usize, output: Output) {
        let (to, link) = (1 - from, self.link);
        for (address, datagram) in output.datagrams {
            let end = &mut self.ends[from];
            end.datagrams_sent += 1;
            end.bytes_sent += 28 + datagram.len();
            let chance = if end.has_just_lost {
                link.burst.max(link.loss[to])
            } else {
                link.loss[to]
            };
            let spell =
                |fade_ms: u64| (self.ms / fade_ms * 2 + to as u64).wrapping_mul(u64::MAX / 13);
            let luck = link
                .fade_ms
                .map(|fade_ms| fastrand::Rng::with_seed(spell(fade_ms)).f64());
            end.has_just_lost = luck.unwrap_or_else(|| self.random.f64()) < chance;
            let is_astray = to == CLIENT && address != self.client_address
                || end.path.shortcut().is_some() && link.shortcut == Some(false);
            if end.has_just_lost || is_astray || datagram.len() > link.datagram_bytes_max {
                continue;
            }
            for _ in 0..=usize::from(self.random.f64() < link.repeats) {
                let at = self.arrival(to, datagram.len());
                self.post(at, (to, Some(self.client_address), datagram.clone()));
            }
        }
        for message in output
            .reliable
            .into_iter()
            .filter(|_| !link.is_websocket_dead)
        {
            let timeout = if self.random.f64() < link.loss[to].min(0.05) {
                220
            } else {
                0
            };
            let at = self.ends[from]
                .reliable_arrives_at
                .max(self.arrival(to, message.len()) + timeout);
            self.ends[from].reliable_arrives_at = at;
            self.ends[from].reliable_sent += 1;
            self.post(at, (to, None, message));
        }
    }

    fn step(&mut self) {
        self.ms += 1;
        let (ms, now) = (self.ms, self.now());
        while let Some(entry) = self
            .under_way
            .first_entry()
            .filter(|entry| entry.key().0 <= ms)
        {
            let (to, source, mut bytes) = entry.remove();
            let [receiver, sender] = self.ends.get_disjoint_mut([to, 1 - to]).unwrap();
            let mut deliver = |message: &[u8]| {
                let (sent_ms, expected) = &sender.sent[receiver.waits.len()];
                assert_eq!(message, expected);
                receiver.waits.push(ms - sent_ms);
            };
            match source {
                Some(from) => {
                    _ = receiver
                        .path
                        .receive_datagram(now, from, &mut bytes, &mut deliver)
                        .unwrap()
                }
                None => receiver
                    .path
                    .receive_reliable(now, &bytes, &mut deliver)
                    .unwrap(),
            }
        }
        let node = &mut self.ends[NODE].path;
        if let Some((leads_there, _)) = self.link.shortcut.zip(node.shortcut_to_try(now)) {
            let mut output = Output::default();
            node.try_shortcut(now, &mut output);
            output.datagrams.retain(|_| leads_there);
            self.carry(NODE, output);
        }
        for end in [NODE, CLIENT] {
            if end == CLIENT && ms < self.client_sleeps_until {
                continue;
            }
            let (path, mut output) = (&mut self.ends[end].path, Output::default());
            let is_due = |path: &Path<_>| path.next_wake(true).is_some_and(|wake| wake <= now);
            for _ in 0..2 {
                if is_due(path) {
                    path.poll(now, true, &mut output);
                }
            }
            assert!(!is_due(path), "it never comes to rest");
            self.carry(end, output);
        }
    }

    /// Sixty small frames a second, a large one now and then, and a call or two.
    fn play(&mut self, seconds: u64) {
        self.play_ms(seconds * 1000);
    }

    fn play_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.step();
            match self.random.u32(..10_000) {
                0..600 => self.send(NODE, 20),
                600 => self.send(NODE, 1800),
                601..616 => self.send(CLIENT, 16),
                _ => {}
            }
        }
    }

    fn assert_all_arrives(&mut self) {
        (0..5000).for_each(|_| self.step());
        let counts =
            [NODE, CLIENT].map(|end| (self.ends[end].sent.len(), self.ends[1 - end].waits.len()));
        assert!(counts.iter().all(|(sent, come)| sent == come), "{counts:?}");
    }

    fn wait_at(&self, end: usize, thousandths: usize) -> u64 {
        let mut waits = self.ends[end].waits.clone();
        waits.sort_unstable();
        waits[(waits.len() - 1) * thousandths / 1000]
    }

    fn uses_datagrams(&self) -> [bool; 2] {
        [NODE, CLIENT].map(|end| self.ends[end].path.uses_datagrams())
    }
}

/// How long ago each packet had left when the node heard of its delay, and that delay, in ms.
fn delays_heard(rig: &mut Rig, seconds: u64) -> Vec<(u128, u128)> {
    let hear = |_| {
        rig.play_ms(1);
        let (sent_at, delay) = rig.ends[NODE].path.take_delay()?;
        Some((rig.now().since(sent_at).as_millis(), delay.as_millis()))
    };
    (0..seconds * 1000).filter_map(hear).collect()
}

#[test]
fn a_node_hears_of_recent_delays_though_acknowledgements_are_rare() {
    let mut heard = delays_heard(&mut Rig::new(GOOD, 1), 100);
    heard.sort_unstable();
    let (age, _) = heard[heard.len() * 9 / 10];
    assert!(heard.len() > 100 && age < 130, "{} {age}", heard.len());
}

#[test]
fn a_node_hears_of_a_delay_that_outlasts_several_timed_packets() {
    let mut rig = Rig::new(GOOD, 1);
    delays_heard(&mut rig, 10);
    rig.link.delay_ms += 250;
    let heard = delays_heard(&mut rig, 4);
    assert!(heard.iter().any(|(_, delay)| *delay > 450), "{heard:?}");
}

#[test]
fn a_node_counts_losses_and_sends_no_copies_for_those_that_it_forgets() {
    let mut rig = Rig::new(GOOD, 1);
    rig.play(5);
    rig.link.loss = [0.1; 2];
    rig.play(5);
    rig.link.loss = [0.0; 2];
    rig.play(1);
    let (now, node) = (rig.now(), &mut rig.ends[NODE]);
    let losses = [node.path.take_loss(now).0, node.path.take_loss(now).0];
    assert!(matches!(losses, [0.03..0.08, 0.0]), "{losses:?}");
    node.path.forget_losses();
    let copies = |rig: &Rig| rig.ends[NODE].datagrams_sent - rig.ends[NODE].sent.len();
    let before = copies(&rig);
    rig.play(3);
    assert!(copies(&rig) < before + 10, "{}", copies(&rig) - before);
    rig.assert_all_arrives();
}

#[test]
fn packets_that_are_only_late_are_not_counted_as_lost() {
    let mut rig = Rig::new(
        Link {
            jitter_ms: 80,
            ..GOOD
        },
        1,
    );
    rig.play(5);
    let losses = (0..100).map(|_| {
        rig.play_ms(200);
        let now = rig.now();
        rig.ends[NODE].path.take_loss(now).0
    });
    let loss = losses.sum::<f32>() / 100.0;
    assert!(loss < 0.005 && rig.ends[NODE].path.has_lost(), "{loss}");
}

#[test]
fn a_clean_link_costs_one_packet_a_frame_and_few_acknowledgements() {
    let mut rig = Rig::new(GOOD, 1);
    rig.play(100);
    let [node, client] = &rig.ends;
    assert!(
        node.datagrams_sent < node.sent.len() * 104 / 100,
        "{}",
        node.datagrams_sent
    );
    assert!(client.datagrams_sent < 600, "{}", client.datagrams_sent);
    assert!(node.reliable_sent < 10);
    assert_eq!(rig.wait_at(CLIENT, 1000), GOOD.delay_ms);
}

#[test]
fn loss_adds_little_to_the_wait() {
    for (delay_ms, loss, added_max) in [(10, 0.02, 20), (75, 0.05, 30)] {
        let mut rig = Rig::new(
            Link {
                delay_ms,
                loss: [loss; 2],
                ..GOOD
            },
            2,
        );
        rig.play(300);
        rig.assert_all_arrives();
        for end in [NODE, CLIENT] {
            let wait = rig.wait_at(end, 990);
            assert!(wait <= delay_ms + added_max, "{wait} ms at {loss}");
        }
    }
}

#[test]
fn a_short_fade_does_not_take_all_copies_of_a_frame() {
    let mut rig = Rig::new(
        Link {
            delay_ms: 75,
            loss: [0.05; 2],
            fade_ms: Some(10),
            ..GOOD
        },
        2,
    );
    rig.play(600);
    let wait = rig.wait_at(CLIENT, 990);
    assert!(wait <= 75 + 45, "{wait} ms");
}

#[test]
fn the_copy_of_a_full_packet_does_not_wait_for_a_ride() {
    let mut rig = Rig::new(GOOD, 2);
    rig.play(1);
    (0..100).for_each(|_| rig.step());
    rig.link.loss = [0.0, 1.0];
    rig.send(NODE, 1100);
    rig.link = GOOD;
    rig.assert_all_arrives();
    assert_eq!(rig.wait_at(CLIENT, 1000), 5 + GOOD.delay_ms);
}

#[test]
fn a_call_that_loses_its_first_three_copies_does_not_wait_for_a_timer() {
    let mut rig = Rig::new(GOOD, 2);
    rig.play(2);
    rig.assert_all_arrives();
    rig.link.loss = [1.0, 0.0];
    rig.send(CLIENT, 16);
    (0..30).for_each(|_| rig.step());
    rig.link = GOOD;
    rig.assert_all_arrives();
    assert_eq!(rig.wait_at(NODE, 1000), 60 + GOOD.delay_ms);
}

#[test]
fn the_websocket_takes_over_while_datagrams_fail_in_either_direction() {
    let small = Link {
        datagram_bytes_max: 500,
        ..GOOD
    };
    let blocked = [[1.0, 1.0], [1.0, 0.0], [0.0, 1.0]].map(|loss| Link { loss, ..GOOD });
    for bad in blocked.into_iter().chain([small]) {
        let mut rig = Rig::new(GOOD, 3);
        rig.play(2);
        assert_eq!(rig.uses_datagrams(), [true; 2]);
        rig.link = bad;
        rig.send(NODE, 1800);
        rig.play(10);
        assert!(!rig.uses_datagrams()[NODE]);
        rig.link = GOOD;
        rig.play(12);
        assert_eq!(rig.uses_datagrams(), [true; 2]);
        rig.assert_all_arrives();
        assert!(rig.wait_at(CLIENT, 1000).max(rig.wait_at(NODE, 1000)) < 900);
    }
}

#[test]
fn a_near_client_sends_little_but_each_call_twice() {
    let mut rig = Rig::new(
        Link {
            delay_ms: 1,
            ..GOOD
        },
        1,
    );
    rig.play(100);
    // No frame answers a call here, so one in two is sent a third time.
    let (packets, calls) = (rig.ends[CLIENT].datagrams_sent, rig.ends[CLIENT].sent.len());
    assert!(packets < calls * 5 / 2 + 70, "{packets} for {calls}");
}

#[test]
fn a_link_that_was_long_clean_is_given_up_as_soon_as_any() {
    for seed in 0..20 {
        let mut rig = Rig::new(GOOD, seed);
        rig.play_ms(20_000 + 50 * seed);
        rig.link.loss = [[1.0, 1.0], [0.0, 1.0]][seed as usize % 2];
        rig.play_ms(690);
        assert!(!rig.uses_datagrams()[NODE], "seed {seed}");
        rig.play_ms(1310);
        rig.assert_all_arrives();
        // The player also waits for the WebSocket, which may have a loss of its own to repair.
        assert!(rig.wait_at(CLIENT, 1000) < 900, "seed {seed}");
    }
}

#[test]
fn the_last_frame_before_a_pause_is_repaired_without_waiting_for_the_next() {
    for seed in 0..20 {
        let mut rig = Rig::new(GOOD, seed);
        rig.play_ms(20_000 + 50 * seed);
        rig.link.loss = [0.0, 1.0];
        rig.send(NODE, 20);
        rig.link = GOOD;
        rig.assert_all_arrives();
        assert!(rig.wait_at(CLIENT, 1000) < 260, "seed {seed}");
    }
}

#[test]
fn a_shortcut_is_taken_only_while_it_leads_to_the_client() {
    let mut rig = Rig::new(GOOD, 1);
    let ways = |rig: &Rig| {
        (
            rig.uses_datagrams(),
            rig.ends[NODE].path.shortcut().is_some(),
        )
    };
    rig.link.shortcut = Some(false);
    rig.play(9);
    assert_eq!(ways(&rig), ([true; 2], false));
    assert_eq!(rig.wait_at(CLIENT, 1000), GOOD.delay_ms);
    rig.link.shortcut = Some(true);
    rig.play(20);
    assert_eq!(ways(&rig), ([true; 2], true));
    rig.link.shortcut = Some(false);
    rig.play(2);
    assert_eq!(ways(&rig), ([true; 2], false));
    rig.assert_all_arrives();
    assert!(rig.wait_at(CLIENT, 1000) < 700);
}

#[test]
fn play_goes_on_within_a_second_after_the_address_changes() {
    for seed in 0..30 {
        let mut rig = Rig::new(
            Link {
                loss: [0.02; 2],
                ..GOOD
            },
            seed,
        );
        rig.play(3);
        (rig.client_address, rig.link.is_websocket_dead) = (2, true);
        rig.play(3);
        rig.assert_all_arrives();
        assert!(rig.wait_at(CLIENT, 1000) < 1000, "seed {seed}");
    }
}

#[test]
fn a_new_address_is_tried_at_once_though_the_old_one_has_just_failed() {
    let mut rig = Rig::new(GOOD, 1);
    rig.play(1);
    rig.link = Link {
        loss: [1.0; 2],
        is_websocket_dead: true,
        ..GOOD
    };
    rig.send(NODE, 20);
    while rig.uses_datagrams()[NODE] {
        rig.step();
    }
    (rig.client_address, rig.link.loss) = (2, [0.0; 2]);
    (0..200).for_each(|_| rig.step());
    assert_eq!(rig.ends[CLIENT].waits.len(), rig.ends[NODE].sent.len());
}

#[test]
fn a_client_tells_a_dead_websocket_from_a_slow_one() {
    for is_dead in [false, true] {
        let mut rig = Rig::new(
            Link {
                loss: [0.02; 2],
                ..GOOD
            },
            1,
        );
        rig.play(3);
        rig.link.is_websocket_dead = is_dead;
        rig.ends[CLIENT].reliable_arrives_at = rig.ms + 30_000;
        rig.send(CLIENT, 100_000);
        let found = (0..40).find(|_| {
            rig.play(1);
            rig.ends[CLIENT].path.has_websocket_died()
        });
        assert_eq!(found, is_dead.then_some(4));
    }
}

#[test]
fn copies_do_not_flood_a_thin_link() {
    let thin = Link {
        bytes_per_ms: Some(6),
        loss: [0.02; 2],
        ..GOOD
    };
    let mut rig = Rig::new(thin, 4);
    rig.play(120);
    rig.assert_all_arrives();
    assert!(
        rig.wait_at(CLIENT, 500) < 150,
        "{}",
        rig.wait_at(CLIENT, 500)
    );
}

#[test]
fn copies_stay_off_on_a_link_that_has_room_only_for_the_frames() {
    let thin = Link {
        bytes_per_ms: Some(8),
        loss: [0.02; 2],
        ..GOOD
    };
    let mut rig = Rig::new(thin, 4);
    rig.play(300);
    let wait = rig.wait_at(CLIENT, 700);
    assert!(wait < 60, "{wait} ms");
}

#[test]
fn spells_of_delay_do_not_leave_frames_without_a_copy() {
    let mut rig = Rig::new(
        Link {
            delay_ms: 75,
            loss: [0.05; 2],
            ..GOOD
        },
        4,
    );
    for _ in 0..20 {
        for (delay_ms, ms) in [(75, 15_000), (125, 550)] {
            rig.link.delay_ms = delay_ms;
            rig.play_ms(ms);
        }
    }
    let wait = rig.wait_at(CLIENT, 985);
    assert!(wait <= 125, "{wait} ms");
}

#[test]
fn any_link_delivers_every_message_once_and_in_order() {
    for seed in 0..150 {
        let (mut rig, mut random) = (Rig::new(GOOD, seed), fastrand::Rng::with_seed(!seed));
        for _ in 0..8 {
            let mut loss = || [0.0, 0.02, 0.3, 1.0][random.usize(..4)];
            rig.link = Link {
                loss: [loss(), loss()],
                delay_ms: random.u64(1..200),
                jitter_ms: [0, 30, 400][random.usize(..3)],
                burst: [0.0, 0.8][random.usize(..2)],
                repeats: [0.0, 0.3][random.usize(..2)],
                datagram_bytes_max: [1400, 1400, 300][random.usize(..3)],
                ..GOOD
            };
            rig.client_address = random.u8(1..3);
            let busy = random.u32(2..60);
            for _ in 0..1500 {
                rig.step();
                if random.u32(..busy) == 0 {
                    let bytes_max = [30, 30, 30, 300, 3000, 12_000][random.usize(..6)];
                    rig.send(random.usize(..2), random.usize(..bytes_max));
                }
            }
        }
        rig.assert_all_arrives();
    }
}

#[test]
fn an_address_gets_no_more_than_it_sent_until_it_has_answered() {
    let mut rig = Rig::new(GOOD, 5);
    rig.play(1);
    let (now, mut sent) = (rig.now(), Output::default());
    let [node, client] = &mut rig.ends;
    client.path.send(now, b"a call", &mut sent);
    client
        .path
        .poll(now + Duration::from_secs(1), true, &mut sent);
    assert!(
        sent.datagrams
            .iter()
            .any(|(_, probe)| probe.len() == DATAGRAM_BYTES_MAX)
    );
    for (_, datagram) in sent.datagrams {
        let mut answers = Output::default();
        for _replay in 0..3 {
            (node
                .path
                .receive_datagram(now, 99, &mut datagram.clone(), &mut |_| {}))
            .unwrap();
            node.path.poll(now, true, &mut answers);
            node.path.send(now, &[0; 500], &mut answers);
        }
        let to_victim = answers.datagrams.iter().filter(|(to, _)| *to == 99);
        assert!(to_victim.map(|(_, answer)| answer.len()).sum::<usize>() <= datagram.len());
    }
}

#[test]
fn forged_and_damaged_datagrams_change_nothing() {
    let mut rig = Rig::new(GOOD, 6);
    for _ in 0..5000 {
        rig.step();
        rig.send(CLIENT, 10);
        let (now, end) = (rig.now(), rig.random.usize(..2));
        let mut datagram = rig.under_way.values().next_back().unwrap().2.clone();
        match rig.random.usize(..datagram.len()) {
            at if rig.random.bool() => datagram[at] ^= rig.random.u8(1..),
            at => datagram.truncate(at),
        }
        let taken =
            (rig.ends[end].path).receive_datagram(now, 99, &mut datagram, &mut |_| panic!());
        assert_eq!(taken, Ok(false));
    }
    rig.assert_all_arrives();
}

/// Sends a call, and polls the client so seldom that it gives datagrams up before it can ask what
/// has come. Each return to them repeats the call, until no repeat is left.
fn use_up_the_repeats_of_a_call(rig: &mut Rig, link_of_call: Link, link_of_repeats: Link) {
    let later_link = std::mem::replace(&mut rig.link, link_of_call);
    rig.send(CLIENT, 16);
    (0..100).for_each(|_| rig.step());
    for _ in 0..5 {
        for link in [later_link, link_of_repeats] {
            rig.client_sleeps_until = rig.ms + 700;
            rig.link = later_link;
            (1..700).for_each(|_| rig.step());
            rig.link = link;
            rig.step();
        }
    }
    rig.link = later_link;
}

#[test]
fn a_client_that_has_no_repeats_left_returns_to_datagrams_and_comes_to_rest() {
    let mut rig = Rig::new(GOOD, 1);
    (0..100).for_each(|_| rig.step());
    let loses_the_acknowledgement = Link {
        loss: [0.0, 1.0],
        ..GOOD
    };
    use_up_the_repeats_of_a_call(&mut rig, loses_the_acknowledgement, GOOD);
    let sent = |rig: &Rig| rig.ends[CLIENT].datagrams_sent + rig.ends[CLIENT].reliable_sent;
    let before = sent(&rig);
    rig.assert_all_arrives();
    assert!(sent(&rig) - before < 50, "{}", sent(&rig) - before);
    assert_eq!(rig.uses_datagrams(), [true; 2]);
    assert!(!rig.ends[CLIENT].path.has_websocket_died());
}

#[test]
fn a_client_that_has_no_repeats_left_finds_that_its_websocket_is_dead() {
    let mut rig = Rig::new(GOOD, 1);
    (0..100).for_each(|_| rig.step());
    rig.link.is_websocket_dead = true;
    let loses_the_call = Link {
        loss: [1.0, 0.0],
        ..rig.link
    };
    use_up_the_repeats_of_a_call(&mut rig, loses_the_call, loses_the_call);
    (0..5000).for_each(|_| rig.step());
    assert!(rig.ends[NODE].waits.is_empty());
    assert!(rig.ends[CLIENT].path.has_websocket_died());
}
