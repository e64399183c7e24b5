//! Chooses which pattern an operation goes by, and how wide the holes are. Clients know nothing of this,
//! so it can change freely.

use super::bits::bit_length;
use super::items::Operation;
use crate::ops;
use worldkeep_schema::Burst;

const NUMBER_BITS: u32 = 12;
const NUMBER_MASK: u32 = (1 << NUMBER_BITS) - 1;
const SLOTS_MIN: usize = 32;
const PREFETCHED_SLOTS_MAX: usize = 128;

/// Finds a pattern's number by a hash of what it is for. Two hashes may be taken for one, which costs only bytes.
#[derive(Clone, Debug, Default)]
pub struct Index {
    /// Each is 0, or a hash's high bits and a number. They lie in one piece so that they can be fetched ahead.
    slots: Box<[u32]>,
    used: u16,
}

impl Index {
    /// The hash's slot or else a free one, and the bits that stand for the hash.
    #[inline(always)]
    fn place(&self, hash: u32) -> Option<(usize, u32)> {
        let (mask, high) = (
            self.slots.len().checked_sub(1)?,
            (hash | 1 << 31) >> NUMBER_BITS,
        );
        let mut at = high as usize & mask;
        while self.slots[at] >> NUMBER_BITS != high && self.slots[at] != 0 {
            at = (at + 1) & mask;
        }
        Some((at, high << NUMBER_BITS))
    }

    #[inline(always)]
    pub fn get(&self, hash: u32) -> Option<usize> {
        let slot = self.slots[self.place(hash)?.0];
        (slot != 0).then_some((slot & NUMBER_MASK) as usize)
    }

    /// Returns the number.
    pub fn set(&mut self, hash: u32, number: usize) -> usize {
        if 4 * usize::from(self.used) >= 3 * self.slots.len() {
            let slots = vec![0; SLOTS_MIN.max(2 * self.slots.len())].into();
            let old = std::mem::replace(self, Index { slots, used: 0 });
            for slot in old.slots.into_iter().filter(|&slot| slot != 0) {
                self.set(slot, (slot & NUMBER_MASK) as usize);
            }
        }
        let (at, high) = self.place(hash).expect("it has slots");
        self.used += u16::from(self.slots[at] == 0);
        self.slots[at] = high | number as u32;
        number
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        if self.slots.len() <= PREFETCHED_SLOTS_MAX {
            burst.add_whole(&*self.slots);
        }
    }
}

/// For each way that an operation can start, the pattern that the last such one had. Trying that
/// pattern takes less than reading the operation's columns.
#[derive(Clone, Debug, Default)]
pub struct Guesses([[u8; 32]; 4]);

impl Guesses {
    /// It takes `start` for a header of one byte, a varint and perhaps a mask. Most operations start so.
    #[inline(always)]
    pub fn for_start(&mut self, start: u64) -> &mut u8 {
        let key_end = (!start & 0x0080_8080_8080_8000 | 1 << 55).trailing_zeros() + 1;
        let is_update = u64::from(start % (1 << ops::KIND_BITS) == ops::UPDATE);
        let mask = (start >> key_end & 0xff) * is_update;
        let form = (start & 0xff | mask << 8) as u32 | key_end << 16;
        &mut self.0.as_flattened_mut()[(form.wrapping_mul(0x9e37_79b1) >> 25) as usize]
    }
}

/// Lets rows have patterns of their own only as far as those have paid. Where values jump about, or rows
/// come and go, they would save nothing and cost both ends a wait for memory at each use.
#[derive(Clone, Debug, Default)]
pub struct RowAccount {
    debt_bits: i16,
}

impl RowAccount {
    const DEBT_BITS_MAX: i16 = 2048;
    const PATTERN_BITS: i16 = 128;
    /// The longer number, and something for the wait.
    const USE_BITS: i16 = 16;

    /// Whether one more may be made. Asking often enough gets one, since traffic changes.
    pub fn ask(&mut self) -> bool {
        let is_granted = self.debt_bits < Self::DEBT_BITS_MAX;
        self.debt_bits -= i16::from(!is_granted);
        is_granted
    }

    pub fn note_pattern(&mut self) {
        self.debt_bits += Self::PATTERN_BITS;
    }

    pub fn note_use(&mut self, bits: u32, bits_without: u32) {
        let debt_bits = self.debt_bits + Self::USE_BITS + bits as i16 - bits_without as i16;
        self.debt_bits = debt_bits.clamp(-8 * Self::DEBT_BITS_MAX, 2 * Self::DEBT_BITS_MAX);
    }
}

/// The hole of one byte of a new pattern for many rows. It guesses that other rows have numbers of
/// this one's size, but that rows which come into view together agree in their smallest.
pub fn first_width(operation: &Operation, at: usize) -> u32 {
    if at < operation.header_end || (operation.key_end..operation.mask_end).contains(&at) {
        return 0;
    }
    match (operation.rest[at - 1], operation.rest[at]) {
        (..0x80, ..0x80) if !operation.is_update() => 0,
        (_, byte) => bit_length(byte.into()).min(7),
    }
}

/// The new hole of a byte that would have needed one of `needed` bits, after the pattern had fitted
/// `fits` times in a row. A change costs about 25 bits, and a wider hole a bit at each use.
pub fn next_width(fits: u8, width: u32, needed: u32) -> u32 {
    match fits {
        _ if u32::from(fits) * (needed - width) <= 6 => needed,
        ..12 => width + 1,
        12..48 => width,
        48.. => width.saturating_sub(1),
    }
}
