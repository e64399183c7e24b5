//! Gives each connection the mark by which its client tells its own outcomes from a twin's.
//!
//! An epoch would not do. A login takes no offset, so a rollback can erase one unnoticed, and the
//! new history then gives that epoch to another connection. But the two share no later term.

use worldkeep_protocol::WelcomeExtension;
use xxhash_rust::xxh3::xxh3_64;

/// Keeps such a mark above the epochs, which mark the requests after a plain Hello, and those that
/// a node of an earlier release takes. The upper half stays 0, which tells it from one over HTTP.
const FROM_TERM: u32 = 1 << 31;

/// The extension as its client gets it: with the connection's mark in place of its epoch.
pub(crate) fn with_mark(extension: &WelcomeExtension) -> WelcomeExtension {
    let mark = match extension.epoch {
        // No other history issues this stream.
        1 => 1,
        // Nodes of release 0.1.0 wrote such outcomes. A save of that release takes them only from a
        // connection that shows itself to be the second.
        2 if extension.marks.contains(&0) => 2,
        epoch => {
            let start = xxh3_64(&extension.term.to_le_bytes());
            u64::from(start.wrapping_add(epoch) as u32 | FROM_TERM)
        }
    };
    WelcomeExtension {
        epoch: mark,
        ..extension.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_second_connection_shows_its_epoch_beside_an_outcome_of_the_first_release() {
        let shown = |epoch, mark| {
            let (marks, term) = (vec![mark], 7);
            with_mark(&WelcomeExtension { epoch, marks, term }).epoch
        };
        assert_eq!(shown(2, 0), 2);
        assert!(shown(2, 1) >= 1 << 31 && shown(3, 0) >= 1 << 31);
    }
}
