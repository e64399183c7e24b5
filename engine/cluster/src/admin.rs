//! What an operator can ask of a replica, and see of it.

use std::time::Duration;

use bytes::Bytes;
pub use worldkeep_api::Role;
use worldkeep_log::Position;
use worldkeep_schema::WorldId;

use crate::{Member, Peer, Place, VoterId};

#[derive(Clone, Debug)]
pub enum Command {
    /// Founds a world from the chunks of an image: of an empty world, or of a backup. Give it to
    /// one voter. It asks the other two, and is refused if either is silent or any of the three
    /// holds a world, so it is safe to repeat at every start.
    Found { world: WorldId, image: Vec<Bytes> },
    /// Makes another voter the primary: the one named, or the standby that is furthest along.
    /// Give it to the primary. The reply comes once the successor leads.
    HandOver { to: Option<VoterId> },
    /// Shuts out a voter, whether or not it runs, and gives its seat to a new one, which then starts
    /// with an empty disk. Give it to the primary. `old` may be a voter that was removed before.
    Replace { old: VoterId, new: Member },
    /// Makes these three the voters of a world that has one. Give it to that one, and **only if its file
    /// lists them**, or an old copy of its disk would go on as a world of its own.
    Grow { voters: Vec<Member> },
    /// Shuts out a voter that is gone for good, so that the other two can restart without its
    /// answer. Give it to either of them; neither may hear it. A primary commits the change, and any
    /// other voter makes it outside the log.
    /// **If one of their disks is old or empty, commits that only it and the removed voter held are lost.**
    Remove(VoterId),
    /// Lets this run of a voter go on without an answer from one that is silent, which keeps its seat.
    /// Give it to both other voters. **It has the risk of [`Command::Remove`].**
    GoOnWithout(VoterId),
    /// Puts a silent voter out, if there is one, so that this one can start again without it. Give it
    /// just before the process ends.
    PrepareToStop,
    /// Gives up the entries that this voter knows it has lost, and that no other voter has. Give it
    /// to each voter that waits for this. **They may have been confirmed.** On a node that is halted
    /// because two copies were promoted apart, it keeps this node's world, and gives up the other's calls.
    AcceptLoss,
    /// Makes this copy's log, which must end at `end`, that of a new world. Its `voters` are this copy,
    /// alone or with two others that have no more of the log. **The later commits of the earlier world
    /// are lost, and its voters go on committing until they hear of this.**
    Promote {
        world: WorldId,
        voters: Vec<VoterId>,
        end: Position,
    },
    /// Replaces this voter's files with a fresh checkpoint, so that they hold nothing that was
    /// erased before what it has applied. The reply comes once the old files are gone.
    Purge,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum CommandError {
    #[error("this voter is not waiting for a loss to be accepted")]
    NoLoss,
    #[error("this node is an edge; ask a voter")]
    NotVoter,
    #[error("this voter has too little memory for the world; restart it with more")]
    NoRoom,
    #[error("this node is the spare; ask a voter")]
    IsSpare,
    #[error("this node is a copy; ask a voter")]
    IsCopy,
    #[error("this node is not a copy")]
    NotCopy,
    #[error("`peers.copies` lists {}, and a copy takes no seat; choose another number", .0.0)]
    NumberOfCopy(VoterId),
    #[error(
        "the new world's voters must be this copy, alone or with two others of its `peers.copies`"
    )]
    NotPromotable,
    #[error(
        "copies {} and {} hold different histories, as after the voters' disks were put back; nothing was changed. \
         The one that last heard a voter has the history that they went on with, so stop the other and move its data directory aside",
        .0.0, .1.0
    )]
    CopiesDiffer(VoterId, VoterId),
    #[error(
        "copy {} could not read all of its log, and may hold later calls; nothing was changed. \
         If the fault has passed, restart it. Otherwise promote a single copy, and grow its world",
        .0.0
    )]
    UnreadEntries(VoterId),
    #[error(
        "the disk of copy {} is full; nothing was changed. Free some space there, or stop it and promote another copy",
        .0.0
    )]
    CopyIsFull(VoterId),
    #[error("another copy was promoted too, and this node waits for an operator; see its status")]
    HasSibling,
    #[error("this copy's log has changed, or is not yet applied; nothing was changed")]
    OtherEnd,
    #[error("this voter holds another history, and waits for an operator; see its status")]
    IsSetAside,
    #[error(
        "the spare, {0}, is not running, has yet to catch up, or does not hear the voters that would stay"
    )]
    SpareNotReady(VoterId),
    #[error("the spare, {0}, still holds a world; stop it, and move its data directory aside")]
    SpareHasWorld(VoterId),
    #[error("copy {} still holds a world; stop it, and move its data directory aside", .0.0)]
    CopyHasWorld(VoterId),
    #[error("this voter is not the primary{}", .0.map(|id| format!("; ask {id}")).unwrap_or_default())]
    NotPrimary(Option<VoterId>),
    #[error("these voters already hold a world")]
    AlreadyFounded,
    #[error(
        "no world was founded, since this voter waits for {}",
        Status::UNREADABLE
    )]
    Unreadable,
    #[error(
        "another world still serves, and its {0} calls these voters as its own; stop that world's nodes first"
    )]
    OtherWorldServes(VoterId),
    #[error("this voter holds no world yet")]
    NoWorld,
    #[error("{0} is not another voter of this world")]
    UnknownVoter(VoterId),
    #[error(
        "{0} is the primary, and cannot give its own seat away; run `worldkeep hand-over`, and then repeat the command"
    )]
    IsPrimary(VoterId),
    #[error("a replacement needs a number above that of {0}, so that none is ever used twice")]
    IdTooLow(VoterId),
    #[error("{0} answered moments ago; stop it first, and wait a few seconds")]
    StillAlive(VoterId),
    #[error(
        "without {0}, one voter would be left alone for good; start {0}, with an empty directory if its disk is lost"
    )]
    Needed(VoterId),
    #[error(
"a change of seats is unfinished, and cannot end while {0} is away; start {0}, or run `worldkeep remove-voter {id} --accept-risk`", id = .0.0
)]
    NeededForChange(VoterId),
    #[error("this needs an answer from {0}, and none came; nothing was changed")]
    Unanswered(VoterId),
    #[error(
        "this needs an answer from {0}, which runs but gave none; nothing was changed. Check the links to {0}, and repeat the command"
    )]
    RunsButUnanswered(VoterId),
    #[error("this needs a second voter that is reachable and in step, and there is none")]
    NoStandby,
    #[error("this world has one voter; `worldkeep grow` gives it three")]
    SoleVoter,
    #[error(
        "this world has grown already, and its voters are not those in this node's `peers.voters`"
    )]
    HasThreeVoters,
    #[error("`peers.voters` in the file of {0} must list it and two voters with higher numbers")]
    NotGrown(VoterId),
    #[error(
        "{0} runs, but is not about to join; start it with `role = \"voter\"` and the same `peers.voters` as the others, and see its status"
    )]
    NoNewcomer(VoterId),
    #[error("{voter} has yet to catch up: at entry {synced} of {end}")]
    NewcomerBehind {
        voter: VoterId,
        synced: u64,
        end: u64,
    },
    #[error(
        "the new voters did not sync the whole log in the second for which calls were held; nothing was changed"
    )]
    NewcomersTooSlow,
    #[error("another command is under way")]
    Busy,
    #[error(
        "the command did not finish in time, and may still take effect; check the status before repeating it"
    )]
    TimedOut,
    #[error("the disk failed: {0}")]
    Disk(String),
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Status {
    pub id: Peer,
    pub role: Role,
    pub world: Option<WorldId>,
    /// See [`term_count`](crate::term_count).
    pub term: u64,
    pub primary: Option<VoterId>,
    pub serving: bool,
    /// What keeps this node from serving, in words for an operator.
    pub waiting_for: Option<String>,
    /// What this run of a voter has heard of another history.
    pub erased: Option<ErasedEntries>,
    pub log_end: Position,
    /// The index up to which entries are known to be durable.
    pub durable: u64,
    /// The index up to which entries were passed to committed state.
    pub released: u64,
    /// The index up to which committed state has applied them.
    pub applied: u64,
    /// From hearing of a commit until it is applied here, and its frames are made.
    pub lag: Duration,
    pub checkpoint: Option<Position>,
    pub disk_low: bool,
    /// The primary has said that it refuses every call, for lack of room on the disks.
    pub disks_full: bool,
    /// How far apart this voter keeps its syncs, because its disk is rationed.
    pub sync_gap: Duration,
    /// How long a commit takes if this voter is the primary, by its disk and its links.
    pub commit_time: Option<Duration>,
    /// How far this voter's wall clock is ahead of the nearest other voter's. Negative if behind.
    pub clock_error_micros: i64,
    pub voters: Vec<VoterStatus>,
    /// On a voter or the spare: the listed machines that have no seat.
    pub spares: Vec<VoterStatus>,
    /// On the primary: one of them could take the seat of whichever voter fails.
    pub has_ready_spare: bool,
    /// Any two voters could commit now without the third. Unknown to an edge, and beside an older release.
    pub survives_any_machine: Option<bool>,
    /// On a machine that keeps the log: the copies that its configuration lists.
    pub copies: Vec<VoterStatus>,
    /// The configuration still lists the voters of the world that this one was promoted from.
    pub is_file_outdated: bool,
    /// The world has never had more.
    pub has_one_voter: bool,
    /// The nodes that feed this edge: the main one, and the one that may send a second copy.
    pub source: Option<Peer>,
    pub second_source: Option<Peer>,
    /// Edges to which this voter sends a second copy.
    pub second_copies: usize,
    /// Edges fed by this node, directly and in all.
    pub children: usize,
    pub descendants: u64,
    /// The shortest of the last seconds, for each link in use.
    pub round_trips: Vec<(Peer, Duration)>,
    pub counters: Counters,
}

/// Indexes of entries that another node knows as committed, and that this voter's history lacks.
/// The first may be too low, if the two histories parted over 32 terms ago.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "another node has held confirmed log entries {first} to {last}, which this voter's history lacks; \
     if disks were put back, the calls in those entries are lost"
)]
pub struct ErasedEntries {
    pub first: u64,
    pub last: u64,
}

/// A machine that keeps the log, as the answering node knows it.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct VoterStatus {
    pub member: Member,
    /// On the primary: the index up to which this voter has synced the log.
    pub synced: Option<u64>,
    /// This node's disk says that it has long been silent, and that restarts can do without it.
    pub is_out: bool,
    /// It is out, or on its way out or back, and so cannot stand in for another.
    pub is_refused: bool,
    /// On another voter: when this one was last heard, and in which of its runs.
    pub heard: Option<(worldkeep_schema::Moment, u64)>,
    /// As it last said.
    pub place: Place,
    /// It has just said that it serves under this roster, and that its disk takes entries.
    pub is_working: bool,
    /// On a voter, for the spare or a copy: the age of the oldest commit that it has not synced.
    pub lag: Option<Duration>,
    /// If it has just said so.
    pub levels: Option<crate::ProgramLevels>,
    /// On a voter, for a machine that has fallen silent: how large a world it can hold after a restart.
    pub world_bytes_max_when_back: Option<u64>,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Counters {
    pub messages_sent: u64,
    pub bytes_sent: u64,
    pub messages_received: u64,
    pub bytes_received: u64,
    /// Messages that were malformed, or came from another world or a removed voter.
    pub messages_refused: u64,
    pub syncs: u64,
    /// The time for which a sync was under way, and the syncs that took 10 ms or more.
    pub sync_time: Duration,
    pub slow_syncs: u64,
    /// Elections in which this voter stood, pre-votes not counted.
    pub elections: u64,
    pub checkpoints: u64,
    pub purges: u64,
    pub restores: u64,
    /// Findings of damaged or missing files, and those of them whose files have been replaced.
    pub damage_found: u64,
    pub damage_repaired: u64,
    pub scrubbed_bytes: u64,
    pub scrub_passes: u64,
}

impl Status {
    pub(crate) const FOUNDING: &str = "a world to be founded";

    pub(crate) const UNREADABLE: &str = "an operator: its files could not be read, and may hold a \
        world; restart it once they can be, or stop it and move its data directory aside";

    /// Whether only this voter's unreadable files stand in the way of a founding.
    pub fn may_hide_a_world(&self) -> bool {
        self.waiting_for.as_deref() == Some(Self::UNREADABLE)
    }

    /// Whether all voters have said that they hold no world.
    pub fn awaits_founding(&self) -> bool {
        self.waiting_for.as_deref() == Some(Self::FOUNDING)
    }
}
