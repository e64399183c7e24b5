//! Passes and timers, as a game sees them and across its publishes.

use std::time::Duration;
use worldkeep_testkit::TestWorld;

const STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

macro_rules! version {
    ($name:ident { $($item:item)* }) => {
        mod $name {
            use worldkeep_module::prelude::*;
            $($item)*
        }
    };
}

fn log(world: &TestWorld) -> Vec<String> {
    let lines = world.take_log().into_iter();
    Vec::from_iter(lines.map(|line| format!("{}: {}", line.source, line.text)))
}

version!(realm {
    #[table] pub struct Noble { #[key] #[unique(ordered)] pub id: u32, pub gold: u64 }
    #[data] pub enum Problem { Broke { id: u32 } }

    /// Takes the next noble's gold, and does away with the one after.
    #[job(Noble::ID, rows = 4, then = Plundered)]
    fn plunder(cx: &Context, mut noble: Noble, last: u32) {
        if let Some(next) = cx.get::<Noble>(&(noble.id + 1)).filter(|_| noble.id.is_multiple_of(3)) {
            noble.gold += next.gold;
            cx.update(&Noble { gold: 0, ..next });
            cx.delete::<Noble>(&(noble.id + 2));
        }
        cx.upsert(&Noble { gold: noble.gold + 1, ..noble });
        if noble.id == last {
            cx.cancel(cx.timer().unwrap().id);
        }
    }
    #[call(timer)] fn plundered(cx: &Context, last: u32) { info!(cx, "up to {last}"); }
    #[call(timer)] fn tax(_: &Context) -> Result<(), Problem> { Err(Problem::Broke { id: 7 }) }
    #[call] pub fn begin(cx: &Context, last: u32, period: Option<Duration>) -> Result<TimerId> {
        let repeat = period.map(|period| Repeat { period, missed: Missed::Skip });
        Ok(cx.schedule(cx.now(), repeat, &Plunder::start(last)))
    }
    #[call] pub fn levy(cx: &Context) { cx.every(Duration::from_millis(1), &Tax {}); }
    #[call] pub fn stop(cx: &Context, timer: TimerId) -> Result<bool> { Ok(cx.cancel(timer)) }
    fn init(cx: &Context) -> Result<()> {
        (0..30).for_each(|id| cx.insert(&Noble { id, gold: 100 }));
        Ok(())
    }
    module! { tables: [Noble], calls: [Plunder, Plundered, Tax, Begin, Levy, Stop], init: init }
});

fn plundering(last: u32, period: Option<Duration>) -> (TestWorld, worldkeep_module::TimerId) {
    let world = TestWorld::new(&realm::MODULE);
    let timer = world.admin().call(realm::Begin { last, period }).unwrap();
    (world, timer)
}

fn gold(world: &TestWorld) -> Vec<u64> {
    Vec::from_iter(world.rows::<realm::Noble>().iter().map(|noble| noble.gold))
}

#[test]
fn a_pass_sees_what_its_earlier_visits_did_and_then_makes_its_last_call() {
    let (world, _) = plundering(99, None);
    world.advance(SECOND);
    assert_eq!(gold(&world), [201, 1].repeat(10));
    assert_eq!(log(&world), ["plundered: up to 99"]);
}

#[test]
fn the_timers_id_stops_its_pass_and_its_later_ticks() {
    for period in [None, Some(SECOND)] {
        let (world, timer) = plundering(99, period);
        world.advance(STEP);
        assert_eq!(world.admin().call(realm::Stop { timer }), Ok(true));
        world.advance(2 * SECOND);
        assert_eq!(gold(&world), [[201, 1].repeat(4), vec![100; 18]].concat());
        assert_eq!((log(&world).len(), world.timers()), (0, 0));
    }
}

#[test]
fn a_pass_that_cancels_itself_visits_no_further_row() {
    let (world, _) = plundering(1, None);
    world.advance(SECOND);
    assert_eq!(gold(&world), [vec![201, 1], vec![100; 27]].concat());
    assert!(log(&world).is_empty());
}

#[test]
fn a_pass_that_outlasts_its_period_is_not_overlapped() {
    let (world, _) = plundering(99, Some(STEP));
    world.advance(4 * STEP);
    assert_eq!(gold(&world), [201, 1].repeat(10));
    world.advance(4 * STEP);
    assert_eq!(gold(&world)[0], 203);
}

#[test]
fn a_rejected_tick_is_logged_but_cannot_flood_the_log() {
    let world = TestWorld::new(&realm::MODULE);
    world.admin().call(realm::Levy {}).unwrap();
    world.advance(SECOND);
    let log = log(&world);
    assert_eq!(log[0], r#"tax: rejected: {"Broke":{"id":7}}"#);
    assert!((100..=115).contains(&log.len()), "{}", log.len());
    assert!(log[log.len() - 1].ends_with("(99 earlier lines were dropped)"));
}

/// A game whose job pays each hero once, and has paid 4 of the 10 when it is returned.
macro_rules! payroll {
    ($name:ident, $index:ident, $key:ty) => {
        version!($name {
            #[table] pub struct Hero {
                #[key] #[unique(ordered)] pub id: $key,
                #[unique(ordered)] pub rank: u32,
                pub paid: u8,
            }
            #[job(Hero::$index, rows = 2)]
            fn pay(cx: &Context, hero: Hero, coins: u8) { cx.update(&Hero { paid: hero.paid + coins, ..hero }); }
            #[call] pub fn begin(cx: &Context) { cx.every(Duration::from_secs(60), &Pay::start(1)); }
            fn init(cx: &Context) -> Result<()> {
                (0..10).for_each(|n: u8| cx.insert(&Hero { id: n.into(), rank: (9 - n).into(), paid: 0 }));
                Ok(())
            }
            module! { tables: [Hero], calls: [Pay, Begin], init: init }
        });
    };
}
payroll!(unsigned, ID, u32);
payroll!(signed, ID, i64);
payroll!(by_rank, RANK, u32);

// What the macros of 0.1.0 made of that job.
macro_rules! released_payroll { ($name:ident, $index:ident, $column:ident, $key:ty) => {
version!($name {
    #[table] pub struct Hero {
        #[key] #[unique(ordered)] pub id: $key,
        #[unique(ordered)] pub rank: u32,
        pub paid: u8,
    }
    #[call(timer)] fn pay(cx: &Context, coins: u8, job_place: Option<Vec<u8>>) {
        use worldkeep_schema::Codec;
        let first = job_place.map_or(0, |place| <$key>::from_bytes(&place).unwrap() + 1);
        for (number, hero) in (1..).zip(cx.scan(Hero::$index).range(first..).limit(2)) {
            cx.update(&Hero { paid: hero.paid + coins, ..hero });
            if number == 2 {
                cx.after(Duration::from_millis(1), &Pay { coins, job_place: Some(hero.$column.to_bytes()) });
            }
        }
    }
    #[call] pub fn begin(cx: &Context) {
        let repeat = Repeat { period: Duration::from_secs(60), missed: Missed::Skip };
        cx.schedule(cx.now() + repeat.period, Some(repeat), &Pay { coins: 1, job_place: None });
    }
    fn init(cx: &Context) -> Result<()> {
        (0..10u8).for_each(|id| cx.insert(&Hero { id: id.into(), rank: (9 - id).into(), paid: 0 }));
        Ok(())
    }
    module! { tables: [Hero], calls: [Pay, Begin], init: init }
});
}; }
released_payroll!(released, ID, id, u32);
released_payroll!(released_signed, ID, id, i64);
released_payroll!(released_by_rank, RANK, rank, u32);

// The same for a job that passes each noble's gold on to the next.
version!(released_gifts {
    #[table] pub struct Noble { #[key] #[unique(ordered)] pub id: u8, pub gold: u64 }
    #[call(timer)] fn give(cx: &Context, job_place: Option<Vec<u8>>) {
        let first = job_place.map_or(0, |place| place[0] + 1);
        for (number, noble) in (1..).zip(cx.scan(Noble::ID).range(first..).limit(4)) {
            if let Some(next) = cx.get::<Noble>(&(noble.id + 1)) {
                cx.update(&Noble { gold: next.gold + noble.gold, ..next });
                cx.update(&Noble { gold: 0, ..noble });
            }
            if number == 4 {
                cx.after(Duration::from_millis(1), &Give { job_place: Some(vec![noble.id]) });
            }
        }
    }
    fn init(cx: &Context) -> Result<()> {
        (0..10).for_each(|id| cx.insert(&Noble { id, gold: 1 }));
        cx.after(Duration::ZERO, &Give { job_place: None });
        Ok(())
    }
    module! { tables: [Noble], calls: [Give], init: init }
});

#[test]
fn a_job_of_the_first_release_sees_each_row_as_it_is() {
    let world = TestWorld::new(&released_gifts::MODULE);
    world.advance(SECOND);
    let nobles = world.rows::<released_gifts::Noble>();
    let gold = Vec::from_iter(nobles.iter().map(|noble| noble.gold));
    assert_eq!(gold, [0, 0, 0, 0, 0, 0, 0, 0, 0, 10]);
}

fn half_paid(module: &'static worldkeep_module::Module) -> TestWorld {
    let world = TestWorld::new(module);
    world.admin().call(unsigned::Begin {}).unwrap();
    world.advance(60 * SECOND + STEP * 3 / 2);
    let heroes = world.rows::<unsigned::Hero>();
    assert_eq!(heroes.iter().map(|hero| hero.paid).sum::<u8>(), 4);
    world
}

#[test]
fn a_pass_keeps_its_place_when_its_key_is_retyped() {
    for module in [&unsigned::MODULE, &released::MODULE] {
        let world = half_paid(module);
        world.publish(&signed::MODULE).unwrap();
        for (wait, paid) in [(SECOND, 1), (60 * SECOND, 2)] {
            world.advance(wait);
            let heroes = world.rows::<signed::Hero>();
            assert!(heroes.iter().all(|hero| hero.paid == paid), "{heroes:?}");
        }
    }
}

#[test]
fn a_pass_whose_order_changes_needs_consent_and_its_timer_goes_on() {
    let world = half_paid(&unsigned::MODULE);
    change_the_order(&world);
}

#[test]
fn a_pass_of_the_first_release_does_not_take_its_place_to_another_index() {
    let world = half_paid(&released::MODULE);
    change_the_order(&world);
}

#[test]
fn a_pass_keeps_its_place_from_one_module_of_the_first_release_to_another() {
    let world = half_paid(&released::MODULE);
    for module in [&released::MODULE, &released_signed::MODULE] {
        world.publish(module).unwrap();
    }
    world.advance(SECOND);
    let heroes = world.rows::<released_signed::Hero>();
    assert!(heroes.iter().all(|hero| hero.paid == 1), "{heroes:?}");

    let world = half_paid(&released::MODULE);
    let refusal = world.publish(&released_by_rank::MODULE).unwrap_err();
    assert!(refusal.contains("unfinished passes of `pay`"), "{refusal}");
    (world.publish_allowing_data_loss(&released_by_rank::MODULE)).unwrap();
    world.advance(61 * SECOND);
    let paid = Vec::from_iter(world.rows::<released::Hero>().iter().map(|hero| hero.paid));
    assert_eq!(paid, [2, 2, 2, 2, 1, 1, 1, 1, 1, 1]);
}

fn change_the_order(world: &TestWorld) {
    let refusal = world.publish(&by_rank::MODULE).unwrap_err();
    assert!(refusal.contains("unfinished passes of `pay`"), "{refusal}");
    world.publish_allowing_data_loss(&by_rank::MODULE).unwrap();
    world.advance(61 * SECOND);
    let paid = Vec::from_iter(world.rows::<by_rank::Hero>().iter().map(|hero| hero.paid));
    assert_eq!(paid, [2, 2, 2, 2, 1, 1, 1, 1, 1, 1]);
}

version!(narrow {
    #[call(timer)] fn upgrade(_: &Context, _level: u8, _name: String) -> Result<()> { Ok(()) }
    fn init(cx: &Context) -> Result<()> {
        cx.after(Duration::from_secs(1), &Upgrade { _level: 200, _name: "keep".into() });
        Ok(())
    }
    module! { calls: [Upgrade], init: init }
});

version!(reworked {
    #[call(timer, was = "upgrade")]
    fn build(
        cx: &Context,
        #[was("_name")] name: String,
        owner: Option<u32>,
        _level: u16,
        #[default(3)] speed: u8,
    ) -> Result<(), u32> {
        info!(cx, "{name} {owner:?} {_level} {speed}");
        Ok(())
    }
    module! { calls: [Build] }
});

version!(too_narrow {
    #[call(timer)] fn upgrade(_: &Context, _level: i8, _name: String) {}
    module! { calls: [Upgrade] }
});

version!(nameless {
    #[call(timer)] fn upgrade(cx: &Context, _level: u8) { info!(cx, "{_level}"); }
    module! { calls: [Upgrade] }
});

#[test]
fn a_parameter_may_change_as_a_column_may() {
    let world = TestWorld::new(&narrow::MODULE);
    world.publish(&reworked::MODULE).unwrap();
    world.publish(&reworked::MODULE).unwrap();
    world.advance(SECOND);
    assert_eq!(log(&world), ["build: keep None 200 3"]);
}

#[test]
fn an_argument_is_never_cut_and_is_dropped_only_with_consent() {
    let world = TestWorld::new(&narrow::MODULE);
    let misfit = world.publish_allowing_data_loss(&too_narrow::MODULE);
    assert!(
        misfit
            .unwrap_err()
            .contains("timer 1: `_level`: 200 does not fit i8")
    );
    assert!(
        world
            .publish(&nameless::MODULE)
            .unwrap_err()
            .contains("`_name`")
    );
    world.publish_allowing_data_loss(&nameless::MODULE).unwrap();
    world.advance(SECOND);
    assert_eq!(log(&world), ["upgrade: 200"]);
}

version!(broken {
    #[call(timer)] fn tick(_: &Context) { panic!("out of sand") }
    #[call] pub fn start(cx: &Context) { cx.every(Duration::from_secs(1), &Tick {}); }
    module! { tables: [], calls: [Tick, Start] }
});

#[test]
fn a_timers_failure_fails_the_test_unless_it_has_read_the_log() {
    let run = |reads_log: bool| {
        std::panic::catch_unwind(|| {
            let world = TestWorld::new(&broken::MODULE);
            world.admin().call(broken::Start {}).unwrap();
            world.advance(SECOND);
            if reads_log {
                world.take_log();
            }
        })
    };
    assert!(run(true).is_ok());
    let said = run(false).unwrap_err().downcast::<String>().unwrap();
    assert!(
        said.contains("tick: ") && said.contains("out of sand"),
        "{said}"
    );
}

version!(audit {
    #[table] pub struct Book { #[key] #[unique(ordered)] pub id: u32 }
    #[job(Book::ID, rows = 1)] fn check(_: &Context, _book: Book) -> Result<()> { reject!("cooked") }
    #[call] pub fn begin(cx: &Context) -> Result<TimerId> {
        cx.insert(&Book { id: 0 });
        Ok(cx.at(cx.now(), &Check::start()))
    }
    #[call] pub fn stop(cx: &Context, timer: TimerId) { cx.cancel(timer); }
    module! { tables: [Book], calls: [Check, Begin, Stop] }
});

#[test]
#[should_panic(expected = "a timer or a job has failed")]
fn a_job_that_has_failed_fails_the_test_though_its_timer_is_cancelled() {
    let world = TestWorld::new(&audit::MODULE);
    let timer = world.admin().call(audit::Begin {}).unwrap();
    world.advance(SECOND);
    world.admin().call(audit::Stop { timer }).unwrap();
}
