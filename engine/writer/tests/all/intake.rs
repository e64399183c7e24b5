//! A writer does the same with an intake as without one, however late that learns of a publish.

use crate::rig::{Client, Rig};
use bytes::Bytes;
use fastrand::Rng;
use worldkeep_logic::native_module;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{CallId, Codec, Outcome, Refusal};
use worldkeep_state::Input;
use worldkeep_writer::{Intake, WriterConfig};

macro_rules! game {
    ($name:ident, $amount:ty, $($access:tt)*) => {
        pub mod $name {
            use worldkeep_module::prelude::*;

            #[table]
            pub struct Sum {
                #[key]
                pub id: u8,
                pub value: u64,
            }

            #[call]
            pub fn add(cx: &Context, amount: $amount) {
                let value = cx.get::<Sum>(&0).map_or(0, |it| it.value) + u64::from(amount);
                cx.upsert(&Sum { id: 0, value });
            }

            #[call$($access)*]
            pub fn clear(cx: &Context, _reason: String) {
                cx.delete::<Sum>(&0);
            }

            #[call]
            pub fn draw(cx: &Context) -> Result<u64> {
                Ok(cx.random())
            }

            module! { tables: [Sum], calls: [Add, Clear, Draw] }
        }
    };
}

game!(open, u8,);
game!(guarded, u32, (admin));

fn publish(module: &worldkeep_module::Module) -> Action {
    Action::Publish(Publish {
        consent: ["clients:add", "clients:clear"].map(String::from).into(),
        ..Publish::new(native_module(module))
    })
}

fn begin(config: WriterConfig) -> (Rig, Client) {
    let mut rig = Rig::without_module(config);
    let mut admin = rig.open(crate::rig::ADMIN, false);
    rig.ask(&mut admin, publish(&open::MODULE));
    (rig, admin)
}

/// Calls with any arguments, repeats, other inputs, and now and then bytes that are no input.
fn draw_piece(rig: &Rig, clients: &mut [Client], rng: &mut Rng) -> Bytes {
    let mut piece = Vec::new();
    for _ in 0..rng.choice([1, 3, 20, 150]).unwrap() {
        let client = &mut clients[rng.usize(..clients.len())];
        let action = match rng.u8(..8) {
            0 => rig.call("clear", "x".repeat(rng.choice([0, 300, 70_000]).unwrap())),
            1 => Action::Refuse(Refusal::Cancelled),
            2 => Action::Call {
                call: CallId(rng.choice([0, 1, 3, 4, 99]).unwrap()),
                arguments: (0..rng.u8(..3)).map(|_| rng.u8(..)).collect(),
            },
            _ => rig.call("add", rng.u8(..100)),
        };
        let (_, input) = client.request(action);
        (0..1 + u8::from(rng.u8(..8) == 0)).for_each(|_| input.encode(&mut piece));
        if rng.u8(..8) == 0 {
            Input::Alive { node_boot: 1 }.encode(&mut piece);
        }
    }
    if rng.u8(..10) == 0 {
        piece.extend((0..rng.u8(1..4)).map(|_| rng.choice([0, 0x80, 0xff]).unwrap()));
    }
    piece.into()
}

/// Returns the log, and how many calls were forbidden.
fn play(seed: u64, has_intake: bool) -> (Vec<u8>, usize) {
    let (mut rng, mut delays) = (Rng::with_seed(seed), Rng::with_seed(!seed));
    let (mut rig, mut admin) = begin(WriterConfig::default());
    let mut clients = [1, 2, 3].map(|player| rig.open(player, false));
    // A small queue makes small batches, and leaves little room for decoded calls.
    let mut intake = Intake::new(&WriterConfig {
        queue_bytes_max: rng.choice([4 << 10, 64 << 10, 96 << 20]).unwrap(),
        ..WriterConfig::default()
    });
    intake.set_catalog(rig.committed.catalog().clone());
    for _ in 0..20 {
        let mut pieces = Vec::from_iter((0..4).map(|_| draw_piece(&rig, &mut clients, &mut rng)));
        if rng.u8(..4) == 0 {
            let module = rng.choice([&open::MODULE, &guarded::MODULE]).unwrap();
            let (_, input) = admin.request(publish(module));
            pieces.insert(rng.usize(..4), input.to_bytes().into());
        }
        for piece in pieces {
            match has_intake {
                true => intake.add(piece),
                false => rig.primary.inputs(rig.clock, piece),
            }
        }
        while let Some(batch) = intake.next_batch() {
            rig.primary.take_batch(rig.clock, batch);
        }
        rig.settle();
        if rng.u8(..8) == 0 {
            rig.fail_over(0);
            rig.settle();
        }
        if delays.u8(..3) == 0 {
            intake.set_catalog(rig.committed.catalog().clone());
        }
    }
    let sent = clients
        .iter()
        .chain([&admin])
        .map(|it| it.next_sequence - 1);
    assert_eq!(rig.outcomes.len() as u64, sent.sum::<u64>());
    let forbidden =
        (rig.outcomes.values()).filter(|it| **it == Outcome::Refused(Refusal::Forbidden));
    let forbidden = forbidden.count();
    (rig.log, forbidden)
}

#[test]
fn the_log_is_the_same_with_an_intake_as_without() {
    let mut forbidden = 0;
    for seed in 0..20 {
        let (with, without) = (play(seed, true), play(seed, false));
        assert!(with == without, "seed {seed}");
        forbidden += with.1;
    }
    assert!(forbidden > 100, "only {forbidden} met the later module");
}

#[test]
fn no_two_calls_get_one_seed_whoever_draws_it() {
    let (mut rig, mut admin) = begin(WriterConfig::default());
    let mut drawn = std::collections::BTreeSet::new();
    for count in 0..100 {
        let (request, input) = admin.request(rig.call("draw", ()));
        match count % 2 {
            0 => rig.send(&input),
            _ => rig.primary.inputs(rig.clock, input.to_bytes().into()),
        }
        rig.settle();
        let Outcome::Committed { value, .. } = &rig.outcomes[&request] else {
            panic!("it did not commit");
        };
        assert!(drawn.insert(value.clone()));
    }
}
