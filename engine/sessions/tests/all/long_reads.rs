//! Large snapshots and answers are read between commits, and only their own client waits.

use crate::game::Fill;
use crate::players::rig_with_notes;
use crate::rig::{NOTES, Peer, Rig, hello, replacing_game, standing};
use std::time::Duration;
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::{Codec, Outcome};
use worldkeep_sessions::{Config, ViewsConfig};

const FIRST_NOTE: &str = "SELECT * FROM note WHERE id = 0";

/// A turn has time for one step of a long read.
pub fn slow_machine() -> Config {
    Config {
        read_turn: Duration::from_micros(1),
        ..Config::default()
    }
}

pub fn blocks(rig: &Rig, peer: Peer) -> Vec<Block> {
    let blocks = rig
        .heard(peer)
        .messages
        .into_iter()
        .filter_map(|it| match it {
            ServerMessage::Block(block, _) => Some(block),
            _ => None,
        });
    blocks.collect()
}

#[test]
fn others_get_their_commits_while_a_large_snapshot_is_read() {
    let mut rig = rig_with_notes(200_000);
    let other = rig.join(hello(2, &[FIRST_NOTE]));
    let (reader, mut commits) = (rig.join(hello(1, &[NOTES])), 0);
    while blocks(&rig, reader).is_empty() {
        commits += 1;
        rig.request(other, rig.writing(0, vec![1; commits]));
        rig.turn();
        rig.turn();
        assert!(rig.heard(other).outcomes.len() + 1 >= commits);
        rig.send(other, &ClientMessage::Acknowledge(commits as u64 - 1));
    }
    assert!(commits > 20, "{commits}");
    rig.write(other, 0, 1);
    let [heard, other] = [reader, other].map(|peer| rig.heard(peer));
    let later = |offset: &&_| **offset > blocks(&rig, reader)[0].offset;
    assert!(
        heard
            .transactions
            .iter()
            .eq(other.transactions.iter().filter(later))
    );
}

#[test]
fn a_client_that_is_behind_hears_of_no_later_offset_or_outcome() {
    let (rig, connection) = wait_behind(5000, 600);
    let heard = rig.heard(connection);
    assert_eq!(heard.own_transactions, [heard.offset]);
}

#[test]
fn a_client_that_waits_for_a_snapshot_hears_of_no_later_offset_or_outcome() {
    let (rig, connection) = wait_behind(60_000, 5600);
    assert_eq!(blocks(&rig, connection)[1].offset, rig.world().offset());
}

/// A client's own call moves its view over `count` rows. It must hear nothing for so long, and then all.
fn wait_behind(count: u32, milliseconds: u64) -> (Rig, Peer) {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    // The view cannot be moved in a commit, and reading it again takes very many turns.
    let views = ViewsConfig {
        commit_work_max: 10,
        brief_work: 4,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(slow_machine(), views);
    let author = rig.join(hello(0, &[]));
    let connection = rig.join(hello(1, &[FOLLOWER]));
    rig.run_ms(100);
    let call = rig.world().schema().call_named("fill").unwrap().id;
    for first in (1..count).step_by(5000) {
        let count = 5000;
        let arguments = Fill { first, count }.to_bytes();
        rig.request(author, Action::Call { call, arguments });
        rig.run_ms(3);
    }
    assert_eq!(rig.rows("note"), count as usize);
    let before = rig.world().offset();
    rig.request(connection, rig.writing(0, vec![1]));
    rig.request(connection, rig.writing(1, vec![2]));
    rig.run_ms(2);
    let frames = rig.wire(connection).frames.len();
    rig.run_ms(milliseconds);
    let heard = rig.heard(connection);
    assert!(
        rig.wire(connection).frames.len() > frames,
        "heartbeats go on"
    );
    assert!(heard.offset <= before && heard.outcomes.is_empty());
    rig.run_ms(30_000);
    let heard = rig.heard(connection);
    assert_eq!(heard.offset, rig.world().offset());
    let outcomes = rig.heard(connection).outcomes;
    assert!(matches!(
        outcomes[..],
        [Outcome::Committed { .. }, Outcome::Committed { .. }]
    ));
    (rig, connection)
}

#[test]
fn followers_that_a_commit_has_no_time_for_get_every_transaction_all_the_same() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text = me.text WHERE me.id = 0";
    let mut rig = rig_with_notes(2000);
    let author = rig.join(hello(0, &[]));
    let followers = Vec::from_iter((1..200).map(|player| rig.join(hello(player, &[FOLLOWER]))));
    rig.run_ms(100);
    let (before, snapshots) = (rig.world().offset(), rig.committed.status().snapshots);
    for text in [0, 1] {
        rig.request(author, rig.writing(0, vec![1 - text]));
    }
    rig.run_ms(1);
    let has_all = |rig: &Rig, peer| {
        rig.heard(peer)
            .transactions
            .iter()
            .filter(|it| **it > before)
            .count()
            == 2
    };
    assert!(!followers.iter().all(|&peer| has_all(&rig, peer)));
    rig.run_ms(500);
    assert!(followers.iter().all(|&peer| has_all(&rig, peer)));
    assert_eq!(rig.committed.status().snapshots, snapshots);
}

#[test]
fn a_follower_that_was_left_behind_is_told_which_transactions_are_its_own() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text = me.text WHERE me.id = 0";
    let mut rig = rig_with_notes(2000);
    let followers = Vec::from_iter((1..50).map(|player| rig.join(hello(player, &[FOLLOWER]))));
    rig.run_ms(100);
    // The first are moved in the commit, the next straight after it, and the rest in their turns.
    for &caller in followers[..30].iter().chain(followers.last()) {
        let before = rig.heard(caller).transactions.len();
        for text in [1, 0] {
            rig.request(caller, rig.writing(0, vec![text]));
        }
        rig.run_ms(500);
        let heard = rig.heard(caller);
        assert_eq!(heard.own_transactions.len(), 2);
        assert_eq!(heard.own_transactions, heard.transactions[before..]);
        rig.send(caller, &ClientMessage::Acknowledge(2));
        rig.run_ms(10);
        assert_eq!(rig.heard(caller).close_reason(), None);
    }
}

#[test]
fn a_heavy_player_hears_of_no_offset_before_its_transactions_while_a_backlog_is_applied() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text = me.text WHERE me.id = 0";
    let mut rig = rig_with_notes(2000);
    let author = rig.join(hello(0, &[FIRST_NOTE]));
    let heavy = rig.join(hello(1, &[FOLLOWER]));
    for text in 1..=100 {
        rig.request(author, rig.writing(0, vec![text % 2]));
    }
    rig.run_ms(500);
    let before = rig.heard(heavy).transactions.len();
    // The first fills a delta batch, which then leaves before the second is applied.
    let [first, second] = [40_000, 1].map(|bytes| {
        rig.unapplied = Some(Vec::new());
        rig.request(author, rig.writing(0, vec![2; bytes]));
        rig.run_ms(3);
        rig.unapplied.take().unwrap()
    });
    rig.committed.apply(&first).unwrap();
    assert_eq!(rig.committed.apply_while_room(&second).unwrap().bytes, 0);
    rig.clock.now = rig.clock.now + Duration::from_millis(300);
    rig.turn();
    assert!(rig.heard(heavy).offset < rig.world().offset());
    rig.committed.apply(&second).unwrap();
    rig.run_ms(500);
    let heard = rig.heard(heavy);
    assert_eq!(heard.transactions.len(), before + 2);
    assert_eq!(heard.offset, rig.world().offset());
}

pub mod casino {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Card {
        #[key]
        pub id: u32,
        pub shown: u32,
    }

    #[call]
    pub fn deal(cx: &Context) {
        (0..20_000).for_each(|id| cx.insert(&Card { id, shown: 0 }));
    }

    module! { tables: [Card], calls: [Deal] }
}

/// Passes every card so many times.
fn passing(passes: u32) -> String {
    let ors = Vec::from_iter((0..passes).map(|n| format!("id <> {n}"))).join(" OR ");
    format!("SELECT * FROM card WHERE shown > {passes} AND ({ors})")
}

fn ask(rig: &mut Rig, player: u32, passes: u32) -> Peer {
    let query = Query::new(passing(passes));
    let peer = rig.join(hello(player, &[]));
    rig.send(peer, &ClientMessage::Query { ticket: 1, query });
    peer
}

fn is_answered(rig: &Rig, peer: Peer) -> bool {
    (rig.heard(peer).messages.iter()).any(|message| match message {
        ServerMessage::Rows { rows, .. } => rows.as_ref().unwrap().count == 0,
        _ => false,
    })
}

fn rig_with_cards() -> Rig {
    let mut rig = Rig::new(Config::default());
    let admin = rig.join(hello(0, &[]));
    let publish = replacing_game(native_module(&casino::MODULE).to_vec());
    rig.request(admin, Action::Publish(publish));
    rig.run_ms(10);
    let call = rig.world().schema().call_named("deal").unwrap().id;
    let arguments = Vec::new();
    rig.request(admin, Action::Call { call, arguments });
    rig.run_ms(10);
    assert_eq!(rig.rows("card"), 20_000);
    rig
}

#[test]
fn a_slow_read_does_not_wait_for_the_end_of_far_slower_ones() {
    let mut rig = rig_with_cards();
    // Each takes 4 s, and the other 150 ms.
    let texts = Vec::from_iter((500..508).map(passing));
    let queries = Vec::from_iter(texts.iter().map(String::as_str));
    let slowest = Vec::from_iter((1..=4).map(|player| rig.join(hello(player, &queries))));
    rig.run_ms(6000);
    let other = ask(&mut rig, 7, 150);
    rig.run_ms(1000);
    assert!(is_answered(&rig, other));
    for peer in slowest {
        assert!(blocks(&rig, peer).is_empty() && rig.heard(peer).close_reason().is_none());
    }
}

#[test]
fn a_short_read_waits_little_for_a_crowd_of_slow_ones() {
    let mut rig = rig_with_cards();
    (1..=60).for_each(|player| _ = ask(&mut rig, player, 300));
    rig.run_ms(100);
    let other = ask(&mut rig, 61, 3);
    rig.run_ms(1000);
    assert!(is_answered(&rig, other));
}

#[test]
fn slow_reads_end_and_keep_no_other_read_waiting() {
    let mut rig = rig_with_cards();
    // Each takes 300 ms.
    let slow = Vec::from_iter((1..=6).map(|player| ask(&mut rig, player, 300)));
    rig.run_ms(500);
    let other = ask(&mut rig, 7, 10);
    rig.run_ms(100);
    assert!(is_answered(&rig, other));
    assert!(!slow.iter().any(|&peer| is_answered(&rig, peer)));
    rig.run_ms(6000);
    assert!(slow.iter().all(|&peer| is_answered(&rig, peer)));
}

#[test]
fn a_replay_that_needs_more_than_its_players_share_catches_up_on_an_idle_node() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    let views = ViewsConfig {
        commit_work_max: 10,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let author = rig.join(hello(0, &[]));
    rig.write(author, 0, 1);
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let (first, count) = (1, 20_000);
    let arguments = Fill { first, count }.to_bytes();
    rig.request(author, Action::Call { call, arguments });
    rig.run_ms(100);
    let follower = rig.join(hello(1, &[FOLLOWER]));
    rig.run_ms(100);
    for step in 0..200 {
        rig.request(author, rig.writing(0, vec![2 + step]));
    }
    rig.run_ms(8000);
    assert_eq!(rig.heard(follower).offset, rig.world().offset());
    assert_eq!(blocks(&rig, follower).len(), 1, "it got a snapshot");
}

/// A player's own calls move its view over so many notes, without an index. Each must have its outcome
/// within a second, whether the query is served or suspended.
fn walk_over(notes: u32, pause_ms: usize) {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    let mut rig = Rig::with_views(Config::default(), ViewsConfig::default());
    let author = rig.join(hello(0, &[]));
    rig.write(author, 0, 1);
    let call = rig.world().schema().call_named("fill").unwrap().id;
    for first in (1..notes).step_by(2000) {
        let arguments = Fill { first, count: 2000 }.to_bytes();
        rig.request(author, Action::Call { call, arguments });
        rig.run_ms(1);
    }
    let walker = rig.connect();
    let hello = ClientMessage::Hello(standing(1, &[FOLLOWER]));
    rig.send(walker, &hello);
    rig.run_ms(5000);
    for step in 1..=6000 / pause_ms {
        rig.request(walker, rig.writing(0, vec![1 + step as u8]));
        rig.run_ms(pause_ms as u64);
        let due = (step + 1).saturating_sub(1000 / pause_ms);
        let answered = rig.heard(walker).outcomes.len();
        assert!(answered >= due, "call {due} has waited for a second");
    }
}

#[test]
fn calls_are_answered_in_good_time_while_the_replays_of_their_moves_keep_up() {
    walk_over(2000, 40);
    walk_over(60_000, 1000);
}

#[test]
fn calls_are_answered_in_good_time_though_their_moves_are_long_and_frequent() {
    walk_over(60_000, 40);
}

#[test]
fn a_client_that_is_behind_gets_each_transaction_and_outcome_as_it_is_found() {
    let mut rig = rig_with_notes(60_000);
    let follower = "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    let walker = rig.join(hello(1, &[follower]));
    rig.run_ms(100);
    (1..=50).for_each(|step| rig.request(walker, rig.writing(0, vec![step])));
    rig.run_ms(200);
    let early = rig.heard(walker).outcomes.len();
    assert!((3..30).contains(&early), "{early}");
    rig.run_ms(2000);
    assert_eq!(rig.heard(walker).outcomes.len(), 50);
}

#[test]
fn a_node_with_time_to_spare_turns_one_players_pages_at_full_speed() {
    let mut rig = rig_with_notes(50_000);
    let player = rig.join(hello(1, &[]));
    for page in 1..=20 {
        let text = format!("SELECT * FROM note WHERE id > {page} ORDER BY text LIMIT 10");
        let (drop, set) = (Vec::new(), vec![(QueryId(0), Query::new(text))]);
        rig.send(player, &ClientMessage::Change(QueryChange { drop, set }));
        rig.run_ms(100);
        assert_eq!(blocks(&rig, player).len(), 1 + page);
    }
}

#[test]
fn calls_are_answered_in_good_time_though_their_view_is_long_to_count() {
    walk_over(150_000, 1000);
}

#[test]
fn a_storm_of_long_replays_ends_in_time_and_keeps_no_other_read_waiting() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    let views = ViewsConfig {
        commit_work_max: 10,
        brief_work: 400,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(slow_machine(), views);
    let author = rig.join(hello(0, &[]));
    rig.write(author, 0, 1);
    // No two can share a search.
    let own = |player: u32| format!("{FOLLOWER} AND n.id <> {}", 10_000 + player);
    let followers = Vec::from_iter((2..102).map(|player| rig.join(hello(player, &[&own(player)]))));
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let (first, count) = (1, 2000);
    let arguments = Fill { first, count }.to_bytes();
    rig.request(author, Action::Call { call, arguments });
    rig.run_ms(100);
    let before = rig.world().offset();
    for step in 0..20 {
        rig.request(author, rig.writing(0, vec![2 + step]));
    }
    let reader = rig.join(hello(1, &[NOTES]));
    rig.run_ms(200);
    assert_eq!(blocks(&rig, reader).len(), 1);
    assert!(
        followers
            .iter()
            .all(|&it| rig.heard(it).offset.0 < before.0 + 20)
    );
    rig.run_ms(8000);
    let latest = rig.world().offset();
    assert!(followers.iter().all(|&it| rig.heard(it).offset == latest));
    let were_replayed = followers.iter().filter(|&&it| blocks(&rig, it).len() == 1);
    let count = were_replayed.count();
    assert!((4..100).contains(&count), "{count}");
}

#[test]
fn a_view_keeps_up_beside_one_that_cannot_on_its_players_other_connection() {
    const FOLLOWER: &str =
        "SELECT n.* FROM note n JOIN note me ON n.text > me.text WHERE me.id = 0";
    let mut rig = rig_with_notes(60_000);
    let author = rig.join(hello(2, &[]));
    let texts = Vec::from_iter((1..=40).map(|id| format!("{FOLLOWER} AND n.id >= {id}")));
    let costly = rig.join(hello(1, &Vec::from_iter(texts.iter().map(String::as_str))));
    let modest = rig.join(hello(1, &[FOLLOWER, FIRST_NOTE]));
    rig.run_ms(1000);
    for step in 1..=120 {
        rig.request(author, rig.writing(0, vec![step]));
        rig.run_ms(100);
        let lag = rig.world().offset().0 - rig.heard(modest).offset.0;
        assert!(lag < 10, "{lag} commits behind at step {step}");
    }
    assert!(blocks(&rig, costly).len() > 1);
    assert_eq!(blocks(&rig, modest).len(), 1);
}
