//! Tries again the subscribed queries that a snapshot left out, until each can be served.

use super::CommittedState;
use super::players::Task;
use super::reads::item;
use crate::messages::{DeltaBatch, ToConnection};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::{QueryError, QueryId, ServerMessage};
use worldkeep_schema::Moment;
use worldkeep_views::{ConnectionId, time_of};

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// For the queries of a client that has lately failed to catch up. Each try may stall it again.
const DOUBTED_PAUSE: Duration = Duration::from_secs(30);
/// A query rests for this many times what it cost.
const PAUSE_FACTOR: u32 = 100;
/// After an attempt has failed, all rest for this many times what it cost. A rule that outgrows a
/// limit does so for every player at once.
const COMMON_PAUSE_FACTOR: u32 = 10;
/// A longer attempt counts as this, so that no player's can hold up the others' for long.
const COST_MAX: Duration = Duration::from_millis(100);

/// When each suspended query is tried next. One that waits for its player's turn is not here.
#[derive(Default)]
pub(super) struct Retries {
    due: BTreeMap<(ConnectionId, QueryId), Moment>,
    agenda: BTreeSet<(Moment, ConnectionId, QueryId)>,
    paused_until: Moment,
}

impl Retries {
    pub fn schedule(&mut self, at: Moment, connection: ConnectionId, id: QueryId) {
        if let Some(earlier) = self.due.insert((connection, id), at) {
            self.agenda.remove(&(earlier, connection, id));
        }
        self.agenda.insert((at, connection, id));
    }

    /// Tells a client which queries its next snapshot leaves out, and plans to try them again.
    pub fn announce(
        &mut self,
        (now, is_doubted): (Moment, bool),
        delta_batch: &mut DeltaBatch,
        connection: ConnectionId,
        left_out: Vec<QueryError>,
    ) {
        if left_out.is_empty() {
            return;
        }
        let pause = if is_doubted { DOUBTED_PAUSE } else { PAUSE_MIN };
        for id in left_out.iter().filter_map(|error| error.query) {
            self.schedule(now + pause, connection, id);
        }
        delta_batch.tell(
            connection,
            ToConnection::Bulk(
                Vec::new(),
                item(&ServerMessage::QueriesSuspended(left_out)),
                None,
            ),
        );
    }

    /// A publish may have cured any of them.
    pub fn hurry_all(&mut self, now: Moment) {
        for (connection, id) in Vec::from_iter(self.due.keys().copied()) {
            self.schedule(now, connection, id);
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        let own = (connection, QueryId(0))..=(connection, QueryId(u32::MAX));
        for ((_, id), at) in self.due.extract_if(own, |_, _| true) {
            self.agenda.remove(&(at, connection, id));
        }
    }

    pub fn next_due(&self) -> Option<Moment> {
        (self.agenda.first()).map(|(at, ..)| self.paused_until.max(*at))
    }

    fn take_due(&mut self, now: Moment) -> Option<(ConnectionId, QueryId)> {
        self.next_due().filter(|due| *due <= now)?;
        let (_, connection, id) = self.agenda.pop_first()?;
        self.due.remove(&(connection, id));
        Some((connection, id))
    }

    pub fn failed(&mut self, now: Moment, connection: ConnectionId, id: QueryId, work: usize) {
        let cost = time_of(work).min(COST_MAX);
        self.schedule(now + PAUSE_MIN.max(cost * PAUSE_FACTOR), connection, id);
        self.paused_until = now + cost * COMMON_PAUSE_FACTOR;
    }
}

impl CommittedState {
    /// Puts one retry that is due in its player's queue.
    pub(super) fn queue_retry(&mut self) {
        if let Some((connection, id)) = self.retries.take_due(self.now) {
            let login = self
                .logins
                .get(connection)
                .expect("retries end with their login");
            (self.players).push(self.now, login.principal, connection, Task::Restore(id));
        }
    }
}
