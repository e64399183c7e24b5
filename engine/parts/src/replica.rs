//! Addresses a replica's effects to the parts that perform them.

use crate::copies::Copies;
use crate::spread::Spread;
use crate::{Config, Link, Mail, Part, Post, ToCommitted, ToReplica, ToShard, ToWriter, TraceNote};
use worldkeep_cluster::{Effect, Event, Mark, Peer, Replica, Restore, Status, TimeBounds};
use worldkeep_schema::Codec;
use worldkeep_schema::{Clock, Moment};
use worldkeep_state::Input;

/// A smaller change of the agreed time is not worth waking the shards.
const TIME_STEP_MICROS_MIN: u64 = 1000;

pub struct ReplicaPart {
    replica: Replica,
    shards: u16,
    copies: Copies,
    spread: Spread,
    writer_reached: Option<Mark>,
    committed_reached: Option<Mark>,
    /// The agreed time that the shards were last told.
    told_time: Option<Clock>,
}

impl ReplicaPart {
    pub(crate) fn new(replica: Replica, config: &Config) -> Self {
        ReplicaPart {
            replica,
            shards: config.shards,
            spread: Spread::new(config),
            copies: Copies::default(),
            writer_reached: None,
            committed_reached: None,
            told_time: None,
        }
    }

    pub fn id(&self) -> Peer {
        self.replica.id()
    }

    pub fn status(&self) -> Status {
        self.replica.status()
    }

    /// For a caller that may be the first to reach this part after a pause.
    pub fn status_at(&mut self, now: Moment) -> Status {
        self.replica.set_time(now);
        self.status()
    }

    /// As [`Replica::agreed_time`].
    pub fn agreed_time(&self) -> Option<TimeBounds> {
        self.replica.agreed_time()
    }

    /// As [`Replica::has_primary`].
    pub fn has_primary(&self) -> bool {
        self.replica.has_primary()
    }

    pub(crate) fn has_writer(&self) -> bool {
        matches!(self.id(), Peer::Voter(_))
    }

    /// The last mark that all who apply records have passed.
    fn reached(&self) -> Option<Mark> {
        match self.has_writer() {
            true => self.committed_reached.min(self.writer_reached),
            false => self.committed_reached,
        }
    }

    fn tell_agreed_time(&mut self, post: &mut Post) {
        let Some(TimeBounds {
            at: now,
            earliest: wall,
            ..
        }) = self.agreed_time()
        else {
            return;
        };
        let has_moved = |told: Clock| told.at(now).wall.0.abs_diff(wall.0) >= TIME_STEP_MICROS_MIN;
        if self.told_time.is_none_or(has_moved) {
            let time = *self.told_time.insert(Clock { now, wall });
            post.extend((0..self.shards).map(|it| Mail::Shard(it, ToShard::AgreedTime(time))));
        }
    }

    fn address(&mut self, now: Moment, effect: Effect, post: &mut Post) {
        let mut both = |committed, writer| {
            post.push(Mail::Committed(committed));
            post.extend(self.has_writer().then_some(Mail::Writer(writer)));
        };
        let mail = match effect {
            Effect::Restore(step @ Restore::Begin { .. }) => {
                return both(ToCommitted::Restore(step), ToWriter::Unload);
            }
            Effect::Restore(step @ Restore::End) => {
                return both(ToCommitted::Restore(step), ToWriter::AwaitWorld);
            }
            Effect::Restore(chunk) => Mail::Committed(ToCommitted::Restore(chunk)),
            Effect::Durable(batch) => {
                return both(
                    ToCommitted::Durable(batch.clone()),
                    ToWriter::Durable(batch),
                );
            }
            Effect::Mark(mark) => return both(ToCommitted::Mark(mark), ToWriter::Mark(mark)),
            Effect::Send { to, lane, message } => Mail::Link(Link::Send { to, lane, message }),
            Effect::Dial { peer, address } => Mail::Link(Link::Dial { peer, address }),
            Effect::HangUp(peer) => Mail::Link(Link::HangUp(peer)),
            Effect::Disk(job) => Mail::Disk(job),
            Effect::TakeImage(image) => Mail::Committed(ToCommitted::TakeImage(image)),
            Effect::PullImage(image) => Mail::Committed(ToCommitted::PullImage(image)),
            Effect::DropImage(image) => Mail::Committed(ToCommitted::DropImage(image)),
            Effect::TakeChecksum(position) => {
                return both(
                    ToCommitted::TakeChecksum(position),
                    ToWriter::TakeChecksum(position),
                );
            }
            Effect::Serving(serving) => Mail::Committed(ToCommitted::Serving(serving)),
            Effect::Lead {
                term,
                unbroken_after,
            } => Mail::Writer(ToWriter::Lead {
                term,
                unbroken_after,
            }),
            Effect::Follow => Mail::Writer(ToWriter::Follow),
            Effect::Inputs(inputs) => Mail::Writer(ToWriter::Inputs(inputs)),
            Effect::Heard(leases) => {
                let mut inputs = Vec::new();
                for node_boot in leases {
                    Input::Alive { node_boot }.encode(&mut inputs);
                }
                Mail::Writer(ToWriter::Inputs(inputs.into()))
            }
            Effect::DiskFull(full) => Mail::Writer(ToWriter::DiskFull(full)),
            Effect::Applied(uptake) => Mail::Writer(ToWriter::Applied(uptake)),
            Effect::Time(bounds) => Mail::Writer(ToWriter::Time(bounds)),
            Effect::UplinkFull => {
                return post
                    .extend((0..self.shards).map(|shard| Mail::Shard(shard, ToShard::UplinkFull)));
            }
            Effect::RouteChanged => {
                post.extend(
                    (0..self.shards).map(|shard| Mail::Shard(shard, ToShard::RouteChanged)),
                );
                Mail::Committed(ToCommitted::RouteChanged)
            }
            Effect::Note(from, note) => {
                return (self.spread).receive(now, from, &note, &mut self.replica, post);
            }
            Effect::Traced(trip) => Mail::Trace(TraceNote::Trip(trip)),
            Effect::Reply { token, result } => Mail::Reply { token, result },
            Effect::Fatal(fatal) => Mail::Fatal(fatal.to_string()),
        };
        post.push(mail);
    }
}

impl Part for ReplicaPart {
    type Message = ToReplica;

    fn handle(&mut self, clock: Clock, message: ToReplica, post: &mut Post) {
        self.replica.set_wall_clock(clock);
        if let ToReplica::WriterChecksum(position, checksum)
        | ToReplica::Event(Event::Checksum { position, checksum }) = message
        {
            post.extend(
                self.copies
                    .compare(position, checksum)
                    .err()
                    .map(Mail::Fatal),
            );
        }
        let before = self.reached();
        match message {
            ToReplica::Event(event) => return self.replica.handle(clock.now, event),
            ToReplica::WriterChecksum(..) => {}
            ToReplica::Occupancy(shard, occupancy) => self.spread.set_occupancy(shard, occupancy),
            ToReplica::Fullness(fullness) => self.spread.fullness = fullness,
            ToReplica::WriterReached(mark) => self.writer_reached = Some(mark),
            ToReplica::CommittedReached(mark) => self.committed_reached = Some(mark),
        }
        if let Some(mark) = self.reached().filter(|&mark| Some(mark) != before) {
            self.replica.handle(clock.now, Event::Reached(mark));
        }
    }

    fn poll(&mut self, clock: Clock, post: &mut Post) -> Option<Moment> {
        self.replica.set_wall_clock(clock);
        let wake = self.replica.advance(clock.now);
        self.spread.advance(clock.now, &mut self.replica, post);
        self.tell_agreed_time(post);
        while let Some(effect) = self.replica.poll_effect() {
            self.address(clock.now, effect, post);
        }
        Some(wake)
    }
}
