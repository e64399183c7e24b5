//! The SDK behaves the same on both hosts.

use crate::rig::{Rig, assert_mentions, native, on_both_hosts, wasm_probe};
use probe::*;
use std::ops::RangeBounds;
use worldkeep_logic::limits::LOG_LINES_MAX;
use worldkeep_logic::{Entry, Failure, Hook, Level};
use worldkeep_schema::{Codec, Identity, Timestamp};

fn open(rig: &mut Rig, name: &str, guild: Option<u32>) -> Result<u32, String> {
    let name = name.into();
    rig.call(Open { name, guild })
}

#[test]
fn both_hosts_describe_the_same_module() {
    assert_eq!(native(&MODULE).description(), wasm_probe().description());
}

#[test]
fn a_call_returns_typed_values_and_errors() {
    on_both_hosts(|rig| {
        let (from, to) = (
            open(rig, "ann", None).unwrap(),
            open(rig, "bob", None).unwrap(),
        );
        assert_eq!(
            rig.call(Pay {
                from,
                to,
                amount: 30
            }),
            Ok(70)
        );
        assert_eq!(rig.applied.tag(), b"paid");
        assert_eq!(rig.applied.events().count(), 1);
        assert_eq!(
            rig.call(Pay {
                from,
                to,
                amount: 75
            }),
            Err(PayError::Short { by: 5 })
        );
        assert_eq!(
            rig.call(Pay {
                from,
                to: 0,
                amount: 1
            }),
            Err(PayError::NoSuchAccount(0))
        );
        assert_eq!(
            Vec::from_iter(rig.rows::<Account>().iter().map(|a| a.gold)),
            [70, 130]
        );
    });
}

#[test]
fn a_rejected_call_gives_its_number_back() {
    on_both_hosts(|rig| {
        assert_eq!(open(rig, "ann", None), Ok(11));
        assert_mentions(&open(rig, "ann", None).unwrap_err(), "unique index `name`");
        assert_eq!(open(rig, "", None), Err("an account needs a name".into()));
        assert_eq!(open(rig, "bob", None), Ok(12));
    });
}

#[test]
fn indexes_find_rows_and_a_loop_may_delete_them() {
    on_both_hosts(|rig| {
        for number in 0..300 {
            open(rig, &format!("player {number}"), Some(number % 3)).unwrap();
        }
        let found = rig
            .call(LookUp {
                name: "player 4".into(),
            })
            .unwrap();
        assert_eq!(found.unwrap().guild, Some(1));
        assert_eq!(rig.call(Disband { guild: 1 }), Ok(200));
        assert_eq!(
            rig.call(LookUp {
                name: "player 4".into()
            }),
            Ok(None)
        );
    });
}

#[test]
fn scans_agree_with_a_sorted_list() {
    on_both_hosts(|rig| {
        let mut random = fastrand::Rng::with_seed(1);
        // Enough that the arguments outgrow the module's first input buffer.
        let mut scores = Vec::from_iter((0..1500).map(|player| Score {
            board: random.choice([0, 1, 255]).unwrap(),
            points: random.i32(-300..300),
            player,
        }));
        rig.call(SetScores {
            scores: scores.clone(),
        })
        .unwrap();
        scores.sort_by_key(|score| (score.points, score.player));
        for _ in 0..500 {
            let mut end = || {
                random
                    .bool()
                    .then(|| (random.i32(-310..310), random.bool()))
            };
            let ends = (end(), end());
            let board = random.choice([0, 1, 2, 255]).unwrap();
            let (descending, limit) = (random.bool(), random.u32(0..600));
            let mut expected = scores.clone();
            expected
                .retain(|s| s.board == board && (bound(ends.0), bound(ends.1)).contains(&s.points));
            if descending {
                expected.reverse();
            }
            expected.truncate(limit as usize);
            assert_eq!(
                rig.call(Rank {
                    board,
                    ends,
                    descending,
                    limit
                }),
                Ok(expected)
            );
        }
    });
}

#[test]
fn time_and_chance_come_from_the_host() {
    let (caller, now) = (Identity([7; 16]), Timestamp(1234));
    let deal = |logic, seed| {
        let mut rig = Rig::new(logic);
        (rig.context.seed, rig.context.caller, rig.context.now) = ([seed; 8], caller, now);
        rig.call(Deal {}).unwrap()
    };
    let dealt = deal(native(&MODULE), 1);
    assert_eq!((dealt.1, dealt.2), (caller, now));
    assert_eq!(dealt, deal(wasm_probe(), 1));
    assert_ne!(dealt.0, deal(wasm_probe(), 2).0);
}

#[test]
fn a_job_visits_each_row_once_in_short_steps() {
    on_both_hosts(|rig| {
        for number in 0..10 {
            open(rig, &number.to_string(), None).unwrap();
        }
        rig.call(StartInterest { amount: 5 }).unwrap();
        let mut rows_changed = Vec::new();
        let timer = rig.world.timers().next().unwrap();
        rig.begin_pass(timer.clone());
        while rig.world.timer_count() > 0 {
            rig.invoke(Entry::Call(timer.call), &timer.arguments)
                .0
                .unwrap();
            rows_changed.push(rig.applied.changes().count());
        }
        assert_eq!(rows_changed, [4, 4, 2]);
        assert!(
            rig.rows::<Account>()
                .iter()
                .all(|account| account.gold == 105)
        );
    });
}

#[test]
fn a_pass_can_be_cancelled_before_each_of_its_steps() {
    on_both_hosts(|rig| {
        for number in 0..10 {
            open(rig, &number.to_string(), None).unwrap();
        }
        for steps in 0..3 {
            rig.call(StartInterest { amount: 5 }).unwrap();
            let pass = rig.world.timers().next().unwrap();
            rig.begin_pass(pass.clone());
            for _ in 0..steps {
                let (stepped, _) = rig.invoke(Entry::Call(pass.call), &pass.arguments);
                stepped.unwrap();
            }
            let timer = worldkeep_logic::TimerId(pass.id);
            assert_eq!(rig.call(Cancel { timer }), Ok(true));
            assert_eq!(rig.world.timer_count(), 0);
        }
    });
}

#[test]
fn a_hook_may_say_no_and_a_missing_one_succeeds() {
    on_both_hosts(|rig| {
        let (result, reply) = rig.invoke(Entry::Hook(Hook::Connect), &[]);
        assert_eq!(result, Err(Failure::Rejected));
        assert_mentions(&String::from_bytes(&reply).unwrap(), "is banned");
        assert!(!rig.logic.has_hook(Hook::Disconnect));
        assert_eq!(rig.invoke(Entry::Hook(Hook::Disconnect), &[]).0, Ok(()));
    });
}

#[test]
fn a_panic_is_logged_with_its_line_and_players_get_only_the_place() {
    on_both_hosts(|rig| {
        let told = rig
            .attempt(Misbehave {
                misdeed: Misdeed::Panic,
            })
            .unwrap_err();
        let mut source = include_str!("../probe/src/lib.rs").lines();
        let line = 1 + source
            .position(|line| line.contains("the secret is"))
            .unwrap();
        assert_mentions(&told, &format!("probe/src/lib.rs:{line}:"));
        assert!(!told.contains("secret"), "{told}");
        let log = rig.logic.take_log();
        assert_eq!(
            Vec::from_iter(log.iter().map(|line| line.level)),
            [Level::Warn, Level::Error]
        );
        assert_eq!(log[1].source, "misbehave");
        assert_eq!(log[1].text, format!("{told}: the secret is 9"));
    });
}

#[test]
fn conflicts_and_limits_fail_the_call_with_the_cause() {
    on_both_hosts(|rig| {
        rig.context.admin = true;
        for (misdeed, expected) in [
            (Misdeed::DuplicateKey, "probe/src/lib.rs"),
            (
                Misdeed::DuplicateKey,
                "cannot insert into `score`: a row with this key exists",
            ),
            (Misdeed::WriteTooMuch, "writes more than the limit"),
            (Misdeed::ReturnTooMuch, "over the limit"),
        ] {
            assert_mentions(&rig.attempt(Misbehave { misdeed }).unwrap_err(), expected);
        }
    });
}

#[test]
fn one_call_cannot_flood_the_log() {
    on_both_hosts(|rig| {
        rig.call(Chatter { lines: 500 }).unwrap();
        let log = rig.logic.take_log();
        assert_eq!(log.len(), LOG_LINES_MAX + 1);
        assert_mentions(&log[LOG_LINES_MAX].text, "dropped");
        assert_eq!(rig.logic.take_log(), []);
    });
}
