//! A client that was shipped ahead of its module, around that module's publish.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, config};
use worldkeep_client::protocol::{Action, ClientMessage, Found, Origin, ServerMessage};
use worldkeep_client::schema::{
    Call, CallDef, CallId, Codec, Field, Offset, Outcome, Schema, Type, Typed,
};
use worldkeep_client::{CloseReason, Saved};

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

/// What the second release answers to the only request, and that request's mark.
fn answer(harness: &mut Harness) -> (Outcome, u64) {
    let [ClientMessage::Request(request)] = &harness.sent()[..] else {
        panic!("there is no request")
    };
    let value = match request.action {
        Action::Call {
            call: CallId(7), ..
        } => vec![LOOT.gold],
        Action::Call {
            call: CallId(8), ..
        } => LOOT.to_bytes(),
        _ => panic!("the world lacks {request:?}"),
    };
    let offset = Offset(5);
    (
        Outcome::Committed { offset, value },
        request.mark.unwrap_or(1),
    )
}

fn restored(saved: &Option<Saved>) -> Harness {
    let mut config = config();
    config.saved.clone_from(saved);
    Harness::new(config)
}

fn loot_after(mut harness: Harness, outcome: &Outcome) -> Loot {
    harness.receive(Frame::from(10).outcome(1, outcome.clone()));
    harness.seen.finished[0].result::<Open>().unwrap()
}

#[test]
fn a_call_that_was_saved_before_the_schema_came_has_its_whole_result_in_any_process() {
    for (count, first_has_gems) in [(1, false), (5, true), (5, false)] {
        let [first, second] = &releases(first_has_gems);
        let mut game = Harness::new(config());
        meet(&mut game, 1, first, None);
        game.cut();
        game.client.call(&Open { count }).unwrap();
        let early = game.client.save();
        meet(&mut game, 1, second, None);
        let (outcome, mark) = answer(&mut game);
        let late = game.client.save();
        assert_eq!(loot_after(game, &outcome), LOOT);
        for saved in [early, late] {
            let mut next = restored(&saved);
            meet(&mut next, 1, second, Some(mark));
            assert_eq!(loot_after(next, &outcome), LOOT);

            let mut shut_out = restored(&saved);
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
                origin: Origin { call: None, mark },
            }));
            shut_out.sent();
            assert_eq!(
                loot_after(shut_out, &Outcome::Failed("its fence".into())),
                LOOT
            );
        }
    }
}

#[test]
fn a_call_that_ran_before_the_publish_is_read_by_its_version() {
    let ([first, second], mut game) = (&releases(false), Harness::new(config()));
    meet(&mut game, 1, first, None);
    game.client.call(&Open { count: 1 }).unwrap();
    let (outcome, mark) = answer(&mut game);
    game.cut();
    meet(&mut game, 1, second, Some(mark));
    assert_eq!(loot_after(game, &outcome), Loot { gems: None, ..LOOT });
}

#[test]
fn a_restored_call_keeps_its_mark_for_a_twin_of_an_earlier_release() {
    for (count, first_has_gems) in [(1, false), (5, true)] {
        let ([first, second], mut game) = (&releases(first_has_gems), Harness::new(config()));
        meet(&mut game, 1, first, None);
        game.client.call(&Open { count }).unwrap();
        let mut next = restored(&game.client.save());
        meet(&mut next, 1, second, None);
        assert_eq!(answer(&mut next).1, 1);
    }
}

#[test]
fn a_saved_call_passes_over_a_version_whose_results_its_own_types_cannot_read() {
    let field = |name, ty| Field::new(name, ty);
    let wider = vec![
        field("gold", Type::U8),
        field("gems", Option::<u8>::ty()),
        field("keys", Option::<u8>::ty()),
    ];
    let ([first, mut third], mut game) = (releases(false), Harness::new(config()));
    if let ServerMessage::Schema { schema, .. } = &mut third {
        let call = &mut schema.calls[0];
        let second = CallDef {
            former: Vec::new(),
            ..call.clone()
        };
        call.former.insert(0, second);
        (call.id, call.value) = (CallId(9), Type::structure("Loot", wider));
    }
    meet(&mut game, 1, &first, None);
    game.cut();
    game.client.call(&Open { count: 1 }).unwrap();
    game.client.save();
    meet(&mut game, 1, &third, None);
    let (outcome, _) = answer(&mut game);
    assert_eq!(loot_after(game, &outcome), LOOT);
}

/// A known issue. The world answers in the types of the version that was asked for.
#[test]
#[should_panic(expected = "the new field has its default")]
fn a_call_that_crosses_the_new_schema_on_its_way_has_its_whole_result() {
    let ([first, second], mut game) = (releases(false), Harness::new(config()));
    meet(&mut game, 1, &first, None);
    game.client.call(&Open { count: 1 }).unwrap();
    let (outcome, _) = answer(&mut game);
    game.receive(Frame::from(10).message(second));
    assert_eq!(
        loot_after(game, &outcome),
        LOOT,
        "the new field has its default"
    );
}

/// A known issue. Another mark would mislead a twin of a7d56ffb.
#[test]
#[should_panic(expected = "the new field has its default")]
fn a_restored_call_has_its_whole_result() {
    let ([first, second], mut game) = (&releases(false), Harness::new(config()));
    meet(&mut game, 1, first, None);
    game.client.call(&Open { count: 1 }).unwrap();
    let mut next = restored(&game.client.save());
    meet(&mut next, 1, second, None);
    let (outcome, _) = answer(&mut next);
    let loot = loot_after(next, &outcome);
    assert_eq!(loot, LOOT, "the new field has its default");
}
