//! Which rows of a file each batch of an import holds, and so where a stopped import goes on.
//!
//! The world knows only how many batches it has made. So they are cut by the file's text,
//! which no publish changes, and the ID that the operator is given vouches for that text and its splitting.

use std::fmt;

use anyhow::{Context, Result, bail};
use worldkeep_schema::{Codec, RequestId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::records::{RowSize, Splitting, row_sizes};
use crate::outcome;
use crate::request_ids::{Fate, Nodes, parse_id};

/// Players wait while a batch is applied, on the writer and on each node.
const BATCH_ROWS: usize = 500;
const BATCH_TEXT_BYTES: usize = 32 << 10;
/// Each batch waits for two commits. A file that needs more batches than this gets larger ones, up
/// to what takes a node about as long as a call may.
const BATCHES_WANTED: usize = 256;
const GROWTH_MAX: usize = 8;
/// Changes with how rows are measured, since that moves the ends of batches.
const MEASURE_VERSION: usize = 2;

/// All that decides where batches end.
#[derive(Clone, Copy)]
pub struct Cut {
    file_hash: u64,
    pub rows_max: usize,
}

impl Cut {
    pub fn of(text: &[u8], splitting: Splitting, rows: usize) -> Self {
        let batches = (rows / BATCH_ROWS).max(text.len() / BATCH_TEXT_BYTES);
        Cut {
            file_hash: xxh3_64_with_seed(text, splitting as u64),
            rows_max: BATCH_ROWS * (batches / BATCHES_WANTED).clamp(1, GROWTH_MAX),
        }
    }

    /// How many of these rows it holds.
    pub fn first_batch(self, rows: &[RowSize]) -> usize {
        let (mut bytes, growth) = (0, (self.rows_max / BATCH_ROWS).clamp(1, GROWTH_MAX));
        let fitting = rows.iter().take(self.rows_max).take_while(|(_, size)| {
            bytes += size;
            bytes <= growth * BATCH_TEXT_BYTES
        });
        fitting.count().max(1)
    }

    /// For the batch that starts at `row` and is sent under `id`.
    pub fn resumption(self, row: usize, id: RequestId) -> Resumption {
        let numbers =
            [row, self.rows_max, BATCH_TEXT_BYTES, MEASURE_VERSION].map(|number| number as u64);
        let facts = (self.file_hash, id, Vec::from(numbers));
        Resumption {
            id,
            rows_max: self.rows_max,
            check: xxh3_64(&facts.to_bytes()) as u32,
        }
    }
}

/// A batch's ID, with what it takes to tell which rows that ID and the later ones stand for.
#[derive(Clone, Copy)]
pub struct Resumption {
    id: RequestId,
    rows_max: usize,
    check: u32,
}

impl Resumption {
    pub fn parse(text: &str) -> Result<Resumption> {
        let parse = || {
            let (rest, check) = text.rsplit_once('-')?;
            let (id, rows_max) = rest.rsplit_once('-')?;
            Some(Resumption {
                id: parse_id(id).ok()?,
                rows_max: rows_max.parse().ok()?,
                check: u32::from_str_radix(check, 16).ok()?,
            })
        };
        parse().context("give the whole request that the import named, with its four parts")
    }

    /// The first row that the stopped import did not make. Its batch is cancelled.
    pub fn find_next_row(self, nodes: &mut Nodes, text: &[u8], from_row: usize) -> Result<usize> {
        let (mut id, rows_max) = (self.id, self.rows_max);
        let cut = |splitting| Cut {
            rows_max,
            ..Cut::of(text, splitting, 0)
        };
        // A publish or another `--origin` may have changed it since.
        let is_named = |&splitting: &_| cut(splitting).resumption(from_row, id).check == self.check;
        let Some(splitting) = Splitting::ALL.into_iter().find(is_named) else {
            bail!(
                "request {self} was named for another file, or with another row than {from_row}; \
             go on with the file as it was then, and with a row and a request from one line; \
             if that file no longer fits the table, the command says from which row to import a mended one"
            );
        };
        let (cut, sizes) = (cut(splitting), row_sizes(text, splitting)?);
        let mut rest = &sizes[sizes.partition_point(|(number, _)| *number < from_row)..];
        while let [(next, _), ..] = rest {
            match nodes.cancel(id) {
                Fate::Committed(_) | Fate::Overtaken => rest = &rest[cut.first_batch(rest)..],
                Fate::NotRun => return Ok(*next),
                Fate::Unknown(cause) | Fate::Untraceable(cause) => {
                    return Err(outcome::in_doubt(format!(
                        "{cause}; so it is not known how far the import got; if no node answered, try again, \
                         and otherwise find its last row with `worldkeep changes`, and go on with --from-row alone"
                    )));
                }
            }
            id.sequence += 1;
        }
        Ok(sizes.last().map_or(from_row, |(last, _)| last + 1))
    }
}

impl fmt::Display for Resumption {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:08x}", self.id, self.rows_max, self.check)
    }
}

#[test]
fn only_a_long_file_gets_larger_batches_and_its_resumption_names_them() {
    for (rows, row_bytes, wanted) in [
        (100_000, 10, 500),
        (300_000, 10, 1000),
        (9_000_000, 1, 4000),
        (4000, 1 << 10, 32),
        (80_000, 1 << 10, 256),
    ] {
        let cut = Cut::of(&vec![0; rows * row_bytes], Splitting::CopyText, rows);
        let named = cut.resumption(1, RequestId::parse("1-1").expect("an ID"));
        let rows_max = Resumption::parse(&named.to_string()).unwrap().rows_max;
        for cut in [cut, Cut { rows_max, ..cut }] {
            assert_eq!(cut.first_batch(&[(0, row_bytes); 5000]), wanted);
        }
    }
}
