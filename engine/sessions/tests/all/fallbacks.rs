//! What a node tells its clients for the case that it is lost, and whom it takes from a lost node.

use crate::rig::{NOTES, Peer, Rig, hello};
use std::time::Duration;
use worldkeep_protocol::*;
use worldkeep_sessions::{Config, Destination, Directions, Survivors};

const OWN: NodeId = NodeId(1);

fn name_survivors(rig: &mut Rig, rooms: &[(&str, u32)]) {
    let nodes = rooms.iter().map(|&(name, room)| Destination {
        names: vec![name.into()],
        room,
    });
    rig.group.follow(Directions {
        survivors: Some(Survivors {
            own: OWN,
            nodes: nodes.collect(),
        }),
        ..Directions::default()
    });
    rig.run_ms(200);
}

fn join(rig: &mut Rig, player: u32, queries: &[&str]) -> Peer {
    rig.join(Hello {
        features: Features::FALLBACKS,
        ..hello(player, queries)
    })
}

fn told(rig: &Rig, peer: Peer) -> Vec<Fallback> {
    let messages = rig.heard(peer).messages.into_iter();
    Vec::from_iter(messages.filter_map(|message| match message {
        ServerMessage::Fallback(fallback) => Some(fallback),
        _ => None,
    }))
}

fn ask_about(rig: &mut Rig, node: NodeId) -> Peer {
    let peer = rig.connect();
    rig.send(peer, &ClientMessage::FallbackRequest(node));
    rig.run_ms(3);
    peer
}

fn is_accepted(rig: &Rig, peer: Peer) -> bool {
    rig.heard(peer).messages == [ServerMessage::MoveAccepted]
}

#[test]
fn clients_are_divided_by_room_and_few_hear_of_a_small_change() {
    let mut rig = Rig::new(Config::default());
    let shipped = rig.join(hello(999, &[]));
    let peers = Vec::from_iter((1..=400).map(|player| join(&mut rig, player, &[])));
    name_survivors(&mut rig, &[("a", 300), ("b", 100), ("c", 1)]);
    let first = |name| {
        (peers
            .iter()
            .filter(|it| told(&rig, **it)[0].nodes[0] == name))
        .count()
    };
    let counts = ["a", "b", "c"].map(first);
    assert!(
        (270..330).contains(&counts[0]) && counts[2] < 6,
        "{counts:?}"
    );

    name_survivors(&mut rig, &[("c", 1), ("b", 110), ("a", 290)]);
    let again = peers.iter().filter(|it| told(&rig, **it).len() > 1);
    assert!((1..30).contains(&again.count()));
    name_survivors(&mut rig, &[("b", 110)]);
    assert!((peers.iter()).all(|it| told(&rig, *it).pop().unwrap().nodes[0] == "b"));
    assert_eq!(told(&rig, shipped), []);
}

#[test]
fn no_client_is_left_silent_for_as_long_as_it_was_told_and_an_idle_one_gets_no_more_frames() {
    for seed in 0..8 {
        let (mut rig, mut rng) = (Rig::new(Config::default()), fastrand::Rng::with_seed(seed));
        let (author, shipped) = (rig.join(hello(0, &[])), rig.join(hello(3, &[])));
        let (watcher, idle) = (join(&mut rig, 1, &[NOTES]), join(&mut rig, 2, &[]));
        name_survivors(&mut rig, &[]);
        let mut silences = std::collections::BTreeSet::new();
        for _ in 0..6 {
            for gap_max in [60, rng.u64(100..1500)] {
                let until = rig.clock.now + Duration::from_secs(2);
                while rig.clock.now < until {
                    rig.write(author, 1, rng.usize(1..100));
                    let silence = told(&rig, watcher).pop().unwrap().silence_ms;
                    let known = told(&rig, watcher).len();
                    silences.insert(silence);
                    for _ in 0..rng.u64(..gap_max) / 20 {
                        rig.run_ms(20);
                        let last = rig.wire(watcher).frames.last().unwrap().0;
                        let is_kept = rig.clock.now.since(last).as_millis() + 50 < silence.into();
                        assert!(is_kept || told(&rig, watcher).len() > known, "seed {seed}");
                    }
                }
            }
        }
        assert_eq!(Vec::from_iter(silences), [300, 600]);
        assert!(rig.wire(idle).frames.len() <= rig.wire(shipped).frames.len() + 2);
    }
}

#[test]
fn a_client_that_is_busy_by_turns_is_not_told_of_each_turn() {
    let mut rig = Rig::new(Config::default());
    let (author, watcher) = (rig.join(hello(0, &[])), join(&mut rig, 1, &[NOTES]));
    name_survivors(&mut rig, &[("a", 1)]);
    let mut play = |turns, writes| {
        for _ in 0..turns {
            rig.run_ms(1000);
            for length in 0..writes {
                rig.write(author, 1, 1 + length % 90);
                rig.run_ms(50);
            }
        }
        told(&rig, watcher)
    };
    assert!(play(20, 40).len() <= 3);
    assert_eq!(play(1, 100).pop().unwrap().silence_ms, 300);
}

#[test]
fn a_client_is_taken_only_once_its_own_node_is_lost() {
    let mut rig = Rig::new(Config::default());
    name_survivors(&mut rig, &[]);
    let [lost, stalled] = [NodeId(2), NodeId(3)];
    let [first, gone, hasty, other, own] =
        [lost, lost, lost, stalled, OWN].map(|node| ask_about(&mut rig, node));
    assert_eq!(rig.suspects, [lost, stalled].into());
    rig.hang_up(gone);
    rig.send(hasty, &ClientMessage::Hello(hello(3, &[])));
    rig.run_ms(500);
    assert!(rig.wire(first).frames.is_empty() && rig.wire(hasty).closed && rig.wire(own).closed);
    // It takes the place of one that has gone.
    let stranger = rig.connect();

    rig.group.node_is_lost(rig.clock.now, lost);
    let late = ask_about(&mut rig, lost);
    assert_eq!(
        [first, late, other, stranger].map(|it| is_accepted(&rig, it)),
        [true, true, false, false]
    );
    rig.send(first, &ClientMessage::Hello(hello(1, &[NOTES])));
    rig.run_ms(1500);
    assert!(rig.heard(first).has_block());
    let much_later = ask_about(&mut rig, lost);
    assert!(!is_accepted(&rig, much_later));
    rig.hang_up(other);
    rig.hang_up(much_later);
    rig.run_ms(1);
    assert!(rig.suspects.is_empty());
}

#[test]
fn a_question_about_a_node_that_the_voters_do_not_know_is_refused() {
    let mut rig = Rig::new(Config::default());
    name_survivors(&mut rig, &[]);
    let [real, made_up] = [NodeId(2), NodeId(3)];
    let [player, stranger] = [real, made_up].map(|node| ask_about(&mut rig, node));
    rig.group.node_is_unknown(made_up);
    rig.run_ms(1);
    assert!(rig.wire(stranger).closed && !rig.wire(player).closed);
    assert_eq!(rig.suspects, [real].into());
}

fn longest_gap(rig: &mut Rig, peer: Peer, frames: std::ops::Range<usize>) -> Duration {
    let pairs = rig.wire(peer).frames[frames].windows(2);
    pairs.map(|it| it[1].0.since(it[0].0)).max().unwrap()
}

#[test]
fn frames_are_spaced_for_one_link_alone_and_never_past_the_silence_that_was_told() {
    let mut rig = Rig::new(Config::default());
    let [author, near, far] = [1, 2, 3].map(|player| join(&mut rig, player, &[NOTES]));
    name_survivors(&mut rig, &[("a", 1)]);
    let play = |rig: &mut Rig, ms: usize| (0..ms).for_each(|_| rig.write(author, 1, 1));
    play(&mut rig, 2000);
    assert_eq!(told(&rig, far).pop().unwrap().silence_ms, 300);

    let before = [near, far].map(|it| rig.wire(it).frames.len());
    rig.wire(far).frame_gap = Duration::from_secs(5);
    while told(&rig, far).pop().unwrap().silence_ms == 300 {
        play(&mut rig, 1);
    }
    let warned = rig.wire(far).frames.len();
    assert!(longest_gap(&mut rig, far, before[1] - 1..warned).as_millis() < 150);
    for _ in 0..30 {
        play(&mut rig, 1);
        rig.run_ms(49);
    }
    let after = [near, far].map(|it| rig.wire(it).frames.len());
    let longest = longest_gap(&mut rig, far, warned - 1..after[1]).as_millis();
    assert!((300..=400).contains(&longest) && after[1] < warned + 6);
    assert!(longest_gap(&mut rig, near, before[0]..after[0]).as_millis() <= 50);

    rig.write(far, 2, 0);
    rig.run_ms(1);
    assert_eq!(rig.heard(far).outcomes.len(), 1);
    assert_eq!(rig.heard(far).transactions, rig.heard(near).transactions);
}
