//! Overdue timers, passes, failures and retries.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, Rig, millis, publish};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use worldkeep_logic::{
    Compiler, Context, Description, Entry, Failure, LogLine, Logic, NativeCompiler, limits,
    native_module,
};
use worldkeep_protocol::{Action, TimerCommand};
use worldkeep_schema::{CallId, Codec, Outcome, Refusal, Schema};
use worldkeep_state::{FAILURES_MAX, ImageLoader, Input, Module, Transaction};
use worldkeep_writer::{TimerErrors, WriterConfig};

mod game {
    use crate::rig::spend;
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Note {
        #[key]
        pub id: u64,
        pub text: String,
    }

    #[table]
    pub struct Hero {
        #[key]
        #[unique(ordered)]
        pub id: u32,
    }

    /// Takes a millisecond unless it is slow, and fails if the text says so and nobody has said "mended".
    #[call]
    pub fn say(cx: &Context, text: String) -> Result<()> {
        spend(Duration::from_millis(if text == "slow" { 15 } else { 1 }));
        let is_mended = || cx.all::<Note>().any(|note| note.text == "mended");
        assert!(!text.starts_with("panic") || is_mended(), "as asked");
        ensure!(text != "reject" || is_mended(), "as asked");
        let id = cx.next_id::<Note>();
        cx.insert(&Note { id, text });
        Ok(())
    }

    #[call]
    pub fn remind(cx: &Context, text: String, after: Duration, period: Option<Duration>) {
        let missed = Missed::CatchUp;
        let repeat = period.map(|period| Repeat { period, missed });
        cx.schedule(cx.now() + after, repeat, &Say { text });
    }

    /// Hero 3 says the text.
    #[job(Hero::ID, rows = 2)]
    fn muster(cx: &Context, hero: Hero, text: String) -> Result<()> {
        say(
            cx,
            if hero.id == 3 {
                text
            } else {
                hero.id.to_string()
            },
        )
    }

    #[call]
    pub fn begin(cx: &Context, text: String, heroes: u32, period: Option<Duration>) {
        (0..heroes).for_each(|id| cx.upsert(&Hero { id }));
        let missed = Missed::Skip;
        let repeat = period.map(|period| Repeat { period, missed });
        cx.schedule(cx.now(), repeat, &Muster::start(text));
    }

    fn disconnect(_: &Context) -> Result<()> {
        reject!("no leaving")
    }

    #[call]
    pub fn drill(cx: &Context, period: Duration) {
        let missed = Missed::CatchUp;
        let job = Muster::start("panic".into());
        cx.schedule(cx.now() + period, Some(Repeat { period, missed }), &job);
    }

    module! { tables: [Note, Hero], calls: [Say, Remind, Muster, Begin, Drill], disconnect: disconnect }
}

thread_local!(static RESETS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

/// Native logic has no deadline, so this misses it for the next few timers.
struct Slow(Box<dyn Logic>, &'static AtomicU32);

impl Logic for Slow {
    fn limit_migrations(&mut self, _: worldkeep_logic::limits::Limits) {}

    fn set_apart(&mut self, apart: bool) {
        self.0.set_apart(apart);
    }

    fn reset(&mut self) {
        RESETS.set(RESETS.get() + 1);
    }

    fn description(&self) -> &Description {
        self.0.description()
    }

    fn bind(&mut self, schema: &Schema) {
        self.0.bind(schema);
    }

    fn invoke(
        &mut self,
        entry: Entry,
        context: &Context,
        arguments: &[u8],
        transaction: &mut Transaction<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        (self.0).invoke(entry, context, arguments, transaction, reply)?;
        if context.timer.is_some() && self.1.load(Ordering::Relaxed) > 0 {
            self.1.fetch_sub(1, Ordering::Relaxed);
            return Err(Failure::Failed(limits::PAST_DEADLINE.into()));
        }
        Ok(())
    }

    fn convert(&mut self, conversion: u32, row: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.0.convert(conversion, row, out)
    }

    fn take_log(&mut self) -> Vec<LogLine> {
        self.0.take_log()
    }

    fn is_job(&self, call: CallId) -> bool {
        self.0.is_job(call)
    }

    fn first_scan(&self) -> Option<worldkeep_module::abi::Subject> {
        self.0.first_scan()
    }
}

struct Game {
    rig: Rig,
    admin: Client,
}

impl Game {
    fn missing_deadlines(misses: u32) -> Game {
        let mut rig = Rig::without_module(WriterConfig::default());
        rig.compiler_runs = false;
        let mut admin = rig.open(ADMIN, false);
        rig.start(&mut admin, Action::Publish(publish(&game::MODULE)));
        rig.settle();
        let module = Module::new(native_module(&game::MODULE).into());
        let misses = Box::leak(Box::new(AtomicU32::new(misses)));
        for writer in [&mut rig.primary, &mut rig.standby] {
            let compiler = NativeCompiler::new().with(&game::MODULE);
            let logic = Slow(compiler.compile(module.bytes()).unwrap(), misses);
            writer.compiled(module.digest(), Ok(Box::new(logic)));
        }
        rig.settle();
        Game { rig, admin }
    }

    fn new() -> Game {
        Game::missing_deadlines(0)
    }

    fn commit(&mut self, action: Action) {
        let outcome = self.rig.ask(&mut self.admin, action);
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }

    fn call(&mut self, name: &str, arguments: impl Codec) {
        self.commit(self.rig.call(name, arguments));
    }

    fn remind(&mut self, text: &str, after_millis: u64, period_millis: Option<u64>) {
        let times = (millis(after_millis), period_millis.map(millis));
        self.call("remind", (text.to_owned(), times));
    }

    fn begin(&mut self, text: &str, heroes: u32, period_millis: Option<u64>) {
        self.call(
            "begin",
            (text.to_owned(), heroes, period_millis.map(millis)),
        );
    }

    fn mend(&mut self) {
        self.commit(self.rig.say("mended"));
    }

    fn errors(&self) -> Vec<(String, u64, u64)> {
        let errors = self.rig.primary.timer_errors().into_iter();
        let parts = |each: TimerErrors| (each.name, each.rejected, each.failed);
        errors.map(parts).collect()
    }

    /// 600 timers fall due in an outage, and take longer than any call may wait.
    fn come_back_from_an_outage(&mut self) {
        (0..600).for_each(|_| self.remind("early", 5000, None));
        self.remind("raid", 6000, None);
        self.rig.pass(Duration::from_secs(8));
        self.rig.fail_over(0);
    }
}

#[test]
fn after_a_takeover_calls_wait_for_overdue_timers_and_for_one_tick_of_a_repeating_one() {
    let mut game = Game::new();
    let mut player = game.rig.open(1, false);
    game.remind("tick", 1000, Some(100));
    game.come_back_from_an_outage();
    let outcome = game.rig.ask(&mut player, game.rig.say("bank"));
    game.rig.run_seconds(1);

    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    let notes = game.rig.notes();
    let mut order = notes.clone();
    order.dedup();
    assert_eq!(order[..3], ["tick", "early", "raid"]);
    assert_eq!(notes[601], "raid");
    // The call did not wait for the 70 ticks that were missed, and none of them was lost.
    assert!(notes[602..606].contains(&"bank".into()), "{order:?}");
    let ticks = notes.iter().filter(|note| *note == "tick").count();
    assert_eq!(ticks as i64, game.rig.committed.time().0 / 100_000 - 9);
}

#[test]
fn calls_wait_for_the_timers_that_waited_for_room_on_the_disks() {
    let mut game = Game::new();
    (0..20).for_each(|_| game.remind("due", 100, None));
    game.rig.primary.set_refusing(true);
    game.rig.run_seconds(1);
    game.rig.primary.set_refusing(false);
    game.mend();
    assert_eq!(game.rig.notes()[20], "mended");
}

#[test]
fn calls_wait_for_the_timers_that_fell_due_while_the_primary_was_paused() {
    let mut game = Game::new();
    (0..20).for_each(|_| game.remind("due", 1000, None));
    game.rig.pass(Duration::from_secs(2));
    game.mend();
    assert_eq!(game.rig.notes()[20], "mended");
}

/// After a long pause, world time moves by 3 s at first, and by the rest when clocks have been read.
#[test]
fn calls_wait_for_the_timers_that_a_second_jump_of_time_makes_overdue() {
    let mut game = Game::new();
    (0..20).for_each(|_| game.remind("early", 1000, None));
    (0..20).for_each(|_| game.remind("late", 10_000, None));
    game.rig.pass(Duration::from_secs(3));
    game.rig.poll();
    game.rig.pass(Duration::from_secs(17));
    game.mend();
    let expected = [&["early"; 20][..], &["late"; 20], &["mended"]].concat();
    assert_eq!(game.rig.notes(), expected);
}

#[test]
fn an_administrator_can_cancel_a_timer_of_the_backlog() {
    let mut game = Game::new();
    game.come_back_from_an_outage();
    game.commit(Action::Timer(TimerCommand::Cancel(601)));
    assert_eq!(game.rig.notes(), ["early"; 600]);
}

#[test]
fn a_tick_that_falls_ever_further_behind_does_not_hold_up_other_timers() {
    let mut game = Game::new();
    let period = Some(Duration::from_micros(100));
    game.remind("other", 3000, None);
    let action = (game.rig).call("remind", ("tick".to_owned(), Duration::ZERO, period));
    game.rig.start(&mut game.admin, action);
    while game.rig.clock.wall.0 < 3_010_000 {
        game.rig.poll();
    }
    assert!(game.rig.notes().contains(&"other".into()));
}

#[test]
fn errors_are_counted_by_name_and_only_a_failed_timer_is_kept() {
    let mut game = Game::new();
    game.remind("reject", 0, None);
    game.remind("panic", 0, None);
    game.remind("panic again and again", 0, Some(3_600_000));
    let player = game.rig.open(1, true);
    game.rig.send_and_settle(&player.detach(true));
    assert_eq!(
        game.errors(),
        [("disconnect".into(), 1, 0), ("say".into(), 1, 2)]
    );
    let kept = Vec::from_iter(game.rig.committed.failures());
    assert_eq!((kept.len(), kept[0].timer.id), (1, 2));
    assert!(kept[0].error.as_ref().unwrap().contains("as asked"));
}

#[test]
fn only_an_administrator_runs_a_failure_again_and_it_runs_once() {
    let mut game = Game::new();
    game.remind("panic", 0, None);
    game.mend();
    game.rig.fail_over(0);
    let (retry, mut player) = (
        Action::Timer(TimerCommand::Retry(1)),
        game.rig.open(1, false),
    );
    let forbidden = game.rig.ask(&mut player, retry.clone());
    assert_eq!(forbidden, Outcome::Refused(Refusal::Forbidden));
    game.commit(retry.clone());
    game.rig.run_seconds(1);
    let again = game.rig.ask(&mut game.admin, retry);
    assert!(matches!(again, Outcome::Refused(Refusal::BadArguments(_))));
    assert_eq!(game.rig.notes(), ["mended", "panic"]);
}

#[test]
fn every_failed_one_shot_is_kept_and_the_largest_fits_in_an_image() {
    let mut game = Game::new();
    game.begin("panic", 4, None);
    game.rig.run_seconds(1);
    (0..FAILURES_MAX).for_each(|_| game.remind("panic", 0, None));
    game.remind(&format!("panic{}", "!".repeat(65_460)), 0, None);
    let ids = Vec::from_iter(game.rig.committed.failures().map(|run| run.timer.id));
    assert!(ids.into_iter().eq((2..FAILURES_MAX as u64 + 3).chain([1])));
    let loaded = ImageLoader::load(game.rig.committed.image()).unwrap();
    assert_eq!(loaded.failure_count(), FAILURES_MAX + 2);
}

#[test]
fn a_repeating_job_leaves_only_so_many_failures_and_pushes_out_none() {
    let mut game = Game::new();
    game.begin("panic", 4, None);
    game.rig.run_seconds(1);
    game.begin("panic", 4, Some(10));
    game.rig.run_for(Duration::from_secs(2000), millis(100));
    assert_eq!(game.rig.committed.failure_count(), FAILURES_MAX);
    assert_eq!(game.rig.committed.failures().next().unwrap().timer.id, 1);
    assert_eq!(game.rig.committed.timer_count(), 1);
}

#[test]
fn timers_that_fail_in_a_full_world_do_not_grow_it_and_each_runs_once_when_mended() {
    let mut game = Game::new();
    (0..3000).for_each(|_| game.remind("panic", 20_000, None));
    let limit = game.rig.committed.memory_bytes();
    set_limit(&mut game.rig, 1, limit as _, &[]);
    game.rig.run_seconds(100);
    let world = &game.rig.committed;
    assert_eq!(world.failure_count() + world.timer_count(), 3000);
    assert!(world.memory_bytes() < limit + limit / 16);

    set_limit(&mut game.rig, 1, 1 << 30, &[]);
    game.remind("mended", 0, None);
    for id in Vec::from_iter(game.rig.committed.failures().map(|run| run.timer.id)) {
        game.commit(Action::Timer(TimerCommand::Retry(id)));
    }
    game.rig.run_seconds(100);
    assert_eq!(game.rig.notes().len(), 3001);
}

#[test]
fn a_missed_deadline_is_retried_three_times_with_growing_delays() {
    for (misses, runs_within_millis) in [(1, 200), (2, 1200), (3, 11_200)] {
        let mut game = Game::missing_deadlines(misses);
        game.remind("late", 0, None);
        (game.rig).run_for(millis(runs_within_millis - 200), millis(10));
        assert!(game.rig.notes().is_empty());
        game.rig.run_for(millis(200), millis(10));
        assert_eq!(game.rig.notes(), ["late"]);
        assert_eq!(game.rig.committed.timer_count(), 0);
    }
    let mut game = Game::missing_deadlines(4);
    game.remind("late", 0, None);
    game.rig.run_seconds(60);
    assert_eq!(game.rig.committed.failures().next().unwrap().attempts, 4);
}

#[test]
fn all_retries_come_out_of_one_allowance() {
    let mut game = Game::missing_deadlines(u32::MAX);
    (0..500).for_each(|_| game.remind("late", 1000, None));
    game.rig.run_seconds(30);
    let retries = game.errors()[0].2 - 500;
    assert!((100..=150).contains(&retries), "{retries}");
    assert_eq!(game.rig.committed.failure_count(), 500);
}

#[test]
fn a_pass_visits_each_row_once_across_failovers_and_a_missed_deadline() {
    for survivors in 0..=2 {
        let mut game = Game::missing_deadlines(1);
        game.begin("3", 8, None);
        game.rig.log_runs = false;
        game.rig.run_for(millis(300), millis(100));
        game.rig.fail_over(survivors);
        game.rig.log_runs = true;
        game.rig.run_seconds(1);
        assert_eq!(game.rig.notes(), ["0", "1", "2", "3", "4", "5", "6", "7"]);
    }
}

#[test]
fn a_failed_tick_costs_a_timer_that_catches_up_no_other_tick() {
    for misses in 1..=7 {
        let mut game = Game::missing_deadlines(misses);
        game.remind("rent", 100, Some(100));
        game.rig.pass(Duration::from_secs(60));
        game.rig.fail_over(0);
        game.rig.run_for(millis(500), millis(10));
        assert_eq!(game.rig.notes().is_empty(), misses >= 5);
        game.rig.fail_over(0);
        game.rig.run_seconds(10);
        // Each tick before the timer's due time has either committed or failed.
        let timer = game.rig.committed.timers().next().unwrap();
        let ticks = timer.due.0 as usize / 100_000 - 1;
        assert!(ticks >= 700, "{ticks}");
        let committed = game.rig.notes().len();
        assert_eq!(committed, ticks - misses as usize, "ticks were lost");
        assert_eq!(game.rig.committed.failures().count(), 0);
    }
}

#[test]
fn a_failed_pass_costs_a_job_that_catches_up_no_other_pass() {
    let mut game = Game::new();
    game.begin("panic", 5, None);
    game.rig.run_seconds(1);
    game.call("drill", millis(100));
    let start = game.rig.committed.time();
    game.rig.run_for(millis(2500), millis(10));
    // After the first four, one pass has failed in each second, and none was passed over.
    let mut dues = Vec::from_iter(game.rig.committed.failures().map(|run| run.timer.due));
    dues.retain(|&due| due > start);
    dues.sort();
    assert_eq!(dues.len(), 4 + 2);
    let has_no_gap = dues.windows(2).all(|two| two[1] == two[0] + millis(100));
    assert!(has_no_gap, "ticks were lost");
}

#[test]
fn a_timer_whose_tick_has_failed_is_in_the_backlog_of_an_outage() {
    let mut game = Game::missing_deadlines(1);
    game.remind("rent", 100, Some(500));
    game.rig.run_for(millis(200), millis(10));
    assert!(game.rig.notes().is_empty());
    assert_eq!(game.rig.committed.timers().count(), 1);
    game.rig.pass(Duration::from_secs(5));
    game.rig.fail_over(0);
    game.call("say", "thief".to_owned());
    assert_eq!(game.rig.notes()[0], "rent");
}

#[test]
fn ticks_that_always_fail_hold_up_no_job() {
    let mut game = Game::new();
    (0..20).for_each(|_| game.remind("panic", 10, Some(10)));
    game.rig.run_for(millis(200), millis(10));
    assert_eq!(game.rig.committed.run_count(), 0);
    game.begin("3", 10, None);
    game.rig.run_for(millis(1500), millis(10));
    assert_eq!(game.rig.notes().len(), 10);
}

#[test]
fn any_number_of_failing_timers_leave_time_to_others_and_to_calls_and_catch_up_once_mended() {
    let mut game = Game::new();
    let mut player = game.rig.open(1, false);
    let work_for = |rig: &mut Rig, time| {
        let end = rig.clock.now + time;
        while rig.clock.now < end {
            rig.pass(Duration::from_micros(10));
            rig.poll();
        }
    };
    // One try of each takes 3 s, so they always have work.
    (0..3000).for_each(|_| game.remind("panic", 100, Some(900)));
    work_for(&mut game.rig, millis(4000));
    let healthy = game
        .rig
        .call("remind", ("ok".to_owned(), millis(0), Some(millis(10))));
    game.rig.start(&mut player, healthy);
    work_for(&mut game.rig, millis(5000));
    let ticks = game.rig.notes().len();
    assert!((499..=501).contains(&ticks), "{ticks}");

    let request = game.rig.start(&mut player, game.rig.say("mended"));
    work_for(&mut game.rig, millis(10));
    assert!(game.rig.outcomes.contains_key(&request));
    work_for(&mut game.rig, millis(10_000));
    let failing = game.rig.committed.timers().filter(|it| it.id <= 3000);
    let used_up: i64 = failing.map(|timer| timer.due.0 / 900_000).sum();
    let notes = game.rig.notes();
    let committed = notes.iter().filter(|note| *note == "panic").count() as u64;
    assert!(committed >= 6000, "{committed}");
    assert_eq!(committed + game.errors()[0].2, used_up as u64);
}

/// Each of these ticks is set behind the place up to which the writer has listed those that are due.
#[test]
fn while_a_timer_rests_others_that_are_set_in_the_past_fire_at_once() {
    let mut game = Game::new();
    game.remind("panic", 0, Some(10));
    game.rig.run_for(millis(400), millis(10));
    game.remind("now", 0, None);
    assert_eq!(game.rig.notes(), ["now"]);

    // A pass takes longer than the period, so its end sets a tick that is past.
    game.begin("3", 10, Some(1));
    game.rig.run_for(millis(300), millis(1));
    assert!(game.rig.notes().len() > 30);
    assert_eq!(game.errors(), [("say".into(), 0, 5)]);
}

#[test]
fn a_timer_that_rests_stays_out_of_a_backlog_and_can_be_cancelled() {
    let mut game = Game::new();
    (0..2).for_each(|_| game.remind("panic", 0, Some(10)));
    game.rig.run_for(millis(400), millis(10));
    game.rig.primary.set_refusing(true);
    game.rig.run_for(millis(100), millis(10));
    game.rig.primary.set_refusing(false);
    game.commit(Action::Timer(TimerCommand::Cancel(1)));
    assert_eq!(game.errors(), [("say".into(), 0, 10)]);
    game.rig.run_seconds(1);
    assert_eq!(game.errors(), [("say".into(), 0, 11)]);
}

#[test]
fn calls_wait_for_a_timer_whose_rest_has_ended_in_a_pause() {
    let mut game = Game::missing_deadlines(20);
    (0..20).for_each(|_| game.remind("rent", 0, Some(500)));
    game.rig.pass(Duration::from_secs(5));
    game.call("say", "thief".to_owned());
    assert_eq!(game.rig.notes()[..20], ["rent"; 20]);
}

#[test]
fn a_failed_pass_goes_on_from_its_place_while_its_timer_keeps_repeating() {
    let mut game = Game::new();
    game.begin("reject", 5, Some(60_000));
    game.rig.run_seconds(1);
    let failure = game.rig.committed.failures().next().unwrap();
    assert_eq!((failure.rows, failure.error), (2, Some("as asked".into())));
    game.mend();
    game.commit(Action::Timer(TimerCommand::Retry(failure.timer.id)));
    game.rig.run_seconds(1);
    assert_eq!(game.rig.notes(), ["0", "1", "mended", "2", "reject", "4"]);
    game.rig.run_seconds(60);
    assert_eq!(game.rig.notes().len(), 11);
}

#[test]
fn steps_leave_three_quarters_of_the_time_of_the_writer_and_of_the_slowest_node() {
    // A step takes the writer 2 ms.
    for (node_millis, steps) in [(0, 110..=126), (10, 22..=26)] {
        let mut game = Game::new();
        game.begin("3", 1000, None);
        let end = game.rig.clock.now + Duration::from_secs(1);
        while game.rig.clock.now < end {
            game.rig.send(&Input::StepCost(millis(node_millis)));
            game.rig.run_for(millis(1), millis(1));
        }
        let taken = game.rig.notes().len() / 2;
        assert!(steps.contains(&taken), "{taken}");
    }
}

#[test]
fn a_writer_that_players_keep_busy_takes_ten_steps_a_second() {
    let mut game = Game::new();
    game.begin("3", 1000, None);
    let end = game.rig.clock.now + Duration::from_secs(1);
    game.rig.start(&mut game.admin, game.rig.say("busy"));
    while game.rig.clock.now < end {
        game.rig.start(&mut game.admin, game.rig.say("busy"));
        game.rig.poll();
    }
    let rows = game.rig.committed.runs().next().unwrap().rows;
    assert!((16..=24).contains(&rows), "{rows}");
}

#[test]
fn a_jobs_steps_take_nothing_from_the_timers_share() {
    let mut game = Game::new();
    let mut player = game.rig.open(1, false);
    game.begin("slow", 1000, None);
    let ticks = ("tick".to_owned(), Duration::ZERO, Some(millis(1)));
    game.rig
        .start(&mut game.admin, game.rig.call("remind", ticks));
    for _ in 0..300 {
        game.rig.start(&mut player, game.rig.say("busy"));
        game.rig.poll();
    }
    let notes = game.rig.notes();
    let after_step = notes.iter().skip_while(|note| *note != "slow").skip(1);
    let calls_ahead = after_step.into_iter().position(|note| note == "tick");
    assert!(matches!(calls_ahead, Some(..=2)), "{calls_ahead:?}");
}

#[test]
fn a_voter_that_takes_over_resets_the_modules_statics() {
    let mut game = Game::new();
    RESETS.set(0);
    game.rig.fail_over(0);
    assert_eq!(RESETS.get(), 1);
}
