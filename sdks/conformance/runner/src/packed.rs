//! Prints packed frames and how Rust unpacks them, so that the other SDKs can be held to it.
//!
//! A line is one connection. Each of its words is a message in hex, `>`, and then the plain frame, or `!` if the
//! message must be refused. Most lines end with a message that was damaged.

#[path = "../../../../crates/protocol/tests/traffic/mod.rs"]
mod traffic;

use worldkeep_protocol::Features;
use worldkeep_protocol::packed::{Layouts, Packer, Room, Unpacker};

/// JavaScript refuses a higher offset, which no world will reach.
const OFFSET_MAX: u64 = (1 << 53) - 1;

pub fn print() {
    let room = &mut Room::default();
    for seed in 0..2000 {
        let is_long = seed % 100 == 0;
        let traffic = traffic::random(seed, if is_long { 200 } else { 3 });
        let features = if seed % 3 == 0 {
            Features::PACKED
        } else {
            Features::OFFERED
        };
        let (layouts, mut packer) = (Layouts::new(&traffic.shapes), Packer::new(features));
        let pack = |frame: &Vec<u8>| packer.pack(frame, &layouts, room).to_vec();
        let mut messages = Vec::from_iter(traffic.frames.iter().map(pack));
        if let Some(last) = messages.last_mut().filter(|_| !is_long) {
            traffic::damage(last, &mut fastrand::Rng::with_seed(seed));
        }
        print_line(&messages, room);
    }
    // The last of each comes after a run of missing frames.
    let traffic = traffic::inserts(17_000);
    let (layouts, mut packer) = (
        Layouts::new(&traffic.shapes),
        Packer::new(Features::OFFERED),
    );
    let messages = Vec::from_iter(
        traffic
            .frames
            .iter()
            .map(|it| packer.pack(it, &layouts, room).to_vec()),
    );
    for before in [50, 16_500] {
        print_line(
            &[&messages[..before], &messages[before + 128..][..1]].concat(),
            room,
        );
    }
}

fn print_line(messages: &[Vec<u8>], room: &mut Room) {
    let mut unpacker = Unpacker::default();
    let word = |message: &Vec<u8>| {
        let plain = unpacker.unpack(message, room);
        let from = plain.map(|plain| worldkeep_schema::Reader::new(plain).varint());
        let plain = plain.map_or("!".into(), hex::encode);
        (!matches!(from, Ok(Ok(OFFSET_MAX..)))).then(|| format!("{}>{plain}", hex::encode(message)))
    };
    println!(
        "{}",
        Vec::from_iter(messages.iter().filter_map(word)).join(" ")
    );
}
