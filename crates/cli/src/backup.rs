//! `worldkeep backup`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use worldkeep_backup::{BackupError, Recorder, Recording};
use worldkeep_cluster::Restore as ImageStep;
use worldkeep_config::{Log, NodeConfig};
use worldkeep_node::{LogTail, TailItem};

use crate::node::{load_config, start_logging};
use crate::target::NodeFile;
use crate::terminal::{progress, stop_flag};
use crate::{files, s3};

const FLUSH_PERIOD: Duration = Duration::from_millis(50);
const SYNC_PERIOD: Duration = Duration::from_secs(1);
/// How long a command that must catch up waits without getting nearer.
pub const STALL_MAX: Duration = Duration::from_secs(30);
/// How long a command waits for a [later record](LogTail::ask_for_record). A world without a primary makes none.
pub const RECORD_WAIT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Backup {
    /// The file to create, s3://BUCKET/KEY, a pipe, or - for standard output
    file: PathBuf,
    #[command(flatten)]
    node_file: NodeFile,
    // Off by default, since the command then never ends and its file keeps growing. Use it only where a stream
    // is needed, as for an audit or a pipe. Otherwise an archive does better. See journal/archive.md.
    /// Go on recording every commit until Ctrl-C; unlike `worldkeep archive`, this cannot be resumed
    #[arg(long)]
    follow: bool,
    // Off by default, since a backup should not hold rows that were erased. Use it just after an accident.
    // How much history it gains depends on the load, and was not measured. See journal/backup-ends.md.
    /// Start as far back as the voters' disks go, erased rows included, to undo an accident
    #[arg(long)]
    keep_history: bool,
}

/// A backup that is being taken.
struct Transfer {
    tail: LogTail,
    recording: Recording,
    keep_history: bool,
    is_on_standard_output: bool,
    is_caught_up: bool,
    bytes: usize,
    synced_at: Instant,
}

/// For a command that joins the cluster of the node whose file this is.
pub fn follower_config(config: &Path) -> Result<NodeConfig> {
    let config = load_config(config).context("--config must name a node's file")?;
    start_logging(&Log {
        level: "warn".to_owned(),
        ..Log::default()
    })?;
    Ok(config)
}

/// Follows the world of the node whose file this is.
pub fn follow(config: &Path, is_past_wanted: bool) -> Result<LogTail> {
    let mut tail = worldkeep_node::follow(&follower_config(config)?)?;
    if is_past_wanted {
        tail.want_past();
    }
    Ok(tail)
}

/// Like [`LogTail::next`], but it fails once catching up has stalled.
pub fn next_item(tail: &mut LogTail, patience: Duration) -> Result<Option<TailItem>> {
    ensure!(
        tail.stalled_for() < STALL_MAX,
        "got no nearer to catching up for {} s, while waiting for {}",
        STALL_MAX.as_secs(),
        obstacle(tail)
    );
    Ok(tail.next(patience)?)
}

pub fn obstacle(tail: &LogTail) -> String {
    let usual = "the log, as far as the voters say that it reaches";
    tail.waiting_for().unwrap_or(usual.to_owned())
}

/// A pipe takes the last bytes whether or not anyone will read them.
fn wait_until_read(output: &File, stop: Option<&AtomicBool>) -> Result<()> {
    let mut report_at = Some(Instant::now() + SYNC_PERIOD);
    while worldkeep_system::has_unread_bytes(output)? {
        let is_stopped = stop.is_some_and(|stop| stop.load(Ordering::Relaxed));
        ensure!(!is_stopped, "stopped while waiting for that");
        if report_at.take_if(|at| *at < Instant::now()).is_some() {
            progress("waiting for the pipe's reader to take the last bytes");
        }
        std::thread::sleep(FLUSH_PERIOD);
    }
    Ok(())
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let is_on_standard_output = files::is_standard_output(&self.file);
        let name = match is_on_standard_output {
            true => "standard output".to_owned(),
            false => self.file.display().to_string(),
        };
        let object = s3::Object::named(&self.file).context(name.clone())?;
        ensure!(
            object.is_none() || !self.follow,
            "S3 keeps nothing until a backup ends, so --follow needs a file or a pipe; `worldkeep archive` can use S3"
        );
        let upload = object.map(s3::Object::upload).transpose();
        let (upload, pipe) = (upload.with_context(|| format!("cannot create {name}"))?).unzip();
        // First, so that a FIFO's reader sees an end whatever fails, and Ctrl-C ends the wait for one.
        let stream = pipe.map_or_else(|| files::binary_stream(&self.file), |it| Ok(Some(it)));
        let start = |stream: File| Ok((stream.try_clone()?, Recorder::to_stream(stream)?));
        let stream = stream.and_then(|it| it.map(start).transpose());
        let (output, stream) = (stream.with_context(|| format!("cannot write to {name}"))?).unzip();
        // An upload ends only once its pipe is closed.
        let output = output.filter(|_| upload.is_none());
        let (stop, tail) = (
            stop_flag()?,
            follow(&self.node_file.path()?, self.keep_history)?,
        );
        let recorder = stream
            .map_or_else(|| Recorder::create(&self.file), Ok)
            .with_context(|| format!("cannot create {name}"))?;
        let mut transfer = Transfer {
            tail,
            recording: Recording::new(recorder),
            keep_history: self.keep_history,
            is_on_standard_output,
            is_caught_up: false,
            bytes: 0,
            synced_at: Instant::now(),
        };
        let result = self.record(&mut transfer, &stop);
        let mut recording = transfer.recording;
        let Some(first) = recording.first() else {
            // A file with no complete image would only be mistaken for a backup.
            _ = recording.into_recorder().discard();
            return result;
        };
        if result.is_err() && upload.is_some() {
            return result.with_context(|| format!("nothing was stored as {name}"));
        }
        if result.is_err() {
            _ = recording.recorder().sync();
            return result.with_context(|| {
                format!("{name} may lack the latest commits; `restore --check` shows what it holds")
            });
        }
        let (last, gap) = (
            recording.world().offset(),
            recording.gaps().first().copied(),
        );
        recording
            .into_recorder()
            .finish()
            .context("cannot write the backup")?;
        if let Some(output) = output {
            // A followed backup has had its first signal, and the second ends the process.
            wait_until_read(&output, (!self.follow).then_some(&stop))
                .with_context(|| format!("the end of the backup was not read from {name}"))?;
        }
        (upload.map_or(Ok(()), s3::Upload::finish)).context("cannot store the backup")?;
        if let Some(gap) = gap {
            bail!(
                "{name} restores to its end, at offset {last}, but it fell behind the voters, so {gap}"
            );
        }
        progress(&match first == last {
            true => format!("{name} holds the world at offset {last}"),
            false => format!("{name} holds offsets {first} to {last}"),
        });
        Ok(())
    }

    fn record(&self, transfer: &mut Transfer, stop: &AtomicBool) -> Result<()> {
        transfer.catch_up(Some(stop))?;
        if !self.keep_history {
            transfer.start_file().context("cannot write the backup")?;
        }
        if self.follow {
            transfer.tail.want_past();
            while !stop.load(Ordering::Relaxed) {
                transfer.turn()?;
            }
            progress("recording all that was confirmed until now; a second signal gives that up");
            transfer.catch_up(None)?;
        }
        Ok(())
    }
}

impl Transfer {
    /// Takes in all that was confirmed before this call.
    fn catch_up(&mut self, stop: Option<&AtomicBool>) -> Result<()> {
        self.tail.catch_up();
        self.is_caught_up = false;
        while !self.is_caught_up {
            let is_stopped = stop.is_some_and(|stop| stop.load(Ordering::Relaxed));
            ensure!(
                !is_stopped,
                "stopped before it had caught up with the world"
            );
            self.turn()?;
        }
        if let Some(time) = self.tail.asked_at() {
            self.recording.recorder().cover_until(time);
            // A backup that has yet to start has no past to search.
            let end = Instant::now() + RECORD_WAIT;
            while self.recording.first().is_some()
                && self.recording.world().time() <= time
                && Instant::now() < end
            {
                self.tail.ask_for_record();
                self.turn()?;
            }
        }
        Ok(())
    }

    fn turn(&mut self) -> Result<()> {
        let (end, was_caught_up) = (Instant::now() + FLUSH_PERIOD, self.is_caught_up);
        while self.is_caught_up == was_caught_up
            && let Some(left) = end.checked_duration_since(Instant::now())
            && let Some(item) = next_item(&mut self.tail, left)?
        {
            self.take(item).context("cannot record the backup")?;
        }
        let recorder = self.recording.recorder();
        if self.synced_at.elapsed() < SYNC_PERIOD {
            return recorder.flush().context("cannot write the backup");
        }
        recorder.sync().context("cannot write the backup")?;
        self.synced_at = Instant::now();
        if !self.is_caught_up || self.tail.waiting_for().is_some() {
            let mebibytes = self.bytes as f64 / f64::from(1 << 20);
            progress(&format!(
                "{mebibytes:.1} MiB so far; waiting for {}",
                obstacle(&self.tail)
            ));
        }
        Ok(())
    }

    fn take(&mut self, item: TailItem) -> Result<(), BackupError> {
        match item {
            TailItem::Image(ImageStep::Begin { world }) => self.recording.begin_image(world),
            TailItem::Image(ImageStep::Chunk(chunk)) => {
                self.bytes += chunk.len();
                self.recording.chunk(&chunk)?;
            }
            TailItem::Image(ImageStep::End) => {
                if let Some(gap) = self.recording.end_image()? {
                    progress(&format!("warning: this fell behind the voters, so {gap}"));
                }
                if self.keep_history && self.recording.first().is_none() {
                    self.start_file()?;
                }
            }
            TailItem::Batch(batch) => {
                self.bytes += batch.records().len();
                self.recording.records(batch.records())?;
            }
            TailItem::CaughtUp => self.is_caught_up = true,
        }
        Ok(())
    }

    fn start_file(&mut self) -> Result<(), BackupError> {
        self.recording.start_file()?;
        let line = format!(
            "image complete at offset {}",
            self.recording.world().offset()
        );
        match self.is_on_standard_output {
            true => progress(&line),
            false => show!("{line}"),
        }
        Ok(())
    }
}
