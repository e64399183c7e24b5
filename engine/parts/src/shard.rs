//! A shard of sessions as a part.
//!
//! Its driver also owns the sockets. In each turn it reports what they did through `sessions`,
//! handles the mail, calls `sessions.flush`, and polls last.

use crate::{Config, Mail, Part, Post, ToCommitted, ToReplica, ToShard, TraceNote};
use std::sync::Arc;
use std::time::Duration;
use worldkeep_cluster::Event;
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{Authenticator, Occupancy, Shard, ShardOutput, TraceStep};

const OCCUPANCY_PERIOD: Duration = Duration::from_millis(50);

pub struct ShardPart {
    pub sessions: Shard,
    number: u16,
    /// What the replica was last told, and when.
    told: (Occupancy, Moment),
}

impl ShardPart {
    pub(crate) fn new(number: u16, config: &Config, authenticator: Arc<dyn Authenticator>) -> Self {
        ShardPart {
            sessions: Shard::new(number, config.sessions.clone(), authenticator),
            told: Default::default(),
            number,
        }
    }

    /// Returns when to try again, if it is too soon.
    fn tell_occupancy(&mut self, now: Moment, post: &mut Post) -> Option<Moment> {
        let occupancy = Some(self.sessions.occupancy()).filter(|it| *it != self.told.0)?;
        let due = self.told.1 + OCCUPANCY_PERIOD;
        if now < due && occupancy.is_draining == self.told.0.is_draining {
            return Some(due);
        }
        self.told = (occupancy, now);
        post.push(Mail::Replica(ToReplica::Occupancy(self.number, occupancy)));
        None
    }
}

impl Part for ShardPart {
    type Message = ToShard;

    fn handle(&mut self, clock: Clock, message: ToShard, _: &mut Post) {
        match message {
            ToShard::Release(release) => self.sessions.release(clock.now, &release),
            ToShard::UplinkFull => self.sessions.uplink_full(clock.now),
            ToShard::AgreedTime(time) => self.sessions.set_agreed_time(time),
            ToShard::Directions(directions) => self.sessions.follow(directions),
            ToShard::RouteChanged => self.sessions.route_changed(clock.now),
        }
    }

    fn poll(&mut self, clock: Clock, post: &mut Post) -> Option<Moment> {
        let mut output = ShardOutput::default();
        let wake = self.sessions.poll(clock.now, &mut output);
        let inputs = output.inputs.into_iter();
        post.extend(inputs.map(|inputs| Event::Inputs(inputs).into()));
        post.extend(output.traces.into_iter().map(|step| match step {
            TraceStep::Begins(trace) => Event::TraceBegins(trace).into(),
            TraceStep::Ends(call) => Mail::Trace(TraceNote::Delivered(call)),
        }));
        if !output.asks.is_empty() {
            post.push(Mail::Committed(ToCommitted::Asks(output.asks)));
        }
        let told_at = self.tell_occupancy(clock.now, post);
        wake.into_iter().chain(told_at).min()
    }
}
