//! Entries that are whole on this disk, but that damage has cut off from the log.
//!
//! Each piece is a stretch of a log that this voter once held. As soon as the log holds one of its
//! positions, from a peer or from a checkpoint, the rest of it follows, just as a peer's log would.
//! So voters with damage in different places mend each other in turns.

use worldkeep_log::{Entry, Job, Piece, Position};

use crate::context::Context;
use crate::log::ReplicaLog;

#[derive(Default)]
pub(super) struct Stranded {
    pieces: Vec<ReplicaLog>,
    /// The token of the read under way, its piece, and the position that its entries follow.
    reading: Option<(u64, usize, Position)>,
}

impl Stranded {
    pub fn new(pieces: &[Piece]) -> Self {
        let as_log = |piece: &Piece| ReplicaLog::on_disk(piece.base, piece.entries.iter());
        Self {
            pieces: pieces.iter().map(as_log).collect(),
            reading: None,
        }
    }

    /// The default if there are none.
    pub fn end(&self) -> Position {
        (self.pieces.iter().map(ReplicaLog::end).max()).unwrap_or_default()
    }

    pub fn follows(&self, position: Position) -> bool {
        self.pieces.iter().any(|piece| piece.holds(position))
    }

    /// Reads on in a piece that would take `log` further. Returns whether there is one.
    pub fn advance(&mut self, cx: &mut Context, log: &ReplicaLog, committed: u64) -> bool {
        if self.reading.is_some() {
            return true;
        }
        // Once it is back, a piece is part of the log, and a better log may replace it for good.
        self.pieces.retain(|piece| !log.holds(piece.end()));
        let link = |(number, piece): (usize, &ReplicaLog)| {
            let shared = piece.last_shared(log)?;
            (piece.end() > log.end() && shared.index >= committed).then_some((number, shared))
        };
        let Some((piece, after)) = self.pieces.iter().enumerate().find_map(link) else {
            return false;
        };
        if !log.is_congested(&cx.tuning) {
            let (token, first) = (cx.token(), self.pieces[piece].position(after.index + 1));
            self.reading = Some((token, piece, after));
            cx.disk(Job::ReadStranded {
                token,
                first: first.expect("the piece ends past the log"),
                bytes_max: cx.tuning.window_bytes,
            });
        }
        true
    }

    /// Returns the entries to append, if the read was this one's.
    pub fn fetched(
        &mut self,
        log: &ReplicaLog,
        token: u64,
        entries: &[Entry],
    ) -> Option<Vec<Entry>> {
        let (_, piece, after) = self.reading.take_if(|(asked, ..)| *asked == token)?;
        if entries.is_empty() {
            // That entry has been damaged since the start. The rest may follow once a peer supplies it.
            self.pieces[piece].prune(after.index + 1);
        }
        let is_new = |entry: &&Entry| !log.holds(entry.position);
        log.holds(after)
            .then(|| entries.iter().filter(is_new).cloned().collect())
    }
}
