//! What connection groups and committed state say to each other.

use crate::event_tables::EventTables;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;
use worldkeep_budget::Reservation;
use worldkeep_protocol::{
    Block, CloseReason, Features, Hello, Millis, Query, QueryChange, Welcome,
};
use worldkeep_schema::{CallId, Moment, Offset, Outcome, Principal, RequestId, Timestamp, WorldId};
use worldkeep_state::MemoryLimit;
use worldkeep_state::{Purpose, World};
use worldkeep_views::{ConnectionId, DeltaSteps, Deltas, RequestOps};

/// A node's idea of the world's time, and a client's clock, may be off by this much.
const SIGN_IN_SLACK: Duration = Duration::from_secs(1);

/// From a connection group. A connection's id is not reused until its `Leave` has been answered.
#[derive(Debug)]
pub struct FromConnection {
    pub(crate) connection: ConnectionId,
    pub(crate) intent: Intent,
}

#[derive(Debug)]
pub(crate) enum Intent {
    /// A client with a cache of this world, at this offset, wants to move here.
    Move(WorldId, Offset),
    Open(Box<Greeting>),
    /// A connection has at most one of these outstanding, until `ToConnection::Answered`.
    Read(Read),
    Leave {
        clean: bool,
    },
}

#[derive(Debug)]
pub(crate) struct Greeting {
    pub hello: Hello,
    pub principal: Principal,
    pub new_token: Option<String>,
    pub claims: Vec<(String, String)>,
    pub grant: Option<std::sync::Arc<crate::Grant>>,
    /// When the connection began, and how much later its Hello came.
    pub accepted_at: Moment,
    pub came_after: Duration,
    /// Its client has just left another node, and may have missed that one's last words.
    pub is_moving: bool,
}

impl Greeting {
    /// Whether it names a stream whose session still keeps the player online.
    pub fn resumes_session(&self, world: &World) -> bool {
        (self.hello.resume.as_ref())
            .and_then(|resume| world.stream(resume.stream))
            .is_some_and(|stream| stream.session().keeps_online())
    }

    /// `idle` is for how long the world's time has stood still.
    pub fn purpose(&self, now: Moment, world: &World, idle: Duration) -> Purpose {
        let Hello {
            features,
            presence,
            build,
            ..
        } = self.hello;
        if features.has(Features::CONTINUES) || self.is_moving {
            Purpose::Continue(self.signed_in_at(now, world, idle))
        } else if features.has(Features::SIGN_INS) || presence && build == 0 {
            // A client that knows no build has never been welcomed.
            Purpose::SignIn
        } else {
            Purpose::Unknown
        }
    }

    /// A sign-in that this world does not remember may be from an erased history whose clocks were fast. It
    /// would then pass for later than those that have followed it, so its age counts instead.
    fn signed_in_at(&self, now: Moment, world: &World, idle: Duration) -> u64 {
        let (hello, claimed) = (&self.hello, self.hello.signed_in_at);
        let is_remembered = (hello.resume.as_ref())
            .is_some_and(|it| claimed <= world.session_details(it.stream).signed_in_at);
        let age = Duration::from_millis(hello.sign_in_age_ms)
            + now.since(self.accepted_at + self.came_after);
        let by_age = (world.time() + idle - age).0.max(1).cast_unsigned();
        let is_too_late = claimed > by_age + SIGN_IN_SLACK.as_micros() as u64;
        match hello.features.has(Features::SIGN_IN_AGE) && !is_remembered && is_too_late {
            true => by_age,
            false => claimed,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Read {
    Change(QueryChange),
    /// One that later requests did not wait for when it came.
    OvertakenChange(QueryChange),
    Query {
        ticket: u32,
        query: Query,
    },
    Lookup(RequestId),
}

/// Counts one player's requests that are on their way to the writer, from all its connections to
/// this node, without the first of each. Most connections have only that one, and never touch this.
pub(crate) type CallWindow = Arc<AtomicU32>;

/// Each of a player's downloads keeps a copy until it has left.
pub(crate) type DownloadTicket = Arc<()>;

/// Set if some rows count as a download. The reservation is for their copy in the delta batch.
pub(crate) type DownloadRoom = Option<(DownloadTicket, Reservation)>;

/// What some consecutive commits and reads mean for clients. Every connection group reads each, in order.
#[derive(Default)]
pub struct DeltaBatch {
    pub(crate) entries: Vec<BatchEntry>,
    pub(crate) deltas: Deltas,
    /// Tags and callers' values.
    pub(crate) bytes: Vec<u8>,
    /// The size of what the notices own.
    pub(crate) owned_bytes: usize,
    /// Committed state's offset at the end of this stretch.
    pub(crate) offset: Offset,
    /// And its time.
    pub(crate) time: Timestamp,
    pub(crate) slow_until: Timestamp,
    pub(crate) clock_era: worldkeep_state::ClockEra,
    pub(crate) memory_limit: Option<MemoryLimit>,
    pub(crate) format_level: u32,
}

pub(crate) enum BatchEntry {
    Transaction {
        offset: Offset,
        time: Millis,
        tag: Range<u32>,
        steps: DeltaSteps,
    },
    /// Follows the transaction that this connection's call made.
    Committed {
        connection: ConnectionId,
        sequence: u64,
        call: Option<CallId>,
        value: Range<u32>,
    },
    /// Changes in who watches what, with no rows.
    Watching(DeltaSteps),
    /// For everyone who is live: the encoded `Schema` message of players, and that of administrators.
    Schema(Box<[(Bytes, EventTables); 2]>),
    /// A new primary has begun to write.
    Term(u64),
    For(ConnectionId, Box<ToConnection>),
}

pub(crate) enum ToConnection {
    /// Committed state has come as far as the client that wants to move here.
    MoveAccepted,
    /// The login has committed, and its Welcome waits only for its rows.
    Admitted,
    Welcome {
        welcome: Welcome,
        epoch: u64,
        window: Option<CallWindow>,
        event_tables: EventTables,
    },
    /// An encoded `Schema` message.
    Schema(Bytes),
    /// Encoded items that announce no offset.
    Items(Bytes),
    /// The start and the rest of one item, which is large enough to be counted as a snapshot is.
    Bulk(Vec<u8>, Bytes, DownloadRoom),
    Block {
        block: Block,
        ops: RequestOps,
        room: DownloadRoom,
    },
    /// A missed transaction.
    Replay {
        offset: Offset,
        time: Millis,
        tag: Vec<u8>,
        ops: Vec<u8>,
        /// The sequence number and the version of this client's call, if `ops` end with its `Committed` item.
        own: Option<(u64, Option<CallId>)>,
    },
    /// Its cache stays at the last offset that it got, until a snapshot or a `Progress` comes.
    Behind,
    Progress(Offset),
    Outcome(RequestOutcome),
    /// The writer has dropped its requests, and can take them now.
    Resend,
    /// The read is over.
    Answered,
    Close(CloseReason),
    Left,
}

pub(crate) struct RequestOutcome {
    pub sequence: u64,
    /// The version that answered, if the request was a call.
    pub call: Option<CallId>,
    pub outcome: Outcome,
}

impl DeltaBatch {
    pub(crate) fn keep(&mut self, bytes: &[u8]) -> Range<u32> {
        let start = self.bytes.len() as u32;
        worldkeep_schema::short::append(&mut self.bytes, bytes);
        start..self.bytes.len() as u32
    }

    pub(crate) fn kept(&self, range: &Range<u32>) -> &[u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }

    pub(crate) fn tell(&mut self, connection: ConnectionId, message: ToConnection) {
        self.owned_bytes += size_of::<ToConnection>()
            + match &message {
                ToConnection::Items(bytes) | ToConnection::Bulk(_, bytes, _) => bytes.len(),
                ToConnection::Block { ops, .. } => ops.len(),
                ToConnection::Replay { ops, tag, .. } => ops.capacity() + tag.capacity(),
                _ => 0,
            };
        self.entries
            .push(BatchEntry::For(connection, Box::new(message)));
    }

    pub(crate) fn size(&self) -> usize {
        let entries = self.entries.len() * size_of::<BatchEntry>();
        entries + self.deltas.bytes() + self.bytes.len() + self.owned_bytes
    }

    /// The memory that it keeps once it is cleared.
    pub(crate) fn capacity(&self) -> usize {
        let entries = self.entries.capacity() * size_of::<BatchEntry>();
        size_of::<Self>() + entries + self.deltas.capacity() + self.bytes.capacity()
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
        self.deltas.clear();
        self.bytes.clear();
        self.owned_bytes = 0;
    }
}
