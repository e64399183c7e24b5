use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::*;
use worldkeep_schema::*;

fn hello() -> ClientMessage {
    let query = Query::new("SELECT * FROM item WHERE owner = :me").bind("me", Some(7u32));
    ClientMessage::Hello(Hello {
        presence: true,
        resume: Some(Resume {
            world: WorldId([9; 16]),
            stream: StreamId(300),
            acknowledged: 5,
            offset: Some(Offset(70_000)),
        }),
        queries: vec![(QueryId(1), query)],
        ..Hello::new("token")
    })
}

fn frame_items() -> Vec<u8> {
    let mut items = Vec::new();
    ops::write_transaction(&mut items, 300, b"tag");
    ops::write_committed(&mut items, &[7]);
    ops::write_outcome(&mut items, 9, &Outcome::Refused(Refusal::Overloaded));
    ops::write_message(&mut items, &ServerMessage::Progress(Offset(1)));
    items
}

#[test]
fn items_are_encoded_as_documented() {
    let items = frame_items();
    assert_eq!(
        items[..8],
        [3 << 3, 0xac, 0x02, b't', b'a', b'g', 1 << 3 | 5, 7]
    );
    let mut reader = Reader::new(&items);
    let expected = [
        Item::Transaction {
            advance: 300,
            tag: b"tag",
        },
        Item::Committed { value: &[7] },
        Item::Outcome {
            sequence: 9,
            outcome: Outcome::Refused(Refusal::Overloaded),
        },
        Item::Message(Box::new(ServerMessage::Progress(Offset(1)))),
    ];
    for item in expected {
        assert_eq!(ops::read_item(&mut reader), Ok(item));
    }
    assert!(reader.is_empty());
}

#[test]
fn every_version_finds_the_version_and_its_refusal() {
    assert_eq!(hello().to_bytes()[..2], [0, VERSION as u8]);
    let refusal = ServerMessage::Close(CloseReason::UnsupportedVersion { supported: 1 });
    assert_eq!(refusal.to_bytes(), [1, 0, 1]);
}

#[test]
fn damaged_messages_are_refused_or_read_exactly() {
    let mut rng = fastrand::Rng::with_seed(1);
    let samples = [hello().to_bytes(), frame_items()];
    let mut refused = 0;
    for round in 0..200_000 {
        let mut bytes = samples[round % 2].clone();
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..) >> rng.u32(..8);
        }
        bytes.truncate(bytes.len() - rng.usize(..2) * rng.usize(..bytes.len()));
        match ClientMessage::from_bytes(&bytes) {
            Ok(message) => assert_eq!(message.to_bytes(), bytes),
            Err(_) => refused += 1,
        }
        let mut reader = Reader::new(&bytes);
        while ops::read_item(&mut reader).is_ok() {}
    }
    assert!((1..200_000).contains(&refused));
}
