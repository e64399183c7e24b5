//! Ends a stream whose worker may have used IDs in a history that a restore or a rollback erased.
//!
//! Such a worker is ahead of its stream. Telling it the next ID would have it give one ID to two
//! calls. So that ID goes to a cancellation with a mark of its own, and a stream whose last outcome
//! has that mark takes no more requests.

use std::sync::Mutex;

use worldkeep_protocol::Action;
use worldkeep_schema::Refusal;

use super::HttpError;
use super::session::{PATIENCE, Session};
use crate::node::Node;
use crate::threads::visit;

/// No call has it: the upper half of an SDK's mark is 0, and that of an HTTP call has its top bit set.
pub(super) const END_MARK: u64 = 1 << 32;

/// The first term in which this node served a call, and how many images it had loaded by then. No
/// node follows its world back, so the streams from that term on have never gone back.
#[derive(Default)]
pub(super) struct FirstTerm(Mutex<Option<(u64, u64)>>);

impl FirstTerm {
    pub fn note(&self, session: &Session) -> u64 {
        let mut first = self.0.lock().expect("a panic ends the process");
        let kept = first.filter(|(restores, _)| *restores >= session.restores);
        first
            .insert(kept.unwrap_or((session.restores, session.term)))
            .1
    }
}

/// For a stream whose worker has skipped ahead. It stays open if it cannot have gone back.
pub(super) async fn end_if_older(
    node: &Node,
    session: &mut Session,
    first_term: u64,
) -> Result<(), HttpError> {
    let stream = session.stream;
    let is_newer = visit(&node.router.committed, move |committed| {
        (committed.world()).is_some_and(|world| world.has_issued_since(first_term, stream))
    });
    if !is_newer.await {
        let cancel = Action::Refuse(Refusal::Cancelled);
        (session.marked_request(cancel, Some(END_MARK), PATIENCE)).await?;
        session.has_ended = true;
    }
    Ok(())
}
