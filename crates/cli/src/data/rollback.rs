//! `worldkeep rollback`: publishes the module that ran before this one, which it finds in the log.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::Value;
use worldkeep_backup::Point;
use worldkeep_logic::migration::last_publish;
use worldkeep_schema::{Offset, Timestamp, statements};
use worldkeep_state::Module;

use super::replay::{Replayed, WorldReplay};
use crate::requests::Publishing;
use crate::target::{NodeFile, ready_node};
use crate::terminal::progress;

#[derive(Args)]
pub struct Rollback {
    #[command(flatten)]
    node_file: NodeFile,
    /// A backup or an archive that covers the publish, in case the voters' logs no longer do
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    #[command(flatten)]
    publishing: Publishing,
}

/// A publish that changed the module.
struct Replacement {
    old: Module,
    offset: Offset,
    time: Timestamp,
}

impl Rollback {
    pub fn run(mut self) -> Result<()> {
        self.publishing.consent.state(statements::PREVIOUS_MODULE);
        let config = self.node_file.path_for(&self.publishing.target)?;
        let node = ready_node(self.publishing.target.fleet()?)?;
        progress("looking for the last publish in the voters' log");
        let mut live = WorldReplay::of_world(&config, true)?;
        ensure!(
            node.get::<Value>("/health")?["world"] == live.world_id().to_string(),
            "{} is a node of another world than {}",
            config.display(),
            node.url()
        );
        let log_start = live.world().offset();
        let mut found = last_replacement(&mut live)?;
        let current = live.world().module().context("the world has no module")?;
        let (current, world_id) = (current.digest(), live.world_id());
        let publish = last_publish(live.world());
        let oldest_missing = "the voters' logs hold no publish that replaced a module; \
            give --backup, or publish the earlier module's file";
        drop(live);
        if let (None, Some(path)) = (&found, &self.backup) {
            let mut backup = WorldReplay::of_backup(path, Point::Offset(Offset(0)), false)?;
            found = last_replacement(&mut backup)?;
            // The running module may have been published more than once, after different ones.
            let end = backup.world();
            let misses_nothing = publish.is_some() && publish == last_publish(end)
                || backup.world_id() == world_id && end.offset() >= log_start;
            ensure!(
                misses_nothing && end.module().is_some_and(|it| it.digest() == current),
                "the backup may not hold the world's last publish; \
                 give a later one, or publish the earlier module's file"
            );
            ensure!(
                found.is_some(),
                "neither the voters' logs nor the backup hold the running module's publish"
            );
        }
        let Replacement {
            old, offset, time, ..
        } = found.context(oldest_missing)?;
        let time = worldkeep_backup::utc(time);
        progress(&format!(
            "going back to the module that was replaced at offset {offset}, at {time}"
        ));
        let advice = format!(
            "repeat it only if a dry run still names offset {offset}: a second rollback would undo it"
        );
        let after = Some(publish.unwrap_or(0));
        self.publishing.send(&node, old.bytes(), after, &advice)
    }
}

fn last_replacement(replay: &mut WorldReplay) -> Result<Option<Replacement>> {
    let (mut running, mut found) = (replay.world().module().cloned(), None);
    loop {
        match replay.step()? {
            Replayed::Record if replay.applied().published.is_some() => {
                let world = replay.world();
                let new = world.module().expect("it was just published");
                if let Some(old) = running.replace(new.clone())
                    && old.digest() != new.digest()
                {
                    let (offset, time) = (world.offset(), world.time());
                    found = Some(Replacement { old, offset, time });
                }
            }
            Replayed::Record => {}
            // Any number of publishes may lie in it.
            Replayed::Gap(_) => (running, found) = (replay.world().module().cloned(), None),
            Replayed::Current | Replayed::End => return Ok(found),
        }
    }
}
