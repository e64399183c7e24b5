//! Decides how a new connection's cache is brought up to date: by a resume, or by a snapshot.

use std::borrow::Cow;
use std::collections::BTreeSet;
use worldkeep_protocol::{CloseReason, Hello, Query, QueryError, QueryId};
use worldkeep_schema::{Offset, Principal};
use worldkeep_state::World;
use worldkeep_views::{Deltas, Gap, Resumed, Subscribed, Viewer, Views, check_ids};

/// The queries of a Hello.
pub(super) struct Asked<'h> {
    wanted: Cow<'h, [(QueryId, Query)]>,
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

impl<'h> Asked<'h> {
    pub fn new(hello: &'h Hello) -> Result<Self, CloseReason> {
        let queries = &hello.queries[..];
        check_ids(queries.iter().map(|(id, _)| *id)).map_err(CloseReason::BadQuery)?;
        let ids = BTreeSet::from_iter(&hello.suspended);
        let (mut wanted, mut suspended) = (Cow::Borrowed(queries), Vec::new());
        if !ids.is_empty() {
            suspended.extend(wanted.to_mut().extract_if(.., |(id, _)| ids.contains(id)));
        }
        Ok(Asked {
            wanted,
            suspended,
            may_suspend: !hello.has_new_queries,
        })
    }

    /// Adds the viewer, unless it is cut short or returns an error. `from` is the offset of the
    /// client's cache.
    pub fn start(
        &self,
        views: &mut Views,
        (world, from): (&World, Option<Offset>),
        (viewer, principal): (Viewer, Principal),
        deltas: &mut Deltas,
    ) -> Result<Option<Start>, CloseReason> {
        let queries = &self.wanted;
        let resumed =
            from.map(|from| views.resume(world, viewer, principal, queries, from, deltas));
        let started = match resumed.transpose().map(Option::flatten) {
            Ok(Some(resumed)) => Ok(Start::Resumed(resumed)),
            _ if views.was_cut_short() => return Ok(None),
            Err(error) if !self.may_suspend => Err(error),
            _ if self.may_suspend => {
                if let Some(after) = from {
                    let is_connected = false;
                    let gap = Gap {
                        after,
                        is_connected,
                    };
                    let kept = views.keep_events(world, (viewer, principal), queries, gap);
                    let Some(()) = kept else { return Ok(None) };
                }
                let snapshot = views.snapshot_what_fits(world, viewer, principal, queries, deltas);
                return Ok(snapshot.map(|(mut rows, left_out)| {
                    from.inspect(|_| views.add_kept_events(viewer, &mut rows));
                    Start::Snapshot(rows, left_out)
                }));
            }
            _ => (views.snapshot(world, viewer, principal, queries, deltas))
                .map(|rows| Start::Snapshot(rows, Vec::new())),
        };
        match started {
            Err(_) if views.was_cut_short() => Ok(None),
            started => started.map(Some).map_err(CloseReason::BadQuery),
        }
    }
}
