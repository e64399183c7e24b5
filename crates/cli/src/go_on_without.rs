//! The operator's word that two voters may go on while the third stays away.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, Status};

use crate::outcome::{self, SEE_STATUS};
use crate::target::Target;

/// The command gives up once what the voters wait for has not changed for this long.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct GoOnWithout {
    /// The number of the voter that is away
    id: u32,
    /// Confirm that neither of the other two has an old or empty disk
    #[arg(long)]
    accept_risk: bool,
    #[command(flatten)]
    target: Target,
}

impl GoOnWithout {
    pub fn run(self) -> Result<()> {
        let id = self.id;
        ensure!(
            self.accept_risk,
            "this lets the other two voters go on without voter {id}, which can come back later.\n\
             If one of their disks is old or empty, commits that only it and voter {id} held are lost.\n\
             To go ahead, add --accept-risk."
        );
        let fleet = self.target.fleet()?;
        let voters = fleet.voter_other_than(id)?.status()?.voters;
        let statuses = fleet.statuses();
        let node_of = |voter| {
            let is_it = |it: &Result<Status, _>| it.as_ref().is_ok_and(|it| it.id == Some(voter));
            let found = statuses.iter().position(is_it).map(|at| &fleet.nodes[at]);
            found.with_context(|| {
                format!("voter {voter} is not among the nodes that answer; nothing was changed")
            })
        };
        let mut others = Vec::from_iter(voters.iter().map(|it| it.id).filter(|it| *it != id));
        if others.len() == voters.len() {
            // In an unfinished change of seats, voters may wait for one that is not listed yet.
            let advice = format!("go-on-without {id} ");
            let asks = |it: &&Status| {
                it.waiting_for
                    .as_ref()
                    .is_some_and(|it| it.contains(&advice))
            };
            others = Vec::from_iter(
                statuses
                    .iter()
                    .flatten()
                    .filter(asks)
                    .filter_map(|it| it.id),
            );
            ensure!(
                !others.is_empty(),
                "voter {id} is not a voter of this world"
            );
        }
        let pair = Result::<Vec<_>>::from_iter(others.into_iter().map(node_of))?;
        for (told, node) in pair.iter().enumerate() {
            let answer = node.change("/v1/admin/go-on-without", &json!({ "id": id }), "primary");
            if let (Err(error), 1..) = (&answer, told) {
                let problem = format!("only one voter was told, so repeat the command: {error}");
                return Err(outcome::in_doubt(problem));
            }
            outcome::of(answer, SEE_STATUS)?;
        }
        wait_until_serving(&pair)?;
        outcome::show_done(format_args!(
            "the world goes on without voter {id}, which joins again when it is started"
        ))
    }
}

fn wait_until_serving(pair: &[&Api]) -> Result<()> {
    let obstacle = |node: &&Api| match node.status() {
        // A node serves for some seconds without a primary, also while it takes a seat.
        Ok(status) if status.serving && status.primary.is_some() => None,
        Ok(status) => Some(status.awaited().to_owned()),
        Err(error) => Some(format!("{}: {error}", node.url())),
    };
    let (mut last, mut moved_at) = (String::new(), Instant::now());
    while let Some(waits) = pair.iter().find_map(obstacle) {
        if waits.starts_with("an operator") || waits == last && moved_at.elapsed() > PATIENCE {
            let problem = format!("both voters were told, but the world waits for {waits}");
            return Err(outcome::in_doubt(problem));
        }
        if waits != last {
            (last, moved_at) = (waits, Instant::now());
        }
        std::thread::sleep(POLL_PERIOD);
    }
    Ok(())
}
