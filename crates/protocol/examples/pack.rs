//! Packs one connection's frames as a node would, for the benchmarks of the other SDKs.
//! On standard input and on standard output, each frame follows its length as a varint.

use std::io::{Read, Write};
use worldkeep_protocol::ServerMessage;
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_protocol::packed::{Layouts, Packer, Room};
use worldkeep_schema::{Reader, write_bytes};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    std::io::stdin().read_to_end(&mut input)?;
    let (mut packer, mut layouts, mut room) = <(Packer, Layouts, Room)>::default();
    let mut frames = Reader::new(&input);
    while !frames.is_empty() {
        let frame = frames.bytes()?;
        let mut items = Reader::new(frame);
        items.varint()?;
        while let Ok(Item::Message(message)) = read_item(&mut items) {
            if let ServerMessage::Block(block, _) = *message {
                layouts = Layouts::new(&block.shapes);
            }
        }
        write_bytes(&mut output, packer.pack(frame, &layouts, &mut room));
    }
    Ok(std::io::stdout().write_all(&output)?)
}
