//! An index by position, which files each row under the cell that its coordinates lie in.

use crate::{Codec, Type};

/// The last columns of an index that has one are its *axes*. Any others must be equal, as in a hash index.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Grid {
    axes: u8,
    /// Those of an `f64`, which definitions could not be compared by.
    size_bits: u64,
}

impl Grid {
    pub const AXES_MAX: usize = 3;

    pub const fn new(axes: u8, size: f64) -> Grid {
        let size_bits = size.to_bits();
        Grid { axes, size_bits }
    }

    #[inline]
    pub fn axes(self) -> usize {
        self.axes.into()
    }

    /// The length of a cell's side.
    #[inline]
    pub fn size(self) -> f64 {
        f64::from_bits(self.size_bits)
    }

    /// Splits an index's columns into those that must be equal, and the axes.
    #[inline]
    pub fn split(self, columns: &[u16]) -> (&[u16], &[u16]) {
        columns.split_at(columns.len().saturating_sub(self.axes()))
    }

    /// It never falls as the coordinate rises. So the outermost cells also hold all that lies beyond
    /// them, and NaN, which queries sort after every number, is in the last.
    #[inline]
    pub fn cell_at(self, coordinate: f64) -> i16 {
        let exact = (coordinate / self.size()).min(i16::MAX.into());
        // `floor` is a call on many processors.
        let toward_zero = exact as i16;
        toward_zero.saturating_sub((f64::from(toward_zero) > exact).into())
    }

    /// Whether a column of this type can be an axis.
    pub fn takes(ty: &Type) -> bool {
        ty.is_integer() || matches!(ty, Type::F32 | Type::F64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_starts_at_a_multiple_of_its_size() {
        for (coordinate, cell) in [
            (f64::NEG_INFINITY, i16::MIN),
            (-1e300, i16::MIN),
            (-64.5, -2),
            (-64.0, -1),
            (-1e-300, -1),
            (-0.0, 0),
            (63.9, 0),
            (64.0, 1),
            (64.0 * 32767.0 - 1.0, 32766),
            (1e300, i16::MAX),
            (f64::INFINITY, i16::MAX),
            (f64::NAN, i16::MAX),
        ] {
            assert_eq!(Grid::new(2, 64.0).cell_at(coordinate), cell, "{coordinate}");
        }
    }
}
