//! How large a world this node can hold, and what it says of that.

use crate::{Mail, MailOut, ToReplica};
use std::time::Duration;
use worldkeep_cluster::Event;
use worldkeep_schema::{Codec, Moment};
use worldkeep_state::{Capacity, Input, NoRoom, World};

const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// How [`Status::waiting_for`](worldkeep_cluster::Status::waiting_for) begins on a node that has
/// given up a world which it cannot hold.
pub const MORE_MEMORY: &str = "more memory";

#[derive(Clone, Debug)]
pub enum NodeMemory {
    /// As in [`Capacity::Voter`].
    Voter { limit: usize, bytes_max: usize },
    /// A limit on [`World::edge_bytes`], and what the edge's operator calls it.
    Edge { bytes_max: usize, name: String },
}

impl NodeMemory {
    pub(crate) fn capacity(&self) -> Capacity {
        match *self {
            NodeMemory::Voter { limit, bytes_max } => Capacity::Voter { limit, bytes_max },
            NodeMemory::Edge { bytes_max, .. } => Capacity::Edge(bytes_max),
        }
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

pub(crate) fn no_room(lack: NoRoom) -> Mail {
    let mut reason = format!("{MORE_MEMORY}: {lack}");
    if let Some(bytes) = lack.enough_bytes {
        reason += &format!("; {} MiB are sure to be enough", bytes.div_ceil(1 << 20));
    }
    Mail::Replica(ToReplica::NoRoom(reason))
}
