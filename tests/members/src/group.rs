//! Sets of machines. Machines have numbers from 0, and are written as letters from A.

use std::fmt::{self, Write};
use std::ops::{BitAnd, BitOr, Sub};

pub(crate) const MACHINES_MAX: usize = 6;

#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Group(u8);

impl Group {
    pub const NONE: Self = Self(0);

    pub fn named(letters: &str) -> Self {
        letters.bytes().map(|it| usize::from(it - b'A')).collect()
    }

    pub fn first(count: usize) -> Self {
        (0..count).collect()
    }

    pub fn only(machine: usize) -> Self {
        assert!(machine < MACHINES_MAX);
        Self(1 << machine)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn has(self, machine: usize) -> bool {
        self.0 >> machine & 1 == 1
    }

    pub fn includes(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn majority(self) -> usize {
        self.len() / 2 + 1
    }

    pub fn has_majority_of(self, voters: Self) -> bool {
        (self & voters).len() >= voters.majority()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..MACHINES_MAX).filter(move |&machine| self.has(machine))
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |it| self.includes(*it))
    }
}

impl FromIterator<usize> for Group {
    fn from_iter<I: IntoIterator<Item = usize>>(machines: I) -> Self {
        (machines.into_iter().map(Self::only)).fold(Self::NONE, Self::bitor)
    }
}

impl BitAnd for Group {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Group {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Group {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for Group {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.iter()).try_for_each(|machine| out.write_char(letter(machine)))
    }
}

pub(crate) fn letter(machine: usize) -> char {
    char::from(b'A' + machine as u8)
}
