//! Finds commits in an archive's history, with no copy of the world.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use worldkeep_schema::{Offset, Reader, Timestamp};

use super::history::{FILTER_LINES, Tables, read_commit};
use super::part::{Commits, PartFile, Span};
use super::{Archive, ArchiveError, Epoch, Mark, Result, Term};
use crate::{Commit, RowChange};

/// So many are read at once, which bounds the memory that a search takes.
const FILES_AHEAD: usize = 16;
/// A block holds whole commits, so its size has no bound. No further one is begun once so much was read.
const PLAIN_BYTES_AHEAD: usize = 16 << 20;
const BLOCKS_AHEAD: usize = 128;
/// What a block is taken to hold while it is being read, for each of its compressed bytes.
const USUAL_COMPRESSION: usize = 4;

pub struct Search<'a> {
    /// All of `offsets` lie in it.
    pub epoch: &'a Epoch,
    pub offsets: RangeInclusive<Offset>,
    pub times: RangeInclusive<Timestamp>,
    /// A commit must have all the terms of one of these lists.
    pub any_of: Vec<Vec<Term>>,
}

impl Search<'_> {
    fn overlaps(&self, first: Mark, last: Mark) -> bool {
        (first.offset <= *self.offsets.end() && *self.offsets.start() <= last.offset)
            && (first.time <= *self.times.end() && *self.times.start() <= last.time)
    }
}

impl Archive {
    /// Has `judge` look at each commit that may be sought, on several threads, and gives `take` its
    /// results in the commits' order. Those include commits that lack the terms.
    pub fn search<T: Send, E: From<ArchiveError>>(
        &self,
        mut search: Search<'_>,
        judge: impl Fn(&Commit<'_>, &[RowChange<'_>]) -> Option<T> + Sync,
        mut take: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut archive, tables) = (self.clone(), Tables::of(search.epoch));
        let (start, mut pending) = (self.start().offset, Vec::new());
        while !search.offsets.is_empty() {
            // Commits that it has passed no longer matter, even if they have been deleted since.
            let now_starts = archive.start().offset;
            if now_starts > start && now_starts >= *search.offsets.start() {
                return Err(ArchiveError::Expired(now_starts).into());
            }
            let step = archive.search_step(&search, &tables, &judge, &mut pending);
            match step {
                Ok((found, done)) => {
                    found.into_iter().flatten().try_for_each(&mut take)?;
                    let Some(next) = done.and_then(|it| it.0.checked_add(1)) else {
                        break;
                    };
                    search.offsets =
                        Offset(next).max(*search.offsets.start())..=*search.offsets.end();
                }
                Err(error) => {
                    pending.clear();
                    archive.recover_from(error)?;
                }
            }
        }
        Ok(())
    }

    /// Reads some more blocks. Returns the results, and the offset up to which they are complete
    /// unless they are the last.
    fn search_step<T: Send>(
        &self,
        search: &Search<'_>,
        tables: &Tables,
        judge: &(impl Fn(&Commit<'_>, &[RowChange<'_>]) -> Option<T> + Sync),
        pending: &mut Vec<Candidate>,
    ) -> Result<(Vec<Vec<T>>, Option<Offset>)> {
        if pending.is_empty() {
            let logs = self.manifest.logs.iter();
            let logs = logs.filter(|it| {
                it.before.offset < it.after.offset && search.overlaps(it.before, it.after)
            });
            let logs = Vec::from_iter(logs.take(FILES_AHEAD));
            let Some(last) = logs.last() else {
                return Ok((Vec::new(), None));
            };
            let found = logs.par_iter().map(|it| self.candidates(&it.file, search));
            *pending = found.collect::<Result<Vec<_>>>()?.concat();
            pending.push(Candidate::End(last.after.offset));
            pending.reverse();
        }
        let bytes = AtomicUsize::new(0);
        let has_room = |candidate: &(usize, &Candidate)| {
            let expected = match candidate.1 {
                Candidate::Block(_, span, _) => span.packed_bytes() * USUAL_COMPRESSION,
                Candidate::End(_) => 0,
            };
            bytes.fetch_add(expected, Relaxed) < PLAIN_BYTES_AHEAD
        };
        let read = |(number, candidate): (usize, &Candidate)| match candidate {
            Candidate::Block(file, span, commits) => {
                let plain = file.read(&*self.store, *span)?;
                let expected = span.packed_bytes() * USUAL_COMPRESSION;
                bytes.fetch_add(plain.len().saturating_sub(expected), Relaxed);
                let found = judge_block(&plain, commits.first, search, tables, judge);
                Ok((number, found.ok_or_else(|| file.damaged())?))
            }
            Candidate::End(_) => Ok((number, Vec::new())),
        };
        // The threads take the blocks in order, so those that are read are the next ones.
        let next = pending.iter().rev().take(BLOCKS_AHEAD).enumerate();
        let next = next.take_while(has_room).fuse().par_bridge();
        let mut found: Vec<_> = next.map(read).collect::<Result<_>>()?;
        found.sort_by_key(|(number, _)| *number);
        let done = match pending.split_off(pending.len() - found.len())[0] {
            Candidate::Block(.., commits) => commits.last.offset,
            Candidate::End(offset) => offset,
        };
        Ok((found.into_iter().map(|(_, it)| it).collect(), Some(done)))
    }

    /// The blocks of a file whose filters let the search pass.
    fn candidates(&self, file: &PartFile, search: &Search<'_>) -> Result<Vec<Candidate>> {
        let directory = file.read_directory(&*self.store)?;
        let mut pages = [const { Vec::new() }; FILTER_LINES];
        for term in search.any_of.iter().flatten() {
            if pages[term.line()].is_empty() && !directory.history.is_empty() {
                pages[term.line()] = file.read_page(&*self.store, &directory, term.line())?;
            }
        }
        let mut found = Vec::new();
        for (number, &(span, commits)) in directory.history.iter().enumerate() {
            let may_have = |term: &Term| term.may_be_in(&pages[term.line()].as_chunks().0[number]);
            if search.overlaps(commits.first, commits.last)
                && search.any_of.iter().any(|all| all.iter().all(may_have))
            {
                found.push(Candidate::Block(file.clone(), span, commits));
            }
        }
        Ok(found)
    }
}

#[derive(Clone)]
enum Candidate {
    Block(PartFile, Span, Commits),
    /// There is no other up to this offset.
    End(Offset),
}

/// `None` if the block is malformed.
pub(super) fn judge_block<T>(
    plain: &[u8],
    mut at: Mark,
    search: &Search<'_>,
    tables: &Tables,
    judge: impl Fn(&Commit<'_>, &[RowChange<'_>]) -> Option<T>,
) -> Option<Vec<T>> {
    let (mut reader, mut changes, mut found) = (Reader::new(plain), Vec::new(), Vec::new());
    while !reader.is_empty() {
        let commit = read_commit(&mut reader, at, &mut changes).ok()?;
        at = Mark {
            offset: commit.offset,
            time: commit.time,
        };
        if search.overlaps(at, at) {
            changes.iter().all(|it| tables.can_read(it)).then_some(())?;
            found.extend(judge(&commit, &changes));
        }
    }
    Some(found)
}
