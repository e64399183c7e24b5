//! Commands that change which nodes do what.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{ApiError, FleetError, Status};

use crate::balancer;
use crate::outcome::{self, SEE_STATUS, show_done};
use crate::target::Target;
use crate::terminal::progress;

pub fn found(target: &Target) -> Result<()> {
    let status = match target.fleet()?.found(Default::default(), &mut progress) {
        // A deployment runs this at every start.
        Err(FleetError::Api(ApiError::Refused { code, .. })) if code == "already_founded" => {
            return show_done("the voters already hold a world, so nothing was changed");
        }
        result => outcome::of_fleet(result)?,
    };
    show_done(format_args!(
        "founded world {}",
        status.world.unwrap_or_default()
    ))
}

#[derive(Args)]
pub struct RollingRestart {
    /// For a change of admin.key: a directory with the one that the nodes still run with
    #[arg(long, value_name = "DIR")]
    old_keys: Option<PathBuf>,
    // Off by default, since an upgrade that did not take would pass unseen. Use it to change only settings,
    // from a machine that has another version. There is no gain to measure. See journal/bugs/stale-programs-and-modules.md.
    /// Succeed even if nodes keep a version other than this command's
    #[arg(long)]
    any_version: bool,
    #[command(flatten)]
    target: Target,
}

impl RollingRestart {
    pub fn run(self) -> Result<()> {
        let fleet = self.target.fleet()?;
        (fleet.ask_all(balancer::check_absent).into_iter()).collect::<Result<()>>()?;
        let result = match &self.old_keys {
            Some(old_keys) => fleet.restart_from_keys(old_keys, &mut progress),
            None => fleet.restart_in_turn(&mut progress),
        };
        if result.as_ref().is_err_and(FleetError::is_unauthenticated) {
            progress(
                "a node refuses the token; to change admin.key, put the new one on every node \
                 and in --keys, and give the old one's directory as --old-keys",
            );
        }
        let version = |status: &Status| format!("{} ({})", status.version, status.commit);
        let mut stale = Vec::new();
        let all = outcome::of_fleet(result)?;
        for (node, restarted) in fleet.nodes.iter().zip(&all) {
            let (before, after) = (version(&restarted.before), version(&restarted.after));
            let when = if before == after { "still" } else { "now" };
            let line = format!("{} {when} runs {after}", node.url());
            match before != after || after == crate::VERSION || self.any_version {
                true => progress(&line),
                false => stale.push(line),
            }
        }
        ensure!(
            stale.is_empty(),
            "all nodes were restarted, but {}, and this command is {}; a node runs again the path that it was \
             started by, and not a wrapper script, so put the new program there; if you meant no upgrade, \
             nothing more is needed, and --any-version skips this check",
            stale.join(", "),
            crate::VERSION
        );
        let count = fleet.nodes.len();
        show_done(format_args!(
            "all {count} nodes were restarted and are serving"
        ))?;
        if (all.iter()).all(|it| version(&it.before) == version(&it.after)) {
            show_done(
                "This was no upgrade, since every node has kept its version. A node runs again the \
                 path that it was started by, and not a wrapper script.",
            )?;
        }
        crate::upgrade::describe(all.iter().map(|it| &it.after)).map_or(Ok(()), show_done)
    }
}

#[derive(Args)]
pub struct HandOver {
    /// The successor's number [default: the standby that is furthest along]
    #[arg(long, value_name = "ID")]
    to: Option<u32>,
    #[command(flatten)]
    target: Target,
}

impl HandOver {
    pub fn run(self) -> Result<()> {
        let (fleet, body) = (self.target.fleet()?, json!({ "to": self.to }));
        let answer = fleet
            .primary()?
            .change("/v1/admin/hand-over", &body, "primary");
        let answer = outcome::of(answer, SEE_STATUS)?;
        show_done(format_args!("voter {} is the primary", answer["primary"]))
    }
}

pub fn grow(target: &Target) -> Result<()> {
    let voters = outcome::of_fleet(target.fleet()?.grow(&mut progress))?;
    let voters = Vec::from_iter(voters.iter().map(u32::to_string)).join(", ");
    show_done(format_args!(
        "the voters are now {voters}, and the world survives the loss of any one\n\
         List all three in every other node's file, and add their URLs to your list of nodes and to your game."
    ))
}

#[derive(Args)]
pub struct ReplaceVoter {
    /// The number of the voter that is gone
    old: u32,
    /// A number that no voter has had, or the spare's
    new: u32,
    /// Where the other nodes reach the new voter's `peers.listen`, as host:port
    address: String,
    #[command(flatten)]
    target: Target,
}

impl ReplaceVoter {
    pub fn run(self) -> Result<()> {
        let Self {
            old,
            new,
            address,
            target,
        } = self;
        let body = json!({ "old": old, "new": new, "address": address });
        let fleet = target.fleet()?;
        let primary = fleet.primary()?;
        let is_spare = (primary.status()?.spares.iter()).any(|spare| spare.id == new);
        let answer = primary.change("/v1/admin/replace-voter", &body, "primary");
        outcome::of(answer, SEE_STATUS)?;
        if is_spare {
            return show_done(format_args!(
                "voter {new}, which was the spare, has the seat of voter {old}; both keep their data"
            ));
        }
        show_done(format_args!(
            "voter {old} is shut out, and voter {new} has its seat; start it with an empty data directory"
        ))
    }
}

#[derive(Args)]
pub struct RemoveVoter {
    /// The number of the voter that is gone
    id: u32,
    /// Confirm that neither remaining voter has an old or empty disk
    #[arg(long)]
    accept_risk: bool,
    #[command(flatten)]
    target: Target,
}

impl RemoveVoter {
    pub fn run(self) -> Result<()> {
        let id = self.id;
        ensure!(
            self.accept_risk,
            "this shuts voter {id} out for good, so that the other two can restart without it.\n\
             If one of their disks is old or empty, commits that only it and voter {id} held are lost.\n\
             Until `replace-voter` fills the seat, the loss of either stops the world.\n\
             To go ahead, add --accept-risk."
        );
        let (fleet, body) = (self.target.fleet()?, json!({ "id": id }));
        let answer = fleet
            .voter_other_than(id)?
            .change("/v1/admin/remove-voter", &body, "primary");
        outcome::of(answer, SEE_STATUS)?;
        show_done(format_args!(
            "voter {id} is shut out; fill its seat soon with `worldkeep replace-voter {id} NEW ADDRESS`"
        ))
    }
}
