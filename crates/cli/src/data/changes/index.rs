//! Answers a search from an archive's index. It needs a copy of the world only for a publish that converted rows.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use worldkeep_backup::archive::{Archive, ArchiveError, Epoch, Mark, Search, Term};
use worldkeep_backup::{Commit, CommitCause, RowChange, utc};
use worldkeep_schema::{Identity, Offset, Schema, TableId, Timestamp};

use super::caller::Caller;
use super::key_change::KeyChange;
use super::matcher::{Matcher, Output};
use super::range::{Place, Range, oldest_start};
use super::{Changes, commit_json, log, publish_json, write_line};
use crate::terminal::progress;

pub struct Index<'a> {
    changes: &'a Changes,
    archive: &'a Archive,
    range: Range,
}

/// Commits of one epoch, up to the next epoch, a gap or a conversion.
#[derive(Clone, Copy)]
struct Stretch<'a> {
    epoch: &'a Epoch,
    first: Offset,
    last: Offset,
    /// The schema before the epoch's first commit, unless the archive starts or resumes there.
    earlier: Option<&'a Schema>,
}

/// What a walk through the archive comes to.
enum Part<'a> {
    Stretch(Stretch<'a>),
    /// A publish that converted rows which are sought. The index lacks them, and the matcher has yet to follow it.
    Conversion(Offset, Place),
}

/// A publish that rewrote these tables, or renamed their columns. A feed lists all their rows.
struct Conversion {
    at: Mark,
    caller: Option<Identity>,
    tables: Vec<TableId>,
}

impl Conversion {
    /// Whether `matcher`, which has come up to it, shows any of its rows, or follows one that may get another key.
    fn concerns(&self, matcher: &Matcher<'_>) -> bool {
        let (selection, caller) = (&matcher.selection, matcher.caller.as_ref());
        let is_shown = matcher.call.is_none() && caller.is_none_or(|it| it.is(self.caller));
        (is_shown || selection.is_of_one_row())
            && (!matcher.is_understood()
                || selection.tables().any(|it| self.tables.contains(&it.id)))
    }
}

impl<'a> Index<'a> {
    pub fn new(changes: &'a Changes, archive: &'a Archive) -> Result<Self> {
        let range = Range::new(changes, archive.start())?;
        range.check_last_offset(archive.manifest().end.offset)?;
        Ok(Index {
            changes,
            archive,
            range,
        })
    }

    /// If it cannot, the log must be replayed, and this says why.
    pub fn can_answer(&self, caller: Option<&Caller<'_>>) -> Result<bool> {
        let (mut left_out, mut stretches) = (Vec::new(), Vec::new());
        // The search itself stops at the same place, and says why.
        _ = self.walk(&mut self.matcher(None), false, |matcher, part| {
            let Part::Stretch(stretch) = part else {
                return Ok(());
            };
            let tables = matcher.selection.tables();
            let tables = tables.filter(|it| stretch.epoch.indexed_columns(it.id).is_none());
            left_out.extend(tables.map(|it| format!("`{}`", it.name)));
            stretches.push(stretch);
            Ok(())
        });
        left_out.sort();
        left_out.dedup();
        let names = left_out.join(", ");
        if !left_out.is_empty() && self.changes.table.is_some() {
            progress(&format!(
                "the archive's index leaves out {names}, so its log is replayed"
            ));
            return Ok(false);
        }
        for stretch in &stretches {
            if self.lacks_part_of_a_publish(stretch, caller)? {
                progress("the index lacks some of what a publish did, so the log is replayed");
                return Ok(false);
            }
        }
        if !left_out.is_empty() {
            progress(&format!(
                "the archive's index leaves out {names}; name such a table to search it"
            ));
        }
        Ok(true)
    }

    /// A feed is replayed as a whole if a publish converted rows. And a publish that is the first commit after
    /// the archive's start or a gap has no epoch before it, to tell what it renamed or dropped.
    fn lacks_part_of_a_publish(
        &self,
        stretch: &Stretch<'a>,
        caller: Option<&Caller<'_>>,
    ) -> Result<bool> {
        let (changes, first) = (self.changes, stretch.epoch.first);
        let mut search = self.search(stretch, vec![vec![Term::PUBLISH]]);
        let is_feed = changes.after.is_some();
        // A search for one row must notice if that gets another key, even by a publish that it does not show.
        let needs_all = changes.key.is_some();
        let lacks_earlier = stretch.earlier.is_none() && first > Offset(1);
        if changes.filters.call.is_some() && !needs_all || !is_feed && !lacks_earlier {
            return Ok(false);
        }
        if !is_feed {
            search.offsets = *search.offsets.start()..=first;
        }
        self.has_any(search, |commit| {
            commit.cause == CommitCause::Publish
                && (commit.offset == first || !commit.rewritten.is_empty())
                && (needs_all || caller.is_none_or(|it| it.is(commit.caller)))
        })
    }

    pub fn print(&self, caller: Option<Caller<'a>>, out: impl Write) -> Result<()> {
        let (mut matcher, mut out) = (self.matcher(caller), Output::new(out));
        let mut has_found = false;
        progress(&oldest_start(self.changes, self.archive.start()));
        self.walk(&mut matcher, true, |matcher, part| {
            let stretch = &match part {
                Part::Stretch(stretch) => stretch,
                Part::Conversion(offset, place) => {
                    return log::print_publish(self.changes, matcher, offset, place, &mut out);
                }
            };
            let matcher = &*matcher;
            let search = self.search(stretch, terms(matcher, stretch.epoch));
            let line =
                |commit: &Commit<'_>, rows: &[RowChange<'_>]| line(matcher, stretch, commit, rows);
            let out = out.sink(matcher.is_understood())?;
            self.archive.search(search, line, |line| {
                has_found = true;
                anyhow::Ok(out.write_all(&line)?)
            })
        })?;
        matcher.check()?;
        out.flush(true)?;
        if let Some(caller) = (matcher.caller).filter(|it| !has_found && !it.is_known())
            && !self.has_ever_seen(&caller)?
        {
            caller.check()?;
        }
        let manifest = self.archive.manifest();
        let (offset, time) = (
            manifest.end.offset,
            manifest.end.time.max(manifest.covered_until),
        );
        if self.range.until.is_none() {
            progress(&format!(
                "the archive ends at offset {offset} and {}",
                utc(time)
            ));
        }
        (self.range).check_last_time(manifest.end, manifest.covered_until)
    }

    fn matcher(&self, caller: Option<Caller<'a>>) -> Matcher<'a> {
        let schema = self.archive.manifest().epochs[0].schema.clone();
        Matcher::new(self.changes, caller, &Arc::new(schema))
    }

    /// Takes `matcher` through the publishes and the gaps as a replay would, and fails where that would.
    /// `visit` gets each part that the range touches.
    fn walk(
        &self,
        matcher: &mut Matcher<'_>,
        stops_at_conversions: bool,
        mut visit: impl FnMut(&mut Matcher<'_>, Part<'a>) -> Result<()>,
    ) -> Result<()> {
        let manifest = self.archive.manifest();
        let (mut gaps, mut earlier) = (manifest.gaps().peekable(), None);
        for (number, epoch) in manifest.epochs.iter().enumerate() {
            let (offset, time) = (epoch.first, epoch.time);
            let place = self.range.place(Mark { offset, time });
            let schema = Arc::new(epoch.schema.clone());
            let last = manifest
                .epochs
                .get(number + 1)
                .map_or(manifest.end, |next| Mark {
                    offset: Offset(next.first.0 - 1),
                    time: next.time,
                });
            let is_touched = place != Place::After && self.range.place(last) != Place::Before;
            let mut rest = Stretch {
                epoch,
                first: offset,
                last: last.offset,
                earlier,
            };
            let mut conversions = match is_touched && stops_at_conversions {
                true => self.conversions_in(&rest)?.into_iter().peekable(),
                false => Vec::new().into_iter().peekable(),
            };
            let opening = conversions.next_if(|it| it.at.offset == offset);
            match earlier {
                None => matcher.start_over(&schema),
                Some(_) if place == Place::After && matcher.is_understood() => break,
                Some(_) if opening.is_some_and(|it| it.concerns(matcher)) => {
                    visit(matcher, Part::Conversion(offset, place))?;
                    rest.first = offset.next();
                }
                Some(_) => {
                    matcher.follow(&schema, offset, place, &mut |old, new| {
                        Ok(KeyChange::by_names(old, new))
                    })?;
                }
            }
            // A publish that leaves the schema as it is begins no epoch.
            for conversion in conversions {
                if conversion.concerns(matcher) {
                    let at = conversion.at;
                    let last = Offset(at.offset.0 - 1);
                    visit(matcher, Part::Stretch(Stretch { last, ..rest }))?;
                    visit(matcher, Part::Conversion(at.offset, self.range.place(at)))?;
                    rest.first = at.offset.next();
                }
            }
            if is_touched {
                visit(matcher, Part::Stretch(rest))?;
            }
            earlier = Some(&epoch.schema);
            // An epoch begins after each gap.
            while let Some((gap, times)) = gaps.next_if(|(gap, _)| gap.resumes <= last.offset) {
                if self.range.place_of_gap(gap, times)? == Place::After {
                    return Ok(());
                }
                earlier = None;
            }
        }
        Ok(())
    }

    fn conversions_in(&self, stretch: &Stretch<'a>) -> Result<Vec<Conversion>> {
        let (search, mut found) = (self.search(stretch, vec![vec![Term::PUBLISH]]), Vec::new());
        let judge = |commit: &Commit<'_>, _: &[RowChange<'_>]| {
            let (offset, time) = (commit.offset, commit.time);
            let earlier = stretch.earlier.filter(|_| offset == stretch.epoch.first);
            let reshaped = earlier.iter().flat_map(|it| &it.tables).filter(|old| {
                (stretch.epoch.schema.table(old.id)).is_some_and(|new| new.columns != old.columns)
            });
            let rewritten = commit.rewritten.iter().copied();
            let tables = Vec::from_iter(rewritten.chain(reshaped.map(|it| it.id)));
            (commit.cause == CommitCause::Publish && !tables.is_empty()).then_some(Conversion {
                at: Mark { offset, time },
                caller: commit.caller,
                tables,
            })
        };
        self.archive.search(search, judge, |conversion| {
            found.push(conversion);
            anyhow::Ok(())
        })?;
        Ok(found)
    }

    fn search(&self, stretch: &Stretch<'a>, any_of: Vec<Vec<Term>>) -> Search<'a> {
        let Range {
            after,
            since,
            until,
        } = self.range;
        Search {
            epoch: stretch.epoch,
            offsets: stretch.first.max(after.next())..=stretch.last,
            times: since.unwrap_or(Timestamp(i64::MIN))..=until.unwrap_or(Timestamp(i64::MAX)),
            any_of,
        }
    }

    fn has_ever_seen(&self, caller: &Caller<'_>) -> Result<bool> {
        let manifest = self.archive.manifest();
        let mut last = manifest.end.offset;
        for epoch in manifest.epochs.iter().rev() {
            let search = Search {
                epoch,
                offsets: epoch.first..=last,
                times: Timestamp(i64::MIN)..=Timestamp(i64::MAX),
                any_of: Vec::from_iter(caller.identities.iter().map(|&it| vec![Term::caller(it)])),
            };
            if self.has_any(search, |commit| caller.is(commit.caller))? {
                return Ok(true);
            }
            last = Offset(epoch.first.0 - 1);
        }
        Ok(false)
    }

    fn has_any(
        &self,
        search: Search<'_>,
        is_sought: impl Fn(&Commit<'_>) -> bool + Sync,
    ) -> Result<bool> {
        let judge = |commit: &Commit<'_>, _: &[RowChange<'_>]| is_sought(commit).then_some(());
        // No error of the archive's stands for the first hit, which ends the search.
        match self
            .archive
            .search(search, judge, |()| Err(None::<ArchiveError>))
        {
            Ok(()) => Ok(false),
            Err(None) => Ok(true),
            Err(Some(error)) => Err(error.into()),
        }
    }
}

/// Each commit that is shown has all the terms of one of these lists.
fn terms(matcher: &Matcher<'_>, epoch: &Epoch) -> Vec<Vec<Term>> {
    let mut any_of = matcher.selection.terms(epoch);
    if let Some(call) = &matcher.call {
        let with_name = |name| {
            any_of
                .iter()
                .map(move |all| [all, &[Term::call(name)][..]].concat())
        };
        any_of = call.names().flat_map(with_name).collect();
    }
    let Some(caller) = &matcher.caller else {
        return any_of;
    };
    let with_each_caller = any_of.iter().flat_map(|all| {
        (caller.identities.iter()).map(move |&it| [all, &[Term::caller(it)][..]].concat())
    });
    with_each_caller.collect()
}

fn line(
    matcher: &Matcher<'_>,
    stretch: &Stretch<'_>,
    commit: &Commit<'_>,
    rows: &[RowChange<'_>],
) -> Option<Vec<u8>> {
    if !matcher.has_commit(commit) {
        return None;
    }
    let mut shown = matcher.selection.changes(rows.iter().copied()).peekable();
    let (epoch, schema) = (stretch.epoch, &stretch.epoch.schema);
    let head = match stretch.earlier.filter(|_| commit.offset == epoch.first) {
        _ if commit.cause != CommitCause::Publish => shown.peek().map(|_| commit_json(commit))?,
        Some(earlier) => publish_json(commit, [earlier, schema], &epoch.dropped),
        None => publish_json(commit, [schema, schema], &[]),
    };
    let mut line = Vec::new();
    write_line(&mut line, &head, shown).expect("memory takes all");
    Some(line)
}
