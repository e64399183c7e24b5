//! How large a world this node can hold, what it says of that, and how it divides the rest of its memory.

use crate::{Config, Mail, MailOut, ToReplica};
use std::time::Duration;
use worldkeep_budget::Share;
use worldkeep_cluster::Event;
use worldkeep_schema::{Codec, Moment};
use worldkeep_state::{Capacity, Input, NoRoom, World};

const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// A node that is told of less memory gets the queues of this size.
const NODE_BYTES_MIN: usize = 64 << 20;
const PROGRAM_BYTES: usize = 16 << 20;
/// However little a node has left, it takes some hundreds of connections.
const CONNECTION_BYTES_MIN: usize = 4 << 20;
/// What a commit takes for each pair of a row and a topic.
const HIT_BYTES: usize = 50;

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
    pub fn capacity(&self) -> Capacity {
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

/// The shares from which all that grows with load reserves its bytes.
#[derive(Clone, Debug)]
pub struct LoadBudget {
    /// Inputs in the writer's mailbox.
    pub inputs: Share,
    /// As [`worldkeep_sessions::Config::downloads`].
    pub downloads: Share,
    /// The bodies, summaries and answers of HTTP requests.
    pub http: Share,
    /// What connections hold whatever they are sent. When it is full, new ones are refused.
    pub connections: Share,
    /// As [`worldkeep_sessions::Config::aids`]. They get what connections leave.
    pub aids: Share,
    /// What a busy node holds whatever its clients do: the program's own data, the history and the log's tail.
    standing_bytes: usize,
}

impl LoadBudget {
    /// Sizes the parts' queues and caches, for a node that has so much memory in all.
    pub fn fit(config: &mut Config, node_bytes: usize) -> LoadBudget {
        let (views, tuning) = (&mut config.views, &mut config.cluster.tuning);
        // Each with the part of the memory that it may take. The defaults are as large as is of use.
        for (most, part) in [
            (&mut config.writer.queue_bytes_max, 32),
            (&mut config.sessions.delta_batch_bytes_max, 32),
            (&mut views.deltas_bytes_max, 32),
            (&mut views.hits_max, 32 * HIT_BYTES),
            (&mut views.history_bytes_max, 8),
            (&mut views.cell_table_bytes_max, 32),
            (&mut tuning.tail_bytes, 32),
            (&mut tuning.window_bytes, 32),
        ] {
            *most = (node_bytes.max(NODE_BYTES_MIN) / part).min(*most);
        }
        (config.inputs).set_bytes_max(config.writer.queue_bytes_max);
        LoadBudget {
            inputs: config.inputs.clone(),
            downloads: config.sessions.downloads.clone(),
            http: Share::default(),
            connections: Share::default(),
            aids: config.sessions.aids.clone(),
            standing_bytes: PROGRAM_BYTES
                + config.views.history_bytes_max
                + config.cluster.tuning.tail_bytes,
        }
    }

    /// The clients' part of what the world leaves. The rest is for the module, the links and the allocator's waste.
    pub fn client_bytes(&self, left_bytes: usize) -> usize {
        (left_bytes.saturating_sub(self.standing_bytes) / 2).max(left_bytes / 4)
    }

    /// What subscriptions may take of the clients' memory.
    pub fn subscription_bytes_max(client_bytes: usize) -> usize {
        client_bytes / 2
    }

    /// What connections may take of it, beside what committed state has.
    pub fn connection_bytes_max(client_bytes: usize, committed_bytes: usize) -> usize {
        (client_bytes - committed_bytes.min(client_bytes / 2)).max(CONNECTION_BYTES_MIN)
    }

    /// Divides what committed state has left of the clients' memory. Returns the session threads' part.
    pub fn divide(&self, client_bytes: usize, committed_bytes: usize) -> usize {
        let quarter = client_bytes / 4;
        (self.connections).set_bytes_max(Self::connection_bytes_max(client_bytes, committed_bytes));
        let taken = committed_bytes + self.inputs.held_bytes() + self.connections.held_bytes();
        let left = client_bytes.saturating_sub(taken);
        (self.aids).set_bytes_max(left.saturating_sub(quarter).max(quarter / 2));
        let left = left.saturating_sub(self.aids.held_bytes());
        self.http
            .set_bytes_max(left.saturating_sub(quarter).max(quarter));
        let left = left.saturating_sub(self.http.held_bytes()).max(quarter);
        self.downloads.set_bytes_max((left / 4).max(1));
        // An allocator rounds a frame up by as much as a quarter.
        (left - left / 4) / 5 * 4
    }
}

pub(crate) fn no_room(lack: NoRoom) -> Mail {
    let mut reason = format!("{MORE_MEMORY}: {lack}");
    if let Some(bytes) = lack.enough_bytes {
        reason += &format!("; {} MiB are sure to be enough", bytes.div_ceil(1 << 20));
    }
    Mail::Replica(ToReplica::NoRoom(reason))
}
