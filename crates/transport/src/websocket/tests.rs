use super::*;
use tungstenite::protocol::frame::Frame;

const LIMIT: usize = 70_000;
const MASK: [u8; 4] = [1, 22, 133, 244];

#[derive(Debug, Default, PartialEq)]
struct Heard {
    messages: Vec<Vec<u8>>,
    pings: Vec<Vec<u8>>,
}

impl Listener for Heard {
    fn message_bytes_max(&self) -> usize {
        LIMIT
    }
    fn message(&mut self, bytes: &[u8]) {
        self.messages.push(bytes.to_vec());
    }
    fn other_frame(&mut self, ping: Option<&[u8]>) {
        self.pings.extend(ping.map(<[u8]>::to_vec));
    }
}

fn masked(mut frame: Frame) -> Vec<u8> {
    frame.header_mut().mask = Some(MASK);
    let mut bytes = Vec::new();
    frame.format(&mut bytes).unwrap();
    bytes
}

fn data(kind: Data, is_final: bool, payload: &[u8]) -> Vec<u8> {
    masked(Frame::message(
        payload.to_vec(),
        OpCode::Data(kind),
        is_final,
    ))
}

#[test]
fn messages_survive_any_fragments_and_any_reads() {
    for seed in 0..100 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut sent, mut stream) = (Heard::default(), Vec::new());
        for _ in 0..8 {
            let length = random.choice([0, 1, 125, 126, 999, 65_536, LIMIT]).unwrap();
            let message: Vec<u8> = (0..length).map(|_| random.u8(..)).collect();
            let (head, tail) = message.split_at(random.usize(..=length));
            if random.bool() {
                stream.extend(data(Data::Binary, true, &message));
            } else {
                stream.extend(data(Data::Binary, false, head));
                stream.extend(masked(Frame::ping(
                    sent.pings.push_mut(vec![random.u8(..)]).clone(),
                )));
                stream.extend(data(Data::Continue, true, tail));
            }
            sent.messages.push(message);
        }
        let (mut decoder, mut heard) = (Decoder::default(), Heard::default());
        for read in stream.chunks_mut(random.choice([1, 7, 4096, 1 << 20]).unwrap()) {
            decoder.feed(read, &mut heard).unwrap();
        }
        assert!(heard == sent, "seed {seed}");
        assert_eq!(
            decoder.unparsed.capacity() + decoder.held_bytes(),
            0,
            "an idle connection holds nothing"
        );
    }
}

#[test]
fn frames_are_written_as_tungstenite_writes_them() {
    for length in [0, 3, 125, 126, 65_535, 65_536] {
        let payload: Vec<u8> = (0..length).map(|at| at as u8).collect();
        let mut written = vec![9];
        write_frame(
            &mut written,
            OpCode::Data(Data::Binary),
            Some(MASK),
            &payload,
        );
        assert!(written[1..] == data(Data::Binary, true, &payload));
    }
}

#[test]
fn bad_frames_are_named() {
    let endless = [&[0x82, 0xff][..], &[0xff; 8], &[0; 4]].concat();
    let half = vec![0; LIMIT / 2 + 1];
    let cases = [
        (data(Data::Text, true, b"hi"), "binary"),
        (data(Data::Continue, true, b"hi"), "continues no message"),
        (
            [
                data(Data::Binary, false, b"a"),
                data(Data::Binary, true, b"b"),
            ]
            .concat(),
            "inside another",
        ),
        (vec![0x82, 0], "masked"),
        (vec![0xc2, 0x80, 0, 0, 0, 0], "extension"),
        (vec![0x83, 0x80, 0, 0, 0, 0], "reserved opcode"),
        (masked(Frame::ping(vec![0; 126])), "too long"),
        (endless, "over the limit"),
        (
            [
                data(Data::Binary, false, &half),
                data(Data::Continue, true, &half),
            ]
            .concat(),
            "over the limit",
        ),
        (masked(Frame::close(None)), "closed"),
    ];
    for (mut bytes, expected) in cases {
        let ending = Decoder::default()
            .feed(&mut bytes, &mut Heard::default())
            .unwrap_err();
        assert!(
            ending.to_string().contains(expected),
            "{ending} instead of {expected}"
        );
    }
}

#[test]
fn noise_never_panics_or_piles_up() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let mut bytes: Vec<u8> = (0..random.usize(2..40)).map(|_| random.u8(..)).collect();
        bytes[0] &= 0x8b;
        let mut decoder = Decoder::default();
        _ = decoder.feed(&mut bytes, &mut Heard::default());
        assert!(decoder.held_bytes() <= bytes.len());
    }
}
