//! Makes a primary hand over when it cannot run calls.
//!
//! Heartbeats come from the replica's thread, so the other voters would never notice that the
//! writer or committed state has stopped. A false alarm costs one hand-over and loses nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use worldkeep_cluster::{Command, Role};

use crate::node::Node;
use crate::threads::visit;

const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Turns take milliseconds, so even a very busy machine stays far below this.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// Committed state applies a migration in one turn.
const MIGRATION_PATIENCE: Duration = Duration::from_secs(180);
/// Keeps voters that all have the same trouble from passing the lead round without pause.
const PAUSE_AFTER_ALARM: Duration = Duration::from_secs(30);

impl Node {
    pub async fn keep_watch(self: Arc<Self>) {
        let mut is_publishing = false;
        loop {
            sleep(CHECK_PERIOD).await;
            if self.replica_status().await.role == Role::Primary
                && let Some(trouble) = self.trouble(&mut is_publishing).await
            {
                tracing::error!("handing over, because {trouble}");
                match self.router.command(Command::HandOver { to: None }).await {
                    Ok(()) => sleep(PAUSE_AFTER_ALARM).await,
                    Err(error) => tracing::warn!(%error, "found no successor"),
                }
            }
        }
    }

    /// `is_publishing` is what committed state said when it last answered.
    async fn trouble(&self, is_publishing: &mut bool) -> Option<&'static str> {
        let staged = async |patience| {
            let staged = visit(&self.router.committed, |committed| {
                committed.world().is_some_and(|world| world.has_staged())
            });
            timeout(patience, staged).await
        };
        let patience = match is_publishing {
            true => MIGRATION_PATIENCE,
            false => TURN_PATIENCE,
        };
        let Ok(was_staged) = staged(patience).await else {
            return Some("committed state does not respond");
        };
        let logic_failed = timeout(TURN_PATIENCE, self.logic_failed()).await;
        *is_publishing =
            was_staged || logic_failed.is_err() && staged(TURN_PATIENCE).await == Ok(true);
        match (is_publishing, logic_failed) {
            // A migration may hold the writer for as long as it needs.
            (true, _) | (_, Ok(false)) => None,
            (_, Ok(true)) => Some("this voter cannot compile the world's module"),
            (_, Err(_)) => Some("the writer does not respond"),
        }
    }

    /// Whether this is a voter that could not compile the world's module.
    pub async fn logic_failed(&self) -> bool {
        let writer = &self.router.voter.writer;
        self.config.id.is_some() && visit(writer, |writer| writer.status().logic_failed).await
    }
}
