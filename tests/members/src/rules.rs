//! The count of the restart rule, which both models use, and the ways to get the design wrong.

use crate::Group;

/// A clause that is left out, or a shortcut that is taken, to show that the design needs it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Flaw {
    /// A restart needs only a majority, with the asker in it: two answers among five voters.
    MajorityOfAnswers,
    /// A restart allows for one lost disk however many vote: any three answers among five voters.
    OneLossAllowed,
    /// Only five voters allow for two lost disks, and four allow for one.
    FourAllowOneLoss,
    /// Votes, acknowledgements and answers still count once their maker is known to have restarted.
    OldPromisesCount,
    /// An asker that learns of a restart keeps the answers of other unchecked voters.
    DoubtedAnswersAreKept,
    /// One voter is added or removed by a single entry, with no joint list.
    NoJointList,
    /// A restart counts by the list on its own disk, and not by that of the best log.
    RestartByOwnList,
    /// A voter believes a disk which says that it votes alone, though its file names others.
    SoleVoterBelievesDisk,
    /// A copy believes such a disk, though that voter has not passed the restart rule.
    CopyBelievesSoleVoter,
    /// A voter with such a disk asks only one of the two newcomers.
    OneNewcomerAnswers,
    /// A voter that is alone gives seats to newcomers that lack some of its log.
    NewcomersMayLag,
    /// A newcomer asks only the first voter, though it has restarted since it followed that one.
    AnyNewcomerAsksOne,
    /// Of two worlds that were promoted apart, the later one stops the earlier.
    LaterPromotionWins,
    /// Two such worlds take each other for strangers.
    SiblingsAreStrangers,
    /// A copy joins a promoted world by the part of its log that it can read.
    UnreadEntriesAreIgnored,
    /// A node that has heard of its successor ends before its disk knows.
    SuccessorIsForgotten,
    /// A list that allows for two lost disks follows one that not all of the earlier voters have left.
    GrowthLeavesVoterBehind,
    /// A standby applies what it and the primary have synced, even if the two are no majority.
    AnyTwoCommitEarly,
    /// A standby takes the primary's word of a sync after it has heard of that voter's restart.
    OldWordOfSyncCounts,
    /// A forced change puts the operator's list in force at once.
    ForcedListIsNotJoint,
    /// A forced change drops the absent voters even from a list in which the others are a majority.
    ForceShrinksEveryList,
    /// A forced change does not count the copies that are absent.
    ForceIgnoresCopies,
    /// A restart needs no answer from the voters that an unfinished forced change would drop.
    RestartTrustsUnfinishedForce,
    /// A disk that knows of its loss needs no more answers than another, though the list is even.
    KnownLossAsksNoMore,
    /// A machine votes only if its own log names it as a voter.
    CopiesDoNotVote,
    /// A voter takes a better log only from a primary or at a restart, and never from a copy.
    CopiesKeepTheirLogs,
}

/// How many disks of these voters may have lost data at once: one fewer than hold each commit.
pub(crate) fn allowed_losses(voters: Group) -> usize {
    voters.majority() - 1
}

/// Whether a machine that has `heard` these, itself included, has heard of every commit of these voters.
pub(crate) fn has_enough_answers(
    voters: Group,
    heard: Group,
    unchecked: Group,
    flaw: Option<Flaw>,
) -> bool {
    let losses = match flaw {
        Some(Flaw::MajorityOfAnswers) => 0,
        Some(Flaw::OneLossAllowed) => 1,
        Some(Flaw::FourAllowOneLoss) if voters.len() == 4 => 1,
        _ => allowed_losses(voters),
    };
    (voters - heard).len() + (voters & heard & unchecked).len().min(losses) < voters.majority()
}
