//! A connection group as a part.
//!
//! Its driver also owns the sockets. In each turn it reports what they did through `sessions`,
//! handles the mail, calls `sessions.flush`, and polls last.

use crate::{Config, Mail, MailOut, Part, ToCommitted, ToConnectionGroup, ToReplica, TraceNote};
use std::sync::Arc;
use std::time::Duration;
use worldkeep_cluster::{Effect, Event};
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{Authenticator, ConnectionGroup, GroupOutput, Occupancy, TraceStep};

const OCCUPANCY_PERIOD: Duration = Duration::from_millis(50);

pub struct ConnectionGroupPart {
    pub sessions: ConnectionGroup,
    number: u16,
    /// What the replica was last told, and when.
    told: (Occupancy, Moment),
}

impl ConnectionGroupPart {
    pub(crate) fn new(number: u16, config: &Config, authenticator: Arc<dyn Authenticator>) -> Self {
        ConnectionGroupPart {
            sessions: ConnectionGroup::new(number, config.sessions.clone(), authenticator),
            told: Default::default(),
            number,
        }
    }

    /// Returns when to try again, if it is too soon.
    fn tell_occupancy(&mut self, now: Moment, mail_out: &mut MailOut) -> Option<Moment> {
        let occupancy = Some(self.sessions.occupancy()).filter(|it| *it != self.told.0)?;
        let due = self.told.1 + OCCUPANCY_PERIOD;
        if now < due && occupancy.is_draining == self.told.0.is_draining {
            return Some(due);
        }
        self.told = (occupancy, now);
        mail_out.push(Mail::Replica(ToReplica::Occupancy(self.number, occupancy)));
        None
    }
}

impl Part for ConnectionGroupPart {
    type Message = ToConnectionGroup;

    fn handle(&mut self, clock: Clock, message: ToConnectionGroup, _: &mut MailOut) {
        self.sessions.note_own_clock(clock);
        match message {
            ToConnectionGroup::DeltaBatch(delta_batch) => {
                self.sessions.add_delta_batch(clock.now, &delta_batch)
            }
            ToConnectionGroup::Effect(effect) => match effect {
                Effect::UplinkFull => self.sessions.uplink_full(clock.now),
                Effect::RouteChanged => self.sessions.route_changed(clock.now),
                _ => unreachable!("{effect:?} is not for a connection group"),
            },
            ToConnectionGroup::AgreedTime(time, spread) => {
                self.sessions.set_agreed_time(time, spread)
            }
            ToConnectionGroup::Directions(directions) => self.sessions.follow(directions),
            ToConnectionGroup::NodeLost(node) => self.sessions.node_is_lost(clock.now, node),
            ToConnectionGroup::NodeUnknown(node) => self.sessions.node_is_unknown(node),
        }
    }

    fn poll(&mut self, clock: Clock, mail_out: &mut MailOut) -> Option<Moment> {
        self.sessions.note_own_clock(clock);
        let mut output = GroupOutput::default();
        let wake = self.sessions.poll(clock.now, &mut output);
        let inputs = output.inputs.into_iter();
        mail_out.extend(inputs.map(|inputs| Event::Inputs(inputs).into()));
        mail_out.extend(output.traces.into_iter().map(|step| match step {
            TraceStep::Begins(trace) => Event::TraceBegins(trace).into(),
            TraceStep::Ends(call) => Mail::Trace(TraceNote::Delivered(call)),
        }));
        if !output.to_committed.is_empty() {
            mail_out.push(Mail::Committed(ToCommitted::FromConnections(
                output.to_committed,
            )));
        }
        let tell = |suspicion| Mail::Replica(ToReplica::Suspicion(self.number, suspicion));
        mail_out.extend(output.suspicions.into_iter().map(tell));
        let told_at = self.tell_occupancy(clock.now, mail_out);
        wake.into_iter().chain(told_at).min()
    }
}
