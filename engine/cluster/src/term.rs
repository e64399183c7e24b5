//! A term is a count of elections, followed by random bits.
//!
//! Raft takes two entries with one term and index to be the same, and to follow the same log. A
//! count alone repeats when all disks go back to a snapshot. With the random bits, a position names
//! one history wherever it is compared: between voters, by edges and backups, and by clients.

use worldkeep_log::Position;

/// Where every world's log begins.
pub(crate) const FOUNDING: Position = Position { term: 1, index: 1 };

const RANDOM_BITS: u32 = 32;

/// Between a world's founding and its first election. It has the founding's count.
pub(crate) const FOUNDED_TERM: u64 = 1 << RANDOM_BITS;

/// The number by which an operator knows a term.
pub fn term_count(term: u64) -> u64 {
    match term >> RANDOM_BITS {
        // A world's founding has no random bits, and nor have the terms in a log of format 1.
        0 => term,
        count => count,
    }
}

pub(crate) fn draw_term_after(term: u64, rng: &mut fastrand::Rng) -> u64 {
    (term_count(term) + 1) << RANDOM_BITS | u64::from(rng.u32(..))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drawn_term_is_higher_and_counts_on() {
        let mut rng = fastrand::Rng::with_seed(1);
        for term in [0, 1, 7, 7 << RANDOM_BITS, (8 << RANDOM_BITS) - 1] {
            let [one, other] = [(); 2].map(|()| draw_term_after(term, &mut rng));
            assert!(term < one.min(other) && one != other);
            assert_eq!(term_count(one), term_count(term) + 1);
        }
    }
}
