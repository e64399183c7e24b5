//! A client that keeps up stays connected, and gets the events of the queries that it has made.

use crate::armoury;
use crate::players::rig_with_notes;
use crate::rig::{Peer, Rig, hello, replacing_game, standing};
use std::time::Duration;
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Outcome};
use worldkeep_sessions::Config;

fn join(rig: &mut Rig, queries: &[&str]) -> Peer {
    let (peer, hello) = (rig.connect(), standing(1, queries));
    rig.send(peer, &ClientMessage::Hello(hello));
    rig.run_ms(20);
    peer
}

#[test]
fn a_call_waits_for_the_subscriptions_that_were_made_before_it() {
    for last in [
        "SELECT * FROM shout",
        "SELECT nonsense FROM shout",
        "select * from /* where */ SHOUT",
        "\u{feff}SELECT s.* FROM item i, \"shout\" s WHERE i.id = 1",
        "SELECT s.* FROM item i JOIN shout s ON i.id = 1",
    ] {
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
                ServerMessage::Block(..) | ServerMessage::ChangeRefused(_)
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

fn rig_with_shouts(config: Config) -> (Rig, Peer) {
    let mut rig = Rig::new(config);
    // Before the publish, which is how this connection's group learns of the events.
    let peer = join(&mut rig, &[]);
    rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
    shout(&mut rig, peer, (0u64, 20_000u32).to_bytes());
    rig.run_ms(100);
    (rig, peer)
}

fn shout(rig: &mut Rig, peer: Peer, arguments: Vec<u8>) {
    let schema = rig.world().schema();
    let call = schema.call_named("shout_and_fill").unwrap().id;
    rig.request(peer, Action::Call { call, arguments });
}

/// Ends with `last`, after enough to take a second.
fn turn_pages(rig: &mut Rig, peer: Peer, last: &str) {
    let page = |n| format!("SELECT * FROM note ORDER BY text LIMIT {n}");
    for text in (1..100).map(page).chain([last.into()]) {
        let (drop, set) = (Vec::new(), vec![(QueryId(0), Query::new(text))]);
        rig.send(peer, &ClientMessage::Change(QueryChange { drop, set }));
    }
}

#[test]
fn a_call_waits_only_for_a_query_on_events() {
    for (last, outcomes) in [
        ("SELECT * FROM shout", 1),
        ("SELECT * FROM item", 2),
        ("SELECT id, shout FROM item WHERE shout = 'shout'", 2),
        ("SELECT * FROM item /* ! */ WHERE name IN ('a', 'b')", 2),
        ("SELECT * FROM item WHERE name IN ('a', 'shout')", 2),
        (
            "SELECT s.* FROM item i JOIN item j ON j.id IN (1, 2), shout s",
            1,
        ),
        ("SELECT * FROM item shout ORDER BY id, shout", 2),
    ] {
        let (mut rig, peer) = rig_with_shouts(Config::default());
        turn_pages(&mut rig, peer, last);
        shout(&mut rig, peer, (7u64, 0u32).to_bytes());
        rig.run_ms(20);
        assert_eq!(rig.heard(peer).outcomes.len(), outcomes, "{last}");
    }
}

#[test]
fn a_call_waits_for_a_query_on_events_whose_table_is_published_before_its_turn() {
    for before_name in ["", "/* new */", "-- new\n", "note,", "note AS n ,\n"] {
        let mut rig = rig_with_notes(20_000);
        let peer = join(&mut rig, &[]);
        turn_pages(
            &mut rig,
            peer,
            &format!("SELECT * FROM {before_name} shout"),
        );
        rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
        shout(&mut rig, peer, (7u64, 0u32).to_bytes());
        rig.run_ms(20);
        assert_eq!(rig.heard(peer).outcomes, [], "{before_name}");
    }
}

#[test]
fn a_call_waits_for_a_query_whose_table_becomes_one_of_events_before_its_turn() {
    let mut rig = rig_with_notes(20_000);
    rig.publish(native_module(&armoury::earlier::MODULE).to_vec());
    let peer = join(&mut rig, &[]);
    turn_pages(&mut rig, peer, "SELECT * FROM shout");
    rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
    shout(&mut rig, peer, (7u64, 0u32).to_bytes());
    rig.run_ms(20);
    assert_eq!(rig.heard(peer).outcomes, []);
    rig.run_ms(3000);
    assert_eq!(rig.heard(peer).outcomes.len(), 1);
}

#[test]
fn a_call_that_overtakes_a_query_whose_table_becomes_one_of_events_leaves_the_mark() {
    for (table, is_marked) in [("shout", true), ("item", false)] {
        let mut rig = rig_with_notes(20_000);
        rig.publish(native_module(&armoury::earlier::MODULE).to_vec());
        let (peer, admin) = (join(&mut rig, &[]), rig.join(hello(0, &[])));
        let mut later = Rig::new(Config::default());
        later.publish(native_module(&armoury::earlier::MODULE).to_vec());
        let module = native_module(&armoury::shouting::MODULE).to_vec();
        later.publish(module.clone());
        let call = later.world().schema().call_named("shout_and_fill").unwrap();

        let before = rig.heard(peer).messages.len();
        rig.unapplied = Some(Vec::new());
        rig.request(admin, Action::Publish(replacing_game(module)));
        rig.run_ms(5);
        turn_pages(&mut rig, peer, &format!("SELECT * FROM {table}"));
        let (call, arguments) = (call.id, (7u64, 0u32).to_bytes());
        rig.request(peer, Action::Call { call, arguments });
        rig.run_ms(1);
        rig.committed.apply(&rig.unapplied.take().unwrap()).unwrap();
        rig.run_ms(3000);

        let heard = rig.heard(peer);
        assert!(matches!(heard.outcomes[..], [Outcome::Committed { .. }]));
        let is_mark = |it: &ServerMessage| matches!(it, ServerMessage::Block(it, _) if it.reset && !it.has_all_events);
        assert_eq!(
            heard.messages[before..].iter().any(is_mark),
            is_marked,
            "{table}"
        );
    }
}

#[test]
fn calls_that_wait_for_a_query_take_nobody_elses_room() {
    let (mut rig, hog) = rig_with_shouts(Config {
        request_bytes_max: 10_000,
        queued_bytes_max: 2 << 20,
        ..Config::default()
    });
    let other = rig.join(hello(2, &[]));
    turn_pages(&mut rig, hog, "SELECT * FROM shout");
    for (calls, reason) in [(3, None), (60, Some(&CloseReason::Lagging))] {
        (0..calls).for_each(|_| shout(&mut rig, hog, vec![0; 60_000]));
        (0..2).for_each(|_| shout(&mut rig, other, (7u64, 0u32).to_bytes()));
        rig.run_ms(20);
        let outcomes = rig.heard(other).outcomes;
        assert!(matches!(
            outcomes[..],
            [.., Outcome::Committed { .. }, Outcome::Committed { .. }]
        ));
        assert_eq!(rig.heard(hog).close_reason(), reason);
    }
}

#[test]
fn a_long_search_for_missed_events_ends_only_once_its_client_has_waited() {
    for (stall_ms, expected) in [(0, true), (1000, false)] {
        let (mut rig, shouter) = rig_with_shouts(Config::default());
        let texts = (1000..1400).map(|n| format!("SELECT * FROM shout WHERE loudness <> {n}"));
        let texts = Vec::from_iter(texts);
        let texts = Vec::from_iter(texts.iter().map(String::as_str));
        let first = rig.join(hello(2, &[]));
        let (world, stream) = {
            let heard = rig.heard(first);
            (heard.welcome().world, heard.welcome().stream)
        };
        let (acknowledged, offset) = (0, Some(rig.world().offset()));
        rig.hang_up(first);
        for _ in 0..250 {
            shout(&mut rig, shouter, (7u64, 0u32).to_bytes());
            rig.run_ms(10);
        }
        let second = rig.join(Hello {
            resume: Some(Resume {
                world,
                stream,
                acknowledged,
                offset,
            }),
            build: 1,
            ..standing(2, &texts)
        });
        rig.clock.now = rig.clock.now + Duration::from_millis(stall_ms);
        rig.run_ms(500);
        let mut messages = rig.heard(second).messages.into_iter();
        let has_all = messages.find_map(|it| match it {
            ServerMessage::Block(block, _) => Some(block.has_all_events),
            _ => None,
        });
        assert_eq!(has_all, Some(expected));
    }
}

#[test]
fn only_a_client_that_asks_for_it_keeps_tables_through_a_publish() {
    let mut rig = Rig::new(Config::default());
    rig.publish(native_module(&armoury::earlier::MODULE).to_vec());
    let peers = [Features::default(), Features::KEPT_TABLES].map(|features| {
        let queries = ["SELECT * FROM note", "SELECT * FROM shout"];
        let hello = standing(1 + features.0 as u32, &queries);
        rig.join(Hello { features, ..hello })
    });
    rig.publish(native_module(&armoury::shouting::MODULE).to_vec());
    rig.run_ms(20);
    let note = rig.world().schema().table_named("note").unwrap().id;
    let kept = peers.map(|peer| match &rig.heard(peer).messages[..] {
        [
            ..,
            ServerMessage::TablesKept(kept),
            ServerMessage::Block(..),
        ] => kept.clone(),
        [.., ServerMessage::Schema { .. }, ServerMessage::Block(..)] => Vec::new(),
        other => panic!("{other:?}"),
    });
    assert_eq!(kept, [vec![], vec![note]]);
}
