//! Writes and applies the difference between two rows.
//!
//! A patch is a mask with one bit for each column (bit `n % 8` of byte `n / 8`), followed by the
//! values of the marked columns in order.

use super::RowLayout;
use crate::column_mask::ColumnMask;
use crate::short::{append, common_length, copy, differing, same};
use crate::{DecodeError, Reader};

impl RowLayout {
    /// The columns in which two rows differ.
    #[inline]
    pub fn changed(&self, old: &[u8], new: &[u8]) -> ColumnMask {
        let pairs = self.split(old).zip(self.split(new)).enumerate();
        ColumnMask(pairs.fold(0, |mask, (n, (old, new))| {
            mask | u128::from(!same(old, new)) << n
        }))
    }

    /// Appends the patch that turns `old` into `new`, and returns the columns in it.
    #[inline]
    pub fn write_patch(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> ColumnMask {
        self.check_and_write_patch(old, new, out)
            .expect("a valid row")
    }

    /// As [`RowLayout::write_patch`], where `new` may be any bytes. A column that starts with its
    /// old value is that value, so only the others need checking.
    #[inline(always)]
    pub fn check_and_write_patch(
        &self,
        old: &[u8],
        new: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let start = out.len();
        match self.write_even_patch(old, new, out) {
            Some(changed) => Ok(ColumnMask(changed.into())),
            None => {
                out.truncate(start);
                self.write_any_patch(old, new, out)
            }
        }
    }

    /// For rows of up to 64 columns in which each value keeps its length. Otherwise, or if `new` is
    /// no row, it gives up.
    #[inline(never)]
    fn write_even_patch(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<u64> {
        if old.len() != new.len() || self.columns.len() > 64 {
            return None;
        }
        let (mask_at, mask_bytes, differing) = (out.len(), self.mask_bytes(), differing(old, new));
        out.extend_from_slice(&[0; 8]);
        out.truncate(mask_at + mask_bytes);
        let (mut end, mut changed) = (0, 0_u64);
        for (position, column) in self.columns.iter().enumerate() {
            let start = end;
            end = column.end(old, start);
            if end <= differing.start {
                continue;
            }
            match new[start..end] {
                [value] if value == old[start] => {}
                [value] if u16::from(value) < column.one_byte_below => {
                    out.push(value);
                    changed |= 1 << position;
                }
                ref value if same(value, &old[start..end]) => {}
                ref value => {
                    column.has_as_value(value).then(|| append(out, value))?;
                    changed |= 1 << position;
                }
            }
            if end >= differing.end {
                break;
            }
        }
        match mask_bytes {
            1 => out[mask_at] = changed as u8,
            _ => out[mask_at..][..mask_bytes].copy_from_slice(&changed.to_le_bytes()[..mask_bytes]),
        }
        Some(changed)
    }

    fn write_any_patch(
        &self,
        old: &[u8],
        new: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let (mask_at, mut changed) = (out.len(), 0);
        (0..self.mask_bytes()).for_each(|_| out.push(0));
        let (mut old, mut new) = (old, new);
        // From the last change on, the rows have this many bytes in common.
        let (mut common, mut end) = (common_length(old, new), 0);
        for (position, column) in self.columns.iter().enumerate() {
            if common == old.len() {
                break;
            }
            let start = end;
            end = column.end(old, start);
            if end > common {
                let mut reader = Reader::new(&new[start..]);
                column.skip(&mut reader)?;
                append(out, reader.read_since(&new[start..]));
                out[mask_at + position / 8] |= 1 << (position % 8);
                changed |= 1 << position;
                (old, new) = (&old[end..], reader.rest());
                (common, end) = (common_length(old, new), 0);
            }
        }
        Reader::new(&new[common..]).finish()?;
        Ok(ColumnMask(changed))
    }

    /// Reads the mask that opens a patch.
    #[inline(always)]
    pub fn read_mask(&self, reader: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        if let count @ 1..=8 = self.columns.len() {
            let mask = u32::from(reader.byte()?);
            return match mask >> count {
                0 => Ok(ColumnMask(mask.into())),
                _ => Err(DecodeError::UnknownColumn),
            };
        }
        self.long_mask(reader.take(self.mask_bytes())?)
    }

    fn long_mask(&self, bytes: &[u8]) -> Result<ColumnMask, DecodeError> {
        let unused_bits = 8 * bytes.len() - self.columns.len();
        if (bytes.last()).is_some_and(|last| (last.leading_zeros() as usize) < unused_bits) {
            return Err(DecodeError::UnknownColumn);
        }
        let mask = (bytes.iter().rev()).fold(0, |mask, &byte| mask << 8 | u128::from(byte));
        Ok(ColumnMask(mask))
    }

    /// Reads and checks a patch, and returns the columns in it.
    #[inline]
    pub fn skip_patch(&self, patch: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        let mask = self.read_mask(patch)?;
        let mut left = mask.0;
        while left != 0 {
            self.columns[left.trailing_zeros() as usize].skip(patch)?;
            left &= left - 1;
        }
        Ok(mask)
    }

    /// Reads and checks a patch, appends `old` with it applied, and returns the columns in it.
    #[inline(always)]
    pub fn apply_patch(
        &self,
        old: &[u8],
        patch: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let (mask, start) = (self.read_mask(patch)?, out.len());
        append(out, old);
        let length = match self.apply_even_patch(mask, patch.rest(), &mut out[start..]) {
            Some(length) => length,
            None => {
                out.truncate(start);
                self.apply_any_patch(old, mask, patch.rest(), out)?
            }
        };
        patch.take(length).map(|_| mask)
    }

    /// Writes valid values over others of the same length, and returns their bytes. Otherwise it gives up.
    #[inline(never)]
    fn apply_even_patch(&self, mask: ColumnMask, values: &[u8], row: &mut [u8]) -> Option<usize> {
        let (mut left, mut end, mut taken) = (u64::try_from(mask.0).ok()?, 0, 0);
        for column in &self.columns {
            let start = end;
            end = column.end(row, start);
            if left & 1 == 1 {
                let first = *values.get(taken)?;
                if end == start + 1 && u16::from(first) < column.one_byte_below {
                    row[start] = first;
                } else {
                    let value = values[taken..].get(..end - start)?;
                    (column.has_as_value(value)).then(|| copy(&mut row[start..end], value))?;
                }
                taken += end - start;
            }
            left >>= 1;
            if left == 0 {
                break;
            }
        }
        Some(taken)
    }

    /// Returns the bytes of the values.
    fn apply_any_patch(
        &self,
        old: &[u8],
        mask: ColumnMask,
        values: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<usize, DecodeError> {
        let (mut patch, mut left, mut copied, mut end) = (Reader::new(values), mask.0, 0, 0);
        for column in &self.columns {
            if left == 0 {
                break;
            }
            let start = end;
            end = column.end(old, start);
            if left & 1 == 1 {
                append(out, &old[copied..start]);
                append(out, patch.span(|patch| column.skip(patch))?);
                copied = end;
            }
            left >>= 1;
        }
        append(out, &old[copied..]);
        Ok(patch.read_since(values).len())
    }

    #[inline]
    pub(super) fn mask_bytes(&self) -> usize {
        self.columns.len().div_ceil(8)
    }
}
