//! Makes a primary hand over when it cannot run calls.
//!
//! Heartbeats come from the replica's thread, so the other voters would never notice that the
//! writer or committed state has stopped. A false alarm costs one hand-over and loses nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use worldkeep_cluster::{Command, Role};

use crate::clock;
use crate::node::Node;
use crate::threads::visit;

const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Turns take milliseconds, so even a very busy machine stays far below this.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// Keeps voters that all have the same trouble from passing the lead round without pause.
const PAUSE_AFTER_ALARM: Duration = Duration::from_secs(30);

impl Node {
    pub async fn keep_watch(self: Arc<Self>) {
        loop {
            sleep(CHECK_PERIOD).await;
            if self.replica_status().await.role == Role::Primary
                && let Some(trouble) = self.trouble().await
            {
                tracing::error!("handing over, because {trouble}");
                match self.router.command(Command::HandOver { to: None }).await {
                    Ok(()) => sleep(PAUSE_AFTER_ALARM).await,
                    Err(error) => tracing::warn!(%error, "found no successor"),
                }
            }
        }
    }

    async fn trouble(&self) -> Option<&'static str> {
        let logic_failed = timeout(TURN_PATIENCE, self.logic_failed()).await;
        let is_publishing = visit(&self.router.committed, |committed| {
            committed.world().is_some_and(|world| world.has_staged())
        });
        match (timeout(TURN_PATIENCE, is_publishing).await, logic_failed) {
            (Err(_), Ok(_)) if self.may_be_applying_migration().await => None,
            (Err(_), _) => Some("committed state does not respond"),
            // A migration may hold the writer for as long as it needs.
            (Ok(true), _) | (_, Ok(false)) => None,
            (_, Ok(true)) => Some("this voter cannot compile the world's module"),
            (_, Err(_)) => Some("the writer does not respond"),
        }
    }

    async fn may_be_applying_migration(&self) -> bool {
        let until = visit(&self.router.voter.writer, |it| it.nodes_migrate_until());
        (timeout(TURN_PATIENCE, until).await).is_ok_and(|until| clock::now() < until)
    }

    /// Whether this is a voter that could not compile the world's module.
    pub async fn logic_failed(&self) -> bool {
        let writer = &self.router.voter.writer;
        self.config.id.is_some() && visit(writer, |writer| writer.status().logic_failed).await
    }
}
