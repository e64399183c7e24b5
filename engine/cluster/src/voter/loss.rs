//! Whether commits may be gone from all three disks.
//!
//! A commit is on two disks. So one voter may have lost any part of its log, and the best log still
//! has every commit. If two know of entries that they had beyond the best log, nobody can tell that
//! those were not confirmed, and the voters wait for an operator. So does one that has
//! [heard of a commit](super::reported_commit) beyond it.

use worldkeep_log::Position;

use super::fork::Fork;
use super::remembered_commits::RememberedCommits;
use super::store::VoterStore;
use crate::VoterId;
use crate::wire::RestartAnswer;

/// What one voter says of its disk.
#[derive(Clone)]
pub(super) struct DiskSummary {
    pub voter: VoterId,
    pub term: u64,
    pub end: Position,
    pub lost_through: Position,
    /// Files that it could not read may hold more, or another history than this shows.
    pub may_hide_entries: bool,
    /// Known only of a voter's own disk.
    pub is_loss_certain: bool,
    /// It is the world's only voter, so what it has lost is on no other disk.
    pub is_sole: bool,
    /// The last entry that it knows to be committed.
    pub committed: Position,
    pub outline: RememberedCommits,
    /// Its process has passed the restart rule. Of one that has gone back to it, only that one knows.
    pub is_checked: bool,
    /// The voters with which it exchanges no Raft message.
    pub refused: Vec<VoterId>,
}

impl DiskSummary {
    pub fn own(store: &VoterStore) -> Self {
        Self {
            voter: store.id(),
            term: store.term(),
            end: store.log.end(),
            lost_through: store.lost_through(),
            may_hide_entries: store.may_hide_entries(),
            is_loss_certain: store.is_loss_certain,
            is_sole: store.is_sole_voter(),
            committed: store.committed(),
            outline: store.remembered_commits().clone().outline(&store.log),
            is_checked: store.was_checked,
            refused: store.participations().refused(store.roster()),
        }
    }

    pub fn of(voter: VoterId, answer: &RestartAnswer, store: &VoterStore) -> Self {
        let outline = answer.outline.preceded_by(store.remembered_commits());
        Self {
            voter,
            term: answer.term,
            end: answer.end.0,
            lost_through: answer.lost_through.0,
            may_hide_entries: answer.may_hide_entries,
            is_loss_certain: false,
            is_sole: false,
            committed: answer.committed.0,
            outline,
            is_checked: answer.absence_report.is_checked,
            refused: answer
                .absence_report
                .participations
                .refused(answer.roster.as_ref()),
        }
    }

    pub fn lacks(&self, entry: Position) -> bool {
        self.outline.rule_out(entry)
    }

    pub fn lacks_commit_of(&self, other: &DiskSummary) -> bool {
        self.lacks(other.committed)
    }

    /// If this log's remembered commits do not reach back to those commits, it neither has nor lacks them.
    pub fn has_commits_of(&self, other: &DiskSummary) -> bool {
        !self.lacks_commit_of(other) && self.outline.prove(other.committed, &other.outline)
    }
}

pub(super) struct Loss {
    /// The end of the best log.
    pub kept: Position,
    /// Those that know of more, each with how much.
    voters: Vec<(VoterId, Position)>,
    is_certain: bool,
    /// Whether they all have the best log, so that copying it can mend nothing more.
    pub is_final: bool,
    /// Whether the best log may be of another history than some voter's commits.
    pub is_forked: bool,
    pub branch: Option<Branch>,
    is_spare_ahead: bool,
    /// One of them could not read all of its files.
    is_unread: bool,
}

/// The longest log among those that know of more, if the best log would replace its end. That may be
/// a deposed primary's, and what damage has cut off may follow only from this one. So they try it first.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) struct Branch {
    pub holder: VoterId,
    pub end: Position,
    /// Whether they all have it.
    pub is_shared: bool,
}

impl Loss {
    pub fn find(disk_summaries: &[DiskSummary]) -> Option<Loss> {
        let best = disk_summaries.iter().max_by_key(|it| it.end)?;
        let kept = best.end;
        let short = || disk_summaries.iter().filter(|it| it.lost_through > kept);
        let mut voters = Vec::from_iter(short().map(|it| (it.voter, it.lost_through)));
        voters.sort();
        let is_certain = short().any(|disk_summary| disk_summary.is_loss_certain);
        (voters.len() >= 2 || is_certain || short().any(|it| it.is_sole)).then(|| Loss {
            kept,
            voters,
            is_certain,
            is_spare_ahead: false,
            is_unread: short().any(|it| it.may_hide_entries),
            is_final: short().all(|disk_summary| disk_summary.end == kept),
            is_forked: Fork::find(disk_summaries).is_some(),
            branch: (short().max_by_key(|it| (it.end, it.voter)))
                .filter(|longest| best.lacks(longest.end))
                .filter(|longest| short().all(|it| longest.has_commits_of(it)))
                .map(|longest| Branch {
                    holder: longest.voter,
                    end: longest.end,
                    is_shared: short().all(|it| it.end == longest.end),
                }),
        })
    }

    pub fn beside_spare(mut self, is_ahead: bool, is_copied: bool) -> Loss {
        self.is_spare_ahead = is_ahead;
        self.is_final &= !is_copied;
        self
    }

    /// Whether this is `earlier`, but for voters that have given up their part in it since.
    pub fn remains_of(&self, earlier: &Loss) -> bool {
        let state = |loss: &Loss| (loss.kept, loss.is_final, loss.is_forked);
        state(self) == state(earlier) && self.voters.iter().all(|it| earlier.voters.contains(it))
    }

    /// For a voter whose offset is that of entry `applied`.
    pub fn describe_at(&self, applied: u64) -> String {
        let words = self.describe();
        if applied >= self.kept.index {
            return words;
        }
        format!(
            "{words}; this voter's offset counts only up to entry {applied}, so a backup that is \
             past it may still be older than the log"
        )
    }

    pub fn describe(&self) -> String {
        let one = |&(voter, through): &(VoterId, Position)| match through {
            Position::UNKNOWN => format!("{voter} has lost its log or the end of it"),
            _ if self.is_certain => format!("{voter} knows of entries up to {}", through.index),
            _ => format!("{voter} had entries up to {}", through.index),
        };
        let twin = match self.is_certain {
            true => "stop any process that has taken the seat of another with its number, ",
            false => "",
        };
        let spare = match self.is_spare_ahead {
            true => {
                "restart or empty each voter with unreadable files, after which the longer log of the spare or a copy is taken, "
            }
            false if self.is_unread => "restart each voter whose files can be read again, ",
            false => "",
        };
        format!(
            "an operator: confirmed calls may be lost, since the best log ends at entry {}, but {}; \
             {twin}{spare}put a lost disk back, restore a backup whose offset is past these voters', or run \
             `worldkeep accept-loss`",
            self.kept.index,
            Vec::from_iter(self.voters.iter().map(one)).join(" and "),
        )
    }
}
