//! The part of a history that is asked for, and whether a source has all of it.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use worldkeep_backup::archive::Mark;
use worldkeep_backup::{Gap, utc};
use worldkeep_schema::{Offset, Timestamp};

use super::Changes;

/// No commit is taken to be under way for longer. It matters only where no later record proves the time, as
/// in what 0.4.0 has stored of a quiet world.
const UNDER_WAY_MAX: Duration = Duration::from_hours(1);

#[derive(Clone, Copy)]
pub struct Range {
    pub after: Offset,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
}

/// Where a commit lies.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Place {
    Before,
    /// No commit of the range can precede it.
    First,
    Within,
    After,
}

impl Place {
    pub fn is_in_range(self) -> bool {
        matches!(self, Place::First | Place::Within)
    }
}

impl Range {
    /// For a source that has the commits after `start`. Fails if earlier ones are asked for.
    pub fn new(changes: &Changes, start: Mark) -> Result<Range> {
        let (since, until) = (changes.filters.since, changes.filters.until);
        let (oldest, time) = (start.offset, utc(start.time));
        let has_start = match (changes.after, since) {
            _ if oldest == Offset(0) => true,
            (None, None) => until.is_none_or(|until| until >= start.time),
            (after, since) => after >= Some(oldest.0) || since > Some(start.time),
        };
        ensure!(
            has_start,
            "this history starts after offset {oldest}, at {time}, and earlier changes are no longer here; {}",
            oldest_start(changes, start)
        );
        Ok(Range {
            after: changes.after.map_or(oldest, Offset),
            since,
            until,
        })
    }

    pub fn place(&self, commit: Mark) -> Place {
        if commit.offset <= self.after || self.since > Some(commit.time) {
            Place::Before
        } else if self.until.is_some_and(|until| until < commit.time) {
            Place::After
        } else if commit.offset == self.after.next() {
            Place::First
        } else {
            Place::Within
        }
    }

    /// Fails unless the gap, whose commits were made between these times, lies before or after.
    pub fn place_of_gap(&self, gap: Gap, [start, end]: [Timestamp; 2]) -> Result<Place> {
        let Gap { after, resumes } = gap;
        if resumes <= self.after || self.since > Some(end) {
            return Ok(Place::Before);
        }
        if self.until.is_some_and(|until| until < start) {
            return Ok(Place::After);
        }
        bail!(
            "the changes after offset {} are missing, since this history lacks the commits from offset {} to {resumes}; \
             the next start is --after {resumes}, as of {}",
            after.max(self.after),
            after.next(),
            utc(end)
        )
    }

    pub fn check_last_offset(&self, latest: Offset) -> Result<()> {
        let after = self.after;
        ensure!(
            latest >= after,
            "there is no offset {after}; the latest is {latest}"
        );
        Ok(())
    }

    /// For a source whose last record is `end`, and that has all that was confirmed before `covered_until`.
    pub fn check_last_time(&self, end: Mark, covered_until: Timestamp) -> Result<()> {
        // A commit bears the time at which it began, and may share that with the one before.
        let is_complete = |until| until < end.time || covered_until.since(until) > UNDER_WAY_MAX;
        ensure!(
            self.since <= Some(covered_until.max(end.time)) && self.until.is_none_or(is_complete),
            "there may be more: this history ends at offset {} and {}, before the time that was given has passed",
            end.offset,
            utc(end.time)
        );
        Ok(())
    }
}

pub fn oldest_start(changes: &Changes, start: Mark) -> String {
    let (oldest, time) = (start.offset, utc(start.time));
    match changes.source.is_live() && oldest > Offset(0) {
        true => format!(
            "the oldest start is --after {oldest}, as of {time}; for earlier changes, read an archive with --backup"
        ),
        false => format!("the oldest start is --after {oldest}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_has_passed_only_once_a_later_record_or_an_hour_shows_that() {
        let second = |it: i64| Timestamp(it * 1_000_000);
        let end = Mark {
            offset: Offset(9),
            time: second(100),
        };
        for (until, covered, is_complete) in [
            (99, 0, true),
            (100, 102, false),
            (101, 102, false),
            (101, 4000, true),
            (3000, 4000, false),
        ] {
            let range = Range {
                after: Offset(0),
                since: None,
                until: Some(second(until)),
            };
            assert_eq!(
                range.check_last_time(end, second(covered)).is_ok(),
                is_complete,
                "{until}"
            );
        }
    }
}
