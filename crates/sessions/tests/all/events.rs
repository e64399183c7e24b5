//! A client that keeps up stays connected, and gets the events of the queries that it has made.

use crate::armoury;
use crate::players::rig_with_notes;
use crate::rig::{Peer, Rig, hello};
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::Codec;
use worldkeep_sessions::Config;

fn join(rig: &mut Rig, queries: &[&str]) -> Peer {
    let (peer, hello) = (rig.connect(), hello(1, queries));
    rig.send(
        peer,
        &ClientMessage::ExtendedHello(hello, Default::default()),
    );
    rig.run_ms(20);
    peer
}

#[test]
fn a_call_waits_for_the_subscriptions_that_were_made_before_it() {
    for last in ["SELECT * FROM shout", "nonsense"] {
        let mut rig = Rig::new(Config::default());
        rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
        let peer = join(&mut rig, &[]);
        for (id, text) in (0..).zip(["SELECT * FROM note", "SELECT * FROM item", last]) {
            let (drop, set) = (Vec::new(), vec![(QueryId(id), text.into())]);
            rig.send(peer, &ClientMessage::Change(QueryChange { drop, set }));
        }
        let call = rig
            .world()
            .schema()
            .call_named("shout_and_fill")
            .unwrap()
            .id;
        let arguments = (7u64, 0u32).to_bytes();
        rig.request(peer, Action::Call { call, arguments });
        let before = rig.world().offset();
        let is_answer = |it: &ServerMessage| {
            matches!(
                it,
                ServerMessage::BlockEnd | ServerMessage::ChangeRefused(_)
            )
        };
        while rig
            .heard(peer)
            .messages
            .iter()
            .filter(|it| is_answer(it))
            .count()
            < 4
        {
            assert_eq!(rig.world().offset(), before);
            rig.turn();
        }
        rig.run_ms(1);
        assert_eq!(rig.heard(peer).outcomes.len(), 1);
    }
}

#[test]
fn a_player_who_runs_out_loses_only_its_costly_query_and_only_for_a_while() {
    let mut rig = rig_with_notes(10_000);
    let top = "SELECT * FROM note ORDER BY text DESC LIMIT 1";
    let player = join(&mut rig, &["SELECT * FROM note WHERE id = 5", top]);
    let author = rig.join(hello(0, &[]));
    (0..50).for_each(|n| rig.write(author, n % 2, 1));
    rig.write(author, 5, 1);
    rig.run_ms(100);
    let heard = rig.heard(player);
    assert_eq!(heard.transactions.last(), Some(&rig.world().offset()));
    let suspended = heard.messages.iter().filter_map(|message| match message {
        ServerMessage::QueriesSuspended(errors) => Some(errors),
        _ => None,
    });
    let [error] = Vec::from_iter(suspended.flatten())[..] else {
        panic!("{:?}", heard.messages);
    };
    assert!(error.query == Some(QueryId(1)) && error.reason.contains("share"));
    rig.run_ms(10_000);
    let restored = ServerMessage::QueryRestored(QueryId(1));
    assert!(rig.heard(player).messages.contains(&restored));
}

#[test]
fn a_player_who_ran_out_is_turned_away_only_once_its_new_queries_are_costly_too() {
    let mut rig = rig_with_notes(10_000);
    let author = rig.join(hello(0, &[]));
    let is_let_in = [1, 2].map(|limit| {
        let top = format!("SELECT * FROM note ORDER BY text DESC LIMIT {limit}");
        let costly = join(&mut rig, &[&top]);
        (0..50).for_each(|n| rig.write(author, n % 4, 1));
        assert_eq!(rig.heard(costly).close_reason(), None);
        let cheap = join(&mut rig, &["SELECT * FROM note WHERE id = 5"]);
        rig.heard(cheap).close_reason().is_none()
    });
    assert_eq!(is_let_in, [true, false]);
}
