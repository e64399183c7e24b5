//! Clients of earlier and later versions.

use crate::rig::{NOTES, Rig, hello};
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Outcome, Reader};
use worldkeep_sessions::Config;

#[test]
fn a_client_of_version_1_is_told_to_update_in_a_form_that_it_reads() {
    let mut rig = Rig::new(Config::default());
    for hello in [
        &[0, 1, 0, 1, 0, 0, 0][..],
        &[7, 1, 0, 1, 0, 0, 0, 0, 0, 0, 0],
    ] {
        let peer = rig.connect();
        rig.send_bytes(peer, hello);
        rig.run_ms(1);
        let wire = rig.wire(peer);
        // The offset, an item that is a message, `Close` and `Denied`.
        let words = wire.frames[0].1.strip_prefix(&[0, 7, 1, 4]).unwrap();
        assert!(
            String::from_bytes(words)
                .unwrap()
                .contains("update the game")
        );
        assert!(wire.closed);
    }
}

#[test]
fn a_later_clients_features_fields_and_messages_are_passed_over() {
    const LATER_FIELDS: [u8; 200] = [0xff; _];
    let mut rig = Rig::new(Config::default());
    let hello = ClientMessage::Hello(Hello {
        features: Features(u64::MAX),
        ..hello(1, &[])
    });
    let peer = rig.connect();
    rig.send_bytes(peer, &[&hello.to_bytes()[..], &LATER_FIELDS].concat());
    rig.run_ms(3);
    let messages = [
        ClientMessage::Unknown(300),
        ClientMessage::Change(QueryChange {
            drop: Vec::new(),
            set: vec![(QueryId(0), NOTES.into())],
        }),
        ClientMessage::Request(Request {
            sequence: 1,
            acknowledged: 0,
            mark: None,
            action: rig.writing(1, vec![1]),
            counted_ms: 0,
            floats: true,
            // Further fields can only follow this one.
            fingerprint: 1,
        }),
    ];
    let longer = messages.map(|message| {
        let sized = message.to_bytes();
        let fields = Reader::new(&sized).bytes().unwrap();
        [fields, &LATER_FIELDS].concat().to_bytes()
    });
    rig.send_bytes(peer, &longer.concat());
    rig.run_ms(3);
    let heard = rig.heard(peer);
    assert_eq!(heard.welcome().features, Features::OFFERED);
    assert!(matches!(heard.outcomes[..], [Outcome::Committed { .. }]));
    let is_answer = |it: &_| matches!(it, ServerMessage::Block(block, _) if !block.reset);
    assert!(heard.messages.iter().any(is_answer));
}
