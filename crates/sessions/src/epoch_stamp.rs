//! Tells which connection a client of release 0.1.0 last had.
//!
//! Two such clients that share a save can give one number to two calls. Neither reads marks, and
//! neither sends a call again that the Welcome counts as run, so it would take the other's outcome.
//! But each repeats its schema's hash in its next Hello, and keeps that out of its save. So the
//! hash that it is sent carries its connection's epoch.

use worldkeep_protocol::Hello;
use worldkeep_schema::{Outcome, Reader, Refusal, StreamId, write_varint};
use worldkeep_state::Stream;
use xxhash_rust::xxh3::xxh3_64;

/// The lower half of a hash. A stream's first connection has none, so that the clients in one
/// process still share a schema.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EpochStamp(u32);

impl EpochStamp {
    pub(crate) fn new(stream: StreamId, epoch: u64) -> Option<Self> {
        (epoch > 1).then(|| EpochStamp(first_stamp(stream).wrapping_add(epoch as u32)))
    }

    /// Appends the start of an encoded `Schema` message, with this stamp in its hash. Returns how
    /// much of `item` that stands for.
    pub(crate) fn write_schema_start(self, item: &[u8], out: &mut Vec<u8>) -> usize {
        let (header_and_variant, fields) = item.split_at(2);
        let mut fields = Reader::new(fields);
        let hash = fields.varint().expect("the node encoded it");
        out.extend_from_slice(header_and_variant);
        write_varint(out, without_stamp(hash) | u64::from(self.0));
        item.len() - fields.rest().len()
    }
}

pub(crate) fn without_stamp(hash: u64) -> u64 {
    hash >> 32 << 32
}

/// A new Rust client may start with the hash that a client of another stream was sent.
fn first_stamp(stream: StreamId) -> u32 {
    xxh3_64(&stream.0.to_le_bytes()) as u32
}

/// The number of the last outcome whose request came from a connection later than the client's own.
/// A client that has only just read a save shows no connection, and is trusted: its Hello is the same
/// whether it made those requests or a twin did, and a lone client is promised their outcomes.
pub(crate) fn last_outcome_of_another(hello: &Hello, stream: &Stream) -> Option<u64> {
    let resume = hello.resume.as_ref().filter(|_| hello.schema_hash != 0)?;
    let stamped = (hello.schema_hash as u32).wrapping_sub(first_stamp(resume.stream));
    let own_epoch = Some(u64::from(stamped))
        .filter(|epoch| *epoch < stream.epoch())
        .or(resume.offset.map(|_| 1))?;
    let marked = stream.outcomes().zip(stream.marks_after(0));
    // A cancellation is of the ID, whatever call it was meant for.
    let others = marked.filter(|((_, outcome), mark)| {
        *mark > own_epoch && *outcome != Outcome::Refused(Refusal::Cancelled)
    });
    others.last().map(|((sequence, _), _)| sequence)
}
