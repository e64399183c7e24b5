//! Answers a search from an archive's index, with no copy of the world.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use worldkeep_backup::archive::{Archive, ArchiveError, Epoch, Mark, Search, Term};
use worldkeep_backup::{Commit, CommitCause, RowChange, utc};
use worldkeep_schema::{Offset, Schema, Timestamp};

use super::caller::Caller;
use super::key_change::KeyChange;
use super::matcher::{Matcher, Output};
use super::range::{Place, Range, oldest_start};
use super::{Changes, commit_json, publish_json, write_line};
use crate::terminal::progress;

pub struct Index<'a> {
    changes: &'a Changes,
    archive: &'a Archive,
    range: Range,
}

/// The commits of one epoch, up to the next epoch or to a gap.
#[derive(Clone, Copy)]
struct Stretch<'a> {
    epoch: &'a Epoch,
    last: Mark,
    /// The schema before its first commit, unless the archive starts or resumes there.
    earlier: Option<&'a Schema>,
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
        _ = self.walk(&mut self.matcher(None), |matcher, stretch| {
            let tables = matcher.selection.tables();
            let tables = tables.filter(|it| stretch.epoch.indexed_columns(it.id).is_none());
            left_out.extend(tables.map(|it| format!("`{}`", it.name)));
            stretches.push(*stretch);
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

    /// A feed must list the rows that a publish converted. And a publish that is the first commit after
    /// the archive's start or a gap has no epoch before it, to tell what it renamed or dropped.
    fn lacks_part_of_a_publish(
        &self,
        stretch: &Stretch<'a>,
        caller: Option<&Caller<'_>>,
    ) -> Result<bool> {
        let (changes, first) = (self.changes, stretch.epoch.first);
        let mut search = self.search(stretch, vec![vec![Term::PUBLISH]]);
        let is_feed = changes.after.is_some();
        // A feed of one row must notice if that gets another key, even by a publish that it does not show.
        let needs_all = is_feed && changes.key.is_some();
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
        self.walk(&mut matcher, |matcher, stretch| {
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
        self.range.check_last_time(Mark { offset, time })
    }

    fn matcher(&self, caller: Option<Caller<'a>>) -> Matcher<'a> {
        let schema = self.archive.manifest().epochs[0].schema.clone();
        Matcher::new(self.changes, caller, &Arc::new(schema))
    }

    /// Takes `matcher` through the publishes and the gaps as a replay would, and fails where that would.
    /// `visit` gets each stretch that the range touches.
    fn walk(
        &self,
        matcher: &mut Matcher<'_>,
        mut visit: impl FnMut(&Matcher<'_>, &Stretch<'a>) -> Result<()>,
    ) -> Result<()> {
        let manifest = self.archive.manifest();
        let (mut gaps, mut earlier) = (manifest.gaps().peekable(), None);
        for (number, epoch) in manifest.epochs.iter().enumerate() {
            let (offset, time) = (epoch.first, epoch.time);
            let place = self.range.place(Mark { offset, time });
            let schema = Arc::new(epoch.schema.clone());
            match earlier {
                None => matcher.start_over(&schema),
                Some(_) if place == Place::After && matcher.is_understood() => break,
                Some(_) => {
                    matcher.follow(&schema, offset, place, &mut |old, new| {
                        Ok(KeyChange::by_names(old, new))
                    })?;
                }
            }
            let last = manifest
                .epochs
                .get(number + 1)
                .map_or(manifest.end, |next| Mark {
                    offset: Offset(next.first.0 - 1),
                    time: next.time,
                });
            if place != Place::After && self.range.place(last) != Place::Before {
                visit(
                    matcher,
                    &Stretch {
                        epoch,
                        last,
                        earlier,
                    },
                )?;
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

    fn search(&self, stretch: &Stretch<'a>, any_of: Vec<Vec<Term>>) -> Search<'a> {
        let Range {
            after,
            since,
            until,
        } = self.range;
        Search {
            epoch: stretch.epoch,
            offsets: stretch.epoch.first.max(after.next())..=stretch.last.offset,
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
        let Some(name) = call.present() else {
            return Vec::new();
        };
        any_of.iter_mut().for_each(|all| all.push(Term::call(name)));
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
