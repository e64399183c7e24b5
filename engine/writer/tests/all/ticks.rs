//! Ticks that are long, or that fail. All times are simulated.

use crate::rig::{ADMIN, Client, Rig, SERVICE, millis, publish};
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::Outcome;
use worldkeep_writer::WriterConfig;

pub mod game {
    use crate::rig::spend;
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Note {
        #[key]
        #[unique(ordered)]
        pub id: u64,
        pub text: String,
    }

    #[call]
    pub fn work(_: &Context, time: Duration) {
        spend(time);
    }

    /// Fails if its number, among the ticks of 100 ms, has its bit set in `failing`.
    #[call(admin, deadline_ms = 1000)]
    pub fn tick(cx: &Context, time: Duration, failing: u64) {
        spend(time);
        let id = cx.timer().map_or(0, |timer| timer.due.0 as u64 / 100_000);
        assert!(failing >> (id % 64) & 1 == 0, "as asked");
        let text = id.to_string();
        cx.upsert(&Note { id, text });
    }

    #[call]
    pub fn start(cx: &Context, time: Duration, failing: u64, catches_up: bool) {
        let period = Duration::from_millis(100);
        let missed = if catches_up {
            Missed::CatchUp
        } else {
            Missed::Skip
        };
        cx.schedule(
            cx.now() + period,
            Some(Repeat { period, missed }),
            &Tick { time, failing },
        );
    }

    #[job(Note::ID, rows = 1, deadline_ms = 1000)]
    pub fn ponder(cx: &Context, _note: Note) -> Result<()> {
        spend(Duration::from_millis(1100));
        let (time, failing) = (Duration::from_millis(900), 0);
        (0..12).for_each(|_| _ = cx.after(Duration::ZERO, &Tick { time, failing }));
        Ok(())
    }

    #[call]
    pub fn start_job(cx: &Context) {
        let (id, text) = (u64::MAX, String::new());
        cx.insert(&Note { id, text });
        cx.after(Duration::from_millis(10), &Ponder::start());
    }

    module! { tables: [Note], calls: [Work, Tick, Start, Ponder, StartJob] }
}

fn new_game() -> (Rig, Client) {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    (rig, admin)
}

#[test]
fn a_timer_that_fails_now_and_then_loses_only_those_ticks() {
    for catches_up in [false, true] {
        let (mut rig, mut admin) = new_game();
        let failing = 0b0111_0101_0101_0101_0110_0000_0100_u64;
        let start = rig.call("start", (Duration::ZERO, failing, catches_up));
        rig.ask(&mut admin, start);
        for tick in 1..30 {
            rig.run_for(millis(100), millis(10));
            assert_eq!(
                rig.notes().contains(&tick.to_string()),
                failing >> tick & 1 == 0
            );
        }
    }
}

#[test]
fn a_timer_that_always_fails_soon_runs_only_once_a_second() {
    let (mut rig, mut admin) = new_game();
    let start = rig.call("start", (Duration::ZERO, u64::MAX, false));
    rig.ask(&mut admin, start);
    rig.run_for(millis(11_000), millis(10));
    assert_eq!(rig.primary.stats().timers_fired, 4 + 10);
}

/// The share of 10 s that players get, who always have calls waiting.
fn share_of_players(rig: &mut Rig) -> f64 {
    let mut player = rig.open(1, false);
    let (end, mut waiting, mut committed) = (rig.clock.now + millis(10_000), Vec::new(), 0);
    while rig.clock.now < end {
        while waiting.len() < 20 {
            waiting.push(rig.start(&mut player, rig.call("work", millis(1))));
        }
        rig.pass(Duration::from_micros(1));
        rig.poll();
        waiting.retain(|request| match rig.outcomes.remove(request) {
            Some(outcome) => {
                assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
                committed += 1;
                false
            }
            None => true,
        });
    }
    f64::from(committed) / 10_000.0
}

#[test]
fn a_tick_that_takes_longer_than_its_period_leaves_players_half_of_the_time() {
    // With its commit, the second takes as long as an outage.
    for time in [300, 1100] {
        let (mut rig, mut admin) = new_game();
        let start = rig.call("start", (millis(time), 0u64, false));
        rig.ask(&mut admin, start);
        let share = share_of_players(&mut rig);
        assert!((0.4..0.6).contains(&share), "{time} ms: {share}");
    }
}

#[test]
fn an_administrators_long_calls_keep_to_their_share() {
    let (mut rig, mut admin) = new_game();
    let mut player = rig.open(2, false);
    let long = rig.call("tick", (millis(500), 0u64));
    (0..3).for_each(|_| _ = rig.start(&mut admin, long.clone()));
    let work = rig.call("work", millis(1));
    let requests = [(); 150].map(|()| rig.start(&mut player, work.clone()));
    while !rig.outcomes.contains_key(&requests[149]) {
        rig.poll();
    }
    assert!(rig.clock.now.0 < 1_000_000, "{:?}", rig.clock.now);
}

#[test]
fn a_long_step_is_no_outage_after_which_all_timers_go_first() {
    let (mut rig, mut admin) = new_game();
    rig.ask(&mut admin, rig.call("start_job", ()));
    let share = share_of_players(&mut rig);
    assert!((0.3..0.6).contains(&share), "{share}");
}

#[test]
fn a_service_with_many_streams_holds_up_no_administrator() {
    let (mut rig, mut admin) = new_game();
    let mut streams = [(); 200].map(|()| rig.open(SERVICE, false));
    for stream in &mut streams {
        rig.start(stream, rig.call("work", millis(10)));
    }
    let (began, request) = (
        rig.clock.now,
        rig.start(&mut admin, rig.call("work", millis(1))),
    );
    while !rig.outcomes.contains_key(&request) {
        rig.poll();
    }
    let waited = rig.clock.now.since(began);
    assert!(waited < millis(50), "{waited:?}");
}

#[test]
fn a_call_that_runs_between_two_long_ticks_is_logged_before_the_second() {
    let (mut rig, mut admin) = new_game();
    let mut player = rig.open(2, false);
    for _ in 0..2 {
        rig.ask(&mut admin, rig.call("start", (millis(60), 0u64, false)));
    }
    rig.pass(millis(100));
    while rig.primary.stats().timers_fired == 0 {
        rig.poll();
    }
    let work = rig.call("work", Duration::from_micros(10));
    let request = rig.start(&mut player, work);
    while !rig.outcomes.contains_key(&request) {
        rig.poll();
    }
    assert_eq!(rig.primary.stats().timers_fired, 1);
}
