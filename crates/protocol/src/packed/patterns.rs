//! A connection's patterns. A pattern is up to 64 bytes, and the low bits of each byte are its hole.

use super::bits::BitReader;
use super::processor::Processor;
use worldkeep_schema::Burst;

pub const PATTERN_BYTES_MAX: usize = 64;
/// All patterns together.
pub const WORDS_MAX: usize = 4096;
/// The commonest patterns are mostly among the first to be made.
const PREFETCHED_WORDS: usize = 80;

/// Eight bytes of a pattern.
#[derive(Clone, Copy, Debug, Default)]
pub struct Word {
    /// With zeros in the holes.
    bytes: u64,
    /// Four bits for each hole.
    widths: u32,
    /// Their sum. The next step can then be read before the holes are worked out.
    hole_bits: u8,
    /// The pattern's bytes in its first word, and 0 in the others.
    length: u8,
    /// Only the packer counts this, in a first word: the uses since the last change.
    pub fits: u8,
}

/// The holes of two bytes, by their widths.
const HOLES: [u16; 256] = {
    let (mut holes, mut widths) = ([0; 256], 0);
    while widths < 256 {
        let (low, high) = ((1u32 << (widths % 16)) - 1, (1u32 << (widths / 16)) - 1);
        holes[widths] = u16::from_le_bytes([low as u8, high as u8]);
        widths += 1;
    }
    holes
};

impl Word {
    #[inline(always)]
    pub fn length(&self) -> usize {
        self.length.into()
    }

    #[inline(always)]
    pub fn width(&self, byte: usize) -> u32 {
        self.widths >> (4 * byte) & 15
    }

    #[inline(always)]
    pub fn has_holes(&self) -> bool {
        self.widths != 0
    }

    /// Whether a hole takes a byte's top bit, which may say where a varint ends.
    #[inline(always)]
    pub fn has_whole_hole(&self) -> bool {
        self.widths & 0x8888_8888 != 0
    }

    /// `high` has the bits above the hole.
    #[inline]
    pub fn set(&mut self, byte: usize, width: u32, high: u32) {
        self.hole_bits = self.hole_bits - self.width(byte) as u8 + width as u8;
        self.widths = self.widths & !(15 << (4 * byte)) | width << (4 * byte);
        self.bytes = self.bytes & !(255 << (8 * byte)) | u64::from(high << width) << (8 * byte);
    }

    #[inline(always)]
    fn holes(&self) -> u64 {
        let pairs = self.widths.to_be_bytes().into_iter();
        pairs.fold(0, |holes, pair| {
            holes << 16 | u64::from(HOLES[pair as usize])
        })
    }

    /// The bits outside the holes in which `bytes` differ.
    #[inline(always)]
    pub fn misfit(&self, bytes: u64) -> u64 {
        bytes & !self.holes() ^ self.bytes
    }

    /// Where each hole's bits start among those of all holes.
    #[inline(always)]
    fn starts(&self) -> [u8; 8] {
        let halves = u64::from(self.widths) & 0xffff | u64::from(self.widths >> 16) << 32;
        let pairs = (halves | halves << 8) & 0x00ff_00ff_00ff_00ff;
        let widths = (pairs | pairs << 4) & 0x0f0f_0f0f_0f0f_0f0f;
        widths.wrapping_mul(0x0101_0101_0101_0100).to_le_bytes()
    }

    /// The bits that `bytes` have in the holes, and their count.
    #[inline(always)]
    pub fn gather(&self, bytes: u64, processor: Processor) -> (u64, u32) {
        if let Some(bits) = processor.extract(bytes, self.holes()) {
            return (bits, self.hole_bits.into());
        }
        let starts = self.starts();
        let parts = (bytes ^ self.bytes).to_le_bytes().into_iter().zip(starts);
        let bits = parts.fold(0, |bits, (part, start)| bits | u64::from(part) << start);
        (bits, self.hole_bits.into())
    }

    /// Its bytes, with the next bits in their holes.
    #[inline(always)]
    pub fn fill(&self, input: &mut BitReader, processor: Processor) -> u64 {
        let (holes, bits) = (self.holes(), input.wide_bits(self.hole_bits.into()));
        if let Some(bits) = processor.deposit(bits, holes) {
            return bits | self.bytes;
        }
        if !self.has_holes() {
            return self.bytes;
        }
        let starts = self.starts();
        u64::from_le_bytes(starts.map(|start| (bits >> start) as u8)) & holes | self.bytes
    }
}

/// Up to eight bytes from the start of `rest`. It reads more if there are more, which needs no branch on `count`.
#[inline(always)]
pub fn word_of(rest: &[u8], count: usize) -> u64 {
    let word = match rest.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => match rest.first_chunk().zip(rest.last_chunk()) {
            Some((&low, &high)) => {
                let [low, high] = [low, high].map(|half| u64::from(u32::from_le_bytes(half)));
                low | high << (8 * (rest.len() - 4))
            }
            None => (rest.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte)),
        },
    };
    first_bytes(word, count)
}

#[inline(always)]
pub fn first_bytes(word: u64, count: usize) -> u64 {
    word & u64::MAX >> (64 - 8 * count.min(8))
}

/// A pattern's number is the position of its first word.
#[derive(Clone, Debug, Default)]
pub struct Patterns(Vec<Word>);

impl Patterns {
    #[inline]
    pub fn word_count(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn get(&mut self, number: usize) -> Option<&mut [Word]> {
        let length = self.0.get(number).filter(|it| it.length > 0)?.length();
        self.0.get_mut(number..number + length.div_ceil(8))
    }

    /// Adds one of zeros without holes, and returns its number.
    pub fn add(&mut self, length: usize) -> usize {
        let number = self.0.len();
        self.0.resize(number + length.div_ceil(8), Word::default());
        self.0[number].length = length as u8;
        number
    }

    /// Adds a copy, and returns its number.
    pub fn add_like(&mut self, other: usize) -> Option<usize> {
        let (number, words) = (self.0.len(), self.get(other)?.len());
        self.0.extend_from_within(other..other + words);
        Some(number)
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Word>()
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        burst.add_whole(&self.0[..self.0.len().min(PREFETCHED_WORDS)]);
    }
}

#[inline]
pub fn hole_bits(words: &[Word]) -> u32 {
    words.iter().map(|word| u32::from(word.hole_bits)).sum()
}

/// Gives a pattern these bytes outside its holes.
#[inline]
pub fn overwrite(words: &mut [Word], bytes: &[u8]) {
    for (word, bytes) in words.iter_mut().zip(bytes.chunks(8)) {
        word.bytes = word_of(bytes, bytes.len()) & !word.holes();
    }
}
