//! Makes a primary hand over when it cannot run calls.
//!
//! Heartbeats come from the replica's thread, so the other voters would never notice that the
//! writer or committed state has stopped. A false alarm costs one hand-over and loses nothing.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use worldkeep_cluster::{Command, CommandError, Role, VoterId};
use worldkeep_writer::Stats;

use crate::node::Node;
use crate::threads::visit;
use crate::{clock, process};

const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Turns take milliseconds, so even a very busy machine stays far below this.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// For a writer that works on a migration. It doubles each time that it runs out, so that an
/// endless loop is cut short, and a migration of any length ends on some later try.
const MIGRATION_PATIENCE_FIRST: Duration = Duration::from_secs(600);
/// The compilation goes on after a hand-over, so none is cut short.
const COMPILER_PATIENCE: Duration = Duration::from_secs(20);
/// Keeps voters that all have the same trouble from passing the lead round without pause.
const PAUSE_AFTER_ALARM: Duration = Duration::from_secs(30);

/// What the writer did when it was asked for its figures.
#[derive(Clone, Copy)]
enum WriterAnswer {
    Answers(Stats),
    /// It is silent, but uses the CPU.
    Works,
    Stands,
}

/// How long the writer's present excuse has lasted.
struct Excuses {
    migrating: Duration,
    migration_patience: Duration,
    compiling: Duration,
    /// The writer's count at the last check in this term.
    host_failures: Option<u64>,
}

impl Excuses {
    fn new() -> Self {
        Excuses {
            migrating: Duration::ZERO,
            migration_patience: MIGRATION_PATIENCE_FIRST,
            compiling: Duration::ZERO,
            host_failures: None,
        }
    }

    fn judge(&mut self, writer: WriterAnswer, is_publishing: bool) -> Option<&'static str> {
        let migrating = std::mem::take(&mut self.migrating) + TURN_PATIENCE;
        let compiling = std::mem::take(&mut self.compiling) + CHECK_PERIOD;
        match writer {
            WriterAnswer::Works if is_publishing && migrating <= self.migration_patience => {
                self.migrating = migrating;
                None
            }
            WriterAnswer::Works if is_publishing => {
                self.migration_patience *= 2;
                Some("a migration has held the writer for too long")
            }
            WriterAnswer::Works | WriterAnswer::Stands => Some("the writer does not respond"),
            WriterAnswer::Answers(stats) if stats.logic_pending => {
                self.compiling = compiling;
                (compiling > COMPILER_PATIENCE).then_some("the world's module is not compiled yet")
            }
            // The publish may be what mends it.
            WriterAnswer::Answers(stats) if stats.logic_failed && !is_publishing => {
                Some("this voter cannot compile the world's module")
            }
            WriterAnswer::Answers(stats) => (self.host_failures.replace(stats.host_failures))
                .is_some_and(|before| before < stats.host_failures)
                .then_some("this voter has no memory left for the module"),
        }
    }
}

impl Node {
    pub async fn keep_watch(self: Arc<Self>) {
        let mut excuses = Excuses::new();
        loop {
            sleep(CHECK_PERIOD).await;
            let status = self.replica_status().await;
            if status.role != Role::Primary {
                (excuses.migrating, excuses.compiling, excuses.host_failures) = Default::default();
            } else if let Some(trouble) = self.trouble(&mut excuses).await {
                if status.has_one_voter {
                    tracing::error!("{trouble}, and there is no other voter to take over");
                    sleep(PAUSE_AFTER_ALARM).await;
                    continue;
                }
                tracing::error!("handing over, because {trouble}");
                match self.pass_the_lead_on().await {
                    Ok(()) => sleep(PAUSE_AFTER_ALARM).await,
                    Err(error) => tracing::warn!(%error, "found no successor"),
                }
            }
        }
    }

    /// Nothing shows whether a standby has the same trouble. So the lead goes round by the voters'
    /// numbers, and two that have it cannot keep it from the third.
    async fn pass_the_lead_on(&self) -> Result<(), CommandError> {
        let voters = self.replica_status().await.voters;
        let own = self.config.id.map(VoterId);
        let next =
            (voters.iter().map(|voter| Some(voter.member.id))).min_by_key(|id| (*id <= own, *id));
        let hand_over = |to| self.router.command(Command::HandOver { to });
        match hand_over(next.flatten()).await {
            Err(CommandError::NoStandby | CommandError::TimedOut) => hand_over(None).await,
            result => result,
        }
    }

    async fn trouble(&self, excuses: &mut Excuses) -> Option<&'static str> {
        let answer = visit(&self.router.voter.writer, |writer| writer.status());
        let writer = observe(answer, "writer", TURN_PATIENCE).await;
        let is_publishing = visit(&self.router.committed, |committed| {
            committed.world().is_some_and(|world| world.has_staged())
        });
        match timeout(TURN_PATIENCE, is_publishing).await {
            Ok(is_publishing) => excuses.judge(writer, is_publishing),
            Err(_) if self.may_be_applying_migration().await => None,
            Err(_) => Some("committed state does not respond"),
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

/// A thread whose CPU time cannot be read is taken to work.
async fn observe(
    answer: impl Future<Output = Stats>,
    thread: &str,
    patience: Duration,
) -> WriterAnswer {
    let mut answer = pin!(answer);
    if let Ok(stats) = timeout(patience / 10, &mut answer).await {
        return WriterAnswer::Answers(stats);
    }
    let before = process::cpu_time_of_thread(thread);
    match timeout(patience - patience / 10, answer).await {
        Ok(stats) => WriterAnswer::Answers(stats),
        Err(_) if before.is_some() && process::cpu_time_of_thread(thread) == before => {
            WriterAnswer::Stands
        }
        Err(_) => WriterAnswer::Works,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, TryRecvError};

    use super::*;

    fn checks_until_alarm(excuses: &mut Excuses, writer: WriterAnswer) -> Option<usize> {
        (1..1000).find(|_| excuses.judge(writer, true).is_some())
    }

    #[test]
    fn a_publish_excuses_only_a_writer_that_works_and_for_longer_at_each_try() {
        let excuses = &mut Excuses::new();
        assert_eq!(checks_until_alarm(excuses, WriterAnswer::Stands), Some(1));
        assert_eq!(checks_until_alarm(excuses, WriterAnswer::Works), Some(61));
        assert_eq!(checks_until_alarm(excuses, WriterAnswer::Works), Some(121));
        assert!(excuses.judge(WriterAnswer::Works, false).is_some());
    }

    #[test]
    fn a_primary_does_not_wait_for_its_compiler_without_end() {
        let (excuses, mut stats) = (&mut Excuses::new(), Stats::default());
        assert_eq!(
            checks_until_alarm(excuses, WriterAnswer::Answers(stats)),
            None
        );
        stats.logic_pending = true;
        let checks = checks_until_alarm(excuses, WriterAnswer::Answers(stats));
        assert_eq!(checks, Some(21));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_silent_thread_that_works_is_told_from_one_that_stands() {
        let (stop, stopped) = mpsc::channel::<()>();
        let thread = std::thread::Builder::new().name("watched".into());
        let thread = thread.spawn(move || {
            while stopped.try_recv() == Err(TryRecvError::Empty) {}
            _ = stopped.recv();
        });
        while process::cpu_time_of_thread("watched").is_none() {}
        let is_seen = async |as_expected: fn(WriterAnswer) -> bool| {
            for _ in 0..300 {
                let patience = Duration::from_millis(200);
                if as_expected(observe(std::future::pending(), "watched", patience).await) {
                    return true;
                }
            }
            false
        };
        assert!(is_seen(|writer| matches!(writer, WriterAnswer::Works)).await);
        stop.send(()).unwrap();
        assert!(is_seen(|writer| matches!(writer, WriterAnswer::Stands)).await);
        drop(stop);
        thread.unwrap().join().unwrap();
    }
}
