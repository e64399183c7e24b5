//! A replay that fails before it passes anything that its range lacks, whatever is shown of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use worldkeep_backup::Point;
use worldkeep_backup::archive::Mark;
use worldkeep_cluster::term_count;
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Offset, Timestamp};
use worldkeep_state::{Applied, World};

use super::Changes;
use super::range::{Place, Range, oldest_start};
use crate::backup::STALL_MAX;
use crate::data::replay::{Replayed, WorldReplay};
use crate::files::Origin;
use crate::terminal::{progress, stop_flag};

pub struct Cursor {
    replay: WorldReplay,
    range: Range,
    is_following: bool,
    stop: Arc<AtomicBool>,
    /// The point to start from, until it is known to be in this history.
    unproven: Option<HistoryMark>,
    is_abandoned: bool,
    is_cut_short: bool,
    is_stopped: bool,
    asked_for_record: Option<Instant>,
}

pub enum Step {
    Commit(Place),
    /// A record that is no commit.
    Other,
    /// It has jumped over missing commits, which lie before the range.
    Jump,
    /// It follows, and has all that there is for now.
    Idle,
    End,
}

impl Cursor {
    pub fn open(changes: &Changes) -> Result<Cursor> {
        let start = match changes.filters.since.filter(|_| changes.term.is_none()) {
            // An image may have been taken between two commits of the same time.
            Some(since) => Point::Time(Timestamp(since.0.saturating_sub(1))),
            None => Point::Offset(Offset(changes.after.unwrap_or(0))),
        };
        let replay = changes.source.open(start, changes.follow)?;
        let start = match &replay {
            WorldReplay::Backup(_, Origin::Archive(archive)) => archive.start(),
            _ => Mark::of(replay.world()),
        };
        let range = Range::new(changes, start)?;
        progress(&oldest_start(changes, start));
        let offset = range.after;
        Ok(Cursor {
            replay,
            range,
            is_following: changes.follow,
            stop: stop_flag()?,
            unproven: changes.term.map(|term| HistoryMark { term, offset }),
            is_abandoned: false,
            is_cut_short: false,
            is_stopped: false,
            asked_for_record: None,
        })
    }

    pub fn world(&self) -> &World {
        self.replay.world()
    }

    pub fn applied(&self) -> &Applied {
        self.replay.applied()
    }

    /// Whether a signal has ended it.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// If so, it never says that it is [`Step::Idle`].
    pub fn may_wait_at_any_step(&self) -> bool {
        self.is_following && self.replay.is_piped()
    }

    /// Whether it has passed the range's end, with nothing left to check.
    pub fn has_passed_range(&self) -> bool {
        let has_reached_start =
            self.world().offset() >= self.range.after && self.unproven.is_none();
        has_reached_start && place_after(&self.range, self.world()) == Place::After
    }

    /// If the step is a publish in the range, `before_publish` is first given the world as it was.
    pub fn step(&mut self, before_publish: impl FnOnce(&World, Place)) -> Result<Step> {
        let (before, range) = (Mark::of(self.world()), self.range);
        if before.offset == range.after {
            let world = self.replay.world();
            (self.unproven).take_if(|mark| check_term(world, *mark).is_ok());
        }
        if self.stop.load(Ordering::Relaxed) {
            ensure!(self.is_following, "stopped after offset {}", before.offset);
            self.is_stopped = true;
            return Ok(Step::End);
        }
        let step = self.replay.step_with(|world| {
            let place = place_after(&range, world);
            if place.is_in_range() {
                before_publish(world, place);
            }
        })?;
        let now = Mark::of(self.world());
        if matches!(step, Replayed::Current) && self.awaits_later_record() && !self.is_following {
            return Ok(Step::Other);
        }
        match step {
            Replayed::Record if self.applied().offset.is_none() => Ok(Step::Other),
            Replayed::Record => {
                // Its term may have begun after its commit, but not after the next one.
                if now.offset > range.after {
                    self.prove_start()?;
                }
                Ok(Step::Commit(range.place(now)))
            }
            Replayed::Gap(gap) => match range.place_of_gap(gap, [before.time, now.time])? {
                Place::Before => Ok(Step::Jump),
                _ => self.check_start().map(|()| Step::End),
            },
            Replayed::Current if !self.is_abandoned && self.replay.is_abandoned() => {
                self.is_abandoned = true;
                Ok(Step::Other)
            }
            Replayed::Current if self.is_following && !self.is_abandoned => {
                // A backup that is still being written may not have got that far yet.
                if matches!(self.replay, WorldReplay::Live(_)) {
                    self.check_start()?;
                }
                Ok(Step::Idle)
            }
            Replayed::Current | Replayed::End => {
                self.is_cut_short = self.is_abandoned && matches!(step, Replayed::Current);
                self.check_start().map(|()| Step::End)
            }
        }
    }

    /// A call that began before the range's end may still be under way, until the world has a later record.
    fn awaits_later_record(&mut self) -> bool {
        let is_due = |until| self.world().time() <= until && until <= crate::archive::now();
        if !self.range.until.is_some_and(is_due) || !self.replay.ask_for_record() {
            return false;
        }
        self.asked_for_record
            .get_or_insert_with(Instant::now)
            .elapsed()
            < STALL_MAX
    }

    fn check_start(&mut self) -> Result<()> {
        self.range.check_last_offset(self.world().offset())?;
        self.prove_start()
    }

    fn prove_start(&mut self) -> Result<()> {
        (self.unproven.take()).map_or(Ok(()), |mark| check_term(self.world(), mark))
    }

    /// Says how to go on, so all lines must have been written. Fails if the source ended too soon.
    pub fn finish(self) -> Result<()> {
        let HistoryMark { term, offset } = self.world().history_mark();
        if self.has_passed_range() && !self.is_stopped {
            return self.replay.finish();
        }
        if offset >= self.range.after && self.unproven.is_none() && !self.has_passed_range() {
            progress(&format!("to go on: --after {offset} --term {term}"));
        }
        ensure!(
            !self.is_cut_short,
            "nothing writes the backup any more, and it was cut short after offset {offset}"
        );
        // A running world has no end, but only its records show that a time has passed.
        let covered_until = self.replay.covered_until().or(self.range.until);
        match covered_until.filter(|_| !self.is_stopped) {
            Some(time) => self.range.check_last_time(Mark::of(self.world()), time),
            None => Ok(()),
        }
    }
}

/// That of a commit that would come next.
fn place_after(range: &Range, world: &World) -> Place {
    range.place(Mark {
        offset: world.offset().next(),
        time: world.time(),
    })
}

/// The term may be a bare count of elections, as in a node's status, log and metrics.
fn check_term(world: &World, mark @ HistoryMark { term, offset }: HistoryMark) -> Result<()> {
    if world.has_passed(mark) != Some(false) {
        return Ok(());
    }
    ensure!(
        world.terms().any(|known| term <= term_count(known)),
        "offset {offset} of term {term} is not in this world's past, as after a restore or a rollback; \
         start afresh from an export"
    );
    // An erased history may have had the same counts at the same offsets, and has left no trace.
    ensure!(
        world.first_break().is_none_or(|shared| offset <= shared),
        "term {term} is only a count of elections, which cannot tell this world's history from another; \
         give the TERM that `status` shows (`full_term` in its JSON), or that of a line of `changes`"
    );
    Ok(())
}
