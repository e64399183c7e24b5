//! Commits of the node's own, which all use one stream.

use std::time::{Duration, Instant};

use worldkeep_protocol::Action;
use worldkeep_schema::{Refusal, StreamId};

use super::HttpError;
use super::session::HttpSession;
use crate::node::Node;

#[derive(Default)]
pub(super) struct RoundTrips {
    session: Option<HttpSession>,
    /// The next session takes it over, since the world keeps each stream for an hour.
    stream: Option<StreamId>,
}

impl RoundTrips {
    /// Commits a cancelled request, which runs no logic and takes no offset. Give it a task of its
    /// own, so that a caller who hangs up does not end the session that all share.
    pub async fn make(&mut self, node: &Node, patience: Duration) -> Result<Duration, HttpError> {
        let kept = (self.session.take()).and_then(|mut it| it.catch_up().then_some(it));
        let mut session = match kept {
            Some(session) => session,
            None => self.open(node).await?,
        };
        self.stream = Some(session.stream);
        let start = Instant::now();
        (session.request(Action::Refuse(Refusal::Cancelled), patience)).await?;
        self.session = Some(session);
        Ok(start.elapsed())
    }

    async fn open(&self, node: &Node) -> Result<HttpSession, HttpError> {
        let token = node.doorkeeper.probe_token();
        match HttpSession::open(node, &token, self.stream).await {
            Err(error) if error.body["code"] == "stream_gone" => {
                HttpSession::open(node, &token, None).await
            }
            opened => opened,
        }
    }
}
