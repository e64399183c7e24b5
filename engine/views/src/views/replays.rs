//! Sees a [replay](crate::replay) through, and then adds its viewer at the latest offset.
//!
//! In a [`Turn`](super::Turn) it is first tried briefly. One that needs more goes on in slices, as a long read
//! does, and its caller makes the same request again once it has caught up. Its work is charged to
//! nobody and only makes its player wait, for [`REPLAY_TIME_MAX`] at most.

use super::turns::Wanted;
use super::{Resumed, Views};
use crate::audience::{Rows, Shapes, Subscription};
use crate::replay::{Replay, Start, Transaction};
use crate::{Deltas, Viewer};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_schema::{Moment, Offset, Principal};
use worldkeep_search::{Budget, HiddenWork, UNLIMITED};
use worldkeep_state::World;

/// A client whose replay has not caught up in this time does not keep up, and gets a snapshot. That
/// tells it nothing that a clock would not.
pub const REPLAY_TIME_MAX: Duration = Duration::from_secs(5);

/// What an evicted viewer is to be brought up to date from.
#[derive(Clone, Copy, Debug)]
pub struct CatchUp {
    /// The last offset that it got, or that of its snapshot.
    pub from: Offset,
    /// Whether it needs a snapshot there, which is for a client that can take no events in one.
    pub with_snapshot: bool,
    /// Whether it has waited for [`REPLAY_TIME_MAX`] already. It is then part of a storm, and has
    /// the limits of a resume.
    pub is_late: bool,
}

pub(super) struct Underway {
    /// `None` once it has failed.
    replay: Option<Replay>,
    from: Offset,
    principal: Principal,
    /// Otherwise it is for the events that a snapshot is to bring.
    adds_viewer: bool,
    has_caught_up: bool,
    pub work: usize,
    since: Option<Moment>,
}

impl Underway {
    pub fn rest(&mut self) {
        self.replay.iter_mut().for_each(Replay::rest);
    }
}

impl Views {
    /// Adds a viewer whose cache holds the result of `queries` at the offset `from`. `None` if it
    /// [was cut short](Views::was_cut_short), or if what it missed is forgotten or too much. It is not added then.
    pub fn resume(
        &mut self,
        world: &World,
        viewer: Viewer,
        principal: Principal,
        queries: &[(QueryId, Query)],
        from: Offset,
        deltas: &mut Deltas,
    ) -> Result<Option<Resumed>, QueryError> {
        if from < self.past.schema_since || self.unresumed.contains(&viewer) {
            return Ok(None);
        }
        let was_sliced = self.is_resuming(viewer);
        let terms = CatchUp {
            from,
            with_snapshot: false,
            is_late: true,
        };
        let resumed = self.resume_from(world, (viewer, principal), queries, terms, deltas);
        if was_sliced && !self.cut_short && !matches!(resumed, Ok(Some(_))) {
            self.unresumed.insert(viewer);
        }
        resumed
    }

    /// Resumes an evicted viewer. `None` leaves it evicted, and may have [been cut short](Views::was_cut_short).
    pub fn catch_up(
        &mut self,
        world: &World,
        viewer: Viewer,
        terms: CatchUp,
        deltas: &mut Deltas,
    ) -> Option<Resumed> {
        // The history has the rows before a publish as the new schema and its rules would show them.
        if terms.with_snapshot && terms.from < self.past.schema_since {
            return None;
        }
        let (principal, queries) =
            (self.audience.queries_of(viewer)).expect("a viewer that was added");
        let suspended = self.audience.suspended(viewer, |_| true);
        let resumed = self.resume_from(world, (viewer, principal), &queries, terms, deltas);
        resumed.ok()?.inspect(|_| self.suspend(viewer, &suspended))
    }

    /// Whether the viewer [is reading](Views::is_reading) for a replay.
    pub fn is_replaying(&self, viewer: Viewer) -> bool {
        self.replays.contains_key(&viewer)
    }

    /// Call it when a read is left for later, and before each of its slices.
    pub fn time_replay(&mut self, viewer: Viewer, now: Moment) {
        if let Some(underway) = self.replays.get_mut(&viewer)
            && now.since(*underway.since.get_or_insert(now)) >= REPLAY_TIME_MAX
        {
            underway.replay = None;
        }
    }

    pub(super) fn is_resuming(&self, viewer: Viewer) -> bool {
        self.replays.get(&viewer).is_some_and(|it| it.adds_viewer)
    }

    fn resume_from(
        &mut self,
        world: &World,
        (viewer, principal): (Viewer, Principal),
        queries: &[(QueryId, Query)],
        terms: CatchUp,
        deltas: &mut Deltas,
    ) -> Result<Option<Resumed>, QueryError> {
        // Its snapshot is under way.
        if self.is_reading(viewer) && !self.is_resuming(viewer) {
            return Ok(None);
        }
        let mut underway = match self.replays.remove(&viewer) {
            Some(underway) => underway,
            None => {
                let set = self.request(principal, |views, budget| {
                    views.prepare(principal, queries, budget)
                })?;
                if self.cut_short {
                    return Ok(None);
                }
                Underway {
                    adds_viewer: true,
                    ..self.new_replay(world, (principal, set), terms)
                }
            }
        };
        if !self.advance(world, &mut underway, self.work_at_once()) {
            self.pause(viewer, underway);
            return Ok(None);
        }
        let Some(replay) = &underway.replay else {
            self.stop_reading(viewer);
            return Ok(None);
        };
        let wanted = Wanted::new(viewer, principal, queries, Rows::Count);
        let (steps, joined) =
            deltas.record(|deltas| self.join(world, wanted, replay.set(), deltas));
        if self.cut_short {
            self.pause(viewer, underway);
            return Ok(None);
        }
        let shapes = self.describe(&joined?);
        self.forget_events(viewer);
        let (snapshot, transactions) = underway.replay.expect("just seen").finish();
        Ok(Some(Resumed {
            steps,
            shapes,
            snapshot,
            transactions,
        }))
    }

    /// Binds the queries at the latest offset. Long searches for that are left to a read's scouts.
    fn join(
        &mut self,
        world: &World,
        wanted: Wanted,
        set: &[Subscription],
        deltas: &mut Deltas,
    ) -> Result<Shapes, QueryError> {
        if let Some(finished) = self.finish(world, deltas) {
            return finished.map(|read| read.shapes);
        }
        let (principal, is_brief) = (wanted.principal, self.must_be_brief());
        let limit = self.budget(principal, 1, is_brief).limit();
        let hidden = (!principal.admin).then(|| HiddenWork::new(self.work_at_once()));
        let budget = Budget::with(limit, hidden);
        let snapshot = self.past.latest(world, &budget);
        let changed = (self.audience).change(snapshot, wanted.request(set.to_vec()), deltas);
        self.charge(&budget);
        let needs_more = changed.is_err() && (budget.is_cut() || is_brief && budget.is_exhausted());
        self.cut_short = needs_more;
        let Some(turn) = self.turn.filter(|_| needs_more) else {
            return changed.map(|(_, shapes)| shapes);
        };
        Err(self.begin((turn, principal), 1, |views, budget| {
            let snapshot = views.past.latest(world, budget);
            (views.audience).begin_read(snapshot, wanted.request(set.to_vec()))
        }))
    }

    /// What `set` missed. `None` if that cannot be had, or if it [was cut short](Views::was_cut_short).
    pub(super) fn replay_in_turns(
        &mut self,
        world: &World,
        (viewer, principal): (Viewer, Principal),
        set: Vec<Subscription>,
        terms: CatchUp,
    ) -> Option<Vec<Transaction>> {
        let mut underway = (self.replays.remove(&viewer))
            .unwrap_or_else(|| self.new_replay(world, (principal, set), terms));
        if !self.advance(world, &mut underway, self.work_at_once()) {
            self.pause(viewer, underway);
            return None;
        }
        Some(underway.replay?.finish().1)
    }

    /// Returns whether the request is ready to be made again, unless its read has to go on first.
    pub(super) fn replay_slice(&mut self, world: &World, viewer: Viewer) -> Option<bool> {
        let mut underway = self.replays.remove(&viewer)?;
        let before = self.uncharged;
        let has_ended = self.advance(world, &mut underway, self.slice_work());
        let work = self.uncharged - before;
        self.sliced += usize::from(work <= self.limits.brief_work) * work;
        let is_abandoned = underway.adds_viewer && underway.replay.is_none();
        self.replays.insert(viewer, underway);
        (!has_ended || is_abandoned).then_some(has_ended)
    }

    /// Each may have to begin again, and one that fails still leaves its events to be replayed.
    #[cold]
    pub(super) fn keep_history_for_replays(&self) {
        (self.replays.values()).for_each(|it| self.past.history.keep_after(it.from));
        (self.past_answers()).for_each(|it| self.past.history.keep_after(it.offset));
    }

    /// Their plans and their history are gone. Each request begins again.
    pub(super) fn void_replays(&mut self) {
        for (viewer, underway) in std::mem::take(&mut self.replays) {
            if underway.adds_viewer {
                self.stop_reading(viewer);
            }
        }
    }

    fn work_at_once(&self) -> usize {
        self.turn.map_or(UNLIMITED, |_| self.limits.brief_work)
    }

    fn new_replay(
        &mut self,
        world: &World,
        (principal, set): (Principal, Vec<Subscription>),
        terms: CatchUp,
    ) -> Underway {
        let is_known = (self.past.history.start()..=world.offset()).contains(&terms.from);
        let is_limited = terms.is_late && (terms.from < world.offset() || terms.with_snapshot);
        let grant = is_limited.then(|| self.storm_budget.grant(world));
        let start = Start {
            offset: terms.from,
            with_snapshot: terms.with_snapshot,
            grant: grant.flatten(),
        };
        let may_begin = is_known && grant.is_none_or(|grant| grant.is_some());
        Underway {
            replay: may_begin.then(|| Replay::new(start, principal, set)),
            from: terms.from,
            principal,
            adds_viewer: false,
            has_caught_up: false,
            work: 0,
            since: None,
        }
    }

    /// Returns whether it has caught up or failed.
    fn advance(&mut self, world: &World, underway: &mut Underway, work: usize) -> bool {
        let Some(replay) = &mut underway.replay else {
            return true;
        };
        let (budget, seen_before) = (Budget::with(UNLIMITED, None), replay.seen_work());
        let limits = (&self.limits, self.work_max(underway.principal));
        let advanced = replay.advance(self.past.latest(world, &budget), limits, work);
        self.uncharged += budget.spent();
        underway.work += budget.spent();
        let has_ended = !matches!(advanced, Ok(false));
        if let Some(grant) = replay.grant() {
            (self.storm_budget).spend(grant, replay.seen_work() - seen_before);
            if matches!(advanced, Ok(true)) && !std::mem::replace(&mut underway.has_caught_up, true)
            {
                (self.storm_budget).note_success(grant, replay.seen_work());
            }
        }
        underway.replay.take_if(|_| advanced.is_err());
        has_ended
    }

    /// One that must be brief begins again when its player's account allows.
    fn pause(&mut self, viewer: Viewer, underway: Underway) {
        self.cut_short = true;
        if !self.must_be_brief() || self.is_reading(viewer) {
            self.replays.insert(viewer, underway);
        }
    }
}
