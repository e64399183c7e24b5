//! Comparing and copying a few bytes.
//!
//! Most keys, columns and rows are shorter than 16 bytes. For those, calling `memcmp` or `memcpy`
//! costs more than the work, and in WebAssembly a copy even leaves the module.

use std::mem::MaybeUninit;
use std::ops::Range;

/// A short row, with whatever lies behind it. Work on it has a fixed length, and so needs no branch
/// by the row's own.
#[derive(Clone, Copy, Debug)]
pub struct Padded<'a> {
    room: &'a [u8; Padded::BYTES_MAX],
    length: usize,
}

impl<'a> Padded<'a> {
    pub const BYTES_MAX: usize = 30;

    /// The first `length` of these bytes, if that is short and they reach far enough.
    #[inline(always)]
    pub fn at_start_of(bytes: &'a [u8], length: usize) -> Option<Self> {
        let room = bytes.first_chunk()?;
        (length <= room.len()).then_some(Padded { room, length })
    }

    /// For bytes that have nothing behind them.
    #[inline]
    pub fn copied_to(room: &'a mut [u8; Padded::BYTES_MAX], bytes: &[u8]) -> Option<Self> {
        copy(room.get_mut(..bytes.len())?, bytes);
        Padded::at_start_of(room, bytes.len())
    }

    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        &self.room[..self.length]
    }

    #[inline(always)]
    pub(crate) fn room(self) -> &'a [u8; Padded::BYTES_MAX] {
        self.room
    }

    #[inline(always)]
    pub fn append_to(self, out: &mut Vec<u8>) {
        let end = out.len() + self.length;
        out.extend_from_slice(self.room);
        out.truncate(end);
    }
}

/// The first and the last `N` bytes, which between them cover any length up to twice that.
#[inline(always)]
fn ends<const N: usize>(bytes: &[u8]) -> Option<(&[u8; N], &[u8; N])> {
    bytes.first_chunk().zip(bytes.last_chunk())
}

#[inline(always)]
pub fn same(left: &[u8], right: &[u8]) -> bool {
    let length = left.len();
    match length {
        _ if length != right.len() => false,
        0 => true,
        1..4 => {
            let difference = |at: usize| left[at] ^ right[at];
            difference(0) | difference(length / 2) | difference(length - 1) == 0
        }
        4..8 => ends::<4>(left) == ends(right),
        8..=16 => ends::<8>(left) == ends(right),
        _ => left == right,
    }
}

/// Gives each seven of a number's lowest 56 bits a byte, as its encoding does.
#[inline(always)]
pub fn spread_sevens(value: u64) -> u64 {
    let halves = value & 0x0fff_ffff | value << 4 & 0x0fff_ffff_0000_0000;
    let quarters = halves & 0x0000_3fff_0000_3fff | halves << 2 & 0x3fff_0000_3fff_0000;
    quarters & 0x007f_007f_007f_007f | quarters << 1 & 0x7f00_7f00_7f00_7f00
}

/// The reverse, which leaves out the top bit of each byte.
#[inline(always)]
pub fn join_sevens(word: u64) -> u64 {
    let pairs = word & 0x007f_007f_007f_007f | word >> 1 & 0x3f80_3f80_3f80_3f80;
    let fours = pairs & 0x0000_3fff_0000_3fff | pairs >> 2 & 0x0fff_c000_0fff_c000;
    fours & 0x0fff_ffff | fours >> 4 & 0x00ff_ffff_f000_0000
}

/// How many bytes the two start with in common.
#[inline]
pub fn common_length(left: &[u8], right: &[u8]) -> usize {
    let (length, mut common) = (left.len().min(right.len()), 0);
    let word = |bytes: &[u8], at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    while let Some((left, right)) = word(left, common).zip(word(right, common)) {
        if left != right {
            return common + (left ^ right).trailing_zeros() as usize / 8;
        }
        common += 8;
    }
    while common < length && left[common] == right[common] {
        common += 1;
    }
    common
}

/// A range outside which two strings of one length are the same.
#[inline(always)]
pub fn differing(left: &[u8], right: &[u8]) -> Range<usize> {
    let (length, word) = (left.len(), |bytes: &[u8; 8]| u64::from_le_bytes(*bytes));
    let half = |bytes: &[u8; 4]| u32::from_le_bytes(*bytes);
    let (before, after) = if let Some(((a, b), (c, d))) = ends(left).zip(ends(right)) {
        let (first, last) = (word(a) ^ word(c), word(b) ^ word(d));
        (first.trailing_zeros(), last.leading_zeros())
    } else if let Some(((a, b), (c, d))) = ends(left).zip(ends(right)) {
        let (first, last) = (half(a) ^ half(c), half(b) ^ half(d));
        (first.trailing_zeros(), last.leading_zeros())
    } else {
        (0, 0)
    };
    before as usize / 8..length - after as usize / 8
}

/// As `copy_from_slice`.
#[inline(always)]
pub fn copy(to: &mut [u8], from: &[u8]) {
    // SAFETY: the two types have the same layout, and only initialised bytes are written.
    let to = unsafe { &mut *(std::ptr::from_mut(to) as *mut [MaybeUninit<u8>]) };
    initialise(to, from);
}

/// As `extend_from_slice`.
#[inline(always)]
pub fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    let Some(room) = out.spare_capacity_mut().get_mut(..bytes.len()) else {
        return grow_and_append(out, bytes);
    };
    initialise(room, bytes);
    // SAFETY: that many bytes of the spare capacity have just been written.
    unsafe { out.set_len(out.len() + bytes.len()) }
}

#[cold]
fn grow_and_append(out: &mut Vec<u8>, bytes: &[u8]) {
    out.extend_from_slice(bytes);
}

/// Writes every byte of `to`, which must be as long as `from`.
#[inline(always)]
fn initialise(to: &mut [MaybeUninit<u8>], from: &[u8]) {
    #[inline(always)]
    fn write_ends<const N: usize>(to: &mut [MaybeUninit<u8>], from: &[u8]) {
        let last = from.len() - N;
        to[..N].write_copy_of_slice(&from[..N]);
        to[last..].write_copy_of_slice(&from[last..]);
    }
    let length = from.len();
    assert!(to.len() == length);
    if length >= 8 {
        match length {
            ..=16 => write_ends::<8>(to, from),
            17..=32 => write_ends::<16>(to, from),
            _ => _ = to.write_copy_of_slice(from),
        }
    } else if length >= 4 {
        write_ends::<4>(to, from);
    } else if length > 0 {
        to[length / 2].write(from[length / 2]);
        write_ends::<1>(to, from);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_counts_at_every_length() {
        for length in 0..70 {
            let bytes = Vec::from_iter(1..=length);
            let (mut copied, mut appended) = (vec![0; bytes.len()], Vec::with_capacity(64));
            appended.push(9);
            copy(&mut copied, &bytes);
            append(&mut appended, &bytes);
            assert_eq!((&copied, &appended[1..]), (&bytes, &bytes[..]));
            assert!(same(&bytes, &copied) && !same(&bytes, &appended));
            for at in 0..bytes.len() {
                copied[at] ^= 0x80;
                assert!(!same(&bytes, &copied), "byte {at} of {length}");
                assert_eq!(common_length(&bytes, &copied), at);
                assert_eq!(common_length(&bytes, &bytes[..at]), at);
                assert!(differing(&bytes, &copied).contains(&at));
                copied[at] ^= 0x80;
            }
        }
    }
}
