//! Waits for a local cluster to reach a state. The patience suits a very busy machine.

use std::process::ExitStatus;
use std::time::{Duration, Instant};

use super::{LocalCluster, LocalError};
use crate::{ApiError, Role, Status};

const PATIENCE: Duration = Duration::from_secs(90);
const PROGRESS_PERIOD: Duration = Duration::from_secs(8);
const POLL_PERIOD: Duration = Duration::from_millis(20);

impl LocalCluster {
    /// Waits for a node to end by itself.
    pub fn wait_for_exit(&mut self, node: usize) -> Result<ExitStatus, LocalError> {
        let mut process = self.nodes[node]
            .process
            .take()
            .expect("the node was running");
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(status) = process.exit_status() {
                return Ok(status);
            }
            std::thread::sleep(POLL_PERIOD);
        }
        Err(LocalError::TimedOut(format!("node {node} to end")))
    }

    /// Waits for a serving primary, and returns its number.
    pub fn primary(&mut self) -> Result<usize, LocalError> {
        let newest = |statuses: &[(usize, Status)]| {
            let term = statuses.iter().map(|(_, status)| status.term).max();
            let leads = |status: &Status| {
                status.role == Role::Primary && status.serving && Some(status.term) == term
            };
            statuses
                .iter()
                .find(|(_, status)| leads(status))
                .map(|(node, _)| *node)
        };
        let statuses =
            self.wait_for("a primary", |_| true, |statuses| newest(statuses).is_some())?;
        Ok(newest(&statuses).expect("just checked"))
    }

    /// Waits until every node that is neither killed nor paused serves.
    pub fn wait_until_serving(&mut self) -> Result<(), LocalError> {
        self.wait_for("every node to serve", |status| status.serving, |_| true)
            .map(drop)
    }

    /// Also waits until the voters have compiled the world's module. Requests wait for that, and
    /// on a busy machine it can take longer than they may.
    pub fn wait_until_compiled(&mut self) -> Result<(), LocalError> {
        let has_compiled = |status: &Status| status.serving && !status.lacks_logic;
        self.wait_for("the module to compile", has_compiled, |_| true)
            .map(drop)
    }

    /// Waits until every node that is neither killed nor paused has the same offset and checksum.
    pub fn wait_until_agreed(&mut self) -> Result<Status, LocalError> {
        let agreed = |statuses: &[(usize, Status)]| {
            statuses
                .is_sorted_by(|(_, a), (_, b)| (a.offset, &a.checksum) == (b.offset, &b.checksum))
        };
        Ok(self
            .wait_for("the nodes to agree", |status| status.serving, agreed)?
            .swap_remove(0)
            .1)
    }

    /// Fails unless it is the node's own process that answers on its port.
    pub fn check_port(&self, node: usize) -> Result<(), LocalError> {
        self.check_answer(node, &self.admin(node).status()?)
    }

    /// A copy of this cluster's directory has the same keys, so a good answer proves nothing.
    fn check_answer(&self, node: usize, status: &Status) -> Result<(), LocalError> {
        match self.pid(node) == Some(status.pid) {
            true => Ok(()),
            false => Err(LocalError::PortTaken(self.address(node))),
        }
    }

    fn obstacles(&self, statuses: &Result<Vec<(usize, Status)>, ApiError>) -> Option<String> {
        let lines = Vec::from_iter(statuses.iter().flatten().filter_map(|(node, status)| {
            let (url, reason) = (self.nodes[*node].api.url(), status.waiting_for.as_ref()?);
            Some(format!("{url} is waiting for {reason}"))
        }));
        (!lines.is_empty()).then(|| lines.join("\n"))
    }

    /// Waits until every active node answers, `each` holds for every answer, and `all` for them together.
    pub(super) fn wait_for(
        &mut self,
        what: &str,
        each: impl Fn(&Status) -> bool,
        all: impl Fn(&[(usize, Status)]) -> bool,
    ) -> Result<Vec<(usize, Status)>, LocalError> {
        let deadline = Instant::now() + PATIENCE;
        let mut next_progress = Instant::now() + PROGRESS_PERIOD;
        loop {
            self.check_running()?;
            let active = self
                .nodes
                .iter()
                .enumerate()
                .filter(|(_, node)| node.process.is_some() && !node.paused);
            let statuses: Result<Vec<_>, ApiError> = active
                .map(|(number, node)| Ok((number, node.api.status()?)))
                .collect();
            for (node, status) in statuses.iter().flatten() {
                self.check_answer(*node, status)?;
            }
            match statuses {
                Ok(statuses)
                    if statuses.iter().all(|(_, status)| each(status)) && all(&statuses) =>
                {
                    return Ok(statuses);
                }
                last if Instant::now() > deadline => {
                    let why = self.obstacles(&last).unwrap_or(format!("{last:?}"));
                    return Err(LocalError::TimedOut(format!("{what}: {why}")));
                }
                last if Instant::now() > next_progress => {
                    next_progress = Instant::now() + PROGRESS_PERIOD;
                    if let Some(obstacles) = self.obstacles(&last) {
                        (self.options.progress)(&obstacles);
                    }
                }
                _ => std::thread::sleep(POLL_PERIOD),
            }
        }
    }
}
