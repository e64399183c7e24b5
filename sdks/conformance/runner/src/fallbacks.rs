//! Waits until a node's clients know where to go if it is lost.

use crate::adapter::PATIENCE;
use anyhow::{Result, ensure};
use std::time::Instant;
use worldkeep_admin::LocalCluster;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{ClientMessage, Features, Hello, PATH, ServerMessage};
use worldkeep_schema::{Codec, Reader};

/// They take over two seconds, in which every node greets every voter twice.
const HEARTBEATS: usize = 7;

/// It watches as a client of its own, which is told no sooner than those that came before.
pub fn await_fallbacks(cluster: &LocalCluster, node: usize) -> Result<()> {
    let (mut socket, _) = tungstenite::connect(format!("ws://{}{PATH}", cluster.address(node)))?;
    let hello = Hello {
        features: Features::FALLBACKS,
        ..Hello::new(cluster.player_token("watcher of fallbacks"))
    };
    socket.send(ClientMessage::Hello(hello).to_bytes().into())?;
    let (started, mut frames_since) = (Instant::now(), None);
    while frames_since < Some(HEARTBEATS) {
        ensure!(started.elapsed() < PATIENCE, "the node named no fallback");
        let frame = socket.read()?.into_data();
        frames_since = frames_since.map(|it| it + 1);
        let mut reader = Reader::new(&frame);
        reader.varint()?;
        while !reader.is_empty() {
            if let Item::Message(message) = ops::read_item(&mut reader)?
                && let ServerMessage::Fallback(_) = *message
            {
                frames_since.get_or_insert(0);
            }
        }
    }
    Ok(())
}
