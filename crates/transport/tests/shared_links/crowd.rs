//! A node and a crowd of players, whose packets all pass one link.

use crate::tcp::{Segment, Tcp};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_transport::datagram::{Carriers, Keys, Path, PathId};

pub const PLAYERS: usize = 100;
/// The link is narrow in this time, and wide before and after.
pub const SPELL_MS: Range<u64> = 4000..19_000;
pub const END_MS: u64 = 30_000;
const NODE: usize = 0;
const CLIENT: usize = 1;
/// How a busy node holds frames anyway, and how long it takes for a call.
const FRAME_MS: u64 = 20;
const COMMIT_MS: u64 = 30;
const CHANGES_PER_SECOND: f64 = 56.0;
const CHANGE_BYTES: usize = 14;
const CALLS_PER_SECOND: f64 = 1.5;

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub delay_ms: u64,
    /// Each packet takes up to this much longer.
    pub jitter_ms: u64,
    pub loss: f64,
    /// For each player and second, both ways together.
    pub packets: f64,
    /// For each player and second, towards the players.
    pub bytes: f64,
    pub queue_ms: f64,
    /// In so many seconds it narrows by a factor of e, from what the players need.
    pub narrows_in: f64,
    /// In the spell the players call and change the world so many times as often.
    pub surge: f64,
    /// In the spell the route is this much longer each way.
    pub detour_ms: u64,
    /// From then on, no datagram passes towards the node and towards the players.
    pub blocked_from_ms: [u64; 2],
    /// Whether nothing passes in this millisecond.
    pub is_stalled: fn(u64) -> bool,
}

pub const WIDE: Link = Link {
    delay_ms: 2,
    jitter_ms: 0,
    loss: 0.0,
    packets: 1e6,
    bytes: 1e9,
    queue_ms: 1000.0,
    narrows_in: 2.0,
    surge: 1.0,
    detour_ms: 0,
    blocked_from_ms: [u64::MAX; 2],
    is_stalled: |_| false,
};

enum Packet {
    Datagram(Vec<u8>),
    Segment(Segment),
    Acknowledgement(Segment, u64),
}

#[derive(Default)]
struct Output {
    buffer: Vec<u8>,
    datagrams: Vec<Vec<u8>>,
    reliable: Vec<Vec<u8>>,
}

impl Carriers<()> for Output {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    fn send_datagram(&mut self, (): ()) {
        self.datagrams.push(self.buffer.clone());
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        self.reliable.push([header, body].concat());
    }
}

struct Player {
    /// These two are indexed by the end that sends.
    paths: [Path<()>; 2],
    sockets: [Tcp; 2],
    /// When each change was made that has yet to arrive, and how many of them have yet to leave.
    changes: VecDeque<u64>,
    unsent: usize,
    results_due: VecDeque<u64>,
    written_ms: u64,
    heard_ms: u64,
    longest_silence_ms: u64,
}

pub struct Crowd {
    link: Link,
    ms: u64,
    players: Vec<Player>,
    /// By time of arrival, with the player and the end that gets it.
    under_way: BTreeMap<(u64, u64), (usize, usize, Packet)>,
    packets: u64,
    busy_until_ms: f64,
    /// When each change was made, and how long it took.
    waits: Vec<(u64, u64)>,
    random: fastrand::Rng,
}

impl Crowd {
    pub fn play(link: Link, seed: u64) -> Self {
        let keys = Keys {
            path: PathId([1, 2, 3, 4]),
            to_node: [5; 32],
            to_client: [6; 32],
        };
        let player = |_| Player {
            paths: [
                Path::to_client(Moment(0), &keys, [7; 32]),
                Path::to_node(Moment(link.delay_ms * 1000), &keys, ()),
            ],
            sockets: [(); 2].map(|()| Tcp::new(2 * link.delay_ms)),
            changes: VecDeque::new(),
            unsent: 0,
            results_due: VecDeque::new(),
            written_ms: 0,
            heard_ms: 0,
            longest_silence_ms: 0,
        };
        let mut crowd = Crowd {
            link,
            ms: 0,
            players: (0..PLAYERS).map(player).collect(),
            under_way: BTreeMap::new(),
            packets: 0,
            busy_until_ms: 0.0,
            waits: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
        };
        (0..END_MS).for_each(|_| crowd.step());
        crowd
    }

    /// How many players have heard nothing for so long.
    pub fn silent_for(&self, ms: u64) -> usize {
        let longest = |it: &Player| it.longest_silence_ms.max(self.ms - it.heard_ms);
        self.players.iter().filter(|it| longest(it) >= ms).count()
    }

    /// Of the changes that were made in that time. One that has not come counts as far as it has waited.
    pub fn wait_ms(&self, made: Range<u64>, percent: usize) -> u64 {
        let missing = (self.players.iter()).flat_map(|it| &it.changes);
        let all = (self.waits.iter().copied()).chain(missing.map(|&at| (at, self.ms - at)));
        let mut waits = Vec::from_iter(all.filter(|it| made.contains(&it.0)).map(|it| it.1));
        let rank = (waits.len() - 1) * percent / 100;
        *waits.select_nth_unstable(rank).1
    }

    pub fn on_datagrams(&self) -> usize {
        let paths = self.players.iter().map(|it| &it.paths[NODE]);
        paths.filter(|it| it.uses_datagrams()).count()
    }

    fn step(&mut self) {
        self.ms += 1;
        while let Some(entry) = (self.under_way.first_entry()).filter(|it| it.key().0 <= self.ms) {
            let (player, to, packet) = entry.remove();
            self.arrive(player, to, packet);
        }
        // A fixed order would give the first players the last room in a full queue.
        let first = self.random.usize(..PLAYERS);
        (first..PLAYERS).chain(0..first).for_each(|it| self.act(it));
    }

    fn act(&mut self, number: usize) {
        let (ms, now) = (self.ms, Moment(self.ms * 1000));
        let rate = if SPELL_MS.contains(&ms) {
            self.link.surge
        } else {
            1.0
        };
        let (player, mut outputs) = (&mut self.players[number], <[Output; 2]>::default());
        if self.random.f64() < rate * CALLS_PER_SECOND / 1000.0 {
            player.paths[CLIENT].send(now, &[0; 16], &mut outputs[CLIENT]);
        }
        let has_result = player.results_due.pop_front_if(|it| *it <= ms).is_some();
        if has_result || self.random.f64() < rate * CHANGES_PER_SECOND / 1000.0 {
            player.changes.push_back(ms);
            player.unsent += 1;
        }
        let gap = Duration::from_millis(FRAME_MS).max(player.paths[NODE].frame_gap(now));
        if has_result || player.unsent > 0 && ms >= player.written_ms + gap.as_millis() as u64 {
            let frame = vec![0; std::mem::take(&mut player.unsent) * CHANGE_BYTES];
            let queue = player.sockets[NODE].round_trip_ms() - 2 * self.link.delay_ms;
            player.paths[NODE].sample_websocket(now, || Some(Duration::from_millis(queue)));
            player.paths[NODE].send(now, &frame, &mut outputs[NODE]);
            player.written_ms = ms;
        }
        for (from, mut output) in outputs.into_iter().enumerate() {
            let path = &mut self.players[number].paths[from];
            if path.next_wake(true).is_some_and(|it| it <= now) {
                path.poll(now, true, &mut output);
            }
            for datagram in output.datagrams {
                self.carry(number, 1 - from, datagram.len(), Packet::Datagram(datagram));
            }
            for message in output.reliable {
                self.players[number].sockets[from].write(message);
            }
            while let Some(segment) = self.players[number].sockets[from].next_segment(ms) {
                self.carry(
                    number,
                    1 - from,
                    50 + segment.bytes,
                    Packet::Segment(segment),
                );
            }
        }
    }

    fn carry(&mut self, player: usize, to: usize, bytes: usize, packet: Packet) {
        let (link, mut leaves_ms) = (self.link, self.ms as f64);
        self.packets += 1;
        if SPELL_MS.contains(&self.ms) && (to == CLIENT || link.packets < WIDE.packets) {
            let left = (-((self.ms - SPELL_MS.start + 1) as f64) / 1000.0 / link.narrows_in).exp();
            let seconds = 1.0 / link.packets.max(50.0 * left)
                + (28 + bytes) as f64 / link.bytes.max(7000.0 * left);
            leaves_ms = leaves_ms.max(self.busy_until_ms) + 1000.0 * seconds / PLAYERS as f64;
            while (link.is_stalled)(leaves_ms as u64) {
                leaves_ms += 1.0;
            }
            if self.busy_until_ms - self.ms as f64 > link.queue_ms {
                return;
            }
            self.busy_until_ms = leaves_ms;
        }
        let is_blocked =
            matches!(packet, Packet::Datagram(_)) && self.ms >= link.blocked_from_ms[to];
        if self.random.f64() >= link.loss && !is_blocked {
            leaves_ms += (link.detour_ms * u64::from(SPELL_MS.contains(&self.ms))) as f64;
            let at = leaves_ms as u64 + link.delay_ms + self.random.u64(..=link.jitter_ms);
            self.under_way
                .insert((at, self.packets), (player, to, packet));
        }
    }

    /// As in the SDKs, a node is heard by a whole frame, or by any byte of its WebSocket.
    fn arrive(&mut self, number: usize, to: usize, packet: Packet) {
        let (ms, now) = (self.ms, Moment(self.ms * 1000));
        let (player, mut lengths) = (&mut self.players[number], Vec::new());
        let deliver = &mut |message: &[u8]| lengths.push(message.len());
        let (mut is_heard, mut answer) = (false, None);
        match packet {
            Packet::Datagram(mut bytes) => {
                _ = (player.paths[to].receive_datagram(now, (), &mut bytes, deliver)).unwrap()
            }
            Packet::Segment(segment) => {
                let socket = &mut player.sockets[1 - to];
                let messages = socket.receive(segment);
                is_heard = messages.is_some();
                for message in messages.into_iter().flatten() {
                    (player.paths[to].receive_reliable(now, &message, deliver)).unwrap();
                }
                answer = Some(Packet::Acknowledgement(segment, socket.next_needed()));
            }
            Packet::Acknowledgement(segment, next) => {
                player.sockets[to].acknowledge(ms, segment, next)
            }
        }
        if to == NODE {
            (player.results_due).extend(lengths.iter().map(|_| ms + COMMIT_MS));
        } else if is_heard || !lengths.is_empty() {
            player.longest_silence_ms = player.longest_silence_ms.max(ms - player.heard_ms);
            player.heard_ms = ms;
            let changes = player
                .changes
                .drain(..lengths.iter().sum::<usize>() / CHANGE_BYTES);
            self.waits.extend(changes.map(|made| (made, ms - made)));
        }
        if let Some(answer) = answer {
            self.carry(number, 1 - to, 24, answer);
        }
    }
}
