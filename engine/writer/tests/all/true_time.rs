//! Random games in which the writer stands still anywhere, judged by the time for which it truly waited.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, NODE, Rig, cpu_time, millis, publish};
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Outcome, Timestamp};
use worldkeep_state::Input;
use worldkeep_writer::WriterConfig;

/// The second that is promised, and the writer's rounding.
const WAIT_MAX: Duration = Duration::from_millis(1050);

pub mod game {
    use crate::rig::{spend, starve};
    use worldkeep_module::prelude::*;

    /// One whose timer has not fired.
    #[table]
    pub struct Raid {
        #[key]
        #[unique(ordered)]
        pub id: u64,
        /// When it was due, or set if that was later.
        pub since: Timestamp,
    }

    #[table]
    pub struct Loot {
        #[key]
        pub id: u64,
        pub data: Vec<u8>,
    }

    #[table]
    pub struct Note {
        #[key]
        pub id: u64,
        pub text: String,
    }

    #[call]
    pub fn plan(cx: &Context, count: u32, due: Timestamp) {
        for _ in 0..count {
            let (id, since) = (cx.next_id::<Raid>(), due.max(cx.now()));
            cx.insert(&Raid { id, since });
            cx.at(due, &Strike { id });
        }
    }

    #[call(timer)]
    fn strike(cx: &Context, id: u64) {
        spend(Duration::from_millis(1));
        cx.delete::<Raid>(&id);
    }

    /// Returns the time, and since when a raid has waited.
    #[call]
    pub fn bank(cx: &Context) -> Result<(Timestamp, Option<Timestamp>)> {
        Ok((cx.now(), cx.all::<Raid>().map(|it| it.since).min()))
    }

    #[call(admin, deadline_ms = 1000)]
    pub fn toil(_: &Context, work: Duration, pause: Duration) {
        spend(work);
        starve(pause);
    }

    #[job(Raid::ID, rows = 1, deadline_ms = 1000)]
    fn ponder(cx: &Context, _raid: Raid, work: Duration, pause: Duration) {
        toil(cx, work, pause);
        cx.cancel(cx.timer().unwrap().id);
    }

    #[call]
    pub fn toil_later(cx: &Context, is_job: bool, work: Duration, pause: Duration) {
        match is_job {
            true => cx.at(cx.now(), &Ponder::start(work, pause)),
            false => cx.at(cx.now(), &Toil { work, pause }),
        };
    }

    #[call]
    pub fn add_loot(cx: &Context, bytes: u32) {
        let (id, data) = (cx.next_id::<Loot>(), vec![0; bytes as usize]);
        cx.insert(&Loot { id, data });
    }

    #[call]
    pub fn sow(cx: &Context, count: u32, due: Timestamp, fails_until: Timestamp) {
        (0..count).for_each(|_| _ = cx.at(due, &Ripen { due, fails_until }));
    }

    #[call(timer)]
    fn ripen(cx: &Context, due: Timestamp, fails_until: Timestamp) {
        assert!(cx.now() >= fails_until, "as asked");
        add_loot(cx, 1000);
        if cx.timer().unwrap().due != due {
            let (id, text) = (0, "a false due time".into());
            cx.upsert(&Note { id, text });
        }
    }

    module! {
        tables: [Raid, Loot, Note],
        calls: [Plan, Strike, Bank, Toil, Ponder, ToilLater, AddLoot, Sow, Ripen],
    }
}

fn new_game(config: WriterConfig) -> (Rig, Client) {
    let mut rig = Rig::without_module(config);
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    rig.pass(Duration::from_secs(60));
    (rig, admin)
}

/// For how long the writer's thread had not run, by the start of each poll.
#[derive(Default)]
struct Waits(BTreeMap<Timestamp, Duration>);

impl Waits {
    fn note(&mut self, now: Timestamp, worked: Duration) {
        self.0.insert(now, now.since(Timestamp(0)) - worked);
    }

    /// A poll works first and then waits, so this is the least that it can have been.
    fn between(&self, from: Timestamp, until: Timestamp) -> Duration {
        let (&next, &by_next) = self.0.range(from..).next().unwrap();
        let by_last = self.0.range(..=from).next_back().unwrap().1;
        self.0[&until] - by_next + next.since(from).min(by_next - *by_last)
    }
}

#[test]
fn no_call_runs_ahead_of_a_timer_that_has_truly_waited_for_over_a_second() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut rig, mut admin) = new_game(WriterConfig {
            run_ahead_bytes_max: [512, 64 << 20][rng.usize(..2)],
            ..WriterConfig::default()
        });
        let mut player = rig.open(1, false);
        let (mut waits, mut banks, cpu_at_start) = (Waits::default(), Vec::new(), cpu_time());
        let sync_time = millis([0, 0, 100, 400][rng.usize(..4)]);
        let mut synced_at = rig.clock.now;
        rig.log_runs = false;
        for _ in 0..1000 {
            let [work, pause] = [900, 3000].map(|most| millis(rng.u64(..most)));
            let due = rig.clock.wall + millis(rng.u64(..3500)) - millis(3000);
            let action = match rng.u32(..200) {
                0..=2 => Some(rig.call("plan", (rng.u32(1..400), due))),
                3 => Some(rig.call("toil", (work, pause))),
                4..=5 => Some(rig.call("toil_later", (rng.bool(), work, pause))),
                6 => Some(rig.call("plan", (200u32, rig.clock.wall + work))),
                _ => None,
            };
            action.map(|it| rig.start(&mut admin, it));
            if rng.u32(..200) == 0 {
                rig.pass(pause);
            }
            if banks.last().is_none_or(|it| rig.outcomes.contains_key(it)) {
                banks.push(rig.start(&mut player, rig.call("bank", ())));
            }
            rig.send(&Input::Alive { node_boot: NODE });
            waits.note(rig.clock.wall, cpu_time() - cpu_at_start);
            if !rig.poll() {
                rig.pass(millis(20));
            }
            if rig.clock.now.since(synced_at) >= sync_time {
                synced_at = rig.clock.now;
                rig.commit(rig.proposed.len());
            }
        }
        for outcome in banks.iter().filter_map(|it| rig.outcomes.get(it)) {
            if let Outcome::Committed { value, .. } = outcome
                && let (now, Some(since)) = Codec::from_bytes(value).unwrap()
                && since <= now
            {
                let waited = waits.between(since, now);
                assert!(waited <= WAIT_MAX, "seed {seed}: it had waited {waited:?}");
            }
        }
    }
}

#[test]
fn a_timer_is_told_its_own_due_time_whatever_it_has_waited_for() {
    const LIMIT: usize = 2 << 20;
    for seed in 0..6 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut rig, mut admin) = new_game(WriterConfig::default());
        set_limit(&mut rig, 1, LIMIT, &[]);
        let (start, second) = (rig.clock.wall, Duration::from_secs(1));
        for round in 0..4 {
            let due = start + millis(rng.u64(1..3000));
            let fails_until = start + 4 * second * u32::from(round == 0 && seed % 2 == 1);
            rig.ask(&mut admin, rig.call("sow", (400u32, due, fails_until)));
        }
        let add_loot = rig.call("add_loot", 10_000u32);
        while let Outcome::Committed { .. } = rig.ask(&mut admin, add_loot.clone()) {}
        for _ in 0..12 {
            match rng.u32(..6) {
                0 => rig.fail_over(0),
                1 => rig.pass(2 * second),
                _ => {}
            }
            rig.run_for(millis(500), millis(10));
        }
        assert!(rig.committed.timer_count() >= 1200);
        set_limit(&mut rig, 1, 100 * LIMIT, &[]);
        rig.run_seconds(61);
        assert_eq!(rig.committed.timer_count(), 0, "seed {seed}");
        assert!(rig.notes().is_empty(), "seed {seed}: {:?}", rig.notes());
    }
}
