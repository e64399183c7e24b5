//! Work that waits in `$runs` for memory, and the jobs beside it.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, Rig, millis, publish};
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Outcome};
use worldkeep_writer::WriterConfig;

/// In a world of this size 192 one-shot timers may wait as runs.
const LIMIT: usize = 6 << 20;
const WAITERS: u32 = 150;

pub mod game {
    use crate::rig::spend;
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Loot {
        #[key]
        #[unique(ordered)]
        pub id: u64,
        pub data: Vec<u8>,
    }

    #[table]
    pub struct Spell {
        #[key]
        pub id: u64,
    }

    #[call]
    pub fn add(cx: &Context, bytes: u32) {
        let (id, data) = (cx.next_id::<Loot>(), vec![0; bytes as usize]);
        cx.insert(&Loot { id, data });
    }

    #[call]
    pub fn curse(cx: &Context) {
        cx.insert(&Spell { id: 0 });
    }

    /// One try of each waiter takes more than a second of the steps' share.
    #[call(timer)]
    fn drop_loot(cx: &Context) {
        spend(Duration::from_millis(2));
        assert!(cx.get::<Spell>(&0).is_none(), "cursed");
        add(cx, 1000);
    }

    #[job(Loot::ID, rows = 1)]
    fn duplicate(cx: &Context, _loot: Loot) -> Result<()> {
        drop_loot(cx);
        cx.cancel(cx.timer().unwrap().id);
        Ok(())
    }

    #[job(Loot::ID, rows = 1)]
    fn inspect(cx: &Context, _loot: Loot) -> Result<()> {
        spend(Duration::from_millis(2));
        ensure!(!cx.contains::<Spell>(&cx.timer().unwrap().id.0), "cursed");
        Ok(())
    }

    #[call]
    pub fn plan(cx: &Context, what: String, count: u32) {
        let (period, missed) = (Duration::from_millis(100), Missed::CatchUp);
        let repeat = Some(Repeat { period, missed });
        for _ in 0..count {
            match &what[..] {
                "timers" => cx.after(period, &DropLoot {}),
                "ticks" => cx.schedule(cx.now() + period, repeat, &DropLoot {}),
                "repeated passes" => cx.every(period, &Duplicate::start()),
                "failing inspections" => {
                    let id = cx.every(period, &Inspect::start());
                    cx.insert(&Spell { id: id.0 });
                    id
                }
                "passes" => cx.after(period, &Duplicate::start()),
                _ => cx.after(Duration::ZERO, &Inspect::start()),
            };
        }
    }

    module! { tables: [Loot, Spell], calls: [Add, Curse, DropLoot, Duplicate, Inspect, Plan] }
}

struct Game {
    rig: Rig,
    admin: Client,
}

impl Game {
    fn nearly_full_with(waiters: &str, count: u32) -> Game {
        let mut rig = Rig::without_module(WriterConfig::default());
        let mut admin = rig.open(ADMIN, false);
        rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
        set_limit(&mut rig, 1, LIMIT, &[]);
        let mut game = Game { rig, admin };
        assert!((0..1000).any(|_| !game.commits("add", 10_000u32)));
        game.plan(waiters, count);
        game.run_seconds(3);
        assert_eq!(game.rig.committed.run_count(), count as usize);
        game
    }

    fn commits(&mut self, name: &str, arguments: impl Codec) -> bool {
        let action = self.rig.call(name, arguments);
        let outcome = self.rig.ask(&mut self.admin, action);
        matches!(outcome, Outcome::Committed { .. })
    }

    fn plan(&mut self, what: &str, count: u32) {
        assert!(self.commits("plan", (what.to_owned(), count)));
    }

    fn run_seconds(&mut self, seconds: u64) {
        let end = self.rig.clock.now + Duration::from_secs(seconds);
        while self.rig.clock.now < end {
            self.rig.run_for(millis(1), millis(1));
        }
    }

    /// How many rows each of the jobs that add nothing has visited.
    fn inspected(&self) -> Vec<u64> {
        let world = &self.rig.committed;
        let runs = world.runs();
        let inspections = runs.filter(|run| world.call(run.timer.call).unwrap().name == "inspect");
        inspections.map(|run| run.rows).collect()
    }
}

#[test]
fn jobs_share_half_of_the_turns_beside_whatever_waits_for_memory() {
    for waiters in ["timers", "ticks", "passes"] {
        for fails_over in [false, true] {
            let mut game = Game::nearly_full_with(waiters, WAITERS);
            if fails_over {
                game.rig.fail_over(0);
                game.run_seconds(3);
            }
            game.plan("inspections", 3);
            game.run_seconds(2);
            // There are 125 turns in a second.
            let rows = game.inspected();
            assert_eq!(rows.len(), 3);
            assert!(rows.iter().all(|&it| it >= 40), "{waiters}: {rows:?}");
        }
    }
}

#[test]
fn jobs_share_half_of_the_turns_beside_one_whose_passes_keep_failing() {
    let mut game = Game::nearly_full_with("timers", 0);
    set_limit(&mut game.rig, 1, 4 * LIMIT, &[]);
    assert!(game.commits("curse", ()));
    game.plan("repeated passes", 2 * WAITERS);
    game.run_seconds(3);
    let failures = game.rig.committed.failure_count();
    game.plan("inspections", 3);
    game.run_seconds(2);
    let rows = game.inspected();
    assert!(
        rows.len() == 3 && rows.iter().all(|&it| it >= 40),
        "{rows:?}"
    );
    assert!(game.rig.committed.failure_count() >= failures + 120);
}

#[test]
fn jobs_share_half_of_the_turns_beside_new_passes_that_all_fail() {
    let mut game = Game::nearly_full_with("timers", 0);
    set_limit(&mut game.rig, 1, 4 * LIMIT, &[]);
    assert!(game.commits("curse", ()));
    game.plan("inspections", 3);
    for _ in 0..2 {
        game.plan("passes", 2 * WAITERS);
        game.run_seconds(1);
    }
    let rows = game.inspected();
    assert!(
        rows.iter().all(|&it| it >= 40),
        "the healthy jobs are starved: {rows:?}"
    );
}

#[test]
fn a_pass_does_not_stand_back_because_another_timer_of_its_job_fails() {
    let mut game = Game::nearly_full_with("timers", WAITERS);
    game.plan("failing inspections", 5);
    game.plan("inspections", 1);
    game.run_seconds(2);
    assert!(game.rig.committed.failure_count() > 0);
    let rows = game.inspected();
    assert!(rows.iter().any(|&it| it >= 80), "{rows:?}");
}

#[test]
fn once_there_is_room_all_that_waited_run_beside_a_job_that_is_always_due() {
    for waiters in ["timers", "passes"] {
        let mut game = Game::nearly_full_with(waiters, WAITERS);
        game.plan("inspections", 3);
        game.run_seconds(1);
        let rows = game.rig.committed.row_count();
        set_limit(&mut game.rig, 1, 4 * LIMIT, &[]);
        game.run_seconds(3);
        assert_eq!(game.rig.committed.row_count(), rows + WAITERS as usize);
        assert_eq!(game.inspected().len(), 3);
    }
}

#[test]
fn a_tick_that_has_waited_for_memory_and_panics_is_used_up_as_any_other() {
    let mut game = Game::nearly_full_with("ticks", 1);
    let waited = game.rig.committed.runs().next().unwrap().timer;
    assert!(game.commits("curse", ()));
    game.run_seconds(1);
    let world = &game.rig.committed;
    assert_eq!((world.failure_count(), world.run_count()), (0, 0));
    // Its next ticks fail too, until it has to rest for a second.
    assert_eq!(
        world.timer(waited.id).unwrap().due,
        waited.due + 5 * millis(100)
    );
    assert_eq!(game.rig.primary.timer_errors()[0].failed, 5);
}

#[test]
fn timers_that_keep_being_put_off_for_memory_hold_calls_for_only_one_round() {
    let mut game = Game::nearly_full_with("timers", WAITERS);
    // A round of them takes 3 s, and each is due again after 1.
    game.plan("timers", 1500);
    game.rig.pass(millis(200));
    game.rig.work_for(Duration::from_secs(5));
    game.rig.pass(Duration::from_secs(2));
    game.rig.fail_over(0);
    let nothing = game.rig.call("plan", (String::new(), 0u32));
    let request = game.rig.start(&mut game.admin, nothing);
    game.rig.work_for(Duration::from_secs(10));
    assert!(game.rig.committed.timer_count() > 1400);
    assert!(game.rig.outcomes.contains_key(&request), "it still waits");
}
