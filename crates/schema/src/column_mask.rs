//! Sets of columns, as bits.

/// A set of column positions.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct ColumnMask(pub u128);

impl ColumnMask {
    pub const ALL: ColumnMask = ColumnMask(u128::MAX);

    pub fn of(columns: &[u16]) -> Self {
        ColumnMask(columns.iter().fold(0, |mask, column| mask | 1 << column))
    }

    #[inline]
    pub fn contains(self, column: usize) -> bool {
        self.0 >> column & 1 == 1
    }

    #[inline]
    pub fn intersects(self, other: ColumnMask) -> bool {
        self.0 & other.0 != 0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it has every column of `other`.
    #[inline]
    pub fn includes(self, other: ColumnMask) -> bool {
        other.0 & !self.0 == 0
    }

    #[inline]
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl std::ops::BitOr for ColumnMask {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        ColumnMask(self.0 | other.0)
    }
}

impl std::ops::BitOrAssign for ColumnMask {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl std::ops::BitAnd for ColumnMask {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        ColumnMask(self.0 & other.0)
    }
}

impl std::ops::Not for ColumnMask {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        ColumnMask(!self.0)
    }
}

/// Their union.
impl FromIterator<ColumnMask> for ColumnMask {
    #[inline]
    fn from_iter<I: IntoIterator<Item = Self>>(masks: I) -> Self {
        masks.into_iter().fold(ColumnMask(0), |all, it| all | it)
    }
}
