//! The sizes and periods of sessions. Tests shrink them.

use std::time::Duration;
use worldkeep_budget::Share;
use worldkeep_metrics::Metrics;
use worldkeep_schema::limits::OUTBOX_BYTES_MAX;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// Figures are for one connection group unless they say otherwise.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many the node has.
    pub connection_groups: u16,
    /// Its part of the node's memory for clients. Queues may take half and pending arguments an
    /// eighth, where that is less than their own bounds. The rest is for whoever owns the sockets.
    pub memory_bytes: usize,
    /// For the node: long snapshots and answers until they have left, and loans to the readers of large transactions.
    pub downloads: Share,
    /// For the node: counts those loans apart. Its limit follows that of `downloads`.
    pub loans: Share,
    /// For the node: by how much the groups' largest readers pass their groups' bounds. It has the limit of `loans`, which one may pass alone.
    pub overdrafts: Share,
    /// For the node: what connections keep only to be served sooner or in fewer bytes, such as a packer's patterns.
    pub aids: Share,
    /// A read that finds no more than about this never waits for that share.
    pub short_read_bytes_max: usize,
    /// A download whose socket takes nothing for this long makes no progress. A full socket asks for
    /// more only once half of its buffer has left, which takes seconds on a narrow link.
    pub download_stall_max: Duration,
    /// So many frames leave at once. More wait for a few milliseconds, and grow.
    pub frames_at_once_per_second: u64,
    /// The packet budget. Above it frames wait for as long as it takes.
    pub frames_per_second: u64,
    /// The frames a second that the network is trusted with, until it has shown what it carries.
    /// `None` if there is no network, as on loopback.
    pub first_ration: Option<u64>,
    /// No frame waits longer than this for the budget.
    pub hold_max: Duration,
    /// Live traffic held for one client, except in a burst. The default leaves room for the
    /// kernel's buffer.
    pub outbox_bytes_max: usize,
    /// The same in a burst, which may last for `stall_max`. A large tick counts as an ordinary transaction.
    pub burst_bytes_max: usize,
    /// A socket that needs longer for one frame is not reading a burst.
    pub burst_stall_max: Duration,
    /// All clients' frames, short answers and waiting queries. Past it, those furthest behind go.
    pub queued_bytes_max: usize,
    /// A client whose socket takes nothing for this long is dropped.
    pub stall_max: Duration,
    /// The size of a full frame of live traffic.
    pub piece_bytes: usize,
    /// Arguments kept for requests that have no outcome yet. Past it, new ones are refused.
    pub request_bytes_max: usize,
    /// How long to wait for a receipt before sending an input again.
    pub resend_after: Duration,
    /// From a connection's start until its login has committed.
    pub greeting_max: Duration,
    /// For the node: first tries of snapshots and queries before live traffic gets its turn. Each line of longer ones gets as much.
    pub read_turn: Duration,
    /// For the node: times that work. Without one its rows are counted, which a simulation can repeat.
    pub stopwatch: Option<fn() -> Duration>,
    /// For the node: delta batches that connection groups have not finished. Past it, committed state falls behind.
    pub delta_batch_bytes_max: usize,
    /// For the node: stands for its program. It resumes only a cache that the same build filled.
    pub build: u64,
    /// For the node: what all its parts record into.
    pub metrics: Metrics,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            connection_groups: 1,
            memory_bytes: usize::MAX,
            downloads: Share::default(),
            loans: Share::default(),
            overdrafts: Share::default(),
            aids: Share::default(),
            short_read_bytes_max: 128 * KIB,
            download_stall_max: Duration::from_secs(10),
            frames_at_once_per_second: 100_000,
            frames_per_second: 100_000,
            first_ration: None,
            hold_max: Duration::from_millis(35),
            outbox_bytes_max: OUTBOX_BYTES_MAX - 128 * KIB,
            burst_bytes_max: 16 * MIB,
            burst_stall_max: Duration::from_secs(3),
            queued_bytes_max: 128 * MIB,
            stall_max: Duration::from_secs(30),
            piece_bytes: 32 * KIB,
            request_bytes_max: 32 * MIB,
            resend_after: Duration::from_secs(1),
            greeting_max: Duration::from_secs(10),
            read_turn: Duration::from_micros(400),
            stopwatch: None,
            delta_batch_bytes_max: 64 * MIB,
            build: 0,
            metrics: Metrics::default(),
        }
    }
}

impl Config {
    /// A frame is sealed once it is larger.
    pub(crate) fn frame_bytes(&self) -> usize {
        self.piece_bytes.min(self.outbox_bytes_max / 2)
    }

    /// The same for snapshots, answers and replays. A longer answer leaves in parts of this size, so
    /// that a socket holds little of it, and other clients' frames go in between.
    pub(crate) fn asked_frame_bytes(&self) -> usize {
        self.frame_bytes().min(8 * KIB)
    }

    /// Fewer bytes than this are cheaper to copy than to share.
    pub(crate) fn shared_bytes_min(&self) -> usize {
        self.piece_bytes / 128
    }

    pub(crate) fn queue_room(&self) -> usize {
        self.queued_bytes_max.min(self.memory_bytes / 2)
    }

    /// Frames that wait for a full socket are sealed once they have so many bytes of their own, so that no large buffer is half empty.
    pub(crate) fn blocked_frame_bytes(&self) -> usize {
        self.frame_bytes().min(7 * KIB)
    }

    /// Whether the next read might not fit, even if it is brief enough to be done at once.
    pub(crate) fn lacks_room_for_downloads(&self) -> bool {
        self.downloads.free_bytes() < 16 * self.short_read_bytes_max
    }

    pub(crate) fn request_room(&self) -> usize {
        self.request_bytes_max.min(self.memory_bytes / 8)
    }

    /// So much may be added before it is counted. What would take more to copy is shared.
    pub(crate) fn uncounted_bytes_max(&self) -> usize {
        self.queue_room() / 32
    }

    /// While more waits for sockets that have room, no transaction is read.
    pub(crate) fn unwritten_bytes_max(&self) -> usize {
        self.queue_room() / 4
    }

    /// Roughly the bytes that are copied into outboxes between two flushes.
    pub(crate) fn turn_cost_max(&self) -> usize {
        self.queued_bytes_max / 128
    }
}
