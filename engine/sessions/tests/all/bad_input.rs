use crate::rig::{NOTES, Rig, hello};
use worldkeep_protocol::*;
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX};
use worldkeep_schema::{CallId, Codec, Outcome, Refusal, StreamId, Value, WorldId};
use worldkeep_sessions::Config;

#[test]
fn a_bad_hello_is_refused_with_its_cause() {
    let mut rig = Rig::new(Config::default());
    let resume = Some(Resume {
        world: WorldId([0; 16]),
        stream: StreamId(1),
        acknowledged: 0,
        offset: None,
    });
    let cases = [
        (
            Hello {
                version: 99,
                ..hello(1, &[])
            },
            "version 2",
        ),
        (
            Hello {
                token: "x".into(),
                ..hello(1, &[])
            },
            "not signed in",
        ),
        (
            Hello {
                resume,
                ..hello(1, &[])
            },
            "another world",
        ),
        (hello(1, &["SELECT * FROM nowhere"]), "nowhere"),
    ];
    for (hello, cause) in cases {
        let peer = rig.join(hello);
        let reason = rig.heard(peer).close_reason().unwrap().to_string();
        assert!(reason.contains(cause), "{reason}");
    }
    let mute = rig.connect();
    rig.run_ms(10_200);
    assert_eq!(rig.heard(mute).close_reason(), Some(&CloseReason::Silent));
    assert_eq!(rig.group.status(rig.clock.now).connections, 0);
}

#[test]
fn a_protocol_violation_ends_that_connection_with_its_cause() {
    let mut rig = Rig::new(Config::default());
    let request = |sequence, acknowledged| {
        let action = Action::Refuse(Refusal::Cancelled);
        ClientMessage::Request(Request {
            sequence,
            acknowledged,
            mark: None,
            action,
            counted_ms: 0,
            floats: false,
            fingerprint: 0,
        })
        .to_bytes()
    };
    let discard = |through, except| ClientMessage::Discard(Discard { through, except }).to_bytes();
    let cases = [
        (vec![], "ends in the middle"),
        (vec![6, 1, 1, 0, 0, 200, 1], "no variant number 200"),
        (vec![0; MESSAGE_BYTES_MAX + 1], "over the limit"),
        (
            ClientMessage::Hello(hello(1, &[])).to_bytes(),
            "second Hello",
        ),
        (request(2, 0), "where 1 was due"),
        (request(1, 1), "before it had an outcome"),
        (discard(1, vec![]), "discarded before it had an outcome"),
        (discard(0, vec![2, 1]), "ascending"),
        (discard(0, vec![1; 257]), "256 outcomes at most"),
        (
            (1..=REQUESTS_IN_FLIGHT_MAX + 1)
                .flat_map(|n| request(n, 0))
                .collect(),
            "unacknowledged",
        ),
        (
            ClientMessage::Acknowledge(0).to_bytes().repeat(5000),
            "do nothing",
        ),
    ];
    for (bytes, cause) in cases {
        let peer = rig.join(hello(1, &[NOTES]));
        rig.send_bytes(peer, &bytes);
        rig.run_ms(1);
        let reason = rig.heard(peer).close_reason().unwrap().to_string();
        assert!(reason.contains(cause), "{reason}");
    }
}

#[test]
fn a_bad_request_is_refused_and_the_next_one_runs() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    let Action::Call { call, .. } = rig.writing(1, vec![1]) else {
        unreachable!()
    };
    rig.request(
        peer,
        Action::Call {
            call: CallId(999),
            arguments: vec![],
        },
    );
    rig.request(
        peer,
        Action::Call {
            call,
            arguments: vec![1],
        },
    );
    rig.request(
        peer,
        Action::Call {
            call,
            arguments: vec![0; ARGUMENT_BYTES_MAX + 1],
        },
    );
    rig.request(peer, Action::Publish(Publish::new(vec![])));
    rig.write(peer, 1, 8);
    let outcomes = rig.heard(peer).outcomes;
    use {Outcome::Refused, Refusal::*};
    assert!(
        matches!(
            outcomes[..],
            [
                Refused(UnknownCall),
                Refused(BadArguments(_)),
                Refused(TooLarge { .. }),
                Refused(Forbidden),
                Outcome::Committed { .. }
            ]
        ),
        "{outcomes:?}"
    );
}

#[test]
fn damaged_messages_never_harm_another_client() {
    let mut rig = Rig::new(Config::default());
    let bystander = rig.join(hello(1, &["SELECT * FROM note WHERE id = 1000000"]));
    let query = Query::new("SELECT * FROM note WHERE id > :low").bind("low", 3u32);
    let samples = [
        ClientMessage::Request(Request {
            sequence: 1,
            acknowledged: 0,
            mark: None,
            action: rig.writing(1, vec![1, 2]),
            counted_ms: 0,
            floats: false,
            fingerprint: 0,
        }),
        ClientMessage::Change(QueryChange {
            drop: vec![QueryId(0)],
            set: vec![(QueryId(1), query.clone())],
        }),
        ClientMessage::Query { ticket: 1, query },
    ];
    let mut rng = fastrand::Rng::with_seed(1);
    for round in 0..3_000 {
        let peer = rig.join(hello(2, &[NOTES]));
        let mut bytes = samples[round % samples.len()].to_bytes();
        let at = rng.usize(..bytes.len());
        bytes[at] = rng.u8(..) >> rng.u32(..8);
        rig.send_bytes(peer, &bytes);
        rig.write(bystander, 1_000_000, 8);
        rig.heard(peer);
        if !rig.wire(peer).closed {
            rig.hang_up(peer);
        }
    }
    assert_eq!(rig.heard(bystander).transactions.len(), 3_000);
}

#[test]
fn messages_count_for_the_memory_that_they_take_once_decoded() {
    let mut rig = Rig::new(Config {
        queued_bytes_max: 2 << 20,
        ..Config::default()
    });
    let mut greet = |player, parameters| {
        let mut hello = hello(player, &[NOTES]);
        hello.queries[0].1.parameters = vec![(String::new(), false.into()); parameters];
        let peer = rig.connect();
        rig.send(peer, &ClientMessage::Hello(hello));
        peer
    };
    let huge = greet(1, 86_000);
    let large: Vec<_> = (2..12).map(|player| greet(player, 16_000)).collect();
    rig.run_ms(3);
    assert_eq!(rig.heard(huge).close_reason(), Some(&CloseReason::Lagging));
    let dropped = |peer: &&_| rig.heard(**peer).close_reason() == Some(&CloseReason::Lagging);
    assert_eq!(large.iter().filter(dropped).count(), 8, "two of 0.9 MB fit");
}

#[test]
fn the_densest_lists_that_fit_a_message_get_a_refusal_of_their_query() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    let (room, flag) = (MESSAGE_BYTES_MAX - 100, Value::Bool(false));
    let lists = [
        Value::List(vec![flag.clone(); room / 2]),
        Value::Named(vec![(String::new(), flag); room / 3]),
    ];
    for list in lists {
        let query = Query::new("SELECT * FROM note WHERE id IN (:ids)").bind("ids", list);
        rig.send(peer, &ClientMessage::Query { ticket: 1, query });
        rig.run_ms(50);
    }
    let heard = rig.heard(peer);
    assert_eq!(heard.close_reason(), None);
    let is_refusal = |it: &&_| matches!(it, ServerMessage::Rows { rows: Err(_), .. });
    assert_eq!(heard.messages.iter().filter(is_refusal).count(), 2);
}

#[test]
fn a_change_is_refused_if_the_queries_would_not_fit_a_hello() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    let query = Query::new("SELECT * FROM note WHERE text = :text").bind("text", vec![7u8; 60_000]);
    let mut refusals_after = |drop: &[u32], id| {
        let drop = drop.iter().copied().map(QueryId).collect();
        let set = vec![(QueryId(id), query.clone())];
        rig.send(peer, &ClientMessage::Change(QueryChange { drop, set }));
        rig.run_ms(50);
        let refusals = rig.heard(peer).messages.into_iter();
        Vec::from_iter(refusals.filter_map(|message| match message {
            ServerMessage::ChangeRefused(error) => Some(error.kind),
            _ => None,
        }))
    };
    (0..3).for_each(|id| assert_eq!(refusals_after(&[], id), []));
    assert_eq!(refusals_after(&[0], 3), []);
    assert_eq!(refusals_after(&[], 4), [QueryErrorKind::TooLarge]);
}

#[test]
fn lists_that_claim_more_memory_than_a_message_can_fill_are_too_large() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    let list = Value::List(vec![false.into(); 100_000]).to_bytes();
    let query = Query::new("").bind("", false);
    let bytes = ClientMessage::Query { ticket: 1, query }.to_bytes();
    // In place of the flag, a list whose tag and length come twice.
    let bytes = [&bytes[..bytes.len() - 3], &list[..4], &list, &[0]].concat();
    rig.send_bytes(peer, &bytes);
    rig.run_ms(3);
    let too_large = CloseReason::TooLarge {
        limit: DECODED_BYTES_MAX.into(),
    };
    assert_eq!(rig.heard(peer).close_reason(), Some(&too_large));
}
