//! Snapshots that leave out the queries that cannot be served, and serve the others.
//!
//! A query that was left out is *suspended*: its viewer keeps it, and has none of its rows until it
//! is subscribed again under its id.

use super::{Subscribed, Views};
use crate::audience::{Rows, Subscription, blame};
use crate::budget::Budget;
use crate::{Deltas, Viewer};
use hashbrown::HashSet;
use std::collections::VecDeque;
use worldkeep_protocol::{FRAME_BYTES_MAX, Query, QueryError, QueryId, TableShape};
use worldkeep_query::too_large;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, Principal};
use worldkeep_state::World;

/// How many requests' worth of work may go into adding queries one at a time. A query that can
/// never be served uses up one, and the others then have the next.
const ROUNDS: usize = 2;

/// A snapshot as it is put together.
struct Gathering<'w> {
    world: &'w World,
    viewer: Viewer,
    principal: Principal,
    ops: Vec<u8>,
    shapes: Vec<TableShape>,
    /// Each names its query.
    left_out: Vec<QueryError>,
}

impl Views {
    /// Starts a viewer afresh with as many of `queries` as can be served, and suspends the others.
    /// Returns the snapshot, and an error for each that it leaves out. The ids must be distinct.
    pub fn snapshot_what_fits(
        &mut self,
        world: &World,
        viewer: Viewer,
        principal: Principal,
        queries: &[(QueryId, Query)],
        deltas: &mut Deltas,
    ) -> (Subscribed, Vec<QueryError>) {
        let mut gathering = Gathering {
            world,
            viewer,
            principal,
            ops: Vec::new(),
            shapes: Vec::new(),
            left_out: Vec::new(),
        };
        let (steps, ()) = deltas.record(|deltas| {
            self.audience.remove(viewer, deltas);
            if let Err(error) = self.gather_at_once(&mut gathering, queries, deltas) {
                self.gather_in_turn(&mut gathering, queries, &error, deltas);
            }
        });
        let Gathering {
            ops,
            shapes,
            left_out,
            ..
        } = gathering;
        let ids = ids_of(&left_out);
        let suspended = queries.iter().filter(|(id, _)| ids.contains(id));
        self.suspend(viewer, &Vec::from_iter(suspended.cloned()));
        (Subscribed { steps, ops, shapes }, left_out)
    }

    /// The same with the queries that a viewer has. Those of `unwanted` are suspended untried.
    pub fn resnapshot_what_fits(
        &mut self,
        world: &World,
        viewer: Viewer,
        unwanted: &[QueryId],
        deltas: &mut Deltas,
    ) -> (Subscribed, Vec<QueryError>) {
        let (principal, mut queries) = self
            .audience
            .queries_of(viewer)
            .expect("a viewer that was added");
        let earlier = self.audience.suspended(viewer, |_| true);
        let untried = Vec::from_iter(queries.extract_if(.., |(id, _)| unwanted.contains(id)));
        let (snapshot, mut left_out) =
            self.snapshot_what_fits(world, viewer, principal, &queries, deltas);
        let outgrown = too_large("the query has grown too large to be dropped row by row");
        left_out.extend(untried.iter().map(|(id, _)| blame(*id, outgrown.clone())));
        self.suspend(viewer, &[earlier, untried].concat());
        (snapshot, left_out)
    }

    /// Adds to a viewer's fresh snapshot the events that its queries matched after `from`, unless
    /// the history has lost them or they cost too much. So one query's trouble spares the others.
    pub fn add_missed_events(
        &mut self,
        world: &World,
        viewer: Viewer,
        from: Offset,
        snapshot: &mut Subscribed,
    ) {
        let (principal, mut queries) =
            (self.audience.queries_of(viewer)).expect("a viewer that was added");
        let mut plans = self.audience.plans_of(viewer);
        let holds_events = |table| self.past.catalog.table(table).holds_events();
        queries.retain(|_| plans.next().is_some_and(|plan| holds_events(plan.table())));
        drop(plans);
        if queries.is_empty() {
            return;
        }
        let was_cut_short = self.cut_short;
        let set = self.request(principal, |views, budget| {
            views.prepare(principal, &queries, budget)
        });
        self.cut_short = was_cut_short;
        let Ok(mut set) = set else {
            return;
        };
        let mut missed = self.replay(world, principal, &set, from);
        // One of these may be at fault itself. Finding it is cheap only for a single commit.
        if missed.is_none() && set.len() > 1 && from.next() == world.offset() {
            set.retain(|one| {
                (self.replay(world, principal, std::slice::from_ref(one), from)).is_some()
            });
            missed = self.replay(world, principal, &set, from);
        }
        let events = Vec::from_iter(missed.into_iter().flatten().flat_map(|(.., ops)| ops));
        if snapshot.ops.len() + events.len() <= FRAME_BYTES_MAX {
            snapshot.ops.extend(events);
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

    /// Leaves out only the queries that cannot be planned.
    fn gather_at_once(
        &mut self,
        gathering: &mut Gathering,
        queries: &[(QueryId, Query)],
        deltas: &mut Deltas,
    ) -> Result<(), QueryError> {
        self.request(gathering.principal, |views, budget| {
            let mut set = Vec::new();
            for query in queries {
                match views.prepare(gathering.principal, std::slice::from_ref(query), budget) {
                    Ok(prepared) => set.extend(prepared),
                    Err(error) if budget.is_exhausted() => return Err(error),
                    Err(error) => gathering.left_out.push(blame(query.0, error)),
                }
            }
            views.gather(gathering, set, budget, deltas)
        })
    }

    /// `together` is why they could not be served at once.
    fn gather_in_turn(
        &mut self,
        gathering: &mut Gathering,
        queries: &[(QueryId, Query)],
        together: &QueryError,
        deltas: &mut Deltas,
    ) {
        let was_cut_short = self.cut_short;
        let added = self.gather(gathering, Vec::new(), &Budget::new(0), deltas);
        added.expect("a viewer without queries costs nothing");
        let unplanned = ids_of(&gathering.left_out);
        let mut waiting =
            VecDeque::from_iter(queries.iter().filter(|(id, _)| !unplanned.contains(id)));
        for _ in 0..if waiting.len() > 1 { ROUNDS } else { 0 } {
            self.request(gathering.principal, |views, budget| {
                // Each query may add the most that one request may send.
                while !budget.is_exhausted()
                    && gathering.ops.len() < SNAPSHOT_BYTES_MAX / 2
                    && let Some(query) = waiting.pop_front()
                {
                    let had_little_room = budget.left() < budget.limit() / 2;
                    let added =
                        (views.prepare(gathering.principal, std::slice::from_ref(query), budget))
                            .and_then(|set| views.gather(gathering, set, budget, deltas));
                    match added {
                        Ok(()) => {}
                        Err(_) if had_little_room && budget.is_exhausted() => {
                            waiting.push_back(query)
                        }
                        Err(error) => gathering.left_out.push(blame(query.0, error)),
                    }
                }
            });
        }
        let is_alone = queries.len() - unplanned.len() == 1;
        let error = match is_alone {
            true => together.clone(),
            false => too_large("the client's queries do not all fit in one snapshot"),
        };
        (gathering.left_out).extend(waiting.iter().map(|(id, _)| blame(*id, error.clone())));
        self.cut_short |= was_cut_short;
    }

    fn gather(
        &mut self,
        gathering: &mut Gathering,
        set: Vec<Subscription>,
        budget: &Budget,
        deltas: &mut Deltas,
    ) -> Result<(), QueryError> {
        let request = self.adding(gathering.viewer, gathering.principal, set, Rows::Send);
        let Subscribed { ops, shapes, .. } =
            self.change(gathering.world, request, budget, deltas)?;
        match gathering.ops.is_empty() {
            true => gathering.ops = ops,
            false => gathering.ops.extend(ops),
        }
        gathering.shapes = shapes;
        Ok(())
    }
}

fn ids_of(errors: &[QueryError]) -> HashSet<QueryId> {
    errors.iter().filter_map(|error| error.query).collect()
}
