//! Looks into a directory that a running voter may hold.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use crate::record::Record;
use crate::segment::{self, Scanner};

/// A segment's metadata is in its first group. In a new directory, that of the founding follows soon.
const HEAD_BYTES: u64 = 4 << 20;

/// The newest [`Job::Metadata`](crate::Job::Metadata) near the start of a segment. It takes no lock and
/// changes nothing. Files may come and go meanwhile, so one that cannot be read is passed over.
pub fn peek_at_metadata(directory: &Path) -> Option<Vec<u8>> {
    let numbers = fs::read_dir(directory).ok()?.flatten().filter_map(|file| {
        let name = file.file_name();
        name.to_str()?.strip_prefix(segment::PREFIX)?.parse().ok()
    });
    let mut newest_first = BTreeSet::from_iter(numbers).into_iter().rev();
    newest_first.find_map(|number| last_metadata(directory, number))
}

fn last_metadata(directory: &Path, number: u64) -> Option<Vec<u8>> {
    let file = File::open(directory.join(segment::name(number))).ok()?;
    let mut head = Vec::new();
    file.take(HEAD_BYTES).read_to_end(&mut head).ok()?;
    let mut scanner = Scanner::new(number, 0, &head);
    let records = std::iter::from_fn(|| scanner.next_group()).flatten();
    let metadata = records.filter_map(|located| match located.record {
        Record::Metadata(metadata) => Some(metadata),
        _ => None,
    });
    Some(metadata.last()?.to_vec())
}
