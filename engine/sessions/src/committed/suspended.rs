//! Tries again the standing queries that a snapshot left out, until each can be served.

use super::Committed;
use super::reads::item;
use super::turns::Task;
use crate::messages::{News, Release};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::{QueryError, QueryId, ServerMessage};
use worldkeep_schema::Moment;
use worldkeep_views::{Viewer, time_of};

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
    due: BTreeMap<(Viewer, QueryId), Moment>,
    agenda: BTreeSet<(Moment, Viewer, QueryId)>,
    paused_until: Moment,
}

impl Retries {
    pub fn schedule(&mut self, at: Moment, viewer: Viewer, id: QueryId) {
        if let Some(earlier) = self.due.insert((viewer, id), at) {
            self.agenda.remove(&(earlier, viewer, id));
        }
        self.agenda.insert((at, viewer, id));
    }

    /// Tells a client which queries its next snapshot leaves out, and plans to try them again.
    pub fn announce(
        &mut self,
        (now, is_doubted): (Moment, bool),
        release: &mut Release,
        viewer: Viewer,
        left_out: Vec<QueryError>,
    ) {
        if left_out.is_empty() {
            return;
        }
        let pause = if is_doubted { DOUBTED_PAUSE } else { PAUSE_MIN };
        for id in left_out.iter().filter_map(|error| error.query) {
            self.schedule(now + pause, viewer, id);
        }
        release.tell(
            viewer,
            News::Bulk(Vec::new(), item(&ServerMessage::QueriesSuspended(left_out))),
        );
    }

    /// A publish may have cured any of them.
    pub fn hurry_all(&mut self, now: Moment) {
        for (viewer, id) in Vec::from_iter(self.due.keys().copied()) {
            self.schedule(now, viewer, id);
        }
    }

    pub fn forget(&mut self, viewer: Viewer) {
        let own = (viewer, QueryId(0))..=(viewer, QueryId(u32::MAX));
        for ((_, id), at) in self.due.extract_if(own, |_, _| true) {
            self.agenda.remove(&(at, viewer, id));
        }
    }

    pub fn next_due(&self) -> Option<Moment> {
        (self.agenda.first()).map(|(at, ..)| self.paused_until.max(*at))
    }

    fn take_due(&mut self, now: Moment) -> Option<(Viewer, QueryId)> {
        self.next_due().filter(|due| *due <= now)?;
        let (_, viewer, id) = self.agenda.pop_first()?;
        self.due.remove(&(viewer, id));
        Some((viewer, id))
    }

    pub fn failed(&mut self, now: Moment, viewer: Viewer, id: QueryId, work: usize) {
        let cost = time_of(work).min(COST_MAX);
        self.schedule(now + PAUSE_MIN.max(cost * PAUSE_FACTOR), viewer, id);
        self.paused_until = now + cost * COMMON_PAUSE_FACTOR;
    }
}

impl Committed {
    /// Puts one retry that is due in its player's queue.
    pub(super) fn queue_retry(&mut self) {
        if let Some((viewer, id)) = self.retries.take_due(self.now) {
            let member = self
                .members
                .get(viewer)
                .expect("retries end with their member");
            (self.players).push(self.now, member.principal, viewer, Task::Restore(id));
        }
    }
}
