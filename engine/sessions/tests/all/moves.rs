//! Whom a node asks to move, and whom it takes from other nodes.

use crate::rig::{NOTES, Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_schema::Offset;
use worldkeep_sessions::{Config, Destination, Directions};

fn mobile(player: u32) -> Hello {
    Hello {
        features: Features::MOVES,
        ..hello(player, &[NOTES])
    }
}

fn asks(rig: &Rig, peer: Peer) -> Vec<Move> {
    let messages = rig.heard(peer).messages.into_iter();
    Vec::from_iter(messages.filter_map(|message| match message {
        ServerMessage::Move(ask) => Some(ask),
        _ => None,
    }))
}

fn request(rig: &mut Rig, token: &str, ahead: u64, is_urgent: bool) -> Peer {
    let request = MoveRequest {
        token: token.into(),
        world: WORLD,
        offset: Offset(rig.world().offset().0 + ahead),
        is_urgent,
    };
    let peer = rig.connect();
    rig.send(peer, &ClientMessage::MoveRequest(request));
    rig.run_ms(3);
    peer
}

fn is_accepted(rig: &Rig, peer: Peer) -> bool {
    rig.heard(peer).messages == [ServerMessage::MoveAccepted]
}

#[test]
fn a_node_takes_its_share_and_urgent_moves_if_their_tokens_are_good() {
    let mut rig = Rig::new(Config::default());
    rig.group.follow(Directions {
        take: 1,
        ..Directions::default()
    });
    let requests = [("bad", true), ("1", false), ("2", false), ("3", true)];
    let peers = requests.map(|(token, is_urgent)| request(&mut rig, token, 0, is_urgent));
    assert_eq!(
        peers.map(|it| is_accepted(&rig, it)),
        [false, true, false, true]
    );

    rig.group.set_draining(true);
    let late = request(&mut rig, "4", 0, true);
    assert!(rig.wire(late).closed);
    rig.send(peers[1], &ClientMessage::Hello(mobile(1)));
    rig.run_ms(200);
    assert!(rig.heard(peers[1]).has_block() && asks(&rig, peers[1]).len() == 1);
    assert_eq!(rig.group.occupancy().arrivals, 1);
}

#[test]
fn a_thread_whose_frames_are_overdue_takes_only_urgent_moves() {
    for (stood_still_ms, is_urgent, is_taken) in
        [(10, false, true), (200, false, false), (200, true, true)]
    {
        let mut rig = Rig::new(Config {
            frames_per_second: 1,
            ..Config::default()
        });
        rig.group.follow(Directions {
            take: 1,
            ..Directions::default()
        });
        let [_watcher, author] = [mobile(1), hello(0, &[])].map(|it| rig.join(it));
        rig.request(author, rig.writing(1, vec![1]));
        while rig.rows("note") == 0 {
            rig.run_ms(1);
        }
        rig.clock.now = rig.clock.now + std::time::Duration::from_millis(stood_still_ms);
        let peer = request(&mut rig, "2", 0, is_urgent);
        assert_eq!(is_accepted(&rig, peer), is_taken);
    }
}

#[test]
fn a_node_that_is_behind_answers_once_it_has_caught_up() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(0, &[]));
    let [patient, gone, hasty] = ["1", "2", "3"].map(|token| request(&mut rig, token, 1, true));
    rig.hang_up(gone);
    rig.send(hasty, &ClientMessage::Hello(mobile(3)));
    rig.run_ms(100);
    assert!(rig.wire(patient).frames.is_empty());
    rig.write(author, 1, 1);
    assert!(is_accepted(&rig, patient));
    assert!(matches!(
        rig.heard(hasty).messages[..],
        [ServerMessage::Close(CloseReason::Malformed(_))]
    ));
}

#[test]
fn a_move_across_a_purge_is_resumed_or_does_not_begin() {
    for is_accepted_first in [true, false] {
        let mut rig = Rig::new(Config::default());
        let [player, admin] = [mobile(1), hello(0, &[])].map(|it| rig.join(it));
        let (stream, mark) = (
            rig.heard(player).welcome().stream,
            rig.world().history_mark(),
        );
        let ask = |rig: &mut Rig| {
            let request = MoveRequest {
                token: "1".into(),
                world: WORLD,
                offset: mark.offset,
                is_urgent: true,
            };
            let peer = rig.connect();
            rig.send(peer, &ClientMessage::MoveRequest(request));
            rig.run_ms(3);
            peer
        };
        let early = is_accepted_first.then(|| ask(&mut rig));
        rig.write(admin, 1, 1);
        rig.request(admin, Action::Purge);
        rig.run_ms(3);
        let peer = early.unwrap_or_else(|| ask(&mut rig));
        assert_eq!(is_accepted(&rig, peer), is_accepted_first);
        if !is_accepted_first {
            let later = request(&mut rig, "1", 0, true);
            assert!(rig.wire(peer).closed && is_accepted(&rig, later));
            continue;
        }
        let resume = Resume {
            world: WORLD,
            stream,
            acknowledged: 0,
            offset: Some(mark.offset),
        };
        let hello = Hello {
            resume: Some(resume),
            history: Some(mark),
            has_new_queries: false,
            ..mobile(1)
        };
        rig.send(peer, &ClientMessage::Hello(hello));
        rig.run_ms(50);
        let heard = rig.heard(peer);
        let is_resumed = |it: &ServerMessage| matches!(it, ServerMessage::Resumed { .. });
        assert!(heard.messages.iter().any(is_resumed) && !heard.has_block());
    }
}

#[test]
fn a_crowd_is_let_in_as_fast_as_it_is_welcomed_or_gives_up_its_places() {
    let mut rig = Rig::new(Config::default());
    let peers = Vec::from_iter((0..40).map(|it| request(&mut rig, &it.to_string(), 0, true)));
    let accepted = |rig: &Rig| {
        peers
            .iter()
            .filter(|it| !rig.heard(**it).messages.is_empty())
            .count()
    };
    assert_eq!(accepted(&rig), 32);
    rig.send(peers[0], &ClientMessage::Hello(mobile(0)));
    rig.run_ms(50);
    assert_eq!(accepted(&rig), 33);
    rig.run_ms(1000);
    assert_eq!(accepted(&rig), 40);
}

#[test]
fn clients_are_asked_one_by_one_and_those_who_stay_ever_more_rarely() {
    let mut rig = Rig::new(Config::default());
    let rooted = rig.join(hello(99, &[]));
    let peers = Vec::from_iter((1..=20).map(|player| rig.join(mobile(player))));
    let all_asks = |rig: &Rig| Vec::from_iter(peers.iter().flat_map(|it| asks(rig, *it)));
    let destinations = [("full", 0), ("roomy", 9)].map(|(name, room)| Destination {
        names: vec![name.into()],
        room,
    });
    let directions = Directions {
        send: 10,
        take: 0,
        destinations: Some(destinations.into()),
        ..Directions::default()
    };
    rig.group.follow(directions.clone());
    rig.run_ms(400);
    assert!((3..=6).contains(&all_asks(&rig).len()));
    rig.run_ms(2000);
    assert_eq!(all_asks(&rig).len(), 10);
    for _ in 0..20 {
        rig.group.follow(directions.clone());
        rig.run_ms(1000);
    }
    assert_eq!(all_asks(&rig).len(), 4 * peers.len());
    assert!(
        all_asks(&rig)
            .iter()
            .all(|it| !it.is_urgent && it.nodes[0] == "roomy")
    );
    assert!(asks(&rig, rooted).is_empty() && rig.group.occupancy().players == 20);
}

#[test]
fn a_late_node_asks_even_those_who_have_often_stayed_then_insists_and_takes_nobody() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(mobile(1));
    let mut urgency_after = |seconds, is_late| {
        for _ in 0..seconds {
            rig.group.follow(Directions {
                send: 1,
                is_late,
                ..Directions::default()
            });
            rig.run_ms(1000);
        }
        Vec::from_iter(asks(&rig, peer).iter().map(|it| it.is_urgent))
    };
    assert_eq!(urgency_after(20, false), [false; 4]);
    assert_eq!(urgency_after(3, true)[4..], [false, true, true]);
    let mover = request(&mut rig, "2", 0, true);
    assert!(rig.wire(mover).closed);
}

#[test]
fn a_late_node_asks_again_within_the_period_and_then_ever_more_rarely() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(mobile(1));
    let counts = [1, 9].map(|seconds| {
        for _ in 0..seconds {
            rig.group.follow(Directions {
                send: 100,
                is_late: true,
                ..Directions::default()
            });
            rig.run_ms(1000);
        }
        asks(&rig, peer).len()
    });
    assert_eq!(counts, [3, 6]);
}

#[test]
fn a_drain_asks_then_insists_and_then_closes_but_at_once_if_there_is_nowhere_to_go() {
    for has_destination in [true, false] {
        let mut rig = Rig::new(Config::default());
        let peer = rig.join(mobile(1));
        rig.group.set_draining(true);
        let destinations = (!has_destination).then(|| [].into());
        rig.group.follow(Directions {
            destinations,
            ..Directions::default()
        });
        rig.run_ms(if has_destination { 6000 } else { 150 });
        let urgency = Vec::from_iter(asks(&rig, peer).iter().map(|it| it.is_urgent));
        assert!(urgency.is_sorted());
        assert_eq!(
            [false, true].map(|it| urgency.contains(&it)),
            [has_destination; 2]
        );
        assert!(matches!(
            rig.heard(peer).close_reason(),
            Some(CloseReason::Unavailable(_))
        ));
        assert_eq!(rig.group.occupancy().players, 0);
    }
}

#[test]
fn a_drain_with_time_keeps_its_pace_and_its_clients_while_all_attempts_fail() {
    let mut rig = Rig::new(Config::default());
    let peers = Vec::from_iter((1..=100).map(|player| rig.join(mobile(player))));
    let counts = |rig: &Rig| Vec::from_iter(peers.iter().map(|it| asks(rig, *it).len()));
    let total = |rig: &Rig| counts(rig).iter().sum::<usize>();
    rig.group.set_draining(true);
    let leisure_until = rig.clock.now + std::time::Duration::from_secs(10);
    rig.group.pace_drain(50.0, leisure_until);
    rig.run_ms(9900);
    let asked = total(&rig);
    assert!(asked <= 500 && counts(&rig).iter().all(|it| (3..=5).contains(it)));
    assert!(peers.iter().all(|it| !rig.wire(*it).closed));
    rig.run_ms(300);
    assert!(total(&rig) - asked < 30);
    rig.run_ms(9000);
    assert!(peers.iter().all(|it| rig.wire(*it).closed));
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "it is disconnected after 13 attempts")]
fn a_drain_keeps_a_client_whose_attempts_fail_for_some_seconds() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(mobile(1));
    rig.group.set_draining(true);
    rig.run_ms(6000);
    let attempts = asks(&rig, peer).len();
    assert!(
        !rig.wire(peer).closed,
        "it is disconnected after {attempts} attempts"
    );
}
