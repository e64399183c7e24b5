//! Looks into a directory that a running voter may hold.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::record::Record;
use crate::segment::{self, Scanner};

/// The newest [`Job::Metadata`](crate::Job::Metadata). It takes no lock and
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
    let content = fs::read(directory.join(segment::name(number))).ok()?;
    let mut scanner = Scanner::new(number, 0, &content);
    let records = std::iter::from_fn(|| scanner.next_group()).flatten();
    let metadata = records.filter_map(|located| match located.record {
        Record::Metadata(metadata) => Some(metadata),
        _ => None,
    });
    Some(metadata.last()?.to_vec())
}
