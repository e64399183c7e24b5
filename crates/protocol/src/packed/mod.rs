//! Packed frames: the bytes of a plain frame, in fewer bits.
//!
//! A connection's [`Packer`] and [`Unpacker`] remember the same few things about its earlier frames:
//! how the heads of transactions advance, and **patterns**, which are row operations with holes.
//! An operation that fits a pattern is sent as the pattern's number and the bits for its holes.
//!
//! Unpacking gives back exactly the plain bytes, and needs no shape and no cache. Packing reads only
//! what this client is sent, so the result cannot depend on a row that is hidden from it.
//! `docs/internals/packed-frames.md` is the specification, and `journal/packed-frames.md` has the other designs.

mod bits;
mod heads;
mod items;
mod learner;
mod pack;
mod patterns;
mod processor;
mod unpack;

pub use bits::Room;
pub use items::Layouts;
pub use pack::Packer;
pub use unpack::{UnpackError, Unpacker};

/// No packed frame stands for more. A longer one would keep a session thread from its other clients.
pub const PLAIN_BYTES_MAX: usize = 8 << 10;

/// Starts a packed frame that names its offset. Like a part's prefix, it is no varint's shortest form.
const PREFIX: [u8; 2] = [0x83, 0];
/// In its place on a connection with [whole counts](crate::Features::WHOLE_COUNTS).
const WHOLE_COUNT_PREFIX: [u8; 2] = [0x84, 0];
/// From this offset on, no plain frame starts with a byte below it. So a packed one may.
const SHORT_START_MIN: u64 = 0x80;

/// The numbers of the actions. Each pattern's own follow.
mod action {
    pub const COPY: u32 = 0;
    pub const TAG_LENGTH: u32 = 1;
    pub const FORGET: u32 = 2;
    pub const NEW: u32 = 3;
    pub const NEW_LIKE: u32 = 4;
    pub const CHANGE: u32 = 5;
    pub const FILL: u32 = 6;
}

/// What both ends know.
#[derive(Clone, Debug, Default)]
struct Memory {
    /// Where the last packed frame ended, as far as its heads tell.
    offset: u64,
    /// Whether a packed frame has named a high enough offset. `offset` cannot tell, since a packer with
    /// the wrong layouts may take any bytes for a head.
    has_short_starts: bool,
    /// Of packed frames. Each one repeats it, so that a client notices if one is missing or doubled.
    count: u64,
    has_whole_counts: bool,
    heads: heads::Heads,
    patterns: patterns::Patterns,
    last_pattern: u16,
    actions: bits::Scale,
    lengths: bits::Scale,
}

impl Memory {
    /// The byte that every packed frame has, and the rest of a whole count.
    #[inline(always)]
    fn split_count(&self) -> (u8, Option<u64>) {
        let rest = self
            .has_whole_counts
            .then_some(self.count / SHORT_START_MIN);
        ((self.count % SHORT_START_MIN) as u8, rest)
    }
}
