//! Replication: three voters that keep one log, and edges that follow it.
//!
//! A [`Replica`] does no I/O and reads no clock, and the same events always give the same effects.
//! Drive it like this: [`handle`](Replica::handle) all waiting events, call
//! [`advance`](Replica::advance) once, and perform every [`poll_effect`](Replica::poll_effect).

mod admin;
mod config;
mod effect;

use worldkeep_log::Recovered;
use worldkeep_schema::Moment;

pub use admin::{Command, CommandError, Counters, Role, Status, VoterStatus};
pub use config::{Config, ConfigError, EdgeId, Member, Peer, Tuning, VOTERS, VoterId};
pub use effect::{DurableBatch, Effect, Event, Fatal, ImageId, Lane, Mark, Restore};

/// No message is longer, provided that no [`Event::Inputs`] is longer than 64 MiB.
pub const MESSAGE_BYTES_MAX: usize = 66 << 20;

/// One node's share of replication.
pub struct Replica {
    id: Peer,
}

impl Replica {
    /// A voter, starting from what its disk held.
    pub fn voter(id: VoterId, config: Config, _disk: Recovered) -> Result<Self, ConfigError> {
        config.check()?;
        Ok(Self {
            id: Peer::Voter(id),
        })
    }

    /// An edge. If it accepts links at `relay_address`, other edges may be fed through it.
    pub fn edge(config: Config, _relay_address: Option<String>) -> Result<Self, ConfigError> {
        config.check()?;
        Ok(Self {
            id: Peer::Edge(EdgeId(config.boot)),
        })
    }

    /// The name that this node gives on its links.
    pub fn id(&self) -> Peer {
        self.id
    }

    pub fn handle(&mut self, _now: Moment, _event: Event) {
        todo!()
    }

    /// Acts on the events so far and on the time. Returns when to call it again at the latest.
    pub fn advance(&mut self, _now: Moment) -> Moment {
        todo!()
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }
}
