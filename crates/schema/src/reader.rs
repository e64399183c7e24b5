//! A cursor over bytes that may come from anyone. It never panics and never allocates.

use crate::short::join_sevens;

/// Bounds the stack that a recursive message can use. Each level of a type takes one.
const NESTING_MAX: u8 = 64;
const UNLIMITED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("the data ends in the middle of a value")]
    Truncated,
    #[error("bytes are left over after the last value")]
    TrailingBytes,
    #[error("an integer is out of range or not in its shortest form")]
    BadInteger,
    #[error("a string is not UTF-8")]
    BadString,
    #[error("there is no variant number {0}")]
    UnknownVariant(u64),
    #[error("a patch names a column that does not exist")]
    UnknownColumn,
    #[error("values are nested too deeply")]
    TooDeep,
    #[error("it would take too much memory")]
    TooLarge,
    #[error("it was written in another type")]
    OtherType,
}

#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
    nesting: u8,
    /// How many more bytes of memory lists and boxes may take.
    room: u32,
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader {
            rest: bytes,
            nesting: 0,
            room: UNLIMITED,
        }
    }

    /// A reader of other bytes, which goes on at this one's depth.
    pub(crate) fn over<'b>(&self, bytes: &'b [u8]) -> Reader<'b> {
        Reader {
            rest: bytes,
            nesting: self.nesting,
            room: self.room,
        }
    }

    /// Runs `read`, and also returns about how much memory its value takes. One byte of input can
    /// become dozens, so lists and boxes may take no more than `room` bytes.
    pub fn within<T>(
        &mut self,
        room: u32,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<(T, usize), DecodeError> {
        let (start, outer_room) = (self.rest, std::mem::replace(&mut self.room, room));
        let value = read(self);
        let taken = room - std::mem::replace(&mut self.room, outer_room);
        Ok((value?, self.read_since(start).len() + taken as usize))
    }

    /// Comes before memory is allocated for a value.
    #[inline]
    pub(crate) fn take_room(&mut self, bytes: usize) -> Result<(), DecodeError> {
        if self.room != UNLIMITED {
            let left = (self.room as usize).checked_sub(bytes);
            self.room = left.ok_or(DecodeError::TooLarge)? as u32;
        }
        Ok(())
    }

    /// The bytes not read yet.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Fails unless everything was read.
    #[inline]
    pub fn finish(&self) -> Result<(), DecodeError> {
        self.is_empty()
            .then_some(())
            .ok_or(DecodeError::TrailingBytes)
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, DecodeError> {
        let (&first, rest) = self.rest.split_first().ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(first)
    }

    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], DecodeError> {
        let (taken, rest) = (self.rest.split_at_checked(count)).ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(taken)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (&taken, rest) = self
            .rest
            .split_first_chunk()
            .ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(taken)
    }

    /// An unsigned LEB128 number in its shortest form.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, DecodeError> {
        let low = |byte: u8| u64::from(byte & 0x7f);
        let value;
        (value, self.rest) = match *self.rest {
            [a @ 0..0x80, ref rest @ ..] => (a.into(), rest),
            [a, b @ 1..0x80, ref rest @ ..] => (low(a) | low(b) << 7, rest),
            [a, b @ 0x80..=0xff, c @ 1..0x80, ref rest @ ..] => {
                (low(a) | low(b) << 7 | low(c) << 14, rest)
            }
            _ => match long_varint(self.rest) {
                TRUNCATED => return Err(DecodeError::Truncated),
                (_, 0) => return Err(DecodeError::BadInteger),
                (value, length) => (value, self.rest.get(length..).unwrap_or_default()),
            },
        };
        Ok(value)
    }

    /// A list's length. Every element takes a byte or more, so a longer list cannot follow.
    #[inline]
    pub fn length(&mut self) -> Result<usize, DecodeError> {
        let length = usize::try_from(self.varint()?).ok();
        (length.filter(|&length| length <= self.rest.len())).ok_or(DecodeError::Truncated)
    }

    /// A length, then that many bytes.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.length()?;
        self.take(length)
    }

    #[inline]
    pub fn str(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.bytes()?).or(Err(DecodeError::BadString))
    }

    /// The bytes that `read` consumes.
    #[inline]
    pub fn span(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<(), DecodeError>,
    ) -> Result<&'a [u8], DecodeError> {
        let start = self.rest;
        read(self)?;
        Ok(self.read_since(start))
    }

    /// The bytes that have been read since [`Reader::rest`] gave `start`.
    #[inline]
    pub fn read_since(&self, start: &'a [u8]) -> &'a [u8] {
        &start[..start.len() - self.rest.len()]
    }

    /// Runs `read` one level deeper.
    #[inline]
    pub fn nested<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        if self.nesting == NESTING_MAX {
            return Err(DecodeError::TooDeep);
        }
        self.nesting += 1;
        let value = read(self);
        self.nesting -= 1;
        value
    }
}

/// What [`long_varint`] returns for no number. A `Result` would not fit in two registers.
const TRUNCATED: (u64, usize) = (0, 0);
const BAD_INTEGER: (u64, usize) = (1, 0);

/// A number whose first byte is not its last, and its length.
#[inline(never)]
fn long_varint(bytes: &[u8]) -> (u64, usize) {
    // Near the end of the input, two halves that overlap make the word.
    let half = |half: &[u8; 4]| u64::from(u32::from_le_bytes(*half));
    let word = match (
        bytes.first_chunk(),
        bytes.first_chunk().zip(bytes.last_chunk()),
    ) {
        (Some(&word), _) => u64::from_le_bytes(word),
        (_, Some((low, high))) => half(low) | half(high) << (8 * (bytes.len() - 4)),
        _ => 0,
    };
    let ends = !word & 0x8080_8080_8080_8080;
    // Its bytes, up to the first that ends it.
    let own = ends ^ ends.wrapping_sub(1);
    // A last byte of 0 is either past the input, or no part of the shortest form.
    if ends != 0 && word & own > own >> 8 {
        return (
            join_sevens(word & own),
            ends.trailing_zeros() as usize / 8 + 1,
        );
    }
    let mut value = 0;
    for (position, &byte) in bytes.iter().enumerate() {
        if byte == 0 || (position == 9 && byte > 1) {
            return BAD_INTEGER;
        }
        value |= u64::from(byte & 0x7f) << (7 * position);
        if byte < 0x80 {
            return (value, position + 1);
        }
    }
    TRUNCATED
}
