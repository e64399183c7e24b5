//! The messages between nodes.
//!
//! A message is a header, a [`Message`], and then a payload that runs to its end and is never copied
//! on receipt. The header has the sender's world and its format level, and a [`Stamp`] if it is between voters.
//!
//! The header and the message each begin with their length, and a reader skips what follows the
//! fields that it knows. So a later version may add fields at the end of either. It may also add
//! variants at the end of an enum, but sends those only once the world's format level has them.
//!
//! Raft's messages have forms of their own here, so no byte from a peer reaches a protobuf parser,
//! and no peer can name one of Raft's internal messages.

mod encoding;
mod feed;
mod trailing;

use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::{Checkpoint, Entry};
use worldkeep_schema::{Codec, Timestamp, WorldId};

use crate::incarnation::{Incarnation, Incarnations, Stamp};
use crate::participation::{AbsenceReport, Participation};
use crate::roster::Roster;
use crate::voter::{RememberedCommits, Siblings};
use crate::wire_position::WirePosition;
use crate::{EdgeId, Lane, Peer, Place, ProgramLevels, VoterId};
pub(crate) use encoding::{decode, decode_entries, decode_level, encode};
pub(crate) use feed::{
    BundleLabel, Calls, Condition, EdgeReport, LogExtent, Offer, Progress, ProgressList,
    SourceStatus,
};
pub(crate) use trailing::Trailing;

#[derive(Clone, Debug, Codec)]
#[expect(
    clippy::large_enum_variant,
    reason = "a message is encoded or handled as soon as it is made"
)]
pub(crate) enum Message {
    /// Step 1 of the restart rule. Voters also ask it now and then, to compare rosters.
    Query {
        nonce: u64,
        is_restart: bool,
        roster: Option<Roster>,
        has_primary: bool,
        /// The last commit of each voter, as far as the sender knows. The answer's outline decides these.
        commits: Vec<WirePosition>,
        /// The sender's disk is kept out for its history, and it only looks whether that was chosen.
        is_set_aside: bool,
        /// In those that are asked now and then.
        profile: Option<Profile>,
    },
    Answer(RestartAnswer),
    /// Step 3 of the restart rule.
    Copy(Wanted),
    /// From a working primary to the spare and the copies.
    Leads {
        term: u64,
    },
    /// The spare or a copy asks for the next commits. While it could take a seat, it names its roster's version.
    CopyCommits {
        wanted: Wanted,
        ready_under: Option<u64>,
    },
    /// Payload: entries.
    Copied(Copied),
    AskRememberedCommits,
    /// A voter's newest checkpoint, and all of its remembered commits.
    RememberedCommits(Manifest, RememberedCommits),
    Raft {
        term: u64,
        message: Raft,
    },
    /// Payload: inputs, from a standby to the primary, in parts of these labels and lengths.
    Inputs(Vec<(Option<BundleLabel>, u64)>),
    /// The sender is running, and has not reached the term in the receiver's stamp.
    UnknownTerm(u64),
    AskTime(TimeQuestion),
    /// The sender's wall clock.
    Time(TimeQuestion, Timestamp),

    Fetch {
        manifest: Manifest,
        chunk: u64,
    },
    /// Payload: the chunk, if it was `found`.
    Chunk {
        manifest: Manifest,
        chunk: u64,
        found: bool,
    },

    /// An edge looks for a source. It names the recent remembered commits of its log, and those around the
    /// receiver's last commit.
    Seek(RememberedCommits),
    Offer(Offer),
    /// Starts a feed behind this index.
    Follow {
        after: u64,
        is_main: bool,
        relay_address: Option<String>,
    },
    /// Payload: durable entries, or none to show that the source is alive. `after` is in the
    /// source's durable log, so an edge can tell whether that is the log which it has followed.
    Feed {
        after: WirePosition,
        source_status: SourceStatus,
        condition: Trailing<Condition>,
    },
    /// Payload: inputs, from the edge and those below it.
    Report(EdgeReport),
    /// On its way to the primary, from an edge or a standby.
    Progress(ProgressList),
    /// The source feeds too many edges, and names one of them that could feed this one.
    Redirect {
        to: EdgeId,
        address: String,
    },
    /// The source no longer has the entries that the edge needs.
    TooOld,
    Leave,
    /// A backup asks a voter how far its disk reaches.
    AskExtent {
        nonce: u64,
    },
    Extent(LogExtent),

    /// Measures a link of any kind.
    Ping(TimeQuestion),
    Pong(TimeQuestion),

    /// Between running voters. A ping may be padded, and both wait in line with the entries.
    BulkPing(u64),
    BulkPong(u64),
    Checkup(Checkup),
    AbsenceVote(AbsenceVote),

    Claim(Claim),
    /// Asks a voter for the checksums of its state at these places.
    AskChecksums(Vec<WirePosition>),
    /// Those of them that it has.
    Checksums(Vec<(WirePosition, u64)>),
    /// Answers [`Calls::wants_receipt`].
    Receipt(u64),

    AskConsent {
        nonce: u64,
        change: OrderedChange,
    },
    Consent {
        nonce: u64,
        objection: Option<Objection>,
    },

    /// Payload: some of a large piece of inputs, on its way to the primary.
    Part(InputPart),
    /// Answers a part that came after a gap, which begins at `offset`.
    PartsMissing {
        name: u64,
        offset: u64,
    },

    /// Payload: a copy of inputs, from an edge straight to the primary.
    Calls(Calls),
    /// The remembered commits of an edge's log, whose history the sender cannot tell. Another voter may.
    EdgesLog(RememberedCommits),
    Trace(Trace),
    /// Payload: a note between two nodes' other parts.
    Note,
    /// From an archive, which has stored the log up to this index and needs the rest.
    HoldLog {
        archive: u64,
        stored: u64,
    },

    /// The only message that passes from one world to another.
    Succession(Succession),
    Candidacy(Candidacy),
    /// Between voters, from level 6 on.
    Holds(Vec<KnownHold>),
}

/// A [`Message::HoldLog`] that a voter has heard, and how much longer it lasts.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct KnownHold {
    pub archive: u64,
    pub stored: u64,
    pub left: Duration,
}

/// What a machine that is to join a world's only voter tells that one.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Candidacy {
    /// Of the roster of three that its file stands for.
    pub roster_version: u64,
    /// It serves, is not far behind, and has a good disk.
    pub is_ready: bool,
    pub synced: WirePosition,
}

/// What a machine that keeps the log tells the others of itself.
#[derive(Clone, Debug, Codec)]
pub(crate) struct Profile {
    pub place: Place,
    /// It serves, and its disk takes entries.
    pub is_working: bool,
    /// It has synced the world's commits up to this index.
    pub synced: u64,
    pub levels: ProgramLevels,
    pub outlook: Trailing<Outlook>,
    /// How large a world it can hold while it is not short of memory.
    pub world_bytes_max: Trailing<u64>,
}

/// Whom a machine hears, and under which roster it says so.
#[derive(Clone, Debug, Codec)]
pub(crate) struct Outlook {
    pub roster_version: u64,
    /// The voters with which it could work now, as far as it can tell alone.
    pub partners: Vec<VoterId>,
    /// The voter or spare that its run heard last, and how long ago.
    pub last_heard: Option<(VoterId, Duration)>,
    pub has_run_for: Duration,
    /// How far the entries may go that its disk holds and its log lacks.
    pub unread_through: WirePosition,
    /// As the primary, it could run no call yet.
    pub is_compiling: bool,
}

/// A world that was promoted from a copy, and has taken the place of its roster's predecessors.
#[derive(Clone, Debug, Codec)]
pub(crate) struct Succession {
    pub world: WorldId,
    pub roster: Roster,
    /// Whether it may have had a primary. Only its own nodes can tell.
    pub has_begun: Option<bool>,
    pub siblings: Trailing<Siblings>,
}

#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct InputPart {
    /// The same for all parts of one piece.
    pub name: u64,
    pub offset: u64,
    pub is_last: bool,
}

/// What an operator has told the sender to do.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) enum OrderedChange {
    Found,
    Remove(VoterId),
}

#[derive(Clone, Copy, Debug, Codec)]
pub(crate) enum Objection {
    HasWorld,
    IsFounding,
    Hears(VoterId),
    Needs(VoterId),
}

/// The steps by which a process comes to hold its voter's seat.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) enum Claim {
    /// Is the sender's seat free? `predecessor` is the run that last wrote its disk.
    Ask {
        nonce: u64,
        predecessor: Option<Incarnation>,
    },
    /// Passes that question on to the holder, which echoes it if it is running.
    Probe {
        nonce: u64,
    },
    Echo {
        nonce: u64,
    },
    /// `out`: the asker need not wait for that voter's word.
    Free {
        nonce: u64,
        out: Option<VoterId>,
    },
    Taken {
        nonce: u64,
    },
    /// Asks for word when the claim in this message's stamp is synced.
    Confirm,
    Confirmed,
}

#[derive(Clone, Debug, Codec)]
pub(crate) enum Raft {
    /// Payload: entries.
    Append {
        after: WirePosition,
        commit: u64,
    },
    /// The primary has pruned its log up to `base`, which may be more than the standby has.
    Behind {
        base: WirePosition,
        checkpoint: Manifest,
        remembered_commits: RememberedCommits,
    },
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: WirePosition,
    },
    /// Needs no reply, unlike Raft's own way of saying it with an empty append.
    Commit(WirePosition),
    /// `takes_inputs`: the primary hears this standby, and its writer runs, so `commit` covers
    /// all earlier terms. It echoes the standby's last challenge, if there was one.
    Heartbeat {
        commit: WirePosition,
        takes_inputs: bool,
        disks_full: bool,
        challenge: Option<u64>,
    },
    Alive {
        health: Health,
        challenge: u64,
    },
    /// The primary has synced up to here. It echoes the standby's last challenge.
    Synced {
        index: u64,
        challenge: u64,
    },
    Solicit {
        round: VoteRound,
        nonce: u64,
        end: WirePosition,
    },
    Vote {
        pre_vote: bool,
        nonce: u64,
        granted: bool,
    },
    TakeOver,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub(crate) enum VoteRound {
    PreVote,
    Vote,
    /// A vote that the primary itself asked for, so its lease does not stand in the way.
    HandOver,
}

#[derive(Clone, Copy, Debug, Default, Codec)]
pub(crate) struct Health {
    /// Could lead at once: it is caught up, and its disk has room and answers.
    pub fit: bool,
    pub disk_low: bool,
    pub disk_spent: bool,
    pub disk_stalled: bool,
}

/// What one running voter says to another of the third.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct AbsenceVote {
    pub participation: Participation,
    pub finds_silent: bool,
    /// A short silence is to be enough.
    pub is_urgent: bool,
    pub term: u64,
    /// The sender's, and the last that it has had from the receiver.
    pub challenge: u64,
    pub echo: u64,
    /// The sender's monotonic clock, and the last reading that it has had from the receiver.
    pub clock_micros: u64,
    pub echoed_clock_micros: u64,
    /// The sender's disk does not have the third out, and will not until it restarts.
    pub is_provisional: bool,
}

/// What a running voter has measured of itself.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Checkup {
    pub sync_micros: u32,
    /// How long a commit would take if it were the primary, apart from its own stalls.
    pub commit_micros: Option<u32>,
    /// Whether a queue on its links adds to that.
    pub is_queued: bool,
    /// The bytes of its log, and of the inputs that it took as the primary, in the last few periods.
    /// While it has a queue, no less than their mean since that began.
    pub load_bytes: u64,
    /// Whether its link to the third voter has just carried several times the primary's load.
    pub has_wide_link: bool,
    /// The least for which it would take over.
    pub asks: Gain,
    pub machine: Trailing<MachineTimes>,
}

/// How a voter's machine has stood still in the last second, and what its disk takes apart from that.
#[derive(Clone, Copy, Debug, Default, Codec)]
pub(crate) struct MachineTimes {
    pub mean_wait: Duration,
    pub longest_stall: Duration,
    pub sync: Duration,
}

/// How much quicker commits would be under another primary.
#[derive(Clone, Copy, Debug, Codec, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Gain {
    None,
    Small,
    Large,
    Unattainable,
}

/// Comes back with the answer, which shows the asker how old that can be.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct TimeQuestion {
    pub boot: u64,
    pub asked_at: u64,
}

#[derive(Clone, Debug, Codec)]
pub(crate) struct RestartAnswer {
    pub nonce: u64,
    pub roster: Option<Roster>,
    pub term: u64,
    /// Unsynced entries included.
    pub end: WirePosition,
    /// How far the log went before damage, if the voter has yet to recover from that.
    pub lost_through: WirePosition,
    /// The last entry that it knows to be committed.
    pub committed: WirePosition,
    /// Of its recent terms, and of those around the commits in the query.
    pub outline: RememberedCommits,
    pub absence_report: AbsenceReport,
    pub word: CommitReport,
    /// The roster as it will be, if its log holds a change that is not in force.
    pub coming_roster: Option<Roster>,
    /// Files that it could not read may hold more than this says.
    pub may_hide_entries: bool,
    /// Its run has grown the world, and has seen no other claim to the asker's seat.
    pub is_first_claim: Trailing<bool>,
}

/// Asks for the entries that follow `after`.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Wanted {
    pub nonce: u64,
    pub after: WirePosition,
    /// Or else a single message.
    pub wants_window: bool,
}

#[derive(Clone, Debug, Codec)]
pub(crate) struct Copied {
    pub nonce: u64,
    pub after: WirePosition,
    pub term: u64,
    /// Of the log, or of the commits if only those were asked for.
    pub end: WirePosition,
    pub supply: Supply,
    /// Whether nothing follows until the next request.
    pub is_last: bool,
}

#[derive(Clone, Debug, Codec)]
pub(crate) enum Supply {
    Entries,
    /// The source does not hold that position. The logs may agree at this one, or before it.
    Mismatch(WirePosition),
    Checkpoint(Manifest, RememberedCommits),
}

/// Names a checkpoint on one run of one voter. Two voters may cut the same state differently.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub(crate) struct Manifest {
    /// Differs for each run of the holder, and whenever it has found a checkpoint damaged.
    pub edition: u64,
    pub position: WirePosition,
    pub chunk_count: u64,
    pub data_bytes: u64,
}

pub(crate) enum Payload<'a> {
    None,
    Entries(&'a [Entry]),
    Joined(&'a [Bytes]),
}

#[derive(Clone, Copy, Codec)]
pub(crate) struct Header {
    pub world: Option<WorldId>,
    pub format_level: u32,
    pub stamp: Option<Stamp>,
}

pub(crate) struct Received {
    pub world: Option<WorldId>,
    pub stamp: Option<Stamp>,
    pub message: Message,
    pub payload: Bytes,
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            // What speaks of entries stays in line with them.
            Message::Raft {
                message: Raft::Append { .. } | Raft::Commit(_) | Raft::Synced { .. },
                ..
            }
            | Message::BulkPing(_)
            | Message::BulkPong(_)
            | Message::Copied(_)
            | Message::RememberedCommits(..)
            | Message::Inputs(_)
            | Message::Calls(_)
            | Message::Trace(_)
            | Message::Part(_)
            | Message::Chunk { .. }
            | Message::Feed { .. }
            | Message::Progress(_)
            | Message::Report(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// The largest term or index that is not inside a [`WirePosition`].
    fn largest_number(&self) -> u64 {
        match self {
            Message::Raft {
                term,
                message: Raft::Append { commit: index, .. },
            }
            | Message::Raft {
                term,
                message: Raft::Appended { index },
            }
            | Message::Raft {
                term,
                message: Raft::Rejected { index, .. },
            } => *term.max(index),
            Message::Raft { term, .. }
            | Message::Answer(RestartAnswer { term, .. })
            | Message::Copied(Copied { term, .. }) => *term,
            Message::Follow { after: index, .. }
            | Message::Report(EdgeReport { end: index, .. }) => *index,
            _ => 0,
        }
    }
}

impl Manifest {
    pub fn new(edition: u64, checkpoint: &Checkpoint) -> Self {
        Self {
            edition,
            position: WirePosition(checkpoint.position),
            chunk_count: checkpoint.chunk_count,
            data_bytes: checkpoint.data_bytes,
        }
    }

    pub fn mean_chunk_bytes(&self) -> u64 {
        (self.data_bytes / self.chunk_count.max(1)).max(1)
    }
}

/// What a voter passes on in its answers.
#[derive(Clone, Debug, Codec)]
pub(crate) struct CommitReport {
    /// They end at a commit that it has only heard of, or are empty.
    pub commits: RememberedCommits,
    pub disputed: WirePosition,
    pub waiver: Option<Waiver>,
    pub has_heard_edges: bool,
}

#[derive(Clone, Copy, Debug, Codec)]
pub(crate) enum Trace {
    Marker { name: u64 },
    Question(Stays),
    Answer(Stays),
}

/// How long a traced call has stayed in each stage.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Stays {
    pub asker: Peer,
    pub name: u64,
    pub index: u64,
    pub writer: Duration,
    pub sync: Duration,
    pub feed: Duration,
}

/// An operator's consent to going on from the best log.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Waiver {
    /// The end of that log.
    pub kept: WirePosition,
    /// The voters' term at the time. What a primary commits in a later one is not given up.
    pub term: u64,
    pub runs: Incarnations,
}
