//! The pattern after `LIKE`.

use crate::Scalar;
use crate::error::{Result, invalid, too_large};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

/// Besides its `%`s. Matching keeps a bit for each, and so passes over a text once.
const LENGTH_MAX: usize = u128::BITS as usize - 1;

/// Bit n of a mask stands for having matched n of its characters.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct Pattern {
    /// What comes before its first wildcard.
    prefix: String,
    /// Sorted, with where each stands.
    letters: Vec<(char, u128)>,
    any_letter: u128,
    /// The places that a `%` follows.
    any_text: u128,
    length: usize,
}

impl Pattern {
    pub(crate) fn new(text: &str, escape: Option<char>) -> Result<Pattern> {
        let (mut pattern, mut letters) = (Pattern::default(), text.chars());
        while let Some(letter) = letters.next() {
            match letter {
                _ if Some(letter) == escape => {
                    let unfinished = || invalid("a LIKE pattern ends with its ESCAPE character");
                    pattern.push(Some(letters.next().ok_or_else(unfinished)?))?
                }
                '%' => pattern.any_text |= 1 << pattern.length,
                '_' => pattern.push(None)?,
                _ => pattern.push(Some(letter))?,
            }
        }
        Ok(pattern)
    }

    fn push(&mut self, letter: Option<char>) -> Result<()> {
        if self.length == LENGTH_MAX {
            return Err(too_large(format!(
                "a LIKE pattern has over {LENGTH_MAX} characters"
            )));
        }
        self.length += 1;
        let bit = 1 << self.length;
        let Some(letter) = letter else {
            self.any_letter |= bit;
            return Ok(());
        };
        if !self.has_wildcard() {
            self.prefix.push(letter);
        }
        match self.letters.binary_search_by_key(&letter, |it| it.0) {
            Ok(at) => self.letters[at].1 |= bit,
            Err(at) => self.letters.insert(at, (letter, bit)),
        }
        Ok(())
    }

    fn has_wildcard(&self) -> bool {
        self.any_letter | self.any_text != 0
    }

    pub(crate) fn matches(&self, text: &str) -> bool {
        let reached = text.chars().try_fold(1, |reached: u128, letter| {
            let found = self.letters.binary_search_by_key(&letter, |it| it.0);
            let fitting = found.map_or(0, |at| self.letters[at].1) | self.any_letter;
            Some(reached << 1 & fitting | reached & self.any_text).filter(|&it| it != 0)
        });
        reached.is_some_and(|it| it >> self.length == 1)
    }

    /// All strings that match lie in it.
    pub(crate) fn range(&self) -> (Bound<Scalar>, Bound<Scalar>) {
        let (low, mut past) = (Included(Scalar::text(&self.prefix)), self.prefix.clone());
        if !self.has_wildcard() {
            return (low.clone(), low);
        }
        while let Some(last) = past.pop() {
            if let Some(next) = (last..=char::MAX).nth(1) {
                past.push(next);
                return (low, Excluded(Scalar::text(&past)));
            }
        }
        (low, Unbounded)
    }

    /// Whether all strings in its range match.
    pub(crate) fn is_range(&self) -> bool {
        self.prefix.chars().count() == self.length
    }

    pub(crate) fn has_prefix(&self) -> bool {
        !self.prefix.is_empty() || !self.has_wildcard()
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of::<Pattern>() + self.prefix.len() + size_of_val(&self.letters[..])
    }
}
