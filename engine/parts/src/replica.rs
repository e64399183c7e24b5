//! Addresses a replica's effects to the parts that perform them.

use crate::copies::Copies;
use crate::spread::Spread;
use crate::{
    Config, Mail, MailOut, Part, ToCommitted, ToConnectionGroup, ToIntake, ToReplica, ToWriter,
    TraceNote,
};
use std::time::Duration;
use worldkeep_cluster::{Effect, Event, Peer, Replica, Restore, Status, TimeBounds, Watermark};
use worldkeep_schema::Codec;
use worldkeep_schema::{Clock, Moment};
use worldkeep_state::Input;

/// A smaller change of the agreed time is not worth waking the connection groups.
const TIME_STEP_MICROS_MIN: u64 = 1000;

pub struct ReplicaPart {
    replica: Replica,
    connection_groups: u16,
    copies: Copies,
    spread: Spread,
    writer_reached: Option<Watermark>,
    committed_reached: Option<Watermark>,
    /// The agreed time that the connection groups were last told.
    told_time: Option<TimeBounds>,
}

impl ReplicaPart {
    pub(crate) fn new(replica: Replica, config: &Config) -> Self {
        ReplicaPart {
            replica,
            connection_groups: config.connection_groups,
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

    /// How long this node's players can wait for a commit at no cost to them.
    pub fn set_slack(&mut self, slack: Duration) {
        self.spread.slack = slack;
    }

    /// On the primary, the slack that half of all players have at least. Otherwise zero.
    pub fn players_slack(&self) -> Duration {
        self.spread.players_slack
    }

    pub(crate) fn has_writer(&self) -> bool {
        matches!(self.id(), Peer::Voter(_))
    }

    /// The last watermark that all who apply records have passed.
    fn reached(&self) -> Option<Watermark> {
        match self.has_writer() {
            true => self.committed_reached.min(self.writer_reached),
            false => self.committed_reached,
        }
    }

    fn tell_agreed_time(&mut self, mail_out: &mut MailOut) {
        let Some(agreed) = self.agreed_time() else {
            return;
        };
        let (now, wall) = (agreed.at, agreed.earliest);
        let has_moved = |told: TimeBounds| {
            [(told.earliest, wall), (told.latest, agreed.latest)]
                .iter()
                .any(|&(old, new)| {
                    (old + now.since(told.at)).0.abs_diff(new.0) >= TIME_STEP_MICROS_MIN
                })
        };
        if self.told_time.is_none_or(has_moved) {
            self.told_time = Some(agreed);
            let (time, spread) = (Clock { now, wall }, agreed.latest.since(wall));
            mail_out.extend(
                (0..self.connection_groups).map(|it| {
                    Mail::ConnectionGroup(it, ToConnectionGroup::AgreedTime(time, spread))
                }),
            );
        }
    }

    /// An effect travels as it is, to each part that has a share in it.
    fn address(&mut self, now: Moment, effect: Effect, mail_out: &mut MailOut) {
        let to_committed = |effect| Mail::Committed(ToCommitted::Effect(effect));
        let to_writer = |effect| Mail::Writer(ToWriter::Effect(effect));
        let to_groups = (0..self.connection_groups)
            .map(|group| Mail::ConnectionGroup(group, ToConnectionGroup::Effect(effect.clone())));
        if let Effect::Serving(true) = effect {
            self.spread.serves_again();
        }
        let mail = match effect {
            Effect::Restore(Restore::Begin { .. } | Restore::End)
            | Effect::Durable(_)
            | Effect::Watermark(_)
            | Effect::TakeChecksum(_) => match self.has_writer() {
                true => {
                    mail_out.push(to_committed(effect.clone()));
                    to_writer(effect)
                }
                false => to_committed(effect),
            },
            Effect::Restore(Restore::Chunk(_))
            | Effect::TakeImage(_)
            | Effect::PullImage(_)
            | Effect::DropImage(_)
            | Effect::Serving(_) => to_committed(effect),
            Effect::Lead { .. }
            | Effect::Follow
            | Effect::DiskFull(_)
            | Effect::DiskSpent(_)
            | Effect::Applied(_)
            | Effect::Time(_) => to_writer(effect),
            Effect::Inputs(inputs) => Mail::Intake(ToIntake::Inputs(inputs)),
            Effect::Heard(leases) => {
                let mut inputs = Vec::new();
                for node_boot in leases {
                    Input::Alive { node_boot }.encode(&mut inputs);
                }
                Mail::Intake(ToIntake::Inputs(inputs.into()))
            }
            Effect::UplinkFull => return mail_out.extend(to_groups),
            Effect::RouteChanged => {
                mail_out.extend(to_groups);
                to_committed(effect)
            }
            Effect::Note(from, note) => {
                return (self.spread).receive(now, from, &note, &mut self.replica, mail_out);
            }
            Effect::Link(op) => Mail::Link(op),
            Effect::Disk(job) => Mail::Disk(job),
            Effect::Traced(trip) => Mail::Trace(TraceNote::Trip(trip)),
            Effect::Reply { token, result } => Mail::Reply { token, result },
            Effect::Restart => Mail::Restart,
            Effect::Fatal(fatal) => Mail::Fatal(fatal.to_string()),
        };
        mail_out.push(mail);
    }
}

impl Part for ReplicaPart {
    type Message = ToReplica;

    fn handle(&mut self, clock: Clock, message: ToReplica, mail_out: &mut MailOut) {
        self.replica.set_wall_clock(clock);
        if let ToReplica::WriterChecksum(position, checksum)
        | ToReplica::Event(Event::Checksum { position, checksum }) = message
        {
            mail_out.extend(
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
            ToReplica::Occupancy(group, occupancy) => self.spread.set_occupancy(group, occupancy),
            ToReplica::Suspicion(group, suspicion) => self.spread.suspect(group, suspicion),
            ToReplica::NoRoom(reason) => {
                self.replica.set_time(clock.now);
                self.replica.give_up_world(reason);
            }
            ToReplica::Load(load) => self.spread.set_load(load),
            ToReplica::WriterReached(watermark) => self.writer_reached = Some(watermark),
            ToReplica::CommittedReached(watermark) => self.committed_reached = Some(watermark),
        }
        if let Some(watermark) = self
            .reached()
            .filter(|&watermark| Some(watermark) != before)
        {
            self.replica.handle(clock.now, Event::Reached(watermark));
        }
    }

    fn poll(&mut self, clock: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        self.replica.set_wall_clock(clock);
        let wake = self.replica.advance(clock.now);
        let is_writer_behind = self.has_writer() && self.writer_reached < self.committed_reached;
        (self.spread.writer).set_behind(is_writer_behind.then_some(self.writer_reached));
        let ask_at = self.spread.advance(clock.now, &mut self.replica, mail_out);
        let wake = ask_at.map_or(wake, |at| at.min(wake));
        self.tell_agreed_time(mail_out);
        while let Some(effect) = self.replica.poll_effect() {
            self.address(clock.now, effect, mail_out);
        }
        Some(wake)
    }
}
