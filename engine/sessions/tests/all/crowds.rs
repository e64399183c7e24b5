//! Many subscribers of the same rows, on a connection group that has room for few copies of them.

use crate::rig::{NOTES, Peer, Rig, WORLD, hello};
use crate::{armoury, game};
use worldkeep_logic::native_module;
use worldkeep_protocol::{
    Action, ClientMessage, CloseReason, HEARTBEAT_PERIOD, Hello, Query, Resume, ServerMessage,
};
use worldkeep_schema::Codec;
use worldkeep_sessions::Config;

const ROOM: usize = 1 << 20;

fn rig_with_room(queued_bytes_max: usize) -> Rig {
    Rig::new(Config {
        queued_bytes_max,
        ..Config::default()
    })
}

fn crowd(rig: &mut Rig, count: u32, query: impl Fn(u32) -> String) -> Vec<Peer> {
    let join = |n| rig.join(hello(100 + n, &[&query(n)]));
    (0..count).map(join).collect()
}

fn stall(rig: &mut Rig, peers: &[Peer]) {
    peers.iter().for_each(|&peer| rig.wire(peer).stalled = true);
}

/// Lets the stalled peers wait past a count, and then read on.
fn expect_all_to_stay(rig: &mut Rig, peers: &[Peer], room: usize) {
    rig.run_ms(200);
    assert!(rig.group.status(rig.clock.now).queued_bytes <= room);
    assert_eq!(rig.group.status(rig.clock.now).dropped_for_lagging, 0);
    peers.iter().for_each(|&peer| rig.unstall(peer));
    rig.run_ms(50);
}

fn fill(rig: &mut Rig, author: Peer, first: u32, count: u32) {
    let call = rig.world().schema().call_named("fill").unwrap().id;
    let arguments = game::Fill { first, count }.to_bytes();
    rig.request(author, Action::Call { call, arguments });
}

/// What each of 200 subscribers with full sockets is sent of one transaction.
fn frames_of_one_transaction(
    room: usize,
    query: &dyn Fn(u32) -> String,
    write: &dyn Fn(&mut Rig, Peer),
) -> Vec<Vec<u8>> {
    let mut rig = rig_with_room(room);
    let (author, subscribers) = (rig.join(hello(1, &[])), crowd(&mut rig, 200, query));
    stall(&mut rig, &subscribers);
    write(&mut rig, author);
    expect_all_to_stay(&mut rig, &subscribers, room);
    let offset = rig.world().offset();
    let longest = |subscriber| {
        assert_eq!(rig.heard(subscriber).transactions, [offset]);
        let frames = rig
            .wire(subscriber)
            .frames
            .drain(..)
            .map(|(_, frame)| frame);
        frames.max_by_key(Vec::len).unwrap()
    };
    subscribers.into_iter().map(longest).collect()
}

#[test]
fn a_large_transaction_is_held_once_and_reaches_every_subscriber_as_a_copy_would() {
    let one_long_row =
        |rig: &mut Rig, author| rig.request(author, rig.writing(900, vec![7; 60_000]));
    let many_short_rows = |rig: &mut Rig, author| fill(rig, author, 0, 4000);
    let same = |_| NOTES.to_owned();
    let each_its_own = |n| format!("{NOTES} WHERE id >= {}", n * 4);
    let interleaved = |n: u32| {
        let ids = Vec::from_iter((0..1500).map(|id| (id * 2 + n % 2).to_string()));
        format!("{NOTES} WHERE id IN ({}) OR id >= 3000", ids.join(","))
    };
    let check = |query: &dyn Fn(u32) -> String, write: &dyn Fn(&mut Rig, Peer)| {
        let copies = frames_of_one_transaction(usize::MAX / 2, query, write);
        assert!(copies.iter().map(Vec::len).sum::<usize>() > ROOM);
        assert!(frames_of_one_transaction(ROOM, query, write) == copies);
    };
    check(&same, &one_long_row);
    check(&each_its_own, &one_long_row);
    check(&same, &many_short_rows);
    check(&each_its_own, &many_short_rows);
    check(&interleaved, &many_short_rows);
}

#[test]
fn a_callers_outcome_and_a_goodbye_leave_a_shared_transaction_whole() {
    let mut rig = rig_with_room(ROOM);
    let subscribers = crowd(&mut rig, 100, |_| NOTES.into());
    rig.request(subscribers[0], rig.writing(1, vec![7; 20_000]));
    rig.send(subscribers[0], &ClientMessage::Goodbye);
    rig.run_ms(5);
    assert!(rig.wire(subscribers[0]).closed);
    assert_eq!(rig.heard(subscribers[0]).own_transactions.len(), 1);
}

#[test]
fn the_same_snapshot_is_held_once() {
    let mut rig = rig_with_room(ROOM);
    let author = rig.join(hello(1, &[]));
    (0..10).for_each(|id| rig.write(author, id, 30_000));
    let readers = Vec::from_iter((0..50).map(|_| rig.connect()));
    stall(&mut rig, &readers);
    for (player, &reader) in (100..).zip(&readers) {
        rig.send(reader, &ClientMessage::Hello(hello(player, &[NOTES])));
    }
    expect_all_to_stay(&mut rig, &readers, ROOM);
    for reader in readers {
        let pieces = rig.heard(reader).messages.into_iter().map(|it| match it {
            ServerMessage::Block(_, bytes) => bytes.len(),
            _ => 0,
        });
        assert!((300_000..301_000).contains(&pieces.sum::<usize>()));
    }
}

#[test]
fn the_schema_of_a_publish_is_held_once() {
    let room = 32 << 10;
    let mut rig = rig_with_room(room);
    let players = Vec::from_iter((100..300).map(|player| rig.join(hello(player, &[]))));
    stall(&mut rig, &players);
    rig.run_ms(500);
    rig.publish(native_module(&armoury::first::MODULE).to_vec());
    expect_all_to_stay(&mut rig, &players, room);
    for player in players {
        let heard = rig.heard(player).messages.into_iter();
        let schemas = heard.filter(|it| matches!(it, ServerMessage::Schema { .. }));
        assert_eq!(schemas.count(), 2);
    }
}

#[test]
fn a_burst_of_small_transactions_is_copied_no_faster_than_it_is_written() {
    let mut rig = rig_with_room(ROOM);
    let (author, subscribers) = (
        rig.join(hello(1, &[])),
        crowd(&mut rig, 200, |_| NOTES.into()),
    );
    (0..250).for_each(|byte| rig.request(author, rig.writing(1, vec![byte; 150])));
    rig.run_ms(200);
    for subscriber in subscribers {
        assert_eq!(rig.heard(subscriber).transactions.len(), 250);
        let frames = &rig.wire(subscriber).frames;
        assert!(frames.iter().all(|(_, frame)| frame.len() < ROOM / 200));
    }
}

#[test]
fn a_hot_row_that_outruns_the_group_costs_only_its_subscribers() {
    let mut rig = rig_with_room(ROOM);
    let hot = crowd(&mut rig, 200, |_| format!("{NOTES} WHERE id = 1"));
    let bystander = rig.join(hello(5, &["SELECT * FROM note WHERE id = 2"]));
    // So many callers that their windows hold nothing back.
    let authors = Vec::from_iter((1000..1200).map(|player| rig.join(hello(player, &[]))));
    let mut turns = authors.iter().cycle().zip(0u32..);
    for round in 0..30 {
        assert!(
            rig.heard(bystander).outcomes.len() + 10 >= round,
            "it waits over 1 s"
        );
        rig.request(bystander, rig.writing(2, vec![round as u8]));
        for _ in 0..100 {
            for (&author, n) in turns.by_ref().take(5) {
                rig.request(author, rig.writing(1, vec![n as u8; 100]));
            }
            rig.run_ms(1);
        }
    }
    let closed = hot
        .iter()
        .filter(|&&subscriber| rig.wire(subscriber).closed);
    assert!((1..200).contains(&closed.count()));
    assert!(!rig.wire(bystander).closed && authors.iter().all(|&it| !rig.wire(it).closed));
}

/// 1,000 watch a row that changes 20,000 times a second. Stops when the connection group has closed some.
/// Returns the subscribers, and a bystander whose call is at the end of the backlog.
fn thinned_crowd() -> (Rig, Vec<Peer>, Peer) {
    let mut rig = rig_with_room(4 * ROOM);
    let hot = crowd(&mut rig, 1000, |_| format!("{NOTES} WHERE id = 1"));
    let bystander = rig.join(hello(5, &[]));
    let authors = Vec::from_iter((2000..2200).map(|player| rig.join(hello(player, &[]))));
    for (&author, n) in authors.iter().cycle().zip(0..40_000u32) {
        rig.request(author, rig.writing(1, n.to_le_bytes().into()));
        if n % 20 == 0 {
            rig.run_ms(1);
        }
        if rig.group.status(rig.clock.now).dropped_for_lagging > 0 {
            rig.request(bystander, rig.writing(2, vec![]));
            return (rig, hot, bystander);
        }
    }
    panic!("nobody was closed");
}

#[test]
fn subscribers_that_were_closed_do_not_slow_the_rest_of_the_backlog() {
    let (mut rig, _, bystander) = thinned_crowd();
    rig.run_ms(600);
    assert_eq!(rig.heard(bystander).outcomes.len(), 1);
}

#[test]
fn a_thinned_crowd_is_sent_away_a_few_at_a_time_and_the_rest_miss_nothing() {
    let (mut rig, hot, _) = thinned_crowd();
    let gone = |rig: &mut Rig| hot.iter().filter(|&&it| rig.wire(it).closed).count() as u64;
    assert!(gone(&mut rig) < 50);
    rig.run_ms(1000);
    let dropped = rig.group.status(rig.clock.now).dropped_for_lagging;
    assert!((500..1000).contains(&dropped));
    assert_eq!(gone(&mut rig), dropped);
    for subscriber in hot {
        match rig.heard(subscriber).close_reason().cloned() {
            Some(reason) => assert_eq!(reason, CloseReason::Lagging),
            None => {
                let offsets = &rig.heard(subscriber).transactions;
                assert!(offsets.len() > 1000 && offsets.windows(2).all(|it| it[1] == it[0].next()));
            }
        }
    }
}

#[test]
fn a_newcomer_in_the_slot_of_a_thinned_subscriber_stays_and_gets_the_row() {
    let (mut rig, hot, author) = thinned_crowd();
    let open = Vec::from_iter(hot.into_iter().filter(|&it| !rig.wire(it).closed));
    open.into_iter().for_each(|it| rig.hang_up(it));
    rig.run_ms(1000);
    let newcomers = Vec::from_iter((0..1000).map(|_| rig.connect()));
    for (&newcomer, player) in newcomers.iter().zip(3000..) {
        let query = format!("{NOTES} WHERE id = 1");
        rig.send(newcomer, &ClientMessage::Hello(hello(player, &[&query])));
    }
    rig.run_ms(1000);
    rig.write(author, 1, 10);
    rig.run_ms(100);
    let offset = rig.world().offset();
    for newcomer in newcomers {
        assert!(!rig.wire(newcomer).closed);
        assert_eq!(rig.heard(newcomer).transactions.last(), Some(&offset));
    }
}

/// The thread here gets so little CPU time that a turn takes 100 ms.
#[test]
fn a_starved_group_sends_a_bystanders_heartbeat_before_a_crowds_frames() {
    let mut rig = Rig::new(Config::default());
    crowd(&mut rig, 2000, |_| format!("{NOTES} WHERE id = 1"));
    let (author, bystander) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    let mut heard_at = rig.clock.now;
    for n in 0..60 {
        rig.request(author, rig.writing(1, vec![n]));
        rig.turn();
        if let Some(&(at, _)) = rig.wire(bystander).frames.last() {
            heard_at = heard_at.max(at);
        }
        assert!(
            rig.clock.now.since(heard_at) <= 3 * HEARTBEAT_PERIOD,
            "the heartbeat waits behind the crowd's frames"
        );
        rig.clock.now = rig.clock.now + HEARTBEAT_PERIOD / 5;
    }
}

/// Nine clients that are 100 KB behind nearly fill the room, and a newcomer asks for 400 KB.
fn closes_for_a_snapshot(mut rig: Rig) -> Vec<CloseReason> {
    let author = rig.join(hello(1, &[]));
    (10..20).for_each(|id| rig.write(author, id, 40_000));
    let slow = crowd(&mut rig, 9, |_| format!("{NOTES} WHERE id = 1"));
    stall(&mut rig, &slow);
    (0..100).for_each(|_| rig.write(author, 1, 1000));
    rig.run_ms(2000);
    let newcomer = rig.connect();
    stall(&mut rig, &[newcomer]);
    rig.send(newcomer, &ClientMessage::Hello(hello(2, &[NOTES])));
    rig.run_ms(200);
    assert!(!rig.wire(newcomer).closed);
    Vec::from_iter(
        slow.iter()
            .filter_map(|&it| rig.heard(it).close_reason().cloned()),
    )
}

#[test]
fn those_furthest_behind_make_room_for_a_snapshot() {
    // The share for downloads has no room, and the snapshot is too short to wait for that.
    let rig = Rig::new(Config {
        queued_bytes_max: ROOM,
        downloads: worldkeep_budget::Share::new(1),
        short_read_bytes_max: ROOM,
        ..Config::default()
    });
    assert_eq!(closes_for_a_snapshot(rig), vec![CloseReason::Lagging; 4]);
}

#[test]
fn nobody_is_closed_for_a_snapshot_that_fits_the_share_for_downloads() {
    assert_eq!(closes_for_a_snapshot(rig_with_room(ROOM)), []);
}

#[test]
fn a_socket_that_takes_a_long_frame_bit_by_bit_has_not_stalled() {
    let mut rig = Rig::new(Config::default());
    let (author, readers) = (
        rig.join(hello(1, &[])),
        crowd(&mut rig, 2, |_| NOTES.into()),
    );
    stall(&mut rig, &readers);
    (0..20).for_each(|_| rig.write(author, 1, 60_000));
    for _ in 0..5 {
        rig.run_ms(1000);
        rig.take_some(readers[0]);
    }
    assert_eq!([0, 1].map(|n| rig.wire(readers[n]).closed), [false, true]);
}

/// A client comes back 300 kB behind, over a socket that takes a frame in each period.
/// Returns whether it got it all. Its queries wait meanwhile.
fn catches_up_past_the_bound(period_ms: u64, queries: u32) -> bool {
    let mut rig = rig_with_room(32 << 10);
    let author = rig.join(hello(1, &[]));
    let first = rig.join(hello(2, &[NOTES]));
    let resume = Some(Resume {
        world: WORLD,
        stream: rig.heard(first).welcome().stream,
        acknowledged: 0,
        offset: Some(rig.heard(first).offset),
    });
    rig.hang_up(first);
    (0..10).for_each(|id| rig.write(author, id, 30_000));
    let reader = rig.connect();
    stall(&mut rig, &[reader]);
    let hello = Hello {
        resume,
        ..hello(2, &[NOTES])
    };
    rig.send(reader, &ClientMessage::Hello(hello));
    rig.run_ms(3);
    for ticket in 0..queries {
        let query = Query::new(format!("{NOTES} WHERE id = 99")).bind("unused", vec![0u8; 4000]);
        rig.send(reader, &ClientMessage::Query { ticket, query });
    }
    for _ in 0..20 {
        rig.run_ms(period_ms);
        if rig.wire(reader).closed {
            return false;
        }
        rig.unstall(reader);
        stall(&mut rig, &[reader]);
    }
    rig.heard(reader).transactions.len() == 10
}

#[test]
fn a_reader_that_alone_passes_the_bound_catches_up_unless_it_stalls() {
    assert!(catches_up_past_the_bound(50, 0));
    assert!(catches_up_past_the_bound(50, 3));
    assert!(!catches_up_past_the_bound(1000, 0));
}
