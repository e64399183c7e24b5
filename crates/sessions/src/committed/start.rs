//! Decides how a new connection's cache is brought up to date: by a resume, or by a snapshot.

use std::collections::BTreeSet;
use worldkeep_protocol::{CloseReason, HelloExtension, Query, QueryChange, QueryError, QueryId};
use worldkeep_schema::{Offset, Principal};
use worldkeep_state::World;
use worldkeep_views::{Deltas, Resumed, Subscribed, Viewer, Views, check_ids};

/// The queries of a Hello.
pub(super) struct Asked {
    wanted: QueryChange,
    /// The cache has none of their rows. They are tried after the Welcome.
    pub suspended: Vec<(QueryId, Query)>,
    /// Whether one that cannot be served is suspended, or closes the connection.
    may_suspend: bool,
}

pub(super) enum Start {
    Resumed(Resumed),
    /// With the queries that it leaves out.
    Snapshot(Subscribed, Vec<QueryError>),
}

impl Asked {
    pub fn new(
        queries: Vec<(QueryId, Query)>,
        extension: Option<&HelloExtension>,
    ) -> Result<Asked, CloseReason> {
        check_ids(queries.iter().map(|(id, _)| *id)).map_err(CloseReason::BadQuery)?;
        let ids = BTreeSet::from_iter(extension.iter().flat_map(|extension| &extension.suspended));
        let (suspended, set) = queries.into_iter().partition(|(id, _)| ids.contains(id));
        Ok(Asked {
            wanted: QueryChange {
                drop: Vec::new(),
                set,
            },
            suspended,
            may_suspend: extension.is_some_and(|extension| !extension.has_new_queries),
        })
    }

    /// Adds the viewer, unless it returns an error. `from` is the offset of the client's cache.
    pub fn start(
        &self,
        views: &mut Views,
        (world, from): (&World, Option<Offset>),
        (viewer, principal): (Viewer, Principal),
        deltas: &mut Deltas,
    ) -> Result<Start, CloseReason> {
        let queries = &self.wanted.set;
        let resumed =
            from.map(|from| views.resume(world, viewer, principal, queries, from, deltas));
        match resumed.transpose().map(Option::flatten) {
            Ok(Some(resumed)) => Ok(Start::Resumed(resumed)),
            Err(error) if !self.may_suspend || views.was_cut_short() => {
                Err(close_reason(views, error))
            }
            _ if self.may_suspend => {
                let (mut rows, left_out) =
                    views.snapshot_what_fits(world, viewer, principal, queries, deltas);
                if let Some(from) = from.filter(|_| !views.was_cut_short()) {
                    views.add_missed_events(world, viewer, from, &mut rows);
                }
                Ok(Start::Snapshot(rows, left_out))
            }
            _ => match views.subscribe(world, viewer, principal, &self.wanted, deltas) {
                Ok(rows) => Ok(Start::Snapshot(rows, Vec::new())),
                Err(error) => Err(close_reason(views, error)),
            },
        }
    }
}

/// A snapshot cannot wait for its player's reserve: the client would give the node up first.
pub(super) fn close_reason(views: &Views, error: QueryError) -> CloseReason {
    match views.was_cut_short() {
        true => too_many_reads(),
        false => CloseReason::BadQuery(error),
    }
}

pub(super) fn too_many_reads() -> CloseReason {
    CloseReason::OverLimit("this player has had too many large reads of late".into())
}
