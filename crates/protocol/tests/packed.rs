//! Packed frames give back the plain bytes, are smaller, and cannot harm a client.

mod traffic;

use traffic::{Script, Traffic};
use worldkeep_protocol::packed::{Layouts, PLAIN_BYTES_MAX, Packer, Room, UnpackError, Unpacker};
use worldkeep_protocol::{Block, Features, Millis, Parts, ServerMessage, ops};
use worldkeep_schema::{Codec, Offset, Reader, TableId, Type};

fn pack(traffic: &Traffic) -> Vec<Vec<u8>> {
    pack_for(Features::WHOLE_COUNTS, traffic);
    pack_for(Features::PACKED, traffic)
}

/// Checks that each message unpacks to its frame.
fn pack_for(features: Features, Traffic { shapes, frames }: &Traffic) -> Vec<Vec<u8>> {
    let (mut packer, (mut unpacker, mut room)) =
        (Packer::new(features), <(Unpacker, Room)>::default());
    let layouts = Layouts::new(shapes);
    let each = |frame: &Vec<u8>| {
        let message = packer.pack(frame, &layouts, &mut room).to_vec();
        assert_eq!(unpacker.unpack(&message, &mut room), Ok(&frame[..]));
        message
    };
    frames.iter().map(each).collect()
}

/// Frames of ten transactions, each of which changes the second column of one of `rows` rows.
fn updates<V: Codec>(key: Type, value: Type, rows: u32, mut next: impl FnMut() -> V) -> Traffic {
    let (mut script, mut random) = (Script::default(), fastrand::Rng::with_seed(1));
    script.add_table(1, &[key.clone(), value], &[0]);
    for count in 0..20_000_u32 {
        if count % 10 == 0 {
            script.start_frame();
        }
        let key = match (&key, random.u32(..rows)) {
            (Type::String, row) => format!("the long name of the row {row}").to_bytes(),
            (_, row) => row.to_bytes(),
        };
        let [old, new] = [(); 2].map(|()| [key.clone(), next().to_bytes()].concat());
        script.transaction(500, 8, &count.to_le_bytes());
        script.change(0, Some(&old), Some(&new));
    }
    script.traffic
}

fn write_block(script: &mut Script, reset: bool, rows: Vec<u8>) {
    script.offset = 9;
    let block = Block {
        offset: Offset(9),
        time: Millis(9),
        reset,
        has_all_events: false,
        shapes: script.traffic.shapes.clone(),
    };
    let frame = script.traffic.frames.last_mut().unwrap();
    ops::write_message(frame, &ServerMessage::Block(block, rows));
}

fn share_left(traffic: &Traffic) -> f64 {
    pack(traffic).concat().len() as f64 / traffic.frames.concat().len() as f64
}

#[test]
fn any_frames_come_back_as_they_were() {
    for seed in 0..60 {
        pack(&traffic::random(seed, 200));
    }
}

#[test]
fn so_they_do_with_other_tables_layouts_and_with_bytes_that_are_no_items() {
    for seed in 0..200 {
        let (mut traffic, mut random) = (traffic::random(seed, 20), fastrand::Rng::with_seed(seed));
        traffic.shapes = traffic::random(seed / 2 * 2, 0).shapes;
        for frame in traffic.frames.iter_mut().filter(|it| it.len() > 8) {
            let mut items = frame.split_off(8);
            traffic::damage(&mut items, &mut random);
            frame.extend(items);
        }
        pack(&traffic);
    }
}

#[test]
fn heads_and_long_keys_cost_little_once_they_have_been_seen() {
    let mut random = fastrand::Rng::with_seed(2);
    let short = share_left(&updates(Type::U32, Type::U8, 100, || random.u8(..)));
    let long = share_left(&updates(Type::String, Type::U8, 100, || random.u8(..)));
    assert!(short < 0.4 && long < 0.16, "{short} and {long}");
}

#[test]
fn more_rows_than_there_are_patterns_still_take_no_more_bytes() {
    let mut random = fastrand::Rng::with_seed(3);
    for key in [Type::U32, Type::String] {
        let noise = || f64::from_bits(random.u64(..));
        let share = share_left(&updates(key, Type::F64, 1 << 30, noise));
        assert!(share < 1.0, "{share}");
    }
}

#[test]
fn the_length_does_not_tell_whether_two_texts_agree() {
    let lengths = |letters: u8| {
        let (mut random, mut is_new) = (fastrand::Rng::with_seed(4), true);
        let text = || {
            is_new = !is_new;
            let rest = (0..9).map(|_| char::from(b'a' + random.u8(..letters)));
            format!("{}{}", u8::from(is_new), String::from_iter(rest))
        };
        Vec::from_iter(
            pack(&updates(Type::U32, Type::String, 3, text))
                .iter()
                .map(Vec::len),
        )
    };
    assert_eq!(lengths(1), lengths(26));
}

#[test]
fn the_rows_that_answer_a_change_of_queries_are_packed() {
    let (mut script, mut rows) = (Script::default(), Vec::new());
    script.add_table(1, &[Type::U8, Type::U64], &[0]);
    script.start_frame();
    (0..=u8::MAX).for_each(|id| ops::write_insert(&mut rows, TableId(1), &[id, 7]));
    write_block(&mut script, false, rows);
    assert!(share_left(&script.traffic) < 0.5);
}

#[test]
fn parts_and_long_frames_go_as_they_are() {
    let mut traffic = updates(Type::U32, Type::U8, 1, || 0_u8);
    let first = traffic.frames[0].clone();
    let long = [&first[..1], &first[1..].repeat(PLAIN_BYTES_MAX / 10)].concat();
    let parts = [false, true].map(|is_last| [&Parts::prefix(is_last), &first[..]].concat());
    traffic.frames = parts.into_iter().chain([long]).collect();
    assert_eq!(pack(&traffic), traffic.frames);
}

#[test]
fn a_row_that_is_taken_for_a_head_does_not_make_a_young_worlds_plain_frame_look_packed() {
    let mut script = Script::default();
    script.add_table(1, &[Type::U8, Type::U8, Type::U16, Type::U8], &[0]);
    script.start_frame();
    script.transaction(5, 0, &[]);
    script.change(0, None, Some(&(1_u8, 0_u8, 300_u16, 0_u8).to_bytes()));
    script.start_frame();
    script.traffic.shapes[0].columns.truncate(1);
    assert_eq!(pack(&script.traffic)[1], [5]);
}

#[test]
fn a_missing_or_doubled_frame_is_noticed_whatever_its_offsets() {
    for advance in [1, 128, 5000] {
        let mut script = Script::default();
        script.add_table(1, &[Type::U8], &[0]);
        for id in 0..128 {
            script.start_frame();
            script.transaction(advance, 0, &[]);
            script.change(0, None, Some(&[id]));
        }
        let (mut unpacker, room) = (Unpacker::default(), &mut Room::default());
        let messages = pack(&script.traffic);
        let from = |frame: &[u8]| Reader::new(frame).varint();
        for (next, plain) in messages.iter().zip(&script.traffic.frames) {
            for other in messages.iter().filter(|&it| !std::ptr::eq(it, next)) {
                match unpacker.clone().unpack(other, room) {
                    // Before short starts are allowed, it is a plain frame that leaves a gap.
                    Ok(frame) => assert!(frame == other && from(frame) != from(plain)),
                    Err(error) => assert_eq!(error, UnpackError::Gap),
                }
            }
            unpacker.unpack(next, room).unwrap();
        }
    }
}

#[test]
fn a_run_of_missing_frames_is_noticed_whatever_its_length() {
    let (mut unpacker, room) = (Unpacker::default(), &mut Room::default());
    let messages = pack_for(Features::WHOLE_COUNTS, &traffic::inserts(70_000));
    for message in &messages[..50] {
        unpacker.unpack(message, room).unwrap();
    }
    for (message, lost) in messages[51..].iter().zip(1..) {
        let next = unpacker.clone().unpack(message, room);
        assert_eq!(
            next,
            Err(UnpackError::Gap),
            "the loss of {lost} frames is not noticed"
        );
    }
}

#[test]
fn a_snapshot_may_take_the_offset_back_to_where_plain_frames_look_packed() {
    let mut script = Script::default();
    script.add_table(1, &[Type::U8], &[0]);
    script.offset = 5000;
    script.start_frame();
    write_block(&mut script, true, Vec::new());
    script.transaction(1, 0, &[]);
    script.change(0, None, Some(&[1]));
    script.start_frame();
    assert_eq!(pack(&script.traffic)[1], [10]);
}

#[test]
fn a_few_bytes_cannot_stand_for_many() {
    let mut script = Script::default();
    script.add_table(1, &[Type::U8], &[0]);
    script.start_frame();
    script.change(0, None, Some(&[0]));
    let (mut unpacker, room) = (Unpacker::default(), &mut Room::default());
    unpacker.unpack(&pack(&script.traffic)[0], room).unwrap();
    // Each of these bytes repeats the operation four times.
    let repeats = |frame, count| [&[0x83, 0, 0, frame][..], &vec![0xaa; count]].concat();
    assert_eq!(
        unpacker.unpack(&repeats(1, 2), room).map(<[u8]>::len),
        Ok(17)
    );
    assert_eq!(
        unpacker.unpack(&repeats(2, 9000), room),
        Err(UnpackError::TooLarge)
    );
}

#[test]
fn damaged_frames_never_panic() {
    let (mut refused, room) = (0, &mut Room::default());
    for seed in 0..100 {
        let (mut unpacker, mut random) = (Unpacker::default(), fastrand::Rng::with_seed(seed));
        for message in pack(&traffic::random(seed, 20)) {
            for _ in 0..20 {
                let mut damaged = message.clone();
                traffic::damage(&mut damaged, &mut random);
                refused += usize::from(unpacker.clone().unpack(&damaged, room).is_err());
            }
            unpacker.unpack(&message, room).unwrap();
        }
    }
    assert!(refused > 10_000, "{refused}");
}
