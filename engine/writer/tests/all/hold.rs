use crate::rig::{ADMIN, Rig, SERVICE, millis};
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Outcome;
use worldkeep_state::{ImageLoader, Input};

/// Restored with a timer that is about to fire and a player who is online, on a node that is gone.
pub fn held() -> Rig {
    let (mut rig, mut admin) = Rig::new();
    let timer = ("rang".to_owned(), millis(100), None::<Duration>, false);
    rig.ask(&mut admin, rig.call("remind", timer));
    rig.open(1, true);
    rig.committed.hold();
    for writer in [&mut rig.primary, &mut rig.standby] {
        writer.restore(ImageLoader::load(rig.committed.image()).unwrap());
    }
    rig.fail_over(0);
    rig.node_lives = false;
    rig
}

#[test]
fn a_held_world_serves_administrators_alone_and_runs_no_logic_of_its_own() {
    let mut rig = held();
    for _ in 0..2 {
        rig.run_seconds(30);
        for (player, presence) in [(2, true), (2, false), (SERVICE, false)] {
            let open = rig.open_input(player, presence, None);
            assert!(matches!(
                rig.try_open(&open),
                Err(CloseReason::Unavailable(_))
            ));
        }
        rig.fail_over(0);
    }
    let mut admin = rig.open(ADMIN, false);
    let outcome = rig.ask(&mut admin, rig.say("mended"));
    assert!(matches!(outcome, Outcome::Committed { .. }));
    assert_eq!(rig.notes(), ["hello 1 true", "mended"]);
}

#[test]
fn opening_lets_all_that_waited_go_on() {
    let mut rig = held();
    rig.run_seconds(30);
    rig.send(&Input::OpenWorld);
    rig.send_and_settle(&Input::OpenWorld);
    rig.run_seconds(1);
    rig.open(2, true);
    let notes = rig.notes();
    assert_eq!(notes.len(), 4, "{notes:?}");
    for expected in ["rang", "bye 1", "hello 2"] {
        assert!(
            notes.iter().any(|note| note.contains(expected)),
            "{notes:?}"
        );
    }
}

#[test]
fn an_opening_that_did_not_commit_is_undone() {
    let mut rig = held();
    rig.settle();
    rig.log_runs = false;
    rig.send_and_settle(&Input::OpenWorld);
    assert!(!rig.primary.world().is_held());
    rig.fail_over(0);
    assert!(rig.primary.world().is_held() && rig.standby.world().is_held());
}
