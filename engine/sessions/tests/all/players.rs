//! What one identity may take of a node, however many connections it has.

use crate::game::Fill;
use crate::rig::{Peer, Rig, hello};
use worldkeep_protocol::*;
use worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX;
use worldkeep_schema::{Codec, Outcome};
use worldkeep_sessions::Config;

const ADMIN: u32 = 0;
const ABUSER: u32 = 1;
const OTHER: u32 = 2;
const ONE_NOTE: &str = "SELECT * FROM note WHERE id = 1";
/// Each reads until it has found this many, and counts for 0.6 ms.
const BRIEF: &str = "SELECT id FROM note LIMIT 12000";
/// Its subquery reads every note, which counts for 5 ms.
const LONG: &str =
    "SELECT * FROM note WHERE id = 0 AND 0 IN (SELECT id + 1 FROM note WHERE text = X'ffff')";

/// Rankings have no room to keep their own order, so one without an index is costly.
pub fn rig_with_notes(count: u32) -> Rig {
    let views = worldkeep_sessions::ViewsConfig {
        ordered_rows_max: 0,
        ..Default::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let author = rig.join(hello(ADMIN, &[]));
    let call = rig.world().schema().call_named("fill").unwrap().id;
    for first in (0..count).step_by(1000) {
        let arguments = Fill { first, count: 1000 }.to_bytes();
        rig.request(author, Action::Call { call, arguments });
        rig.run_ms(1);
    }
    assert_eq!(rig.rows("note"), count as usize);
    rig
}

fn join_many(rig: &mut Rig, player: u32, count: usize, queries: &[&str]) -> Vec<Peer> {
    let peers = Vec::from_iter((0..count).map(|_| rig.connect()));
    (peers.iter()).for_each(|&peer| rig.send(peer, &ClientMessage::Hello(hello(player, queries))));
    rig.run_ms(20);
    peers
}

fn ask(rig: &mut Rig, peer: Peer, text: &str) {
    let query = text.into();
    rig.send(peer, &ClientMessage::Query { ticket: 0, query });
}

fn answers(rig: &Rig, peers: &[Peer]) -> usize {
    let messages = peers.iter().flat_map(|&peer| rig.heard(peer).messages);
    let answers = messages.filter_map(|message| match message {
        ServerMessage::Rows { rows, .. } => Some(rows.unwrap()),
        _ => None,
    });
    answers.count()
}

fn is_over_limit(rig: &Rig, peer: Peer, cause: &str) -> bool {
    matches!(rig.heard(peer).close_reason(), Some(CloseReason::OverLimit(why)) if why.contains(cause))
}

fn are_open(rig: &mut Rig, peers: &[Peer]) -> bool {
    (peers.iter()).all(|&peer| !rig.wire(peer).closed && !rig.wire(peer).frames.is_empty())
}

#[test]
fn more_connections_get_a_player_no_more_reads_and_others_go_first() {
    let [alone, many] = [(1, 300), (300, 1)].map(|(connections, each)| {
        let mut rig = rig_with_notes(100_000);
        let abusers = join_many(&mut rig, ABUSER, connections, &[]);
        let other = rig.join(hello(OTHER, &[]));
        for &abuser in &abusers {
            (0..each).for_each(|_| ask(&mut rig, abuser, BRIEF));
        }
        ask(&mut rig, other, ONE_NOTE);
        rig.run_ms(1);
        assert_eq!(answers(&rig, &[other]), 1);
        rig.run_ms(50);
        answers(&rig, &abusers)
    });
    assert!((140..160).contains(&alone), "{alone}: one in each turn");
    assert_eq!(alone, many);
}

#[test]
fn a_players_brief_reads_go_on_beside_its_long_ones() {
    let mut rig = rig_with_notes(100_000);
    let [reports, shop] = [(); 2].map(|()| rig.join(hello(ABUSER, &[])));
    (0..4).for_each(|_| ask(&mut rig, reports, LONG));
    rig.run_ms(1);
    ask(&mut rig, shop, BRIEF);
    rig.write(shop, 1, 1);
    let (small, large) = (hello(ABUSER, &[ONE_NOTE]), hello(ABUSER, &[LONG]));
    let [small, large, other] = [small, large, hello(OTHER, &[LONG])].map(|hello| rig.join(hello));
    assert_eq!(answers(&rig, &[shop]), 1);
    assert!(matches!(
        rig.heard(shop).outcomes[..],
        [Outcome::Committed { .. }]
    ));
    assert!(are_open(&mut rig, &[small]) && answers(&rig, &[reports]) < 2);
    rig.run_ms(200);
    assert_eq!(answers(&rig, &[reports]), 4);
    assert!(are_open(&mut rig, &[large, other]));
}

#[test]
fn a_players_many_long_reads_take_one_place_in_line() {
    let mut rig = rig_with_notes(100_000);
    let (abusers, other) = (
        join_many(&mut rig, ABUSER, 50, &[]),
        rig.join(hello(OTHER, &[])),
    );
    for (number, &peer) in (1000..).zip(&abusers) {
        ask(&mut rig, peer, &LONG.replace("ffff", &number.to_string()));
    }
    rig.run_ms(30);
    ask(&mut rig, other, LONG);
    rig.run_ms(40);
    assert_eq!(answers(&rig, &[other]), 1);
    assert!(answers(&rig, &abusers) < 25);
    // One under way, and some that wait.
    abusers[..25].iter().for_each(|&peer| rig.hang_up(peer));
    rig.run_ms(500);
    assert_eq!(answers(&rig, &abusers[25..]), 25);
}

#[test]
fn a_player_whose_subscriptions_are_costly_loses_nothing() {
    const TOP: &str = "SELECT * FROM note ORDER BY text DESC LIMIT 1";
    let mut rig = rig_with_notes(10_000);
    let (abuser, other) = (
        rig.join(hello(ABUSER, &[TOP])),
        rig.join(hello(OTHER, &[ONE_NOTE])),
    );
    let author = rig.join(hello(ADMIN, &[]));
    (0..50).for_each(|n| rig.write(author, n % 2, 1));
    rig.request(abuser, rig.writing(0, vec![]));
    rig.run_ms(500);
    let heard = rig.heard(abuser);
    assert_eq!((heard.transactions.len(), heard.outcomes.len()), (50, 1));
    rig.write(abuser, 5, 1);
    assert_eq!(rig.heard(abuser).outcomes.len(), 2);
    assert_eq!(rig.heard(other).transactions.len(), 25);
}

#[test]
fn a_player_has_subscriptions_on_few_connections_and_may_still_replace_one() {
    let mut rig = Rig::new(Config::default());
    let watching = join_many(&mut rig, ABUSER, 16, &[ONE_NOTE]);
    let (extra, plain) = (
        rig.join(hello(ABUSER, &[ONE_NOTE])),
        rig.join(hello(ABUSER, &[])),
    );
    assert!(are_open(&mut rig, &watching));
    assert!(is_over_limit(&rig, extra, "16 connections"));

    let change = |rig: &mut Rig, peer, set: Vec<_>| {
        let drop = vec![QueryId(0)];
        rig.send(peer, &ClientMessage::Change(QueryChange { drop, set }));
        rig.run_ms(2);
        matches!(
            rig.heard(peer).messages.pop(),
            Some(ServerMessage::Block(..))
        )
    };
    let one = || vec![(QueryId(0), ONE_NOTE.into())];
    assert!(!change(&mut rig, plain, one()));
    assert!(change(&mut rig, watching[0], one()));
    assert!(change(&mut rig, watching[0], Vec::new()));
    assert!(change(&mut rig, plain, one()));

    let welcome = rig.heard(watching[1]).welcome().clone();
    let resume = Some(Resume {
        world: welcome.world,
        stream: welcome.stream,
        acknowledged: 0,
        offset: None,
    });
    let back = rig.join(Hello {
        resume,
        ..hello(ABUSER, &[ONE_NOTE])
    });
    assert!(are_open(&mut rig, &[back]));
}

#[test]
fn a_storm_of_logins_is_refused_only_if_it_is_one_players() {
    let mut rig = Rig::new(Config::default());
    let storm = join_many(&mut rig, ABUSER, 1500, &[]);
    let refused = |&&peer: &&Peer| is_over_limit(&rig, peer, "times a second");
    assert_eq!(storm.iter().filter(refused).count(), 1500 - 1024);
    let crowd = Vec::from_iter((10..3000).map(|player| {
        let peer = rig.connect();
        rig.send(peer, &ClientMessage::Hello(hello(player, &[ONE_NOTE])));
        peer
    }));
    rig.run_ms(200);
    assert!(are_open(&mut rig, &crowd));
    let later = join_many(&mut rig, ABUSER, 40, &[]);
    assert!(are_open(&mut rig, &later));
}

#[test]
fn a_login_waits_for_its_whole_share_of_a_second() {
    let mut rig = Rig::new(Config::default());
    join_many(&mut rig, ABUSER, 1024, &[]);
    rig.run_ms(4);
    let more = join_many(&mut rig, ABUSER, 10, &[]);
    let admitted = |&&peer: &&Peer| !is_over_limit(&rig, peer, "times a second");
    assert_eq!(more.iter().filter(admitted).count(), 4, "in 24 ms");
}

#[test]
fn a_players_connections_share_the_room_for_calls_and_all_are_served() {
    const WINDOW: u64 = REQUESTS_IN_FLIGHT_MAX;
    let mut rig = Rig::new(Config::default());
    let flood = |rig: &mut Rig, peers: &[Peer]| {
        for &peer in peers {
            (0..WINDOW as u32).for_each(|id| rig.request(peer, rig.writing(id, vec![1])));
        }
    };
    let first_turn = |rig: &mut Rig| {
        let before = rig.world().offset();
        rig.turn();
        rig.world().offset().0 - before.0
    };
    let peers = join_many(&mut rig, ABUSER, 10, &[]);
    flood(&mut rig, &peers[..8]);
    assert_eq!(first_turn(&mut rig), WINDOW + 8);

    // Neither a failover nor a lost connection keeps a place.
    rig.has_primary = false;
    rig.run_ms(1);
    rig.hang_up(peers[1]);
    rig.has_primary = true;
    rig.group.route_changed(rig.clock.now);
    rig.run_ms(100);
    for &peer in &peers[2..8] {
        let outcomes = rig.heard(peer).outcomes;
        assert!(
            outcomes
                .iter()
                .all(|o| matches!(o, Outcome::Committed { .. }))
        );
        assert_eq!(outcomes.len() as u64, WINDOW);
    }
    flood(&mut rig, &peers[8..]);
    assert_eq!(first_turn(&mut rig), WINDOW + 2);
}

#[test]
fn a_player_who_keeps_asking_for_a_large_snapshot_gets_it_each_time() {
    const ALL: &str = "SELECT * FROM note";
    // Many small rows, and a few that are large.
    for (count, bytes) in [(100_000, 0), (400, 30_000)] {
        let mut rig = rig_with_notes(if bytes == 0 { count } else { 0 });
        let author = rig.join(hello(ADMIN, &[]));
        (0..count * u32::from(bytes > 0)).for_each(|id| rig.write(author, id, bytes));
        for _ in 0..6 {
            let peer = rig.join(hello(OTHER, &[ALL]));
            rig.run_ms(400);
            assert!(rig.heard(peer).has_block());
            rig.hang_up(peer);
        }
    }
}

fn watching_keys(player: u32, keys: u32) -> Hello {
    let own = Vec::from_iter((0..keys).map(|key| (player * 1000 + key).to_string()));
    hello(
        player,
        &[&format!(
            "SELECT * FROM note WHERE id IN ({})",
            own.join(",")
        )],
    )
}

#[test]
fn subscriptions_keep_to_their_share_of_memory_at_the_cost_of_the_largest() {
    const SHARE: usize = 4 << 20;
    let mut rig = Rig::new(Config::default());
    rig.committed.limit_subscriptions(SHARE);
    let mut join = |player, keys| {
        let peer = rig.join(watching_keys(player, keys));
        rig.run_ms(10);
        peer
    };
    let large = Vec::from_iter((1..=20).map(|player| join(player, 1000)));
    let calm = Vec::from_iter((21..200).map(|player| join(player, 10)));
    let open = |rig: &Rig, peers: &[Peer]| {
        let is_open = |&peer: &Peer| match rig.heard(peer).close_reason() {
            None => true,
            Some(CloseReason::OverLimit(_)) => false,
            Some(other) => panic!("{other}"),
        };
        let count = peers.iter().take_while(|it| is_open(it)).count();
        assert!(
            !peers[count..].iter().any(is_open),
            "a newcomer took the place of its like"
        );
        count
    };
    assert!((1..8).contains(&open(&rig, &large)));
    assert_eq!(open(&rig, &calm), calm.len());
    let refused = rig.heard(large[19]);
    assert!(refused.welcome().next_sequence == 1 && !refused.has_block());

    assert!(rig.committed.limit_subscriptions(SHARE / 8) <= SHARE / 8);
    rig.run_ms(10);
    assert_eq!(open(&rig, &large), 0);
    assert!((20..calm.len()).contains(&open(&rig, &calm)));
}

#[test]
fn a_crowd_that_one_commit_leaves_behind_holds_up_no_query() {
    let views = worldkeep_sessions::ViewsConfig {
        hits_max: 1000,
        ..Default::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let (author, asker) = (rig.join(hello(ADMIN, &[])), rig.join(hello(OTHER, &[])));
    for player in 10..300 {
        rig.join(hello(
            player,
            &[&format!("SELECT * FROM note WHERE id > {player}")],
        ));
    }
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let arguments = Fill {
        first: 0,
        count: 3000,
    }
    .to_bytes();
    rig.request(author, Action::Call { call, arguments });
    rig.run_ms(1);
    let (ticket, query) = (1, ONE_NOTE.into());
    rig.send(asker, &ClientMessage::Query { ticket, query });
    rig.run_ms(3);
    assert!(matches!(
        rig.heard(asker).messages[..],
        [.., ServerMessage::Rows { .. }]
    ));
}
