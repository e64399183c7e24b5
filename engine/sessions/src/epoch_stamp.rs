//! Tells which connection a client of release 0.1.0 last had.
//!
//! Two such clients that share a save can give one number to two calls. Neither reads marks, and
//! neither sends a call again that the Welcome counts as run, so it would take the other's outcome.
//! But each repeats its schema's hash in its next Hello, and keeps that out of its save. So the
//! hash that it is sent carries its connection's epoch.

use worldkeep_protocol::{Hello, Resume};
use worldkeep_schema::{Outcome, Reader, Refusal, StreamId, write_varint};
use worldkeep_state::Stream;
use xxhash_rust::xxh3::xxh3_64;

/// Added to the epoch in the stamp of a founder: a client that has had all its stream's connections.
const FOUNDER: u32 = 1 << 31;

/// What the lower half of a hash tells. A stream's first connection has none, so that the clients
/// in one process still share a schema.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EpochStamp {
    value: u32,
    is_founder: bool,
}

impl EpochStamp {
    /// For the connection that this plain Hello opens.
    pub(crate) fn new(hello: &Hello, epoch: u64) -> Option<Self> {
        let resume = hello.resume.as_ref().filter(|_| epoch > 1)?;
        // A save has no offset.
        let is_founder = resume.offset.is_some()
            && (epoch == 2 || u64::from(shown(hello, resume) ^ FOUNDER) == epoch - 1);
        let stamped = epoch as u32 | if is_founder { FOUNDER } else { 0 };
        let value = first_stamp(resume.stream).wrapping_add(stamped);
        Some(EpochStamp { value, is_founder })
    }

    /// The mark of the connection's requests, if not its epoch. A founder's count as from the first
    /// connection: nobody else has given out numbers, so every save that has one has the same call.
    pub(crate) fn mark(self) -> Option<u64> {
        self.is_founder.then_some(1)
    }

    /// Appends the start of an encoded `Schema` message, with this stamp in its hash. Returns how
    /// much of `item` that stands for.
    pub(crate) fn write_schema_start(self, item: &[u8], out: &mut Vec<u8>) -> usize {
        let (header_and_variant, fields) = item.split_at(2);
        let mut fields = Reader::new(fields);
        let hash = fields.varint().expect("the node encoded it");
        out.extend_from_slice(header_and_variant);
        write_varint(out, (hash >> 32 << 32) | u64::from(self.value));
        item.len() - fields.rest().len()
    }
}

/// A new Rust client may start with the hash that a client of another stream was sent.
fn first_stamp(stream: StreamId) -> u32 {
    xxh3_64(&stream.0.to_le_bytes()) as u32
}

/// What was stamped into the Hello's hash. If nothing was, this is far above any epoch.
fn shown(hello: &Hello, resume: &Resume) -> u32 {
    (hello.schema_hash as u32).wrapping_sub(first_stamp(resume.stream))
}

/// The number of the last outcome whose request may be another client's: one from a connection
/// later than the client's own. A client that has only just read a save shows no connection. It can
/// be sure only of the stream's first, since any twin came later.
pub(crate) fn last_outcome_of_another(hello: &Hello, stream: &Stream) -> Option<u64> {
    let resume = hello.resume.as_ref()?;
    // The hash alone proves nothing: a Rust client starts with the newest that any client of its
    // `Config` was sent. One with an offset has been live, and so has been sent its own.
    let has_only_a_save = resume.offset.is_none();
    let own_epoch = Some(u64::from(shown(hello, resume) & !FOUNDER))
        .filter(|epoch| !has_only_a_save && *epoch < stream.epoch())
        .unwrap_or(1);
    let may_be_anothers = |mark| match mark {
        // Nodes of release 0.1.0 wrote it, whichever connection the request came from.
        0 => has_only_a_save && stream.epoch() > 2,
        _ => mark > own_epoch,
    };
    let marked = stream.outcomes().zip(stream.marks_after(0));
    // A cancellation is of the ID, whatever call it was meant for.
    let others = marked.filter(|((_, outcome), mark)| {
        may_be_anothers(*mark) && *outcome != Outcome::Refused(Refusal::Cancelled)
    });
    others.last().map(|((sequence, _), _)| sequence)
}
