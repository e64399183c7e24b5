//! What packing saves of a delivery's bytes, and what it costs at each end.
//!
//!     cargo bench -p worldkeep-protocol --bench frames -- [FILE...]
//!
//! A file has further traffic to try: an encoded `Vec<Traffic>`.

mod games;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/traffic/mod.rs"]
mod traffic;

use std::hint::black_box;
use std::time::Instant;
use traffic::Traffic;
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_protocol::packed::{Layouts, Packer, Room, Unpacker};
use worldkeep_schema::{Codec, DecodeError, Reader};

const PLAYERS: u64 = 40;

fn count_deliveries(Traffic { shapes, frames }: &Traffic) -> Result<usize, DecodeError> {
    let layouts = Vec::from_iter(shapes.iter().map(|shape| (shape.table, shape.layout())));
    let layout = |id| &layouts.iter().find(|it| it.0 == id).expect("a shape").1;
    let mut count = 0;
    for mut frame in frames.iter().map(|frame| Reader::new(frame)) {
        frame.varint()?;
        while !frame.is_empty() {
            match read_item(&mut frame)? {
                Item::Transaction { .. } => count += 1,
                Item::Insert(id) | Item::Event(id) => _ = layout(id).read_row(&mut frame)?,
                Item::Delete(id) => _ = layout(id).read_key(&mut frame)?,
                Item::Update(id) => {
                    layout(id).read_key(&mut frame)?;
                    layout(id).skip_patch(&mut frame)?;
                }
                _ => {}
            }
        }
    }
    Ok(count)
}

/// The quickest of five runs, in nanoseconds. One player's frames follow each other, so nothing waits for memory.
fn time<S>(
    start: impl Fn() -> S,
    messages: &[Vec<u8>],
    mut each: impl FnMut(&mut S, &[u8]),
) -> usize {
    let run = |_| {
        let (mut state, started) = (start(), Instant::now());
        (messages.iter()).for_each(|message| each(&mut state, message));
        started.elapsed().as_nanos() as usize
    };
    (0..5).map(run).min().unwrap_or_default()
}

fn measure(Traffic { shapes, frames }: &Traffic) -> [(&'static str, usize, &'static str); 4] {
    let (layouts, room) = (Layouts::new(shapes), &mut Room::default());
    let (mut packer, mut unpacker, mut packed) =
        (Packer::default(), Unpacker::default(), Vec::new());
    for frame in frames {
        let message = packer.pack(frame, &layouts, room).to_vec();
        assert_eq!(unpacker.unpack(&message, room), Ok(&frame[..]));
        packed.push(message);
    }
    let packing = time(Packer::default, frames, |packer, frame| {
        black_box(packer.pack(frame, &layouts, room));
    });
    let unpacking = time(Unpacker::default, &packed, |unpacker, message| {
        _ = black_box(unpacker.unpack(message, room));
    });
    [
        ("plain", frames.concat().len(), "bytes"),
        ("packed", packed.concat().len(), "bytes"),
        ("packing", packing, "ns"),
        ("unpacking", unpacking, "ns"),
    ]
}

fn report(game: &str, players: Vec<Traffic>) {
    let deliveries = players.iter().map(count_deliveries);
    let deliveries = deliveries.sum::<Result<usize, _>>().expect("whole items");
    let figures = Vec::from_iter(players.iter().map(measure));
    for (at, (name, _, unit)) in figures[0].iter().enumerate() {
        let value = figures.iter().map(|it| it[at].1).sum::<usize>() as f64 / deliveries as f64;
        println!(
            r#"{{"name": "frames/{game}/{name}", "value": {value:.2}, "unit": "{unit}/delivery"}}"#
        );
    }
}

fn main() {
    report("grid", (0..PLAYERS).map(games::grid).collect());
    report("swarm", (0..PLAYERS).map(games::swarm).collect());
    report("arena", (0..PLAYERS).map(games::arena).collect());
    for path in std::env::args().skip(1).filter(|it| !it.starts_with('-')) {
        let bytes = std::fs::read(&path).expect("a file");
        report(&path, Codec::from_bytes(&bytes).expect("encoded traffic"));
    }
}
