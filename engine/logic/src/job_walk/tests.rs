//! These make the requests that are compiled into stored modules, over five rows with `None`.

use crate::bridge::{Binding, Bridge};
use crate::fault::Fault;
use crate::hosted::{self, Runtime};
use crate::{Context, Entry, Failure, TimerId, limits};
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

    #[call(timer)]
    fn assign(_cx: &Context) {}

    module! { tables: [Hero], calls: [Muster, Assign] }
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
    bridge.scans.get_or_insert_default().doubts.site = Some(0);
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

/// A stored job that takes steps of four rows. At each it looks for the first hero past `None`, and
/// for the one with `None`.
struct StoredJob(Vec<u8>);

impl Runtime for StoredJob {
    fn enter(&mut self, _: &[u8], bridge: &mut Bridge<'_, '_>) -> Result<&[u8], Fault> {
        if self.0.is_empty() {
            self.0 = (0u8, game::MODULE.describe()).to_bytes();
            return Ok(&self.0);
        }
        // Its two filters take turns.
        let mut sites = (0..2).cycle();
        let mut ask = |op, input: Vec<u8>| {
            let mut output = Vec::new();
            if let Op::Filter = op {
                bridge.scans.get_or_insert_default().doubts.site = sites.next();
            }
            bridge.serve(op, Subject::default(), &input, &mut output)?;
            Ok::<_, Fault>(output)
        };
        let first_past = |place: Option<Vec<u8>>| {
            let lower = place.map(|values| Edge {
                values,
                exclusive: true,
            });
            let (lower, upper) = (lower.unwrap_or_default(), Edge::default());
            Range {
                lower,
                upper,
                descending: false,
                limit: 1,
            }
            .to_bytes()
        };
        let (pass, mut rows, none) = (TimerId(1), 0, None::<u8>.to_bytes());
        let mut place = Option::from_bytes(&ask(Op::StartStep, pass.to_bytes())?)?;
        while rows < 4
            && let Ok(hero) = game::Hero::from_bytes(&ask(Op::Scan, first_past(place.take()))?)
        {
            (place, rows) = (Some(hero.rank.to_bytes()), rows + 1);
            let host = game::Hero::from_bytes(&ask(Op::Scan, first_past(Some(none.clone())))?)?;
            if game::Hero::from_bytes(&ask(Op::Filter, none.clone())?).is_err() {
                ask(Op::Panic, b"the host sent a value of another type".into())?;
            }
            let listed = ask(Op::Filter, none.clone())?.len() / 2;
            let line = format!("{} {} {listed}", hero.id, host.id);
            ask(
                Op::Log,
                [crate::Level::Info.to_bytes(), line.into()].concat(),
            )?;
        }
        ask(Op::EndStep, StepEnd { pass, rows, place }.to_bytes())?;
        Ok(&[worldkeep_module::abi::REPLY_OK])
    }

    fn reset(&mut self) {}

    fn keep(&mut self) {}

    fn undo(&mut self) {}
}

#[test]
fn a_stored_jobs_own_requests_for_none_are_told_from_those_with_the_same_bytes() {
    let (mut world, mut undo) = (heroes(), Undo::default());
    let mut logic = hosted::load(StoredJob(Vec::new())).unwrap();
    logic.bind(world.schema());
    let pass = enter(&mut world, |it| schedule(it, None));
    let run = Run::new(world.timer(pass.0).unwrap(), Timestamp::default());
    let (entry, cause) = (
        Entry::Call(world.schema().call_named("assign").unwrap().id),
        worldkeep_state::Cause::Timer(run.timer.call),
    );
    let mut transaction = world.begin(&mut undo);
    transaction.put_run(&run).unwrap();
    transaction.record(&cause, &mut Vec::new());
    while world.run_count() > 0 {
        let mut transaction = world.begin(&mut undo);
        match logic.invoke(
            entry,
            &Context::default(),
            &[],
            &mut transaction,
            &mut Vec::new(),
        ) {
            Ok(()) => transaction.commit(&cause, &mut Vec::new()),
            Err(failure) => assert_eq!(failure, Failure::Restart),
        }
    }
    let lines = Vec::from_iter(logic.take_log().into_iter().map(|line| line.text));
    assert_eq!(
        lines,
        Vec::from_iter((0..6).map(|hero| format!("{hero} 5 5")))
    );
}
