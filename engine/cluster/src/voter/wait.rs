//! Why a machine that keeps the log does not serve, and the words in which its status says so.

use std::fmt;
use std::time::Duration;

use worldkeep_schema::WorldId;

use super::fork::Fork;
use super::loss::Loss;
use super::siblings::Sibling;
use crate::{Role, Status, VoterId};

pub(super) enum Wait<'a> {
    /// A download, a load or a replay, in words that edges use too.
    Progress(String),
    Disk,
    /// It copies that voter's log.
    Log {
        source: VoterId,
        at: u64,
        end: u64,
    },

    Founding,
    /// Its files show no world, but may hide one.
    UnreadableFiles,
    /// A follower has an empty disk.
    World,
    /// An empty voter hears these two, which hold different worlds.
    TwoWorlds(Vec<VoterId>),
    /// An empty voter is called by a process that it has not dialled.
    ListedVoters {
        silent: Vec<VoterId>,
        stranger: VoterId,
    },
    Seat,
    /// It is to join a world's only voter, which does not know that yet.
    Growth,
    /// Another process runs with this number.
    Twin(VoterId),
    /// Its configuration lists these in place of all that its disk knows.
    Successors(Vec<VoterId>),

    Answers(Vec<VoterId>),
    SilentVoter(VoterId, Advice),
    /// The best log gives this one a seat, or a sole voter's file does.
    Newcomer(VoterId, Option<WayAround>),
    /// It is to lose its seat, and the world has two voters.
    Replacement,
    StandIn {
        voter: VoterId,
        after: Duration,
    },
    Edges,

    /// The voter's offset is that of entry `applied`.
    Loss {
        loss: &'a Loss,
        applied: u64,
    },
    Checkpoint,
    /// That voter could not read all of its files.
    Fork {
        fork: Fork,
        unread: Option<VoterId>,
    },
    FollowerOfOtherWorld(Role),
    FollowerOfErasedHistory(Role),
    /// A copy was promoted to this world.
    End(WorldId),
    /// This log has so many entries that are not applied.
    Sibling(Sibling, u64),
}

/// What an operator can do about a silent voter, besides starting it.
pub(super) enum Advice {
    GoOnUnlessItStoodIn,
    SeeStatusOf(VoterId),
    /// Nothing, since it may have the only copy of what that voter has lost, or else this one.
    HasOnlyCopy(Option<VoterId>),
    StartEmpty,
    RemoveBesideNewcomer,
    Remove,
    GoOnOrRemove,
}

/// How to go on without a newcomer's answer.
pub(super) enum WayAround {
    ListOnlyThisVoter,
    GoOnWithout,
}

fn names(voters: &[VoterId], separator: &str) -> String {
    Vec::from_iter(voters.iter().map(VoterId::to_string)).join(separator)
}

fn go_on_without(voter: VoterId) -> String {
    format!("`worldkeep go-on-without {} --accept-risk`", voter.0)
}

impl Advice {
    fn describe(&self, silent: VoterId) -> String {
        let command = go_on_without(silent);
        match self {
            Advice::GoOnUnlessItStoodIn => {
                format!("or if no operator has let it stand in since it was put out, run {command}")
            }
            Advice::SeeStatusOf(partner) => format!("or see the status of {partner}"),
            Advice::HasOnlyCopy(loser) => {
                let loser = loser.map_or("this voter".into(), |it| it.to_string());
                format!("since it may hold the only copy of what {loser} has lost")
            }
            Advice::StartEmpty => "with an empty directory if its disk is lost".into(),
            Advice::RemoveBesideNewcomer => {
                "or if it is gone for good, remove it while the new voter runs".into()
            }
            Advice::Remove => "or if it is gone for good, remove it".into(),
            Advice::GoOnOrRemove => format!(
                "or if neither other voter has an old copy of its disk, run {command} or remove it"
            ),
        }
    }
}

impl fmt::Display for Wait<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let empty_it = |role: &Role| {
            format!(
                "stop this {}, move its data directory aside, and start it again",
                role.name()
            )
        };
        out.write_str(&match self {
            Wait::Progress(words) => words.clone(),
            Wait::Disk => "its disk".into(),
            Wait::Log { source, at, end } => format!("the log of {source}: at entry {at} of {end}"),
            Wait::Founding => Status::FOUNDING.into(),
            Wait::UnreadableFiles => Status::UNREADABLE.into(),
            Wait::World => "a voter that holds a world".into(),
            Wait::TwoWorlds(both) => format!(
                "an operator: {} hold different worlds, so stop the one whose world is not wanted",
                names(both, " and ")
            ),
            Wait::ListedVoters { silent, stranger } => format!(
                "an answer from {}, as listed in its `peers.voters`; a process that runs as \
                 {stranger} has called, but an empty voter trusts only those that it reaches there",
                names(silent, " and ")
            ),
            Wait::Seat => "the command that gives this voter a seat".into(),
            Wait::Growth => "the log of the world's only voter; if that one serves, run `worldkeep grow`".into(),
            Wait::Twin(id) => format!("another process that runs as {id} to fall silent"),
            Wait::Successors(voters) => format!(
                "word from {}: its configuration lists them, but its disk only earlier voters",
                names(voters, " or ")
            ),
            Wait::Answers(voters) => format!("an answer from {}", names(voters, " and ")),
            Wait::SilentVoter(voter, advice) => {
                format!("an answer from {voter}; start it, {}", advice.describe(*voter))
            }
            Wait::Newcomer(voter, way_around) => {
                let otherwise = match way_around {
                    None => String::new(),
                    Some(WayAround::ListOnlyThisVoter) => {
                        ", or if it has never had one, list only this voter in `peers.voters`".into()
                    }
                    Some(WayAround::GoOnWithout) => format!(
                        ", or if no voter has an old or empty disk, run {}",
                        go_on_without(*voter)
                    ),
                };
                format!("an answer from {voter}, which may have taken a seat; start it{otherwise}")
            }
            Wait::Replacement => "its replacement; start the new voter and the one that stays".into(),
            Wait::StandIn { voter, after } => format!(
                "{} s without word from the absent voter, after which {voter} stands in for it",
                after.as_secs()
            ),
            Wait::Edges => "word from any edge or backup that is ahead of its disk".into(),
            Wait::Loss { loss, applied } => loss.describe_at(*applied),
            Wait::Checkpoint => {
                "a checkpoint, since no voter can read one; put the files back, or restore a backup".into()
            }
            Wait::Fork { fork, unread: None } => fork.describe(),
            Wait::Fork { fork, unread: Some(voter) } => format!(
                "{}; {voter} could not read all of its files, so restart it, or move them aside too",
                fork.describe()
            ),
            Wait::FollowerOfOtherWorld(role) => {
                format!("an operator: the voters hold another world; {}", empty_it(role))
            }
            Wait::FollowerOfErasedHistory(role) => format!(
                "an operator: this {} holds a history that the voters have left, and may have the only copy of its calls; {}",
                role.name(),
                empty_it(role)
            ),
            Wait::End(world) => format!("its end, since a copy was promoted to world {world}"),
            Wait::Sibling(other, 0) => other.describe(),
            Wait::Sibling(other, entries) => format!(
                "{}; this node's offset leaves out the last {entries} entries of its log, which may hold confirmed calls",
                other.describe()
            ),
        })
    }
}
