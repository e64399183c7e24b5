use crate::rig::{NOTES, Peer, Rig, hello, standing};
use crate::stalls::calling;
use std::time::Duration;
use worldkeep_protocol::{ClientMessage, CloseReason, HEARTBEAT_PERIOD, Query};
use worldkeep_schema::limits::OUTBOX_BYTES_MAX;
use worldkeep_sessions::{CommittedOutput, Config, ViewsConfig};

fn subscribers(rig: &mut Rig, count: u32) -> Vec<Peer> {
    (100..100 + count)
        .map(|player| rig.join(hello(player, &[NOTES])))
        .collect()
}

#[test]
fn within_the_budget_each_transaction_leaves_at_once() {
    let mut rig = Rig::new(Config::default());
    let (author, subscriber) = (rig.join(hello(1, &[])), rig.join(hello(2, &[NOTES])));
    for count in 1..=20 {
        rig.write(author, 1, 8);
        assert_eq!(rig.heard(subscriber).transactions.len(), count);
    }
}

#[test]
fn over_the_budget_frames_grow_and_none_waits_past_the_limit() {
    let hold_max = Duration::from_millis(30);
    for (frames_per_second, frames_expected) in [(11_000, 80..110), (100, 30..36)] {
        let mut rig = Rig::new(Config {
            frames_per_second,
            hold_max,
            ..Config::default()
        });
        let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 100));
        (0..1000).for_each(|_| rig.write(author, 1, 8));
        rig.run_ms(31);
        assert_eq!(rig.heard(author).outcomes.len(), 1000);
        for subscriber in subscribers {
            assert_eq!(rig.heard(subscriber).transactions.len(), 1000);
            let live = &rig.wire(subscriber).frames[2..];
            assert!(
                frames_expected.contains(&live.len()),
                "{} frames",
                live.len()
            );
            let gaps = live.windows(2).map(|pair| pair[1].0.since(pair[0].0));
            assert!(gaps.max().unwrap() <= hold_max + Duration::from_millis(1));
        }
    }
}

#[test]
fn few_frames_leave_at_once_and_many_wait_no_longer_than_a_player_can_see() {
    // 1,000 frames a second for each subscriber would show each transaction at once.
    // A subscriber's place in the queue moves its count by up to a quarter, so the mean is checked too.
    for (count, frames_expected, mean_expected) in [
        (9, 990..1001, 990..1001),
        (30, 225..375, 280..320),
        (100, 68..113, 85..100),
        (700, 66..80, 66..76),
    ] {
        let mut rig = Rig::new(Config {
            frames_at_once_per_second: 10_000,
            frames_per_second: u64::MAX,
            ..Config::default()
        });
        let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, count));
        for number in 1..=1000 {
            rig.write(author, 1, 8);
            assert_eq!(rig.heard(author).outcomes.len(), number);
        }
        rig.run_ms(15);
        let mut total = 0;
        for &subscriber in &subscribers {
            assert_eq!(rig.heard(subscriber).transactions.len(), 1000);
            let frames = rig.wire(subscriber).frames.len() - 2;
            total += frames;
            assert!(frames_expected.contains(&frames), "{frames} for {count}");
        }
        let mean = total / subscribers.len();
        assert!(
            mean_expected.contains(&mean),
            "a mean of {mean} for {count}"
        );
    }
}

#[test]
fn a_stalled_reader_catches_up_with_every_transaction() {
    let mut rig = Rig::new(Config::default());
    let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 2));
    rig.wire(subscribers[0]).stalled = true;
    (0..10_000).for_each(|_| rig.write(author, 1, 40));
    assert_eq!(rig.heard(subscribers[0]).transactions.len(), 1);
    rig.unstall(subscribers[0]);
    rig.run_ms(1);
    assert_eq!(
        rig.heard(subscribers[0]).transactions,
        rig.heard(subscribers[1]).transactions
    );
    assert_eq!(rig.heard(subscribers[0]).transactions.len(), 10_000);
}

#[test]
fn a_reader_past_its_bound_is_dropped_with_the_reason_and_alone() {
    let mut rig = Rig::new(Config::default());
    let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 2));
    rig.wire(subscribers[0]).stalled = true;
    rig.run_ms(3_500);
    (0..300).for_each(|_| rig.write(author, 1, 4000));
    assert_eq!(
        rig.heard(subscribers[0]).close_reason(),
        Some(&CloseReason::Lagging)
    );
    assert_eq!(rig.heard(subscribers[1]).transactions.len(), 300);
    let status = rig.group.status(rig.clock.now);
    assert!((OUTBOX_BYTES_MAX / 4..OUTBOX_BYTES_MAX).contains(&status.outbox_bytes_max));
}

/// Has a reader's socket take one frame in each period while `count` notes of 60 kB are written, one
/// in each gap, and for a minute afterwards. Returns how many it got, and whether it was dropped.
fn read_wide_notes(count: u64, gap_ms: u64, period_ms: u64) -> (u64, bool) {
    let mut rig = Rig::new(Config::default());
    let (author, reader) = (rig.join(hello(1, &[])), rig.join(hello(2, &[NOTES])));
    rig.wire(reader).stalled = true;
    for ms in 0..count * gap_ms + 60_000 {
        match ms % gap_ms == 0 && ms / gap_ms < count {
            true => rig.write(author, 1, 60_000),
            false => rig.run_ms(1),
        }
        if ms % period_ms == 0 && !rig.wire(reader).closed {
            rig.unstall(reader);
            rig.wire(reader).stalled = true;
        }
    }
    let heard = rig.heard(reader);
    let is_dropped = heard.close_reason() == Some(&CloseReason::Lagging);
    (heard.transactions.len() as u64, is_dropped)
}

#[test]
fn a_reader_whose_link_needs_a_while_for_a_burst_is_not_lagging() {
    for period_ms in [1, 50, 500] {
        assert_eq!(read_wide_notes(40, 1, period_ms), (40, false));
    }
}

#[test]
fn a_burst_is_bounded_in_size_in_length_and_by_a_stall() {
    assert!(read_wide_notes(400, 1, 10).1, "24 MB at once");
    assert!(
        read_wide_notes(150, 400, 800).1,
        "twice what the link carries"
    );
    assert!(read_wide_notes(16, 1, 4_000).1, "the socket stalls");
}

#[test]
fn a_large_tick_costs_no_reader_its_patience() {
    let mut rig = Rig::new(Config::default());
    let (author, reader) = (rig.join(hello(0, &[])), rig.join(hello(2, &[NOTES])));
    rig.wire(reader).stalled = true;
    let call = rig.world().schema().call_named("tick").unwrap().id;
    let arguments = Vec::new();
    rig.request(author, worldkeep_protocol::Action::Call { call, arguments });
    rig.run_ms(20_000);
    rig.unstall(reader);
    rig.run_ms(100);
    let heard = rig.heard(reader);
    assert_eq!((heard.transactions.len(), heard.close_reason()), (1, None));
}

#[test]
fn a_burst_in_one_delta_batch_drops_nobody() {
    let mut rig = Rig::new(Config::default());
    let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 10));
    (0..40).for_each(|byte| rig.request(author, rig.writing(1, vec![byte; 60_000])));
    rig.run_ms(100);
    for subscriber in subscribers {
        assert_eq!(rig.heard(subscriber).transactions.len(), 40);
    }
}

#[test]
fn a_small_change_to_a_long_value_is_small() {
    let mut rig = Rig::new(Config::default());
    let (author, mut text) = (rig.join(hello(1, &[])), vec![0; 60_000]);
    rig.request(author, rig.writing(1, text.clone()));
    let overlapping = "SELECT * FROM note WHERE id = 1";
    let readers = [&[NOTES][..], &[NOTES, overlapping]].map(|queries| {
        let reader = rig.connect();
        let hello = ClientMessage::Hello(standing(2, queries));
        rig.send(reader, &hello);
        reader
    });
    rig.run_ms(10);
    text[31_000] = 1;
    rig.request(author, rig.writing(1, text));
    rig.run_ms(10);
    let mut last_frame = |peer| rig.wire(peer).frames.last().unwrap().1.len();
    assert!(readers.into_iter().all(|reader| last_frame(reader) < 24));
    assert_eq!(rig.heard(readers[0]).transactions.len(), 1);
}

#[test]
fn a_reader_that_stays_stalled_is_dropped_however_little_it_holds() {
    let mut rig = Rig::new(Config::default());
    let subscriber = rig.join(hello(1, &[NOTES]));
    rig.wire(subscriber).stalled = true;
    rig.run_ms(29_000);
    assert!(!rig.wire(subscriber).closed);
    rig.run_ms(2_000);
    assert_eq!(
        rig.heard(subscriber).close_reason(),
        Some(&CloseReason::Lagging)
    );
}

#[test]
fn all_outboxes_together_are_bounded() {
    let mut rig = Rig::new(Config {
        queued_bytes_max: 1 << 20,
        ..Config::default()
    });
    let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 11));
    subscribers[1..]
        .iter()
        .for_each(|&subscriber| rig.wire(subscriber).stalled = true);
    (0..300).for_each(|_| rig.write(author, 1, 1000));
    rig.run_ms(300);
    let kept = subscribers[1..]
        .iter()
        .filter(|&&subscriber| !rig.wire(subscriber).closed);
    assert_eq!(kept.count(), 3, "three outboxes of 300 kB fit");
    assert_eq!(rig.heard(subscribers[0]).transactions.len(), 300);
}

#[test]
fn outboxes_follow_the_memory_that_the_node_has_for_them() {
    let mut rig = Rig::new(Config::default());
    let (author, subscribers) = (rig.join(hello(1, &[])), subscribers(&mut rig, 11));
    let (calm, stalled) = (subscribers[0], &subscribers[1..]);
    stalled.iter().for_each(|&it| rig.wire(it).stalled = true);
    (0..300).for_each(|_| rig.write(author, 1, 1000));
    for (memory_bytes, fit) in [(16 << 20, 10), (2 << 20, 3), (1 << 20, 1)] {
        rig.group.set_memory_bytes(memory_bytes);
        rig.run_ms(300);
        let kept = stalled.iter().filter(|&&it| !rig.wire(it).closed);
        assert_eq!(kept.count(), fit, "outboxes of 300 kB in {memory_bytes}");
    }
    rig.write(author, 1, 1000);
    assert_eq!(rig.heard(calm).transactions.len(), 301);
}

#[test]
fn a_snapshot_larger_than_an_outbox_arrives_in_pieces_before_later_transactions() {
    let mut rig = Rig::new(Config::default());
    let author = rig.join(hello(1, &[]));
    (0..100).for_each(|id| rig.write(author, id, 30_000));
    let reader = rig.connect();
    rig.wire(reader).stalled = true;
    rig.send(reader, &ClientMessage::Hello(hello(2, &[NOTES])));
    rig.run_ms(30);
    rig.write(author, 1, 8);
    rig.unstall(reader);
    rig.run_ms(2);
    let heard = rig.heard(reader);
    assert!(heard.has_block());
    assert_eq!(heard.transactions, [rig.world().offset()]);
    let largest = rig
        .wire(reader)
        .frames
        .iter()
        .map(|(_, frame)| frame.len())
        .max();
    assert!(largest.unwrap() < 2 * Config::default().piece_bytes);
}

#[test]
fn a_quiet_client_hears_heartbeats_that_move_its_offset() {
    let mut rig = Rig::new(Config::default());
    let (author, idler) = (rig.join(hello(1, &[])), rig.join(hello(2, &[])));
    rig.write(author, 1, 8);
    rig.run_ms(5_000);
    assert_eq!(rig.heard(idler).offset, rig.world().offset());
    let frames = &rig.wire(idler).frames;
    assert!(frames.len() >= 10);
    assert!(
        frames
            .windows(2)
            .all(|pair| pair[1].0.since(pair[0].0) <= HEARTBEAT_PERIOD)
    );
}

#[test]
fn draining_sends_every_client_elsewhere_and_admits_none() {
    let mut rig = Rig::new(Config::default());
    let mut clients = subscribers(&mut rig, 200);
    rig.group.set_draining(true);
    clients.push(rig.join(hello(1, &[])));
    rig.run_ms(1_000);
    for client in clients {
        assert!(matches!(
            rig.heard(client).close_reason(),
            Some(CloseReason::Unavailable(_))
        ));
    }
}

#[test]
fn draining_ends_though_every_client_has_a_call_under_way() {
    let mut rig = Rig::new(Config::default());
    let clients = subscribers(&mut rig, 200);
    rig.has_primary = false;
    (clients.iter()).for_each(|&client| rig.request(client, rig.writing(1, vec![1])));
    rig.group.set_draining(true);
    rig.run_ms(1_000);
    assert_eq!(rig.group.status(rig.clock.now).connections, 200);
    rig.run_ms(2_000);
    assert_eq!(rig.group.status(rig.clock.now).connections, 0);
}

#[test]
fn waiting_queries_count_toward_the_bound_on_all_clients() {
    let mut rig = Rig::new(Config {
        queued_bytes_max: 1 << 20,
        ..Config::default()
    });
    let query = Query::new(NOTES).bind("unused", vec![0u8; 100_000]);
    let askers = subscribers(&mut rig, 10);
    for &asker in &askers {
        rig.wire(asker).stalled = true;
        for ticket in 0..4 {
            let query = query.clone();
            rig.send(asker, &ClientMessage::Query { ticket, query });
        }
    }
    rig.run_ms(300);
    let kept = askers.iter().filter(|&&asker| !rig.wire(asker).closed);
    assert!((1..=5).contains(&kept.count()), "each holds 200 kB or more");
}

#[test]
fn the_snapshots_that_one_commit_forces_are_bounded_together() {
    let config = Config {
        delta_batch_bytes_max: 64 << 10,
        ..Config::default()
    };
    let views = ViewsConfig {
        commit_work_max: 5,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(config, views);
    let author = rig.join(hello(1, &[]));
    (0..10).for_each(|id| rig.write(author, id, 20_000));
    let once_opened = "SELECT n.* FROM note n JOIN note door ON n.id < door.id WHERE door.id = 10";
    let readers: Vec<Peer> = (2..32)
        .map(|player| rig.join(hello(player, &[once_opened])))
        .collect();
    rig.request(author, rig.writing(10, vec![1]));
    let mut served = 0;
    for _ in 0..100 {
        rig.turn();
        let snapshots = rig.committed.status().snapshots - 1 - readers.len() as u64;
        assert!(
            snapshots - served <= 3,
            "a fourth of 200 kB would pass 512 KiB"
        );
        served = snapshots;
    }
    for reader in readers {
        let heard = rig.heard(reader);
        assert_eq!(
            (heard.close_reason(), heard.offset),
            (None, rig.world().offset())
        );
    }
}

#[test]
fn a_backlog_of_records_is_applied_no_faster_than_the_groups_read() {
    apply_backlog(NOTES, |id| (id, vec![7; 10_000]));
}

#[test]
fn small_records_that_bring_large_rows_into_view_count_as_those_rows() {
    let query = "SELECT n.* FROM note n JOIN note door ON n.text > door.text WHERE door.id = 0";
    apply_backlog(query, |turn| (0, vec![turn as u8 % 2 * 9]));
}

fn apply_backlog(query: &str, note: impl Fn(u32) -> (u32, Vec<u8>)) {
    let mut rig = Rig::new(Config {
        delta_batch_bytes_max: 64 << 10,
        ..Config::default()
    });
    let (author, _subscriber) = (rig.join(hello(1, &[])), rig.join(hello(2, &[query])));
    rig.request(author, rig.writing(100, vec![7; 10_000]));
    rig.run_ms(3);
    rig.unapplied = Some(Vec::new());
    (0..50)
        .map(note)
        .for_each(|(id, text)| rig.request(author, rig.writing(id, text)));
    rig.run_ms(50);
    let records = rig.unapplied.take().unwrap();
    let (mut rest, mut rounds) = (&records[..], 0);
    while !rest.is_empty() {
        rounds += 1;
        let mut unread = Vec::new();
        while let bytes @ 1.. = rig.committed.apply_while_room(rest).unwrap().bytes {
            rest = &rest[bytes..];
            let mut output = CommittedOutput::default();
            rig.committed.poll(rig.clock.now, &mut output);
            unread.extend(output.delta_batch.map(|it| rig.router.finish(it)));
        }
        let (closed, read) = rig.committed.delta_batch_counts();
        assert!((1..=7).contains(&unread.len()), "each holds one note");
        assert!(closed - read >= unread.len() as u64 - 1);
    }
    assert!(
        rounds >= 3,
        "250 kB or more were released in {rounds} rounds"
    );
}

#[test]
fn a_client_that_lags_can_drop_its_query() {
    let mut rig = Rig::new(Config::default());
    let (author, slow) = (rig.join(hello(1, &[])), rig.join(hello(2, &[NOTES])));
    rig.wire(slow).stalled = true;
    (0..5).for_each(|id| rig.write(author, id, 8));
    let (drop, set) = (vec![hello(2, &[NOTES]).queries[0].0], Vec::new());
    rig.send(
        slow,
        &ClientMessage::Change(worldkeep_protocol::QueryChange { drop, set }),
    );
    rig.run_ms(100);
    (5..50).for_each(|id| rig.write(author, id, 8));
    rig.unstall(slow);
    rig.run_ms(100);
    assert_eq!(rig.heard(slow).transactions.len(), 5);
}

/// A reader at 100 Mbit/s watches so many ticks of 6 MB, a tenth of a second apart.
fn close_reason_after_large_ticks(ticks: usize, memory_bytes: usize) -> Option<CloseReason> {
    const BYTES_PER_MILLISECOND: usize = 12_500;
    let mut rig = Rig::new(Config {
        memory_bytes,
        ..Config::default()
    });
    let (author, reader) = (rig.join(hello(0, &[])), rig.join(hello(2, &[NOTES])));
    rig.wire(reader).stalled = true;
    for ms in 0..ticks * 600 {
        if ms % 100 == 0 && ms / 100 < ticks {
            rig.request(author, calling(&rig, "tick", Vec::new()));
        }
        rig.run_ms(1);
        let wire = rig.wire(reader);
        let written: usize = wire.frames.iter().map(|(_, frame)| frame.len()).sum();
        if written <= ms * BYTES_PER_MILLISECOND && !wire.closed {
            rig.unstall(reader);
            rig.wire(reader).stalled = true;
        }
    }
    let heard = rig.heard(reader);
    assert!(heard.transactions.len() == ticks || heard.close_reason().is_some());
    heard.close_reason().cloned()
}

#[test]
fn a_few_large_ticks_in_a_row_close_no_reader() {
    for ticks in [2, 4, 10] {
        assert_eq!(close_reason_after_large_ticks(ticks, usize::MAX), None);
    }
}

#[test]
fn a_burst_keeps_to_half_of_its_groups_room() {
    let reasons = [(2, 64 << 20), (4, 64 << 20), (20, usize::MAX)];
    let reasons = reasons.map(|(ticks, bytes)| close_reason_after_large_ticks(ticks, bytes));
    assert_eq!(
        reasons,
        [None, Some(CloseReason::Lagging), Some(CloseReason::Lagging)]
    );
}
