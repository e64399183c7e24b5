//! What the parts of a node send each other, and what they ask of the process around them.

use std::sync::Arc;
use worldkeep_budget::Reservation;
use worldkeep_cluster::{CommandError, Effect, Event, LinkOp, Watermark};
use worldkeep_log::{Job, Position};
use worldkeep_logic::{CompileError, LogLine, Logic};
use worldkeep_sessions::{DeltaBatch, Directions, FromConnection, Occupancy, UnfinishedBatch};
use worldkeep_state::{CallCatalog, Module, World};
use worldkeep_writer::{Attempt, AttemptId, AttemptResult, Inputs};

/// Mail in the order in which it was posted. The driver drains it.
pub type MailOut = Vec<Mail>;

pub enum Mail {
    Replica(ToReplica),
    /// For the log part or the background part, as [`Job::lane`] says.
    Disk(Job),
    Intake(ToIntake),
    Writer(ToWriter),
    Compiler(Compilation),
    Committed(ToCommitted),
    /// From committed state.
    Router(UnfinishedBatch),
    ConnectionGroup(u16, ToConnectionGroup),
    Link(LinkOp),
    /// Answers an [`Event::Command`].
    Reply {
        token: u64,
        result: Result<(), CommandError>,
    },
    /// Something that the game's logic logged, or a panic of its.
    ModuleLog(LogLine),
    /// An HTTP request to send. Answer with [`ToWriter::AttemptEnded`].
    Attempt(Box<Attempt>),
    /// For a driver that puts traces together. Others may drop it.
    Trace(TraceNote),
    /// The process should start again, if it can.
    Restart,
    /// The process must end, with this message.
    Fatal(String),
}

pub enum TraceNote {
    /// The log is applied up to this entry and this commit. It is posted with their release.
    Applied {
        index: u64,
        offset: worldkeep_schema::Offset,
    },
    Delivered(worldkeep_sessions::TracedCall),
    Trip(worldkeep_cluster::CallTrip),
}

pub enum ToReplica {
    /// From outside: peers' messages, links that came and went, and operators' commands.
    Event(Event),
    WriterReached(Watermark),
    WriterChecksum(Position, u64),
    CommittedReached(Watermark),
    /// From the connection group of this number.
    Occupancy(u16, Occupancy),
    Suspicion(u16, worldkeep_sessions::Suspicion),
    /// From the driver, several times a second. Without it, every node is taken to have room.
    Load(crate::NodeLoad),
    /// From committed state, which has given up the world. This says what the node waits for.
    NoRoom(String),
}

pub enum ToIntake {
    /// From the replica.
    Inputs(bytes::Bytes),
    /// From the writer.
    Catalog(Box<CallCatalog>),
}

pub enum ToWriter {
    /// From the intake, with their room in this mailbox.
    Inputs(Inputs, Reservation),
    /// From the replica. Of an image the writer gets only the beginning and the end. Later effects
    /// go on from the world that committed state loads from it.
    Effect(Effect),
    /// From committed state: the world that it is loading, without its rows and streams.
    Outline(Box<World>),
    /// From committed state: a copy of the world that it has loaded.
    LoadedWorld(Box<World>),
    AttemptEnded(Box<(AttemptId, AttemptResult)>),
    Compiled {
        module: Module,
        logic: Result<Box<dyn Logic>, CompileError>,
    },
}

pub enum ToCommitted {
    /// From the replica.
    Effect(Effect),
    FromConnections(Vec<FromConnection>),
}

pub enum ToConnectionGroup {
    DeltaBatch(Arc<DeltaBatch>),
    /// From the replica.
    Effect(Effect),
    /// The time on which the voters' clocks agree, and how much later it may be.
    AgreedTime(worldkeep_schema::Clock, std::time::Duration),
    Directions(Directions),
    /// A majority of the voters cannot reach this node.
    NodeLost(worldkeep_protocol::NodeId),
    NodeUnknown(worldkeep_protocol::NodeId),
}

impl From<Event> for Mail {
    fn from(event: Event) -> Mail {
        Mail::Replica(ToReplica::Event(event))
    }
}

#[derive(Debug)]
pub struct Compilation {
    pub(crate) module: Module,
    pub(crate) is_in_force: bool,
}
