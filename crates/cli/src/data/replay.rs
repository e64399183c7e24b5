//! A copy of a world that goes through its past one record at a time, from the voters or a backup.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use worldkeep_backup::{BackupError, Gap, Reader};
use worldkeep_cluster::{DurableBatch, Restore as ImageStep};
use worldkeep_node::{Followed, Follower};
use worldkeep_schema::WorldId;
use worldkeep_state::{Applied, ImageLoader, World};

use crate::backup::{SILENCE_MAX, follow};
use crate::target::NodeFile;

const POLL_PERIOD: Duration = Duration::from_millis(50);

#[derive(Args)]
#[command(next_help_heading = "Where to read")]
pub struct Source {
    #[command(flatten)]
    node_file: NodeFile,
    /// Read this backup instead of a running world
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    backup: Option<PathBuf>,
}

pub enum Replay {
    Live(Box<Live>),
    Backup(Box<Reader<BufReader<File>>>),
}

pub enum Step {
    /// [`Replay::applied`] describes it.
    Record,
    /// The copy has jumped to a later image.
    Gap(Gap),
    /// It has all that was confirmed before it started, or all that the file holds, and no more yet.
    Current,
    /// The backup has ended for good.
    End,
}

pub struct Live {
    follower: Follower,
    world_id: WorldId,
    world: World,
    applied: Applied,
    loading: Option<ImageLoader>,
    /// With how many of its bytes have been applied.
    batch: Option<(DurableBatch, usize)>,
    is_caught_up: bool,
}

impl Source {
    /// Starts at the oldest offset there is, or if `is_past_wanted` is false, at any.
    pub fn open(&self, is_past_wanted: bool) -> Result<Replay> {
        match &self.backup {
            Some(path) => Replay::of_backup(path),
            None => Replay::of_world(&self.node_file.path()?, is_past_wanted),
        }
    }
}

impl Replay {
    pub fn of_backup(path: &Path) -> Result<Replay> {
        let file = File::open(path).map_err(BackupError::from);
        let reader = file.and_then(|file| Reader::new(BufReader::new(file)));
        let reader = reader.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Replay::Backup(Box::new(reader)))
    }

    pub fn of_world(config: &Path, is_past_wanted: bool) -> Result<Replay> {
        let mut follower = follow(config, is_past_wanted)?;
        follower.catch_up();
        let mut live = Box::new(Live {
            follower,
            world_id: WorldId([0; 16]),
            world: World::new(),
            applied: Applied::default(),
            loading: None,
            batch: None,
            is_caught_up: false,
        });
        loop {
            if let Some(Followed::Image(step)) = live.hear()?
                && let Some(world) = live.load(step)?
            {
                live.world = world;
                return Ok(Replay::Live(live));
            }
        }
    }

    pub fn world_id(&self) -> WorldId {
        match self {
            Replay::Live(live) => live.world_id,
            Replay::Backup(reader) => reader.world_id(),
        }
    }

    pub fn world(&self) -> &World {
        match self {
            Replay::Live(live) => &live.world,
            Replay::Backup(reader) => reader.world(),
        }
    }

    pub fn applied(&self) -> &Applied {
        match self {
            Replay::Live(live) => &live.applied,
            Replay::Backup(reader) => reader.applied(),
        }
    }

    pub fn step(&mut self) -> Result<Step> {
        let reader = match self {
            Replay::Live(live) => return live.step(),
            Replay::Backup(reader) => reader,
        };
        Ok(match reader.advance() {
            Ok(true) => Step::Record,
            Ok(false) if reader.is_finished() => Step::End,
            Ok(false) => {
                std::thread::sleep(POLL_PERIOD);
                Step::Current
            }
            Err(BackupError::Gap(gap)) => Step::Gap(gap),
            Err(error) => return Err(error.into()),
        })
    }
}

impl Live {
    fn step(&mut self) -> Result<Step> {
        loop {
            if let Some((batch, done)) = &mut self.batch
                && let rest @ [_, ..] = &batch.records()[*done..]
            {
                let mut records = worldkeep_schema::Reader::new(rest);
                self.world.apply_next(&mut records, &mut self.applied)?;
                *done += rest.len() - records.rest().len();
                return Ok(Step::Record);
            }
            if self.batch.take().is_some() && self.is_caught_up {
                return Ok(Step::Current);
            }
            match self.hear()? {
                Some(Followed::Batch(batch)) => self.batch = Some((batch, 0)),
                Some(Followed::Image(step)) => {
                    if let Some(world) = self.load(step)? {
                        let old = std::mem::replace(&mut self.world, world);
                        if let Some(gap) = Gap::between(&old, &self.world)? {
                            return Ok(Step::Gap(gap));
                        }
                    }
                }
                Some(Followed::CaughtUp) | None => {
                    self.is_caught_up = true;
                    return Ok(Step::Current);
                }
            }
        }
    }

    /// `None` only once it has caught up.
    fn hear(&mut self) -> Result<Option<Followed>> {
        let start = Instant::now();
        loop {
            let followed = self.follower.next(POLL_PERIOD)?;
            if followed.is_some() || self.is_caught_up {
                return Ok(followed);
            }
            ensure!(
                start.elapsed() < SILENCE_MAX,
                "nothing came from the cluster for {} s, while waiting for {}",
                SILENCE_MAX.as_secs(),
                self.follower.waiting_for().unwrap_or("its log".into())
            );
        }
    }

    /// Returns the world once its image is complete.
    fn load(&mut self, step: ImageStep) -> Result<Option<World>> {
        const BEGUN: &str = "an image was begun";
        match step {
            ImageStep::Begin { world } => {
                (self.world_id, self.loading) = (world, Some(ImageLoader::new()))
            }
            ImageStep::Chunk(chunk) => self.loading.as_mut().expect(BEGUN).push(&chunk)?,
            ImageStep::End => return Ok(Some(self.loading.take().expect(BEGUN).finish()?)),
        }
        Ok(None)
    }
}
