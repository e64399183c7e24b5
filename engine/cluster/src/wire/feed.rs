//! What edges and their sources tell each other.

use std::time::Duration;

use worldkeep_schema::Codec;

use super::{Manifest, Trailing};
use crate::roster::Roster;
use crate::wire_position::WirePosition;
use crate::{EdgeId, VoterId};

#[derive(Clone, Debug, Codec)]
pub(crate) struct Offer {
    pub roster: Roster,
    /// The voter is in touch with a working primary, and not far behind it.
    pub current: bool,
    pub source_status: SourceStatus,
    /// For how many edges it is the main source.
    pub children: u32,
    /// It would keep one more.
    pub has_room: bool,
    /// It can feed an edge that has the log up to here.
    pub base: u64,
    pub durable: WirePosition,
    /// The last entry that its disk knows to be committed. After a restart that is past `durable`.
    pub committed: WirePosition,
    /// `None` while it is busy sending it to others.
    pub checkpoint: Option<Manifest>,
    pub condition: Trailing<Condition>,
}

/// How a source is doing at present.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Condition {
    /// Of its own machine: in the last moments, and over a longer time.
    pub slowness_micros: u32,
    pub longer_slowness_micros: u32,
    /// It would keep one more edge.
    pub has_room: bool,
}

impl Condition {
    pub fn slowness(&self) -> Duration {
        Duration::from_micros(self.slowness_micros.into())
    }

    /// The greater of the two.
    pub fn remembered_slowness(&self) -> Duration {
        Duration::from_micros(self.slowness_micros.max(self.longer_slowness_micros).into())
    }
}

/// Only a voter that has passed the restart rule gives it.
#[derive(Clone, Debug, Codec)]
pub(crate) struct LogExtent {
    pub nonce: u64,
    /// The oldest that its log goes on from.
    pub oldest_checkpoint: Manifest,
    /// Unsynced entries included.
    pub end: WirePosition,
    pub roster: Option<Roster>,
}

/// What a source knows of the way up to the primary.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct SourceStatus {
    /// Changes whenever inputs may have been lost on the way. `None` while there is no way.
    pub route: Option<u64>,
    pub lagging: bool,
    /// Calls wait for room on the link up from the source, or from an edge above it.
    pub is_uplink_full: bool,
    /// The primary refuses every call, for lack of room on the disks.
    pub disks_full: bool,
    pub term: u64,
    pub primary: Option<VoterId>,
    /// The source is the primary, and leaves edges to the standbys if it can.
    pub is_last_resort: bool,
    /// The highest index that is known to be durable.
    pub tip: u64,
    pub roster_version: u64,
    /// The source's own round trip to the primary.
    pub distance_micros: u32,
    /// The least time between two of its feed's messages to one edge.
    pub round_micros: u32,
    /// The longest that a message to one of its edges has lately waited on the link.
    pub queue_millis: u16,
    /// How long ago the source last had word of two voters that hear each other.
    pub alone_millis: u32,
    /// The edges that the feed came through, which shows up a loop.
    pub path: Vec<EdgeId>,
}

impl SourceStatus {
    pub fn is_sound(&self) -> bool {
        self.route.is_some() && !self.lagging
    }

    pub fn distance(&self) -> Duration {
        Duration::from_micros(self.distance_micros.into())
    }
}

/// Names a bundle of inputs that an edge may have sent by two ways.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct BundleLabel {
    pub edge: EdgeId,
    pub number: u64,
    /// It did not come by the edge's main source.
    pub is_copy: bool,
}

/// Goes with an edge's inputs.
#[derive(Clone, Copy, Debug, Default, Codec)]
pub(crate) struct Calls {
    /// Counts the edge's bundles, if the payload is one.
    pub number: u64,
    /// The bytes of inputs sent on this link so far, if the receiver is to say that this has come.
    pub wants_receipt: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Codec)]
pub(crate) struct EdgeReport {
    /// Whether the receiver is the edge's main source, and if not, whether it should send entries.
    pub is_main: bool,
    pub wants_copy: bool,
    pub calls: Calls,
    /// The last index that came on this link, and the last that the edge has from any source.
    pub arrived: u64,
    pub end: u64,
    /// The last index that came from the main source.
    pub arrived_by_main: u64,
    /// How long ago `arrived` came.
    pub held_micros: u32,
    /// What followed `end` was lost, and must be sent again.
    pub has_gap: bool,
    pub released: u64,
    pub serving: bool,
    pub descendants: u32,
    /// The highest format level that it and all edges below it can run.
    pub format_level_max: Option<u32>,
    /// The edge keeps up with its feed, so it could be moved, or feed others.
    pub current: bool,
    /// Of its own machine.
    pub slowness_micros: Trailing<u32>,
}

/// How far one node with clients has applied the log.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Progress {
    pub lease: u64,
    pub applied: u64,
    /// Entries are coming to it, and it is applying them.
    pub is_busy: bool,
    /// The sum over the links that this has crossed.
    pub round_trip_micros: u64,
}

/// The progress of several nodes.
#[derive(Clone, Debug, Default, Codec)]
pub(crate) struct ProgressList {
    pub each: Vec<Progress>,
    /// How many clients each of them has. Zero is unknown.
    pub clients: Trailing<Vec<u32>>,
    /// Of nodes that lost their clients when they stopped serving, and are catching up. It renews no lease.
    pub returning: Trailing<Vec<Progress>>,
}

impl ProgressList {
    pub fn is_empty(&self) -> bool {
        self.each.is_empty() && self.returning().next().is_none()
    }

    pub fn push(&mut self, progress: Progress, clients: u32) {
        self.each.push(progress);
        self.clients.0.get_or_insert_default().push(clients);
    }

    pub fn push_returning(&mut self, progress: Progress) {
        // No field can be missing before one that is there.
        self.clients.0.get_or_insert_default();
        self.returning.0.get_or_insert_default().push(progress);
    }

    pub fn returning(&self) -> impl Iterator<Item = Progress> {
        self.returning.0.iter().flatten().copied()
    }

    pub fn with_clients(&self) -> impl Iterator<Item = (Progress, u32)> {
        let clients = self.clients.0.iter().flatten().copied();
        (self.each.iter().copied()).zip(clients.chain(std::iter::repeat(0)))
    }
}
