//! Plays random histories into an archive whose writer is killed at random steps, and checks every
//! reader against a plain record of those histories. `ARCHIVE_SEEDS=100..5000` plays other seeds.

mod damage;
mod faults;
mod format;
mod kills;
mod large_commits;
mod memory_store;
mod misplaced;
mod mixtures;
mod source;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use worldkeep_schema::{Offset, Timestamp};

use super::*;
use crate::{Point, restore};
use memory_store::MemoryStore;
use source::{Recorded, Source, WORLD};

const TINY: Sizes = Sizes {
    log_block_bytes: 100,
    history_block_bytes: 200,
    job_bytes: 600,
    log_bytes_per_image: 700,
    pieces_max: 4,
    merged_bytes: 6000,
};

fn seeds(usual: Range<u64>) -> Range<u64> {
    let given = std::env::var("ARCHIVE_SEEDS").ok();
    let bounds = given.as_ref().and_then(|it| it.split_once(".."));
    bounds.map_or(usual, |(start, end)| {
        start.parse().unwrap()..end.parse().unwrap()
    })
}

type Sender = Box<dyn FnMut(Job) -> Result<()>>;

/// Does what the command does, on one thread.
struct Writer {
    collector: Collector<Sender>,
    /// How many of the source's batches it has been given.
    given: usize,
    /// Set when the keeper meets a damaged file.
    wants_image: Arc<AtomicBool>,
}

impl Writer {
    fn start(
        store: impl Store + 'static,
        source: &mut Source,
        keep: Option<Duration>,
        left_out: &[&str],
    ) -> Result<Writer> {
        let (run, now) = (source.rng.u64(..), source.world.time());
        let clock = Arc::clone(&source.clock);
        let retention = keep.map(|keep| Retention {
            keep,
            time_now: Box::new(move || Some(Timestamp(clock.load(Relaxed)))),
        });
        let mut keeper = Keeper::open(Arc::new(store), TINY, retention, run, || now)?;
        let archive = keeper.archive();
        let wants_image = Arc::new(AtomicBool::new(false));
        let wanted = Arc::clone(&wants_image);
        let send: Sender = Box::new(move |job| {
            keeper.perform(job)?;
            wanted.fetch_or(keeper.take_damage().is_some(), Relaxed);
            Ok(())
        });
        let left_out = left_out.iter().map(|&it| it.into()).collect();
        let mut writer = Writer {
            collector: Collector::new(send, TINY, left_out),
            given: 0,
            wants_image,
        };
        match archive {
            Some(archive) => match writer.collector.resume(&archive)? {
                None => writer.given = archive.manifest().position.index as usize,
                Some(_) => writer.replay_voters_log(source)?,
            },
            None => {
                writer.take_image(source)?;
                writer.collector.start()?;
            }
        }
        Ok(writer)
    }

    /// As when the voters no longer have the log that it needs.
    fn take_image(&mut self, source: &mut Source) -> Result<()> {
        self.collector.begin_loading(WORLD);
        source
            .world
            .image()
            .try_for_each(|chunk| self.collector.load(&chunk))?;
        self.given = source.batches.len();
        self.collector.end_loading(self.position()).map(drop)
    }

    /// From the oldest image that the voters have, until it has caught up.
    fn replay_voters_log(&mut self, source: &Source) -> Result<()> {
        self.collector.begin_loading(WORLD);
        let (given, image) = &source.oldest_image;
        (image.iter()).try_for_each(|chunk| self.collector.load(chunk))?;
        self.given = *given;
        self.collector.end_loading(self.position())?;
        self.follow(source)?;
        match self.collector.has_started() {
            true => Ok(()),
            false => self.collector.start(),
        }
    }

    fn follow(&mut self, source: &Source) -> Result<()> {
        if self.wants_image.swap(false, Relaxed) {
            self.collector.want_image();
        }
        while let Some(batch) = source.batches.get(self.given) {
            self.given += 1;
            self.collector.records(batch, self.position())?;
        }
        Ok(())
    }

    fn position(&self) -> LogPosition {
        LogPosition {
            term: 0,
            index: self.given as u64,
        }
    }
}

fn checksum_at(archive: &Archive, point: Point) -> Result<(Offset, u64), BackupError> {
    let restored = restore(Stream::new(archive.clone(), point, false), point)?;
    assert!(restored.source == WORLD && !restored.ended_early);
    Ok((restored.offset, restored.checksum))
}

/// Gives `sought` every commit that the terms do not rule out.
fn search_epoch(
    archive: &Archive,
    number: usize,
    any_of: Vec<Vec<Term>>,
    times: std::ops::RangeInclusive<Timestamp>,
    sought: impl Fn(&Recorded) -> bool + Sync,
) -> Result<Vec<Recorded>> {
    let epochs = &archive.manifest().epochs;
    let last =
        (epochs.get(number + 1)).map_or(archive.manifest().end.offset, |it| Offset(it.first.0 - 1));
    let (epoch, mut found) = (&epochs[number], Vec::new());
    let search = Search {
        epoch,
        offsets: epoch.first..=last,
        times,
        any_of,
    };
    archive.search(
        search,
        |commit, changes| Some(Recorded::of(commit, changes)).filter(&sought),
        |it| {
            found.push(it);
            Result::<()>::Ok(())
        },
    )?;
    Ok(found)
}

fn whole_history(archive: &Archive) -> Result<Vec<Recorded>> {
    let all_time = Timestamp(i64::MIN)..=Timestamp(i64::MAX);
    let of_epoch = |number| search_epoch(archive, number, vec![vec![]], all_time.clone(), |_| true);
    let found = (0..archive.manifest().epochs.len()).map(of_epoch);
    Ok(found.collect::<Result<Vec<_>>>()?.concat())
}
