//! A call keeps its request ID until it has exactly one outcome.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, heroes, schema};
use worldkeep_client::protocol::{Action, ClientMessage, Request, ServerMessage};
use worldkeep_client::schema::{Call, CallId, Codec, Offset, Outcome, Refusal, Type, Typed};
use worldkeep_client::{CallError, CloseReason, Error, Reason, Saved, Ticket};

fn pay(harness: &mut Harness, count: u32) -> Vec<Ticket> {
    let call = |amount| harness.client.call(&Pay { amount }).unwrap();
    (0..count).map(call).collect()
}

fn requests(harness: &mut Harness) -> Vec<(u64, Action)> {
    let request = |message| match message {
        ClientMessage::Request(request) => (request.sequence, request.action),
        other => panic!("unexpected {other:?}"),
    };
    harness.sent().into_iter().map(request).collect()
}

fn sequences(harness: &mut Harness) -> Vec<u64> {
    requests(harness)
        .into_iter()
        .map(|request| request.0)
        .collect()
}

fn finished(harness: &Harness) -> Vec<(u64, u64, Option<Offset>)> {
    let calls = harness.seen.finished.iter();
    calls
        .map(|call| (call.ticket.0, call.request.sequence, call.offset()))
        .collect()
}

fn committed(offset: u64) -> Outcome {
    Outcome::Committed {
        offset: Offset(offset),
        value: Vec::new(),
    }
}

fn resumed() -> ServerMessage {
    ServerMessage::Resumed {
        shapes: vec![heroes()],
    }
}

#[test]
fn a_busy_client_acknowledges_and_sooner_if_a_call_waits() {
    for (calls, seconds) in [(2, 1), (1, 15)] {
        let mut harness = Harness::live(config());
        pay(&mut harness, calls);
        harness.sent();
        harness.receive(Frame::from(10).transaction(1, &[]).committed());
        harness.client.set_listening(harness.now, false);
        for second in 1..=seconds + 1 {
            harness.now = harness.now + std::time::Duration::from_secs(1);
            harness.client.query("SELECT * FROM hero").unwrap();
            let has_acknowledged = harness.sent().contains(&ClientMessage::Acknowledge(1));
            assert_eq!(has_acknowledged, second == seconds);
        }
    }
}

#[test]
fn only_calls_without_an_outcome_are_sent_again() {
    let mut harness = Harness::live(config());
    let tickets = pay(&mut harness, 4);
    assert_eq!(sequences(&mut harness), [1, 2, 3, 4]);
    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    harness.cut();
    assert!(!harness.client.cancel(tickets[0]) && harness.client.cancel(tickets[3]));

    assert_eq!(harness.greet().resume.unwrap().acknowledged, 1);
    let greeting = Frame::from(11)
        .message(welcome(1, 3, 1))
        .message(schema(8, Type::U64));
    harness.receive(
        greeting
            .message(resumed())
            .transaction(1, &[])
            .outcome(2, committed(12)),
    );
    let again = Action::Call {
        call: CallId(8),
        arguments: vec![2],
    };
    assert_eq!(
        requests(&mut harness),
        [(3, again), (4, Action::Refuse(Refusal::Cancelled))]
    );
    assert_eq!(
        finished(&harness),
        [(1, 1, Some(Offset(11))), (2, 2, Some(Offset(12)))]
    );
}

#[test]
fn a_call_whose_signature_has_changed_is_not_run() {
    let mut harness = Harness::live(config());
    harness.receive(Frame::from(10).message(schema(8, Type::String)));
    pay(&mut harness, 1);
    let nothing = Action::Call {
        call: CallId(u32::MAX),
        arguments: vec![0],
    };
    assert_eq!(requests(&mut harness), [(1, nothing)]);
}

#[test]
fn the_window_and_the_backlog_are_bounded() {
    let mut config = config();
    (config.pending_calls_max, config.manual_acknowledge) = (300, true);
    let mut harness = Harness::live(config);
    harness.client.call_labelled(&Pay { amount: 0 }, 1).unwrap();
    pay(&mut harness, 299);
    assert!(matches!(
        harness.client.call(&Pay { amount: 0 }),
        Err(Error::Backlog(300))
    ));
    assert_eq!(sequences(&mut harness), Vec::from_iter(1..=256));
    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    assert!(sequences(&mut harness).is_empty());
    harness.client.acknowledge();
    assert_eq!(sequences(&mut harness), [257]);
}

#[test]
fn a_call_that_was_on_its_way_at_a_save_keeps_its_outcome_until_an_acknowledgement() {
    let mut config = config();
    config.manual_acknowledge = true;
    let mut harness = Harness::live(config);
    pay(&mut harness, 257);
    assert_eq!(sequences(&mut harness), Vec::from_iter(1..=256));
    harness.client.save().unwrap();
    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    assert_eq!(harness.sent(), []);
    harness.client.acknowledge();
    assert_eq!(sequences(&mut harness), [257]);
}

#[test]
fn outcomes_that_were_not_acknowledged_are_reported_once() {
    let mut config = config();
    config.manual_acknowledge = true;
    let mut harness = Harness::live(config);
    pay(&mut harness, 2);
    harness.sent();
    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    harness.cut();
    assert_eq!(harness.greet().resume.unwrap().acknowledged, 0);
    let greeting = Frame::from(11).message(welcome(1, 2, 0)).message(resumed());
    harness.receive(greeting.outcome(1, committed(11)));
    assert_eq!(sequences(&mut harness), [2]);
    harness.receive(Frame::from(11).transaction(1, &[]).committed());
    assert_eq!(
        finished(&harness),
        [(1, 1, Some(Offset(11))), (2, 2, Some(Offset(12)))]
    );
}

#[test]
fn a_new_call_never_takes_the_outcome_of_one_made_after_the_save() {
    let mut first = Harness::live(config());
    pay(&mut first, 2);
    let mut config = config();
    config.saved = Some(Saved::from_bytes(&first.client.save().unwrap().to_bytes()).unwrap());

    let mut second = Harness::new(config);
    pay(&mut second, 1);
    assert_eq!(second.client.request_id(Ticket(3)), None);
    second.greet();
    let greeting = Frame::from(0)
        .message(welcome(1, 4, 1))
        .message(schema(7, Type::U32));
    let frame = greeting.block(20, true, &[], Frame::default());
    second.receive(frame.outcome(2, committed(12)).outcome(3, committed(13)));
    assert_eq!(finished(&second), [(1, 1, None), (2, 2, Some(Offset(12)))]);
    assert_eq!(sequences(&mut second), [4]);
}

#[test]
fn a_lost_stream_leaves_sent_calls_unknown_and_moves_the_rest_unless_history_is_lost() {
    for (reason, id) in [
        (CloseReason::StreamGone, "2-2"),
        (CloseReason::OtherWorld, "1-2"),
    ] {
        let mut harness = Harness::live(config());
        pay(&mut harness, 1);
        harness.sent();
        harness.cut();
        let unsent = pay(&mut harness, 1)[0];
        harness.greet();
        harness.receive(Frame::from(10).message(ServerMessage::Close(reason)));
        assert_eq!(harness.seen.finished, []);

        assert_eq!(harness.greet().resume, None);
        harness.receive(Frame::from(0).message(welcome(2, 1, 0)).block(
            10,
            true,
            &[],
            Frame::default(),
        ));
        assert_eq!(harness.client.request_id(unsent).unwrap().to_string(), id);
        let runs = |message| matches!(message, ClientMessage::Request(it) if matches!(it.action, Action::Call { .. }));
        assert_eq!(
            Vec::from_iter(harness.sent().into_iter().map(runs)),
            [false, id == "2-2"]
        );
        harness.receive(Frame::from(10).outcome(1, Outcome::Refused(Refusal::Cancelled)));
        let lost = &harness.seen.finished[0];
        assert_eq!((&*lost.request.to_string(), &lost.outcome), ("1-1", &None));
    }
}

#[test]
fn an_outcome_that_is_early_or_for_no_call_is_refused() {
    for (calls, frame) in [
        (1, Frame::from(10).outcome(1, committed(11))),
        (2, Frame::from(10).outcome(2, committed(10))),
        (0, Frame::from(10).transaction(1, &[]).committed()),
    ] {
        let mut harness = Harness::live(config());
        pay(&mut harness, calls);
        harness.sent();
        harness.receive(frame);
        assert!(matches!(&harness.seen.endings[..], [Reason::Protocol(_)]));
        assert_eq!(finished(&harness), []);
    }
}

#[derive(Codec, Typed)]
struct SmallPay {
    amount: u8,
}

impl Call for SmallPay {
    const NAME: &'static str = "pay";
    type Value = i8;
    type Error = String;
}

#[test]
fn a_call_with_8_bit_integers_is_converted_for_a_world_with_wider_ones() {
    let mut harness = Harness::live(config());
    let mut wider = schema(8, Type::U16);
    if let ServerMessage::Schema { schema, .. } = &mut wider {
        schema.calls[0].value = Type::I16;
    }
    harness.client.call(&SmallPay { amount: 200 }).unwrap();
    harness.receive(Frame::from(10).message(wider));
    harness.client.call(&SmallPay { amount: 200 }).unwrap();
    let (call, arguments) = (CallId(8), 200u16.to_bytes());
    let sent = Action::Call { call, arguments };
    assert_eq!(requests(&mut harness), [(1, sent.clone()), (2, sent)]);
    for (sequence, value) in [(1, -3i16), (2, 300)] {
        let (offset, value) = (Offset(10), value.to_bytes());
        harness.receive(Frame::from(10).outcome(sequence, Outcome::Committed { offset, value }));
    }
    let results = harness.seen.finished.iter();
    let results = Vec::from_iter(results.map(|call| call.result::<SmallPay>().ok()));
    assert_eq!(results, [Some(-3), None]);
}

#[test]
fn an_unsent_call_is_converted_at_each_publish() {
    let mut harness = Harness::live(config());
    harness.client.call(&SmallPay { amount: 200 }).unwrap();
    let with_value = |id, amount| {
        let mut message = schema(id, amount);
        if let ServerMessage::Schema { schema, .. } = &mut message {
            schema.calls[0].value = Type::I16;
        }
        Frame::from(10).message(message)
    };
    harness.receive(with_value(8, Type::U16));
    harness.client.call(&SmallPay { amount: 200 }).unwrap();
    harness.receive(with_value(9, Type::U8));
    harness.client.save();
    let (call, arguments) = (CallId(9), vec![200]);
    let sent = Action::Call { call, arguments };
    assert_eq!(requests(&mut harness), [(1, sent.clone()), (2, sent)]);
}

#[test]
fn calls_beyond_the_limit_are_refused_in_order_and_without_a_number() {
    let mut harness = Harness::live(config());
    let wait = |harness: &mut Harness, millis| {
        harness.now = harness.now + std::time::Duration::from_millis(millis);
        sequences(harness)
    };
    let limit = |from, calls| Frame::from(from).message(ServerMessage::CallLimit(calls));
    pay(&mut harness, 1);
    assert_eq!(sequences(&mut harness), [1]);
    harness.receive(limit(10, Some(0)));
    pay(&mut harness, 2);
    assert!(wait(&mut harness, 0).is_empty() && wait(&mut harness, 100).is_empty());
    assert_eq!(finished(&harness), []);

    harness.receive(Frame::from(10).transaction(1, &[]).committed());
    assert!(wait(&mut harness, 0).is_empty() && wait(&mut harness, 20).is_empty());
    assert_eq!(
        finished(&harness),
        [(1, 1, Some(Offset(11))), (2, 0, None), (3, 0, None)]
    );
    let refused = Some(Outcome::Refused(Refusal::Overloaded));
    assert_eq!(harness.seen.finished[2].outcome, refused);

    harness.receive(limit(11, Some(1)));
    pay(&mut harness, 2);
    assert_eq!(sequences(&mut harness), [2]);

    // More room does not send a call that has waited, nor a new one ahead of it.
    harness.receive(limit(11, Some(5)));
    pay(&mut harness, 1);
    assert!(wait(&mut harness, 0).is_empty() && wait(&mut harness, 200).is_empty());
    harness.receive(Frame::from(11).transaction(1, &[]).committed());
    assert!(wait(&mut harness, 0).is_empty());
    assert_eq!(finished(&harness)[4..], [(5, 0, None), (6, 0, None)]);
    pay(&mut harness, 6);
    assert_eq!(sequences(&mut harness), [3, 4, 5, 6, 7]);

    harness.receive(limit(12, None));
    assert_eq!(sequences(&mut harness), [8]);
}

#[test]
fn a_quick_call_takes_back_the_patience_that_a_slow_handshake_gave() {
    use std::time::Duration;

    for (is_sent_again, patience_ms) in [(false, 1_620), (true, 5_100)] {
        let mut harness = Harness::live(config());
        pay(&mut harness, is_sent_again.into());
        harness.effects();
        harness.cut();
        harness.dial();
        harness.now = harness.now + Duration::from_millis(600);
        harness.client.connected(harness.now);
        harness.effects();
        harness.receive(Frame::from(10).message(welcome(1, 1, 0)).message(resumed()));
        pay(&mut harness, (!is_sent_again).into());
        assert_eq!(sequences(&mut harness), [1]);
        harness.now = harness.now + Duration::from_millis(10);
        harness.receive(Frame::from(10).transaction(1, &[]).committed());
        assert_eq!(harness.dial().1, Duration::from_millis(patience_ms));
    }
}

#[test]
fn a_variant_that_the_world_lacks_is_neither_sent_nor_read() {
    mod world {
        #[derive(worldkeep_client::schema::Typed)]
        #[expect(dead_code, reason = "only its type is used")]
        pub enum Prize {
            Stick,
        }
    }
    #[derive(Codec, Debug, Typed)]
    enum Prize {
        Stick,
        Crown,
    }
    #[derive(Codec, Typed)]
    struct Choose {
        amount: Option<Prize>,
    }
    impl Call for Choose {
        const NAME: &'static str = "pay";
        type Value = ();
        type Error = Prize;
    }
    let mut harness = Harness::live(config());
    let mut message = schema(8, Option::<world::Prize>::ty());
    if let ServerMessage::Schema { schema, .. } = &mut message {
        schema.calls[0].error = world::Prize::ty();
    }
    harness.receive(Frame::from(10).message(message));
    for amount in [Prize::Stick, Prize::Crown].map(Some) {
        harness.client.call(&Choose { amount }).unwrap();
    }
    let id = |message| match message {
        ClientMessage::Request(Request {
            action: Action::Call { call, .. },
            ..
        }) => call.0,
        other => panic!("unexpected {other:?}"),
    };
    let ids = Vec::from_iter(harness.sent().into_iter().map(id));
    assert_eq!(ids, [8, u32::MAX]);

    // A publish has added a variant meanwhile, and it need not be the crown.
    harness.receive(Frame::from(10).outcome(1, Outcome::Rejected(vec![1])));
    let result = harness.seen.finished[0].result::<Choose>();
    assert!(matches!(result, Err(CallError::Undecodable(_))));
}

#[test]
fn a_look_up_asks_for_the_outcome_as_this_release_knows_it() {
    let mut harness = Harness::live(config());
    let ticket = pay(&mut harness, 1)[0];
    let request = harness.client.request_id(ticket).unwrap();
    harness.client.lookup(request);
    assert!((harness.sent()).contains(&ClientMessage::Lookup(request)));
}

#[test]
fn a_node_that_counts_them_hears_of_each_refusal_once_and_in_company() {
    use worldkeep_client::protocol::Features;

    for offers in [true, false] {
        let mut harness = Harness::new(config());
        harness.greet();
        let ServerMessage::Welcome(mut greeting) = crate::frames::welcome(1, 1, 0) else {
            unreachable!();
        };
        greeting.features = Features(Features::REFUSALS.0 * u64::from(offers));
        let greeting = Frame::from(0).message(ServerMessage::Welcome(greeting));
        harness.receive(greeting.block(10, true, &[], Frame::default()));
        let mut told = |limit, calls| {
            harness.receive(Frame::from(10).message(ServerMessage::CallLimit(limit)));
            pay(&mut harness, calls);
            let mut sent = harness.sent();
            harness.now = harness.now + std::time::Duration::from_millis(20);
            sent.extend(harness.sent());
            Vec::from_iter(sent.into_iter().filter_map(|it| match it {
                ClientMessage::Refused(count) => Some(count),
                _ => None,
            }))
        };
        assert!(told(Some(0), 2).is_empty() && told(Some(0), 3).is_empty());
        assert_eq!(told(None, 0), Vec::from_iter(offers.then_some(5)));
        assert!(told(Some(0), 1).is_empty());
        assert_eq!(told(Some(1), 1), Vec::from_iter(offers.then_some(1)));
        assert!(told(None, 0).is_empty());
    }
}
