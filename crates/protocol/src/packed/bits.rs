//! Bits, lowest first, and numbers whose code follows their usual size.

use worldkeep_schema::DecodeError;

#[inline(always)]
pub fn bit_length(value: u32) -> u32 {
    (2 * u64::from(value) + 1).ilog2()
}

/// Eight times the bit length of a series' recent numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scale(u8);

impl Scale {
    /// A number of up to this many bits takes one more. A longer one takes two for each bit beyond.
    #[inline(always)]
    fn width(self) -> u32 {
        u32::from(self.0 / 8)
    }

    #[inline(always)]
    fn learn(&mut self, number: u32) {
        self.0 = (u32::from(self.0) - self.width() + (number | 1).ilog2()) as u8;
    }
}

/// Room to write any frame in, packed or plain. One serves all of a thread's connections.
#[derive(Default)]
pub struct Room(Vec<u8>);

/// A position in a room is a `u16`, so that a write needs no check.
const ROOM_BYTES: usize = (1 << u16::BITS) + 8;
// The worst case is a head of three bytes whose forecasts fail, with a new length of tag.
const _: () = assert!(8 * super::PLAIN_BYTES_MAX < ROOM_BYTES);

pub struct ByteWriter<'a> {
    room: &'a mut [u8; ROOM_BYTES],
    length: u16,
}

impl<'a> ByteWriter<'a> {
    #[inline]
    pub fn new(Room(room): &'a mut Room) -> Self {
        if room.is_empty() {
            *room = vec![0; ROOM_BYTES];
        }
        let room = room.first_chunk_mut().expect("it has been made");
        ByteWriter { room, length: 0 }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.length.into()
    }

    /// Its `count` lowest bytes.
    #[inline(always)]
    pub fn word(&mut self, word: u64, count: usize) {
        self.room[self.length.into()..][..8].copy_from_slice(&word.to_le_bytes());
        self.length += count as u16;
    }

    #[inline(always)]
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.room[self.length.into()..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len() as u16;
    }

    #[inline(always)]
    pub fn varint(&mut self, mut value: u64) {
        while value >= 1 << 14 {
            self.word(value | 0x80, 1);
            value >>= 7;
        }
        // One byte or two is too even a choice for a branch.
        let is_long = u64::from(value >= 0x80);
        self.word(
            value & 0x7f | is_long << 7 | value >> 7 << 8,
            1 + is_long as usize,
        );
    }

    #[inline(always)]
    pub fn finish(self) -> &'a [u8] {
        &self.room[..self.length.into()]
    }
}

pub struct BitWriter<'a> {
    out: ByteWriter<'a>,
    /// The bits of the unfinished byte, and how many they are.
    waiting: u64,
    count: u32,
}

impl<'a> BitWriter<'a> {
    #[inline]
    pub fn new(out: ByteWriter<'a>) -> Self {
        BitWriter {
            out,
            waiting: 0,
            count: 0,
        }
    }

    /// At most 56 bits, and `bits` has no others.
    #[inline(always)]
    pub fn bits(&mut self, bits: u64, count: u32) {
        let (all, count) = (self.waiting | bits << self.count, self.count + count);
        self.out.word(all, count as usize / 8);
        (self.waiting, self.count) = (all >> (count & 56), count % 8);
    }

    #[inline(always)]
    pub fn number(&mut self, number: u32, scale: &mut Scale) {
        let excess = bit_length(number).saturating_sub(scale.width());
        let count = scale.width() + excess.saturating_sub(1);
        let low = u64::from(number) & !(1 << count);
        if excess + count < 56 {
            self.bits((2 * low + 1) << excess, excess + 1 + count);
        } else {
            self.bits(1 << excess, excess + 1);
            self.bits(low, count);
        }
        scale.learn(number);
    }

    /// Fills the unfinished byte with zeros first.
    #[inline(always)]
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.bits(0, self.count.wrapping_neg() % 8);
        self.out.bytes(bytes);
    }

    #[inline(always)]
    pub fn finish(mut self) -> &'a [u8] {
        self.bits(0, 7);
        self.out.finish()
    }
}

/// Past the end it reads anything at all, which [`BitReader::has_more`] then reports.
#[derive(Clone, Copy)]
pub struct BitReader<'a> {
    /// Eight or more, of which some may be padding.
    bytes: &'a [u8],
    position: usize,
    end: usize,
}

impl<'a> BitReader<'a> {
    #[inline]
    pub fn new(mut bytes: &'a [u8], padded: &'a mut [u8; 8]) -> Self {
        let end = 8 * bytes.len();
        if let Some(start) = padded.get_mut(..bytes.len()) {
            worldkeep_schema::short::copy(start, bytes);
            bytes = padded;
        }
        BitReader {
            bytes,
            position: 0,
            end,
        }
    }

    /// The next 57 bits, or all that are left.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let at = (self.position / 8).min(self.bytes.len() - 8);
        // SAFETY: there are eight bytes or more, and `at` is at least eight before their end.
        let word = unsafe { *self.bytes.as_ptr().add(at).cast() };
        u64::from_le_bytes(word).wrapping_shr((self.position - 8 * at) as u32)
    }

    #[cold]
    #[inline(always)]
    fn peek_again(&self) -> u64 {
        self.peek()
    }

    #[inline(always)]
    pub fn skip(&mut self, count: u32) {
        self.position += count as usize;
    }

    /// At most 64. It may return further bits above them.
    #[inline(always)]
    pub fn wide_bits(&mut self, count: u32) -> u64 {
        let mut bits = self.peek();
        if count > 56 {
            let later = BitReader {
                position: self.position + 8,
                ..*self
            };
            bits |= later.peek_again() << 8;
        }
        self.skip(count);
        bits
    }

    /// At most 32.
    #[inline(always)]
    pub fn bits(&mut self, count: u32) -> u32 {
        let bits = self.peek() & ((1 << count) - 1);
        self.skip(count);
        bits as u32
    }

    #[inline(always)]
    pub fn number(&mut self, scale: &mut Scale) -> Result<u32, DecodeError> {
        let next = self.peek();
        let excess = next.trailing_zeros();
        if scale.width() + excess > 32 {
            return Err(DecodeError::BadInteger);
        }
        let is_long = !next as u32 & 1;
        let count = scale.width() + excess - is_long;
        self.skip(excess + 1);
        let low = match excess < 24 {
            true => next >> (excess + 1),
            false => self.peek_again(),
        };
        self.skip(count);
        let number = low as u32 & ((1 << count) - 1) | is_long << count;
        scale.learn(number);
        Ok(number)
    }

    /// Passes over the rest of the unfinished byte first.
    #[inline]
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], DecodeError> {
        let start = self.position.div_ceil(8);
        let bytes = self.bytes.get(start..).and_then(|rest| rest.get(..count));
        let bytes = bytes.ok_or(DecodeError::Truncated)?;
        self.position = 8 * (start + count);
        Ok(bytes)
    }

    /// False if only the zeros that fill the last byte are left.
    #[inline(always)]
    pub fn has_more(&self) -> Result<bool, DecodeError> {
        if self.position + 8 <= self.end {
            return Ok(true);
        }
        let left = self.end.checked_sub(self.position);
        Ok(self.peek() & ((1 << left.ok_or(DecodeError::Truncated)?) - 1) != 0)
    }
}
