//! HTTP requests leave only when durable, and each is answered once through any failovers.

use crate::rig::{ADMIN, Client, Rig, millis, publish};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_bench_mailer::{Answer, MODULE};
use worldkeep_logic::outgoing::{Filled, Response};
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_state::ImageLoader;
use worldkeep_writer::{Attempt, AttemptError, AttemptResult, WriterConfig};

fn mailer() -> (Rig, Client) {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&MODULE)));
    (rig, admin)
}

fn letters(rig: &Rig, host: &str, first: u32, count: u32) -> Action {
    rig.call(
        "send",
        (format!("https://{host}.example"), first, count, 0u32),
    )
}

fn attempts(rig: &mut Rig) -> Vec<Attempt> {
    std::iter::from_fn(|| rig.primary.next_attempt()).collect()
}

fn letter_of(attempt: &Attempt) -> u32 {
    let body = Filled::without_secrets(&attempt.request, "").body;
    String::from_utf8(body).unwrap().parse().unwrap()
}

fn echo(attempt: &Attempt) -> AttemptResult {
    Ok(Response {
        status: 200,
        headers: Vec::new(),
        body: letter_of(attempt).to_string().into(),
    })
}

fn refused() -> AttemptResult {
    Err(AttemptError::Passing("refused".into()))
}

/// Sorted, and each as often as its call has committed.
fn answered(rig: &Rig) -> Vec<u32> {
    let table = rig.committed.schema().table_named("answer").unwrap().id;
    let rows = rig.committed.table(table).unwrap().rows();
    let mut letters = Vec::from_iter(rows.map(|row| {
        let answer = Answer::from_bytes(row).unwrap();
        assert_eq!(answer.text, answer.letter.to_string());
        answer.letter
    }));
    letters.sort_unstable();
    letters
}

#[test]
fn a_request_leaves_only_once_it_is_durable_keeps_its_key_and_is_answered_once() {
    let mut repeats = 0;
    for seed in 0..30 {
        let (mut rng, (mut rig, mut client)) = (Rng::with_seed(seed), mailer());
        let (mut inputs, mut under_way, mut keys) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut count, mut step) = (0, 0);
        rig.log_runs = false;
        while step < 500 || answered(&rig).len() < count as usize {
            step += 1;
            assert!(step < 20_000, "seed {seed} never ends");
            match rng.u8(..12) {
                0 if step < 500 => rig.fail_over(rng.usize(..=rig.proposed.len())),
                1..4 => rig.commit(rng.usize(..=rig.proposed.len())),
                4 if step < 500 => {
                    let host = rng.choice(["a", "b"]).unwrap();
                    inputs.push(client.request(letters(&rig, host, count, 2)));
                    count += 2;
                }
                5 if step < 500 && rng.u8(..8) == 0 => {
                    inputs.push(client.request(Action::Publish(publish(&MODULE))));
                }
                6 => rig.pass(millis(300)),
                7..10 if !under_way.is_empty() => {
                    let attempt: Attempt = under_way.swap_remove(rng.usize(..under_way.len()));
                    let fails = step < 500 && rng.bool();
                    let result = if fails { refused() } else { echo(&attempt) };
                    rig.standby.end_attempt(attempt.id.clone(), result.clone());
                    rig.primary.end_attempt(attempt.id, result);
                }
                _ => inputs.iter().for_each(|(_, input)| rig.send(input)),
            }
            rig.send(&worldkeep_state::Input::Alive {
                node_boot: crate::rig::NODE,
            });
            rig.poll();
            inputs.retain(|(request, _)| !rig.outcomes.contains_key(request));
            assert!(rig.standby.next_attempt().is_none());
            for attempt in attempts(&mut rig) {
                let (letter, key) = (letter_of(&attempt), attempt.key.clone());
                let durable = rig.committed.outgoing(u64::from(letter) + 1).unwrap();
                assert!(durable.summary.key == key && durable.next_attempt.is_some());
                if let Some(earlier) = keys.insert(letter, key) {
                    assert_eq!(earlier, attempt.key);
                    repeats += 1;
                }
                under_way.push(attempt);
            }
        }
        assert_eq!(answered(&rig), Vec::from_iter(0..count), "seed {seed}");
        assert_eq!(BTreeSet::from_iter(keys.values()).len(), count as usize);
        assert_eq!(
            rig.committed.outgoing_count() + rig.committed.timer_count(),
            0
        );
    }
    assert!(repeats > 100, "only {repeats} requests were repeated");
}

#[test]
fn not_even_an_administrator_can_make_the_call_that_takes_an_answer() {
    let (mut rig, mut admin) = mailer();
    let outcome = rig.ask(&mut admin, rig.call("keep", 7u32));
    assert_eq!(outcome, Outcome::Refused(Refusal::Forbidden));
}

#[test]
fn a_dead_host_gets_few_attempts_and_holds_up_no_other() {
    let (mut rig, mut client) = mailer();
    rig.ask(&mut client, letters(&rig, "dead", 1000, 500));
    let stuck = attempts(&mut rig);
    assert_eq!(stuck.len(), 64);
    for host in 0..100 {
        rig.start(&mut client, letters(&rig, &format!("live{host}"), host, 1));
    }
    rig.settle();
    for attempt in attempts(&mut rig) {
        rig.primary.end_attempt(attempt.id.clone(), echo(&attempt));
    }
    rig.settle();
    assert_eq!(answered(&rig), Vec::from_iter(0..100));

    (stuck.into_iter()).for_each(|it| rig.primary.end_attempt(it.id, refused()));
    rig.run_for(millis(900), millis(100));
    assert_eq!(attempts(&mut rig).len(), 0);
    rig.run_for(millis(300), millis(100));
    assert_eq!(attempts(&mut rig).len(), 64);
}

#[test]
fn a_restored_world_sends_nothing_while_held_then_keeps_old_keys_and_makes_new_ones() {
    let (mut rig, mut client) = mailer();
    let ask = |rig: &mut Rig, client: &mut Client, letter| {
        rig.pass(millis(1));
        rig.ask(client, letters(rig, "a", letter, 1));
        Vec::from_iter(attempts(rig).into_iter().map(|it| it.key))
    };
    let pending = ask(&mut rig, &mut client, 0);
    let mut copy = ImageLoader::load(rig.committed.image()).unwrap();
    let lost = ask(&mut rig, &mut client.clone(), 1);

    copy.hold();
    rig.primary.restore(copy.clone());
    rig.standby.restore(copy.clone());
    (rig.committed, rig.outcomes) = (copy, BTreeMap::new());
    rig.fail_over(0);
    assert_eq!(ask(&mut rig, &mut client, 1), [""; 0]);
    rig.send_and_settle(&worldkeep_state::Input::OpenWorld);
    let [old, new] = attempts(&mut rig).try_into().unwrap();
    assert!(old.key == pending[0] && new.key != lost[0]);
}

#[test]
fn an_answer_outlasts_full_disks_and_a_purge_forgets_its_failure() {
    let (mut rig, mut admin) = mailer();
    rig.ask(&mut admin, letters(&rig, "a", 0, 1));
    let [attempt] = attempts(&mut rig).try_into().unwrap();
    rig.primary.set_refusing(true);
    let response = echo(&attempt).map(|it| Response { status: 404, ..it });
    rig.primary.end_attempt(attempt.id, response);
    rig.run_for(millis(2000), millis(100));
    assert!(attempts(&mut rig).is_empty() && answered(&rig).is_empty());
    rig.primary.set_refusing(false);
    rig.settle();
    assert_eq!(answered(&rig), [0]);

    let failed = worldkeep_state::outgoing_tables()[1].id;
    let failures = |rig: &Rig| rig.committed.store().table(failed).unwrap().len();
    assert_eq!(failures(&rig), 1);
    rig.ask(&mut admin, Action::Purge);
    assert_eq!(failures(&rig), 0);
}
