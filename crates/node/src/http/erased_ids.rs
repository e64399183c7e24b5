//! Keeps a worker's IDs from an erased history, or an earlier world, from standing for other calls.
//!
//! After a restore or a rollback, a worker may be ahead of its stream. Telling it the next ID would
//! have it give one ID to two calls. So that ID goes to a cancellation with a mark of its own, and a
//! stream whose last outcome has that mark takes no more requests.

use std::sync::Mutex;

use worldkeep_protocol::Action;
use worldkeep_schema::Refusal;
use worldkeep_state::{Input, is_early_stream};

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

/// A new stream whose ID a world that is founded in this one's place will not issue. HTTP names no
/// world, so the worker could not tell the two apart.
pub(super) async fn open_unique(node: &Node, token: &str) -> Result<Session, HttpError> {
    let mut tries_left = 2;
    loop {
        let is_early = visit(&node.router.committed, |committed| {
            (committed.world()).is_some_and(|world| is_early_stream(world.next_stream()))
        });
        if is_early.await {
            node.router.send_to_writer(&Input::SkipStreams);
        }
        let session = Session::open(node, token, None).await?;
        // The input may have been lost, or else the skip is a short one, which is as good.
        if !is_early_stream(session.stream) || tries_left == 0 {
            return Ok(session);
        }
        tries_left -= 1;
    }
}
