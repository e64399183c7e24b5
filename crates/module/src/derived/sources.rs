//! What a build has read, and whether that still holds.
//!
//! Writes pay nothing for this. A table's checksum shows whether any of its rows has changed. Only then
//! are the reads of data by key made again, and their answers' digests compared.

use crate::Context;
use crate::abi::{Op, Subject};
use crate::declare::decode;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use worldkeep_schema::Codec;

/// One table.
pub(super) struct Source {
    table: u32,
    /// That with which the reads last held.
    checksum: AtomicU64,
    /// The digest of each, by its index and its input to [`Op::Digest`]. `None` stands for every row.
    reads: Option<BTreeMap<(u32, Vec<u8>), u64>>,
    /// What it costs to make them again.
    work: u64,
}

/// Notes the reads of a build.
pub(crate) struct Recorder {
    is_by_row: bool,
    sources: RefCell<Vec<Source>>,
}

impl Source {
    /// `before_reading` is told the work that the check is about to take.
    pub fn holds(&self, cx: &Context<'_>, before_reading: impl FnOnce(u64)) -> bool {
        let checksum = cx.checksum(self.table);
        if checksum == self.checksum.load(Relaxed) {
            return true;
        }
        let Some(reads) = &self.reads else {
            return false;
        };
        before_reading(self.work);
        let holds = reads.iter().all(|((index, read), digest)| {
            cx.digest(self.table, *index, read).map(|it| it.0) == Some(*digest)
        });
        if holds {
            self.checksum.store(checksum, Relaxed);
        }
        holds
    }
}

impl Recorder {
    pub(super) fn new(is_by_row: bool) -> Self {
        let sources = RefCell::default();
        Recorder { is_by_row, sources }
    }

    pub(super) fn into_sources(self) -> Vec<Source> {
        self.sources.into_inner()
    }

    fn with_source(&self, cx: &Context<'_>, table: u32, note: impl FnOnce(&mut Source)) {
        let mut sources = self.sources.borrow_mut();
        let position = sources.iter().position(|it| it.table == table);
        let position = position.unwrap_or_else(|| {
            sources.push(Source {
                table,
                checksum: cx.checksum(table).into(),
                reads: self.is_by_row.then(BTreeMap::new),
                work: 0,
            });
            sources.len() - 1
        });
        note(&mut sources[position]);
    }

    pub(super) fn note_table(&self, cx: &Context<'_>, table: u32) {
        self.with_source(cx, table, |source| source.reads = None);
    }

    /// Comes before the request, so that the host knows the table even if that fails.
    pub fn note(
        &self,
        cx: &Context<'_>,
        op: Op,
        subject: Subject,
        input: impl FnOnce(&mut Vec<u8>),
    ) {
        self.with_source(cx, subject.table, |source| {
            let Some(reads) = &mut source.reads else {
                return;
            };
            let mut read = (subject.index, (op as u32).to_bytes());
            input(&mut read.1);
            if reads.contains_key(&read) {
                return;
            }
            match cx.digest(subject.table, subject.index, &read.1) {
                Some((digest, work)) => {
                    reads.insert(read, digest);
                    source.work += work;
                }
                None => source.reads = None,
            }
        });
    }

    /// For the sources of other data, which is up to date.
    pub(super) fn note_all(&self, cx: &Context<'_>, others: &[Source]) {
        for other in others {
            self.with_source(cx, other.table, |source| {
                match (&mut source.reads, &other.reads) {
                    (Some(reads), Some(more)) => {
                        let before = reads.len();
                        reads.extend(more.iter().map(|(read, digest)| (read.clone(), *digest)));
                        source.work += if reads.len() > before { other.work } else { 0 };
                    }
                    _ => source.reads = None,
                }
            });
        }
    }
}

impl Context<'_> {
    fn checksum(&self, table: u32) -> u64 {
        let read = |_, checksum: &[u8]| u64::from_le_bytes(decode(checksum));
        self.request(Op::Checksum, Subject { table, index: 0 }, |_| (), read)
    }

    /// With the work that the read took.
    fn digest(&self, table: u32, index: u32, read: &[u8]) -> Option<(u64, u64)> {
        let write = |out: &mut Vec<u8>| out.extend_from_slice(read);
        let read = |count, answer: &[u8]| (count > 0).then(|| decode(answer));
        self.request(Op::Digest, Subject { table, index }, write, read)
    }
}
