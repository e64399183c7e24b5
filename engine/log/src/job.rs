//! What the replica asks of its disk, and what it hears back.
//!
//! Jobs of one [`Lane`] are performed in order, though a read may be answered before an earlier
//! sync or write. The two lanes run independently.

use bytes::Bytes;

use crate::Positions;

/// A place in the log. Positions compare by term, then index, as Raft compares log ends.
///
/// The default, (0, 0), is the end of an empty log. The first entry has index 1.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Beyond the end of every log.
    pub const UNKNOWN: Position = Position {
        term: 1 << 61,
        index: 1 << 61,
    };

    /// The position before this one, unless this one begins its term. In that case no log holds
    /// the position that is returned. So a log that does hold it may always go on with this one.
    pub fn presumed_predecessor(self) -> Position {
        match self.index {
            0 | 1 => Position::default(),
            _ => Position {
                index: self.index - 1,
                ..self
            },
        }
    }
}

/// One replicated entry. The log interprets neither `kind` nor `data`.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Entry {
    pub position: Position,
    pub kind: u8,
    pub data: Bytes,
}

/// A checkpoint that was synced, then read back and verified.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Checkpoint {
    /// The last entry whose effects it holds.
    pub position: Position,
    /// As given to [`Job::BeginCheckpoint`].
    pub metadata: Bytes,
    pub chunk_count: u64,
    /// The sum of the chunks' sizes.
    pub data_bytes: u64,
}

/// A stretch of whole entries that damage has cut off from the log.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Piece {
    /// The position that they follow, or if that was lost, the [presumed](Position::presumed_predecessor) one.
    pub base: Position,
    /// At least one.
    pub entries: Positions,
}

/// What a directory held when it was opened. All of it is synced.
///
/// `base.index <= checkpoint.position.index <= last().index`, and `base` is (0, 0) when there is
/// no checkpoint, so the checkpoint and the entries behind it always rebuild the whole state.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Recovered {
    /// The last [`Job::Metadata`]; `None` on an empty disk.
    pub metadata: Option<Bytes>,
    /// The last [`Job::Committed`], if it came after that.
    pub committed: Option<Position>,
    pub checkpoint: Option<Checkpoint>,
    /// The oldest and the one before it, in that order, if they read back and the log goes on from them.
    pub older_checkpoints: Vec<Checkpoint>,
    /// The position just before the first of `entries`.
    pub base: Position,
    /// Without their data, which [`Job::Read`] fetches.
    pub entries: Positions,
    /// About what those after the checkpoint take of the disk: each stretch's last index and size.
    pub unsaved_bytes: Vec<(u64, u64)>,
    /// How far the log once went, if that is known to be past its end. [`Position::UNKNOWN`] if the
    /// directory was empty, or the end was lost too. It lasts until a [`Job::LostThrough`].
    pub lost_through: Position,
    /// Set if `lost_through` is unknown only because an earlier start could not read the log's end.
    pub reread: Option<Reread>,
    /// An earlier start could not read the log's end, and nor can this one. A missing file may leave no other sign.
    pub is_end_still_unread: bool,
    /// Each ends past the log's end, and is kept until the log gets there. [`Job::ReadStranded`]
    /// fetches them.
    pub stranded: Vec<Piece>,
    /// Bytes of an interrupted write that were trimmed. Normal after a power cut.
    pub torn_bytes: u64,
    /// Synced data that could not be read, one sentence a finding. Pruning through the log's end
    /// deletes the files.
    pub damage: Vec<String>,
    /// The last [`Job::Mark`], unless another has been put beside it.
    pub mark: Option<WorldMark>,
    /// A release that knows no marks may have used the directory since, unless the mark asked for no signature.
    pub may_mark_be_stale: bool,
    /// The last run wrote a [signed](WorldMark::is_signed) mark, even if that is gone.
    pub had_signed_mark: bool,
    /// Whether any of the damage is in the segments, so that later metadata may be unread.
    pub is_log_damaged: bool,
    /// This release found the directory empty, and has had no [`Job::Mark`] since.
    pub is_marked_as_new: bool,
    /// Whether a later checkpoint than `checkpoint` is there, and was of no use.
    pub has_unread_checkpoint: bool,
}

/// Says which world a directory holds, even if none of its files can be read.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct WorldMark {
    /// It is kept in a file's name.
    pub world: [u8; 16],
    /// It is kept in that file, and is empty if it could not be read.
    pub detail: Bytes,
    /// A later start can tell whether a release that knows no marks has used the directory. It costs that
    /// release the note of the synced end, for one start.
    pub is_signed: bool,
}

/// What the log held before a start that could not read its end. That start went on from less.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Reread {
    /// It had gone no further.
    pub reached: Position,
    pub metadata: Bytes,
    pub committed: Option<Position>,
}

impl Recovered {
    /// The end of the log.
    pub fn last(&self) -> Position {
        self.entries.last().unwrap_or(self.base)
    }
}

/// The two workers of a disk. Slow, large writes never stand in front of a log sync.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Lane {
    Log,
    Background,
}

/// A request to the disk. Tokens mean nothing to it, and come back in the answer.
///
/// Changes (`Append`, `EndAt`, `Metadata`, `Committed`, `LostThrough`) wait in memory for a `Sync`.
/// Those that are performed together end up in one group, which is recovered whole or not at all.
#[derive(Clone, Debug)]
pub enum Job {
    /// Appends consecutive entries. The first may have any index up to one past the end of the
    /// log: entries at that index and after it are dropped.
    Append(Vec<Entry>),
    /// Makes the log end at this position. If the log holds it, later entries are dropped. If not,
    /// all entries are: do that only with the position of a saved checkpoint.
    EndAt(Position),
    /// Replaces the small value kept beside the log: term, vote, members and the like.
    Metadata(Bytes),
    /// Adds the latest commit to the last `Metadata`, in far less room than a new one would take.
    Committed(Position),
    /// Replaces [`Recovered::lost_through`] for later starts.
    LostThrough(Position),
    /// Replaces [`Recovered::mark`] with the next sync, once the other changes are on disk.
    Mark(WorldMark),
    /// Answered by [`Done::Synced`] once all earlier changes are on disk.
    Sync {
        token: u64,
    },
    /// Reads entries `first..=last`, stopping once `bytes_max` is reached (but at least one).
    Read {
        token: u64,
        first: u64,
        last: u64,
        bytes_max: usize,
    },
    /// The same for [`Recovered::stranded`], up to the end of a stretch that has `first`.
    ReadStranded {
        token: u64,
        first: Position,
        bytes_max: usize,
    },
    /// Looks for missing files, and reads about this much of the files again to find damage.
    /// Answered by [`Done::Scrubbed`] unless that is zero. Send it about once a second.
    Inspect {
        scrub_bytes: u64,
    },
    /// Moves on to a new segment, so that the log so far can be deleted. Answered by
    /// [`Done::SegmentEnded`].
    EndSegment,
    /// Allows entries up to this index, and checkpoints before it, to be deleted. Nothing past the
    /// newest saved checkpoint is ever deleted, save files that the start could not use.
    Prune {
        through: u64,
    },

    /// Starts a checkpoint, taken here or sent by a peer. An unfinished one is abandoned.
    BeginCheckpoint {
        position: Position,
        metadata: Bytes,
    },
    /// Says that no commit waits for this disk until the checkpoint is saved. So it is written and
    /// read back in long stretches, which is several times as fast.
    RushCheckpoint,
    /// Adds a chunk. Answered by [`Done::ChunkWritten`], so that the sender can pace itself.
    WriteChunk(Bytes),
    /// Answered by [`Done::CheckpointSaved`], unless [`Done::CheckpointFailed`] comes first.
    FinishCheckpoint,
    AbandonCheckpoint,
    /// Reads chunk number `chunk` (from 0) of the saved checkpoint at `position`.
    ReadChunk {
        token: u64,
        position: Position,
        chunk: u64,
    },
    /// Tries the files again whose reads failed at the start. Answered by [`Done::Readable`] if one can now be read.
    RetryReads,
    /// Measures free space, and retries what a full disk held up. Send it about once a second.
    CheckSpace,
    /// Answered by [`Done::FreeBytes`].
    TellFreeBytes,
    /// Does a step of the long work that waits: preparing 256 KiB of a segment, or reading back
    /// 1 MiB of a checkpoint. Such work that begins from now on is done only so.
    Step,
    /// Has each step of long work follow the last at once, as they do at first.
    Hurry,

    /// Work that one lane hands to the other, or leaves for its own next turn.
    Upkeep(Upkeep),
}

impl Job {
    pub(crate) fn is_retry(&self) -> bool {
        matches!(
            self,
            Job::Upkeep(Upkeep(Chore::ForLog(LogChore::RetryWrite)))
        )
    }

    /// The lane that must perform this job.
    pub fn lane(&self) -> Lane {
        match self {
            Job::Append(_)
            | Job::EndAt(_)
            | Job::Metadata(_)
            | Job::Committed(_)
            | Job::LostThrough(_)
            | Job::Mark(_)
            | Job::ReadStranded { .. }
            | Job::EndSegment
            | Job::Sync { .. }
            | Job::Read { .. }
            | Job::Prune { .. }
            | Job::Upkeep(Upkeep(Chore::ForLog(_))) => Lane::Log,
            Job::BeginCheckpoint { .. }
            | Job::RushCheckpoint
            | Job::WriteChunk(_)
            | Job::FinishCheckpoint
            | Job::AbandonCheckpoint
            | Job::ReadChunk { .. }
            | Job::RetryReads
            | Job::CheckSpace
            | Job::TellFreeBytes
            | Job::Step
            | Job::Hurry
            | Job::Inspect { .. }
            | Job::Upkeep(Upkeep(Chore::ForBackground(_) | Chore::GoOn)) => Lane::Background,
        }
    }
}

/// An answer from the disk.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Done {
    Synced {
        token: u64,
    },
    /// Starts at the index asked for. Empty if that entry was pruned, never appended, or damaged.
    Read {
        token: u64,
        entries: Vec<Entry>,
    },
    ChunkWritten {
        position: Position,
    },
    CheckpointSaved(Checkpoint),
    /// The checkpoint was given up, and its remaining jobs are ignored. Nothing else is harmed.
    CheckpointFailed {
        position: Position,
        reason: String,
    },
    /// `data` is `None` if the checkpoint was pruned, is damaged or has no such chunk.
    Chunk {
        token: u64,
        chunk: u64,
        data: Option<Bytes>,
    },
    /// A segment is damaged or missing. [`Done::SegmentEnded`] follows, and says how to be rid of it.
    SegmentDamaged {
        finding: String,
    },
    /// Pruning through this index deletes the segments that were found damaged, or were ended by
    /// [`Job::EndSegment`].
    SegmentEnded {
        index: u64,
    },
    /// There is no room for the next segment, so the present one cannot end yet. Each
    /// [`Job::CheckSpace`] says so again.
    SegmentPostponed,
    /// The files that pruning through this index allowed to go are gone.
    Deleted {
        through: u64,
    },
    /// No more of it will be read.
    CheckpointDamaged {
        position: Position,
        finding: String,
    },
    Scrubbed {
        bytes: u64,
        /// The next [`Job::Inspect`] begins with the first file again.
        is_pass_finished: bool,
    },
    /// A new start would find more than this one did.
    Readable,
    FreeBytes(u64),
    /// Sent when `low` changes. While it is set, new calls should be refused: the log still has
    /// room for a while, and if that runs out, syncs wait until there is more.
    Space {
        low: bool,
        free_bytes: u64,
    },
}

/// What a lane produced.
#[derive(Debug, Default)]
pub struct Output {
    /// For the replica.
    pub done: Vec<Done>,
    /// Each for the lane that it names.
    pub jobs: Vec<Job>,
}

/// The content of [`Job::Upkeep`], which only this crate reads.
#[derive(Clone, Debug)]
pub struct Upkeep(pub(crate) Chore);

#[derive(Clone, Debug)]
pub(crate) enum Chore {
    ForLog(LogChore),
    ForBackground(BackgroundChore),
    /// From the background lane to itself: work is left over from its last turn.
    GoOn,
}

#[derive(Clone, Debug)]
pub(crate) enum LogChore {
    SegmentReady { bytes: u64 },
    CheckpointSaved { index: u64 },
    SegmentDamaged { number: u64, finding: String },
    RetryWrite,
}

#[derive(Clone, Debug)]
pub(crate) enum BackgroundChore {
    PrepareSegment {
        number: u64,
        bytes: u64,
    },
    Delete {
        segments: std::ops::Range<u64>,
        checkpoints_before: u64,
    },
    Seal(SegmentExtent),
    LogStalled(bool),
}

impl Output {
    pub(crate) fn tell_log(&mut self, chore: LogChore) {
        self.jobs.push(Job::Upkeep(Upkeep(Chore::ForLog(chore))));
    }

    pub(crate) fn tell_background(&mut self, chore: BackgroundChore) {
        self.jobs
            .push(Job::Upkeep(Upkeep(Chore::ForBackground(chore))));
    }
}

/// A segment, and how much of it is synced.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentExtent {
    pub number: u64,
    pub used_bytes: u64,
}
