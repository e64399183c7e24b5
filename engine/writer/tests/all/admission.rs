use crate::rig::{ADMIN, Client, HOOK_TIME, Rig, identity, millis};
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Outcome};
use worldkeep_state::Input;
use worldkeep_writer::WriterConfig;

const STREAMS_MAX: usize = 2048;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Its clock starts at 0, and the administrator has one stream.
fn small_world() -> Rig {
    let config = WriterConfig {
        streams_max: STREAMS_MAX,
        ..WriterConfig::default()
    };
    Rig::with_config(config).0
}

fn guest_as_of_now(rig: &Rig, number: u16) -> Identity {
    identity(number).into_guest((rig.clock.wall.0 / 1_000_000) as u32)
}

fn open_input(rig: &mut Rig, who: Identity, presence: bool) -> Input {
    let mut input = rig.open_input(0, presence, None);
    if let Input::Open { identity, .. } = &mut input {
        *identity = who;
    }
    input
}

/// Leaves a stream behind, with an outcome that nobody has acknowledged.
fn visit(rig: &mut Rig, who: Identity) -> Result<Client, CloseReason> {
    let open = open_input(rig, who, false);
    let mut client = rig.try_open(&open)?;
    rig.ask(&mut client, rig.say("was here"));
    rig.send_and_settle(&client.detach(true));
    Ok(client)
}

/// Returns the reason for the first refusal.
fn flood(rig: &mut Rig, visitors: impl Iterator<Item = Identity>) -> String {
    let unbanned = visitors.filter(|who| who.0[0] != 13);
    let mut visits = unbanned.take(STREAMS_MAX).map(|who| visit(rig, who));
    match visits.find_map(Result::err) {
        Some(CloseReason::OverLimit(reason)) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn one_identity_takes_only_its_part_and_gets_it_back() {
    let mut rig = small_world();
    let first = visit(&mut rig, identity(1)).unwrap();
    let reason = flood(&mut rig, std::iter::repeat(identity(1)));
    assert!(reason.contains("this identity has 32 streams"), "{reason}");
    let guest = guest_as_of_now(&rig, 2);
    assert!(visit(&mut rig, guest).is_ok());

    rig.fail_over(0);
    assert!(visit(&mut rig, identity(1)).is_err());
    assert!(rig.reopen(1, false, &first).is_ok());
    rig.run_for(Duration::from_secs(3602), Duration::from_secs(1));
    assert_eq!(rig.committed.streams_held(identity(1)), 1);
    assert!(visit(&mut rig, identity(1)).is_ok());
}

#[test]
fn a_flood_of_guests_shuts_out_only_newer_guests_and_loses_no_outcome() {
    let mut rig = small_world();
    let veteran = guest_as_of_now(&rig, 1);
    rig.pass(DAY);
    let hoarded = Vec::from_iter((1000..4000).map(|number| guest_as_of_now(&rig, number)));
    let early = visit(&mut rig, hoarded[0]).unwrap();
    let reason = flood(&mut rig, hoarded.iter().copied());
    assert!(reason.contains("so recent a guest"), "{reason}");
    assert_eq!(rig.committed.stream_count(), STREAMS_MAX / 2);
    assert!(visit(&mut rig, veteran).is_ok());
    let kept = rig.committed.stream(early.stream).unwrap().outcome(1);
    assert!(matches!(kept, Some(Outcome::Committed { .. })));

    // Tokens that were put aside to grow old take more, but the veteran is older still.
    rig.pass(DAY);
    rig.run_seconds(2);
    flood(&mut rig, hoarded.iter().copied());
    assert_eq!(rig.committed.stream_count(), STREAMS_MAX * 5 / 8);
    assert!(visit(&mut rig, veteran).is_ok());
    (0..32).for_each(|_| assert!(visit(&mut rig, identity(2)).is_ok()));
}

#[test]
fn the_last_quarter_is_for_those_who_hold_few_streams() {
    let mut rig = small_world();
    let first = visit(&mut rig, identity(1)).unwrap();
    flood(&mut rig, (0..).map(|visit| identity(1000 + visit / 32)));
    assert_eq!(rig.committed.stream_count(), STREAMS_MAX * 3 / 4);
    let reason = flood(&mut rig, (2000..).map(identity));
    assert_eq!(reason, "the world has 2048 streams");
    assert_eq!(rig.committed.stream_count(), STREAMS_MAX);
    assert!(rig.reopen(1, false, &first).is_ok());
    rig.open(ADMIN, false);
}

#[test]
fn hooks_of_new_guests_share_one_account() {
    let (mut rig, _) = Rig::new();
    HOOK_TIME.set(millis(1));
    let veteran = guest_as_of_now(&rig, 1);
    rig.pass(DAY);
    let newcomers = Vec::from_iter((1000..2000).map(|number| guest_as_of_now(&rig, number)));
    for &who in newcomers.iter().chain(&[veteran, identity(2)]) {
        let open = open_input(&mut rig, who, true);
        rig.send(&open);
    }
    rig.work_for(millis(20));
    let online = |who| rig.committed.presences(who);
    assert_eq!(
        [veteran, identity(2), newcomers[700]].map(online),
        [1, 1, 0]
    );
    rig.settle();
    assert_eq!(rig.committed.presences(newcomers[700]), 1);
}

#[test]
fn a_flood_that_goes_on_leaves_older_guests_their_room() {
    let mut rig = small_world();
    let veteran = guest_as_of_now(&rig, 1);
    rig.pass(DAY / 24);
    for _ in 0..15 {
        let crowd = Vec::from_iter((0..2000).map(|number| guest_as_of_now(&rig, number)));
        flood(&mut rig, crowd.into_iter().skip(2));
        assert!(visit(&mut rig, veteran).is_ok());
        rig.run_for(Duration::from_secs(180), Duration::from_secs(1));
    }
    let count = rig.committed.stream_count();
    assert!(count <= STREAMS_MAX / 2 + STREAMS_MAX / 16 + 32, "{count}");
}

#[test]
fn a_flood_of_guests_that_has_left_shuts_out_no_new_guest() {
    let mut rig = small_world();
    let crowd = Vec::from_iter((1000..4000).map(|number| guest_as_of_now(&rig, number)));
    crowd.into_iter().for_each(|who| _ = visit(&mut rig, who));
    rig.run_seconds(60);
    let newcomer = guest_as_of_now(&rig, 1);
    assert!(visit(&mut rig, newcomer).is_ok(), "a new guest is shut out");
}

#[test]
fn the_hooks_of_a_flood_of_guests_hold_up_no_other_new_guest() {
    let (mut rig, _) = Rig::new();
    let regular = guest_as_of_now(&rig, 1);
    visit(&mut rig, regular).unwrap();
    rig.run_seconds(60);
    HOOK_TIME.set(millis(1));
    let crowd = Vec::from_iter((1000..2000).map(|number| guest_as_of_now(&rig, number)));
    for who in crowd.into_iter().chain([regular]) {
        let open = open_input(&mut rig, who, true);
        rig.send(&open);
    }
    rig.work_for(millis(500));
    let is_in = rig.committed.presences(regular) == 1;
    assert!(is_in, "a new guest waits behind the flood");
}
