//! Resumes a player as a node does, for the tests of what it can learn from that.

use crate::stage::{Stage, viewer};
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_views::{Limits, Turn, Views};

/// The number of transactions that are replayed, or `None` for a snapshot.
pub type Replayed = Result<Option<usize>, QueryError>;

/// Player 1 misses `gap` on a node that has no other client, and has resumed nobody. Also returns
/// what it is charged, and the real work.
pub fn resume_after(
    stage: &mut Stage,
    queries: &[Query],
    gap: impl FnOnce(&mut Stage),
) -> (Replayed, usize, usize) {
    if stage.caches.contains_key(&1) {
        stage.disconnect(1);
    }
    stage.views = Views::new(&stage.world, Limits::default());
    let from = stage.world.offset();
    gap(stage);
    stage.views.set_turn(Some(Turn {
        viewer: viewer(1),
        may_be_long: true,
    }));
    let set = Vec::from_iter((0..).map(QueryId).zip(queries.iter().cloned()));
    let resumed = stage.resume(1, &set, from);
    stage.views.set_turn(None);
    let (charged, work) = (stage.views.charged(), stage.views.work());
    stage.caches.insert(1, Default::default());
    stage.disconnect(1);
    let replayed = resumed.map(|resumed| resumed.map(|it| it.transactions.len()));
    (replayed, charged, work)
}
