//! Finds out whether one URL stands for several nodes, for the commands that act on a single one.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use worldkeep_admin::{Api, Status};

const CONNECTIONS: usize = 16;
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(8);

/// The latest status of each node that answers at the URL.
pub fn nodes_behind(url: &Api) -> Vec<Status> {
    let (start, mut answers) = (Instant::now(), Vec::new());
    for _ in 0..CONNECTIONS {
        match url.reconnected().status() {
            Ok(status) => answers.push(status),
            Err(_) if answers.is_empty() && start.elapsed() > FIRST_ANSWER_PATIENCE => break,
            // One of several nodes may be down.
            Err(_) => {}
        }
    }
    answers.reverse();
    answers.dedup_by_key(|status| status.boot);
    // A node that restarts changes its `boot` too, but never changes back.
    if answers.len() == 2 {
        answers.pop();
    }
    answers.sort_by_key(|status| status.boot);
    answers.dedup_by_key(|status| status.boot);
    answers
}

pub fn check_absent(url: &Api) -> Result<()> {
    ensure!(
        nodes_behind(url).len() < 2,
        "nothing was changed: several nodes answer at {}; give a node's own URL",
        url.url()
    );
    Ok(())
}
