use crate::rig::Rig;
use worldkeep_protocol::Action;
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX};
use worldkeep_schema::{CallId, Codec, Offset, Outcome, Refusal};
use worldkeep_state::Input;

#[test]
fn only_a_committed_call_leaves_a_trace() {
    let (mut rig, _) = Rig::new();
    let mut client = rig.open(1, false);
    let outcomes = ["reject", "panic", "fine"].map(|text| rig.ask(&mut client, rig.say(text)));
    assert_eq!(
        outcomes[0],
        Outcome::Rejected("as asked".to_owned().to_bytes())
    );
    assert!(matches!(outcomes[1], Outcome::Failed(_)));
    assert_eq!(
        outcomes[2],
        Outcome::Committed {
            offset: Offset(2),
            value: "fine".to_owned().to_bytes()
        }
    );
    assert_eq!(rig.notes(), ["fine"]);
    let kept = rig.committed.stream(client.stream).unwrap().outcomes();
    assert_eq!(
        kept.collect::<Vec<_>>(),
        (1..).zip(outcomes).collect::<Vec<_>>()
    );
}

#[test]
fn repeated_and_early_requests_are_ignored() {
    let (mut rig, mut client) = Rig::new();
    let [(_, first), (_, second)] = ["a", "b"].map(|text| client.request(rig.say(text)));
    [&second, &first, &first]
        .into_iter()
        .for_each(|input| rig.send_and_settle(input));
    assert_eq!(rig.notes(), ["a"]);
    [&second, &first, &second]
        .into_iter()
        .for_each(|input| rig.send_and_settle(input));
    assert_eq!(rig.notes(), ["a", "b"]);
}

#[test]
fn a_cancel_fences_off_the_call_that_it_overtook() {
    let (mut rig, mut client) = Rig::new();
    let (_, late) = client.clone().request(rig.say("late"));
    assert_eq!(
        rig.ask(&mut client, Action::Refuse(Refusal::Cancelled)),
        Outcome::Refused(Refusal::Cancelled)
    );
    rig.send_and_settle(&late);
    assert!(rig.notes().is_empty());
}

#[test]
fn each_refusal_names_its_cause_and_uses_up_its_number() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    let limit = ARGUMENT_BYTES_MAX as u64;
    let truncated = "`text` (string): the data ends in the middle of a value";
    for (action, refusal) in [
        (
            Action::Call {
                call: CallId(99),
                arguments: Vec::new(),
            },
            Refusal::UnknownCall,
        ),
        (rig.call("say", ()), Refusal::BadArguments(truncated.into())),
        (rig.call("remind", ()), Refusal::Forbidden),
        (
            rig.say(&"x".repeat(ARGUMENT_BYTES_MAX)),
            Refusal::TooLarge {
                bytes: limit + 3,
                limit,
            },
        ),
    ] {
        assert_eq!(rig.ask(&mut player, action), Outcome::Refused(refusal));
    }
    let timer_only = rig.call("tick", String::new());
    assert_eq!(
        rig.ask(&mut admin, timer_only),
        Outcome::Refused(Refusal::Forbidden)
    );
    rig.primary.set_refusing(true);
    assert_eq!(
        rig.ask(&mut player, rig.say("full")),
        Outcome::Refused(Refusal::DiskFull)
    );
    rig.primary.set_refusing(false);
    rig.ask(&mut player, rig.say("fine"));
    assert_eq!(rig.notes(), ["fine"]);
}

#[test]
fn unacknowledged_outcomes_are_bounded_in_number_and_bytes() {
    for (text, committed) in [
        ("x".into(), REQUESTS_IN_FLIGHT_MAX as usize),
        ("x".repeat(16_000), 33),
    ] {
        let (mut rig, _) = Rig::new();
        let client = rig.open(1, false);
        let (stream, epoch) = (client.stream, client.epoch);
        for sequence in 1..300 {
            rig.send(&Input::Request {
                stream,
                epoch,
                sequence,
                acknowledged: 0,
                mark: 1,
                weight: 1,
                action: rig.say(&text),
            });
        }
        rig.settle();
        assert_eq!(rig.notes().len(), committed);
        for (acknowledged, left) in [(999, 256), (250, 6), (3, 6)] {
            rig.send_and_settle(&Input::Acknowledge {
                stream,
                epoch,
                acknowledged,
            });
            assert_eq!(
                rig.committed.stream(stream).unwrap().outcomes().count(),
                left
            );
        }
    }
}

#[test]
fn random_bytes_harm_nobody() {
    let (mut rig, mut client) = Rig::new();
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..5000 {
        let bytes: Vec<u8> = (0..rng.usize(..12))
            .map(|_| rng.u8(..) >> rng.u8(..8))
            .collect();
        rig.primary.inputs(rig.clock, bytes.into());
    }
    rig.settle();
    assert!(rig.primary.stats().inputs_dropped > 1000);
    client = rig.reopen(crate::rig::ADMIN, false, &client).unwrap();
    assert!(matches!(
        rig.ask(&mut client, rig.say("fine")),
        Outcome::Committed { .. }
    ));
}

#[test]
fn outcomes_that_a_call_acknowledges_do_not_count_against_it() {
    let (mut rig, _) = Rig::new();
    let mut client = rig.open(1, false);
    for _ in 0..33 {
        let outcome = rig.ask(&mut client, rig.say(&"a".repeat(16_000)));
        assert!(matches!(outcome, Outcome::Committed { .. }));
    }
    let outcome = rig.ask(&mut client, rig.say("too early"));
    assert_eq!(outcome, Outcome::Refused(Refusal::OverBudget));
    let (_, mut input) = client.request(rig.say("in time"));
    if let Input::Request { acknowledged, .. } = &mut input {
        *acknowledged = 1;
    }
    rig.send_and_settle(&input);
    assert_eq!(rig.notes().last().unwrap(), "in time");
}
