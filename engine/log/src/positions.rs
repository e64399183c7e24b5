//! The positions of consecutive entries, in room that grows only with their terms.

use crate::Position;

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Positions {
    /// The first entry of each term, and the index of its last.
    terms: Vec<(Position, u64)>,
}

impl Positions {
    /// Adds the entries of one term, which follow those so far.
    pub(crate) fn extend(&mut self, first: Position, last_index: u64) {
        match self.terms.last_mut() {
            Some((start, last)) if start.term == first.term => *last = last_index,
            _ => self.terms.push((first, last_index)),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Position> {
        (self.terms.iter()).flat_map(|&(first, last)| {
            (first.index..=last).map(move |index| Position { index, ..first })
        })
    }

    pub fn first(&self) -> Option<Position> {
        self.iter().next()
    }

    pub fn last(&self) -> Option<Position> {
        self.iter().next_back()
    }

    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    pub fn contains(&self, position: Position) -> bool {
        (self.terms.iter()).any(|&(first, last)| {
            first.term == position.term && (first.index..=last).contains(&position.index)
        })
    }
}
