//! `worldkeep changes` with filters. It asks an archive's index if it can, and else replays the log.

use std::io::Write;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use clap::Args;
use worldkeep_backup::archive::{Archive, Epoch, Mark, Search};
use worldkeep_backup::{Commit, Gap, Point, RowChange, utc};
use worldkeep_schema::{Identity, Offset, Timestamp};

use super::Changes;
use super::matcher::Matcher;
use crate::archive::lacks;
use crate::data::replay::{Replayed, WorldReplay};
use crate::requests::identity_named;
use crate::terminal::{progress, stop_flag};

#[derive(Args)]
#[group(id = "filters", conflicts_with = "term")]
#[command(next_help_heading = "What to search for")]
pub struct Filters {
    /// Only what this player did: an identity, or else a token's subject
    #[arg(long, value_name = "PLAYER")]
    pub caller: Option<String>,
    /// Only what this call or timer did
    #[arg(long, value_name = "NAME")]
    pub call: Option<String>,
    /// Only from this time on, such as 2027-01-05T14:30:00Z, or 2h for two hours ago
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only up to this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Only rows that met this SQL condition before or after, such as "container = 7"
    #[arg(long = "where", value_name = "CONDITION", requires = "table")]
    pub condition: Option<String>,
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let ago = || {
        let span = text.parse::<jiff::Span>().ok()?.abs();
        let duration = span
            .to_duration(jiff::SpanRelativeTo::days_are_24_hours())
            .ok()?;
        jiff::Timestamp::now().checked_sub(duration).ok()
    };
    let time = text.parse::<jiff::Timestamp>().ok().or_else(ago);
    let form = "give a time with its zone, such as 2027-01-05T14:30:00Z, or how long ago, such as 90m, 2h or 3d";
    time.map(|it| Timestamp(it.as_microsecond())).ok_or(form)
}

impl Filters {
    pub fn is_empty(&self) -> bool {
        [&self.caller, &self.call, &self.condition]
            .iter()
            .all(|it| it.is_none())
            && self.since.or(self.until).is_none()
    }
}

/// The part of the history that is searched, with both its ends.
struct Range {
    first: Mark,
    last: Mark,
    /// Why the answer is not complete.
    problems: Vec<String>,
}

impl Range {
    fn overlaps(&self, first: Mark, last: Mark) -> bool {
        first.offset <= last.offset
            && self.first.offset <= last.offset
            && (first.time <= self.last.time && self.first.time <= last.time)
    }

    /// The history has the commits after `start`.
    fn check_start(&mut self, changes: &Changes, start: Mark) {
        let (offset, time) = (start.offset, utc(start.time));
        let is_asked_for = changes.after.is_some() || changes.filters.since.is_some();
        let is_cut = self.first.offset <= offset && self.first.time <= start.time;
        let text = format!("this history starts after offset {offset}, at {time}");
        match (is_cut, is_asked_for) {
            (true, true) if changes.source.is_live() => {
                (self.problems).push(text + "; an archive reaches further, with --backup")
            }
            (true, true) => self.problems.push(text),
            (true, false) => progress(&text),
            (false, _) => {}
        }
    }

    fn check_gap(&mut self, gap: Gap, [start, end]: [Timestamp; 2]) {
        let first = Mark {
            offset: gap.after.next(),
            time: start,
        };
        if self.overlaps(
            first,
            Mark {
                offset: gap.resumes,
                time: end,
            },
        ) {
            self.problems.push(lacks(gap));
        }
    }
}

impl Changes {
    pub(super) fn search(&self, out: &mut impl Write) -> Result<()> {
        let Filters { since, until, .. } = self.filters;
        let mut range = Range {
            first: Mark {
                offset: Offset(self.after.unwrap_or(0).saturating_add(1)),
                time: since.unwrap_or(Timestamp(i64::MIN)),
            },
            last: Mark {
                offset: Offset(u64::MAX),
                time: until.unwrap_or(Timestamp(i64::MAX)),
            },
            problems: Vec::new(),
        };
        ensure!(
            range.first.time <= range.last.time,
            "--since is later than --until"
        );
        // An identity that has lost a digit would otherwise just find nothing.
        if let Some(subject) = self
            .filters
            .caller
            .as_ref()
            .filter(|it| it.parse::<Identity>().is_err())
        {
            progress(&format!(
                "that caller is taken for a token's subject, whose identity is {}",
                identity_named(subject)
            ));
        }
        let mut matcher = Matcher::new(self.request(), &self.filters);
        match self
            .source
            .archive()?
            .filter(|it| !self.follow && self.can_use_index(it, &range))
        {
            Some(archive) => search_index(self, &archive, &mut range, &mut matcher, out)?,
            None => self.search_replay(&mut range, &mut matcher, out)?,
        }
        range.problems.extend(matcher.finish()?);
        ensure!(
            range.problems.is_empty(),
            "there may be more: {}",
            range.problems.join("; ")
        );
        Ok(())
    }

    fn can_use_index(&self, archive: &Archive, range: &Range) -> bool {
        let (mut matcher, mut left_out) = (Matcher::new(self.request(), &self.filters), Vec::new());
        for (epoch, first, last) in epochs(archive) {
            matcher.enter(&epoch.schema, &epoch.dropped, epoch.first);
            let tables = matcher
                .tables()
                .filter(|it| epoch.indexed_columns(it.id).is_none());
            left_out.extend(
                tables
                    .filter(|_| range.overlaps(first, last))
                    .map(|it| format!("`{}`", it.name)),
            );
        }
        left_out.sort();
        left_out.dedup();
        let names = left_out.join(", ");
        match &self.table {
            _ if left_out.is_empty() => return true,
            Some(_) => progress(&format!(
                "the archive's index leaves out {names}, so its log is replayed"
            )),
            None => progress(&format!(
                "the archive's index leaves out {names}; name such a table to search it"
            )),
        }
        self.table.is_none()
    }

    fn search_replay(
        &self,
        range: &mut Range,
        matcher: &mut Matcher<'_>,
        out: &mut impl Write,
    ) -> Result<()> {
        let start = match self.filters.since {
            // An image may have been taken between two commits of the same time.
            Some(since) => Point::Time(Timestamp(since.0.saturating_sub(1))),
            None => Point::Offset(Offset(range.first.offset.0 - 1)),
        };
        let mut replay: WorldReplay = self.source.open(start, self.follow)?;
        let (stop, mut at) = (stop_flag()?, Mark::of(replay.world()));
        range.check_start(self, at);
        matcher.enter(replay.world().schema(), &[], at.offset);
        let (mut is_abandoned, may_wait) = (false, self.follow && replay.is_piped());
        while at.time <= range.last.time {
            if stop.load(Ordering::Relaxed) {
                ensure!(self.follow, "stopped after offset {}", at.offset);
                return Ok(());
            }
            let step = replay.step()?;
            let (world, applied) = (replay.world(), replay.applied());
            let before = std::mem::replace(&mut at, Mark::of(world));
            match step {
                Replayed::Record if applied.offset.is_some() => {
                    if let Some(published) = &applied.published {
                        matcher.enter(world.schema(), &published.dropped, at.offset);
                    }
                    if range.overlaps(at, at) {
                        matcher.note_searched();
                        let changes = Vec::from_iter(RowChange::all_of(applied));
                        let line = matcher.line(&Commit::of(world, applied), &changes);
                        out.write_all(&line.unwrap_or_default())?;
                        may_wait.then(|| out.flush()).transpose()?;
                    }
                }
                Replayed::Record => {}
                Replayed::Gap(gap) => {
                    range.check_gap(gap, [before.time, at.time]);
                    ensure!(
                        !self.follow || range.problems.is_empty(),
                        range.problems.join("; ")
                    );
                    matcher.enter(world.schema(), &[], at.offset);
                }
                Replayed::Current if is_abandoned => {
                    (range.problems).push(format!(
                        "the backup was cut short after offset {}",
                        at.offset
                    ));
                    return Ok(());
                }
                Replayed::Current if replay.is_abandoned() => is_abandoned = true,
                Replayed::Current if self.follow => {
                    matcher.check()?;
                    out.flush()?;
                }
                Replayed::Current | Replayed::End => break,
            }
        }
        replay.finish()
    }
}

/// Each with the first and the last commit that it may have.
fn epochs(archive: &Archive) -> impl Iterator<Item = (&Epoch, Mark, Mark)> {
    let manifest = archive.manifest();
    manifest.epochs.iter().enumerate().map(|(number, epoch)| {
        let last = (manifest.epochs.get(number + 1)).map_or(manifest.end, |next| Mark {
            offset: Offset(next.first.0 - 1),
            time: next.time,
        });
        (
            epoch,
            Mark {
                offset: epoch.first,
                time: epoch.time,
            },
            last,
        )
    })
}

fn search_index(
    changes: &Changes,
    archive: &Archive,
    range: &mut Range,
    matcher: &mut Matcher<'_>,
    out: &mut impl Write,
) -> Result<()> {
    range.check_start(changes, archive.start());
    for (gap, times) in archive.manifest().gaps() {
        range.check_gap(gap, times);
    }
    for (epoch, first, last) in epochs(archive) {
        matcher.enter(&epoch.schema, &epoch.dropped, epoch.first);
        if range.overlaps(first, last) {
            matcher.note_searched();
            let search = Search {
                epoch,
                offsets: first.offset.max(range.first.offset)..=last.offset,
                times: range.first.time..=range.last.time,
                any_of: matcher.terms(epoch),
            };
            let line =
                |commit: &Commit<'_>, changes: &[RowChange<'_>]| matcher.line(commit, changes);
            archive.search(search, line, |line| anyhow::Ok(out.write_all(&line)?))?;
        }
    }
    let manifest = archive.manifest();
    let end = manifest.end.time.max(manifest.covered_until);
    if end < range.last.time {
        progress(&format!(
            "the archive ends at offset {} and {}",
            manifest.end.offset,
            utc(end)
        ));
    }
    Ok(())
}
