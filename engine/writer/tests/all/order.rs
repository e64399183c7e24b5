//! The order of calls, overdue timers, a timer's passes and their `then`. All times are simulated.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, NODE, Rig, millis, publish};
use std::time::Duration;
use worldkeep_protocol::{Action, TimerCommand};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_state::Input;
use worldkeep_writer::WriterConfig;

pub mod game {
    use crate::rig::spend;
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Note {
        #[key]
        pub id: u64,
        pub text: String,
    }

    #[table]
    pub struct House {
        #[key]
        #[unique(ordered)]
        pub name: String,
        pub is_broken: bool,
    }

    #[table]
    pub struct Archive {
        #[key]
        pub id: u64,
        pub data: Vec<u8>,
    }

    pub struct Map;

    impl Derived for Map {
        fn build(_: &Tables) -> Self {
            spend(Duration::from_millis(900));
            Map
        }
    }

    #[call]
    pub fn say(cx: &Context, text: String) {
        let id = cx.next_id::<Note>();
        cx.insert(&Note { id, text });
    }

    #[call]
    pub fn walk(cx: &Context) {
        cx.derived::<Map>();
        say(cx, "walk".into());
    }

    #[call(timer, writes_mib = 1)]
    fn raid(cx: &Context, followers: u32) {
        spend(Duration::from_millis(10));
        say(cx, "raid".into());
        if let Some(followers) = followers.checked_sub(1) {
            cx.after(Duration::ZERO, &Raid { followers });
        }
    }

    #[call]
    pub fn plan_raids(cx: &Context, count: u32, followers: u32) {
        (0..count).for_each(|_| _ = cx.after(Duration::from_millis(1500), &Raid { followers }));
    }

    #[call]
    pub fn repeat_raids(cx: &Context, count: u32) {
        (0..count).for_each(|_| _ = cx.every(Duration::from_millis(1500), &Raid { followers: 0 }));
    }

    #[call]
    pub fn plan_spaced_raids(cx: &Context, count: u32) {
        for number in 0..u64::from(count) {
            cx.after(
                Duration::from_millis(1500 + 9 * number),
                &Raid { followers: 0 },
            );
        }
    }

    /// Sets a raid for its own due time.
    #[call(timer)]
    fn march(cx: &Context) {
        cx.at(cx.timer().unwrap().due, &Raid { followers: 0 });
    }

    #[call]
    pub fn plan_marches(cx: &Context, count: u32) {
        (0..count).for_each(|_| _ = cx.after(Duration::from_millis(100), &March {}));
    }

    #[call(timer, writes_mib = 1)]
    fn siege(cx: &Context) {
        raid(cx, 0);
        for _ in 0..5 {
            let (id, data) = (cx.next_id::<Archive>(), vec![0; 60_000]);
            cx.insert(&Archive { id, data });
        }
    }

    #[call]
    pub fn repeat_sieges(cx: &Context, count: u32) {
        (0..count).for_each(|_| _ = cx.every(Duration::from_secs(7), &Siege {}));
    }

    #[job(House::NAME, rows = 1, then = Rent)]
    fn assess(cx: &Context, _house: House) {
        say(cx, "-".into());
    }

    #[call]
    pub fn assess_and_collect(cx: &Context) {
        cx.every(Duration::from_millis(1), &Assess::start());
    }

    #[call(admin, deadline_ms = 1000)]
    pub fn storm(_: &Context) {
        spend(Duration::from_millis(900));
    }

    #[call]
    pub fn plan_storm(cx: &Context) {
        cx.after(Duration::from_millis(100), &Storm {});
    }

    #[call]
    pub fn build(cx: &Context, name: String, is_broken: bool) {
        cx.upsert(&House { name, is_broken });
    }

    #[call]
    pub fn raze(cx: &Context, name: String) {
        cx.delete::<House>(&name);
    }

    #[job(House::NAME, rows = 1, then = Collected)]
    fn rent(cx: &Context, house: House) -> Result<()> {
        ensure!(!house.is_broken, "broken");
        say(cx, house.name[..1].into());
        Ok(())
    }

    #[call]
    pub fn collected(cx: &Context) {
        let (id, data) = (cx.next_id::<Archive>(), vec![0; 5000]);
        cx.insert(&Archive { id, data });
        say(cx, ".".into());
    }

    #[call]
    pub fn collect_rent(cx: &Context, period: Duration) {
        cx.every(period, &Rent::start());
    }

    #[call]
    pub fn abolish(cx: &Context, timer: u64) {
        assert!(cx.cancel(TimerId(timer)));
    }

    module! {
        tables: [Note, House, Archive],
        calls: [
            Say, Walk, Raid, PlanRaids, RepeatRaids, Storm, PlanStorm, Build, Raze, Rent, Collected,
            CollectRent, Abolish, March, PlanMarches, Siege, RepeatSieges, Assess, AssessAndCollect,
            PlanSpacedRaids,
        ],
        derived: [Map],
    }
}

struct Game {
    rig: Rig,
    admin: Client,
    player: Client,
}

impl Game {
    fn new() -> Game {
        let mut rig = Rig::without_module(WriterConfig::default());
        let mut admin = rig.open(ADMIN, false);
        rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
        let player = rig.open(1, false);
        Game { rig, admin, player }
    }

    /// Its timer has the id 1.
    fn with_rent(period: Duration, is_broken: bool) -> Game {
        let mut game = Game::new();
        for name in ["a", "b secret", "c secret", "d"] {
            game.commit("build", (name.to_owned(), is_broken && name == "c secret"));
        }
        game.commit("collect_rent", period);
        game
    }

    fn commit(&mut self, name: &str, arguments: impl Codec) {
        self.must(self.rig.call(name, arguments));
    }

    fn must(&mut self, action: Action) {
        let outcome = self.rig.ask(&mut self.admin, action);
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }

    fn work_between_pauses(&mut self, times: u32, pause: Duration) {
        for _ in 0..times {
            self.rig.send(&Input::Alive { node_boot: NODE });
            self.rig.work_for(millis(500));
            self.rig.pass(pause);
        }
    }

    /// Returns how many raids ran before it.
    fn bank(&mut self) -> usize {
        let request = self.rig.start(&mut self.player, self.rig.say("bank"));
        let end = self.rig.clock.now + Duration::from_secs(30);
        while !self.rig.outcomes.contains_key(&request) {
            assert!(self.rig.clock.now < end, "the call is starved");
            self.rig.poll();
            self.rig.pass(Duration::from_micros(1));
        }
        self.rig.notes().iter().position(|it| it == "bank").unwrap()
    }

    fn ask_within(&mut self, time: Duration, action: Action) -> Outcome {
        let Action::Call { call, arguments } = action else {
            panic!("it is no call");
        };
        let expires = self.rig.clock.wall + time;
        (self.rig).ask(
            &mut self.player,
            Action::ExpiringCall {
                call,
                arguments,
                expires,
            },
        )
    }

    fn retry_all(&mut self) {
        self.commit("build", ("c secret".to_owned(), false));
        for failure in Vec::from_iter(self.rig.committed.failures()).iter().rev() {
            self.must(Action::Timer(TimerCommand::Retry(failure.timer.id)));
        }
    }

    /// What was visited before each `then`.
    fn passes(&self) -> Vec<String> {
        let notes = self.rig.notes().concat().replace("raid", "");
        let mut passes = Vec::from_iter(notes.split('.').map(String::from));
        passes.pop();
        passes
    }
}

#[test]
fn after_a_wait_for_the_log_no_call_overtakes_a_timer_that_declares_its_writes() {
    for repeats in [false, true] {
        let mut game = Game::new();
        match repeats {
            true => game.commit("repeat_raids", 20u32),
            false => game.commit("plan_raids", (20u32, 0u32)),
        }
        game.rig.log_runs = false;
        (game.rig).start(&mut game.admin, game.rig.call("raze", String::new()));
        game.rig.run_seconds(4);
        game.rig.log_runs = true;
        assert_eq!(game.bank(), 20);
    }
}

#[test]
fn a_burst_of_timers_takes_turns_with_calls_until_short_pauses_add_up_to_a_second() {
    for (pause, raids) in [(0, 1..299), (400, 300..301)] {
        let mut game = Game::new();
        game.commit("plan_raids", (300u32, 0u32));
        game.rig.run_for(millis(1400), millis(100));
        game.rig.pass(millis(100));
        game.work_between_pauses(3, millis(pause));
        assert!(raids.contains(&game.bank()), "{pause} ms");
    }
}

/// The simulator's check allows only half a second for work, which one seed once passed in this way.
#[test]
fn work_and_waits_of_just_under_a_second_may_keep_a_timer_for_over_one_and_a_half() {
    for (pause, raids) in [(480, 1..299), (520, 300..301)] {
        let mut game = Game::new();
        game.commit("plan_raids", (300u32, 0u32));
        game.rig.run_for(millis(1400), millis(100));
        game.rig.pass(millis(100));
        game.work_between_pauses(2, millis(pause));
        assert!(raids.contains(&game.bank()), "{pause} ms");
    }
}

#[test]
fn timers_that_are_overdue_for_good_starve_no_call() {
    for (repeating, chains) in [(0u32, 300u32), (300, 3)] {
        let mut game = Game::new();
        game.commit("repeat_raids", repeating);
        game.commit("plan_raids", (chains, u32::MAX));
        game.work_between_pauses(50, millis(400));
        for _ in 0..20 {
            let began = game.rig.clock.now;
            game.bank();
            assert!(game.rig.clock.now.since(began) < millis(100));
            game.work_between_pauses(1, millis(400));
        }
    }
}

#[test]
fn calls_wait_for_the_overdue_timers_that_overdue_timers_set() {
    let mut game = Game::new();
    game.commit("plan_marches", 20u32);
    game.rig.pass(Duration::from_secs(6));
    game.rig.fail_over(0);
    assert_eq!(game.bank(), 20);
}

#[test]
fn one_endless_chain_lets_no_call_overtake_other_timers() {
    let mut game = Game::new();
    game.commit("plan_raids", (1u32, u32::MAX));
    game.commit("plan_spaced_raids", 3000u32);
    game.rig.run_for(millis(1400), millis(100));
    game.rig.pass(millis(100));
    game.work_between_pauses(40, millis(400));
    assert!(game.bank() > 2900);
}

#[test]
fn calls_wait_for_a_large_repeating_tick_that_did_not_cause_the_outage() {
    let mut game = Game::new();
    game.commit("repeat_sieges", 5u32);
    game.rig.run_seconds(12);
    game.rig.log_runs = false;
    (game.rig).start(&mut game.admin, game.rig.call("raze", String::new()));
    game.rig.run_seconds(4);
    game.rig.log_runs = true;
    assert_eq!(game.bank(), 10);
}

#[test]
fn a_pass_waits_for_the_end_of_a_chain_of_jobs() {
    let mut game = Game::with_rent(Duration::from_secs(100), false);
    game.commit("assess_and_collect", ());
    game.rig.run_for(millis(2000), millis(1));
    let size = game.rig.committed.memory_bytes();
    set_limit(&mut game.rig, 1, size + size / 10, &[]);
    game.rig.run_for(millis(300), millis(1));
    set_limit(&mut game.rig, 1, 100 * size, &[]);
    game.rig.run_for(millis(1200), millis(1));
    let passes = game.passes();
    assert!(
        passes.len() > 20 && passes.iter().all(|it| it == "----abcd"),
        "{passes:?}"
    );
}

#[test]
fn a_call_expires_while_derived_data_is_built_or_a_long_timer_runs() {
    let (mut game, expired) = (Game::new(), Outcome::Refused(Refusal::expired()));
    assert_eq!(
        game.ask_within(millis(300), game.rig.call("walk", ())),
        expired
    );
    game.commit("plan_storm", ());
    game.rig.pass(millis(2000));
    assert_eq!(game.ask_within(millis(300), game.rig.say("late")), expired);
    game.ask_within(millis(300), game.rig.call("walk", ()));
    assert_eq!(game.rig.notes(), ["walk"]);
}

#[test]
fn a_pass_waits_for_the_last_ones_then_behind_a_burst_of_timers() {
    let mut game = Game::with_rent(millis(1), false);
    game.commit("plan_raids", (90u32, 0u32));
    game.rig.run_for(millis(1600), millis(1));
    let passes = game.passes();
    assert!(
        passes.len() > 100 && passes.iter().all(|it| it == "abcd"),
        "{passes:?}"
    );
}

#[test]
fn a_pass_waits_for_a_then_that_waits_for_memory_through_a_failover() {
    let mut game = Game::with_rent(millis(1), false);
    game.rig.run_for(millis(500), millis(1));
    let size = game.rig.committed.memory_bytes();
    set_limit(&mut game.rig, 1, size + size / 10, &[]);
    game.rig.run_for(millis(100), millis(1));
    let before = game.passes().len();
    game.rig.fail_over(0);
    game.rig.run_for(millis(100), millis(1));
    set_limit(&mut game.rig, 1, 100 * size, &[]);
    game.rig.run_for(millis(1200), millis(1));
    let passes = game.passes();
    assert!(
        passes.len() > before + 2 && passes.iter().all(|it| it == "abcd"),
        "{passes:?}"
    );
}

#[test]
fn retried_passes_and_their_timers_own_run_one_at_a_time() {
    for wait in 30..36 {
        let mut game = Game::with_rent(millis(1), true);
        game.rig.run_for(millis(wait), millis(1));
        let failures = game.rig.committed.failure_count();
        assert!(failures > 1);
        game.retry_all();
        game.rig.fail_over(0);
        game.rig.run_for(millis(1000), millis(1));
        let mut passes = game.passes();
        assert!(passes.remove(0).trim_start_matches("ab") == "cd");
        assert!(
            passes.iter().all(|it| it == "abcd" || it == "cd"),
            "{passes:?}"
        );
        assert!(passes.iter().filter(|it| *it == "cd").count() >= failures - 1);
        assert_eq!(passes.last().unwrap(), "abcd");
    }
}

#[test]
fn cancelling_a_timer_stops_its_retried_passes_and_leaves_nothing() {
    let mut game = Game::with_rent(millis(1), true);
    let engine_rows = |game: &Game| {
        let tables = game.rig.committed.store().tables();
        tables
            .filter(|it| it.def().name.starts_with('$'))
            .map(|it| it.len())
            .sum::<usize>()
    };
    game.commit("collected", ());
    let with_timer = engine_rows(&game);
    game.rig.run_for(millis(30), millis(1));
    game.retry_all();
    game.commit("abolish", 1u64);
    let notes = game.rig.notes();
    game.rig.run_for(millis(300), millis(1));
    assert_eq!(
        (game.rig.notes(), engine_rows(&game)),
        (notes, with_timer - 1)
    );
}

#[test]
fn a_failed_pass_keeps_nothing_of_a_row_that_is_deleted_later() {
    let mut game = Game::with_rent(millis(1000), true);
    game.rig.run_for(millis(1010), millis(1));
    for name in ["b secret", "c secret"] {
        game.commit("raze", name.to_owned());
        let place = game.rig.committed.failures().next().unwrap().place.unwrap();
        assert_ne!(place.values, name.to_owned().to_bytes());
        game.rig.fail_over(0);
    }
    game.must(Action::Timer(TimerCommand::Retry(2)));
    game.rig.run_for(millis(10), millis(1));
    assert_eq!(game.passes(), ["abd"]);
}
