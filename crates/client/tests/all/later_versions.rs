//! A client that was shipped ahead of its module, around that module's publish.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, config};
use worldkeep_client::protocol::{Action, ClientMessage, Found, Origin, ServerMessage};
use worldkeep_client::schema::{
    Call, CallDef, CallId, Codec, Field, Offset, Outcome, Schema, Type, Typed,
};
use worldkeep_client::{CallError, CloseReason, Saved};

#[derive(Codec, Typed)]
pub struct Open {
    #[worldkeep(default = 1)]
    pub count: u8,
}

#[derive(Codec, Debug, PartialEq, Typed)]
pub struct Loot {
    gold: u8,
    gems: Option<u8>,
}

const LOOT: Loot = Loot {
    gold: 7,
    gems: Some(50),
};

impl Call for Open {
    const NAME: &'static str = "open";
    type Value = Loot;
    type Error = String;
}

/// The first has the id 7, and no `count`. The second is the client's own.
pub fn releases(first_has_gems: bool) -> [ServerMessage; 2] {
    let loot = match first_has_gems {
        true => Loot::ty(),
        false => Type::structure("Loot", vec![Field::new("gold", Type::U8)]),
    };
    let Type::Struct(own) = Open::ty() else {
        unreachable!()
    };
    let first = CallDef::new(CallId(7), "open", Vec::new(), loot, Type::String);
    let mut second = CallDef::new(
        CallId(8),
        "open",
        own.fields.to_vec(),
        Loot::ty(),
        Type::String,
    );
    second.former.push(first.clone());
    [first, second].map(|call| ServerMessage::Schema {
        hash: call.id.0.into(),
        schema: Schema {
            tables: Vec::new(),
            calls: vec![call],
        },
    })
}

/// `kept` is the mark of the stream's first outcome.
fn meet(harness: &mut Harness, stream: u64, schema: &ServerMessage, kept: Option<u64>) {
    let from = harness.greet().resume.and_then(|it| it.offset);
    let mut message = welcome(stream, 1 + u64::from(kept.is_some()), 0);
    if let ServerMessage::Welcome(welcome) = &mut message {
        (welcome.mark, welcome.marks) = (1, Vec::from_iter(kept));
    }
    let greeting = Frame::from(from.unwrap_or_default().0).message(message);
    harness.receive((greeting.message(schema.clone())).block(10, true, &[], Frame::default()));
}

/// An outcome, and the version that it is in.
type Answer = (Outcome, CallId);

/// What a world whose `open` has the id `current` answers to the only request.
fn answer(harness: &mut Harness, current: u32) -> Answer {
    let [ClientMessage::Request(request)] = &harness.sent()[..] else {
        panic!("there is no request")
    };
    assert_eq!(request.mark, None);
    let version = match request.action {
        Action::Call { call, .. } if call.0 <= current && request.floats => CallId(current),
        Action::Call { call, .. } if call.0 <= current => call,
        _ => panic!("the world lacks {request:?}"),
    };
    let value = match version.0 {
        7 => vec![LOOT.gold],
        8 => LOOT.to_bytes(),
        _ => (3u8, LOOT).to_bytes(),
    };
    let offset = Offset(5);
    (Outcome::Committed { offset, value }, version)
}

fn restored(saved: &Option<Saved>) -> Harness {
    let mut config = config();
    config.saved = (saved.as_ref()).map(|it| Saved::from_bytes(&it.to_bytes()).unwrap());
    Harness::new(config)
}

/// `None` if the result cannot be read. A node of 0.3.0 names no version.
fn loot_after(mut harness: Harness, outcome: &Outcome, named: Option<CallId>) -> Option<Loot> {
    let named = named.map(|call| ServerMessage::ResultVersion { sequence: 1, call });
    let frame = named.into_iter().fold(Frame::from(10), Frame::message);
    harness.receive(frame.outcome(1, outcome.clone()));
    match harness.seen.finished[0].result::<Open>() {
        Err(CallError::Undecodable { .. }) => None,
        result => Some(result.unwrap()),
    }
}

/// A client that has made its call under the first release.
fn caller(count: u8) -> Harness {
    let mut game = Harness::new(config());
    meet(&mut game, 1, &releases(false)[0], None);
    game.client.call(&Open { count }).unwrap();
    game
}

/// What a process with this save reads, when the outcome is repeated and when it must be looked up.
fn loot_of_twin(saved: &Option<Saved>, (outcome, version): &Answer, mark: u64) -> Option<Loot> {
    let ([_, second], call) = (&releases(false), Some(*version));
    let mut next = restored(saved);
    meet(&mut next, 1, second, Some(mark));
    let repeated = loot_after(next, outcome, call);

    let mut shut_out = restored(saved);
    for _ in 0..16 {
        shut_out.greet();
        let close = ServerMessage::Close(CloseReason::Superseded);
        shut_out.receive(Frame::from(0).message(close));
    }
    meet(&mut shut_out, 2, second, None);
    let [ClientMessage::Lookup(request)] = shut_out.sent()[..] else {
        panic!("there is no look-up");
    };
    shut_out.receive(Frame::from(10).message(ServerMessage::Found {
        request,
        found: Found::Outcome(outcome.clone()),
        origin: Origin { call, mark },
    }));
    shut_out.sent();
    let fence = Outcome::Failed("its fence".into());
    assert_eq!(loot_after(shut_out, &fence, None), repeated);
    repeated
}

#[test]
fn a_call_that_was_saved_before_the_publish_has_its_whole_result_in_any_process() {
    for (count, restarts) in [(1, false), (1, true), (5, false), (5, true)] {
        let mut game = caller(count);
        let early = game.client.save();
        match restarts {
            true => game = restored(&early),
            false => game.cut(),
        }
        meet(&mut game, 1, &releases(false)[1], None);
        let answer = answer(&mut game, 8);
        let late = game.client.save();
        assert_eq!(loot_after(game, &answer.0, Some(answer.1)), Some(LOOT));
        for saved in [early, late] {
            assert_eq!(loot_of_twin(&saved, &answer, 1), Some(LOOT));
        }
    }
}

#[test]
fn a_call_that_crosses_the_new_schema_on_its_way_has_its_whole_result() {
    let ([_, mut schema], keys) = (releases(false), Field::new("keys", Type::U8));
    for current in [8, 9] {
        let mut game = caller(1);
        let (outcome, version) = answer(&mut game, current);
        game.receive(Frame::from(10).message(schema.clone()));
        assert_eq!(loot_after(game, &outcome, Some(version)), Some(LOOT));

        // The third release puts a field first that the client does not know.
        let (ServerMessage::Schema { schema, .. }, Type::Struct(loot)) = (&mut schema, Loot::ty())
        else {
            unreachable!()
        };
        let call = &mut schema.calls[0];
        let fields = [std::slice::from_ref(&keys), &loot.fields].concat();
        (call.id, call.value) = (CallId(9), Type::structure("Loot", fields));
    }
}

#[test]
fn a_call_that_ran_before_the_publish_is_read_by_its_version() {
    let mut game = caller(1);
    let answer = answer(&mut game, 7);
    let loot = loot_of_twin(&game.client.save(), &answer, 1);
    assert_eq!(loot, Some(Loot { gems: None, ..LOOT }));
}

#[test]
fn a_result_is_never_read_by_the_types_of_another_version() {
    let ([first, second], mut game) = (&releases(false), caller(1));
    let (outcome, _) = answer(&mut game, 7);
    for (schema, named, is_read) in [
        (first, None, true),
        (second, None, false),
        (second, Some(CallId(3)), false),
    ] {
        let mut next = restored(&game.client.save());
        meet(&mut next, 1, schema, Some(1));
        assert_eq!(loot_after(next, &outcome, named).is_some(), is_read);
    }
}

#[test]
fn a_call_from_a_save_of_39af10a5_keeps_its_version_and_knows_a_flipped_mark() {
    let mut bytes = caller(1).client.save().unwrap().to_bytes();
    assert_eq!(bytes.split_off(bytes.len() - 3), [1, 0, 1]);
    let old = Some(Saved::from_bytes(&bytes).unwrap());
    for saved in [restored(&old).client.save(), old] {
        let mut next = restored(&saved);
        meet(&mut next, 1, &releases(false)[1], None);
        assert_eq!(answer(&mut next, 8).1, CallId(7));

        let (offset, value) = (Offset(5), LOOT.to_bytes());
        let answer = (Outcome::Committed { offset, value }, CallId(8));
        assert_eq!(loot_of_twin(&saved, &answer, 1 ^ (1 << 30)), Some(LOOT));
    }
}
