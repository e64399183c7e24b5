//! Tries again the standing queries that a snapshot left out, until each can be served.

use super::reads::{item, send_block};
use super::turns::Work;
use super::{Committed, Loaded};
use crate::messages::{News, Release};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::{QueryChange, QueryError, QueryId, ServerMessage};
use worldkeep_schema::{Moment, Offset, Principal};
use worldkeep_views::{LONG_HOLD_SHARE, TIME_PER_ROW, Viewer};

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A query rests for this many times what it cost, which leaves its player half of its reserve.
const PAUSE_FACTOR: u32 = 2 * LONG_HOLD_SHARE;
/// After an attempt has failed, all rest for this many times what it cost. A rule that outgrows a
/// limit does so for every player at once.
const COMMON_PAUSE_FACTOR: u32 = 10;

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
        now: Moment,
        release: &mut Release,
        viewer: Viewer,
        left_out: Vec<QueryError>,
    ) {
        if left_out.is_empty() {
            return;
        }
        for id in left_out.iter().filter_map(|error| error.query) {
            self.schedule(now + PAUSE_MIN, viewer, id);
        }
        release.tell(
            viewer,
            News::Bulk(item(&ServerMessage::QueriesSuspended(left_out))),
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

    fn failed(&mut self, now: Moment, viewer: Viewer, id: QueryId, cost: Duration) {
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
            (self.players).push(self.now, member.principal, viewer, Work::Restore(id));
        }
    }

    /// Does nothing if the client has dropped or replaced the query since. `None` if it was cut short.
    pub(super) fn restore(
        &mut self,
        viewer: Viewer,
        principal: Principal,
        id: QueryId,
    ) -> Option<()> {
        let Some(query) = self.views().suspended_query(viewer, id) else {
            return Some(());
        };
        if let Some(wait) = self.barred_for(principal) {
            self.retries
                .schedule(self.now + wait.max(PAUSE_MIN), viewer, id);
            return Some(());
        }
        let (drop, set) = (Vec::new(), vec![query]);
        let work_before = self.views().work();
        let result = self.subscribe(viewer, principal, &QueryChange { drop, set });
        let Loaded { world, views, .. } = self.loaded.as_ref().expect("members need a world");
        match result {
            Ok(rows) => {
                let release = &mut self.releases.open;
                release.tell(viewer, News::Items(item(&ServerMessage::QueryRestored(id))));
                send_block(release, viewer, world.offset(), false, rows);
            }
            Err(_) if views.was_cut_short() => return None,
            Err(_) => {
                let cost = TIME_PER_ROW * (views.work() - work_before) as u32;
                self.retries.failed(self.now, viewer, id, cost);
            }
        }
        Some(())
    }

    /// Sends a snapshot of what can be served of a client's queries, without those that are `unwanted`
    /// for some reason, and with the events that it has `missed_after` an offset.
    /// `None` if it was cut short.
    pub(super) fn send_what_fits(
        &mut self,
        viewer: Viewer,
        unwanted: (&[QueryId], &str),
        missed_after: Option<Offset>,
    ) -> Option<()> {
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let release = &mut self.releases.open;
        if let Some(after) = missed_after {
            views.keep_events_after(world, (viewer, unwanted.0), after)?;
        }
        let (mut rows, left_out) =
            views.resnapshot_what_fits(world, viewer, unwanted, &mut release.deltas)?;
        match missed_after {
            Some(_) => views.add_kept_events(viewer, &mut rows),
            None => rows.has_all_events = true,
        }
        self.retries.announce(self.now, release, viewer, left_out);
        self.snapshots += 1;
        send_block(release, viewer, world.offset(), true, rows);
        Some(())
    }
}
