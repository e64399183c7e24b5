//! Whether the voters' disks hold two histories, as after a rollback of all disks.
//!
//! Within one history the best log has every commit. So if it lacks one that another voter knows
//! of, one of those two disks is from an erased history, and taking the best log could replace
//! confirmed calls. The third disk usually shows which it is. If not, an operator must say.

use worldkeep_log::Position;

use super::checkpoints::FOUNDING;
use super::loss::Holding;
use crate::VoterId;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Fork {
    /// The best log is from a history that the others have left.
    BestIsForeign(VoterId),
    /// This disk is, and it cannot win.
    LesserIsForeign(VoterId),
    /// The best log lacks what this other disk has, or may have, committed, and nothing shows which of them is right.
    Undecided { best: VoterId, other: VoterId },
    /// The best log has passed through so many terms that it cannot be compared with this other
    /// disk, and the third does not speak for it.
    Unproved { best: VoterId, other: VoterId },
}

impl Fork {
    pub fn find(holdings: &[Holding]) -> Option<Fork> {
        let best = holdings.iter().max_by_key(|holding| holding.end)?;
        let others = Vec::from_iter(holdings.iter().filter(|it| it.voter != best.voter));
        if let [one, other] = others[..]
            && let Some(fork) = Self::against_both(best, [one, other])
        {
            return Some(fork);
        }
        let Some(lesser) = others.iter().find(|it| best.lacks(it.committed)) else {
            return Self::unproved(best, &others);
        };
        // Whatever the third has committed is in the best log, so it is on that side of the fork.
        let is_outvoted = (others.iter().filter(|it| it.voter != lesser.voter)).any(|third| {
            third.committed.index >= lesser.committed.index || lesser.lacks(third.committed)
        });
        Some(if is_outvoted || best.is_checked {
            Fork::LesserIsForeign(lesser.voter)
        } else if lesser.is_checked {
            Fork::BestIsForeign(best.voter)
        } else {
            Fork::Undecided {
                best: best.voter,
                other: lesser.voter,
            }
        })
    }

    fn against_both(best: &Holding, others: [&Holding; 2]) -> Option<Fork> {
        let both = |holds: &dyn Fn(&Holding) -> bool| others.into_iter().all(holds);
        // The primary of that term had the vote of one of them. So if neither has reached it, either
        // one of their disks is old, or the best log is foreign. A disk with a loss forgets votes.
        let is_unknown =
            both(&|it| it.term < best.end.term && it.lost_through == Position::default());
        let [one, other] = others;
        let shared = one.end.min(other.end);
        let lacks_shared = both(&|it| it.term == shared.term) && best.lacks(shared);
        // Only a recorded commit proves that there are two histories.
        let is_forked = best.lacks(one.committed) || best.lacks(other.committed);
        let is_foreign = both(&|it| best.lacks(it.committed))
            || is_unknown && (lacks_shared && is_forked || both(&|it| it.is_checked));
        if is_foreign {
            return Some(Fork::BestIsForeign(best.voter));
        }
        // An entry that both hold within its own term may be committed, though neither knows it.
        // A voter that is refused copies entries too, but its copy counts for nothing.
        let count_together =
            !one.refused.contains(&other.voter) && !other.refused.contains(&one.voter);
        (is_unknown && lacks_shared && count_together).then_some(Fork::Undecided {
            best: best.voter,
            other: one.voter,
        })
    }

    /// A log that only reaches back to the founding is in every history, and so speaks for none.
    fn unproved(best: &Holding, others: &[&Holding]) -> Option<Fork> {
        let has_commits = |it: &&&Holding| it.committed.max(it.end) > FOUNDING;
        let others = Vec::from_iter(others.iter().filter(has_commits));
        let other = others.iter().max_by_key(|it| it.end)?;
        let is_proved = best.is_checked || others.iter().any(|it| best.vouches_for(it));
        let is_too_old = other.committed.term < best.outline.first().term;
        (is_too_old && !is_proved).then_some(Fork::Unproved {
            best: best.voter,
            other: other.voter,
        })
    }

    /// Whether `voter` must neither take the best log nor its term, which would destroy the proof.
    pub fn holds_up(self, voter: VoterId) -> bool {
        match self {
            Fork::LesserIsForeign(foreign) => foreign == voter,
            _ => true,
        }
    }

    pub fn describe(self) -> String {
        let (finding, whom) = match self {
            Fork::BestIsForeign(voter) | Fork::LesserIsForeign(voter) => (
                format!("{voter} holds a history that the other voters have left"),
                "it",
            ),
            Fork::Undecided { best, other } => (
                format!("{best} and {other} hold different histories"),
                "the one whose disk was put back last",
            ),
            Fork::Unproved { best, other } => (
                format!(
                    "{best} is too many terms ahead to show that it has the history of {other}"
                ),
                "the one whose disk was put back last, or else of the latter,",
            ),
        };
        format!("an operator: {finding}; move the data directory of {whom} aside, and restart it")
    }
}

#[cfg(test)]
mod tests {
    use super::super::landmarks::Landmarks;
    use super::*;
    use crate::log::Log;

    /// A voter that has just restarted, with entries of these terms, all but `open` of them committed.
    fn holding(id: u32, terms: &[u64], open: usize) -> Holding {
        let entries = terms.iter().zip(1..);
        let entries = Vec::from_iter(entries.map(|(&term, index)| Position { term, index }));
        let log = Log::of(Position::default(), &entries);
        Holding {
            voter: VoterId(id),
            term: log.end().term,
            end: log.end(),
            lost_through: Position::default(),
            is_loss_certain: false,
            committed: entries[entries.len() - 1 - open],
            outline: Landmarks::default().outline(&log),
            is_checked: false,
            refused: Vec::new(),
        }
    }

    fn checked(holding: Holding) -> Holding {
        Holding {
            is_checked: true,
            ..holding
        }
    }

    const BEST_IS_FOREIGN: Option<Fork> = Some(Fork::BestIsForeign(VoterId(1)));

    #[test]
    fn an_old_disk_beside_a_deposed_primary_is_one_history() {
        let [best, deposed] = [holding(1, &[1, 2, 5], 0), holding(2, &[1, 2, 3, 3], 2)];
        assert_eq!(Fork::find(&[best, deposed, holding(3, &[1], 0)]), None);
    }

    #[test]
    fn a_foreign_log_is_found_though_the_others_have_passed_its_term() {
        let later = |id| Holding {
            term: 9,
            ..holding(id, &[1, 3], 0)
        };
        let holdings = [holding(1, &[1, 5], 1), later(2), later(3)];
        assert_eq!(Fork::find(&holdings), BEST_IS_FOREIGN);
    }

    /// These are the disks of a run in which the first voter had every commit.
    #[test]
    fn an_entry_that_two_hold_but_never_committed_bans_nobody() {
        let behind = |id| holding(id, &[1, 3, 3], 1);
        let holdings = [holding(1, &[1, 3, 5, 5], 1), behind(2), behind(3)];
        let fork = Fork::find(&holdings);
        assert_ne!(fork, BEST_IS_FOREIGN, "voter 1 would lose its commits");
    }

    #[test]
    fn an_entry_that_two_hold_needs_an_operator_unless_one_refuses_the_other() {
        let fork = |refused: &[u32]| {
            let second = Holding {
                refused: refused.iter().copied().map(VoterId).collect(),
                ..holding(2, &[1, 3], 1)
            };
            Fork::find(&[holding(1, &[1, 5], 0), second, holding(3, &[1, 3], 1)])
        };
        assert!(matches!(fork(&[]), Some(Fork::Undecided { .. })));
        assert!(matches!(fork(&[1]), Some(Fork::Undecided { .. })));
        assert_eq!(fork(&[3]), None);
    }

    #[test]
    fn a_commit_that_one_has_recorded_and_the_other_holds_proves_the_best_log_foreign() {
        let [recorded, held] = [holding(2, &[1, 3], 0), holding(3, &[1, 3], 1)];
        let holdings = [holding(1, &[1, 5], 0), recorded, held];
        assert_eq!(Fork::find(&holdings), BEST_IS_FOREIGN);
    }

    /// They could commit at any moment after they have answered.
    #[test]
    fn two_running_voters_that_never_reached_a_term_prove_it_foreign() {
        let running = |id| checked(holding(id, &[1], 0));
        let holdings = [holding(1, &[1, 5], 0), running(2), running(3)];
        assert_eq!(Fork::find(&holdings), BEST_IS_FOREIGN);
    }

    #[test]
    fn a_voter_that_has_passed_the_restart_rule_decides_between_two_histories() {
        let [best, other] = [holding(1, &[1, 5], 0), holding(2, &[1, 3], 0)];
        assert_eq!(
            Fork::find(&[best.clone(), checked(other.clone())]),
            BEST_IS_FOREIGN
        );
        assert_eq!(
            Fork::find(&[checked(best), other]),
            Some(Fork::LesserIsForeign(VoterId(2)))
        );
    }
}
