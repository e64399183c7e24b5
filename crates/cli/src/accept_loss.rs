//! The operator's consent to a loss that the voters know of.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, ApiError, Fleet, Role, Status};
use worldkeep_backup::utc;
use worldkeep_schema::Timestamp;

use crate::outcome::{self, SEE_STATUS};
use crate::target::Target;

/// How long the voters have to go on, before the command says that they have not.
const PATIENCE: Duration = Duration::from_secs(15);
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct AcceptLoss {
    /// Confirm that calls which were reported as committed may be gone
    #[arg(long)]
    accept_risk: bool,
    #[command(flatten)]
    target: Target,
}

impl AcceptLoss {
    pub fn run(self) -> Result<()> {
        let fleet = self.target.fleet();
        if let Ok(fleet) = &fleet
            && let statuses = fleet.statuses()
            && let Some(halted) =
                (statuses.iter()).position(|it| it.as_ref().is_ok_and(has_sibling))
        {
            (fleet.check_one_world(&statuses))
                .context("name only the nodes of the world to keep, with --node")?;
            return self.choose_world(fleet, &fleet.nodes[halted]);
        }
        let kept = fleet.as_ref().ok().and_then(describe_kept);
        ensure!(
            self.accept_risk,
            "this lets the world go on from the best log that is left; {}.\n\
             Calls that were confirmed after that are lost for good, even if a missing disk turns up later.\n\
             To go ahead, add --accept-risk.",
            kept.as_deref()
                .unwrap_or("`worldkeep status` says where it ends")
        );
        let fleet = fleet?;
        fleet.voter()?;
        let (mut accepted, start) = (BTreeSet::new(), Instant::now());
        // It may take a second voter's consent, and that one may learn of the loss a little later.
        loop {
            let mut waits = None;
            for (node, status) in fleet.nodes.iter().zip(fleet.statuses()) {
                // The spare has a number too.
                let status = status.ok().filter(|it| it.role.is_voter());
                let Some((id, status)) = status.and_then(|it| Some((it.id?, it))) else {
                    continue;
                };
                if accepted.contains(&id) {
                    if status.role != Role::Recovering {
                        outcome::show_done(describe(&accepted, "\n"))?;
                        let lost = kept.map(|kept| format!("{kept}, and later calls may be lost"));
                        return lost.map_or(Ok(()), outcome::show_done);
                    }
                    waits = status.waiting_for;
                    continue;
                }
                match node.change("/v1/admin/accept-loss", &json!({}), "primary") {
                    Ok(_) => drop(accepted.insert(id)),
                    Err(ApiError::Refused { code, .. }) if code == "no_loss" => {}
                    Err(error) if accepted.is_empty() => outcome::of(Err(error), SEE_STATUS)?,
                    Err(error) => return Err(partly(&accepted, format!("voter {id}: {error}"))),
                }
            }
            ensure!(
                !accepted.is_empty(),
                "no voter that answers is waiting for a loss to be accepted; see `worldkeep status`"
            );
            if start.elapsed() > PATIENCE {
                let waits = waits.unwrap_or_else(|| "what `worldkeep status` says".into());
                let rest = format!(
                    "the world still waits, so check that all voters are named; it waits for {waits}"
                );
                return Err(partly(&accepted, rest));
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }

    /// One node's word is enough, since it tells all the others.
    fn choose_world(&self, fleet: &Fleet, halted: &Api) -> Result<()> {
        let world = halted.status()?.world.unwrap_or_default();
        let kept = describe_kept(fleet)
            .map(|it| format!("; {it}"))
            .unwrap_or_default();
        ensure!(
            self.accept_risk,
            "two copies were promoted apart, and this lets world {world} go on{kept}.\n\
             The calls that only the other world has confirmed are lost, so stop its nodes and keep their data directories.\n\
             To go ahead, add --accept-risk."
        );
        let answer = halted.change("/v1/admin/accept-loss", &json!({}), "primary");
        outcome::of(answer, SEE_STATUS)?;
        outcome::show_done(format_args!(
            "world {world} goes on, and the other stays halted{kept}"
        ))
    }
}

fn has_sibling(status: &Status) -> bool {
    status.awaited().contains("another copy was promoted too")
}

/// What the voters that wait for consent have applied. They apply only what they know to be
/// committed, so their logs may keep a little more.
fn describe_kept(fleet: &Fleet) -> Option<String> {
    let waits = |it: &Status| {
        it.waiting_for
            .as_ref()
            .is_some_and(|it| it.contains("accept-loss"))
    };
    let waiting = fleet.statuses().into_iter().flatten().filter(waits);
    let best = waiting
        .filter(|it| it.time > 0)
        .max_by_key(|it| (it.offset, it.time))?;
    Some(format!(
        "the world keeps every commit up to offset {}, as of {}",
        best.offset,
        utc(Timestamp(best.time))
    ))
}

fn describe(accepted: &BTreeSet<u32>, separator: &str) -> String {
    let line = |id| format!("voter {id} has given up the entries that it lost");
    Vec::from_iter(accepted.iter().map(line)).join(separator)
}

fn partly(accepted: &BTreeSet<u32>, rest: String) -> Error {
    outcome::in_doubt(format!("{}; but {rest}", describe(accepted, "; ")))
}
