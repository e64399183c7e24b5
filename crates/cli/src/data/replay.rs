//! A copy of a world that goes through its past one record at a time, from the voters or a backup.

use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use worldkeep_backup::archive::Archive;
use worldkeep_backup::{BackupError, Gap, Point, Reader};
use worldkeep_cluster::{DurableBatch, Restore as ImageStep};
use worldkeep_node::{LogTail, TailItem};
use worldkeep_schema::{Timestamp, WorldId};
use worldkeep_state::{Applied, Cause, ImageLoader, World};

use crate::archive::place;
use crate::backup::{follow, next_item};
use crate::files::{self, Origin};
use crate::node::load_config;
use crate::target::NodeFile;

const POLL_PERIOD: Duration = Duration::from_millis(50);

#[derive(Args)]
#[command(next_help_heading = "Where to read")]
pub struct Source {
    #[command(flatten)]
    node_file: NodeFile,
    /// Read this backup or archive instead of a running world; - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    backup: Option<PathBuf>,
}

pub enum WorldReplay {
    Live(Box<Live>),
    Backup(Box<Reader<BufReader<Box<dyn Read>>>>, Origin),
}

pub enum Replayed {
    /// [`WorldReplay::applied`] describes it.
    Record,
    /// The copy has jumped to a later image.
    Gap(Gap),
    /// It has all that was confirmed before it started, or all that the file holds, and no more yet.
    Current,
    /// The backup has ended for good.
    End,
}

pub struct Live {
    tail: LogTail,
    world_id: WorldId,
    world: World,
    applied: Applied,
    loading: Option<ImageLoader>,
    /// With how many of its bytes have been applied.
    batch: Option<(DurableBatch, usize)>,
    is_caught_up: bool,
}

impl Source {
    /// Starts no later than `start`, if the past reaches that far.
    pub fn open(&self, start: Point, is_following: bool) -> Result<WorldReplay> {
        match &self.backup {
            Some(path) => WorldReplay::of_backup(path, start, is_following),
            None => WorldReplay::of_world(&self.node_file.path()?, start != Point::End),
        }
    }

    pub fn is_live(&self) -> bool {
        self.backup.is_none()
    }

    /// The issuers of the OpenID Connect providers that the world trusts. A backup does not have them.
    pub fn providers(&self) -> Result<Option<Vec<String>>> {
        if !self.is_live() {
            return Ok(None);
        }
        let providers = load_config(&self.node_file.path()?)?.sign_in.oidc;
        Ok(Some(providers.into_iter().map(|it| it.issuer).collect()))
    }

    pub fn archive(&self) -> Result<Option<Archive>> {
        let open = |path: &Path| {
            place::open(path).with_context(|| format!("cannot read {}", path.display()))
        };
        (self
            .backup
            .as_deref()
            .filter(|it| place::is_archive(it))
            .map(open))
        .transpose()
    }
}

impl WorldReplay {
    pub fn of_backup(path: &Path, start: Point, is_following: bool) -> Result<WorldReplay> {
        let open = || -> Result<WorldReplay> {
            let (input, origin) = files::open_backup(path, start, is_following)?;
            let reader = Reader::new(BufReader::new(input))?;
            Ok(WorldReplay::Backup(Box::new(reader), origin))
        };
        open().with_context(|| format!("cannot read {}", files::input_name(path)))
    }

    pub fn of_world(config: &Path, is_past_wanted: bool) -> Result<WorldReplay> {
        let mut tail = follow(config, is_past_wanted)?;
        tail.catch_up();
        let mut live = Box::new(Live {
            tail,
            world_id: WorldId([0; 16]),
            world: World::new(),
            applied: Applied::default(),
            loading: None,
            batch: None,
            is_caught_up: false,
        });
        loop {
            if let Some(TailItem::Image(step)) = live.hear()?
                && let Some(world) = live.load(step)?
            {
                live.world = world;
                return Ok(WorldReplay::Live(live));
            }
        }
    }

    pub fn world_id(&self) -> WorldId {
        match self {
            WorldReplay::Live(live) => live.world_id,
            WorldReplay::Backup(reader, _) => reader.world_id(),
        }
    }

    pub fn world(&self) -> &World {
        match self {
            WorldReplay::Live(live) => &live.world,
            WorldReplay::Backup(reader, _) => reader.world(),
        }
    }

    pub fn applied(&self) -> &Applied {
        match self {
            WorldReplay::Live(live) => &live.applied,
            WorldReplay::Backup(reader, _) => reader.applied(),
        }
    }

    /// A backup has all that was confirmed until this time. A running world has no such end.
    pub fn covered_until(&self) -> Option<Timestamp> {
        let WorldReplay::Backup(reader, _) = self else {
            return None;
        };
        reader.covered_until().max(Some(reader.world().time()))
    }

    /// Returns false for a backup, which cannot be [asked](LogTail::ask_for_record).
    pub fn ask_for_record(&mut self) -> bool {
        let WorldReplay::Live(live) = self else {
            return false;
        };
        live.tail.ask_for_record();
        true
    }

    /// Whether it is of a backup whose recorder has gone without marking its end. One more step may
    /// still find what that wrote last.
    pub fn is_abandoned(&self) -> bool {
        matches!(self, WorldReplay::Backup(reader, origin) if !reader.is_finished() && !origin.may_grow())
    }

    /// If so, a step waits for the next record, and is never [`Replayed::Current`].
    pub fn is_piped(&self) -> bool {
        matches!(self, WorldReplay::Backup(_, origin) if origin.is_pipe())
    }

    /// Reads the rest of a pipe.
    pub fn finish(&self) -> Result<()> {
        match self {
            WorldReplay::Backup(_, origin) => Ok(origin.finish_reading()?),
            WorldReplay::Live(_) => Ok(()),
        }
    }

    pub fn step(&mut self) -> Result<Replayed> {
        self.step_with(|_| {})
    }

    /// If the step is a publish, `before_publish` is first given the world as it was.
    pub fn step_with(&mut self, before_publish: impl FnOnce(&World)) -> Result<Replayed> {
        let look = |world: &World, record: &[u8]| {
            if world.has_staged() && matches!(world.next_cause(record), Ok(Cause::Publish { .. })) {
                before_publish(world);
            }
        };
        let (reader, origin) = match self {
            WorldReplay::Live(live) => return live.step(look),
            WorldReplay::Backup(reader, origin) => (reader, origin),
        };
        Ok(match reader.advance_after(look) {
            Ok(true) => Replayed::Record,
            Ok(false) if reader.is_finished() => Replayed::End,
            Ok(false) if origin.is_pipe() => {
                bail!(
                    "the backup was cut short after offset {}",
                    reader.world().offset()
                )
            }
            Ok(false) => {
                std::thread::sleep(POLL_PERIOD);
                Replayed::Current
            }
            Err(BackupError::Gap(gap)) => Replayed::Gap(gap),
            Err(error) => return Err(error.into()),
        })
    }
}

impl Live {
    fn step(&mut self, look: impl FnOnce(&World, &[u8])) -> Result<Replayed> {
        loop {
            if let Some((batch, done)) = &mut self.batch
                && let rest @ [_, ..] = &batch.records()[*done..]
            {
                look(&self.world, rest);
                let mut records = worldkeep_schema::Reader::new(rest);
                self.world.apply_next(&mut records, &mut self.applied)?;
                *done += rest.len() - records.rest().len();
                return Ok(Replayed::Record);
            }
            if self.batch.take().is_some() && self.is_caught_up {
                return Ok(Replayed::Current);
            }
            match self.hear()? {
                Some(TailItem::Batch(batch)) => self.batch = Some((batch, 0)),
                Some(TailItem::Image(step)) => {
                    if let Some(world) = self.load(step)? {
                        let old = std::mem::replace(&mut self.world, world);
                        if let Some(gap) = Gap::between(&old, &self.world)? {
                            return Ok(Replayed::Gap(gap));
                        }
                    }
                }
                Some(TailItem::CaughtUp) | None => {
                    self.is_caught_up = true;
                    return Ok(Replayed::Current);
                }
            }
        }
    }

    /// `None` only once it has caught up.
    fn hear(&mut self) -> Result<Option<TailItem>> {
        loop {
            let item = next_item(&mut self.tail, POLL_PERIOD)?;
            if item.is_some() || self.is_caught_up {
                return Ok(item);
            }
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
