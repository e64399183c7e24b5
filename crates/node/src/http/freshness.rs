//! Keeps a node that is behind from answering reads.
//!
//! A node cannot tell from what it has received that nothing more is on its way. But once a request
//! of its own has committed and come back, it has every commit from before that request was sent.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use worldkeep_schema::Moment;

use super::HttpError;
use super::health::round_trip;
use super::session::{PATIENCE, Session};
use crate::clock;
use crate::node::Node;

/// A read that names the offset which it needs also shows every commit that is older than this.
/// Such reads cost one record in each such time.
pub(super) const READ_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Freshness {
    /// This node has every commit from before this moment. It has a lock of its own, so that a read
    /// that needs no round trip waits for none.
    complete_until: std::sync::Mutex<Option<Moment>>,
    session: Mutex<Option<Session>>,
}

impl Freshness {
    /// Returns once this node has every commit that is now older than `age`.
    pub async fn wait(&self, node: &Node, age: Duration) -> Result<(), HttpError> {
        let asked = clock::now();
        let complete_until = || {
            self.complete_until
                .lock()
                .expect("a panic ends the process")
        };
        let is_fresh = || complete_until().is_some_and(|until| until + age >= asked);
        if is_fresh() {
            return Ok(());
        }
        let catching_up = async {
            let mut session = self.session.lock().await;
            if !is_fresh() {
                let sent = clock::now();
                round_trip(node, &mut session, PATIENCE).await?;
                *complete_until() = Some(sent);
            }
            Ok(())
        };
        let behind = "this node is behind, or cannot reach the primary; try another";
        (timeout(PATIENCE, catching_up).await)
            .unwrap_or_else(|_| Err(HttpError::unavailable(behind)))
    }
}
