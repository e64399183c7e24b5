use crate::games::{first, second, third};
use crate::rig::{ADMIN, Client, Rig, millis, publish};
use worldkeep_logic::CompileError;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_writer::{Effect, Writer, WriterConfig};

fn reply(rig: &mut Rig, client: &mut Client) -> String {
    match rig.ask(client, rig.say("first")) {
        Outcome::Committed { value, .. } => String::from_bytes(&value).unwrap(),
        other => panic!("{other:?}"),
    }
}

fn with_consent(publish: Publish, consent: Vec<String>) -> Action {
    let consent = [consent, publish.consent].concat();
    Action::Publish(Publish { consent, ..publish })
}

#[test]
fn others_play_on_while_a_module_compiles_and_the_publisher_waits() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    rig.compiler_runs = false;
    rig.start(&mut admin, Action::Publish(publish(&second::MODULE)));
    let behind = rig.start(&mut admin, rig.say("behind"));
    assert_eq!(reply(&mut rig, &mut player), "first");
    let mut rival = rig.open(ADMIN, false);
    let outcome = rig.ask(&mut rival, Action::Publish(publish(&first::MODULE)));
    assert_eq!(outcome, Outcome::Refused(Refusal::PublishUnderWay));
    assert!(rig.standby.world().staged_module().is_some() && !rig.outcomes.contains_key(&behind));

    rig.compiler_runs = true;
    rig.settle();
    assert_eq!(rig.notes(), ["first", "migrated", "behind"]);
    rig.compiler_runs = false;
    rig.fail_over(0);
    assert_eq!(
        reply(&mut rig, &mut player),
        "second",
        "the standby had compiled it"
    );
}

#[test]
fn a_publish_that_is_refused_changes_nothing() {
    let (mut rig, mut admin) = Rig::new();
    rig.ask(&mut admin, rig.say("veto"));
    let mut player = rig.open(1, false);
    let outcome = rig.ask(&mut player, Action::Publish(publish(&second::MODULE)));
    assert_eq!(outcome, Outcome::Refused(Refusal::Forbidden));
    for (publish, problem) in [
        (
            Publish {
                module: Vec::new(),
                ..publish(&second::MODULE)
            },
            "linked into it",
        ),
        (
            Publish {
                dry_run: true,
                ..publish(&second::MODULE)
            },
            "stars",
        ),
        (publish(&second::MODULE), "vetoed"),
        (publish(&third::MODULE), "needs consent"),
    ] {
        let before = (
            rig.committed.offset(),
            rig.committed.store().checksum(),
            rig.committed.schema().clone(),
        );
        let Outcome::Refused(refusal) = rig.ask(&mut admin, Action::Publish(publish)) else {
            panic!()
        };
        assert!(refusal.to_string().contains(problem), "{refusal}");
        assert_eq!(
            before,
            (
                rig.committed.offset(),
                rig.committed.store().checksum(),
                rig.committed.schema().clone()
            )
        );
        assert!(!rig.committed.has_staged());
        assert_eq!(reply(&mut rig, &mut player), "first");
    }
    rig.ask(
        &mut admin,
        with_consent(publish(&third::MODULE), vec!["note".into()]),
    );
    assert!(rig.committed.schema().table_named("note").is_none());
}

#[test]
fn a_migration_of_many_batches_commits_whole_or_not_at_all() {
    let mut batches = 0;
    for survivors in 0..12 {
        let (mut rig, mut admin) = Rig::new();
        let mut player = rig.open(1, false);
        for _ in 0..200 {
            rig.ask(&mut player, rig.say(&"x".repeat(4000)));
        }
        rig.log_runs = false;
        let (request, input) = admin.request(Action::Publish(publish(&second::MODULE)));
        rig.send(&input);
        rig.poll();
        rig.run_for(millis(1), millis(1));
        batches = rig.proposed.len();
        assert!(rig.proposed.iter().all(|batch| batch.len() < 400 << 10));

        rig.fail_over(survivors.min(batches));
        rig.log_runs = true;
        assert_eq!(
            reply(&mut rig, &mut player),
            if survivors >= batches {
                "second"
            } else {
                "first"
            }
        );
        assert!(!rig.committed.has_staged());
        rig.send_and_settle(&input);
        assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
        assert_eq!(
            rig.notes()
                .iter()
                .filter(|text| *text == "migrated")
                .count(),
            1
        );
    }
    assert!((5..11).contains(&batches), "{batches} batches");
}

#[test]
fn a_publish_cannot_land_after_its_connection_was_replaced() {
    let (mut rig, mut admin) = Rig::new();
    rig.compiler_runs = false;
    let request = rig.start(&mut admin, Action::Publish(publish(&second::MODULE)));
    admin = rig.reopen(ADMIN, false, &admin).unwrap();
    assert_eq!(admin.next_sequence, request.sequence);
    rig.compiler_runs = true;
    rig.settle();
    assert_eq!(reply(&mut rig, &mut admin), "first");
}

#[test]
fn a_new_primary_holds_calls_until_it_has_compiled_the_module() {
    let (mut rig, mut admin) = Rig::new();
    rig.standby = worldkeep_writer::Writer::new(WriterConfig {
        stopwatch: None,
        ..WriterConfig::default()
    });
    rig.standby.restore(rig.committed.clone());
    rig.compiler_runs = false;
    rig.fail_over(0);
    let request = rig.start(&mut admin, rig.say("held"));
    rig.run_seconds(30);
    assert!(!rig.outcomes.contains_key(&request));
    rig.compiler_runs = true;
    rig.settle();
    assert_eq!(rig.notes(), ["held"]);
}

/// A timer and a disconnect hook have fallen due on a primary that has no logic to run them.
fn without_logic() -> (Rig, Client) {
    let (mut rig, mut admin) = Rig::new();
    let player = rig.open(1, true);
    let remind = rig.call("remind", ("t".to_owned(), millis(100), None::<u64>, false));
    rig.ask(&mut admin, remind);
    rig.standby = worldkeep_writer::Writer::new(WriterConfig {
        stopwatch: None,
        ..WriterConfig::default()
    });
    rig.standby.restore(rig.committed.clone());
    rig.standby.poll(rig.clock);
    rig.standby.compiled(
        rig.committed.module().unwrap().digest(),
        Err(CompileError::Host("out of memory".into())),
    );
    rig.fail_over(0);

    assert_eq!(
        rig.ask(&mut admin, rig.say("lost")),
        Outcome::Refused(Refusal::Overloaded)
    );
    let open = rig.open_input(2, true, None);
    assert!(rig.try_open(&open).unwrap_err().is_temporary());
    rig.send_and_settle(&player.detach(true));
    rig.run_seconds(15);
    assert_eq!(
        (rig.committed.timer_count(), rig.committed.online_count()),
        (1, 1)
    );
    assert!(rig.primary.stats().logic_failed);
    assert_eq!(rig.notes(), ["hello 1 true"]);
    (rig, admin)
}

#[test]
fn a_primary_that_cannot_compile_the_module_runs_its_hooks_and_timers_once_it_can() {
    let (mut rig, mut admin) = without_logic();
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&first::MODULE)));
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    rig.run_seconds(1);
    let mut notes = rig.notes();
    notes.sort();
    assert!(
        matches!(&notes[..], [bye, _hello, tick] if bye == "bye 1 false" && tick.starts_with("t ")),
        "{notes:?}"
    );
    assert!(!rig.primary.stats().logic_failed);
}

#[test]
fn a_primary_that_cannot_compile_the_module_skips_no_hook_or_timer_and_takes_a_new_one() {
    let (mut rig, mut admin) = without_logic();
    // The second game has no call for the waiting timer.
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&second::MODULE)));
    assert!(
        matches!(&outcome, Outcome::Refused(Refusal::BadModule(why)) if why.contains("consent")),
        "{outcome:?}"
    );
    assert_eq!(rig.committed.timer_count(), 1);
    let consent = vec!["timers:tick".into()];
    let replacement = with_consent(publish(&second::MODULE), consent);
    let outcome = rig.ask(&mut admin, replacement);
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    assert_eq!(reply(&mut rig, &mut admin), "second");
    rig.run_seconds(1);
    assert_eq!(rig.committed.online_count(), 0);
}

#[test]
fn consent_covers_only_what_it_names() {
    let (mut rig, mut admin) = Rig::new();
    rig.ask(&mut admin, rig.say("precious"));
    let other = vec!["note.text".into(), "timers:tick".into()];
    for action in [
        Action::Publish(publish(&third::MODULE)),
        with_consent(publish(&third::MODULE), other),
    ] {
        let Outcome::Refused(Refusal::BadModule(why)) = rig.ask(&mut admin, action) else {
            panic!("it was published")
        };
        let requested = worldkeep_protocol::consent::requested_in(&why).unwrap();
        let clients =
            "clients:be_starved,clients:kick,clients:say,clients:work,clients:work_forever";
        assert_eq!(requested.join(","), format!("{clients},note"), "{why}");
    }
    assert_eq!(rig.notes(), ["precious"]);
}

#[test]
fn what_the_machine_denies_memory_is_refused_for_now_or_runs_later() {
    let (mut rig, mut admin) = Rig::new();
    let player = rig.open(1, true);
    let remind = rig.call("remind", ("t".to_owned(), millis(100), None::<u64>, false));
    rig.ask(&mut admin, remind);
    crate::statics::HOST_FAILS.set(true);
    let outcome = rig.ask(&mut admin, rig.say("lost"));
    assert_eq!(outcome, Outcome::Refused(Refusal::Overloaded));
    for (identity, presence) in [(2, true), (2, false), (1, false)] {
        let open = rig.open_input(identity, presence, None);
        assert!(rig.try_open(&open).unwrap_err().is_temporary());
    }
    rig.send_and_settle(&player.detach(true));
    rig.run_seconds(15);
    assert_eq!(rig.notes(), ["hello 1 true"]);
    crate::statics::HOST_FAILS.set(false);
    rig.run_seconds(15);
    let mut notes = rig.notes();
    notes.sort();
    assert!(
        matches!(&notes[..], [bye, _hello, tick] if bye == "bye 1 false" && tick.starts_with("t ")),
        "{notes:?}"
    );
}

#[test]
fn a_module_that_failed_on_a_standby_while_it_was_new_is_compiled_again_once_in_force() {
    let (mut rig, mut admin) = Rig::new();
    rig.compiler_runs = false;
    let request = admin.request(Action::Publish(publish(&second::MODULE)));
    rig.send_and_settle(&request.1);
    let staged = rig.committed.staged_module().unwrap().digest();
    rig.standby
        .compiled(staged, Err(CompileError::Module("too costly".into())));
    rig.compiler_runs = true;
    rig.run_seconds(1);
    assert_eq!(rig.committed.module().unwrap().digest(), staged);
    let stats = rig.standby.stats();
    assert!(!stats.logic_failed && !stats.logic_pending);
}

#[test]
fn a_failure_of_the_host_is_no_verdict_on_a_new_module() {
    let (mut rig, mut admin) = Rig::new();
    let try_again = Outcome::Refused(Refusal::Overloaded);
    crate::statics::HOST_FAILS.set(true);
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&first::MODULE)));
    assert_eq!(outcome, try_again);
    crate::statics::HOST_FAILS.set(false);

    rig.compiler_runs = false;
    let request = rig.start(&mut admin, Action::Publish(publish(&second::MODULE)));
    rig.settle();
    let digest = rig.committed.staged_module().unwrap().digest();
    (rig.primary).compiled(digest, Err(CompileError::Host("killed".into())));
    rig.settle();
    assert_eq!(rig.outcomes[&request], try_again);
}

#[test]
fn a_replay_compiles_the_module_in_force_without_those_that_it_has_passed() {
    let (mut rig, mut admin) = Rig::new();
    let (mut restarted, mut replayed) = (Writer::new(WriterConfig::default()), 0);
    let mut replay = |rig: &Rig, writer: &mut Writer| {
        writer.durable(&rig.log[replayed..], 1).unwrap();
        replayed = rig.log.len();
        writer.poll(rig.clock);
        Vec::from_iter(std::iter::from_fn(|| match writer.next_effect()? {
            Effect::Compile(module) => Some(module.digest()),
            _ => panic!("a standby only compiles"),
        }))
    };
    let mut asked = replay(&rig, &mut restarted);
    for module in [&second::MODULE, &third::MODULE] {
        let action = with_consent(publish(module), vec!["note".into()]);
        let outcome = rig.ask(&mut admin, action);
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
        asked.extend(replay(&rig, &mut restarted));
    }
    restarted.compiled(asked[0], Err(CompileError::Module("no matter".into())));
    asked.extend(replay(&rig, &mut restarted));
    assert_eq!(asked[1..], [rig.committed.module().unwrap().digest()]);
}
