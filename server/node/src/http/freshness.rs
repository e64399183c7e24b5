//! Keeps a node that is behind from answering reads.
//!
//! A node cannot tell from what it has received that nothing more is on its way. But once a request
//! of its own has committed and come back, it has every commit from before that request was sent.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use worldkeep_schema::Moment;

use super::HttpError;
use super::round_trip::RoundTrips;
use super::session::PATIENCE;
use crate::clock;
use crate::node::Node;

/// A read that names the offset which it needs also shows every commit that is older than this.
/// Such reads cost one record in each such time.
pub(super) const READ_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Freshness {
    complete_until: Arc<CompleteUntil>,
    round_trips: Arc<Mutex<RoundTrips>>,
}

/// This node has every commit from before this moment. It has a lock of its own, so that a read
/// that needs no round trip waits for none.
#[derive(Default)]
struct CompleteUntil(std::sync::Mutex<Option<Moment>>);

impl CompleteUntil {
    fn lock(&self) -> MutexGuard<'_, Option<Moment>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Freshness {
    /// Returns once this node has every commit that is now older than `age`.
    pub async fn wait(&self, node: &Arc<Node>, age: Duration) -> Result<(), HttpError> {
        let asked = clock::now();
        let is_fresh = || (self.complete_until.lock()).is_some_and(|until| until + age >= asked);
        if is_fresh() {
            return Ok(());
        }
        let catching_up = async {
            let mut round_trips = Arc::clone(&self.round_trips).lock_owned().await;
            if is_fresh() {
                return Ok(());
            }
            let (node, complete_until) = (Arc::clone(node), Arc::clone(&self.complete_until));
            let trip = tokio::spawn(async move {
                let sent = clock::now();
                round_trips.make(&node, PATIENCE).await?;
                *complete_until.lock() = Some(sent);
                Ok(())
            });
            trip.await.expect("a panic ends the process")
        };
        let behind = "this node is behind, or cannot reach the primary; try another";
        (timeout(PATIENCE, catching_up).await)
            .unwrap_or_else(|_| Err(HttpError::unavailable(behind)))
    }
}
