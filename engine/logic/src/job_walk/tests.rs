//! These make the requests that are compiled into stored modules, over five rows with `None`.

use crate::bridge::{Binding, Bridge};
use crate::{TimerId, limits};
use worldkeep_module::abi::{Edge, Op, Range, Schedule, StepEnd, Subject};
use worldkeep_schema::{Codec, Timestamp};
use worldkeep_state::{Run, Undo, World};

mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Hero {
        #[key]
        pub id: u8,
        #[unique(ordered)]
        pub rank: Option<u8>,
    }

    #[call(timer)]
    fn muster(_cx: &Context, job_place: Option<Vec<u8>>) {
        drop(job_place);
    }

    module! { tables: [Hero], calls: [Muster] }
}

/// Runs and keeps one entry.
fn enter<T>(world: &mut World, entry: impl FnOnce(&mut Bridge<'_, '_>) -> T) -> T {
    let binding = Binding::new(world.schema(), world.schema());
    let (mut undo, mut log) = (Undo::default(), Default::default());
    let cause = worldkeep_state::Cause::Timer(world.schema().calls[0].id);
    let mut transaction = world.begin(&mut undo);
    let result = entry(&mut Bridge::new(
        Some(&mut transaction),
        &binding,
        &mut log,
        &mut Default::default(),
        &limits::CALL,
    ));
    transaction.commit(&cause, &mut Vec::new());
    result
}

fn ask(bridge: &mut Bridge<'_, '_>, op: Op, input: impl Codec) -> (u32, Vec<u8>) {
    let mut output = Vec::new();
    let count = bridge.serve(op, Subject::default(), &input.to_bytes(), &mut output);
    (count.unwrap(), output)
}

fn heroes() -> World {
    let mut world = World::with_schema(game::MODULE.describe().schema);
    for id in 0..6 {
        let rank = (id == 5).then_some(1);
        enter(&mut world, |it| {
            ask(it, Op::Insert, game::Hero { id, rank })
        });
    }
    world
}

/// Notes the next row, and returns its place as a stored module has it.
fn visit(
    bridge: &mut Bridge<'_, '_>,
    place: Option<Vec<u8>>,
    seen: &mut Vec<u8>,
) -> Option<Vec<u8>> {
    let lower = place.map(|values| Edge {
        values,
        exclusive: true,
    });
    let range = Range {
        lower: lower.unwrap_or_default(),
        upper: Edge::default(),
        descending: false,
        limit: 1,
    };
    let hero = game::Hero::from_bytes(&ask(bridge, Op::Scan, range).1).ok()?;
    seen.push(hero.id);
    Some(hero.rank.to_bytes())
}

fn schedule(bridge: &mut Bridge<'_, '_>, place: Option<Vec<u8>>) -> TimerId {
    let schedule = Schedule {
        call: 0,
        first: Timestamp::default(),
        repeat: None,
    };
    TimerId::from_bytes(&ask(bridge, Op::Schedule, (schedule, place)).1).unwrap()
}

#[test]
fn a_stored_modules_filter_lists_the_rows_with_none() {
    let stored = Op::from_code(9).unwrap();
    assert_eq!(enter(&mut heroes(), |it| ask(it, stored, None::<u8>)).0, 5);
}

#[test]
fn a_stored_modules_pass_visits_each_row_with_none() {
    let (mut world, mut seen, mut undo) = (heroes(), Vec::new(), Undo::default());
    let pass = enter(&mut world, |it| schedule(it, None));
    let run = Run::new(world.timer(pass.0).unwrap(), Timestamp::default());
    let mut transaction = world.begin(&mut undo);
    transaction.put_run(&run).unwrap();
    transaction.record(
        &worldkeep_state::Cause::Timer(run.timer.call),
        &mut Vec::new(),
    );
    for _ in 0..3 {
        enter(&mut world, |bridge| {
            let start = Codec::from_bytes(&ask(bridge, Op::StartStep, pass).1).unwrap();
            let place =
                visit(bridge, start, &mut seen).and_then(|it| visit(bridge, Some(it), &mut seen));
            ask(
                bridge,
                Op::EndStep,
                StepEnd {
                    pass,
                    rows: 2,
                    place,
                },
            )
        });
    }
    assert_eq!(seen, [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_chained_job_with_steps_of_one_row_visits_each_row_with_none() {
    let (mut world, mut seen, mut place) = (heroes(), Vec::new(), None);
    while let Some(next) = enter(&mut world, |bridge| {
        bridge.is_chained_step = true;
        visit(bridge, place.take(), &mut seen).map(|it| schedule(bridge, Some(it)))
    }) {
        place = Codec::from_bytes(&world.timer(next.0).unwrap().arguments).unwrap();
    }
    assert_eq!(seen, [0, 1, 2, 3, 4, 5]);
}
