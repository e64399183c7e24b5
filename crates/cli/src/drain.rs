//! `worldkeep drain`.

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, ApiError, Fleet};

use crate::balancer;
use crate::outcome::{self, SEE_STATUS};
use crate::target::Target;
use crate::terminal::progress;

/// Enough for a balancer that chooses at random to reach the one that is meant.
const TRIES_PER_NODE: usize = 16;

#[derive(Args)]
pub struct Drain {
    /// The node's client port
    url: String,
    /// Take clients again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    target: Target,
}

impl Drain {
    pub fn run(mut self) -> Result<()> {
        let listed = self.target.fleet()?;
        self.target.nodes = vec![self.url];
        let fleet = self.target.fleet()?;
        if self.undo {
            return undo(&fleet.nodes[0], &listed);
        }
        balancer::check_absent(&fleet.nodes[0])?;
        outcome::of_fleet(fleet.drain(&mut progress))
    }
}

fn undo(node: &Api, listed: &Fleet) -> Result<()> {
    let (url, behind) = (node.url(), balancer::nodes_behind(node));
    let drained = Vec::from_iter(behind.iter().filter(|status| status.draining));
    let is_shared = behind.len() > 1;
    if drained.is_empty() && !behind.is_empty() {
        check_none_is_hidden(url, listed)?;
    }
    ensure!(
        !is_shared || drained.len() == 1,
        "nothing was changed: several nodes answer at {url}, and {} of them are drained; \
         give a node's own URL",
        drained.len()
    );
    let body = json!({ "undo": true, "boot": is_shared.then(|| drained[0].boot) });
    let send = || (node.reconnected()).change("/v1/admin/drain", &body, "clients");
    let mut answers = std::iter::repeat_with(send).take(TRIES_PER_NODE * behind.len());
    let answer = answers.find(|answer| match answer {
        Ok(_) => true,
        Err(ApiError::Refused { status, .. }) => *status != 421,
        // It may have gone to a node that is down, and is safe to repeat.
        Err(_) => !is_shared,
    });
    outcome::of(answer.unwrap_or_else(send), SEE_STATUS)?;
    progress(&match drained.first() {
        Some(status) if status.serving => format!("{url} takes clients again"),
        Some(_) => format!("{url} is no longer drained, and will take clients once it serves"),
        None => format!("the node that answers at {url} is not drained"),
    });
    Ok(())
}

/// A balancer that follows `/ready`, or keeps each caller on one node, never leads to the drained one.
fn check_none_is_hidden(url: &str, listed: &Fleet) -> Result<()> {
    if listed.nodes.iter().any(|node| node.url() == url) {
        return Ok(());
    }
    for (node, status) in listed.nodes.iter().zip(listed.statuses()) {
        if status.is_ok_and(|status| status.draining) {
            bail!(
                "nothing was changed: the node that answers at {url} is not drained, but {} is",
                node.url()
            );
        }
    }
    Ok(())
}
