//! The program's own handlers and codecs, when they panic or fail.

use crate::frames::{Frame, shape};
use crate::harness::{Harness, Pay, config, hero, heroes};
use std::panic::{AssertUnwindSafe, catch_unwind};
use worldkeep_client::protocol::{CloseReason, ServerMessage};
use worldkeep_client::schema::{Codec, DecodeError, Reader, Row, Type, Typed};
use worldkeep_client::{Change, Client, Config, Effect, Event, Reason, Status};

#[test]
fn what_follows_a_panic_in_a_handler_comes_with_the_next_poll() {
    let mut config = config();
    config.manual_acknowledge = true;
    let mut harness = Harness::live(config);
    harness.client.call_labelled(&Pay { amount: 1 }, 5).unwrap();
    harness.sent();
    let (old, new) = (hero(2, 100), hero(2, 7));
    let own = (Frame::from(10).transaction(1, &[])).update(&heroes(), &hero(1, 100), &hero(1, 99));
    let frame = (own.committed().transaction(1, &[])).update(&heroes(), &old, &new);
    let mut calls = 0;
    let mut handler = |_: &mut Client, _: Event<'_>| {
        calls += 1;
        panic!("a slip");
    };
    let receive = || harness.client.received(harness.now, &frame.0, &mut handler);
    let panic = catch_unwind(AssertUnwindSafe(receive)).unwrap_err();
    assert_eq!((panic.downcast_ref(), calls), (Some(&"a slip"), 1));
    harness.client.acknowledge();
    assert_eq!(harness.client.save().unwrap().requests.len(), 1);

    harness.sent();
    assert_eq!(harness.seen.finished.len(), 1);
    assert_eq!(harness.seen.updates[0].2, [Change::Update { old, new }]);
    harness.receive(Frame::from(12).transaction(1, &[]));
    assert_eq!(harness.rows(), [hero(1, 99), hero(2, 7)]);
    assert_eq!(
        (harness.seen.updates.len(), harness.seen.endings),
        (2, vec![])
    );
}

#[test]
fn a_call_is_sent_though_the_handler_panics_at_every_event() {
    let mut harness = Harness::live(config());
    let (client, now) = (&mut harness.client, harness.now);
    let mut handler = |_: &mut Client, _: Event<'_>| panic!("a slip");
    let frame = (0..3).fold(Frame::from(10), |frame, _| frame.transaction(1, &[]));
    let receive = || client.received(now, &frame.0, &mut handler);
    catch_unwind(AssertUnwindSafe(receive)).unwrap_err();
    client.call(&Pay { amount: 1 }).unwrap();
    let mut poll = || catch_unwind(AssertUnwindSafe(|| client.poll(now, &mut handler)));
    assert!(matches!(poll(), Ok(Some(Effect::Send(_)))));
    assert!(poll().is_err() && poll().is_err());
    assert!(matches!(poll(), Ok(None)));
}

/// Refuses 13, and panics at 14.
#[derive(Clone, Debug, PartialEq)]
struct Wary(u32);

impl Typed for Wary {
    fn ty() -> Type {
        Type::U32
    }
}

impl Codec for Wary {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match u32::decode(reader)? {
            13 => Err(DecodeError::BadInteger),
            14 => panic!("a slip"),
            gold => Ok(Wary(gold)),
        }
    }
}

#[derive(Clone, Debug, Codec, PartialEq, Row)]
#[row(table = "hero")]
struct WaryHero {
    #[key]
    id: u32,
    gold: Wary,
}

#[test]
fn a_codec_that_fails_or_panics_stops_the_client_before_its_transaction() {
    let table = shape::<WaryHero>(3);
    for (gold, is_insert) in [(13, false), (13, true), (14, false), (14, true)] {
        let mut config = Config::new(["a", "b", "c"]).table::<WaryHero>();
        config.seed = Some(1);
        let mut harness = Harness::live(config);
        let frame = (Frame::from(10).transaction(1, &[])).delete(&table, &hero(1, 100));
        harness.receive(match is_insert {
            true => frame.insert(&table, &hero(3, gold)),
            false => frame.update(&table, &hero(2, 100), &hero(2, gold)),
        });
        let (client, endings) = (harness.client, harness.seen.endings);
        assert!(
            matches!(endings[..], [Reason::Incompatible(_)]),
            "{endings:?}"
        );
        assert_eq!((client.offset().0, client.cache().row_count()), (10, 2));
    }
}

#[test]
fn a_panic_instead_of_a_fresh_token_stops_the_client() {
    let mut harness = Harness::new(config().fresh_token(|_| panic!("a slip")));
    harness.greet();
    let refusal = ServerMessage::Close(CloseReason::Unauthenticated("expired".into()));
    harness.receive(Frame::from(0).message(refusal));
    while let Some(wake) = harness.client.next_wake() {
        harness.now = harness.now.max(wake);
        harness.effects();
    }
    assert_eq!(harness.client.status(), Status::Stopped);
}
