//! `worldkeep archive`. This thread follows the voters and keeps a copy of the world, and another stores.

pub mod place;
mod stored;
mod waits;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use worldkeep_backup::archive::{
    self, ArchiveError, Collector, Job, Keeper, LogPosition, Manifest, Patient, Retention, Sizes,
};
use worldkeep_backup::{BackupError, Gap, utc};
use worldkeep_cluster::{Fatal, Position, Restore as ImageStep};
use worldkeep_node::{LogHold, LogTail, NeededLog, NodeError, TailItem};
use worldkeep_schema::{Offset, Timestamp};

use crate::backup::{RECORD_WAIT, STALL_MAX, follower_config, next_item, obstacle};
use crate::target::NodeFile;
use crate::terminal::{progress, stop_flag};
use stored::Progress;
use waits::Waits;

/// How often it stores what has come. Each time costs two requests to S3.
const STORE_PERIOD: Duration = Duration::from_secs(2);
const UNPROVED_TIME_MAX: Duration = Duration::from_secs(3);
const TURN: Duration = Duration::from_millis(50);
const REPORT_PERIOD: Duration = Duration::from_secs(10);
const DELETION_WARNING_PERIOD: Duration = Duration::from_mins(10);
/// Each may hold 32 MiB.
const JOBS_AHEAD: usize = 2;
/// The voters may be stopped together with the command.
const LAST_HOLD_WAIT: Duration = Duration::from_secs(5);
const UNHELD: &str = "the voters have not confirmed that they keep their log for its next run";
const NEW_PLACE: &str = "keep it, and begin a new archive in another place";

#[derive(Args)]
pub struct Archive {
    /// A folder, or s3://BUCKET/PREFIX/
    place: PathBuf,
    #[command(flatten)]
    node_file: NodeFile,
    // Unset by default, since a service that lost this option must not delete anything.
    /// Delete what is no longer needed to reach back this far [default: keep all]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u32).range(1..))]
    keep_days: Option<u32>,
    // Empty by default, since only the game knows which tables nobody will ask about. See
    // journal/archive.md for what it saves.
    /// Leave busy tables out of the index that `changes` searches; they are still restored
    #[arg(long, value_name = "TABLE,...", value_delimiter = ',')]
    unindexed: Vec<String>,
    /// Serve /metrics for Prometheus at this address, such as 0.0.0.0:7600
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// End once it has all that was confirmed before it began
    #[arg(long)]
    once: bool,
    /// The same, and then write a new image and delete all that is older, with all erased rows
    #[arg(long)]
    erase_past: bool,
    /// Consent to --erase-past
    #[arg(long, requires = "erase_past")]
    allow_data_loss: bool,
    /// Only show what the archive holds
    #[arg(long, conflicts_with_all = ["once", "erase_past", "keep_days", "unindexed", "metrics"])]
    list: bool,
}

impl Archive {
    pub fn run(self) -> Result<()> {
        let name = self.place.display().to_string();
        if self.list || self.erase_past {
            let archive = place::open(&self.place).context(name.clone())?;
            if self.list {
                describe(archive.manifest());
                return Ok(());
            }
            let start = archive.start();
            ensure!(
                self.allow_data_loss,
                "nothing was erased: this would delete the world's whole past from {name}, back to offset {} \
                 and {}; to consent, add --allow-data-loss",
                start.offset,
                utc(start.time)
            );
        }
        let (stop, config) = (stop_flag()?, follower_config(&self.node_file.path()?)?);
        let stored = Progress::default();
        let held = stored.clone();
        let hold = LogHold::start(&config, move || held.lock().needed)?;
        let tail = worldkeep_node::follow(&config)?;
        self.keep(tail, hold, stored, &stop).context(name)
    }

    fn is_brief(&self) -> bool {
        self.once || self.erase_past
    }

    fn open_keeper(
        &self,
        hold: &LogHold,
        stored: &Progress,
        stop: &Arc<AtomicBool>,
    ) -> Result<Keeper> {
        let waits = Waits::watch(self.is_brief(), Arc::clone(stop), stored.clone())?;
        let store = Arc::new(Patient {
            store: place::store_for_writer(&self.place)?,
            patience: Arc::<Waits>::clone(&waits),
        });
        let retention = self.keep_days.map(|days| Retention {
            keep: Duration::from_hours(24 * u64::from(days)),
            time_now: Box::new(hold.clock()),
        });
        let run = u64::from_le_bytes(worldkeep_auth::random_bytes());
        let keeper = Keeper::open(store, Sizes::default(), retention, run, now)?;
        waits.end_start();
        if let Some(fault) = keeper.mended() {
            progress(&format!(
                "warning: {fault}, so it has been written again from its copy"
            ));
        }
        if let all @ [first, ..] = &keeper.unexplained_files()[..]
            && !self.erase_past
        {
            progress(&format!(
                "warning: it keeps {} data files that its manifest does not name, such as `{first}`. If an \
                 erasure was interrupted, run --erase-past again; if the manifests were overwritten, put them \
                 back. Otherwise a killed run has left those files, and you may delete them",
                all.len()
            ));
        }
        stored.begin(keeper.manifest());
        Ok(keeper)
    }

    /// A command that ends at once might otherwise never have been heard.
    fn end_hold(&self, hold: LogHold) -> Result<()> {
        let patience = if self.is_brief() {
            STALL_MAX
        } else {
            LAST_HOLD_WAIT
        };
        if !hold.end(patience).unwrap_or(false) {
            ensure!(!self.is_brief(), "it has stored all, but {UNHELD}");
            progress(&format!("warning: {UNHELD}"));
        }
        Ok(())
    }

    fn keep(
        &self,
        tail: LogTail,
        hold: LogHold,
        stored: Progress,
        stop: &Arc<AtomicBool>,
    ) -> Result<()> {
        let keeper = self.open_keeper(&hold, &stored, stop)?;
        let archive = keeper.archive();
        self.metrics.map(|it| stored.serve(it)).transpose()?;

        let (jobs, taken) = mpsc::sync_channel(JOBS_AHEAD);
        let (sent, done) = (stored.clone(), stored.clone());
        let keeping = std::thread::Builder::new().spawn(move || store_all(keeper, taken, &done))?;
        let send = move |job| {
            sent.lock().jobs_left += 1;
            let covers = sent.lock().next_job_covers.take();
            // The keeper's own error is told instead.
            (jobs.send((job, covers))).map_err(|_| ArchiveError::TakenOver)
        };
        let mut archiving = Archiving {
            collector: Collector::new(send, Sizes::default(), self.unindexed.clone()),
            tail,
            stored,
            gap: None,
            stored_at: Instant::now(),
        };
        let resumed = archive.map_or(Ok(()), |it| archiving.resume(&it));
        let result = resumed.and_then(|()| self.follow(&mut archiving, stop));
        let (gap, stored) = (archiving.gap, archiving.stored);
        archiving.collector.end();
        let keeper = keeping.join().expect("the keeper does not panic")?;
        let manifest = keeper.manifest();
        result.map_err(explain)?;
        self.end_hold(hold)?;
        let (first, last) = (manifest.images[0].at.offset, manifest.end.offset);
        match gap.filter(|it| it.resumes > first) {
            Some(gap) => bail!("it reaches offset {last}, but {}", lacks(gap)),
            None if stored.lock().damage_found_at != Timestamp(0) => bail!(
                "it reaches offset {last}, but has met a damaged file; `restore --check` names any that are left"
            ),
            None => match keeper.deletion_fault() {
                Some(fault) => bail!("it reaches offset {last}, but {fault}"),
                None => progress(&format!("the archive holds offsets {first} to {last}")),
            },
        }
        Ok(())
    }

    fn follow(
        &self,
        archiving: &mut Archiving<impl FnMut(Job) -> archive::Result<()>>,
        stop: &AtomicBool,
    ) -> Result<()> {
        let is_brief = self.is_brief();
        let mut is_first_round = true;
        loop {
            let began = Instant::now();
            let is_stopped = stop.load(Ordering::Relaxed);
            ensure!(
                !(is_stopped && is_brief),
                "stopped before it had caught up with the world"
            );
            if is_stopped {
                ensure!(
                    archiving.collector.has_started(),
                    "stopped before it had an image of the world"
                );
                progress("storing all that was confirmed until now; a second signal gives that up");
                archiving.tail.count_wait_for_past();
            }
            if !archiving.catch_up(is_brief || is_stopped, (!is_stopped).then_some(stop))? {
                continue;
            }
            if !archiving.collector.has_started() {
                progress("storing an image of the world");
                archiving.collector.start()?;
                archiving.tail.wait_for_past();
            }
            archiving.prove_time(is_brief || is_stopped)?;
            archiving.stored.lock().next_job_covers = Some(began);
            // A commit that is under way will bear a time from the last record's on.
            let recorded = archiving.collector.world().time();
            archiving.store(archiving.tail.asked_at().map(|it| it.min(recorded)))?;
            if std::mem::take(&mut is_first_round) {
                let schema = archiving.collector.world().schema();
                for name in (self.unindexed.iter())
                    .filter(|name| schema.tables.iter().all(|it| it.name != **name))
                {
                    progress(&format!(
                        "warning: the world has no table `{name}` to leave unindexed"
                    ));
                }
                if !is_brief {
                    show!("caught up at offset {}", archiving.wait_until_stored()?);
                }
            }
            if self.erase_past {
                return Ok(archiving.collector.erase_past()?);
            }
            if is_brief || is_stopped {
                while is_brief && archiving.collector.advance_image()? {}
                return Ok(());
            }
            while began.elapsed() < STORE_PERIOD && !stop.load(Ordering::Relaxed) {
                archiving.turn(false)?;
            }
        }
    }
}

fn store_all(
    mut keeper: Keeper,
    jobs: mpsc::Receiver<(Job, Option<Instant>)>,
    stored: &Progress,
) -> Result<Keeper> {
    let mut warned_at: Option<Instant> = None;
    for (job, covers) in jobs {
        keeper
            .perform(job)
            .inspect_err(|_| stored.lock().has_failed = true)?;
        if let Some(damage) = keeper.take_damage() {
            stored.note_damage(&damage);
            stored.lock().wants_image = true;
        }
        if let Some(fault) = keeper.deletion_fault()
            && warned_at.is_none_or(|it| it.elapsed() > DELETION_WARNING_PERIOD)
        {
            warned_at = Some(Instant::now());
            progress(&format!("warning: {fault}; it goes on, and tries again"));
        }
        stored.note(keeper.manifest(), covers);
        stored.lock().jobs_left -= 1;
    }
    Ok(keeper)
}

struct Archiving<S> {
    tail: LogTail,
    collector: Collector<S>,
    stored: Progress,
    /// The latest that this run has left.
    gap: Option<Gap>,
    stored_at: Instant,
}

impl<S: FnMut(Job) -> archive::Result<()>> Archiving<S> {
    fn resume(&mut self, archive: &archive::Archive) -> Result<()> {
        let manifest = archive.manifest();
        progress(&format!(
            "loading the world as it was at offset {}",
            manifest.end.offset
        ));
        let LogPosition { term, index } = manifest.position;
        match self.collector.resume(archive)? {
            Some(damage) => {
                self.stored.note_damage(&damage);
                self.tail.wait_for_image_up_to(index);
            }
            None => {
                self.tail.resume(manifest.world, Position { term, index });
                self.tail.wait_for_past();
            }
        }
        Ok(())
    }

    /// Takes in all that was confirmed before this call. Returns false if it was stopped first.
    fn catch_up(&mut self, may_give_up: bool, stop: Option<&AtomicBool>) -> Result<bool> {
        self.tail.catch_up();
        let mut report_at = Instant::now() + REPORT_PERIOD;
        while !self.turn(may_give_up)? {
            if stop.is_some_and(|it| it.load(Ordering::Relaxed)) {
                return Ok(false);
            }
            if self.stored_at.elapsed() > 2 * STORE_PERIOD {
                self.store(None)?;
            }
            if report_at < Instant::now() {
                report_at = Instant::now() + REPORT_PERIOD;
                let offset = self.collector.world().offset();
                progress(&format!(
                    "at offset {offset}; waiting for {}",
                    obstacle(&self.tail)
                ));
            }
        }
        Ok(true)
    }

    /// Has a quiet world make a record, so that a search or a restore can tell that no commit up to now is missing.
    fn prove_time(&mut self, is_last_round: bool) -> Result<()> {
        let Some(asked_at) = self.tail.asked_at() else {
            return Ok(());
        };
        if asked_at.since(self.collector.world().time()) > UNPROVED_TIME_MAX {
            self.tail.ask_for_record();
        }
        let end = Instant::now() + RECORD_WAIT;
        while is_last_round && self.collector.world().time() <= asked_at && Instant::now() < end {
            self.tail.ask_for_record();
            self.turn(false)?;
        }
        Ok(())
    }

    fn store(&mut self, covered_until: Option<Timestamp>) -> Result<()> {
        self.stored_at = Instant::now();
        Ok(self.collector.flush(covered_until)?)
    }

    /// Returns the offset that is stored.
    fn wait_until_stored(&mut self) -> Result<Offset> {
        loop {
            let stored = *self.stored.lock();
            ensure!(!stored.has_failed, "the archive cannot be written");
            match stored.end {
                Some(offset) if stored.jobs_left == 0 => return Ok(offset),
                _ => std::thread::sleep(TURN / 5),
            }
        }
    }

    /// Returns whether it has just caught up.
    fn turn(&mut self, may_give_up: bool) -> Result<bool> {
        let stored = *self.stored.lock();
        if std::mem::take(&mut self.stored.lock().wants_image) {
            self.collector.want_image();
        }
        if stored.jobs_left == 0 {
            self.collector.advance_image()?;
        }
        let end = Instant::now() + TURN;
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            let item = match may_give_up {
                true => next_item(&mut self.tail, left),
                false => self.tail.next(left).map_err(Into::into),
            };
            match item {
                Ok(Some(TailItem::CaughtUp)) => return Ok(true),
                Ok(Some(item)) => self.take(item)?,
                Ok(None) => break,
                // What it has may be all that is left of those commits.
                Err(error) => return self.store(None).and(Err(error)),
            }
        }
        Ok(false)
    }

    fn take(&mut self, item: TailItem) -> Result<()> {
        let Position { term, index } = self.tail.position();
        let position = LogPosition { term, index };
        // Until its first image is begun, it needs only what it has not been given.
        if index > 0 && !self.collector.has_started() && self.stored.lock().end.is_none() {
            let (world, after) = (None, index);
            self.stored.lock().needed = Some(NeededLog { world, after });
        }
        match item {
            TailItem::Image(ImageStep::Begin { world }) => self.collector.begin_loading(world),
            TailItem::Image(ImageStep::Chunk(chunk)) => self.collector.load(&chunk)?,
            TailItem::Image(ImageStep::End) => {
                if let Some(gap) = self.collector.end_loading(position)? {
                    progress(&format!(
                        "warning: the voters no longer had its next commit, so {}",
                        lacks(gap)
                    ));
                    self.gap = Some(gap);
                }
            }
            TailItem::Batch(batch) => self.collector.records(batch.records(), position)?,
            TailItem::CaughtUp => {}
        }
        Ok(())
    }
}

/// A node would be told to start again, which does not help here.
fn explain(error: anyhow::Error) -> anyhow::Error {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(NodeError::Fatal(Fatal::WorldChanged)), _) | (_, Some(ArchiveError::OtherWorld)) => {
            anyhow!(
                "the voters hold another world than this archive, as after a restore; {NEW_PLACE}"
            )
        }
        (Some(NodeError::Fatal(Fatal::HistoryChanged)), _)
        | (_, Some(ArchiveError::Backup(BackupError::OtherHistory { .. }))) => {
            anyhow!(
                "the voters have lost commits that this archive has, as when their disks go back to a snapshot; {NEW_PLACE}"
            )
        }
        _ => error,
    }
}

pub fn now() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_microsecond())
}

pub fn lacks(Gap { after, resumes }: Gap) -> String {
    format!(
        "the archive lacks the commits from offset {} to {resumes}",
        after.next()
    )
}

pub fn describe(manifest: &Manifest) {
    let mebibytes = |bytes: u64| format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20));
    let (first, end) = (manifest.images[0].at, manifest.end);
    show!(
        "world {}, in {}",
        manifest.world,
        mebibytes(manifest.size_bytes())
    );
    show!("from offset {} at {}", first.offset, utc(first.time));
    show!(
        "to offset {} at {}",
        end.offset,
        utc(end.time.max(manifest.covered_until))
    );
    for image in &manifest.images {
        let (at, size) = (image.at, mebibytes(image.size_bytes()));
        show!(
            "image of {size} at offset {} and {}",
            at.offset,
            utc(at.time)
        );
    }
    for (gap, [start, end]) in manifest.gaps() {
        show!(
            "{}, made between {} and {}",
            lacks(gap),
            utc(start),
            utc(end)
        );
    }
}
