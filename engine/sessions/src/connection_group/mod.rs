//! Some of a node's connections: the protocol, the outboxes and the calls in flight.

mod backlog;
mod call_limit;
mod delivery;
mod discards;
mod fallback;
mod held_memory;
mod inbound;
mod lag;
mod moves;
mod outbox;
mod overdue;
mod pacer;
mod packing;
mod reads;
mod requests;
mod screening;
mod sealed;
mod shared_bytes;
mod sweep;
mod time_leaps;
mod trace;
mod unsent_batches;
mod uplink;
mod usual_rate;
mod votes;
mod world_time;
mod write;

pub use fallback::{Survivors, Suspicion};
pub use moves::{DIRECTIONS_PERIOD, Destination, Directions, Occupancy};
pub use pacer::LinkReport;
pub use shared_bytes::SharedFrame;
pub use trace::{TraceStep, TracedCall};
pub use votes::LinkOwner;
pub use write::PREFETCH_STEPS;

use crate::Config;
use crate::event_tables::EventTables;
use crate::messages::{FromConnection, Intent};
use backlog::Backlog;
use bytes::Bytes;
use fallback::{Fallbacks, Vigil};
use held_memory::HeldMemory;
use moves::{Mobility, Moves};
use outbox::OpenFrame;
use pacer::Pacer;
use packing::{KnownLayouts, Packing, PackingTime};
use reads::Reads;
use requests::Requests;
use sealed::SealedFrames;
use shared_bytes::{Portion, SharedBytes};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use sweep::Sweep;
use trace::Traces;
use uplink::GroupUplink;
use world_time::{ToldTimes, WorldTime};
use worldkeep_protocol::{
    ADMIN_MESSAGE_BYTES_MAX, CloseReason, MESSAGE_BYTES_MAX, ServerMessage, ops,
};
use worldkeep_schema::{Clock, Moment, Offset, Principal, Timestamp};
use worldkeep_state::MemoryLimit;
use worldkeep_store::Burst;
use worldkeep_views::{ConnectionId, Fanout};

/// Small and dense, so that it can index a vector. It is valid from [`ConnectionGroup::connected`] until
/// [`ConnectionGroup::disconnected`] or [`Sockets::close`], and may be given out again after that.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ConnectionSlot(pub u32);

/// A group's sockets.
pub trait Sockets {
    /// Takes the whole frame or part, as one binary message.
    fn send(&mut self, connection: ConnectionSlot, frame: &[u8]) -> Sent;

    /// The same for a long frame that others share. Sockets that can should keep it as it is, and
    /// copy only what they write: the group counts its bytes once for all of them.
    fn send_shared(&mut self, connection: ConnectionSlot, frame: SharedFrame) -> Sent {
        self.send(connection, &frame.into_bytes())
    }

    /// How long after its last frame this connection's link has room for one that nobody waits for.
    fn frame_gap(&self, _connection: ConnectionSlot, _now: Moment) -> Duration {
        Duration::ZERO
    }

    /// Names memory that a frame for this connection, which may have ended, will touch. Each of the
    /// [`PREFETCH_STEPS`] may read what those before it named.
    fn prefetch(&self, _step: usize, _connection: ConnectionSlot, _burst: &mut Burst) {}

    /// Ends a connection once all that `send` took is written, or that has taken too long.
    fn close(&mut self, connection: ConnectionSlot);
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Sent {
    Done,
    /// Some of the frame is still buffered, or the socket has broken. Only a connection's last frames follow before [`ConnectionGroup::writable`].
    Blocked,
}

pub trait Authenticator: Send + Sync {
    /// Checks a token, which is empty for a new guest. The error is `Unauthenticated`, or
    /// `Unavailable` if the token cannot be checked yet.
    fn sign_in(&self, token: &str, now: Timestamp) -> Result<SignedIn, CloseReason>;
}

#[derive(Clone, Debug)]
pub struct SignedIn {
    pub principal: Principal,
    /// For a new guest to come back with.
    pub new_token: Option<String>,
    /// For the game's hooks.
    pub claims: Vec<(String, String)>,
    /// Set for a service.
    pub grant: Option<Arc<crate::Grant>>,
}

#[derive(Default)]
pub struct GroupOutput {
    /// For the writer, in order.
    pub inputs: Vec<Bytes>,
    pub to_committed: Vec<FromConnection>,
    pub traces: Vec<TraceStep>,
    pub suspicions: Vec<Suspicion>,
}

/// Counts are totals since the start.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct GroupStatus {
    pub connections: usize,
    pub requests: u64,
    pub frames: u64,
    pub frame_bytes: u64,
    pub dropped_for_lagging: u64,
    /// Held for all clients, as of the last count.
    pub queued_bytes: usize,
    /// The most live traffic that one client has had waiting in the last 5 to 10 seconds.
    pub outbox_bytes_max: usize,
    /// How long the oldest waiting frame has been held.
    pub hold: Duration,
    /// The part of that which another node would spare its clients.
    pub delay: Duration,
    /// By how much the hold could grow before it is the longest.
    pub spare_hold: Duration,
    /// The frames a second that its share of the network takes, if that has been found full.
    pub network_max: Option<u32>,
}

pub struct ConnectionGroup {
    number: u16,
    config: Config,
    authenticator: Arc<dyn Authenticator>,
    /// These two are indexed by slot.
    frames: Vec<OpenFrame>,
    connections: Vec<Connection>,
    free: Vec<u32>,
    /// Slots whose socket is to be closed at the next flush.
    closing: Vec<u32>,
    /// Slots that were closed to thin a crowd. Their sockets follow a few at a time.
    thinned: VecDeque<u32>,
    /// Slots whose frames are to be sealed when the current transaction ends.
    overflowed: Vec<u32>,
    /// Slots with long frames to write, which take turns apart from the short ones.
    long_writes: VecDeque<u32>,
    backlog: Backlog,
    held: HeldMemory,
    shared: SharedBytes,
    /// The same for downloads, which count in the node's share and not in this group's bound.
    downloads: SharedBytes,
    known_layouts: KnownLayouts,
    packing_time: PackingTime,
    fanout: Fanout,
    /// Kept for its capacity.
    foreseen: Vec<u32>,
    pacer: Pacer,
    sweep: Sweep,
    uplink: GroupUplink,
    traces: Traces,
    to_committed: Vec<FromConnection>,
    /// Every live connection has been given all that touches it up to here.
    offset: Offset,
    /// As of the last message from a client.
    clock: Clock,
    world_time: WorldTime,
    memory_limit: Option<MemoryLimit>,
    format_level: u32,
    moves: Moves,
    fallbacks: Fallbacks,
    has_many_addresses: bool,
    status: GroupStatus,
}

#[derive(Default)]
struct Connection {
    phase: Phase,
    has_socket: bool,
    /// Whether committed state knows this slot. It is not reused until it has been forgotten.
    is_known_to_committed: bool,
    admin: bool,
    player_hash: u32,
    grant: Option<Arc<crate::Grant>>,
    wants_short_parts: bool,
    /// The memory that its Hello takes until the Welcome.
    hello_bytes: usize,
    packing: Packing,
    sealed: SealedFrames,
    blocked: Option<Blocked>,
    is_in_long_writes: bool,
    is_in_thinned: bool,
    /// Of the node's share for downloads, while it holds more than live traffic usually comes to.
    loan: Option<held_memory::Loan>,
    /// Since when more live traffic has waited than an outbox holds.
    burst_since: Option<Moment>,
    heard_at: Moment,
    written_at: Moment,
    /// Messages since the last sweep that changed nothing.
    idle_messages: u32,
    said_goodbye: bool,
    mobility: Mobility,
    vigil: Vigil,
}

/// A full socket, and the frame that filled it.
struct Blocked {
    /// When the socket last took something.
    since: Moment,
    own_bytes: usize,
    /// The socket holds their buffers, so they go on counting.
    portions: Vec<(usize, Portion)>,
    /// Zero and `None` if the frame was something that the client asked for.
    live_bytes: usize,
    live_since: Option<Moment>,
}

#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "nearly all connections are live")]
enum Phase {
    Greeting,
    Opening,
    /// Its login has committed, and its rows are being read.
    Admitted,
    Live(LiveState),
    #[default]
    Ended,
}

struct LiveState {
    requests: Requests,
    reads: Reads,
    event_tables: EventTables,
    told_times: Box<ToldTimes>,
    /// Its announced offset at the last sweep, and since when it has had that.
    swept_offset: (Offset, Moment),
}

impl ConnectionGroup {
    /// Groups are numbered from 0.
    pub fn new(number: u16, config: Config, authenticator: Arc<dyn Authenticator>) -> Self {
        ConnectionGroup {
            number,
            authenticator,
            frames: Vec::new(),
            connections: Vec::new(),
            free: Vec::new(),
            closing: Vec::new(),
            thinned: VecDeque::new(),
            overflowed: Vec::new(),
            long_writes: VecDeque::new(),
            backlog: Backlog::default(),
            held: HeldMemory::default(),
            shared: SharedBytes::default(),
            downloads: SharedBytes::of_downloads(config.downloads.clone()),
            known_layouts: KnownLayouts::default(),
            packing_time: PackingTime::new(config.aids.clone()),
            fanout: Fanout::new(number),
            foreseen: Vec::new(),
            pacer: Pacer::new(&config),
            sweep: Sweep::default(),
            uplink: GroupUplink::default(),
            traces: Traces::default(),
            to_committed: Vec::new(),
            offset: Offset(0),
            clock: Clock::default(),
            world_time: WorldTime::default(),
            memory_limit: None,
            format_level: 0,
            moves: Moves::default(),
            fallbacks: Fallbacks::default(),
            has_many_addresses: false,
            status: GroupStatus::default(),
            config,
        }
    }

    /// A WebSocket has opened.
    pub fn connected(&mut self, now: Moment) -> ConnectionSlot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.frames.push(OpenFrame::default());
            self.connections.push(Connection::default());
            self.connections.len() as u32 - 1
        });
        let frame = &mut self.frames[slot as usize];
        *frame = OpenFrame::new(self.config.frame_bytes(), frame.ticket.wrapping_add(1));
        self.connections[slot as usize] = Connection {
            phase: Phase::Greeting,
            has_socket: true,
            heard_at: now,
            ..Connection::default()
        };
        self.status.connections += 1;
        ConnectionSlot(slot)
    }

    /// The socket has closed or broken.
    pub fn disconnected(&mut self, connection: ConnectionSlot) {
        let slot = connection.0;
        self.end_session(slot);
        self.closing.retain(|&closing| closing != slot);
        self.forget_socket(slot);
    }

    /// Ends a connection, and tells its client why.
    pub fn close(&mut self, connection: ConnectionSlot, reason: CloseReason) {
        let slot = connection.0;
        let has_unknown_version = matches!(self.connections[slot as usize].phase, Phase::Greeting);
        if !self.end_session(slot) {
            return;
        }
        self.status.dropped_for_lagging += u64::from(reason == CloseReason::Lagging);
        let sealed = &mut self.connections[slot as usize].sealed;
        let frame = &mut self.frames[slot as usize];
        // A client that the game has thrown out does not come back for its last outcomes. One
        // whose queries are refused needs its Welcome, to come back on the same stream.
        match reason {
            _ if has_unknown_version => ops::write_close_for_other_version(frame.items(), reason),
            CloseReason::Denied(_) | CloseReason::BadQuery(_) | CloseReason::OverLimit(_)
                if sealed.bytes() + frame.len() <= self.config.outbox_bytes_max =>
            {
                frame.message(&ServerMessage::Close(reason))
            }
            _ => frame.replace_with_close(sealed, reason),
        }
        self.closing.push(slot);
    }

    /// The largest message that this connection may send now.
    pub fn message_bytes_max(&self, connection: ConnectionSlot) -> usize {
        let connection = &self.connections[connection.0 as usize];
        match connection.admin && connection.grant.is_none() {
            true => ADMIN_MESSAGE_BYTES_MAX,
            false => MESSAGE_BYTES_MAX,
        }
    }

    /// Earlier inputs may have been lost.
    pub fn route_changed(&mut self, now: Moment) {
        for connection in &mut self.connections {
            if let Phase::Live(live) = &mut connection.phase {
                live.requests.resend(now, &mut self.uplink);
            }
        }
    }

    /// Inputs come faster than the way to the writer carries them. It holds only for a moment.
    pub fn uplink_full(&mut self, now: Moment) {
        self.uplink.note_full(now);
    }

    /// Does what is due, and returns when there will be more to do or to flush.
    pub fn poll(&mut self, now: Moment, output: &mut GroupOutput) -> Option<Moment> {
        let sweep_at = self.sweep(now);
        self.uplink.take_inputs(&mut output.inputs);
        output.to_committed.append(&mut self.to_committed);
        self.fallbacks.take_suspicions(&mut output.suspicions);
        self.advance_traces(now, &mut output.traces);
        let has_work = !self.closing.is_empty()
            || !self.thinned.is_empty()
            || !self.long_writes.is_empty()
            || self.has_backlog_to_read();
        [sweep_at, self.pacer.due(now), has_work.then_some(now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// How long the oldest waiting frame has been held.
    pub fn hold(&self, now: Moment) -> Duration {
        self.pacer.hold(now)
    }

    pub fn status(&self, now: Moment) -> GroupStatus {
        GroupStatus {
            hold: self.pacer.hold(now),
            delay: self.pacer.delay(now),
            spare_hold: self.config.hold_max.saturating_sub(self.pacer.hold(now)),
            network_max: self.pacer.network_max().map(|it| it as u32),
            queued_bytes: self.held.bytes,
            outbox_bytes_max: self.sweep.outbox_bytes_max(),
            ..self.status
        }
    }

    fn tell_committed(&mut self, slot: u32, intent: Intent) {
        let connection = ConnectionId {
            group: self.number,
            slot,
        };
        self.to_committed
            .push(FromConnection { connection, intent });
    }

    /// Returns false if it had ended already.
    fn end_session(&mut self, slot: u32) -> bool {
        let connection = &mut self.connections[slot as usize];
        match std::mem::take(&mut connection.phase) {
            Phase::Ended => return false,
            Phase::Greeting | Phase::Opening | Phase::Admitted => {}
            Phase::Live(mut live) => live.requests.abandon(&mut self.uplink),
        }
        self.moves.occupancy.players -= u32::from(connection.mobility.can_move);
        self.fallbacks.forget(slot, &mut connection.vigil);
        let clean = connection.said_goodbye;
        connection.blocked = None;
        // Its topics go on delivering until committed state has heard of this.
        let frame = &mut self.frames[slot as usize];
        frame.limit = 0;
        if connection.is_known_to_committed {
            self.tell_committed(slot, Intent::Leave { clean });
        }
        true
    }

    fn forget_socket(&mut self, slot: u32) {
        let connection = &mut self.connections[slot as usize];
        assert!(connection.has_socket, "connection {slot} ended twice");
        (connection.has_socket, connection.is_in_thinned) = (false, false);
        connection.loan = None;
        connection.packing.give_back();
        connection.sealed = SealedFrames::default();
        let frame = &mut self.frames[slot as usize];
        *frame = OpenFrame::new(0, frame.ticket.wrapping_add(1));
        self.status.connections -= 1;
        self.free_if_unused(slot);
    }

    fn free_if_unused(&mut self, slot: u32) {
        let connection = &self.connections[slot as usize];
        if !connection.has_socket && !connection.is_known_to_committed {
            self.free.push(slot);
        }
    }
}
