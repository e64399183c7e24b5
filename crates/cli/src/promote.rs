//! `worldkeep promote`: a new world from the copies, for when the voters' region is lost.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{Api, ApiError, Fleet, Role, Status};
use worldkeep_backup::utc;
use worldkeep_schema::Timestamp;

use crate::outcome::{self, SEE_STATUS};
use crate::target::Target;
use crate::terminal::progress;

/// The nodes of a lost region do not even refuse a connection.
const LOOK_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A copy takes a voter to be gone a little sooner than this after its last word.
const SILENCE: Duration = Duration::from_secs(3);
/// The command gives up once nothing has changed for this long.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Promote {
    /// The one or three copies that become the voters [default: all that answer]
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    voters: Vec<u32>,
    /// Consent to losing all commits after this offset, which the command shows if it is left out
    #[arg(long, requires = "time")]
    offset: Option<u64>,
    /// The time that it shows with the offset
    #[arg(long, requires = "offset")]
    time: Option<jiff::Timestamp>,
    /// State that no old voter runs or will start, since both worlds could confirm calls
    #[arg(long)]
    old_region_stopped: bool,
    #[command(flatten)]
    target: Target,
}

struct Copy {
    id: u32,
    node: Api,
    status: Status,
}

impl Promote {
    pub fn run(self) -> Result<()> {
        let mut copies = find_copies(&self.target.fleet()?)?;
        copies.iter_mut().try_for_each(Copy::wait_for_silence)?;
        let voters = self.choose_voters(&copies)?;
        let rank = |it: &&mut Copy| {
            let Status {
                log_end, disk_low, ..
            } = it.status;
            (
                log_end,
                voters.contains(&it.id),
                !it.lacks_memory(),
                !disk_low,
            )
        };
        let best = copies.iter_mut().max_by_key(rank).expect("there is a copy");
        best.wait_until_applied()?;
        let best = best.id;
        let best = copies
            .iter()
            .find(|it| it.id == best)
            .expect("it is one of them");
        let (offset, time) = (best.status.offset, best.status.time);
        ensure!(
            voters.contains(&best.id),
            "nothing was changed: copy {} goes further than those named, to offset {offset}; name it too, or stop it",
            best.id
        );
        if let Some(small) = (copies.iter()).find(|it| voters.contains(&it.id) && it.lacks_memory())
        {
            bail!(
                "nothing was changed: copy {} is waiting for {}",
                small.id,
                small.status.awaited()
            );
        }
        let named = (self.offset).zip(self.time.map(jiff::Timestamp::as_microsecond));
        if named != Some((offset, time)) || !self.old_region_stopped {
            bail!(plan(
                best,
                &copies,
                &voters,
                named.is_some_and(|it| it != (offset, time))
            ));
        }
        let consent =
            json!({ "voters": voters, "offset": offset, "time": time, "old_region_stopped": true });
        let world = best.promote(&consent)?;
        for copy in copies.iter().filter(|it| voters.contains(&it.id)) {
            copy.wait_until_serving(&world)?;
        }
        outcome::show_done(format_args!(
            "promoted to world {world} at offset {offset}, as of {}\n\
             Now list its voters in each node's file, and begin a new archive.",
            utc(Timestamp(time))
        ))?;
        match voters.len() {
            1 => outcome::show_done(Status::ONE_VOTER),
            _ => Ok(()),
        }
    }

    fn choose_voters(&self, copies: &[Copy]) -> Result<Vec<u32>> {
        let answering = Vec::from_iter(copies.iter().map(|it| it.id));
        if let Some(missing) = self.voters.iter().find(|id| !answering.contains(id)) {
            bail!("nothing was changed: copy {missing} is not among the copies that answer");
        }
        let mut voters = answering.clone();
        voters.retain(|id| self.voters.is_empty() || self.voters.contains(id));
        ensure!(
            matches!(voters.len(), 1 | 3),
            "a world has three voters or one, so choose among the copies {} with --voters",
            list(&answering, ", ")
        );
        Ok(voters)
    }
}

/// Those that hold a world, in the order of their numbers.
fn find_copies(fleet: &Fleet) -> Result<Vec<Copy>> {
    let mut statuses = fleet.ask_all(|node| node.with_timeout(LOOK_TIMEOUT).status());
    fleet.check_one_world(&statuses)?;
    if !statuses.is_empty() && statuses.iter().all(Result::is_err) {
        statuses.swap_remove(0)?;
    }
    let mut copies = Vec::new();
    for (node, status) in fleet.nodes.iter().cloned().zip(statuses) {
        let with_world = status.ok().filter(|it| it.world.is_some());
        if let Some((id, status)) = with_world.and_then(|it| Some((it.id?, it))) {
            ensure!(
                status.role == Role::Copy,
                "nothing was changed: voter {id} is running; if its world is lost, stop it first"
            );
            // Its log may be the longest, though the world had given that history up.
            if let Some(awaited) =
                (status.waiting_for.as_ref()).filter(|it| it.starts_with("an operator"))
            {
                bail!("nothing was changed: copy {id} is waiting for {awaited}");
            }
            copies.push(Copy { id, node, status });
        }
    }
    copies.sort_by_key(|it| it.id);
    copies.dedup_by_key(|it| it.id);
    ensure!(
        !copies.is_empty(),
        "none of the nodes that answer is a copy that holds a world"
    );
    Ok(copies)
}

impl Copy {
    fn lacks_memory(&self) -> bool {
        self.status.awaited().contains("more memory")
    }

    /// The copy that is promoted checks this too, but only for those that it can reach.
    fn wait_for_silence(&mut self) -> Result<()> {
        let (id, start) = (self.id, Instant::now());
        keep_trying(|| {
            let waited = start.elapsed();
            self.status = self.node.status()?;
            if let Some(primary) = self.status.primary {
                bail!("copy {id} still follows voter {primary}, so its world is not lost");
            }
            let heard = self.last_heard().filter(|(_, ago)| *ago < SILENCE);
            let Some((voter, _)) = heard else {
                return Ok(None);
            };
            ensure!(
                waited < 2 * SILENCE,
                "copy {id} still hears voter {voter}; if its world is lost, stop it first"
            );
            Ok(Some(format!("copy {id} has just heard voter {voter}")))
        })
        .context("nothing was changed")
    }

    /// The voter or spare that it heard last, and how long ago.
    fn last_heard(&self) -> Option<(u32, Duration)> {
        let all = self.status.voters.iter().chain(&self.status.spares);
        let heard = all.filter(|it| it.boot.is_some());
        (heard
            .filter_map(|it| Some((it.id, Duration::try_from_secs_f64(it.silent_seconds?).ok()?))))
        .min_by_key(|(_, ago)| *ago)
    }

    /// Only then is its offset that of its log's end.
    fn wait_until_applied(&mut self) -> Result<()> {
        let id = self.id;
        keep_trying(|| {
            let is_applied = self.status.log_applied == self.status.log_end;
            let before = std::mem::replace(&mut self.status, self.node.status()?);
            ensure!(
                !self.lacks_memory(),
                "copy {id} has the longest log, but is waiting for {}",
                self.status.awaited()
            );
            let (applied, end) = (self.status.log_applied, self.status.log_end);
            let is_done = is_applied && before.log_end == end;
            Ok((!is_done).then(|| format!("copy {id} has applied entry {applied} of {end}")))
        })
        .context("nothing was changed")
    }

    /// Returns the new world.
    fn promote(&self, consent: &serde_json::Value) -> Result<String> {
        let (mut world, start) = (String::new(), Instant::now());
        keep_trying(
            || match self.node.change("/v1/admin/promote", consent, "world") {
                Err(error @ ApiError::Refused { status: 503, .. }) if !error.may_have_run() => {
                    Ok(Some(format!(
                        "copy {} is still listening for the voters or the other copies, or is saving a checkpoint",
                        self.id
                    )))
                }
                Err(error @ ApiError::Refused { status: 409, .. }) if start.elapsed() < SILENCE => {
                    Ok(Some(error.to_string()))
                }
                answer => {
                    let answer = outcome::of(answer, SEE_STATUS)?;
                    world = answer["world"].as_str().unwrap_or_default().to_owned();
                    Ok(None)
                }
            },
        )?;
        Ok(world)
    }

    fn wait_until_serving(&self, world: &str) -> Result<()> {
        let waited = keep_trying(|| {
            let awaited = match self.node.status() {
                Err(error) => return Ok(Some(format!("voter {}: {error}", self.id))),
                Ok(status) if status.world.as_deref() != Some(world) => {
                    "word of the promotion".into()
                }
                Ok(status) if status.serving && !status.lacks_logic => return Ok(None),
                Ok(status) => status.awaited().to_owned(),
            };
            Ok(Some(format!("voter {} is waiting for {awaited}", self.id)))
        });
        waited.map_err(|error| {
            outcome::in_doubt(format!(
                "promoted to world {world}, which does not serve yet: {error}"
            ))
        })
    }
}

/// Repeats `attempt` until it names no obstacle.
fn keep_trying(mut attempt: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let (mut last, mut moved_at, mut told_at) = (String::new(), Instant::now(), Instant::now());
    while let Some(obstacle) = attempt()? {
        if obstacle != last {
            (last, moved_at) = (obstacle, Instant::now());
        }
        ensure!(moved_at.elapsed() < PATIENCE, "gave up waiting: {last}");
        if told_at.elapsed() >= Duration::from_secs(1) {
            progress(&last);
            told_at = Instant::now();
        }
        std::thread::sleep(POLL_PERIOD);
    }
    Ok(())
}

fn plan(best: &Copy, copies: &[Copy], voters: &[u32], is_misnamed: bool) -> String {
    let (offset, time) = (best.status.offset, utc(Timestamp(best.status.time)));
    let mut lines = vec![format!(
        "{}this makes a new world of copy {}, whose last commit has offset {offset}, as of {time}.",
        if is_misnamed {
            "the consent names another offset or time, since "
        } else {
            ""
        },
        best.id
    )];
    let heard = copies.iter().filter_map(Copy::last_heard);
    lines.extend(
        (heard.map(|(_, ago)| ago.as_secs_f64()).reduce(f64::min))
            .map(|seconds| format!("The copies last heard a voter {seconds:.0} s ago.")),
    );
    let absent =
        (best.status.copies.iter()).filter(|it| copies.iter().all(|copy| copy.id != it.id));
    lines.extend(absent.map(|it| format!("Copy {} does not answer, and may go further.", it.id)));
    lines.extend([
        "All calls that were confirmed after that time are lost. Timers and HTTP requests since then may run again.".to_owned(),
        "The old voters confirm calls until they hear of the new world, so stop them and keep them from starting.".to_owned(),
        format!(
            "To go ahead, add --voters {} --offset {offset} --time {time} --old-region-stopped",
            list(voters, ",")
        ),
    ]);
    lines.join("\n")
}

fn list(ids: &[u32], separator: &str) -> String {
    Vec::from_iter(ids.iter().map(u32::to_string)).join(separator)
}
