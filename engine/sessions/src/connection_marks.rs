//! Gives each connection the mark by which its client tells its own outcomes from a twin's.
//!
//! An epoch would not do. A login takes no offset, so a rollback can erase one unnoticed, and the
//! new history then gives that epoch to another connection. But the two share no later term.

use xxhash_rust::xxh3::xxh3_64;

/// Keeps such a mark above the epochs, with which earlier releases marked the outcomes that they
/// stored. The upper half stays 0, which tells it from one over HTTP.
const FROM_TERM: u32 = 1 << 31;

/// `marks` are those of the outcomes that the connection is about to be sent.
pub(crate) fn mark_of(epoch: u64, term: u64, marks: &[u64]) -> u64 {
    match epoch {
        // No other history issues this stream.
        1 => 1,
        // Nodes of release 0.1.0 wrote such outcomes. A save of that release takes them only from a
        // connection that shows itself to be the second.
        2 if marks.contains(&0) => 2,
        epoch => {
            let start = xxh3_64(&term.to_le_bytes());
            u64::from(start.wrapping_add(epoch) as u32 | FROM_TERM)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_second_connection_shows_its_epoch_beside_an_outcome_of_the_first_release() {
        let shown = |epoch, mark| mark_of(epoch, 7, &[mark]);
        assert_eq!(shown(2, 0), 2);
        assert!(shown(2, 1) >= 1 << 31 && shown(3, 0) >= 1 << 31);
    }
}
