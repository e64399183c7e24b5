//! Answers the requests that are under way before the node's process ends.

use std::convert::Infallible;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::HttpError;
use super::session::PATIENCE;

/// Lets a busy caller send its next request and hear that the node is draining. A closed connection
/// would not tell it that the request ran nothing.
const NOTICE: Duration = Duration::from_millis(250);
/// For the last answers to reach their sockets.
const WRITING_TIME_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    Open,
    /// No further request is read.
    Closing,
    /// Requests that are still under way are answered as in doubt.
    Overdue,
}

#[derive(Clone, Default)]
pub(crate) struct Closing {
    stage: watch::Sender<Stage>,
    /// Has a receiver for each open connection.
    connections: watch::Sender<()>,
}

impl Closing {
    /// Returns once every request has its answer, and soon after `deadline` at the latest.
    pub async fn close(&self, deadline: Instant) {
        _ = timeout(NOTICE, self.connections.closed()).await;
        self.stage.send_replace(Stage::Closing);
        // By then every call has an answer of its own, which names its ID.
        let deadline = deadline.min(Instant::now() + PATIENCE);
        _ = timeout_at(deadline, self.connections.closed()).await;
        self.stage.send_replace(Stage::Overdue);
        _ = timeout(WRITING_TIME_MAX, self.connections.closed()).await;
    }

    /// The node waits for the connection until the result is dropped.
    pub(super) fn count_connection(&self) -> watch::Receiver<()> {
        self.connections.subscribe()
    }

    pub(super) async fn has_begun(&self) {
        self.reach(Stage::Closing).await
    }

    pub(super) async fn answer_in_time(
        self,
        answer: impl Future<Output = Result<Response, Infallible>>,
    ) -> Result<Response, Infallible> {
        tokio::select! {
            biased;
            answer = answer => answer,
            () = self.reach(Stage::Overdue) => {
                let message = "the node is stopping, and cannot wait for this request to end";
                Ok(HttpError::in_doubt(message).into_response())
            }
        }
    }

    async fn reach(&self, stage: Stage) {
        _ = self.stage.subscribe().wait_for(|now| *now >= stage).await;
    }
}
