//! How large a world this node can hold, and what it says of that.

use crate::{Mail, MailOut, ToReplica};
use std::time::Duration;
use worldkeep_cluster::Event;
use worldkeep_schema::{Codec, Moment};
use worldkeep_state::{Capacity, Input, World};

const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// How [`Status::waiting_for`](worldkeep_cluster::Status::waiting_for) begins on a node that has
/// given up a world which it cannot hold.
pub const MORE_MEMORY: &str = "more memory";

#[derive(Clone, Debug)]
pub enum NodeMemory {
    /// A limit on [`World::least_voter_bytes`].
    Voter { bytes_max: usize },
    /// A limit on [`World::edge_bytes`], and what the edge's operator calls it.
    Edge { bytes_max: usize, name: String },
}

impl NodeMemory {
    pub(crate) fn capacity(&self) -> Capacity {
        let (size_of, bytes_max): (fn(&World) -> usize, _) = match *self {
            NodeMemory::Voter { bytes_max } => (World::least_voter_bytes, bytes_max),
            NodeMemory::Edge { bytes_max, .. } => (World::edge_bytes, bytes_max),
        };
        Capacity { size_of, bytes_max }
    }

    /// Tells the writer of an edge that the voters' limit does not protect. Returns when to do so again.
    pub(crate) fn report(
        &self,
        now: Moment,
        world: &World,
        mail_out: &mut MailOut,
    ) -> Option<Moment> {
        let NodeMemory::Edge { bytes_max, name } = self else {
            return None;
        };
        if world.memory_limit().is_some_and(|it| *bytes_max < it.full) {
            let (name, bytes_max) = (name.clone(), *bytes_max as u64);
            let input = Input::EdgeLimit { name, bytes_max };
            mail_out.push(Event::Inputs(input.to_bytes().into()).into());
        }
        Some(now + REPORT_PERIOD)
    }
}

pub(crate) fn no_room(bytes_max: usize) -> Mail {
    Mail::Replica(ToReplica::NoRoom(format!(
        "{MORE_MEMORY}: the world takes over {} MiB on this node, which has no room for more",
        bytes_max >> 20
    )))
}
