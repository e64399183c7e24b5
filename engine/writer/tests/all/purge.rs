//! Which outcomes a purge takes from their streams.

use crate::rig::{Client, Rig, identity};
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Outcome, Refusal};
use worldkeep_state::{Input, Purpose};

fn fail_to_publish(rig: &mut Rig, admin: &mut Client) {
    let publish = Publish::new(b"no module".to_vec());
    let outcome = rig.ask(admin, Action::Publish(publish));
    assert!(matches!(outcome, Outcome::Refused(Refusal::BadModule(_))));
}

#[test]
fn an_administrators_purge_drops_a_failed_publish_but_no_outcome_of_an_sdks_call() {
    let (mut rig, mut admin) = Rig::new();
    let mut player = rig.open(1, false);
    let stream = admin.stream;
    let kept = |rig: &Rig| {
        let outcomes = rig
            .committed
            .stream(stream)
            .unwrap()
            .outcomes_with_origins();
        Vec::from_iter(outcomes.map(|it| it.0))
    };
    fail_to_publish(&mut rig, &mut admin);
    let first = admin.next_sequence - 1;
    rig.ask(&mut admin, rig.say("kept"));
    fail_to_publish(&mut rig, &mut admin);

    assert_eq!(
        rig.ask(&mut player, Action::Purge),
        Outcome::Refused(Refusal::Forbidden)
    );
    assert_eq!(kept(&rig), Vec::from_iter(1..=first + 2));
    rig.ask(&mut admin, Action::Purge);
    // The last is the purge's own.
    assert_eq!(kept(&rig), [first - 1, first + 1, first + 3]);
}

#[test]
fn a_purge_names_the_reason_for_a_sign_out_until_it_can_drop_it() {
    let (mut rig, mut admin) = Rig::new();
    let stream = rig.open(1, true).stream;
    rig.ask(
        &mut admin,
        rig.call("kick", (identity(1), "ann@erased".to_owned())),
    );
    let mut purge = |rig: &mut Rig| {
        let Outcome::Refused(Refusal::DryRun(kept)) = rig.ask(&mut admin, Action::Purge) else {
            panic!("no purge");
        };
        let ending = rig.committed.session_details(stream).ending.unwrap();
        (
            kept.contains("ended 1 sessions"),
            ending.reason.contains("@erased"),
        )
    };
    assert_eq!(purge(&mut rig), (true, true));
    let mut sign_in = rig.open_input(1, true, Some(stream));
    if let Input::Open { seen, .. } = &mut sign_in {
        seen.purpose = Purpose::SignIn;
    }
    assert_eq!(rig.try_open(&sign_in).unwrap().stream, stream);
    assert_eq!(purge(&mut rig), (false, false));
}
