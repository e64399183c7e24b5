//! Logins that come late, are refused, or want a stream that is in use.

use crate::rig::{Peer, Rig, WORLD, hello};
use worldkeep_protocol::*;
use worldkeep_sessions::Config;

fn on_stream_of(rig: &Rig, peer: Peer) -> Hello {
    let resume = Some(Resume {
        world: WORLD,
        stream: rig.heard(peer).welcome().stream,
        acknowledged: 0,
        offset: None,
    });
    Hello {
        resume,
        ..hello(1, &[])
    }
}

/// Returns whether it was turned away without a Welcome.
fn deliver(rig: &mut Rig, peer: Peer, hello: Hello) -> bool {
    rig.send(peer, &ClientMessage::Hello(hello));
    is_turned_away(rig, peer)
}

fn is_turned_away(rig: &mut Rig, peer: Peer) -> bool {
    rig.run_ms(3);
    let messages = rig.heard(peer).messages;
    matches!(
        messages[..],
        [ServerMessage::Close(CloseReason::Unavailable(_))]
    )
}

#[test]
fn a_late_hello_does_not_close_the_connection_that_followed_it() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    let (late, again) = (rig.connect(), on_stream_of(&rig, first));
    rig.run_ms(3000);
    let next = rig.join(again.clone());
    assert!(deliver(&mut rig, late, again));
    assert!(!rig.wire(next).closed);
}

#[test]
fn a_late_hello_does_not_log_in_a_player_who_has_left() {
    for has_stream in [false, true] {
        let mut rig = Rig::new(Config::default());
        let mut again = hello(1, &[]);
        if has_stream {
            let first = rig.join(again);
            again = on_stream_of(&rig, first);
        }
        let late = rig.connect();
        rig.run_ms(3000);
        let next = rig.join(again.clone());
        rig.send(next, &ClientMessage::Goodbye);
        rig.run_ms(1000);
        assert!(deliver(&mut rig, late, again));
    }
}

#[test]
fn a_late_hello_with_a_stream_does_not_log_in_a_player_who_has_left_on_another() {
    let mut rig = Rig::new(Config::default());
    let first = rig.join(hello(1, &[]));
    let again = on_stream_of(&rig, first);
    rig.send(first, &ClientMessage::Goodbye);
    rig.run_ms(1000);
    let late = rig.connect();
    rig.run_ms(3000);
    let reloaded = rig.join(hello(1, &[]));
    rig.send(reloaded, &ClientMessage::Goodbye);
    rig.run_ms(1000);
    assert!(deliver(&mut rig, late, again));
}

#[test]
fn a_prompt_hello_that_its_own_node_held_up_does_not_follow_a_later_login() {
    for (held_ms, is_late) in [(10, false), (3000, true)] {
        let mut rig = Rig::new(Config::default());
        rig.unapplied = Some(Vec::new());
        let [_, second] = [(); 2].map(|()| {
            let peer = rig.connect();
            let hello = Hello {
                features: Features::SIGN_INS,
                sign_in_id: 7,
                ..hello(1, &[])
            };
            deliver(&mut rig, peer, hello);
            peer
        });
        rig.run_ms(held_ms);
        let records = rig.unapplied.take().unwrap();
        rig.committed.apply(&records).unwrap();
        assert_eq!(is_turned_away(&mut rig, second), is_late);
    }
}

#[test]
fn a_players_far_clients_come_back_side_by_side() {
    let mut rig = Rig::new(Config::default());
    let hellos = [(); 2].map(|()| {
        let peer = rig.join(hello(1, &[]));
        on_stream_of(&rig, peer)
    });
    rig.run_ms(1000);
    let peers = [rig.connect(), rig.connect()];
    rig.run_ms(300);
    let turned_away = Vec::from_iter(peers.into_iter().zip(hellos).map(|(peer, hello)| {
        let is_turned_away = deliver(&mut rig, peer, hello);
        rig.run_ms(20);
        is_turned_away
    }));
    assert!(!turned_away[0]);
    assert!(!turned_away[1], "a far client is turned away");
}

/// The logout may be confirmed already, and have yet to reach this node.
#[test]
fn a_slow_hello_is_turned_away_after_a_later_logout_even_if_only_the_login_shows() {
    for (held_ms, has_left, lags) in [
        (300, true, true),
        (300, true, false),
        (300, false, false),
        (3000, false, false),
    ] {
        for has_stream in [false, true] {
            let mut rig = Rig::new(Config::default());
            let mut again = hello(1, &[]);
            if has_stream {
                let first = rig.join(again);
                again = on_stream_of(&rig, first);
                rig.send(first, &ClientMessage::Goodbye);
                rig.run_ms(1000);
            }
            let slow = rig.connect();
            rig.run_ms(held_ms);
            let other = rig.join(hello(1, &[]));
            rig.unapplied = lags.then(Vec::new);
            if has_left {
                rig.send(other, &ClientMessage::Goodbye);
            }
            rig.run_ms(100);
            deliver(&mut rig, slow, again);
            if let Some(records) = rig.unapplied.take() {
                rig.committed.apply(&records).unwrap();
            }
            assert!(is_turned_away(&mut rig, slow));
            assert_eq!(rig.rows("online"), usize::from(!has_left));
        }
    }
}

#[test]
fn a_slow_hello_gets_in_after_earlier_logins_and_other_players_and_a_prompt_one_always() {
    let mut rig = Rig::new(Config::default());
    rig.join(hello(1, &[]));
    let slow = rig.connect();
    rig.join(hello(2, &[]));
    rig.run_ms(3000);
    let prompt = rig.connect();
    assert!(!deliver(&mut rig, slow, hello(1, &[])));
    assert!(!deliver(&mut rig, prompt, hello(1, &[])));
}

#[test]
fn a_client_whose_first_query_is_refused_is_told_its_stream() {
    let mut rig = Rig::new(Config::default());
    let refused = rig.join(hello(1, &["SELECT * FROM nowhere"]));
    let heard = rig.heard(refused);
    assert!(matches!(
        heard.close_reason(),
        Some(CloseReason::BadQuery(_))
    ));
    let back = rig.join(on_stream_of(&rig, refused));
    assert_eq!(rig.heard(back).welcome().stream, heard.welcome().stream);
}

#[test]
fn a_client_without_presence_is_superseded_by_a_holder_but_waits_for_one_that_has_gone() {
    let mut rig = Rig::new(Config::default());
    let game = rig.join(hello(1, &[]));
    let mut companion = on_stream_of(&rig, game);
    companion.presence = false;
    let shut_out = rig.join(companion.clone());
    let heard = rig.heard(shut_out);
    assert_eq!(heard.close_reason(), Some(&CloseReason::Superseded));
    assert!(!rig.wire(game).closed);

    rig.hang_up(game);
    rig.run_ms(3);
    let waiting = rig.connect();
    assert!(deliver(&mut rig, waiting, companion));
}

#[test]
fn a_client_past_the_limit_on_watching_connections_is_told_its_stream() {
    let mut rig = Rig::new(Config::default());
    let watching = hello(1, &["SELECT * FROM note"]);
    for _ in 0..16 {
        rig.join(watching.clone());
    }
    let streams = rig.world().stream_count();
    let refused = rig.join(watching);
    let heard = rig.heard(refused);
    assert!(matches!(
        heard.close_reason(),
        Some(CloseReason::OverLimit(_))
    ));
    let is_welcome = |message| matches!(message, &ServerMessage::Welcome(_));
    assert!(
        rig.world().stream_count() == streams || heard.messages.iter().any(is_welcome),
        "the login committed, but its client was not told its stream"
    );
}

#[test]
fn a_late_hello_does_not_log_in_a_player_who_gave_up_without_a_later_login() {
    let mut rig = Rig::new(Config::default());
    let late = rig.connect();
    rig.run_ms(3000);
    // The link delivers the Hello and the close that it has held.
    rig.send(late, &ClientMessage::Hello(hello(1, &[])));
    rig.hang_up(late);
    rig.run_ms(1000);
    assert_eq!(rig.rows("online"), 0, "a player who has left is online");
}

#[test]
fn a_late_hello_that_was_given_up_ends_no_grace_period_and_starts_none() {
    for has_left in [false, true] {
        let mut rig = Rig::new(Config::default());
        let first = rig.join(hello(1, &[]));
        if has_left {
            rig.send(first, &ClientMessage::Goodbye);
        }
        rig.hang_up(first);
        let late = rig.connect();
        rig.run_ms(3000);
        rig.send(late, &ClientMessage::Hello(on_stream_of(&rig, first)));
        rig.hang_up(late);
        rig.run_ms(1000);
        assert_eq!(rig.rows("online"), usize::from(!has_left));
    }
}

#[test]
fn a_node_that_does_not_serve_holds_a_hello_for_a_while_if_it_is_asked_to() {
    let mut rig = Rig::new(Config::default());
    let patient = |player| Hello {
        features: Features::HOLD_HELLO,
        ..hello(player, &[])
    };
    rig.committed.set_serving(false);
    let (hasty, early) = (rig.join(hello(1, &[])), rig.join(patient(2)));
    rig.run_ms(1400);
    assert!(is_turned_away(&mut rig, hasty) && !is_turned_away(&mut rig, early));
    let [leaver, lucky] = [3, 4].map(|player| rig.join(patient(player)));
    rig.hang_up(leaver);
    rig.run_ms(200);
    assert!(is_turned_away(&mut rig, early));
    rig.committed.set_serving(true);
    rig.run_ms(3);
    assert!(rig.heard(lucky).has_block());
    assert_eq!(rig.rows("online"), 1);
}

#[test]
fn a_held_hello_is_not_turned_away_for_an_old_login_that_its_node_replays() {
    for (age_ms, is_late) in [(0, true), (4000, false)] {
        let mut rig = Rig::new(Config::default());
        rig.unapplied = Some(Vec::new());
        let earlier = rig.join(hello(1, &[]));
        rig.hang_up(earlier);
        rig.run_ms(age_ms);
        rig.join(hello(2, &[]));
        rig.committed.set_serving(false);
        let held = rig.join(Hello {
            features: Features::HOLD_HELLO,
            ..hello(1, &[])
        });
        rig.run_ms(1200);
        let records = rig.unapplied.take().unwrap();
        rig.committed.apply(&records).unwrap();
        rig.committed.set_serving(true);
        assert_eq!(is_turned_away(&mut rig, held), is_late);
    }
}
