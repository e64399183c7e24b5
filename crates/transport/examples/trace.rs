//! Prints all that a client's end takes in and puts out, on links that keep changing. Another
//! SDK's tests feed it the same input, and must get the same output at the same times.
//!
//! Each line is a time in milliseconds, a word, and bytes in hexadecimal. The inputs are `keys`,
//! which starts a connection, `send`, `reliable`, `datagram` and `finish`. After each the end is
//! polled if it is due, as it is at each `tick`. The other words are its output.

use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{Codec, Moment};
use worldkeep_transport::datagram::{Carriers, DATAGRAM_BYTES_MAX, Keys, Path, PathId};

const CONNECTIONS: u64 = 13;
/// Here only full datagrams pass and calls are rare, so that the client runs out of repeats.
const STARVED: u64 = CONNECTIONS - 1;
const MILLIS: u64 = 90_000;

#[derive(Default)]
struct Output {
    buffer: Vec<u8>,
    /// With whether each is a datagram.
    sent: Vec<(bool, Vec<u8>)>,
}

impl Carriers<()> for Output {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    fn send_datagram(&mut self, (): ()) {
        self.sent.push((true, self.buffer.clone()));
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        self.sent.push((false, [header, body].concat()));
    }
}

enum Input {
    Send(Vec<u8>),
    Arrival(bool, Vec<u8>),
    Finish,
    Tick,
}

/// Returns what the end sends.
fn step(path: &mut Path<()>, ms: u64, input: Input, is_shown: bool) -> Vec<(bool, Vec<u8>)> {
    let (now, mut output) = (Moment(0) + Duration::from_millis(ms), Output::default());
    let show = |word: &str, bytes: &[u8]| {
        if is_shown {
            println!("{ms} {word} {}", hex::encode(bytes));
        }
    };
    let deliver = &mut |message: &[u8]| show("delivered", message);
    let had_died = path.has_websocket_died();
    match input {
        Input::Send(message) => {
            show("send", &message);
            path.send(now, &message, &mut output);
        }
        Input::Arrival(true, mut bytes) => {
            show("datagram", &bytes);
            path.receive_datagram(now, (), &mut bytes, deliver).unwrap();
        }
        Input::Arrival(false, bytes) => {
            show("reliable", &bytes);
            path.receive_reliable(now, &bytes, deliver).unwrap();
        }
        Input::Finish => {
            show("finish", &[]);
            path.finish(now, &mut output);
        }
        Input::Tick if path.next_wake(true).is_some_and(|wake| wake <= now) => show("tick", &[]),
        Input::Tick => {}
    }
    if path.next_wake(true).is_some_and(|wake| wake <= now) {
        path.poll(now, true, &mut output);
    }
    for (is_datagram, bytes) in &output.sent {
        show(["sent-reliably", "sent"][usize::from(*is_datagram)], bytes);
    }
    if path.has_websocket_died() && !had_died {
        show("died", &[]);
    }
    output.sent
}

fn main() {
    for seed in 0..CONNECTIONS {
        let random = &mut fastrand::Rng::with_seed(seed);
        let keys = Keys {
            path: PathId(std::array::from_fn(|_| random.u8(..))),
            to_node: std::array::from_fn(|_| random.u8(..)),
            to_client: std::array::from_fn(|_| random.u8(..)),
        };
        println!("0 keys {}", hex::encode(keys.to_bytes()));
        let mut ends = [
            Path::to_client(Moment(0), &keys, [7; 32]),
            Path::to_node(Moment(0), &keys, ()),
        ];
        let (mut under_way, mut count, mut reliable_at) = (BTreeMap::new(), 0, [0; 2]);
        let (mut delay, mut jitter, mut loss, mut gap) = (10, 0, [0; 2], [50; 2]);
        for ms in 0..MILLIS {
            if ms % 3000 == 0 && random.bool() {
                delay = random.choice([10, 10, 40, 75, 250]).unwrap();
                jitter = random.choice([0, 5, 30]).unwrap();
                loss = [(); 2].map(|()| random.choice([0, 0, 2, 2, 10, 40, 100]).unwrap());
                gap = [(); 2].map(|()| random.choice([10, 50, 500]).unwrap());
            }
            if seed == STARVED {
                gap[1] = 10_000;
            }
            // Every fourth WebSocket dies in silence, and others have no need to carry anything.
            let is_websocket_dead = seed % 4 == 0 && ms > MILLIS * 2 / 3;
            let sizes = if seed % 4 == 1 { 60 } else { 9000 };
            let mut inputs = vec![(0, Input::Tick), (1, Input::Tick)];
            for end in [0, 1] {
                if random.u32(..gap[end]) == 0 {
                    let bytes_max = if random.u8(..30) == 0 { sizes } else { 40 };
                    let message = (0..random.usize(..bytes_max)).map(|_| random.u8(..));
                    inputs.push((end, Input::Send(message.collect())));
                }
            }
            inputs.extend((seed % 4 == 2 && random.u16(..5000) == 0).then_some((1, Input::Finish)));
            inputs.extend(
                under_way
                    .extract_if(..(ms + 1, 0), |_, _| true)
                    .map(|(_, input)| input),
            );
            for (from, input) in inputs {
                for (is_datagram, bytes) in step(&mut ends[from], ms, input, from == 1) {
                    let times = match is_datagram {
                        true if seed == STARVED && bytes.len() < DATAGRAM_BYTES_MAX => 0,
                        true if random.u8(..100) < loss[from] => 0,
                        true => 1 + u8::from(random.u8(..50) == 0),
                        false => u8::from(!is_websocket_dead),
                    };
                    for _ in 0..times {
                        let mut at = ms + delay + random.u64(0..=jitter);
                        if !is_datagram {
                            at = at.max(reliable_at[from]);
                            reliable_at[from] = at;
                        }
                        count += 1;
                        let arrival = Input::Arrival(is_datagram, bytes.clone());
                        under_way.insert((at, count), (1 - from, arrival));
                    }
                }
            }
        }
    }
}
