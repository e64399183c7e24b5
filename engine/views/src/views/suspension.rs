//! Snapshots that leave out the queries that cannot be served, and serve the others.
//!
//! A query that was left out is *suspended*: its viewer keeps it, and has none of its rows until it
//! is subscribed again under its id.

use super::turns::Wanted;
use super::{Subscribed, Views};
use crate::audience::{Rows, blame};
use crate::{Deltas, Viewer};
use hashbrown::HashSet;
use worldkeep_protocol::{Query, QueryError, QueryErrorKind, QueryId};
use worldkeep_query::too_large;
use worldkeep_schema::Principal;
use worldkeep_state::World;

/// How many requests' worth of work may go into trying queries one at a time, and then into those
/// that passed. They were accepted a change at a time, so together they may need more than one.
const ROUNDS: usize = 2;

/// Enough for a read to be lost until it is [hurried](Views::hurry_read).
const PAUSES_MAX: usize = 8;

/// The search for the queries that can be served, once they have failed together.
#[derive(Default)]
pub(super) struct Trial {
    /// Each names its query.
    left_out: Vec<QueryError>,
    /// How many have been tried alone, and the work that it took.
    tried: usize,
    work: usize,
    /// How many times it has been cut short since it last tried a query or left one out.
    pauses: usize,
}

impl Trial {
    /// Whether it goes on whatever its player's account says, since it would otherwise have to begin
    /// again. One whose reads are always interrupted must not do so for ever.
    pub fn may_go_on(&self) -> bool {
        self.pauses <= PAUSES_MAX
    }

    fn steps(&self) -> usize {
        self.tried + self.left_out.len()
    }
}

/// With an error for each query that it leaves out. `None` if it [was cut short](Views::was_cut_short).
type WhatFits = Option<(Subscribed, Vec<QueryError>)>;

impl Views {
    /// Starts a viewer afresh with as many of `queries` as can be served, and suspends the others.
    /// The ids must be distinct.
    pub fn snapshot_what_fits(
        &mut self,
        world: &World,
        viewer: Viewer,
        principal: Principal,
        queries: &[(QueryId, Query)],
        deltas: &mut Deltas,
    ) -> WhatFits {
        let all = Wanted::new(viewer, principal, queries, Rows::SendAll);
        // The read that shows them not to fit may itself have overdrawn their player.
        let follows_read =
            self.unfinished.contains_key(&viewer) && !self.trials.contains_key(&viewer);
        let mut trial = match self.trials.remove(&viewer) {
            Some(trial) => trial,
            None => match self.change(world, all, deltas) {
                Ok(snapshot) => return Some((snapshot, Vec::new())),
                Err(_) if self.cut_short => return None,
                Err(error) if queries.len() == 1 => Trial {
                    left_out: vec![blame(queries[0].0, error)],
                    tried: 1,
                    ..Trial::default()
                },
                Err(_) => Trial::default(),
            },
        };
        let steps = trial.steps();
        let Some(snapshot) = self.go_on_with(&mut trial, world, all, deltas) else {
            if follows_read || !self.must_be_brief() {
                trial.pauses = if trial.steps() > steps {
                    0
                } else {
                    trial.pauses + 1
                };
                self.trials.insert(viewer, trial);
            }
            return None;
        };
        let ids = ids_of(&trial.left_out);
        let suspended = queries.iter().filter(|(id, _)| ids.contains(id));
        self.suspend(viewer, &Vec::from_iter(suspended.cloned()));
        Some((snapshot, trial.left_out))
    }

    /// The same with the queries that a viewer has. Those of `unwanted` are suspended untried, for
    /// this reason.
    pub fn resnapshot_what_fits(
        &mut self,
        world: &World,
        viewer: Viewer,
        (unwanted, reason): (&[QueryId], &str),
        deltas: &mut Deltas,
    ) -> WhatFits {
        let (principal, mut queries) = self
            .audience
            .queries_of(viewer)
            .expect("a viewer that was added");
        let earlier = self.audience.suspended(viewer, |_| true);
        let untried = Vec::from_iter(queries.extract_if(.., |(id, _)| unwanted.contains(id)));
        let (snapshot, mut left_out) =
            self.snapshot_what_fits(world, viewer, principal, &queries, deltas)?;
        left_out.extend(untried.iter().map(|(id, _)| blame(*id, too_large(reason))));
        self.suspend(viewer, &[earlier, untried].concat());
        Some((snapshot, left_out))
    }

    /// Tries each query alone, and then together those that passed, with fewer until they fit.
    fn go_on_with(
        &mut self,
        trial: &mut Trial,
        world: &World,
        all: Wanted,
        deltas: &mut Deltas,
    ) -> Option<Subscribed> {
        let work_before = self.charged() + self.uncharged;
        let work_max = ROUNDS * self.work_max(all.principal);
        let crowded = || too_large("the client's queries do not all fit in one snapshot");
        loop {
            if self.turn.is_some()
                && self.charged() + self.uncharged - work_before > self.limits.brief_work
            {
                self.cut_short = true;
                return None;
            }
            if let Some(query) = all.set.get(trial.tried) {
                let (set, before) = (std::slice::from_ref(query), self.charged());
                let tried = match trial.work <= work_max || self.is_reading(all.viewer) {
                    true => self.change(
                        world,
                        Wanted {
                            set,
                            rows: Rows::Try,
                            ..all
                        },
                        deltas,
                    ),
                    false => Err(crowded()),
                };
                trial.work += self.charged() - before;
                if self.cut_short {
                    return None;
                }
                trial
                    .left_out
                    .extend(tried.err().map(|error| blame(query.0, error)));
                trial.tried += 1;
                continue;
            }
            let ids = ids_of(&trial.left_out);
            let set = &Vec::from_iter(all.set.iter().filter(|(id, _)| !ids.contains(id)).cloned());
            self.keep_events_of(world, all.viewer, set)?;
            match self.change(
                world,
                Wanted {
                    set,
                    requests: ROUNDS,
                    ..all
                },
                deltas,
            ) {
                Ok(snapshot) => return Some(snapshot),
                Err(_) if self.cut_short => return None,
                // It does not go with an earlier one.
                Err(error) if error.query.is_some() && error.kind != QueryErrorKind::TooLarge => {
                    trial.left_out.push(error);
                }
                Err(_) => {
                    assert!(!set.is_empty(), "a viewer without queries costs nothing");
                    let later = set[set.len() / 2..].iter();
                    trial
                        .left_out
                        .extend(later.map(|(id, _)| blame(*id, crowded())));
                }
            }
        }
    }

    /// Gives a viewer that was added queries of which its cache has no rows.
    pub fn suspend(&mut self, viewer: Viewer, queries: &[(QueryId, Query)]) {
        self.audience.suspend(viewer, queries);
    }

    /// The query with this id, if it is suspended.
    pub fn suspended_query(&self, viewer: Viewer, id: QueryId) -> Option<(QueryId, Query)> {
        self.audience.suspended(viewer, |other| other == id).pop()
    }
}

fn ids_of(errors: &[QueryError]) -> HashSet<QueryId> {
    errors.iter().filter_map(|error| error.query).collect()
}
