use crate::game::*;
use std::time::Duration;
use worldkeep_testkit::{Options, TestWorld};

const HOUR: Duration = Duration::from_secs(3600);

/// The minutes from the start at which each strike was due and ran.
fn strikes(world: &TestWorld) -> Vec<(u64, u64)> {
    let minutes =
        |time: worldkeep_schema::Timestamp| time.since(Options::default().start).as_secs() / 60;
    Vec::from_iter(
        world
            .rows::<Strike>()
            .iter()
            .map(|strike| (minutes(strike.due), minutes(strike.ran))),
    )
}

#[test]
fn a_year_of_ticks_each_run_on_time_and_nobody_is_disconnected() {
    let world = TestWorld::new(&MODULE);
    let ann = world.connect("ann");
    let timer = ann
        .call(Wind {
            period: HOUR,
            catch_up: false,
        })
        .unwrap();
    world.advance(HOUR * 24 * 365);
    assert_eq!(
        strikes(&world),
        Vec::from_iter((1..=24 * 365).map(|hour| (hour * 60, hour * 60)))
    );
    assert_eq!(
        world.rows::<Seat>(),
        [Seat {
            owner: ann.identity(),
            logins: 1,
            left_at: None
        }]
    );
    assert_eq!(
        (ann.call(Stop { timer }), ann.call(Stop { timer })),
        (Ok(true), Ok(false))
    );
    assert_eq!(world.timers(), 0);
}

#[test]
fn missed_ticks_are_skipped_or_caught_up_without_drift() {
    let after_outage = |catch_up| {
        let world = TestWorld::new(&MODULE);
        world
            .admin()
            .call(Wind {
                period: HOUR,
                catch_up,
            })
            .unwrap();
        world.skip(HOUR * 7 / 2);
        world.advance(HOUR);
        strikes(&world)
    };
    assert_eq!(after_outage(false), [(60, 210), (240, 240)]);
    assert_eq!(
        after_outage(true),
        [(60, 210), (120, 210), (180, 210), (240, 240)]
    );
}

#[test]
fn the_clock_moves_on_while_a_timer_rests_after_failed_ticks() {
    let world = TestWorld::new(&MODULE);
    let (period, catch_up) = (Duration::from_millis(1), true);
    world.admin().call(Wind { period, catch_up }).unwrap();
    world.advance(Duration::from_millis(1700));
    let millis =
        |time: worldkeep_schema::Timestamp| time.since(Options::default().start).as_millis();
    let ran = Vec::from_iter(world.rows::<Strike>().iter().map(|it| millis(it.ran)));
    // Five ticks fail from 300 ms on. The rests end at 1,611 ms, and the ticks from 1,300 ms on fail too.
    assert_eq!(
        ran,
        Vec::from_iter((1..300).chain((305..1300).map(|_| 1611)))
    );
    assert!(world.take_log()[0].text.contains("the bell sticks"));
}

#[test]
fn the_ticks_after_a_failed_one_run_on_time() {
    let world = TestWorld::new(&MODULE);
    let (period, catch_up) = (Duration::from_millis(100), true);
    world.admin().call(Wind { period, catch_up }).unwrap();
    world.advance(Duration::from_millis(1350));
    let millis =
        |time: worldkeep_schema::Timestamp| time.since(Options::default().start).as_millis();
    let ran = Vec::from_iter(world.rows::<Strike>().iter().map(|it| millis(it.ran)));
    assert_eq!(
        ran,
        [100, 200, 400, 500, 600, 700, 800, 900, 1000, 1100, 1200]
    );
    assert!(world.take_log()[0].text.contains("the bell sticks"));
}

#[test]
fn publishing_again_neither_doubles_nor_shifts_a_timer() {
    let world = TestWorld::new(&MODULE);
    world
        .admin()
        .call(Wind {
            period: HOUR,
            catch_up: false,
        })
        .unwrap();
    for _ in 0..6 {
        world.advance(HOUR / 3);
        world.publish(&MODULE).unwrap();
    }
    assert_eq!(strikes(&world), [(60, 60), (120, 120)]);
}

#[test]
fn a_job_reaches_more_rows_than_one_transaction_could() {
    let world = TestWorld::new(&MODULE);
    let ann = world.connect("ann");
    for _ in 0..20 {
        ann.call(Draw { cards: 1000 }).unwrap();
    }
    let mut expected = world.rows::<Card>();
    expected.iter_mut().for_each(|card| card.power += 2);
    ann.call(SharpenSoon {}).unwrap();
    world.advance(Duration::from_secs(1));
    // Its 200 steps are a millisecond apart, and one more finds the table's end.
    world.advance(Duration::from_millis(198));
    assert!(world.rows::<Card>() != expected);
    world.advance(Duration::from_millis(2));
    assert!(world.rows::<Card>() == expected);
    assert_eq!(world.timers(), 0);
}
