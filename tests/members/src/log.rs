//! A log in which each entry says who votes. An entry that changes nothing stands for calls too.

use std::fmt;

use crate::Group;

const ENTRIES_MAX: usize = 10;

/// `old` and `new` are equal unless a change is under way.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Lists {
    pub old: Group,
    pub new: Group,
    /// The voters that a forced change has taken out of both, until that change ends.
    pub dropped: Group,
}

impl Lists {
    pub fn single(voters: Group) -> Self {
        Self {
            old: voters,
            new: voters,
            dropped: Group::NONE,
        }
    }

    pub fn is_joint(self) -> bool {
        self.old != self.new || !self.dropped.is_empty()
    }

    /// Whether two disks may be lost after this change, and could not before.
    pub fn grows_past_three(self) -> bool {
        self.old.len() <= 3 && self.new.len() > 3
    }

    pub fn voters(self) -> Group {
        self.old | self.new
    }

    pub fn all(self, holds: impl Fn(Group) -> bool) -> bool {
        holds(self.old) && holds(self.new)
    }

    pub fn is_quorum(self, group: Group) -> bool {
        self.all(|voters| group.has_majority_of(voters))
    }
}

impl fmt::Display for Lists {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_joint() {
            true => write!(out, "{:?}+{:?}", self.old, self.new),
            false => write!(out, "{:?}", self.new),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Log {
    entries: [(u8, Lists); ENTRIES_MAX],
    length: u8,
}

impl Log {
    fn entries(&self) -> &[(u8, Lists)] {
        &self.entries[..self.length.into()]
    }

    fn last(&self) -> (u8, Lists) {
        self.entries().last().copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn term(&self) -> u8 {
        self.last().0
    }

    /// A machine goes by its last entry, whether or not that is committed.
    pub fn lists(&self) -> Lists {
        self.last().1
    }

    /// The better of two logs has the higher rank.
    pub fn rank(&self) -> (u8, u8) {
        (self.term(), self.length)
    }

    pub fn extends(&self, prefix: &Self) -> bool {
        self.entries().starts_with(prefix.entries())
    }

    pub fn push(&mut self, term: u8, lists: Lists) {
        self.entries[usize::from(self.length)] = (term, lists);
        self.length += 1;
    }

    /// Those that are not empty, the whole log included.
    pub fn prefixes(&self) -> impl Iterator<Item = Self> {
        (self.entries().iter()).scan(Self::default(), |prefix, &(term, lists)| {
            prefix.push(term, lists);
            Some(*prefix)
        })
    }
}
