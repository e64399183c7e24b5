//! Brings back a viewer whose cache a transaction could not update.
//!
//! That is done at once while it is brief. Otherwise the viewer is *behind*: its connection stays at
//! the last offset that it got, and its outcomes and reads wait until its turn has come.

use super::reads::send_block;
use super::turns::{Task, Work};
use super::{Committed, Loaded, welcome};
use crate::messages::{News, Notice};
use worldkeep_protocol::{CloseReason, QueryId};
use worldkeep_schema::{Moment, Offset, Outcome};
use worldkeep_views::{CatchUp, Eviction, REPLAY_TIME_MAX, Subscribed, Viewer};

pub(super) struct Behind {
    /// The last offset that it got.
    offset: Offset,
    since: Moment,
    /// Where to try to replay from, and whether it needs a snapshot there.
    replay: Option<(Offset, bool)>,
    /// The queries that have overdrawn its player, and are to be suspended.
    costly: Vec<QueryId>,
    outcomes: Vec<(u64, Outcome)>,
    pub waiting: Vec<Task>,
}

impl Committed {
    /// For a viewer that did not get the transaction at `offset`, with its outcome if it made that call.
    pub(super) fn fall_behind(
        &mut self,
        viewer: Viewer,
        (offset, outcome): (Offset, Option<(u64, Outcome)>),
        eviction: &Eviction,
    ) {
        let allowed = match eviction {
            _ if self.may_suspend(viewer) => Ok(()),
            Eviction::SchemaChanged | Eviction::Postponed => Ok(()),
            Eviction::TooLarge(_) => self.check_may_watch(viewer),
            Eviction::Overdrawn => Err(eviction.to_string()),
        };
        if let Err(limit) = allowed {
            return self.close(viewer, CloseReason::OverLimit(limit));
        }
        let behind = Behind {
            offset: Offset(offset.0 - 1),
            since: self.now,
            replay: match eviction {
                Eviction::Postponed | Eviction::Overdrawn => Some((Offset(offset.0 - 1), false)),
                // It takes several times as long as a later snapshot, which has the events meanwhile
                // for any client but one of release 0.1.0.
                Eviction::SchemaChanged | Eviction::TooLarge(_) if !self.may_suspend(viewer) => {
                    Some((offset, true))
                }
                _ => None,
            },
            costly: Vec::new(),
            outcomes: Vec::from_iter(outcome),
            waiting: Vec::from_iter(self.stop_reading(viewer)),
        };
        self.behind.insert(viewer, behind);
        self.releases.open.tell(viewer, News::Behind);
        let principal = self.principal_of(viewer);
        // A debt that grew with every commit would keep its player's reads waiting for ever.
        if self.has_room_after(self.spent_on_evicted) && self.players.has_share(self.now, principal)
        {
            let cost = self.do_work(viewer, Work::CatchUp.into());
            self.spent_on_evicted += cost;
        } else {
            (self.players).push(self.now, principal, viewer, Work::CatchUp);
        }
    }

    /// An outcome must not come before the changes that its call made.
    pub(super) fn tell_outcome(&mut self, viewer: Viewer, sequence: u64, outcome: Outcome) {
        match self.behind.get_mut(&viewer) {
            Some(behind) => {
                behind.outcomes.push((sequence, outcome));
                // A publish can leave thousands behind, and most of them are waiting for nothing.
                self.players.hurry(self.principal_of(viewer));
            }
            None => (self.releases.open).tell(viewer, News::Outcome { sequence, outcome }),
        }
    }

    fn may_suspend(&mut self, viewer: Viewer) -> bool {
        self.members.get(viewer).is_some_and(|it| it.may_suspend)
    }

    /// `None` if it was cut short.
    pub(super) fn catch_up(&mut self, viewer: Viewer) -> Option<()> {
        let may_suspend = self.may_suspend(viewer);
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let behind = self.behind.get_mut(&viewer).expect("only those catch up");
        let costly = views.take_costly(viewer);
        if !costly.is_empty() {
            views.stop_reading(viewer);
            behind.costly.extend(costly);
            behind.replay = None;
        }
        let (from, costly) = (behind.offset, behind.costly.clone());
        let release = &mut self.releases.open;
        let mut replayed = None;
        if let Some((from, with_snapshot)) = behind.replay {
            let terms = CatchUp {
                from,
                with_snapshot,
                is_late: self.now.since(behind.since) >= REPLAY_TIME_MAX,
            };
            let resumed = views.catch_up(world, viewer, terms, &mut release.deltas);
            (!views.was_cut_short()).then_some(())?;
            replayed = behind.replay.take().zip(resumed);
        }
        if let Some(((offset, with_snapshot), resumed)) = replayed {
            let (steps, ops, shapes) = (resumed.steps, resumed.snapshot, resumed.shapes);
            if with_snapshot {
                self.snapshots += 1;
                send_block(
                    release,
                    viewer,
                    offset,
                    true,
                    Subscribed {
                        steps,
                        ops,
                        shapes,
                        has_all_events: false,
                    },
                );
            } else {
                release.notices.push(Notice::Watching(steps));
            }
            let held = &mut self.behind.get_mut(&viewer).expect("just seen").outcomes;
            let mut outcomes = std::mem::take(held).into_iter().peekable();
            welcome::replay(release, viewer, offset, resumed.transactions, &mut outcomes);
            held.extend(outcomes);
            release.tell(viewer, News::Progress(world.offset()));
        } else if may_suspend {
            let reason = Eviction::Overdrawn.to_string();
            self.send_what_fits(viewer, (&costly, &reason), Some(from))?;
        } else {
            // Such a client takes no events in a snapshot, and expects to lose them only by a reconnect.
            views.keep_events_after(world, (viewer, &[]), from)?;
            if views.may_have_missed_events(viewer) {
                let reason = "the client has missed events that cannot be replayed to it";
                self.close(viewer, CloseReason::Unavailable(reason.into()));
                return Some(());
            }
            match views.resnapshot(world, viewer, &mut release.deltas) {
                Ok(snapshot) => {
                    self.snapshots += 1;
                    send_block(release, viewer, world.offset(), true, snapshot);
                }
                Err(_) if views.was_cut_short() => return None,
                Err(error) => {
                    self.close(viewer, CloseReason::BadQuery(error));
                    return Some(());
                }
            }
        }
        Some(())
    }

    /// Call it once a viewer has caught up, or has been closed. Returns the work that has waited for
    /// this too often to wait for a turn as well, since the next commit may leave it behind again.
    pub(super) fn stop_being_behind(&mut self, viewer: Viewer) -> Option<Task> {
        let mut behind = self.behind.remove(&viewer)?;
        for (sequence, outcome) in behind.outcomes {
            self.tell_outcome(viewer, sequence, outcome);
        }
        let overdue = behind.waiting.extract_if(.., |it| it.is_overdue()).next();
        for task in behind.waiting {
            (self.players).push(self.now, self.principal_of(viewer), viewer, task);
        }
        overdue
    }
}
