//! What a replica is told, and what it asks for.
//!
//! # Links
//!
//! A link is two authenticated connections between two nodes, one for each [`Lane`], carrying
//! messages both ways. A node dials whom [`LinkOp::Dial`] names, and accepts any member of the
//! cluster; each end must learn the other's [`Peer`]. If several processes go by one name, each is
//! sent every message for that name, and the replicas sort out whose it is. Messages may be lost,
//! repeated or reordered without harm, so a message for a peer with no link, or with a full queue, is
//! simply dropped.
//!
//! # Order
//!
//! `Restore`, `Durable`, `TakeImage`, `TakeChecksum`, `Watermark` and `Serving` must reach committed state
//! in the order in which they were emitted; so must `Restore`, `Durable`, `Lead`, `Follow` and `Inputs`
//! the writer. The writer's proposals must come back in order, with none missing.

use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::{Done, Job, Position};
use worldkeep_schema::{Moment, Timestamp, WorldId};

use crate::{Command, CommandError, Peer, VoterId};

/// Something that happened to a replica.
#[derive(Clone, Debug)]
pub enum Event {
    /// A peer's [`LinkOp::Send`], from either lane.
    Message {
        from: Peer,
        /// Whether a [`LinkOp::Dial`] has reached the process that sent it. Any other has only
        /// shown that it has the keys, which a replaced machine or an earlier world's has too.
        is_dialled: bool,
        message: Bytes,
    },
    /// Part of a message has come on the bulk lane, and the rest has not. On a narrow link this is
    /// what tells a busy peer from a silent one.
    Arriving(Peer),
    /// Both lanes to this peer are connected. Only a hint, which saves waiting for a retry.
    LinkUp(Peer),
    /// A connection to this peer broke. Only a hint, which saves waiting for a timeout.
    LinkDown(Peer),
    /// A voter with a working primary has dialled this node's address for another number. No link comes of it.
    Misdialled(VoterId),
    /// The machine has just stood still for so long, by [`Stalls::behind`](crate::Stalls::behind).
    Stalled(Duration),
    Disk(Done),
    /// Records from the local writer, which ran them under [`Effect::Lead`] of this term. They are
    /// dropped if that lead has ended. Consecutive proposals may come back joined in one
    /// [`DurableBatch`], but none is ever split.
    Propose {
        term: u64,
        batch: Bytes,
    },
    /// Inputs from local sessions, for the primary's writer. They may be joined with others, or
    /// lost; [`Effect::RouteChanged`] follows most losses. Later ones may overtake them if they have
    /// [`LARGE_REQUEST_BYTES_MIN`](worldkeep_schema::limits::LARGE_REQUEST_BYTES_MIN).
    Inputs(Bytes),
    /// The last inputs held a call that is traced under this number.
    TraceBegins(u64),
    /// That call is in the entry with this index. An [`Effect::Traced`] follows, unless a fault intervenes.
    TraceEnds {
        trace: u64,
        index: u64,
    },
    /// Answers one [`Effect::PullImage`]; `None` when the image has no more chunks.
    ImageChunk {
        image: ImageId,
        chunk: Option<Bytes>,
    },
    /// Answers an [`Effect::TakeChecksum`].
    Checksum {
        position: Position,
        checksum: u64,
    },
    /// Everything emitted before this [`Effect::Watermark`] has been applied.
    Reached(Watermark),
    /// The lease that this node's sessions are under, while it has clients, and when committed state is
    /// next due to renew it. Only such a node is waited for. A replica starts out with none.
    Lease(Option<(u64, Moment)>),
    /// How many clients this node has. The more it has, the more it is waited for.
    Clients(u32),
    /// A migration has freed or prepared this much memory, which a replay of the log would fill again.
    Freed(u64),
    /// Whether the writer has yet to compile the world's module. A voter starts out so.
    Compiling(bool),
    /// How large a world this machine can hold while it is not short of memory.
    WorldBytesMax(u64),
    /// Committed state has reached this format level.
    FormatLevel(u32),
    /// An operator's command, answered by [`Effect::Reply`] with the same token.
    Command {
        token: u64,
        command: Command,
    },
}

/// Something that a replica wants done.
#[derive(Clone, Debug)]
pub enum Effect {
    Link(LinkOp),
    /// Never emitted by an edge.
    Disk(Job),

    /// Replaces all state. Every replica starts with this, and repeats it if it falls far behind.
    Restore(Restore),
    /// The next records, for committed state and for a voter's writer.
    Durable(DurableBatch),
    /// Send this back in [`Event::Reached`] once all earlier effects are applied. The replica
    /// releases only a window of bytes past the last watermark reached, which bounds the queues. The
    /// watermarks are also how it knows what to report for [`Effect::Applied`].
    Watermark(Watermark),
    /// Begin an image of committed state as it is at this point. Abandons any earlier one.
    TakeImage(ImageId),
    /// Answer with one [`Event::ImageChunk`] of at most 4 MiB. Pulls for an image that is finished,
    /// dropped or overtaken by a [`Restore`] are ignored.
    PullImage(ImageId),
    DropImage(ImageId),
    /// Answer with the [`Event::Checksum`] of committed state as it is at this point.
    TakeChecksum(Position),

    /// The writer may run. Everything that will ever commit before its records has been released.
    Lead {
        term: u64,
        /// An earlier term, or 0 for the founding. If the world has begun no term since, no other
        /// history goes on from where it stands. Only what this run has seen shows that, since any
        /// record on a disk may have been put back.
        unbroken_after: Option<u64>,
    },
    /// The writer must stop, and undo all that has not come back as [`Effect::Durable`].
    Follow,
    /// For the local writer. Only between `Lead` and `Follow`.
    Inputs(Bytes),
    /// For the writer, about once a second: the leases of the nodes that serve clients and reach
    /// this primary. That word passes any inputs that wait on the way, so it renews them.
    Heard(Vec<u64>),
    /// Inputs can reach a primary, and earlier ones may have been lost: sessions send theirs again.
    RouteChanged,
    /// Inputs come faster than the way up carries them. It is repeated every heartbeat while they do.
    UplinkFull,
    /// Whether committed state is current enough for clients. A replica starts out not serving.
    Serving(bool),
    /// Whether the writer must refuse new calls, because the disks that commit are nearly full.
    DiskFull(bool),
    /// Whether those disks lack even the room for another file of the log.
    DiskSpent(bool),
    /// For the primary's writer, which should stay only a little ahead of it.
    Applied(ApplyProgress),
    /// For the writer of every voter. `None` while no other voter's clock can be read. The first
    /// `Lead` comes after the first bounds.
    Time(Option<TimeBounds>),
    Traced(CallTrip),
    /// What another node gave to [`Replica::send_note`](crate::Replica::send_note).
    Note(Peer, Bytes),

    Reply {
        token: u64,
        result: Result<(), CommandError>,
    },
    /// The process should start again, since files that its start could not read can be read now.
    Restart,
    /// The process must end, with this message. The replica does nothing more.
    Fatal(Fatal),
}

#[derive(Clone, Debug)]
pub enum LinkOp {
    /// At most [`MESSAGE_BYTES_MAX`](crate::MESSAGE_BYTES_MAX) long.
    Send {
        to: Peer,
        lane: Lane,
        message: Bytes,
    },
    /// Keep a link to this peer, dialling again whenever it breaks, until [`LinkOp::HangUp`].
    /// A second `Dial` for the same peer replaces its address.
    Dial {
        peer: Peer,
        address: String,
    },
    HangUp(Peer),
}

/// What the voters' wall clocks showed at one moment, leaving out what only one of them showed.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TimeBounds {
    pub at: Moment,
    /// Two clocks had reached this.
    pub earliest: Timestamp,
    /// Two clocks had not passed this.
    pub latest: Timestamp,
}

/// How much of the log the nodes that have clients have taken in.
///
/// The slowest quarter of them is left out, and of two or three the slowest one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ApplyProgress {
    /// They have applied the log up to here, and their sessions have what that means for clients.
    /// It goes back when a node that is behind begins to count.
    pub index: u64,
    /// How long the way to them and back takes, on links with no queue.
    pub round_trip: Duration,
}

/// The two connections of a link.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Lane {
    /// Small messages that decide who is alive. They must never wait behind bulk data.
    Control,
    Bulk,
}

/// One step of loading an image.
#[derive(Clone, Debug)]
pub enum Restore {
    /// Also abandons a load that has not ended. The replica is neither serving nor leading.
    Begin {
        world: WorldId,
    },
    Chunk(Bytes),
    End,
}

/// Records that are synced on the primary and on a standby. Only a replica can make one.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct DurableBatch {
    pub(crate) position: Position,
    pub(crate) records: Bytes,
}

impl DurableBatch {
    /// The term of the primary that proposed the records.
    pub fn term(&self) -> u64 {
        self.position.term
    }

    /// The same on every node. Indexes rise, but not by one each time.
    pub fn position(&self) -> Position {
        self.position
    }

    /// One or more whole proposals, back to back. Never empty.
    pub fn records(&self) -> &Bytes {
        &self.records
    }
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Watermark(pub(crate) u64);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ImageId(pub(crate) u64);

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Fatal {
    #[error("{0} was removed from this world; to use this machine again, add it as a new voter")]
    Removed(VoterId),
    #[error(
        "another process was running as {0}, and kept the seat; this data directory stays shut out: \
         to use this machine as {0}, stop the other process and empty this directory"
    )]
    Twin(VoterId),
    #[error(
        "at log entry {0}, this node's state differs from that of two voters; restart it to load the world again"
    )]
    Diverged(u64),
    #[error(
        "this voter's state differs from that of the other two, and its checkpoint may too; \
         empty its data directory and start it, and it will copy the world from them"
    )]
    DivergedOnDisk,
    #[error(
        "a copy was promoted to world {world}, which has taken the place of this node's after log entry {after}; \
         a data directory of the earlier world may hold the only copy of later calls, so keep it. To use \
         this machine again, give it the new world's `peers`, and an empty directory if it has one"
    )]
    Succeeded { world: WorldId, after: u64 },
    #[error("`peers.copies` lists this node, but {0} has a seat; give this copy another number")]
    CopyHasSeat(VoterId),
    #[error("the voters now run another world; restart this edge to follow it")]
    WorldChanged,
    #[error(
        "the voters have lost commits that this node received, as when their disks go back to a \
         snapshot; start it again to follow their new history"
    )]
    HistoryChanged,
    #[error(
        "this disk holds a history that the other two voters have left, as when all disks go back \
         to a snapshot, and may have the only copy of its calls; to give those up, move the data \
         directory aside, and this voter will copy theirs; to keep them, stop both other voters, \
         move their data directories aside, and start all three"
    )]
    DiskOfOtherHistory,
    #[error(
        "{0} can no longer be read; restart this voter, and it will repair itself from its peers"
    )]
    Unreadable(String),
    #[error(transparent)]
    NewerFormat(worldkeep_schema::NewerFormat),
    #[error("the log is inconsistent: {0}")]
    Inconsistent(String),
}

/// A traced call's way, from leaving its node until it was durable there.
#[derive(Clone, Copy, Debug)]
pub struct CallTrip {
    pub trace: u64,
    pub sent_at: Moment,
    /// From reaching the primary until it was in an entry.
    pub writer: Duration,
    /// From that entry's reaching a voter until the voter knew it to be durable.
    pub sync: Duration,
    /// Waiting for rounds of the feed.
    pub feed: Duration,
    pub durable_at: Moment,
}
