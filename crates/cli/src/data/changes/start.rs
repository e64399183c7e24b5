//! Whether a feed's `--after` and `--term` name a point of this world's history.

use anyhow::{Result, bail};
use worldkeep_cluster::term_count;
use worldkeep_protocol::HistoryMark;
use worldkeep_state::World;

/// The term may be a bare count of elections, as in a node's status, log and metrics.
pub fn check(world: &World, HistoryMark { term, offset }: HistoryMark) -> Result<()> {
    let meant = terms_meant(term, &Vec::from_iter(world.terms()));
    let has_passed = |&term: &u64| world.has_passed(HistoryMark { term, offset }) != Some(false);
    if !meant.iter().any(has_passed) {
        bail!(
            "offset {offset} of term {term} is not in this world's past, as after a restore or a rollback; \
             start afresh from an export"
        );
    }
    if !meant.iter().all(has_passed) {
        bail!(
            "this world has had more than one term {term}; give the term in full, \
             as in a line of `changes` or the `full_term` of a status"
        );
    }
    Ok(())
}

/// A restore starts the count again. An election that nobody won leaves the term before it in force.
fn terms_meant(given: u64, terms: &[u64]) -> Vec<u64> {
    let is_meant = |&index: &usize| {
        let count = term_count(terms[index]);
        let next = terms.get(index + 1).map_or(0, |&next| term_count(next));
        count == given || (count..next).contains(&given)
    };
    let meant = Vec::from_iter((0..terms.len()).filter(is_meant).map(|index| terms[index]));
    if meant.is_empty() { vec![given] } else { meant }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_means_each_term_that_was_in_force_under_it() {
        let terms @ [first, later, restored] = [2 << 32 | 7, 5 << 32 | 8, 2 << 32 | 9];
        assert_eq!(terms_meant(2, &terms), [first, restored]);
        assert_eq!(terms_meant(4, &terms), [first]);
        assert_eq!(terms_meant(5, &terms), [later]);
        assert_eq!(terms_meant(6, &terms), [6]);
        assert_eq!(terms_meant(restored, &terms), [restored]);
    }
}
