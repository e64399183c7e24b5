//! `worldkeep backup` and `worldkeep restore`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use worldkeep_backup::Recorder;
use worldkeep_cluster::Restore as ImageStep;
use worldkeep_config::Log;
use worldkeep_node::{Followed, Follower};
use worldkeep_schema::{Offset, write_bytes};

use crate::node::{load_config, start_logging};
use crate::target::Target;
use crate::terminal::{progress, stop_flag};

const FLUSH_PERIOD: Duration = Duration::from_millis(50);
const SYNC_PERIOD: Duration = Duration::from_secs(1);
/// After a signal, batches that are already on their way are still recorded for this long.
const LAST_BATCHES: Duration = Duration::from_millis(300);
/// How long a backup that has nothing yet waits for the cluster.
const SILENCE_MAX: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Backup {
    /// The file to create
    file: PathBuf,
    /// Any node's TOML file, for the keys and the voters' addresses
    #[arg(
        long,
        value_name = "FILE",
        default_value = ".worldkeep/voter1/node.toml"
    )]
    config: PathBuf,
    /// Go on recording every commit until Ctrl-C, so that any offset can be restored
    #[arg(long)]
    follow: bool,
}

struct Recording {
    recorder: Recorder,
    has_image: bool,
    caught_up: bool,
    bytes: usize,
    heard_at: Instant,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let config = load_config(&self.config).context("--config must name a node's file")?;
        start_logging(&Log {
            level: "warn".to_owned(),
            ..Log::default()
        });
        let (stop, mut follower) = (stop_flag()?, worldkeep_node::follow(&config)?);
        let recorder = Recorder::create(&self.file)
            .with_context(|| format!("cannot create {}", self.file.display()))?;
        let mut recording = Recording {
            recorder,
            has_image: false,
            caught_up: false,
            bytes: 0,
            heard_at: Instant::now(),
        };
        if let Err(error) = self.record(&mut follower, &mut recording, &stop) {
            // A file with no complete image would only be mistaken for a backup.
            if recording.has_image {
                _ = recording.recorder.sync();
            } else {
                _ = std::fs::remove_file(&self.file);
            }
            return Err(error);
        }
        recording.recorder.finish()?;
        progress(&format!(
            "wrote {:.1} MiB to {}",
            mebibytes(recording.bytes),
            self.file.display()
        ));
        Ok(())
    }

    fn record(
        &self,
        follower: &mut Follower,
        recording: &mut Recording,
        stop: &AtomicBool,
    ) -> Result<()> {
        let mut synced_at = Instant::now();
        while !stop.load(Ordering::Relaxed) && (self.follow || !recording.caught_up) {
            recording.take_for(FLUSH_PERIOD, follower)?;
            if synced_at.elapsed() >= SYNC_PERIOD {
                recording.recorder.sync()?;
                recording.report(follower)?;
                synced_at = Instant::now();
            }
        }
        ensure!(recording.has_image, "stopped before the image was complete");
        if self.follow {
            recording.take_for(LAST_BATCHES, follower)?;
        }
        Ok(())
    }
}

impl Recording {
    fn take_for(&mut self, period: Duration, follower: &mut Follower) -> Result<()> {
        let end = Instant::now() + period;
        while let Some(left) = end.checked_duration_since(Instant::now())
            && let Some(followed) = follower.next(left)?
        {
            self.take(followed).context("cannot write the backup")?;
        }
        self.recorder.flush().context("cannot write the backup")
    }

    fn take(&mut self, followed: Followed) -> std::io::Result<()> {
        self.heard_at = Instant::now();
        match followed {
            Followed::Image(ImageStep::Begin { world }) => self.recorder.begin_image(world)?,
            Followed::Image(ImageStep::Chunk(chunk)) => {
                self.bytes += chunk.len();
                self.recorder.chunk(&chunk)?;
            }
            Followed::Image(ImageStep::End) => {
                self.recorder.sync()?;
                self.has_image = true;
                show!(
                    "image complete at offset {}",
                    self.recorder.image_offset().unwrap_or_default()
                );
            }
            Followed::Batch(batch) => {
                self.bytes += batch.records().len();
                self.recorder.records(batch.records())?;
            }
            Followed::CaughtUp => self.caught_up = true,
        }
        Ok(())
    }

    fn report(&self, follower: &Follower) -> Result<()> {
        if self.caught_up {
            return Ok(());
        }
        let obstacle = follower.waiting_for().unwrap_or_default();
        if self.heard_at.elapsed() > SILENCE_MAX {
            bail!(
                "nothing came from the cluster for {} s: {obstacle}",
                SILENCE_MAX.as_secs()
            );
        }
        progress(&format!(
            "{:.1} MiB so far; {obstacle}",
            mebibytes(self.bytes)
        ));
        Ok(())
    }
}

fn mebibytes(bytes: usize) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

#[derive(Args)]
pub struct Restore {
    /// A file from `worldkeep backup`
    file: PathBuf,
    /// Restore the world as it was just after this commit [default: the backup's last]
    #[arg(long)]
    offset: Option<u64>,
    /// Only read and verify the backup
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let name = self.file.display();
        let file = File::open(&self.file).with_context(|| format!("cannot read {name}"))?;
        let fleet = (!self.check).then(|| self.target.fleet()).transpose()?;
        progress(&format!("reading {name}"));
        let restored = worldkeep_backup::restore(BufReader::new(file), self.offset.map(Offset))
            .context(name.to_string())?;
        if restored.ended_early {
            progress(
                "warning: the file has no end mark, so it is still being written, or was cut short",
            );
        }
        let summary = format!(
            "offset {}, {} rows, checksum {:016x}",
            restored.offset, restored.rows, restored.checksum
        );
        let Some(fleet) = fleet else {
            show!("world {} is intact at {summary}", restored.source);
            return Ok(());
        };
        let mut image = Vec::new();
        restored
            .image
            .into_iter()
            .for_each(|chunk| write_bytes(&mut image, &chunk));
        // Every node that loads the image checks its checksum before it serves.
        let status = fleet
            .found(&image, &mut progress)
            .context("a restore needs three running voters with empty data directories")?;
        show!(
            "restored as world {} at {summary}",
            status.world.unwrap_or_default()
        );
        Ok(())
    }
}
