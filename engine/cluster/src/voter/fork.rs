//! Whether the voters' disks hold two histories, as after a rollback of all disks.
//!
//! Within one history the best log has every commit. So if it lacks one that another voter knows
//! of, one of those two disks is from an erased history, and taking the best log could replace
//! confirmed calls. Only a voter that is running shows which it is. A majority of disks does not,
//! since two may have been put back as well as one. Otherwise an operator must say.
//!
//! The burden of proof is on the best log. If its remembered commits do not reach back to another disk's
//! commits, that counts as a fork too, though it bans no disk.

use worldkeep_log::Position;

use super::loss::DiskSummary;
use crate::VoterId;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Fork {
    /// The best log is from a history that the others have left.
    BestIsForeign(VoterId),
    /// This disk is, and it cannot win.
    LesserIsForeign(VoterId),
    /// This voter is running, and both other disks are from another history. That one may have
    /// confirmed calls on no other disk too, so neither is banned.
    RunsAlone(VoterId),
    /// The best log lacks what this other disk has, or may have, committed, and nothing shows which of them is right.
    Undecided { best: VoterId, other: VoterId },
    /// The best log's remembered commits do not reach back to this other disk's commits. It `waits_alone` if
    /// it has restarted, and a running voter has the history of the best log.
    Unproved {
        best: VoterId,
        other: VoterId,
        waits_alone: bool,
    },
}

impl Fork {
    pub fn find(disk_summaries: &[DiskSummary]) -> Option<Fork> {
        let best = disk_summaries
            .iter()
            .max_by_key(|disk_summary| disk_summary.end)?;
        let others = Vec::from_iter(disk_summaries.iter().filter(|it| it.voter != best.voter));
        let is_running = |it: &&DiskSummary| it.is_checked;
        let is_unknown = is_term_unknown(best, &others);
        // They could commit at any moment after they have answered.
        if is_unknown && others.iter().all(is_running) {
            return Some(Fork::BestIsForeign(best.voter));
        }
        let lacks_shared = is_unknown && lacks_shared_entry(best, &others);
        // Only a recorded commit proves that there are two histories.
        let Some(&lesser) = others.iter().find(|it| best.lacks_commit_of(it)) else {
            // A voter that is refused copies entries too, but its copy counts for nothing.
            let is_refused =
                |it: &&DiskSummary| others.iter().any(|by| by.refused.contains(&it.voter));
            if lacks_shared && !others.iter().any(is_refused) {
                let (best, other) = (best.voter, others[0].voter);
                return Some(Fork::Undecided { best, other });
            }
            return Self::unproved(best, &others);
        };
        let (mut with_best, mut with_lesser) = (vec![best], vec![lesser]);
        if let Some(&third) = others.iter().find(|it| it.voter != lesser.voter) {
            if lacks_shared || best.lacks_commit_of(third) {
                with_lesser.push(third);
            } else if !best.has_commits_of(third) || third.end.index == 0 {
                // An operator may have emptied it, as the first step in giving up the running history.
                let (best, other) = (best.voter, lesser.voter);
                return Some(Fork::Undecided { best, other });
            } else if third.committed.index >= lesser.committed.index
                || lesser.lacks_commit_of(third)
            {
                with_best.push(third);
            }
        }
        let runs = |side: &[&DiskSummary]| side.iter().any(is_running);
        Some(match (runs(&with_best), runs(&with_lesser)) {
            (true, false) if with_lesser.len() == 1 => Fork::LesserIsForeign(lesser.voter),
            (true, false) => Fork::RunsAlone(best.voter),
            (false, true) if with_best.len() == 1 => Fork::BestIsForeign(best.voter),
            (false, true) => Fork::RunsAlone(lesser.voter),
            _ => Fork::Undecided {
                best: best.voter,
                other: lesser.voter,
            },
        })
    }

    fn unproved(best: &DiskSummary, others: &[&DiskSummary]) -> Option<Fork> {
        let other = others.iter().find(|it| !best.has_commits_of(it))?;
        let mut rest = (others.iter().chain([&best])).filter(|it| it.voter != other.voter);
        Some(Fork::Unproved {
            best: best.voter,
            other: other.voter,
            waits_alone: !other.is_checked
                && rest.clone().all(|it| best.has_commits_of(it))
                && rest.any(|it| it.is_checked),
        })
    }

    /// Whether `voter` must neither take the best log nor its term, which would destroy the proof.
    pub fn holds_up(self, voter: VoterId) -> bool {
        match self {
            Fork::LesserIsForeign(foreign) => foreign == voter,
            Fork::Unproved {
                other,
                waits_alone: true,
                ..
            } => other == voter,
            _ => true,
        }
    }

    pub fn describe(self) -> String {
        let (finding, whom) = match self {
            Fork::BestIsForeign(voter) | Fork::LesserIsForeign(voter) => (
                format!(
                    "{voter} holds a history that the other voters have left, and may have the only \
                     copy of its calls"
                ),
                "that voter, or to keep its history both others",
            ),
            Fork::RunsAlone(voter) => (
                format!("{voter} is running, and has commits that both other disks lack"),
                "both of those",
            ),
            Fork::Undecided { best, other } => (
                format!("{best} and {other} hold different histories"),
                "each voter whose disk was put back last",
            ),
            Fork::Unproved { best, other, .. } => (
                format!(
                    "{best} is too many terms ahead to show that it has the history of {other}"
                ),
                "the one whose disk was put back last, or else the latter",
            ),
        };
        format!(
            "an operator: {finding}; put the right disks back, or give up one history: stop {whom}, \
             move each one's data directory aside, and only then start any of them again"
        )
    }
}

/// The primary of the best log's last term had the vote of one of the other two. So if neither has
/// reached it, one of their disks is old, or the best log is foreign. A disk with a loss forgets votes.
fn is_term_unknown(best: &DiskSummary, others: &[&DiskSummary]) -> bool {
    let is_behind =
        |it: &&DiskSummary| it.term < best.end.term && it.lost_through == Position::default();
    others.len() == 2 && others.iter().all(is_behind)
}

/// An entry that the others both hold within its own term may be committed, though neither knows it.
fn lacks_shared_entry(best: &DiskSummary, others: &[&DiskSummary]) -> bool {
    let shared = others.iter().map(|it| it.end).min();
    shared.is_some_and(|entry| others.iter().all(|it| it.term == entry.term) && best.lacks(entry))
}

#[cfg(test)]
mod tests {
    use super::super::remembered_commits::RememberedCommits;
    use super::*;
    use crate::log::ReplicaLog;

    /// A voter that has just restarted, with entries of these terms, all but `open` of them committed.
    fn disk_summary(id: u32, terms: &[u64], open: usize) -> DiskSummary {
        let entries = terms.iter().zip(1..);
        let entries = Vec::from_iter(entries.map(|(&term, index)| Position { term, index }));
        let log = ReplicaLog::of(Position::default(), &entries);
        DiskSummary {
            voter: VoterId(id),
            term: log.end().term,
            end: log.end(),
            lost_through: Position::default(),
            may_hide_entries: false,
            is_loss_certain: false,
            is_sole: false,
            committed: entries[entries.len() - 1 - open],
            outline: RememberedCommits::default().outline(&log),
            is_checked: false,
            refused: Vec::new(),
        }
    }

    fn checked(disk_summary: DiskSummary) -> DiskSummary {
        DiskSummary {
            is_checked: true,
            ..disk_summary
        }
    }

    const BEST_IS_FOREIGN: Option<Fork> = Some(Fork::BestIsForeign(VoterId(1)));

    #[test]
    fn an_old_disk_beside_a_deposed_primary_is_one_history() {
        let [best, deposed] = [
            disk_summary(1, &[1, 2, 5], 0),
            disk_summary(2, &[1, 2, 3, 3], 2),
        ];
        assert_eq!(Fork::find(&[best, deposed, disk_summary(3, &[1], 0)]), None);
    }

    #[test]
    fn a_foreign_log_is_found_though_the_others_have_passed_its_term() {
        let later = |id| DiskSummary {
            term: 9,
            ..disk_summary(id, &[1, 3], 0)
        };
        let disk_summaries = [disk_summary(1, &[1, 5], 1), later(2), checked(later(3))];
        assert_eq!(Fork::find(&disk_summaries), BEST_IS_FOREIGN);
    }

    /// These are the disks of a run in which the first voter had every commit.
    #[test]
    fn an_entry_that_two_hold_but_never_committed_bans_nobody() {
        let behind = |id| disk_summary(id, &[1, 3, 3], 1);
        let disk_summaries = [disk_summary(1, &[1, 3, 5, 5], 1), behind(2), behind(3)];
        let fork = Fork::find(&disk_summaries);
        assert_ne!(fork, BEST_IS_FOREIGN, "voter 1 would lose its commits");
    }

    #[test]
    fn an_entry_that_two_hold_needs_an_operator_unless_one_refuses_the_other() {
        let fork = |refused: &[u32]| {
            let second = DiskSummary {
                refused: refused.iter().copied().map(VoterId).collect(),
                ..disk_summary(2, &[1, 3], 1)
            };
            Fork::find(&[
                disk_summary(1, &[1, 5], 0),
                second,
                disk_summary(3, &[1, 3], 1),
            ])
        };
        assert!(matches!(fork(&[]), Some(Fork::Undecided { .. })));
        assert!(matches!(fork(&[1]), Some(Fork::Undecided { .. })));
        assert_eq!(fork(&[3]), None);
    }

    #[test]
    fn a_commit_that_one_has_recorded_and_a_running_voter_holds_proves_the_best_log_foreign() {
        let [recorded, held] = [disk_summary(2, &[1, 3], 0), disk_summary(3, &[1, 3], 1)];
        let disk_summaries = [disk_summary(1, &[1, 5], 0), recorded, checked(held)];
        assert_eq!(Fork::find(&disk_summaries), BEST_IS_FOREIGN);
    }

    fn with_32_of_100_terms(id: u32) -> DiskSummary {
        let disk_summary = disk_summary(id, &Vec::from_iter((1..200).step_by(2)), 0);
        let outline = disk_summary.outline.recent();
        DiskSummary {
            outline,
            ..disk_summary
        }
    }

    #[test]
    fn two_disks_of_a_release_that_kept_32_terms_do_not_outvote_a_restarted_voter() {
        let erased = with_32_of_100_terms;
        let fork = Fork::find(&[erased(1), erased(2), disk_summary(3, &[1, 2], 0)]);
        let fork = fork.expect("the third voter loses its commits");
        assert!((1..=3).all(|voter| fork.holds_up(VoterId(voter))));
    }

    #[test]
    fn a_disk_that_cannot_be_compared_waits_alone_beside_a_running_voter() {
        let pair = [checked(with_32_of_100_terms(1)), with_32_of_100_terms(2)];
        let fork = Fork::find(&[&pair[..], &[disk_summary(3, &[1, 3], 0)]].concat()).unwrap();
        let waiting = [1, 2, 3].map(|voter| fork.holds_up(VoterId(voter)));
        assert_eq!(waiting, [false, false, true]);
    }

    #[test]
    fn two_disks_do_not_outvote_one() {
        let (earlier, later) = (&[1, 3][..], &[1, 5][..]);
        for (pair, lone) in [(earlier, later), (later, earlier)] {
            let find =
                |lone| Fork::find(&[disk_summary(1, pair, 0), disk_summary(2, pair, 0), lone]);
            let lone = disk_summary(3, lone, 0);
            assert!(matches!(find(lone.clone()), Some(Fork::Undecided { .. })));
            assert_eq!(find(checked(lone)), Some(Fork::RunsAlone(VoterId(3))));
        }
    }

    #[test]
    fn a_restarted_voter_goes_on_beside_a_foreign_disk_if_its_partner_runs() {
        let [best, partner] = [
            disk_summary(1, &[1, 5, 5], 0),
            checked(disk_summary(2, &[1, 5], 0)),
        ];
        let fork = Fork::find(&[best, partner, disk_summary(3, &[1, 3], 0)]);
        assert_eq!(fork, Some(Fork::LesserIsForeign(VoterId(3))));
    }

    #[test]
    fn two_running_voters_that_never_reached_a_term_prove_it_foreign() {
        let running = |id| checked(disk_summary(id, &[1], 0));
        let disk_summaries = [disk_summary(1, &[1, 5], 0), running(2), running(3)];
        assert_eq!(Fork::find(&disk_summaries), BEST_IS_FOREIGN);
    }

    #[test]
    fn a_voter_that_has_passed_the_restart_rule_decides_between_two_histories() {
        let [best, other] = [disk_summary(1, &[1, 5], 0), disk_summary(2, &[1, 3], 0)];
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
