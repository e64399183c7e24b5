//! Predictions, interpolation, expiry, and blocks that keep to a frame's budget.

use crate::frames::Frame;
use crate::harness::{Harness, Hero, Pay, config, hero, heroes};
use std::time::Duration;
use worldkeep_client::schema::{Codec, Outcome, Timestamp};
use worldkeep_client::{Client, Event, Interpolator, Pool, Saved, SocketOptions};

const MS: Duration = Duration::from_millis(1);

fn set_gold(frame: Frame, gold: u32) -> Frame {
    (frame.transaction(1, &[])).update(&heroes(), &hero(1, 0), &hero(1, gold))
}

#[test]
fn a_prediction_lies_above_the_cache_until_its_calls_outcome() {
    let mut harness = Harness::live(config());
    let gold = |client: &Client| client.predicted().get::<Hero>(&1).unwrap().gold;
    for _ in 0..2 {
        let call = harness.client.call(&Pay { amount: 10 }).unwrap();
        (harness.client).predict(call, |rows| rows.update(&1, |it: &mut Hero| it.gold -= 10));
    }
    let mut seen = vec![harness.rows()[0].gold, gold(&harness.client)];
    harness.sent();
    let frame = set_gold(set_gold(Frame::from(10), 500), 490).committed();
    let frame = frame.outcome(2, Outcome::Failed(String::new()));
    let mut look = |client: &mut Client, _: Event<'_>| seen.push(gold(client));
    harness.client.received(harness.now, &frame.0, &mut look);
    assert_eq!(seen, [100, 80, 480, 480, 480, 490]);
}

#[test]
fn a_snapshot_that_may_show_a_call_ends_its_prediction() {
    let mut harness = Harness::live(config());
    for _ in 0..2 {
        // The second call stays unsent.
        harness.sent();
        let call = harness.client.call(&Pay { amount: 10 }).unwrap();
        (harness.client).predict(call, |rows| rows.update(&1, |it: &mut Hero| it.gold -= 10));
    }
    let rows = Frame::default().insert(&heroes(), &hero(1, 90));
    let frame = Frame::from(10).block(11, true, &[heroes()], rows);
    (harness.client).received(
        harness.now,
        &frame.0,
        &mut |_: &mut Client, _: Event<'_>| {},
    );
    assert_eq!(harness.client.predicted().rows::<Hero>(), [hero(1, 80)]);
}

#[test]
fn a_row_glides_between_its_versions() {
    let (mut harness, mut glide) = (Harness::live(config()), Interpolator::<Hero>::new(20 * MS));
    let mut record = |_: &mut Client, event: Event<'_>| {
        if let Event::Update(update) = event {
            glide.record(&update);
        }
    };
    let frame = set_gold(set_gold(Frame::from(10), 200), 360);
    harness.client.received(harness.now, &frame.0, &mut record);
    let gold_at = |ms: u32| glide.at(&1, Timestamp(0) + (ms + 20) * MS, |it| it.gold.into());
    let expected = [100.0, 100.0, 150.0, 200.0, 240.0, 360.0, 360.0];
    assert_eq!([0, 6, 11, 16, 20, 32, 99].map(gold_at), expected.map(Some));
}

#[test]
fn a_saved_call_keeps_its_expiry() {
    let mut first = Harness::live(config());
    (first.client.call_within(&Pay { amount: 1 }, 250 * MS)).unwrap();
    let saved = Saved::from_bytes(&first.client.save().unwrap().to_bytes()).unwrap();
    assert_eq!(
        saved.requests[0].call.as_ref().unwrap().expires,
        Some(Timestamp(250_000))
    );
    let mut config = config();
    config.saved = Some(saved);
    assert_eq!(Harness::live(config).sent(), first.sent());
}

#[test]
fn patience_counts_from_the_call_however_long_ago_the_pool_told_the_time() {
    let (mut pool, client) = (Pool::new().unwrap(), Harness::live(config()).client);
    let id = pool.add(client, SocketOptions::default()).unwrap();
    let client = pool.client_mut(id);
    std::thread::sleep(100 * MS);
    client.call_within(&Pay { amount: 1 }, 250 * MS).unwrap();
    let saved = client.save().unwrap();
    let expires = saved.requests[0].call.as_ref().unwrap().expires;
    assert!(expires >= Some(Timestamp(350_000)), "{expires:?}");
}

#[test]
fn a_large_block_takes_several_polls_and_shows_at_once() {
    for reset in [true, false] {
        let mut harness = Harness::live(config());
        let start = match reset {
            true => Frame::default().insert(&heroes(), &hero(1, 100)),
            false => {
                harness.client.subscribe("SELECT * FROM hero").unwrap();
                harness.sent();
                Frame::default().delete(&heroes(), &hero(2, 0))
            }
        };
        let rows = (1000..6000).fold(start, |rows, id| rows.insert(&heroes(), &hero(id, 1 << 30)));
        let frame = set_gold(Frame::from(10).block(11, reset, &[heroes()], rows), 5);
        let (mut rest, mut sizes) = (Some(frame.0), Vec::new());
        while let Some(frame) = rest {
            let mut note = |_: &mut Client, event: Event<'_>| harness.seen.note(event);
            rest = (harness.client).received_within(harness.now, &frame, &mut note, || true);
            sizes.push((harness.client.offset().0, harness.rows().len()));
        }
        assert!(sizes.len() > 10);
        sizes.dedup();
        assert_eq!(sizes, [(10, 2), (11, 5001), (12, 5001)]);
        let changes = harness.seen.updates.iter().map(|update| update.2.len());
        assert_eq!(Vec::from_iter(changes), [5001, 1]);
    }
}

#[test]
fn a_packed_frame_takes_several_polls_and_its_bytes_count_once() {
    use worldkeep_protocol::packed::{Layouts, Packer, Room};
    let mut harness = Harness::live(config());
    let frame = (0..500).fold(Frame::from(10), |frame, at| set_gold(frame, 5 + at % 2));
    let (layouts, room) = (Layouts::new(&[heroes()]), &mut Room::default());
    let packed = Packer::default().pack(&frame.0, &layouts, room);
    let bytes = harness.client.bytes_received() + packed.len() as u64;
    let (mut rest, mut offsets) = (Some(packed.to_vec()), Vec::new());
    while let Some(frame) = rest {
        let mut note = |_: &mut Client, event: Event<'_>| harness.seen.note(event);
        rest = (harness.client).received_within(harness.now, &frame, &mut note, || true);
        offsets.push(harness.client.offset().0);
        assert_eq!(harness.client.bytes_received(), bytes);
    }
    assert_eq!(offsets, Vec::from_iter(11..=510));
}
