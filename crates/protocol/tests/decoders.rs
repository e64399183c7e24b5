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
    ops::write_transaction(&mut items, 300, 16, b"tag");
    ops::write_committed(&mut items, &[7]);
    ops::write_outcome(&mut items, 9, &Outcome::Refused(Refusal::Overloaded));
    ops::write_message(&mut items, &ServerMessage::Progress(Offset(1)));
    items
}

#[test]
fn items_are_encoded_as_documented() {
    let items = frame_items();
    assert_eq!(
        items[..9],
        [3 << 3, 0xac, 0x02, 16, b't', b'a', b'g', 1 << 3 | 5, 7]
    );
    let mut reader = Reader::new(&items);
    let expected = [
        Item::Transaction {
            advance: 300,
            elapsed_ms: 16,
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
    let (reason, mut item) = (CloseReason::UnsupportedVersion { supported: 1 }, Vec::new());
    ops::write_close_for_other_version(&mut item, reason.clone());
    assert_eq!(item, [7, 1, 0, 1]);
    let close = Item::Message(Box::new(ServerMessage::Close(reason)));
    assert_eq!(ops::read_item(&mut Reader::new(&item)), Ok(close));
}

/// Logs hold these too, so they can never be numbered anew.
#[test]
fn the_last_reason_is_the_one_for_later_versions() {
    let other = Box::new(OtherReason {
        name: "N".into(),
        is_temporary: true,
        message: "m".into(),
    });
    assert_eq!(
        Refusal::Other(other.clone()).to_bytes(),
        b"\x0c\x01N\x01\x01m"
    );
    assert_eq!(CloseReason::Other(other).to_bytes(), b"\x0d\x01N\x01\x01m");
    assert_eq!(
        Refusal::from_bytes(&[13]),
        Err(DecodeError::UnknownVariant(13))
    );
    assert_eq!(
        CloseReason::from_bytes(&[14]),
        Err(DecodeError::UnknownVariant(14))
    );
}

#[test]
fn a_message_may_not_pass_its_length_or_have_an_unknown_variant_inside() {
    let read = |bytes| ops::read_item(&mut Reader::new(bytes));
    assert_eq!(read(&[2 << 3 | 7, 99, 99]), Ok(Item::Unknown));
    assert_eq!(
        read(&[2 << 3 | 7, 1, 99]),
        Err(DecodeError::UnknownVariant(99))
    );
    assert_eq!(read(&[1 << 3 | 7, 8, 5]), Err(DecodeError::Truncated));
    assert_eq!(
        ClientMessage::from_bytes(&[1, 2, 5]),
        Err(DecodeError::Truncated)
    );
}

#[test]
fn a_block_is_the_same_whether_or_not_its_operations_are_written_apart() {
    let block = Block {
        offset: Offset(9),
        time: Millis(1 << 40),
        reset: true,
        has_all_events: false,
        shapes: Vec::new(),
    };
    for length in (0..300).chain([2040, 70_000]) {
        let (mut whole, mut apart) = (Vec::new(), Vec::new());
        ops::write_message(
            &mut whole,
            &ServerMessage::Block(block.clone(), vec![1; length]),
        );
        ops::write_block_start(&mut apart, &block, length);
        apart.resize(apart.len() + length, 1);
        assert!(whole == apart, "{length}");
    }
}

#[test]
fn parts_without_an_end_are_not_kept_for_ever() {
    let part = [&Parts::prefix(false), &vec![0; 1 << 20][..]].concat();
    let mut parts = Parts::default();
    let kept = (0..100).take_while(|_| parts.join(&part) == Ok(None));
    assert_eq!(kept.count() << 20, FRAME_BYTES_MAX);
}

#[test]
fn damaged_messages_are_refused_or_read_as_something_that_can_be_sent() {
    let mut rng = fastrand::Rng::with_seed(1);
    let request = ClientMessage::Request(Request {
        sequence: 300,
        acknowledged: 299,
        mark: Some(1 << 31),
        action: Action::Publish(Publish::new(vec![1; 130])),
        counted_ms: 0,
        floats: false,
        fingerprint: 77,
    });
    let part = [&Parts::prefix(true), &frame_items()[..]].concat();
    let samples = [hello().to_bytes(), request.to_bytes(), frame_items(), part];
    let (mut refused, mut parts) = (0, Parts::default());
    for round in 0..400_000 {
        let mut bytes = samples[round % samples.len()].clone();
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..) >> rng.u32(..8);
        }
        bytes.truncate(bytes.len() - rng.usize(..2) * rng.usize(..bytes.len()));
        match ClientMessage::from_bytes(&bytes) {
            Ok(message) => {
                // Only the fields of a later version may have been dropped.
                let again = message.to_bytes();
                assert!(after_length(&bytes).starts_with(after_length(&again)));
            }
            Err(_) => refused += 1,
        }
        let frame = parts.join(&bytes).unwrap().unwrap_or_default();
        let mut reader = Reader::new(&frame);
        while ops::read_item(&mut reader).is_ok() {}
    }
    assert!((1..400_000).contains(&refused));
}

fn after_length(message: &[u8]) -> &[u8] {
    let mut reader = Reader::new(message);
    reader.varint().unwrap();
    reader.rest()
}
