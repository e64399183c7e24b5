//! Game logic cuts a session off however full the world is. Its hook waits for room, and then runs once.

use crate::memory::{is_committed, set_limit};
use crate::rig::{ADMIN, Client, Rig, identity, publish};
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_state::{Input, Purpose, Receipt};
use worldkeep_writer::WriterConfig;

const LIMIT: usize = 6 << 20;

pub mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Replay {
        #[key]
        pub id: u64,
        pub data: Vec<u8>,
    }

    #[call]
    pub fn kick(cx: &Context, players: Vec<Identity>) {
        (players.into_iter()).for_each(|it| cx.end_sessions(it, "kicked"));
    }

    fn disconnect(cx: &Context) -> Result<()> {
        let (id, data) = (cx.next_id::<Replay>(), vec![1; 50_000]);
        cx.insert(&Replay { id, data });
        Ok(())
    }

    module! { tables: [Replay], calls: [Kick], disconnect: disconnect }
}

/// Players 1000 and up have logged in, and then one call has ended all their sessions.
fn after_kicking(count: u16, limit: usize) -> (Rig, Vec<Client>) {
    after_kicking_at(6, count, limit)
}

fn after_kicking_at(format_level: u32, count: u16, limit: usize) -> (Rig, Vec<Client>) {
    let mut rig = Rig::without_module(WriterConfig::default());
    rig.send_and_settle(&Input::RaiseFormatLevel(format_level));
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    set_limit(&mut rig, 1, limit, &[]);
    let players = 1000..1000 + count;
    let clients = Vec::from_iter(players.clone().map(|it| rig.open(it, true)));
    let kick = rig.call("kick", Vec::from_iter(players.map(identity)));
    assert!(is_committed(&rig.ask(&mut admin, kick)));
    let is_denial = |it: &&Receipt| {
        matches!(
            it,
            Receipt::OpenRefused {
                reason: CloseReason::Denied(_),
                ..
            }
        )
    };
    assert_eq!(rig.receipts.iter().filter(is_denial).count(), clients.len());
    (rig, clients)
}

fn come_back(
    rig: &mut Rig,
    client: Option<&Client>,
    purpose: Purpose,
) -> Result<Client, CloseReason> {
    let mut open = rig.open_input(1099, true, client.map(|it| it.stream));
    if let Input::Open { seen, .. } = &mut open {
        seen.purpose = purpose;
    }
    rig.try_open(&open)
}

#[test]
fn the_hooks_of_ended_sessions_wait_for_room_and_then_run_once_each() {
    let (mut rig, _) = after_kicking(100, LIMIT);
    for _ in 0..2 {
        let (size, rows) = (rig.committed.memory_bytes(), rig.committed.row_count());
        assert!((LIMIT..LIMIT + LIMIT / 8).contains(&size), "{size}");
        assert_eq!(rows + rig.committed.online_count(), 100);
        rig.fail_over(0);
        rig.run_seconds(25);
    }
    set_limit(&mut rig, 1, 10 * LIMIT, &[]);
    rig.run_seconds(2);
    assert_eq!(rig.committed.online_count(), 0);
    rig.run_seconds(25);
    assert_eq!(rig.committed.row_count(), 100);
}

#[test]
fn a_session_whose_hook_waits_gets_no_call_in_and_cannot_be_resumed() {
    let (mut rig, mut clients) = after_kicking(100, LIMIT);
    let last = &mut clients[99];
    let request = rig.start(last, rig.call("kick", vec![identity(1)]));
    rig.settle();
    assert_eq!(rig.outcomes.get(&request), None);
    let denied = come_back(&mut rig, Some(last), Purpose::Continue(0));
    assert_eq!(denied.unwrap_err(), CloseReason::Denied("kicked".into()));
    for client in [Some(&*last), None] {
        let refused = come_back(&mut rig, client, Purpose::SignIn).unwrap_err();
        assert!(matches!(refused, CloseReason::Unavailable(_)), "{refused}");
    }

    // No sweep has come since there is room, so the login itself brings the logout about.
    let rows = rig.committed.row_count();
    set_limit(&mut rig, 1, 10 * LIMIT, &[]);
    come_back(&mut rig, Some(last), Purpose::SignIn).unwrap();
    assert_eq!(rig.committed.row_count(), rows + 1);
    rig.run_seconds(25);
    assert_eq!(
        (rig.committed.row_count(), rig.committed.online_count()),
        (100, 1)
    );
}

#[test]
fn one_call_that_ends_many_sessions_writes_no_more_at_once_than_the_log_may_be_behind() {
    let (mut rig, _) = after_kicking(250, 64 << 20);
    assert!(rig.log.len() < 9 << 20, "{}", rig.log.len());
    rig.run_seconds(2);
    assert_eq!(
        (rig.committed.row_count(), rig.committed.online_count()),
        (250, 0)
    );
}

/// A primary of 0.4.0 would let the player of such a session back in.
#[test]
fn no_session_is_left_owing_its_hook_until_the_upgrade_is_finished() {
    let (rig, clients) = after_kicking_at(5, 200, LIMIT);
    assert!((1000..1200).all(|player| rig.committed.presences(identity(player)) == 0));
    assert_eq!(rig.committed.row_count(), clients.len());
}
