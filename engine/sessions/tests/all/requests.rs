use crate::history::join_with;
use crate::rig::{NOTES, Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_schema::{Outcome, Refusal, RequestId};
use worldkeep_sessions::{Config, GroupOutput};

/// The Hello with which this connection's client would come back.
fn coming_back(rig: &Rig, peer: Peer, player: u32) -> Hello {
    let heard = rig.heard(peer);
    let resume = Resume {
        world: WORLD,
        stream: heard.welcome().stream,
        acknowledged: heard.outcomes.len() as u64,
        offset: Some(heard.offset),
    };
    Hello {
        resume: Some(resume),
        ..hello(player, &[NOTES])
    }
}

#[test]
fn a_lost_request_is_sent_again_and_runs_once() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[NOTES]));
    let before = rig.world().offset();
    rig.has_primary = false;
    rig.request(author, rig.writing(1, vec![1]));
    rig.run_ms(300);
    rig.has_primary = true;
    assert!(rig.heard(author).outcomes.is_empty());
    rig.group.route_changed(rig.clock.now);
    rig.group.route_changed(rig.clock.now);
    rig.run_ms(3_000);
    assert_eq!(
        rig.heard(author).outcomes,
        [Outcome::Committed {
            offset: before.next(),
            value: vec![1]
        }]
    );
    assert_eq!(rig.world().offset(), before.next());
}

#[test]
fn only_the_oldest_request_is_sent_again_until_it_has_had_its_turn() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    rig.has_primary = false;
    (0..50).for_each(|id| rig.request(author, rig.writing(id, vec![1; 1000])));
    rig.run_ms(10);
    let mut output = GroupOutput::default();
    for _ in 0..60 {
        rig.clock.now = rig.clock.now + std::time::Duration::from_millis(25);
        rig.group.poll(rig.clock.now, &mut output);
    }
    let bytes: usize = output.inputs.iter().map(|piece| piece.len()).sum();
    assert!((1000..2000).contains(&bytes), "{bytes}");

    rig.has_primary = true;
    rig.run_ms(1_000);
    assert_eq!(rig.heard(author).outcomes.len(), 50);
}

#[test]
fn a_resume_brings_missed_transactions_and_outcomes_in_order() {
    let mut rig = Rig::new(Config::default());
    let (other, first) = (rig.join(hello(2, &[])), rig.join(hello(1, &[NOTES])));
    let (hello, start) = (coming_back(&rig, first, 1), rig.world().offset().0);
    for text in [vec![1], vec![], vec![2]] {
        rig.request(first, rig.writing(1, text));
        rig.write(other, 2, 8);
    }
    let second = rig.join(hello);
    let (old, new) = (rig.heard(first), rig.heard(second));
    assert_eq!(old.close_reason(), Some(&CloseReason::Superseded));
    assert!(
        new.messages
            .iter()
            .any(|message| matches!(message, ServerMessage::Resumed { .. }))
    );
    assert!(
        new.transactions
            .iter()
            .map(|offset| offset.0)
            .eq(start + 1..=start + 5)
    );
    assert_eq!(new.outcomes, old.outcomes);
    assert!(matches!(new.outcomes[1], Outcome::Rejected(_)));
    assert_eq!(new.welcome().next_sequence, 4);
}

#[test]
fn only_the_owner_finds_an_outcome_or_takes_the_stream() {
    let mut rig = Rig::new(Config::default());
    let owner = rig.join(hello(1, &[]));
    rig.request(owner, rig.writing(1, vec![1]));
    rig.run_ms(1);
    let (stream, outcome) = (
        rig.heard(owner).welcome().stream,
        rig.heard(owner).outcomes[0].clone(),
    );
    for (player, sequence, found) in [
        (1, 1, Found::Outcome(outcome)),
        (1, 2, Found::Pending),
        (2, 1, Found::Gone),
    ] {
        let (asker, request) = (rig.join(hello(player, &[])), RequestId { stream, sequence });
        rig.send(asker, &ClientMessage::Lookup(request));
        rig.run_ms(1);
        let answer = rig.heard(asker).messages.pop();
        assert!(
            matches!(answer, Some(ServerMessage::Found { request: id, found: it, .. }) if (id, &it) == (request, &found))
        );
    }
    let thief = rig.join(coming_back(&rig, owner, 2));
    assert_eq!(
        rig.heard(thief).close_reason(),
        Some(&CloseReason::StreamGone)
    );
    assert!(!rig.wire(owner).closed);
}

#[test]
fn a_full_group_refuses_the_heavy_caller_and_still_admits_a_light_one() {
    let mut rig = Rig::new(Config {
        request_bytes_max: 10_000,
        ..Config::default()
    });
    let (heavy, light) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    (0..10).for_each(|id| rig.request(heavy, rig.writing(id, vec![1; 4000])));
    rig.request(light, rig.writing(99, vec![1]));
    rig.run_ms(2);
    assert_eq!(
        rig.heard(heavy).outcomes[3..],
        vec![Outcome::Refused(Refusal::Overloaded); 7]
    );
    assert!(matches!(
        rig.heard(light).outcomes[..],
        [Outcome::Committed { .. }]
    ));
    rig.write(heavy, 50, 4000);
    assert_eq!(rig.rows("note"), 5);
}

#[test]
fn a_goodbye_lets_pending_calls_finish_and_ends_the_session_at_once() {
    let mut rig = Rig::new(Config::default());
    let (polite, vanishing) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    rig.request(polite, rig.writing(1, vec![1]));
    rig.send(polite, &ClientMessage::Goodbye);
    rig.hang_up(vanishing);
    rig.run_ms(50);
    assert!(rig.wire(polite).closed);
    assert_eq!(rig.heard(polite).outcomes.len(), 1);
    assert_eq!(rig.rows("online"), 1);
    rig.run_ms(12_000);
    assert_eq!(rig.rows("online"), 0);
}

#[test]
fn a_goodbye_before_the_welcome_leaves_nobody_online() {
    for hangs_up in [false, true] {
        let mut rig = Rig::new(Config::default());
        let peer = rig.connect();
        rig.send(peer, &ClientMessage::Hello(hello(1, &[])));
        rig.send(peer, &ClientMessage::Goodbye);
        if hangs_up {
            rig.hang_up(peer);
        }
        rig.run_ms(50);
        assert_eq!(rig.rows("online"), 0);
        assert!(hangs_up || rig.wire(peer).closed && rig.heard(peer).close_reason().is_none());
    }
}

#[test]
fn no_session_outlives_a_connection_that_left_while_opening_or_without_a_primary() {
    let mut rig = Rig::new(Config::default());
    let (_stays, leaves_unheard) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    let leaves_early = rig.connect();
    rig.send(leaves_early, &ClientMessage::Hello(hello(3, &[])));
    rig.hang_up(leaves_early);
    rig.run_ms(5);
    rig.has_primary = false;
    rig.hang_up(leaves_unheard);
    rig.run_ms(5);
    rig.has_primary = true;
    assert_eq!(rig.rows("online"), 3);
    rig.run_ms(14_000);
    assert_eq!(rig.rows("online"), 1);
}

#[test]
fn a_refused_resume_continues_from_the_clients_offset() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[NOTES]));
    rig.committed.set_serving(false);
    let second = rig.join(coming_back(&rig, first, 1));
    let (old, new) = (rig.heard(first), rig.heard(second));
    assert!(matches!(
        new.close_reason(),
        Some(CloseReason::Unavailable(_))
    ));
    assert_eq!((new.offset, new.offset), (old.offset, rig.world().offset()));
}

#[test]
fn however_often_requests_are_sent_again_they_leave_in_pieces_that_a_link_takes() {
    let mut rig = Rig::new(Config::default());
    let callers: Vec<Peer> = (1..=8).map(|player| rig.join(hello(player, &[]))).collect();
    rig.has_primary = false;
    for &caller in &callers {
        (0..64).for_each(|id| rig.request(caller, rig.writing(id, vec![1; 60_000])));
    }
    (0..7).for_each(|_| rig.group.route_changed(rig.clock.now));
    let mut output = GroupOutput::default();
    rig.group.poll(rig.clock.now, &mut output);
    let sizes: Vec<usize> = output.inputs.iter().map(|piece| piece.len()).collect();
    assert!(sizes.iter().sum::<usize>() > 8 * 64 * 60_000);
    assert!(sizes.iter().all(|&size| size < 64 << 10), "{sizes:?}");
}

#[test]
fn a_client_that_is_refused_again_is_paused_and_held_to_it() {
    let mut rig = rig_without_room();
    let peers = [1, 2].map(|player| rig.join(hello(player, &[])));
    let call_in_vain = |rig: &mut Rig, peer| {
        rig.request(peer, rig.writing(1, vec![1; 4000]));
        rig.run_ms(10);
    };
    let pauses = |rig: &Rig, peer| {
        let is_pause = |message: &&_| matches!(message, ServerMessage::CallLimit(Some(0)));
        rig.heard(peer).messages.iter().filter(is_pause).count()
    };
    call_in_vain(&mut rig, peers[1]);
    assert_eq!(pauses(&rig, peers[1]), 0, "one refusal costs no other call");
    for peer in peers {
        (0..200).for_each(|_| call_in_vain(&mut rig, peer));
        let refusals = rig.heard(peer).outcomes.len();
        assert!((3..40).contains(&refusals), "{refusals}");
        assert!(pauses(&rig, peer) > 0);
    }
}

#[test]
fn a_full_uplink_pauses_only_players_whose_calls_pile_up() {
    for is_full in [false, true] {
        let mut rig = Rig::new(Config::default());
        let peers = [0, 1, 2].map(|who| join_with(&mut rig, hello(who, &[]), None, 0));
        let [admin, busy, calm] = peers;
        rig.has_primary = false;
        rig.request(calm, rig.writing(100, vec![1]));
        for id in 0..8 {
            if is_full {
                rig.group.uplink_full(rig.clock.now);
            }
            rig.request(admin, rig.writing(id, vec![1]));
            rig.request(busy, rig.writing(10 + id, vec![1]));
            rig.run_ms(10);
        }
        let is_pause = |message: &_| matches!(message, ServerMessage::CallLimit(Some(0)));
        let paused = peers.map(|peer| rig.heard(peer).messages.iter().any(is_pause));
        assert_eq!(paused, [false, is_full, false]);
        rig.has_primary = true;
        rig.run_ms(3_000);
        assert_eq!(peers.map(|peer| rig.heard(peer).outcomes.len()), [8, 8, 1]);
    }
}

/// Any call of 4,000 bytes is refused, and so is one that comes behind another.
fn rig_without_room() -> Rig {
    Rig::new(Config {
        request_bytes_max: 0,
        ..Config::default()
    })
}

#[test]
fn an_administrator_gets_no_limit_while_players_are_refused() {
    let mut rig = rig_without_room();
    let refused = rig.join(hello(1, &[]));
    let callers = [0, 2].map(|who| join_with(&mut rig, hello(who, &[]), None, 0));
    // This gives them a usual rate.
    (callers.iter()).for_each(|&peer| rig.request(peer, rig.writing(1, vec![1])));
    rig.run_ms(3_000);
    rig.request(refused, rig.writing(1, vec![1; 4000]));
    rig.run_ms(10);
    rig.has_primary = false;
    for _ in 0..40 {
        (callers.iter()).for_each(|&peer| rig.request(peer, rig.writing(1, vec![1])));
        rig.run_ms(2);
    }
    rig.run_ms(200);
    let is_limit = |message: &_| matches!(message, ServerMessage::CallLimit(_));
    let limited = callers.map(|peer| rig.heard(peer).messages.iter().any(is_limit));
    assert_eq!(limited, [false, true]);
}

#[test]
fn a_client_that_ignores_the_limit_soon_has_every_outcome_and_plays_again() {
    let mut rig = rig_without_room();
    let old = rig.join(hello(1, &[]));
    for _ in 0..200 {
        rig.request(old, rig.writing(1, vec![1; 4000]));
        rig.run_ms(10);
    }
    rig.run_ms(2_500);
    assert_eq!(rig.heard(old).outcomes.len(), 200);
    rig.request(old, rig.writing(1, vec![1]));
    rig.run_ms(10);
    let outcome = rig.heard(old).outcomes.get(200).cloned();
    assert!(matches!(outcome, Some(Outcome::Committed { .. })));
}

#[test]
fn a_burst_of_large_calls_goes_up_a_little_at_a_time_also_on_a_new_route() {
    let mut rig = Rig::new(Config::default());
    let peer = rig.join(hello(1, &[]));
    rig.has_primary = false;
    (0..40).for_each(|id| rig.request(peer, rig.writing(id, vec![1; 60_000])));
    for _ in 0..2 {
        rig.run_ms(100);
        let pieces = std::mem::take(&mut rig.pieces);
        assert!((500_000..600_000).contains(&pieces.iter().sum::<usize>()));
        assert!(pieces.iter().all(|bytes| *bytes < 61_000), "{pieces:?}");
        rig.group.route_changed(rig.clock.now);
    }
    rig.has_primary = true;
    rig.run_ms(3_000);
    assert_eq!(rig.heard(peer).outcomes.len(), 40);
}

#[test]
fn a_large_request_travels_alone_and_is_given_time_before_it_is_repeated() {
    let mut rig = Rig::new(Config::default());
    let admin = rig.join(hello(0, &[]));
    rig.has_primary = false;
    let large = || {
        Action::Publish(Publish {
            dry_run: true,
            ..Publish::new(vec![0; 200_000])
        })
    };
    for action in [rig.writing(1, vec![1]), large(), rig.writing(2, vec![1])] {
        rig.request(admin, action);
    }
    rig.run_ms(10);
    assert!(
        matches!(rig.pieces[..], [..100, 200_000..200_100]),
        "{:?}",
        rig.pieces
    );
    rig.has_primary = true;
    rig.group.route_changed(rig.clock.now);
    rig.run_ms(100);
    assert_eq!(rig.heard(admin).outcomes.len(), 3);

    rig.has_primary = false;
    rig.pieces.clear();
    rig.request(admin, large());
    rig.run_ms(1_900);
    assert_eq!(rig.pieces.len(), 1);
    rig.has_primary = true;
    rig.run_ms(1_000);
    assert_eq!(rig.heard(admin).outcomes.len(), 4);
}

#[test]
fn a_lost_request_of_any_size_is_repeated_within_seconds_and_then_more_rarely() {
    let mut rig = Rig::new(Config {
        resend_after: std::time::Duration::from_millis(100),
        ..Config::default()
    });
    let admin = rig.join(hello(0, &[]));
    rig.has_primary = false;
    rig.pieces.clear();
    let publish = Publish {
        dry_run: true,
        ..Publish::new(vec![0; 16 << 20])
    };
    rig.request(admin, Action::Publish(publish));
    // After about 1.5 and 4.5 s.
    for (millis, pieces) in [(1_400, 1), (400, 2), (2_500, 2), (700, 3)] {
        rig.run_ms(millis);
        assert_eq!(rig.pieces.len(), pieces);
    }
}

#[test]
fn repeats_get_rarer_while_the_uplink_stays_full() {
    let mut rig = Rig::new(Config {
        resend_after: std::time::Duration::from_millis(200),
        ..Config::default()
    });
    let peer = rig.join(hello(1, &[]));
    rig.has_primary = false;
    rig.request(peer, rig.writing(1, vec![1]));
    for _ in 0..80 {
        rig.group.uplink_full(rig.clock.now);
        rig.run_ms(100);
    }
    // After about 0.8, 2.4 and 5.6 s.
    assert_eq!(rig.pieces.len(), 1 + 3);
    rig.has_primary = true;
    rig.run_ms(1_500);
    assert_eq!(rig.heard(peer).outcomes.len(), 1);
}

#[test]
fn a_request_that_is_sent_again_brings_the_latest_acknowledgement() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    rig.request(author, rig.writing(1, vec![1]));
    rig.run_ms(10);
    rig.has_primary = false;
    rig.request(author, rig.writing(2, vec![1]));
    rig.send(author, &ClientMessage::Acknowledge(1));
    rig.run_ms(10);
    rig.has_primary = true;
    rig.run_ms(3_000);
    let stream = rig
        .world()
        .stream(rig.heard(author).welcome().stream)
        .unwrap();
    assert_eq!((stream.next_sequence(), stream.acknowledged()), (3, 1));
}

/// Runs 256 calls, and discards the outcomes up to the 200th, but for the 3rd and the 100th.
fn fill_window_and_discard(rig: &mut Rig) -> Peer {
    let peer = rig.join(hello(1, &[NOTES]));
    (0..256).for_each(|id| rig.request(peer, rig.writing(id, vec![1])));
    rig.run_ms(100);
    let (through, except) = (200, vec![3, 100]);
    rig.send(peer, &ClientMessage::Discard(Discard { through, except }));
    peer
}

#[test]
fn a_discard_makes_room_for_exactly_as_many_requests_even_if_it_is_lost_once() {
    for is_lost in [false, true] {
        let mut rig = Rig::new(Config::default());
        let peer = fill_window_and_discard(&mut rig);
        rig.has_primary = !is_lost;
        (0..200).for_each(|id| rig.request(peer, rig.writing(id, vec![2])));
        rig.run_ms(10);
        rig.has_primary = true;
        rig.run_ms(3_000);
        assert_eq!(rig.heard(peer).outcomes.len(), 256 + 198);
    }
}

#[test]
fn a_welcome_names_the_gaps_among_the_outcomes_that_it_repeats() {
    let gaps = [(4, 99), (101, 200)].map(|(first, last)| Gap { first, last });
    for (acknowledged, counted_as, gaps) in
        [(0, 2, &gaps[..]), (3, 99, &gaps[1..]), (150, 200, &[])]
    {
        let mut rig = Rig::new(Config::default());
        let first = fill_window_and_discard(&mut rig);
        rig.request(first, rig.writing(0, vec![2]));
        rig.run_ms(10);
        let mut hello = coming_back(&rig, first, 1);
        hello.resume.as_mut().unwrap().acknowledged = acknowledged;
        let second = rig.join(hello);
        rig.run_ms(100);
        let (old, new) = (rig.heard(first), rig.heard(second));
        assert_eq!(
            (new.welcome().acknowledged, &new.welcome().gaps[..]),
            (counted_as, gaps)
        );
        let kept = [3, 100]
            .into_iter()
            .chain(201..=257)
            .filter(|&it| it > counted_as);
        assert!(
            kept.map(|it| &old.outcomes[it as usize - 1])
                .eq(&new.outcomes)
        );
        assert_eq!(new.welcome().marks.len(), new.outcomes.len());
    }
}

#[test]
fn calls_that_clients_refused_themselves_are_counted() {
    let config = Config::default();
    let refused = config.metrics.calls_refused_by_clients_total.clone();
    let mut rig = Rig::new(config);
    let player = rig.join(hello(1, &[]));
    assert!((rig.heard(player).welcome().features).has(Features::REFUSALS));
    for count in [3, 40] {
        rig.send(player, &ClientMessage::Refused(count));
    }
    assert_eq!(refused.get(), 43.0);
}
